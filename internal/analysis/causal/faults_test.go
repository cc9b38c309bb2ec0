package causal_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/ordercheck"
)

var (
	firstHistorySeed = flag.Uint64("history-seed", 1, "the seed of the first history with faults")
	historyCount     = flag.Uint64("histories", 60, "histories with faults for each service")
)

// regressionSeeds have each shown a reversed edge. A change of a service's templates changes its histories.
var regressionSeeds = map[string][]uint64{
	"redis-strings":     {1266, 2364, 2720, 4632, 6595, 7026, 8236, 8278, 8484, 8998, 1007479},
	"redis-collections": {905, 7651},
	"postgres":          {99, 218, 318, 351, 2288},
	"mariadb":           {117, 383, 416, 1654},
	"rest":              {2004, 9929},
	"etcd":              {470, 2273},
}

// convertHistory returns the log that recording the history would give, and its calls by access. By the seed, the scripts
// share a host or have clocks that are off within their error bounds, and time runs a thousand times slower or not.
func convertHistory(history *ordercheck.History) (*eventtest.Log, map[string]*ordercheck.Call) {
	const clockError = 200 * time.Microsecond
	log, accesses, random := eventtest.NewLog(), map[string]*ordercheck.Call{}, rand.New(rand.NewPCG(history.Seed, 1))
	hostCount, timeScale := 1+2*random.IntN(2), []int64{1, 1, 1, 1000}[random.IntN(4)]
	history.ScaleTimes(timeScale)
	history.HasSimulatedTimes = true
	peer := "10.0.0.100:7000"
	if history.Service == "router" {
		peer = "10.0.0.100:23"
	}
	for script, calls := range history.Scripts {
		host, skew := fmt.Sprint("10.0.0.", 1+script%hostCount), time.Duration(0)
		process, isConnected := log.AddScript(fmt.Sprint("script", script), host), false
		if hostCount > 1 {
			skew = time.Duration(random.Int64N(int64(2*clockError))) - clockError
			log.SetClockOffset(host, 0, clockError)
			history.MaxClockSkew = 2 * clockError
		}
		addAccess := func(simulated time.Duration, add func()) {
			firstIndex := len(process.Events)
			add()
			setEventTimes(process.Events[firstIndex:], time.Second+simulated+skew)
		}
		for index, call := range calls {
			if !isConnected {
				addAccess(call.Start, func() { process.ConnectSocket(storeSocket, fmt.Sprint(host, ":", 40000+1000*script+index), peer) })
			}
			isConnected = !call.IsClose
			if call.IsClose {
				addAccess(call.Start, func() { process.CloseDescriptor(storeSocket) })
			} else if len(call.Request) > 0 {
				addAccess(call.Start, func() { process.SendPayload(storeSocket, string(call.Request)) })
			}
			accesses[process.FormatLastAccess()] = call
			if call.IsAnswered() {
				addAccess(call.End, func() { process.ReceivePayload(storeSocket, string(call.Reply)) })
			}
		}
	}
	return log, accesses
}

func setEventTimes(events []event.Event, monotonic time.Duration) {
	for index := range events {
		events[index].Time = int64(monotonic)
	}
}

func scoreHistory(t *testing.T, score *ordercheck.FaultScore, history *ordercheck.History) {
	t.Helper()
	log, accesses := convertHistory(history)
	index, err := causal.Open(t.Context(), log, causal.Options{})
	if err != nil {
		t.Fatalf("seed %d: %v", history.Seed, err)
	}
	defer index.Close()
	var edges []ordercheck.FaultEdge
	for _, edge := range listEdges(t, index) {
		edges = append(edges, ordercheck.FaultEdge{
			From: edge.From.Format(log.ListProcesses()), To: edge.To.Format(log.ListProcesses()), Rule: edge.Rule.String(), Key: edge.Key,
			Confidence: edge.Confidence.String(), Evidence: edge.Evidence.String(), Assumptions: edge.Evidence.Assumptions.ListNames(),
		})
	}
	score.AddHistory(history, accesses, edges)
}

// This is testbed/cmd/orderfuzz without the recorder, which makes it fast and repeatable.
func TestFaultsReverseNoEdgeOutsideItsAssumptions(t *testing.T) {
	t.Parallel()
	for _, service := range ordercheck.ListFaultServices() {
		t.Run(service.Name, func(t *testing.T) {
			t.Parallel()
			if err := service.StartServer(t.Context()); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() {
				if err := service.StopServer(); err != nil {
					t.Error(err)
				}
			})
			var score ordercheck.FaultScore
			seeds := slices.Clone(regressionSeeds[service.Name])
			for index := range *historyCount {
				seeds = append(seeds, *firstHistorySeed+index)
			}
			for _, seed := range seeds {
				history, err := service.GenerateHistory(seed)
				if err != nil {
					t.Fatal(err)
				}
				scoreHistory(t, &score, history)
			}
			t.Log(&score)
			if score.FaultCount == 0 || score.ConfidentCount == 0 {
				t.Error("the histories have no faults or no edges, expected both")
			}
			for _, violation := range score.Violations {
				t.Error(violation)
			}
		})
	}
}
