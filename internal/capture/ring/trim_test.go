package ring_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/capture/ring"
)

// The shim stores to a chunk that is marked as allocated without checking that it has pages.
func TestTrimUnmarksAllocatedChunks(t *testing.T) {
	const chunk = 10
	mapping, err := ring.Create(filepath.Join(t.TempDir(), "ring"), ring.Owner{PID: 1, UID: uint32(os.Getuid())}, ring.DefaultParameters)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mapping.Unmap() })
	header := mapping.GetHeader()
	header.Claimed[0] |= 1 << chunk
	header.Allocated[0] |= 1 << chunk
	*mapping.GetChunkHeader(chunk) = ring.ChunkHeader{State: ring.ChunkClosed, Process: 2, FirstRecordOffset: ring.NoRecord} // of a failed fork
	reader, err := ring.NewReader(mapping)
	if err != nil {
		t.Fatal(err)
	}
	if reader.Trim(); header.Allocated[0] == 0 {
		t.Error("a chunk in use was unmarked")
	}
	for _, process := range reader.ListProcesses() {
		process.ReadEvent()
	}
	if reader.Trim(); header.Allocated[0] != 0 {
		t.Errorf("Allocated is %#x after the chunk was freed and trimmed, expected 0", header.Allocated[0])
	}
}

func TestChunkClaimedAboveTrimmedOnesIsFound(t *testing.T) {
	const trimmedChunk, laterChunk = 127, 128
	f := startFixture(t, ring.ChunkCount)
	header := f.mapping.GetHeader()
	header.Claimed[trimmedChunk/64] |= 1 << (trimmedChunk % 64)
	*f.mapping.GetChunkHeader(trimmedChunk) = ring.ChunkHeader{State: ring.ChunkClosed, Process: 2, FirstRecordOffset: ring.NoRecord} // of a failed fork
	for _, process := range f.reader.ListProcesses() {
		process.ReadEvent()
	}
	f.reader.Trim()
	f.reader.Trim()
	// The shim found no free chunk below this one, since Trim had claimed them.
	header.Claimed[laterChunk/64] |= 1 << (laterChunk % 64)
	*f.mapping.GetChunkHeader(laterChunk) = ring.ChunkHeader{State: ring.ChunkOpen, Process: 3, FirstRecordOffset: ring.NoRecord}
	if count := len(f.reader.ListProcesses()); count != 2 {
		t.Errorf("the ring has %d processes, expected the root and that of chunk %d", count, laterChunk)
	}
}

func TestChunksOfInterruptedTrimAreFreedOnce(t *testing.T) {
	const word, mask = 1, 0xff00
	f := startFixture(t, ring.ChunkCount)
	claimed := &f.mapping.GetHeader().Claimed[word]
	binary.LittleEndian.PutUint64(f.mapping[ring.HeaderSize-16:], word)
	binary.LittleEndian.PutUint64(f.mapping[ring.HeaderSize-8:], mask)
	for _, expected := range []uint64{1, mask | 1} { // the second time, the shim has claimed them
		*claimed = mask | 1
		if f.reader.RecoverFromTrim(); *claimed != expected {
			t.Errorf("chunks %#x are claimed, expected %#x", *claimed, expected)
		}
	}
}

func TestTrimMakesNoCheckpointDue(t *testing.T) {
	const chunk = 64
	f := startFixture(t, ring.ChunkCount)
	f.mapping.GetHeader().Claimed[0] |= 1 << (chunk - 1)
	f.mapping.GetHeader().Claimed[1] |= 1
	*f.mapping.GetChunkHeader(chunk) = ring.ChunkHeader{State: ring.ChunkClosed, Process: 2, FirstRecordOffset: ring.NoRecord} // of a failed fork
	for _, process := range f.reader.ListProcesses() {
		process.ReadEvent()
	}
	f.reader.Trim()
	// The chunk below is used, so the next Trim ends in word 1 of Claimed.
	*f.mapping.GetChunkHeader(chunk - 1) = ring.ChunkHeader{State: ring.ChunkOpen, Process: 3, FirstRecordOffset: ring.NoRecord}
	f.reader.ListProcesses()
	if f.reader.Trim(); f.reader.IsCheckpointDue(1) {
		t.Error("process 1 needs a checkpoint after a Trim, although it had no overflow")
	}
}

func TestDueCheckpointsFreeNoChunk(t *testing.T) {
	for name, writeNumbers := range map[string]func(*fixture){
		"this release": func(f *fixture) {
			for number := range uint32(100) {
				f.reader.SetCheckpointDue(max(1, (62-number)*64), true)
			}
		},
		"0.3.0": func(f *fixture) {
			binary.LittleEndian.PutUint32(f.mapping[ring.HeaderSize-16:], 128)
			binary.LittleEndian.PutUint32(f.mapping[ring.HeaderSize-8:], 1)
		},
	} {
		f := startFixture(t, ring.ChunkCount)
		writeNumbers(f)
		if f.reader.RecoverFromTrim(); f.mapping.GetHeader().Claimed[0]&1 == 0 {
			t.Errorf("after the due checkpoints of %s, the chunk of the running root process is free", name)
		}
	}
}
