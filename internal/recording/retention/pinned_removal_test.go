package retention

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/knownissue"
)

// removeWithConcurrentPin removes name without force, and pins it before the first request of the removal for which isTrigger holds.
func (f *fixture) removeWithConcurrentPin(name string, isTrigger func(*storerpc.Request) bool) (removalErr, pinErr error) {
	catalog := f.newCatalog()
	pinOnce := sync.OnceValue(func() error { return catalog.PinRun(f.ctx, name) })
	client := f.newInterceptedClient(func(request *storerpc.Request) bool {
		if isTrigger(request) {
			_ = pinOnce() // the caller gets the error
		}
		return false
	})
	removalErr = recording.NewCatalog(recording.Options{Client: client, CacheDirectory: f.t.TempDir()}).RemoveRun(f.ctx, name, false)
	return removalErr, pinOnce()
}

func TestRemovalRefusesARunThatIsPinnedAfterItsFirstListing(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 8, 1)
	stream := (&recordingtest.StreamBuilder{Name: "stream"}).AddScript(script).AddEvents(script, 0, 10, 10)
	f.SaveStream("running", stream)
	f.SaveRun("finished", 1)
	for _, name := range []string{"finished", "running"} {
		removalErr, pinErr := f.removeWithConcurrentPin(name, func(request *storerpc.Request) bool { return request.Method == storerpc.MethodListQuarantined })
		requireNoError(t, pinErr)
		requireError(t, removalErr, "is pinned; unpin it")
		requireNoError(t, f.newCatalog().UnpinRun(f.ctx, name))
	}
	f.SaveStream("running", stream.AddEvents(script, 10, len(script.Events), 10))
	f.runMaintenance() // it would remove a script that has a tombstone
	f.requireRuns("finished", "running")
}

func TestRemovalRefusesACombinationThatIsPinnedAfterItsFirstListing(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(2, 0)
	f.combineRuns("incident", "run*")
	removalErr, pinErr := f.removeWithConcurrentPin("incident", func(request *storerpc.Request) bool { return request.Method == storerpc.MethodSearchRuns })
	requireNoError(t, pinErr)
	requireError(t, removalErr, "is pinned")
	f.requireRuns("incident", "run00", "run01")
}

func TestPinAndTombstoneOfARemovalDoNotBothSucceed(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	removalErr, pinErr := f.removeWithConcurrentPin("run", func(request *storerpc.Request) bool {
		return request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindTombstone
	})
	var checkErr error
	if removalErr == nil && pinErr == nil {
		checkErr = errors.New("both the pin and the removal have succeeded")
	}
	knownissue.ExpectFailure(t, "rm-deletes-run-pinned-meanwhile", "both the pin and the removal", checkErr)
}

func TestUnpinOfACombinationLeavesARunsOwnUntaggedPin(t *testing.T) {
	for _, groupCount := range []int{1, 2} {
		t.Run(fmt.Sprint(groupCount, " groups"), func(t *testing.T) {
			f := startGroups(t, groupCount)
			f.saveRuns(3, 0)
			f.combineRuns("first", "run0[01]")
			f.combineRuns("second", "run0[12]")
			for _, name := range []string{"run00", "run01", "first", "run00", "run01", "second", "run01", "run02"} {
				requireNoError(t, f.client.Pin(f.ctx, name))
			}
			requireNoError(t, errors.Join(f.newCatalog().UnpinRun(f.ctx, "first"), f.newCatalog().UnpinRun(f.ctx, "second")))
			f.expireRuns()
			f.requireRuns("first", "run00", "run01")
		})
	}
}
