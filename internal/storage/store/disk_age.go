package store

import (
	"slices"
	"time"
)

// diskAge is what modification times say about a disk. It stands in for the lineage, which earlier releases did not save.
type diskAge int

const (
	// diskAgeUnknown is also that of a copy that did not preserve the times.
	diskAgeUnknown diskAge = iota
	// diskOld has not been written for an epoch, as is true of any backup that is staleDistance epochs behind.
	diskOld
	// diskCurrent has its original times, and entered its epoch too recently for its own group to be staleDistance epochs ahead.
	diskCurrent
)

// readDiskAge precedes the first write of an incarnation.
func (e *engine) readDiskAge() diskAge {
	hasFile := func(directory string, matchesAge func(time.Duration) bool) bool {
		names, err := e.disk.ListDirectory(directory)
		return err != nil || slices.ContainsFunc(names, func(name string) bool {
			modificationTime, err := e.disk.GetModificationTime(directory + "/" + name)
			return err != nil || matchesAge(time.Since(modificationTime))
		})
	}
	hasRecentWrite := func(directory string) bool {
		return hasFile(directory, func(age time.Duration) bool { return age < e.options.EpochLength })
	}
	staleAge := staleDistance * e.options.EpochLength
	hasRecentEpoch := hasFile(epochDirectory, func(age time.Duration) bool { return age < staleAge })
	switch {
	case hasRecentEpoch && hasFile(historyDirectory, func(age time.Duration) bool { return age >= staleAge }):
		return diskCurrent
	case hasRecentEpoch || slices.ContainsFunc(append(listDataDirectories(), indexDirectory), hasRecentWrite):
		return diskAgeUnknown
	default:
		return diskOld
	}
}
