package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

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

// distributeRingQuota sets the chunk limits so that their sum is within HostRingQuota, which
// therefore holds even while the agent is frozen. Half of the quota is divided equally.
// The other half goes to the scripts that exceed their share, and what is left of it to all.
func (a *Agent) distributeRingQuota() {
	scriptCount, half := max(len(a.scripts), 1), int(a.options.HostRingQuota/ring.ChunkSize/2)
	share, unassigned := half/scriptCount, half
	a.usedChunkCount = 0
	assignedCounts := make([]int, len(a.scripts))
	for index, s := range a.scripts {
		a.usedChunkCount += s.reader.GetUsedChunkCount()
		assignedCounts[index] = max(share, s.reader.CountResidentChunks(), s.reservation.chunkCount)
		unassigned -= assignedCounts[index] - share
	}
	for index, s := range a.scripts {
		limit := assignedCounts[index] + unassigned/scriptCount
		limit = min(max(limit, minChunkLimit), int(a.options.RingQuota/ring.ChunkSize))
		s.reservation.quotaCount, limit = limit, min(limit, s.getUsableChunkCount())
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
	if count := len(a.backlog.deferred); count >= maxDeferredRunCount {
		return fmt.Errorf("the spool holds %d unsaved starts, which is the limit", count)
	}
	if a.uploader.spool.isFailing.Load() && a.uploader.volatileCount.Load() > 0 && !a.clocks.hasQuorum.Load() {
		return errors.New("the stores are down, and the spool cannot be written")
	}
	return a.uploader.spool.checkHighWaterMark()
}

func (a *Agent) chargeScriptQuota(s *script, size int64) {
	quota, previous := a.options.ScriptQuota, s.recordedSize
	const saveCount = 1024
	if s.recordedSize += size; quota != 0 && previous/(quota/saveCount+1) != s.recordedSize/(quota/saveCount+1) {
		a.logIfFailed("cannot save the recorded size of a script", s.saveRecordedSize())
	}
	if quota != 0 && previous <= quota && s.recordedSize > quota {
		s.reader.StopRecording()
		a.logger.Warn("a script exceeded its quota; its further events become an overflow gap",
			"run", s.Script.Run, "script", s.Script.Name, "script_quota", quota)
	}
}

// saveRecordedSize stores it for the next agent.
func (s *script) saveRecordedSize() error {
	file, err := os.OpenFile(s.pathPrefix+sizeSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(nil, uint64(s.recordedSize)))
	return errors.Join(err, file.Close())
}

// readRecordedSize returns what earlier agents have saved with saveRecordedSize, or 0.
func (s *script) readRecordedSize() (size int64) {
	content, _ := os.ReadFile(s.pathPrefix + sizeSuffix)
	_, _ = binary.Decode(content, binary.LittleEndian, &size)
	return size
}
