package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	probeInterval = time.Second
	// slewProbeInterval replaces probeInterval while a clock is slewed.
	slewProbeInterval = 100 * time.Millisecond
	// probeCount is the number of round trips of which the shortest gives a sample.
	probeCount = 3
	// maxProbeTimeout is the timeout of any other request, so no store that is of use counts as down.
	maxProbeTimeout = 10 * time.Second
)

var errNotProbed = errors.New("has not answered yet")

// clockProber measures the host's clock against each store's, and so also knows which stores answer.
type clockProber struct {
	timeout time.Duration // the least of one round trip; see probeResult.timeout
	// onQuorum, unless it is nil, is called when hasQuorum becomes true.
	onQuorum func()
	// configuredCount is the number of stores at the start. Later ones count as writable until they are probed.
	configuredCount int
	mutex           sync.Mutex
	results         map[string]probeResult // by store name
	hasQuorum       atomic.Bool            // checkQuorum succeeded after the latest probe
	// quorumRoundTrip is the time in nanoseconds in which two stores of every group answered their latest probes.
	quorumRoundTrip atomic.Int64
	lastSlewTime    time.Time // when a sample last exceeded the assumed drift
	// closingRequests and closingSample are described in closing_sample.go.
	closingRequests    chan struct{}
	closingSample      atomic.Pointer[event.ClockSample]
	closingRequestTime int64 // of the last request; only the loop that drains the rings uses it
}

type probeResult struct {
	sample event.ClockSample // has no Reference if the store did not answer
	err    error             // why the store cannot confirm a write
	status quorum.Status
	// contradicted is the previous sample, if sample exceeds the assumed drift from it.
	contradicted *event.ClockSample
	// suspendedTime is at least the time for which the host had been suspended before sample.
	suspendedTime int64
	// timeout is that of the next probe, if it exceeds clockProber.timeout. It follows the round trip, and grows after a
	// probe without an answer, so that a store behind a slow link does not count as down for ever.
	timeout time.Duration
}

// probeStores probes each store until ctx ends, also those of the groups that the probes make known.
func (c *clockProber) probeStores(ctx context.Context, stores *quorum.Client) {
	var probes sync.WaitGroup
	defer probes.Wait()
	measureOnce := func(ctx context.Context, name string) probeResult { return c.measureClock(ctx, stores, name, 1) }
	probes.Go(func() { c.measureClosingSamples(ctx, measureOnce) })
	for probedCount, delay := 0, time.Duration(0); retry.SleepFor(ctx, delay) == nil; delay = probeInterval {
		for _, name := range stores.GetStoreNames()[probedCount:] {
			probes.Go(func() { c.probeStore(ctx, stores, name) })
			probedCount++
		}
	}
}

func (c *clockProber) probeStore(ctx context.Context, stores *quorum.Client, name string) {
	for delay := time.Duration(0); retry.SleepFor(ctx, delay) == nil; {
		result := c.measureClock(ctx, stores, name, probeCount)
		if ctx.Err() != nil { // a stopping agent that took the stores for down would not close its lease
			return
		}
		stores.SetStoreDown(name, result.sample.Reference == "") // before an admission can see the result
		isSlewed := c.publishResult(stores.GetStoreNames(), name, result, func(peer string) probeResult { return c.measureClock(ctx, stores, peer, 1) })
		hasQuorum := c.checkQuorum(stores.ListStoresForNewData()) == nil
		if !c.hasQuorum.Swap(hasQuorum) && hasQuorum && c.onQuorum != nil {
			c.onQuorum()
		}
		c.quorumRoundTrip.Store(c.getQuorumRoundTrip(stores.GetStoreNames()))
		if isSlewed {
			delay = slewProbeInterval
		} else if result.err == nil && !slices.Contains(result.status.View.Peers[:], 0) {
			delay = probeInterval
		} else { // a starting cluster is noticed quickly, and a dead store costs little
			delay = min(delay+delay/4+5*time.Millisecond, probeInterval)
		}
	}
}

// publishResult is addResult that never makes a group look divided by comparing a new status with older ones of its peers, which
// may precede a restart. In that case it probes the peers again.
func (c *clockProber) publishResult(storeNames []string, name string, result probeResult, probePeer func(string) probeResult) (isSlewed bool) {
	first := slices.Index(storeNames, name) / quorum.GroupSize * quorum.GroupSize
	group := storeNames[first : first+quorum.GroupSize]
	c.mutex.Lock()
	next := map[string]probeResult{}
	for _, member := range group {
		next[member] = c.results[member]
	}
	next[name] = result
	dividesGroup := checkGroupViews(group, next) != nil && checkGroupViews(group, c.results) == nil
	c.mutex.Unlock()
	var peerStatuses []quorum.Status
	for _, peer := range group {
		if dividesGroup && peer != name && next[peer].status.IsWritable {
			peerStatuses = append(peerStatuses, probePeer(peer).status)
		}
	}
	return c.addResult(name, result, peerStatuses...)
}

func (c *clockProber) addResult(name string, result probeResult, peerStatuses ...quorum.Status) (isSlewed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, status := range peerStatuses {
		if peer := c.results[status.Name]; status.IsWritable && peer.status.IsWritable { // its own probe reports a failure
			peer.status = status
			c.results[status.Name] = peer
		}
	}
	if previous := c.results[name].sample; previous.Reference == result.sample.Reference && result.sample.ExceedsDrift(&previous) {
		result.contradicted, c.lastSlewTime = &previous, time.Now()
	}
	c.results[name] = result
	return result.contradicted != nil
}

func (c *clockProber) wasSlewedSince(start time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastSlewTime.After(start)
}

// readBootTime returns CLOCK_BOOTTIME, which unlike CLOCK_MONOTONIC runs while the host is suspended.
func readBootTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for an invalid clock or address
	return now.Nano()
}

// correctForSuspension replaces each sample that precedes a suspension by an estimate, since a run may end before the next probe.
func (c *clockProber) correctForSuspension(bootTime int64) {
	now := readClocks()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, result := range c.results {
		if duration := bootTime - now.Monotonic - result.suspendedTime; result.sample.Reference != "" && duration > int64(slewProbeInterval) {
			// The kernel may measure a suspension in whole seconds.
			now.Reference, now.Offset, now.ErrorBound = result.sample.Reference, result.sample.Offset+duration, result.sample.ErrorBound+min(duration/2, int64(time.Second))
			result.sample, result.suspendedTime = now, result.suspendedTime+duration
			c.results[name], c.lastSlewTime = result, time.Now()
		}
	}
}

func (c *clockProber) measureClock(ctx context.Context, stores *quorum.Client, name string, roundTripCount int) (result probeResult) {
	const roundTripsPerTimeout = 3
	c.mutex.Lock()
	timeout := max(c.timeout, c.results[name].timeout)
	c.mutex.Unlock()
	for range roundTripCount {
		ctx, cancel := stores.WithStoreTimeout(ctx, name, timeout)
		startTime, before := time.Now(), ring.GetMonotonicTime()
		status, err := stores.GetStatus(ctx, name)
		sample := readClocks()
		if cause := context.Cause(ctx); err != nil && cause != nil {
			err, timeout = fmt.Errorf("store %s: %w", name, cause), maxProbeTimeout
		}
		if cancel(); err != nil {
			return probeResult{err: err, timeout: timeout}
		}
		sample.Reference = fmt.Sprintf("%s/%x", name, status.Incarnation)
		sample.ErrorBound = (sample.Monotonic - before + 1) / 2
		sample.Offset = status.MonotonicTime - (before + sample.ErrorBound)
		if result.sample.Reference == "" || sample.ErrorBound < result.sample.ErrorBound {
			result.sample, result.suspendedTime = sample, readBootTime()-sample.Monotonic
		}
		result.err, result.status = nil, status
		if !status.IsWritable {
			result.err = fmt.Errorf("store %s does not accept writes", name)
		}
		result.timeout = min(cmp.Or(result.timeout, maxProbeTimeout), roundTripsPerTimeout*time.Since(startTime))
	}
	return result
}

func readClocks() event.ClockSample {
	return event.ClockSample{Monotonic: ring.GetMonotonicTime(), Realtime: time.Now().UnixNano()}
}

// getSamples returns the latest sample of each store that answers, or else one without a reference.
func (c *clockProber) getSamples() (samples []event.ClockSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, result := range c.results {
		if result.sample.Reference != "" {
			// Two samples show the rate to a run that ends before the next. An older one could precede a period that is already indexed.
			if previous := result.contradicted; previous != nil && ring.GetMonotonicTime()-previous.Monotonic < int64(probeInterval) {
				samples = append(samples, *previous)
			}
			samples = append(samples, result.sample)
		}
	}
	if samples == nil {
		return []event.ClockSample{readClocks()}
	}
	return samples
}

func (c *clockProber) getQuorumRoundTrip(storeNames []string) (slowest int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group := range slices.Chunk(storeNames, quorum.GroupSize) {
		var roundTrips []int64
		for _, name := range group {
			if sample := c.results[name].sample; sample.Reference != "" {
				roundTrips = append(roundTrips, 2*sample.ErrorBound)
			}
		}
		if slices.Sort(roundTrips); len(roundTrips) >= 2 {
			slowest = max(slowest, roundTrips[1])
		}
	}
	return slowest
}

// getSegmentVersion returns the lowest that a store has reported in its latest answer, or 0.
func (c *clockProber) getSegmentVersion() (version int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, result := range c.results {
		if result.sample.Reference != "" && (version == 0 || result.status.SegmentVersion < version) {
			version = max(result.status.SegmentVersion, 1)
		}
	}
	return version
}

// checkQuorum fails unless two stores of each group accepted writes when they were last probed.
func (c *clockProber) checkQuorum(storeNames []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group := range slices.Chunk(storeNames, quorum.GroupSize) {
		var failures []error
		for _, name := range group {
			if result, exists := c.results[name]; !exists && slices.Index(storeNames, name) < c.configuredCount {
				failures = append(failures, fmt.Errorf("store %s %w", name, errNotProbed))
			} else if result.err != nil {
				failures = append(failures, result.err)
			}
		}
		if len(failures) > 1 {
			return fmt.Errorf("%w: %w; %w", quorum.ErrNoQuorum, failures[0], failures[1])
		}
	}
	return nil
}

// checkViews fails if no two stores of a group knew each other when they were last probed, so that their confirmations do not count.
func (c *clockProber) checkViews(storeNames []string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group := range slices.Chunk(storeNames, quorum.GroupSize) {
		if err := checkGroupViews(group, c.results); err != nil {
			return err
		}
	}
	return nil
}

func checkGroupViews(group []string, results map[string]probeResult) error {
	var writable []quorum.Status
	for _, name := range group {
		if status := results[name].status; status.IsWritable {
			writable = append(writable, status)
		}
	}
	if len(writable) >= 2 && quorum.CountSavingStores(writable) == 0 {
		return fmt.Errorf("%w: stores %s and %s have not reached each other", quorum.ErrNoQuorum, writable[0].Name, writable[1].Name)
	}
	return nil
}
