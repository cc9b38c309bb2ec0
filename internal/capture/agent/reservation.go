package agent

// The kernel charges a page of a ring to the control group that allocates it, and may kill a script for it. Under a
// memory limit a ring therefore grows beyond a small share of that limit only through pages that the agent allocates.

import (
	"reprise/internal/capture/ring"
)

const (
	// ownMemoryDivisor gives the share of its memory limit that a script may allocate for its ring.
	ownMemoryDivisor = 16
	// minReservedRingSize holds the start of an interpreter.
	minReservedRingSize = 8 << 20
)

// reservation is the state of a script with a MemoryLimit.
type reservation struct {
	chunkCount int // that the agent has allocated, from the first on
	// quotaCount is the ring's share of the host's quota.
	quotaCount   int
	isInProgress bool
}

// getOwnChunkCount returns how many chunks the script may allocate itself.
func (s *script) getOwnChunkCount() int {
	if s.MemoryLimit == 0 {
		return ring.ChunkCount
	}
	return int(min(s.MemoryLimit/ownMemoryDivisor/ring.ChunkSize, ring.ChunkCount))
}

// getUsableChunkCount bounds the ring's chunk limit.
func (s *script) getUsableChunkCount() int {
	return max(s.getOwnChunkCount(), s.reservation.chunkCount, minChunkLimit)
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
	if s.MemoryLimit == 0 || s.processes == nil || a.isStopping {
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
