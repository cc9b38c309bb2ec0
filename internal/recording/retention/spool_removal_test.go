package retention

import (
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

// A restarted agent saves the end of a script from its ring before the earlier events in its spool.
func TestSpooledMiddleOfARemovedScriptIsRemoved(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 8, 0)
	saveEvents := func(name string, first, next int) {
		f.SaveStream("run", (&recordingtest.StreamBuilder{Name: name}).AddScript(script).AddEvents(script, first, next, 10))
	}
	saveEvents("start", 0, 5)
	saveEvents("ring", 10, len(script.Events))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "run", false))
	saveEvents("spool", 5, 10)
	f.runMaintenance()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}
