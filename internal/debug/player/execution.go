package player

import (
	"context"
	"time"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// execution is one replay session with the limits that hold its processes.
type execution struct {
	session *replay.Session
	// isOutputSuppressed is true while the session repeats what an earlier one has shown.
	isOutputSuppressed bool
	limits             []processLimit // by process
	// timeLimit lets every process without a pin pass the events that were recorded before it.
	timeLimit time.Time
	statuses  map[int]replay.ProcessStatus
}

// processLimit says how far one process may run. Only that process's poller writes it during a run.
type processLimit struct {
	clock *access.Clock
	// eventIndex lets it pass the events before this one.
	eventIndex uint64
	// requiredAccess lets it run until it has entered this access, on which another process waits.
	requiredAccess, enteredAccess uint64
	// pin, unless 0, lets it run exactly up to the Entry of this access.
	pin uint64
}

func (p *Player) newExecution() *execution {
	created := &execution{isOutputSuppressed: true, limits: make([]processLimit, len(p.Processes))}
	for _, processIndex := range p.selected {
		created.limits[processIndex].clock = access.NewClock(p.Log, p.Processes[processIndex].Script)
	}
	return created
}

// startExecution starts a session whose processes may run to a consistent cut, or nowhere if cut is nil.
//
// A process's state depends only on its own log, so any schedule that ends at a consistent
// cut reaches the same state. The processes therefore run there without gates, in parallel,
// instead of handing off at every edge. The gates after the cut stay in force.
// See journal/going-back.md.
func (p *Player) startExecution(started *execution, cut []uint64) (err error) {
	if cut != nil {
		for _, processIndex := range p.selected {
			started.limits[processIndex].requiredAccess = cut[processIndex]
		}
	}
	streamGates := func(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
		return p.gates.followGates(ctx, cut, deliver)
	}
	writeOutput := func(scriptIndex int, stream descriptor.Stream, content []byte) error {
		if started.isOutputSuppressed || p.OnOutput == nil {
			return nil
		}
		return p.OnOutput(scriptIndex, stream, content)
	}
	started.session, err = replay.Start(replay.Options{Log: p.Log, Selected: p.selected, Plan: p.plan, StreamGates: streamGates,
		Control: started.controlEvent, WriteOutput: writeOutput})
	return err
}

func (x *execution) controlEvent(processIndex int, next *event.Event) replay.Decision {
	limit := &x.limits[processIndex]
	isPermitted := next.Kind == event.KindExit || next.Access < limit.pin
	if limit.pin == 0 {
		isPermitted = next.Index < limit.eventIndex || limit.enteredAccess < limit.requiredAccess || limit.clock.GetWallTime(next.Time).Before(x.timeLimit)
	}
	if !isPermitted {
		return replay.Hold
	}
	if next.Kind == event.KindEntry {
		limit.enteredAccess = next.Access
	}
	return replay.Proceed
}

func (x *execution) closeSession() error {
	session := x.session
	if x.session, x.isOutputSuppressed = nil, true; session == nil {
		return nil
	}
	return session.Close()
}
