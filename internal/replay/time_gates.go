package replay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// eventsPerDelivery is the number of entries and exits whose gates a timePlanner delivers together.
const eventsPerDelivery = 1 << 16

// timePlanner is timeOrder for processes in several sessions. It visits the events in the order of their estimated times, as far as the
// gates and gaps allow, and makes each wait for the previous Entry. The visit is a possible replay, so those gates close no cycle.
type timePlanner struct {
	options   *Options
	source    *access.Source
	processes []*plannedProcess // by index; nil if not selected
	runnable  timeHeap[*plannedProcess]
	// batches come from Options.StreamGates. streamErr is its result once the channel is closed.
	batches     <-chan []plan.GateUpdate
	streamErr   *error
	lastEntered *plannedProcess
	updated     []*plannedProcess
	visit       EventVisitor // may be nil
}

// plannedProcess has the common time of next as its hostTime, so that one heap serves all hosts.
type plannedProcess struct {
	timedItem[*plannedProcess]
	index    int
	clock    *infer.HostClock
	children map[uint64]*plannedProcess
	reader   *access.Reader // nil before the start and after the end
	next     plan.Gate      // only its Access and Phase
	// isSendExit says that next may release output. No gate can await an Exit, so a gate at this one could delay it beyond an Until.
	isSendExit   bool
	lastTimeGate plan.Gate
	lostAccesses []uint64 // the entries that precede the reader's next event

	gates                      []plan.Gate
	coveredCount, enteredCount uint32
	awaitedCount               uint32 // of the process in whose waiters it is
	waiters                    []*plannedProcess
	update                     *plan.GateUpdate // nil unless the process is in timePlanner.updated
	hasStopped                 bool
}

// OrdersAccesses reports whether the accesses of several processes have to take effect in the order of their recorded times.
func (o *Options) OrdersAccesses() bool {
	return o.KeepsTimeOrder && (o.Observe != nil || o.Control != nil) && len(o.Selected) > 1
}

// StreamTimeGates is options.StreamGates with gates for the order of the recorded times. They hold every event after until, which may be nil.
func StreamTimeGates(ctx context.Context, options *Options, until *Until, deliver func([]plan.GateUpdate) error) error {
	return planTimeOrder(ctx, options, until, deliver, nil)
}

// EventVisitor takes an Entry or an Exit.
type EventVisitor func(processIndex int, access uint32, phase causal.Phase) error

// VisitTimeOrder passes the events to visit in the order that StreamTimeGates would enforce.
func VisitTimeOrder(ctx context.Context, options *Options, visit EventVisitor) error {
	return planTimeOrder(ctx, options, nil, func([]plan.GateUpdate) error { return nil }, visit)
}

func planTimeOrder(ctx context.Context, options *Options, until *Until, deliver func([]plan.GateUpdate) error, visit EventVisitor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches, streamErr := make(chan []plan.GateUpdate), error(nil)
	go func() {
		defer close(batches)
		streamErr = options.StreamGates(ctx, func(updates []plan.GateUpdate) error {
			batches <- updates
			return ctx.Err()
		})
	}()
	planner := &timePlanner{options: options, source: access.NewSource(options.Log), batches: batches, streamErr: &streamErr, visit: visit}
	defer func() {
		cancel()
		for range batches { // the stream uses the index until it returns
		}
		planner.closeReaders()
	}()
	if err := planner.createProcesses(ctx); err != nil {
		return err
	}
	for eventCount := 1; len(planner.runnable) > 0; eventCount++ {
		isUntilReached, err := planner.visitEvent(ctx, planner.runnable[0].value, until)
		if err == nil && eventCount%eventsPerDelivery == 0 {
			err = cmp.Or(ctx.Err(), deliver(planner.takeUpdates()))
		}
		if err != nil {
			return err
		}
		if isUntilReached {
			planner.holdProcesses(until.Process)
			break
		}
	}
	return deliver(planner.takeUpdates())
}

func (t *timePlanner) createProcesses(ctx context.Context) error {
	summaries, clocks := t.options.Log.ListProcesses(), infer.NewHostClocks(t.options.Log)
	t.processes = make([]*plannedProcess, len(summaries))
	for _, index := range t.options.Selected {
		summary := &summaries[index]
		p := &plannedProcess{index: index, clock: clocks[summary.Script.BootID], children: map[uint64]*plannedProcess{}, next: plan.Gate{Access: 1}}
		if p.value, t.processes[index] = p, p; summary.Parent != event.NoParent {
			t.processes[summary.Parent].children[summary.ForkAccess] = p
			continue
		}
		startTime, err := readStartTime(ctx, t.options.Log, index)
		if err != nil {
			return err
		}
		t.scheduleProcess(p, startTime)
	}
	return nil
}

func (t *timePlanner) closeReaders() {
	for _, p := range t.processes {
		if p != nil && p.reader != nil {
			_ = p.reader.Close() // it was only read
		}
	}
}

func (t *timePlanner) scheduleProcess(p *plannedProcess, time int64) {
	p.hostTime, _ = p.clock.ConvertTime(time)
	p.moveTo(&t.runnable)
}

// visitEvent starts p, passes its next event, or makes it wait.
func (t *timePlanner) visitEvent(ctx context.Context, p *plannedProcess, until *Until) (isUntilReached bool, err error) {
	if p.reader == nil {
		if p.reader, err = t.source.OpenTransient(ctx, p.index); err != nil {
			return false, err
		}
		return false, t.readNextEvent(p)
	}
	if isOpen, err := t.passGates(p); !isOpen {
		return false, err
	}
	if t.visit != nil {
		if err := t.visit(p.index, p.next.Access, p.next.Phase); err != nil {
			return false, err
		}
	}
	isUntilReached = until != nil && until.Process == p.index && until.Access == uint64(p.next.Access) && (p.next.Phase == causal.PhaseExit || until.HasNoExit)
	if last := t.lastEntered; last != nil && last != p && (!p.isSendExit || isUntilReached) {
		if gate := (plan.Gate{Process: int32(last.index), EnteredAccess: last.enteredCount, IsInferred: true}); gate != p.lastTimeGate {
			p.lastTimeGate = gate
			t.addGate(p, gate)
		}
	}
	if p.next.Phase == causal.PhaseEntry {
		t.enterAccess(p)
	}
	return isUntilReached, t.readNextEvent(p)
}

// passGates copies the gates of the next event to the update, up to the first closed one.
func (t *timePlanner) passGates(p *plannedProcess) (isOpen bool, err error) {
	for {
		for len(p.gates) == 0 && p.enteredCount >= p.coveredCount {
			updates, hasUpdates := <-t.batches
			if !hasUpdates {
				p.coveredCount = plan.AllCovered
				return *t.streamErr == nil, *t.streamErr
			}
			for _, update := range updates {
				target := t.processes[update.Process]
				target.gates, target.coveredCount = append(target.gates, update.Gates...), update.CoveredCount
			}
		}
		if len(p.gates) == 0 || p.gates[0].Access != 0 && (p.gates[0].Access != p.next.Access || p.gates[0].Phase != p.next.Phase) {
			return true, nil
		}
		gate := p.gates[0]
		p.gates = p.gates[1:]
		t.addGate(p, gate)
		if awaited := t.processes[gate.Process]; awaited.enteredCount < gate.EnteredAccess {
			p.awaitedCount, awaited.waiters = gate.EnteredAccess, append(awaited.waiters, p)
			p.moveTo(nil)
			return false, nil
		}
	}
}

func (t *timePlanner) enterAccess(p *plannedProcess) {
	t.lastEntered, p.enteredCount, t.getUpdate(p).CoveredCount = p, p.next.Access, p.next.Access
	p.waiters = slices.DeleteFunc(p.waiters, func(waiter *plannedProcess) bool {
		if waiter.awaitedCount <= p.enteredCount {
			waiter.moveTo(&t.runnable)
		}
		return waiter.awaitedCount <= p.enteredCount
	})
	if child := p.children[uint64(p.enteredCount)]; child != nil {
		child.hostTime = p.hostTime
		child.moveTo(&t.runnable)
	}
}

// readNextEvent reads up to the next Entry or Exit, or stops p at its end or at a gap that halts it.
func (t *timePlanner) readNextEvent(p *plannedProcess) error {
	for {
		if len(p.lostAccesses) > 0 { // see feedLostEvents
			p.next, p.isSendExit, p.lostAccesses = plan.Gate{Access: uint32(p.lostAccesses[0])}, false, p.lostAccesses[1:]
			p.moveTo(&t.runnable)
			return nil
		}
		e, made, err := p.reader.ReadEvent()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err != nil || t.haltsAtEvent(p, e, made) {
			reader := p.reader
			p.reader, p.hasStopped, t.getUpdate(p).CoveredCount = nil, true, plan.AllCovered
			p.moveTo(nil)
			return reader.Close()
		}
		if e.Kind == event.KindEntry || e.Kind == event.KindExit {
			p.next = plan.Gate{Access: uint32(e.Access), Phase: getPhase(e)}
			p.isSendExit = e.Kind == event.KindExit && (e.Call.GetSpec().Flags&event.FlagSend != 0 || e.Call.IsKernelTransfer())
			t.scheduleProcess(p, e.Time)
			return nil
		}
	}
}

// haltsAtEvent reports whether e is a gap that halts p. If the recording answers instead, it sets p.lostAccesses.
func (t *timePlanner) haltsAtEvent(p *plannedProcess, e *event.Event, made *access.Access) bool {
	gap, isGap := event.FindGap(e, 0)
	if e.Kind == event.KindExit && made != nil {
		gap, isGap = findOutputGap(p.reader.GetTable(), made.Entry, e)
	}
	if !isGap || event.IsGapApproximated(e) {
		return false
	} else if !t.options.answersGap(&t.options.Log.ListProcesses()[p.index], gap) {
		return true
	}
	p.lostAccesses = listLostAccesses(gap, uint64(p.enteredCount), p.children)
	return false
}

// holdProcesses closes the next event of every process except the one that Until holds.
func (t *timePlanner) holdProcesses(heldIndex int) {
	for _, index := range t.options.Selected {
		if p := t.processes[index]; index != heldIndex && !p.hasStopped {
			t.addGate(p, plan.Gate{Process: int32(heldIndex), EnteredAccess: math.MaxUint32})
		}
	}
}

// addGate puts gate at the next event of p.
func (t *timePlanner) addGate(p *plannedProcess, gate plan.Gate) {
	update := t.getUpdate(p)
	gate.Access, gate.Phase = p.next.Access, p.next.Phase
	update.Gates = append(update.Gates, gate)
}

func (t *timePlanner) getUpdate(p *plannedProcess) *plan.GateUpdate {
	if p.update == nil {
		p.update, t.updated = &plan.GateUpdate{Process: p.index, CoveredCount: p.enteredCount}, append(t.updated, p)
	}
	return p.update
}

func (t *timePlanner) takeUpdates() (updates []plan.GateUpdate) {
	for _, p := range t.updated {
		updates, p.update = append(updates, *p.update), nil
	}
	t.updated = t.updated[:0]
	return updates
}
