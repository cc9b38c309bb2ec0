package recording

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// exchangeEditor may return another request, and a function that modifies the response to it.
type exchangeEditor func(storerpc.Request) (storerpc.Request, func(*storerpc.Response))

type editedConnection struct {
	storerpc.Connection
	edit exchangeEditor
}

func (c editedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	edited, editResponse := c.edit(*request)
	c.Connection.Send(&edited, func(response *storerpc.Response, err error) {
		if err == nil && editResponse != nil {
			editResponse(response)
		}
		onResponse(response, err)
	})
}

func (f *fixture) newEditedCatalog(edit exchangeEditor) *Catalog {
	identity, catalog := f.IssueIdentity("engineer", pki.RoleReader), f.newCatalog()
	catalog.client = f.NewConfiguredClient(quorum.Config{
		Groups: f.Groups, Identity: identity, Timeout: storetest.Timeout,
		Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			return editedConnection{storerpc.NewDialer(identity, nil)(endpoint), edit}
		},
	})
	return catalog
}

func damageRanges(response *storerpc.Response) {
	var damaged []byte
	for rest := response.Payload; len(rest) > 0; {
		var entry object.Entry
		entry, _, rest, _ = object.DecodeEntry(rest)
		entry.Data = slices.Clone(entry.Data)
		slices.Reverse(entry.Data)
		damaged = object.AppendEntry(damaged, entry, object.Hash{})
	}
	response.Payload = damaged
}

func TestWholeEntriesReplaceRangesThatAreDamagedOrIgnored(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	follower.catalog.pageBlockCount = 1
	for range 3 {
		run.saveEvents(func() int { return 20 })
		run.extendWindows(follower)
	}
	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	for _, isOldStore := range []bool{false, true} {
		var editCount atomic.Int64
		catalog := run.newEditedCatalog(func(request storerpc.Request) (storerpc.Request, func(*storerpc.Response)) {
			if request.Method != storerpc.MethodRead || len(request.Payload) == 0 {
				return request, nil
			}
			if editCount.Add(1); isOldStore {
				request.Payload = nil
				return request, nil
			}
			return request, damageRanges
		})
		opened := run.openRecording(catalog, id.String())
		requireEqual(t, "pages", len(opened.pack.Load().Pages), len(run.scripts))
		run.requireEvents(opened, run.savedCounts)
		requireCountedFile(t, opened)
		readSize, _ := catalog.GetRepackProgress()
		requireEqual(t, "bytes of segments that the reader repacked", readSize, 0)
		requireEqual(t, "whether ranges were requested", editCount.Load() > 0, true)
	}

	opened := run.openRecording(run.newCatalog(), id.String())
	opened.pack.Load().Pages[1].Hash[0]++ // as if its blob were lost
	run.requireEvents(opened, run.savedCounts)
	requireEqual(t, "whether the pack is local after the loss of a page", opened.pack.Load().File != nil, true)
}

func TestCanceledReadLeavesTheDownloadToOthers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.SaveRun("run", 0)
	opened := f.openRecording(f.newCatalog(), "run")
	hash := opened.manifest.Blobs[0]
	for index := range quorum.GroupSize {
		f.FreezeStore(index)
	}
	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	if _, err := opened.ReadBlob(ctx, [32]byte(hash)); err != nil && !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
	for index := range quorum.GroupSize {
		f.ResumeStore(index)
	}
	content, err := opened.ReadBlob(f.ctx, [32]byte(hash))
	requireNoError(t, err)
	requireEqual(t, "content", string(content), recordingtest.Code)
}

func TestSealFindsTheCheckpointThatReplacesTheListedOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	stream := recordingtest.NewStream("first", recordingtest.NewScript(eventtest.NewLog(), "script", 10, 0))
	var listings []*quorum.Run
	for _, length := range []int{3, len(stream.Segments)} {
		f.SaveStream("test", &recordingtest.StreamBuilder{Name: stream.Name, Segments: stream.Segments[:length]})
		run, err := f.client.GetRun(f.ctx, "test")
		requireNoError(t, err)
		scanner := &runScanner{client: f.client}
		requireNoError(t, scanner.scanRun(f.ctx, run))
		requireNoError(t, scanner.saveCheckpoint(f.ctx, 1))
		listings = append(listings, run)
	}
	f.WaitUntilReplicated()
	sealer := f.newCatalog().newSealer(1)
	runs, err := sealer.loadCheckpoints(f.ctx, listings[1:])
	requireNoError(t, err)
	requireEqual(t, "segments in the checkpoint", sealer.scanners[0].scans["first"].Stream.SegmentCount, uint64(len(stream.Segments)))
	requireEqual(t, "listed segments", runs[0].Streams[0].Length, uint64(len(stream.Segments)))

	plain, err := encodeGob(sealer.scanners[0].scans) // as release 0.4.0 saves it
	requireNoError(t, err)
	scans, err := decodeCheckpoint(f.ctx, plain)
	requireNoError(t, err)
	requireEqual(t, "stream in a plain checkpoint", scans["first"].Stream, sealer.scanners[0].scans["first"].Stream)
}

func TestWindowThatIsDamagedOnAllStoresCountsAsLost(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	run.saveEvents(func() int { return 60 })
	run.extendWindows(follower)
	id := run.sealRun()
	requireNoError(t, follower.publishRecording(run.ctx, id, follower.files))
	for code, isLost := range map[storerpc.Code]bool{storerpc.CodeDamaged: true, storerpc.CodeUnavailable: false} {
		catalog := run.newEditedCatalog(func(request storerpc.Request) (storerpc.Request, func(*storerpc.Response)) {
			if request.Method != storerpc.MethodRead || request.Key.Kind != object.KindDerived {
				return request, nil
			}
			return request, func(response *storerpc.Response) { response.Code, response.Payload = code, nil }
		})
		published, err := run.openRecording(catalog, id.String()).OpenPublishedFile(run.ctx, "counted")
		requireNoError(t, err)
		if _, err := io.ReadAll(published); err == nil || errors.Is(err, os.ErrNotExist) != isLost {
			t.Errorf("the code %q gives the error %v, expected one that matches os.ErrNotExist: %t", code, err, isLost)
		}
	}
}
