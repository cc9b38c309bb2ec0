package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// uploadLease is how long a missing blob is assigned to one client without any progress of its upload.
const uploadLease = 500 * time.Millisecond

// maxUnlinkedQueryCount bounds the hashes in one MethodFindUnlinked.
const maxUnlinkedQueryCount = 1 << 14

func getBlobHash(key object.Key) (object.Hash, bool) {
	if key.Kind != object.KindBlob {
		return object.Hash{}, false
	}
	hash, err := object.ParseHash(key.Name)
	return hash, err == nil
}

// addReferences counts the blobs in the data of a link.
func (e *engine) addReferences(link *objectFile, data []byte) error {
	hashes, err := object.DecodeHashes(data)
	if err != nil {
		return err
	}
	// With archive.mutex no blob leaves the store, and none becomes archived.
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	needsNoCheck := make([]bool, len(hashes))
	for index, hash := range hashes {
		e.mutex.Lock()
		isKnown := e.blobReferences[hash] > 0
		e.mutex.Unlock()
		needsNoCheck[index] = isKnown || e.findArchived(object.GetBlobKey(hash).GetFingerprint()) != nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if link.isApplied || link.isRemoved || link.isClosed() {
		return nil
	}
	link.isApplied, link.references = true, hashes
	delete(e.unappliedLinks, link)
	for index, hash := range hashes {
		if e.blobReferences[hash]++; needsNoCheck[index] {
			continue
		}
		_, isMissing := e.missingBlobs[hash]
		if blob := e.filesByFingerprint[object.GetBlobKey(hash).GetFingerprint()]; !isMissing && (blob == nil || blob.durable.Size == 0) {
			e.missingBlobs[hash] = time.Time{}
		}
	}
	return nil
}

// releaseReferencesLocked undoes addReferences for a link that is closed or removed.
func (e *engine) releaseReferencesLocked(link *objectFile, isRemoved bool) {
	for _, hash := range link.references {
		if e.blobReferences[hash]--; e.blobReferences[hash] == 0 {
			if delete(e.blobReferences, hash); isRemoved {
				e.unreferencedBlobs[hash] = struct{}{}
			}
		}
	}
	link.references = nil
}

// assignUploads returns the hashes in the data of an applied link whose blobs are not stored. The first
// assignedCount of them, at most limit, are now assigned to the caller. Hundreds of hosts may start with
// the same new code, and the others then wait for it.
func (e *engine) assignUploads(key object.Key, linkData []byte, limit uint64) (missing []object.Hash, assignedCount uint64) {
	hashes, _ := object.DecodeHashes(linkData)
	now := time.Now()
	link, _ := e.findFile(key)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, hash := range hashes {
		leaseEnd, isMissing := e.missingBlobs[hash]
		if !isMissing && link != nil { // otherwise it has been removed meanwhile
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
// A full store cannot catch up without that space, so it deletes those that no link of a peer names either.
func (e *engine) sweepBlobs() {
	isCaughtUp := e.isCaughtUp()
	if !isCaughtUp && (e.ctx.Err() != nil || !errors.Is(e.checkFreeSpace(object.KindBlob), storerpc.CodeFull)) || e.applyPending(e.unappliedLinks) != nil {
		return
	}
	candidates := e.takeSweepCandidates()
	hashes := slices.Collect(maps.Keys(candidates))
	if !isCaughtUp {
		hashes = e.selectUnlinkedOnPeers(hashes[:min(len(hashes), maxUnlinkedQueryCount)])
	}
	for _, hash := range hashes {
		e.sweepBlob(hash)
		delete(candidates, hash)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.Copy(e.unreferencedBlobs, candidates)
}

// takeSweepCandidates returns the blobs that are unfinished or may have lost their last link.
func (e *engine) takeSweepCandidates() map[object.Hash]struct{} {
	e.mutex.Lock()
	candidates := e.unreferencedBlobs
	e.unreferencedBlobs = map[object.Hash]struct{}{}
	for file := range e.incomplete {
		if hash, isBlob := getBlobHash(file.key); isBlob {
			candidates[hash] = struct{}{}
		}
	}
	e.mutex.Unlock()
	return candidates
}

// selectUnlinkedOnPeers returns those of hashes that no link of either peer names. Both incarnations must have
// been running before the first request, or a link could pass from one peer to the other between the two.
func (e *engine) selectUnlinkedOnPeers(hashes []object.Hash) []object.Hash {
	view := e.view.Load()
	for _, peer := range e.peers {
		if len(hashes) == 0 {
			return nil
		}
		response, err := peer.callPeer(&storerpc.Request{Method: storerpc.MethodFindUnlinked, Payload: [][]byte{object.EncodeHashes(hashes)}})
		if err != nil || response.View.Own != view.Peers[peer.index] {
			return nil
		}
		hashes, _ = object.DecodeHashes(response.Payload) // none if it is malformed
	}
	return hashes
}

// findUnlinked serves MethodFindUnlinked.
func (e *engine) findUnlinked(request *storerpc.Request, response *storerpc.Response) error {
	hashes, err := object.DecodeHashes(joinParts(request.Payload))
	if err = cmp.Or(err, e.recoveryErr, e.applyPending(e.unappliedLinks)); err != nil {
		return err
	}
	response.Payload = object.EncodeHashes(slices.DeleteFunc(hashes, func(hash object.Hash) bool {
		e.archive.mutex.Lock() // no link becomes archived meanwhile
		defer e.archive.mutex.Unlock()
		isReferenced := e.isReferencedInArchive(hash)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return isReferenced || e.blobReferences[hash] > 0
	}))
	return nil
}

func (e *engine) sweepBlob(hash object.Hash) {
	e.archive.mutex.Lock()
	isReferenced := e.isReferencedInArchive(hash) || e.getIndexError() != nil
	e.mutex.Lock()
	if isReferenced = isReferenced || e.blobReferences[hash] > 0; !isReferenced {
		delete(e.missingBlobs, hash)
	}
	e.mutex.Unlock()
	e.removeAndUnlock(object.GetBlobKey(hash).GetFingerprint(), func(*objectFile) bool { return !isReferenced })
}
