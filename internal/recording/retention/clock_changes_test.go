package retention

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestFailureKeepsItsNeighborIfItsClockIsSetBackWhileItRuns(t *testing.T) {
	f := startFixture(t)
	script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379").ExitProcess(1)
	script.Script.StartTime = recordingtest.EndTime.Add(time.Hour)
	f.SaveStream("failed", (&recordingtest.StreamBuilder{Name: "registration", Time: script.Script.StartTime}).AddScript(script))
	f.saveScript("neighbor", "job", 0, -10*time.Minute, "10.0.0.9:6379")
	f.advanceClocks(10 * time.Minute)
	f.SaveStream("failed", recordingtest.NewStream("events", script))
	f.advanceClocks(10 * time.Minute)
	f.saveScript("later", "job", 0, 10*time.Minute, "10.0.0.9:6379")
	f.expireRuns()
	f.requireRuns("failed", "neighbor")
}

func TestFailedStartKeepsItsNeighborIfItsClockIsCorrectedLater(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron", "job", 1, -2*time.Hour, "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
	f.advanceClocks(10 * time.Minute)
	f.saveScript("cron", "job", 0, 10*time.Minute, "10.0.0.9:6379")
	f.expireRuns()
	f.requireRuns("cron", "neighbor")
}

func TestSealReplacesACombinationFromALaterClock(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(3, 0)
	f.combineRuns("incident", "run0[01]")
	named, err := f.client.GetRun(f.ctx, "incident")
	requireNoError(t, err)
	requireNoError(t, f.client.PutRecord(f.ctx, "incident", fmt.Sprintf("alias1/%020d", time.Now().Add(time.Hour).UnixNano()), named.Records[0].Data))
	f.combineRuns("incident", "run*")
	requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "incident")), 3)
}

func TestPassingRunWhoseClockIsSetBackOverlapsOthersByTheStoresTimes(t *testing.T) {
	for name, testCase := range map[string]struct{ isMarked, isRepeated bool }{"neighbor": {}, "repeated neighbor": {isRepeated: true}, "marked": {isMarked: true}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379").ExitProcess(0)
			script.Script.StartTime = recordingtest.EndTime.Add(-time.Second) // it ran for 20 minutes
			f.SaveStream("stepped", (&recordingtest.StreamBuilder{Name: "registration", Time: script.Script.StartTime}).AddScript(script))
			f.advanceClocks(10 * time.Minute)
			f.saveScript("other", "job", map[bool]int{false: 1}[testCase.isMarked], -10*time.Minute, "10.0.0.9:6379")
			f.advanceClocks(10 * time.Minute)
			f.SaveStream("stepped", recordingtest.NewStream("events", script))
			if testCase.isMarked {
				requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "stepped"))
			}
			f.advanceClocks(3 * time.Hour)
			f.saveScript(map[bool]string{false: "later", true: "stepped"}[testCase.isRepeated], "job", 0, 3*time.Hour, "10.0.0.9:6379")
			f.expireRuns()
			f.requireRuns("other", "stepped")
			requireEqual(t, "remaining script", f.openRecording(f.newCatalog(), "stepped").ListProcesses()[0].Script.ID, script.Script.ID)
		})
	}
}

func TestClockStepDoesNotSeparateStartsFromTheirFailure(t *testing.T) {
	for name, testCase := range map[string]struct {
		clockOffset, failureUptime time.Duration
		failureBootID              string
		expectedCount              int
	}{
		"set back":                  {-2 * time.Hour, 5*time.Hour + time.Minute, "first", 3},
		"set forward":               {2 * time.Hour, 5*time.Hour + time.Minute, "first", 3},
		"set back in a reboot":      {-2 * time.Hour, time.Minute, "second", 3},
		"saved late":                {2 * time.Hour, 7 * time.Hour, "first", 1},
		"saved late after a reboot": {3 * time.Hour, 2 * time.Hour, "second", 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			saveStart := func(id byte, exitCode int, clockOffset, uptime time.Duration, bootID string) {
				script := eventtest.NewLog().AddScript("job", "10.0.0.1").ExitProcess(exitCode)
				script.Script.ID, script.Script.BootID, script.Script.StartTime = event.ScriptID{id}, bootID, script.Script.StartTime.Add(clockOffset)
				script.Key.Script = script.Script.ID
				for index := range script.Events {
					script.Events[index].Time += int64(uptime)
				}
				stream := &recordingtest.StreamBuilder{Name: fmt.Sprint("stream", id), Time: recordingtest.EndTime.Add(clockOffset)}
				f.SaveStream("cron", stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
			}
			saveStart(1, 0, 0, 5*time.Hour, "first")
			saveStart(2, 0, time.Second, 5*time.Hour+time.Second, "first")
			saveStart(3, 1, testCase.clockOffset, testCase.failureUptime, testCase.failureBootID)
			f.expireRuns()
			requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "cron")), testCase.expectedCount)
		})
	}
}
