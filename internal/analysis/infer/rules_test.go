package infer_test

import (
	"fmt"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

// Each test is a short history. Times are in nanoseconds on one host.

func TestRangeOrdersOnlyItsKeys(t *testing.T) {
	r := newRecording()
	r.add("inside", 0, 0, 10, newWrite("b", "1"))
	r.add("outside", 1, 0, 10, newWrite("d", "1"))
	r.add("scan", 2, 20, 30, newRange(protocol.KindRead, "a", "d"))
	r.add("clear", 3, 40, 50, newRange(protocol.KindDelete, "c", "e"))
	r.add("read", 4, 35, 45, newRead("d", absent))
	r.requireEdges(t, "inside -> scan write_read likely", "scan -> clear read_write likely", "outside -> clear write_write likely",
		"outside -> read write_read likely", "clear -> read write_read guess")
}

func TestPredicateExcludesRowsByItsConstraints(t *testing.T) {
	r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: true})
	r.add("low", 0, 0, 10, newWrite("port:id=1.vlan", "7"))
	r.add("high", 1, 0, 10, newWrite("port:id=9.vlan", "7"))
	r.add("other-column", 2, 0, 10, newWrite("port:id=2.name", "x"))
	r.add("count", 3, 20, 30, modifyOperation(newRead("port:.vlan", unknown), func(o *protocol.Operation) {
		o.Constraints = []protocol.Constraint{{Column: "id", Minimum: 0, Maximum: 5}}
	}))
	r.add("by-name", 4, 20, 30, newRead("port:name=x.vlan", "7"))
	r.requireEdges(t, "low -> count write_read likely", "low -> by-name write_read likely", "high -> by-name write_read likely")
}

// Each of many distinct ranges covers every key, so most are widened. None may be dropped.
func TestWideReadsAreNeitherDroppedNorQuadratic(t *testing.T) {
	const roundCount = 3000
	r := newRecording()
	for round := range int64(roundCount) {
		r.add("write", 0, 40*round, 40*round+10, newWrite(formatKey(int(round)), "1"))
		r.add("scan", 1, 40*round+20, 40*round+30, newRange(protocol.KindRead, "a", fmt.Sprint("z", round)))
	}
	edges, isLinked := r.inferEdges(), map[uint32]bool{}
	for _, edge := range edges {
		isLinked[edge.To.Request] = isLinked[edge.To.Request] || edge.To.Process == 1 && edge.From.Request == edge.To.Request
	}
	for number := range uint32(roundCount) {
		if !isLinked[number+1] {
			t.Fatalf("scan %d does not follow write %d", number+1, number+1)
		}
	}
	if len(edges) > 3*roundCount {
		t.Errorf("%d edges, expected at most %d", len(edges), 3*roundCount)
	}
}

func TestManyWritersAndReadersNeedFewEdges(t *testing.T) {
	const clientCount = 200
	r := newRecording()
	for client := range clientCount {
		r.add("write", client, 0, 10, newWrite(formatKey(client), "1"))
		r.add("scan", clientCount+client, int64(20+20*client), int64(30+20*client), newRead("", unknown))
	}
	edges, hasEdge := r.inferEdges(), map[uint32]bool{}
	for _, edge := range edges {
		hasEdge[edge.To.Process] = true
	}
	if len(hasEdge) != clientCount || len(edges) > 10*clientCount {
		t.Errorf("%d edges lead to %d scans, expected at most %d to %d", len(edges), len(hasEdge), 10*clientCount, clientCount)
	}
}

func TestOpaqueRequestConflictsWithEveryKey(t *testing.T) {
	r := newRecording()
	r.add("initial", 0, 0, 10, newRead("k", "old"))
	r.addRequest(&request{name: "script", process: 1, start: 20, end: 30, isOpaque: true})
	r.add("read", 0, 40, 60, newRead("k", "new"))
	r.add("write", 2, 50, 70, newWrite("k", "new"))
	r.requireEdges(t, "initial -> script timing likely", "script -> read timing likely", "script -> write timing likely", "initial -> write read_write likely",
		"write -> read write_read guess")
}

func TestSnapshotReadIsOrderedAtItsSnapshot(t *testing.T) {
	r := newRecording()
	r.add("before", 0, 0, 10, newWrite("k", "1"))
	snapshot := r.add("snapshot", 1, 20, 30)
	r.add("after", 0, 40, 50, newWrite("k", "2"))
	r.add("again", 0, 60, 70, newWrite("k", "1"))
	r.addRequest(&request{name: "read", process: 1, start: 80, end: 90, snapshot: snapshot, operations: []protocol.Operation{
		modifyOperation(newRead("k", "1"), func(o *protocol.Operation) { o.IsSnapshotRead = true }),
	}})
	r.requireEdges(t, "before -> snapshot write_read likely", "snapshot -> after read_write likely")
}

func TestRejectedWriteObservesItsCause(t *testing.T) {
	reject := func(operation protocol.Operation, rejection protocol.Rejection) protocol.Operation {
		return modifyOperation(operation, func(o *protocol.Operation) { o.Rejection = rejection })
	}
	t.Run("serialization failure", func(t *testing.T) {
		r := newRecording()
		snapshot := r.add("snapshot", 1, 0, 10)
		r.addRequest(&request{name: "update", process: 1, start: 20, end: 90, snapshot: snapshot, operations: []protocol.Operation{
			reject(newRead("k", unknown), protocol.RejectionSerialization),
		}})
		r.add("commit", 0, 80, 100, newWrite("k", "1"))
		r.requireEdges(t, "commit -> update write_read likely")
	})
	t.Run("failed comparison", func(t *testing.T) {
		r := newRecording()
		r.add("first", 0, 0, 10, newWrite("k", "1"))
		r.add("compare", 1, 20, 90, modifyOperation(reject(newRead("k", unknown), protocol.RejectionCondition), func(o *protocol.Operation) {
			o.Previous = protocol.NewValue([]byte("1"))
		}))
		r.add("second", 0, 80, 100, newWrite("k", "2"))
		r.requireEdges(t, "second -> compare write_read likely")
	})
	t.Run("duplicate key", func(t *testing.T) {
		r := newRecording()
		r.add("check", 1, 0, 10, newRead("k", absent))
		r.add("duplicate", 1, 20, 90, modifyOperation(reject(newRead("k", unknown), protocol.RejectionDuplicate), func(o *protocol.Operation) {
			o.Value = protocol.NewExistence(true)
		}))
		r.add("insert", 0, 80, 100, newWrite("k", "1"))
		r.requireEdges(t, "check -> insert read_write likely", "insert -> duplicate write_read likely")
	})
}

func TestLockWaitNamesItsHolder(t *testing.T) {
	for isExclusive, confidence := range map[bool]string{true: "likely", false: "guess"} {
		newLock := func(kind protocol.Kind) protocol.Operation {
			return modifyOperation(newOperation(kind, "lock:row", unknown), func(o *protocol.Operation) { o.IsUncertain = !isExclusive })
		}
		r := newRecording()
		r.add("lock", 0, 0, 10, newLock(protocol.KindLock))
		r.add("wait", 1, 20, 90, newLock(protocol.KindLock))
		r.add("commit", 0, 80, 100, newLock(protocol.KindUnlock))
		r.requireEdges(t, "commit -> wait release_acquire "+confidence)
	}
}

// The read overlaps the only recorded write of its value. Each case adds a reason for which that write need not be the source.
func TestProofIsWithdrawn(t *testing.T) {
	for _, test := range []struct {
		name       string
		addContext func(*recording)
		expected   infer.Confidence
	}{
		{"another initial value", func(r *recording) { r.add("", 2, 0, 10, newRead("k", "old")) }, infer.Proven},
		{"unknown initial value", func(*recording) {}, infer.Guess},
		{"equal initial value", func(r *recording) { r.add("", 2, 0, 10, newRead("k", "new")) }, infer.Guess},
		{"deleted later by an unknown writer", func(r *recording) { r.add("", 2, 200, 210, newRead("k", absent)) }, infer.Guess},
		{"unrecorded writer", func(r *recording) {
			r.add("", 2, 0, 10, newRead("k", "old"))
			r.add("", 2, 200, 210, newRead("k", "operator"))
		}, infer.Likely},
		{"unrecorded writer of the value", func(r *recording) {
			r.add("", 2, 0, 10, newRead("k", "old"))
			r.add("", 2, 20, 30, newRead("k", "new"))
		}, infer.Guess},
		{"wide write", func(r *recording) {
			r.add("", 2, 0, 10, newRead("k", "old"))
			r.add("", 2, 90, 200, modifyOperation(newWrite("", unknown), func(o *protocol.Operation) { o.IsUncertain = true }))
		}, infer.Guess},
		{"write of the value to another address", func(r *recording) {
			r.add("", 2, 0, 10, newRead("k", "old"))
			r.addRequest(&request{process: 2, address: 1, start: 20, end: 30, operations: []protocol.Operation{newWrite("k", "new")}})
		}, infer.Guess},
		{"write of the value to another server", func(r *recording) {
			r.context.Addresses[0].Server.ID, r.context.Addresses[1].Server.ID = "east", "west"
			r.add("", 2, 0, 10, newRead("k", "old"))
			r.addRequest(&request{process: 2, address: 1, start: 20, end: 30, operations: []protocol.Operation{newWrite("k", "new")}})
		}, infer.Proven},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRecording(infer.Address{Protocol: "store"}, infer.Address{Protocol: "store"})
			r.add("", 0, 100, 150, newWrite("k", "new"))
			r.add("", 1, 110, 160, newRead("k", "new"))
			test.addContext(r)
			var actual infer.Confidence
			for _, edge := range r.inferEdges() {
				if edge.From.Process == 0 && edge.To.Process == 1 {
					actual = edge.Confidence
				}
			}
			if actual != test.expected {
				t.Errorf("the edge is %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestStaleReadOfOneKeyWithdrawsTheGradesOfAll(t *testing.T) {
	r := newRecording()
	r.add("write", 0, 0, 10, newWrite("k", "1"))
	r.add("read", 1, 20, 30, newRead("k", "1"))
	r.requireEdges(t, "write -> read write_read proven")
	r.add("", 2, 0, 10, newWrite("cached", "1"))
	r.add("missed", 2, 20, 30, newWrite("cached", "2"))
	r.add("stale", 2, 40, 50, newRead("cached", "1"))
	if r.requireEdges(t, "write -> read write_read guess", "stale -> missed stale_read guess"); !r.context.Addresses[0].HasStaleReads {
		t.Error("HasStaleReads is false")
	}
}

func TestAddressesAreMergedByEvidence(t *testing.T) {
	for _, test := range []struct {
		name, lastValue string
		hosts           [2]string
		expected        []string
	}{
		{"one server", "new", [2]string{}, []string{"before -> write read_write likely", "write -> after write_read proven"}},
		{"two servers", "old", [2]string{}, nil},
		{"no evidence", unknown, [2]string{}, []string{"before -> write read_write guess", "write -> after write_read guess"}},
		{"loopback of two hosts", "new", [2]string{"east", "west"}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRecording(infer.Address{Protocol: "store", LocalHost: test.hosts[0]}, infer.Address{Protocol: "store", LocalHost: test.hosts[1]})
			r.add("before", 0, 0, 10, newRead("k", "old"))
			r.addRequest(&request{name: "write", process: 1, address: 1, start: 20, end: 30, operations: []protocol.Operation{newWrite("k", "new")}})
			r.add("after", 0, 40, 50, newRead("k", test.lastValue))
			r.requireEdges(t, test.expected...)
		})
	}
}

func TestDerivedState(t *testing.T) {
	for hasDerivedState, expected := range map[bool][]string{
		false: nil,
		true:  {"first -> update read_write likely", "update -> second write_read likely", "update -> view write_read likely"},
	} {
		r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: hasDerivedState})
		r.add("", 0, -20, -10, newWrite("audit:id=2.count", "0"))
		r.add("first", 0, 0, 10, newRead("audit:id=1.count", "1"))
		r.add("update", 1, 20, 30, newWrite("port:id=1.vlan", "7"))
		r.add("second", 0, 40, 50, newRead("audit:id=1.count", "2"))
		r.add("view", 2, 40, 50, newRead("port_view:id=1.vlan", "7"))
		r.requireEdges(t, expected...)
	}
}

func TestThreadsAreSeparateActors(t *testing.T) {
	r := newRecording()
	r.add("write", 0, 0, 10, newWrite("k", "1"))
	r.add("own-read", 0, 20, 30, newRead("k", "1"))
	r.addRequest(&request{name: "other-read", thread: 1, start: 40, end: 50, operations: []protocol.Operation{newRead("k", "1")}})
	r.requireEdges(t, "write -> other-read write_read proven")
}

// The times suggest that the second request came first. Only the other key shows that it did not.
func TestOneKeyOrdersTheOthersOfARequest(t *testing.T) {
	r := newRecording()
	r.add("initial", 2, -20, -10, newRead("b", absent))
	r.add("first", 0, 10, 100, newWrite("a", "1"), newWrite("b", "1"))
	r.add("second", 1, 0, 90, newWrite("a", "2"), newRead("b", "1"))
	r.requireEdges(t, "initial -> first read_write likely", "first -> second write_write guess", "first -> second write_read proven")
}

func TestRevisionsOrderRangesAndKeys(t *testing.T) {
	atRevision := func(operation protocol.Operation, revision int64) protocol.Operation {
		return modifyOperation(operation, func(o *protocol.Operation) { o.Revision, o.StoreRevision = revision, revision })
	}
	r := newRecording()
	r.add("late", 0, 0, 100, atRevision(newWrite("b", "1"), 6))
	r.add("scan", 1, 10, 100, atRevision(newRange(protocol.KindRead, "a", "z"), 5))
	r.add("early", 2, 20, 100, atRevision(newWrite("a", "1"), 5))
	r.requireEdges(t, "early -> scan revision proven", "scan -> late revision proven")
}

func TestSocketAndLoopbackPortAreOneServerUnlessValuesDiffer(t *testing.T) {
	for value, expected := range map[string][]string{"1": {"write -> read write_read guess", "write -> scan write_read guess"}, "2": nil} {
		r := newRecording(infer.Address{Protocol: "store", LocalHost: "a"}, infer.Address{Protocol: "store", LocalHost: "a", IsSocketPath: true})
		r.add("write", 0, 0, 10, newWrite("k", "1"))
		r.addRequest(&request{name: "read", process: 1, start: 20, end: 30, address: 1, operations: []protocol.Operation{newRead("k", value)}})
		r.addRequest(&request{name: "scan", process: 2, start: 20, end: 30, address: 1, operations: []protocol.Operation{newRead("", unknown)}})
		r.requireEdges(t, expected...)
	}
}
