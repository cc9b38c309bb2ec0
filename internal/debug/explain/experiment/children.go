package experiment

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual"
)

// testExitStatuses gives the parent of each failed child with a finding the exit status 0. The recording does not tell a status
// that ended the script from one that it ignored, as with `|| true` or in an exit trap.
func (t *Tester) testExitStatuses(ctx context.Context, findings []*finding.Finding) {
	var children []int
	findingsByChild := map[int][]*finding.Finding{}
	for _, found := range findings {
		child := t.findStatusSource(context.WithoutCancel(ctx), found.GetFailedProcess())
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
			!t.hasCapturedOutput(context.WithoutCancel(ctx), child, waits[0]) && !t.failsWithoutSiblings(ctx, child, waits[0])
		for _, found := range findingsByChild[child] {
			found.SetEvidence(finding.ExitStatusIgnored, isIgnored)
			if outcome.effect >= finding.EffectAvoided {
				found.RemoveEvidence(finding.FollowsMessage)
			}
		}
	})
}

// findStatusSource returns the process whose exit status reports the failure of child, which may be -1. That is a supervisor which
// sent child or an ancestor a signal while child ran, since its status then does not depend on that of child. Otherwise it is child.
func (t *Tester) findStatusSource(ctx context.Context, child int) int {
	for supervised := child; supervised > t.Failure.ID.Process; supervised = t.Processes[supervised].Parent {
		parent := t.Processes[supervised].Parent
		if t.Processes[child].WaitStatus > 0 && t.HasSupervisor(supervised) &&
			slices.ContainsFunc(t.ListRecentSignals(supervised), func(edge causal.Edge) bool {
				if edge.From.Process != parent {
					return false
				}
				sent, err := t.ReadAccess(ctx, edge.From)
				t.KeepReadError(err)
				_, end := t.GetTimeSpan(child)
				return sent != nil && (supervised == child || sent.GetTime().Before(end.Add(graph.TimeTolerance)))
			}) {
			return parent
		}
	}
	return child
}

// getInterpreterErrorPattern matches an exception that Python raises by itself. Any other may come from a check that expects a nonzero
// exit status, which also fails in a trial with the status 0. So may an error about the None or the unset local variable that such a check leaves.
var getInterpreterErrorPattern = graph.CompileLazily(`^(?:Index|Key|Name|ZeroDivision)Error\b`)

// hasCapturedOutput reports whether the script may have expected a result from child. If the parent got an interpreter error with no
// input after wait, the handles that child closed up to its execve, such as the pipe for the errno, do not count.
func (t *Tester) hasCapturedOutput(ctx context.Context, child int, wait causal.AccessID) bool {
	var execTime time.Time
	if traceback := t.Failure.TracebackAccesses[wait.Process]; traceback > wait.Number &&
		getInterpreterErrorPattern().MatchString(t.Failure.Summary) && !t.hasInputBetween(ctx, wait, traceback) {
		t.KeepReadError(t.VisitRecords(ctx, child, func(record *inspect.Record) (bool, error) {
			if record.Access != nil && record.Access.Exit != nil && record.GetCall().IsExec() && record.GetErrno() == 0 {
				execTime = record.GetTime()
			}
			return execTime.IsZero(), nil
		}))
	}
	return slices.ContainsFunc(t.GetTimeline(child).Handles, func(handle *inspect.Handle) bool {
		return handle.End.After(execTime) && isCapturedOutput(handle)
	})
}

// hasInputBetween reports whether a process used a path or received data from the access start up to the access endNumber. It may
// then have missed an effect of a child. A waitid counts, since a trial does not change its result.
func (t *Tester) hasInputBetween(ctx context.Context, start causal.AccessID, endNumber uint64) (hasInput bool) {
	t.KeepReadError(t.VisitRecords(ctx, start.Process, func(record *inspect.Record) (bool, error) {
		switch made := record.Access; {
		case record.AccessNumber < start.Number || record.AccessNumber >= endNumber:
		case made != nil:
			hasInput = made.IsReceive() || made.Entry.Call == unix.SYS_WAITID || len(made.Entry.Buffers.Find(event.RolePath)) > 0
		default:
			hasInput = record.Gap != nil || record.Event != nil && len(record.Event.Buffers.Find(event.RolePath)) > 0
		}
		return !hasInput, nil
	}))
	return hasInput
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
