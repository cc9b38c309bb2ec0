package retention

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// startWithEarlyExpiry returns stores that have a minimum retention from their next start on.
func startWithEarlyExpiry(t *testing.T) *fixture {
	f := startFixture(t)
	f.minRetention, f.streamPrefix = testRetention/3, storerpc.EarlyExpiryPrefix
	return f
}

func (f *fixture) getStoredBytes() uint64 {
	f.WaitUntilReplicated()
	return f.GetStatus(0).StoredBytes
}

// saveLargeRuns saves runs that are far larger than their tombstones.
func (f *fixture) saveLargeRuns(prefix string, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(prefix, index))
		f.saveScript(names[index], "job", 0, 0, "10.0.0.8:22")
		requireNoError(f.t, f.client.PutRecord(f.ctx, names[index], "padding", make([]byte, 32<<10)))
	}
	f.runMaintenance()
	return names
}

func TestPassingRunsMakeRoomInFullStores(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveLargeRuns("run", 12)
	f.quota = f.getStoredBytes() * 3 / 4
	f.advanceClocks(testRetention / 2)
	f.runMaintenance()
	requireNoError(t, f.client.CheckWritable(f.ctx))
}

func TestFullStoresExpireTheOldestRunsAndNoneBeforeItsListedTime(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:22")
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:22")
	f.saveScript("pinned", "job", 0, 0)
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "pinned"))
	f.saveLargeRuns("oldest", 16)
	f.advanceClocks(testRetention / 3)
	older := f.saveLargeRuns("older", 16)
	f.advanceClocks(testRetention / 2)
	kept := append(f.saveLargeRuns("recent", 16), "failed", "neighbor", "pinned")
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{RunPattern: "recent0"})
	requireNoError(t, err)
	shown, extension := time.Until(statuses[0].ExpiryTime), statuses[0].Extension
	if shown > f.minRetention || extension != 2*f.minRetention {
		t.Errorf("a recent run is listed for %v and then %v, expected at most %v", shown, extension, f.minRetention)
	}

	f.quota = f.getStoredBytes()
	f.advanceClocks(0)
	f.runMaintenance()
	requireNoError(t, f.client.CheckWritable(f.ctx))
	remaining := slices.DeleteFunc(f.listRunNames(f.newCatalog(), recording.Filter{}), func(name string) bool {
		return strings.HasPrefix(name, "oldest")
	})
	requireEqual(t, "runs besides the oldest", remaining, slices.Sorted(slices.Values(slices.Concat(kept, older))))

	f.quota = 1
	f.advanceClocks(0)
	f.runMaintenance()
	f.runMaintenance()
	f.requireRuns(slices.Sorted(slices.Values(kept))...)
}

func TestOneFullStoreExpiresNothingEarly(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveScript("passed", "job", 0, 0)
	f.runMaintenance()
	f.advanceClocks(testRetention / 2)
	f.runMaintenance()
	for _, maintainer := range f.maintainers {
		maintainer.early.age.Store(int64(f.minRetention))
		run, err := f.client.GetRun(f.ctx, "passed")
		requireNoError(t, err)
		objects, err := maintainer.planExpiry(f.ctx, maintainer.index.Load(), run)
		if requireNoError(t, err); len(objects) == 0 {
			t.Fatal("a store that takes the others for full plans no expiry")
		}
		requireError(t, maintainer.client.Expire(f.ctx, run, objects), quorum.ErrNotApproved.Error())
		maintainer.early.age.Store(0)
	}
	f.WaitUntilReplicated() // a full store cannot catch up
	f.quota = 1
	f.StopStore(0)
	f.StartStore(0)
	f.runMaintenance()
	f.requireRuns("passed")
}

func TestFullStoresKeepTheStartsOfAnEarlierReleaseForTheFullPeriod(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveScript("new", "job", 0, 0)
	f.saveScript("reused", "job", 0, time.Minute)
	f.streamPrefix = ""
	f.saveScript("old", "job", 0, 0)
	f.saveScript("reused", "job", 0, 0)
	f.runMaintenance()
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{RunPattern: "old"})
	requireNoError(t, err)
	if shown := time.Until(statuses[0].ExpiryTime); shown < testRetention-time.Hour || statuses[0].Extension != 0 {
		t.Errorf("the run is listed for %v and then %v, expected %v", shown, statuses[0].Extension, testRetention)
	}
	f.quota = 1
	f.advanceClocks(testRetention - time.Hour)
	_ = f.runPasses(f.maintainers) // the rest of the reused name cannot be sealed without space
	_ = f.runPasses(f.maintainers)
	f.requireRuns("old", "reused")
	run, err := f.client.GetRun(f.ctx, "reused")
	requireNoError(t, err)
	requireEqual(t, "the new start is left", run.AllowsEarlyExpiry(), false)
	requireEqual(t, "queue mark of the old run", f.maintainers[0].index.Load().getMark("old"), "")
	f.advanceClocks(time.Hour + time.Minute)
	_ = f.runPasses(f.maintainers)
	f.requireRuns()
}

func TestRunThatCannotExpireDoesNotStopEarlyExpiry(t *testing.T) {
	f := startWithEarlyExpiry(t)
	f.saveScript("broken", "job", 0, 0)
	f.runMaintenance()
	f.advanceClocks(testRetention / 3)
	f.saveScript("later", "job", 0, 0)
	f.runMaintenance()
	f.isRequestDropped.Store(new(func(_ string, request *storerpc.Request) bool {
		return request.Method == storerpc.MethodApproveRemoval && request.Run == "broken"
	}))
	f.quota = 1
	f.advanceClocks(testRetention / 2)
	for range 2 {
		_ = f.runPasses(f.maintainers) // each proposal for the first run fails
	}
	f.requireRuns("broken")
}
