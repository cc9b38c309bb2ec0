package check

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"runtime"
	"slices"

	"reprise/internal/check/attempt"
	"reprise/internal/check/proxy"
	"reprise/internal/check/scenario"
	"reprise/internal/check/search"
	"reprise/internal/check/servers"
)

// The search is sequential. Idle workers execute the plans that it will probably select next, and it takes such a
// result only for an equal plan. The number of workers thus changes neither the attempts that count nor their order.
// See journal/parallel-check.md.

// job is an attempt that a worker executes or has executed.
type job struct {
	code *version
	spec attempt.Spec
	// The results are valid once done is closed.
	done     chan struct{}
	executed *outcome
	err      error
}

// jobQueue is the workers of a session with the jobs whose results the search has not taken.
type jobQueue struct {
	workers []*worker
	// idle has the workers without a job.
	idle chan *worker
	jobs []*job // the oldest first
	// listNextPlans returns up to count plans of searchedCode that may follow the current one.
	listNextPlans func(count int) []search.Plan
	searchedCode  *version
}

// countWorkers returns 1 unless each attempt can have its own services.
func (s *session) countWorkers() (count int, _ error) {
	index := slices.IndexFunc(s.scenario.Routes, func(route proxy.Route) bool { return !route.IsPrivate() })
	switch {
	case index >= 0 && s.Jobs > 1:
		return 0, scenario.NewUsageError("--jobs is %d, but the attempts share the --live service for %s",
			s.Jobs, s.scenario.Routes[index].Name)
	case s.Jobs > 0:
		return s.Jobs, nil
	case index >= 0:
		s.serialReason = "they share the --live service for " + s.scenario.Routes[index].Name
	case s.Setup != "":
		s.serialReason = "--setup may change what they share. If it changes only the scratch servers, give --jobs"
	default:
		return runtime.GOMAXPROCS(0), nil
	}
	return 1, nil
}

// runWorkers calls decide while the session has workers.
func (s *session) runWorkers(ctx context.Context, decide func(context.Context) error) error {
	const minNotedCount = 50
	count, err := s.countWorkers()
	if err != nil {
		return err
	}
	s.queue = &jobQueue{idle: make(chan *worker, count)}
	ctx, cancel := context.WithCancel(ctx)
	err = decide(ctx)
	cancel()
	for range s.queue.workers {
		err = errors.Join(err, (<-s.queue.idle).stopServers())
	}
	s.runner.pool.closeSupervisors()
	if s.serialReason != "" && s.report.AttemptCount >= minNotedCount {
		s.addNote("The attempts did not run in parallel, since %s.", s.serialReason)
	}
	return err
}

// takeIdleWorker returns nil if all are busy. It prefers one whose servers run.
func (s *session) takeIdleWorker() *worker {
	select {
	case idle := <-s.queue.idle:
		return idle
	default:
	}
	if len(s.queue.workers) == cap(s.queue.idle) {
		return nil
	}
	added := &worker{session: s, servers: map[int]*servers.Server{}}
	s.queue.workers = append(s.queue.workers, added)
	return added
}

func (s *session) startJob(ctx context.Context, assigned *worker, code *version, plan search.Plan) *job {
	started := &job{code: code, spec: s.buildSpec(code, plan), done: make(chan struct{})}
	s.queue.jobs = append(s.queue.jobs, started)
	supervisor, err := s.runner.pool.takeSupervisor(ctx, code, s.runner.stageDirectory)
	go func() {
		if started.err = err; err == nil {
			started.executed, started.err = assigned.executeSpec(ctx, supervisor, started.spec)
			supervisor.Close()
		}
		s.queue.idle <- assigned
		close(started.done)
	}()
	return started
}

// findJob returns a job that has the inputs which a new one for plan would get, or nil.
func (s *session) findJob(code *version, plan search.Plan) *job {
	for _, known := range s.queue.jobs {
		if known.code == code && reflect.DeepEqual(&known.spec.Plan, &plan) &&
			maps.Equal(known.spec.SharedResources, code.SharedResources) && known.spec.Timing.HasSameWaits(&s.runner.timing) {
			return known
		}
	}
	return nil
}

// startNextJobs gives the idle workers the plans that lack a job, and reports whether one is left.
func (s *session) startNextJobs(ctx context.Context, code *version, plans []search.Plan) (hasPlan bool) {
	for _, plan := range plans {
		if plan.PollLimit = code.PollLimit; s.findJob(code, plan) != nil {
			continue
		}
		idle := s.takeIdleWorker()
		if idle == nil {
			return true
		}
		s.startJob(ctx, idle, code, plan)
	}
	return false
}

// awaitJob returns the finished job of a plan, and keeps the other workers busy until then.
func (s *session) awaitJob(ctx context.Context, code *version, plan search.Plan) *job {
	const plansPerWorker, jobsPerWorker = 2, 16
	queue, plans := s.queue, []search.Plan{plan}
	if workerCount := cap(queue.idle); workerCount > 1 && code == queue.searchedCode {
		plans = append(plans, queue.listNextPlans(plansPerWorker*workerCount)...)
	}
	for {
		var idle chan *worker
		var done chan struct{}
		if s.startNextJobs(ctx, code, plans) {
			idle = queue.idle
		}
		awaited := s.findJob(code, plan)
		if awaited != nil {
			done = awaited.done
		}
		select {
		case finished := <-idle:
			queue.idle <- finished
		case <-done:
			queue.jobs = slices.DeleteFunc(queue.jobs, func(other *job) bool { return other == awaited })
			queue.jobs = queue.jobs[max(len(queue.jobs)-jobsPerWorker*cap(queue.idle), 0):]
			return awaited
		}
	}
}
