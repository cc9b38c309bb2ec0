package store

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

// environment is what the repositories of one data directory share.
type environment struct {
	options    Options
	disk       Disk
	startTime  time.Time
	logger     *slog.Logger
	metrics    *metrics
	quarantine quarantine
}

// repository is the objects of one data directory, in files, the journal and the archive, from a recovery until the first
// sign that the disk has lost a write. It knows no peer, epoch or caller: a store adds those in its engine.
type repository struct {
	*environment
	ctx  context.Context
	fail context.CancelCauseFunc
	// incarnation is random, and names the sequence of changes.
	incarnation uint64
	tasks       taskGroup
	journal     *journal
	// spaceCheckTime is when the disk last had enough free space.
	spaceCheckTime atomic.Pointer[time.Time]
	// freeBytes is the result of the latest check, or 0 if that failed.
	freeBytes atomic.Uint64

	// revocations is read by every request, and replaced with mutex held.
	revocations atomic.Pointer[map[string]bool]
	// savedRevocations is revocations in parsed form.
	savedRevocations atomic.Pointer[pki.Revocations]

	flushQueue       *flushQueue
	scrubWakeup      signal
	compactionWakeup signal
	archiveWakeup    signal
	pacer            pacer
	listingSlots     listingSlots
	archive          archive
	inventory        inventory
	// pastIncarnations are those whose cursors can be resumed.
	pastIncarnations []changeCursor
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
	unmergedLists fileSet       // durable group lists that the engine has not read
	// peerCursors say up to where the changes of each peer are here. They are committed with the index.
	peerCursors [2]changeCursor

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
	blobPresence      blobPresence
}

func newRepository(shared *environment) *repository {
	r := &repository{
		environment: shared, incarnation: rand.Uint64() | 1,
		flushQueue:  &flushQueue{files: make(chan *bufferedFile, flushQueueLength)},
		scrubWakeup: newSignal(), compactionWakeup: newSignal(), archiveWakeup: newSignal(), listingSlots: newListingSlots(),
		files:              btree.NewBTreeGOptions(isOrderedBefore, btree.Options{NoLocks: true}),
		filesByFingerprint: map[object.Fingerprint]*objectFile{}, incomplete: fileSet{}, suspects: fileSet{}, unmergedLists: fileSet{},
		removals: object.Removals{}, unappliedTombstones: fileSet{}, smallTombstones: map[*objectFile]time.Time{},
		blobReferences: map[object.Hash]int{}, unappliedLinks: fileSet{},
		missingBlobs: map[object.Hash]time.Time{}, unreferencedBlobs: map[object.Hash]struct{}{},
		blobPresence: newBlobPresence(),
	}
	r.archive.index, r.archive.state.Bundles = lsm.New(r.getIndexOptions()), map[uint64]*bundleState{}
	r.revocations.Store(&map[string]bool{})
	r.savedRevocations.Store(&pki.Revocations{})
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	r.journal = &journal{repository: r, checkpointWakeup: newSignal(), urgentWakeup: newSignal()}
	return r
}

func (r *repository) setPeerCursor(peerIndex int, cursor changeCursor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peerCursors[peerIndex] = cursor
}

func (r *repository) getPeerCursors() [2]changeCursor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.peerCursors
}

type fileSet map[*objectFile]struct{}

// listSet returns the elements of one of the engine's sets.
func (r *repository) listSet(files fileSet) []*objectFile {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(files))
}

func (r *repository) getStoredBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.storedBytes
}

// findFile returns an object that has durable content, and its end.
func (r *repository) findFile(key object.Key) (*objectFile, object.Position) {
	if file, end := r.findByFingerprint(key.GetFingerprint()); end.Size > 0 && file.key == key {
		return file, end
	}
	return nil, object.Position{}
}

// findByFingerprint returns an open or archived object, or nil, and its durable end.
func (r *repository) findByFingerprint(fingerprint object.Fingerprint) (*objectFile, object.Position) {
	r.mutex.Lock()
	if file := r.filesByFingerprint[fingerprint]; file != nil {
		defer r.mutex.Unlock()
		return file, file.durable
	}
	r.mutex.Unlock()
	if archived := r.findArchived(fingerprint); archived != nil {
		return r.newArchivedFile(archived), archived.Position
	}
	return nil, object.Position{}
}

func (r *repository) addFileLocked(file *objectFile) {
	if file.key.Kind != object.KindStream && file.durable.Size == 0 {
		r.incomplete[file] = struct{}{}
	}
	r.files.Set(file)
	if r.filesByFingerprint[file.fingerprint], r.addedCount = file, r.addedCount+1; r.addedCount == maxAddedCount {
		r.journal.checkpointWakeup.notify()
	}
}

// deleteFile follows the removal or the closing of an object, whose mutex the caller holds.
func (r *repository) deleteFile(file *objectFile) {
	// The object stays in the repository until its file is gone, so that no new file takes the same path.
	if err := r.resetFile(file); err != nil {
		r.logger.Warn("cannot delete object file", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files.Delete(file)
	delete(r.filesByFingerprint, file.fingerprint)
	r.closedCount++
}

// publishPosition makes a durable position visible to readers and peers.
func (r *repository) publishPosition(file *objectFile, position object.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.publishPositionLocked(file, position)
}

func (r *repository) publishPositionLocked(file *objectFile, position object.Position) {
	if (!position.IsFinal && file.key.Kind != object.KindStream) || position.Size <= file.durable.Size || file.isRemoved || file.isClosed() {
		return
	}
	if file.durable.Size == 0 {
		r.publishObjectLocked(file, position)
	}
	r.storedBytes += position.Size - file.durable.Size
	file.durable = position
	r.changes.addChange(file)
}

// publishObjectLocked adds an object that has just become durable to the sets of its kind.
func (r *repository) publishObjectLocked(file *objectFile, position object.Position) {
	r.objectCount++
	delete(r.incomplete, file)
	switch file.key.Kind {
	case object.KindRevocation:
		revocations := maps.Clone(*r.revocations.Load())
		revocations[file.key.Name] = true
		r.revocations.Store(&revocations)
		r.savedRevocations.Store(new(maps.Clone(*r.savedRevocations.Load()).AddRevocations(file.key.Name)))
	case object.KindTombstone:
		if r.unappliedTombstones[file] = struct{}{}; position.Size < uint64(r.options.LargeTombstoneSize) {
			r.smallTombstones[file] = time.Now()
		}
	case object.KindGroupList:
		r.unmergedLists[file] = struct{}{}
	case object.KindLink:
		r.unappliedLinks[file] = struct{}{}
	case object.KindBlob:
		hash, _ := getBlobHash(file.key)
		if delete(r.missingBlobs, hash); r.blobReferences[hash] == 0 {
			r.unreferencedBlobs[hash] = struct{}{}
		}
	}
}

func (r *repository) hasFile(fingerprint object.Fingerprint) bool {
	file, _ := r.findByFingerprint(fingerprint)
	return file != nil || r.getIndexError() != nil
}

// getModificationTime returns the time of the last write to an object, or the present time if that is unknown.
func (r *repository) getModificationTime(file *objectFile) time.Time {
	writeTime := file.getWriteTime()
	if writeTime.IsZero() {
		var err error
		if writeTime, err = r.disk.GetModificationTime(file.path); err != nil {
			return time.Now()
		}
	}
	return writeTime
}
