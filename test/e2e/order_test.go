package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise/testbed/driver"
	"reprise/testbed/kvstore"
	"reprise/testbed/services"
	"reprise/testbed/stub"
)

// The producer computes before each message, and the consumer does not. An
// ungated replay would therefore run the consumer far ahead of the producer.
func TestOrderThroughUnreplayedScript(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Store)
	scripts := map[string]driver.Command{}
	for _, role := range []string{"producer", "relay", "consumer"} {
		scripts[role] = f.newScript(python, f.getTestdataPath("relay.py"), role)
	}
	results := f.recordScripts("relay", scripts)
	f.stopServers()
	if verdict := f.checkReplay("relay", results, "producer", "relay", "consumer"); verdict.directCount == 0 {
		t.Error("no edge connects the three scripts")
	}
	if verdict := f.checkReplay("relay", results, "producer", "consumer"); verdict.indirectCount == 0 {
		t.Error("no path of edges passes through the relay")
	}
}

// Four scripts race on two keys. The store's private log is the reference for the inferred edges.
func TestInferredEdgesAgreeWithTrueOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	orderLogPath := filepath.Join(t.TempDir(), "order.jsonl")
	store, err := kvstore.Start(stub.Config{OrderLogPath: orderLogPath, Seed: 1, MaxDelay: 2 * time.Millisecond})
	f.requireNoError(err)
	defer store.Close()
	scripts := map[string]driver.Command{}
	for index := range 4 {
		name := fmt.Sprint("racer", index)
		scripts[name] = f.newScript(python, f.getTestdataPath("racer.py"), store.GetAddress(), name)
	}
	results := f.recordScripts("race", scripts)
	f.requireNoError(store.Close())

	sequences := f.loadTrueOrder("race", orderLogPath)
	edgeCounts := map[string]int{}
	for _, edge := range queryRows[driver.Edge](f, "edges", "race") {
		if edge.Origin != "inferred" || edge.IsRejected {
			continue
		}
		edgeCounts[edge.Confidence]++
		from, to := sequences[edge.From], sequences[edge.To]
		if from == 0 || to == 0 || (from > to && edge.Confidence != "guess") {
			t.Errorf("edge %+v joins requests %d and %d of the true order", edge, from, to)
		}
	}
	t.Logf("inferred edges by confidence: %v", edgeCounts)
	if edgeCounts["proven"] == 0 {
		t.Error("no edge is proven, although every written value is unique")
	}
	f.checkReplay("race", results, slices.Collect(maps.Keys(results))...)
	f.checkReplay("race", results, "racer0", "racer3")
}

// loadTrueOrder maps each access that sent a request to its position in the order
// log. Each script has one connection, and names itself in its first request.
func (f fixture) loadTrueOrder(run, orderLogPath string) map[string]int {
	f.Helper()
	entries, err := stub.ReadOrderLog(orderLogPath)
	f.requireNoError(err)
	sends := map[string][]string{}
	for _, row := range f.findSends(run, "") {
		sends[row.Process] = append(sends[row.Process], row.GetAccessName())
	}
	sequences, scriptsByClient := map[string]int{}, map[string]string{}
	for _, entry := range entries {
		if entry.Request == 1 {
			scriptsByClient[entry.Client] = entry.Arguments[len(entry.Arguments)-1]
		}
		accesses := sends[scriptsByClient[entry.Client]]
		if entry.Request > len(accesses) {
			f.Fatalf("the store received %+v, but the recording has only %d sends of that script", entry, len(accesses))
		}
		sequences[accesses[entry.Request-1]] = entry.Sequence
	}
	return sequences
}
