package store

// A backup that is extracted into a data directory overwrites some files and leaves the others. The disk then has removed objects of the
// backup's epoch, may lack some that it had, and has an index that describes only one of the two.

import (
	"errors"
	"slices"

	"reprise/internal/storage/store/diskcheck"
	"reprise/internal/storage/storerpc"
)

// recoverLineage precedes the recovery of the objects. It reports whether a backup may have been extracted into the directory.
// If so, the disk returns to the backup's epoch, it reports only the lineage of what both had, and the caller has to rebuild the index.
func (e *engine) recoverLineage() (isOverlaid bool, err error) {
	files, hasReplacedFile, err := e.loadLineage()
	if err != nil || len(files) == 0 {
		return false, err
	}
	names, err := e.disk.ListDirectory(epochDirectory)
	count := len(names)
	for _, file := range files {
		count = min(count, countRestoredEpochs(names, file.EpochNames, len(files) > 1))
	}
	if err != nil || len(files) == 1 && count == len(names) {
		return hasReplacedFile, ignoreFull(err) // that file is from a crash, or from a snapshot of the previous checkpoint
	}
	e.logger.Warn("a backup was restored into the data directory; returning to its epoch")
	e.lineage.partialEntries = diskcheck.MergeLineages(e.lineage.partialEntries, e.lineage.entries)
	if len(files) == 1 { // the backup is of an earlier release
		e.lineage.entries = nil
	}
	for _, file := range files {
		e.lineage.entries = slices.DeleteFunc(e.lineage.entries, func(entry storerpc.LineageEntry) bool { return !slices.Contains(file.Entries, entry) })
	}
	for _, name := range names[count:] {
		if err := errors.Join(e.disk.Remove(epochDirectory+"/"+name), e.syncPath(epochDirectory)); err != nil {
			return true, err
		}
	}
	return true, nil
}

// countRestoredEpochs returns how many of names reach up to the epoch of such a backup, or len(names) if there is none.
// A backup has added an earlier file than the last of recordedNames. One of release 0.1.0 has no epoch (inventory.go).
func countRestoredEpochs(names, recordedNames []string, hasSecondLineage bool) int {
	if len(recordedNames) == 0 {
		return len(names)
	}
	lastIndex := slices.Index(names, slices.Max(recordedNames))
	if hasSecondLineage && lastIndex >= 0 && parseEpochName(names[lastIndex])+forgetDistance <= parseEpochName(names[len(names)-1]) {
		return lastIndex + 1 // a disk that has skipped epochs may have kept the backup's file
	}
	for index := lastIndex - 1; index >= 0; index-- {
		if !slices.Contains(recordedNames, names[index]) {
			return index + 1
		}
	}
	return len(names)
}
