package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"reprise/internal/check/attempt"
	"reprise/internal/check/isolation"
	"reprise/internal/check/search"
)

const commandTimeout = 5 * time.Minute

// runner is the state that attempts pass on to one another.
type runner struct {
	// stageDirectory is attempt.Spec.StageDirectory.
	stageDirectory string
	timing         attempt.ServiceTiming
	services       serviceFinder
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

// executePlan resets the scratch services, runs the scripts and then the assertion.
func (s *session) executePlan(ctx context.Context, code *version, plan search.Plan) (*outcome, error) {
	supervisor, err := s.runner.pool.takeSupervisor(ctx, code, s.runner.stageDirectory)
	if err != nil {
		return nil, err
	}
	defer supervisor.Close()
	if err := errors.Join(s.runCommand(ctx, "--setup", s.Setup), s.scenario.ResetServices()); err != nil {
		return nil, err
	}
	s.report.AttemptCount++
	spec := &attempt.Spec{
		Scenario: code.Scenario, Plan: plan, Timing: s.runner.timing, WatchedPaths: code.ChangedPaths, MaxPause: s.MaxPause,
		StageDirectory: s.runner.stageDirectory, ServiceProcesses: s.runner.services.findProcesses(code.Routes),
	}
	if cluster := code.cluster; cluster != nil {
		spec.Run = cluster.formatRunName(s.report.AttemptCount)
		spec.Home, spec.ClusterDirectories = cluster.getHome(), cluster.listDirectories()
	}
	result, err := supervisor.Execute(spec)
	if err != nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	s.runner.timing, s.runner.pool.isForbidden = result.Timing, s.runner.pool.isForbidden || result.ForbidsPreparation
	executed := &outcome{Result: result, plan: plan, followsAbortedAttempt: code.hasAbortedAttempt}
	isAborted := func(ending attempt.Ending) bool { return !ending.HasEnded || ending.Status != 0 }
	code.hasAbortedAttempt = code.hasAbortedAttempt || slices.ContainsFunc(result.Endings, isAborted)
	if !result.IsInapplicable && !result.IsMistimed && result.Limit == "" {
		executed.assertionError = s.runCommand(ctx, "--assert", s.Assert,
			"REPRISE_ROOT="+supervisor.ResolvePath(isolation.GetRootDirectory(spec.StageDirectory, code.Hosts[0].Name)),
			"REPRISE_HOSTS="+supervisor.ResolvePath(isolation.GetHostsDirectory(spec.StageDirectory)))
	}
	if s.OnAttempt != nil && ctx.Err() == nil {
		s.OnAttempt(s.describeAttempt(code, executed))
	}
	return executed, ctx.Err()
}

// runCommand collects the output in a file, since a server that the command starts may keep a pipe open.
func (s *session) runCommand(ctx context.Context, flagName, text string, variables ...string) error {
	if text == "" {
		return nil
	}
	output, err := os.CreateTemp(s.runner.stageDirectory, "output")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", text)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variables...), output, output
	if err := command.Run(); err != nil {
		content, _ := os.ReadFile(output.Name()) // the status is reported in any case
		return errors.New(strings.TrimSuffix(fmt.Sprintf("%s failed with %v: %s", flagName, err, attempt.FindLastLine(content)), ": "))
	}
	return nil
}
