package retention

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

func formatGeneratedName(script string, startTime time.Time) string {
	return script + startTime.UTC().Format("-20060102-150405-abcdef")
}

func (f *fixture) isSealed(name string) bool {
	run, err := f.newCatalog().GetOptions().Client.GetRun(f.ctx, name)
	requireNoError(f.t, err)
	return recording.DescribeRun(run).IsSealed
}

func TestOnlyAnEndedRunThatNoScriptCanJoinIsSealedInTheFirstPass(t *testing.T) {
	f := startFixture(t)
	f.runMaintenance()
	ended, running := formatGeneratedName("ended", time.Now()), formatGeneratedName("running", time.Now())
	for _, name := range []string{ended, "named"} {
		f.saveTimedScript(name, "10.1.1.9:22", 0, time.Now(), time.Second)
	}
	script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.1.1.9:22")
	stream := &recordingtest.StreamBuilder{Name: "first", Time: time.Now()}
	f.SaveStream(running, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
	f.WaitUntilReplicated()
	for _, maintainer := range f.maintainers {
		_, err := maintainer.runPass(f.ctx)
		requireNoError(t, err)
	}
	actual := []bool{f.isSealed(ended), f.isSealed(running), f.isSealed("named")}
	requireEqual(t, "which runs are sealed", actual, []bool{true, false, false})
}

// The approving store has not looked at these runs since their seal.
func TestGeneratedRunsExpireOnTimeAndOnlyIfNothingKeepsThem(t *testing.T) {
	for _, stoppedCount := range []int{0, 1} {
		t.Run(fmt.Sprint(stoppedCount, " stopped"), func(t *testing.T) {
			f := startFixture(t)
			now := time.Now()
			failed, neighbor := formatGeneratedName("failed", now), formatGeneratedName("neighbor", now)
			f.saveTimedScript(failed, "10.1.1.9:22", 1, now, time.Second)
			f.saveTimedScript(neighbor, "10.1.1.9:22", 0, now, time.Second)
			for index := range 8 {
				f.saveTimedScript(formatGeneratedName(fmt.Sprint("passed", index), now), "10.2.2.9:22", 0, now, time.Second)
			}
			f.runMaintenance()
			var offset time.Duration
			advanceClocks := func(duration time.Duration) {
				f.advanceClocks(duration)
				offset += duration
				for _, maintainer := range f.maintainers {
					maintainer.getTime = func() time.Time { return time.Now().Add(offset) }
				}
			}
			advanceClocks(f.maintainers[0].retention - time.Minute)
			f.runMaintenance()
			requireEqual(t, "runs before their time", len(f.listRunNames(f.newCatalog(), recording.Filter{})), 10)
			if advanceClocks(time.Minute + 25*time.Second + time.Duration(stoppedCount)*takeoverDelay); stoppedCount > 0 {
				f.StopStore(quorum.GroupSize - 1)
			}
			for range 4 {
				requireNoError(t, f.runPasses(f.maintainers[:quorum.GroupSize-stoppedCount]))
			}
			if stoppedCount > 0 {
				f.StartStore(quorum.GroupSize - 1)
			}
			f.requireRuns(failed, neighbor)
		})
	}
}

func TestPreviewOfUnindexedRunsChangesNoListing(t *testing.T) {
	f := startFixture(t)
	firstTime := time.Now().Add(-time.Hour)
	saveRun := func(index, exitCode int, nameTime time.Time) {
		endTime := firstTime.Add(time.Duration(index) * time.Second)
		f.saveTimedScript(formatGeneratedName(fmt.Sprint("job", index), nameTime), "10.1.1.9:22", exitCode, endTime, 0)
	}
	for index := range 30 {
		if saveRun(index, map[int]int{12: 1}[index], firstTime.Add(time.Duration(index)*time.Second)); index == 9 {
			f.runMaintenance()
		}
	}
	saveRun(-1, 0, time.Now()) // its name has a wrong time
	page := recording.Page{Size: 2}
	_, all, result, err := f.newCatalog().ListRunsWithContext(f.ctx, recording.Filter{}, page)
	requireNoError(t, err)
	if !result.IsPreview || len(all) > 5 {
		t.Errorf("IsPreview is %t after reading %d runs, expected true after at most 5", result.IsPreview, len(all))
	}
	actual, _ := f.listInPages(recording.Filter{}, page.Size, func() {})
	expected, _ := f.listInPages(recording.Filter{}, 0, func() {})
	requireEqual(t, "row count", len(actual), 31)
	requireEqual(t, "rows after the preview", actual[1:], expected[1:])
}

func TestManyUnsealedRunsHideNoFailure(t *testing.T) {
	f := startFixture(t)
	f.saveTimedScript("indexed", "10.1.1.9:22", 0, time.Now().Add(-time.Hour), 0)
	f.runMaintenance()
	var expected []string
	for index := range 70 {
		name := formatGeneratedName(fmt.Sprint("job", index), time.Now())
		f.saveTimedScript(name, "10.1.1.9:22", map[int]int{5: 1}[index], time.Now(), 0)
		if index == 6 {
			requireNoError(t, f.newCatalog().MarkFailed(f.ctx, name))
		}
		if index == 5 || index == 6 {
			expected = append(expected, name)
		}
	}
	requireEqual(t, "failed runs", f.listRunNames(f.newCatalog(), recording.Filter{OnlyFailed: true}), expected)
}
