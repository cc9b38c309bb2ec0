package startindex

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/summarize"
	"reprise/internal/debug/crossrun"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/require"
)

const database = "10.0.0.9:6379"

var requireNoError = require.NoError

// fixture is stores with their indexers.
type fixture struct {
	*recordingtest.Cluster
	t         *testing.T
	retention time.Duration
	// largeRunSize applies from the next start of the indexers. 0 is that of the product.
	largeRunSize uint64
	indexers     []atomic.Pointer[Indexer]
	disks        []*storetest.MemoryDisk
	// decodedCount counts the summaries that the examiners have made.
	decodedCount atomic.Int64
	// crashingRun, if it is set, names a run whose events end the examiner.
	crashingRun string
	// crashesSelections makes each request with Subjects end it.
	crashesSelections bool
	// isHostSilent makes the stores report a host that may still deliver scripts of any time.
	isHostSilent atomic.Bool
	stopAll      func()
}

func newFixture(t *testing.T, groupCount int) *fixture {
	t.Parallel()
	f := &fixture{t: t, retention: 72 * time.Hour, indexers: make([]atomic.Pointer[Indexer], groupCount*quorum.GroupSize)}
	f.largeRunSize = largeRunSize
	f.Cluster = recordingtest.NewCluster(t, storetest.StartGroups(t, groupCount, func(index int, options *store.Options) {
		options.ServeLeases = func(string, storerpc.Method, []byte) ([]byte, error) {
			set := lease.Set{KnownSince: eventtest.StartTime}
			if f.isHostSilent.Load() {
				set.Leases = map[string]lease.Lease{"edge 1": {RenewalTime: eventtest.StartTime, Silence: time.Hour}}
			}
			return json.Marshal(set)
		}
		options.SearchStarts = func(ctx context.Context, query []byte) ([]byte, error) {
			if indexer := f.indexers[index].Load(); indexer != nil {
				return indexer.AnswerQuery(ctx, query)
			}
			return nil, context.Canceled
		}
	}))
	for range f.indexers {
		f.disks = append(f.disks, storetest.NewMemoryDisk())
	}
	return f
}

type countingExaminer struct {
	LocalExaminer
	*fixture
}

func (e *countingExaminer) Examine(ctx context.Context, request *Request) (*Response, error) {
	if e.crashesSelections && len(request.Subjects) > 0 {
		return nil, errChildFailed
	}
	if slices.ContainsFunc(request.Runs, func(run RunRequest) bool {
		return run.Name == e.crashingRun &&
			!run.SkipsEvents
	}) {
		return nil, errChildFailed
	}
	response, err := e.LocalExaminer.Examine(ctx, request)
	for index := 0; err == nil && index < len(response.Reports); index++ {
		e.decodedCount.Add(int64(len(response.Reports[index].Summaries)))
	}
	return response, err
}

func newSelector(catalog *recording.Catalog, references summarize.References) CauseSelector {
	return &crossrun.Finder{Catalog: catalog, References: references}
}

// largeRunSize is exceeded by a script with largeCommandCount commands.
const largeRunSize, largeCommandCount = 8 << 10, 1000

func (f *fixture) newCatalog() *recording.Catalog {
	return recording.NewCatalog(recording.Options{Client: f.Client, CacheDirectory: f.t.TempDir(), Retention: f.retention,
		LargeRunSize: f.largeRunSize})
}

// startIndexers starts those of the first storeCount stores.
func (f *fixture) startIndexers(storeCount int) *fixture {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	newExaminer := func(storeName string) Examiner {
		options := f.newCatalog().GetOptions()
		options.Client = options.Client.ForGroupOfStore(storeName) // as in the child process of a store
		return &countingExaminer{LocalExaminer{Catalog: recording.NewCatalog(options), NewSelector: newSelector}, f}
	}
	names := f.Client.GetStoreNames()
	for index, name := range names[:storeCount] {
		indexer := New(Options{
			Catalog: f.newCatalog(), StoreName: name, GroupStoreNames: names[index/3*3:][:3],
			Logger: slog.New(slog.DiscardHandler),
			Disk:   f.disks[index], Examiner: newExaminer(name), SlowExaminer: newExaminer(name),
			StartExaminer: newExaminer(name),
		})
		indexer.savedState = append([]byte{}, indexer.savedState...) // so that a small index is saved too
		f.indexers[index].Store(indexer)
		running.Go(func() { indexer.RunPasses(ctx) })
	}
	f.stopAll = func() { cancel(); running.Wait() }
	f.t.Cleanup(f.stopAll)
	return f
}

// newScript returns a script that starts offset after eventtest.StartTime and sends commands of two or three words to
// the database.
func newScript(offset time.Duration, commands ...string) *eventtest.Process {
	script := eventtest.NewLog().AddScript("job", "10.0.0.1")
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.StartTime, script.Script.Processor = script.Script.ID,
		eventtest.StartTime.Add(offset), "processor"
	// It has no clock samples.
	script.SetTime(time.Duration(script.Script.StartTime.UnixNano())).ConnectSocket(3, "10.0.0.1:40000", database)
	for _, command := range commands {
		request := fmt.Sprintf("*%d\r\n", len(strings.Fields(command)))
		for word := range strings.FieldsSeq(command) {
			request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
		script.SendPayload(3, request).ReceivePayload(3,
			map[bool]string{true: "+OK\r\n", false: "$1\r\n1\r\n"}[command[0] == 'S'])
	}
	return script
}

func (f *fixture) saveScript(run string, script *eventtest.Process) {
	stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: script.Script.StartTime.Add(10 * time.Second)}
	f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), 100))
}

func (f *fixture) runQuery(query activity.Query) *activity.Result {
	f.t.Helper()
	result, err := causes.Stores{Client: f.Client}.RunQuery(f.t.Context(), &query)
	requireNoError(f.t, err)
	return result
}

// waitForIndex returns once every started indexer has dealt with all that is saved.
func (f *fixture) waitForIndex() {
	f.t.Helper()
	savedTime := time.Now()
	for index := range f.indexers {
		x := f.indexers[index].Load()
		if x == nil {
			continue
		}
		f.WaitUntil("the runs are indexed", func() bool {
			x.waitUntilCurrent(f.t.Context(), time.Now(), maxQueryWait, nil)
			x.mutex.Lock()
			defer x.mutex.Unlock()
			return x.getIndexedTime(func(*queuedRun) bool { return true }).After(savedTime)
		})
	}
}

func (f *fixture) countWriters(key string) int {
	lookup := activity.Lookup{Term: activity.NewWriteTerm(key, database),
		Interval:   activity.Interval{End: activity.MaxTime},
		NeedsCount: true}
	return f.runQuery(activity.Query{Lookups: []activity.Lookup{lookup}}).Matches[0].Count
}

// requireSelectedRuns checks the causal set of the only failed start.
func (f *fixture) requireSelectedRuns(expected ...string) {
	f.t.Helper()
	f.waitForIndex()
	always := activity.Interval{End: activity.MaxTime}
	lookup := activity.Lookup{Term: activity.NewScriptTerm("job", false), Interval: always, Limit: 1}
	id := f.runQuery(activity.Query{Lookups: []activity.Lookup{lookup}}).Matches[0].Rows[0].ID
	fetch := activity.Fetch{ID: id, Until: activity.MaxTime, MaxUseCount: activity.MaxUseCount}
	subject := f.runQuery(activity.Query{Fetches: []activity.Fetch{fetch}}).Summaries[id]
	options := causes.Options{SuspectPeer: causes.AllPeers}
	selection, err := causes.Select(f.t.Context(), causes.Stores{Client: f.Client}, subject, options)
	requireNoError(f.t, err)
	var actual []string
	for _, member := range selection.Members {
		actual = append(actual, member.Run)
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		f.t.Fatalf("the selected runs are %q, expected %q", actual, expected)
	}
}

func TestFailureSelectsItsWritersInAllGroups(t *testing.T) {
	f := newFixture(t, 2).startIndexers(6)
	var expected, reads []string
	for index := range 6 {
		expected, reads = append(expected, fmt.Sprint("writer", index)), append(reads, fmt.Sprint("GET key", index))
		f.saveScript(expected[index], newScript(0, fmt.Sprint("SET key", index, " 1")).ExitProcess(0))
	}
	f.saveScript("bystander", newScript(time.Hour, "SET other 1").ExitProcess(0))
	f.saveScript("failed", newScript(time.Hour, reads...).ExitProcess(1))
	f.requireSelectedRuns(expected...)
	if count := f.countWriters("key0"); count != 1 {
		t.Errorf("key0 has %d writers in all groups, expected 1", count)
	}
}

func TestGroupWithoutAnIndexIsAnOmission(t *testing.T) {
	f := newFixture(t, 2).startIndexers(3)
	if omissions := f.runQuery(activity.Query{}).Omissions; !slices.Contains(omissions, activity.OmissionNoAnswer) {
		t.Errorf("the omissions are %q, expected a missing group", omissions)
	}
}

func TestLoopbackClientIsAUserOfItsHostAddress(t *testing.T) {
	f := newFixture(t, 1)
	local := newScript(time.Hour).ConnectSocket(4, "127.0.0.1:40001", "127.0.1.1:9000").SendPayload(4, "\x01\x02")
	local.Script.HostAddresses = []string{"10.0.0.5"}
	f.saveScript("local", local.ExitProcess(0))
	remote := newScript(time.Hour, "GET key").ConnectSocket(4, "10.0.0.1:40001", "10.0.0.5:9000")
	f.saveScript("failed", remote.SendPayload(4, "\x01\x03").ExitProcess(1))
	f.startIndexers(3).waitForIndex()
	always := activity.Interval{End: activity.MaxTime}
	lookup := activity.Lookup{Term: activity.NewOpaqueTerm("10.0.0.5:9000"), Interval: always, Limit: 9}
	if rows := f.runQuery(activity.Query{Lookups: []activity.Lookup{lookup}}).Matches[0].Rows; len(rows) != 2 {
		t.Errorf("the peer has the uses %+v, expected one of each script", rows)
	}
}

func TestFailureSelectsTheLastUsersOfAPeerWithDependentKeys(t *testing.T) {
	f := newFixture(t, 1)
	addRequest := func(script *eventtest.Process, line string) *eventtest.Process {
		return script.ConnectSocket(4, "10.0.0.1:40001", "10.0.0.7:80").SendPayload(4, line+" HTTP/1.1\r\nHost: a\r\n\r\n").
			ReceivePayload(4, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n1")
	}
	f.saveScript("writer", addRequest(newScript(0), "DELETE /members/7").ExitProcess(0))
	f.saveScript("bystander", newScript(0, "SET other 1").ExitProcess(0))
	f.saveScript("failed", addRequest(newScript(time.Hour, "GET key"), "GET /totals/1").ExitProcess(1))
	f.startIndexers(3).requireSelectedRuns("writer")
}

func TestReturnedRunKeepsTheDueKeyOfItsLaterEntry(t *testing.T) {
	queue := newRunQueue()
	queue.addRun("run", time.Now(), time.Now())
	taken := queue.takeRuns(1, func(*queuedRun) bool { return true })
	queue.addRun("run", time.Now(), time.Time{})
	queue.waiting["run"].needsDueKey = true
	if queue.returnRun(taken[0]); !queue.waiting["run"].needsDueKey {
		t.Error("needsDueKey is false, so the run would stay in the index after its expiry")
	}
}

func TestRunsThatAreNotDecodedAreSelectedByTheirPeers(t *testing.T) {
	f := newFixture(t, 1)
	f.crashingRun = "crashing"
	var commands []string
	for range largeCommandCount {
		commands = append(commands, "GET "+rand.Text())
	}
	f.saveScript("large", newScript(time.Hour, commands...).ExitProcess(0))
	f.saveScript("crashing", newScript(time.Hour, "GET other").ExitProcess(0))
	f.saveScript("writer", newScript(0, "SET key 1").ExitProcess(0))
	f.saveScript("bystander", newScript(time.Hour, "SET other 1").ExitProcess(0))
	f.saveScript("failed", newScript(time.Hour, "GET key").ExitProcess(1))
	f.startIndexers(3).requireSelectedRuns("crashing", "large", "writer")
}

func TestRunningScriptIsIndexedAndARemovedOneIsNot(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	script := newScript(0, "SET first 1", "SET second 1").ExitProcess(0)
	stream, splitIndex := (&recordingtest.StreamBuilder{Name: "first"}).AddScript(script), len(script.Events)-6
	for _, step := range []struct {
		changeRun func()
		expected  []int
	}{
		{func() { f.SaveStream("run", stream.AddEvents(script, 0, splitIndex, 3)) }, []int{1, 0}},
		{func() { // a restarted agent continues it in another stream
			f.SaveStream("run", (&recordingtest.StreamBuilder{Name: "second"}).AddEvents(script, splitIndex-2,
				len(script.Events), 3))
		}, []int{1, 1}},
		{func() { f.saveScript("run", newScript(time.Hour, "SET first 1").ExitProcess(0)) }, []int{2, 1}},
		{func() { requireNoError(t, f.newCatalog().RemoveRun(t.Context(), "run", false)) }, []int{0, 0}},
	} {
		step.changeRun()
		f.WaitUntilReplicated()
		f.waitForIndex()
		if actual := []int{f.countWriters("first"), f.countWriters("second")}; !slices.Equal(actual, step.expected) {
			t.Fatalf("the keys have %v writers, expected %v", actual, step.expected)
		}
	}
}

func TestRestartDecodesNothingAndADamagedIndexIsCopied(t *testing.T) {
	const runCount = 12
	f := newFixture(t, 1).startIndexers(3)
	for index := range runCount {
		f.saveScript(fmt.Sprint("writer", index), newScript(0, "SET key 1").ExitProcess(0))
	}
	f.waitForIndex()
	f.stopAll()
	for _, path := range f.disks[0].ListFiles() {
		requireNoError(t, f.disks[0].WriteAt(path, []byte("damage"), 3))
	}
	f.decodedCount.Store(0)
	f.startIndexers(3).waitForIndex()
	counts, _, err := causes.CountStarts(t.Context(), f.indexers[0].Load().getIndex(), []string{"job"},
		activity.Interval{End: activity.MaxTime})
	if requireNoError(t, err); counts[0] != runCount || f.decodedCount.Load() != 0 {
		t.Errorf("the rebuilt index has %d starts after %d were decoded, expected %d and 0", counts[0], f.decodedCount.Load(),
			runCount)
	}
}
