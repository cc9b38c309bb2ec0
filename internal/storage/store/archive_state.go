package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

const (
	// erasureInterval is how long the bytes of a removed object may stay in their bundle.
	erasureInterval = 5 * time.Second
	// maxIncarnationCount bounds the past incarnations whose cursors a store can resume.
	maxIncarnationCount = 32
	lockBatchSize       = 1024
)

// archiveState is committed with the index.
type archiveState struct {
	IsRebuilding bool                    `json:"rebuilding,omitempty"`
	Bundles      map[uint64]*bundleState `json:"bundles"`
	ObjectCount  int                     `json:"object_count"`
	StoredBytes  uint64                  `json:"stored_bytes"`
	// Erasures are no longer in the index, and are made once that is committed.
	Erasures []extent `json:"erasures,omitempty"`

	// Incarnations are the latest ones, each with the last sequence that later ones have kept. The committing one is last.
	Incarnations []changeCursor `json:"incarnations"`
	// PeerCursors say up to where each peer's changes are here. They hold for as long as the disk has OpenObjects.
	PeerCursors [2]changeCursor `json:"peer_cursors"`
	// StoreName has written PeerCursors. They have passed the objects of which it is the spare, unlike a peer with a copy.
	StoreName string `json:"store_name,omitempty"`
	// OpenObjects has the fingerprint, size and length of each open object but the blobs.
	OpenObjects []byte `json:"open_objects"`
	// OpenBlobs has the hashes of the blobs that are open or missing.
	OpenBlobs []byte `json:"open_blobs"`
}

type bundleState struct {
	Size        int64 `json:"size"`
	ObjectCount int   `json:"object_count"`
}

func (r *repository) getIndexOptions() lsm.Options {
	return lsm.Options{
		Disk: r.disk, Directory: indexDirectory, GetGroup: cutRunPrefix,
		FilteredPrefixes: fingerprintPrefix + removalPrefix + linkPrefix + referencePrefix, AddedPrefixes: changePrefix,
	}
}

// commitIndex is saveIndex for a store that has archived something.
func (r *repository) commitIndex() error {
	if r.archive.savedState == nil {
		return nil
	}
	return r.saveIndex()
}

// saveIndex commits the index, unless nothing has changed, and then erases what that no longer has.
func (r *repository) saveIndex() error {
	a := &r.archive
	// The cursors precede the list of what they have brought, which precedes the index from which that may have gone.
	cursors := r.getPeerCursors()
	openObjects, openBlobs := r.encodeOpenObjects()
	a.mutex.Lock()
	isChanged := r.freezeIndex()
	state := a.state
	r.mutex.Lock()
	state.Incarnations = append(slices.Clone(r.pastIncarnations), changeCursor{Incarnation: r.incarnation, Sequence: r.changes.lastSequence})
	r.mutex.Unlock()
	state.PeerCursors, state.OpenObjects, state.OpenBlobs = cursors, openObjects, slices.Concat(openBlobs, state.OpenBlobs)
	state.StoreName = r.options.Name
	encoded, _ := json.Marshal(state) // cannot fail for this type
	emptyBundles := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Bundles)), func(id uint64) bool { return state.Bundles[id].ObjectCount > 0 })
	a.mutex.Unlock()
	if err := r.getIndexError(); err != nil || !isChanged && len(state.Erasures) == 0 && bytes.Equal(encoded, a.savedState) {
		return err
	}
	if err := a.index.Commit(encoded); err != nil {
		if a.savedState != nil {
			a.savedState = []byte{} // so that the next call does not skip it
		}
		if !disk.IsFull(err) {
			r.fail(err)
		} else if len(state.Erasures) > 0 {
			r.releaseReserve(err)
		}
		return err
	}
	a.savedState = encoded
	r.compactionWakeup.notify()
	return r.eraseExtents(state.Erasures, emptyBundles)
}

func (r *repository) encodeOpenObjects() (objects, blobs []byte) {
	var encoder object.Encoder
	// A blob that arrives meanwhile leaves this set before it is listed as open.
	r.mutex.Lock()
	hashes := slices.SortedFunc(maps.Keys(r.missingBlobs), func(a, b object.Hash) int { return bytes.Compare(a[:], b[:]) })
	r.mutex.Unlock()
	for batch := range slices.Chunk(r.listOpenFiles(), lockBatchSize) {
		r.mutex.Lock()
		for _, file := range batch {
			if file.durable.Size == 0 || file.archived != nil && file.archived.Position == file.durable {
				continue
			}
			if hash, isBlob := getBlobHash(file.key); isBlob {
				hashes = append(hashes, hash)
			} else {
				encoder.PutBytes(file.fingerprint[:])
				encoder.PutUint(file.durable.Size)
				encoder.PutUint(file.durable.Length)
			}
		}
		r.mutex.Unlock()
	}
	return encoder.Buffer, object.EncodeHashes(hashes)
}

// eraseExtents frees the first elements of archiveState.Erasures, and deletes bundles without objects.
func (r *repository) eraseExtents(extents []extent, emptyBundles []uint64) error {
	var paths []string
	for _, id := range emptyBundles {
		if err := r.disk.Remove(getBundlePath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		paths = append(paths, bundleDirectory)
	}
	sorted := slices.SortedFunc(slices.Values(extents), func(a, b extent) int { return cmp.Or(cmp.Compare(a.Bundle, b.Bundle), cmp.Compare(a.Offset, b.Offset)) })
	for len(sorted) > 0 {
		hole := sorted[0]
		for sorted = sorted[1:]; len(sorted) > 0 && sorted[0].Bundle == hole.Bundle && sorted[0].Offset == hole.Offset+hole.ByteCount; sorted = sorted[1:] {
			hole.ByteCount += sorted[0].ByteCount
		}
		if err := r.disk.Erase(getBundlePath(hole.Bundle), hole.Offset, hole.ByteCount); err == nil {
			paths = append(paths, getBundlePath(hole.Bundle))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, path := range slices.Compact(paths) {
		if err := r.syncPath(path); err != nil {
			r.fail(err)
			return err
		}
	}
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	for _, id := range emptyBundles {
		delete(r.archive.state.Bundles, id)
	}
	r.archive.state.Erasures = slices.Clone(r.archive.state.Erasures[len(extents):])
	return nil
}

func (r *repository) hasErasures() bool {
	r.archive.mutex.Lock()
	defer r.archive.mutex.Unlock()
	return len(r.archive.state.Erasures) > 0
}

// runCompaction merges the index's tables behind the live appends.
func (r *repository) runCompaction() {
	r.repeatStep(r.options.CheckpointInterval, r.compactionWakeup, func() bool {
		isMerged, err := r.archive.index.Compact(func(size int) error { return r.pacer.wait(r.ctx, size) })
		if !disk.IsFull(err) && r.ctx.Err() == nil {
			r.checkIndexError(err)
		}
		return !isMerged
	})
}

// loadArchive opens the index, or rebuilds it if it is damaged. The open objects are loaded afterwards.
func (r *repository) loadArchive(isDamaged bool) (err error) {
	if isDamaged {
		err = fmt.Errorf("%w, as the previous incarnation found or a restore implies", lsm.ErrDamaged)
	} else {
		err = r.openIndex()
	}
	if errors.Is(err, lsm.ErrDamaged) {
		r.logger.Warn("rebuilding the index from the bundles", "reason", err)
		if err = r.rebuildIndex(); err != nil {
			r.checkIndexError(fmt.Errorf("%w, and cannot be rebuilt: %w", lsm.ErrDamaged, err))
		}
	}
	r.checkIndexError(err)
	r.objectCount, r.storedBytes = r.archive.state.ObjectCount, r.archive.state.StoredBytes
	return err
}

func (r *repository) openIndex() error {
	a := &r.archive
	index, encoded, err := lsm.Open(r.getIndexOptions())
	if err != nil {
		return err
	}
	names, err := r.disk.ListDirectory(bundleDirectory)
	if err != nil && !disk.IsFull(err) || encoded == nil && len(names) == 0 {
		return ignoreFull(err)
	}
	var state archiveState
	if json.Unmarshal(encoded, &state) != nil || state.IsRebuilding {
		return fmt.Errorf("%w: it is missing or unfinished", lsm.ErrDamaged)
	}
	sizes := map[string]int64{}
	for id, bundle := range state.Bundles {
		size, err := r.disk.GetSize(getBundlePath(id))
		if sizes[getBundlePath(id)] = bundle.Size; isIOError(err) {
			return err
		} else if size < bundle.Size && bundle.ObjectCount > 0 {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", lsm.ErrDamaged, getBundlePath(id), size, bundle.Size)
		}
	}
	// What a crash kept from being committed is still open.
	for _, name := range names {
		path := bundleDirectory + "/" + name
		if size, _ := r.disk.GetSize(path); sizes[path] == 0 {
			err = cmp.Or(err, r.disk.Remove(path))
		} else if size > sizes[path] {
			err = cmp.Or(err, r.disk.Truncate(path, sizes[path]), r.syncPath(path))
		}
	}
	a.index, a.state, a.savedState = index, state, encoded
	r.pastIncarnations = state.Incarnations[max(len(state.Incarnations)-maxIncarnationCount, 0):]
	r.changes.lastSequence = r.pastIncarnations[len(r.pastIncarnations)-1].Sequence
	a.lastSequence.Store(r.changes.lastSequence)
	return err
}

func ignoreFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}

// resumeFromState follows the recovery of the open objects. The peers' changes are read from the start if one of those is lost.
func (r *repository) resumeFromState() {
	state := &r.archive.state
	hashes, _ := object.DecodeHashes(state.OpenBlobs)
	for _, hash := range hashes {
		if blob, _ := r.findFile(object.GetBlobKey(hash)); blob == nil && r.isReferencedInArchive(hash) {
			r.missingBlobs[hash] = time.Time{}
		}
	}
	r.checkIndexError(r.archive.index.Scan(unreferencedPrefix, lsm.GetPrefixEnd(unreferencedPrefix), func(key, _ string) bool {
		r.unreferencedBlobs[object.Hash([]byte(key[len(unreferencedPrefix):]))] = struct{}{}
		return true
	}))
	isWhole := true
	for decoder := (object.Decoder{Buffer: state.OpenObjects}); len(decoder.Buffer) > 0 && isWhole; {
		fingerprint, size, length := object.Fingerprint(decoder.GetBytes()), decoder.GetUint(), decoder.GetUint()
		_, end := r.findByFingerprint(fingerprint)
		isWhole = end.Size >= size || r.isRemoved(object.KindStream, fingerprint, length)
	}
	if isWhole && cmp.Or(state.StoreName, r.options.Name) == r.options.Name {
		r.peerCursors = state.PeerCursors
	}
	if state.OpenObjects, state.OpenBlobs = nil, nil; !isWhole {
		r.logger.Warn("object files are missing; comparing all objects with the peers")
	}
}
