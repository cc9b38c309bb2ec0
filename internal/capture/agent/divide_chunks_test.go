package agent

import (
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/capture/ring"
)

func TestRingThatFillsGetsTheUnusedBudget(t *testing.T) {
	const budget, scriptCount = 2048, 100
	var scripts []*script
	for index := range scriptCount {
		owner := ring.Owner{PID: 1, UID: uint32(os.Getuid())}
		mapping, err := ring.Create(filepath.Join(t.TempDir(), "ring"), owner, ring.DefaultParameters)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = mapping.Unmap() })
		s := &script{mapping: mapping, chunkLimit: budget / scriptCount}
		for chunk := 1; index == 0 && chunk < s.chunkLimit; chunk++ {
			mapping.GetHeader().Claimed[0] |= 1 << chunk
			*mapping.GetChunkHeader(chunk) = ring.ChunkHeader{State: ring.ChunkClosed, Process: 1, Sequence: uint32(chunk)}
		}
		if err := s.openReader(); err != nil {
			t.Fatal(err)
		}
		s.reader.ListProcesses()
		scripts = append(scripts, s)
	}
	limits, sum := divideChunks(budget, scripts, (*script).countAllocatedChunks), 0
	for _, limit := range limits {
		sum += limit
	}
	if limits[0] < budget/5 || sum > budget {
		t.Errorf("the full ring gets %d chunks and all %d, expected at least %d and at most %d",
			limits[0], sum, budget/5, budget)
	}
}
