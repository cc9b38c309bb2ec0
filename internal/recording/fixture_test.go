package recording

import (
	"context"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/require"
)

var requireNoError = require.NoError

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is\n%+v, expected\n%+v", description, actual, expected)
	}
}

// memorySource holds the streams and blobs of one run without stores.
type memorySource struct {
	streams []*recordingtest.StreamBuilder
	blobs   event.Log
}

func (s *memorySource) ReadStream(_ context.Context, streamIndex int, visit archive.SegmentVisitor) error {
	var position quorum.Position
	for _, stored := range s.streams[streamIndex].Segments {
		position = position.Advance(stored)
		if err := visit(stored, position); err != nil {
			return err
		}
	}
	return nil
}

func (s *memorySource) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return s.blobs.ReadBlob(ctx, hash)
}

// sealSource returns the manifest of a verified run none of whose streams is live.
func (s *memorySource) sealSource(t testing.TB) *sealedManifest {
	t.Helper()
	set := scanSet{runs: []runState{{name: "test", isVerified: true}}, isLive: isNeverLive}
	for index, stream := range s.streams {
		scan := newStreamScan(StreamKey{Run: "test", Name: stream.Name})
		requireNoError(t, s.ReadStream(context.Background(), index, scan.addSegment))
		set.scans = append(set.scans, scan)
	}
	manifest, err := sealManifest(buildManifest(&set))
	requireNoError(t, err)
	return manifest
}

func newLocalCatalog(t testing.TB) *Catalog {
	return NewCatalog(Options{CacheDirectory: t.TempDir(), CacheSize: 1 << 30, ImportDirectory: t.TempDir(), ClientError: errors.New("no stores")})
}

func openStreams(t testing.TB, catalog *Catalog, streams ...*recordingtest.StreamBuilder) *Recording {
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

// fixture is three stores, and the streams that a test has saved in them.
type fixture struct {
	*recordingtest.Cluster
	t      testing.TB
	ctx    context.Context
	client *quorum.Client
}

func startFixture(t testing.TB) *fixture { return newFixture(t, storetest.Start(t)) }

func newFixture(t testing.TB, stores *storetest.Cluster) *fixture {
	cluster := recordingtest.NewCluster(t, stores)
	return &fixture{Cluster: cluster, t: t, ctx: t.Context(), client: cluster.Client}
}

// newCatalog returns a catalog with an empty cache, as on another host. It does not wait
// for heartbeats or for lagging stores.
func (f *fixture) newCatalog() *Catalog {
	catalog := NewCatalog(Options{Client: f.client, CacheDirectory: f.t.TempDir(), CacheSize: 1 << 30, ImportDirectory: f.t.TempDir()})
	catalog.timeouts = timeouts{publication: time.Hour}
	return catalog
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

// sealAndPublish does for one run what the stores' maintenance does.
func (f *fixture) sealAndPublish(publisher *Publisher, name string, now time.Time) error {
	f.t.Helper()
	_, err := publisher.catalog.SealRun(f.ctx, name)
	requireNoError(f.t, err)
	run, err := f.client.GetRun(f.ctx, name)
	requireNoError(f.t, err)
	status := DescribeRun(run)
	return publisher.PublishRecordings(f.ctx, publisher.ListPublications(run, &status), now)
}
