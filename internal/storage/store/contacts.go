package store

// A store that has caught up has all removals of its group. If a disk that has had no contact with it since then arrives
// with another tombstone, the group was restored from an earlier backup, and has served the objects that the tombstone names.
// Anything may keep them by now. Before the store recognizes that disk, it therefore copies them to their next generation,
// which the tombstone does not name. Retention then decides again.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const contactsPath = "contacts"

// contactsFile is stored as JSON, followed by a CRC-32C.
type contactsFile struct {
	Contacts storerpc.Contacts `json:"contacts,omitempty"`
	// CaughtUp has the latest incarnation that has caught up on this disk, from peers that had saved their contact with it.
	CaughtUp storerpc.Contacts `json:"caught_up,omitempty"`
}

// channelLock is a mutex that may be held during I/O, which a sync.Mutex may not in the simulation.
type channelLock chan struct{}

func newChannelLock() channelLock { return make(channelLock, 1) }

func (l channelLock) acquireLock() (release func()) {
	l <- struct{}{}
	return func() { <-l }
}

type contactState struct {
	// These fields are constant after the recovery. recoveredContacts is nil if the file was unreadable.
	startTime           int64
	recoveredContacts   storerpc.Contacts
	recoveredTombstones map[object.Fingerprint]bool

	// copyLock is held while restored objects are copied. Listings and the tombstones of peers wait for it.
	copyLock, saveLock channelLock

	mutex sync.Mutex
	file  contactsFile
}

// loadContacts follows the recovery of the lineage and the objects.
func (e *engine) loadContacts() {
	state := &e.contacts
	state.file = contactsFile{Contacts: storerpc.Contacts{}, CaughtUp: storerpc.Contacts{}}
	content, isIntact := e.readCheckedFile(contactsPath)
	if _, err := e.disk.GetSize(contactsPath); errors.Is(err, fs.ErrNotExist) || isIntact && json.Unmarshal(content, &state.file) == nil {
		state.recoveredContacts = maps.Clone(state.file.Contacts)
	}
	state.startTime = max(e.lineage.own.StartTime, state.file.Contacts[e.options.Name]+1)
	state.file.Contacts[e.options.Name] = state.startTime
	state.recoveredTombstones = map[object.Fingerprint]bool{}
	for _, tombstone := range e.listKind("", object.KindTombstone) {
		state.recoveredTombstones[tombstone.file.fingerprint] = true
	}
}

func (s *contactState) cloneFile() contactsFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return contactsFile{maps.Clone(s.file.Contacts), maps.Clone(s.file.CaughtUp)}
}

// saveContacts merges added into the contacts file.
func (e *engine) saveContacts(added contactsFile) error {
	state := &e.contacts
	defer state.saveLock.acquireLock()()
	state.mutex.Lock()
	for name, startTime := range added.Contacts {
		state.file.Contacts[name] = max(state.file.Contacts[name], startTime)
	}
	maps.Copy(state.file.CaughtUp, added.CaughtUp)
	state.mutex.Unlock()
	return e.writeContactsFile(state.cloneFile())
}

func (r *repository) writeContactsFile(file contactsFile) error {
	content, _ := json.Marshal(file) // cannot fail for this type
	content = appendChecksum(content)
	if size, err := r.disk.GetSize(contactsPath); err == nil && size > int64(len(content)) { // it is damaged
		if err := r.disk.Truncate(contactsPath, 0); err != nil {
			return err
		}
	}
	return r.writeDurableFile(contactsPath, content)
}

// acceptContacts serves MethodSaveContacts.
func (e *engine) acceptContacts(request *storerpc.Request) error {
	var added contactsFile
	if err := json.Unmarshal(joinParts(request.Payload), &added.Contacts); err != nil {
		return storerpc.CodeInvalid.Errorf("%v", err)
	}
	if request.Incarnation != e.incarnation {
		return errPeerChanged
	}
	return e.saveContacts(added)
}

// saveCatchUp precedes the first report that the store has caught up.
func (e *engine) saveCatchUp() {
	if e.peers[0].hasSavedContact.Load() && e.peers[1].hasSavedContact.Load() {
		if err := e.saveContacts(contactsFile{CaughtUp: storerpc.Contacts{e.options.Name: e.contacts.startTime}}); ignoreFull(err) != nil {
			e.logger.Warn("cannot save the contacts", "error", err)
		}
	}
}

// listUnseenTombstones serves MethodListUnseenTombstones. It omits those that clients have sent to this incarnation, which are current.
func (e *engine) listUnseenTombstones(callerName string, request *storerpc.Request, response *storerpc.Response) {
	state, startTime := &e.contacts, int64(request.Cursor)
	if state.recoveredContacts == nil || state.recoveredContacts[callerName] >= startTime {
		return
	}
	tombstones := e.listKind("", object.KindTombstone)
	hasContact := state.cloneFile().Contacts[callerName] >= startTime // after the listing, since a contact precedes each pull
	for _, tombstone := range tombstones {
		file := tombstone.file
		if file.key.Compare(request.Key) <= 0 || !state.recoveredTombstones[file.fingerprint] && (hasContact || !file.mayBePulled()) {
			continue
		}
		if response.HasMore = len(response.Objects) == batchLength; response.HasMore {
			return
		}
		response.Objects = append(response.Objects, storerpc.Listed{Info: tombstone.getInfo()})
	}
}

func (f *objectFile) mayBePulled() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isPulled || f.isClosed()
}

// copyError is a failure of this store's disk in copyRestoredObjects.
type copyError struct{ error }

// prepareRecognition reports whether the view may name the given incarnation of the peer.
func (p *peer) prepareRecognition(incarnation uint64) bool {
	if err := p.copyRestoredObjects(incarnation, peerTimeout); err != nil {
		if _, isCopyError := errors.AsType[copyError](err); isCopyError && p.engine.ctx.Err() == nil {
			p.engine.logger.Error("cannot copy the restored runs that a peer's backup has removed, and will retry", "peer", p.engine.options.Peers[p.index].Name, "error", err)
		}
		return false
	}
	payload, _ := json.Marshal(p.engine.contacts.cloneFile().Contacts) // cannot fail for this type
	response, err := p.callPeer(&storerpc.Request{Method: storerpc.MethodSaveContacts, Incarnation: incarnation, Payload: [][]byte{payload}})
	p.hasSavedContact.Store(err == nil)
	return response != nil && response.View.Own == incarnation // also if it is full
}

// checkTombstoneSource precedes the acceptance of a tombstone from the peer, which has the given view. The peer may have
// copied it from an incarnation of the third store that this store has not recognized yet. If that does not answer, it is not asked again.
func (p *peer) checkTombstoneSource(view storerpc.View) error {
	e, third := p.engine, p.engine.peers[1-p.index]
	defer e.contacts.waitForCopies()
	defer p.sourceLock.acquireLock()()
	for _, incarnation := range view.Peers {
		if slices.Contains([]uint64{0, e.incarnation, e.view.Load().Peers[third.index], p.checkedSource}, incarnation) {
			continue
		}
		if err, isCopyError := errors.AsType[copyError](third.copyRestoredObjects(incarnation, disputeTimeout)); isCopyError {
			return err
		}
		p.checkedSource = incarnation
	}
	return nil
}

// waitForCopies returns once no restored objects are being copied.
func (s *contactState) waitForCopies() { s.copyLock.acquireLock()() }

// copyRestoredObjects copies what the unseen tombstones of the peer's incarnation name. listTimeout bounds each request for their list.
func (p *peer) copyRestoredObjects(incarnation uint64, listTimeout time.Duration) error {
	e := p.engine
	keys, err := p.listLackingTombstones(incarnation, listTimeout)
	if err != nil || len(keys) == 0 {
		return err
	}
	defer e.contacts.copyLock.acquireLock()()
	var hasCopied atomic.Bool
	for hasCopied.Store(true); err == nil && hasCopied.Swap(false); { // a tombstone may name the copy too
		err = parallel.RunWithLimit(e.ctx, len(keys), transferConcurrency, func(ctx context.Context, index int) error {
			files, err := p.selectRestoredObjects(keys[index])
			return cmp.Or(err, parallel.RunWithLimit(ctx, len(files), copyConcurrency/transferConcurrency, func(_ context.Context, index int) error {
				target := e.getCopyTarget(files[index])
				if e.hasContent(target) {
					return nil
				}
				if err := copyObject(e.repository, e.repository, files[index], target, func() {}); err != nil {
					return copyError{err}
				}
				hasCopied.CompareAndSwap(false, e.hasContent(target))
				return nil
			}))
		})
	}
	return err
}

// getCopyTarget returns the next generation of an object that has no tombstone here.
func (r *repository) getCopyTarget(listed listedFile) object.Info {
	target := listed.getInfo()
	for target.Generation++; r.isRemoved(target.Kind, target.GetFingerprint(), target.Length); {
		target.Generation++
	}
	return target
}

// selectRestoredObjects returns the objects that the peer's unseen tombstone with the given key must not delete. It omits those of
// an expiry whose intent is here, which has only been interrupted, and those that an administrator has removed and no user has kept.
func (p *peer) selectRestoredObjects(key object.Key) (files []listedFile, _ error) {
	e := p.engine
	response, err := p.callPeer(&storerpc.Request{Method: storerpc.MethodRead, Key: key, Limit: maxReadSize})
	if isAbsence(err) || errors.Is(err, storerpc.CodeRemoved) || errors.Is(err, storerpc.CodeDamaged) {
		return nil, nil // no store can copy it either
	} else if err != nil {
		return nil, err
	}
	entry, head, _, err := object.DecodeEntry(response.Payload)
	removals, _ := object.DecodeRemovals(entry.Data) // a malformed list removes nothing
	if err != nil || e.isSignedByAdministrator(entry.Data) && !e.removesKeptStream(removals) {
		return nil, err
	}
	isItsIntent := func(intent listedFile) bool { return intent.end.Head == head }
	for _, removal := range removals {
		file, end := e.findByFingerprint(removal.Fingerprint)
		if end.Size == 0 || file.key.Run == "" || file.key.Kind == object.KindExpiry || end.Length > uint64(removal.Length) {
			continue
		}
		if len(files) == 0 && slices.ContainsFunc(e.listKind(file.key.Run, object.KindExpiry), isItsIntent) {
			return nil, nil
		}
		files = append(files, listedFile{file, end})
	}
	return files, e.getIndexError()
}

// listLackingTombstones returns the results of MethodListUnseenTombstones that this store lacks.
func (p *peer) listLackingTombstones(incarnation uint64, timeout time.Duration) (keys []object.Key, _ error) {
	e := p.engine
	startTime := e.contacts.cloneFile().CaughtUp[e.options.Name]
	for after, hasMore := (object.Key{}), startTime != 0; hasMore; {
		response, err := p.callPeerWithin(&storerpc.Request{Method: storerpc.MethodListUnseenTombstones, Key: after, Cursor: uint64(startTime)}, timeout)
		if err != nil || response.View.Own != incarnation {
			return nil, cmp.Or(err, errPeerChanged)
		}
		for _, listed := range response.Objects {
			if after = listed.Key; e.isLacking(listed.Info) {
				keys = append(keys, listed.Key)
			}
		}
		hasMore = response.HasMore
	}
	return keys, nil
}
