package retention

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func TestStepsOfALaterFailureKeepTheirNeighbors(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job", "apply", 1, 0)
	f.advanceClocks(2 * testRetention)
	f.saveScript("job", "prepare", 0, 2*testRetention, "10.0.0.9:22")
	f.saveScript("neighbor", "reset", 0, 2*testRetention, "10.0.0.9:22")
	f.advanceClocks(5 * time.Hour)
	f.saveScript("job", "apply", 1, 2*testRetention+5*time.Hour)
	f.expireRuns()
	f.requireRuns("job", "neighbor")
}

func TestRerunKeepsTheNeighborsOfTheFailedAttempt(t *testing.T) {
	for name, testCase := range map[string]struct {
		steps, repeatedSteps []string
		stepInterval         time.Duration
	}{
		"all steps":  {[]string{"prepare", "apply", "report"}, []string{"prepare", "apply", "report"}, 10 * time.Minute},
		"dated step": {[]string{"load-2027-01-04", "load-2027-01-05", "load-2027-01-06"}, []string{"load-2027-01-05"}, 5 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			var clockOffset time.Duration
			for index, step := range testCase.steps { // the second step fails
				f.saveScript("job", step, index%2, clockOffset, "10.0.0.9:22")
				f.saveScript(fmt.Sprint("neighbor", index), "reset", 0, clockOffset, "10.0.0.9:22")
				f.advanceClocks(testCase.stepInterval)
				clockOffset += testCase.stepInterval
			}
			f.advanceClocks(5 * time.Hour)
			for _, step := range testCase.repeatedSteps {
				f.saveScript("job", step, 0, clockOffset+5*time.Hour, "10.0.0.9:22")
			}
			f.saveScript("unrelated", "reset", 0, clockOffset+5*time.Hour, "10.0.0.9:22")
			requireEqual(t, "what keeps neighbor0", f.getListedStatus("neighbor0").KeptFor, []string{"job"})
			for range 2 { // the second pass uses the summary without the expired starts
				f.expireRuns()
				f.requireRuns("job", "neighbor0", "neighbor1", "neighbor2")
			}
		})
	}
}

func TestNeighborsOfARerunDisplaceNoneOfTheFailedAttempt(t *testing.T) {
	f := startWithoutArchive(t)
	steps := []string{"prepare", "apply", "report"}
	for index, step := range steps { // the second step fails
		clockOffset := time.Duration(index) * 10 * time.Minute
		f.saveScript("job", step, index%2, clockOffset, "10.0.0.9:22")
		f.saveScript(fmt.Sprint("neighbor", index), "reset", 0, clockOffset, "10.0.0.9:22")
		f.advanceClocks(10 * time.Minute)
	}
	for _, step := range steps {
		f.saveScript("job", step, 0, 30*time.Minute, "10.0.0.9:22")
	}
	for index := range maxNeighborCount {
		f.saveScript(fmt.Sprint("later", index), "reset", 0, 30*time.Minute, "10.0.0.9:22")
	}
	f.expireRuns()
	requireEqual(t, "remaining neighbors", f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "neighbor*"}), []string{"neighbor0", "neighbor1", "neighbor2"})
}

func TestRerunKeepsTheNeighborOfAStepAfterAMark(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job", "apply", 0, 0)
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "job"))
	f.advanceClocks(10 * time.Minute)
	f.saveScript("job", "rollback", 0, 10*time.Minute, "10.0.0.9:22")
	f.saveScript("neighbor", "reset", 0, 10*time.Minute, "10.0.0.9:22")
	f.advanceClocks(5 * time.Hour)
	for _, run := range []string{"job", "unrelated"} {
		f.saveScript(run, "rollback", 0, 5*time.Hour+10*time.Minute, "10.0.0.9:22")
	}
	f.expireRuns()
	f.requireRuns("job", "neighbor")
}

func TestOnlyANumberNearTheScriptsTimeIsADate(t *testing.T) {
	f := startFixture(t)
	for index := range int64(3) {
		clockOffset := time.Duration(index) * 48 * time.Hour
		f.saveScript("rollout", fmt.Sprint("circuit-", 1600000000+index), 0, clockOffset)
		f.saveScript("cron", fmt.Sprint("backup-", recordingtest.EndTime.Add(clockOffset).Unix()), 0, clockOffset)
		f.advanceClocks(48 * time.Hour)
	}
	f.runMaintenance()
	requireEqual(t, "script counts", []int{len(f.listScripts(f.newCatalog(), "rollout")), len(f.listScripts(f.newCatalog(), "cron"))}, []int{3, 1})
}
