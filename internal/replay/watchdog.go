package replay

import (
	"context"
	"fmt"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/replay/cpu"
)

const (
	watchdogInterval = 20 * time.Millisecond
	// usageInterval is how often the watchdog reads the CPU time of a process that makes no call.
	usageInterval = 500 * time.Millisecond
	// startTimeoutFactor multiplies Options.StallTimeout for a process that has not run yet, whose wait for a core cannot be measured.
	startTimeoutFactor = 30
	// addedCallTime is about how long an edited script waits for the answer to an added call on an idle machine.
	addedCallTime = 50 * time.Microsecond
)

// stallTimer measures how long a process has made no call. It leaves out the time in which the
// process waited for a core, so that a busy machine or a CPU quota causes no divergence.
type stallTimer struct {
	stallTime time.Duration
	// startTime has passed before the first instruction of the process.
	startTime time.Duration
	// unsampledTime has passed since cpuTime was read, which hasSample says it was.
	unsampledTime, cpuTime time.Duration
	hasSample              bool
	// nextTime is the result of findNextTime once that has been needed.
	nextTime int64
}

// advance adds the time since the last call of the watchdog.
func (t *stallTimer) advance(interval time.Duration, readUsage func() cpu.Usage) {
	if t.unsampledTime += interval; t.unsampledTime < usageInterval {
		return
	}
	usage := readUsage()
	if !usage.IsRunnable {
		t.stallTime += usageInterval // a longer interval means that the poller was suspended, or blocked on its output
	} else if t.hasSample {
		t.stallTime += min(max(0, usage.CPUTime-t.cpuTime), t.unsampledTime)
	}
	t.unsampledTime, t.cpuTime, t.hasSample = 0, usage.CPUTime, true
}

func (p *poller) runWatchdog(ctx context.Context, interval time.Duration) {
	if ctx.Err() != nil {
		p.session.requestStop()
	}
	if p == p.session.pollers[0] {
		defer p.session.checkDelay()
		defer p.session.publishOutputTimes()
	}
	for _, process := range p.processes {
		if process.hasProgress || process.isAwaitingRecord() {
			p.session.hasRun.Store(true)
		}
		if err := process.checkLiveness(interval); err != nil {
			process.fail(err)
		}
	}
}

// checkLiveness reports a process that has died or spins instead of making its next call.
func (p *process) checkLiveness(interval time.Duration) error {
	if p.hasProgress || !p.isAwaitingRecord() {
		p.hasProgress, p.stall = false, stallTimer{}
		return nil
	}
	if p.channel.HasEnded() {
		p.poller.round++
		if hasProgress, err := p.verifyAvailable(); hasProgress || err != nil {
			return err
		}
		if err := p.session.sandbox.GetLimitError(); err != nil {
			return err
		} else if p.session.sandbox.HasKilledProcess() {
			return fmt.Errorf("the machine has killed the replay of %s, probably for lack of memory", p.summary.Name)
		} else if p.acceptFatalFault() {
			return nil
		}
		return p.newDivergence(p.findNextEvent(), nil, "the process crashed")
	}
	if p.channel.GetProcessID() == 0 {
		if p.stall.startTime += min(interval, usageInterval); p.stall.startTime > startTimeoutFactor*p.session.options.StallTimeout {
			return fmt.Errorf("the sandbox has not started %s within %v", p.summary.Name, p.stall.startTime.Round(time.Second))
		}
		return nil
	}
	p.stall.advance(interval, p.readUsage)
	if timeout, isExceeded := p.checkStallTime(&p.stall); isExceeded {
		if p.editor == nil && p.mayHaveCrashed() { // it does not fault, so the signal was sent
			p.publishSetting(&p.batch[0], nil)
		}
		return p.newDivergence(p.findNextEvent(), nil, fmt.Sprintf("the process made no call for %v", timeout.Round(time.Second)))
	}
	return nil
}

// alignment is the wait of the feeder for an edited script to make one recorded call.
type alignment struct {
	eventIndex uint64
	stall      stallTimer
	checkTime  time.Time
	wakeCount  int // the attempts of wakeThread
	// answeredIndexes has, by call and first argument, the last event whose answer rememberNextQuery has used.
	answeredIndexes map[[2]uint64]uint64
	// failureFreeIndex is the event.Event.Index that ends a block without a further failed allocation.
	failureFreeIndex uint64
}

// checkAlignment reports a script that keeps making added calls, which checkLiveness takes for
// progress. Such a script sleeps only while it waits for the poller, so no real time counts.
func (p *process) checkAlignment(e *event.Event) error {
	current, now := &p.alignment, time.Now()
	if current.eventIndex != e.Index {
		*current = alignment{eventIndex: e.Index, checkTime: now}
	}
	current.stall.advance(now.Sub(current.checkTime), func() cpu.Usage { return cpu.Usage{IsRunnable: true, CPUTime: p.readUsage().CPUTime} })
	current.stall.stallTime, current.checkTime = current.stall.stallTime+addedCallTime, now
	if timeout, isExceeded := p.checkStallTime(&current.stall); isExceeded {
		return p.newDivergence(e, nil, fmt.Sprintf("the process made only calls that are not recorded for %v", timeout.Round(time.Second)))
	}
	return nil
}

// readUsage returns the zero value for a process that cannot be found, whose stall is thus measured in real time.
func (p *process) readUsage() cpu.Usage { return cpu.ReadUsage(p.findHostID()) }

// findHostID returns 0 if the process cannot be found.
func (p *process) findHostID() int {
	if p.hostID == 0 {
		p.hostID = p.session.sandbox.FindHostID(p.channel.GetProcessID())
	}
	return p.hostID
}

// checkStallTime reports whether the process has taken too long to make its next recorded call.
func (p *process) checkStallTime(timer *stallTimer) (timeout time.Duration, isExceeded bool) {
	const recordedTimeFactor, parallelFunctionFactor = 10, 100
	// The next event may be another thread's, so its time says nothing about the duration of a parallel function.
	if timeout = p.session.options.StallTimeout; p.isInParallelFunction() {
		timeout *= parallelFunctionFactor
	}
	if timer.stallTime <= timeout {
		return timeout, false
	}
	if timer.nextTime == 0 {
		timer.nextTime = max(p.findNextTime(), 1)
	}
	timeout += recordedTimeFactor * time.Duration(max(0, timer.nextTime-p.recordedTime))
	return timeout, timer.stallTime > timeout
}

// isInParallelFunction reports whether the last call of the executing thread started a parallel library function.
func (p *process) isInParallelFunction() bool {
	if p.checks.isEmpty() || p.checks.getFirst().kind != checkCall {
		return false
	}
	call := &p.checks.getFirst().thread.call
	return call.Call == event.CallParallel && event.ParallelScope(call.Arguments[0]) != event.ParallelNone
}

// findNextTime returns the time of the first unverified event that has one, or 0. That event may lie beyond the loaded block.
func (p *process) findNextTime() (nextTime int64) {
	nextIndex := p.summary.EventCount
	for e := range p.listUnverified {
		if nextIndex = e.Index + 1; e.Time != 0 {
			return e.Time
		}
	}
	if nextIndex < p.summary.EventCount {
		if err := scanEvents(p.session.lifetime, p.session.options.Log, p.index, nextIndex, func(e *event.Event) bool {
			nextTime = e.Time
			return nextTime == 0
		}); err != nil {
			p.session.recordFailure(fmt.Errorf("read the events of %s: %w", p.summary.Name, err))
		}
	}
	return nextTime
}
