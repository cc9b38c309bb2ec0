package retention

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

const (
	devicePeer   = "10.1.0.1:22"
	databasePeer = "10.0.0.9:5432"
)

// savePassingRuns saves runCount runs whose names start with prefix, and returns the names.
func (f *fixture) savePassingRuns(prefix string, runCount int, clockOffset time.Duration, peer string) (names []string) {
	for index := range runCount {
		names = append(names, fmt.Sprintf("%s%03d", prefix, index))
		f.saveScript(names[index], "job", 0, clockOffset, peer)
	}
	return names
}

// listKeptRuns returns the sorted names of the runs that a listing shows as kept for another.
func (f *fixture) listKeptRuns(filter recording.Filter) (names []string) {
	f.t.Helper()
	statuses, err := ListRuns(f.ctx, f.newCatalog(), filter)
	requireNoError(f.t, err)
	for _, status := range statuses {
		if len(status.KeptFor) > 0 {
			names = append(names, status.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (f *fixture) requireMatchingRuns(pattern string, expected []string) {
	f.t.Helper()
	requireEqual(f.t, "runs that match "+pattern, f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: pattern}), expected)
}

// No listing precedes the expiry, so the stores have to save the selection themselves.
func TestExpiryOfOtherRunsDisplacesNoNeighbor(t *testing.T) {
	f := startWithoutArchive(t)
	expected := f.savePassingRuns("device", 60, -20*time.Second, devicePeer)
	f.savePassingRuns("early", 55, -20*time.Second, databasePeer)
	for _, name := range f.savePassingRuns("pinned", 45, 0, databasePeer) { // these make the database the rarer peer afterwards
		requireNoError(t, f.client.Pin(f.ctx, name))
	}
	f.saveScript("failed", "job", 1, 0, devicePeer, databasePeer)
	f.expireRuns()
	f.requireMatchingRuns("early*", nil)
	f.expireRuns()
	f.requireMatchingRuns("device*", expected)
}

func TestLateRunsDisplaceNoListedNeighbor(t *testing.T) {
	for name, filter := range map[string]recording.Filter{"all runs": {}, "index of a store": {RunPattern: "database*"}} {
		t.Run(name, func(t *testing.T) {
			f := startWithoutArchive(t)
			f.savePassingRuns("database", maxNeighborCount+2, 0, databasePeer)
			f.saveScript("failed", "job", 1, 0, devicePeer, databasePeer)
			f.runMaintenance()
			listed := f.listKeptRuns(filter)
			requireEqual(t, "number of kept runs", len(listed), maxNeighborCount)
			late := f.savePassingRuns("device", 3, 0, devicePeer)
			f.expireRuns()
			f.requireRuns(slices.Concat(listed, late, []string{"failed"})...)
			requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{RunPattern: "d*"}), slices.Concat(listed, late))
		})
	}
}

func TestRepeatedListingsHoldABoundedNumberOfRuns(t *testing.T) {
	f := startWithoutArchive(t)
	f.saveScript("failed", "job", 1, 0, databasePeer)
	for round, expectedCount := range []int{maxNeighborCount, maxHoldCount, maxHoldCount} { // each round is closer to the failure
		f.savePassingRuns(fmt.Sprint("round", round, "-"), maxNeighborCount, time.Duration(round-3)*time.Second, databasePeer)
		requireEqual(t, "number of kept runs", len(f.listKeptRuns(recording.Filter{})), expectedCount)
	}
}

func TestManyFailuresCostEachNeighborOneWrite(t *testing.T) {
	const failureCount = 12
	for name, saveHolds := range map[string]func(*fixture){
		"listing": func(f *fixture) { f.listKeptRuns(recording.Filter{}) },
		"expiry":  (*fixture).expireRuns,
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithoutArchive(t)
			neighbors := f.savePassingRuns("near", maxNeighborCount, 0, databasePeer)
			f.savePassingRuns("far", 1, -20*time.Second, databasePeer)
			for index := range failureCount {
				f.saveScript(fmt.Sprint("failed", index), "job", 1, 0, databasePeer)
			}
			saveHolds(f)
			run, err := f.client.GetRun(f.ctx, neighbors[0])
			requireNoError(t, err)
			requireEqual(t, "number of holds", len(recording.DescribeRun(run).Holds), failureCount)
			isOther := func(record quorum.Object) bool { return !strings.HasPrefix(record.Name, "hold1/") }
			requireEqual(t, "number of hold records", len(slices.DeleteFunc(run.Records, isOther)), 1)
			for index := range failureCount - 1 {
				requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprint("failed", index), false))
			}
			f.expireRuns()
			f.requireMatchingRuns("near*", neighbors)
		})
	}
}

func TestHoldOfARunningScriptOutlastsItsFailure(t *testing.T) {
	f := startWithoutArchive(t)
	listed := f.savePassingRuns("listed", 2, 0, databasePeer)
	script := eventtest.NewLog().AddScript("daemon", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", databasePeer).ExitProcess(1)
	eventCount := len(script.Events)
	stream := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, eventCount-1, eventCount)
	f.SaveStream("daemon", stream)
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), listed)
	f.advanceClocks(time.Hour)
	f.savePassingRuns("closer", maxNeighborCount, time.Hour, databasePeer)
	stream.Time = recordingtest.EndTime.Add(time.Hour)
	f.SaveStream("daemon", stream.AddEvents(script, eventCount-1, eventCount, eventCount))
	f.expireRuns()
	f.requireMatchingRuns("listed*", listed)
}

func TestHoldDoesNotPassToALaterRunWithItsOwnersName(t *testing.T) {
	f := startFixture(t)
	f.saveScript("neighbor", "job", 0, 0, databasePeer)
	f.saveScript("failed", "job", 1, 0, databasePeer)
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), []string{"neighbor"})
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "failed", false))
	f.advanceClocks(time.Hour)
	f.saveScript("failed", "job", 1, time.Hour, databasePeer)
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), nil)
	f.expireRuns()
	f.requireRuns("failed")
}

func TestHoldOfAMarkThatTheIndexLacksStopsAnExpiry(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"marked", "neighbor"} {
		f.saveScript(name, "job", 0, 0, databasePeer)
		requireNoError(t, f.client.Pin(f.ctx, name))
	}
	f.expireRuns()
	requireNoError(t, f.client.Unpin(f.ctx, "neighbor"))
	isExpirable := func() bool {
		run, err := f.client.GetRun(f.ctx, "neighbor")
		requireNoError(t, err)
		objects, err := f.maintainers[0].planExpiry(f.ctx, f.maintainers[0].index.Load(), run)
		requireNoError(t, err)
		return len(objects) > 0
	}
	requireEqual(t, "whether the run may expire before the mark", isExpirable(), true)
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "marked"))
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), []string{"neighbor"})
	requireEqual(t, "whether the run may expire after the listing", isExpirable(), false)
}

func TestReusedNameThatIsListedAsKeptKeepsAStart(t *testing.T) {
	f := startFixture(t)
	for index, name := range []string{"cron", "failed", "cron"} {
		f.saveScript(name, "job", index%2, time.Duration(index)*3*time.Hour, databasePeer)
		f.advanceClocks(3 * time.Hour)
	}
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), []string{"cron"})
	f.expireRuns()
	f.requireRuns("cron", "failed")
}

func TestRerunReleasesNoStepOfAJobThatWasListedAsKept(t *testing.T) {
	f := startFixture(t)
	for index, step := range []string{"prepare", "apply", "prepare", "apply"} {
		exitCode := 0
		if index == 1 {
			exitCode = 1
		}
		f.saveScript("job", step, exitCode, time.Duration(index)*5*time.Hour)
		f.advanceClocks(5 * time.Hour)
		requireEqual(t, "whether the listing announces the expiry of repetitions", f.getListedStatus("job").HasRepetitions, index > 1)
	}
	f.expireRuns()
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "job"), []string{"prepare", "apply"})
}

func TestListedExpiryTimeFollowsTheSettingOfTheStores(t *testing.T) {
	settings := []time.Duration{time.Hour, 2 * time.Hour, testRetention}
	f := startGroups(t, 1, func(options *store.Options) { options.Retention, settings = settings[0], settings[1:] })
	f.saveScript("passed", "job", 0, 0)
	getPeriod := func() time.Duration { return time.Until(f.getListedStatus("passed").ExpiryTime).Round(time.Hour) }
	requireEqual(t, "period on which two stores agree", getPeriod(), 2*time.Hour)
	f.WaitUntilReplicated()
	f.StopStore(1)
	requireEqual(t, "period if the setting of one store is unknown", getPeriod(), time.Hour)
}
