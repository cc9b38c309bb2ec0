package infer_test

import (
	"testing"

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
