package store

// A removal is remembered for weeks, because an old disk may come back (epoch.go). To keep that
// cheap, a store merges small tombstones into one that also names them as removed. This changes
// no removal, so it needs no agreement: the result replicates like any tombstone.

import (
	"errors"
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
)

// mergeTombstones replaces small tombstones by one, if there are enough of them. The result lacks
// their signatures, so it takes only removals that all three stores have.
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
		var keys []object.Key
		for ; len(due) > 0 && len(queried) < maxMergedSize; due = due[1:] {
			_, end := e.findFile(due[0].key)
			if data, err := e.readData(due[0], end); err == nil {
				tombstone, _ := object.DecodeTombstone(data) // checkEntry has accepted it
				queried, keys = append(queried, tombstone.Removals...), append(keys, due[0].key)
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
		signatures, err := e.signMergedRemovals(object.Tombstone{Removals: merged, Keys: keys})
		if err == nil {
			err = e.saveTombstone(object.Tombstone{Removals: merged, Signatures: signatures}.Encode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// signMergedRemovals returns the signatures of this store and a peer, with which two stores that are restored from
// a backup accept the removals from the third. It returns none if both peers refuse, as earlier releases do.
func (e *engine) signMergedRemovals(proposal object.Tombstone) (signatures [][]byte, failure error) {
	if e.options.Signer == nil {
		return nil, nil
	}
	for _, peer := range e.peers {
		response, err := peer.callPeer(&storerpc.Request{Method: storerpc.MethodApproveRemoval, Payload: [][]byte{proposal.Encode()}})
		if err == nil {
			return [][]byte{e.options.Signer.Sign(storerpc.GetApprovalMessage(proposal.Removals)), response.Payload}, nil
		} else if !errors.Is(err, storerpc.CodeFenced) {
			failure = err
		}
	}
	return nil, failure
}

// approveMerge serves a MethodApproveRemoval without a run. It signs only removals that this store has made or that need no approval.
func (e *engine) approveMerge(data []byte, response *storerpc.Response) error {
	if count := len(e.findUnapproved(data, false)) / object.RemovalSize; count > 0 {
		return storerpc.CodeFenced.Errorf("this store has not made %d of the removals", count)
	}
	proposal, _ := object.DecodeTombstone(data) // the caller has checked it
	response.Payload = e.options.Signer.Sign(storerpc.GetApprovalMessage(proposal.Removals))
	return nil
}
