package store

// Options.MinFreeBytes restrains only the store itself. If another program fills the file system, a removal
// still has to write its tombstone before it frees anything. The store therefore keeps files that it deletes then.

import (
	"crypto/rand"
	"fmt"

	"reprise/internal/storage/disk"
)

const (
	reserveDirectory = "reserve"
	// reserveFileSize has room for the largest tombstone of a client, in its file and in the journal.
	reserveFileSize = 640 << 10
)

// fillReserve creates the missing files of the reserve. The caller has found that the disk has room.
func (r *repository) fillReserve() {
	for index := range r.options.ReserveFileCount {
		path := fmt.Sprintf("%s/%d", reserveDirectory, index)
		if size, _ := r.disk.GetSize(path); size < reserveFileSize {
			content := make([]byte, reserveFileSize)
			rand.Read(content) // a file system may compress zeros
			if _, err := r.disk.ListDirectory(reserveDirectory); err != nil || r.disk.WriteAt(path, content, 0) != nil {
				return // the next sweep repeats it
			}
		}
	}
}

// releaseReserve deletes one file of the reserve if err says that the disk is full, so that a retry can succeed.
func (r *repository) releaseReserve(err error) {
	for index := 0; disk.IsFull(err) && index < r.options.ReserveFileCount; index++ {
		if r.disk.Remove(fmt.Sprintf("%s/%d", reserveDirectory, index)) == nil {
			return
		}
	}
}
