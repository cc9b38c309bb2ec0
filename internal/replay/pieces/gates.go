package pieces

import (
	"context"
	"errors"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// errHalted ends the stream of gates once a divergence is committed, or no process can advance any more.
var errHalted = errors.New("the replay has halted")

// gatedProcess is the state of a process after the first halt of the replay.
type gatedProcess struct {
	gates        []plan.Gate
	coveredCount uint64
	// isBlocked says that it waits at closed. That is for ever once the updates with that gate have been applied.
	isBlocked bool
	closed    plan.Gate
	waiters   []int
}

// followGates commits each access that no path from a halt leads to.
func (c *committer) followGates(ctx context.Context) error {
	committedCounts := make([]uint64, len(c.processes))
	for index := range c.processes {
		committedCounts[index] = c.processes[index].enteredCount
	}
	return c.options.Replay.StreamGatesAfter(ctx, committedCounts, func(updates []plan.GateUpdate) error {
		return c.applyUpdates(ctx, updates)
	})
}

// applyUpdates relies on the gates of updates awaiting only accesses that those or earlier ones cover.
func (c *committer) applyUpdates(ctx context.Context, updates []plan.GateUpdate) error {
	var ready []int
	c.hasAdvanced = false
	for _, update := range updates {
		p := &c.processes[update.Process]
		if p.isBlocked {
			continue
		}
		if err := c.waitForAccess(ctx, update.Process, uint64(update.CoveredCount)); err != nil {
			return err
		}
		if summary := &c.summaries[update.Process]; !c.isForked(update.Process) { // a gate at access 0 holds the first event
			p.gates = append(p.gates, plan.Gate{Process: int32(summary.Parent), EnteredAccess: uint32(summary.ForkAccess)})
		}
		p.gates, p.coveredCount = append(p.gates, update.Gates...), max(p.coveredCount, uint64(update.CoveredCount))
		ready = append(ready, update.Process)
	}
	for len(ready) > 0 {
		index := ready[len(ready)-1]
		c.passGates(index)
		ready = c.releaseWaiters(&c.processes[index], ready[:len(ready)-1])
	}
	isIncomplete := false
	for _, update := range updates {
		p := &c.processes[update.Process]
		isIncomplete = isIncomplete || p.enteredCount < min(uint64(update.CoveredCount),
			c.summaries[update.Process].AccessCount)
		if p.gates = nil; c.divergence == nil && !p.isBlocked && p.verified.EnteredCount < p.coveredCount {
			c.divergence = p.divergence
		}
	}
	// Each period waits for the previous one, so after one in which nothing advances nothing ever will.
	if err := c.output.writeCommitted(false); err != nil || c.divergence == nil && (c.hasAdvanced || !isIncomplete) {
		return err
	}
	return errHalted
}

// passGates commits the entries of a process up to its next closed gate.
func (c *committer) passGates(index int) {
	p := &c.processes[index]
	for p.isBlocked = false; len(p.gates) > 0; p.gates = p.gates[1:] {
		gate := p.gates[0]
		enteredCount, isEntry := uint64(gate.Access)+uint64(gate.LaterEntryCount), gate.Phase == causal.PhaseEntry
		if isEntry {
			enteredCount = max(uint64(gate.Access), 1) - 1
		}
		// The halt of a process precedes its next Entry, unless that is the call that differs.
		isAfterHalt := enteredCount == p.verified.EnteredCount && isEntry && gate.Access != 0 && (p.divergence == nil ||
			p.divergence.Expected == nil || p.divergence.Expected.Kind != event.KindEntry)
		if enteredCount > p.verified.EnteredCount || isAfterHalt {
			break
		}
		c.setEnteredCount(index, enteredCount)
		if awaited := &c.processes[gate.Process]; awaited.enteredCount < uint64(gate.EnteredAccess) {
			p.isBlocked, p.closed, awaited.waiters = true, gate, append(awaited.waiters, index)
			return
		}
	}
	c.setEnteredCount(index, min(p.verified.EnteredCount, p.coveredCount))
}

// releaseWaiters appends those whose gates have opened to ready.
func (c *committer) releaseWaiters(awaited *committedProcess, ready []int) []int {
	remaining := awaited.waiters[:0]
	for _, index := range awaited.waiters {
		if uint64(c.processes[index].closed.EnteredAccess) <= awaited.enteredCount {
			ready = append(ready, index)
		} else {
			remaining = append(remaining, index)
		}
	}
	awaited.waiters = remaining
	return ready
}
