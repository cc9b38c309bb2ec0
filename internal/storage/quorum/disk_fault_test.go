package quorum_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestFailedSyncIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	for directory, segmentSize := range map[string]int{"journal/": 100, "objects-": 300 << 10} {
		t.Run(directory, func(t *testing.T) {
			var hasFailed atomic.Bool
			failing := storetest.NewMemoryDisk()
			failing.BeforeSync = func(path string) error {
				if strings.HasPrefix(path, directory) && !hasFailed.Swap(true) {
					return syscall.EIO
				}
				return nil
			}
			f := newFaultFixture(t, failing)
			f.StopStore(2)
			f.appendSegments(5, segmentSize)
			if !hasFailed.Load() {
				t.Fatal("no sync failed")
			}
			f.cutPower(0)
			f.EraseStore(1)
			f.StartStore(0)
			requireSegments(t, f.client, f.saved, f.segments)
		})
	}
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	f := newMemoryFixture(t)
	f.appendSegments(5, 100)
	f.requireThreeCopies()
	before := f.saved
	f.disks[0].SetFull(true)
	f.appendSegments(5, 100)
	requireSegments(t, restrictToStore(t, f.client, 0), before, f.segments[:5])
	if size := f.GetStatus(0).StoredBytes; size >= f.end.Size {
		t.Fatalf("a full store claims %d bytes", size)
	}
	f.disks[0].SetFull(false)
	f.requireThreeCopies()
}

func TestRemovalWorksAtTheQuota(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.MaxStoredBytes = 10000 })
	client := cluster.NewClient(pki.RoleAdmin)
	requireSuccess(t, client.PutRecord(t.Context(), "large", "record", make([]byte, 10000)))
	cluster.WaitUntilReplicated()
	if cluster.GetStatus(0).IsWritable {
		t.Error("a store at its quota is writable")
	}
	requireSuccess(t, client.Remove(t.Context(), "large"))
	requireSuccess(t, client.PutRecord(t.Context(), "next", "record", nil))
}

func TestFrozenStoreCostsBoundedMemoryAndRejoins(t *testing.T) {
	f := newFaultFixture(t)
	f.FreezeStore(0)
	writer, err := f.client.OpenStream("run", "stream", quorum.Position{})
	requireSuccess(t, err)
	segment := generateSegments(1, 1<<20)[0]
	appendSegment := func() {
		end, err := writer.Append(segment)
		requireSuccess(t, err)
		requireSuccess(t, writer.WaitUntilSaved(t.Context(), end.Length))
	}
	for range quorum.MaxClientRetainedBytes>>20 + 12 {
		appendSegment()
		if size := f.client.GetRetainedBytes(); size > quorum.MaxClientRetainedBytes {
			t.Fatalf("client retains %d bytes, the limit is %d", size, quorum.MaxClientRetainedBytes)
		}
	}
	f.ResumeStore(0)
	f.StopStore(1)
	appendSegment() // needs store 0, which must first fetch what the writer has dropped
	writer.Close()
	if size := f.client.GetRetainedBytes(); size != 0 {
		t.Errorf("client retains %d bytes after Close", size)
	}
}

func TestDamagedTailThatWasNeverSavedBlocksNoCatchUp(t *testing.T) {
	f := newMemoryFixture(t)
	f.appendSegments(3, 100)
	f.WaitUntilReplicated()
	f.StopStore(1)
	f.StopStore(2)
	writer, err := f.client.OpenStream("run", "stream", f.end)
	requireSuccess(t, err)
	end, err := writer.Append(f.segments[0])
	requireSuccess(t, err)
	f.WaitUntil("one store has the tail", func() bool { return f.GetStatus(0).StoredBytes == end.Size })
	writer.Close()
	f.StopStore(0)
	path := slices.Max(f.disks[0].ListFiles()) // objects sort last
	size, err := f.disks[0].GetSize(path)
	requireSuccess(t, errors.Join(err, f.disks[0].WriteAt(path, []byte("damage"), size-50)))
	f.startStores()
	f.WaitUntilReplicated()
	f.requireThreeCopies()
}

// More records than a store pulls at once precede the pin in key order.
func TestFullStoreStillCopiesAPin(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if options.Disk = storetest.NewMemoryDisk(); index == 2 {
			options.MinFreeBytes = math.MaxUint64
		}
	})
	cluster.StopStore(2)
	client := cluster.NewClient(pki.RoleAdmin)
	for index := range 600 {
		requireSuccess(t, client.PutRecord(t.Context(), "run", fmt.Sprint(index), nil))
	}
	requireSuccess(t, client.Pin(t.Context(), "run"))
	client.Close() // its request to the third store may still be queued
	cluster.StartStore(2)
	cluster.WaitUntil("the full store has the pin", func() bool { return cluster.GetStatus(2).ObjectCount == 1 })
}

// slowDisk holds back its first read until resumed is closed.
type slowDisk struct {
	store.Disk
	hasRead *atomic.Bool
	resumed chan struct{}
}

func (d slowDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	if !d.hasRead.Swap(true) {
		<-d.resumed
	}
	return d.Disk.ReadAt(path, buffer, offset)
}

// The third store has a link from a client that then abandons it, and hears of the blob while it is still reading that link.
func TestBlobIsCopiedForALinkThatIsBeingApplied(t *testing.T) {
	t.Parallel()
	disk := slowDisk{storetest.NewMemoryDisk(), new(atomic.Bool), make(chan struct{})}
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if index == 2 {
			options.Disk = disk
		}
	})
	defer close(disk.resumed)
	cluster.StopStore(1) // it would report the blob again
	blob, dialer := newBlob([]byte("code")), storerpc.NewDialer(cluster.IssueIdentity("uploader", pki.RoleAdmin), nil)
	encode := func(key object.Key, data []byte) *storerpc.Request {
		entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
		return &storerpc.Request{Method: storerpc.MethodAppend, Key: key, Payload: [][]byte{entry}}
	}
	link := encode(object.Key{Run: "run", Kind: object.KindLink, Name: "link"}, blob.Hash[:])
	first, third := dialer(cluster.Groups[0].Stores[0]), dialer(cluster.Groups[0].Stores[2])
	defer first.Close()
	defer third.Close()
	third.Send(link, func(*storerpc.Response, error) {})
	cluster.WaitUntil("the link is being read", disk.hasRead.Load)
	for _, request := range []*storerpc.Request{link, encode(object.GetBlobKey(blob.Hash), []byte("code"))} {
		_, err := storerpc.Call(t.Context(), first, request)
		requireSuccess(t, err)
	}
	cluster.WaitUntil("the third store has the blob", func() bool { return cluster.GetStatus(2).ObjectCount == 2 })
}

// The streams share batches and the journal, and their buffers are written in the background.
func TestManyStreamsSurviveAPowerLoss(t *testing.T) {
	f := newMemoryFixture(t)
	segments, saved := generateSegments(25, 1000), make([]quorum.StreamRange, 80)
	var writers sync.WaitGroup
	for index := range saved {
		writers.Go(func() {
			var end quorum.Position
			for batch := range slices.Chunk(segments, 1+index%10) {
				saved[index], end = saveSegments(t, f.client, "run", fmt.Sprint("stream", index), end, batch)
			}
		})
	}
	writers.Wait()
	requireAll := func() {
		for _, stream := range saved {
			requireSegments(t, f.client, stream, segments)
		}
	}
	requireAll()
	f.cutPower(0, 1, 2)
	f.startStores()
	requireAll()
}

func TestStoreThatCrashedOnAFullDiskListsAndServesItsJournal(t *testing.T) {
	f := newMemoryFixture(t)
	f.StopStore(2)
	f.appendSegments(300, 2000)
	requireSuccess(t, f.client.PutRecord(t.Context(), "run", "record", []byte("data")))
	f.cutPower(0)
	f.EraseStore(1)
	f.disks[0].SetFull(true)
	f.disks[1] = storetest.NewMemoryDisk()
	f.StartStore(0)
	if run := getRun(t, restrictToStore(t, f.client, 0), "run"); len(run.Streams) != 1 || run.Streams[0].GetRange() != f.saved || len(run.Records) != 1 {
		t.Fatalf("run is %+v, expected its stream and its record", run)
	}
	f.startStores()
	f.requireThreeCopies()
}
