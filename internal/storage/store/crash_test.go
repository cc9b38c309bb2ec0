package store_test

// These tests start with the disk of a store of release 0.1.0, and cut the power before each write, sync and deletion.

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

var crashSeedCount = flag.Int("crash-seeds", 1, "number of workloads in TestPowerLossAtEveryStep")

func loadReleasedDisk(t *testing.T) *storetest.MemoryDisk {
	compressed, err := os.ReadFile("../../../test/formats/testdata/version1/stores.tar.gz")
	requireSuccess(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireSuccess(t, err)
	disk, files := storetest.NewMemoryDisk(), tar.NewReader(reader)
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return disk
		}
		requireSuccess(t, err)
		content, err := io.ReadAll(files)
		if _, name, isOwn := strings.Cut(header.Name, "store1/"); isOwn && header.Typeflag == tar.TypeReg && strings.Contains(name, "/") {
			requireSuccess(t, errors.Join(err, disk.WriteAt(name, content, 0), disk.Sync(name), disk.Sync(path.Dir(name))))
		}
	}
}

// emptyPeer answers as a store of release 0.1.0 that has nothing, so the store under test catches up and can repair nothing.
type emptyPeer struct{ incarnation uint64 }

func (emptyPeer) Close() {}

func (p emptyPeer) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	response := &storerpc.Response{View: storerpc.View{Own: p.incarnation, Peers: [2]uint64{request.Incarnation}}}
	switch request.Method {
	case storerpc.MethodGetStatus:
		response.Payload, _ = json.Marshal(storerpc.Status{Incarnation: p.incarnation})
	case storerpc.MethodFindRemoved:
		response.Payload = request.Payload[0]
	case storerpc.MethodRead:
		response.Code = storerpc.CodeAbsent
	default:
	}
	go onResponse(response, nil)
}

// runBesideEmptyPeers must run in a bubble.
func runBesideEmptyPeers(t *testing.T, disk store.Disk, use func(*store.Store)) {
	opened, err := store.Open(store.Options{
		Disk: disk, Peers: []storerpc.Endpoint{{Name: "b"}, {Name: "cc"}}, TombstoneMergeCount: 2, DirectSyncSize: 1000, ArchiveCount: 3, LargeTombstoneSize: 150,
		Dialer: func(peer storerpc.Endpoint) storerpc.Connection { return emptyPeer{uint64(2 * len(peer.Name))} },
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { opened.Run(ctx) })
	defer running.Wait()
	defer cancel()
	synctest.Wait()
	use(opened)
}

// promises are what a store has confirmed.
type promises struct {
	saved       map[object.Key][]byte // encoded entries
	removed     map[object.Key]bool
	removedRuns []string
}

type crash struct {
	promises
	disk *storetest.MemoryDisk
	step string
}

// crashingDisk notes what a power loss would leave before each change.
type crashingDisk struct {
	*storetest.MemoryDisk
	mutex    sync.Mutex
	random   *rand.Rand
	promised promises
	crashes  []crash
}

func (d *crashingDisk) noteCrash(operation, path string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	promised := promises{maps.Clone(d.promised.saved), maps.Clone(d.promised.removed), slices.Clone(d.promised.removedRuns)}
	survivalProbability := []float64{0, 0.5, 1}[d.random.IntN(3)]
	d.crashes = append(d.crashes, crash{promised, d.CloneAfterPowerLoss(d.random, survivalProbability), fmt.Sprint(operation, " ", path, ", survival ", survivalProbability)})
}

func (d *crashingDisk) WriteAt(path string, data []byte, offset int64) error {
	d.noteCrash("write", path)
	return d.MemoryDisk.WriteAt(path, data, offset)
}

func (d *crashingDisk) Erase(path string, offset, size int64) error {
	d.noteCrash("erase", path)
	return d.MemoryDisk.Erase(path, offset, size)
}

func (d *crashingDisk) Sync(path string) error {
	d.noteCrash("sync", path)
	return d.MemoryDisk.Sync(path)
}

func (d *crashingDisk) Remove(path string) error {
	d.noteCrash("remove", path)
	return d.MemoryDisk.Remove(path)
}

func (d *crashingDisk) changePromises(change func(*promises)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change(&d.promised)
}

func readObject(opened *store.Store, key object.Key) ([]byte, error) {
	response := handleRequest(opened, &storerpc.Request{Method: storerpc.MethodRead, Key: key, Limit: 4 << 20})
	return response.Payload, response.GetError()
}

// listChanges returns all objects as a peer gets them.
func listChanges(t *testing.T, opened *store.Store) map[object.Key]object.Position {
	objects := map[object.Key]object.Position{}
	for page := (&storerpc.Response{HasMore: true}); page.HasMore; {
		page = handleRequestAs(opened, "store", &storerpc.Request{Method: storerpc.MethodListChanges, Cursor: page.Cursor, Incarnation: 2})
		requireSuccess(t, page.GetError())
		for _, listed := range page.Objects {
			objects[listed.Key] = listed.Position
		}
	}
	return objects
}

func getSecret(run string) []byte { return []byte("the secret of " + run + ".") }

// runCrashWorkload saves, extends and removes runs, with checkpoints in between.
func runCrashWorkload(t *testing.T, disk *crashingDisk, opened *store.Store, random *rand.Rand) {
	ends, keysByRun := map[object.Key]object.Position{}, map[string][]object.Key{}
	saveEntry := func(run string, key object.Key, data []byte) {
		encoded, end := object.EncodeEntry(ends[key], object.Entry{Data: data, IsFinal: key.Kind != object.KindStream})
		requireSuccess(t, handleRequest(opened, &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Position: ends[key], Payload: [][]byte{encoded}}).GetError())
		if ends[key].Size == 0 {
			keysByRun[run] = append(keysByRun[run], key)
		}
		ends[key] = end
		disk.changePromises(func(p *promises) { p.saved[key] = slices.Concat(p.saved[key], encoded) })
	}
	shared := []byte("shared code")
	saveEntry("", object.Key{Run: "kept", Kind: object.KindLink, Name: "link"}, object.EncodeHashes([]object.Hash{sha256.Sum256(shared)}))
	saveEntry("", object.GetBlobKey(sha256.Sum256(shared)), shared)
	var runs []string
	for round := range 8 {
		run := fmt.Sprint("run", round)
		runs = append(runs, run)
		saveEntry(run, object.Key{Run: run, Kind: object.KindStream, Name: "stream"}, getSecret(run))
		saveEntry(run, object.Key{Run: run, Kind: object.KindLink, Name: "link"}, object.EncodeHashes([]object.Hash{sha256.Sum256(shared), sha256.Sum256(getSecret(run))}))
		saveEntry(run, object.GetBlobKey(sha256.Sum256(getSecret(run))), getSecret(run))
		saveEntry(run, object.Key{Run: run, Kind: object.KindRecord, Name: "record"}, getSecret(run))
		extended := runs[random.IntN(len(runs))]
		saveEntry(extended, object.Key{Run: extended, Kind: object.KindStream, Name: "stream"}, bytes.Repeat(getSecret(extended), 1+random.IntN(2)*100))
		if index := random.IntN(len(runs)); round%2 == 1 {
			var data []byte
			for _, key := range keysByRun[runs[index]] {
				disk.changePromises(func(p *promises) { delete(p.saved, key) })
				data = object.AppendRemoval(data, object.NewRemoval(object.Info{Key: key, Position: ends[key]}))
			}
			requireSuccess(t, handleRequest(opened, newAppendRequest(object.GetTombstoneKey(data), data)).GetError())
			disk.changePromises(func(p *promises) {
				for _, key := range keysByRun[runs[index]] {
					p.removed[key] = key.Kind != object.KindBlob // it goes at the next sweep
				}
				p.removedRuns = append(p.removedRuns, runs[index])
			})
			runs = slices.Delete(runs, index, index+1)
		}
		time.Sleep(time.Duration(random.IntN(3)) * 25 * time.Second) // virtual
	}
	time.Sleep(time.Minute)
}

func checkPromises(t *testing.T, opened *store.Store, promised promises) {
	listed, changed := map[object.Key]bool{}, listChanges(t, opened)
	listing := handleRequest(opened, &storerpc.Request{Method: storerpc.MethodList})
	requireSuccess(t, listing.GetError())
	for _, next := range listing.Objects {
		listed[next.Key] = true
	}
	for key, expected := range promised.saved {
		if actual, err := readObject(opened, key); !bytes.HasPrefix(actual, expected) || changed[key].Size < uint64(len(expected)) || key.Run != "" && !listed[key] {
			t.Errorf("%s has %d bytes (error %v), %d in the changes, listed %t; expected %d", key, len(actual), err, changed[key].Size, listed[key], len(expected))
		}
	}
	for key, isRemoved := range promised.removed {
		if _, err := readObject(opened, key); isRemoved && (err == nil || listed[key] || !errors.Is(handleRequest(opened, newAppendRequest(key, nil)).GetError(), storerpc.CodeRemoved)) {
			t.Errorf("%s is back, or its tombstone is gone", key)
		}
	}
	if status := opened.GetStatus(); status.DamagedCount > 0 || !status.IsCaughtUp {
		t.Errorf("status is %+v, expected no damage", status)
	}
}

func checkRecovery(t *testing.T, crashed crash) {
	runBesideEmptyPeers(t, crashed.disk, func(opened *store.Store) {
		checkPromises(t, opened, crashed.promises)
		time.Sleep(40 * time.Second) // virtual; covers sweeps and a checkpoint
		synctest.Wait()
		checkPromises(t, opened, crashed.promises)
		var storedBytes uint64
		changed := listChanges(t, opened)
		for _, end := range changed {
			storedBytes += end.Size
		}
		if status := opened.GetStatus(); status.ObjectCount != len(changed) || status.StoredBytes != storedBytes {
			t.Errorf("status is %+v, expected %d objects of %d bytes", status, len(changed), storedBytes)
		}
	})
	for _, path := range crashed.disk.ListFiles() {
		size, _ := crashed.disk.GetSize(path)
		content := make([]byte, size)
		_, _ = crashed.disk.ReadAt(path, content, 0)
		for _, run := range crashed.removedRuns {
			if bytes.Contains(content, getSecret(run)) {
				t.Errorf("%s still has the data of the removed run %s", path, run)
			}
		}
	}
}

func TestPowerLossAtEveryStep(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*crashSeedCount) {
		synctest.Test(t, func(t *testing.T) {
			disk := &crashingDisk{MemoryDisk: loadReleasedDisk(t), random: rand.New(rand.NewPCG(seed, 0)), promised: promises{saved: map[object.Key][]byte{}, removed: map[object.Key]bool{}}}
			runBesideEmptyPeers(t, disk.Clone(), func(opened *store.Store) {
				for key := range listChanges(t, opened) {
					content, err := readObject(opened, key)
					requireSuccess(t, err)
					disk.promised.saved[key] = content
				}
			})
			if len(disk.promised.saved) == 0 {
				t.Fatal("the released disk has no objects")
			}
			runBesideEmptyPeers(t, disk, func(opened *store.Store) { runCrashWorkload(t, disk, opened, rand.New(rand.NewPCG(seed, 1))) })
			for index, crashed := range disk.crashes {
				if checkRecovery(t, crashed); t.Failed() {
					t.Fatalf("seed %d: after a power loss before step %d of %d: %s", seed, index, len(disk.crashes), crashed.step)
				}
			}
			t.Logf("seed %d: %d steps", seed, len(disk.crashes))
		})
	}
}

// An expiry's tombstone covers a stream only up to the length that it saw. The entries that outgrow it may be in the journal alone.
func TestStreamThatOutgrewAnArchivedTombstoneSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := &crashingDisk{MemoryDisk: storetest.NewMemoryDisk(), random: rand.New(rand.NewPCG(1, 0)), promised: promises{saved: map[object.Key][]byte{}}}
		runBesideEmptyPeers(t, disk, func(opened *store.Store) {
			stream := object.Info{Key: object.Key{Run: "run", Kind: object.KindStream, Name: "stream"}}
			extendStream := func(size int) {
				encoded, end := object.EncodeEntry(stream.Position, object.Entry{Data: make([]byte, size)})
				requireSuccess(t, handleRequest(opened, &storerpc.Request{Method: storerpc.MethodAppend, Key: stream.Key, Position: stream.Position, Payload: [][]byte{encoded}}).GetError())
				stream.Position = end
				disk.changePromises(func(p *promises) { p.saved[stream.Key] = slices.Concat(p.saved[stream.Key], encoded) })
			}
			time.Sleep(28 * time.Second) // virtual; the stream is not idle at the next checkpoint
			extendStream(2000)           // syncs its file
			data := object.AppendRemoval(nil, object.NewRemoval(stream))
			extendStream(10)
			for index := range 20 {
				key := object.Key{Run: "other", Kind: object.KindRecord, Name: fmt.Sprint(index)}
				requireSuccess(t, handleRequest(opened, newAppendRequest(key, nil)).GetError())
				if index >= 5 {
					data = object.AppendRemoval(data, object.NewRemoval(object.Info{Key: key, Position: object.Position{Length: 1}}))
				}
			}
			requireSuccess(t, handleRequest(opened, newAppendRequest(object.GetTombstoneKey(data), data)).GetError())
			time.Sleep(3 * time.Second)
		})
		for index, crashed := range disk.crashes {
			if checkRecovery(t, crashed); t.Failed() {
				t.Fatalf("after a power loss before step %d of %d: %s", index, len(disk.crashes), crashed.step)
			}
		}
	})
}
