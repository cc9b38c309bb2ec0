package infer_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

func newAppend(value string, length int64) protocol.Operation {
	return modifyOperation(newOperation(protocol.KindAppend, "k", value), func(o *protocol.Operation) { o.Length = length })
}

func TestLengthOfInitialValueProvesNothing(t *testing.T) {
	r := newRecording()
	r.add("read", 0, 0, 100, newRead("k", "abc"))
	r.add("append", 1, 50, 60, newAppend("xyz", 3))
	r.add("later", 2, 70, 80, newRead("k", "xyz"))
	r.requireEdges(t, "append -> read chain guess", "append -> later chain proven")
}

func TestDiscontinuousLengthsProveNothing(t *testing.T) {
	r := newRecording()
	r.add("before-delete", 0, 0, 60, newAppend("x", 3))
	r.add("after-delete", 1, 50, 100, newAppend("y", 1))
	r.requireEdges(t, "before-delete -> after-delete chain guess")
}

func TestRepeatedResponseMayBeCached(t *testing.T) {
	for body, confidence := range map[string]string{`{"count":0}`: "guess", `{"count":1}`: "likely"} {
		r := newRecording(infer.Address{Protocol: "http", HasDerivedState: true})
		subtree := protocol.Operation{Kind: protocol.KindRead, Extent: protocol.ExtentSubtree, Key: []byte("/ports")}
		r.add("first", 0, 0, 10, newRead("/ports?vlan", `{"count":0}`), subtree)
		r.add("put", 1, 20, 30, newWrite("/ports/1", "7"))
		r.add("second", 2, 40, 50, newRead("/ports?vlan", body), subtree)
		r.requireEdges(t, "first -> put read_write likely", "put -> second write_read "+confidence)
	}
}

// An unrecorded writer may have set a value of that length, and restored the shorter one before the append.
func TestLengthDoesNotOrderOverlappingRead(t *testing.T) {
	r := newRecording()
	r.add("shorter", 0, 0, 10, newRead("k", "ab"))
	r.add("append", 1, 20, 100, newAppend("cd", 4))
	r.add("read", 0, 30, 40, newRead("k", "abXY"))
	r.requireEdges(t, "shorter -> append read_write likely", "append -> read chain guess")
}

func TestUnrecordedWriterOfOneKeyLowersTheOverlapsOfAll(t *testing.T) {
	for _, test := range []struct {
		otherValue string
		expected   []string
	}{
		{"1", []string{"up -> unique write_read proven", "down -> repeated write_read likely"}},
		{"operator", []string{"up -> unique write_read likely", "down -> repeated write_read guess"}},
	} {
		r := newRecording()
		r.add("initial", 0, 0, 10, newRead("k", "down"))
		r.add("up", 1, 20, 50, newWrite("k", "up"))
		r.add("unique", 0, 30, 40, newRead("k", "up"))
		r.add("later", 2, 52, 58, newRead("k", "up"))
		r.add("down", 1, 60, 90, newWrite("k", "down"))
		r.add("repeated", 0, 70, 80, newRead("k", "down"))
		r.add("", 3, 0, 10, newRead("other", "1"))
		r.add("", 3, 20, 30, newRead("other", test.otherValue))
		r.add("", 3, 40, 50, newWrite("other", "2"))
		r.requireEdges(t, append(test.expected, "initial -> up read_write likely", "up -> later write_read proven", "unique -> down read_write likely", "later -> down read_write likely")...)
	}
}

// A client that is not recorded may have filled a cache that sends no caching header.
func TestFirstResponseMayBeCached(t *testing.T) {
	subtree := protocol.Operation{Kind: protocol.KindRead, Extent: protocol.ExtentSubtree, Key: []byte("/ports")}
	for _, test := range []struct {
		name, written string
		reads         []protocol.Operation
		expected      string
	}{
		{"listing", "7", []protocol.Operation{newRead("/ports?vlan", `{"count":0}`), subtree}, "guess"},
		{"listing without a body", "7", []protocol.Operation{subtree}, "guess"},
		{"write of unknown content", unknown, []protocol.Operation{newRead("/ports/1", "7")}, "guess"},
		{"written value", "7", []protocol.Operation{newRead("/ports/1", "7")}, "likely"},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRecording(infer.Address{Protocol: "http", HasDerivedState: true})
			r.add("put", 0, 20, 30, newWrite("/ports/1", test.written))
			r.add("get", 1, 40, 50, test.reads...)
			r.requireEdges(t, "put -> get write_read "+test.expected)
		})
	}
}

// The write repeats the ID, which the cached document therefore has too.
func TestRepeatedMemberDoesNotShowTheWrite(t *testing.T) {
	for _, test := range []struct {
		name     string
		reads    []protocol.Operation
		expected string
	}{
		{"current", []protocol.Operation{newRead("/ports/1", "{7}"), newRead("/ports/1.id", "1"), newRead("/ports/1.vlan", "7")}, "likely"},
		{"cached", []protocol.Operation{newRead("/ports/1", "{10}"), newRead("/ports/1.id", "1"), newRead("/ports/1.vlan", "10")}, "guess"},
		{"listing", []protocol.Operation{newRead("/ports", "[{}]"), newRead("/ports/1.id", "1")}, "guess"},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRecording(infer.Address{Protocol: "http", HasDerivedState: true})
			r.add("put", 0, 20, 30, newWrite("/ports/1.id", "1"), newWrite("/ports/1.vlan", "7"))
			r.add("get", 1, 40, 50, test.reads...)
			r.requireEdges(t, "put -> get write_read "+test.expected)
		})
	}
}

func TestCachedResponseNamesItsOriginalAndTheMissedWrite(t *testing.T) {
	r := newRecording(infer.Address{Protocol: "http", HasDerivedState: true})
	r.add("fill", 0, 0, 10, newRead("/ports/1", "old"))
	r.add("put", 1, 20, 30, newWrite("/ports/1", "new"))
	r.add("hit", 2, 40, 50, newRead("/ports/1", "old"))
	r.add("refill", 2, 100, 110, newRead("/ports/1", "new"))
	r.add("second-hit", 0, 120, 130, newRead("/ports/1", "new"))
	r.add("expired", 3, 220, 230, newRead("/ports/1", "new"))
	r.requireEdges(t, "fill -> put read_write likely", "fill -> hit cached_copy guess", "hit -> put stale_read guess", "refill -> second-hit cached_copy guess",
		"put -> refill write_read proven", "put -> second-hit write_read proven", "put -> expired write_read proven")
}

// A cycle may reject any guess, so no order that the times or values show may depend on one.
func TestTimeOrderDoesNotDependOnGuess(t *testing.T) {
	t.Run("read", func(t *testing.T) {
		r := newRecording()
		r.add("read", 0, 0, 10, newRead("k", unknown))
		r.add("overlapping", 1, 5, 30, newWrite("k", "1"))
		r.add("later", 2, 40, 50, newWrite("k", "2"))
		r.requireEdges(t, "read -> overlapping read_write guess", "overlapping -> later write_write likely", "read -> later read_write likely")
	})
	t.Run("read of a replaced value", func(t *testing.T) {
		r := newRecording()
		r.add("source", 0, 0, 10, newWrite("k", "0"))
		r.add("overlapping", 1, 8, 30, newWrite("k", "1"))
		r.add("read", 2, 12, 60, newRead("k", "0"))
		r.add("later", 3, 40, 50, newWrite("k", "2"))
		r.requireEdges(t, "source -> read write_read proven", "source -> overlapping write_write guess", "read -> overlapping read_write guess",
			"overlapping -> later write_write likely", "source -> later write_write likely", "read -> later read_write likely")
	})
	t.Run("write", func(t *testing.T) {
		r := newRecording()
		r.add("write", 0, 0, 10, newWrite("k", "0"))
		r.add("overlapping", 1, 5, 30, newWrite("k", "1"))
		r.add("later", 2, 40, 50, newWrite("k", "2"))
		r.requireEdges(t, "write -> overlapping write_write guess", "overlapping -> later write_write likely", "write -> later write_write likely")
	})
}

// Both statements wait for a lock, and so take effect at their replies. Only a write by another column explains what the first read.
func TestValueOfAnotherColumnDoesNotDelayItsRead(t *testing.T) {
	r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: true})
	r.add("", 0, 0, 5, newWrite("port:id=1.vlan", "7"))
	r.add("", 3, 3, 8, newWrite("port:id=1.vlan", "6"))
	r.add("", 0, 10, 15, newWrite("port:name=a.vlan", "7"))
	r.add("first", 1, 20, 30, newOperation(protocol.KindLock, "lock:a", unknown), newRead("port:id=1.vlan", "7"), newWrite("job:id=1.state", "a"))
	r.add("second", 2, 25, 100, newOperation(protocol.KindLock, "lock:b", unknown), newWrite("job:id=1.state", "b"))
	if !slices.ContainsFunc(r.inferEdges(), func(edge infer.Edge) bool {
		return r.getRequest(edge.From).name == "first" && r.getRequest(edge.To).name == "second"
	}) {
		t.Error("first does not precede second")
	}
}

// PostgreSQL keeps the lock of a row for which an UPDATE waited, even if the row no longer matches. No traffic shows that holder.
func TestRefusedLockMayHaveAnUnseenHolder(t *testing.T) {
	r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: true})
	r.add("", 0, 0, 10, newOperation(protocol.KindLock, "lock:row", unknown))
	r.add("commit", 0, 20, 30, newOperation(protocol.KindUnlock, "lock:row", unknown))
	r.add("victim", 1, 40, 90, modifyOperation(newRead("lock:row", unknown), func(o *protocol.Operation) {
		o.Value, o.Rejection = protocol.NewExistence(true), protocol.RejectionDeadlock
	}))
	r.add("later", 2, 85, 100, newOperation(protocol.KindLock, "lock:row", unknown))
	r.requireEdges(t, "commit -> later release_acquire likely", "later -> victim write_read guess")
}

// A statement that fails releases the locks of its transaction, long before its reply may be received. It acquires none.
func TestReleaseDoesNotFollowAnotherReleaseByExclusion(t *testing.T) {
	r := newRecording(infer.Address{Protocol: "sql", HasDerivedState: true})
	r.add("failure", 0, 20, 200, newOperation(protocol.KindLock, "lock:other", unknown), newOperation(protocol.KindUnlock, "lock:row", unknown))
	r.operations[len(r.operations)-1].SetContent(xxhash.Sum64String("lock"), &protocol.Request{Outcome: protocol.OutcomeFailed, IsBlocking: true}, new(newOperation(protocol.KindUnlock, "lock:row", unknown)))
	r.add("lock", 1, 30, 40, newOperation(protocol.KindLock, "lock:row", unknown))
	r.add("commit", 1, 50, 60, newOperation(protocol.KindUnlock, "lock:row", unknown))
	r.requireEdges(t, "commit -> failure write_write guess")
}

func TestReleasesAreOrderedOnlyByGuess(t *testing.T) {
	r := newRecording()
	r.add("commit", 0, 0, 10, newOperation(protocol.KindUnlock, "lock:", unknown))
	r.add("abort", 1, 20, 30, newOperation(protocol.KindUnlock, "lock:", unknown))
	r.requireEdges(t, "commit -> abort write_write guess")
}

// The second REPLACE may have removed row 1 through a unique column, so its absence does not show that the DELETE came last.
func TestCascadeMayExplainAbsentRow(t *testing.T) {
	for hasCascade, expected := range map[bool]infer.Confidence{false: infer.Likely, true: infer.Guess} {
		r := newRecording(infer.Address{Protocol: "mysql", HasDerivedState: true})
		first := r.add("first", 0, 0, 50, newWrite("t:id=1", "a"))
		deletion := r.add("delete", 1, 10, 20, newOperation(protocol.KindDelete, "t:id=1", absent))
		second := []protocol.Operation{newWrite("t:id=2", "b")}
		if hasCascade {
			second = append(second, protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true, IsIndirect: true})
		}
		r.add("second", 0, 60, 65, second...)
		r.add("read", 0, 70, 75, newRead("t:id=1", absent))
		var actual infer.Confidence
		for _, edge := range r.inferEdges() {
			if r.getRequest(edge.From) == first && r.getRequest(edge.To) == deletion {
				actual = max(actual, edge.Confidence)
			}
		}
		if actual != expected {
			t.Errorf("hasCascade is %v, and the edge from the first write to the delete is %q, expected %s", hasCascade, actual, expected)
		}
	}
}

// The slow request overlaps more writes than the search for a source examines.
func TestUnrecordedIncrementBesideASlowRequestKeepsTheOrder(t *testing.T) {
	const lastValue, unrecordedValue = 300, 290
	r := newRecording(infer.Address{Protocol: "redis"})
	for value := 1; value <= lastValue; value++ {
		start, end := 100*int64(value), 100*int64(value)+50
		switch value {
		case 1:
			end = 100 * (lastValue + 1)
		case unrecordedValue:
			continue
		case unrecordedValue + 1: // it is answered after the next request
			end += 120
		}
		increment := newOperation(protocol.KindCounter, "k", strconv.Itoa(value))
		increment.Previous, increment.Delta = protocol.NewValue([]byte(strconv.Itoa(value-1))), 1
		r.add(strconv.Itoa(value), value, start, end, increment)
	}
	hasEdgeAcross := false
	for _, edge := range r.inferEdges() {
		from, to := edge.From.Process, edge.To.Process
		if hasEdgeAcross = hasEdgeAcross || from == unrecordedValue-1 && to == unrecordedValue+1; from > to {
			t.Errorf("the increment to %d precedes that to %d", from, to)
		}
	}
	if !hasEdgeAcross {
		t.Errorf("no edge leads from the increment to %d to that to %d", unrecordedValue-1, unrecordedValue+1)
	}
}
