package worker

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"reprise/internal/causal"
	"reprise/internal/event"
)

func TestPlacementKeepsGroupsAndChildrenTogether(t *testing.T) {
	// Scripts 0 to 5 wait for those of the same parity, and a little for the next one. 6 is a child of 1.
	processes := slices.Repeat([]event.Process{{Parent: event.NoParent, AccessCount: 100}}, 7)
	processes[6] = event.Process{Parent: 1}
	countEdgesTo := func(process int) map[int]int { return map[int]int{(process + 2) % 6: 50, (process + 1) % 6: 1} }
	selected := []int{0, 1, 2, 3, 4, 5, 6}
	if shares, expected := PlaceScripts(processes, selected, 2, countEdgesTo), [][]int{{0, 2, 4}, {1, 3, 5, 6}}; !reflect.DeepEqual(shares, expected) {
		t.Errorf("shares are %v, expected %v", shares, expected)
	}
	if shares := PlaceScripts(processes, selected, 10, countEdgesTo); len(shares) != 6 {
		t.Errorf("6 scripts on 10 workers have the shares %v", shares)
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

func TestSplitBatchCoversNoGateEarly(t *testing.T) {
	const gateCount, coveredCount = 2*maxBatchLength + 1, 7
	parts := splitBatch(gateBatch{Updates: []causal.GateUpdate{{Gates: make([]causal.Gate, gateCount), CoveredCount: coveredCount}}})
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
		coordinator := &Coordinator{options: Options{Shares: [][]int{{0}}}, ordinals: []int{0}, workers: []*remoteWorker{{}}, settle: func() {}}
		merger := reportMerger{streams: make([]mergedStream, 1), handle: coordinator.handleRecord}
		if err := merger.addContent(0, content); err == nil && int(merger.streams[0].mergedSize)+len(merger.streams[0].unread) != len(content) {
			t.Errorf("the merger lost bytes of %x", content)
		}
	})
}
