package recording

import (
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// failingRun is a followed run of three scripts, each on its own host. They end with the statuses 1, 0 and 1.
type failingRun struct {
	*growingRun
	log *eventtest.Log
}

func newFailingRun(t *testing.T) *failingRun {
	run := &failingRun{&growingRun{fixture: startFixture(t)}, eventtest.NewLog()}
	run.addScript("first", 1)
	run.addScript("passing", 0)
	run.addScript("second", 1)
	run.advanceTime(0)
	run.extendWindows(run.newFollower())
	return run
}

func (r *failingRun) addScript(name string, exitCode int) {
	script := recordingtest.NewScript(r.log, name, 3, exitCode)
	r.scripts, r.savedCounts = append(r.scripts, script), append(r.savedCounts, 5)
	r.streams = append(r.streams, (&recordingtest.StreamBuilder{Name: name}).AddScript(script).AddEvents(script, 0, 5, 3))
}

// advanceTime saves a heartbeat in each stream, elapsed after recordingtest.EndTime, and the ends of some scripts.
func (r *failingRun) advanceTime(elapsed time.Duration, endedIndexes ...int) {
	for _, stream := range r.streams {
		stream.Time = recordingtest.EndTime.Add(elapsed)
	}
	for _, index := range endedIndexes {
		r.streams[index].AddEvents(r.scripts[index], 5, len(r.scripts[index].Events), 3)
	}
	for _, stream := range r.streams {
		r.SaveStream(growingRunName, stream.AddSegment(segment.Metadata{}))
	}
}

// maintainRun is a store's pass, during which every host sends a heartbeat. It returns the ID of the latest recording.
func (r *failingRun) maintainRun(elapsed time.Duration) Hash {
	run, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	r.advanceTime(elapsed)
	catalog := r.newCatalog()
	catalog.timeouts.silence = time.Hour
	requireNoError(r.t, catalog.AdvanceRun(r.ctx, run, false))
	run, err = r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	latest, isFound := findFailureSeal(run)
	requireEqual(r.t, "whether it is to be published", hasRecord(run, repackPrefix+latest.Recording.String()), isFound)
	return latest.Recording
}

// findShared returns the ID of the recording that a command with patterns would share, or the zero value.
func (r *failingRun) findShared(patterns ...string) Hash {
	runs, err := r.newCatalog().getRuns(r.ctx, []string{growingRunName})
	requireNoError(r.t, err)
	shared, err := r.newCatalog().newSealer(1).findSharedManifest(WithSharedSeal(r.ctx, patterns), runs)
	if requireNoError(r.t, err); shared == nil {
		return Hash{}
	}
	return Hash(shared.id)
}

func TestStoresSealEachFailureAndCommandsShareThatRecording(t *testing.T) {
	t.Parallel()
	run, none := newFailingRun(t), Hash{}
	run.addScript("endless", 0)
	run.advanceTime(time.Second)
	requireEqual(t, "recording before a failure", run.maintainRun(time.Second), none)
	run.advanceTime(2*time.Second, 0)
	first := run.maintainRun(2 * time.Second)
	requireEqual(t, "whether the failure is sealed", first != none, true)
	requireEqual(t, "recording after only heartbeats", run.maintainRun(3*time.Second), first)
	requireEqual(t, "shared recording", run.findShared("*"), first)
	opened, err := run.newCatalog().OpenRecording(WithSharedSeal(run.ctx, nil), growingRunName)
	requireNoError(t, err)
	requireEqual(t, "opened recording", Hash(opened.ID), first)
	requireNoError(t, opened.Close())

	run.addScript("later", 0)
	run.scripts[4].Script.StartTime = recordingtest.EndTime.Add(4 * time.Second)
	run.streams[4] = (&recordingtest.StreamBuilder{Name: "later"}).AddScript(run.scripts[4]).AddEvents(run.scripts[4], 0, 5, 3)
	run.advanceTime(4*time.Second, 1)
	for pattern, expected := range map[string]Hash{"first": first, "second": first, "passing": none, "later": none, "*": none} {
		requireEqual(t, "shared recording for "+pattern, run.findShared(pattern), expected)
	}
	followUp := run.maintainRun(5 * time.Second)
	requireEqual(t, "whether the end of a script is sealed", followUp != first, true)
	requireEqual(t, "shared recording after that", run.findShared("*"), followUp)

	run.advanceTime(40*time.Second, 2)
	requireEqual(t, "shared recording after another failure", run.findShared(), none)
	second := run.maintainRun(40 * time.Second)
	requireEqual(t, "shared recording once that is sealed", run.findShared(), second)
	run.advanceTime(41*time.Second + maxSharedAge)
	requireEqual(t, "shared recording after a minute", run.findShared(), none)
	requireEqual(t, "recording without a new failure", run.maintainRun(41*time.Second+maxSharedAge), second)
	if fresh := run.sealRun(); fresh == second {
		t.Error("a seal without WithSharedSeal gave the old recording")
	}
}

// sealAsWorker seals the run, and asks for its pack alone.
func (r *failingRun) sealAsWorker(elapsed time.Duration) Hash {
	runs, err := r.newCatalog().getRuns(r.ctx, []string{growingRunName})
	requireNoError(r.t, err)
	r.advanceTime(elapsed)
	catalog := r.newCatalog()
	catalog.timeouts.silence = time.Hour
	sealed, err := catalog.sealRuns(r.ctx, runs)
	requireNoError(r.t, err)
	requireNoError(r.t, r.client.PutRecord(r.ctx, growingRunName, repackPrefix+sealed.id.String()+packOnlySuffix, nil))
	return Hash(sealed.id)
}

func TestOldSealsOfATrailingWorkerLoseTheirPacksAndAreReadOnce(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	shell := run.log.AddScript("shell", "10.0.0.1")
	for range minTableProcessCount {
		shell.ForkChild()
	}
	run.streams = append(run.streams, recordingtest.NewStream("shell", shell))
	run.advanceTime(0)
	follower, ids := run.newFollower(), []Hash{}
	for index := range fullManifestCount + 2 {
		ids = append(ids, run.sealAsWorker(time.Duration(index)*time.Minute))
		if index < 3 {
			requireNoError(t, follower.publishRecording(run.ctx, ids[index], nil))
		}
	}
	requireNoError(t, run.client.PutRecord(run.ctx, growingRunName, repackPrefix+ids[1].String(), nil)) // a user has opened it
	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	garbage, err := run.newCatalog().SelectGarbage(run.ctx, listed, nil)
	requireNoError(t, err)
	requireNoError(t, run.client.RemoveObjects(run.ctx, garbage))
	listed, err = run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	for index, id := range ids[:3] {
		requireEqual(t, "whether the pack remains", hasRecord(listed, getPackRecordPrefix(event.Hash(id))), index > 0)
		requireEqual(t, "whether the manifest remains", hasManifest(listed, id), true)
	}

	var readCount atomic.Int64
	catalog := run.newEditedCatalog(func(request storerpc.Request) (storerpc.Request, func(*storerpc.Response)) {
		if request.Key.Kind == object.KindBlob {
			readCount.Add(1)
		}
		return request, nil
	})
	catalog.cache.HoldsNoBlobs = true
	for _, readsManifests := range []bool{true, false} {
		requireNoError(t, catalog.SaveDeltas(run.ctx, listed))
		_, err = catalog.SelectGarbage(run.ctx, listed, nil)
		requireNoError(t, err)
		requireEqual(t, "whether a pass reads manifests", readCount.Swap(0) > 0, readsManifests)
	}
}

func TestSealsOfATrailingWorkerAreNeitherSharedNorCounted(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	for index := range maxFailureSealCount {
		run.sealAsWorker(time.Duration(index) * time.Second)
	}
	run.advanceTime(20*time.Second, 0)
	run.sealAsWorker(20 * time.Second)
	requireEqual(t, "shared recording before the store's seal", run.findShared(), Hash{})
	prepared := run.maintainRun(21 * time.Second)
	requireEqual(t, "whether the failure is sealed", prepared != Hash{}, true)
	run.sealAsWorker(22 * time.Second)
	requireEqual(t, "shared recording", run.findShared(), prepared)
}

func TestRecordingIsNotSharedIfAHostWasBehind(t *testing.T) {
	t.Parallel()
	_, source := newTestSource()
	sealTime := recordingtest.EndTime
	newManifest := func(segmentCount uint64, lastTimes ...time.Time) *Manifest {
		manifest := source.sealSource(t).Manifest
		manifest.Processes[1].Gaps = []GapEntry{{Gap: event.Gap{Kind: event.GapStillRunning}}}
		manifest.Streams = manifest.Streams[:len(lastTimes)]
		for index, lastTime := range lastTimes {
			manifest.Streams[index].LastTime, manifest.Streams[index].SegmentCount = lastTime.UnixNano(), segmentCount
		}
		return manifest
	}
	current := newManifest(20, sealTime.Add(time.Second), sealTime.Add(time.Second))
	requireEqual(t, "with both hosts in time", newManifest(10, sealTime, sealTime.Add(-maxSharedLag)).canReplace(current), true)
	requireEqual(t, "with a lagging host", newManifest(10, sealTime, sealTime.Add(-2*maxSharedLag)).canReplace(current), false)
	requireEqual(t, "without the stream of an early script", newManifest(10, sealTime).canReplace(current), false)
	requireEqual(t, "with longer streams", newManifest(30, sealTime, sealTime).canReplace(current), false)
}
