package recording

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// failingRun is a followed run of three scripts, each on its own host. They end with the statuses 1, 0 and 1.
type failingRun struct {
	*growingRun
	log *eventtest.Log
	// silentIndexes are the scripts whose hosts send no heartbeat during a command.
	silentIndexes []int
}

func newFailingRun(t *testing.T) *failingRun { return newFailingRunIn(startFixture(t)) }

func newFailingRunIn(f *fixture) *failingRun {
	run := &failingRun{growingRun: &growingRun{fixture: f}, log: eventtest.NewLog()}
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
	latest := findLatestSeal(run)
	isRequested := hasRecord(run, repackPrefix+latest.Recording.String())
	requireEqual(r.t, "whether it is to be published", isRequested, latest.HasFailed)
	return latest.Recording
}

// findShared returns the ID of the recording that a command with patterns would share, or the zero value.
func (r *failingRun) findShared(patterns ...string) Hash {
	return r.findEarlier(SealRequirements{Patterns: patterns})
}

func (r *failingRun) getSnapshot() *quorum.Run {
	run, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	return run
}

func (r *failingRun) findEarlier(requirements SealRequirements) Hash {
	snapshot := r.getSnapshot()
	for index, stream := range r.streams { // a heartbeat during the command
		if !slices.Contains(r.silentIndexes, index) {
			r.SaveStream(growingRunName, stream.AddSegment(segment.Metadata{}))
		}
	}
	catalog := r.newCatalog()
	catalog.timeouts.silence = time.Nanosecond // it lists the run once more
	shared, err := catalog.findEarlierManifest(r.ctx, snapshot, requirements)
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
	opened, err := run.newCatalog().OpenRecording(WithSharedSeal(run.ctx, SealRequirements{}), growingRunName)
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
	for _, test := range []struct {
		requirements SealRequirements
		expected     Hash
	}{
		{SealRequirements{EndsAtFailure: true}, second},
		{SealRequirements{EndsAtFailure: true, Patterns: []string{"*"}}, second},
		{SealRequirements{EndsAtFailure: true, Patterns: []string{"absent"}}, none},
		{SealRequirements{EndsAtFailure: true, Access: "second:2"}, second},
		{SealRequirements{EndsAtFailure: true, Access: "second"}, second},
		{SealRequirements{EndsAtFailure: true, Access: "endless"}, none},
		{SealRequirements{EndsAtFailure: true, Access: "second:1000"}, none},
		{SealRequirements{EndsAtFailure: true, Access: "endless:1"}, none},
		{SealRequirements{Patterns: []string{"first", "passing"}}, second},
		{SealRequirements{Patterns: []string{"first", "endless"}}, none},
	} {
		description := fmt.Sprintf("old recording for %+v", test.requirements)
		requireEqual(t, description, run.findEarlier(test.requirements), test.expected)
	}
	if fresh := run.sealRun(); fresh == second {
		t.Error("a seal without WithSharedSeal gave the old recording")
	}
}

func TestSharedRecordingNeedsAHeartbeatOfEachSelectedScript(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	run.advanceTime(time.Second, 0)
	sealed := run.maintainRun(time.Second)
	run.silentIndexes = []int{2}
	for pattern, expected := range map[string]Hash{"first": sealed, "passing": sealed, "second": {}, "*": {}} {
		requirements := SealRequirements{Patterns: []string{pattern}, EndsAtFailure: true}
		requireEqual(t, "shared recording for "+pattern, run.findEarlier(requirements), expected)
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

func TestPublishedRecordingIsPreferredToALaterOneThatIsPending(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	run.advanceTime(time.Second, 0)
	published := run.maintainRun(time.Second)
	requireNoError(t, run.client.PutRecord(run.ctx, growingRunName, repackPrefix+published.String()+doneSuffix+"1", nil))
	run.advanceTime(2*time.Second, 1)
	pending := run.maintainRun(2 * time.Second)
	requireEqual(t, "recording for the failed script", run.findShared("first"), published)
	requireEqual(t, "recording for the script that ended later", run.findShared("passing"), pending)
}

func TestPublishedRecordingReplacesThatOfAnEndedRunUntilThatIsPublished(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	run.advanceTime(time.Second, 0, 2)
	earlier := run.maintainRun(time.Second)
	markPublished := func(id Hash) {
		requireNoError(t, run.client.PutRecord(run.ctx, growingRunName, repackPrefix+id.String()+doneSuffix+"1", nil))
	}
	sealRun := func(mayLackEnd bool) Hash {
		ctx := WithSharedSeal(run.ctx, SealRequirements{EndsAtFailure: true, MayLackEnd: mayLackEnd})
		sealed, err := run.newCatalog().sealRuns(ctx, []*quorum.Run{run.getSnapshot()})
		requireNoError(t, err)
		return Hash(sealed.id)
	}
	run.advanceTime(2*time.Second, 1)
	requireEqual(t, "recording that is not published", run.findEarlier(SealRequirements{MayLackEnd: true}), Hash{})
	markPublished(earlier)
	requireEqual(t, "recording before the last seal", sealRun(true), earlier)
	final := run.sealRun()
	requireEqual(t, "recording after the last seal", sealRun(true), earlier)
	requireEqual(t, "recording for another command", sealRun(false), final)
	markPublished(final)
	requireEqual(t, "recording once the last is published", sealRun(true), final)
}

func TestFollowerSealsAndPublishesAFailureInPlaceOfTheStore(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	run.advanceTime(time.Second, 0)
	requireNoError(t, run.newCatalog().AdvanceFollowedRun(run.ctx, run.getSnapshot(), false))
	requireEqual(t, "recording of the store", findLatestSeal(run.getSnapshot()).Recording, Hash{})
	follower, progress := run.newFollower(), &runProgress{}
	follower.catalog.timeouts.silence = time.Hour
	for range 2 { // the second time it finds nothing new
		listing := followerListing{run: run.getSnapshot(), time: time.Now().Add(time.Minute)}
		run.advanceTime(2 * time.Second)
		requireNoError(t, follower.waitForFiles(follower.sealFailure(run.ctx, listing, progress)))
		sealed := listPreparedSeals(run.getSnapshot())
		requireEqual(t, "number of recordings", len(sealed), 1)
		isDone := hasRecord(run.getSnapshot(), repackPrefix+sealed[0].Recording.String()+doneSuffix)
		requireEqual(t, "whether the failure is published", sealed[0].HasFailed && isDone, true)
	}
}

func TestFollowerSealsOnceForAllCommandsThatWait(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	run.advanceTime(time.Second, 1)
	snapshot, follower := run.getSnapshot(), run.newFollower()
	ids := make([]Hash, 5)
	var commands sync.WaitGroup
	for index := range ids {
		catalog := run.newCatalog()
		catalog.timeouts.follower, catalog.timeouts.publication = time.Hour, time.Hour
		commands.Go(func() {
			shared, err := catalog.findSharedManifest(WithSharedSeal(run.ctx, SealRequirements{}), []*quorum.Run{snapshot})
			if err == nil && shared != nil {
				ids[index] = Hash(shared.id)
			}
		})
	}
	ctx, cancel := context.WithCancel(run.ctx)
	var following sync.WaitGroup
	following.Go(func() { _ = follower.FollowRun(ctx) })
	commands.Wait()
	cancel()
	following.Wait()
	sealed := listPreparedSeals(run.getSnapshot())
	requireEqual(t, "number of recordings", len(sealed), 1)
	for _, id := range ids {
		requireEqual(t, "recording of a command", id, sealed[0].Recording)
	}
}

func TestCommandRefusesTheFollowersRecordingIfItLacksSegments(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	early := run.sealAsWorker(time.Second)
	answer := sealRequestPrefix + Hash{}.String() + sealedSuffix + early.String()
	requireNoError(t, run.client.PutRecord(run.ctx, growingRunName, answer, nil))
	run.advanceTime(2*time.Second, 0)
	ctx := WithSharedSeal(run.ctx, SealRequirements{})
	shared, err := run.newCatalog().findSharedManifest(ctx, []*quorum.Run{run.getSnapshot()})
	if shared != nil || err != nil {
		t.Errorf("findSharedManifest gave a manifest (%v) and the error %v, expected neither", shared != nil, err)
	}
}

func TestOutlineOmitsChildrenAndHasLaterFailures(t *testing.T) {
	t.Parallel()
	run := newFailingRun(t)
	shell := run.log.AddScript("shell", "10.0.0.1")
	for range minTableProcessCount {
		shell.ForkChild()
	}
	run.streams = append(run.streams, recordingtest.NewStream("shell", shell))
	run.advanceTime(0)
	scanner := run.newCatalog().newSealer(1).scanners[0]
	requireNoError(t, scanner.scanRun(run.ctx, run.getSnapshot()))
	requireNoError(t, scanner.saveCheckpoint(run.ctx, 1))
	saved, err := scanner.readOutline(run.ctx, listCheckpoints(run.getSnapshot())[0])
	requireNoError(t, err)
	requireEqual(t, "processes of the shell", len(saved[run.getSnapshot().Streams[3].Name].Processes), 1)

	run.advanceTime(time.Second, 0, 1)
	outline, err := run.newCatalog().scanOutline(run.ctx, run.getSnapshot(), nil)
	requireNoError(t, err)
	failedCount, endedCount := outline.countEndedScripts()
	counts := [3]int{len(outline.Processes), failedCount, endedCount}
	requireEqual(t, "counts of processes, failures and ends", counts, [3]int{4, 1, 2})
	requireEqual(t, "data loss gaps", outline.countGaps(event.GapDataLoss), 0)
}

func FuzzDecodeOutline(f *testing.F) {
	encoded, err := encodeOutline(map[string]*streamScan{"stream": newStreamScan(StreamKey{})})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, prefix []byte) {
		if _, err := decodeOutline(prefix); err == nil && getOutlineSize(prefix) > len(prefix) {
			t.Errorf("an outline of %d bytes was decoded from %d", getOutlineSize(prefix), len(prefix))
		}
	})
}

func TestRoundTripsToOpenASharedRecording(t *testing.T) {
	const maxRoundCount = 6
	run := newFailingRun(t)
	run.advanceTime(time.Second, 0)
	id, follower := run.maintainRun(time.Second), run.newFollower()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	requireNoError(t, follower.sealer.scanRuns(run.ctx, []*quorum.Run{run.getSnapshot()}))
	requireNoError(t, follower.sealer.scanners[0].saveCheckpoint(run.ctx, 1))
	run.advanceTime(time.Hour)
	run.WaitUntilReplicated()
	roundCount := run.countRounds(t, func(t *testing.T, catalog *Catalog) {
		ctx := WithSharedSeal(t.Context(), SealRequirements{EndsAtFailure: true})
		opened, err := catalog.OpenRecording(ctx, growingRunName)
		requireNoError(t, err)
		requireEqual(t, "recording", Hash(opened.ID), id)
		requireNoError(t, opened.Close())
	})
	if roundCount > maxRoundCount {
		t.Errorf("opening took %d sequential round trips, expected at most %d", roundCount, maxRoundCount)
	}
}
