package replay_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// Options.Control delays each script's exit until that of a neighbor, as a live replay does.
func TestControlledScriptsStartWhenTheyAreNeeded(t *testing.T) {
	const scriptCount = 300
	recorded, _ := shimtest.Record(t, "/bin/true")
	for _, offset := range []int{-1, 1} {
		forEachMode(t, func(t *testing.T, options replay.Options) {
			options.Log = repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}
			options.Plan, options.Selected = &plan.Plan{Gates: make([][]plan.Gate, scriptCount)}, replay.ExpandSelection(options.Log.ListProcesses(), []int{0})
			var session *replay.Session
			var hasExited [scriptCount]atomic.Bool
			options.Control = func(index int, e *event.Event) replay.Decision {
				if neighbor := index + offset; e.Call == unix.SYS_EXIT_GROUP {
					if neighbor >= 0 && neighbor < scriptCount && !hasExited[neighbor].Load() {
						return replay.Wait
					}
					hasExited[index].Store(true)
					session.Wake()
				}
				return replay.Proceed
			}
			session, err := replay.Start(options)
			requireNoError(t, err)
			defer session.Close()
			if state := session.ListStatuses()[scriptCount/2].State; state != replay.StateNotStarted {
				t.Errorf("script %d has the state %d before the run, expected StateNotStarted", scriptCount/2, state)
			}
			(&replayer{Session: session}).requireStatus(t, replay.StatusReproduced)
		})
	}
}
