package recording

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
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

func TestRunStatusCountsTheWindows(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	packSize := run.startFollower().pack.GetSize()
	if size := int64(DescribeRun(run.listRun()).DerivedBytes); packSize == 0 || size < packSize {
		t.Errorf("the run has %d derived bytes, expected at least the %d of its pack", size, packSize)
	}
}

func TestWindowsOfAVeryLargeRunAreSpreadOverTheGroups(t *testing.T) {
	t.Parallel()
	run := newFixture(t, storetest.StartGroups(t, 2, nil)).addGrowingRun()
	run.scripts, run.streams[0].Name = run.scripts[:1], "c" // a stream of this name is in the group of the run's records
	run.saveEvents(func() int { return 5 })
	run.WaitUntilReplicated()
	otherStore := 0
	if run.GetStatus(0).StoredBytes > run.GetStatus(quorum.GroupSize).StoredBytes {
		otherStore = quorum.GroupSize
	}
	follower, otherSize := run.newFollower(), run.GetStatus(otherStore).StoredBytes
	follower.maxWindowSize, follower.maxUnspreadSize = 1, 0
	for range 40 {
		run.saveEvents(func() int { return 2 })
		run.extendWindows(follower)
	}
	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	catalog := run.newCatalog()
	run.requireEvents(run.openRecording(catalog, id.String()), run.savedCounts)
	readSize, _ := catalog.GetRepackProgress()
	requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)

	run.WaitUntilReplicated()
	if size := run.GetStatus(otherStore).StoredBytes - otherSize; size < 1000 {
		t.Fatalf("the group without the streams has gained %d bytes, expected some windows", size)
	}

	run.StopStore(otherStore)
	run.StopStore(otherStore + 1)
	opened := run.openRecording(run.newCatalog(), growingRunName)
	requireEqual(t, "recording while the other group is down", Hash(opened.ID), id)
	run.StopStore(otherStore + 2)
	run.requireEvents(opened, run.savedCounts)
}

func TestFollowerTakesALeasedStreamForLive(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.startFollower()
	stream := run.listRun().Streams[0]
	writer, err := run.client.OpenStream(growingRunName, stream.Name, stream.Position)
	requireNoError(t, err)
	defer writer.Close()
	run.WaitUntilReplicated()
	requireEqual(t, "renewed leases", len(run.client.RenewLeases(run.ctx, []*quorum.StreamWriter{writer})), 1)
	later := time.Now().Add(2 * FollowerIdleTimeout)
	requireNoError(t, follower.extendWindows(run.ctx, run.listRun(), later))
	requireEqual(t, "time at which the stream was last live", follower.growthTimes[stream.Name], later)
}
