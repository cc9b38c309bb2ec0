package e2e

import (
	"testing"

	"reprise/testbed/ordercheck"
)

// Tests the order check, not the inference: its truth must explain the scripts' replies, and it must
// reject reversed edges. A few of those have no known truth, or lie in a pipeline that runs both ways.
func TestOrderCheckRejectsReversedEdges(t *testing.T) {
	t.Parallel()
	workloads, err := ordercheck.SelectWorkloads("redis-pipelines,postgres-repeatable-read")
	f := newFixture(t)
	f.requireNoError(err)
	for _, workload := range workloads {
		f.runSubtest(workload.Name, func(f fixture) {
			directory := f.TempDir()
			plan := ordercheck.Plan{Workload: workload, Load: "idle", Seed: 1, ScriptCount: 3, OperationCount: 150, KeyCount: 10}
			f.requireNoError(ordercheck.Record(f.newContext(), f.client.Binary, plan, directory))
			scorer := ordercheck.Scorer{Binary: f.client.Binary, IsReversed: true}
			f.requireNoError(scorer.ScoreDirectory(f.newContext(), directory))
			score := scorer.Scores[0]
			proven, likely := score.Edges[0], score.Edges[1]
			knownCount, wrongCount := proven.Total-proven.Unknown+likely.Total-likely.Unknown, proven.Wrong+likely.Wrong
			if score.CheckCount == 0 || wrongCount <= knownCount/2 {
				f.Errorf("%d values were verified and %d of %d reversed edges are wrong, expected some and most", score.CheckCount, wrongCount, knownCount)
			}
		})
	}
}

func TestDroppedAndLateRequestsReverseNoEdge(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, service := range ordercheck.ListFaultServices() {
		f.runSubtest(service.Name, func(f fixture) {
			f.requireNoError(service.StartServer(f.newContext()))
			defer func() { f.requireNoError(service.StopServer()) }()
			var score ordercheck.FaultScore
			const minEdgeCount, maxHistoryCount = 10, 30 // a history may have no conflicts
			for seed := uint64(0); seed < maxHistoryCount && (score.FaultCount == 0 || score.ConfidentCount < minEdgeCount); seed++ {
				history, err := service.GenerateHistory(seed)
				f.requireNoError(err)
				f.requireNoError(score.RecordHistory(f.newContext(), f.client, history))
			}
			if score.FaultCount == 0 || score.ConfidentCount < minEdgeCount || len(score.Violations) > 0 {
				f.Errorf("%s; expected faults, edges and none reversed:\n%s", &score, score.Violations)
			}
		})
	}
}
