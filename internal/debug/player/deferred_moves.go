package player

import (
	"context"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/lines"
	"reprise/internal/model/descriptor"
)

// A line step needs only a replica of its own process. Taking the replay there can take seconds, since that moves every script
// on which the process depends. So the replay stays behind until something looks at another process, or makes another kind of move.

// deferMove makes line the stop without moving the replay.
func (p *Player) deferMove(ctx context.Context, start, line *lines.Stop) error {
	err := p.tracer.CopyOutput(ctx, start, line, func(stream descriptor.Stream, content []byte) error {
		return p.showOutput(p.GetScriptIndex(line.Process), stream, content)
	})
	if err != nil {
		return err
	}
	target, err := p.newLineTarget(ctx, line)
	if err != nil {
		return err
	}
	p.history, p.lineSearches, p.moveCount = append(p.history, p.stop), nil, p.moveCount+1
	p.removeLines(func(other *lines.Stop) bool { return other.Process == line.Process })
	p.stop.lines[line.Process], p.stop.deferred, p.stop.targets = line, target, []causal.AccessID{target.getNextAccess()}
	if p.changesChildren(target) { // their output belongs to the step
		return p.CompleteMove(ctx)
	}
	return nil
}

// changesChildren reports whether a child of the process starts or ends between the replay and target.
func (p *Player) changesChildren(target *lineTarget) bool {
	limit := &p.limits[target.Process]
	return slices.ContainsFunc(limit.script.processes, func(childIndex int) bool {
		child := &p.Processes[childIndex]
		if child.Parent != target.Process {
			return false
		}
		endTime := limit.getCommonTime(p.Index.GetSpan(childIndex).LastTime)
		return (child.ForkAccess <= target.enteredCount) != (child.ForkAccess <= limit.enteredAccess) ||
			endTime.Before(target.time) == endTime.After(p.getLatestTime(target.Process))
	})
}

// CompleteMove takes the replay to the line of the last StepLine. Until then, GetPosition is valid only for the process of that,
// and lacks its next access. The other moves and the inspection of another process call it.
func (p *Player) CompleteMove(ctx context.Context) error {
	target := p.stop.deferred
	if target == nil {
		return nil
	}
	current := p.stop.current
	p.isOutputSuppressed = false
	err := p.runToLine(ctx, target)
	p.stop.deferred, p.stop.current = nil, current
	p.updateStop()
	return err
}

// getDeferredLine returns the line at which a process stands although the replay does not, or nil.
func (p *Player) getDeferredLine(processIndex int) *lineTarget {
	if target := p.stop.deferred; target != nil && target.Process == processIndex {
		return target
	}
	return nil
}

// prepareCurrentProcess precedes each use of the state of the current process.
func (p *Player) prepareCurrentProcess(ctx context.Context) error {
	if p.getDeferredLine(p.stop.current) != nil {
		return nil
	}
	return p.CompleteMove(ctx)
}

func (p *Player) hasShownOutput(processIndex int, _ descriptor.Stream, _ []byte) bool {
	return p.getDeferredLine(processIndex) != nil
}
