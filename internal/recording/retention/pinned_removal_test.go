package retention

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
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

func TestScriptThatStartsAfterTheFirstListingOfARemovalIsRemovedWhole(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "earlier", 1, 0)
	script := recordingtest.NewScript(eventtest.NewLog(), "later", 8, 0)
	startOnce := sync.OnceValue(func() error {
		return (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 10, 10).Save(f.ctx, f.client, "run")
	})
	client := f.newInterceptedClient(func(request *storerpc.Request) bool {
		return request.Method == storerpc.MethodListQuarantined && startOnce() != nil
	})
	requireNoError(t, recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()}).RemoveRun(f.ctx, "run", false))
	requireNoError(t, startOnce())
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "second"}).AddScript(script).AddEvents(script, 10, len(script.Events), 10))
	f.runMaintenance()
	f.requireRuns()
}

// A restarted agent sends all spool files of a name in one stream.
func TestRestOfARemovedScriptIsRemovedFromTheStreamOfALaterScript(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	removed, later := recordingtest.NewScript(log, "removed", 8, 0), recordingtest.NewScript(log, "later", 8, 0)
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "first"}).AddScript(removed).AddEvents(removed, 0, 10, 10))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "run", false))
	f.SaveStream("run", recordingtest.NewStream("recovered", later).AddScript(removed).AddEvents(removed, 10, len(removed.Events), 10))
	f.runMaintenance()
	var checkErr error
	if names := f.listScripts(f.newCatalog(), "run"); len(names) != 1 {
		checkErr = fmt.Errorf("the run has the scripts %q", names)
	}
	knownissue.ExpectFailure(t, "removed-script-stays-after-spool-resend", `"removed"`, checkErr)
}

// removeWithLatePin removes a run without force. Before its first tombstone it starts a pin, and calls onPinSaved
// once that is saved.
func (f *fixture) removeWithLatePin(name string, onPinSaved func()) (removalErr, pinErr error) {
	pinned, isTriggered, isReleased := make(chan error, 1), make(chan struct{}), make(chan struct{})
	trigger := sync.OnceFunc(func() { close(isTriggered) })
	client := f.newInterceptedClient(func(request *storerpc.Request) bool {
		if request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindTombstone {
			trigger()
			<-isReleased
		}
		return false
	})
	removed := make(chan error, 1)
	catalog := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: f.t.TempDir()})
	go func() { removed <- catalog.RemoveRun(f.ctx, name, false) }()
	<-isTriggered
	go func(pinner *recording.Catalog) { pinned <- pinner.PinRun(f.ctx, name) }(f.newCatalog())
	f.WaitUntil("the pin is saved", func() bool {
		run, err := f.client.GetRun(f.ctx, name)
		return err == nil && run.IsPinned
	})
	onPinSaved()
	close(isReleased)
	return <-removed, <-pinned
}

func TestPinAndTombstoneOfARemovalDoNotBothSucceed(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	removalErr, pinErr := f.removeWithLatePin("run", func() {})
	requireNoError(t, removalErr)
	requireError(t, pinErr, quorum.ErrExpiring.Error())
	f.runMaintenance()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestPinThatTheStoresConfirmOutlastsAStalledRemoval(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	removalErr, pinErr := f.removeWithLatePin("run", func() { requireNoError(t, f.client.CancelExpiry(f.ctx, "run")) })
	requireNoError(t, pinErr)
	requireError(t, removalErr, "is pinned")
	f.runMaintenance()
	f.requireCode("run")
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

func TestUnpinOfACombinationLeavesTheUntaggedPinOfALaterStart(t *testing.T) {
	f := startFixture(t)
	for _, run := range []string{"a", "ab", "b"} {
		f.saveScript(run, "job", 0, 0)
	}
	f.combineRuns("first", "a*")
	requireNoError(t, errors.Join(f.client.Pin(f.ctx, "first"), f.client.Pin(f.ctx, "a"), f.client.Pin(f.ctx, "ab")))
	f.saveScript("ab", "later", 0, 0)
	f.combineRuns("second", "*b")
	requireNoError(t, errors.Join(f.client.Pin(f.ctx, "second"), f.client.Pin(f.ctx, "ab"), f.client.Pin(f.ctx, "b")))
	requireNoError(t, f.newCatalog().UnpinRun(f.ctx, "first"))
	shared, err := f.client.GetRun(f.ctx, "ab")
	requireNoError(t, err)
	if pins := slices.DeleteFunc(shared.ListObjects(), func(listed quorum.Object) bool { return listed.Kind != object.KindPin }); len(pins) != 2 {
		t.Errorf("the shared run has the pins %v, expected both, since nothing tells which covers the later start for the second combination", pins)
	}
}

func TestConfirmationOfAKeptRunDoesNotStopItsRemoval(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	before, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	// The intent of the removal is saved before its first tombstone.
	confirmOnce := sync.OnceValue(func() error { return f.client.ConfirmKept(f.ctx, before) })
	client := f.newInterceptedClient(func(request *storerpc.Request) bool {
		if request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindTombstone {
			_ = confirmOnce() // checked below
		}
		return false
	})
	catalog := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()})
	requireNoError(t, catalog.RemoveRun(f.ctx, "run", false))
	requireNoError(t, confirmOnce())
	f.requireRuns()
}
