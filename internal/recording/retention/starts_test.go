package retention

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

func TestOldSuccessfulStartsOfAReusedNameExpire(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	// Each day the name has a start that passes, and on the second also one that fails.
	for day := range 5 {
		clockOffset := time.Duration(day) * 24 * time.Hour
		f.saveScript("cron", "job", 0, clockOffset)
		f.saveScript("passing-cron", fmt.Sprint("job-2027-01-1", day), 0, clockOffset)
		if day == 1 {
			f.advanceClocks(12 * time.Hour)
			f.saveScript("cron", "job", 3, clockOffset+12*time.Hour)
			f.advanceClocks(12 * time.Hour)
		} else if day < 4 {
			f.advanceClocks(24 * time.Hour)
		}
		f.listRunNames(catalog, recording.Filter{}) // seals
	}
	f.advanceClocks(time.Hour)
	f.runMaintenance()
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "passing-cron"), []string{"job-2027-01-12", "job-2027-01-13", "job-2027-01-14"})
	opened := f.openRecording(f.newCatalog(), "cron")
	summary := opened.GetSummary()
	requireEqual(t, "script count, gap count and failure", []any{summary.ScriptCount, summary.GapCount, summary.HasFailed}, []any{4, 0, true})
	// Each start has a stream and a link, and the run has a summary and the link to its manifest.
	requireEqual(t, "objects", f.countObjects(), map[string]int{"cron": 2*4 + 2, "passing-cron": 2*3 + 2})

	f.expireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{"cron": 2 + 2})
	requireEqual(t, "wait status", f.openRecording(f.newCatalog(), "cron").ListProcesses()[0].WaitStatus, int64(3<<8))
	f.requireCode("cron")
}

func TestStartsWithACounterInTheirNameExpireWithTheLast(t *testing.T) {
	f := startFixture(t)
	for day := range 5 {
		f.saveScript("passing-cron", fmt.Sprint("job", day), 0, time.Duration(day)*24*time.Hour)
		f.advanceClocks(24 * time.Hour)
	}
	f.runMaintenance()
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "passing-cron"), []string{"job0", "job1", "job2", "job3", "job4"})
	f.expireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestWhichStartsOfARunExpire(t *testing.T) {
	newStart := func(name, command string, hour int, hasSucceeded bool) start {
		endTime := recordingtest.EndTime.Add(time.Duration(hour) * time.Hour)
		return start{savedTime: endTime, Start: recording.Start{
			Summary:     recording.Summary{StartTime: endTime.Add(-time.Minute), EndTime: endTime, HasSucceeded: hasSucceeded, Peers: []string{"10.0.0.9:22"}},
			StreamNames: []string{fmt.Sprint(hour)}, Scripts: []recording.ScriptKey{{Host: "host", Name: name, Command: command}},
		}}
	}
	running, neighbor := newStart("d", "", 9, false), newStart("other", "", 3, false)
	running.IsRunning = true
	long, restored := newStart("sh", "rollout", 90, false), newStart("push", "2", 6, false)
	long.StartTime, restored.savedTime = long.EndTime.Add(-80*time.Hour), long.savedTime
	for name, testCase := range map[string]struct {
		starts   []start
		failures []*failure
		expected []string
	}{
		"steps of a job that fails": {starts: []start{newStart("backup", "", 0, true), newStart("push", "", 3, true), newStart("check", "", 6, false)}},
		"loop over devices":         {starts: []start{newStart("push", "1", 0, true), newStart("push", "2", 3, true), newStart("push", "3", 6, false)}},
		"repetitions": {
			starts:   []start{newStart("job", "", 0, true), newStart("job", "", 2, true), newStart("job", "", 3, false), newStart("job", "", 6, true)},
			expected: []string{"0", "6"},
		},
		"repetitions with a date argument": {
			starts:   []start{newStart("job", "20270101", 0, true), newStart("job", "20270102", 24, false), newStart("job", "20270105", 96, true), newStart("job", "20270109", 200, true)},
			expected: []string{"0", "96"},
		},
		"repetitions with a counter": {
			starts:   []start{newStart("job", "1", 0, true), newStart("job", "2", 24, false), newStart("job", "3", 96, true), newStart("job", "4", 800, true)},
			expected: []string{"0", "96"},
		},
		"counter argument within ten retention periods": {
			starts: []start{newStart("job", "1", 0, true), newStart("job", "2", 24, false), newStart("job", "3", 96, true), newStart("job", "4", 200, true)},
		},
		"counter in the name before a recent start": {starts: []start{newStart("job1", "", 0, true), newStart("job2", "", 96, true), newStart("job3", "", 800, true)}},
		"counter in the name of a job that has expired": {
			starts:   []start{newStart("job1", "", 0, true), newStart("job2", "", 24, true), newStart("job3", "", 96, true)},
			expected: []string{"0", "24", "96"},
		},
		"long loop over devices":             {starts: []start{newStart("push", "a", 0, true), newStart("push", "b", 96, true), newStart("push", "c", 200, true)}},
		"repetitions before a running start": {starts: []start{newStart("a", "", 0, true), newStart("a", "", 8, true), running}, expected: []string{"0"}},
		"steps before a running start":       {starts: []start{newStart("a", "", 0, true), newStart("b", "", 8, true), running}},
		"steps before a recent start":        {starts: []start{newStart("a", "", 0, true), newStart("b", "", 101, true)}},
		"steps of a job that has expired":    {starts: []start{newStart("a", "", 0, true), newStart("b", "", 8, true)}, expected: []string{"0", "8"}},
		"other command before a long start":  {starts: []start{newStart("sh", "prepare", 0, true), long}},
		"loop whose last step has a new age": {starts: []start{newStart("push", "1", 0, true), restored}},
		"neighbor of a failure": {
			starts: []start{newStart("job", "", 0, true), newStart("job", "", 3, true), newStart("job", "", 6, true)},
			failures: testPolicy.listFailures(
				related.Entry{RunStatus: &recording.RunStatus{Summary: neighbor.Summary}}),
			expected: []string{"0", "6"},
		},
	} {
		var actual []string
		deadline := recordingtest.EndTime.Add(100 * time.Hour)
		for _, expired := range testPolicy.selectExpired(testCase.starts, deadline, testCase.failures) {
			actual = append(actual, expired.StreamNames...)
		}
		requireEqual(t, "expired starts of "+name, actual, testCase.expected)
	}
}

func TestReusedNameCostsLinearSpaceAndKeepsEveryRecording(t *testing.T) {
	const startCount = 40
	f := startFixture(t)
	catalog := f.newCatalog()
	var ids []string
	var sizes []uint64
	for range 2 {
		for range startCount {
			f.saveScript("cron", "job", 0, time.Duration(len(ids))*time.Minute, fmt.Sprintf("10.1.0.%d:22", len(ids)%3))
			summary, err := catalog.SealRun(f.ctx, "cron")
			requireNoError(t, err)
			ids = append(ids, summary.Recording.String())
		}
		f.runMaintenance()
		// Tombstones count as stored bytes too.
		f.WaitUntil("the first manifest is deleted", func() bool {
			hash, _ := object.ParseHash(ids[len(ids)-10])
			return f.client.ReadBlob(f.ctx, hash, io.Discard) != nil
		})
		f.WaitUntilReplicated()
		sizes = append(sizes, f.GetStatus(0).StoredBytes)
	}
	if sizes[1] > sizes[0]*5/2 {
		t.Errorf("%d starts take %d bytes, and twice as many %d", startCount, sizes[0], sizes[1])
	}
	for _, index := range []int{0, 5, startCount, len(ids) - 9, len(ids) - 1} {
		requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), ids[index])), index+1)
	}
}

func TestWrongDeltaReplacesNoManifest(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	var ids []string
	for index := range 16 {
		f.saveScript("cron", "job", 0, time.Duration(index)*time.Minute)
		summary, err := catalog.SealRun(f.ctx, "cron")
		requireNoError(t, err)
		ids = append(ids, summary.Recording.String())
	}
	requireNoError(t, f.client.PutRecord(f.ctx, "cron", "delta1/"+ids[6], fmt.Appendf(nil, `{"base": %q}`, ids[7])))
	f.runMaintenance()
	run, err := f.client.GetRun(f.ctx, "cron")
	requireNoError(t, err)
	for index, expected := range map[int]bool{6: true, 7: false} {
		hash, _ := object.ParseHash(ids[index])
		requireEqual(t, "whether the manifest is linked", run.HasLink(quorum.GetLinkName(ids[index]+"/manifest/", []quorum.Hash{hash})), expected)
	}
}

func TestLaterStartsOfAKeptNameExpire(t *testing.T) {
	for name, keepRun := range map[string]func(*fixture) error{
		"pin":  func(f *fixture) error { return f.newCatalog().PinRun(f.ctx, "cron") },
		"mark": func(f *fixture) error { return f.newCatalog().MarkFailed(f.ctx, "cron") },
		"failed combination": func(f *fixture) error {
			f.saveScript("cron-check", "check", 1, 0)
			f.combineRuns("incident", "cron*")
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			const keptCount, laterCount = 6, 10
			f := startFixture(t)
			catalog := f.newCatalog()
			var ids []string
			for index := range keptCount + laterCount {
				if index == keptCount {
					requireNoError(t, keepRun(f))
					f.advanceClocks(24 * time.Hour)
				}
				f.saveScript("cron", "job", 0, time.Duration(index)*time.Second+time.Duration(min(index/keptCount, 1))*24*time.Hour)
				summary, err := catalog.SealRun(f.ctx, "cron")
				requireNoError(t, err)
				ids = append(ids, summary.Recording.String())
			}
			if name == "failed combination" { // it keeps its own ID, not those of its runs
				ids = nil
			}
			f.runMaintenance() // replaces manifests by deltas
			f.expireRuns()
			requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "cron")), keptCount)
			for index, id := range ids[:min(len(ids), keptCount)] {
				requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), id)), index+1)
			}
			if ids == nil {
				requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "incident")), keptCount+1)
			}
			f.requireCode("cron")
		})
	}
}

func TestPinKeepsLaterStepsOfAJobAndMarkOfTheFirstReleaseKeepsEverything(t *testing.T) {
	f := startFixture(t)
	for _, run := range []string{"job", "old"} {
		f.saveScript(run, "backup", 0, 0)
		f.saveScript(run, "backup", 0, 0)
	}
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "job"))
	requireNoError(t, f.client.PutRecord(f.ctx, "old", "mark/failed", nil))
	f.advanceClocks(24 * time.Hour)
	f.saveScript("job", "push", 0, 24*time.Hour)
	f.saveScript("old", "backup", 0, 24*time.Hour)
	f.expireRuns()
	for _, run := range []string{"job", "old"} {
		requireEqual(t, "script count of "+run, len(f.listScripts(f.newCatalog(), run)), 3)
	}
}

func TestNumberedStepsOfALongJobStayUntilItFails(t *testing.T) {
	f := startFixture(t)
	var names []string
	for day := range 7 {
		names = append(names, fmt.Sprint("step", day))
		f.saveScript("rollout", names[day], day/6, time.Duration(day)*24*time.Hour)
		f.advanceClocks(24 * time.Hour)
		f.runMaintenance()
	}
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "rollout"), names)
}

func TestOnlyTheDateMayDifferBetweenRepetitions(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"backup-2027-01-31", "backup-2027-02-01"}: true, {"b20270131T235900Z", "b20270201T000400Z"}: true,
		{"b-2027-01-31_23:59", "b-2027-02-01_00:04"}: true, {"b.1799388000", "b.1799391600"}: true,
		{"b-31.01.2027", "b-01.02.2027"}: true, {"b-202701312359", "b-202702010004"}: true,
		{"step1", "step2"}: false, {"push-10.0.0.1", "push-10.0.0.2"}: false,
		{"2027-01-31-step1", "2027-02-01-step2"}: false, {"change-2027-01-31-1", "change-2027-01-31-2"}: false,
		{"serial-920270131", "serial-920270201"}: false,
	} {
		first, second := recording.ScriptKey{Name: names[0], Command: names[0]}, recording.ScriptKey{Name: names[1], Command: names[1]}
		requireEqual(t, fmt.Sprint("equality of the patterns of ", names), first.GetPattern() == second.GetPattern(), expected)
	}
	requireEqual(t, "equality of the patterns on two hosts", recording.ScriptKey{Host: "a"}.GetPattern() == recording.ScriptKey{Host: "b"}.GetPattern(), false)
}

func TestJobThatRunsOneScriptTwiceKeepsTheNeighborsOfAllItsSteps(t *testing.T) {
	f := startFixture(t)
	f.saveScript("change", "push", 0, 0, "10.0.0.8:22")
	f.saveScript("change", "push", 0, 0, "10.0.0.9:22")
	f.saveScript("neighbor", "reset", 0, 0, "10.0.0.9:22")
	f.advanceClocks(10 * time.Minute)
	f.saveScript("change", "check", 1, 10*time.Minute)
	requireEqual(t, "what keeps the run", f.getListedStatus("neighbor").KeptFor, []string{"change"})
	f.expireRuns()
	f.requireRuns("change", "neighbor")
}

func TestLaterRunsDoNotDisplaceTheNeighborOfAReusedName(t *testing.T) {
	for name, testCase := range map[string]struct {
		interval       time.Duration
		laterPeers     []string
		keepsLaterRuns bool
	}{
		"beside a repetition":       {5 * time.Hour, []string{"10.0.0.8:22"}, false},
		"beside a dated step":       {5 * time.Hour, []string{"10.0.0.8:22", "10.0.0.9:22"}, true},
		"beyond a retention period": {testRetention + 5*time.Hour, []string{"10.0.0.8:22", "10.0.0.9:22"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithoutArchive(t)
			for index := range 2 {
				clockOffset := time.Duration(index) * testCase.interval
				f.saveScript("marked", "job", 0, clockOffset, "10.0.0.8:22")
				f.saveScript("dated", fmt.Sprint("job-2027-01-1", index), 1-index, clockOffset, "10.0.0.9:22")
				if index == 0 {
					f.saveScript("first", "job", 0, 0, "10.0.0.8:22")
					f.saveScript("second", "job", 0, 0, "10.0.0.9:22")
					requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "marked"))
					f.advanceClocks(testCase.interval)
				}
			}
			expected := []string{"dated", "first", "marked", "second"}
			for index := range maxNeighborCount {
				if f.saveScript(fmt.Sprint("later", index), "job", 0, testCase.interval, testCase.laterPeers...); testCase.keepsLaterRuns {
					expected = append(expected, fmt.Sprint("later", index))
				}
			}
			requireEqual(t, "what keeps the runs", append(f.getListedStatus("first").KeptFor, f.getListedStatus("second").KeptFor...), []string{"marked", "dated"})
			f.expireRuns()
			f.requireRuns(slices.Sorted(slices.Values(expected))...)
		})
	}
}

func TestJobStaysWithAFailureBetweenTwoStepsOfOneName(t *testing.T) {
	newStart := func(command string, offset time.Duration) start {
		endTime := recordingtest.EndTime.Add(offset)
		return start{savedTime: endTime, Start: recording.Start{
			Summary: recording.Summary{StartTime: endTime, EndTime: endTime, HasSucceeded: true, Peers: []string{"10.0.0.9:22"}},
			Scripts: []recording.ScriptKey{{Name: "port", Command: command}},
		}}
	}
	probe := recording.RunStatus{Summary: newStart("probe", 10*time.Minute).Summary}
	failures := testPolicy.listFailures(related.Entry{RunStatus: &probe})
	expired := testPolicy.selectExpired([]start{newStart("down", 0), newStart("up", 20*time.Minute)},
		recordingtest.EndTime.Add(time.Hour), failures)
	requireEqual(t, "number of expired starts", len(expired), 0)
}

func TestNeighborOfAPassingRepetitionIsNotListedAsKept(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron", "check", 1, 0)
	f.saveScript("cron", "job", 0, 0, "10.0.0.9:22")
	f.advanceClocks(5 * time.Hour)
	for _, run := range []string{"cron", "neighbor"} {
		f.saveScript(run, "job", 0, 5*time.Hour, "10.0.0.9:22")
	}
	requireEqual(t, "number of runs that keep it", len(f.getListedStatus("neighbor").KeptFor), 0)
}

func TestDatedStepsKeepTheirNeighbors(t *testing.T) {
	f := startFixture(t)
	f.saveScript("backfill", "load-2027-01-04", 0, 0, "10.0.0.9:22")
	f.saveScript("neighbor", "reset", 0, 0, "10.0.0.9:22")
	f.advanceClocks(10 * time.Minute)
	f.saveScript("backfill", "load-2027-01-05", 1, 10*time.Minute)
	f.expireRuns()
	f.requireRuns("backfill", "neighbor")
}

func TestStepsLongAfterAFailureKeepNoNeighbor(t *testing.T) {
	f := startFixture(t)
	for exitCode := range 2 {
		f.saveScript("cron", "sync", exitCode, 0, "10.0.0.9:22")
	}
	f.advanceClocks(2 * testRetention)
	for _, run := range []string{"cron", "unrelated"} {
		f.saveScript(run, "other", 0, 2*testRetention, "10.0.0.9:22")
	}
	f.expireRuns()
	f.requireRuns("cron")
}
