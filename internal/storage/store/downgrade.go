package store

// A peer of release 0.1.0 reports no epoch, so its disk may be a new one or a stale backup. Its objects decide: it is used if it
// has none that this store neither has nor has removed. It then copies a marker, by which it is recognized after a restart
// although it may have the only copy of later data. The marker is the tombstone of a key that names the peer and the epoch.
// No epoch begins while a peer reports none.

import (
	"fmt"
	"slices"

	"reprise/internal/base/retry"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// replicationDelay is the time in which an object that a peer has just received also reaches this store.
const replicationDelay = 4 * antiEntropyInterval

func (p *peer) getMarkerKey(epoch uint64) object.Key {
	return object.Key{Run: "\x00", Kind: object.KindDerived, Name: fmt.Sprintf("admitted/%s/%d", p.engine.options.Peers[p.index].Name, epoch)}
}

// admitFirstRelease returns nil if the given incarnation of a peer of release 0.1.0 has no object whose tombstone may be forgotten.
func (p *peer) admitFirstRelease(incarnation uint64) error {
	e := p.engine
	if e.view.Load().Peers[p.index] == incarnation {
		return nil
	}
	own := e.epoch.number.Load()
	var markers []byte
	for epoch := own - 1; epoch <= own+1; epoch++ {
		markers = object.AppendRemoval(markers, object.NewRemoval(object.Info{Key: p.getMarkerKey(epoch)}))
	}
	if found, err := p.findRemoved(markers, 0); err != nil || len(found) > 0 {
		return err
	}
	if err := p.checkObjectsKnown(incarnation); err != nil {
		return err
	}
	key := p.getMarkerKey(own)
	if e.isRemoved(key.Kind, key.GetFingerprint(), 0) {
		return nil
	}
	return e.saveTombstone(object.Tombstone{Removals: object.AppendRemoval(nil, object.NewRemoval(object.Info{Key: key})), Keys: []object.Key{key}}.Encode())
}

// checkObjectsKnown returns nil if this store has, or has removed, each object of a run that the peer has.
func (p *peer) checkObjectsKnown(incarnation uint64) error {
	e := p.engine
	own := e.newResponse().View
	isKnown := func(listed storerpc.Listed) bool {
		return listed.Run == "" || !listed.Kind.NeedsApproval() || e.hasFile(listed.GetFingerprint()) || e.isRemoved(listed.Kind, listed.GetFingerprint(), listed.Length)
	}
	for page := (&storerpc.Response{HasMore: true}); page.HasMore; {
		var err error
		if page, err = p.callPeer(&storerpc.Request{Method: storerpc.MethodListChanges, Incarnation: own.Own, Cursor: page.Cursor}); err != nil {
			return err
		}
		if page.View.Own != incarnation || !page.View.Recognizes(own) {
			return errPeerChanged
		}
		if unknown := slices.DeleteFunc(page.Objects, isKnown); len(unknown) > 0 {
			if err := retry.SleepFor(e.ctx, replicationDelay); err != nil {
				return err
			}
			if unknown = slices.DeleteFunc(unknown, isKnown); len(unknown) > 0 {
				return fmt.Errorf("it runs release 0.1.0 and has %s, which may have been removed", unknown[0].Key)
			}
		}
	}
	return nil
}
