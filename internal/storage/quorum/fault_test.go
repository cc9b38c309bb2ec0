package quorum_test

// Each test in this file is a fault that has lost data in, or blocked, another
// log store (NATS JetStream, Redpanda, BookKeeper or Kafka).

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

// faultFixture is a cluster with one stream, of which a prefix is saved.
type faultFixture struct {
	*storetest.Cluster
	t        *testing.T
	client   *quorum.Client
	disks    [quorum.GroupSize]*storetest.MemoryDisk // nil for a real directory
	segments []quorum.Segment
	saved    quorum.StreamRange
	end      quorum.Position
}

func newFaultFixture(t *testing.T, disks ...*storetest.MemoryDisk) *faultFixture {
	t.Parallel()
	f := &faultFixture{t: t}
	copy(f.disks[:], disks)
	f.Cluster = storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if options.ScrubInterval = 20 * time.Millisecond; f.disks[index] != nil {
			options.Disk = f.disks[index]
		}
	})
	f.client = f.NewClient(pki.RoleAdmin)
	return f
}

func newMemoryFixture(t *testing.T) *faultFixture {
	return newFaultFixture(t, storetest.NewMemoryDisk(), storetest.NewMemoryDisk(), storetest.NewMemoryDisk())
}

func (f *faultFixture) appendSegments(count, size int) {
	f.t.Helper()
	added := generateSegments(count, size)
	f.saved, f.end = saveSegments(f.t, f.client, "run", "stream", f.end, added)
	f.segments = append(f.segments, added...)
}

// cutPower stops stores at one instant and discards all that they have not synced.
func (f *faultFixture) cutPower(indexes ...int) {
	for _, index := range indexes {
		f.disks[index] = f.disks[index].CloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)), 0)
	}
	for _, index := range indexes {
		f.StopStore(index)
	}
}

func (f *faultFixture) startStores() {
	for index := range quorum.GroupSize {
		f.StartStore(index)
	}
}

// requireSealable takes a snapshot as sealing does, and compares it with what was saved.
func (f *faultFixture) requireSealable(isVerifiedExpected bool) {
	f.t.Helper()
	run := getRun(f.t, f.client, "run")
	if run.IsVerified != isVerifiedExpected || len(run.Streams) != 1 || run.Streams[0].GetRange() != f.saved {
		f.t.Fatalf("snapshot is %+v, expected verified %t and %+v", run, isVerifiedExpected, f.saved)
	}
	requireSuccess(f.t, f.client.Repair(f.t.Context(), run))
	requireSegments(f.t, f.client, f.saved, f.segments)
}

func (f *faultFixture) requireThreeCopies() {
	f.t.Helper()
	for index := range quorum.GroupSize {
		restricted := restrictToStore(f.t, f.client, index)
		f.WaitUntil(fmt.Sprintf("store %d serves the stream", index), func() bool {
			_, err := readSegments(f.t, restricted, f.saved)
			return err == nil
		})
		requireSegments(f.t, restricted, f.saved, f.segments)
	}
}

// modifyFile rewrites the one object file of a store that contains marker.
func (f *faultFixture) modifyFile(index int, marker []byte, modify func([]byte) []byte) {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.GetDirectory(index), "objects-*", "*"))
	requireSuccess(f.t, err)
	for _, path := range paths {
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, marker) {
			requireSuccess(f.t, os.WriteFile(path, modify(contents), 0o600))
			return
		}
	}
	f.t.Fatalf("no file of store %d contains %q", index, marker)
}

func flipBitAt(fraction float64) func([]byte) []byte {
	return func(contents []byte) []byte {
		contents[int(fraction*float64(len(contents)-1))] ^= 4
		return contents
	}
}

func TestPowerLossOnAllStores(t *testing.T) {
	f := newMemoryFixture(t)
	for _, size := range []int{100, 300 << 10} { // through the journal, and directly
		f.appendSegments(5, size)
		f.cutPower(0, 1, 2)
		f.startStores()
		f.WaitUntilCaughtUp()
		f.requireSealable(true)
	}
}

func TestPowerLossWhileTheOtherHolderIsFrozen(t *testing.T) {
	f := newMemoryFixture(t)
	f.StopStore(2)
	f.appendSegments(20, 100)
	f.cutPower(0)
	f.FreezeStore(1)
	f.startStores()
	f.appendSegments(1, 100)
	requireSegments(t, restrictToStore(t, f.client, 2), f.saved, f.segments)
	f.ResumeStore(1)
	f.requireThreeCopies()
}

func TestDamagedCopyIsRepaired(t *testing.T) {
	t.Parallel()
	for _, fraction := range []float64{0, 0.002, 0.5, 1} {
		truncate := func(contents []byte) []byte { return contents[:int(fraction*float64(len(contents)-1))] }
		for name, damage := range map[string]func([]byte) []byte{"bit flip": flipBitAt(fraction), "truncation": truncate} {
			for _, isRunning := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s at %v, running %t", name, fraction, isRunning), func(t *testing.T) {
					f := newFaultFixture(t)
					f.appendSegments(50, 1000)
					f.WaitUntilReplicated()
					if !isRunning {
						f.StopStore(0)
					}
					f.modifyFile(0, []byte("stream"), damage)
					f.StartStore(0)
					f.requireSealable(true)
					f.requireThreeCopies()
				})
			}
		}
	}
}

func TestCopiesDamagedAtDifferentOffsetsRepairEachOther(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(50, 1000)
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(index)
		f.modifyFile(index, []byte("stream"), flipBitAt(0.2+0.3*float64(index)))
	}
	f.startStores()
	f.requireThreeCopies()
}

func TestDamagedMetadataDeletesNothing(t *testing.T) {
	f := newFaultFixture(t)
	blob := newBlob([]byte("code"))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{blob}))
	f.appendSegments(5, 100)
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(index)
		f.modifyFile(index, blob.Hash[:], flipBitAt(1)) // the link
		requireSuccess(t, os.RemoveAll(filepath.Join(f.GetDirectory(index), "journal")))
	}
	f.startStores()
	f.WaitUntilCaughtUp()
	// A run without blobs is removed and swept, which shows that the stores are working.
	requireSuccess(t, f.client.PutRecord(t.Context(), "other", "record", nil))
	requireSuccess(t, f.client.Remove(t.Context(), "other"))
	f.WaitUntil("each store reports the damage", func() bool {
		return f.GetStatus(0).DamagedCount+f.GetStatus(1).DamagedCount+f.GetStatus(2).DamagedCount == quorum.GroupSize
	})
	f.requireThreeCopies()
	for index := range quorum.GroupSize {
		requireSuccess(t, restrictToStore(t, f.client, index).ReadBlob(t.Context(), blob.Hash, io.Discard))
	}
}

func TestReplacementDuringAPartition(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(20, 100)
	f.WaitUntilReplicated()
	f.FreezeStore(1)
	f.EraseStore(2)
	f.StartStore(2)
	f.appendSegments(20, 100)
	_, err := restrictToStore(t, f.client, 2).GetRecord(t.Context(), "run", "missing")
	if f.GetStatus(2).IsCaughtUp || err == nil || errors.Is(err, quorum.ErrNotFound) {
		t.Fatalf("a store that has heard only one peer is caught up or answers %v", err)
	}
	f.ResumeStore(1)
	f.requireThreeCopies()
}

func TestOnePositionNeverHoldsTwoContents(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(20, 100)
	saveSegments(t, f.client, "run", "stream", quorum.Position{}, f.segments[:10])
	saveSegments(t, f.client, "run", "stream", quorum.Position{}, f.segments)
	f.WaitUntilReplicated()
	if size := f.GetStatus(0).StoredBytes; size != f.end.Size {
		t.Errorf("store holds %d bytes after a resend, expected %d", size, f.end.Size)
	}
	for _, size := range []int{50, 100, 5000} {
		writer, err := f.client.OpenStream("run", "stream", quorum.Position{})
		requireSuccess(t, err)
		_, err = writer.Append(quorum.Segment{Data: make([]byte, size)})
		requireSuccess(t, err)
		requireError(t, writer.WaitUntilSaved(t.Context(), 1), quorum.ErrConflict)
	}
	f.requireThreeCopies()
}

func TestLateTailDoesNotAlterASnapshot(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(10, 100)
	f.requireSealable(true)
	sealed := f.saved
	f.appendSegments(10, 100)
	f.requireSealable(true)
	f.requireThreeCopies()
	for index := range quorum.GroupSize {
		requireSegments(t, restrictToStore(t, f.client, index), sealed, f.segments[:10])
	}
}

func TestSealWithOneStoreFrozen(t *testing.T) {
	f := newFaultFixture(t)
	// With this timeout, waiting for the frozen store would outlast the test.
	f.client = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.IssueIdentity("user", pki.RoleAdmin), Timeout: time.Hour})
	for index := range quorum.GroupSize {
		f.FreezeStore(index)
		f.appendSegments(10, 100)
		requireSuccess(t, f.client.PutRecord(t.Context(), "run", fmt.Sprint("manifest", index), nil))
		f.requireSealable(true)
		f.ResumeStore(index)
	}
}

func TestSealRepairsASingleCopy(t *testing.T) {
	f := newFaultFixture(t)
	f.StopStore(1)
	f.StopStore(2)
	writer, err := f.client.OpenStream("run", "stream", quorum.Position{})
	requireSuccess(t, err)
	f.segments = generateSegments(1, 100)
	f.end, err = writer.Append(f.segments[0])
	requireSuccess(t, err)
	f.WaitUntil("one store has the segment", func() bool { return f.GetStatus(0).StoredBytes == f.end.Size })
	if saved, _ := writer.GetSaved(); saved.Length != 0 {
		t.Fatal("one confirmation made a segment saved")
	}
	writer.Close()
	f.saved = quorum.StreamRange{Run: "run", Name: "stream", Length: 1, Head: f.end.Head}
	f.StartStore(1)
	f.requireSealable(false)
	f.EraseStore(0)
	requireSegments(t, f.client, f.saved, f.segments)
}

func TestWipeAfterConfirmationAndAfterSeal(t *testing.T) {
	f := newFaultFixture(t)
	f.StopStore(2)
	f.appendSegments(30, 100<<10)
	for index := range quorum.GroupSize {
		f.EraseStore(index)
		f.startStores()
		f.requireSealable(true)
		f.WaitUntilCaughtUp()
	}
	f.requireThreeCopies()
}

func TestShortestCopyComesBackFirst(t *testing.T) {
	f := newMemoryFixture(t)
	f.appendSegments(10, 100)
	f.WaitUntilReplicated()
	oldDisk := f.disks[0].Clone()
	f.StopStore(2)
	f.appendSegments(10, 100)
	f.client.Close() // a request that still waits for its connection would reach store 2 after its restart
	f.client = f.NewClient(pki.RoleAdmin)
	f.cutPower(0, 1)
	f.disks[0] = oldDisk
	f.StartStore(2)
	f.StartStore(0)
	if run := getRun(t, f.client, "run"); run.IsVerified || run.Streams[0].Length != 10 {
		t.Fatalf("snapshot of two short copies is %+v, expected 10 segments, unverified", run)
	}
	requireError(t, f.client.Remove(t.Context(), "run"), quorum.ErrNoQuorum)
	f.StartStore(1)
	f.requireSealable(true)
	f.requireThreeCopies()
}
