package replay

import (
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// maxPermitDuration bounds the recorded time that one permit covers, because clock errors change.
const maxPermitDuration = int64(100 * time.Millisecond)

// timeOrder holds each Entry and Exit until those that precede it by the recorded times have taken effect.
// A process at a closed gate holds others only while one that is not later can advance, so a gate that contradicts
// the times wins, and a gap stops only the processes that edges link to it.
//
// A process waits for its permit as for a gate: Session.counters has a second counter for each process, with the number of its permits.
type timeOrder struct {
	session *Session
	mutex   sync.Mutex
	hosts   []*orderedHost
}

// orderedHost has the processes that are at closed gates in blocked, and the other live ones and the unstarted scripts in active.
type orderedHost struct{ active, blocked timeHeap[*process] }

// timePosition is the state of a process in a timeOrder. All its events before the time of the item have taken effect.
type timePosition struct {
	timedItem[*process]
	owner        *orderedHost
	enteredCount uint64
	awaitsPermit bool
	// blockedProcesses wait for this one to enter their awaitedCount.
	blockedProcesses []*process
	awaited          *timePosition
	awaitedCount     uint64
	// permittedTime is the latest time that the last permit covers.
	permittedTime int64
	requestCount  uint32
	reportedGate  plan.Gate // not guarded by the mutex
}

func newTimeOrder(s *Session) *timeOrder {
	order, hosts := &timeOrder{session: s}, map[uint16]*orderedHost{}
	for _, index := range s.options.Selected {
		p := s.processes[index]
		host := p.output.clock.Host
		if hosts[host] == nil {
			hosts[host] = &orderedHost{}
			order.hosts = append(order.hosts, hosts[host])
		}
		p.position.value, p.position.owner, p.position.awaitsPermit = p, hosts[host], p.summary.Parent == event.NoParent && p.state == StateNotStarted
		if p.position.awaitsPermit || p.state == StateRunning {
			p.setPosition(p.output.startTime, &hosts[host].active)
		}
	}
	return order
}

func (p *process) setPosition(time int64, target *timeHeap[*process]) {
	p.position.instant = newInstant(p.output.clock, max(time, p.position.hostTime))
	p.position.moveTo(target)
}

func (p *process) getPermitIndex() int { return len(p.session.processes) + p.index }

// checkOrder is checkGates, and also waits for the events that precede time.
func (p *process) checkOrder(access uint32, phase causal.Phase, enteredCount uint64, time int64) (isPermitted bool, state State) {
	order, position := p.session.timeOrder, &p.position
	isPermitted, state = p.checkGates(access, phase, enteredCount)
	switch {
	case order == nil || !isPermitted && (state == StateRunning || p.gates.closed == position.reportedGate):
		return isPermitted, state
	case isPermitted && (!p.hasPermit() || time <= position.permittedTime):
	case p.hasUnverifiedAccess():
		return false, StateRunning
	case isPermitted:
		order.requestPermit(p, enteredCount, time)
	default:
		order.blockProcess(p, enteredCount, time)
		return false, state
	}
	if !p.hasPermit() {
		p.gates.closed = plan.Gate{Access: access, Phase: phase, Process: int32(p.getPermitIndex()), EnteredAccess: position.requestCount}
		return false, StateWaiting
	}
	if child := p.children[uint64(access)]; child != nil && phase == causal.PhaseEntry {
		order.addChild(p, child, time)
	}
	return true, StateRunning
}

func (p *process) hasPermit() bool {
	return p.session.counters[p.getPermitIndex()].enteredCount.Load() == uint64(p.position.requestCount)
}

// hasUnverifiedAccess reports whether an Entry or Exit has passed checkOrder and has not taken effect.
func (p *process) hasUnverifiedAccess() bool {
	if p.session.options.RunsAhead {
		return false
	}
	for position := p.checks.pushedCount; position > p.checks.poppedCount; position-- {
		if queued := p.checks.getCheck(position - 1); queued.kind >= checkEqual && queued.event.Kind != event.KindInput {
			return true
		}
	}
	return false
}

func (o *timeOrder) requestPermit(p *process, enteredCount uint64, time int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	p.unblockProcesses(enteredCount)
	p.position.requestCount++
	p.position.awaitsPermit = true
	p.setPosition(time, &p.position.owner.active)
	o.grantPermits(p)
}

// blockProcess takes a process at the closed gate p.gates.closed.
func (o *timeOrder) blockProcess(p *process, enteredCount uint64, time int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	p.unblockProcesses(enteredCount)
	position, awaited, target := &p.position, &o.session.processes[p.gates.closed.Process].position, &p.position.owner.active
	position.reportedGate, position.awaitedCount, position.permittedTime, position.awaitsPermit = p.gates.closed, uint64(p.gates.closed.EnteredAccess), -1, false
	if awaited.enteredCount < position.awaitedCount {
		awaited.blockedProcesses, target = append(awaited.blockedProcesses, p), &position.owner.blocked
	}
	position.awaited = awaited
	p.setPosition(time, target)
	o.grantPermits(p)
}

// unblockProcesses makes those whose gates p has opened hold later events again. It requires the mutex.
func (p *process) unblockProcesses(enteredCount uint64) {
	p.position.enteredCount = enteredCount
	p.position.blockedProcesses = slices.DeleteFunc(p.position.blockedProcesses, func(blocked *process) bool {
		position := &blocked.position
		if position.heap != &position.owner.blocked || position.awaited != &p.position { // it has seen the counter first
			return true
		}
		if position.awaitedCount <= enteredCount {
			position.moveTo(&position.owner.active)
		}
		return position.awaitedCount <= enteredCount
	})
}

// addChild precedes the Entry of a fork, and may be repeated until that is fed.
func (o *timeOrder) addChild(parent, child *process, time int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	parent.position.permittedTime = time
	child.setPosition(max(time, parent.position.hostTime), &child.position.owner.active)
}

// advanceProcess takes a settled process whose next event has time, and cannot be verified until others have advanced. o may be nil.
func (o *timeOrder) advanceProcess(p *process, time int64) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time > p.position.hostTime {
		p.unblockProcesses(p.counter.enteredCount.Load())
		p.setPosition(time, &p.position.owner.active)
		o.grantPermits(nil)
	}
}

// removeProcess takes one that has ended or halted. o may be nil.
func (o *timeOrder) removeProcess(p *process) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	p.unblockProcesses(p.counter.enteredCount.Load())
	p.position.moveTo(nil)
	o.grantPermits(p)
}

// grantPermits reports whether it has granted any. It requires the mutex. caller is the process that the calling thread steps, or nil.
func (o *timeOrder) grantPermits(caller *process) (hasGranted bool) {
	for _, host := range o.hosts {
		if len(host.active) == 0 || !host.active[0].value.position.awaitsPermit {
			continue
		}
		p := host.active[0].value
		margin := o.findMargin(p.position.instant)
		if margin < 0 {
			continue
		}
		if p.position.awaitsPermit, hasGranted = false, true; p.position.requestCount == 0 {
			o.session.startAwaitedScript(p)
		} else if p.position.permittedTime = p.position.hostTime + margin; p == caller {
			o.session.counters[p.getPermitIndex()].enteredCount.Store(uint64(p.position.requestCount))
		} else {
			o.session.SetCounter(p.getPermitIndex(), uint64(p.position.requestCount))
		}
	}
	return hasGranted
}

// findMargin returns how far the first active process of a host may advance from start, or a negative number if it must wait.
func (o *timeOrder) findMargin(start instant) int64 {
	margin, followsBlocked, isEarliest := maxPermitDuration, false, true
	for _, host := range o.hosts {
		if len(host.blocked) > 0 {
			blockedMargin := start.getMargin(host.blocked[0].instant)
			margin, followsBlocked = min(margin, max(blockedMargin/2, 0)), followsBlocked || blockedMargin < 0
		}
		if len(host.active) == 0 {
			continue
		}
		first := host.active[0]
		if first.host == start.host {
			for _, next := range host.active[1:min(len(host.active), 3)] { // the children of the heap's root
				margin = min(margin, start.getMargin(next.instant))
			}
		} else if start.isAfter(first.instant) {
			return -1
		} else {
			margin = min(margin, start.getMargin(first.instant)/2) // the rates of the clocks differ
			isEarliest = isEarliest && (first.isAfter(start) || first.value.position.awaitsPermit && first.commonTime >= start.commonTime)
		}
	}
	if followsBlocked && !isEarliest {
		return -1
	}
	return margin
}

// removeStalledProcesses removes those that cannot advance for a reason other than a gate, such as the parent of a vfork child
// at a gap, and reports whether that has released another. No poller may be running. o may be nil.
func (o *timeOrder) removeStalledProcesses() (hasReleased bool) {
	if o == nil || o.session.hasHeld.Load() {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, host := range o.hosts {
		for len(host.active) > 0 && !host.active[0].value.position.awaitsPermit {
			host.active[0].value.position.permittedTime = -1
			host.active[0].moveTo(nil)
		}
	}
	return o.grantPermits(nil)
}
