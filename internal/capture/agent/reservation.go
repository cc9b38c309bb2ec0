package agent

// The kernel charges a page of a ring to the control group that allocates it, and may kill a script for it. Under a
// memory limit, all rings together therefore grow beyond a small share of that limit only through pages that the agent
// allocates.

import (
	"math"
	"slices"

	"reprise/internal/base/cgroup"
	"reprise/internal/capture/ring"
)

const (
	// ownMemoryDivisor gives the share of a memory limit that the scripts under it may allocate for their rings.
	ownMemoryDivisor = 16
	// sharedMemoryDivisor gives the share of all those rings if the agent is under the same limit.
	sharedMemoryDivisor = 8
	// minReservedRingSize holds the start of an interpreter.
	minReservedRingSize = 8 << 20
)

// reservation is the state of a script with MemoryLimits.
type reservation struct {
	chunkCount int // that the agent has allocated, from the first on
	// ownCount is how many chunks, from the first on, the script may allocate itself.
	// It has allocated at most chargedCount.
	ownCount, chargedCount int
	// quotaCount is the ring's share of the host's quota.
	quotaCount   int
	isInProgress bool
}

// listMemoryLimits accepts the lowestSize of release 0.5.0, which names no group.
func listMemoryLimits(limits []cgroup.MemoryLimit, lowestSize uint64) []cgroup.MemoryLimit {
	if len(limits) == 0 && lowestSize != 0 && lowestSize < math.MaxInt64/2 {
		return []cgroup.MemoryLimit{{Size: lowestSize}}
	}
	return limits
}

// applyMemoryLimits divides a budget among the scripts and steps under each limit.
func (a *Agent) applyMemoryLimits() {
	members := map[cgroup.MemoryLimit][]*script{}
	for _, s := range a.scripts {
		s.reservation.ownCount = ring.ChunkCount
		for _, limit := range s.MemoryLimits {
			members[limit] = append(members[limit], s)
		}
	}
	for limit, scripts := range members {
		chunkCount := int(limit.Size / ring.ChunkSize)
		if slices.Contains(a.memoryLimits, limit) { // it is the same to the kernel who allocates a page
			for index, count := range divideChunks(chunkCount/sharedMemoryDivisor, scripts, (*script).countAllocatedChunks) {
				state := &scripts[index].reservation
				state.quotaCount = min(state.quotaCount, max(count, minChunkLimit))
			}
			continue
		}
		for index, count := range divideChunks(chunkCount/ownMemoryDivisor, scripts, (*script).countChargedChunks) {
			scripts[index].reservation.ownCount = min(scripts[index].reservation.ownCount, count)
		}
	}
}

func (s *script) countAllocatedChunks() int {
	return max(s.reader.CountResidentChunks(), s.reservation.chunkCount)
}

// countChargedChunks includes the chunks that the script had allocated before a reservation covered them.
func (s *script) countChargedChunks() int {
	residentCount := s.reader.CountResidentChunks()
	if residentCount > s.reservation.chunkCount || residentCount < s.reservation.chargedCount {
		s.reservation.chargedCount = residentCount
	}
	return s.reservation.chargedCount
}

// getUsableChunkCount bounds the ring's chunk limit.
func (s *script) getUsableChunkCount() int {
	return max(s.reservation.ownCount, s.reservation.chunkCount, minChunkLimit)
}

// startReservation returns the number of chunks that the agent must now allocate, or 0.
func (s *script) startReservation() (chunkCount int) {
	chunkCount = max(minReservedRingSize/ring.ChunkSize, s.getUsableChunkCount())
	if s.reader.GetUsedChunkCount() > chunkCount/2 {
		chunkCount *= 2
	}
	chunkCount = min(chunkCount, s.reservation.quotaCount)
	if s.reservation.isInProgress || chunkCount <= s.getUsableChunkCount() {
		return 0
	}
	s.reservation.isInProgress = true
	return chunkCount
}

// reserveChunks follows startReservation. It takes milliseconds, so the drain loop does not call it.
func (a *Agent) reserveChunks(s *script, chunkCount int) {
	err := ring.AllocateChunks(s.pathPrefix+ringSuffix, chunkCount)
	a.runTask(func() {
		if s.reservation.isInProgress = false; err == nil && s.processes != nil { // on a full tmpfs the ring overflows
			s.setReservation(chunkCount)
			a.distributeRingQuota()
		}
	})
}

func (s *script) setReservation(chunkCount int) {
	s.reservation.chunkCount = chunkCount
	s.reader.RetainChunks(chunkCount)
}

// growReservation doubles a ring that is half full.
func (a *Agent) growReservation(s *script) {
	if len(s.MemoryLimits) == 0 || s.processes == nil || a.isStopping {
		return
	}
	if chunkCount := s.startReservation(); chunkCount != 0 {
		a.goroutines.Go(func() { a.reserveChunks(s, chunkCount) })
	}
}

// shrinkReservation precedes a trim.
func (a *Agent) shrinkReservation(s *script) {
	const minChunkCount = minReservedRingSize / ring.ChunkSize
	isUnused := s.reader.GetPeakChunkCount() < minChunkCount/2 && s.reader.GetUsedChunkCount() < minChunkCount/2
	if s.reservation.chunkCount > minChunkCount && !s.reservation.isInProgress && isUnused {
		s.setReservation(minChunkCount)
		a.distributeRingQuota()
	}
}
