package plan

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/causal/indexfile"
)

// RankThreshold says how large the order log of a period must be for the ranks of the selected processes to replace it.
type RankThreshold struct {
	// OrderSize is in bytes, and OrderSizePerAccess in bytes for each selected access in the period.
	OrderSize, OrderSizePerAccess int64
}

// DefaultRankThreshold is where fetching and projecting the log costs as much as the further gates of ranks,
// which is about 9 µs for each access. See journal/ranks.md.
var DefaultRankThreshold = RankThreshold{OrderSize: 256 << 10, OrderSizePerAccess: 500}

// StreamRankedGates is StreamGates with inferred edges, at a cost that depends only on the selected processes. The gates of
// a period above threshold also order some concurrent events, so they suit a replay in which every process runs to its end.
func StreamRankedGates(
	ctx context.Context, index *causal.Index, selected []int, threshold RankThreshold, deliver func([]GateUpdate) error,
) error {
	if len(selected) < 2 {
		return nil
	}
	planExactly := newLogPlanner(newGateStreamer(true))
	return projectPeriods(ctx, index.ListPeriods(), markProcesses(index.CountProcesses(), selected),
		func(ctx context.Context, period *causal.Period, current *periodPlan) error {
			if len(current.processes) > 1 && threshold.isReached(period, current.processes) {
				return current.mergeRanks(period)
			}
			return planExactly(ctx, period, current)
		}, deliver)
}

func (t RankThreshold) isReached(period *causal.Period, processes []causal.PeriodProcess) bool {
	accessCount := int64(0)
	for _, process := range processes {
		accessCount += int64(process.EndCount - process.StartCount)
	}
	return period.GetOrderSize() >= max(t.OrderSize, t.OrderSizePerAccess*accessCount)
}

// mergedEntry is an Entry of periodPlan.processes[member].
type mergedEntry struct {
	indexfile.RankedEntry
	member int
}

func (p *periodPlan) mergeRanks(period *causal.Period) error {
	ranks, err := period.ReadRanks(p.processes)
	if err != nil {
		return err
	}
	var entries []mergedEntry
	for member := range ranks {
		for _, entry := range ranks[member].Entries {
			entries = append(entries, mergedEntry{entry, member})
		}
	}
	slices.SortFunc(entries, func(first, second mergedEntry) int {
		return cmp.Or(cmp.Compare(first.Rank, second.Rank), cmp.Compare(first.member, second.member))
	})
	p.gates = make([][]Gate, len(p.processes))
	for member := range ranks {
		p.gates[member] = p.listRankGates(member, ranks[member].Waits, entries)
	}
	if p.needsAwaited {
		p.isAwaited = p.findAwaitedByRank(ranks)
	}
	return nil
}

// listRankGates gates each wait on the entries with the highest rank up to its bound. Those have waited for all lower ranks.
func (p *periodPlan) listRankGates(member int, waits []indexfile.RankedWait, unawaited []mergedEntry) (gates []Gate) {
	for _, wait := range waits {
		end := sort.Search(len(unawaited), func(index int) bool { return unawaited[index].Rank > wait.Bound })
		gate := Gate{Access: wait.Access + p.processes[member].StartCount, Phase: wait.Phase, IsInferred: true,
			LaterEntryCount: countLaterEntries(wait.Access, wait.EnteredCount)}
		for index := end - 1; index >= 0 && unawaited[index].Rank == unawaited[end-1].Rank; index-- {
			if entry := unawaited[index]; entry.member != member {
				awaited := &p.processes[entry.member]
				gate.Process, gate.EnteredAccess = int32(awaited.Index), entry.Access+awaited.StartCount
				gates = append(gates, gate)
			}
		}
		unawaited = unawaited[end:]
	}
	return gates
}

// findAwaitedByRank is findAwaited for the gates of listRankGates.
func (p *periodPlan) findAwaitedByRank(ranks []indexfile.Ranks) []bool {
	maxBound := uint32(0) // of a wait before the last Entry of its process
	for member, process := range p.processes {
		for _, wait := range slices.Backward(ranks[member].Waits) {
			if max(int32(wait.EnteredCount), int32(wait.Access)) < int32(process.EndCount-process.StartCount) {
				maxBound = max(maxBound, wait.Bound)
				break
			}
		}
	}
	isAwaited := make([]bool, p.processes[len(p.processes)-1].Position+1)
	for member, process := range p.processes {
		if entries := ranks[member].Entries; len(entries) > 0 {
			last := entries[len(entries)-1]
			isAwaited[process.Position] = last.Access == process.EndCount-process.StartCount && last.Rank <= maxBound
		}
	}
	return isAwaited
}
