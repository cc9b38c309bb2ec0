package check

import (
	"context"
	"slices"

	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
)

// A script that was killed or has failed can leave state that --setup does not reset, such as a lock of a device.

// acceptFailure sets result.failure, unless an earlier attempt may have caused it.
func (s *session) acceptFailure(ctx context.Context, result *searchResult, executed *outcome) error {
	evidence, err := s.findResidue(ctx, result, executed)
	switch {
	case err != nil:
		return err
	case evidence == nil:
		result.failure = executed
	default:
		result.isAborted = true
		result.doubts = append(result.doubts,
			"--setup does not reset all that a stopped script leaves, such as a lock: "+s.describeOutcome(evidence))
	}
	return nil
}

// findResidue returns a failed repetition of a plan that has passed, or an attempt in which the first script hangs by
// itself, or nil.
func (s *session) findResidue(ctx context.Context, result *searchResult, executed *outcome) (*outcome, error) {
	isShared := func(route proxy.Route) bool { return !route.IsPrivate() }
	switch {
	case !executed.followsAbortedAttempt || !slices.ContainsFunc(s.scenario.Routes, isShared):
	case result.passedPlan != nil:
		repeated, err := s.runAttempt(ctx, result.version, *result.passedPlan)
		if err != nil || repeated.hasFailed() {
			return repeated, err
		}
	case executed.IsHung && !s.scenario.SharesNetwork && !result.version.isControl:
		serial, err := s.runAttempt(ctx, result.version.serializeScripts(), search.Plan{})
		if err != nil || serial.IsHung && !serial.Endings[0].HasEnded {
			return serial, err
		}
	}
	return nil, nil
}
