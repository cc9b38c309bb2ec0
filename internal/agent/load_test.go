package agent_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/event"
	"reprise/internal/quorum"
	"reprise/internal/ring"
	"reprise/internal/ring/ringtest"
	"reprise/internal/segment"
)

var (
	loadDuration    = flag.Duration("load", 0, "run TestLoad for this long")
	loadScriptCount = flag.Int("load-scripts", 400, "scripts of TestLoad")
	loadRunCount    = flag.Int("load-runs", 1, "runs among which TestLoad divides its scripts")
	loadRate        = flag.Int("load-rate", 5000, "accesses per second and script")
	loadSettings    = flag.String("load-settings", "", "lines of the [agent] table")
	loadKilledStore = flag.String("load-kill", "", "a store to erase after a third of the time and restart after two thirds")
)

// TestLoad measures the agent alone: Go writers stand in for the shim. It checks that
// saved accesses and gaps add up to the accesses made.
func TestLoad(t *testing.T) {
	if *loadDuration == 0 {
		t.Skip("needs -load DURATION")
	}
	h := startHarness(t, *loadSettings)
	scripts := make([]*testScript, *loadScriptCount)
	for index := range scripts {
		scripts[index] = h.admitScript(fmt.Sprintf("run%d", index%*loadRunCount))
	}
	before, start := h.readMetrics(), time.Now()
	var writers sync.WaitGroup
	var isFinished atomic.Bool
	const writerCount = 16
	for group := range slices.Chunk(scripts, (len(scripts)+writerCount-1)/writerCount) {
		writers.Go(func() { writePaced(group, start, &isFinished) })
	}
	peakMemory, peakRingSize := 0.0, 0.0
	for phase := range 3 {
		for time.Since(start) < *loadDuration*time.Duration(phase+1)/3 {
			time.Sleep(200 * time.Millisecond)
			samples := h.readMetrics()
			peakMemory = max(peakMemory, samples["go_memstats_sys_bytes"]-samples["go_memstats_heap_released_bytes"])
			peakRingSize = max(peakRingSize, samples["ring_bytes"])
		}
		if *loadKilledStore != "" && phase == 0 {
			h.EraseNode(*loadKilledStore)
		} else if *loadKilledStore != "" && phase == 1 {
			h.StartNodes()
		}
	}
	_, admissionError := h.tryAdmit("late")
	isFinished.Store(true)
	writers.Wait()
	elapsed, after := time.Since(start).Seconds(), h.readMetrics()
	h.flushRun("*")
	madeCount := uint64(0)
	for _, s := range scripts {
		s.writeEnd()
		madeCount += s.writer.GetPosition().AccessCount
	}
	h.flushRun("*")
	coveredCount, droppedCount := h.countAccesses()
	if coveredCount != madeCount {
		t.Errorf("saved accesses and gaps cover %d accesses, expected %d", coveredCount, madeCount)
	}
	getRate := func(name string) float64 { return (after[name] - before[name]) / elapsed }
	t.Logf("made %.2f M accesses/s, drained %.2f M/s, dropped %d; %.1f bytes/event; a new script gets error %v",
		float64(madeCount)/elapsed/1e6, getRate("accesses_total")/1e6, droppedCount, getRate("segment_bytes_total")/getRate("events_total"), admissionError)
	t.Logf("agent: %.2f cores, at most %.0f MB and %.0f MB of rings; save delay p50 <= %v s, p99 <= %v s",
		getRate("process_cpu_seconds_total"), peakMemory/1e6, peakRingSize/1e6, findDelayBound(before, after, 0.5), findDelayBound(before, after, 0.99))
}

func writePaced(scripts []*testScript, start time.Time, isFinished *atomic.Bool) {
	const maxBurstCount = 64
	for requestCount := 0; !isFinished.Load(); time.Sleep(time.Millisecond) {
		dueCount := min(maxBurstCount, int(time.Since(start).Seconds()*float64(*loadRate)/ringtest.AccessesPerRequest)-requestCount)
		requestCount += dueCount
		for _, s := range scripts {
			for range dueCount {
				events := s.workload.GenerateRequest()
				shift := ring.GetMonotonicTime() - events[len(events)-1].Time
				for index := range events {
					if events[index].Kind != event.KindInput {
						events[index].Time += shift
					}
					s.writer.WriteEvent(&events[index])
				}
			}
		}
	}
}

func (h *harness) countAccesses() (coveredCount, droppedCount uint64) {
	runs, _, err := h.stores.ListRuns(h.t.Context())
	h.requireNoError(err)
	for _, run := range runs {
		for _, stream := range run.Streams {
			h.requireNoError(h.stores.ReadStream(h.t.Context(), stream.GetRange(), func(stored quorum.Segment, _ quorum.Position) error {
				header, err := segment.DecodeHeader(slices.Concat(stored.Metadata, stored.Data))
				if err != nil {
					return err
				}
				for _, summary := range header.Ranges {
					coveredCount += summary.NextAccessCount - summary.FirstAccessCount
					for _, gap := range summary.Gaps {
						droppedCount += uint64(gap.AccessCount)
					}
				}
				return nil
			}))
		}
	}
	return coveredCount, droppedCount
}

// findDelayBound returns the upper bound of the histogram bucket that has the quantile.
func findDelayBound(before, after map[string]float64, quantile float64) float64 {
	bound, count := math.Inf(1), after["save_delay_seconds_count"]-before["save_delay_seconds_count"]
	for name := range after {
		text, isBucket := strings.CutPrefix(name, `save_delay_seconds_bucket{le="`)
		if limit, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64); isBucket && after[name]-before[name] >= quantile*count {
			bound = min(bound, limit)
		}
	}
	return bound
}
