package store

// Files that are copied into a data directory from an old backup may be of objects whose tombstones are forgotten. To recognize
// them, each object file and journal file has a stamp, which is the highest epoch that the disk had reached at its last write.
// Whenever the stamp rises, the store saves an inventory of the open objects. So an object is foreign if it is neither archived
// nor in the inventory, and its stamp is so far below the inventory's that its tombstone may be forgotten.
// Files of earlier releases have the stamp 0.
//
// The lineage file names the inventory, so none counts after an earlier release has run on the disk.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/object"
	"reprise/internal/storage/store/diskcheck"
)

const (
	// inventoryDirectory has one file: fingerprints and a CRC-32C.
	inventoryDirectory = "inventory"
	// journalStampShift is the position of the stamp in the number of a journal file.
	journalStampShift = 32
)

type inventory struct {
	stamp atomic.Uint32

	// Only recovery and the checkpoint loop use the remaining fields.
	savedStamp uint32 // 0 if the disk has no valid inventory
	isListed   map[object.Fingerprint]bool
	foreign    []*objectFile // protected by repository.mutex
}

func getInventoryPath(stamp uint32) string { return fmt.Sprintf("%s/%010d", inventoryDirectory, stamp) }

// loadInventory follows the recovery of the lineage, and precedes that of the objects.
// If a whole backup was extracted into the directory, its epoch decides instead of the inventory.
func (r *repository) loadInventory(isOverlaid bool) {
	state := &r.inventory
	stamp := state.savedStamp
	if names, _ := r.disk.ListDirectory(epochDirectory); len(names) > 0 { // loadEpoch reports a failure
		stamp = max(stamp, uint32(parseEpochName(names[len(names)-1])))
	}
	state.stamp.Store(stamp)
	content, isIntact := r.readCheckedFile(getInventoryPath(state.savedStamp))
	if isOverlaid || !isIntact {
		state.savedStamp = 0
		return
	}
	state.isListed = map[object.Fingerprint]bool{}
	for size := len(object.Fingerprint{}); len(content) >= size; content = content[size:] {
		state.isListed[object.Fingerprint(content)] = true
	}
}

// noteRecoveredFile takes an object that recovery has found in a file with the given stamp.
func (r *repository) noteRecoveredFile(file *objectFile, stamp uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stamp+diskcheck.StaleDistance < r.inventory.savedStamp && file.archived == nil && !r.inventory.isListed[file.fingerprint] {
		r.inventory.foreign = append(r.inventory.foreign, file)
	}
}

// quarantineForeignFiles precedes the checkpoint of the recovery, which would renew their stamps, and the first use of a tombstone.
func (r *repository) quarantineForeignFiles() error {
	var ofRuns, tombstones []listedFile
	for _, file := range r.inventory.foreign {
		switch listed := (listedFile{file, file.written}); {
		case file.isRemoved || file.written.Size == 0:
		case file.key.Kind == object.KindTombstone:
			tombstones = append(tombstones, listed)
		case file.key.Run != "":
			ofRuns = append(ofRuns, listed)
		}
	}
	r.inventory.foreign, r.inventory.isListed = nil, nil
	if len(ofRuns)+len(tombstones) > 0 {
		r.archive.state.PeerCursors = [2]changeCursor{} // so that catch-up restores those that a peer has
	}
	r.removeFiles(tombstones)
	if len(ofRuns) == 0 {
		return nil
	}
	r.logger.Warn("files of a backup were added to the data directory; moving them to its quarantine", "objects", len(ofRuns))
	return r.quarantine.addObjects(func(replica *repository) error {
		_, err := moveObjects(r, replica, ofRuns, func() {})
		return err
	})
}

// getFirstJournalNumber returns the lowest number that has the present stamp.
func (r *repository) getFirstJournalNumber() uint64 {
	return uint64(r.inventory.stamp.Load()) << journalStampShift
}

// saveInventory writes an inventory if epoch has passed the stamp of the saved one. It precedes saveLineage.
func (r *repository) saveInventory(epoch uint64) error {
	state := &r.inventory
	stamp := max(state.stamp.Load(), uint32(epoch))
	if stamp <= state.savedStamp {
		return nil
	}
	state.stamp.Store(stamp)
	if err := r.journal.writeCheckpoint(false); err != nil { // starts a journal file with the new stamp
		return err
	}
	var content []byte
	for _, file := range r.listOpenFiles() {
		content = append(content, file.fingerprint[:]...)
	}
	previousNames, err := r.disk.ListDirectory(inventoryDirectory)
	for _, name := range previousNames {
		err = cmp.Or(err, r.disk.Remove(inventoryDirectory+"/"+name))
	}
	if err == nil {
		// The stamp is too short for a fingerprint, and keeps a file of zeros from being a valid empty inventory.
		err = r.writeDurableFile(getInventoryPath(stamp), appendChecksum(binary.LittleEndian.AppendUint32(content, stamp)))
	}
	if err == nil {
		state.savedStamp = stamp
	}
	return ignoreFull(err)
}

// readCheckedFile returns what appendChecksum was given for a file, and false if that is missing or damaged.
func (r *repository) readCheckedFile(path string) (content []byte, isIntact bool) {
	content, err := disk.ReadFile(r.disk, path)
	size := len(content) - 4
	if err != nil || size <= 0 || object.Checksum(content[:size]) != binary.LittleEndian.Uint32(content[size:]) {
		return nil, false
	}
	return content[:size], true
}
