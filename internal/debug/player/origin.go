package player

import (
	"context"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay/origin"
)

// A move far ahead replaces the session by one that starts from stored checkpoints. Going back
// beyond those replaces it by one with earlier checkpoints, and at last with none.
const (
	// minJumpDistance is the recorded time that a checkpoint must save one script.
	minJumpDistance = 2 * time.Second
	// jumpMargin lies between the checkpoints and the target, so that each script stops at the target's time despite the error of its clock.
	jumpMargin = 100 * time.Millisecond
)

// SeekInstant stops every process before its first event from instant on. The replay must be at its start.
func (p *Player) SeekInstant(ctx context.Context, instant origin.Instant) error {
	return p.movePlayer(func() error {
		if err := p.jumpBefore(ctx, instant.AddDuration(origin.CutTolerance), nil); err != nil {
			return err
		}
		_ = p.SetCurrent(instant.Process) // it need not be selected
		p.stop.time, p.isOutputSuppressed = p.finder.GetWallTime(instant), true
		p.timeLimit = p.stop.time
		return p.runSession(ctx)
	})
}

// jumpToAccess skips to the last checkpoints before an access, if those lie well ahead.
func (p *Player) jumpToAccess(ctx context.Context, id causal.AccessID) error {
	if p.isPassed(id) {
		return nil
	}
	instant, err := p.finder.ReadEntryInstant(ctx, id.Process, id.Number)
	if err != nil {
		return err
	}
	return p.jumpBefore(ctx, instant.AddDuration(-jumpMargin), &id)
}

// jumpBefore restarts the session from the last checkpoints before instant, unless that gains little or skips required.
func (p *Player) jumpBefore(ctx context.Context, instant origin.Instant, required *causal.AccessID) error {
	if !p.hasCheckpointAhead(instant) && (required == nil || !p.hasOverflowBefore(*required)) {
		return nil
	}
	found, err := p.finder.FindBefore(ctx, p.selected, instant)
	if err != nil || len(found.Checkpoints) == 0 || required != nil && found.IsSkipped(required.Process, required.Number) {
		return err
	}
	p.origin = found
	err = p.restartSession(ctx)
	p.isOutputSuppressed = false
	return err
}

func (p *Player) hasCheckpointAhead(instant origin.Instant) bool {
	return p.finder.Store != nil && slices.ContainsFunc(p.scripts, func(current *script) bool {
		root, latestTime := current.processes[0], int64(0)
		for _, processIndex := range current.processes {
			latestTime = max(latestTime, p.limits[processIndex].latestTime)
		}
		for _, entry := range p.finder.Store.ListCheckpoints(p.Processes[root].Script, origin.GetVersion()) {
			if entry.Time > latestTime+int64(minJumpDistance) && entry.Time <= p.finder.ConvertInstant(instant, root) {
				return true
			}
		}
		return false
	})
}

// hasOverflowBefore reports whether only a checkpoint in the recording can lead to an access.
func (p *Player) hasOverflowBefore(id causal.AccessID) bool {
	return slices.ContainsFunc(p.Processes[id.Process].Gaps, func(gap event.Gap) bool {
		return gap.Kind == event.GapOverflow && gap.FirstAccess < id.Number && gap.EventIndex >= p.limits[id.Process].nextIndex
	})
}

// getOriginPosition returns the position at which a process starts from p.origin.
func (p *Player) getOriginPosition(processIndex int) processPosition {
	if p.origin == nil {
		return processPosition{}
	}
	if saved := p.origin.Checkpoints[processIndex]; saved != nil {
		return processPosition{enteredAccess: saved.EnteredCount, nextIndex: saved.NextIndex, latestTime: saved.Time, workTime: saved.Time}
	}
	if _, isSkipped := p.origin.Skipped[processIndex]; !isSkipped {
		return processPosition{}
	}
	summary, endTime := &p.Processes[processIndex], p.Index.GetSpan(processIndex).LastTime
	return processPosition{enteredAccess: summary.AccessCount, nextIndex: summary.EventCount, latestTime: endTime, workTime: endTime}
}

// rewindOrigin goes back through the checkpoints until no process starts past the limits of rewindSession.
func (p *Player) rewindOrigin(ctx context.Context, enteredCounts []uint64, isTooFar func(int, processPosition) bool) error {
	isPastCut := func(processIndex int) bool {
		position := p.getOriginPosition(processIndex)
		return position.enteredAccess > enteredCounts[processIndex] || isTooFar(processIndex, position)
	}
	for p.origin != nil {
		index := slices.IndexFunc(p.scripts, func(current *script) bool { return slices.ContainsFunc(current.processes, isPastCut) })
		if index < 0 {
			break
		}
		root := p.scripts[index].processes[0]
		lateTime := p.origin.Scripts[root].CheckpointTime
		earlier, err := p.finder.FindBefore(ctx, p.selected, origin.Instant{Process: root, Time: lateTime - 1})
		if err != nil {
			return err
		}
		p.origin = earlier
		if len(earlier.Checkpoints) == 0 || earlier.Scripts[root].CheckpointTime >= lateTime { // as for one after a gap
			p.origin = nil
		}
	}
	return nil
}

// listPassedGates is Session.ListPassedGates, with the gates that hold the first event after a checkpoint at the first Entry.
func (p *Player) listPassedGates(processIndex int) []plan.Gate {
	gates := p.session.ListPassedGates(processIndex)
	if p.origin == nil || !slices.ContainsFunc(gates, func(gate plan.Gate) bool { return gate.Access == 0 }) {
		return gates
	}
	gates = slices.Clone(gates)
	for index := range gates {
		if gates[index].Access == 0 {
			gates[index].Access, gates[index].Phase = uint32(p.getOriginPosition(processIndex).enteredAccess+1), causal.PhaseEntry
		}
	}
	return gates
}
