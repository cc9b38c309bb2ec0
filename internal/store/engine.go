package store

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/object"
	"reprise/internal/storerpc"
)

// engine is one incarnation of a store. It ends at the first sign that the disk
// has lost a write; the Store then recovers a new one from the disk.
type engine struct {
	*Store
	ctx  context.Context // ends with the incarnation
	fail context.CancelCauseFunc
	// recoveryErr is set if the disk may hold confirmed data that this incarnation does not show.
	recoveryErr error
	tasks       taskGroup
	journal     *journal
	peers       [2]*peer
	// spaceCheckTime is when the disk last had enough free space.
	spaceCheckTime atomic.Pointer[time.Time]

	// view and revocations are read by every request, and replaced with mutex held.
	view        atomic.Pointer[storerpc.View]
	revocations atomic.Pointer[map[string]bool]

	mutex              sync.Mutex
	runs               map[string]map[object.Key]*objectFile // blobs, revocations and tombstones are in run ""
	filesByFingerprint map[object.Fingerprint]*objectFile
	// changes holds objects in the order of their latest change, with stale elements.
	changes             []change
	changeSequence      uint64
	objectCount         int
	storedBytes         uint64
	removals            object.Removals
	unappliedTombstones map[*objectFile]struct{}  // durable, and not yet in removals
	smallTombstones     map[*objectFile]time.Time // since when each is durable
	blobReferences      map[object.Hash]int
	missingBlobs        map[object.Hash]struct{} // referenced and not stored
	dirty               map[*objectFile]struct{} // durable only through the journal
	incomplete          map[*objectFile]struct{} // awaiting a final entry
	suspects            map[*objectFile]struct{} // to be scrubbed next
	damagedCount        int
	needsSweep          bool // a blob may have no reference
	pulling             map[object.Key]chan struct{}
	scrubWakeup         signal
}

type change struct {
	sequence uint64
	file     *objectFile
}

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// taskGroup counts the operations that use the disk, so that an incarnation has
// stopped completely before the next one reads it.
type taskGroup struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

// begin reports whether an operation may start. If so, it must call running.Done.
func (g *taskGroup) begin() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed {
		g.running.Add(1)
	}
	return !g.isClosed
}

func (g *taskGroup) closeAndWait() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}

func newEngine(store *Store) *engine {
	e := &engine{
		Store:               store,
		runs:                map[string]map[object.Key]*objectFile{},
		filesByFingerprint:  map[object.Fingerprint]*objectFile{},
		unappliedTombstones: map[*objectFile]struct{}{},
		smallTombstones:     map[*objectFile]time.Time{},
		removals:            object.Removals{},
		blobReferences:      map[object.Hash]int{},
		missingBlobs:        map[object.Hash]struct{}{},
		dirty:               map[*objectFile]struct{}{},
		incomplete:          map[*objectFile]struct{}{},
		suspects:            map[*objectFile]struct{}{},
		pulling:             map[object.Key]chan struct{}{},
		needsSweep:          true,
		scrubWakeup:         newSignal(),
	}
	e.view.Store(&storerpc.View{Own: rand.Uint64() | 1})
	e.revocations.Store(&map[string]bool{})
	e.ctx, e.fail = context.WithCancelCause(context.Background())
	e.journal = &journal{engine: e, checkpointWakeup: newSignal()}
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

// findFile returns an object that has durable content, and its end.
func (e *engine) findFile(key object.Key) (*objectFile, object.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.findFileLocked(key)
}

func (e *engine) findFileLocked(key object.Key) (*objectFile, object.Position) {
	if file := e.runs[key.Run][key]; file != nil && file.durable.Size > 0 {
		return file, file.durable
	}
	return nil, object.Position{}
}

func (e *engine) addFileLocked(file *objectFile) {
	if e.runs[file.key.Run] == nil {
		e.runs[file.key.Run] = map[object.Key]*objectFile{}
	}
	e.runs[file.key.Run][file.key] = file
	e.incomplete[file] = struct{}{}
	e.filesByFingerprint[file.fingerprint] = file
}

func (e *engine) dropFileLocked(file *objectFile) {
	run := file.key.Run
	if delete(e.runs[run], file.key); len(e.runs[run]) == 0 {
		delete(e.runs, run)
	}
	delete(e.filesByFingerprint, file.fingerprint)
}

// publishPosition makes a durable position visible to readers and peers.
func (e *engine) publishPosition(file *objectFile, position object.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishPositionLocked(file, position)
}

func (e *engine) publishPositionLocked(file *objectFile, position object.Position) {
	if (!position.IsFinal && file.key.Kind != object.KindStream) || position.Size <= file.durable.Size || file.isRemoved {
		return
	}
	if file.key.Kind == object.KindRevocation {
		revocations := maps.Clone(*e.revocations.Load())
		revocations[file.key.Name] = true
		e.revocations.Store(&revocations)
	}
	if file.durable.Size == 0 {
		e.objectCount++
		delete(e.incomplete, file)
		if file.key.Kind == object.KindTombstone {
			if e.unappliedTombstones[file] = struct{}{}; position.Size < maxSmallTombstoneSize {
				e.smallTombstones[file] = time.Now()
			}
		}
		if hash, isBlob := getBlobHash(file.key); isBlob {
			delete(e.missingBlobs, hash)
			e.needsSweep = e.needsSweep || e.blobReferences[hash] == 0
		}
	}
	e.storedBytes += position.Size - file.durable.Size
	e.changeSequence++
	file.durable, file.changeSequence = position, e.changeSequence
	if len(e.changes) > 2*e.objectCount+1024 {
		e.changes = slices.DeleteFunc(e.changes, change.isStale)
	}
	e.changes = append(e.changes, change{sequence: e.changeSequence, file: file})
}

func (c change) isStale() bool { return c.sequence != c.file.changeSequence }

// listChanges fills response with the objects that changed after cursor.
func (e *engine) listChanges(cursor uint64, response *storerpc.Response) {
	const maxChangeCount = 8192
	e.mutex.Lock()
	defer e.mutex.Unlock()
	response.Cursor = cursor
	first := sort.Search(len(e.changes), func(index int) bool { return e.changes[index].sequence > cursor })
	for _, next := range e.changes[first:] {
		if response.HasMore = len(response.Objects) == maxChangeCount; response.HasMore {
			return
		}
		response.Cursor = next.sequence
		if !next.isStale() {
			response.Objects = append(response.Objects, storerpc.Listed{Info: object.Info{Key: next.file.key, Position: next.file.durable}})
		}
	}
}

func getBlobHash(key object.Key) (object.Hash, bool) {
	if key.Kind != object.KindBlob {
		return object.Hash{}, false
	}
	hash, err := object.ParseHash(key.Name)
	return hash, err == nil
}
