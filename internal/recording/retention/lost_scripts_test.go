package retention

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

// lossRunCount is enough for each placement of a run and two streams in two groups.
const lossRunCount = 16

// saveStartAsAgent saves a script with code. Its registration has a stream of its own, unless isRegistered is false, which stands
// for an agent of release 0.2.0 whose two streams are in one group.
func (f *fixture) saveStartAsAgent(
	client *quorum.Client, run, streamName string, exitCode int, clockOffset time.Duration, isRegistered bool,
) {
	f.t.Helper()
	log := eventtest.NewLog()
	script := recordingtest.MapFile(log, log.AddScript("job", "10.0.0.1"), []byte(recordingtest.Code)).ExitProcess(exitCode)
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.StartTime = script.Script.ID, script.Script.StartTime.Add(clockOffset)
	stream := (&recordingtest.StreamBuilder{Name: streamName, Time: recordingtest.EndTime.Add(clockOffset)}).AddScript(script)
	if isRegistered {
		writer, err := client.OpenRegistrationStream(run, streamName+"-registration")
		requireNoError(f.t, err)
		defer writer.Close()
		_, err = writer.Append(stream.Segments[0])
		requireNoError(f.t, err)
		requireNoError(f.t, writer.WaitUntilSaved(f.ctx, 1))
	}
	requireNoError(f.t, stream.AddEvents(script, 0, len(script.Events), len(script.Events)).Save(f.ctx, client, run))
}

// loseSecondGroup also lets time pass, since a script that has only just registered counts as running.
func (f *fixture) loseSecondGroup() {
	f.t.Helper()
	f.advanceClocks(10 * time.Second)
	f.replaceSecondGroup(nil)
}

// requireNoPassingRun returns the number of listed runs that have lost data.
func (f *fixture) requireNoPassingRun() (lostCount int) {
	f.t.Helper()
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{})
	requireNoError(f.t, err)
	for _, status := range statuses {
		if !status.IsFailed() || status.HasSucceeded || !status.ExpiryTime.IsZero() || status.ScriptCount < 2 && status.GapCount == 0 {
			f.t.Fatalf("run %s has %d scripts and %d gaps, and HasSucceeded is %t",
				status.Name, status.ScriptCount, status.GapCount, status.HasSucceeded)
		}
		if status.IsSealed { // otherwise a seal waits for heartbeats
			summary, err := f.newCatalog().SealRun(f.ctx, status.Name)
			requireNoError(f.t, err)
			requireEqual(f.t, "gap count in the recording of "+status.Name, summary.GapCount, status.GapCount)
		}
		if status.HasLostData {
			lostCount++
		}
	}
	return lostCount
}

func TestLossOfAGroupLeavesNoFailedRunPassing(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRegistered, hasTwoAgents, growsAfterLoss bool
		sealCount                                  int // of the two scripts, how many are followed by a seal
	}{
		"not sealed":                  {isRegistered: true},
		"sealed before the failure":   {isRegistered: true, sealCount: 1},
		"sealed":                      {isRegistered: true, sealCount: 2},
		"earlier release, not sealed": {hasTwoAgents: true},
		"earlier release, sealed after each script":    {sealCount: 2},
		"earlier release, longer than before the loss": {sealCount: 2, growsAfterLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGroups(t, 2, disableArchive)
			agents := []*quorum.Client{f.NewAgentClient("host1"), f.NewAgentClient("host1")}
			if testCase.hasTwoAgents {
				agents[1] = f.NewAgentClient("host2")
			}
			for exitCode, agent := range agents {
				for index := range lossRunCount {
					f.saveStartAsAgent(agent, fmt.Sprint("run", index), fmt.Sprint("start", exitCode), exitCode, 0, testCase.isRegistered)
				}
				if exitCode < testCase.sealCount {
					f.listRunNames(f.newCatalog(), recording.Filter{})
				}
			}
			f.loseSecondGroup()
			runs, _, err := f.client.ListRuns(f.ctx)
			requireNoError(t, err)
			var survivors []string
			for _, run := range runs {
				if len(run.Streams) > 0 {
					survivors = append(survivors, run.Name)
				}
				for index := 0; index < 2 && testCase.growsAfterLoss && len(run.Streams) > 0; index++ {
					f.saveStartAsAgent(agents[0], run.Name, fmt.Sprint("later", index), 0, 0, false)
				}
			}
			if f.requireNoPassingRun() == 0 {
				t.Fatal("no run has lost data")
			}
			f.expireRuns()
			f.requireRuns(survivors...)
			requireEqual(t, "failed runs", f.listRunNames(f.newCatalog(), recording.Filter{OnlyFailed: true}), survivors)
		})
	}
}

func TestLaterScriptHidesNoFailureThatWasEntirelyInTheLostGroup(t *testing.T) {
	reuseNamesAfterLoss(t, "failed", 1).requireNoPassingRun()
}

func TestLaterScriptHidesNoPassingScriptThatWasEntirelyInTheLostGroup(t *testing.T) {
	f := reuseNamesAfterLoss(t, "passed", 0)
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{})
	requireNoError(t, err)
	requireEqual(t, "run count", len(statuses), lossRunCount)
	for _, status := range statuses {
		if status.ScriptCount < 2 && status.GapCount == 0 {
			t.Errorf("run %s has one script and no gap", status.Name)
		}
	}
}

func TestOldStartsExpireWithTheirWitnesses(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	f.saveStartAsAgent(f.client, "cron", "old", 0, -testRetention, true)
	f.runMaintenance()
	f.advanceClocks(testRetention + time.Minute)
	f.saveStartAsAgent(f.client, "cron", "new", 0, 0, true)
	f.runMaintenance()
	status := f.getListedStatus("cron")
	requireEqual(t, "script count and gap count", []int{status.ScriptCount, status.GapCount}, []int{1, 0})
	f.expireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func reuseNamesAfterLoss(t *testing.T, streamName string, exitCode int) *fixture {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), streamName, exitCode, 0, true)
	}
	f.runMaintenance()
	f.loseSecondGroup()
	f.runMaintenance()
	if len(f.listRunNames(f.newCatalog(), recording.Filter{})) == lossRunCount {
		t.Fatal("no run has lost all its streams")
	}
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "later", 0, 0, true)
	}
	return f
}

func TestLaterScriptHidesNoLossOfAPassingRunThatAUserHasKept(t *testing.T) {
	for name, keepRun := range map[string]func(f *fixture, run string){
		"marked": func(f *fixture, run string) { requireNoError(f.t, f.newCatalog().MarkFailed(f.ctx, run)) },
		"pinned": func(f *fixture, run string) { requireNoError(f.t, f.newCatalog().PinRun(f.ctx, run)) },
		"combined": func(f *fixture, run string) {
			if run == "run0" {
				f.combineRuns("incident", "run*")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGroups(t, 2, disableArchive)
			for index := range lossRunCount {
				f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
			}
			f.runMaintenance()
			for index := range lossRunCount {
				keepRun(f, fmt.Sprint("run", index))
			}
			f.runMaintenance()
			f.loseSecondGroup()
			if len(f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "run*"})) == lossRunCount {
				t.Fatal("no run has lost all its streams")
			}
			for index := range lossRunCount {
				f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "later", 0, 0, true)
				if status := f.getListedStatus(fmt.Sprint("run", index)); status.ScriptCount < 2 && status.GapCount == 0 {
					t.Errorf("run %s lacks a script, and has no gap", status.Name)
				}
			}
		})
	}
}

func TestLossOfAFailedRunReleasesNoRunThatWasCombinedWithIt(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		for exitCode, suffix := range []string{"passed", "failed"} {
			f.saveStartAsAgent(f.client, fmt.Sprintf("run%d-%s", index, suffix), "first", exitCode, time.Duration(exitCode)*time.Hour, true)
		}
		f.combineRuns(fmt.Sprint("incident", index), fmt.Sprintf("run%d-*", index))
	}
	f.runMaintenance()
	f.loseSecondGroup()
	expected := f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "*-passed"})
	incidents, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{RunPattern: "incident*"})
	requireNoError(t, err)
	listed := f.listRunNames(f.newCatalog(), recording.Filter{})
	for _, incident := range incidents {
		isAbsent := func(name string) bool { return !slices.Contains(listed, name) }
		if slices.ContainsFunc(incident.Runs, isAbsent) && incident.GapCount == 0 {
			t.Errorf("combination %s lacks a run, and has no gap", incident.Name)
		}
	}
	f.advanceClocks(time.Hour)
	f.expireRuns()
	f.requireMatchingRuns("*-passed", expected)

	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprintf("run%d-failed", index), true))
	}
	f.expireRuns()
	f.requireMatchingRuns("*-passed", f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "*-passed", OnlyFailed: true}))
}

func TestWitnessThatRacedWithARemovalIsNoLoss(t *testing.T) {
	f := startGroups(t, 2)
	f.saveStartAsAgent(f.client, "run", "removed", 1, 0, false)
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "run", false))
	requireNoError(t, f.client.PutRecord(f.ctx, "run", "witness1/removed", nil))
	f.saveStartAsAgent(f.client, "run", "later", 0, 0, true)
	f.runMaintenance()
	run, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	status := recording.DescribeRun(run)
	requireEqual(t, "whether the run is sealed and has succeeded", status.IsSealed && status.IsClean(), true)
}

// The removal deletes the link of a stream whose first segment is still in transit, which looks like the loss of a group.
func TestRemainderWhoseLinkWasRemovedIsRemovedToo(t *testing.T) {
	f := startGroups(t, 2)
	log := eventtest.NewLog()
	script := recordingtest.MapFile(log, log.AddScript("job", "10.0.0.1"), []byte(recordingtest.Code)).ExitProcess(0)
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "registration"}).AddScript(script))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "run", false))
	stream := (&recordingtest.StreamBuilder{Name: "events"}).AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events))
	writer, err := f.client.OpenStream("run", stream.Name, quorum.Position{})
	requireNoError(t, err)
	defer writer.Close()
	for _, segment := range stream.Segments {
		_, err = writer.Append(segment)
		requireNoError(t, err)
	}
	requireNoError(t, writer.WaitUntilSaved(f.ctx, uint64(len(stream.Segments))))
	f.advanceClocks(10 * time.Second)
	f.runMaintenance()
	f.requireRuns()
}

func TestRestoreOfAGroupEndsTheLoss(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 2 * lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index/2), fmt.Sprint("start", index%2), index%2, 0, index < lossRunCount)
	}
	f.requireNoPassingRun()
	f.advanceClocks(10 * time.Second)
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(nil)
	if f.requireNoPassingRun() == 0 {
		t.Fatal("no run has lost data")
	}
	f.replaceSecondGroup(backups)
	requireEqual(t, "number of runs with lost data", f.requireNoPassingRun(), 0)
}

func TestRepetitionsAfterALossExpireAndTheGapStays(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	saveStarts := func(prefix string, clockOffset time.Duration) {
		for index := range lossRunCount {
			f.saveStartAsAgent(f.client, fmt.Sprint("cron", index/8), fmt.Sprint(prefix, index), 0, clockOffset, false)
		}
	}
	countScripts := func() map[string]int {
		statuses, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{})
		requireNoError(t, err)
		counts := map[string]int{}
		for _, status := range statuses {
			counts[status.Name] = status.ScriptCount
		}
		return counts
	}
	saveStarts("early", 0)
	countScripts()
	f.loseSecondGroup()
	expected := countScripts()
	for round := range 2 {
		f.advanceClocks(5 * time.Hour)
		saveStarts(fmt.Sprint("late", round, "-"), time.Duration(round+1)*5*time.Hour)
		countScripts()
	}
	f.expireRuns()
	requireEqual(t, "script counts", countScripts(), expected)
	requireEqual(t, "number of runs with lost data", f.requireNoPassingRun(), len(expected))
}

func TestLinkOfAStreamThatWasNeverWrittenIsNoLoss(t *testing.T) {
	f := startGroups(t, 2)
	agent, code := f.NewAgentClient("host1"), []byte(recordingtest.Code)
	blobs := []quorum.Blob{{Hash: sha256.Sum256(code), Open: quorum.NewBytesContent(code)}}
	requireNoError(t, agent.SaveBlobs(f.ctx, "run", "before-restart/", blobs))
	f.saveStartAsAgent(agent, "run", "after-restart", 0, 0, true)
	requireEqual(t, "gap count", f.getListedStatus("run").GapCount, 0)
}
