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

// addReferences counts the blobs in the data of a link.
func (r *repository) addReferences(link *objectFile, data []byte) error {
	hashes, err := object.DecodeHashes(data)
	if err != nil {
		return err
	}
	// With archive.mutex no blob leaves the store, and none becomes archived.
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	needsNoCheck := make([]bool, len(hashes))
	r.mutex.Lock()
	for index, hash := range hashes {
		needsNoCheck[index] = r.blobReferences[hash] > 0 || r.blobPresence.isStored[hash]
	}
	r.mutex.Unlock()
	for index, hash := range hashes {
		needsNoCheck[index] = needsNoCheck[index] || r.findArchived(object.GetBlobKey(hash).GetFingerprint()) != nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if link.isApplied || link.isRemoved || link.isClosed() {
		return nil
	}
	link.isApplied, link.references = true, hashes
	delete(r.unappliedLinks, link)
	for index, hash := range hashes {
		if r.blobReferences[hash]++; needsNoCheck[index] {
			continue
		}
		_, isMissing := r.missingBlobs[hash]
		if blob := r.filesByFingerprint[object.GetBlobKey(hash).GetFingerprint()]; !isMissing && (blob == nil || blob.durable.Size == 0) {
			r.missingBlobs[hash] = time.Time{}
		}
	}
	return nil
}

// releaseReferencesLocked undoes addReferences for a link that is closed or removed.
func (r *repository) releaseReferencesLocked(link *objectFile, isRemoved bool) {
	for _, hash := range link.references {
		if r.blobReferences[hash]--; r.blobReferences[hash] == 0 {
			if delete(r.blobReferences, hash); isRemoved {
				r.unreferencedBlobs[hash] = struct{}{}
			}
		}
	}
	link.references = nil
}

// assignUploads returns the hashes in the data of an applied link whose blobs are not stored. The first
// assignedCount of them, at most limit, are now assigned to the caller. Hundreds of hosts may start with
// the same new code, and the others then wait for it.
func (r *repository) assignUploads(key object.Key, linkData []byte, limit uint64) (missing []object.Hash, assignedCount uint64) {
	hashes, _ := object.DecodeHashes(linkData)
	now := time.Now()
	link, _ := r.findFile(key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, hash := range hashes {
		leaseEnd, isMissing := r.missingBlobs[hash]
		if !isMissing && link != nil { // otherwise it has been removed meanwhile
			continue
		}
		if missing = append(missing, hash); assignedCount < limit && !now.Before(leaseEnd) {
			missing[assignedCount], missing[len(missing)-1] = hash, missing[assignedCount]
			assignedCount++
			r.renewLeaseLocked(hash)
		}
	}
	return missing, assignedCount
}

func (r *repository) renewLeaseLocked(hash object.Hash) {
	if _, isMissing := r.missingBlobs[hash]; isMissing {
		r.missingBlobs[hash] = time.Now().Add(uploadLease)
	}
}

// listMissingBlobs returns the blobs that links name and this store lacks.
func (r *repository) listMissingBlobs() []object.Hash {
	// A link may have just become durable through another goroutine, and no peer will report it again.
	_ = r.applyPending(r.unappliedLinks) // a failure schedules its repair
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.missingBlobs))
}

// takeSweepCandidates returns the blobs that are unfinished or may have lost their last link.
func (r *repository) takeSweepCandidates() map[object.Hash]struct{} {
	r.mutex.Lock()
	candidates := r.unreferencedBlobs
	r.unreferencedBlobs = map[object.Hash]struct{}{}
	for file := range r.incomplete {
		if hash, isBlob := getBlobHash(file.key); isBlob {
			candidates[hash] = struct{}{}
		}
	}
	r.mutex.Unlock()
	return candidates
}

func (r *repository) sweepBlob(hash object.Hash) {
	r.archive.mutex.Lock()
	isReferenced := r.isReferencedInArchive(hash) || r.getIndexError() != nil
	r.mutex.Lock()
	if isReferenced = isReferenced || r.blobReferences[hash] > 0; !isReferenced {
		delete(r.missingBlobs, hash)
	}
	r.mutex.Unlock()
	r.removeAndUnlock(object.GetBlobKey(hash).GetFingerprint(), func(*objectFile) bool { return !isReferenced })
}
