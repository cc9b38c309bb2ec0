package retention

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

// savedFailure is a failed start of the failure group "timeout".
type savedFailure struct {
	run      string
	lifetime recording.Interval
}

// saveFailures saves count failures, 3 hours apart, in the runs that getRunName returns for their indexes.
func (f *fixture) saveFailures(count int, getRunName func(index int) string) (failures []savedFailure) {
	for index := range count {
		run, offset := getRunName(index), time.Duration(index-count)*3*time.Hour
		script := newScriptAt(offset)
		script.ExitProcess(1)
		stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: recordingtest.EndTime.Add(offset)}
		f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
		requireNoError(f.t, f.client.PutRecord(f.ctx, run, fmt.Sprintf("%s%s/timeout/0", recording.FailurePrefix, script.Script.ID), nil))
		failures = append(failures, savedFailure{run, recording.Interval{Start: script.Script.StartTime, End: stream.Time}})
	}
	return failures
}

func (f *fixture) holdFailure(owner, held savedFailure) {
	hold := recording.Hold{Owner: []byte(owner.run), OwnerEndTime: owner.lifetime.End, Intervals: []recording.Interval{held.lifetime}}
	requireNoError(f.t, f.newCatalog().AddHolds(f.ctx, held.run, []recording.Hold{hold}))
}

func (f *fixture) expireWithFailureLimit(failureLimit int) {
	f.expireRuns()
	for range 2 { // the second round finds the holds whose owners have expired
		f.advanceClocks(2 * time.Hour)
		for _, maintainer := range f.maintainers {
			maintainer.failureLimit = failureLimit
		}
		f.runMaintenance()
	}
}

func TestFailureLimitReleasesFailuresThatHoldEachOther(t *testing.T) {
	f := startFixture(t)
	f.heldStates = nil
	failures := f.saveFailures(12, func(index int) string { return fmt.Sprintf("job%02d", index) })
	for index, later := range failures[1:] {
		f.holdFailure(later, failures[index])
		f.holdFailure(failures[index], later)
	}
	requireNoError(t, f.client.Pin(f.ctx, "job05"))
	f.expireWithFailureLimit(2)
	f.requireRuns("job00", "job01", "job04", "job05", "job06", "job10", "job11")
}

func TestFailureLimitReleasesAChainOfFailuresInAReusedName(t *testing.T) {
	f := startFixture(t)
	f.heldStates = nil
	failures := f.saveFailures(8, func(int) string { return "nightly" })
	for index, later := range failures[1:] {
		f.holdFailure(later, failures[index])
	}
	f.expireWithFailureLimit(2)
	requireEqual(t, "the first start, the newest and the one that it holds", len(f.listScripts(f.newCatalog(), "nightly")), 3)
}
