package agent

import (
	"errors"
	"fmt"

	"reprise/internal/capture/ring"
)

// minChunkLimit is the least ring with which a script is admitted.
const minChunkLimit = 16

// maxRingBacklog is the amount of undrained ring data that says that the agent is overloaded.
const maxRingBacklog = 1 << 30

// Bounds on the batches that are in memory because they are not yet durable. A run that
// has reached its bound is not drained, so its rings fill.
const (
	maxAgentMemory = 64 << 20
	maxRunMemory   = 24 << 20
	minRunMemory   = 32 << 10
)

// getFreeMemory returns how much more r may read. Runs take half of maxAgentMemory as they need
// it, and have equal shares of the rest, so that one whose stores are down does not stop the others.
func (a *Agent) getFreeMemory(r *run) int64 {
	limit := int64(maxRunMemory)
	if a.uploader.memorySize.Load()+a.openBatchSize >= maxAgentMemory/2 {
		limit = min(limit, max(minRunMemory, maxAgentMemory/2/int64(len(a.runs))))
	}
	return limit - r.events.memorySize.Load() - int64(r.batch.size+r.batch.blobSize)
}

// divideChunks returns a limit for each script. Their sum is within budget, half of which is divided equally.
// The other half goes to the scripts whose getCount exceeds their share, and what is left of it to all.
// Those whose rings are half full first get half of that rest, so that a payload fits while its script is paced.
func divideChunks(budget int, scripts []*script, getCount func(*script) int) (limits []int) {
	scriptCount := max(len(scripts), 1)
	share, unassigned := budget/2/scriptCount, budget/2
	limits = make([]int, len(scripts))
	for index, s := range scripts {
		limits[index] = max(share, getCount(s))
		unassigned -= limits[index] - share
	}
	var pressedIndexes []int
	for index, s := range scripts {
		if s.reader.GetUsedChunkCount() > max(s.chunkLimit, minChunkLimit)/2 {
			pressedIndexes = append(pressedIndexes, index)
		}
	}
	extraCount := max(unassigned, 0) / 2 / max(len(pressedIndexes), 1)
	for _, index := range pressedIndexes {
		limits[index], unassigned = limits[index]+extraCount, unassigned-extraCount
	}
	for index := range limits {
		limits[index] += unassigned / scriptCount
	}
	return limits
}

// distributeRingQuota sets the chunk limits so that their sum is within HostRingQuota, which
// therefore holds even while the agent is frozen. So do the budgets of applyMemoryLimits.
func (a *Agent) distributeRingQuota() {
	a.usedChunkCount = 0
	limits := divideChunks(int(a.options.HostRingQuota/ring.ChunkSize), a.scripts, (*script).countAllocatedChunks)
	for index, s := range a.scripts {
		a.usedChunkCount += s.reader.GetUsedChunkCount()
		s.reservation.quotaCount = min(max(limits[index], minChunkLimit), int(a.options.RingQuota/ring.ChunkSize))
	}
	a.applyMemoryLimits()
	for _, s := range a.scripts {
		limit := min(s.reservation.quotaCount, s.getUsableChunkCount())
		if s.processes != nil && limit != s.chunkLimit {
			s.chunkLimit = limit
			s.reader.SetChunkLimit(limit)
		}
	}
	a.metrics.scripts.Set(float64(len(a.scripts)))
	a.metrics.ringBytes.Set(float64(a.usedChunkCount * ring.ChunkSize))
}

// updatePressure has runs spool early if the stores are down, or a quarter of a ring or of their memory is in use.
func (a *Agent) updatePressure() {
	isHostPressed := a.isPaused || !a.clocks.hasQuorum.Load() || a.uploader.memorySize.Load() > maxAgentMemory/4
	// Once the spool has no room for blocks, only their files can prevent an overflow. They have to be known by then.
	hasAnyTransfer, needsSources := false, !a.uploader.spool.hasRoomForBlocks(2*maxRunMemory) && a.uploader.spool.usedSize.Load() != 0
	a.sources.areNeeded.Store(needsSources)
	for _, r := range a.runs {
		isPressed := isHostPressed || r.events.memorySize.Load() > maxRunMemory/4
		hasTransfer, isNearOverflow := false, false
		for s := range r.scripts {
			s.reader.SetNeedsSources(needsSources)
			// A script that only reads cannot overflow, since the shim omits those payloads.
			usedCount := s.reader.GetUsedChunkCount()
			isNearOverflow = isNearOverflow || usedCount > s.chunkLimit*9/10 || s.transfer.hasRepeatedBlock && usedCount > s.chunkLimit/2
			hasTransfer = hasTransfer || s.transfer.isActive()
			isPressed = isPressed || usedCount > s.chunkLimit/4
		}
		r.events.hasTransfer.Store(hasTransfer)
		if r.events.isNearOverflow.Swap(isNearOverflow) != isNearOverflow {
			r.events.wake()
		}
		r.events.setPressure(isPressed)
		hasAnyTransfer = hasAnyTransfer || hasTransfer
	}
	a.uploader.hasAnyTransfer.Store(hasAnyTransfer)
}

// checkCapacity returns the reason to refuse a new script, if any.
func (a *Agent) checkCapacity() error {
	quota := a.options.HostRingQuota
	if int64(len(a.scripts)+1)*minChunkLimit*ring.ChunkSize > quota {
		return fmt.Errorf("the host's ring quota of %d bytes has no room for more than %d scripts", quota, len(a.scripts))
	}
	if used, limit := int64(a.usedChunkCount)*ring.ChunkSize, min(quota/2, maxRingBacklog); used > limit {
		return fmt.Errorf("the agent is overloaded: rings hold %d bytes, and the limit for new scripts is %d", used, limit)
	}
	if used := a.uploader.memorySize.Load(); used > 2*maxAgentMemory {
		return fmt.Errorf("%d bytes of segments are neither saved nor spooled", used)
	}
	if count := a.backlog.countRuns(); count >= maxDeferredRunCount {
		return fmt.Errorf("the spool holds %d unsaved starts, which is the limit", count)
	}
	if a.uploader.spool.isFailing.Load() && a.uploader.volatileCount.Load() > 0 && !a.clocks.hasQuorum.Load() {
		return errors.New("the stores are down, and the spool cannot be written")
	}
	return a.uploader.spool.checkHighWaterMark()
}
