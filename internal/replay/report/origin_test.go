package report_test

import (
	"strings"
	"testing"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/origin"
	"reprise/internal/replay/report"
)

func TestScriptWithAGapBeforeTheCutIsNotCalledVerified(t *testing.T) {
	log := processLog{processes: []event.Process{{Name: "job", Parent: event.NoParent, Recorded: true}, {Name: "job/1", Recorded: true}}}
	gap := event.Gap{Kind: event.GapOverflow}
	for name, test := range map[string]struct {
		skippedCount, enteredCount uint64
		skipped                    map[int]*event.Gap
		isUnverified               bool
	}{
		"before the cut":        {skippedCount: 5, enteredCount: 5, isUnverified: true},
		"before the checkpoint": {skipped: map[int]*event.Gap{1: &gap}, isUnverified: true},
		"after the cut":         {skippedCount: 5, enteredCount: 6},
		"in a later child":      {},
	} {
		start := &origin.Origin{Scripts: map[int]origin.Script{0: {}}, Skipped: test.skipped}
		result := &replay.Result{Status: replay.StatusGap, Processes: []replay.ProcessStatus{
			{State: replay.StateEnded, SkippedCount: 10, EnteredCount: 20},
			{Process: 1, State: replay.StateAtGap, Gap: gap, SkippedCount: test.skippedCount, EnteredCount: test.enteredCount},
		}}
		summary := report.NewSummary(log, &replay.Options{Plan: &plan.Plan{}, Origin: start}, result, &display.Formatter{})
		var text strings.Builder
		err := summary.WriteText(&text)
		isCalledVerified := strings.Contains(text.String(), "the earlier part of job was verified by")
		if err != nil || summary.Processes[0].IsPartlyUnverified != test.isUnverified || isCalledVerified == test.isUnverified {
			t.Errorf("a gap %s gives %+v, the error %v and:\n%s", name, summary.Processes[0], err, &text)
		}
	}
}
