// Package explain analyzes the requests of a recording: the cause of a failure, races, the history
// of a key, and how two runs differ. Its text is masked and escaped, as in package inspect.
//
// All four read the conflict graph of package graph. Package detect nominates findings, also by the comparison of package contrast
// with passing starts. Package experiment tests them by replay, the table of package finding ranks and grades them, and package
// fact has every sentence that can be said about them.
package explain

import (
	"context"
	"errors"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// Tools are the parts of an explanation that replay scripts. Each may be nil.
type Tools struct {
	// NewTrialRunner returns a runner for the recording of analyzer.
	NewTrialRunner func(analyzer *inspect.Analyzer) experiment.TrialRunner
	// ReadStacks returns the Python stack before each access, innermost frame first.
	ReadStacks func(ctx context.Context, analyzer *inspect.Analyzer, accesses []causal.AccessID) ([][]inspect.Frame, error)
}

// Explainer analyzes the requests of one recording. It is safe for concurrent use.
type Explainer struct {
	*graph.Reader
	Tools Tools
	// ExperimentTimeout bounds the replays of one explanation. Zero means DefaultExperimentTimeout.
	ExperimentTimeout time.Duration
	// AcceptsProbableCause ends the search at the first conflict that is consistent with the recording.
	// SkipsCompleteReach keeps it near the failure in a large run, even if it finds nothing there.
	AcceptsProbableCause, SkipsCompleteReach bool
	// PrefetchesStacks reads the stacks of the best candidate in a large run during its experiments, for a later LocateCode.
	PrefetchesStacks bool
}

// New returns an explainer that replays nothing. See player.NewExplainer.
func New(analyzer *inspect.Analyzer) *Explainer {
	return &Explainer{Reader: &graph.Reader{Analyzer: analyzer}}
}

// ErrNoFailure is the error of ExplainFailure for a run in which every script succeeded.
var ErrNoFailure = errors.New("no script failed")

// Explanation says what led to a failure.
type Explanation struct {
	Failure *graph.Failure `json:"failure"`
	// RemoteFailure, unless it is nil, is that of a script which the failed one has started over SSH. Cause explains it.
	RemoteFailure *graph.Failure `json:"remote_failure,omitempty"`
	// Cause is nil if none was identified. Caveats then say what could not be seen.
	Cause *Cause `json:"cause"`
	// Steps are in causal order.
	Steps []*graph.Step `json:"steps"`
	// OtherRunSteps are the steps of the cause that scripts of overlapping runs made.
	OtherRunSteps []*graph.Step `json:"other_run_steps,omitempty"`
	// Suspects are further races and errors before the failure, which are less well supported or were refuted.
	Suspects []*Cause `json:"suspects"`
	// Scripts are the names of the scripts that the steps and the failure belong to, and that a replay can run to their end.
	Scripts []string `json:"scripts"`
	// OtherFailures holds the first few scripts that failed later.
	OtherFailures []*graph.Failure `json:"other_failures"`
	// Caveats say what the explanation could not take into account.
	Caveats []string `json:"caveats"`
	// NextSteps say where to look if the cause is not certain.
	NextSteps []NextStep `json:"next_steps"`

	// finding is that of Cause, in graph.
	finding *finding.Finding
	graph   *raceGraph
	// stacks holds those that were prefetched.
	stacks stackMap
	// isHaltedByGap means that a replay of the failing script halts at a gap.
	isHaltedByGap bool
	// followsCut means that `--from failure` is faster, and shows every step.
	followsCut bool
}

// Cause is an anomaly or a fault, with the evidence that links it to a failure.
type Cause struct {
	Kind finding.Kind `json:"kind"`
	// Key and Channel are raw.
	Key         string             `json:"key,omitempty"`
	Channel     string             `json:"channel,omitempty"`
	Description string             `json:"description"`
	Confidence  finding.Confidence `json:"confidence"`
	Evidence    string             `json:"evidence"`

	// Sentences are those of Description and Evidence.
	Sentences []Sentence `json:"sentences"`
}

// ExplainFailure explains the script that failed first.
func (e *Explainer) ExplainFailure(ctx context.Context) (*Explanation, error) {
	const maxOtherCount = 3
	failures := e.ListFailures()
	if len(failures) == 0 {
		return nil, ErrNoFailure
	}
	explanation, err := e.ExplainAccess(ctx, failures[0])
	if err != nil {
		return nil, err
	}
	if explanation.OtherFailures, err = parallel.MapSlice(ctx, failures[1:min(len(failures), 1+maxOtherCount)], e.ReadFailure); err != nil {
		return nil, err
	}
	explanation.followsCut = e.isShownByCut(ctx, explanation)
	if unlistedCount := len(failures) - 1 - maxOtherCount; unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats,
			display.FormatCount(unlistedCount, "more script", "more scripts")+" failed; see ps.")
	}
	return explanation, nil
}

// DefaultExperimentTimeout bounds the replays of one explanation.
const DefaultExperimentTimeout = 10 * time.Second
