package recording

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

func requireError(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one with %q", err, expectedText)
	}
}

func TestRunOpensByNameIDAndPrefixOnAnyHost(t *testing.T) {
	f := startFixture(t)
	script := f.SaveRun("nightly", 1)
	reader := f.newCatalog()
	reader.client = f.NewClient(pki.RoleReader)
	id := f.openRecording(reader, "nightly").ID
	for _, name := range []string{"nightly", id.String(), FormatID(id), strings.ToUpper(id.String()[:minPrefixLength])} {
		opened := f.openRecording(f.newCatalog(), name)
		requireEqual(t, "ID", opened.ID, id)
		requireSameEvents(t, readEvents(t, opened, 0), script.Events)
		code, err := opened.ReadBlob(f.ctx, event.Hash(opened.manifest.Blobs[0]))
		requireNoError(t, err)
		requireEqual(t, "code", string(code), recordingtest.Code)
		_, err = opened.ReadBlob(f.ctx, id)
		requireError(t, err, "is not part of recording")
	}
	for _, name := range []string{"", "other", "0000", strings.Repeat("0", 64)} {
		if _, err := reader.OpenRecording(f.ctx, name); !errors.Is(err, ErrNotFound) {
			t.Errorf("opening %q gave %v, expected %v", name, err, ErrNotFound)
		}
	}
}

func TestLateTailGivesANewRecordingAndAltersNoOldOne(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 10, 1)
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 20, 3))
	early := f.openRecording(f.newCatalog(), "run")
	requireEqual(t, "gaps", listGapKinds(early), map[string][]event.GapKind{"script": {event.GapLostTail}})

	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "restarted"}).AddScript(script).AddEvents(script, 15, len(script.Events), 4))
	late := f.openRecording(f.newCatalog(), "run")
	requireSameEvents(t, readEvents(t, late, 0), script.Events)
	reopened := f.openRecording(f.newCatalog(), early.ID.String())
	requireEqual(t, "processes of the old recording", reopened.ListProcesses(), early.ListProcesses())
	requireEqual(t, "events of the old recording", readEvents(t, reopened, 0), readEvents(t, early, 0))
}

func TestSealWaitsForWhatHappensAfterItsSnapshot(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 3, 0)
	for name, testCase := range map[string]struct {
		extendStream func(*recordingtest.StreamBuilder)
		settle       time.Duration
		expectedGaps map[string][]event.GapKind
	}{
		"end":       {func(b *recordingtest.StreamBuilder) { b.AddEvents(script, 5, len(script.Events), 4) }, time.Hour, map[string][]event.GapKind{}},
		"heartbeat": {func(b *recordingtest.StreamBuilder) { b.AddSegment(segment.Metadata{}) }, 0, map[string][]event.GapKind{"script": {event.GapStillRunning}}},
	} {
		stream := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script).AddEvents(script, 0, 5, 5)
		f.SaveStream(name, stream)
		catalog := f.newCatalog()
		catalog.timeouts = timeouts{settle: testCase.settle, silence: time.Hour}
		snapshot, err := catalog.findTarget(f.ctx, name)
		requireNoError(t, err)
		testCase.extendStream(stream)
		f.SaveStream(name, stream)
		found, err := catalog.resolveTarget(f.ctx, snapshot)
		requireNoError(t, err)
		requireEqual(t, name+": gaps", listGapKinds(f.openRecording(catalog, found.manifest.id.String())), testCase.expectedGaps)
	}
	requireEqual(t, "gaps once the heartbeats have stopped", listGapKinds(f.openRecording(f.newCatalog(), "heartbeat")),
		map[string][]event.GapKind{"script": {event.GapLostTail}})
}

func TestSealWaitsForEventsBehindAnUploadOfCode(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 3, 0)
	stream := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script)
	f.SaveStream("run", stream)
	catalog := f.newCatalog()
	catalog.timeouts = timeouts{settle: time.Nanosecond, silence: time.Hour, flush: time.Hour}
	snapshot, err := catalog.findTarget(f.ctx, "run")
	requireNoError(t, err)
	f.SaveStream("run", stream.AddSegment(segment.Metadata{HasBacklog: true}))
	var found *sealedManifest
	var sealing sync.WaitGroup
	sealing.Go(func() { found, err = catalog.sealRuns(f.ctx, snapshot.runs) })
	time.Sleep(25 * pollInterval) // lets a seal that does not wait finish
	f.SaveStream("run", stream.AddEvents(script, 0, len(script.Events), len(script.Events)))
	sealing.Wait()
	requireNoError(t, err)
	requireEqual(t, "gap count", found.countGaps(event.GapStillRunning), 0)
}

// The stores have the same segments as for a script that is running.
func TestGapOfALateEndSaysUntilWhenNoneWasSaved(t *testing.T) {
	f := startFixture(t)
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 3, 0)
	stream := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script)
	f.SaveStream("run", stream)
	catalog := f.newCatalog()
	catalog.timeouts = timeouts{settle: time.Nanosecond, silence: time.Hour, flush: time.Hour}
	snapshot, err := catalog.findTarget(f.ctx, "run")
	requireNoError(t, err)
	f.SaveStream("run", stream.AddEvents(script, 0, len(script.Events)-1, len(script.Events))) // the end is still in transit
	found, err := catalog.sealRuns(f.ctx, snapshot.runs)
	requireNoError(t, err)
	expected := "no end was saved as of " + recordingtest.EndTime.UTC().Format("2006-01-02T15:04:05") + ".000Z"
	requireEqual(t, "detail of the gap", found.Processes[0].Gaps[0].Detail, expected)
}

func TestSealFlushesTheLocalAgentFirst(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	catalog.options.Flush = func(_ context.Context, runPattern string) error {
		requireEqual(t, "pattern", runPattern, `a\[1]`)
		f.SaveRun("a[1]", 0)
		return nil
	}
	requireEqual(t, "names", listNames(f.openRecording(catalog, "a[1]")), []string{"a[1]"})
}

func TestListingWaitsForASlowAgentOnlyWhileItCanSave(t *testing.T) {
	f := startFixture(t)
	catalog, notices := f.newCatalog(), ""
	catalog.timeouts.flush, catalog.options.Notify = time.Hour, func(message string) { notices += message }
	catalog.options.Flush = func(ctx context.Context, _ string) error {
		f.SaveRun("run", 0)
		return ctx.Err()
	}
	requireEqual(t, "runs", f.listRunNames(catalog, Filter{}), []string{"run"})
	requireEqual(t, "notices", notices, "")

	f.StopStore(0)
	f.StopStore(1)
	catalog.options.Flush = func(ctx context.Context, _ string) error {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	f.listRunNames(catalog, Filter{RunPattern: "other"})
	requireError(t, errors.New(notices), "may have unsaved events")
}

func TestSealSurvivesTheLossOfAnyStore(t *testing.T) {
	f := startFixture(t)
	for index, run := range []string{"a", "b", "c"} {
		script := f.SaveRun(run, 0)
		f.StopStore(index)
		opened := f.openRecording(f.newCatalog(), run)
		requireEqual(t, "gaps", listGapKinds(opened), map[string][]event.GapKind{})
		requireSameEvents(t, readEvents(t, opened, 0), script.Events)
		f.StartStore(index)
		f.WaitUntilReplicated()
	}
}

func TestOneStoreGivesAnUnverifiedRecording(t *testing.T) {
	f := startFixture(t)
	script := f.SaveRun("run", 0)
	sealed := f.openRecording(f.newCatalog(), "run")
	f.WaitUntilReplicated()
	f.StopStore(0)
	f.StopStore(1)
	catalog := f.newCatalog()
	unverified := f.openRecording(catalog, "run")
	requireEqual(t, "gaps", listGapKinds(unverified), map[string][]event.GapKind{"unverified": {event.GapUnverified}})
	requireSameEvents(t, readEvents(t, f.openRecording(catalog, unverified.ID.String()), 0), script.Events)
	requireEqual(t, "gaps of the sealed recording", listGapKinds(f.openRecording(f.newCatalog(), sealed.ID.String())), map[string][]event.GapKind{})
	_, err := catalog.OpenRecording(f.ctx, "other")
	requireError(t, err, "too few of them are up")
}

func TestSegmentsThatEveryStoreLostAreAGap(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	f.SaveStream("run", recordingtest.NewStream("kept", recordingtest.NewScript(log, "kept", 1, 0)))
	f.SaveStream("run", recordingtest.NewStream("lost", recordingtest.NewScript(log, "lost", 1, 0)))
	sealed := f.openRecording(f.newCatalog(), "run")
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(index)
	}
	for index := range quorum.GroupSize {
		paths, err := filepath.Glob(filepath.Join(f.GetDirectory(index), "objects-*", "*"))
		requireNoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if requireNoError(t, err); bytes.Contains(content, []byte("\x04lost")) { // the name in its key
				requireNoError(t, os.Remove(path))
			}
		}
		f.StartStore(index)
	}
	f.WaitUntilReplicated()

	requireEqual(t, "gaps", listGapKinds(f.openRecording(f.newCatalog(), "run")), map[string][]event.GapKind{"data_loss": {event.GapDataLoss}})
	_, err := f.newCatalog().OpenRecording(f.ctx, sealed.ID.String())
	requireError(t, err, `stream "lost"`)
}

func TestCheckpointsAndHeaderPlacementDoNotChangeTheProcesses(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	script := log.AddScript("script", "10.0.0.1")
	child := script.ForkChild().AddGap(event.GapOverflow, 2).ExitProcess(0)
	script.WaitChild(child).ExitProcess(0)
	stream := recordingtest.NewStream("first", script, child)
	inData := &stream.Segments[3]
	*inData = quorum.Segment{Data: slices.Concat(inData.Metadata, inData.Data)}
	for length := range stream.Segments {
		f.SaveStream("test", &recordingtest.StreamBuilder{Name: stream.Name, Segments: stream.Segments[:length+1]})
		catalog := f.newCatalog()
		catalog.checkpointInterval = 1
		_, err := catalog.SealRun(f.ctx, "test")
		requireNoError(t, err)
	}
	run, err := f.client.GetRun(f.ctx, "test")
	requireNoError(t, err)
	requireEqual(t, "checkpoint count", len(listCheckpoints(run)), 1)
	scanner := &runScanner{client: f.client}
	requireNoError(t, scanner.loadCheckpoint(f.ctx, run))
	requireEqual(t, "segments in the checkpoint", scanner.scans["first"].Stream.SegmentCount, uint64(len(stream.Segments)))
	opened := f.openRecording(f.newCatalog(), "test")
	requireEqual(t, "ID", opened.ID, (&memorySource{streams: []*recordingtest.StreamBuilder{stream}}).sealSource(t).id)
	requireEqual(t, "processes", opened.ListProcesses(), log.ListProcesses())
}

func TestCheckpointWithoutItsChainIsNotUsed(t *testing.T) {
	f := startFixture(t)
	stream := recordingtest.NewStream("first", recordingtest.NewScript(eventtest.NewLog(), "script", 10, 0))
	f.SaveStream("test", &recordingtest.StreamBuilder{Name: stream.Name, Segments: stream.Segments[:3]})
	run, err := f.client.GetRun(f.ctx, "test")
	requireNoError(t, err)
	scanner := &runScanner{client: f.client}
	requireNoError(t, scanner.scanRun(f.ctx, run))
	scanner.scans["first"].Chain = segment.Chain{} // release 0.1.0 does not know the field
	requireNoError(t, scanner.saveCheckpoint(f.ctx, 1))
	f.SaveStream("test", stream)
	requireEqual(t, "ID", f.openRecording(f.newCatalog(), "test").ID, (&memorySource{streams: []*recordingtest.StreamBuilder{stream}}).sealSource(t).id)
}

func TestReaderOfAPublishedPackFetchesOnlyItsOwnScript(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	scripts := []*eventtest.Process{recordingtest.NewScript(log, "a", 3000, 1), recordingtest.NewScript(log, "b", 3000, 0), recordingtest.NewScript(log, "c", 1, 0)}
	f.SaveStream("failed", recordingtest.NewStream("first", scripts...))
	f.SaveRun("passed", 0)
	f.SaveRun("opened", 0)
	catalog := f.newCatalog()
	catalog.largeRunSize = 0
	f.openRecording(catalog, "opened")
	for run, expected := range map[string]bool{"failed": true, "opened": true, "passed": false} {
		publisher := NewPublisher(f.newCatalog(), nil, slog.New(slog.DiscardHandler))
		publisher.catalog.largeRunSize = 0
		requireNoError(t, f.sealAndPublish(publisher, run, eventtest.StartTime))
		requireEqual(t, "whether the pack of "+run+" is published", f.openRecording(f.newCatalog(), run).pack.Load().File == nil, expected)
	}

	catalog = f.newCatalog()
	opened := f.openRecording(catalog, "failed")
	requireSameEvents(t, readEvents(t, opened, 1), scripts[1].Events)
	var isCached []bool
	for _, hash := range opened.pack.Load().Chunks {
		_, err := os.Stat(catalog.cache.GetBlobPath(hash))
		isCached = append(isCached, err == nil)
	}
	requireEqual(t, "whether each chunk was fetched", isCached, []bool{false, false, true, true, false})

	opened.pack.Load().Chunks[0] = event.Hash{} // no store has this blob
	requireSameEvents(t, readEvents(t, opened, 0), scripts[0].Events)
}

func TestRunIsReadableWhenTheStoresAreFull(t *testing.T) {
	var maxStoredBytes uint64
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.MaxStoredBytes = maxStoredBytes })
	f := newFixture(t, cluster)
	script := f.SaveRun("run", 1)
	f.WaitUntilReplicated()
	maxStoredBytes = 1
	for index := range quorum.GroupSize {
		f.StopStore(index)
		f.StartStore(index)
		f.WaitUntilCaughtUp()
	}
	requireSameEvents(t, readEvents(t, f.openRecording(f.newCatalog(), "run"), 0), script.Events)
	requireEqual(t, "failed runs", f.listRunNames(f.newCatalog(), Filter{OnlyFailed: true}), []string{"run"})
	if _, err := f.newCatalog().SealRun(f.ctx, "run"); !errors.Is(err, errNotSaved) {
		t.Fatalf("error is %v, expected %v", err, errNotSaved)
	}
}

func TestSummaryOfARemovedRunIsNoEvidenceOfLoss(t *testing.T) {
	f := startFixture(t)
	f.SaveStream("run", recordingtest.NewStream("removed", recordingtest.NewScript(eventtest.NewLog(), "removed", 20, 0), recordingtest.NewScript(eventtest.NewLog(), "other", 20, 0)))
	catalog := f.newCatalog()
	removed := f.openRecording(catalog, "run")
	requireNoError(t, errors.Join(catalog.RemoveRun(f.ctx, "run", false), catalog.announceManifest(f.ctx, removed.manifest)))
	f.SaveRun("run", 0)
	requireEqual(t, "gaps", listGapKinds(f.openRecording(f.newCatalog(), "run")), map[string][]event.GapKind{})
}
