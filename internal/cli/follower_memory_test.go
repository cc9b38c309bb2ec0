package cli

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
)

func TestFollowerLimitsItsHeap(t *testing.T) {
	const documentedLimit = 4_000_000_000
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	home := t.TempDir()
	t.Setenv("REPRISE_HOME", home)
	if err := os.WriteFile(filepath.Join(home, "inference.toml"), []byte("invalid"), 0o600); err != nil { // it ends the follower at once
		t.Fatal(err)
	}
	if err := followRun(t.Context(), nil, "store1", "run"); err == nil || debug.SetMemoryLimit(-1) > documentedLimit {
		t.Errorf("the heap limit is %d and the error %v, expected at most %d and an invalid configuration", debug.SetMemoryLimit(-1), err, documentedLimit)
	}
}

func TestFollowerHeapLimitRisesOnlyWithALargeLiveHeapOnALargeMachine(t *testing.T) {
	const usual, gib = 3400 << 20, 1 << 30
	for _, test := range []struct{ liveSize, memorySize, expected uint64 }{
		{gib, 32 * gib, usual}, {3 * gib, 8 * gib, usual},
		{1800 << 20, 32 * gib, 3856 << 20}, {3 * gib, 32 * gib, 9 * gib}, {9 * gib, 30 * gib, 10 * gib},
	} {
		if limit := computeFollowerHeapLimit(test.liveSize, test.memorySize); limit != test.expected {
			t.Errorf("the limit is %d for %+v", limit, test)
		}
	}
}
