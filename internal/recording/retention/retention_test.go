package retention

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func TestOnlyRunsThatAreKnownToHaveSucceededExpire(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	// It precedes the failures by all clocks, or it would be their neighbor.
	overflowed := eventtest.NewLog().AddScript("gap", "10.0.0.1").AddGap(event.GapOverflow, 1).ExitProcess(0)
	overflowed.Script.StartTime = eventtest.StartTime.Add(-time.Hour)
	stream := &recordingtest.StreamBuilder{Name: "first", Time: recordingtest.EndTime.Add(-time.Hour)}
	f.SaveStream("overflow", stream.AddScript(overflowed).AddEvents(overflowed, 0, len(overflowed.Events), 1))
	f.advanceClocks(10 * time.Minute)
	for _, run := range []string{"passed", "pinned", "unpinned", "marked", "cron-passed"} {
		f.saveScript(run, "job", 0, 0)
	}
	f.saveScript("cron-failed", "job", 1, 0)
	f.SaveStream("data_loss", recordingtest.NewStream("first", eventtest.NewLog().AddScript("gap", "10.0.0.1").AddGap(event.GapDataLoss, 1).ExitProcess(0)))
	f.SaveStream("preempted", recordingtest.NewStream("first", eventtest.NewLog().AddScript("java", "10.0.0.1").AddInput(event.CallPreempt, 0, nil).ExitProcess(0)))
	f.SaveStream("lost", recordingtest.NewStream("first", eventtest.NewLog().AddScript("lost", "10.0.0.1")))
	_, err := catalog.CombineRuns(f.ctx, "incident", recording.Filter{RunPattern: "cron-*"})
	requireNoError(t, err)
	_, err = catalog.CombineRuns(f.ctx, "uneventful", recording.Filter{RunPattern: "*pinned"})
	requireNoError(t, errors.Join(err, catalog.PinRun(f.ctx, "pinned"), catalog.PinRun(f.ctx, "unpinned"), catalog.UnpinRun(f.ctx, "unpinned"),
		catalog.MarkFailed(f.ctx, "marked"), catalog.UnpinRun(f.ctx, "marked")))

	// The hosts' clocks are far behind, so only the stores' can give the expiry time.
	f.advanceClocks(testRetention - time.Hour)
	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	remainingHours := map[string]time.Duration{}
	for _, status := range statuses {
		if !status.ExpiryTime.IsZero() {
			remainingHours[status.Name] = time.Until(status.ExpiryTime).Round(time.Hour) / time.Hour
		}
	}
	requireEqual(t, "hours until the expiry", remainingHours, map[string]time.Duration{"passed": 1, "unpinned": 1, "overflow": 1, "preempted": 1})
	requireEqual(t, "failed runs", f.listRunNames(catalog, recording.Filter{OnlyFailed: true}), []string{"cron-failed", "incident", "lost", "marked"})
	f.runMaintenance()
	requireEqual(t, "run count before the expiry time", len(f.listRunNames(catalog, recording.Filter{})), len(statuses))

	f.advanceClocks(time.Hour + time.Minute)
	f.runMaintenance()
	f.requireRuns("cron-failed", "cron-passed", "data_loss", "incident", "lost", "marked", "pinned")
	f.requireCode("pinned")
}

func (f *fixture) saveRuns(count int, clockOffset time.Duration) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("run%02d", index))
		f.saveScript(names[index], "job", 0, clockOffset)
	}
	return names
}

func TestRunOfAHostWhoseClockIsAheadExpires(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(1, time.Since(recordingtest.EndTime)+1000*time.Hour)
	f.expireRuns()
	f.requireRuns()
}

func TestOneStoreExpiresNothing(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture){
		"clock": func(f *fixture) { f.advanceClocks(2*testRetention, 0) },
		"setting": func(f *fixture) {
			f.retentions[0] = time.Second
			f.advanceClocks(time.Hour)
		},
		"clock of one and setting of the same": func(f *fixture) {
			f.retentions[0] = time.Second
			f.advanceClocks(2*testRetention, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			names := f.saveRuns(12, 0)
			injectFault(f)
			f.runMaintenance()
			f.requireRuns(names...)
		})
	}
}

func TestTwoStoresExpireRunsWithoutTheThird(t *testing.T) {
	for name, runMaintenance := range map[string]func(f *fixture){
		"down": func(f *fixture) {
			f.advanceClocks(2 * testRetention)
			f.StopStore(1)
			requireNoError(f.t, f.runPasses([]*Maintainer{f.maintainers[0], f.maintainers[2]}))
		},
		"longer setting": func(f *fixture) {
			f.retentions[1] = 100 * testRetention
			f.expireRuns()
		},
		"slow clock": func(f *fixture) {
			f.advanceClocks(2*testRetention, 0, 2)
			f.runMaintenance()
		},
		"all are full": func(f *fixture) {
			f.runMaintenance()
			f.quota = 1
			f.expireRuns()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveRuns(12, 0)
			runMaintenance(f)
			requireEqual(t, "objects", f.countObjects(), map[string]int{})
		})
	}
}

func TestRunInTwoGroupsExpiresWhole(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 8 {
		f.saveScript("passed", fmt.Sprint("job", index), 0, 0)
		f.saveScript("failed", fmt.Sprint("job", index), index/7, 0)
	}
	f.expireRuns()
	requireEqual(t, "runs with objects", slices.Collect(maps.Keys(f.countObjects())), []string{"failed"})
	requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "failed")), 8)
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
	f.advanceClocks(2 * testRetention)
	requireError(t, f.runPasses(f.maintainers), `run "failed" is kept`)
	requireEqual(t, "HasFailedScript", recording.HasFailedScript(f.openRecording(f.newCatalog(), "failed").ListProcesses()), true)
}
