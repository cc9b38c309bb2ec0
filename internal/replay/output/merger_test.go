package output

import (
	"errors"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

func TestHeldOutputKeepsTheOrderOfItsGates(t *testing.T) {
	var written []byte
	options := Options{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}}
	var scripts [3]*Script
	merger, child := &Merger{Options: options}, &Writer{}
	for index := range scripts {
		scripts[index] = merger.NewScript(0, infer.NewLocalClock())
	}
	scripts[0].AddWriter(child, 0, true)
	// The clock of script 2 is behind, and the child of script 0 writes last.
	for _, write := range []struct {
		script int
		time   int64
		text   string
	}{{0, 30, "c"}, {1, 10, "a"}, {1, 50, "d"}, {2, 45, "e"}, {0, 20, "b"}} {
		if err := errors.Join(scripts[write.script].AddChunk(Chunk{Time: write.time, Content: []byte(write.text)}), scripts[write.script].flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := scripts[0].RemoveWriter(child); err != nil || string(written) != "abcde" {
		t.Errorf("the output is %q with the error %v, expected abcde", written, err)
	}
}

// Scripts 0 and 2 each have a child whose earlier write arrives last.
func TestOvertakenOutputOfTwoScriptsKeepsItsOrder(t *testing.T) {
	var written []byte
	queue := Queue{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}}
	for _, write := range [][2]int64{{2, 50}, {0, 20}, {1, 30}, {2, 40}, {0, 10}} {
		queue.AddNotice(WriteNotice{Script: uint32(write[0]), Time: write[1], CommonTime: write[1]})
	}
	for _, output := range []string{"2d", "2e", "1c", "0a", "0b"} {
		if err := queue.AddOutput(int(output[0]-'0'), descriptor.Stdout, []byte(output[1:])); err != nil {
			t.Fatal(err)
		}
	}
	if string(written) != "abcde" {
		t.Errorf("the output is %q, expected abcde", written)
	}
}

// checkCauseIsFirst has a write of host 1 cause one of host 0, whose clock is behind. Another process there has written at unrelatedTime.
func checkCauseIsFirst(unrelatedTime int64, isOrdered func(before, after causal.AccessID) bool) error {
	var queue Queue
	queue.SetOrder(isOrdered)
	for _, write := range [][2]int64{{0, unrelatedTime}, {1, 10}, {0, 5}} {
		queue.AddNotice(WriteNotice{Script: uint32(write[0]), Access: uint32(write[1]), Host: uint16(write[0]), Time: write[1], CommonTime: write[1], ClockError: 20})
	}
	if queue.merger.selectEarliest().scriptIndex != 1 {
		return errors.New("the effect precedes its cause")
	}
	return nil
}

func TestDistantOvertakenWriteKeepsTheOrderOfArrival(t *testing.T) {
	if err := checkCauseIsFirst(500, nil); err != nil {
		t.Error(err)
	}
}

func TestOvertakenWriteWithinTheClockError(t *testing.T) {
	if err := checkCauseIsFirst(12, func(before, after causal.AccessID) bool { return before.Number == 10 && after.Number == 5 }); err != nil {
		t.Error(err)
	}
	if checkCauseIsFirst(12, func(before, after causal.AccessID) bool { return before.Number == 12 && after.Number == 10 }) == nil {
		t.Error("host 1 is first, although the later write of host 0 has caused its write")
	}
}

// Another script can see a write, as in a redirected output, before that has returned.
func TestOutputPrecedesWhatFollowsTheEntryOfItsWrite(t *testing.T) {
	var written []byte
	writeOutput := func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}
	local, queue := &Merger{Options: Options{WriteOutput: writeOutput}}, &Queue{WriteOutput: writeOutput}
	forwarding := Options{WriteOutput: queue.AddOutput, ForwardNotice: queue.AddNotice}
	forwarding.ForwardOpenWrite = func(notice OpenWriteNotice) { _ = queue.AddOpenWrite(notice) }
	for name, mergers := range map[string][2]*Merger{"one session": {local, local}, "two": {{Options: forwarding}, {Options: forwarding}}} {
		var scripts [2]*Script
		for index := range scripts {
			scripts[index] = mergers[index].NewScript(index, infer.NewLocalClock())
			scripts[index].BeginWrite(nil, causal.AccessID{Process: index, Number: 1})
		}
		written = nil
		err := errors.Join(scripts[1].AddChunk(Chunk{Process: 1, Access: 1, Content: []byte("b")}), scripts[1].flush(),
			scripts[0].AddChunk(Chunk{Access: 1, Content: []byte("a")}), scripts[0].flush())
		if err != nil || string(written) != "ab" {
			t.Errorf("%s: the output is %q with the error %v, expected ab", name, written, err)
		}
	}
}

// The Exit of the write of script 1 waits for script 0. Script 2 has seen that write, and needs only its Entry.
func TestPostponedWritePrecedesWhatFollowsItsEntry(t *testing.T) {
	var written []byte
	merger := &Merger{Options: Options{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}}}
	var scripts [3]*Script
	for index := range scripts {
		scripts[index] = merger.NewScript(index, infer.NewLocalClock())
	}
	finishWrite := func(index int) error {
		chunk := Chunk{Process: index, Access: 1, Time: int64(10 + index), Content: []byte{"abc"[index]}}
		return errors.Join(scripts[index].AddChunk(chunk), scripts[index].flush())
	}
	postponed := causal.AccessID{Process: 1, Number: 1}
	scripts[1].BeginWrite(nil, postponed)
	err := errors.Join(finishWrite(2), finishWrite(0))
	scripts[1].PostponeWrite(postponed)
	err = errors.Join(err, scripts[2].flush(), finishWrite(1))
	if err != nil || string(written) != "abc" {
		t.Errorf("the output is %q with the error %v, expected abc", written, err)
	}
}
