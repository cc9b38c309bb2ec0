package experiment

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay/counterfactual"
)

// testExitStatuses gives the parent of each failed child with a finding the exit status 0. The recording does not tell a status
// that ended the script from one that it ignored, as with `|| true` or in an exit trap.
func (t *Tester) testExitStatuses(ctx context.Context, findings []*finding.Finding) {
	var children []int
	findingsByChild := map[int][]*finding.Finding{}
	for _, found := range findings {
		child := found.GetFailedProcess()
		if child > t.Failure.ID.Process && t.Processes[child].WaitStatus > 0 && !graph.IsSignaled(&t.Processes[child]) &&
			found.GetEffect() != finding.EffectPassed &&
			(found.GetTier() < finding.TierPreceding || found.HasEvidence(finding.FollowsMessage)) {
			if findingsByChild[child] == nil {
				children = append(children, child)
			}
			findingsByChild[child] = append(findingsByChild[child], found)
		}
	}
	t.runSeries(ctx, len(children), func(ctx context.Context, index int) {
		child := children[index]
		waits := (&propagation{Tester: t}).listExitWaits(ctx, child)
		if len(waits) == 0 {
			return
		}
		outcome := t.followChange(ctx, waits[0], counterfactual.Changes{WaitStatuses: map[uint32]int64{t.Processes[child].PID: 0}})
		isIgnored := outcome.effect == finding.EffectNone && !outcome.hasTakenNewPath && len(outcome.writes)+len(outcome.skipped) == 0 &&
			!slices.ContainsFunc(t.GetTimeline(child).Handles, isCapturedOutput) && !t.failsWithoutSiblings(ctx, child, waits[0])
		for _, found := range findingsByChild[child] {
			found.SetEvidence(finding.ExitStatusIgnored, isIgnored)
			if outcome.effect >= finding.EffectAvoided {
				found.RemoveEvidence(finding.FollowsMessage)
			}
		}
	})
}

// failsWithoutSiblings reports whether the status of child, which its parent gets at wait, makes a difference once the other failed
// children of that parent exit with 0. Each of them alone may fail the script.
func (t *Tester) failsWithoutSiblings(ctx context.Context, child int, wait causal.AccessID) bool {
	statuses := map[uint32]int64{}
	for _, source := range t.Traces {
		sibling := &t.Processes[source.ID.Process]
		if sibling.WaitStatus <= 0 || sibling.PID == t.Processes[child].PID {
			continue
		}
		if waits := (&propagation{Tester: t}).listExitWaits(ctx, source.ID.Process); len(waits) > 0 && waits[0].Process == wait.Process {
			statuses[sibling.PID], wait.Number = 0, min(wait.Number, waits[0].Number)
		}
	}
	if len(statuses) == 0 {
		return false
	}
	effectWithChild := t.followChange(ctx, wait, counterfactual.Changes{WaitStatuses: maps.Clone(statuses)}).effect
	if effectWithChild >= finding.EffectAvoided {
		return false
	}
	statuses[t.Processes[child].PID] = 0
	return t.followChange(ctx, wait, counterfactual.Changes{WaitStatuses: statuses}).effect != effectWithChild
}

// isCapturedOutput reports whether a process has a handle by which its script may have expected a result.
func isCapturedOutput(handle *inspect.Handle) bool {
	description := handle.Description
	return description.Stream == descriptor.NoStream && (description.IsPair || description.Kind == descriptor.KindFile) &&
		(description.IsSocket() || description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY)
}
