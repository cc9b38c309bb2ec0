package replay

import (
	"time"
)

// The measurements behind these values are in journal/replay-scale.md.
const (
	// On shared cores a thread spins about as long as a few wake-ups take. A shim polls every 0.3 µs.
	sharedSpinTime  = 200 * time.Microsecond
	sharedSpinCount = 300
	// On reserved cores it spins through any wait that is not caused by something else.
	reservedSpinTime  = 2 * time.Millisecond
	reservedSpinCount = 20_000
	// maxSpinningPerCore is the number of scripts up to which polling in turn beats a futex.
	maxSpinningPerCore = 3

	// One poller serves fewer cores if it has to wake their scripts.
	sharedCoresPerPoller   = 4
	sleepingCoresPerPoller = 6
	spinningCoresPerPoller = 16
	processesPerPoller     = 8
	maxPollerCount         = 64 // counter.waitingPollers has a bit for each
)

// layout says where the pollers and the scripts run.
type layout struct {
	pollerCount int
	// pollerCores has the core of each poller, and scriptCores the other reserved cores. Both
	// are empty on shared cores, where the kernel places the threads.
	pollerCores, scriptCores []int
}

func newSharedLayout(options *Options) layout {
	usefulCount := len(options.Selected) / processesPerPoller
	if options.RunsAhead {
		usefulCount = (len(options.Selected) + processesPerPoller - 1) / processesPerPoller
	}
	return layout{pollerCount: max(1, min(options.CoreCount/sharedCoresPerPoller, usefulCount, maxPollerCount))}
}

// newReservedLayout divides two or more cores.
func newReservedLayout(cores []int, liveCount int) layout {
	pollerCount := choosePollerCount(len(cores), liveCount)
	return layout{pollerCount, cores[:pollerCount], cores[pollerCount:]}
}

func choosePollerCount(reservedCount, liveCount int) int {
	if liveCount <= maxSpinningPerCore*(reservedCount-1) {
		return min(1+reservedCount/spinningCoresPerPoller, maxPollerCount)
	}
	return min(1+reservedCount/sleepingCoresPerPoller, maxPollerCount)
}

func (l *layout) isReserved() bool { return len(l.scriptCores) > 0 }

// getSpinLimits returns how long a poller and a shim wait actively before they sleep.
func (s *Session) getSpinLimits() (pollerTime time.Duration, shimCount uint32) {
	switch liveCount := int(s.liveCount.Load()); {
	case s.layout.isReserved() && liveCount <= maxSpinningPerCore*len(s.layout.scriptCores):
		return reservedSpinTime, reservedSpinCount
	case s.layout.isReserved():
		return reservedSpinTime, 0
	case s.options.RunsAhead || s.scheduler.isContended.Load() || liveCount+s.layout.pollerCount > s.options.CoreCount:
		return 0, 0
	default:
		return sharedSpinTime, sharedSpinCount
	}
}

// applyLayout hands the processes to the pollers of next, and moves them to its cores. No poller may run.
func (s *Session) applyLayout(next layout) {
	s.layout = next
	var live []*process
	for _, poller := range s.pollers {
		live = append(live, poller.removeProcesses()...)
	}
	for ordinal, index := range s.options.Selected {
		s.processes[index].setPoller(s.pollers[ordinal%next.pollerCount])
	}
	s.placeProcesses(live)
	for _, process := range live {
		process.poller.addProcess(process)
	}
}
