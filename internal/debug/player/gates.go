package player

import (
	"context"
	"slices"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// gateLog collects the gates of the selected processes in the background, so that a replay
// starts before the whole order of the run has been read. Every replay of a Player follows it.
type gateLog struct {
	selected []int

	mutex sync.Mutex
	// gates and coveredCounts are indexed by process, and only grow.
	gates         [][]plan.Gate
	coveredCounts []uint32
	isComplete    bool
	err           error
	// changed is closed and replaced at each change.
	changed chan struct{}
}

func newGateLog(processCount int, selected []int) *gateLog {
	return &gateLog{selected: selected, gates: make([][]plan.Gate, processCount), coveredCounts: make([]uint32, processCount), changed: make(chan struct{})}
}

func (l *gateLog) applyChange(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

// collectGates returns when it has all gates or ctx ends.
func (l *gateLog) collectGates(ctx context.Context, index *causal.Index) {
	err := plan.StreamGates(ctx, index, l.selected, true, func(updates []plan.GateUpdate) error {
		l.applyChange(func() {
			for _, update := range updates {
				l.gates[update.Process], l.coveredCounts[update.Process] = append(l.gates[update.Process], update.Gates...), update.CoveredCount
			}
		})
		return nil
	})
	l.applyChange(func() { l.isComplete, l.err = true, err })
}

// listGates returns the gates so far, by process. They include every gate that a replay has passed.
func (l *gateLog) listGates() [][]plan.Gate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.gates)
}

// followGates is a replay.Options.StreamGates that leaves out the gates before cut, which may be nil.
func (l *gateLog) followGates(ctx context.Context, cut []uint64, deliver func([]plan.GateUpdate) error) error {
	gateCounts, coveredCounts := make([]int, len(l.gates)), make([]uint32, len(l.gates))
	for {
		var updates []plan.GateUpdate
		l.mutex.Lock()
		for _, processIndex := range l.selected {
			gates, coveredCount := slices.Clip(l.gates[processIndex][gateCounts[processIndex]:]), l.coveredCounts[processIndex]
			if len(gates) == 0 && coveredCount == coveredCounts[processIndex] {
				continue
			}
			gateCounts[processIndex], coveredCounts[processIndex] = len(l.gates[processIndex]), coveredCount
			for cut != nil && len(gates) > 0 && isGatePassed(gates[0], cut[processIndex]) {
				gates = gates[1:]
			}
			updates = append(updates, plan.GateUpdate{Process: processIndex, Gates: gates, CoveredCount: coveredCount})
		}
		isComplete, err, changed := l.isComplete, l.err, l.changed
		l.mutex.Unlock()
		if err == nil {
			err = deliver(updates)
		}
		if err != nil || isComplete {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
