package debugger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/event"
	"reprise/internal/replay"
)

// ErrNoEarlierStop is the error of a backward move at the start of the replay.
var ErrNoEarlierStop = errors.New("the replay is at its start")

// Seek stops the fleet just before an access, forward or backward.
func (p *Player) Seek(ctx context.Context, id causal.AccessID) error {
	if err := p.checkSelected(id.Process); err != nil {
		return err
	}
	instant, err := p.readEntryTime(ctx, id)
	if err != nil {
		return err
	}
	return p.movePlayer(func() error { return p.runToTargets(ctx, []target{{id, instant}}, targetsWithGatesOpen) })
}

// readEntryTime returns the time of an access, or of the next one if it lies in a gap.
func (e *Engine) readEntryTime(ctx context.Context, id causal.AccessID) (instant time.Time, err error) {
	err = e.visitRecords(ctx, id.Process, func(record *Record) (bool, error) {
		if record.Access != nil && record.AccessNumber >= id.Number {
			instant = record.Access.GetEntryTime()
		}
		return instant.IsZero() || record.AccessNumber != id.Number, nil
	})
	if err == nil && instant.IsZero() {
		err = fmt.Errorf("%s lies in a gap", e.FormatAccess(id.Process, id.Number))
	}
	return instant, err
}

// getStepOrigin returns the access that a process is about to enter or is inside of.
func (p *Player) getStepOrigin(processIndex int) uint64 {
	status := p.statuses[processIndex]
	if status.Next != nil && status.Next.Kind == event.KindEntry {
		return status.Next.Access
	}
	return status.EnteredCount
}

// StepProcess runs only the current process, up to its next access that does not load code.
// It stops early at a gate that another process has yet to open.
func (p *Player) StepProcess(ctx context.Context) error {
	current := p.stop.current
	mark, err := p.FindMark(ctx, causal.AccessID{Process: current, Number: p.getStepOrigin(current) + 1}, false)
	if err != nil {
		return err
	}
	pin := uint64(math.MaxUint64)
	if mark != nil {
		pin = mark.Access
	}
	return p.movePlayer(func() error {
		id := causal.AccessID{Process: current, Number: pin}
		p.limits[current].pin, p.stop.targets, p.isReported[id] = pin, []causal.AccessID{id}, true
		return p.runSession(ctx)
	})
}

// StepProcessBack returns the fleet to just before the current process's previous access.
func (p *Player) StepProcessBack(ctx context.Context) error {
	current := p.stop.current
	mark, err := p.FindMark(ctx, causal.AccessID{Process: current, Number: p.statuses[current].EnteredCount}, true)
	if err != nil {
		return err
	}
	if mark == nil {
		return ErrNoEarlierStop
	}
	return p.movePlayer(func() error { return p.runToTargets(ctx, []target{newTarget(current, mark)}, targetsWithGatesOpen) })
}

func newTarget(processIndex int, mark *Mark) target {
	return target{causal.AccessID{Process: processIndex, Number: mark.Access}, time.Unix(0, mark.Start)}
}

// StepFleet moves to the next, or previous, access of any process in order of recorded time.
func (p *Player) StepFleet(ctx context.Context, isBackward bool) error {
	candidates, err := mapInParallel(ctx, p.selected, func(ctx context.Context, processIndex int) (*Mark, error) {
		return p.findAdjacentMark(ctx, processIndex, isBackward)
	})
	if err != nil {
		return err
	}
	best := -1
	for position, mark := range candidates {
		if mark != nil && (best < 0 || mark.Start < candidates[best].Start != isBackward) {
			best = position
		}
	}
	switch {
	case best >= 0:
		err := p.movePlayer(func() error {
			return p.runToTargets(ctx, []target{newTarget(p.selected[best], candidates[best])}, targetsAtTheirTime)
		})
		if err != nil && ctx.Err() == nil && p.statuses[p.selected[best]].State == replay.StateAtGap {
			return nil // the gap is the stop
		}
		return err
	case isBackward:
		return ErrNoEarlierStop
	default:
		return p.RunToEnd(ctx)
	}
}

func (p *Player) findAdjacentMark(ctx context.Context, processIndex int, isBackward bool) (*Mark, error) {
	status := p.statuses[processIndex]
	if !isBackward && (status.State == replay.StateEnded || status.State == replay.StateAtGap) || isBackward && status.State == replay.StateNotStarted {
		return nil, nil
	}
	loaded, err := p.getLane(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	instant := int64(0)
	if !p.stop.time.IsZero() {
		instant = p.stop.time.UnixNano()
	}
	mark, err := loaded.findMarkByTime(instant, isBackward)
	if mark != nil && isBackward && mark.Access > status.EnteredCount {
		return loaded.findMark(status.EnteredCount, true)
	}
	firstAccess := status.EnteredCount + 1
	if processIndex == p.stop.current {
		firstAccess = p.getStepOrigin(processIndex) + 1
	}
	if mark != nil && !isBackward && mark.Access < firstAccess {
		return loaded.findMark(firstAccess, false)
	}
	return mark, err
}

// RunToEnd runs every process to its end or to a gap.
func (p *Player) RunToEnd(ctx context.Context) error {
	return p.movePlayer(func() error {
		_, end := p.GetRunSpan()
		p.stop.time, p.stop.targets = end.Add(time.Nanosecond), nil
		for _, processIndex := range p.selected {
			p.limits[processIndex].eventIndex = math.MaxUint64
		}
		return p.runSession(ctx)
	})
}

// Restart returns to the start.
func (p *Player) Restart(ctx context.Context) error {
	return p.movePlayer(func() error {
		p.stop.time, p.stop.targets = time.Time{}, nil
		return p.restartSession(ctx, nil)
	})
}

// Undo returns to the previous stop.
func (p *Player) Undo(ctx context.Context) error {
	if len(p.history) == 0 {
		return ErrNoEarlierStop
	}
	remaining, previous := p.history[:len(p.history)-1], p.history[len(p.history)-1]
	err := p.movePlayer(func() error {
		p.stop = previous
		if err := p.rewindSession(ctx, previous.enteredCounts); err != nil {
			return err
		}
		for position, eventIndex := range previous.cut {
			p.limits[p.selected[position]].eventIndex = eventIndex
		}
		for _, id := range previous.targets {
			p.isReported[id] = id.Process == previous.current
		}
		return p.runSession(ctx)
	})
	p.history = remaining
	return err
}

// Position is where one process stands at a stop.
type Position struct {
	Process int
	// Access is the access that the process is about to enter or is inside of, or else 0.
	Access uint64
	// Time is the recorded time of the next event. It is zero unless the process is live.
	Time time.Time
	// Description completes a sentence that starts with the name of the process.
	Description string
	// Awaited is the access that holds the process at a gate, or nil.
	Awaited                     *causal.AccessID
	IsInside, IsAtGap, HasEnded bool
}

// HasLiveProcess reports whether any process can still run.
func (p *Player) HasLiveProcess() bool {
	return slices.ContainsFunc(p.selected, func(processIndex int) bool { return p.statuses[processIndex].Next != nil })
}

// GetPosition returns where a replayed process stands.
func (p *Player) GetPosition(processIndex int) Position {
	status := p.statuses[processIndex]
	position := Position{Process: processIndex}
	switch {
	case status.State == replay.StateNotStarted:
		position.Description = "has not started"
	case status.State == replay.StateAtGap:
		position.Description, position.IsAtGap = "stopped at a "+display.FormatGap(status.Gap), true
	case status.State == replay.StateEnded:
		position.Description, position.HasEnded = formatEnd(status.WaitStatus), true
	case status.Next == nil:
		position.Description = "was interrupted"
	default:
		position.Access, position.Time = status.Next.Access, p.limits[processIndex].clock.GetWallTime(status.Next.Time)
		position.Description = fmt.Sprintf("is before access %d (%s)", position.Access, status.Next.Call)
		if position.IsInside = status.Next.Kind != event.KindEntry; position.IsInside {
			position.Description = fmt.Sprintf("is inside access %d (%s)", position.Access, status.Next.Call)
		}
	}
	if status.State == replay.StateWaiting {
		position.Awaited = &causal.AccessID{Process: int(status.Gate.Process), Number: uint64(status.Gate.EnteredAccess)}
	}
	return position
}

// ExplainWait returns the edge that holds a process whose Position has Awaited.
func (p *Player) ExplainWait(processIndex int) (Link, error) {
	gate := p.statuses[processIndex].Gate
	awaited := causal.AccessID{Process: int(gate.Process), Number: uint64(gate.EnteredAccess)}
	for edge, err := range p.index.ReadEdgesTo(processIndex, uint64(gate.Access-min(gate.Access, historyAccessCount)), uint64(gate.Access)) {
		if err != nil {
			return Link{}, err
		}
		if edge.From == awaited && !edge.IsRejected && edge.GateAccess == uint64(gate.Access) {
			return p.NewLink(&edge), nil
		}
	}
	link := Link{From: p.FormatAccess(awaited.Process, awaited.Number), Origin: OriginRecorded, Evidence: "through other processes"}
	if gate.IsInferred {
		link.Origin, link.Confidence = OriginInferred, "indirect"
	}
	return link, nil
}
