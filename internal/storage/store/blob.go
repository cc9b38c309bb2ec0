package store

import (
	"maps"
	"slices"
	"time"

	"reprise/internal/storage/object"
)

// uploadLease is how long a missing blob is assigned to one client without any progress of its upload.
const uploadLease = 500 * time.Millisecond

func getBlobHash(key object.Key) (object.Hash, bool) {
	if key.Kind != object.KindBlob {
		return object.Hash{}, false
	}
	hash, err := object.ParseHash(key.Name)
	return hash, err == nil
}

// changeReferences counts (+1) or stops counting (-1) the blobs in the data of a link.
func (e *engine) changeReferences(link *objectFile, data []byte, delta int) error {
	hashes, err := object.DecodeHashes(data)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isPresent := e.runs[link.key.Run][link.key] == link
	if err != nil || link.isApplied == (delta > 0) || (delta > 0 && !isPresent) {
		return err
	}
	link.isApplied = delta > 0
	delete(e.unappliedLinks, link)
	for _, hash := range hashes {
		count := e.blobReferences[hash] + delta
		e.blobReferences[hash] = count
		switch count {
		case 0:
			delete(e.blobReferences, hash)
			delete(e.missingBlobs, hash)
			e.unreferencedBlobs[hash] = struct{}{}
		case 1:
			if blob, _ := e.findFileLocked(object.GetBlobKey(hash)); blob == nil && delta > 0 {
				e.missingBlobs[hash] = time.Time{}
			}
		}
	}
	return nil
}

// assignUploads returns the hashes in the data of an applied link whose blobs are not stored. The first
// assignedCount of them, at most limit, are now assigned to the caller. Hundreds of hosts may start with
// the same new code, and the others then wait for it.
func (e *engine) assignUploads(linkData []byte, limit uint64) (missing []object.Hash, assignedCount uint64) {
	hashes, _ := object.DecodeHashes(linkData)
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, hash := range hashes {
		leaseEnd, isMissing := e.missingBlobs[hash]
		if !isMissing && e.blobReferences[hash] > 0 {
			continue
		}
		if missing = append(missing, hash); assignedCount < limit && !now.Before(leaseEnd) {
			missing[assignedCount], missing[len(missing)-1] = hash, missing[assignedCount]
			assignedCount++
			e.renewLeaseLocked(hash)
		}
	}
	return missing, assignedCount
}

func (e *engine) renewLeaseLocked(hash object.Hash) {
	if _, isMissing := e.missingBlobs[hash]; isMissing {
		e.missingBlobs[hash] = time.Now().Add(uploadLease)
	}
}

// listMissingBlobs returns the blobs that links name and this store lacks.
func (e *engine) listMissingBlobs() []object.Hash {
	// A link may have just become durable through another goroutine, and no peer will report it again.
	_ = e.applyPending(e.unappliedLinks) // a failure schedules its repair
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.missingBlobs))
}

// sweepBlobs deletes the blobs that no link names, also unfinished ones, since an upload follows
// its link. A store that may lack a link, because it is not caught up or cannot read one, keeps all blobs.
func (e *engine) sweepBlobs() {
	if !e.isCaughtUp() || e.applyPending(e.unappliedLinks) != nil {
		return
	}
	e.mutex.Lock()
	candidates := e.unreferencedBlobs
	e.unreferencedBlobs = map[object.Hash]struct{}{}
	for file := range e.incomplete {
		if hash, isBlob := getBlobHash(file.key); isBlob {
			candidates[hash] = struct{}{}
		}
	}
	e.mutex.Unlock()
	for hash := range candidates {
		key := object.GetBlobKey(hash)
		e.mutex.Lock()
		file := e.runs[key.Run][key]
		e.mutex.Unlock()
		if file != nil {
			e.removeFile(file, func() bool { return e.blobReferences[hash] == 0 })
		}
	}
}
