package explain

import (
	"context"
	"sync"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/counterfactual"
)

// runnerPool keeps the trial runners of the failure's own recording between the stages of one explanation. A runner
// holds a process at the start of its last trial, which a new one would reach only by another replay.
type runnerPool struct {
	own       *inspect.Analyzer
	newRunner func(*inspect.Analyzer) experiment.TrialRunner

	mutex sync.Mutex
	idle  []experiment.TrialRunner
}

// pooledRunner runs the trials of the pool's own processes in their recording, which may also have checkpoints.
// Those processes have the same indexes in a combination with other runs.
type pooledRunner struct {
	pool *runnerPool
	// other serves the processes of other runs.
	own, other experiment.TrialRunner
}

// takeRunner implements Tools.NewTrialRunner. Closing the result returns it to the pool.
func (p *runnerPool) takeRunner(analyzer *inspect.Analyzer) experiment.TrialRunner {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken := &pooledRunner{pool: p, other: p.newRunner(analyzer)}
	if last := len(p.idle) - 1; last >= 0 {
		taken.own, p.idle = p.idle[last], p.idle[:last]
	} else {
		taken.own = p.newRunner(p.own)
	}
	return taken
}

// closeRunners follows the last Close of a result of takeRunner.
func (p *runnerPool) closeRunners() {
	var closing sync.WaitGroup
	for _, runner := range p.idle {
		closing.Go(func() { _ = runner.Close() }) // its results are complete
	}
	closing.Wait()
}

func (r *pooledRunner) isOwn(processIndex int) bool { return processIndex < len(r.pool.own.Processes) }

// RunTrial implements experiment.TrialRunner.
func (r *pooledRunner) RunTrial(ctx context.Context, trial *counterfactual.Trial) (*counterfactual.Result, error) {
	if r.isOwn(trial.Process) {
		return r.own.RunTrial(ctx, trial)
	}
	return r.other.RunTrial(ctx, trial)
}

// PrepareTrials implements experiment.TrialPreparer.
func (r *pooledRunner) PrepareTrials(ctx context.Context, startAccesses map[int]uint64) {
	var preparing sync.WaitGroup
	for isOwn, runner := range map[bool]experiment.TrialRunner{true: r.own, false: r.other} {
		selected := map[int]uint64{}
		for processIndex, number := range startAccesses {
			if r.isOwn(processIndex) == isOwn {
				selected[processIndex] = number
			}
		}
		if preparer, isPreparer := runner.(experiment.TrialPreparer); isPreparer {
			preparing.Go(func() { preparer.PrepareTrials(ctx, selected) })
		}
	}
	preparing.Wait()
}

// Close implements experiment.TrialRunner.
func (r *pooledRunner) Close() error {
	r.pool.mutex.Lock()
	r.pool.idle = append(r.pool.idle, r.own)
	r.pool.mutex.Unlock()
	return r.other.Close()
}
