package store

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sync/singleflight"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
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
	// savedRevocations is revocations in parsed form.
	savedRevocations atomic.Pointer[pki.Revocations]
	// revocationTime is when a peer last answered whose revocations this incarnation has, or nil.
	revocationTime atomic.Pointer[time.Time]

	flushQueue       chan *bufferedFile
	scrubWakeup      signal
	compactionWakeup signal
	archiveWakeup    signal
	pacer            pacer
	listingSlots     listingSlots
	archive          archive
	// pastIncarnations are those whose cursors can be resumed.
	pastIncarnations   []changeCursor
	groups             groupState
	epoch              epochState
	lineage            lineageState
	inventory          inventory
	quarantineRequests singleflight.Group
	// hasForgotten says that removals may hold some whose tombstones are gone.
	hasForgotten atomic.Bool

	mutex              sync.Mutex                 // protects the remaining fields
	files              *btree.BTreeG[*objectFile] // the open objects
	filesByFingerprint map[object.Fingerprint]*objectFile
	unidentifiedPaths  []string
	addedCount         int // since the last checkpoint
	// closedCount rises whenever something leaves memory or the archive. A lookup in the index, which holds no mutex, is repeated then.
	closedCount   uint64
	removalEvents []removalEvent // the latest ones
	changes       changeLog
	objectCount   int
	storedBytes   uint64
	dirty         []*objectFile // durable only through the journal
	incomplete    fileSet       // awaiting a final entry
	pulling       map[object.Key]chan struct{}

	suspects     fileSet // to be scrubbed next
	damagedCount int

	removals            object.Removals           // of the open tombstones
	recentRemovals      object.Removals           // those added during rebuildRemovals, and otherwise nil
	unappliedTombstones fileSet                   // durable, and not yet in removals
	smallTombstones     map[*objectFile]time.Time // since when each is durable

	blobReferences    map[object.Hash]int       // by the open links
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
		Store: store, flushQueue: make(chan *bufferedFile, flushQueueLength), scrubWakeup: newSignal(), compactionWakeup: newSignal(), archiveWakeup: newSignal(),
		files: btree.NewBTreeGOptions(isOrderedBefore, btree.Options{NoLocks: true}), filesByFingerprint: map[object.Fingerprint]*objectFile{},
		incomplete: fileSet{}, pulling: map[object.Key]chan struct{}{}, suspects: fileSet{},
		removals: object.Removals{}, unappliedTombstones: fileSet{}, smallTombstones: map[*objectFile]time.Time{},
		blobReferences: map[object.Hash]int{}, unappliedLinks: fileSet{},
		missingBlobs: map[object.Hash]time.Time{}, unreferencedBlobs: map[object.Hash]struct{}{},
	}
	e.groups.unmergedLists = fileSet{}
	e.archive.index, e.archive.state.Bundles = lsm.New(e.getIndexOptions()), map[uint64]*bundleState{}
	e.view.Store(&storerpc.View{Own: rand.Uint64() | 1})
	e.revocations.Store(&map[string]bool{})
	e.savedRevocations.Store(&pki.Revocations{})
	e.lineage.saveWakeup, e.listingSlots = newSignal(), newListingSlots()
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

func (e *engine) getStoredBytes() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.storedBytes
}

// findFile returns an object that has durable content, and its end.
func (e *engine) findFile(key object.Key) (*objectFile, object.Position) {
	if file, end := e.findByFingerprint(key.GetFingerprint()); end.Size > 0 && file.key == key {
		return file, end
	}
	return nil, object.Position{}
}

// findByFingerprint returns an open or archived object, or nil, and its durable end.
func (e *engine) findByFingerprint(fingerprint object.Fingerprint) (*objectFile, object.Position) {
	e.mutex.Lock()
	if file := e.filesByFingerprint[fingerprint]; file != nil {
		defer e.mutex.Unlock()
		return file, file.durable
	}
	e.mutex.Unlock()
	if archived := e.findArchived(fingerprint); archived != nil {
		return e.newArchivedFile(archived), archived.Position
	}
	return nil, object.Position{}
}

func (e *engine) addFileLocked(file *objectFile) {
	if file.key.Kind != object.KindStream && file.durable.Size == 0 {
		e.incomplete[file] = struct{}{}
	}
	e.files.Set(file)
	if e.filesByFingerprint[file.fingerprint], e.addedCount = file, e.addedCount+1; e.addedCount == maxAddedCount {
		e.journal.checkpointWakeup.notify()
	}
}

// deleteFile follows the removal or the closing of an object, whose mutex the caller holds.
func (e *engine) deleteFile(file *objectFile) {
	// The object stays in the engine until its file is gone, so that no new file takes the same path.
	if err := e.resetFile(file); err != nil {
		e.logger.Warn("cannot delete object file", "error", err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.files.Delete(file)
	delete(e.filesByFingerprint, file.fingerprint)
	e.closedCount++
}

// publishPosition makes a durable position visible to readers and peers.
func (e *engine) publishPosition(file *objectFile, position object.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishPositionLocked(file, position)
}

func (e *engine) publishPositionLocked(file *objectFile, position object.Position) {
	if (!position.IsFinal && file.key.Kind != object.KindStream) || position.Size <= file.durable.Size || file.isRemoved || file.isClosed() {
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
		e.savedRevocations.Store(new(maps.Clone(*e.savedRevocations.Load()).AddRevocations(file.key.Name)))
	case object.KindTombstone:
		if e.unappliedTombstones[file] = struct{}{}; position.Size < uint64(e.options.LargeTombstoneSize) {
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
