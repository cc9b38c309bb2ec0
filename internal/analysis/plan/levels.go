package plan

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/model/event"
)

// An exact plan reads the order log of the whole run, however few processes are selected. A coarse plan reads only
// their own levels (see package indexfile), and makes each wait follow every selected Entry of a lower level. That
// implies each path of the graph, and closes no cycle. It also orders events that no path connects. See
// journal/order-levels.md.

// CoarseOptions say in which periods StreamCoarseGates uses levels.
type CoarseOptions struct {
	// MinLogSize is the total size of the order logs, in bytes, below which the plan is exact.
	MinLogSize int64
	// MaxShare is the fraction of a period's accesses above which a selection gets that period's exact gates, which are
	// then fewer.
	MaxShare float64
}

// DefaultCoarseOptions keep the exact plan wherever it costs little more.
var DefaultCoarseOptions = CoarseOptions{MinLogSize: 16 << 20, MaxShare: 0.25}

// StreamCoarseGates is StreamGatesAfter with inferred edges, whose gates may enforce more order than the graph has.
// skippedCounts may be nil.
func StreamCoarseGates(
	ctx context.Context, index *causal.Index, selected []int, skippedCounts []uint64, options CoarseOptions,
	deliver func([]GateUpdate) error,
) error {
	if len(selected) < 2 {
		return nil
	}
	isSelected := markProcesses(index.CountProcesses(), selected)
	periods, usesLevels, logSize := dropSkippedPeriods(index.ListPeriods(), isSelected, skippedCounts),
		map[*causal.Period]bool{}, int64(0)
	for number := range periods {
		if period := &periods[number]; options.allowsLevels(period, isSelected) {
			usesLevels[period], logSize = true, logSize+period.GetOrderLogSize()
		}
	}
	if logSize < options.MinLogSize {
		clear(usesLevels)
	}
	for number := range periods {
		if period := &periods[number]; usesLevels[period] {
			period.PrefetchLevels(selectProcesses(period, isSelected))
		}
	}
	planExactly := newLogPlanner(newGateStreamer(true))
	return projectPeriods(ctx, periods, isSelected,
		func(ctx context.Context, period *causal.Period, current *periodPlan) error {
			if !usesLevels[period] {
				return planExactly(ctx, period, current)
			}
			steps, err := period.ReadLevels(current.processes)
			if err == nil {
				current.projectLevels(steps)
			}
			return err
		}, deliver)
}

// allowsLevels is false if a gap may halt a selected process in period, since the others must then go as far as the
// graph allows.
func (o CoarseOptions) allowsLevels(period *causal.Period, isSelected []bool) bool {
	processCount, selectedAccessCount, accessCount := 0, 0.0, 0.0
	for _, process := range period.ListProcesses() {
		if accessCount += float64(process.EndCount - process.StartCount); !isSelected[process.Index] {
			continue
		}
		processCount, selectedAccessCount = processCount+1, selectedAccessCount+float64(process.EndCount-process.StartCount)
		if slices.ContainsFunc(period.ListGaps(process), func(gap event.Gap) bool {
			first := uint64(min(process.FirstAccess, process.StartCount))
			return gap.Kind != event.GapStillRunning && !gap.IsPreemption() &&
				first <= gap.FirstAccess && gap.FirstAccess <= uint64(process.EndCount)+1
		}) {
			return false
		}
	}
	return processCount > 1 && selectedAccessCount <= o.MaxShare*accessCount
}

// leveledEntry is the last Entry at a level from which an edge starts. rank indexes periodPlan.processes.
type leveledEntry struct{ level, rank, access uint32 }

// listLeveledEntries returns them by level.
func (p *periodPlan) listLeveledEntries(steps map[int][]indexfile.LevelStep) (entries []leveledEntry) {
	for rank, process := range p.processes {
		level := uint32(0)
		for _, step := range steps[process.Position] {
			if step.SavedAccess != 0 {
				entries = append(entries, leveledEntry{level, uint32(rank), step.SavedAccess})
			}
			level = step.Level
		}
	}
	slices.SortFunc(entries, func(first, second leveledEntry) int {
		return cmp.Or(cmp.Compare(first.level, second.level), cmp.Compare(first.rank, second.rank))
	})
	return entries
}

// countEntriesBelow returns the number of entries whose level is lower than level.
func countEntriesBelow(entries []leveledEntry, level uint32) int {
	count, _ := slices.BinarySearchFunc(entries, level, func(entry leveledEntry, level uint32) int {
		return cmp.Compare(entry.level, level)
	})
	return count
}

// projectLevels sets gates and isAwaited. An Entry follows all entries of lower levels, so a wait needs only those of
// the highest level below its own, and none of them if an earlier wait of its process lies above that level too.
func (p *periodPlan) projectLevels(steps map[int][]indexfile.LevelStep) {
	entries, highestLevel := p.listLeveledEntries(steps), uint32(0)
	p.gates = make([][]Gate, len(p.processes))
	for rank, process := range p.processes {
		unawaited := entries
		for _, step := range steps[process.Position] {
			count := countEntriesBelow(unawaited, step.Level)
			if count == 0 {
				continue
			}
			gate := Gate{Access: step.Access + process.StartCount, Phase: step.Phase, IsInferred: true,
				LaterEntryCount: countLaterEntries(step.Access, step.EnteredCount)}
			for _, entry := range unawaited[countEntriesBelow(unawaited[:count], unawaited[count-1].level):count] {
				if awaited := &p.processes[entry.rank]; int(entry.rank) != rank {
					gate.Process, gate.EnteredAccess = int32(awaited.Index), entry.access+awaited.StartCount
					p.gates[rank] = append(p.gates[rank], gate)
				}
			}
			unawaited = unawaited[count:]
			if max(int32(step.EnteredCount), int32(step.Access)) < int32(process.EndCount-process.StartCount) {
				highestLevel = max(highestLevel, step.Level) // a wait at that level precedes the last Entry of some process
			}
		}
	}
	p.isAwaited = make([]bool, p.processes[len(p.processes)-1].Position+1)
	for _, entry := range entries[:countEntriesBelow(entries, highestLevel)] {
		if process := &p.processes[entry.rank]; entry.access == process.EndCount-process.StartCount {
			p.isAwaited[process.Position] = true
		}
	}
}
