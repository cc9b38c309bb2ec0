package quorum

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
)

// What a client believes about the health of a group decides only where it writes, and for how long it waits.
// No answer rests on it: a group that a listing has not waited for is one of its AbsentGroups.

const (
	// defaultProbeTimeout includes the handshakes of a distant store.
	defaultProbeTimeout = 2 * time.Second
	// maxStatusAge is the age of a status up to which a write relies on it.
	maxStatusAge = 10 * time.Second
	// stallPenalty is how long new data avoids a group that answers, but has not confirmed a write in time.
	stallPenalty = 10 * time.Second
)

// memberState is the outcome of a store's latest status request.
type memberState int

const (
	stateUnknown memberState = iota
	stateWritable
	stateFull   // it refuses new data
	stateFailed // the request has failed at once
	stateSilent // the request has timed out
	stateCount
)

type memberStatus struct {
	state                      memberState
	time                       time.Time
	epoch                      uint64
	protocolLevel, objectCount int
	hasAnswered                bool // at any time
}

type groupHealth struct {
	// progressCount rises with each append that is saved in the group, and with each step of an upload of blobs.
	progressCount atomic.Uint64
	stallTime     atomic.Pointer[time.Time]

	probeMutex   sync.Mutex
	probeDone    chan struct{} // of the latest probe
	probeEndTime time.Time     // zero while that runs
}

func (m *member) getStatus() memberStatus {
	if status := m.status.Load(); status != nil {
		return *status
	}
	return memberStatus{}
}

// noteStatus records the result of a status request with the context ctx.
func (m *member) noteStatus(ctx context.Context, status *Status, err error) {
	next := m.getStatus()
	next.time = time.Now()
	switch {
	case err == nil:
		next.state, next.epoch, next.protocolLevel = stateWritable, status.Epoch, status.ProtocolLevel
		if !status.IsWritable && !status.IsJoining {
			next.state = stateFull
		}
		next.hasAnswered, next.objectCount = true, status.ObjectCount
		m.noteSite(status.Site)
	case errors.Is(err, context.DeadlineExceeded):
		next.state = stateSilent
	case ctx.Err() == nil:
		next.state = stateFailed
	default:
		return
	}
	m.status.Store(&next)
}

// countStates counts the members by the states that they have reported after startTime.
func (g *group) countStates(startTime time.Time) (counts [stateCount]int) {
	for _, member := range g.members {
		if status := member.getStatus(); !status.time.Before(startTime) {
			counts[status.state]++
		}
	}
	return counts
}

// isFull reports whether the group refuses new data.
func (g *group) isFull() bool {
	return g.isDraining.Load() || g.countStates(time.Time{})[stateFull] >= 2
}

// isDown reports whether the latest statuses exclude a quorum for new data, for any reason.
func (g *group) isDown() bool {
	counts := g.countStates(time.Time{})
	return g.isDraining.Load() || counts[stateUnknown]+counts[stateWritable] < 2
}

// isSilent reports whether a request that needs two stores would end with a timeout.
func (g *group) isSilent() bool {
	counts := g.countStates(time.Time{})
	return counts[stateSilent] > 0 && counts[stateSilent]+counts[stateFailed] >= 2
}

func (g *group) hasStalledWithin(period time.Duration) bool {
	stallTime := g.health.stallTime.Load()
	return stallTime != nil && time.Since(*stallTime) < period
}

func (g *group) hasStalled() bool { return g.hasStalledWithin(stallPenalty) }

// isStalling reports whether the group is no better than another that stalls now. An earlier stall may have ended.
func (g *group) isStalling() bool { return g.hasStalledWithin(2 * failoverTimeout) }

// isStateKnown reports whether the statuses since startTime decide isDown.
func (g *group) isStateKnown(startTime time.Time) bool {
	counts := g.countStates(startTime)
	return counts[stateWritable] >= 2 || counts[stateFull]+counts[stateFailed]+counts[stateSilent] >= 2
}

// startProbe asks the stores of g for their status. The result is closed once that decides isDown. Concurrent callers share a probe.
func (c *Client) startProbe(g *group) <-chan struct{} {
	health := &g.health
	health.probeMutex.Lock()
	defer health.probeMutex.Unlock()
	if health.probeDone != nil && (health.probeEndTime.IsZero() || time.Since(health.probeEndTime) < retry.MaxDelay/4) {
		return health.probeDone
	}
	done := make(chan struct{})
	health.probeDone, health.probeEndTime = done, time.Time{}
	go func() {
		defer close(done)
		c.probeGroup(g)
		health.probeMutex.Lock()
		defer health.probeMutex.Unlock()
		health.probeEndTime = time.Now()
	}()
	return done
}

func (c *Client) probeGroup(g *group) {
	ctx, cancel := stall.WithTimeout(context.Background(), min(c.probeTimeout, c.timeout))
	defer cancel()
	startTime, answers := time.Now(), make(chan struct{}, GroupSize)
	for _, member := range g.members {
		go func() {
			_, _ = c.getMemberStatus(ctx, member) // it records the outcome
			answers <- struct{}{}
		}()
	}
	for answerCount := 0; answerCount < GroupSize && (answerCount < 2 || !g.isStateKnown(startTime)); answerCount++ {
		<-answers
	}
}

// cancelIfSilent returns a context that ends once g is removed, or known not to answer. A slow request does not end it,
// since a busy store still reports its status at once.
// The only group of a fleet gets the whole timeout, as nothing can be done without it.
func (c *Client) cancelIfSilent(ctx context.Context, g *group) (context.Context, context.CancelFunc) {
	const probeDelay, graceTime = 500 * time.Millisecond, 100 * time.Millisecond
	if groups := c.getGroups(); len(groups) == 1 && groups[0] == g {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	delay := probeDelay
	if g.isSilent() {
		delay = graceTime
		c.startProbe(g) // it may have returned
	}
	timer := time.AfterFunc(delay, func() {
		for ; !g.isSilent() && (!g.isRemoved.Load() || g == c.sourceGroup) && ctx.Err() == nil; _ = retry.SleepFor(ctx, graceTime) {
			<-c.startProbe(g)
		}
		cancel(stall.TimeoutError(c.probeTimeout))
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
