package replay

import (
	"errors"
	"math"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// hostLog has scripts without events. Each clock has the offset 0 and an error of 100 ns.
type hostLog struct {
	event.Log
	processes []event.Process
}

func (l *hostLog) ListProcesses() []event.Process { return l.processes }

func (*hostLog) ListClockSamples(string) []event.ClockSample {
	return []event.ClockSample{{Reference: "store", ErrorBound: 100}}
}

// newTestSorter has one script for each of bootIDs.
func newTestSorter(written *[]byte, bootIDs ...string) *outputSorter {
	log := &hostLog{}
	options := &Options{Log: log, KeepsTimeOrder: true, TerminatesLines: true, WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
		*written = append(*written, content...)
		return nil
	}}
	for index, bootID := range bootIDs {
		log.processes, options.Selected = append(log.processes, event.Process{Parent: event.NoParent, Script: &event.Script{BootID: bootID}}), append(options.Selected, index)
	}
	return newOutputSorter(options)
}

func (s *outputSorter) addText(script int, time int64, text string) error {
	s.addChunk(script, &outputChunk{time: time, content: []byte(text), process: script, access: 1})
	return s.writeSorted()
}

func TestSorterHoldsOutputOnlyUntilOtherScriptsPassItsTime(t *testing.T) {
	for _, bufferLimit := range []int{maxBufferedSize, 1, 0} {
		var written []byte
		sorter := newTestSorter(&written, "first", "first", "second")
		sorter.bufferLimit = bufferLimit
		err := errors.Join(sorter.addText(0, 2001, "c"), sorter.addText(0, 4000, "e"), sorter.addText(1, 2000, "b"), sorter.addText(2, 1000, "a"))
		sorter.setOutputTime(1, 3000)
		sorter.setOutputTime(2, math.MaxInt64)
		if err = errors.Join(err, sorter.writeSorted()); err != nil || string(written) != "abc" {
			t.Errorf("with bufferLimit %d the early output is %q with the error %v, expected abc", bufferLimit, written, err)
		}
		if err = errors.Join(sorter.addText(1, 3000, "d"), sorter.writeRemaining()); err != nil || string(written) != "abcde" {
			t.Errorf("with bufferLimit %d the output is %q with the error %v, expected abcde", bufferLimit, written, err)
		}
	}
}

// Script 2 follows script 1 by an edge, although its clock is behind. Only the times put script 0 first.
func TestSorterKeepsEdgesWithinTheClockError(t *testing.T) {
	var written []byte
	sorter := newTestSorter(&written, "first", "first", "second")
	sorter.options.IsOrdered = func(before, after causal.AccessID) bool { return before.Process == 1 && after.Process == 2 }
	err := errors.Join(sorter.addText(1, 1020, "b"), sorter.addText(2, 1000, "c"), sorter.addText(0, 1010, "a"), sorter.writeRemaining())
	if err != nil || string(written) != "abc" {
		t.Errorf("the output is %q with the error %v, expected abc", written, err)
	}
}

// Edges lead from script 0 to 1 and from 2 to 3. The second is a wrong guess, so that the oldest chunk of each host has
// a cause.
func TestSorterBreaksNoEdgeWhereAGuessContradictsTheTimes(t *testing.T) {
	var written []byte
	sorter := newTestSorter(&written, "first", "second", "second", "first")
	sorter.options.IsOrdered = func(before, after causal.AccessID) bool {
		return before.Process%2 == 0 && after.Process == before.Process+1
	}
	err := errors.Join(sorter.addText(0, 1010, "a"), sorter.addText(1, 1020, "b"), sorter.addText(2, 1030, "c"),
		sorter.addText(3, 1000, "d"), sorter.writeRemaining())
	if text := string(written); err != nil || strings.Index(text, "a") > strings.Index(text, "b") ||
		strings.Index(text, "c") > strings.Index(text, "d") || len(text) != 4 {
		t.Errorf("the output is %q with the error %v, expected a before b and c before d", written, err)
	}
}

func TestSorterUsesMemoryWithoutTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	var written []byte
	sorter := newTestSorter(&written, "first", "first")
	sorter.bufferLimit = 0
	if err := errors.Join(sorter.addText(0, 20, "b"), sorter.addText(1, 10, "a"), sorter.writeRemaining()); err != nil || string(written) != "ab" {
		t.Errorf("the output is %q with the error %v, expected ab", written, err)
	}
}
