package visibility_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/visibility"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/require"
)

const testScope pki.Scope = "host=edge-* label=team=access"

// fixture is one group of stores, and a reader with testScope.
type fixture struct {
	*recordingtest.Cluster
	t        *testing.T
	log      *eventtest.Log
	catalog  *recording.Catalog
	identity *pki.Identity
	reader   *quorum.Client
	// indexed is the answer of the index of the runs.
	indexed recording.SearchResult
}

var requireNoError = require.NoError

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, log: eventtest.NewLog()}
	checkers := make([]struct{ store.Visibility }, quorum.GroupSize) // a checker needs a client of the stores
	stores := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		options.Visibility = &checkers[index]
	})
	f.Cluster = recordingtest.NewCluster(t, stores)
	f.catalog = recording.NewCatalog(recording.Options{Client: f.Client, CacheDirectory: t.TempDir()})
	for index := range checkers {
		options := recording.Options{Client: f.NewClient(pki.RoleStore), CacheDirectory: t.TempDir(), CachesNoBlobs: true}
		checkers[index].Visibility = visibility.NewChecker(recording.NewCatalog(options),
			func(context.Context, []byte) ([]byte, error) { return json.Marshal(f.indexed) },
			func(context.Context, []byte, activity.Filter) ([]byte, error) { return nil, nil })
	}
	var err error
	f.identity, err = f.Authority.IssueWithScope("team", pki.RoleReader, testScope, filepath.Join(t.TempDir(), "pem"))
	requireNoError(t, err)
	f.reader = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.identity, Timeout: storetest.Timeout})
	return f
}

func (f *fixture) newScript(host, team string) *eventtest.Process {
	script := recordingtest.NewScript(f.log, host+team, 3, 0)
	script.Script.Host, script.Script.Labels = host, map[string]string{"team": team}
	return script
}

// saveScript saves a stream of one script, and a blob that only this stream links.
func (f *fixture) saveScript(run, host, team string) (blob object.Hash) {
	stream, content := recordingtest.NewStream(host+team, f.newScript(host, team)), []byte(run+host+team)
	f.SaveStream(run, stream)
	blobs := []quorum.Blob{{Hash: sha256.Sum256(content), Open: quorum.NewBytesContent(content)}}
	requireNoError(f.t, f.Client.SaveBlobs(f.t.Context(), run, stream.Name+"/", blobs))
	return blobs[0].Hash
}

func (f *fixture) sealRun(run string) object.Hash {
	summary, err := f.catalog.SealRun(f.t.Context(), run)
	requireNoError(f.t, err)
	return object.Hash(summary.Recording)
}

func (f *fixture) getRun(client *quorum.Client, name string) *quorum.Run {
	f.t.Helper()
	run, err := client.GetRun(f.t.Context(), name)
	requireNoError(f.t, err)
	return run
}

// callStore sends a request of the reader to the first store, once that has everything.
func (f *fixture) callStore(request storerpc.Request) (*storerpc.Response, error) {
	f.WaitUntilReplicated()
	connection := f.NewDialer(f.identity)(f.Groups[0].Stores[0])
	defer connection.Close()
	return storerpc.Call(f.t.Context(), connection, &request)
}

func (f *fixture) requireDenied(request storerpc.Request) {
	f.t.Helper()
	if response, err := f.callStore(request); !errors.Is(err, storerpc.CodeDenied) || len(response.Payload) > 0 ||
		len(response.Objects) > 0 || response.Size > 0 {
		f.t.Errorf("method %d of %s gave %+v, %v; expected a denial", request.Method, request.Key, response, err)
	}
}

func newReadRequest(key object.Key, run string) storerpc.Request {
	return storerpc.Request{Method: storerpc.MethodRead, Key: key, Run: run, Limit: math.MaxUint32}
}

// A method that is added to the stores stays out of this list until it has a rule in store.scopeRules, and a test here.
func TestMethodWithoutARuleRefusesALimitedReader(t *testing.T) {
	f := newFixture(t)
	f.saveScript("own", "edge-1", "access")
	allowed := []storerpc.Method{
		storerpc.MethodAppend, storerpc.MethodRead, storerpc.MethodReadMetadata, storerpc.MethodList,
		storerpc.MethodListRuns, storerpc.MethodGetStatus, storerpc.MethodFindRevocation, storerpc.MethodFindRemoved,
		storerpc.MethodFindAbsentBlobs, storerpc.MethodGetStreamAges, storerpc.MethodSearchRuns,
		storerpc.MethodSearchStarts, storerpc.MethodListLeases,
	}
	key := f.getRun(f.Client, "own").Streams[0].Key
	for method := range math.MaxUint8 + 1 {
		_, err := f.callStore(storerpc.Request{Method: storerpc.Method(method), Run: "own", Key: key})
		if errors.Is(err, storerpc.CodeDenied) == slices.Contains(allowed, storerpc.Method(method)) {
			t.Errorf("method %d gave %v; the allowed methods are %v", method, err, allowed)
		}
	}
}

func TestNamesAndHashesOpenNothingOfAHiddenRun(t *testing.T) {
	f := newFixture(t)
	ownBlob, hiddenBlob := f.saveScript("own", "edge-1", "access"), f.saveScript("hidden", "core-1", "access")
	ownID, hiddenID := f.sealRun("own"), f.sealRun("hidden")
	requireNoError(t, f.Client.PutDerived(t.Context(), "hidden", "file", quorum.NewBytesContent([]byte("secret"))))
	for _, listed := range f.getRun(f.Client, "hidden").ListObjects() {
		f.requireDenied(newReadRequest(listed.Key, "own"))
		f.requireDenied(storerpc.Request{Method: storerpc.MethodReadMetadata, Key: listed.Key})
		f.requireDenied(storerpc.Request{Method: storerpc.MethodAppend, Key: listed.Key, Position: listed.Position})
	}
	f.requireDenied(storerpc.Request{Method: storerpc.MethodList, Run: "hidden"})
	f.requireDenied(storerpc.Request{Method: storerpc.MethodGetStreamAges, Run: "hidden"})
	if _, err := f.reader.ReadRanges(t.Context(), "hidden", []quorum.Range{{Name: "file", Size: 6}}); err == nil {
		t.Error("the reader has read a range")
	}
	for _, label := range []string{ownID.String() + "/manifest/", ownID.String() + "/pack/", "edge-1access/", ""} {
		_, err := f.reader.LinkStoredBlobs(t.Context(), "own", label, []object.Hash{hiddenBlob, hiddenID})
		if errors.Is(err, quorum.ErrDenied) == strings.HasSuffix(label, "/manifest/") {
			t.Errorf("a link with the label %q gave %v", label, err)
		}
	}
	for _, run := range []string{"", "own", "hidden"} {
		f.requireDenied(newReadRequest(object.GetBlobKey(hiddenBlob), run))
		f.requireDenied(newReadRequest(object.GetBlobKey(hiddenID), run))
	}
	requireNoError(t, f.reader.ReadRunBlob(t.Context(), "own", ownBlob, io.Discard))
	requireNoError(t, f.reader.ReadBlob(t.Context(), ownID, io.Discard))
	if err := f.reader.ReadBlob(t.Context(), object.Hash{1}, io.Discard); !errors.Is(err, quorum.ErrNotFound) {
		t.Errorf("an absent blob gave %v", err)
	}
	for _, name := range []string{"hold1/x", "loss1/x", "alias1/1", "delta1/" + ownID.String(), "unknown"} {
		if err := f.reader.PutRecord(t.Context(), "own", name, nil); !errors.Is(err, quorum.ErrDenied) {
			t.Errorf("the record %s gave %v", name, err)
		}
	}
	if err := f.reader.PutRecord(t.Context(), "hidden", "mark/failed/x", nil); !errors.Is(err, quorum.ErrDenied) {
		t.Errorf("a mark gave %v", err)
	}
}

func TestStreamIsReadOnlyAsFarAsItsScriptsAreVisible(t *testing.T) {
	f := newFixture(t)
	stream := recordingtest.NewStream("shared", f.newScript("edge-1", "access"))
	f.SaveStream("run", stream)
	visible := f.getRun(f.reader, "run").Streams[0]
	first, err := f.callStore(newReadRequest(visible.Key, ""))
	requireNoError(t, err)
	f.SaveStream("run", stream.AddScript(f.newScript("edge-1", "core")))
	if second, _ := f.callStore(newReadRequest(visible.Key, "")); len(second.Payload) > len(first.Payload) {
		t.Errorf("the reader has got %d bytes, of which %d are visible", len(second.Payload), len(first.Payload))
	}
	request := newReadRequest(visible.Key, "")
	request.Position = visible.Position
	f.requireDenied(request)
}

func TestEventsWithoutARegistrationHideTheirRun(t *testing.T) {
	f := newFixture(t)
	f.saveScript("run", "edge-1", "access")
	script := f.newScript("edge-2", "access")
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "events"}).AddEvents(script, 0, len(script.Events), 4))
	f.requireDenied(storerpc.Request{Method: storerpc.MethodList, Run: "run"})
	f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "registrations"}).AddScript(script))
	if run := f.getRun(f.reader, "run"); len(run.Streams) != 3 {
		t.Errorf("the reader sees %d streams, expected 3", len(run.Streams))
	}
}

func TestVisibleRunShowsNothingOfOtherRunsOrOfRemovedStarts(t *testing.T) {
	f := newFixture(t)
	for run, host := range map[string]string{"own": "edge-1", "sibling": "edge-2", "hidden": "core-1"} {
		f.saveScript(run, host, "access")
	}
	removedBlob := f.saveScript("own", "core-2", "access")
	mixedID := f.sealRun("own")
	requireNoError(t, f.Client.PutRecord(t.Context(), "own", recording.FailurePrefix+"00/group/hash", []byte("hidden")))
	const strayWindow = "window1/a/00-c" // the first store is not its spare
	requireNoError(t, f.Client.PutDerived(t.Context(), "own", strayWindow, quorum.NewBytesContent([]byte("hidden"))))
	requireNoError(t, f.Client.RemoveObjects(t.Context(), f.getRun(f.Client, "own").Streams[:1]))
	ownID := f.sealRun("own")
	combination, err := f.catalog.CombineRuns(t.Context(), "hidden-combination", recording.Filter{})
	requireNoError(t, err)
	for _, owner := range []string{"sibling", "hidden"} {
		hold := recording.Hold{Owner: []byte(owner), Intervals: []recording.Interval{{End: time.Now()}}}
		_, err := f.catalog.SaveHolds(t.Context(), "own", []recording.Hold{hold})
		requireNoError(t, err)
	}

	run := f.getRun(f.reader, "own")
	holds, ids := recording.ListHoldRecords(run), recording.ListRecordingIDs(run)
	if len(holds) != 1 || holds[0].Holds[0].GetOwnerName() != "sibling" || len(run.Derived) > 0 ||
		len(recording.ListFailureNames(run)) > 0 || !slices.Equal(ids, []recording.Hash{recording.Hash(ownID)}) {
		t.Errorf("the reader sees %+v", run.ListObjects())
	}
	for _, listed := range f.getRun(f.Client, "own").ListObjects() {
		if !slices.ContainsFunc(run.ListObjects(), func(shown quorum.Object) bool { return shown.Key == listed.Key }) {
			f.requireDenied(newReadRequest(listed.Key, ""))
		}
	}
	for _, hash := range []object.Hash{mixedID, object.Hash(combination.Recording), removedBlob} {
		f.requireDenied(newReadRequest(object.GetBlobKey(hash), "own"))
	}
	if runs, isVerified, err := f.reader.ListRuns(t.Context()); err != nil || !isVerified || len(runs) != 2 {
		t.Errorf("the listing has %d runs, %t, %v; expected own and sibling", len(runs), isVerified, err)
	}
}

func TestListingContinuesAfterPagesOfHiddenRuns(t *testing.T) {
	f := newFixture(t)
	f.saveScript("hidden", "core-1", "access")
	for _, name := range []string{"a", "b", "c"} { // each fills a page
		requireNoError(t, f.Client.PutRecord(t.Context(), "hidden", "large/"+name, make([]byte, 2<<20)))
	}
	f.saveScript("own", "edge-1", "access")
	if runs, _, err := f.reader.ListRuns(t.Context(), "large/"); err != nil || len(runs) != 1 || runs[0].Name != "own" {
		t.Errorf("the listing is %v, %v; expected the run own", runs, err)
	}
}

func TestIndexOfTheRunsNamesNoHiddenRun(t *testing.T) {
	f := newFixture(t)
	f.saveScript("own", "edge-1", "access")
	f.saveScript("hidden", "core-1", "access")
	names := []string{"hidden", "own"}
	f.indexed = recording.SearchResult{
		IsIndexed: true, IsPaged: true, Names: names, Paged: names, Unindexed: names,
		Relations: map[string]recording.Relations{"own": {Failures: names}},
		NextKey:   []byte(recording.GetOrderKey(time.Now(), "hidden")),
	}
	encoded, err := f.reader.SearchRuns(t.Context(), []byte("{}"))
	var result recording.SearchResult
	requireNoError(t, errors.Join(err, json.Unmarshal(encoded, &result)))
	if strings.Contains(string(encoded)+string(result.NextKey), "hidden") || !slices.Equal(result.Paged, names[1:]) ||
		result.NextKey == nil {
		t.Errorf("the result is %s", encoded)
	}
}

func TestLimitedReaderGetsNothingWithoutAQuorum(t *testing.T) {
	f := newFixture(t)
	f.saveScript("own", "edge-1", "access")
	f.WaitUntilReplicated()
	f.StopStore(1)
	f.getRun(f.reader, "own")
	f.StopStore(2)
	if run, err := f.reader.GetRun(t.Context(), "own"); err == nil || !strings.Contains(err.Error(), "needs a quorum") {
		t.Errorf("the listing is %+v, %v", run, err)
	}
}
