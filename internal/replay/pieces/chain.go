package pieces

import (
	"errors"
	"fmt"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// chain links the results of the pieces of one script, from its beginning on.
type chain struct {
	// tasks are those that have not been linked or passed, in their order.
	tasks []*task
	// waiting has the executions whose predecessors are not linked yet, by the ID of their start.
	waiting map[uint64]*execution
	// last is the result that was linked last, or nil.
	last *replay.PieceResult
}

// validateResult checks what the chain and the committer rely on.
func validateResult(piece *replay.Piece, result *replay.PieceResult, processCount int) error {
	if result.Refusal != "" && piece.Start.ID != 0 {
		return nil
	}
	hasProcesses := slices.EqualFunc(result.Statuses, piece.Selected, func(status replay.ProcessStatus, index int) bool {
		return status.Process == index && status.Gate.Process >= 0 && int(status.Gate.Process) < processCount
	})
	isForeign := func(divergence *replay.Divergence) bool { return !slices.Contains(piece.Selected, divergence.Process) }
	if !hasProcesses || slices.ContainsFunc(result.Divergences, isForeign) {
		return errors.New("the result of a piece names other processes than the piece")
	}
	if result.EndID != 0 && findEndTime(piece, result) == 0 {
		return fmt.Errorf("a piece has ended at the unknown checkpoint %x", result.EndID)
	}
	return nil
}

// findEndTime returns the time of the checkpoint at which a piece has ended, or 0.
func findEndTime(piece *replay.Piece, result *replay.PieceResult) int64 {
	for _, end := range piece.Ends {
		if end.ID == result.EndID {
			return end.Time
		}
	}
	return 0
}

// addExecution returns the executions that now count, in their order, and the tasks that are no longer needed. An error
// says why the script must be replayed whole.
func (c *chain) addExecution(added *execution) (linked []*execution, passed []*task, err error) {
	if c.waiting == nil {
		c.waiting = map[uint64]*execution{}
	}
	c.waiting[added.task.piece.Start.ID] = added
	for len(c.tasks) > 0 && c.waiting[c.tasks[0].piece.Start.ID] != nil {
		next := c.waiting[c.tasks[0].piece.Start.ID]
		if next.task.piece.Start.ID != 0 {
			if err := checkContinuation(c.last, next.result); err != nil {
				passed, *c = append(passed, c.tasks...), chain{}
				return linked, passed, err
			}
		}
		linked, c.last, c.tasks = append(linked, next), next.result, c.tasks[1:]
		delete(c.waiting, next.task.piece.Start.ID)
		for len(c.tasks) > 0 && c.tasks[0].piece.Start.ID != next.result.EndID {
			passed, c.tasks = append(passed, c.tasks[0]), c.tasks[1:]
		}
	}
	return linked, passed, nil
}

// checkContinuation fails unless next has started where previous has ended, and has not halted. A restored process
// may halt for what a checkpoint does not hold, so only a replay from the beginning can report a halt.
func checkContinuation(previous, next *replay.PieceResult) error {
	isAdjacent := func(before, after replay.ProcessStatus) bool { return before.EnteredCount == after.SkippedCount }
	hasHalted := func(status replay.ProcessStatus) bool {
		return status.Answer.IsSet() || status.State == replay.StateFailed ||
			status.State == replay.StateAtGap && status.Gap.Kind != event.GapStillRunning
	}
	switch {
	case next.Refusal != "":
		return errors.New(next.Refusal)
	case next.StartHash != previous.EndHash || !slices.EqualFunc(previous.Statuses, next.Statuses, isAdjacent):
		return errors.New("a piece has not started where its predecessor has ended")
	case len(next.Divergences) > 0 || slices.ContainsFunc(next.Statuses, hasHalted):
		return errors.New("it has halted after a checkpoint")
	default:
		return nil
	}
}
