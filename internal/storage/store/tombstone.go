package store

import (
	"errors"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// removalBatchSize is the number of removals that are applied with the repository's mutex held.
const removalBatchSize = 4096

func isRemovable(kind object.Kind) bool {
	return kind != object.KindBlob && kind != object.KindRevocation
}

// isRemoved reports whether a tombstone covers an object that has length entries.
func (r *repository) isRemoved(kind object.Kind, fingerprint object.Fingerprint, length uint64) bool {
	r.mutex.Lock()
	isRemoved := r.isRemovedLocked(kind, fingerprint, length)
	r.mutex.Unlock()
	return isRemoved || r.isRemovedInArchive(kind, fingerprint, length) // in the order in which a tombstone moves
}

// isRemovedLocked is isRemoved for the open tombstones. The others cover nothing that the store has.
func (r *repository) isRemovedLocked(kind object.Kind, fingerprint object.Fingerprint, length uint64) bool {
	return isRemovable(kind) && r.removals.Covers(fingerprint, length)
}

// checkFence refuses the tombstone of an expiry that has stalled, since its run may be being copied for
// a pin by now. A store that was paused with the expiry lacks that pin, so it goes by the age of the
// intent. The copy is safe without this check, which only keeps it from being interrupted.
func (r *repository) checkFence(intentKey, tombstoneKey object.Key) error {
	intent, _ := r.findByFingerprint(intentKey.GetFingerprint())
	isAccepted := r.hasFile(tombstoneKey.GetFingerprint()) || r.isRemoved(tombstoneKey.Kind, tombstoneKey.GetFingerprint(), 0)
	switch {
	case isAccepted:
		return nil
	case intent == nil:
		return storerpc.CodeFenced.Errorf("%s is not here", intentKey)
	}
	// The expiry has considered the pins that preceded its intent.
	intentTime := intent.getWriteTime()
	if slices.ContainsFunc(r.listKind(intentKey.Run, object.KindPin), func(pin listedFile) bool { return !pin.file.getWriteTime().Before(intentTime) }) {
		return storerpc.CodeFenced.Errorf("run %q has a pin", intentKey.Run)
	}
	if time.Since(intentTime) > r.options.ExpiryLease {
		return storerpc.CodeFenced.Errorf("%s is older than %v", intentKey, r.options.ExpiryLease)
	}
	return nil
}

// applyTombstone deletes the objects that the data of a durable tombstone names.
func (r *repository) applyTombstone(tombstone *objectFile, data []byte) error {
	removals, err := object.DecodeRemovals(data)
	if err != nil {
		return err
	}
	r.discardRemovedRuns(data, removals)
	for batch := range slices.Chunk(removals, removalBatchSize) {
		r.mutex.Lock()
		for _, removal := range batch {
			if r.removals.Add(removal); r.recentRemovals != nil {
				r.recentRemovals.Add(removal)
			}
		}
		r.mutex.Unlock()
	}
	r.mutex.Lock()
	tombstone.isApplied = true
	delete(r.unappliedTombstones, tombstone)
	r.mutex.Unlock()
	for _, removal := range removals {
		r.removeObject(removal.Fingerprint, func(target *objectFile) bool {
			return r.isRemovedLocked(target.key.Kind, target.fingerprint, target.written.Length)
		})
	}
	r.mutex.Lock()
	tombstone.hasRemovedObjects = true
	r.mutex.Unlock()
	if decoded, _ := object.DecodeTombstone(data); slices.ContainsFunc(decoded.Keys, func(key object.Key) bool { return key.Kind == object.KindTombstone }) {
		r.hasForgotten.Store(true)
	}
	return r.getIndexError()
}

// findRemoved serves MethodFindRemoved.
func (r *repository) findRemoved(request *storerpc.Request, response *storerpc.Response) error {
	candidates, err := object.DecodeRemovals(joinParts(request.Payload))
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	for _, candidate := range candidates {
		isAbsent := request.Limit == storerpc.IncludeAbsent && response.IsCaughtUp && !r.hasFile(candidate.Fingerprint)
		if isAbsent || r.isRemoved(object.KindStream, candidate.Fingerprint, uint64(candidate.Length)) {
			response.Payload = object.AppendRemoval(response.Payload, candidate)
		}
	}
	return nil
}

// saveTombstone makes a tombstone durable on this store, from which it replicates.
func (r *repository) saveTombstone(data []byte) error {
	entries, end := object.EncodeEntry(object.Position{}, object.Entry{Data: data, IsFinal: true})
	return r.appendAndWait(appendOperation{key: object.GetTombstoneKey(data), end: end, entries: entries})
}

// listOpenTombstones returns the durable tombstones that are open, also those that a later one covers.
func (r *repository) listOpenTombstones() (tombstones []listedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files.Ascend(&objectFile{key: object.Key{Kind: object.KindTombstone}}, func(file *objectFile) bool {
		if file.key.Kind == object.KindTombstone && file.durable.Size > 0 {
			tombstones = append(tombstones, listedFile{file, file.durable})
		}
		return file.key.Kind == object.KindTombstone
	})
	return tombstones
}

// rebuildRemovals frees the memory of forgotten and archived tombstones, by reading the others again.
func (r *repository) rebuildRemovals() error {
	if !r.hasForgotten.Swap(false) {
		return nil
	}
	r.mutex.Lock()
	r.recentRemovals = object.Removals{}
	r.mutex.Unlock()
	rebuilt := object.Removals{}
	var failure error
	for _, tombstone := range r.listOpenTombstones() {
		// A tombstone that is merged meanwhile is part of one that is listed or recent.
		data, err := r.readData(tombstone.file, tombstone.end)
		if err != nil && !errors.Is(err, storerpc.CodeRemoved) {
			failure = err
		}
		removals, _ := object.DecodeRemovals(data) // checkEntry has accepted it
		for _, removal := range removals {
			rebuilt.Add(removal)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for fingerprint, length := range r.recentRemovals {
		rebuilt.Add(object.Removal{Fingerprint: fingerprint, Length: length})
	}
	if r.recentRemovals = nil; failure == nil {
		r.removals = rebuilt
		r.closedCount++
	} else {
		r.hasForgotten.Store(true)
	}
	return failure
}
