package store

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// engine is one incarnation of a store: it replicates and serves a repository, and ends with that.
// The Store then recovers a new one from the disk.
type engine struct {
	*repository
	store *Store
	// recoveryErr is set if the disk may hold confirmed data that this incarnation does not show.
	recoveryErr error
	peers       [2]*peer
	// view is read by every request, and replaced with mutex held.
	view atomic.Pointer[storerpc.View]
	// revocationTime is when a peer last answered whose revocations this incarnation has, or nil.
	revocationTime atomic.Pointer[time.Time]

	growth             growthLog
	groups             groupState
	epoch              epochState
	lineage            lineageState
	contacts           contactState
	quarantineRequests singleflight.Group
	pulling            map[object.Key]chan struct{} // protected by mutex
}

func newEngine(store *Store) *engine {
	e := &engine{repository: newRepository(&store.environment), store: store, pulling: map[object.Key]chan struct{}{}}
	e.view.Store(&storerpc.View{Own: e.incarnation})
	e.lineage.saveWakeup = newSignal()
	e.contacts.copyLock, e.contacts.saveLock = newChannelLock(), newChannelLock()
	for index := range e.peers {
		e.peers[index] = newPeer(e, index)
	}
	return e
}

// newResponse returns a response with the current view.
func (e *engine) newResponse() *storerpc.Response {
	return &storerpc.Response{View: *e.view.Load(), IsCaughtUp: e.isCaughtUp()}
}

func (e *engine) isCaughtUp() bool {
	return e.peers[0].isCaughtUp.Load() && e.peers[1].isCaughtUp.Load() && e.ctx.Err() == nil
}

// runTasks runs the background work until ctx or the incarnation ends.
func (e *engine) runTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	for _, peer := range e.peers {
		tasks.Go(peer.runIdentification)
		tasks.Go(peer.runAntiEntropy)
	}
	tasks.Go(e.runFlusher)
	tasks.Go(e.runCompaction)
	tasks.Go(e.runRepair)
	tasks.Go(e.runScrubber)
	tasks.Go(e.runQuarantinePruning)
	tasks.Go(func() {
		e.repeatStep(sweepInterval, nil, func() bool {
			if err := e.store.loadRevocations(); err != nil {
				e.logger.Error("keeping the previous revocations", "error", err)
			}
			if e.isCaughtUp() {
				for _, serial := range e.store.updateRevocationCache() {
					_ = e.store.SaveRevocation(serial) // the next sweep repeats it
				}
			}
			if e.checkFreeSpace(object.KindStream) != nil {
				e.journal.checkpointWakeup.notify() // frees the journal's space
			}
			if e.checkFreeBytes() == nil {
				e.fillReserve()
			}
			e.growth.addSample(time.Now(), e.getStoredBytes(), e.isCaughtUp())
			e.sweepUploads()
			e.sweepBlobs()
			return true
		})
	})
	tasks.Go(func() {
		e.repeatStep(sweepInterval, nil, func() bool {
			if err := cmp.Or(e.rebuildRemovals(), e.mergeTombstones()); err != nil && e.ctx.Err() == nil {
				e.logger.Warn("cannot merge tombstones", "error", err)
			}
			return true
		})
	})
	interval := min(e.options.CheckpointInterval, e.options.EpochLength/2)
	checkpoints, erasures := time.NewTimer(interval), time.Tick(min(erasureInterval, interval))
	defer checkpoints.Stop()
	for e.ctx.Err() == nil {
		select {
		case <-e.ctx.Done():
			continue
		case <-e.archiveWakeup:
			_ = e.archiveObjects() // the next checkpoint reports a failure
			continue
		case <-e.lineage.saveWakeup:
			_ = e.saveLineage() // the next checkpoint reports a failure
			continue
		case <-erasures:
			if e.hasErasures() {
				_ = e.commitIndex() // the next checkpoint reports a failure
			}
			continue
		case <-ctx.Done():
		case <-e.journal.checkpointWakeup:
		case <-checkpoints.C:
		}
		isLast := ctx.Err() != nil // an earlier checkpoint leaves what arrives meanwhile in the journal
		if err := cmp.Or(e.writeCheckpointAndEpoch(), e.saveInventory(e.epoch.savedNumber), e.saveLineage()); err != nil {
			e.logger.Error("checkpoint failed; keeping the journal", "error", err)
			select {
			case <-e.ctx.Done():
			case <-ctx.Done():
			case <-time.After(checkpointRetryDelay):
			}
		}
		if checkpoints.Reset(interval); isLast {
			e.fail(errStopped)
		}
	}
	tasks.Wait()
}
