package ring_test

import (
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/ring"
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
