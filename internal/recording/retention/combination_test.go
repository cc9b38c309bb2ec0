package retention

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func (f *fixture) getListedStatus(name string) Status {
	f.t.Helper()
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{RunPattern: name})
	requireNoError(f.t, err)
	requireEqual(f.t, "row count of "+name, len(statuses), 1)
	return statuses[0]
}

func TestCombinationFollowsThePresentStateOfItsRuns(t *testing.T) {
	for name, combineRuns := range map[string]func(*fixture){
		"marked before the seal": func(f *fixture) {
			f.saveScript("job-bad", "bad", 0, 0)
			requireNoError(f.t, f.newCatalog().MarkFailed(f.ctx, "job-bad"))
			f.combineRuns("incident", "job-*")
		},
		"marked after the seal": func(f *fixture) {
			f.saveScript("job-bad", "bad", 0, 0)
			f.combineRuns("incident", "job-*")
			requireNoError(f.t, f.newCatalog().MarkFailed(f.ctx, "job-bad"))
		},
		"failed after the seal": func(f *fixture) {
			script := recordingtest.NewScript(eventtest.NewLog(), "bad", 8, 1)
			stream := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 10, 10)
			f.saveScript("job-bad", "prepare", 0, 0)
			f.combineRuns("incident", "job-*")
			f.SaveStream("job-bad", stream)
			requireEqual(f.t, "what keeps the run beside an unfinished one", f.getListedStatus("job-good").KeptFor, []string{"job-bad"})
			f.SaveStream("job-bad", stream.AddEvents(script, 10, len(script.Events), 10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveScript("job-good", "good", 0, 0)
			combineRuns(f)
			for range 2 { // without and with the stores' indexes
				requireEqual(t, "failed runs", f.listRunNames(f.newCatalog(), recording.Filter{OnlyFailed: true}), []string{"incident", "job-bad"})
				requireEqual(t, "what keeps the run", f.getListedStatus("job-good").KeptFor, []string{"job-bad"})
				f.expireRuns()
				f.requireRuns("incident", "job-bad", "job-good")
			}
			summary, err := f.newCatalog().SealRun(f.ctx, "incident")
			requireNoError(t, err)
			requireEqual(t, "listed recording", f.getListedStatus("incident").Recording, summary.Recording)
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "incident", false))
			f.runMaintenance()
			f.requireRuns("job-bad")
		})
	}
}

func TestCombinationWithAGapThatMayHideAFailureKeepsItsRuns(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job-good", "good", 0, 0)
	f.SaveStream("job-gap", recordingtest.NewStream("first", eventtest.NewLog().AddScript("gap", "10.0.0.1").AddGap(event.GapDataLoss, 1).ExitProcess(0)))
	f.combineRuns("incident", "job-*")
	f.expireRuns()
	f.requireRuns("incident", "job-gap", "job-good")
}

func TestCombinationWithAnUnpinnedRunIsNotListedAsPinned(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(2, 0)
	f.combineRuns("incident", "run*")
	requireNoError(t, errors.Join(f.newCatalog().PinRun(f.ctx, "incident"), f.newCatalog().UnpinRun(f.ctx, "run01")))
	requireEqual(t, "IsPinned", f.getListedStatus("incident").IsPinned, false)
	f.expireRuns()
	requireEqual(t, "IsPinned after the expiry", f.getListedStatus("incident").IsPinned, false)
}

func TestLargeCombinationTakesLinearSpaceAndKeepsItsRuns(t *testing.T) {
	for _, released := range []string{"incident", "run30"} {
		t.Run(released, func(t *testing.T) {
			f := startWithoutArchive(t)
			catalog, names := f.newCatalog(), f.saveRuns(32, 0)
			f.combineRuns("incident", "run*")
			nameCount := 0
			for _, name := range names {
				run, err := f.client.GetRun(f.ctx, name)
				requireNoError(t, err)
				nameCount += len(recording.DescribeRun(run).Combinations[0].Runs)
			}
			if nameCount > 4*len(names) {
				t.Errorf("the summaries of %d runs have %d names", len(names), nameCount)
			}
			requireNoError(t, catalog.MarkFailed(f.ctx, "run30"))
			expected := append([]string{"incident"}, names...)
			if released != "incident" { // only the first run has all names
				requireNoError(t, catalog.RemoveRun(f.ctx, names[0], false))
				expected = names[1:]
			}
			f.expireRuns()
			f.requireRuns(expected...)
			requireEqual(t, "what keeps a run", f.getListedStatus("run20").KeptFor, []string{"run30"})
			requireNoError(t, catalog.RemoveRun(f.ctx, released, false))
			f.runMaintenance()
			requireEqual(t, "remaining runs", fmt.Sprint(f.listRunNames(catalog, recording.Filter{})), map[string]string{"incident": "[run30]", "run30": "[]"}[released])
		})
	}
}

func TestNoStepOfAJobExpiresBeforeTheListedTime(t *testing.T) {
	f := startFixture(t)
	f.saveScript("change", "prepare", 0, 0)
	f.advanceClocks(48 * time.Hour)
	f.saveScript("change", "rollout", 0, 48*time.Hour)
	f.advanceClocks(time.Until(f.getListedStatus("change").ExpiryTime) - time.Hour)
	f.runMaintenance()
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "change"), []string{"prepare", "rollout"})
	f.advanceClocks(time.Hour + time.Minute)
	f.runMaintenance()
	f.requireRuns()
}

func TestCombinationOutlastsTheExpiryOfARepetition(t *testing.T) {
	t.Run("named", func(t *testing.T) { checkCombinationAfterRepetition(t, "incident") })
	t.Run("also sealed without a name", func(t *testing.T) { checkCombinationAfterRepetition(t, "") })
}

func checkCombinationAfterRepetition(t *testing.T, firstName string) {
	f := startFixture(t)
	f.saveScript("cron-push", "push", 0, 0)
	f.advanceClocks(48 * time.Hour)
	f.saveScript("cron-push", "push", 0, 48*time.Hour)
	f.saveScript("cron-sync", "sync", 0, 48*time.Hour)
	f.combineRuns(firstName, "cron-*")
	id := f.combineRuns("incident", "cron-*").Recording
	f.advanceClocks(25 * time.Hour)
	f.runMaintenance()
	_, err := f.newCatalog().OpenRecording(f.ctx, id.String())
	requireError(t, err, "no run or recording")
	f.saveScript("cron-push", "push", 1, 73*time.Hour)
	f.advanceClocks(24 * time.Hour)
	f.saveScript("cron-push", "push", 0, 97*time.Hour)
	f.saveScript("cron-sync", "sync", 0, 97*time.Hour)
	f.expireRuns()
	f.requireRuns("cron-push", "cron-sync", "incident")
	requireEqual(t, "number of starts up to the failure", len(f.listScripts(f.newCatalog(), "incident")), 3)
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "incident", false))
	f.runMaintenance()
	f.requireRuns("cron-push")
}

func TestCombinationWithoutItsManifestKeepsTheStartsUpToTheFailure(t *testing.T) {
	f := startFixture(t)
	for index := range 5 {
		clockOffset := time.Duration(index) * 48 * time.Hour
		f.saveScript("cron-push", "push", map[int]int{2: 1}[index], clockOffset)
		if f.saveScript("cron-sync", "sync", 0, clockOffset); index == 0 {
			f.combineRuns("incident", "cron-*")
		}
		f.advanceClocks(48 * time.Hour)
		f.runMaintenance()
	}
	f.expireRuns()
	requireEqual(t, "number of scripts in the second and third starts", len(f.listScripts(f.newCatalog(), "incident")), 4)
}

func TestCombinationWithoutItsManifestKeepsTheStartsUpToTheMark(t *testing.T) {
	f := startFixture(t)
	for index := range 6 {
		clockOffset := time.Duration(index) * 48 * time.Hour
		f.saveScript("cron-push", "push", 0, clockOffset)
		if f.saveScript("cron-sync", "sync", 0, clockOffset); index == 0 {
			f.combineRuns("incident", "cron-*")
		} else if index == 2 || index == 3 {
			requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "cron-push"))
		}
		f.advanceClocks(48 * time.Hour)
		f.runMaintenance()
	}
	f.expireRuns()
	requireEqual(t, "number of scripts in the second to fourth starts", len(f.listScripts(f.newCatalog(), "incident")), 6)
}

func TestFailedCombinationOfOneRunKeepsItsStarts(t *testing.T) {
	t.Run("sealed before the failure", func(t *testing.T) { checkCombinationOfOneRun(t, 1) })
	t.Run("sealed after the failure", func(t *testing.T) { checkCombinationOfOneRun(t, 2) })
}

func TestExpiredCombinationOfOneRunStopsNoExpiry(t *testing.T) {
	f := startFixture(t)
	for index := range 5 {
		if f.saveScript("cron", "job", map[int]int{3: 1}[index], time.Duration(index)*48*time.Hour); index == 0 {
			f.combineRuns("incident", "cron*")
		}
		f.advanceClocks(48 * time.Hour)
		f.runMaintenance()
	}
	f.expireRuns()
	requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "cron")), 1)
}

func checkCombinationOfOneRun(t *testing.T, sealIndex int) {
	f := startFixture(t)
	var id string
	for index := range 5 {
		if f.saveScript("cron", "job", map[int]int{2: 1}[index], time.Duration(index)*5*time.Hour); index == sealIndex {
			id = f.combineRuns("incident", "cron*").Recording.String()
		}
		f.advanceClocks(5 * time.Hour)
	}
	f.expireRuns()
	for name, expected := range map[string]int{"incident": 3, id: sealIndex + 1} {
		requireEqual(t, "script count of "+name, len(f.listScripts(f.newCatalog(), name)), expected)
	}
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "incident", false))
	f.expireRuns()
	requireEqual(t, "script count without the combination", len(f.listScripts(f.newCatalog(), "cron")), 1)
}
