package store

// No tombstone can name a file whose header is damaged, so it would outlive the removal of its run.

import "reprise/internal/storage/object"

func (r *repository) noteUnidentifiedFile(path string) {
	if len(path) != len(newObjectFile(object.Key{}).path) { // no store has written it
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unidentifiedPaths = append(r.unidentifiedPaths, path)
}

// removeUnidentifiedFiles deletes them. The store must have caught up, and so have an intact copy of each object that a peer has.
func (r *repository) removeUnidentifiedFiles() {
	r.mutex.Lock() // so that no object takes a path meanwhile
	defer r.mutex.Unlock()
	if len(r.unidentifiedPaths) == 0 {
		return
	}
	isUsed := map[string]bool{}
	for _, file := range r.filesByFingerprint {
		isUsed[file.path] = true
	}
	for _, path := range r.unidentifiedPaths {
		if !isUsed[path] {
			_ = r.disk.Remove(path) // the next incarnation tries again
		}
	}
	r.unidentifiedPaths = nil
}
