package recording

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

func (r *growingRun) listRun() *quorum.Run {
	listed, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	return listed
}

func TestSuccessorContinuesFromTheSavedState(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	for range 3 {
		run.saveEvents(func() int { return 30 })
		run.extendWindows(follower)
		requireNoError(t, follower.saveState(run.ctx, run.listRun()))
		packSize, fileSize := follower.pack.GetSize(), follower.files[0].stableSize
		run.saveEvents(func() int { return 3 })
		run.extendWindows(follower) // this work is lost

		follower = run.newFollower()
		follower.inheritState(run.ctx, run.listRun())
		requireEqual(t, "size of the inherited pack", follower.pack.GetSize(), packSize)
		id := run.sealRun()
		requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
		requireEqual(t, "size of the inherited file", follower.files[0].builder.(*countingBuilder).restoredSize, fileSize)
		catalog := run.newCatalog()
		opened := run.openRecording(catalog, id.String())
		run.requireEvents(opened, run.savedCounts)
		requireCountedFile(t, opened)
		readSize, _ := catalog.GetRepackProgress()
		requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
	}
	stateWindows := slices.DeleteFunc(ListWindows(run.listRun()), func(window quorum.Object) bool { return !isStateWindow(window) })
	requireEqual(t, "windows of states (a chunk and its list)", len(stateWindows), 2)
}

func TestSuccessorIgnoresAStateWhoseWindowWasRemoved(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	lost, successor := run.startFollower(), run.newFollower()
	requireNoError(t, lost.saveState(run.ctx, run.listRun()))
	requireNoError(t, run.client.RemoveObjects(run.ctx, slices.DeleteFunc(ListWindows(run.listRun()), isStateWindow)))
	successor.inheritState(run.ctx, run.listRun())
	requireEqual(t, "size of the inherited pack", successor.pack.GetSize(), 0)
}

func TestResumedFollowerKeepsTheWindowsThatItsSuccessorInherited(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	paused, successor := run.startFollower(), run.newFollower()
	requireNoError(t, paused.saveState(run.ctx, run.listRun()))
	successor.inheritState(run.ctx, run.listRun())
	run.saveEvents(func() int { return 5 })
	run.extendWindows(successor)
	run.resumeFollower(paused)
	requireEqual(t, "whether the inherited windows exist", hasWindows(run.listRun(), successor.isInherited), true)
}

func TestFollowerPublishesARecordingThatItHasPassed(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	requireNoError(t, follower.saveState(run.ctx, run.listRun()))
	run.saveEvents(func() int { return 30 })
	id := run.sealRun()
	run.saveEvents(func() int { return 30 })
	run.extendWindows(follower)
	requireNoError(t, follower.saveState(run.ctx, run.listRun()))
	builder := follower.files[0].builder
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	requireCountedFile(t, run.openRecording(run.newCatalog(), id.String()))
	requireEqual(t, "whether the follower has kept its builder", follower.files[0].builder == builder, true)
}

func TestFollowerReadsReleasedBlocksFromItsWindows(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	follower.maxWindowSize, follower.maxLocalSize = 500, 1
	for range 8 {
		run.saveEvents(func() int { return 10 })
		run.extendWindows(follower)
	}
	manifest, err := follower.catalog.fetchManifest(run.ctx, event.Hash(run.sealRun()))
	requireNoError(t, err)
	opened, err := follower.extendPack(run.ctx, manifest)
	requireNoError(t, err)
	requireEqual(t, "start of the local blocks", follower.localStart.Load(), slices.Max(follower.packWindows.starts))
	for range minWindowReadCount + 1 {
		run.requireEvents(opened, run.savedCounts)
	}
	if len(follower.windowCache.copies) == 0 {
		t.Error("no window was fetched whole")
	}
}

func TestScanFetchesWholeWindows(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	for range windowReadAheadCount {
		run.saveEvents(func() int { return 10 })
		run.extendWindows(follower)
	}
	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	opened := run.openRecording(run.newCatalog(), id.String())
	defer opened.BeginScan()()
	for range minWindowReadCount {
		readEvents(t, opened, 0)
	}
	opened.scanCache.Load().fetches.Wait()
	requireNoError(t, run.client.RemoveObjects(run.ctx, ListWindows(run.listRun())))
	run.WaitUntilReplicated()
	run.requireEvents(opened, run.savedCounts)
	requireEqual(t, "whether the pack was built again", opened.pack.Load().File != nil, false)
	for index, script := range run.scripts {
		first := slices.IndexFunc(script.Events, func(current event.Event) bool { return current.Time != 0 })
		requireEqual(t, "time of the first event", opened.ListFirstTimes(run.ctx)[index], script.Events[first].Time)
	}
}

func TestStateOutlastsAFailedBuild(t *testing.T) {
	t.Parallel()
	run, failure := newGrowingRun(t), errors.New("the stores do not answer")
	follower := run.startFollower()
	requireNoError(t, follower.saveState(run.ctx, run.listRun()))
	file, savedSize := follower.files[0], follower.files[0].stableSize
	file.discardBuilder()
	file.rebuildTime = time.Time{}
	for _, expected := range []error{failure, nil} {
		file.NewBuilder = func(output *os.File) (FileBuilder, error) {
			return &countingBuilder{file: output, extendErr: expected}, nil
		}
		requireEqual(t, "whether the build has the expected result", errors.Is(follower.extendWindows(run.ctx, run.listRun(), time.Now()), expected), true)
	}
	requireEqual(t, "size of the restored file", file.builder.(*countingBuilder).restoredSize, savedSize)
}

// blockedBuilder calls onSave and then saves no state until its context ends.
type blockedBuilder struct {
	FileBuilder
	onSave func()
}

func (b blockedBuilder) SaveState(ctx context.Context) ([]byte, error) {
	b.onSave()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRequestInterruptsTheSavingOfAState(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	requireNoError(t, run.client.PutRecord(run.ctx, growingRunName, repackPrefix+run.sealRun().String(), nil))
	follower.files[0].builder = blockedBuilder{follower.files[0].builder, func() { follower.noteRequests(run.listRun()) }}
	requireNoError(t, follower.saveStateWhileIdle(run.ctx, run.listRun()))
	requireEqual(t, "pending requests", len(follower.listPending()), 1)
}

func (f *Follower) saveState(ctx context.Context, run *quorum.Run) error {
	state, err := f.encodeState(ctx)
	if f.pipelines.Wait(); err != nil {
		return err
	}
	f.sweep.fileWindows = state.usedWindows
	return f.uploadState(ctx, run, state.content, state.packSize)
}

func (f *Follower) saveStateWhileIdle(ctx context.Context, run *quorum.Run) error {
	f.startStateUpload(ctx, run)
	return f.waitForFiles(f.finishStateUpload(ctx, run))
}
