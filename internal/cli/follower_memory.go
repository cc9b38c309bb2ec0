package cli

import (
	"context"
	"runtime/debug"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/spill"
	"reprise/internal/recording"
)

// usualFollowerHeapLimit keeps a follower within 4 GB.
const usualFollowerHeapLimit = 3400 << 20

// followerHeap sets the collector's options in a follower. journal/index-throughput.md has the measurements.
type followerHeap struct {
	givenLimit   int64
	givenPercent int
	memorySize   uint64
	// peakLiveSize is the largest recent live heap. That varies twofold within a period of the index.
	peakLiveSize uint64
}

func newFollowerHeap() *followerHeap {
	heap := &followerHeap{
		givenLimit: debug.SetMemoryLimit(-1), givenPercent: debug.SetGCPercent(100), memorySize: readMemorySize(),
	}
	heap.adjustLimit(0)
	return heap
}

// computeFollowerHeapLimit returns the usual limit, unless that leaves less than the live heap for garbage while the
// machine has room. With 2.2 GB live under the usual limit, the collector took 40% of the follower's time.
func computeFollowerHeapLimit(liveSize, memorySize uint64) uint64 {
	// From largeLiveSize on, no limit keeps it within 4 GB, so it collects half as often.
	const overheadSize, largeLiveSize = 256 << 20, 2 << 30
	limit := 2*liveSize + overheadSize
	if liveSize >= largeLiveSize {
		limit = 3 * liveSize
	}
	return max(usualFollowerHeapLimit, min(limit, memorySize/3))
}

func (h *followerHeap) adjustLimit(liveSize uint64) {
	const decayDivisor, largeHeapPercent = 512, 500
	h.peakLiveSize = max(liveSize, h.peakLiveSize-h.peakLiveSize/decayDivisor)
	limit, percent := computeFollowerHeapLimit(h.peakLiveSize, h.memorySize), h.givenPercent
	if limit > usualFollowerHeapLimit && percent >= 0 { // a heap of constant size returns no pages to the kernel
		percent = max(percent, largeHeapPercent)
	}
	debug.SetMemoryLimit(min(h.givenLimit, int64(limit)))
	debug.SetGCPercent(percent)
}

func (h *followerHeap) adjustUntilDone(ctx context.Context) {
	for retry.SleepFor(ctx, time.Second) == nil {
		h.adjustLimit(recording.ReadLiveHeapSize())
	}
}

// reserveHugePages precedes the work.
func (h *followerHeap) reserveHugePages() {
	const maxSize = 12 << 30
	debug.SetMemoryLimit(maxSize * 2)
	spill.ReserveHugeHeap(int(min(h.memorySize/3, maxSize)))
	h.adjustLimit(0)
}
