package store

// An ingestion adds a peer's objects straight to the archive, so that they cost no journal record, open object or second copy.
// It reserves those that the store lacks entirely, appends them to a bundle, adds them to the index and commits that.
// A crash before the commit loses them, so until then nothing opens them, and the responses to queries wait.

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// ingestLockCount is the number of objects that are added to the index while live appends wait.
const ingestLockCount = 64

type ingestion struct {
	objects []*ingestedObject // the blobs are last
	// isReserved has the fingerprint of each of objects, and does not change.
	isReserved map[object.Fingerprint]bool
	// isCommitted is valid once done is closed.
	isCommitted bool
	done        chan struct{}
}

type ingestedObject struct {
	archivedObject
	listed      *storerpc.Listed
	fingerprint object.Fingerprint
	isAdded     bool
}

// newIngestion takes the objects of page that have Data, which must be verified.
func newIngestion(page []storerpc.Listed) *ingestion {
	batch := &ingestion{done: make(chan struct{})}
	var blobs []*ingestedObject
	for index := range page {
		listed := &page[index]
		if !listed.HasData {
			continue
		} else if batch.isReserved == nil {
			batch.isReserved = make(map[object.Fingerprint]bool, len(page))
		}
		next := &ingestedObject{archivedObject: archivedObject{Info: listed.Info}, listed: listed, fingerprint: listed.GetFingerprint()}
		switch {
		case batch.isReserved[next.fingerprint]: // a stream has grown between two pages, and the backlog pulls the rest
		case listed.Kind == object.KindBlob:
			blobs = append(blobs, next)
		default:
			batch.objects = append(batch.objects, next)
		}
		batch.isReserved[next.fingerprint] = true
	}
	batch.objects = append(batch.objects, blobs...)
	return batch
}

// waitForIngestion returns once all that the index had at the call is durable, or getIndexError is not nil.
func (r *repository) waitForIngestion() {
	if batch := r.archive.ingestion.Load(); batch != nil {
		<-batch.done
	}
}

// waitUntilIngested reports whether an object may be opened. The caller has read closedCount, and checks it before it does that.
func (r *repository) waitUntilIngested(fingerprint object.Fingerprint) bool {
	batch := r.archive.ingestion.Load()
	if batch == nil || !batch.isReserved[fingerprint] {
		return true
	}
	<-batch.done
	return batch.isCommitted
}

// ingestObjects runs in the checkpoint loop. The backlog pulls the objects that it does not add, and reports a full disk.
func (r *repository) ingestObjects(batch *ingestion) {
	defer close(batch.done)
	r.mutex.Lock()
	r.archive.ingestion.Store(batch)
	r.closedCount++
	r.mutex.Unlock()
	blobIndex := len(batch.objects)
	for blobIndex > 0 && batch.objects[blobIndex-1].Kind == object.KindBlob {
		blobIndex--
	}
	if r.ingestLacking(batch.objects[:blobIndex]) == nil {
		_ = r.ingestLacking(batch.objects[blobIndex:])
	}
	if slices.ContainsFunc(batch.objects, func(next *ingestedObject) bool { return next.isAdded }) {
		r.checkIndexError(r.saveIndex())
	}
	// After a failure the objects stay reserved, since the index has them and the disk may not.
	batch.isCommitted = r.getIndexError() == nil
	if batch.isCommitted {
		r.archive.ingestion.Store(nil)
	}
}

// ingestLacking syncs each part of objects while it looks up the next and indexes the previous one.
func (r *repository) ingestLacking(objects []*ingestedObject) (err error) {
	var previous []*ingestedObject
	var content []byte
	written := make(chan error, 1)
	written <- r.prepareArchive()
	for len(objects) > 0 || len(previous) > 0 {
		var part []*ingestedObject
		for size := uint64(0); len(objects) > 0 && size < archiveBatchSize; objects = objects[1:] {
			if r.isLackingEntirely(objects[0]) {
				part, size = append(part, objects[0]), size+objects[0].Size
			}
		}
		if err := <-written; err != nil {
			return err
		}
		go func() {
			var err error
			content, err = r.writeIngested(part, content[:0])
			written <- err
		}()
		for chunk := range slices.Chunk(previous, ingestLockCount) {
			r.addIngested(chunk)
		}
		previous = part
	}
	return <-written
}

// isLackingEntirely stays true for a reserved object, except that a tombstone may arrive.
func (r *repository) isLackingEntirely(next *ingestedObject) bool {
	r.mutex.Lock()
	isNeeded := r.filesByFingerprint[next.fingerprint] == nil
	if hash, isBlob := getBlobHash(next.Key); isBlob && isNeeded {
		_, isNeeded = r.missingBlobs[hash]
	}
	r.mutex.Unlock()
	return isNeeded && r.findArchived(next.fingerprint) == nil && !r.isRemoved(next.Kind, next.fingerprint, next.Length)
}

// writeIngested makes objects durable in a bundle. It returns its buffer for reuse.
func (r *repository) writeIngested(objects []*ingestedObject, buffer []byte) ([]byte, error) {
	bundle, offset := r.selectBundle()
	writeTime := r.encodeTime(time.Now())
	for _, next := range objects {
		next.Bundle, next.Offset, next.writeTime = bundle, offset+int64(len(buffer)), writeTime
		buffer = append(append(buffer, next.encodeHeader()...), next.listed.Data...)
		next.ByteCount = offset + int64(len(buffer)) - next.Offset
	}
	if err := cmp.Or(r.ctx.Err(), r.checkFreeSpace(object.KindStream)); err != nil {
		return buffer, err
	}
	r.metrics.writtenBytes.Add(float64(len(buffer)))
	return buffer, r.appendToBundle(bundle, offset, buffer)
}

// addIngested holds archive.mutex throughout, so a tombstone either is seen here or finds the object afterwards.
func (r *repository) addIngested(objects []*ingestedObject) {
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	r.mutex.Lock()
	for _, next := range objects {
		next.isAdded = !r.isRemovedLocked(next.Kind, next.fingerprint, next.Length)
		if !next.isAdded {
			r.archive.state.Erasures = append(r.archive.state.Erasures, next.extent)
			continue
		}
		r.changes.lastSequence++
		next.sequence = r.changes.lastSequence
		r.replaceInIndexLocked(nil, &next.archivedObject)
		r.objectCount, r.storedBytes = r.objectCount+1, r.storedBytes+next.Size
		if hash, isBlob := getBlobHash(next.Key); isBlob {
			if _, isMissing := r.missingBlobs[hash]; !isMissing { // its last link has been removed meanwhile
				r.unreferencedBlobs[hash] = struct{}{}
			}
			delete(r.missingBlobs, hash)
		}
	}
	r.mutex.Unlock()
	for _, next := range objects {
		if next.isAdded && next.Kind == object.KindLink {
			link, _, _, _ := object.DecodeEntry(next.listed.Data) // it is verified
			r.noteMissingBlobsLocked(next.Head, link.Data)
			r.countContentLocked(&next.archivedObject, link.Data, +1)
		} else if next.isAdded {
			r.countContentLocked(&next.archivedObject, nil, +1)
		}
	}
}

// noteMissingBlobsLocked takes a link that is about to be counted in the archive. The caller holds archive.mutex.
func (r *repository) noteMissingBlobsLocked(head object.Hash, linkData []byte) {
	if r.readIndex(linkPrefix+string(head[:])) != "" {
		return
	}
	hashes, _ := object.DecodeHashes(linkData) // checkEntry has accepted it
	for _, hash := range hashes {
		if r.isReferencedInArchive(hash) {
			continue
		}
		fingerprint := object.GetBlobKey(hash).GetFingerprint()
		isArchived := r.findArchived(fingerprint) != nil
		r.mutex.Lock()
		_, isMissing := r.missingBlobs[hash]
		if blob := r.filesByFingerprint[fingerprint]; !isArchived && !isMissing && (blob == nil || blob.durable.Size == 0) {
			r.missingBlobs[hash] = time.Time{}
		}
		r.mutex.Unlock()
	}
}
