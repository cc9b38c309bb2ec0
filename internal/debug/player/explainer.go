package player

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/timeline"
	"reprise/internal/replay"
)

// NewExplainer returns an explainer that replays scripts for its experiments and stacks.
func NewExplainer(analyzer *inspect.Analyzer) *explain.Explainer {
	explainer := explain.New(analyzer)
	explainer.Tools.NewTrialRunner = func(analyzer *inspect.Analyzer) experiment.TrialRunner {
		runner := replay.NewTrialRunner(analyzer.Log)
		runner.SetPositionFinder(analyzer.Index.FindPosition)
		return runner
	}
	explainer.Tools.ReadStacks = readStacks
	return explainer
}

// readStacks returns the stacks that it could read, which may be nil, together with the last error.
func readStacks(ctx context.Context, analyzer *inspect.Analyzer, accesses []causal.AccessID) (stacks [][]inspect.Frame, err error) {
	var processIndexes []int
	for _, id := range accesses {
		processIndexes = append(processIndexes, id.Process)
	}
	replayer, err := New(ctx, timeline.New(analyzer), slices.Compact(slices.Sorted(slices.Values(processIndexes))))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, replayer.Close()) }()
	for _, id := range accesses {
		if err := replayer.SeekAccess(ctx, id); err != nil {
			return stacks, err
		}
		frames, stackErr := replayer.ReadStack(ctx)
		if stacks = append(stacks, frames); stackErr != nil {
			err = stackErr
		}
	}
	return stacks, err
}
