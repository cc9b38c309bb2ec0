package infer_test

import (
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
)

// setOtherPlacement makes the isolation level of the last operation an assumption.
func (r *recording) setOtherPlacement(other *request) {
	r.context.GetPlacement = func(uint32, int64) infer.Placement { return other.first.GetPlacement() }
	r.operations[len(r.operations)-1].SetOtherPlacement(0)
}

func TestWriteAfterAPossibleSnapshotIsAGuess(t *testing.T) {
	for name, write := range map[string]protocol.Operation{"same value": newWrite("port:id=1.vlan", "5"), "predicate": newWrite("port:.vlan", "6")} {
		t.Run(name, func(t *testing.T) {
			r := newRecording()
			r.add("initial", 1, 0, 10, newWrite("port:id=1.vlan", "5"), newRead("other:.vlan", unknown))
			snapshot := r.add("snapshot", 0, 20, 30)
			write.IsUncertain = write.IsWide()
			r.add("write", 1, 40, 50, write)
			r.add("read", 0, 60, 70, newRead("port:id=1.vlan", "5"))
			r.setOtherPlacement(snapshot)
			expected := []string{"write -> read write_read guess"}
			if write.IsWide() {
				expected = append(expected, "initial -> read write_read guess")
			}
			r.requireEdges(t, expected...)
		})
	}
}

func TestWriteThatOverlapsAnAssumedSnapshotIsAGuess(t *testing.T) {
	r := newRecording()
	snapshot := r.add("snapshot", 0, 20, 30)
	r.add("write", 1, 25, 50, newWrite("port:id=1.vlan", "5"), newRead("other:.vlan", unknown))
	r.setOtherPlacement(r.addRequest(&request{name: "read", start: 60, end: 70, snapshot: snapshot, operations: []protocol.Operation{
		modifyOperation(newRead("port:id=1.vlan", "5"), func(o *protocol.Operation) { o.IsSnapshotRead = true }),
	}}))
	r.add("initial", 2, 0, 10, newRead("port:id=1.vlan", "4"))
	r.requireEdges(t, "initial -> write read_write likely", "write -> snapshot write_read guess")
}
