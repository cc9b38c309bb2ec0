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
	// OpenObjects has the fingerprint, size and length of each open object but the blobs.
	OpenObjects []byte `json:"open_objects"`
	// OpenBlobs has the hashes of the blobs that are open or missing.
	OpenBlobs []byte `json:"open_blobs"`
}

type bundleState struct {
	Size        int64 `json:"size"`
	ObjectCount int   `json:"object_count"`
}

func (e *engine) getIndexOptions() lsm.Options {
	return lsm.Options{Disk: e.disk, Directory: indexDirectory, FilteredPrefixes: fingerprintPrefix + removalPrefix + linkPrefix + referencePrefix}
}

// commitIndex is saveIndex for a store that has archived something.
func (e *engine) commitIndex() error {
	if e.archive.savedState == nil {
		return nil
	}
	return e.saveIndex()
}

// saveIndex commits the index, unless nothing has changed, and then erases what that no longer has.
func (e *engine) saveIndex() error {
	a := &e.archive
	// The cursors precede the list of what they have brought, which precedes the index from which that may have gone.
	cursors := [2]changeCursor{e.peers[0].getCursor(), e.peers[1].getCursor()}
	openObjects, openBlobs := e.encodeOpenObjects()
	a.mutex.Lock()
	isChanged := a.index.GetChangeSize() > 0
	a.index.Freeze()
	state := a.state
	e.mutex.Lock()
	state.Incarnations = append(slices.Clone(e.pastIncarnations), changeCursor{Incarnation: e.view.Load().Own, Sequence: e.changes.lastSequence})
	e.mutex.Unlock()
	state.PeerCursors, state.OpenObjects, state.OpenBlobs = cursors, openObjects, slices.Concat(openBlobs, state.OpenBlobs)
	encoded, _ := json.Marshal(state) // cannot fail for this type
	emptyBundles := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Bundles)), func(id uint64) bool { return state.Bundles[id].ObjectCount > 0 })
	a.mutex.Unlock()
	if err := e.getIndexError(); err != nil || !isChanged && len(state.Erasures) == 0 && bytes.Equal(encoded, a.savedState) {
		return err
	}
	if err := a.index.Commit(encoded); err != nil {
		if a.savedState != nil {
			a.savedState = []byte{} // so that the next call does not skip it
		}
		if !disk.IsFull(err) {
			e.fail(err)
		} else if len(state.Erasures) > 0 {
			e.releaseReserve(err)
		}
		return err
	}
	a.savedState = encoded
	e.compactionWakeup.notify()
	return e.eraseExtents(state.Erasures, emptyBundles)
}

func (e *engine) encodeOpenObjects() (objects, blobs []byte) {
	var encoder object.Encoder
	// A blob that arrives meanwhile leaves this set before it is listed as open.
	e.mutex.Lock()
	hashes := slices.SortedFunc(maps.Keys(e.missingBlobs), func(a, b object.Hash) int { return bytes.Compare(a[:], b[:]) })
	e.mutex.Unlock()
	for batch := range slices.Chunk(e.listOpenFiles(), lockBatchSize) {
		e.mutex.Lock()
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
		e.mutex.Unlock()
	}
	return encoder.Buffer, object.EncodeHashes(hashes)
}

// eraseExtents frees the first elements of archiveState.Erasures, and deletes bundles without objects.
func (e *engine) eraseExtents(extents []extent, emptyBundles []uint64) error {
	var paths []string
	for _, id := range emptyBundles {
		if err := e.disk.Remove(getBundlePath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
		if err := e.disk.Erase(getBundlePath(hole.Bundle), hole.Offset, hole.ByteCount); err == nil {
			paths = append(paths, getBundlePath(hole.Bundle))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, path := range slices.Compact(paths) {
		if err := e.syncPath(path); err != nil {
			e.fail(err)
			return err
		}
	}
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	for _, id := range emptyBundles {
		delete(e.archive.state.Bundles, id)
	}
	e.archive.state.Erasures = slices.Clone(e.archive.state.Erasures[len(extents):])
	return nil
}

func (e *engine) hasErasures() bool {
	e.archive.mutex.Lock()
	defer e.archive.mutex.Unlock()
	return len(e.archive.state.Erasures) > 0
}

// runCompaction merges the index's tables behind the live appends.
func (e *engine) runCompaction() {
	e.repeatStep(e.options.CheckpointInterval, e.compactionWakeup, func() bool {
		isMerged, err := e.archive.index.Compact(func(size int) error { return e.pacer.wait(e.ctx, size) })
		if !disk.IsFull(err) && e.ctx.Err() == nil {
			e.checkIndexError(err)
		}
		return !isMerged
	})
}

// loadArchive opens the index, or rebuilds it if it is damaged. The open objects are loaded afterwards.
func (e *engine) loadArchive(isDamaged bool) (err error) {
	if isDamaged {
		err = fmt.Errorf("%w, as the previous incarnation found or a restore implies", lsm.ErrDamaged)
	} else {
		err = e.openIndex()
	}
	if errors.Is(err, lsm.ErrDamaged) {
		e.logger.Warn("rebuilding the index from the bundles", "reason", err)
		if err = e.rebuildIndex(); err != nil {
			e.checkIndexError(fmt.Errorf("%w, and cannot be rebuilt: %w", lsm.ErrDamaged, err))
		}
	}
	e.checkIndexError(err)
	e.objectCount, e.storedBytes = e.archive.state.ObjectCount, e.archive.state.StoredBytes
	return err
}

func (e *engine) openIndex() error {
	a := &e.archive
	index, encoded, err := lsm.Open(e.getIndexOptions())
	if err != nil {
		return err
	}
	names, err := e.disk.ListDirectory(bundleDirectory)
	if err != nil && !disk.IsFull(err) || encoded == nil && len(names) == 0 {
		return ignoreFull(err)
	}
	var state archiveState
	if json.Unmarshal(encoded, &state) != nil || state.IsRebuilding {
		return fmt.Errorf("%w: it is missing or unfinished", lsm.ErrDamaged)
	}
	sizes := map[string]int64{}
	for id, bundle := range state.Bundles {
		size, err := e.disk.GetSize(getBundlePath(id))
		if sizes[getBundlePath(id)] = bundle.Size; isIOError(err) {
			return err
		} else if size < bundle.Size && bundle.ObjectCount > 0 {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", lsm.ErrDamaged, getBundlePath(id), size, bundle.Size)
		}
	}
	// What a crash kept from being committed is still open.
	for _, name := range names {
		path := bundleDirectory + "/" + name
		if size, _ := e.disk.GetSize(path); sizes[path] == 0 {
			err = cmp.Or(err, e.disk.Remove(path))
		} else if size > sizes[path] {
			err = cmp.Or(err, e.disk.Truncate(path, sizes[path]), e.syncPath(path))
		}
	}
	a.index, a.state, a.savedState = index, state, encoded
	e.pastIncarnations = state.Incarnations[max(len(state.Incarnations)-maxIncarnationCount, 0):]
	e.changes.lastSequence = e.pastIncarnations[len(e.pastIncarnations)-1].Sequence
	a.lastSequence.Store(e.changes.lastSequence)
	return err
}

func ignoreFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}

// resumeFromState follows the recovery of the open objects. The peers' changes are read from the start if one of those is lost.
func (e *engine) resumeFromState() {
	state := &e.archive.state
	hashes, _ := object.DecodeHashes(state.OpenBlobs)
	for _, hash := range hashes {
		if blob, _ := e.findFile(object.GetBlobKey(hash)); blob == nil && e.isReferencedInArchive(hash) {
			e.missingBlobs[hash] = time.Time{}
		}
	}
	e.checkIndexError(e.archive.index.Scan(unreferencedPrefix, lsm.GetPrefixEnd(unreferencedPrefix), func(key, _ string) bool {
		e.unreferencedBlobs[object.Hash([]byte(key[len(unreferencedPrefix):]))] = struct{}{}
		return true
	}))
	isWhole := true
	for decoder := (object.Decoder{Buffer: state.OpenObjects}); len(decoder.Buffer) > 0 && isWhole; {
		fingerprint, size, length := object.Fingerprint(decoder.GetBytes()), decoder.GetUint(), decoder.GetUint()
		_, end := e.findByFingerprint(fingerprint)
		isWhole = end.Size >= size || e.isRemoved(object.KindStream, fingerprint, length)
	}
	for index, peer := range e.peers {
		if isWhole {
			peer.resumeAt(state.PeerCursors[index])
		}
	}
	if state.OpenObjects, state.OpenBlobs = nil, nil; !isWhole {
		e.logger.Warn("object files are missing; comparing all objects with the peers")
	}
}
