package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// maxUnlinkedQueryCount bounds the hashes in one MethodFindUnlinked.
const maxUnlinkedQueryCount = 1 << 14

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
