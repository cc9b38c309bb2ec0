package recording

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

const testRetention = 72 * time.Hour

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is\n%+v, expected\n%+v", description, actual, expected)
	}
}

// streamBuilder encodes events as an agent does.
type streamBuilder struct {
	name     string
	segments []quorum.Segment
	time     time.Time // of every segment; the default is testEndTime
}

var testEndTime = eventtest.StartTime.Add(time.Minute)

func (b *streamBuilder) addSegment(metadata segment.Metadata, ranges ...*segment.RangeEncoder) *streamBuilder {
	metadata.Time = cmp.Or(b.time, testEndTime).UnixNano()
	encoded, err := segment.Encode(&metadata, ranges)
	if err != nil {
		panic(err)
	}
	header, body := segment.Split(encoded, object.MaxMetadataSize)
	b.segments = append(b.segments, quorum.Segment{Metadata: header, Data: body})
	return b
}

func (b *streamBuilder) addScript(process *eventtest.Process) *streamBuilder {
	return b.addSegment(segment.Metadata{Scripts: []event.Script{*process.Script}})
}

// addEvents adds process.Events[first:next] in segments of segmentLength events.
func (b *streamBuilder) addEvents(process *eventtest.Process, first, next, segmentLength int) *streamBuilder {
	accessCount := uint64(0)
	var encoder segment.RangeEncoder
	for index := range process.Events[:next] {
		e := &process.Events[index]
		if index >= first {
			if (index-first)%segmentLength == 0 {
				encoder.Reset(process.Key, accessCount)
			}
			encoder.Append(e)
			if (index-first+1)%segmentLength == 0 || index == next-1 {
				b.addSegment(segment.Metadata{}, &encoder)
			}
		}
		if gap, isGap := event.FindGap(e, accessCount); isGap {
			accessCount += uint64(max(gap.AccessCount, 0))
		} else if e.Kind == event.KindEntry {
			accessCount = e.Access
		}
	}
	return b
}

// newStream returns a stream with the registrations and all events of processes.
func newStream(name string, processes ...*eventtest.Process) *streamBuilder {
	builder := &streamBuilder{name: name}
	for _, process := range processes {
		if process.Parent == event.NoParent {
			builder.addScript(process)
		}
		builder.addEvents(process, 0, len(process.Events), 1+len(process.Events)/8)
	}
	return builder
}

// memorySource holds the streams and blobs of one run without stores.
type memorySource struct {
	streams []*streamBuilder
	blobs   event.Log
}

func (s *memorySource) readStream(_ context.Context, streamIndex int, visit segmentVisitor) error {
	var position quorum.Position
	for _, stored := range s.streams[streamIndex].segments {
		position = position.Advance(stored)
		if err := visit(stored, position); err != nil {
			return err
		}
	}
	return nil
}

func (s *memorySource) readBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return s.blobs.ReadBlob(ctx, hash)
}

// sealSource returns the manifest of a verified run none of whose streams is live.
func (s *memorySource) sealSource(t testing.TB) *sealedManifest {
	t.Helper()
	set := scanSet{runs: []runState{{name: "test", isVerified: true}}, isLive: isNeverLive}
	for index, stream := range s.streams {
		scan := newStreamScan(StreamKey{Run: "test", Name: stream.name})
		requireNoError(t, s.readStream(context.Background(), index, scan.addSegment))
		set.scans = append(set.scans, scan)
	}
	manifest, err := sealManifest(buildManifest(&set))
	requireNoError(t, err)
	return manifest
}

func newLocalCatalog(t testing.TB) *Catalog {
	return NewCatalog(Options{CacheDirectory: t.TempDir(), CacheSize: 1 << 30, ImportDirectory: t.TempDir(), ClientError: errors.New("no stores")})
}

func openStreams(t testing.TB, catalog *Catalog, streams ...*streamBuilder) *Recording {
	t.Helper()
	source := &memorySource{streams: streams}
	opened, err := catalog.openResolved(context.Background(), &resolved{manifest: source.sealSource(t), source: source})
	requireNoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func drainReader(reader event.Reader) (events []event.Event, err error) {
	defer reader.Close()
	for {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return events, err
		}
		events = append(events, batch...)
	}
}

func readEvents(t testing.TB, log event.Log, processIndex int) []event.Event {
	t.Helper()
	reader, err := log.OpenEvents(context.Background(), processIndex)
	requireNoError(t, err)
	events, err := drainReader(reader)
	requireNoError(t, err)
	return events
}

// requireSameEvents ignores the time of gap events, which a manifest does not keep.
func requireSameEvents(t testing.TB, actual, expected []event.Event) {
	t.Helper()
	requireEqual(t, "event count", len(actual), len(expected))
	for index, e := range expected {
		if e.Kind == event.KindGap {
			e.Time = 0
		}
		requireEqual(t, "event", actual[index], e)
	}
}

func listNames(log event.Log) (names []string) {
	for _, process := range log.ListProcesses() {
		names = append(names, process.Name)
	}
	return names
}

// newScript returns a script that makes requestCount requests, maps code and exits.
func newScript(log *eventtest.Log, name string, requestCount, exitCode int) *eventtest.Process {
	script := log.AddScript(name, "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379")
	code := log.AddBlob([]byte(testCode))
	script.AddInput(event.CallImage, 0, eventtest.NewBuffers(event.RoleFileContent|event.RoleReference, code[:]))
	for index := range requestCount {
		digest := sha256.Sum256([]byte{byte(index), byte(index >> 8), byte(index >> 16)})
		script.SendPayload(3, "GET "+name).ReceivePayload(3, string(digest[:]))
	}
	return script.ExitProcess(exitCode)
}

const testCode = "print('code')"

// fixture is three stores, and the streams that a test has saved in them.
type fixture struct {
	*storetest.Cluster
	t      testing.TB
	ctx    context.Context
	client *quorum.Client
}

func startFixture(t testing.TB) *fixture {
	cluster := storetest.Start(t)
	return &fixture{Cluster: cluster, t: t, ctx: t.Context(), client: cluster.NewClient(pki.RoleAdmin)}
}

// newCatalog returns a catalog with an empty cache, as on another host. It does not wait
// for heartbeats or for lagging stores.
func (f *fixture) newCatalog() *Catalog {
	catalog := NewCatalog(Options{Client: f.client, CacheDirectory: f.t.TempDir(), CacheSize: 1 << 30, ImportDirectory: f.t.TempDir(), Retention: testRetention})
	catalog.timeouts = timeouts{probe: storetest.Timeout}
	return catalog
}

// saveStream may be called again after the stream has grown.
func (f *fixture) saveStream(run string, stream *streamBuilder) {
	f.t.Helper()
	code := []byte(testCode)
	requireNoError(f.t, f.client.SaveBlobs(f.ctx, run, "owner", []quorum.Blob{{Hash: sha256.Sum256(code), Open: quorum.NewBytesContent(code)}}))
	writer, err := f.client.OpenStream(run, stream.name, quorum.Position{})
	requireNoError(f.t, err)
	defer writer.Close()
	for _, stored := range stream.segments {
		_, err := writer.Append(stored)
		requireNoError(f.t, err)
	}
	requireNoError(f.t, writer.WaitUntilSaved(f.ctx, uint64(len(stream.segments))))
}

// saveRun saves a run of one script that is named like the run.
func (f *fixture) saveRun(run string, exitCode int) *eventtest.Process {
	f.t.Helper()
	script := newScript(eventtest.NewLog(), run, 3, exitCode)
	f.saveStream(run, newStream("first", script))
	return script
}

func (f *fixture) openRecording(catalog *Catalog, name string) *Recording {
	f.t.Helper()
	opened, err := catalog.OpenRecording(f.ctx, name)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (f *fixture) listRunNames(catalog *Catalog, filter Filter) (names []string) {
	f.t.Helper()
	statuses, err := catalog.ListRuns(f.ctx, filter)
	requireNoError(f.t, err)
	for _, status := range statuses {
		names = append(names, status.Name)
	}
	slices.Sort(names)
	return names
}

// runMaintenance runs the passes that every store needs to see, seal and then act on a run.
func (f *fixture) runMaintenance(now time.Time, configure func(*Catalog)) {
	f.t.Helper()
	for _, storeName := range f.client.GetStoreNames() {
		catalog := f.newCatalog()
		if configure != nil {
			configure(catalog)
		}
		maintainer := NewMaintainer(catalog, storeName, slog.New(slog.DiscardHandler))
		for range 3 {
			requireNoError(f.t, runPassAndPublish(f.ctx, maintainer, now))
		}
	}
}

// runPassAndPublish is one iteration of Maintainer.RunPasses that waits for its publications.
func runPassAndPublish(ctx context.Context, maintainer *Maintainer, now time.Time) error {
	publications, err := maintainer.runPass(ctx, now)
	return cmp.Or(err, maintainer.publishRecordings(ctx, publications, now))
}
