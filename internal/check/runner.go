package check

import (
	"context"
	"slices"

	"reprise/internal/check/attempt"
	"reprise/internal/check/search"
)

// runner is the state that attempts pass on to one another.
type runner struct {
	// stageDirectory is attempt.Spec.StageDirectory.
	stageDirectory string
	timing         attempt.ServiceTiming
	pool           supervisorPool
}

// runAttempt repeats an attempt once if it may have seen stale keys. Without that bound, random keys would never let it end.
func (s *session) runAttempt(ctx context.Context, code *version, plan search.Plan) (*outcome, error) {
	executed, err := s.executeUntilTimed(ctx, code, plan)
	if err == nil && s.scenario.AdoptKeys(executed.Steps) {
		if executed, err = s.executeUntilTimed(ctx, code, plan); err == nil {
			s.scenario.AdoptKeys(executed.Steps)
		}
	}
	if err == nil {
		err = s.excuseWaiters(ctx, code, executed)
	}
	return executed, err
}

// executeUntilTimed repeats a plan until each of its steps has waited long enough for the services.
func (s *session) executeUntilTimed(ctx context.Context, code *version, plan search.Plan) (*outcome, error) {
	const maxRepetitionCount = 8
	plan.PollLimit = code.PollLimit
	for repetitionCount := 0; ; repetitionCount++ {
		executed, err := s.executePlan(ctx, code, plan)
		if err != nil || !executed.IsMistimed {
			return executed, err
		}
		if repetitionCount == maxRepetitionCount {
			executed.Limit = "a scratch service replies at times that no request explains"
			return executed, nil
		}
	}
}

func (s *session) buildSpec(code *version, plan search.Plan) attempt.Spec {
	spec := attempt.Spec{
		Scenario: code.Scenario, Plan: plan, Timing: s.runner.timing, WatchedPaths: code.ListWatchedPaths(),
		MaxPause: s.MaxPause, StageDirectory: s.runner.stageDirectory,
	}
	if code == s.queue.searchedCode { // a failure is examined and recorded also after the deadline
		spec.Deadline = s.deadline
	}
	if cluster := code.cluster; cluster != nil {
		spec.Run = cluster.formatRunName(s.report.AttemptCount + 1)
		spec.Home, spec.ClusterDirectories = cluster.getHome(), cluster.listDirectories()
	}
	return spec
}

// executePlan counts and reports one attempt.
func (s *session) executePlan(ctx context.Context, code *version, plan search.Plan) (*outcome, error) {
	finished := s.awaitJob(ctx, code, plan)
	if finished.err != nil {
		return nil, finished.err
	}
	executed := finished.executed
	s.report.AttemptCount++
	s.runner.timing = executed.Timing.MergeLatencies(&finished.spec.Timing, &s.runner.timing)
	s.runner.pool.isForbidden = s.runner.pool.isForbidden || executed.ForbidsPreparation
	isAborted := func(ending attempt.Ending) bool { return !ending.HasEnded || ending.Status != 0 }
	executed.followsAbortedAttempt = code.hasAbortedAttempt
	code.hasAbortedAttempt = code.hasAbortedAttempt || slices.ContainsFunc(executed.Endings, isAborted)
	if s.OnAttempt != nil && ctx.Err() == nil {
		s.OnAttempt(s.describeAttempt(code, executed))
	}
	return executed, ctx.Err()
}
