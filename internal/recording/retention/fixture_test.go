package retention

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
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

func requireError(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is\n%+v, expected\n%+v", description, actual, expected)
	}
}

// fixture is three stores, and the streams that a test has saved in them.
type fixture struct {
	*recordingtest.Cluster
	t      testing.TB
	ctx    context.Context
	client *quorum.Client
}

func startFixture(t testing.TB) *fixture {
	cluster := recordingtest.NewCluster(t, storetest.Start(t))
	return &fixture{Cluster: cluster, t: t, ctx: t.Context(), client: cluster.Client}
}

// newCatalog returns a catalog with an empty cache, as on another host.
func (f *fixture) newCatalog() *recording.Catalog {
	return recording.NewCatalog(recording.Options{Client: f.client, CacheDirectory: f.t.TempDir(), CacheSize: 1 << 30, Retention: testRetention})
}

func (f *fixture) openRecording(catalog *recording.Catalog, name string) *recording.Recording {
	f.t.Helper()
	opened, err := catalog.OpenRecording(f.ctx, name)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (f *fixture) listScripts(catalog *recording.Catalog, name string) (names []string) {
	f.t.Helper()
	for _, process := range f.openRecording(catalog, name).ListProcesses() {
		names = append(names, process.Name)
	}
	return names
}

func (f *fixture) listRunNames(catalog *recording.Catalog, filter recording.Filter) (names []string) {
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
func (f *fixture) runMaintenance(now time.Time) {
	f.t.Helper()
	for _, storeName := range f.client.GetStoreNames() {
		maintainer := NewMaintainer(f.newCatalog(), nil, storeName, slog.New(slog.DiscardHandler))
		maintainer.probeTimeout = storetest.Timeout
		for range 3 {
			_, err := maintainer.runPass(f.ctx, now)
			requireNoError(f.t, err)
		}
	}
}
