package replay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/channel"
)

// The measurements behind these values are in journal/gating.md and journal/replay-scale.md.
const (
	// A hand-off costs under a microsecond between spinning threads and tens of
	// microseconds through a futex, but spinning collapses once threads outnumber cores.
	lockstepSpinTime = 200 * time.Microsecond
	shimSpinCount    = 4000
	// When scripts run ahead, a poller never spins. It collects their calls once per round,
	// instead of being woken for each.
	roundInterval = 500 * time.Microsecond
	// partialIdleTime keeps the pollers of a partial session alive between counters from elsewhere.
	partialIdleTime = 50 * time.Millisecond

	watchdogInterval = 20 * time.Millisecond
	maxWatchdogDelay = 500 * time.Millisecond

	coresPerPoller             = 4
	runAheadProcessesPerPoller = 8
	maxPollerCount             = 64 // counter.waitingPollers has a bit for each
)

func choosePollerCount(options *Options) int {
	usefulCount := len(options.Selected)
	if options.RunsAhead {
		usefulCount = (usefulCount + runAheadProcessesPerPoller - 1) / runAheadProcessesPerPoller
	}
	return max(1, min(options.CoreCount/coresPerPoller, usefulCount, maxPollerCount))
}

// poller steps a share of the processes.
type poller struct {
	session   *Session
	index     int
	doorbell  *channel.Doorbell
	processes []*process
	round     uint64
	isArmed   bool

	_      [cacheLineSize]byte // other threads write the rest
	isIdle bool                // guarded by session.mutex

	arrivalMutex sync.Mutex
	arrivals     []*process
	hasArrivals  atomic.Bool
}

func newPoller(session *Session, index int) *poller {
	return &poller{session: session, index: index, doorbell: session.sandbox.Arena.GetDoorbell(index)}
}

func (p *poller) addProcess(arrival *process) {
	p.arrivalMutex.Lock()
	p.arrivals = append(p.arrivals, arrival)
	p.hasArrivals.Store(true)
	p.arrivalMutex.Unlock()
	p.doorbell.Ring()
}

func (p *poller) run(ctx context.Context) {
	startTime := time.Now()
	p.restartStallTimers(startTime)
	var lastProgress, nextRound, nextWatchdog time.Duration
	for !p.session.isStopping.Load() {
		hasProgress, now := p.stepAll(), time.Since(startTime)
		if now >= nextRound {
			nextRound, p.round = now+roundInterval, p.round+1
		}
		if now >= nextWatchdog {
			// A poller that was suspended, or blocked on its output, has starved its scripts.
			if now > nextWatchdog+maxWatchdogDelay {
				p.restartStallTimers(startTime.Add(now))
			}
			nextWatchdog = now + watchdogInterval
			p.runWatchdog(ctx, startTime.Add(now))
		}
		if idleTime := now - lastProgress; hasProgress || (p.session.options.RunsAhead || idleTime > lockstepSpinTime) && p.sleep(idleTime) {
			lastProgress = now
		}
	}
}

func (p *poller) restartStallTimers(now time.Time) {
	for _, process := range p.processes {
		process.progressTime = now
	}
}

func (p *poller) stepAll() (hasProgress bool) {
	if p.hasArrivals.Load() {
		p.arrivalMutex.Lock()
		p.processes, p.arrivals = append(p.processes, p.arrivals...), nil
		p.hasArrivals.Store(false)
		p.arrivalMutex.Unlock()
	}
	hasEndedProcess := false
	for _, process := range p.processes {
		hasProcessProgress, err := process.step()
		if err != nil {
			process.fail(err)
		}
		hasProgress = hasProgress || hasProcessProgress
		hasEndedProcess = hasEndedProcess || process.state == StateEnded
	}
	if p.session.options.RunsAhead && p.session.committer.commitAvailable() {
		hasProgress = true
	}
	if hasEndedProcess {
		p.processes = slices.DeleteFunc(p.processes, func(process *process) bool { return process.state == StateEnded })
	}
	return hasProgress
}

// sleep waits for the doorbell. The poller that is last to become idle ends the run: a
// doorbell that is still armed has not been rung since its poller found nothing to do.
func (p *poller) sleep(idleTime time.Duration) (hasProgress bool) {
	level, timeout := uint32(channel.WakeOnRecord), watchdogInterval
	if p.session.options.RunsAhead && idleTime < roundInterval {
		level, timeout = channel.WakeOnBlock, roundInterval
	} else {
		p.round++ // the last look at the channels must not be skipped
	}
	p.doorbell.Arm(level)
	defer p.doorbell.Disarm()
	p.isArmed = true
	hasProgress, p.isArmed = p.stepAll(), false
	if hasProgress || p.session.isStopping.Load() {
		return hasProgress
	}
	mayEnd := !p.session.options.IsPartial || idleTime >= partialIdleTime || p.session.liveCount.Load() == 0
	if mayEnd && !p.session.committer.isDelayed.Load() && !slices.ContainsFunc(p.processes, (*process).isBusy) && p.setIdle(true) {
		p.session.stop()
	}
	p.doorbell.Wait(timeout)
	p.setIdle(false)
	p.round++
	return false
}

func (p *poller) setIdle(isIdle bool) (areAllIdle bool) {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	p.isIdle = isIdle
	return !slices.ContainsFunc(p.session.pollers, func(other *poller) bool { return !other.isIdle || !other.doorbell.IsArmed() })
}

func (p *poller) runWatchdog(ctx context.Context, now time.Time) {
	if ctx.Err() != nil {
		p.session.stop()
	}
	spinCount := p.session.getSpinCount()
	for _, process := range p.processes {
		if err := process.checkLiveness(now); err != nil {
			process.fail(err)
		}
		if process.channel != nil {
			process.channel.SetSpinCount(spinCount)
		}
	}
}

func (s *Session) getSpinCount() uint32 {
	if s.options.RunsAhead || int(s.liveCount.Load())+len(s.pollers) > s.options.CoreCount {
		return 0
	}
	return shimSpinCount
}
