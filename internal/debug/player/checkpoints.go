package player

// A move far ahead replaces the session by one that starts at stored checkpoints. A move back beyond its first
// snapshots replaces it by one with earlier checkpoints, or with none.

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const (
	// minSkippedWork is the estimated replay that a restart at checkpoints must save.
	minSkippedWork = 500 * time.Millisecond
	// checkpointMargin lies between the checkpoints and a target, and exceeds the usual error of the common clock.
	checkpointMargin = 100 * time.Millisecond
)

// errBeforeSnapshots says that a script that started at a checkpoint has no snapshot before a cut.
var errBeforeSnapshots = errors.New("the cut precedes the snapshots of a restored script")

// isCheckpointUsable reports whether the script root may start at recordedTime for a target at the common time limit.
// A script with a gap gets no checkpoint, since the debugger shows where that stops it.
func (p *Player) isCheckpointUsable(root int, recordedTime int64, limit time.Time) bool {
	return p.limits[root].getCommonTime(recordedTime).Add(checkpointMargin).Before(limit) && !p.limits[root].script.hasGap
}

func hasStoppingGap(process *event.Process) bool {
	return slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool {
		return gap.Kind != event.GapStillRunning && gap.Kind != event.GapConcurrentThreads
	})
}

// estimateSkippedWork returns the replay that a restart at the last checkpoints before limit saves. It may be negative.
func (p *Player) estimateSkippedWork(limit time.Time) (work time.Duration) {
	for _, current := range p.scripts {
		root := current.processes[0]
		entries := p.store.ListCheckpoints(p.Processes[root].Script, replay.GetCheckpointVersion())
		for _, entry := range slices.Backward(entries) {
			if p.isCheckpointUsable(root, entry.Time, limit) {
				work += entry.Work
				break
			}
		}
		for _, processIndex := range current.processes {
			if enteredCount := p.statuses[processIndex].EnteredCount; enteredCount > 0 {
				work -= replay.EstimateWork(enteredCount, 1)
			}
		}
	}
	return work
}

// skipToCheckpoints precedes a move to the common time limit. It does nothing unless checkpoints shorten that move.
func (p *Player) skipToCheckpoints(ctx context.Context, limit time.Time) error {
	if p.store == nil || p.session == nil || p.estimateSkippedWork(limit) < minSkippedWork {
		return nil
	}
	origin, err := p.findOrigin(ctx, limit)
	if origin == nil || !p.getOriginTime(origin).time.After(p.stop.time) {
		return err
	}
	defer func() { p.isOutputSuppressed = false }()
	if err := p.restartAtOrigin(ctx, origin); err != nil {
		return err
	}
	if p.origin == nil { // the checkpoints could not be restored, and the output up to the stop has been shown
		return p.runToTime(ctx, p.stop.time)
	}
	p.stop.recordedTime, p.stop.lines = p.getOriginTime(origin), nil
	if p.OnSkip != nil {
		p.OnSkip(p.stop.wallTime)
	}
	return nil
}

// findOrigin returns nil if no script has a checkpoint before the common time limit.
func (p *Player) findOrigin(ctx context.Context, limit time.Time) (*replay.Origin, error) {
	origin, err := replay.FindScriptOrigins(ctx, p.Log, p.store, p.selected, func(root int, recordedTime int64) bool {
		return p.isCheckpointUsable(root, recordedTime, limit)
	})
	if err != nil || !origin.HasSavedCheckpoints() {
		return nil, err
	}
	return origin, nil
}

// getOriginTime returns the time of the latest checkpoint of origin.
func (p *Player) getOriginTime(origin *replay.Origin) (latest recordedTime) {
	for root, checkpointTime := range origin.Times {
		if converted := p.limits[root].convertTime(checkpointTime); converted.time.After(latest.time) {
			latest = converted
		}
	}
	return latest
}

// restartAtOrigin takes nil for the start. Checkpoints of different times are no consistent cut, so it runs every
// script up to the latest. It shows no output.
func (p *Player) restartAtOrigin(ctx context.Context, origin *replay.Origin) error {
	p.origin = origin
	err := p.restartSession(ctx)
	if err == nil && origin != nil {
		err = p.runToTime(ctx, p.getOriginTime(origin).time)
	}
	if err == nil || origin == nil {
		return err
	}
	if p.origin = nil; ctx.Err() == nil { // checkpoints are derived data
		p.store = nil
	}
	return errors.Join(p.restartSession(context.WithoutCancel(ctx)), ctx.Err())
}

func (p *Player) runToTime(ctx context.Context, limit time.Time) error {
	p.timeLimit = limit
	defer p.clearLimits()
	return p.runSession(ctx)
}

// restartBeforeCut replaces a session that started at checkpoints. The processes movedBack must not pass cut.
func (p *Player) restartBeforeCut(ctx context.Context, cut []uint64, movedBack []int) error {
	limit := p.stop.time
	for _, processIndex := range movedBack {
		instant := p.limits[processIndex].convertTime(p.Index.GetSpan(processIndex).FirstTime)
		if cut[processIndex] > 0 {
			var err error
			last := causal.AccessID{Process: processIndex, Number: cut[processIndex]}
			if instant, err = p.readEntryTime(ctx, last); err != nil {
				return errors.Join(err, p.restartAtOrigin(context.WithoutCancel(ctx), nil))
			}
		}
		if instant.time.Before(limit) {
			limit = instant.time
		}
	}
	origin, err := p.findOrigin(ctx, limit)
	if err != nil {
		return errors.Join(err, p.restartAtOrigin(context.WithoutCancel(ctx), nil))
	}
	return p.restartAtOrigin(ctx, origin)
}

// getOriginPosition returns the position at which a process starts in the session.
func (p *Player) getOriginPosition(processIndex int) processPosition {
	var saved *checkpoint.Process
	if p.origin == nil {
		return processPosition{}
	} else if saved = p.origin.GetCheckpoint(processIndex); saved == nil && !p.origin.IsSkipped(processIndex, 1) {
		return processPosition{}
	} else if saved == nil { // it had ended
		summary := &p.Processes[processIndex]
		saved = &checkpoint.Process{
			EnteredCount: summary.AccessCount, NextIndex: summary.EventCount, Time: p.Index.GetSpan(processIndex).LastTime,
		}
	}
	return processPosition{
		enteredAccess: saved.EnteredCount, nextIndex: saved.NextIndex, latestTime: saved.Time, workTime: saved.Time,
	}
}

// listGatesOfProcess is Session.ListPassedGates, in which the gates of a skipped part hold the first Entry after it.
func (p *Player) listGatesOfProcess(processIndex int) []plan.Gate {
	gates := p.session.ListPassedGates(processIndex)
	if p.origin == nil || !slices.ContainsFunc(gates, func(gate plan.Gate) bool { return gate.Access == 0 }) {
		return gates
	}
	gates = slices.Clone(gates)
	firstAccess := uint32(p.getOriginPosition(processIndex).enteredAccess + 1)
	for index := range gates {
		if gate := &gates[index]; gate.Access == 0 {
			gate.Access, gate.Phase = firstAccess, causal.PhaseEntry
		}
	}
	return gates
}

// skipToTraceback precedes the search for the exception of a process that failed, whose replica then starts nearby.
func (p *Player) skipToTraceback(ctx context.Context, processIndex int) error {
	limit := p.limits[processIndex].getCommonTime(p.Index.GetSpan(processIndex).LastTime)
	if _, isKnown := p.exceptions[processIndex]; isKnown || p.Processes[processIndex].WaitStatus <= 0 ||
		p.store == nil || p.estimateSkippedWork(limit) < minSkippedWork {
		return nil
	}
	reports, err := p.findReports(ctx, processIndex)
	if err = errors.Join(err, p.CompleteMove(ctx)); err != nil || reports.lastTraceback == 0 {
		return err
	}
	return p.movePlayer(func() error { return p.skipToCheckpoints(ctx, limit) })
}
