package report_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/report"
)

// processLog is a log of which only the processes are read.
type processLog struct {
	event.Log
	processes []event.Process
}

func (l processLog) ListProcesses() []event.Process { return l.processes }

func TestDivergenceNamesEarlierSharedMemory(t *testing.T) {
	log := processLog{processes: []event.Process{
		{Parent: event.NoParent, Gaps: []event.Gap{{Kind: event.GapUnsupportedCall, FirstAccess: 5, Detail: "mmap of 8 bytes of shared writable memory"}}},
		{Parent: 0, ForkAccess: 4}, {Parent: 0, ForkAccess: 5},
	}}
	for _, testCase := range []struct {
		process  int
		access   uint64
		expected bool
	}{{0, 4, false}, {0, 5, true}, {1, 9, false}, {2, 1, true}} {
		result := &replay.Result{Status: replay.StatusDiverged, Divergence: &replay.Divergence{Process: testCase.process, Access: testCase.access}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}}, result, &display.Formatter{})
		if actual := summary.Divergence.HasSharedMemory; actual != testCase.expected {
			t.Errorf("HasSharedMemory is %v for %+v", actual, testCase)
		}
	}
}

// A replay with an edited source names no gap, although it only approximates a preemption.
func TestDivergenceNamesEarlierPreemption(t *testing.T) {
	gap, _ := event.FindGap(&event.Event{Kind: event.KindInput, Call: event.CallPreempt}, 4)
	log := processLog{processes: []event.Process{{Parent: event.NoParent, Gaps: []event.Gap{gap}}}}
	for access, expected := range map[uint64]bool{4: false, 5: true} {
		result := &replay.Result{Status: replay.StatusDiverged, Divergence: &replay.Divergence{Access: access}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}}, result, &display.Formatter{})
		var text strings.Builder
		if err := summary.WriteText(&text); err != nil || strings.Contains(text.String(), "was preempted") != expected {
			t.Errorf("access %d has the report %q and the error %v; a preemption is expected: %v",
				access, text.String(), err, expected)
		}
	}
}

func TestOutputIsExactOnlyIfNothingLimitsIt(t *testing.T) {
	log := processLog{processes: []event.Process{{Name: "script", Parent: event.NoParent, Recorded: true}}}
	for name, testCase := range map[string]struct {
		status  replay.Status
		sources *edit.Sources
		limits  replay.OutputLimits
		isExact bool
	}{
		"reproduced": {status: replay.StatusReproduced, isExact: true},
		"limited":    {status: replay.StatusReproduced, limits: replay.OutputLimits{HasUnrecordedStdout: true}},
		"edited":     {status: replay.StatusReproduced, sources: &edit.Sources{}},
		"stopped":    {status: replay.StatusStopped},
		"gap":        {status: replay.StatusGap},
	} {
		result := &replay.Result{Status: testCase.status, Processes: []replay.ProcessStatus{{State: replay.StateEnded, Output: testCase.limits}}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}, Sources: testCase.sources}, result, &display.Formatter{})
		var text strings.Builder
		err := summary.WriteText(&text)
		if err != nil || summary.IsOutputExact != testCase.isExact || strings.Contains(text.String(), "may differ") != (name == "limited") {
			t.Errorf("%s: IsOutputExact is %v with the text %q and the error %v", name, summary.IsOutputExact, text.String(), err)
		}
	}
}

func TestSummaryNamesUnrecordedChildren(t *testing.T) {
	log := processLog{processes: []event.Process{{Name: "push", Parent: event.NoParent, Recorded: true}, {Name: "push/1"}, {Name: "other", Parent: event.NoParent}}}
	summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}, Selected: []int{0, 1}}, &replay.Result{Status: replay.StatusReproduced}, &display.Formatter{})
	var text strings.Builder
	if err := summary.WriteText(&text); err != nil || !strings.Contains(text.String(), "not recorded and not run, so any requests are missing: 1 process (push/1)") {
		t.Errorf("the text is %q and the error %v", text.String(), err)
	}
}

func TestProcessThatContinuesAsAStepIsNotCalledUnrecorded(t *testing.T) {
	caller := event.ScriptID{1}
	for stepPID, expected := range map[uint32][]string{7: nil, 8: {"push/1"}} { // the latter is a child of sudo
		log := processLog{processes: []event.Process{
			{Name: "push", Parent: event.NoParent, Recorded: true},
			{Name: "push/1", Key: event.ProcessKey{Script: caller}, PID: 7},
			{Name: "push.gzip", Parent: event.NoParent, Recorded: true, PID: stepPID,
				Script: &event.Script{Caller: caller, PID: stepPID, AncestorPIDs: []uint32{7}}},
		}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}, Selected: []int{0, 1, 2}},
			&replay.Result{Status: replay.StatusReproduced}, &display.Formatter{})
		if !slices.Equal(summary.UnrecordedProcesses, expected) {
			t.Errorf("UnrecordedProcesses is %v for a step with PID %d, expected %v",
				summary.UnrecordedProcesses, stepPID, expected)
		}
	}
}

// rejectionSource has that many rejected edges in each of the processes 0 and 1.
type rejectionSource int

func (s rejectionSource) CountRejected() int { return 2 * int(s) }

func (s rejectionSource) ListRejectedAt(isSelected func(int) bool, maxCount int) (edges []causal.Edge, _ error) {
	for index := range s.CountRejected() {
		if isSelected(index%2) && len(edges) < maxCount {
			edges = append(edges, causal.Edge{})
		}
	}
	return edges, nil
}

func TestRejectedEdgesAreCountedAndFewAreListed(t *testing.T) {
	for selected, expectedCount := range map[int]int{1: 10, 2: 0} {
		var summary report.Summary
		var text strings.Builder
		if err := errors.Join(summary.AddRejectedEdges(nil, []int{selected}, rejectionSource(10_000)), summary.WriteText(&text)); err != nil {
			t.Fatal(err)
		}
		if summary.RejectedEdgeCount != 20_000 || len(summary.RejectedCycles) != expectedCount ||
			!strings.Contains(text.String(), fmt.Sprint(20_000-expectedCount, " other rejected edges")) {
			t.Errorf("counted %d edges and listed %d, expected 20000 and %d:\n%s", summary.RejectedEdgeCount, len(summary.RejectedCycles), expectedCount, &text)
		}
	}
}

func TestGapsOfOtherProcessesAreOnlyCounted(t *testing.T) {
	var log processLog
	for index, kind := range []event.GapKind{event.GapConcurrentThreads, event.GapOverflow, event.GapStillRunning} {
		log.processes = append(log.processes, event.Process{Name: fmt.Sprint("p", index), Parent: event.NoParent, Recorded: true, Gaps: []event.Gap{{Kind: kind}}})
	}
	summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}, Selected: []int{0}}, &replay.Result{Status: replay.StatusReproduced}, &display.Formatter{})
	var text strings.Builder
	err := summary.WriteText(&text)
	isMissing := func(part string) bool { return !strings.Contains(text.String(), part) }
	if err != nil || len(summary.Gaps) != 3 || !isMissing("p1") || slices.ContainsFunc([]string{"p0 has a gap", "1 other gap", "1 process was still running"}, isMissing) {
		t.Errorf("the summary has %d gaps, the text %q and the error %v", len(summary.Gaps), text.String(), err)
	}
}

func TestMatchingReplaySaysThatVariablesMayDifferAfterPreemption(t *testing.T) {
	gap, _ := event.FindGap(&event.Event{Kind: event.KindInput, Call: event.CallPreempt}, 4)
	log := processLog{processes: []event.Process{{Name: "poller", Parent: event.NoParent, Gaps: []event.Gap{gap}}}}
	for enteredCount, expected := range map[uint64]bool{3: false, 4: true} {
		result := &replay.Result{Status: replay.StatusStopped,
			Processes: []replay.ProcessStatus{{EnteredCount: enteredCount}}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}}, result, &display.Formatter{})
		var text strings.Builder
		err := summary.WriteText(&text)
		if hasNote := strings.Contains(text.String(), "variables may differ"); err != nil || hasNote != expected ||
			slices.Contains(summary.PreemptedProcesses, "poller") != expected {
			t.Errorf("after %d accesses the report is %q with the error %v; a note is expected: %v",
				enteredCount, text.String(), err, expected)
		}
	}
}
