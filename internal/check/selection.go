package check

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/check/scenario"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/model/event"
)

// maxWholeRunSize is the number of scripts up to which all of a run are run again.
const maxWholeRunSize = 4

// maxRetriedRunSize is that number if the recorded writes of the other scripts turn out to contain the damage.
const maxRetriedRunSize = 32

// selection is the scripts to run again.
type selection struct {
	// analyzer includes the other runs that scripts belong to.
	analyzer *inspect.Analyzer
	scripts  []int
	closers  []func() error
	// combined is the run with the causal set of its failure, or nil. isConfirmed says that `why` has confirmed the cause.
	combined    *inspect.Analyzer
	isConfirmed bool
	candidates  []candidate
	// hasSkippedExperiments says that a thorough selection may differ.
	hasSkippedExperiments bool
}

func (s *selection) closeRuns() (err error) {
	for _, closeRun := range s.closers {
		err = errors.Join(err, closeRun())
	}
	return err
}

func (s *selection) addScripts(processIndexes ...int) {
	for _, index := range processIndexes {
		s.scripts = append(s.scripts, s.analyzer.GetScriptIndex(index))
	}
	slices.Sort(s.scripts)
	s.scripts = slices.Compact(s.scripts)
}

func selectScripts(ctx context.Context, own *inspect.Analyzer, selected []int, isThorough bool) (*selection, error) {
	result := &selection{analyzer: own}
	if len(selected) > 0 {
		result.addScripts(selected...)
		result.addCandidate(own, result.scripts, nil)
		return result, nil
	}
	result.addScripts(own.ListProcessIndexes()...)
	ownScripts := result.scripts
	if len(ownScripts) > maxWholeRunSize {
		result.scripts = nil
	}
	result.hasSkippedExperiments = len(ownScripts) == 1 && !isThorough
	err := result.addCause(ctx, len(result.scripts) <= 1 && !result.hasSkippedExperiments)
	if errors.Is(err, explain.ErrNoFailure) {
		result.hasSkippedExperiments = false
		err = result.addRace(ctx)
	}
	if err == nil && len(result.scripts) == 0 {
		err = scenario.NewUsageError("none of the %d scripts failed or raced; select some with -p", len(ownScripts))
	}
	if err != nil {
		return nil, errors.Join(err, result.closeRuns())
	}
	result.addCandidates(own, ownScripts)
	return result, nil
}

// addCause adds the scripts of the explanation of `why`, and keeps the other runs that it opened.
func (s *selection) addCause(ctx context.Context, runsExperiments bool) error {
	own, openRuns := s.analyzer, s.analyzer.OpenCausalSet
	if openRuns != nil {
		defer func() { own.OpenCausalSet = openRuns }()
		own.OpenCausalSet = func(ctx context.Context, subject inspect.CausalSubject) (*inspect.CombinedRuns, error) {
			runs, err := openRuns(ctx, subject)
			if err == nil && runs.Analyzer != nil {
				s.combined, s.closers = runs.Analyzer, append(s.closers, runs.Close)
				runs.Close = func() error { return nil }
			}
			return runs, err
		}
	}
	explainer := player.NewExplainer(own)
	if !runsExperiments {
		explainer.Tools.NewTrialRunner = nil
	}
	explanation, err := explainer.ExplainFailure(ctx)
	if err != nil {
		return err
	}
	if len(explanation.OtherRunSteps) > 0 && s.combined != nil {
		s.analyzer = s.combined
	}
	s.isConfirmed = explanation.Cause != nil && explanation.Cause.Confidence == finding.Confirmed
	s.addScripts(explanation.Failure.ID.Process)
	for _, step := range slices.Concat(explanation.Steps, explanation.OtherRunSteps) {
		hasName := func(process event.Process) bool { return process.Name == step.Process }
		if index := slices.IndexFunc(s.analyzer.Processes, hasName); index >= 0 {
			s.addScripts(index)
		}
	}
	return nil
}

// addRace adds the two scripts of the most relevant race, unless scripts are selected.
func (s *selection) addRace(ctx context.Context) error {
	if len(s.scripts) > 0 {
		return nil
	}
	found, err := explain.New(s.analyzer).ListRaces(ctx, nil, 1)
	if err == nil && len(found.Races) > 0 {
		s.addScripts(found.Races[0].First.ID.Process, found.Races[0].Second.ID.Process)
	}
	return err
}
