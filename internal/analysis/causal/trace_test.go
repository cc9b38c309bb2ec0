package causal_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/kvstore"
	"reprise/testbed/services"
	"reprise/testbed/stub"
)

var replayCaseCount = flag.Int("replays", 3, "number of seeded cases of TestTraceHonorsEdges")

type edgeLine struct {
	From, To, Origin, Rule, Confidence, Channel, Key, Gate string
	GatePhase                                              string `json:"gate_phase"`
	Rejected                                               bool
	Cycle                                                  []edgeLine
}

type traceLine struct {
	Process, Phase string
	Access         int
}

func readTrace(t *testing.T, path string) []traceLine {
	t.Helper()
	trace, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return testcluster.DecodeJSONLines[traceLine](t, string(trace))
}

func getProcessName(access string) string { return access[:strings.LastIndexByte(access, ':')] }

// TestTraceHonorsEdges replays real scripts with wrong edges added. It compares the output of
// `replay --trace` with that of `edges`, and uses nothing else of the product.
func TestTraceHonorsEdges(t *testing.T) {
	t.Parallel()
	server, err := kvstore.Start(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	cluster := testcluster.Start(t)
	log, _ := recordClients(t, cluster, "redis", server.GetAddress())
	processes, tracePath, rejectedCount, checkedCount := log.ListProcesses(), filepath.Join(t.TempDir(), "trace"), 0, 0
	for seed := range uint64(*replayCaseCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var config strings.Builder
		for range 10 {
			ends := random.Perm(len(processes))
			from, to := processes[ends[0]], processes[ends[1]]
			fmt.Fprintf(&config, "[[edge]]\nrun = %q\nfrom = \"%s:%d\"\nto = \"%s:%d\"\n",
				testRun, from.Name, 1+random.Uint64N(from.AccessCount), to.Name, 1+random.Uint64N(to.AccessCount))
		}
		if err := os.WriteFile(filepath.Join(cluster.Home, infer.ConfigFileName), []byte(config.String()), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments := []string{"replay", testRun, "--json", "--trace", tracePath}
		for _, index := range random.Perm(len(processes))[:len(processes)-int(seed)%(len(processes)-1)] {
			arguments = append(arguments, "-p", processes[index].Name)
		}
		cluster.RequireSuccess(arguments...)
		edges := testcluster.DecodeJSONLines[edgeLine](t, cluster.RequireSuccess("edges", testRun, "--json"))
		checkedCount += checkTrace(t, edges, readTrace(t, tracePath))
		for _, edge := range edges {
			if edge.Rejected {
				if rejectedCount++; len(edge.Cycle) < 2 || getProcessName(edge.Cycle[len(edge.Cycle)-1].To) != getProcessName(edge.From) {
					t.Errorf("seed %d: %+v has no closed cycle", seed, edge)
				}
			}
		}
	}
	if t.Logf("%d edges were checked and %d rejected", checkedCount, rejectedCount); checkedCount == 0 {
		t.Error("the scripts had no edges")
	}
}

// checkTrace follows every path of edges, also through scripts that were not replayed.
// It returns the number of edges that end in a replayed script.
func checkTrace(t *testing.T, edges []edgeLine, trace []traceLine) (checkedCount int) {
	t.Helper()
	positions, incoming := map[string]int{}, map[string][]edgeLine{}
	for position, line := range trace {
		positions[fmt.Sprintf("%s:%d %s", line.Process, line.Access, line.Phase)] = position + 1
	}
	edges = slices.DeleteFunc(slices.Clone(edges), func(edge edgeLine) bool { return edge.Gate == "" })
	for _, edge := range edges {
		incoming[edge.Gate+" "+edge.GatePhase] = append(incoming[edge.Gate+" "+edge.GatePhase], edge)
	}
	// findLatest returns the latest traced event at or before an event of a single-threaded script.
	latest := map[string]int{}
	var findLatest func(process string, number int, phase string) int
	findLatestEntry := func(access string) int {
		process, number := getProcessName(access), 0
		_, _ = fmt.Sscan(access[len(process)+1:], &number)
		return findLatest(process, number, "entry")
	}
	findLatest = func(process string, number int, phase string) int {
		name := fmt.Sprintf("%s:%d %s", process, number, phase)
		if known := max(positions[name], latest[name]); known != 0 || number == 0 {
			return known
		}
		found := 1 // the first position, which nothing can precede
		if phase == "entry" {
			found = max(found, findLatest(process, number-1, "exit"))
		} else {
			found = max(found, findLatest(process, number, "entry"))
		}
		for _, edge := range incoming[name] {
			found = max(found, findLatestEntry(edge.From))
		}
		latest[name] = found
		return found
	}
	for _, edge := range edges {
		if position := positions[edge.Gate+" "+edge.GatePhase]; position != 0 {
			if checkedCount++; findLatestEntry(edge.From) > position {
				t.Fatalf("the trace violates %+v", edge)
			}
		}
	}
	return checkedCount
}

// An inferred edge names two sends. The Entry of the first must precede the Exit of the second,
// unless that closes a cycle, as when each script sends a blocking pop before it pushes to the next.
func TestTraceOrdersSendsUnlessCyclic(t *testing.T) {
	t.Parallel()
	for workload, hasCycles := range map[string]bool{"redis": false, "pipeline": false, "ring": true} {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			address := startService(t, services.Redis).GetVariable("REDIS")
			cluster, tracePath := testcluster.Start(t), filepath.Join(t.TempDir(), "trace")
			recordClients(t, cluster, workload, address)
			cluster.RequireSuccess("replay", testRun, "--trace", tracePath)
			edges := testcluster.DecodeJSONLines[edgeLine](t, cluster.RequireSuccess("edges", testRun, "--json"))
			edges = slices.DeleteFunc(edges, func(edge edgeLine) bool { return edge.Rejected })
			positions, successors, previous := map[string]int{}, map[string][]string{}, map[string]string{}
			for position, line := range readTrace(t, tracePath) {
				name := fmt.Sprintf("%s:%d %s", line.Process, line.Access, line.Phase)
				positions[name], successors[previous[line.Process]] = position+1, append(successors[previous[line.Process]], name)
				previous[line.Process] = name
			}
			for _, edge := range edges {
				successors[edge.From+" entry"] = append(successors[edge.From+" entry"], edge.To+" exit")
			}
			cyclicCount := 0
			for _, edge := range edges {
				if from, to := edge.From+" entry", edge.To+" exit"; positions[from] == 0 || positions[from] > positions[to] {
					if cyclicCount++; !hasPath(successors, to, from) {
						t.Fatalf("%s follows %s in the trace, although %+v closes no cycle", from, to, edge)
					}
				}
			}
			if t.Logf("%d edges, of which %d close a cycle and hold the reply", len(edges), cyclicCount); len(edges) == 0 || hasCycles != (cyclicCount > 0) {
				t.Errorf("expected edges, and cycles to be %t", hasCycles)
			}
		})
	}
}

// hasPath searches breadth first, because the cycles are short.
func hasPath(successors map[string][]string, from, to string) bool {
	isVisited := map[string]bool{}
	for queue := []string{from}; len(queue) > 0 && !isVisited[to]; queue = queue[1:] {
		for _, next := range successors[queue[0]] {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return isVisited[to]
}
