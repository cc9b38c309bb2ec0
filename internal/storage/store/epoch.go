package store

// A tombstone can be forgotten once no disk that lacks it will ever be used again. Epochs make that true.
//
// Each disk has an epoch number. A store enters the next epoch when its own clock says that it is time and both
// peers have reached its present one. The three numbers therefore differ by at most one, no single clock moves them on,
// and a store that is down stops them. A disk that both peers are two epochs ahead of was restored from a backup, and is emptied
// if they have had its data (history.go, lineage.go).
//
// On entering epoch n, a store writes the names of the tombstones that all three have to the file epochs/n. Every disk in a later
// epoch has applied those. The store removes them on entering n+forgetDistance, when no other disk is admitted.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	epochDirectory = "epochs"
	// staleDistance is how far both peers are ahead of a disk that is emptied. One of them may be further
	// ahead, so a store ignores a peer only if that is more than staleDistance behind.
	staleDistance = 2
	// forgetDistance is one more than is needed, for a store that enters an epoch a second time after a rollback.
	forgetDistance = staleDistance + 2
)

var errStaleDisk = errors.New("the data directory is older than the removals that the group remembers")

// epochState is an incarnation's epoch and what it knows of its peers'.
type epochState struct {
	// isAdmitted says that the disk is not known or likely to be stale. Without it the store serves only its status.
	isAdmitted atomic.Bool
	// hasFile says that this incarnation has read or written an epoch file.
	hasFile atomic.Bool
	// number is 0 on a disk that was empty, until it adopts a peer's.
	number atomic.Uint64

	mutex       sync.Mutex
	peerNumbers [2]uint64 // 0 is also a store of version 0.1.0
	hasAnswered [2]bool
	isConfirmed bool // by a peer that is not far ahead
	historyState

	// Only recovery and the checkpoint loop use the remaining fields.
	savedNumber uint64
	startTime   time.Time
}

func getEpochPath(number uint64) string { return fmt.Sprintf("%s/%020d", epochDirectory, number) }

// loadEpoch follows the recovery of the objects. A disk of version 0.1.0 has no epoch file, and is in epoch 1 of unknown age.
func (e *engine) loadEpoch() error {
	names, err := e.disk.ListDirectory(epochDirectory)
	if err != nil && !disk.IsFull(err) { // a full disk may lack the directory
		return err
	}
	hasObjects := e.objectCount > 0
	if err := e.loadHistories(len(names) == 0 && hasObjects); err != nil {
		return err
	}
	state := &e.epoch
	switch {
	case len(names) > 0:
		state.hasFile.Store(true)
		if state.savedNumber, err = strconv.ParseUint(names[len(names)-1], 10, 64); err == nil {
			state.startTime, err = e.disk.GetModificationTime(getEpochPath(state.savedNumber))
		}
		isRecent := time.Since(state.startTime) < staleDistance*e.options.EpochLength
		state.isAdmitted.Store(isRecent)
		// A disk that got data before it had adopted an epoch must not adopt one weeks later.
		if state.number.Store(state.savedNumber); !isRecent && hasObjects {
			state.number.CompareAndSwap(0, 1)
		}
		return err
	case hasObjects:
		state.number.Store(1)
		return ignoreFull(e.saveHistories()) // before the first epoch file, after which the disk no longer counts as upgraded
	default:
		state.isAdmitted.Store(true)
		return e.saveEpoch(0, nil)
	}
}

// writeDurableFile creates a file in an existing subdirectory.
func (e *engine) writeDurableFile(path string, content []byte) error {
	if err := e.disk.WriteAt(path, content, 0); err != nil {
		return err
	}
	return e.syncPaths(path, filepath.Dir(path), ".")
}

func (e *engine) saveEpoch(number uint64, tombstoneNames []string) error {
	if _, err := e.disk.ListDirectory(epochDirectory); err != nil {
		return err
	}
	if err := e.writeDurableFile(getEpochPath(number), []byte(strings.Join(tombstoneNames, "\n"))); err != nil {
		return err
	}
	e.epoch.savedNumber, e.epoch.startTime = number, time.Now()
	e.epoch.hasFile.Store(true)
	return nil
}

// notePeerEpoch takes the status of a peer. It reports whether this disk may be used, and whether the peer's epoch is too low for its disk to be.
func (e *engine) notePeerEpoch(peerIndex int, status storerpc.Status) (isConfirmed, isPeerStale bool) {
	e.lineage.notePeerLineage(peerIndex, status.Lineage)
	state := &e.epoch
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isChanged := !state.hasAnswered[peerIndex] || state.peerNumbers[peerIndex] != status.Epoch
	state.peerNumbers[peerIndex], state.hasAnswered[peerIndex] = status.Epoch, true
	state.peerHistories[peerIndex], state.peerIncarnations[peerIndex] = status.Histories, status.Incarnation
	defer e.wakeForHistoriesLocked()
	// Two empty disks wait for the third, which may be far ahead.
	if (status.Epoch > 0 || state.hasAnswered[1-peerIndex]) && state.number.CompareAndSwap(0, max(status.Epoch, 1)) {
		e.journal.checkpointWakeup.notify() // saves the epoch
	}
	own := state.number.Load()
	// Two peers without any history are ahead only because they have adopted the epoch of a disk that is gone.
	isUnrelated := state.isForeign(peerIndex) || state.hasAnswered[1-peerIndex] && !state.hasSuccessor()
	// Two old disks are a quorum, and may have saved data that the third store lacks.
	isRestoredPair := state.isConfirmed && status.Epoch > own+staleDistance
	isForked := !state.isConfirmed && slices.Min(state.peerNumbers[:]) >= own+staleDistance && !e.lineage.isIncludedByPeers(e.options.Name)
	if (isUnrelated || isRestoredPair || isForked) && status.Epoch > own && state.number.CompareAndSwap(own, status.Epoch) {
		e.logger.Warn("a peer is epochs ahead and may lack this store's data; both will keep all that they have", "peer", e.options.Peers[peerIndex].Name)
		own = status.Epoch
		e.journal.checkpointWakeup.notify()
	}
	switch {
	case state.isConfirmed:
	case own == 0 || status.Epoch < own+staleDistance:
		if state.isConfirmed = true; !state.isAdmitted.Swap(true) {
			e.journal.checkpointWakeup.notify()
		}
	case state.peerNumbers[1-peerIndex] >= own+staleDistance:
		state.isAdmitted.Store(false)
		e.fail(errStaleDisk)
	default:
		state.isAdmitted.Store(false)
	}
	isPeerStale = status.Epoch+staleDistance < own
	if isPeerStale && isChanged && status.Epoch > 0 {
		e.logger.Warn("ignoring a peer whose data directory is too old, until it has emptied that or joined this epoch",
			"peer", e.options.Peers[peerIndex].Name, "its_epoch", status.Epoch, "epoch", own)
	}
	return state.isConfirmed, isPeerStale
}

func listDataDirectories() []string {
	directories := []string{journalDirectory}
	for index := range directoryCount {
		directories = append(directories, getDirectoryName(index))
	}
	return directories
}

// emptyDisk deletes what a stale disk holds. The peers have all of it that was not removed. The epoch goes last, so that a crash leaves the disk stale.
func (s *Store) emptyDisk() error {
	for _, directory := range append(listDataDirectories(), indexDirectory, bundleDirectory, historyDirectory, lineageDirectory, epochDirectory) {
		if err := disk.EmptyDirectory(s.disk, directory); err != nil {
			return err
		}
	}
	return nil
}

// getPeerEpochs returns the lower and the higher epoch of the peers, and whether one has confirmed this disk.
func (e *engine) getPeerEpochs() (lower, higher uint64, isConfirmed bool) {
	e.epoch.mutex.Lock()
	defer e.epoch.mutex.Unlock()
	return slices.Min(e.epoch.peerNumbers[:]), slices.Max(e.epoch.peerNumbers[:]), e.epoch.isConfirmed
}

// writeCheckpointAndEpoch writes a checkpoint, and then enters the next epoch if that is due. The checkpoint
// and the syncs make sure that nothing which the peers saw as removed here can come back after a power loss.
func (e *engine) writeCheckpointAndEpoch() error {
	lower, higher, isConfirmed := e.getPeerEpochs()
	own := e.epoch.number.Load()
	if err := e.journal.writeCheckpoint(true); err != nil || !isConfirmed || e.ctx.Err() != nil {
		return err
	}
	if own != e.epoch.savedNumber {
		if err := e.saveEpoch(own, nil); err != nil {
			return err
		}
	}
	if err := e.saveHistories(); err != nil {
		return err
	}
	// A store that both peers are ahead of has been rolled back, and follows them at once.
	if !e.isCaughtUp() || lower < own || lower == own && time.Since(e.epoch.startTime) < e.options.EpochLength {
		return nil
	}
	if err := e.syncPaths(listDataDirectories()...); err != nil {
		return err
	}
	var names []string
	if higher <= own+1 {
		names = e.listReplicatedTombstones()
	}
	if err := e.saveEpoch(own+1, names); err != nil {
		return err
	}
	e.epoch.number.CompareAndSwap(own, own+1)
	return e.forgetTombstones(own + 1)
}

// listOpenTombstones returns the durable tombstones that are open, also those that a later one covers.
func (e *engine) listOpenTombstones() (tombstones []listedFile) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.files.Ascend(&objectFile{key: object.Key{Kind: object.KindTombstone}}, func(file *objectFile) bool {
		if file.key.Kind == object.KindTombstone && file.durable.Size > 0 {
			tombstones = append(tombstones, listedFile{file, file.durable})
		}
		return file.key.Kind == object.KindTombstone
	})
	return tombstones
}

// listReplicatedTombstones returns the names of the tombstones all of whose removals both peers have made.
func (e *engine) listReplicatedTombstones() (names []string) {
	for _, tombstone := range e.listKind("", object.KindTombstone) {
		data, err := e.readData(tombstone.file, tombstone.end)
		isReplicated := err == nil
		for _, peer := range e.peers {
			removed, err := peer.findRemoved(data, 0)
			if err != nil {
				return names // the next epoch takes the rest
			}
			isReplicated = isReplicated && len(selectUncovered(removed, data)) == 0
		}
		if isReplicated {
			names = append(names, tombstone.file.key.Name)
		}
	}
	return names
}

// forgetTombstones removes the tombstones that the epochs up to number-forgetDistance name, and then the files of those epochs.
func (e *engine) forgetTombstones(number uint64) error {
	names, err := e.disk.ListDirectory(epochDirectory)
	for _, name := range names {
		path := epochDirectory + "/" + name
		if err != nil || number < forgetDistance || path > getEpochPath(number-forgetDistance) {
			break
		}
		if err = e.removeListedTombstones(path); err == nil {
			err = e.disk.Remove(path)
		}
	}
	return err
}

func (e *engine) removeListedTombstones(path string) error {
	content, err := disk.ReadFile(e.disk, path)
	var tombstone object.Tombstone
	for name := range strings.FieldsSeq(string(content)) { // a damaged name matches no tombstone
		if file, _ := e.findFile(object.Key{Kind: object.KindTombstone, Name: name}); file != nil {
			tombstone.Removals, tombstone.Keys = object.AppendRemoval(tombstone.Removals, object.NewRemoval(object.Info{Key: file.key})), append(tombstone.Keys, file.key)
		}
	}
	if err != nil || len(tombstone.Keys) == 0 {
		return err
	}
	return e.saveTombstone(tombstone.Encode())
}

// rebuildRemovals frees the memory of forgotten and archived tombstones, by reading the others again.
func (e *engine) rebuildRemovals() error {
	if !e.hasForgotten.Swap(false) {
		return nil
	}
	e.mutex.Lock()
	e.recentRemovals = object.Removals{}
	e.mutex.Unlock()
	rebuilt := object.Removals{}
	var failure error
	for _, tombstone := range e.listOpenTombstones() {
		// A tombstone that is merged meanwhile is part of one that is listed or recent.
		data, err := e.readData(tombstone.file, tombstone.end)
		if err != nil && !errors.Is(err, storerpc.CodeRemoved) {
			failure = err
		}
		removals, _ := object.DecodeRemovals(data) // checkEntry has accepted it
		for _, removal := range removals {
			rebuilt.Add(removal)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for fingerprint, length := range e.recentRemovals {
		rebuilt.Add(object.Removal{Fingerprint: fingerprint, Length: length})
	}
	if e.recentRemovals = nil; failure == nil {
		e.removals = rebuilt
		e.closedCount++
	} else {
		e.hasForgotten.Store(true)
	}
	return failure
}
