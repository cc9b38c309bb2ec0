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
