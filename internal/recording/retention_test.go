package recording

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/quorum"
)

func TestOnlySuccessfulRunsWithoutGapsExpire(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	for _, run := range []string{"passed", "pinned", "unpinned", "marked", "cron-passed"} {
		f.saveRun(run, 0)
	}
	f.saveRun("cron-failed", 1)
	f.saveStream("gap", newStream("first", eventtest.NewLog().AddScript("gap", "10.0.0.1").AddGap(event.GapOverflow, 1).ExitProcess(0)))
	f.saveStream("lost", newStream("first", eventtest.NewLog().AddScript("lost", "10.0.0.1")))
	_, err := catalog.CombineRuns(f.ctx, "incident", Filter{RunPattern: "cron-*"})
	requireNoError(t, err)
	_, err = catalog.CombineRuns(f.ctx, "uneventful", Filter{RunPattern: "*pinned"})
	requireNoError(t, errors.Join(err, catalog.PinRun(f.ctx, "pinned"), catalog.PinRun(f.ctx, "unpinned"), catalog.UnpinRun(f.ctx, "unpinned"),
		catalog.MarkFailed(f.ctx, "marked"), catalog.UnpinRun(f.ctx, "marked")))

	statuses, err := catalog.ListRuns(f.ctx, Filter{})
	requireNoError(t, err)
	expiryTimes, expiryTime := map[string]time.Time{}, testEndTime.Add(testRetention)
	for _, status := range statuses {
		if !status.ExpiryTime.IsZero() {
			expiryTimes[status.Name] = status.ExpiryTime
		}
	}
	requireEqual(t, "expiry times", expiryTimes, map[string]time.Time{"passed": expiryTime, "unpinned": expiryTime})

	f.runMaintenance(expiryTime.Add(-time.Second), nil)
	requireEqual(t, "run count before the expiry time", len(f.listRunNames(catalog, Filter{})), len(statuses))
	for range 2 { // the name of a combination follows its runs
		f.runMaintenance(expiryTime.Add(time.Second), nil)
	}
	requireEqual(t, "runs after the expiry time", f.listRunNames(catalog, Filter{}), []string{"cron-failed", "cron-passed", "gap", "incident", "lost", "marked", "pinned"})
	kept := f.openRecording(f.newCatalog(), "pinned")
	_, err = kept.ReadBlob(f.ctx, event.Hash(kept.manifest.Blobs[0]))
	requireNoError(t, err)
}

func TestRemainingStoresTakeOverMaintenance(t *testing.T) {
	f := startFixture(t)
	for index := range 12 {
		f.saveRun(fmt.Sprint("run", index), 0)
	}
	f.StopStore(1)
	f.runMaintenance(testEndTime.Add(2*testRetention), nil)
	requireEqual(t, "runs", f.listRunNames(f.newCatalog(), Filter{}), nil)
}

func TestRemovedRunIsGoneAlsoFromCaches(t *testing.T) {
	f := startFixture(t)
	f.saveRun("run", 1)
	catalog, otherHost := f.newCatalog(), f.newCatalog()
	id := f.openRecording(otherHost, "run").ID.String()
	requireNoError(t, catalog.PinRun(f.ctx, id))
	requireError(t, catalog.RemoveRun(f.ctx, "run", false), "is pinned")
	requireNoError(t, catalog.RemoveRun(f.ctx, "run", true))
	requireNotFound := func(name string) {
		t.Helper()
		if _, err := otherHost.OpenRecording(f.ctx, name); !errors.Is(err, ErrNotFound) {
			t.Fatalf("opening %q gave %v, expected %v", name, err, ErrNotFound)
		}
	}
	requireNotFound("run")
	requireNotFound(id)
	f.saveStream("run", newStream("second", newScript(eventtest.NewLog(), "again", 1, 0)))
	requireNotFound(id)
	requireEqual(t, "names", listNames(f.openRecording(otherHost, "run")), []string{"again"})
}

func TestWrongSummaryCausesNoExpiry(t *testing.T) {
	f := startFixture(t)
	f.saveRun("failed", 1)
	run, err := f.client.GetRun(f.ctx, "failed")
	requireNoError(t, err)
	wrong, err := json.Marshal(Summary{Runs: []string{"failed"}, Input: hashSnapshot([]*quorum.Run{run}), HasSucceeded: true, EndTime: testEndTime})
	requireNoError(t, errors.Join(err, f.client.PutRecord(f.ctx, "failed", summaryPrefix+Hash{}.String(), wrong)))
	maintainer := NewMaintainer(f.newCatalog(), selectStore(f.client.GetStoreNames(), "failed"), slog.New(slog.DiscardHandler))
	requireError(t, runPassAndPublish(f.ctx, maintainer, testEndTime.Add(2*testRetention)), `run "failed" is kept`)
	requireEqual(t, "HasFailedScript", HasFailedScript(f.openRecording(f.newCatalog(), "failed").ListProcesses()), true)
}
