package infer_test

import (
	"fmt"
	"slices"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

// lateTime is after the requests of newWindowedRecording. Times below 1,000 are before them.
const lateTime = 1_000_000

// newWindowedRecording has enough unnamed requests for several windows. They write one row of each table.
func newWindowedRecording(tables ...string) *recording {
	r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: true})
	r.partSize = 100
	for round := range int64(1200) {
		table := tables[int(round)%len(tables)]
		r.add("", 9, 1000+100*round, 1010+100*round, newWrite(fmt.Sprint(table, ":id=", table, ".load"), fmt.Sprint(round)))
	}
	return r
}

// requireNamedEdges is requireEdges for the edges between named requests, apart from those of barriers.
func (r *recording) requireNamedEdges(t *testing.T, expected ...string) {
	t.Helper()
	var actual []string
	for _, edge := range r.inferEdges() {
		if from, to := r.getRequest(edge.From).name, r.getRequest(edge.To).name; from != "" && to != "" && edge.Rule != infer.RuleTiming {
			actual = append(actual, fmt.Sprintf("%s -> %s %s %s", from, to, edge.Rule, edge.Confidence))
		}
	}
	if slices.Sort(actual); r.partCount < 3 || !slices.Equal(slices.Compact(actual), slices.Sorted(slices.Values(expected))) {
		t.Errorf("%d parts have the edges %q, expected at least 3 parts and %q", r.partCount, actual, expected)
	}
}

func TestOperationsInDistantWindowsHaveDirectEdges(t *testing.T) {
	r := newWindowedRecording("port")
	r.add("replaced", 0, 0, 10, newWrite("port:id=1.vlan", "6"))
	r.add("write", 0, 20, 30, newWrite("port:id=1.vlan", "7"))
	r.add("other-column", 1, 40, 50, newWrite("port:id=1.name", "a"))
	r.add("early-read", 1, 60, 70, newRead("port:id=1.vlan", "7"))
	r.add("late-read", 2, lateTime, lateTime+10, newRead("port:id=1.vlan", "7"))
	r.add("late-write", 3, lateTime+20, lateTime+30, newWrite("port:id=1.vlan", "8"))
	r.requireNamedEdges(t, "write -> early-read write_read proven", "write -> late-read write_read likely", "write -> late-write write_write likely",
		"early-read -> late-write read_write likely", "late-read -> late-write read_write likely")
}

func TestAliasOfOneWindowHoldsInAll(t *testing.T) {
	r := newWindowedRecording("port", "uplink")
	r.add("", 0, 0, 10, newWrite("port:id=1.vlan", "7"))
	r.add("", 1, 20, 30, newRead("uplink:id=1.vlan", "7"))
	r.add("table", 0, lateTime, lateTime+10, newWrite("port:id=2.vlan", "8"))
	r.add("view", 1, lateTime+20, lateTime+30, newWrite("uplink:id=2.vlan", "9"))
	r.requireNamedEdges(t, "table -> view write_write likely")
}

// The first transaction shows that the default level is not the assumed one, which has no snapshot. The count of the second shows nothing.
func TestIsolationLevelOfOneWindowHoldsInAll(t *testing.T) {
	r := newWindowedRecording("audit")
	var snapshots []infer.Placement
	r.context.GetPlacement = func(_ uint32, index int64) infer.Placement { return snapshots[index] }
	addTransaction := func(start int64, prefix string, read protocol.Operation) {
		snapshots = append(snapshots, r.add(prefix+"snapshot", 0, start, start+10).first.GetPlacement())
		r.add(prefix+"write", 1, start+20, start+30, newWrite("port:id=1.vlan", prefix+"new"))
		r.add(prefix+"read", 0, start+40, start+50, read)
		r.operations[len(r.operations)-1].SetOtherPlacement(len(snapshots) - 1)
	}
	r.add("", 1, 0, 10, newWrite("port:id=1.vlan", "old"))
	addTransaction(20, "", newRead("port:id=1.vlan", "old"))
	addTransaction(lateTime, "late-", newRead("port:.vlan", unknown))
	r.requireNamedEdges(t, "snapshot -> write read_write likely", "late-snapshot -> late-write read_write likely")
}
