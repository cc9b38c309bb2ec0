package check

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/check/search"
)

// The search pauses the holder of a lock for hours, so every waiter with a timeout gives up in some attempt. That is
// no failure if the result is as though the waiter had not run.

// isExcusedWait reports whether a failed script stopped waiting only because another one was paused.
func (s *session) isExcusedWait(code *version, executed *outcome, script int) bool {
	if !search.HasGivenUp(executed.Steps, script) {
		return false
	}
	wait, laterReads := search.FindWait(executed.Steps, script)
	if len(laterReads) == 0 && (code.isControl || slices.Contains(s.recordedWaiters, script)) {
		return true
	}
	// A script that goes on to the data of the race, or that reads and reports the recorded error, has seen the damage.
	isRead := func(write search.Write) bool { return slices.ContainsFunc(laterReads, write.IsUsedBy) }
	hasRead := wait == search.WaitForValue || len(laterReads) > 0
	return !slices.ContainsFunc(s.racingWrites, isRead) && (!hasRead || !s.hasRecordedError(executed, script))
}

// listWaiters returns the failed scripts that ended with a wait, for any reason.
func (o *outcome) listWaiters() []int {
	return slices.DeleteFunc(o.listFailedScripts(), func(script int) bool {
		wait, laterReads := search.FindWait(o.Steps, script)
		return wait == search.WaitNone || len(laterReads) > 0
	})
}

// excuseWaiters sets executed.excusedWaiters if their absence explains all other failures of the attempt.
func (s *session) excuseWaiters(ctx context.Context, code *version, executed *outcome) error {
	var waiters, others []int
	for _, script := range executed.listFailedScripts() {
		if s.isExcusedWait(code, executed, script) {
			waiters = append(waiters, script)
		} else {
			others = append(others, script)
		}
	}
	if len(waiters) == 0 || code.cluster != nil {
		return nil
	}
	if len(others) > 0 || executed.IsHung || executed.assertionError != nil {
		baseline, err := s.runWithoutScripts(ctx, code, waiters)
		if err != nil {
			return err
		}
		differs := func(script int) bool {
			expected, actual := baseline.Endings[script], executed.Endings[script]
			return expected.Status != actual.Status || !haveCommonWords(expected.Message, actual.Message)
		}
		if slices.ContainsFunc(others, differs) || executed.IsHung && !baseline.IsHung ||
			executed.assertionError != nil && baseline.assertionError == nil {
			return nil
		}
	}
	executed.excusedWaiters = waiters
	return nil
}

// runWithoutScripts returns an attempt in which the given scripts exit at once.
func (s *session) runWithoutScripts(ctx context.Context, code *version, scripts []int) (*outcome, error) {
	key := fmt.Sprint(scripts)
	if baseline := code.baselines[key]; baseline != nil {
		return baseline, nil
	}
	edit := *code.Edit
	edit.Scripts = slices.Clone(edit.Scripts)
	for _, script := range scripts {
		edit.Scripts[script].Argv = []string{"/bin/sh", "-c", ":"}
	}
	baseline, err := s.executeUntilTimed(ctx, &version{Edit: &edit, label: code.label}, search.Plan{})
	if code.baselines == nil {
		code.baselines = map[string]*outcome{}
	}
	code.baselines[key] = baseline
	return baseline, err
}
