package recording

import (
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestReadersOfAFailureShareARecordingUntilItIsOutdated(t *testing.T) {
	f := startFixture(t)
	for name, isShared := range map[string]bool{"events": true, "failure": false, "script": false, "old": false, "lag": false} {
		log := eventtest.NewLog()
		failed, later := recordingtest.NewScript(log, "failed", 2, 1), recordingtest.NewScript(log, "later", 20, 1)
		daemon, catalog := recordingtest.NewScript(log, "daemon", 20, 0), f.newCatalog()
		catalog.timeouts.silence = 0
		ended := &recordingtest.StreamBuilder{Name: "ended"}
		if name == "lag" {
			ended.Time = recordingtest.EndTime.Add(2 * maxSharedLag)
		}
		f.SaveStream(name, ended.AddScript(failed).AddEvents(failed, 0, len(failed.Events), 10))
		live := recordingtest.NewStream("live").AddScript(daemon).AddEvents(daemon, 0, 20, 10).AddScript(later).AddEvents(later, 0, 20, 10)
		f.SaveStream(name, live)
		runs, err := catalog.getRuns(t.Context(), []string{name})
		requireNoError(t, err)
		sealer := catalog.newSealer(1)
		requireNoError(t, sealer.scanRuns(t.Context(), runs))
		first, err := sealer.saveManifest(t.Context(), sealer.buildManifest(isAlwaysLive))
		requireNoError(t, err)

		switch name {
		case "failure":
			live.AddEvents(later, 20, len(later.Events), 10)
		case "script":
			live.AddScript(recordingtest.NewScript(log, "added", 2, 0))
		case "old":
			live.Time = recordingtest.EndTime.Add(maxSharedAge + time.Second)
		}
		f.SaveStream(name, live.AddEvents(daemon, 20, 30, 10))
		runs, err = catalog.getRuns(t.Context(), []string{name})
		requireNoError(t, err)
		second, err := catalog.sealRuns(WithSharedSeal(t.Context()), runs)
		requireNoError(t, err)
		requireEqual(t, "sharing in the case "+name, second.id == first.id, isShared)
		plain, err := catalog.sealRuns(t.Context(), runs)
		requireNoError(t, err)
		requireEqual(t, "sharing without WithSharedSeal", plain.id == first.id, false)
	}
}
