package worker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"reprise/internal/analysis/plan"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// A process may stop at a gap between two exported values. The lower one must be sent although
// it was added later, or the replay would wait for a gate that the snapshots show as open.
func TestExportIsNotHeldBehindAnEarlierHigherOne(t *testing.T) {
	peers, list := []*peer{newPeer(nil, ""), newPeer(nil, "")}, exportList{process: 3}
	list.addExports([]export{{Access: 9, Peer: 0}}, peers)
	list.addExports([]export{{Access: 12, Peer: 1}, {Access: 5, Peer: 1}}, peers)
	if list.advanceCounter(7, peers); len(peers[0].unsent) != 0 || peers[1].unsent[3] != 7 {
		t.Errorf("the unsent counters are %v and %v, expected none and 7 for process 3", peers[0].unsent, peers[1].unsent)
	}
}

// The script of the first worker ends with that access, so no process there is held.
func TestUntilStopsTheOtherWorkers(t *testing.T) {
	isSettled := false
	coordinator := &attempt{ordinals: []int{0, 1}, workers: []*assignedWorker{{share: []int{0}}, {share: []int{1}}}, settle: func() { isSettled = true }}
	for ordinal, state := range []replay.State{replay.StateEnded, replay.StateRunning} {
		content, err := encodeValue(&snapshot{Statuses: []replay.ProcessStatus{{Process: ordinal, State: state}}, IsUntilReached: ordinal == 0})
		if err = errors.Join(err, coordinator.handleSnapshot(ordinal, content)); err != nil || !isSettled {
			t.Fatalf("after the snapshot of worker %d isSettled is %v; error: %v", ordinal, isSettled, err)
		}
	}
	if result, err := coordinator.buildResult(make([]event.Process, 2)); err != nil || result.Status != replay.StatusStopped {
		t.Errorf("the result is %+v, expected a stop; error: %v", result, err)
	}
}

func TestMergerHoldsRecordsUntilTheirCause(t *testing.T) {
	sender, receiver := newReportWriter(), newReportWriter()
	sender.addRecord(record{kind: recordStdout, content: []byte("cause ")})
	size, _ := sender.getSizes()
	receiver.addRecord(record{kind: recordReceipt, subject: 0, value: size})
	receiver.addRecord(record{kind: recordStdout, content: []byte("effect")})

	var output []byte
	merger := reportMerger{streams: make([]mergedStream, 2), handle: func(_ int, merged *record) error {
		output = append(output, merged.content...)
		return nil
	}}
	for ordinal, writer := range slices.Backward([]*reportWriter{sender, receiver}) {
		content, _ := writer.takeContent()
		for part := range slices.Chunk(content, 5) {
			if err := merger.addContent(ordinal, part); err != nil {
				t.Fatal(err)
			}
		}
	}
	if string(output) != "cause effect" {
		t.Errorf("the merged output is %q", output)
	}
}

func TestGatesWaitWhileTheSessionTakesNone(t *testing.T) {
	body, err := encodeValue(&gateBatch{})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		receiver := newJob(t.Context(), jobID{}, jobSpec{}, pki.Principal{}, nil)
		var answeredCount atomic.Int32
		for range queuedBatchCount + 1 {
			go func() {
				if receiver.receiveGates(body) == nil {
					answeredCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		runningCount := answeredCount.Load()
		receiver.stop(errFinished)
		if synctest.Wait(); runningCount != queuedBatchCount || answeredCount.Load() != queuedBatchCount+1 {
			t.Errorf("answered %d batches, and %d after the end; expected %d and one more", runningCount, answeredCount.Load(), queuedBatchCount)
		}
	})
}

func TestSplitBatchCoversNoGateEarly(t *testing.T) {
	const gateCount, coveredCount = 2*maxBatchLength + 1, 7
	parts := splitBatch(gateBatch{Updates: []plan.GateUpdate{{Gates: make([]plan.Gate, gateCount), CoveredCount: coveredCount}}})
	remainingCount := gateCount
	for _, part := range parts {
		for _, update := range part.Updates {
			if remainingCount -= len(update.Gates); (update.CoveredCount == coveredCount) != (remainingCount == 0) {
				t.Errorf("CoveredCount is %d with %d gates to come", update.CoveredCount, remainingCount)
			}
		}
	}
	if len(parts) != 3 || remainingCount != 0 {
		t.Errorf("%d parts lack %d gates, expected 3 and 0", len(parts), remainingCount)
	}
}

func FuzzDecodeCounters(f *testing.F) {
	f.Add((&counterMessage{1, 2, []counterValue{{3, 4}}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := decodeCounters(encoded); err == nil && !bytes.Equal(message.encode(), encoded) {
			t.Errorf("%x decodes to %+v", encoded, message)
		}
	})
}

func FuzzMergeReports(f *testing.F) {
	f.Add(append(binary.LittleEndian.AppendUint64([]byte{byte(recordSnapshot), 0, 0, 0, 0}, 2), "ab"...))
	f.Fuzz(func(t *testing.T, content []byte) {
		coordinator := &attempt{ordinals: []int{0}, workers: []*assignedWorker{{share: []int{0}}}, settle: func() {}}
		if len(content)%2 == 1 {
			coordinator.options.Replay.WriteOutput = func(int, descriptor.Stream, []byte) error { return nil }
			coordinator.committer = newEpochCommitter(&coordinator.options.Replay, []event.Process{{Parent: event.NoParent}})
		}
		merger := reportMerger{streams: make([]mergedStream, 1), handle: coordinator.handleRecord}
		if err := merger.addContent(0, content); err == nil && int(merger.streams[0].mergedSize)+len(merger.streams[0].unread) != len(content) {
			t.Errorf("the merger lost bytes of %x", content)
		}
	})
}
