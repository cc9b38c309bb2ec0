package check

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/check/search"
)

// All scripts share one wall clock, so the sleeps of one advance it for another that the scheduler holds. A library that measures
// a timeout by that clock, as paramiko does around its condition variable, then reports one although the reply has arrived.

// hasFailedAfterClockJump reports whether a script that read a jump of the wall clock exited with an error.
func (o *outcome) hasFailedAfterClockJump() bool {
	return slices.ContainsFunc(o.ClockJumpReaders, func(script int) bool { return o.Endings[script].Status != 0 })
}

func (o *outcome) hasUnexcusedFailure() bool {
	return o.hasFailed() && !o.IsInapplicable && !o.hasGivenUp()
}

// excludeClockJumps repeats a failed attempt without the jumps of the wall clock that its scripts have read, and returns the outcome
// to judge. It adds a doubt to result if the jump may be a real cause of the failure.
func (s *session) excludeClockJumps(ctx context.Context, result *searchResult, executed *outcome) (*outcome, error) {
	// A jump between reading and writing a timestamp hides it in that attempt, so earlier attempts count too.
	result.hasStoredTimestamp = result.hasStoredTimestamp || executed.HasStoredTimestamp
	switch {
	case len(s.listObstacles(executed)) > 0:
		return executed, nil
	case !executed.hasFailed() && !executed.IsInapplicable:
		return executed, s.verifyPassWithoutJumps(ctx, result, executed)
	case len(executed.ClockJumpReaders) == 0 || !executed.hasUnexcusedFailure():
		return executed, nil
	}
	mayBeTimeout := executed.hasFailedAfterClockJump()
	// The result of an overlap depends on chance, so a repetition that passes proves nothing.
	hasOverlap := executed.hasOverlap()
	if hasOverlap && !mayBeTimeout {
		return executed, nil
	}
	plan := executed.plan
	plan.HidesClockJumps = true
	repeated, err := s.runAttempt(ctx, result.version, plan)
	if err != nil {
		return nil, err
	}
	failsAgain := repeated.hasUnexcusedFailure()
	failsAlike := failsAgain && !repeated.hasFailedAfterClockJump() &&
		slices.Equal(executed.listFailedScripts(), repeated.listFailedScripts())
	// Separate wall clocks are exact unless the scripts compare them.
	sharesDeadline := executed.HasStoredDeadline || repeated.HasStoredDeadline
	switch {
	case failsAlike && !mayBeTimeout:
		return executed, nil
	case failsAlike, failsAgain && !sharesDeadline:
		return repeated, nil
	case mayBeTimeout && !sharesDeadline && !result.hasStoredTimestamp && !hasOverlap:
		if isConfirmed, err := s.confirmClockTimeout(ctx, result, executed); isConfirmed || err != nil {
			return repeated, err
		}
	}
	result.doubts = append(result.doubts, fmt.Sprintf(
		"an attempt failed after the wall clock had advanced while %s was held, which may only have ended a timeout",
		s.scenario.Scripts[executed.ClockJumpReaders[0]].Name,
	))
	repeated.IsInapplicable = repeated.IsInapplicable || failsAgain
	return repeated, nil
}

// confirmClockTimeout reports whether a failure recurs with the jump. One that depends on random numbers may pass without it by chance.
func (s *session) confirmClockTimeout(ctx context.Context, result *searchResult, executed *outcome) (bool, error) {
	description := s.describeOutcome(executed)
	if slices.Contains(result.clockTimeouts, description) {
		return true, nil
	}
	repeated, err := s.runAttempt(ctx, result.version, executed.plan)
	if err != nil || !repeated.hasFailedAfterClockJump() || !slices.Equal(executed.listFailedScripts(), repeated.listFailedScripts()) {
		return false, err
	}
	result.clockTimeouts = append(result.clockTimeouts, description)
	s.addNote("A script exits with an error if the wall clock advances while it is held, as at a timeout. This did not count as a failure.")
	return true, nil
}

func (o *outcome) hasOverlap() bool {
	return slices.ContainsFunc(o.Steps, func(step search.Step) bool { return step.IsSimultaneous })
}

// hashHistory identifies the requests and file calls of a script with their results.
func (o *outcome) hashHistory(script int) (hash uint64) {
	for _, step := range o.Steps {
		if step.Script == script && !step.Kind.IsTimed() {
			hash = search.HashValues(hash, uint64(script), step.Signature, step.Reply, uint64(step.Fault))
		}
	}
	return hash
}

// listSignatures returns the different kinds of requests and file calls of a script, in the order of their first use.
func (o *outcome) listSignatures(script int) (signatures []uint64) {
	for _, hint := range search.ListHints(o.Steps) {
		if hint.Script == script && !slices.Contains(signatures, hint.Signature) {
			signatures = append(signatures, hint.Signature)
		}
	}
	return signatures
}

// verifyPassWithoutJumps adds a doubt to result if a passed attempt takes another path without the jumps of the wall
// clock, as when a script has handled a timeout. It repeats the attempt only if a script that read a jump has had no
// such history without one.
func (s *session) verifyPassWithoutJumps(ctx context.Context, result *searchResult, executed *outcome) error {
	faultIndex, needsRepetition := search.FindFault(executed.Steps), false
	isJumpIntended := faultIndex >= 0 && executed.Steps[faultIndex].Fault == search.FaultExpiry
	if isJumpIntended || executed.hasOverlap() || result.version.isControl {
		return nil
	}
	for script := range executed.Endings {
		history := executed.hashHistory(script)
		if !slices.Contains(result.verifiedHistories, history) {
			result.verifiedHistories = append(result.verifiedHistories, history)
			needsRepetition = needsRepetition || slices.Contains(executed.ClockJumpReaders, script)
		}
	}
	if !needsRepetition {
		return nil
	}
	plan := executed.plan
	plan.HidesClockJumps = true
	repeated, err := s.runAttempt(ctx, result.version, plan)
	if err != nil {
		return err
	}
	for _, script := range executed.ClockJumpReaders {
		if repeated.hasUnexcusedFailure() || !slices.Equal(executed.listSignatures(script), repeated.listSignatures(script)) {
			result.doubts = append(result.doubts, fmt.Sprintf(
				"%s took another path after the wall clock had advanced while it was held", s.scenario.Scripts[script].Name))
		}
	}
	return nil
}
