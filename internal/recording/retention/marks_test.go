package retention

import (
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestMarkKeepsTheNeighborsOfWhatFollowsInItsJob(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job", "push", 0, -time.Minute)
	script := eventtest.NewLog().AddScript("push", "10.0.0.1")
	script.ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:22")
	script.ExitProcess(0)
	f.SaveStream("job", (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script))
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "job"))

	f.advanceClocks(10 * time.Minute) // a restarted agent continues the script in another stream
	resumed := &recordingtest.StreamBuilder{Name: "second", Time: recordingtest.EndTime.Add(10 * time.Minute)}
	f.SaveStream("job", resumed.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
	f.saveScript("start-neighbor", "reset", 0, 10*time.Minute, "10.0.0.9:22")

	f.advanceClocks(10 * time.Minute)
	f.saveScript("job", "rollback", 0, 20*time.Minute)
	f.saveScript("step-neighbor", "reset", 0, 20*time.Minute, "10.0.0.9:22")
	f.expireRuns()
	f.requireRuns("job", "start-neighbor", "step-neighbor")
}

func TestDatedStartsLongAfterAFailureKeepNoNeighbor(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron", "sync-2027-01-01", 1, 0, "10.0.0.9:22")
	f.advanceClocks(2 * testRetention)
	for _, run := range []string{"cron", "unrelated"} {
		f.saveScript(run, "sync-2027-01-07", 0, 2*testRetention, "10.0.0.9:22")
	}
	f.expireRuns()
	f.requireRuns("cron")
}
