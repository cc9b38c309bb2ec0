package store

// A stale disk keeps the objects that a peer has too, so it needs neither twice its space nor a copy of everything.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// staleDiskError ends an incarnation for which diskcheck has decided on a quarantine.
type staleDiskError struct{ peerEpoch uint64 }

func (staleDiskError) Error() string {
	return "the data directory is an old backup, and what no peer has is being moved to its quarantine"
}

func (e *engine) getStaleDiskError() (staleDiskError, bool) {
	return errors.AsType[staleDiskError](context.Cause(e.ctx))
}

// renewStaleDisk uses an incarnation that serves nothing. The epoch changes last, so after a crash or an error the disk is still stale.
func (s *Store) renewStaleDisk(ctx context.Context, peerEpoch uint64) error {
	e := s.loadEngine()
	defer e.tasks.closeAndWait()
	defer context.AfterFunc(ctx, func() { e.fail(errStopped) })()
	if e.recoveryErr != nil {
		return e.recoveryErr
	}
	e.peerCursors = [2]changeCursor{} // the disk loses objects that precede them
	err := s.quarantine.addObjects(func(replica *repository) error {
		return e.visitBatches("", func(batch []listedFile) error { return e.quarantineUnreplicated(replica, batch) })
	})
	if err != nil {
		return err
	}
	// The keys that a forgotten tombstone names may be in use again.
	e.removeFiles(slices.Concat(e.listKind("", object.KindTombstone), e.listOpenTombstones()))
	if err := cmp.Or(e.journal.writeCheckpoint(false), e.commitIndex(), e.syncPaths(listDataDirectories()...)); err != nil {
		return err
	}
	return e.saveEpoch(peerEpoch, nil)
}

// quarantineUnreplicated moves those objects of batch to replica of which neither peer has an equal copy, and frees their space.
func (e *engine) quarantineUnreplicated(replica *repository, batch []listedFile) error {
	for _, peer := range e.peers {
		isOnPeer, err := peer.listCopies(batch)
		if err != nil {
			return err
		}
		batch = slices.DeleteFunc(batch, func(listed listedFile) bool { return isOnPeer[listed.getInfo()] })
		if len(batch) == 0 {
			return nil
		}
	}
	hashes, err := moveObjects(e.repository, replica, batch, func() {})
	if err != nil {
		return err
	}
	if e.applyPending(e.unappliedLinks) == nil { // an unreadable link may name any blob
		for _, hash := range hashes {
			e.sweepBlob(hash)
		}
	}
	return cmp.Or(e.commitIndex(), replica.flushReplica())
}

// listCopies returns the peer's objects in the runs and the range of keys of batch, which is sorted.
func (p *peer) listCopies(batch []listedFile) (map[object.Info]bool, error) {
	var runs []string
	for _, listed := range batch {
		runs = append(runs, listed.file.key.Run)
	}
	first, last := batch[0].file.key, batch[len(batch)-1].file.key
	request := &storerpc.Request{Method: storerpc.MethodListRuns, Payload: [][]byte{storerpc.EncodeRunNames(slices.Compact(runs))}}
	request.Key = object.Key{Run: first.Run, Kind: first.Kind, Name: first.Name[:len(first.Name)-1]} // precedes first
	copies := map[object.Info]bool{}
	for request.Key.Compare(last) < 0 {
		response, err := p.callPeer(request.WithGroupCount(1))
		if err != nil {
			return nil, err
		}
		for _, listed := range response.Objects {
			copies[listed.Info], request.Key = true, listed.Key
		}
		if !response.HasMore || len(response.Objects) == 0 {
			break
		}
	}
	return copies, nil
}
