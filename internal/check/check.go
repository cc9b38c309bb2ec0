// Package check is `reprise check` and `reprise explore`. It runs the racing scripts of a recording again, against scratch
// services, in every order of their conflicting requests and with the recorded fault.
//
// Package scenario reads the recording, package search plans the attempts, and package attempt executes one. This package
// selects the scripts, judges each attempt and gives the verdict. It says `fixed` only if the search was complete and nothing
// escaped the scheduler.
package check

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"reprise/internal/check/attempt"
	"reprise/internal/check/scenario"
	"reprise/internal/check/search"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/scratch"
)

// DefaultTimeout bounds all attempts of one command.
const DefaultTimeout = 5 * time.Minute

// DefaultMaxPause exceeds the common lifetime of 30 s, and leaves time for a verdict within a minute.
const DefaultMaxPause = 33 * time.Second

// Options configure Check and Explore.
type Options struct {
	// Selected are process indexes. Without any, the scripts of the failure's cause are selected.
	Selected []int
	// Sources are the values of --source, and Routes those of --live.
	Sources, Routes, Allowlist []string
	// Setup and Assert are shell commands, or empty.
	Setup, Assert string
	// IsConcurrent is scenario.Options.IsConcurrent.
	IsConcurrent func(name string) bool
	// Timeout of zero means DefaultTimeout.
	Timeout time.Duration
	// MaxPause is attempt.Spec.MaxPause.
	MaxPause time.Duration
	// Jobs is the number of attempts that run at once. With 0 it is that of the processors, if that is known to be safe.
	Jobs int
	// Assumptions are the values of --assume.
	Assumptions []attempt.Assumption
	// ImportRun keeps the export file of the failing attempt.
	ImportRun func(ctx context.Context, path string) error
	// OnAttempt may be nil.
	OnAttempt func(*AttemptReport)
}

// session is one command with one candidate.
type session struct {
	Options
	candidate candidate
	analyzer  *inspect.Analyzer
	scenario  *scenario.Scenario
	runner    *runner
	deadline  time.Time
	report    Report
	queue     *jobQueue
	// serialReason is a clause that says why there is one worker, or empty.
	serialReason string
	// recordedWaiters are the scripts that failed after a wait in the attempt that failed as recorded.
	recordedWaiters []int
	// racingWrites are those of that attempt.
	racingWrites []search.Write
}

// Check tests whether the edits of options.Sources fix the failure of a recording.
func Check(ctx context.Context, analyzer *inspect.Analyzer, options Options) (*Report, error) {
	return trySelections(ctx, analyzer, options, (*session).checkEdit)
}

// Explore searches for a failure of the scripts of a recording.
func Explore(ctx context.Context, analyzer *inspect.Analyzer, options Options) (*Report, error) {
	return trySelections(ctx, analyzer, options, (*session).exploreEdit)
}

// decision searches the scripts of one candidate.
type decision func(*session, context.Context, *scenario.Edit) error

// trySelections first selects without the experiments of `why`, which take longer than a few attempts.
func trySelections(ctx context.Context, own *inspect.Analyzer, options Options, decide decision) (report *Report, err error) {
	stageDirectory, err := os.MkdirTemp(memoryDirectory, directoryPrefix)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.Remove(stageDirectory)) }()
	shared := &session{Options: options, deadline: time.Now().Add(cmp.Or(options.Timeout, DefaultTimeout))}
	shared.runner = &runner{stageDirectory: stageDirectory, timing: attempt.NewServiceTiming()}
	for isThorough := false; ; isThorough = true {
		selection, err := selectScripts(ctx, own, options.Selected, isThorough)
		if err != nil {
			return nil, err
		}
		report, err := tryCandidates(ctx, shared, selection.candidates, len(own.Processes), decide)
		closeErr := selection.closeRuns()
		if !selection.hasSkippedExperiments || report != nil && (err != nil || !report.needsOtherScripts) || closeErr != nil {
			return report, errors.Join(err, closeErr)
		}
	}
}

// tryCandidates returns the report of the first selection of scripts whose failure depends on the order, or else that of the first.
func tryCandidates(ctx context.Context, shared *session, candidates []candidate, ownProcessCount int, decide decision) (*Report, error) {
	var firstReport *Report
	var firstErr error
	for _, next := range candidates {
		s := *shared
		s.candidate, s.analyzer, s.report.Notes = next, next.analyzer, []string{}
		edit, err := s.buildScenario(ctx, ownProcessCount)
		if err != nil { // the options may fit other scripts
			firstErr = cmp.Or(firstErr, err)
			if _, isRefused := errors.AsType[*scratch.RefusalError](err); isRefused {
				break
			}
			continue
		}
		err = s.runWorkers(ctx, func(ctx context.Context) error { return decide(&s, ctx, edit) })
		if err != nil || !s.report.needsOtherScripts {
			return &s.report, err
		}
		firstReport, shared.report.AttemptCount = cmp.Or(firstReport, &s.report), s.report.AttemptCount
	}
	if firstReport == nil {
		return nil, firstErr
	}
	firstReport.AttemptCount = shared.report.AttemptCount
	return firstReport, ctx.Err()
}

func (s *session) buildScenario(ctx context.Context, ownProcessCount int) (*scenario.Edit, error) {
	routes, err := scratch.ParseRoutes(ctx, s.analyzer.Log, s.analyzer.Index, s.Allowlist, s.Routes)
	if err != nil {
		return nil, err
	}
	s.scenario, err = scenario.Build(ctx, s.analyzer, scenario.Options{
		Scripts: s.candidate.scripts, Routes: routes, OwnProcessCount: ownProcessCount,
		HasSetup: s.Setup != "", IsConcurrent: s.IsConcurrent,
	})
	if err == nil {
		s.scenario.HasAssertion = s.Assert != ""
	}
	if err != nil {
		return nil, err
	}
	edit, err := s.scenario.ApplySources(ctx, s.Sources)
	if err == nil {
		s.describeScenario(edit)
	}
	return edit, err
}

func (s *session) exploreEdit(ctx context.Context, edit *scenario.Edit) error {
	result, err := s.searchFaultGroups(ctx, version{Edit: edit, label: "explored", faultsEveryWrite: true},
		s.scenario.GroupFaults())
	if err != nil {
		return err
	}
	if result.failure != nil {
		return s.reportFailure(ctx, VerdictFailureFound, result)
	}
	if !result.coverage.HasRace && result.coverage.FaultCount == 0 {
		result.doubts = append(result.doubts, "no two requests could race")
	}
	s.reportSuccess(VerdictNoFailure, result)
	if !result.coverage.HasRace && len(s.scenario.Scripts) > 1 {
		s.addNote("Scripts that followed one another in the recording still did. --concurrent lets them overlap.")
	}
	return nil
}

func (s *session) checkEdit(ctx context.Context, edit *scenario.Edit) error {
	groups := s.scenario.GroupFaults()
	control, err := s.searchFaultGroups(ctx, *s.newUneditedVersion(), groups)
	switch {
	case err != nil:
		return err
	case control.failure == nil:
		s.reportUnexercised(control)
		return nil
	case !edit.HasChanges:
		s.addNote("No file was edited. 'reprise source RUN -p SCRIPT -o DIR' writes the code of a script, also of one in another run.")
		return s.reportFailure(ctx, VerdictStillFails, control)
	}
	edit.SharedResources, s.recordedWaiters = control.version.SharedResources, control.failure.listWaiters()
	s.racingWrites = removeOtherResources(search.ListRacingWrites(control.failure.Steps))
	edited := version{Edit: edit, label: "edited", hints: search.ListHints(control.failure.Steps)}
	result, err := s.searchFaultGroups(ctx, edited, listEditedFaultGroups(groups, control))
	if err == nil {
		s.describeEditedFiles(result)
	}
	if err != nil {
		return err
	}
	if result.failure != nil {
		return s.reportFailure(ctx, VerdictStillFails, result)
	}
	if !result.hasPassed && len(result.doubts) == 0 {
		result.doubts = append(result.doubts, "no attempt ran to its end")
	}
	if control.failure.mayBeThreadRace() {
		result.doubts = append(result.doubts,
			"the recorded failure needs no race on a service or file, and the variables of threads are not scheduled")
	}
	if !result.isAborted {
		result.doubts = append(result.doubts, s.listMissingEvidence(result, control.failure)...)
	}
	s.reportSuccess(VerdictFixed, result)
	return nil
}

// listEditedFaultGroups returns first the group with which the unedited scripts failed. If they needed no fault for
// that, it omits the faults that the race itself may have caused.
func listEditedFaultGroups(groups []scenario.FaultGroup, control *searchResult) (selected []scenario.FaultGroup) {
	isCausedByRace := func(fault scenario.Fault) bool {
		return fault.IsBlocking && search.FindFault(control.failure.Steps) < 0
	}
	for _, group := range groups {
		hasFailed := len(group) == 0 || &group[0] == &control.version.faults[0]
		if group = slices.DeleteFunc(slices.Clone(group), isCausedByRace); hasFailed {
			selected = slices.Insert(selected, 0, group)
		} else if len(group) > 0 {
			selected = append(selected, group)
		}
	}
	return selected
}

func (s *session) isAssumed(assumption attempt.Assumption) bool {
	return slices.Contains(s.Assumptions, assumption)
}

func (s *session) newUneditedVersion() *version {
	return &version{Edit: &scenario.Edit{Scenario: s.scenario.Scenario}, label: "unedited", isControl: true}
}
