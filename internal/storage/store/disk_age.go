package store

import (
	"cmp"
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

// readFileTimes returns the earliest and the latest modification time in directories. After an error they are the zero time and the present.
func (e *engine) readFileTimes(directories ...string) (earliest, latest time.Time) {
	earliest = time.Now()
	for _, directory := range directories {
		names, err := e.disk.ListDirectory(directory)
		for _, name := range names {
			modificationTime, timeErr := e.disk.GetModificationTime(directory + "/" + name)
			err = cmp.Or(err, timeErr)
			earliest = slices.MinFunc([]time.Time{earliest, modificationTime}, time.Time.Compare)
			latest = slices.MaxFunc([]time.Time{latest, modificationTime}, time.Time.Compare)
		}
		if err != nil {
			return time.Time{}, time.Now()
		}
	}
	return earliest, latest
}

// readDiskAge precedes the first write of an incarnation. It also returns the earliest modification time.
func (e *engine) readDiskAge() (diskAge, time.Time) {
	firstWriteTime, lastWriteTime := e.readFileTimes(append(listDataDirectories(), indexDirectory, historyDirectory, epochDirectory)...)
	historyTime, _ := e.readFileTimes(historyDirectory)
	_, epochTime := e.readFileTimes(epochDirectory)
	switch staleAge := staleDistance * e.options.EpochLength; {
	case time.Since(epochTime) < staleAge && time.Since(historyTime) >= staleAge:
		return diskCurrent, firstWriteTime
	case time.Since(epochTime) < staleAge || time.Since(lastWriteTime) < e.options.EpochLength:
		return diskAgeUnknown, firstWriteTime
	default:
		return diskOld, firstWriteTime
	}
}
