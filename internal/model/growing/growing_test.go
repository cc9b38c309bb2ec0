package growing_test

import (
	"errors"
	"slices"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/growing"
)

// createRunningLog has one script, with a gap event of that kind between its first two writes.
func createRunningLog(kind event.GapKind, writeCount int) *eventtest.Log {
	log := eventtest.NewLog()
	script := log.AddScript("poller", "10.0.0.1").WritePayload(1, "first").AddGap(kind, 1)
	for range writeCount - 1 {
		script.WritePayload(1, "later")
	}
	script.AddGap(event.GapStillRunning, event.UnknownCount)
	return log
}

func TestReturnedGapMustBeInTheNextRecording(t *testing.T) {
	for _, kind := range []event.GapKind{event.GapOverflow, event.GapUnsupportedCall, event.GapConcurrentThreads} {
		var log growing.Log
		err := log.Advance(createRunningLog(kind, 2))
		log.AddProcess(0)
		reader := log.GetReader(0)
		for reader.SetContext(t.Context()); err == nil; {
			_, err = reader.ReadBatch()
		}
		if !errors.Is(err, growing.ErrPaused) {
			t.Fatalf("%v: the reader ends with %v, expected ErrPaused", kind, err)
		}
		if err := log.Advance(createRunningLog(kind, 3)); err != nil {
			t.Errorf("%v: a recording with the same gap gives %v", kind, err)
		}
		if err := log.Advance(createRunningLog(event.GapDataLoss, 3)); !errors.Is(err, growing.ErrChanged) {
			t.Errorf("%v: a recording with another gap gives %v, expected ErrChanged", kind, err)
		}
	}
}

// reversedLog lists scripts without children in reverse order.
type reversedLog struct{ *eventtest.Log }

func (l reversedLog) ListProcesses() []event.Process {
	processes := l.Log.ListProcesses()
	slices.Reverse(processes)
	return processes
}

func TestAdvanceFindsReorderedAndMissingProcesses(t *testing.T) {
	var log growing.Log
	recorded := createRunningLog(event.GapOverflow, 1)
	recorded.AddScript("second", "10.0.0.1")
	if err := log.Advance(recorded); err != nil {
		t.Fatal(err)
	}
	log.AddProcess(1)
	log.AddProcess(0)
	if err := log.Advance(reversedLog{recorded}); err != nil || log.GetIndex(0) != 0 || log.GetIndex(1) != 1 {
		t.Errorf("the indexes are %d and %d with the error %v, expected 0 and 1", log.GetIndex(0), log.GetIndex(1), err)
	}
	if err := log.Advance(createRunningLog(event.GapOverflow, 1)); !errors.Is(err, growing.ErrDeclined) {
		t.Errorf("a recording without a process gives %v, expected ErrDeclined", err)
	}
}
