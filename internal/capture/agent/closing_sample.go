package agent

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// No clock of a virtual machine shows that it was paused; only the next sample does. So the last End of a
// script waits for one round trip to the nearest store. The events before it are saved meanwhile.

// closingSampleTimeout bounds that wait. The End is then saved with event.UnconfirmedErrorBound.
const closingSampleTimeout = 400 * time.Millisecond

// addClosingSample reports whether e, the next event of p, may enter the batch.
func (a *Agent) addClosingSample(p *process, e *event.Event) (isReady bool) {
	if e.Kind != event.KindEnd || p.script.hasRunningProcess() {
		return true
	}
	now, r := ring.GetMonotonicTime(), p.script.run
	p.endReadTime = cmp.Or(p.endReadTime, now)
	sample, isMeasured := a.clocks.requestClosingSample(p.endReadTime)
	if !isMeasured {
		if a.clocks.hasQuorum.Load() && now-p.endReadTime < int64(closingSampleTimeout) {
			r.batch.isUrgent = r.batch.isUrgent || p.encoder != nil && e.Result != 0
			return false
		}
		sample = readClocks()
		sample.ErrorBound = event.UnconfirmedErrorBound
	}
	r.batch.closingSample = &sample
	return true
}

func (s *script) hasRunningProcess() bool {
	for source := range s.processes {
		if !source.HasEnded() {
			return true
		}
	}
	return false
}

// requestClosingSample returns a sample whose round trip began after startTime, or starts to measure one.
func (c *clockProber) requestClosingSample(startTime int64) (sample event.ClockSample, isMeasured bool) {
	if latest := c.closingSample.Load(); latest != nil && getProbeStartTime(latest) >= startTime {
		return *latest, true
	}
	if c.closingRequestTime < startTime {
		c.closingRequestTime = ring.GetMonotonicTime()
		select {
		case c.closingRequests <- struct{}{}:
		default:
		}
	}
	return sample, false
}

// measureClosingSamples serves requestClosingSample until ctx ends. A held End is lost with its host, so a request waits
// neither for an earlier one nor for a store that has just stopped: it goes to several, and the first answer counts.
func (c *clockProber) measureClosingSamples(ctx context.Context, measureClock func(ctx context.Context, name string) probeResult) {
	const storeCount = 3
	var probes sync.WaitGroup
	defer probes.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.closingRequests:
		}
		for _, name := range c.listNearestStores(storeCount) {
			probes.Go(func() {
				attempt, cancel := context.WithTimeout(ctx, closingSampleTimeout)
				defer cancel()
				c.keepClosingSample(measureClock(attempt, name).sample)
			})
		}
	}
}

func getProbeStartTime(sample *event.ClockSample) int64 {
	return sample.Monotonic - 2*sample.ErrorBound
}

func (c *clockProber) keepClosingSample(sample event.ClockSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := c.closingSample.Load()
	if sample.Reference != "" && (latest == nil || getProbeStartTime(&sample) > getProbeStartTime(latest)) {
		c.closingSample.Store(&sample)
	}
}

// listNearestStores returns at most maxCount of the stores that answered their latest probe, by round trip.
func (c *clockProber) listNearestStores(maxCount int) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names := slices.Collect(maps.Keys(c.results))
	names = slices.DeleteFunc(names, func(name string) bool { return c.results[name].sample.Reference == "" })
	slices.SortFunc(names, func(first, second string) int {
		return cmp.Compare(c.results[first].sample.ErrorBound, c.results[second].sample.ErrorBound)
	})
	return names[:min(len(names), maxCount)]
}
