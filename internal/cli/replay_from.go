package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/origin"
)

// The values of --from that select the cut before the cause of a failure, and the beginning.
const fromFailure, fromStart = "failure", "start"

// replayStart resolves --from.
type replayStart struct {
	isFailure bool
	time      time.Time

	finder *origin.Finder
	// failures are those that the replay shows, if isFailure.
	failures []origin.Failure
}

func parseReplayStart(text string) (start replayStart, err error) {
	if text == fromFailure || text == fromStart {
		return replayStart{isFailure: text == fromFailure}, nil
	}
	if start.time, _, err = parseTime(text, time.Now()); err != nil {
		return start, newUsageError("--from is neither %q nor a time: %w", fromFailure, err)
	}
	return start, nil
}

func (s *replayStart) isBeginning() bool { return !s.isFailure && s.time.IsZero() }

// startPrefetch uses the link while the command waits for the index and seeks the causes. The caller calls stop before it closes opened.
func (s *replayStart) startPrefetch(ctx context.Context, opened *recording.Recording, selected []int) (stop func()) {
	estimate := replayStart{finder: origin.NewFinder(opened)}
	if !s.isFailure || !slices.ContainsFunc(selected, estimate.finder.HasCheckpoint) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { // the reads that need the data report any error
		expanded := replay.ExpandSelection(opened.ListProcesses(), selected)
		if failures, err := estimate.readFailures(ctx, opened, expanded); err == nil {
			_ = estimate.finder.PrefetchCut(ctx, expanded, estimate.finder.SelectFirstCut(failures).GetCut())
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// prepareFinder chooses the failures. index may be nil.
func (s *replayStart) prepareFinder(ctx context.Context, opened *recording.Recording, index *causal.Index, selected []int) (err error) {
	s.finder = origin.NewFinder(opened)
	if index != nil {
		s.finder.GetEndTime = func(processIndex int) int64 { return index.GetSpan(processIndex).LastTime }
	}
	if !s.isFailure {
		return nil
	}
	if s.failures, err = s.readFailures(ctx, opened, selected); err != nil {
		return err
	}
	if cut := s.finder.SelectFirstCut(s.failures).GetCut(); len(s.finder.ListTimes(selected, cut)) == 0 {
		return nil // no cause can move a cut that precedes all scripts
	}
	progress.Show(func() string { return "finding the cause" })
	defer progress.Clear()
	explained := origin.ListExplainedFailures(s.failures)
	return parallel.RunWithLimit(ctx, len(explained), origin.CauseConcurrency, func(ctx context.Context, position int) error {
		failure := explained[position]
		if err := s.findCause(ctx, opened, index, selected, failure); err != nil {
			return fmt.Errorf("find the cause of the failure of %s: %w", opened.ListProcesses()[failure.Process].Name, err)
		}
		return nil
	})
}

// findCause sets the cause of an element of s.failures, unless a worker has saved it.
func (s *replayStart) findCause(
	ctx context.Context, opened *recording.Recording, index *causal.Index, selected []int, failure *origin.Failure,
) error {
	if failure.CauseTime != 0 && len(opened.Runs) == 1 { // a saved cause was sought within one run
		return nil
	}
	// With checkpoints, a worker is about to save the result of the complete search, which may take longer than the replay.
	isNearbyOnly := slices.ContainsFunc(selected, s.finder.HasCheckpoint) && len(opened.Runs) == 1
	accesses, err := listCauseAccesses(ctx, opened, index, failure.Process, isNearbyOnly)
	if err != nil {
		return err
	}
	return s.finder.SetCause(ctx, failure, accesses)
}

// readFailures returns the failures of the selected scripts, else the first of the run, and else for a marked run the last end.
func (s *replayStart) readFailures(ctx context.Context, opened *recording.Recording, selected []int) ([]origin.Failure, error) {
	processes := opened.ListProcesses()
	all, _ := recording.SelectProcesses(processes, nil) // only a pattern can fail
	failed := origin.ListFailedScripts(processes, all)
	isOmitted := func(index int) bool {
		_, isSelected := slices.BinarySearch(selected, index)
		return !isSelected || processes[index].Parent != event.NoParent
	}
	if shown := slices.DeleteFunc(slices.Clone(failed), isOmitted); len(shown) > 0 {
		return s.finder.ReadFailures(ctx, shown)
	}
	if len(failed) > 0 {
		failures, err := s.finder.ReadFailures(ctx, failed)
		return failures[:1], err
	}
	if !opened.IsMarkedFailed() || len(selected) == 0 {
		return nil, newUsageError("--from %s: no script of the run has failed; leave the flag out, or give a time", fromFailure)
	}
	ends, err := s.finder.ReadFailures(ctx, slices.DeleteFunc(all, isOmitted))
	last := ends[len(ends)-1]
	last.CauseTime = last.Time
	return []origin.Failure{last}, err
}

// findOrigin follows prepareFinder, and prints why checkpoints are not used.
func (s *replayStart) findOrigin(ctx context.Context, selected []int) (found *origin.Origin, err error) {
	if s.isFailure {
		found, err = s.finder.FindFailureCut(ctx, selected, s.failures)
	} else {
		found, err = s.finder.FindByWallTime(ctx, selected, s.time)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range found.Warnings {
		printNotice(warning.Error())
	}
	if !s.isFailure && len(found.Checkpoints) == 0 {
		printNotice(fmt.Sprintf("no checkpoint precedes %s, so the replay starts at the beginning; see 'reprise checkpoint'",
			s.time.Format(time.RFC3339)))
	}
	return found, nil
}

// listCauseAccesses returns the steps with which `why` explains the failure of a script, without experiments. index may be nil.
func listCauseAccesses(
	ctx context.Context, opened *recording.Recording, index *causal.Index, script int, isNearbyOnly bool,
) (_ []causal.AccessID, err error) {
	if index == nil {
		if index, err = openIndex(ctx, opened); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, index.Close()) }()
	}
	engine, err := inspect.NewEngine(ctx, opened, display.Formatter{Reveal: true, PayloadLimit: defaultPayloadLimit}) // no text is shown
	if err != nil {
		return nil, err
	}
	end := causal.AccessID{Process: script, Number: recording.GetLastAccess(&opened.ListProcesses()[script])}
	explainer := explain.New(inspect.NewAnalyzer(engine, index))
	explainer.AcceptsProbableCause, explainer.SkipsCompleteReach = true, isNearbyOnly
	explanation, err := explainer.ExplainAccess(ctx, end)
	if err != nil || explanation.Cause == nil {
		return nil, err
	}
	var accesses []causal.AccessID
	for _, step := range explanation.Steps {
		accesses = append(accesses, step.ID)
	}
	return accesses, nil
}
