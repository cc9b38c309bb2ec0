package report_test

import (
	"strings"
	"testing"

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/report"
)

// oneScript is a log of which only the processes are read.
type oneScript struct{ event.Log }

func (oneScript) ListProcesses() []event.Process {
	return []event.Process{{Name: "script", Parent: event.NoParent, Recorded: true}}
}

func TestOutputIsExactOnlyIfNothingLimitsIt(t *testing.T) {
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
		summary := report.NewSummary(oneScript{}, &replay.Options{Plan: &causal.Plan{}, Sources: testCase.sources}, result, &display.Formatter{})
		var text strings.Builder
		err := summary.WriteText(&text)
		if err != nil || summary.IsOutputExact != testCase.isExact || strings.Contains(text.String(), "may differ") != (name == "limited") {
			t.Errorf("%s: IsOutputExact is %v with the text %q and the error %v", name, summary.IsOutputExact, text.String(), err)
		}
	}
}
