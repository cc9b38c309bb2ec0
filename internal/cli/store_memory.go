package cli

import (
	"context"
	"log/slog"
	"runtime/debug"

	"reprise/internal/base/childmemory"
	"reprise/internal/recording"
)

// limitStoreMemory divides the memory of the machine, or a lower GOMEMLIMIT, for a store's main process. One run may
// take a quarter, beside a heap of another quarter. untouchedSize is the part of the heap that takes no memory.
func limitStoreMemory(untouchedSize uint64) {
	if machineSize := readMemorySize(); machineSize > 0 {
		givenLimit := uint64(debug.SetMemoryLimit(-1))
		recording.SetMemoryBudget(min(machineSize, givenLimit)/4, untouchedSize)
		debug.SetMemoryLimit(int64(min(machineSize/4*3+untouchedSize, givenLimit)))
	}
}

// limitChildMemory keeps a store and all of its children within 90% of the machine's memory until ctx ends.
func limitChildMemory(ctx context.Context, logger *slog.Logger) {
	if machineSize := readMemorySize(); machineSize > 0 {
		childmemory.EnforceLimit(ctx, machineSize/10*9, logger)
	}
}
