package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// bulkRunCount runs fill several pages of bulkPageLength changes.
const bulkRunCount, bulkPageLength = 200, 128

// memoryGroup is three stores in a bubble, whose requests are delayed at random and so overtake each other.
type memoryGroup struct {
	t        *testing.T
	stores   [3]atomic.Pointer[store.Store]
	stops    [3]func()
	expected map[object.Key][]byte // encoded entries
	ends     map[object.Key]object.Position
	// readCount counts the single objects that stores have requested.
	readCount atomic.Int64
	// onRequest, if not nil, precedes each request to a store.
	onRequest atomic.Pointer[func(index int, request *storerpc.Request)]
}

type memoryConnection struct {
	group *memoryGroup
	index int
}

func (memoryConnection) Close() {}

func (c memoryConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go func() {
		time.Sleep(rand.N(10 * time.Millisecond))
		if onRequest := c.group.onRequest.Load(); onRequest != nil {
			(*onRequest)(c.index, request)
		}
		if request.Method == storerpc.MethodRead {
			c.group.readCount.Add(1)
		}
		if target := c.group.stores[c.index].Load(); target != nil {
			onResponse(handleRequestAs(target, pki.RoleStore, request), nil)
		} else {
			onResponse(nil, errors.New("unreachable"))
		}
	}()
}

func (g *memoryGroup) startStore(index int, disk store.Disk) *store.Store {
	opened, err := store.Open(store.Options{
		Name: fmt.Sprint(index), Disk: disk, ArchiveCount: 1, ChangePageLength: bulkPageLength,
		Peers:  []storerpc.Endpoint{{Name: fmt.Sprint((index + 1) % 3)}, {Name: fmt.Sprint((index + 2) % 3)}},
		Dialer: func(peer storerpc.Endpoint) storerpc.Connection { return memoryConnection{g, int(peer.Name[0] - '0')} },
	})
	requireSuccess(g.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	g.stores[index].Store(opened)
	g.stops[index] = func() {
		g.stores[index].Store(nil)
		cancel()
		running.Wait()
	}
	return opened
}

// saveEntry appends to the first two stores.
func (g *memoryGroup) saveEntry(key object.Key, data []byte) {
	encoded, end := object.EncodeEntry(g.ends[key], object.Entry{Data: data, IsFinal: key.Kind != object.KindStream})
	for index := range 2 {
		request := &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Position: g.ends[key], Payload: [][]byte{encoded}}
		requireSuccess(g.t, handleRequest(g.stores[index].Load(), request).GetError())
	}
	g.ends[key], g.expected[key] = end, append(g.expected[key], encoded...)
}

func getBulkStream(index int) object.Key {
	return object.Key{Run: fmt.Sprint("run", index), Kind: object.KindStream, Name: "stream"}
}

// runWithArchivedRuns calls use once the first two stores have archived their runs. The third is stopped.
func runWithArchivedRuns(t *testing.T, use func(*testing.T, *memoryGroup)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := &memoryGroup{t: t, expected: map[object.Key][]byte{}, ends: map[object.Key]object.Position{}}
		for index := range g.stores {
			g.startStore(index, storetest.NewMemoryDisk())
		}
		defer func() {
			for _, stop := range g.stops {
				stop()
			}
			time.Sleep(time.Minute) // virtual; ends the delayed requests
		}()
		time.Sleep(5 * time.Second)
		g.stops[2]()
		for index := range bulkRunCount {
			stream := getBulkStream(index)
			code := getSecret(stream.Run)
			g.saveEntry(stream, code)
			g.saveEntry(object.Key{Run: stream.Run, Kind: object.KindLink, Name: "link"}, new(sha256.Sum256(code))[:])
			g.saveEntry(object.GetBlobKey(sha256.Sum256(code)), code)
			g.saveEntry(object.Key{Run: stream.Run, Kind: object.KindRecord, Name: "record"}, code)
		}
		time.Sleep(time.Minute)
		g.readCount.Store(0)
		use(t, g)
	})
}

// checkWhenCaughtUp compares a store with the expected objects as soon as it says that it has them.
func (g *memoryGroup) checkWhenCaughtUp(opened *store.Store) {
	for deadline := time.Now().Add(time.Minute); !opened.GetStatus().IsCaughtUp; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatal("the store does not catch up")
		}
	}
	for key, expected := range g.expected {
		if actual, err := readObject(opened, key); !bytes.Equal(actual, expected) {
			g.t.Errorf("%s has %d bytes and the error %v, expected %d bytes", key, len(actual), err, len(expected))
		}
	}
	actual, expected := opened.GetStatus(), g.stores[0].Load().GetStatus()
	if actual.ObjectCount != expected.ObjectCount || actual.StoredBytes != expected.StoredBytes {
		g.t.Errorf("status is %+v, expected the counts of %+v", actual, expected)
	}
}

func TestEmptyStoreCopiesArchivedObjectsInBulk(t *testing.T) {
	runWithArchivedRuns(t, func(t *testing.T, g *memoryGroup) {
		disk := storetest.NewMemoryDisk()
		g.checkWhenCaughtUp(g.startStore(2, disk))
		if readCount := g.readCount.Load(); readCount > 0 {
			t.Errorf("the store has requested %d single objects, expected none", readCount)
		}
		for _, path := range disk.ListFiles() {
			if strings.HasPrefix(path, "journal/") || strings.HasPrefix(path, "objects-") {
				t.Errorf("the store has written %s, expected only bundles", path)
			}
		}
		time.Sleep(time.Minute) // virtual; the sweeps must keep the blobs
		g.checkWhenCaughtUp(g.stores[2].Load())
	})
}

func TestBulkCopySurvivesPowerLossAtEveryStep(t *testing.T) {
	runWithArchivedRuns(t, func(t *testing.T, g *memoryGroup) {
		disk := &crashingDisk{MemoryDisk: storetest.NewMemoryDisk(), random: rand.New(rand.NewPCG(1, 0))}
		g.checkWhenCaughtUp(g.startStore(2, disk))
		disk.changePromises(func(p *promises) { p.saved = maps.Clone(g.expected) })
		disk.noteCrash("after", "the catch-up")
		g.stops[2]()
		for _, crashed := range disk.crashes {
			g.checkWhenCaughtUp(g.startStore(2, crashed.disk.Clone()))
			g.stops[2]()
			if crashed.saved != nil {
				checkRecovery(t, crashed)
			}
			if t.Failed() {
				t.Fatalf("after a power loss at the step: %s", crashed.step)
			}
		}
	})
}

// pausingDisk delays the first sync of a path with the prefix, until resumed is closed.
type pausingDisk struct {
	*storetest.MemoryDisk
	prefix          string
	hasPaused       atomic.Bool
	paused, resumed chan struct{}
}

func newPausingDisk(prefix string) *pausingDisk {
	return &pausingDisk{MemoryDisk: storetest.NewMemoryDisk(), prefix: prefix, paused: make(chan struct{}), resumed: make(chan struct{})}
}

func (d *pausingDisk) Sync(path string) error {
	if strings.HasPrefix(path, d.prefix) && !d.hasPaused.Swap(true) {
		close(d.paused)
		<-d.resumed
	}
	return d.MemoryDisk.Sync(path)
}

func TestIngestedObjectIsNotConfirmedOrListedBeforeItsCommit(t *testing.T) {
	runWithArchivedRuns(t, func(t *testing.T, g *memoryGroup) {
		disk, stream := newPausingDisk("index/table-"), getBulkStream(0)
		opened := g.startStore(2, disk)
		<-disk.paused
		responses := make(chan *storerpc.Response, 2)
		for _, request := range []*storerpc.Request{
			{Method: storerpc.MethodAppend, Key: stream, Position: g.ends[stream]}, {Method: storerpc.MethodList, Run: stream.Run},
		} {
			go func() { responses <- handleRequest(opened, request) }()
		}
		synctest.Wait()
		if len(responses) > 0 {
			t.Errorf("%d requests were answered before the commit, expected none", len(responses))
		}
		g.saveEntry(getBulkStream(-1), nil)
		requireSuccess(t, handleRequest(opened, newAppendRequest(getBulkStream(-1), nil)).GetError()) // a new stream does not wait
		close(disk.resumed)
		requireSuccess(t, errors.Join((<-responses).GetError(), (<-responses).GetError()))
		g.checkWhenCaughtUp(opened)
	})
}

func TestRemovalDuringAnIngestionErasesTheObject(t *testing.T) {
	for _, prefix := range []string{"bundles/", "index/table-"} {
		t.Run(prefix, func(t *testing.T) {
			runWithArchivedRuns(t, func(t *testing.T, g *memoryGroup) {
				disk, stream := newPausingDisk(prefix), getBulkStream(0)
				opened := g.startStore(2, disk)
				<-disk.paused
				data := object.AppendRemoval(nil, object.NewRemoval(object.Info{Key: stream, Position: g.ends[stream]}))
				g.saveEntry(object.GetTombstoneKey(data), data)
				requireSuccess(t, handleRequest(opened, newAppendRequest(object.GetTombstoneKey(data), data)).GetError())
				delete(g.expected, stream)
				close(disk.resumed)
				g.checkWhenCaughtUp(opened)
			})
		})
	}
}

// A stream that grows moves from its range to the end of the changes, which an earlier request may have read already.
func TestBulkCopyFindsAStreamThatGrowsMeanwhile(t *testing.T) {
	runWithArchivedRuns(t, func(_ *testing.T, g *memoryGroup) {
		const runIndex, objectsPerRun = 3 * bulkRunCount / 4, 4
		const sequence = runIndex*objectsPerRun + 1
		var delayedCount atomic.Int32
		grown := make(chan struct{})
		g.onRequest.Store(new(func(_ int, request *storerpc.Request) {
			if request.Method != storerpc.MethodListChanges || request.Cursor >= sequence || request.GetLastSequence() < sequence {
				return
			}
			if delayedCount.Add(1) == 1 {
				time.Sleep(time.Second) // virtual; the later ranges are read meanwhile
				g.saveEntry(getBulkStream(runIndex), []byte("later"))
				close(grown)
			}
			<-grown
		}))
		opened := g.startStore(2, storetest.NewMemoryDisk())
		<-grown
		g.checkWhenCaughtUp(opened)
	})
}

func TestHeartbeatOfAnArchivedStreamSyncsOnlyTheJournal(t *testing.T) {
	runWithArchivedRuns(t, func(t *testing.T, g *memoryGroup) {
		disk := &crashingDisk{MemoryDisk: storetest.NewMemoryDisk(), random: rand.New(rand.NewPCG(1, 0))}
		g.checkWhenCaughtUp(g.startStore(2, disk))
		disk.changePromises(func(*promises) { disk.crashes = nil })
		g.saveEntry(getBulkStream(0), []byte("heartbeat"))
		time.Sleep(2 * time.Second) // virtual; the third store pulls it before its next checkpoint
		disk.changePromises(func(*promises) {
			for _, crashed := range disk.crashes {
				if strings.HasPrefix(crashed.step, "sync objects-") {
					t.Errorf("unexpected step: %s", crashed.step)
				}
			}
		})
		checkRecovery(t, crash{promises: promises{saved: g.expected}, disk: disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 0)), 0)})
	})
}
