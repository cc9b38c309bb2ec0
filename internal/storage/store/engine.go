package store

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// changePageLength is the number of objects in one response to MethodListChanges.
const changePageLength = 8192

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

	flushQueue  chan *bufferedFile
	scrubWakeup signal
	runIndex    runIndex
	groups      groupState
	epoch       epochState
	// hasForgotten says that removals may hold some whose tombstones are gone.
	hasForgotten atomic.Bool

	mutex              sync.Mutex                            // protects the remaining fields
	runs               map[string]map[object.Key]*objectFile // objects without a run are in run ""
	filesByFingerprint map[object.Fingerprint]*objectFile
	changedRuns        map[string]bool // whether each exists, for those that runIndex may have wrong
	changes            changeLog
	objectCount        int
	storedBytes        uint64
	dirty              []*objectFile // durable only through the journal
	incomplete         fileSet       // awaiting a final entry
	rewritten          fileSet       // of a generation above 0
	pulling            map[object.Key]chan struct{}

	suspects     fileSet // to be scrubbed next
	damagedCount int

	removals            object.Removals
	recentRemovals      object.Removals           // those added during rebuildRemovals, and otherwise nil
	unappliedTombstones fileSet                   // durable, and not yet in removals
	smallTombstones     map[*objectFile]time.Time // since when each is durable

	blobReferences    map[object.Hash]int
	unappliedLinks    fileSet                   // durable, and not yet in blobReferences
	missingBlobs      map[object.Hash]time.Time // referenced and not stored, with the end of the uploadLease
	unreferencedBlobs map[object.Hash]struct{}  // some may be referenced again
}

type fileSet map[*objectFile]struct{}

// listSet returns the elements of one of the engine's sets.
func (e *engine) listSet(files fileSet) []*objectFile {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(files))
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
		Store: store, flushQueue: make(chan *bufferedFile, flushQueueLength), scrubWakeup: newSignal(),
		runs: map[string]map[object.Key]*objectFile{}, filesByFingerprint: map[object.Fingerprint]*objectFile{},
		changedRuns: map[string]bool{}, incomplete: fileSet{}, rewritten: fileSet{}, pulling: map[object.Key]chan struct{}{}, suspects: fileSet{},
		removals: object.Removals{}, unappliedTombstones: fileSet{}, smallTombstones: map[*objectFile]time.Time{},
		blobReferences: map[object.Hash]int{}, unappliedLinks: fileSet{},
		missingBlobs: map[object.Hash]time.Time{}, unreferencedBlobs: map[object.Hash]struct{}{},
	}
	e.groups.unmergedLists, e.groups.oldStoreTimes = fileSet{}, map[string]time.Time{}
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
		e.runs[file.key.Run], e.changedRuns[file.key.Run] = map[object.Key]*objectFile{}, true
	}
	e.runs[file.key.Run][file.key] = file
	if file.key.Kind != object.KindStream {
		e.incomplete[file] = struct{}{}
	}
	if file.key.Generation > 0 {
		e.rewritten[file] = struct{}{}
	}
	e.filesByFingerprint[file.fingerprint] = file
}

func (e *engine) dropFileLocked(file *objectFile) {
	run := file.key.Run
	if delete(e.runs[run], file.key); len(e.runs[run]) == 0 {
		delete(e.runs, run)
		e.changedRuns[run] = false
	}
	delete(e.filesByFingerprint, file.fingerprint)
	delete(e.rewritten, file)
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
	if file.durable.Size == 0 {
		e.publishObjectLocked(file, position)
	}
	e.storedBytes += position.Size - file.durable.Size
	file.durable = position
	e.changes.addChange(file)
}

// publishObjectLocked adds an object that has just become durable to the sets of its kind.
func (e *engine) publishObjectLocked(file *objectFile, position object.Position) {
	e.objectCount++
	delete(e.incomplete, file)
	switch file.key.Kind {
	case object.KindRevocation:
		revocations := maps.Clone(*e.revocations.Load())
		revocations[file.key.Name] = true
		e.revocations.Store(&revocations)
	case object.KindTombstone:
		if e.unappliedTombstones[file] = struct{}{}; position.Size < maxSmallTombstoneSize {
			e.smallTombstones[file] = time.Now()
		}
	case object.KindGroupList:
		e.groups.unmergedLists[file] = struct{}{}
	case object.KindLink:
		e.unappliedLinks[file] = struct{}{}
	case object.KindBlob:
		hash, _ := getBlobHash(file.key)
		if delete(e.missingBlobs, hash); e.blobReferences[hash] == 0 {
			e.unreferencedBlobs[hash] = struct{}{}
		}
	}
}

// listChanges fills response with the objects that changed after cursor.
func (e *engine) listChanges(cursor uint64, response *storerpc.Response) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var files []*objectFile
	files, response.Cursor, response.HasMore = e.changes.listFiles(cursor, changePageLength)
	response.Objects = make([]storerpc.Listed, len(files))
	for index, file := range files {
		response.Objects[index].Info = object.Info{Key: file.key, Position: file.durable}
	}
}

// listAllFiles returns the durable objects. One that changes meanwhile may be there twice.
func (e *engine) listAllFiles() (files []*objectFile) {
	for cursor, hasMore := uint64(0), true; hasMore; {
		var page []*objectFile
		e.mutex.Lock()
		page, cursor, hasMore = e.changes.listFiles(cursor, changePageLength)
		e.mutex.Unlock()
		files = append(files, page...)
	}
	return files
}
