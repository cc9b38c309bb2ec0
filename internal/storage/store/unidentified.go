package store

// No tombstone can name a file whose header is damaged, so it would outlive the removal of its run.

import "reprise/internal/storage/object"

func (e *engine) noteUnidentifiedFile(path string) {
	if len(path) != len(newObjectFile(object.Key{}).path) { // no store has written it
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.unidentifiedPaths = append(e.unidentifiedPaths, path)
}

// removeUnidentifiedFiles deletes them once the store has caught up, and so has an intact copy of each object that a peer has.
func (e *engine) removeUnidentifiedFiles() {
	if !e.isCaughtUp() {
		return
	}
	e.mutex.Lock() // so that no object takes a path meanwhile
	defer e.mutex.Unlock()
	if len(e.unidentifiedPaths) == 0 {
		return
	}
	isUsed := map[string]bool{}
	for _, file := range e.filesByFingerprint {
		isUsed[file.path] = true
	}
	for _, path := range e.unidentifiedPaths {
		if !isUsed[path] {
			_ = e.disk.Remove(path) // the next incarnation tries again
		}
	}
	e.unidentifiedPaths = nil
}
