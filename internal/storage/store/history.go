package store

// Epochs say that a disk is stale only if the peers have had its data. A group that was rebuilt from empty disks has not,
// whatever its epoch. Each group that starts empty therefore founds a history, which is a random number, and a store
// takes over a peer's histories once it has copied all that the peer has. A disk that shares no history with a peer
// is never stale for it: the one that is behind enters the other's epoch, and each copies what it lacks.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/store/diskcheck"
)

const (
	// historyDirectory has an empty file for each history, and sharedFileName.
	historyDirectory = "histories"
	// sharedFileName says that both peers have had a history of this disk. Until then they may have founded another at the same time.
	sharedFileName = "shared"
	// upgradedHistory is that of all data of version 0.1.0.
	upgradedHistory = 1
)

// historyState is a part of epochState, whose mutex protects it.
type historyState struct {
	histories         []uint64 // sorted, and replaced instead of modified
	isShared          bool
	hasUnsavedHistory bool
	peerHistories     [2][]uint64
	// The peer's histories are those of the incarnation in peerIncarnations, and count once that is also in copiedIncarnations.
	peerIncarnations, copiedIncarnations [2]uint64
}

// isForeign reports whether the peer's epoch counts from another start than this disk's.
func (h *historyState) isForeign(peerIndex int) bool {
	return diskcheck.Disk{Histories: h.histories, IsHistoryShared: h.isShared}.IsForeign(h.peerHistories[peerIndex])
}

func (e *engine) loadHistories(isUpgraded bool) error {
	names, err := e.disk.ListDirectory(historyDirectory)
	state := &e.epoch
	if len(names) == 0 && isUpgraded {
		state.histories, state.isShared, state.hasUnsavedHistory = []uint64{upgradedHistory}, true, true
	}
	for _, name := range names {
		if history, err := strconv.ParseUint(name, 16, 64); err == nil {
			state.histories = append(state.histories, history)
		}
		state.isShared = state.isShared || name == sharedFileName
	}
	if disk.IsFull(err) {
		return nil
	}
	return err
}

// notePeerCopied follows the first complete pass over an incarnation of a peer.
func (e *engine) notePeerCopied(peerIndex int, incarnation uint64) {
	e.epoch.mutex.Lock()
	defer e.epoch.mutex.Unlock()
	if e.epoch.copiedIncarnations[peerIndex] != incarnation {
		e.epoch.copiedIncarnations[peerIndex] = incarnation
		e.wakeForHistoriesLocked()
	}
}

func (e *engine) wakeForHistoriesLocked() {
	if _, _, isChanged := e.epoch.planHistories(); isChanged {
		e.journal.checkpointWakeup.notify()
	}
}

// planHistories returns what the disk is to have. It adds nothing until all three stores have reached one epoch, since a peer that is behind would then seem stale.
func (s *epochState) planHistories() (histories []uint64, isShared, isChanged bool) {
	own := s.number.Load()
	if s.copiedIncarnations != s.peerIncarnations || slices.Contains(s.copiedIncarnations[:], 0) ||
		(s.isForeign(0) || s.isForeign(1)) && (slices.Min(s.peerNumbers[:])+1 < own || slices.Max(s.peerNumbers[:]) > own+1) {
		return s.histories, s.isShared, s.hasUnsavedHistory
	}
	if histories = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.histories, s.peerHistories[0], s.peerHistories[1])))); len(histories) == 0 {
		histories = []uint64{rand.Uint64()}
	}
	isShared = s.isShared || slices.ContainsFunc(s.peerHistories[0], func(history uint64) bool { return slices.Contains(s.peerHistories[1], history) })
	return histories, isShared, s.hasUnsavedHistory || len(histories) > len(s.histories) || isShared != s.isShared
}

// saveHistories precedes each new epoch.
func (e *engine) saveHistories() error {
	state := &e.epoch
	state.mutex.Lock()
	histories, isShared, isChanged := state.planHistories()
	state.mutex.Unlock()
	if !isChanged {
		return nil
	}
	if err := e.writeHistoryFiles(histories, isShared); err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.histories, state.isShared, state.hasUnsavedHistory = histories, isShared, false
	return nil
}

func (e *engine) getHistories() []uint64 {
	e.epoch.mutex.Lock()
	defer e.epoch.mutex.Unlock()
	return e.epoch.histories
}

func (r *repository) writeHistoryFiles(histories []uint64, isShared bool) error {
	_, err := r.disk.ListDirectory(historyDirectory)
	for _, history := range histories {
		err = errors.Join(err, r.disk.WriteAt(fmt.Sprintf("%s/%016x", historyDirectory, history), nil, 0))
	}
	if err == nil && isShared {
		err = errors.Join(r.syncPath(historyDirectory), r.disk.WriteAt(historyDirectory+"/"+sharedFileName, nil, 0))
	}
	return errors.Join(err, r.syncPath(historyDirectory), r.syncPath("."))
}
