package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	peerTimeout      = 10 * time.Second
	identifyInterval = 2 * time.Second
	// antiEntropyInterval is also how long a difference lasts before it is pulled:
	// most are writes that are about to arrive directly.
	antiEntropyInterval = 250 * time.Millisecond
	// Of pullConcurrency pulls, transferConcurrency may hold more than maxSmallPullSize bytes. The
	// others wait for a sync, which they share: small objects are copied at that many for each sync.
	pullConcurrency     = 512
	transferConcurrency = 16
	maxSmallPullSize    = 64 << 10
	// maxPullSize bounds one object's share of a pass, so that a long stream delays no other.
	maxPullSize = 64 << 20
	// maxPhaseDuration keeps a long catch-up from delaying objects for which a writer waits.
	maxPhaseDuration = 2 * time.Second
	maxRequestCount  = 1 << 16
	// maxBacklogLength bounds the memory of a catch-up.
	maxBacklogLength = 1 << 14
)

var errPeerChanged = errors.New("peer does not know this incarnation yet, or has restarted")

// peer copies to this store whatever one other store has.
type peer struct {
	engine         *engine
	index          int
	identifyWakeup signal
	pullWakeup     signal
	// isCaughtUp is set once this store has all that the peer had when it learned of this incarnation.
	isCaughtUp atomic.Bool
	// hasRepairedLink means that blobs may be missing although nothing has changed on the peer.
	hasRepairedLink atomic.Bool
	// hasSavedContact says that the peer has saved its contact with this incarnation. isCopied precedes isCaughtUp.
	hasSavedContact, isCopied atomic.Bool

	sourceLock    channelLock
	checkedSource uint64 // see checkTombstoneSource

	mutex     sync.Mutex
	requested map[object.Key]struct{} // objects for which a writer is waiting

	// Only runAntiEntropy uses the remaining fields.
	backlog backlog
	isStuck bool // the last pass completed no item
}

func newPeer(e *engine, index int) *peer {
	return &peer{engine: e, index: index, identifyWakeup: newSignal(), pullWakeup: newSignal(), sourceLock: newChannelLock(), requested: map[object.Key]struct{}{}}
}

func (p *peer) callPeer(request *storerpc.Request) (*storerpc.Response, error) {
	return p.callPeerWithin(request, peerTimeout)
}

func (p *peer) callPeerWithin(request *storerpc.Request, timeout time.Duration) (*storerpc.Response, error) {
	ctx, cancel := storerpc.WithTimeout(p.engine.ctx, p.engine.store.connections[p.index], timeout)
	defer cancel()
	return storerpc.Call(ctx, p.engine.store.connections[p.index], request)
}

// runIdentification keeps the peer's incarnation in the view. Incarnations are
// random and have no order. The view still never returns to an old one, because
// only this loop changes it, from answers to requests that it sends one by one.
func (p *peer) runIdentification() {
	e := p.engine
	// Each epoch needs a new status of both peers, so a longer interval than EpochLength would lengthen the epochs.
	e.repeatStep(min(identifyInterval, e.options.EpochLength), p.identifyWakeup, func() bool {
		response, err := p.callPeer(&storerpc.Request{Method: storerpc.MethodGetStatus, Limit: storerpc.IncludeLineage})
		var status storerpc.Status
		if err != nil || json.Unmarshal(response.Payload, &status) != nil {
			e.notePeerFailure(p.index)
			return false
		}
		if !e.notePeerEpoch(p.index, status) {
			return false
		}
		hasRevocations := p.noteRevocationSource()
		e.notePeerGroups(p.index, status)
		if e.view.Load().Peers[p.index] != response.View.Own && !p.prepareRecognition(response.View.Own) {
			return false
		}
		e.lineage.addPeerIncarnation(p.index)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if view := *e.view.Load(); view.Peers[p.index] != response.View.Own {
			view.Peers[p.index] = response.View.Own
			e.view.Store(&view)
			p.pullWakeup.notify()
		}
		return hasRevocations
	})
}

// requestObject makes the next pass start at once and pull key without delay.
func (p *peer) requestObject(key object.Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requested) < maxRequestCount {
		p.requested[key] = struct{}{}
	}
	p.pullWakeup.notify()
}

func (p *peer) runAntiEntropy() {
	e, name := p.engine, p.engine.options.Peers[p.index].Name
	var lastWarning time.Time
	e.repeatStep(antiEntropyInterval, p.pullWakeup, func() bool {
		err := p.readChanges()
		if err == nil {
			err = p.pullBacklog()
		}
		safeCursor := p.backlog.getSafeCursor()
		e.setPeerCursor(p.index, safeCursor)
		if err == nil && p.backlog.isComplete() {
			e.lineage.addCopiedLineage(p.index, safeCursor)
			if !p.isCopied.Swap(true) && e.peers[1-p.index].isCopied.Load() {
				e.saveCatchUp()
			}
			if e.notePeerCopied(p.index, p.backlog.incarnation); !p.isCaughtUp.Swap(true) {
				e.logger.Info("caught up", "peer", name)
				if e.isCaughtUp() {
					e.removeUnidentifiedFiles()
				}
			}
		}
		if err != nil && !errors.Is(err, errPeerChanged) && e.ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			e.logger.Warn("replication failed and will be retried", "peer", name, "error", err)
			lastWarning = time.Now()
		}
		return err == nil
	})
}

// readChanges adds to the backlog what the peer has gained since the last pass.
func (p *peer) readChanges() error {
	e := p.engine
	own := e.newResponse().View
	for {
		// A store that can pull nothing has to go on to the tombstones that free its space.
		if len(p.backlog.items) >= maxBacklogLength && !p.isStuck {
			p.pullWakeup.notify()
			return nil
		}
		request := &storerpc.Request{Method: storerpc.MethodListChanges, Incarnation: own.Own}
		response, err := p.callPeer(request.WithChangeCursor(changeCursor{Incarnation: p.backlog.incarnation, Sequence: p.backlog.cursor}))
		if err != nil {
			return err
		}
		if !own.Recognizes(response.View) { // its disk may be stale
			p.identifyWakeup.notify()
			return errPeerChanged
		}
		if !response.View.Recognizes(own) && !slices.Contains(response.View.Peers[:], 0) && p.isCaughtUp.Swap(false) {
			p.backlog.resumeAt(p.backlog.getSafeCursor()) // the peer saves data with another process of this store's name
		}
		if !p.backlog.acceptPage(own, response, e.needsCopy) {
			return errPeerChanged
		}
		if !response.HasMore {
			return nil
		}
	}
}

// needsCopy reports whether this store should fetch a peer's copy of an object.
func (e *engine) needsCopy(info object.Info) bool {
	peers := e.options.Peers
	return !storerpc.IsSpare(info.Key, e.options.Name, peers[0].Name, peers[1].Name) && e.isLacking(info)
}

// isLacking reports whether a copy of an object has more than this repository, and is not removed.
func (r *repository) isLacking(info object.Info) bool {
	file, end := r.findFile(info.Key)
	if file == nil {
		return !r.isRemoved(info.Kind, info.GetFingerprint(), info.Length)
	}
	return !end.IsFinal && end.Size < info.Size
}

// pullBacklog pulls what is due. Tombstones go first, so that nothing removed is copied. Intents
// precede the data at which a full store stops, and blobs go last, because links decide which are needed.
func (p *peer) pullBacklog() error {
	e := p.engine
	p.mutex.Lock()
	requested := p.requested
	p.requested = map[object.Key]struct{}{}
	p.mutex.Unlock()
	var firstErr error
	itemCount := len(p.backlog.items)
	defer func() { p.isStuck = len(p.backlog.items) >= itemCount }()
	for phase := range phaseCount {
		if phase == phaseBlobs {
			p.backlog.checkBlobs = p.hasRepairedLink.Swap(false) || p.backlog.checkBlobs
			p.backlog.addMissingBlobs(e.listMissingBlobs, !p.isCaughtUp.Load())
		}
		canContinue, err := p.pullItems(p.backlog.takeDue(phase, requested, time.Now()))
		if firstErr = cmp.Or(firstErr, err); !canContinue {
			break
		}
	}
	return firstErr
}

// pullItems pulls items in order for up to maxPhaseDuration, and leaves the rest to the next pass.
// It cannot continue if the peer is unreachable or this store is full.
func (p *peer) pullItems(items []*backlogItem) (canContinue bool, err error) {
	var pulls errgroup.Group
	pulls.SetLimit(pullConcurrency)
	var isBlocked atomic.Bool
	deadline, transfers := time.Now().Add(maxPhaseDuration), make(chan struct{}, transferConcurrency)
	isOver := func() bool { return isBlocked.Load() || time.Now().After(deadline) }
	for index, item := range items {
		if isOver() {
			items = items[:index]
			break
		}
		pulls.Go(func() error {
			defer p.engine.lockPull(item.Key)()
			transfers <- struct{}{}
			endTransfer := sync.OnceFunc(func() { <-transfers })
			defer endTransfer()
			if isOver() {
				return nil
			}
			err := p.pullObject(item, endTransfer)
			if _, hasCode := errors.AsType[storerpc.Code](err); err != nil && !hasCode || errors.Is(err, storerpc.CodeFull) {
				isBlocked.Store(true)
			}
			return err
		})
	}
	if err = pulls.Wait(); isOver() && !isBlocked.Load() {
		p.pullWakeup.notify()
	}
	p.backlog.dropSatisfied(items, p.engine.isLacking)
	return !isBlocked.Load(), err
}

// lockPull keeps the two peers from sending the same bytes.
func (e *engine) lockPull(key object.Key) (unlock func()) {
	for {
		e.mutex.Lock()
		other := e.pulling[key]
		if other == nil {
			done := make(chan struct{})
			e.pulling[key] = done
			e.mutex.Unlock()
			return func() {
				e.mutex.Lock()
				defer e.mutex.Unlock()
				delete(e.pulling, key)
				close(done)
			}
		}
		e.mutex.Unlock()
		<-other
	}
}

func isAbsence(err error) bool {
	return errors.Is(err, storerpc.CodeAbsent) || errors.Is(err, storerpc.CodeUnknown)
}

// pullObject copies an object up to the peer's present end. It may call endTransfer before it waits for the last sync.
func (p *peer) pullObject(item *backlogItem, endTransfer func()) error {
	e := p.engine
	if !e.isLacking(item.getTarget()) {
		return nil
	}
	_, from := e.findFile(item.Key)
	for startSize := from.Size; item.Kind != object.KindStream || from.Size-startSize < maxPullSize; {
		response, err := p.callPeer(&storerpc.Request{Method: storerpc.MethodRead, Key: item.Key, Position: from, Limit: maxReadSize})
		if response != nil && response.View.Own != p.backlog.incarnation {
			return errPeerChanged
		}
		if isAbsence(err) || errors.Is(err, storerpc.CodeRemoved) || (err == nil && response.Generation != item.Generation) {
			item.isAbandoned = true
			return nil
		}
		var operation appendOperation
		if err == nil {
			operation, err = parseAppend(item.Key, from, response.Payload)
		}
		if err == nil && item.Kind == object.KindTombstone {
			if err := p.checkTombstoneSource(response.View); err != nil {
				return err
			}
			if isAccepted, err := p.acceptTombstone(item, operation); !isAccepted {
				return err
			}
		}
		if err == nil {
			operation.isCatchingUp = !p.isCaughtUp.Load()
			if operation.sourceLength = item.Length; !response.HasMore && len(response.Payload) <= maxSmallPullSize {
				endTransfer()
			}
			err = cmp.Or(e.appendAndWait(operation), e.pacer.wait(e.ctx, len(response.Payload)))
		}
		if errors.Is(err, storerpc.CodeConflict) || errors.Is(err, storerpc.CodeInvalid) || errors.Is(err, storerpc.CodeRemoved) {
			item.isAbandoned = true // it was removed meanwhile, or two writers used one key
		}
		if err != nil {
			return err
		}
		e.metrics.pulledBytes.Add(float64(len(response.Payload)))
		if from = operation.end; !response.HasMore {
			return nil
		}
	}
	p.pullWakeup.notify()
	return nil
}
