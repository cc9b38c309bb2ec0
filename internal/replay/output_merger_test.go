package replay

import (
	"errors"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/descriptor"
)

func TestHeldOutputKeepsTheOrderOfItsGates(t *testing.T) {
	var written []byte
	options := &Options{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		written = append(written, content...)
		return nil
	}}
	var scripts [3]*scriptOutput
	merger, child := &outputMerger{}, &process{}
	for index := range scripts {
		scripts[index] = &scriptOutput{options: options, clock: infer.NewLocalClock(), outputMerger: merger}
	}
	scripts[0].addProcess(child, 0)
	// The clock of script 2 is behind, and the child of script 0 writes last.
	for _, write := range []struct {
		script int
		time   int64
		text   string
	}{{0, 30, "c"}, {1, 10, "a"}, {1, 50, "d"}, {2, 45, "e"}, {0, 20, "b"}} {
		if err := errors.Join(scripts[write.script].addChunk(outputChunk{time: write.time, content: []byte(write.text)}), scripts[write.script].flush()); err != nil {
			t.Fatal(err)
		}
	}
	if err := scripts[0].removeProcess(child); err != nil || string(written) != "abcde" {
		t.Errorf("the output is %q with the error %v, expected abcde", written, err)
	}
}

// Scripts 0 and 2 each have a child whose earlier write arrives last.
func TestOvertakenOutputOfTwoScriptsKeepsItsOrder(t *testing.T) {
	var written []byte
	queue := OutputQueue{WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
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
	var queue OutputQueue
	queue.SetOrder(&Options{IsOrdered: isOrdered})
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
