package explain

import (
	"context"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/replay/origin"
)

// isShownByCut reports whether `replay --from failure` starts at a checkpoint, and before every step of explanation.
func (e *Explainer) isShownByCut(ctx context.Context, explanation *Explanation) bool {
	finder, accesses := origin.NewFinder(e.Log), []causal.AccessID{}
	for _, step := range explanation.Steps {
		accesses = append(accesses, step.ID)
	}
	hasCheckpoint := func(id causal.AccessID) bool { return finder.HasCheckpoint(id.Process) }
	if len(explanation.OtherRunSteps) > 0 || !hasCheckpoint(explanation.Failure.ID) && !slices.ContainsFunc(accesses, hasCheckpoint) {
		return false
	}
	failures, err := finder.ReadFailures(ctx, origin.ListFailedScripts(e.Processes, []int{e.GetScriptIndex(explanation.Failure.ID.Process)}))
	if err != nil || len(failures) == 0 {
		return false
	}
	cut := failures[0].GetCut()
	err = finder.SetCause(ctx, &failures[0], accesses)
	return err == nil && cut.Time < failures[0].CauseTime
}
