package replay

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/channel"
)

const (
	// A hand-off costs under a microsecond between spinning threads and tens of
	// microseconds through a futex, but spinning collapses once threads outnumber cores.
	// See journal/gating.md.
	pollerSpinTime = 200 * time.Microsecond
	shimSpinCount  = 4000

	watchdogInterval = 20 * time.Millisecond
)

// poller steps a share of the processes.
type poller struct {
	session   *Session
	index     int
	doorbell  *channel.Doorbell
	processes []*process
	isIdle    bool // guarded by session.mutex

	arrivalMutex sync.Mutex
	arrivals     []*process
	hasArrivals  atomic.Bool
}

func (p *poller) addProcess(arrival *process) {
	p.arrivalMutex.Lock()
	p.arrivals = append(p.arrivals, arrival)
	p.hasArrivals.Store(true)
	p.arrivalMutex.Unlock()
	p.doorbell.Ring()
}

func (p *poller) run(ctx context.Context) {
	lastProgress := time.Now()
	nextWatchdog := lastProgress
	for _, process := range p.processes {
		process.progressTime = lastProgress
	}
	for !p.session.isStopping.Load() {
		hasProgress, now := p.stepAll(), time.Now()
		if now.After(nextWatchdog) {
			nextWatchdog = now.Add(watchdogInterval)
			p.runWatchdog(ctx, now)
		}
		switch {
		case hasProgress:
			lastProgress = now
		case now.Sub(lastProgress) > pollerSpinTime:
			p.sleep()
		}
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
	if hasEndedProcess {
		p.processes = slices.DeleteFunc(p.processes, func(process *process) bool { return process.state == StateEnded })
	}
	return hasProgress
}

// sleep waits for the doorbell. The poller that is last to become idle ends the run: a
// doorbell that is still armed has not been rung since its poller found nothing to do.
func (p *poller) sleep() {
	p.doorbell.Arm()
	defer p.doorbell.Disarm()
	if p.stepAll() || p.session.isStopping.Load() {
		return
	}
	if !slices.ContainsFunc(p.processes, (*process).isBusy) && p.setIdle(true) {
		p.session.stop()
	}
	p.doorbell.Wait(watchdogInterval)
	p.setIdle(false)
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
	if int(s.liveCount.Load())+len(s.pollers) > runtime.GOMAXPROCS(0) {
		return 0
	}
	return shimSpinCount
}
