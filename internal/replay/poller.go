package replay

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/replay/shm"
)

// The measurements behind these values are in journal/gating.md and journal/replay-scale.md.
const (
	// When scripts run ahead, a poller never spins. It collects their calls once per round,
	// instead of being woken for each.
	roundInterval = 500 * time.Microsecond
	// partialIdleTime keeps the pollers of a partial session alive between counters from elsewhere.
	partialIdleTime = 50 * time.Millisecond
)

// watch lets a poller skip a process at a closed gate, without touching the process's memory.
type watch struct {
	process      *process
	counter      *counter // nil if the process must be stepped in every pass
	awaitedCount uint64
	records      shm.RecordWatch
}

// poller steps a share of the processes.
type poller struct {
	session     *Session
	index       int
	doorbell    *shm.Doorbell
	watches     []watch
	wakeUps     []*process
	scriptCores []*scriptCore
	spinTime    time.Duration
	round       uint64
	isArmed     bool
	stallCount  uint64 // since the watchdog last added it to the scheduler's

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
	p.runWatchdog(ctx, 0)
	var lastProgress, nextRound, lastWatchdog time.Duration
	for !p.session.isStopping.Load() {
		hasProgress, now := p.stepAll(), time.Since(startTime)
		if now >= nextRound {
			nextRound, p.round = now+roundInterval, p.round+1
		}
		if interval := now - lastWatchdog; interval >= watchdogInterval {
			lastWatchdog = now
			p.runWatchdog(ctx, interval)
		}
		if idleTime := now - lastProgress; hasProgress || idleTime >= p.spinTime && p.sleep(idleTime) {
			lastProgress = now
		}
	}
	for p.wakeOneShim() {
	}
}

func (p *poller) takeArrivals() {
	p.arrivalMutex.Lock()
	defer p.arrivalMutex.Unlock()
	for _, arrival := range p.arrivals {
		p.watches = append(p.watches, watch{process: arrival})
	}
	p.arrivals = nil
	p.hasArrivals.Store(false)
}

// removeProcesses returns the processes of a poller that has stopped.
func (p *poller) removeProcesses() (removed []*process) {
	p.takeArrivals()
	for _, current := range p.watches {
		removed = append(removed, current.process)
	}
	p.watches, p.scriptCores = nil, nil
	return removed
}

func (p *poller) stepAll() (hasProgress bool) {
	if p.hasArrivals.Load() {
		p.takeArrivals()
	}
	hasEndedProcess := false
	for index := range p.watches {
		current := &p.watches[index]
		if current.counter != nil && !current.counter.hasReached(current.awaitedCount, p) && !current.records.HasFired() {
			continue
		}
		process := current.process
		hasProcessProgress, err := process.step()
		if err != nil {
			process.fail(err)
		}
		if hasProcessProgress {
			hasProgress, *current = true, watch{process: process}
		} else {
			*current = process.getWatch()
		}
		hasEndedProcess = hasEndedProcess || process.state == StateEnded
	}
	if p.session.options.RunsAhead && p.session.committer.commitAvailable() {
		hasProgress = true
	}
	if hasEndedProcess {
		p.watches = slices.DeleteFunc(p.watches, func(current watch) bool { return current.process.state == StateEnded })
	}
	return p.wakeOneShim() || hasProgress
}

// queueWakeUp follows Channel.Publish. A chain of hand-offs needs no script to wake up, so
// the system calls are spread over the passes, and the gates are checked between them.
func (p *poller) queueWakeUp(fed *process, wasStalled bool) {
	if wasStalled {
		p.stallCount++
	}
	if fed.channel.IsShimWaiting() {
		p.wakeUps = append(p.wakeUps, fed)
	} else {
		fed.placement.markRunning()
	}
}

func (p *poller) wakeOneShim() (isWoken bool) {
	if len(p.wakeUps) == 0 {
		return false
	}
	if next := p.wakeUps[0]; next.channel != nil {
		next.moveToIdlestCore()
		next.placement.markRunning()
		next.channel.WakeShim()
	}
	p.wakeUps = slices.Delete(p.wakeUps, 0, 1)
	return true
}

// sleep waits for the doorbell. The poller that is last to become idle ends the run: a
// doorbell that is still armed has not been rung since its poller found nothing to do.
func (p *poller) sleep(idleTime time.Duration) (hasProgress bool) {
	if p.session.options.IsPartial {
		runtime.Gosched() // this thread sends the counters that Options.Advance has queued, before another could wake up
	}
	level, timeout := uint32(shm.WakeOnRecord), watchdogInterval
	if p.session.options.RunsAhead && idleTime < roundInterval {
		level, timeout = shm.WakeOnBlock, roundInterval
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
	if mayEnd && !p.session.committer.isDelayed.Load() && !slices.ContainsFunc(p.watches, func(current watch) bool { return current.process.isBusy() }) && p.setIdle(true) {
		p.session.requestStop()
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
	return !slices.ContainsFunc(p.session.pollers[:p.session.layout.pollerCount], func(other *poller) bool { return !other.isIdle || !other.doorbell.IsArmed() })
}
