package recording

import (
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestOnlyAnUnmarkedScriptThatExitedWithZeroHasJustPassed(t *testing.T) {
	f := startFixture(t)
	for name, addEvents := range map[string]func(*eventtest.Process){
		"passed":  func(script *eventtest.Process) { script.ExitProcess(0) },
		"marked":  func(script *eventtest.Process) { script.ExitProcess(0) },
		"failed":  func(script *eventtest.Process) { script.ExitProcess(1) },
		"running": func(script *eventtest.Process) { script.WritePayload(1, "text") },
	} {
		runName, script := name+"-20270110-120000-aaaaaa", eventtest.NewLog().AddScript("job", "10.0.0.1")
		addEvents(script)
		f.SaveStream(runName, recordingtest.NewStream("stream", script))
		if name == "marked" {
			requireNoError(t, f.Client.PutRecord(t.Context(), runName, markRecord, nil))
		}
		run, err := f.Client.GetRun(t.Context(), runName)
		requireNoError(t, err)
		requireEqual(t, "result for "+runName, f.newCatalog().hasJustPassed(t.Context(), run), name == "passed")
	}
}
