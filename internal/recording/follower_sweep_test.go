package recording

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

func (r *growingRun) countWindowsOf(follower *Follower) int {
	return len(slices.DeleteFunc(ListWindows(r.listRun()), func(window quorum.Object) bool {
		return getFollowerName(window) != follower.name || isStateWindow(window)
	}))
}

func (r *growingRun) requirePublished(follower *Follower) {
	id, catalog := r.sealRun(), r.newCatalog()
	requireNoError(r.t, follower.publishRecording(r.ctx, id, follower.files))
	opened := r.openRecording(catalog, id.String())
	r.requireEvents(opened, r.savedCounts)
	requireCountedFile(r.t, opened)
	readSize, _ := catalog.GetRepackProgress()
	requireEqual(r.t, "bytes of segments that the reader repacked", readSize, 0)
}

func TestWindowsOfAnotherLineageAreRemovedAfterTheDelay(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	lost := run.startFollower()
	run.saveEvents(func() int { return 30 })
	id, savedCounts := run.sealRun(), slices.Clone(run.savedCounts)
	requireNoError(t, lost.publishRecording(run.ctx, id, lost.files))
	reading := run.openRecording(run.newCatalog(), id.String())
	successor := run.newFollower()
	successor.name = newFollowerName(run.listRun(), "")
	run.saveEvents(func() int { return 30 })
	run.extendWindows(successor)
	windowCount := run.countWindowsOf(lost)
	requireNoError(t, successor.saveStateWhileIdle(run.ctx, run.listRun()))
	requireEqual(t, "windows before the delay", run.countWindowsOf(lost), windowCount)

	for name := range successor.sweep.dueTimes {
		successor.sweep.dueTimes[name] = time.Now()
	}
	requireNoError(t, successor.saveStateWhileIdle(run.ctx, run.listRun()))
	requireEqual(t, "windows after the delay", run.countWindowsOf(lost), 0)
	requireEqual(t, "whether the pack is announced", hasRecord(run.listRun(), getPackRecordPrefix(event.Hash(id))), false)
	run.WaitUntilReplicated()
	run.requireEvents(reading, savedCounts)
	run.requirePublished(successor)
}

func TestFollowerGoesOnAfterRemovingItsOwnWindows(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	follower.sweep.delay = 0
	run.saveEvents(func() int { return 60 })
	run.extendWindows(follower)
	file := follower.files[0]
	discarded := file.saved.Ranges[0].Window
	file.discardBuilder()
	file.rebuildTime = time.Time{}
	run.extendWindows(follower)
	requireNoError(t, follower.saveStateWhileIdle(run.ctx, run.listRun()))
	requireEqual(t, "whether the window exists", hasWindows(run.listRun(), map[string]bool{discarded: true}), false)
	listing := followerListing{run: run.listRun(), savedWindowCount: follower.savedWindowCount.Load()}
	requireEqual(t, "whether the follower is superseded", follower.isSuperseded(listing), false)
	run.requirePublished(follower)

	successor := run.newFollower()
	successor.inheritState(run.ctx, run.listRun())
	requireEqual(t, "size of the inherited pack", successor.pack.GetSize(), follower.pack.GetSize())
}

func TestPublicationKeepsAFewSupersededWindows(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	lost := run.startFollower()
	requireNoError(t, lost.saveState(run.ctx, run.listRun()))
	saved := run.listRun()
	run.saveEvents(func() int { return 1 })
	id, savedCounts := run.sealRun(), slices.Clone(run.savedCounts)
	requireNoError(t, lost.publishRecording(run.ctx, id, lost.files))
	publishedCount := run.countWindowsOf(lost)
	run.saveEvents(func() int { return 1 })
	run.extendWindows(lost) // nothing refers to this window

	successor := run.newFollower()
	successor.inheritState(run.ctx, saved)
	successor.sweep.delay = 0
	run.extendWindows(successor)
	_, err := successor.saveWindow(run.ctx, "", quorum.NewBytesContent(make([]byte, 1<<20)))
	requireNoError(t, err)
	requireNoError(t, successor.saveStateWhileIdle(run.ctx, run.listRun()))
	requireEqual(t, "windows of the lost follower", run.countWindowsOf(lost), publishedCount)
	catalog := run.newCatalog()
	run.requireEvents(run.openRecording(catalog, id.String()), savedCounts)
	readSize, _ := catalog.GetRepackProgress()
	requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
}

func TestUsageIsDividedByWhatObjectsHold(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	run.saveEvents(func() int { return 60 })
	run.requirePublished(follower)
	requireNoError(t, follower.saveState(run.ctx, run.listRun()))
	run.WaitUntilReplicated()
	totals := map[string]uint64{}
	for index := range quorum.GroupSize {
		var sum uint64
		for category, size := range run.MeasureUsage(index, ClassifyObject) {
			sum, totals[category] = sum+size, totals[category]+size
		}
		requireEqual(t, "sum of the categories", sum, run.GetStatus(index).StoredBytes)
	}
	requireEqual(t, "bytes of segments", totals["segments"], quorum.GroupSize*countStreamBytes(run.listRun()))
	for _, category := range []string{"pack_windows", "index_windows", "follower_states", "manifests", "publications"} {
		if totals[category] == 0 {
			t.Errorf("the category %s is empty in %v", category, totals)
		}
	}
}
