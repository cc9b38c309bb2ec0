package retention

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func TestOnlySuccessfulRunsWithoutGapsExpire(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	for _, run := range []string{"passed", "pinned", "unpinned", "marked", "cron-passed"} {
		f.SaveRun(run, 0)
	}
	f.SaveRun("cron-failed", 1)
	f.SaveStream("gap", recordingtest.NewStream("first", eventtest.NewLog().AddScript("gap", "10.0.0.1").AddGap(event.GapOverflow, 1).ExitProcess(0)))
	f.SaveStream("lost", recordingtest.NewStream("first", eventtest.NewLog().AddScript("lost", "10.0.0.1")))
	_, err := catalog.CombineRuns(f.ctx, "incident", recording.Filter{RunPattern: "cron-*"})
	requireNoError(t, err)
	_, err = catalog.CombineRuns(f.ctx, "uneventful", recording.Filter{RunPattern: "*pinned"})
	requireNoError(t, errors.Join(err, catalog.PinRun(f.ctx, "pinned"), catalog.PinRun(f.ctx, "unpinned"), catalog.UnpinRun(f.ctx, "unpinned"),
		catalog.MarkFailed(f.ctx, "marked"), catalog.UnpinRun(f.ctx, "marked")))

	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	expiryTimes, expiryTime := map[string]time.Time{}, recordingtest.EndTime.Add(testRetention)
	for _, status := range statuses {
		if !status.ExpiryTime.IsZero() {
			expiryTimes[status.Name] = status.ExpiryTime
		}
	}
	requireEqual(t, "expiry times", expiryTimes, map[string]time.Time{"passed": expiryTime, "unpinned": expiryTime})

	f.runMaintenance(expiryTime.Add(-time.Second))
	requireEqual(t, "run count before the expiry time", len(f.listRunNames(catalog, recording.Filter{})), len(statuses))
	for range 2 { // the name of a combination follows its runs
		f.runMaintenance(expiryTime.Add(time.Second))
	}
	requireEqual(t, "runs after the expiry time", f.listRunNames(catalog, recording.Filter{}), []string{"cron-failed", "cron-passed", "gap", "incident", "lost", "marked", "pinned"})
	kept := f.openRecording(f.newCatalog(), "pinned")
	_, err = kept.ReadBlob(f.ctx, sha256.Sum256([]byte(recordingtest.Code)))
	requireNoError(t, err)
}

func TestRemainingStoresTakeOverMaintenance(t *testing.T) {
	f := startFixture(t)
	for index := range 12 {
		f.SaveRun(fmt.Sprint("run", index), 0)
	}
	f.StopStore(1)
	f.runMaintenance(recordingtest.EndTime.Add(2 * testRetention))
	requireEqual(t, "runs", f.listRunNames(f.newCatalog(), recording.Filter{}), nil)
}

func TestRemovedRunIsGoneAlsoFromCaches(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	catalog, otherHost := f.newCatalog(), f.newCatalog()
	id := f.openRecording(otherHost, "run").ID.String()
	requireNoError(t, catalog.PinRun(f.ctx, id))
	requireError(t, catalog.RemoveRun(f.ctx, "run", false), "is pinned")
	requireNoError(t, catalog.RemoveRun(f.ctx, "run", true))
	requireNotFound := func(name string) {
		t.Helper()
		if _, err := otherHost.OpenRecording(f.ctx, name); !errors.Is(err, recording.ErrNotFound) {
			t.Fatalf("opening %q gave %v, expected %v", name, err, recording.ErrNotFound)
		}
	}
	requireNotFound("run")
	requireNotFound(id)
	f.SaveStream("run", recordingtest.NewStream("second", recordingtest.NewScript(eventtest.NewLog(), "again", 1, 0)))
	requireNotFound(id)
	requireEqual(t, "names", f.listScripts(otherHost, "run"), []string{"again"})
}

func TestWrongSummaryCausesNoExpiry(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("failed", 1)
	run, err := f.client.GetRun(f.ctx, "failed")
	requireNoError(t, err)
	wrong, err := json.Marshal(recording.Summary{Runs: []string{"failed"}, Input: recording.HashRun(run), HasSucceeded: true, EndTime: recordingtest.EndTime})
	requireNoError(t, errors.Join(err, f.client.PutRecord(f.ctx, "failed", "seal1/"+recording.Hash{}.String(), wrong)))
	maintainer := NewMaintainer(f.newCatalog(), nil, selectStore(f.client.GetStoreNames(), "failed"), slog.New(slog.DiscardHandler))
	_, err = maintainer.runPass(f.ctx, recordingtest.EndTime.Add(2*testRetention))
	requireError(t, err, `run "failed" is kept`)
	requireEqual(t, "HasFailedScript", recording.HasFailedScript(f.openRecording(f.newCatalog(), "failed").ListProcesses()), true)
}
