package retention

import (
	"errors"
	"testing"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestAgesFromTwoStoresAreNotCached(t *testing.T) {
	f := startFixture(t)
	names := f.saveRuns(4, 0)
	f.advanceClocks(2*testRetention, 0, 2)
	f.isRequestDropped.Store(new(func(storeName string, request *storerpc.Request) bool {
		return storeName == f.Groups[0].Stores[2].Name && request.Method == storerpc.MethodGetStreamAges
	}))
	f.runMaintenance()
	f.requireRuns(names...)
	f.isRequestDropped.Store(nil)
	f.runMaintenance()
	f.requireRuns()
}

func TestRemovalThatDependsOnASilentStoreIsUnknown(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "job", 0, 0)
	f.WaitUntilReplicated()
	run, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	streams := []object.Info{run.Streams[0].Info}
	f.saveWrongTombstone(object.AppendRemoval(nil, object.NewRemoval(streams[0])))
	removed, err := f.client.SelectRemoved(f.ctx, streams)
	requireNoError(t, err)
	requireEqual(t, "removed count", len(removed), 0)
	f.StopStore(2)
	if removed, err = f.client.SelectRemoved(f.ctx, streams); !errors.Is(err, quorum.ErrNoQuorum) {
		t.Errorf("SelectRemoved returned %v and the error %v, expected %v", removed, err, quorum.ErrNoQuorum)
	}
}
