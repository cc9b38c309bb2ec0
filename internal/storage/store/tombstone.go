package store

// A removal is remembered for weeks, because an old disk may come back (epoch.go). To keep that
// cheap, a store merges small tombstones into one that also names them as removed. This changes
// no removal, so it needs no agreement: the result replicates like any tombstone.

import (
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// A tombstone below Options.LargeTombstoneSize is merged into one of about maxMergedSize at most.
	maxMergedSize = 1 << 20
	// mergeDelay, times a store's rank in its group, keeps all three from merging the same tombstones.
	mergeDelay = 10 * time.Second
	// removalBatchSize is the number of removals that are applied with the engine's mutex held.
	removalBatchSize = 4096
)

func isRemovable(kind object.Kind) bool {
	return kind != object.KindBlob && kind != object.KindRevocation
}

// isRemoved reports whether a tombstone covers an object that has length entries.
func (e *engine) isRemoved(kind object.Kind, fingerprint object.Fingerprint, length uint64) bool {
	e.mutex.Lock()
	isRemoved := e.isRemovedLocked(kind, fingerprint, length)
	e.mutex.Unlock()
	return isRemoved || e.isRemovedInArchive(kind, fingerprint, length) // in the order in which a tombstone moves
}

// isRemovedLocked is isRemoved for the open tombstones. The others cover nothing that the store has.
func (e *engine) isRemovedLocked(kind object.Kind, fingerprint object.Fingerprint, length uint64) bool {
	return isRemovable(kind) && e.removals.Covers(fingerprint, length)
}

// checkFence refuses the tombstone of an expiry that has stalled, since its run may be being copied for
// a pin by now. A store that was paused with the expiry lacks that pin, so it goes by the age of the
// intent. The copy is safe without this check, which only keeps it from being interrupted.
func (e *engine) checkFence(intentKey, tombstoneKey object.Key) error {
	intent, _ := e.findByFingerprint(intentKey.GetFingerprint())
	isAccepted := e.hasFile(tombstoneKey.GetFingerprint()) || e.isRemoved(tombstoneKey.Kind, tombstoneKey.GetFingerprint(), 0)
	switch {
	case isAccepted:
		return nil
	case intent == nil:
		return storerpc.CodeFenced.Errorf("%s is not here", intentKey)
	}
	// The expiry has considered the pins that preceded its intent.
	intentTime := intent.getWriteTime()
	if slices.ContainsFunc(e.listKind(intentKey.Run, object.KindPin), func(pin listedFile) bool { return !pin.file.getWriteTime().Before(intentTime) }) {
		return storerpc.CodeFenced.Errorf("run %q has a pin", intentKey.Run)
	}
	if time.Since(intentTime) > e.options.ExpiryLease {
		return storerpc.CodeFenced.Errorf("%s is older than %v", intentKey, e.options.ExpiryLease)
	}
	return nil
}

// applyTombstone deletes the objects that the data of a durable tombstone names.
func (e *engine) applyTombstone(tombstone *objectFile, data []byte) error {
	removals, err := object.DecodeRemovals(data)
	if err != nil {
		return err
	}
	e.discardRemovedRuns(data, removals)
	for batch := range slices.Chunk(removals, removalBatchSize) {
		e.mutex.Lock()
		for _, removal := range batch {
			if e.removals.Add(removal); e.recentRemovals != nil {
				e.recentRemovals.Add(removal)
			}
		}
		e.mutex.Unlock()
	}
	e.mutex.Lock()
	tombstone.isApplied = true
	delete(e.unappliedTombstones, tombstone)
	e.mutex.Unlock()
	for _, removal := range removals {
		e.removeObject(removal.Fingerprint, func(target *objectFile) bool {
			return e.isRemovedLocked(target.key.Kind, target.fingerprint, target.written.Length)
		})
	}
	e.mutex.Lock()
	tombstone.hasRemovedObjects = true
	e.mutex.Unlock()
	if decoded, _ := object.DecodeTombstone(data); slices.ContainsFunc(decoded.Keys, func(key object.Key) bool { return key.Kind == object.KindTombstone }) {
		e.hasForgotten.Store(true)
	}
	return e.getIndexError()
}

// findRemoved serves MethodFindRemoved.
func (e *engine) findRemoved(request *storerpc.Request, response *storerpc.Response) error {
	candidates, err := object.DecodeRemovals(joinParts(request.Payload))
	if err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	for _, candidate := range candidates {
		isAbsent := request.Limit == storerpc.IncludeAbsent && response.IsCaughtUp && !e.hasFile(candidate.Fingerprint)
		if isAbsent || e.isRemoved(object.KindStream, candidate.Fingerprint, uint64(candidate.Length)) {
			response.Payload = object.AppendRemoval(response.Payload, candidate)
		}
	}
	return nil
}

// mergeTombstones replaces small tombstones by one, if there are enough of them. The result has
// no signatures, so it takes only removals that all three stores have: after the loss of any disk, two still do.
func (e *engine) mergeTombstones() error {
	var minAge time.Duration
	for _, peer := range e.options.Peers {
		if peer.Name < e.options.Name {
			minAge += mergeDelay
		}
	}
	var due []*objectFile
	e.mutex.Lock()
	for tombstone, durableTime := range e.smallTombstones {
		if time.Since(durableTime) >= minAge {
			due = append(due, tombstone)
		}
	}
	e.mutex.Unlock()
	slices.SortFunc(due, func(a, b *objectFile) int { return a.key.Compare(b.key) })
	for len(due) >= e.options.TombstoneMergeCount {
		var candidates [][]byte // each ends with the removal of its own tombstone
		var queried []byte
		for ; len(due) > 0 && len(queried) < maxMergedSize; due = due[1:] {
			_, end := e.findFile(due[0].key)
			if data, err := e.readData(due[0], end); err == nil {
				tombstone, _ := object.DecodeTombstone(data) // checkEntry has accepted it
				queried = append(queried, tombstone.Removals...)
				candidates = append(candidates, object.AppendRemoval(tombstone.Removals, object.NewRemoval(object.Info{Key: due[0].key})))
			}
		}
		first, firstErr := e.peers[0].findRemoved(queried, 0)
		second, secondErr := e.peers[1].findRemoved(queried, 0)
		if firstErr != nil || secondErr != nil {
			return nil // anti-entropy reports a peer that is down
		}
		var merged []byte
		for _, candidate := range candidates {
			if removals := candidate[:len(candidate)-object.RemovalSize]; len(selectUncovered(first, removals))+len(selectUncovered(second, removals)) == 0 {
				merged = append(merged, candidate...)
			}
		}
		if len(merged) == 0 {
			return nil
		}
		if err := e.saveTombstone(merged); err != nil {
			return err
		}
	}
	return nil
}

// saveTombstone makes a tombstone durable on this store, from which it replicates.
func (e *engine) saveTombstone(data []byte) error {
	entries, end := object.EncodeEntry(object.Position{}, object.Entry{Data: data, IsFinal: true})
	return e.appendAndWait(appendOperation{key: object.GetTombstoneKey(data), end: end, entries: entries})
}
