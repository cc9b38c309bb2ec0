package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// virtualRoundTrip is all that a request takes on the clock of a synctest bubble. That clock stands still while the
// stores or the command compute, so it counts the requests that had to wait for the response to an earlier one.
const virtualRoundTrip = 10 * time.Millisecond

// delayedConnection is used in a bubble. Its requests are sent from outside of it.
type delayedConnection struct {
	storerpc.Connection
	calls chan<- func()
	// extraDelay differs for each store, so that the scheduler does not decide the order of their responses.
	extraDelay time.Duration
	// hasFindRemoved is set by a request with MethodFindRemoved.
	hasFindRemoved *atomic.Bool
}

func (c delayedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method == storerpc.MethodFindRemoved {
		c.hasFindRemoved.Store(true)
	}
	go func() {
		var response *storerpc.Response
		var err error
		var pending sync.Mutex // unlike a channel, it keeps the bubble's clock from advancing
		pending.Lock()
		c.calls <- func() {
			c.Connection.Send(request, func(received *storerpc.Response, receivedErr error) {
				response, err = received, receivedErr
				pending.Unlock()
			})
		}
		pending.Lock()
		time.Sleep(virtualRoundTrip + c.extraDelay)
		onResponse(response, err)
	}()
}

func (delayedConnection) Close() {}

// countRounds returns the number of sequential round trips of command, which gets a catalog with an empty cache.
func (f *fixture) countRounds(t *testing.T, command func(t *testing.T, catalog *Catalog)) (roundCount int) {
	identity, connections, calls := f.IssueIdentity("engineer", pki.RoleReader), map[string]storerpc.Connection{}, make(chan func())
	for _, endpoint := range f.Groups[0].Stores {
		connections[endpoint.Name] = storerpc.NewDialer(identity, nil)(endpoint)
		defer connections[endpoint.Name].Close()
	}
	defer close(calls)
	go func() {
		for call := range calls {
			call()
		}
	}()
	// A decoder that is created in the bubble must not be used outside of it.
	getChunkDecompressor()
	getShardDecompressor()
	getChunkCompressor().EncodeAll([]byte{0}, nil)
	defer runtime.GC()
	defer runtime.GC() // the second one empties each sync.Pool
	var hasFindRemoved atomic.Bool
	synctest.Test(t, func(t *testing.T) {
		client, err := quorum.NewClient(quorum.Config{Groups: f.Groups, Identity: identity, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			extraDelay := time.Duration(slices.Index(f.Groups[0].Stores, endpoint))
			return delayedConnection{connections[endpoint.Name], calls, extraDelay, &hasFindRemoved}
		}})
		requireNoError(t, err)
		catalog := NewCatalog(Options{Client: client, CacheDirectory: t.TempDir(), CacheSize: 1 << 30})
		startTime := time.Now()
		command(t, catalog)
		roundCount = int(time.Since(startTime) / virtualRoundTrip)
		// Windows have two copies at random stores, so two listings nearly always differ, which takes this round trip.
		// It also counts if they happen to be equal, as they can be in a run with few windows.
		if !hasFindRemoved.Load() {
			roundCount++
		}
		client.Close()
		time.Sleep(time.Hour) // for the requests to the third store
	})
	return roundCount
}

// shellRun is a run of scripts each of which forks a few children in each window. A child maps one of a few programs.
type shellRun struct {
	*fixture
	log      *eventtest.Log
	follower *Follower
}

const shellRunName = "shells"

func saveShellRun(t *testing.T, scriptCount, windowCount, tableBlockCount int) *shellRun {
	const hostCount, childCount, programCount, libraryCount = 2, 4, 3, 12
	run := &shellRun{fixture: startFixture(t), log: eventtest.NewLog()}
	files := []FollowedFile{{Name: "counted", NewBuilder: func(file *os.File) (FileBuilder, error) { return &countingBuilder{file: file}, nil }}}
	follower, err := NewFollower(run.newCatalog(), shellRunName, files, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	t.Cleanup(func() { _ = follower.Close() })
	run.follower, follower.catalog.pageBlockCount, follower.catalog.tableBlockCount = follower, 256, tableBlockCount
	var blobs []quorum.Blob
	for index := range programCount * libraryCount {
		content := fmt.Appendf(nil, "library %d", index)
		blobs = append(blobs, quorum.Blob{Hash: quorum.Hash(run.log.AddBlob(content)), Open: quorum.NewBytesContent(content)})
	}
	var streams []*recordingtest.StreamBuilder
	for index := range hostCount {
		streams = append(streams, &recordingtest.StreamBuilder{Name: fmt.Sprint("host", index)})
		requireNoError(t, run.client.SaveBlobs(run.ctx, shellRunName, streams[index].Name+"/", blobs))
	}
	var scripts []*eventtest.Process
	for index := range scriptCount {
		scripts = append(scripts, run.log.AddScript(fmt.Sprint("script", index), "10.0.0.1"))
		streams[index%hostCount].AddScript(scripts[index])
	}
	savedCounts := make([]int, scriptCount)
	saveEvents := func(stream *recordingtest.StreamBuilder, index int) {
		stream.AddEvents(scripts[index], savedCounts[index], len(scripts[index].Events), 1000)
		savedCounts[index] = len(scripts[index].Events)
	}
	for window := range windowCount {
		for index, script := range scripts {
			for range childCount {
				child := script.ForkChild()
				for library := range libraryCount {
					if program := window * programCount / windowCount; index < 2 {
						recordingtest.MapFile(run.log, child, fmt.Appendf(nil, "library %d", program*libraryCount+library))
					}
				}
				child.WritePayload(1, child.Name).ExitProcess(0)
				streams[index%hostCount].AddEvents(child, 0, len(child.Events), 1000)
			}
			saveEvents(streams[index%hostCount], index)
		}
		for _, stream := range streams {
			run.SaveStream(shellRunName, stream)
		}
		listed, err := run.client.GetRun(run.ctx, shellRunName)
		requireNoError(t, err)
		requireNoError(t, follower.extendWindows(run.ctx, listed, time.Now()))
	}
	requireNoError(t, follower.sealer.scanners[0].saveCheckpoint(run.ctx, 1))
	for index, script := range scripts { // each ends in a stream that the checkpoint lacks
		stream := &recordingtest.StreamBuilder{Name: fmt.Sprint("tail", index)}
		script.ExitProcess(1)
		saveEvents(stream, index)
		run.SaveStream(shellRunName, stream)
	}
	run.WaitUntilReplicated()
	return run
}

// readWithBlobs reads a process as a replay does, and returns its number of events.
func readWithBlobs(ctx context.Context, opened *Recording, processIndex int) (eventCount uint64, _ error) {
	reader, err := opened.OpenBlocks(ctx, processIndex, 0)
	for err == nil {
		var block event.Block
		if block, err = reader.ReadBlock(); err != nil {
			break
		}
		eventCount += uint64(block.CountRemaining())
		for role, content := range block.ListBuffers {
			if role&event.RoleReference != 0 && err == nil {
				_, err = opened.ReadBlob(ctx, event.Hash(content))
			}
		}
	}
	if err == io.EOF { //nolint:errorlint // only the end of the events
		return eventCount, nil
	}
	return 0, err
}

// countCommandRounds returns the rounds of each cold command. All read one process and one blob after another.
func (r *shellRun) countCommandRounds(t *testing.T) map[string]int {
	var id Hash
	rounds := map[string]int{"seal": r.countRounds(t, func(t *testing.T, catalog *Catalog) {
		summary, err := catalog.SealRun(t.Context(), shellRunName)
		requireNoError(t, err)
		id = summary.Recording
	})}
	requireNoError(t, r.follower.publishRecording(r.ctx, id, r.follower.files))
	r.WaitUntilReplicated()
	readSelection := func(t *testing.T, opened *Recording, patterns ...string) {
		selected, err := SelectProcesses(opened.processes, patterns)
		requireNoError(t, err)
		for _, index := range selected {
			requireEqual(t, "event count", uint64(len(readEvents(t, opened, index))), opened.processes[index].EventCount)
		}
	}
	for name, command := range map[string]func(*testing.T, *Recording){
		"open": func(*testing.T, *Recording) {},
		"replay of two scripts": func(t *testing.T, opened *Recording) {
			requireNoError(t, parallel.RunWithLimit(t.Context(), 2, 2, func(ctx context.Context, script int) error {
				selected, err := SelectProcesses(opened.processes, []string{fmt.Sprint("script", script)})
				for index := 0; index < len(selected) && err == nil; index++ {
					var eventCount uint64
					if eventCount, err = readWithBlobs(ctx, opened, selected[index]); err == nil && eventCount != opened.processes[selected[index]].EventCount {
						err = fmt.Errorf("process %d has %d events", selected[index], eventCount)
					}
				}
				return err
			}))
		},
		"dump of one script": func(t *testing.T, opened *Recording) { readSelection(t, opened, "script3") },
		"every fourth block of a script": func(t *testing.T, opened *Recording) {
			var ranges []event.AccessRange
			for access := uint64(1); access < opened.processes[0].AccessCount; access += 16 {
				ranges = append(ranges, event.AccessRange{First: access, Last: access})
			}
			opened.PrefetchAccesses(0, ranges)
			for _, accesses := range ranges {
				reader, err := opened.OpenEventsAt(t.Context(), 0, accesses.First)
				requireNoError(t, err)
				_, err = reader.ReadBatch()
				requireNoError(t, errors.Join(err, reader.Close()))
			}
		},
		"scan of all":  func(t *testing.T, opened *Recording) { readSelection(t, opened) },
		"derived file": func(t *testing.T, opened *Recording) { requireCountedFile(t, opened) },
	} {
		rounds[name] = r.countRounds(t, func(t *testing.T, catalog *Catalog) {
			opened, err := catalog.OpenRecording(t.Context(), shellRunName)
			requireNoError(t, err)
			defer opened.Close()
			command(t, opened)
			readSize, _ := catalog.GetRepackProgress()
			requireEqual(t, "bytes of segments that were repacked", readSize, 0)
		})
	}
	return rounds
}

// The large run has 14 times the processes and 6 times the windows of the small one.
func TestSequentialRoundTripsOfColdCommands(t *testing.T) { checkRoundTrips(t, tableBlockCount) }

func TestSequentialRoundTripsWithTablesOfOlderBlocks(t *testing.T) {
	t.Parallel()
	checkRoundTrips(t, 300)
}

func checkRoundTrips(t *testing.T, tableBlockCount int) {
	small := saveShellRun(t, 18, 4, tableBlockCount).countCommandRounds(t)
	large := saveShellRun(t, 44, 24, tableBlockCount).countCommandRounds(t)
	t.Logf("small: %v, large: %v", small, large)
	for name, limits := range map[string]struct{ total, growth int }{
		"seal": {10, 0}, "open": {5, 0}, "replay of two scripts": {12, 2}, "dump of one script": {14, 3}, "derived file": {12, 2},
		"every fourth block of a script": {8, 1}, "scan of all": {80, 25},
	} {
		if large[name] > limits.total || large[name]-small[name] > limits.growth {
			t.Errorf("%s takes %d sequential round trips in the small run and %d in the large one, expected at most %d, and %d more",
				name, small[name], large[name], limits.total, limits.growth)
		}
	}
}
