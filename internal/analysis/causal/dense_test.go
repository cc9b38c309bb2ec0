package causal_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/task"
)

// smallBurst has 200,000 requests, and pipelines that overlap on each server.
var smallBurst = burst{
	scriptCount: 40, hostCount: 4, serverCount: 2, keyCount: 1000, duration: 2 * time.Second,
	latency: time.Millisecond, clockError: 100 * time.Microsecond,
}

func TestPipelinesNeedNoSearch(t *testing.T) {
	t.Parallel()
	load := smallBurst
	load.duration /= 4
	log := load.generate()
	searched := log.scoreIndex(t, openIndexWithOptions(t, log, causal.Options{}))
	inserted := log.scoreIndex(t, openIndexWithOptions(t, log, causal.Options{PartSize: 20_000}))
	t.Logf("one search: %+v; without: %+v", searched, inserted)
	if inserted == searched {
		t.Fatal("PartSize has not selected another method")
	}
	if wrongCount := inserted.reversedCounts[infer.Likely] + inserted.reversedCounts[infer.Proven]; wrongCount > 0 {
		t.Errorf("%d proven or likely edges are reversed", wrongCount)
	}
	actual, expected := inserted.reversedCounts[infer.Guess], searched.reversedCounts[infer.Guess]
	if actual > expected+expected/10 {
		t.Errorf("%d guesses are reversed, and %d with one search", actual, expected)
	}
	if edgeCount := inserted.edgeCounts[infer.Guess]; inserted.rejectedCount > edgeCount/1000 {
		t.Errorf("%d of %d guesses are rejected, expected at most 0.1%%", inserted.rejectedCount, edgeCount)
	}
	if actual, expected := inserted.edgeCounts[infer.Proven], searched.edgeCounts[infer.Proven]; actual < expected {
		t.Errorf("%d edges are proven, and %d with one search", actual, expected)
	}
}

// The servers become independent, the steps and margins shrink, and the writes are ordered without a search.
func TestDensePeriodsSurviveFailovers(t *testing.T) {
	t.Parallel()
	load := smallBurst
	load.scriptCount, load.duration = 20, 350*time.Millisecond
	log := load.generate()
	periods := causal.PeriodOptions{Step: 4 * time.Second, Margin: 160 * time.Millisecond, MinRunEventCount: 1,
		StepEventCount: 5000}
	follower := periodFollower{t: t, options: causal.Options{Periods: periods, PartSize: 1000, LargeEdgeCount: 1}}
	follower.restart()
	for backlog := time.Second; backlog > 0; follower.failOver(log) {

		if _, err := follower.runBuilder(func() (err error) {
			backlog, err = follower.builder.ExtendUntil(t.Context(), log, time.Now())
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	if follower.requireBatchResult(log); follower.restartCount > 0 || follower.failoverCount < 5 {
		t.Errorf("%d restarts and %d failovers, expected none and at least 5", follower.restartCount, follower.failoverCount)
	}
	index := openIndexWithOptions(t, log, follower.options)
	score := log.scoreIndex(t, index)
	if t.Logf("%d periods: %+v", index.CountPeriods(), score); index.CountPeriods() < 5 {
		t.Errorf("%d periods, expected at least 5, since each step would have over twice StepEventCount events",
			index.CountPeriods())
	}
	wrongCount := score.reversedCounts[infer.Likely] + score.reversedCounts[infer.Proven] + score.crossServerCount
	if wrongCount > 0 {
		t.Errorf("%d edges are reversed although they are no guesses, or link two servers", wrongCount)
	}
}

// countingRunner stands for other machines.
type countingRunner struct{ taskCount atomic.Int64 }

func (*countingRunner) CountRemoteCores() int { return 1 }

func (r *countingRunner) RunTask(ctx context.Context, sent *task.Task) ([]byte, error) {
	r.taskCount.Add(1)
	return task.RunLocally(ctx, sent)
}

func TestGraphsFromTasksEqualLocalOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 5))
		run, follower := generateLongRun(random, 1500, nil), periodFollower{t: t, options: drawPeriodOptions(random)}
		follower.restart()
		var runner countingRunner
		_, err := follower.runBuilder(func() error {
			return follower.builder.Extend(task.WithRunner(t.Context(), &runner), run.Log)
		})
		if err != nil || runner.taskCount.Load() == 0 {
			t.Fatalf("seed %d: %d tasks and the error %v, expected some and none", seed, runner.taskCount.Load(), err)
		}
		if !follower.requireBatchResult(run.Log) || follower.restartCount > 0 {
			t.Errorf("seed %d: the run is not divided, or was started again %d times", seed, follower.restartCount)
		}
	}
}

func TestPeriodsEndWithInexactClocks(t *testing.T) {
	t.Parallel()
	log, requests := workload{
		processCount: 40, requestCount: 1000, keyCount: 20, valueCount: 1 << 40, latency: 200 * time.Microsecond,
		thinkTime: 10 * time.Millisecond, hostCount: 10, clockError: 50 * time.Millisecond, commands: registerCommands,
	}.simulate()
	inferenceCount := 0
	index := openIndexWithOptions(t, log, causal.Options{
		Periods: causal.PeriodOptions{
			Step: 2 * time.Second, Margin: 2 * time.Second, MinEventCount: 1, MinRunEventCount: 1,
		},
		OnStage: func(name string) {
			if name == "infer" {
				inferenceCount++
			}
		},
	})
	if index.CountPeriods() < 5 || inferenceCount != index.CountPeriods() {
		t.Errorf("%d periods took %d inferences, expected at least 5 with one each", index.CountPeriods(), inferenceCount)
	}
	ranks := map[[2]int]int{} // by process and request number
	for rank, request := range requests {
		_, port, _ := strings.Cut(request.client, ":")
		number, _ := strconv.Atoi(port)
		ranks[[2]int{number - 40000, request.ordinal}] = rank
	}
	edges, rejectedCount := listEdges(t, index), 0
	for _, edge := range edges {
		from, to := [2]int{edge.From.Process, int(edge.FromRequest.Number)},
			[2]int{edge.To.Process, int(edge.ToRequest.Number)}
		if edge.Confidence > infer.Guess && ranks[from] > ranks[to] {
			t.Errorf("edge %+v is reversed", edge)
		} else if edge.Confidence > infer.Guess && edge.IsRejected {
			rejectedCount++ // only the period after a boundary has found it
		} else if !edge.IsRejected && edge.GateAccess == 0 {
			t.Errorf("edge %+v has no gate", edge)
		}
	}
	if rejectedCount > len(edges)/1000 {
		t.Errorf("%d of %d edges are rejected although they are no guesses, expected at most 0.1%%", rejectedCount,
			len(edges))
	}
	// runPlan fails if the gates form a cycle.
	c, random := newChecker(t, log, index), rand.New(rand.NewPCG(1, 2))
	for _, selected := range [][]int{{0, 1, 2, 3}, random.Perm(len(c.events))} {
		gatePlan, err := plan.BuildPlan(t.Context(), index, selected, true)
		if err != nil {
			t.Fatal(err)
		}
		c.runPlan(random, gatePlan, selected)
	}
}

func TestBusyUndecodedPeerHasFewEdges(t *testing.T) {
	t.Parallel()
	load := workload{
		processCount: 50, requestCount: 330, keyCount: 100_000, valueCount: 1 << 40, latency: 200 * time.Microsecond,
		thinkTime: 5 * time.Millisecond, hostCount: 20, clockError: 300 * time.Microsecond, commands: registerCommands,
		isOpaque: true,
	}
	log, requests := load.simulate()
	index := openIndexWithOptions(t, log, causal.Options{})
	timingEdges := slices.DeleteFunc(listEdges(t, index),
		func(edge causal.Edge) bool { return edge.Rule != infer.RuleTiming })
	if len(timingEdges) > 2*len(requests) {
		t.Errorf("%d requests have %d timing edges, expected at most two each", len(requests), len(timingEdges))
	}
	score := scoreOpenIndex(t, log, listTruth(requests), index)
	score.requirePrecision(t)
	score.requireRecall(t, 99)
}
