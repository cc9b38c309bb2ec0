package retention

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
	"reprise/internal/storage/tempspace"
)

// replaceMaintainers gives each store a maintainer for which every run is large. The previous ones still approve removals.
func (f *fixture) replaceMaintainers(runFollower func(context.Context, string, *tempspace.Task) error) {
	for index, previous := range f.maintainers {
		options := previous.catalog.GetOptions()
		options.LargeRunSize = 4
		next := NewMaintainer(recording.NewCatalog(options), Options{
			StoreName: previous.storeName, Logger: slog.New(slog.DiscardHandler), RunFollower: runFollower,
		})
		f.maintainers[index], next.probeTimeout, next.followers.ctx = next, previous.probeTimeout, f.ctx
	}
}

// publishRecordings runs one pass on each store, and returns how many recordings those have published.
func (f *fixture) publishRecordings() (count int) {
	f.WaitUntilReplicated()
	for _, maintainer := range f.maintainers {
		publications, err := maintainer.runPass(f.ctx)
		requireNoError(f.t, errors.Join(err, maintainer.publishRecordings(f.ctx, publications)))
		count += len(publications)
	}
	return count
}

func (f *fixture) countEvictable(name string) int {
	run, err := f.client.GetRun(f.ctx, name)
	requireNoError(f.t, err)
	return len(recording.ListEvictable(run))
}

func (f *fixture) saveMemoryCheckpoint(name string) error {
	options := f.newCatalog().GetOptions()
	options.Client = f.NewClient(pki.RoleAdmin) // without an earlier status of the stores
	opened := f.openRecording(recording.NewCatalog(options), name)
	return opened.SaveCheckpoint(f.ctx, opened.ListProcesses()[0].Script, "shim", checkpoint.Entry{Time: 1}, []byte("memory"))
}

// saveWindowForEachSpare saves three windows with different spares, so that each store has two or three of them.
func (f *fixture) saveWindowForEachSpare(runName string) {
	const windowSize = 512 << 10
	run, err := f.client.GetRun(f.ctx, runName)
	requireNoError(f.t, err)
	prefix := "window1/follower/" + recording.FormatID(recording.Hash(sha256.Sum256([]byte(run.Streams[0].Name)))) + "-"
	for number, spareRank := 1, 0; spareRank < quorum.GroupSize; number++ {
		if windowName := prefix + strconv.Itoa(number); storerpc.GetSpareRank(windowName) == spareRank {
			window := make([]byte, windowSize)
			rand.Read(window)
			requireNoError(f.t, f.client.PutDerived(f.ctx, runName, windowName, quorum.NewBytesContent(window)))
			spareRank++
		}
	}
}

func TestOldestPublishedDataMakesRoomForSaves(t *testing.T) {
	f := startFixture(t)
	f.replaceMaintainers(nil)
	for index, name := range []string{"older", "newer"} {
		f.saveScript(name, "job", 1, time.Duration(index)*time.Minute)
		f.WaitUntil("the pack is published", func() bool { return f.publishRecordings() == 0 && f.countEvictable(name) > 0 })
		f.saveWindowForEachSpare(name)
		requireNoError(t, f.saveMemoryCheckpoint(name))
	}
	requireNoError(t, f.client.Pin(f.ctx, "older"))
	f.runMaintenance()
	publishedCount := f.countEvictable("newer")
	requireEqual(t, "published objects with room to spare", f.countEvictable("older"), publishedCount)

	// Checkpoints and copies on spares make the sizes differ. The smallest size as the quota fills every store.
	f.quota = min(f.GetStatus(0).StoredBytes, f.GetStatus(1).StoredBytes, f.GetStatus(2).StoredBytes)
	f.advanceClocks(0)
	requireError(t, f.client.CheckWritable(f.ctx), "no quorum")
	f.WaitUntil("the stores accept saves", func() bool {
		f.runMaintenance()
		return f.client.CheckWritable(f.ctx) == nil
	})
	f.runMaintenance()
	requireEqual(t, "published objects", []int{f.countEvictable("older"), f.countEvictable("newer")}, []int{0, publishedCount})
	older := f.openRecording(f.newCatalog(), "older")
	requireEqual(t, "checkpoints", len(older.ListCheckpoints(older.ListProcesses()[0].Script, "shim")), 0)
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "older"), []string{"job"})
}

func TestNothingIsPublishedOrFollowedInAStoreThatIsNearlyFull(t *testing.T) {
	const quota = 1 << 20
	f := startFixture(t)
	f.quota = quota
	f.advanceClocks(0)
	started, causes := make(chan struct{}, 10), make(chan error, 10)
	f.replaceMaintainers(func(ctx context.Context, _ string, _ *tempspace.Task) error {
		started <- struct{}{}
		<-ctx.Done()
		causes <- context.Cause(ctx)
		return ctx.Err()
	})
	for range 2 {
		f.saveScript("run", "job", 1, 0)
		f.publishRecordings()
	}
	<-started
	requireNoError(t, f.client.PutRecord(f.ctx, "run", "filler", make([]byte, quota*85/100)))
	f.publishRecordings()
	requireEqual(t, "cause of the follower's end", <-causes, errNoRoomForDerived)
	for _, maintainer := range f.maintainers {
		maintainer.followers.running.Wait()
	}
	f.saveScript("run", "job", 1, 0)
	for range 4 {
		requireEqual(t, "publications", f.publishRecordings(), 0)
	}
	requireEqual(t, "later followers", len(started), 0)
	requireError(t, f.saveMemoryCheckpoint("run"), "saves no derived data")
}
