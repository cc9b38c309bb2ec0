package retention

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/require"
)

const testRetention = 72 * time.Hour

var testPolicy = policy{retention: testRetention}

var requireNoError = require.NoError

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

// fixture is stores with their maintainers, and the streams that a test has saved in them.
type fixture struct {
	*recordingtest.Cluster
	t      testing.TB
	ctx    context.Context
	client *quorum.Client
	// retentions and quota apply from the next start of a store.
	retentions   []time.Duration
	minRetention time.Duration
	quota        uint64
	// streamPrefix starts the names of the streams of saveScript.
	streamPrefix string
	maintainers  []*Maintainer
	// usesSpareSpace applies from the next start too. Without it the stores count as half full, so that only the ranking keeps a neighbor.
	usesSpareSpace bool
	// indexDisks, where they are not nil, keep the maintainers' indexes across restarts.
	indexDisks [3 * quorum.GroupSize]disk.Disk
	// listedCount counts the objects in the listings that the maintainers have got.
	listedCount atomic.Int64
	// areBlobsUnreadable makes the maintainers' reads of blobs fail.
	areBlobsUnreadable atomic.Bool
	// isRequestDropped, if set, selects the maintainers' requests that fail.
	isRequestDropped atomic.Pointer[func(storeName string, request *storerpc.Request) bool]
}

// requestFilter fails the requests for which isDropped holds.
type requestFilter struct {
	storerpc.Connection
	isDropped func(*storerpc.Request) bool
}

func (c requestFilter) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.isDropped(request) {
		go onResponse(nil, errors.New("injected request error"))
	} else {
		c.Connection.Send(request, onResponse)
	}
}

// blobReadBlocker fails the reads of blobs while isBlocking is set, and counts listed objects.
type blobReadBlocker struct {
	storerpc.Connection
	isBlocking  *atomic.Bool
	listedCount *atomic.Int64
}

func (c blobReadBlocker) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.isBlocking.Load() && request.Method == storerpc.MethodRead && request.Key.Kind == object.KindBlob {
		go onResponse(nil, errors.New("injected read error"))
	} else {
		c.Connection.Send(request, func(response *storerpc.Response, err error) {
			if err == nil {
				c.listedCount.Add(int64(len(response.Objects)))
			}
			onResponse(response, err)
		})
	}
}

func startFixture(t *testing.T) *fixture { return startGroups(t, 1) }

// startWithoutArchive is startFixture for tests with many objects, since advanceClocks cannot age an archived one.
func startWithoutArchive(t *testing.T) *fixture {
	return startGroups(t, 1, disableArchive)
}

func disableArchive(options *store.Options) { options.ArchiveCount = 1 << 20 }

func startGroups(t *testing.T, groupCount int, optionChanges ...func(*store.Options)) *fixture {
	if !storetest.IsSimulated(t) {
		t.Parallel()
	}
	storeCount := groupCount * quorum.GroupSize
	f := &fixture{t: t, ctx: t.Context(), retentions: slices.Repeat([]time.Duration{testRetention}, storeCount), maintainers: make([]*Maintainer, storeCount)}
	cacheDirectory := t.TempDir()
	f.Cluster = recordingtest.NewCluster(t, storetest.StartGroups(t, groupCount, func(index int, options *store.Options) {
		dialStore := options.Dialer
		if dialStore == nil {
			dialStore = storerpc.NewDialer(options.Identity, nil)
		}
		client, err := quorum.NewClient(quorum.Config{Groups: options.Groups, Identity: options.Identity, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			return requestFilter{blobReadBlocker{dialStore(endpoint), &f.areBlobsUnreadable, &f.listedCount}, func(request *storerpc.Request) bool {
				isDropped := f.isRequestDropped.Load()
				return isDropped != nil && (*isDropped)(endpoint.Name, request)
			}}
		}})
		requireNoError(t, err)
		t.Cleanup(client.Close)
		catalog := recording.NewCatalog(recording.Options{
			Client: client, CacheDirectory: filepath.Join(cacheDirectory, rand.Text()),
			Retention: f.retentions[index], MinRetention: f.minRetention,
		})
		f.maintainers[index] = NewMaintainer(catalog, Options{StoreName: options.Name, Logger: slog.New(slog.DiscardHandler), Disk: f.indexDisks[index], MinIndexedCount: 1})
		f.maintainers[index].probeTimeout = storetest.Timeout
		if !f.usesSpareSpace {
			f.maintainers[index].minLowSpaceCount = 0
		}
		options.SearchRuns = f.maintainers[index].SearchRuns
		options.CheckRemoval, options.MaxStoredBytes = f.maintainers[index].CheckRemoval, f.quota
		for _, changeOptions := range optionChanges {
			changeOptions(options)
		}
	}))
	f.client = f.Client
	return f
}

// advanceClocks restarts all stores as if duration had passed on the clocks of those with the given indexes, or of all.
func (f *fixture) advanceClocks(duration time.Duration, indexes ...int) {
	f.t.Helper()
	f.WaitUntilReplicated()
	for index := range f.maintainers {
		f.StopStore(index)
	}
	for index := range f.maintainers {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			f.AgeFiles(index, "objects-*/*", duration)
			f.AgeFiles(index, "epochs/*", duration)
		}
		f.StartStore(index)
	}
	f.WaitUntilCaughtUp()
}

// saveScript saves one start of a script that connects to peers. Its host's clock shows recordingtest.EndTime plus clockOffset at its end.
func (f *fixture) saveScript(run, name string, exitCode int, clockOffset time.Duration, peers ...string) {
	f.t.Helper()
	script := eventtest.NewLog().AddScript(name, "10.0.0.1")
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.StartTime = script.Script.ID, script.Script.StartTime.Add(clockOffset)
	script.Script.Processor = "processor" // an agent of release 0.1.0 set none
	for _, peer := range peers {
		script.ConnectSocket(3, "10.0.0.1:40000", peer)
	}
	script.ExitProcess(exitCode)
	for index := range script.Events { // a later script has a later monotonic time too, or it would follow a step of the wall clock
		script.Events[index].Time += int64(max(clockOffset, 0))
	}
	streamName := f.streamPrefix + rand.Text()
	stream := &recordingtest.StreamBuilder{Name: streamName, Time: recordingtest.EndTime.Add(clockOffset)}
	f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
}

// countObjects returns the number of objects of each run that has any.
func (f *fixture) countObjects() map[string]int {
	f.t.Helper()
	counts := map[string]int{}
	requireNoError(f.t, f.client.ScanRuns(f.ctx, nil, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			counts[run.Name] = len(run.ListObjects())
		}
	}))
	return counts
}

func (f *fixture) requireRuns(expected ...string) {
	f.t.Helper()
	requireEqual(f.t, "runs", f.listRunNames(f.newCatalog(), recording.Filter{}), expected)
}

func (f *fixture) requireCode(name string) {
	f.t.Helper()
	requireNoError(f.t, f.client.ReadBlob(f.ctx, sha256.Sum256([]byte(recordingtest.Code)), io.Discard))
	f.openRecording(f.newCatalog(), name)
}

// newCatalog returns a catalog with an empty cache, as on another host.
func (f *fixture) newCatalog() *recording.Catalog {
	return recording.NewCatalog(recording.Options{
		Client: f.client, CacheDirectory: f.t.TempDir(), CacheSize: 1 << 30,
		Retention: testRetention, MinRetention: f.minRetention,
	})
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

// runPasses runs the passes that the stores need to see, seal and then act on a run, and returns their errors.
func (f *fixture) runPasses(maintainers []*Maintainer) (failures error) {
	for range 5 {
		for _, maintainer := range maintainers {
			_, err := maintainer.runPass(f.ctx)
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (f *fixture) runMaintenance() {
	f.t.Helper()
	f.WaitUntilReplicated()
	requireNoError(f.t, f.runPasses(f.maintainers))
}

// expireRuns lets the retention period pass on all stores.
func (f *fixture) expireRuns() {
	f.t.Helper()
	f.advanceClocks(testRetention + time.Minute)
	f.runMaintenance()
}

// findNeighbors returns the names of the runs that a failure among runs selects.
func (p policy) findNeighbors(runs []related.Entry) map[string]bool {
	neighbors, source := map[string]bool{}, related.NewMemoryIndex(runs)
	for _, run := range runs {
		for _, f := range p.listFailures(run) {
			if hasFailures(run.RunStatus) {
				maps.Copy(neighbors, f.selectNeighbors(source, nil))
			}
		}
	}
	return neighbors
}
