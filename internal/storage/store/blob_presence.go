package store

import (
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxKnownBlobCount bounds each map of a blobPresence, which then takes about 10 MB.
const maxKnownBlobCount = 1 << 17

// blobPresence caches the lookups of blobs that have succeeded, since each start of a script names the same hundreds.
// It is exact: tryRemove updates it, and any other loss of a blob ends the incarnation. repository.mutex protects it.
type blobPresence struct {
	isStored map[object.Hash]bool
	// isCompleteSet has the storerpc.GetBlobSetKey of sets whose elements are all in isStored.
	isCompleteSet map[object.Key]bool
	// removalCount rises with each removal of a blob, which invalidates a concurrent lookup.
	removalCount uint64
}

func newBlobPresence() blobPresence {
	return blobPresence{isStored: map[object.Hash]bool{}, isCompleteSet: map[object.Key]bool{}}
}

func (p *blobPresence) removeBlob(hash object.Hash) {
	if p.removalCount++; p.isStored[hash] {
		delete(p.isStored, hash)
		clear(p.isCompleteSet)
	}
}

func (p *blobPresence) addBlob(hash object.Hash) {
	if len(p.isStored) == maxKnownBlobCount {
		clear(p.isStored)
		clear(p.isCompleteSet)
	}
	p.isStored[hash] = true
}

// addSet remembers the set with key if all of its hashes are known to be stored.
func (p *blobPresence) addSet(key object.Key, hashes []object.Hash) {
	if len(p.isCompleteSet) == maxKnownBlobCount {
		clear(p.isCompleteSet)
	}
	if !slices.ContainsFunc(hashes, func(hash object.Hash) bool { return !p.isStored[hash] }) {
		p.isCompleteSet[key] = true
	}
}

// hasBlob is hasFile for a blob. It also holds during an upload, which it does not cache.
func (r *repository) hasBlob(hash object.Hash) bool {
	r.mutex.Lock()
	isStored, removalCount := r.blobPresence.isStored[hash], r.blobPresence.removalCount
	r.mutex.Unlock()
	if isStored {
		return true
	}
	file, end := r.findByFingerprint(object.GetBlobKey(hash).GetFingerprint())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if end.Size > 0 && removalCount == r.blobPresence.removalCount {
		r.blobPresence.addBlob(hash)
	}
	return file != nil
}

// findAbsentBlobs serves MethodFindAbsentBlobs.
func (r *repository) findAbsentBlobs(request *storerpc.Request, response *storerpc.Response) error {
	encoded := joinParts(request.Payload)
	if len(encoded) == 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.blobPresence.isCompleteSet[request.Key] {
			return storerpc.CodeUnknown.Errorf("the set of blobs %q has not been checked", request.Key.Name)
		}
		return nil
	}
	hashes, err := object.DecodeHashes(encoded)
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	response.Payload = object.EncodeHashes(slices.DeleteFunc(slices.Clone(hashes), r.hasBlob))
	key := storerpc.GetBlobSetKey(encoded)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.blobPresence.addSet(key, hashes)
	return nil
}
