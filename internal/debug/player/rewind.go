package player

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/timeline"
)

// rewindSession replaces the replay by one in which each process has entered at most the
// access in enteredCounts, which is indexed by process.
func (p *Player) rewindSession(ctx context.Context, enteredCounts []uint64) error {
	cut := findConsistentCut(p.gates.listGates(), p.selected, enteredCounts)
	isRestored, err := p.restoreCheckpoint(ctx, cut)
	if err == nil && !isRestored {
		err = p.restartSession(ctx, cut)
	}
	isBeforeCut := func(processIndex int) bool { return p.statuses[processIndex].EnteredCount < cut[processIndex] }
	if err != nil || slices.ContainsFunc(p.selected, isBeforeCut) {
		// Before the cut, the state may be one that the gates forbid.
		return errors.Join(err, p.restartSession(context.WithoutCancel(ctx), nil))
	}
	return nil
}

// isGatePassed reports whether a gate may precede the Entry of the access enteredCount.
func isGatePassed(gate plan.Gate, enteredCount uint64) bool {
	return uint64(gate.Access) < enteredCount || uint64(gate.Access) == enteredCount && gate.Phase == causal.PhaseEntry
}

// findConsistentCut lowers enteredCounts until every gate before the cut is open within it.
func findConsistentCut(gates [][]plan.Gate, selected []int, enteredCounts []uint64) []uint64 {
	cut := slices.Clone(enteredCounts)
	for isLowered := true; isLowered; {
		isLowered = false
		for _, processIndex := range selected {
			for _, gate := range gates[processIndex] {
				if !isGatePassed(gate, cut[processIndex]) || uint64(gate.EnteredAccess) <= cut[gate.Process] {
					continue
				}
				if cut[processIndex], isLowered = uint64(gate.Access), true; gate.Phase == causal.PhaseEntry {
					cut[processIndex]--
				}
			}
		}
	}
	return cut
}

// listEnteredCounts returns, by process, the last access that the replay has entered.
func (p *Player) listEnteredCounts() []uint64 {
	enteredCounts := make([]uint64, len(p.Processes))
	for _, processIndex := range p.selected {
		enteredCounts[processIndex] = p.statuses[processIndex].EnteredCount
	}
	return enteredCounts
}

// rewindBefore returns the replay to a cut that precedes the targets.
func (p *Player) rewindBefore(ctx context.Context, earliest target, targets []target) error {
	enteredCounts := p.listEnteredCounts()
	_, err := parallel.MapSlice(ctx, p.selected, func(ctx context.Context, processIndex int) (*timeline.Mark, error) {
		if enteredCounts[processIndex] == 0 {
			return nil, nil
		}
		loaded, err := p.GetLane(ctx, processIndex)
		if err != nil {
			return nil, err
		}
		mark, err := loaded.FindMarkByTime(earliest.time.UnixNano(), true)
		if mark == nil {
			mark = &timeline.Mark{}
		}
		enteredCounts[processIndex] = min(enteredCounts[processIndex], mark.Access)
		return mark, err
	})
	if err != nil {
		return err
	}
	for _, current := range targets {
		enteredCounts[current.Process] = min(enteredCounts[current.Process], current.Number-1)
	}
	return p.rewindSession(ctx, enteredCounts)
}
