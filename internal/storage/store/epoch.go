package store

// A tombstone can be forgotten once no disk that lacks it will ever be used again. Epochs make that true.
//
// Each disk has an epoch number. A store enters the next epoch when its own clock says that it is time and both
// peers have reached its present one. The three numbers therefore differ by at most one, no single clock moves them on,
// and a store that is down stops them. A disk that both peers are two epochs ahead of was restored from a backup, and is stale
// unless they may lack its data. Package diskcheck decides that, and stale_disk.go acts on it.
//
// On entering epoch n, a store writes the time and the names of the tombstones that all three have to the file epochs/n. Every disk in a later
// epoch has applied those. The store removes them on entering n+forgetDistance, when no other disk is admitted.

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store/diskcheck"
	"reprise/internal/storage/storerpc"
)

const (
	epochDirectory = "epochs"
	// forgetDistance is one more than is needed, for a store that enters an epoch a second time after a rollback.
	forgetDistance = diskcheck.StaleDistance + 2
)

// epochState is an incarnation's epoch and what it knows of its peers'.
type epochState struct {
	// isAdmitted says that the disk is not known or likely to be stale. Without it the store serves only its status.
	isAdmitted atomic.Bool
	// hasFile says that this incarnation has read or written an epoch file.
	hasFile atomic.Bool
	// wasEmpty says that the disk had not been in any epoch at the recovery.
	wasEmpty bool
	// number is 0 on a disk that was empty, until it adopts a peer's.
	number atomic.Uint64

	mutex       sync.Mutex
	peerNumbers [2]uint64 // the latest that each peer has reported
	peerAnswers [2]diskcheck.Peer
	isConfirmed bool // by a peer that is not far ahead
	historyState

	// Only recovery and the checkpoint loop use the remaining fields.
	savedNumber uint64
	startTime   time.Time // of the saved epoch; it only schedules the next one
}

func getEpochPath(number uint64) string { return fmt.Sprintf("%s/%020d", epochDirectory, number) }

// parseEpochName returns 0 for a name that is no number.
func parseEpochName(name string) uint64 {
	number, _ := strconv.ParseUint(name, 10, 64)
	return number
}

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
	state.wasEmpty = len(names) == 0 && !hasObjects || len(names) == 1 && parseEpochName(names[0]) == 0
	switch {
	case len(names) > 0:
		state.hasFile.Store(true)
		if state.savedNumber, err = strconv.ParseUint(names[len(names)-1], 10, 64); err == nil {
			state.startTime, err = e.disk.GetModificationTime(getEpochPath(state.savedNumber))
		}
		isRecent := time.Since(e.readEpochTime()) < diskcheck.StaleDistance*e.options.EpochLength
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

// readEpochTime returns a time at which the disk was in its saved epoch or an earlier one. It is the zero Time if none is known.
func (e *engine) readEpochTime() time.Time {
	content, _ := disk.ReadFile(e.disk, getEpochPath(e.epoch.savedNumber)) // Parse fails after an error
	line, _, _ := strings.Cut(string(content), "\n")
	startTime, err := time.Parse(time.RFC3339Nano, line)
	for _, entry := range e.getLineage().Entries { // the latest is first
		if err != nil && entry.StoreName != e.options.Name { // earlier releases wrote no time
			return time.Unix(0, entry.StartTime)
		}
	}
	return startTime
}

func (r *repository) writeEpochFile(number uint64, tombstoneNames []string) error {
	if _, err := r.disk.ListDirectory(epochDirectory); err != nil { // creates it
		return err
	}
	content := time.Now().UTC().Format(time.RFC3339Nano) + "\n" + strings.Join(tombstoneNames, "\n")
	return r.writeDurableFile(getEpochPath(number), []byte(content))
}

func (e *engine) saveEpoch(number uint64, tombstoneNames []string) error {
	if err := e.writeEpochFile(number, tombstoneNames); err != nil {
		return err
	}
	e.epoch.savedNumber, e.epoch.startTime = number, time.Now()
	e.epoch.hasFile.Store(true)
	return nil
}

// notePeerFailure follows a request for a status that has failed.
func (e *engine) notePeerFailure(peerIndex int) {
	e.epoch.mutex.Lock()
	defer e.epoch.mutex.Unlock()
	e.epoch.peerAnswers[peerIndex] = diskcheck.Peer{}
}

// notePeerEpoch takes the status of a peer, and reports whether the two stores may replicate.
func (e *engine) notePeerEpoch(peerIndex int, status storerpc.Status) (mayReplicate bool) {
	lineage := cmp.Or(status.Lineage, &storerpc.Lineage{}) // an earlier release sends none
	e.lineage.notePeerLineage(peerIndex, *lineage)
	answer := diskcheck.Peer{HasAnswered: true, Epoch: status.Epoch, Histories: status.Histories, Lineage: lineage.Entries}
	required := e.lineage.listRequired(e.options.Name)
	state := &e.epoch
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isChanged := state.peerNumbers[peerIndex] != status.Epoch
	state.peerNumbers[peerIndex], state.peerAnswers[peerIndex] = status.Epoch, answer
	state.peerHistories[peerIndex], state.peerIncarnations[peerIndex] = status.Histories, status.Incarnation
	if e.ctx.Err() != nil {
		return false
	}
	decision := diskcheck.Decide(diskcheck.Disk{
		Epoch: state.number.Load(), IsRecent: state.isAdmitted.Load(), IsConfirmed: state.isConfirmed,
		Histories: state.histories, IsHistoryShared: state.isShared, Lineage: required,
	}, state.peerAnswers)
	e.applyDecisionLocked(decision)
	if decision.Ignores(answer) && isChanged && status.Epoch > 0 {
		e.logger.Warn("ignoring a peer whose data directory is too old, until it has joined this epoch",
			"peer", e.options.Peers[peerIndex].Name, "its_epoch", status.Epoch, "epoch", decision.Epoch)
	}
	return decision.IsConfirmed() && !decision.Ignores(answer)
}

func (e *engine) applyDecisionLocked(decision diskcheck.Decision) {
	state := &e.epoch
	wasAdmitted := state.isAdmitted.Swap(decision.IsConfirmed() || decision.Action == diskcheck.Serve)
	state.isConfirmed = decision.IsConfirmed()
	if decision.Action == diskcheck.Quarantine {
		e.fail(staleDiskError{decision.Epoch})
		return
	}
	if decision.Action == diskcheck.Merge {
		e.logger.Warn("a peer is epochs ahead and may lack this store's data; both will keep all that they have", "epoch", decision.Epoch)
	}
	previousNumber := state.number.Swap(decision.Epoch)
	if previousNumber != decision.Epoch || state.isConfirmed && !wasAdmitted {
		e.journal.checkpointWakeup.notify() // saves the epoch
	}
	e.wakeForHistoriesLocked()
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
	e.epoch.mutex.Lock()
	e.epoch.number.CompareAndSwap(own, own+1)
	e.epoch.mutex.Unlock()
	return e.forgetTombstones(own + 1)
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
	for name := range strings.FieldsSeq(string(content)) { // the time or a damaged name matches no tombstone
		if file, _ := e.findFile(object.Key{Kind: object.KindTombstone, Name: name}); file != nil {
			tombstone.Removals, tombstone.Keys = object.AppendRemoval(tombstone.Removals, object.NewRemoval(object.Info{Key: file.key})), append(tombstone.Keys, file.key)
		}
	}
	if err != nil || len(tombstone.Keys) == 0 {
		return err
	}
	return e.saveTombstone(tombstone.Encode())
}
