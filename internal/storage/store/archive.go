package store

// The archive holds the small objects that have stopped changing, so that they need neither a file nor memory. Their
// bytes are in bundles (bundle.go). An index that can be rebuilt from those (rebuild.go) has these keys:
//
//	c SEQUENCE     the archivedObject, in the order of the change log
//	o KEY          the same, in the order of a listing; blobs have none
//	f FINGERPRINT  its SEQUENCE
//	r FINGERPRINT  the number of archived tombstones that name it, and the length up to which they do
//	l HEAD         the number of archived links with that content
//	b HASH         the number of such contents that name the blob
//	u HASH         present if the blob is archived and none does
//
// An object may be both open, with an objectFile in the repository, and archived. The open one then counts, and the archived one
// is a durable prefix of it. So an object moves in either direction without a moment at which a lookup or a crash could miss it.

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

const (
	indexDirectory = "index"

	changePrefix       = "c"
	objectPrefix       = "o"
	fingerprintPrefix  = "f"
	removalPrefix      = "r"
	linkPrefix         = "l"
	referencePrefix    = "b"
	unreferencedPrefix = "u"
)

// archive is an incarnation's part of the archive that is in memory.
type archive struct {
	index *lsm.Tree
	// indexErr is the first failure to read the index. No answer that was computed since is valid.
	indexErr atomic.Pointer[error]
	// lastSequence is at least the highest sequence in the index.
	lastSequence atomic.Uint64

	// mutex serializes changes of the index and of state. It is taken before objectFile.mutex, and is never held during a sync.
	mutex sync.Mutex
	state archiveState
	// referenceCounts replace the positive counts of blobs in the index (changeReferenceCount).
	referenceCounts map[object.Hash]uint64

	// Only recovery and the checkpoint loop use the remaining fields.
	savedState    []byte // nil until the index exists on the disk
	currentBundle uint64 // to which objects are added, or 0
	// deferralTime is that of the first checkpoint in a row that had too few objects to archive, or zero.
	deferralTime time.Time
}

// archivedObject is the value of an object in the index.
type archivedObject struct {
	object.Info
	extent
	sequence  uint64
	writeTime timestamp
}

// timestamp is a time.Time on the disk. A bundle has only its wallTime.
type timestamp struct {
	wallTime int64 // as the clock stood when the object was archived
	// processID names the process that made the write, uptime after its start, or is 0.
	processID int64
	uptime    time.Duration
}

func (a *archivedObject) encode() string {
	encoder := object.Encoder{Buffer: make([]byte, 0, 256)}
	encoder.PutInfo(a.Info)
	for _, field := range []uint64{a.Bundle, uint64(a.Offset), uint64(a.ByteCount), a.sequence,
		uint64(a.writeTime.wallTime), uint64(a.writeTime.processID), uint64(a.writeTime.uptime)} {
		encoder.PutUint(field)
	}
	return string(encoder.Buffer)
}

// decodeArchived returns nil for the empty value. The index has checked the bytes.
func decodeArchived(value string) *archivedObject {
	if value == "" {
		return nil
	}
	d := object.Decoder{Buffer: []byte(value)}
	return &archivedObject{Info: d.GetInfo(), extent: extent{d.GetUint(), int64(d.GetUint()), int64(d.GetUint())}, sequence: d.GetUint(),
		writeTime: timestamp{int64(d.GetUint()), int64(d.GetUint()), time.Duration(d.GetUint())}}
}

// encodeTime keeps the age of this process's writes on the monotonic clock, so that setting the clock changes none until a restart.
// The wall clock at the start does not count, since a machine may boot without the time.
func (s *environment) encodeTime(moment time.Time) timestamp {
	now := time.Now()
	encoded := timestamp{wallTime: now.UnixNano() - int64(now.Sub(moment))}
	if moment != moment.Round(0) { // it has a monotonic reading
		encoded.processID, encoded.uptime = s.startTime.UnixNano(), moment.Sub(s.startTime)
	}
	return encoded
}

func (s *environment) decodeTime(encoded timestamp) time.Time {
	if encoded.processID == s.startTime.UnixNano() {
		return s.startTime.Add(encoded.uptime)
	}
	return time.Unix(0, encoded.wallTime)
}

func encodeSequence(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64(nil, sequence))
}

// encodeOrdered keeps the order of strings that are followed by more.
func encodeOrdered(text string) string {
	return strings.ReplaceAll(text, "\x00", "\x00\xff") + "\x00\x01"
}

func getRunPrefix(run string) string { return objectPrefix + encodeOrdered(run) }

// cutRunPrefix returns the getRunPrefix with which a key of the index begins, or "".
func cutRunPrefix(key string) string {
	if !strings.HasPrefix(key, objectPrefix) {
		return ""
	}
	terminator := encodeOrdered("")
	return key[:strings.Index(key, terminator)+len(terminator)]
}

func getObjectKey(key object.Key) string {
	return getRunPrefix(key.Run) + string([]byte{byte(key.Kind)}) + encodeOrdered(key.Name) + encodeSequence(key.Generation)
}

// checkIndexError ends the incarnation unless err is nil. The next one rebuilds the index if err is lsm.ErrDamaged.
func (r *repository) checkIndexError(err error) {
	if err != nil {
		r.archive.indexErr.CompareAndSwap(nil, &err)
		r.fail(err)
	}
}

func (r *repository) getIndexError() error {
	if err := r.archive.indexErr.Load(); err != nil {
		return *err
	}
	return nil
}

// readIndex returns "" after an error too, so the caller's result counts only if getIndexError is nil afterwards.
func (r *repository) readIndex(key string) string {
	value, err := r.archive.index.Get(key)
	r.checkIndexError(err)
	return value
}

// findArchived returns nil if the archive lacks the object.
func (r *repository) findArchived(fingerprint object.Fingerprint) *archivedObject {
	for previous := ""; ; { // it may be archived again between the two reads
		sequence := r.readIndex(fingerprintPrefix + string(fingerprint[:]))
		if sequence == "" || sequence == previous {
			return nil
		}
		if archived := decodeArchived(r.readIndex(changePrefix + sequence)); archived != nil {
			return archived
		}
		previous = sequence
	}
}

// isRemovedInArchive is isRemovedLocked for the archived tombstones.
func (r *repository) isRemovedInArchive(kind object.Kind, fingerprint object.Fingerprint, length uint64) bool {
	if !isRemovable(kind) {
		return false
	}
	count, removedLength := decodeCounts(r.readIndex(removalPrefix + string(fingerprint[:])))
	return count > 0 && object.Removals{fingerprint: uint32(removedLength)}.Covers(fingerprint, length)
}

func decodeCounts(value string) (count, maximum uint64) {
	decoder := object.Decoder{Buffer: []byte(value)}
	return decoder.GetUint(), decoder.GetUint()
}

// changeCount adds delta, which is +1 or -1, to the count of key, and raises its maximum. It reports whether the key has come or gone.
func (r *repository) changeCount(key string, delta int, maximum uint64) (isToggled bool) {
	count, previousMaximum := decodeCounts(r.readIndex(key))
	if count == 0 && delta < 0 {
		r.checkIndexError(fmt.Errorf("%w: the count of %q is negative", lsm.ErrDamaged, key))
		return false
	}
	var value []byte
	if count+uint64(delta) > 0 {
		value = binary.AppendUvarint(binary.AppendUvarint(nil, count+uint64(delta)), max(maximum, previousMaximum))
	}
	r.archive.index.Set(key, string(value))
	return count == 0 || value == nil
}

// changeReferenceCount is changeCount for a blob. Each start names the same hundreds, so a count that neither was nor
// becomes 0 enters the index only with freezeIndex. The caller holds archive.mutex.
func (r *repository) changeReferenceCount(hash object.Hash, delta int) (isToggled bool) {
	counts := r.archive.referenceCounts
	count, isPending := counts[hash]
	if !isPending {
		count, _ = decodeCounts(r.readIndex(referencePrefix + string(hash[:])))
	}
	if count > 0 && count+uint64(delta) > 0 {
		if counts == nil {
			r.archive.referenceCounts = map[object.Hash]uint64{}
		}
		r.archive.referenceCounts[hash] = count + uint64(delta)
		return false
	}
	if isPending {
		r.setReferenceCount(hash, count)
		delete(counts, hash)
	}
	return r.changeCount(referencePrefix+string(hash[:]), delta, 0)
}

func (r *repository) setReferenceCount(hash object.Hash, count uint64) {
	r.archive.index.Set(referencePrefix+string(hash[:]), string(binary.AppendUvarint(binary.AppendUvarint(nil, count), 0)))
}

// freezeIndex selects what the next commit writes, and reports whether that is anything. It needs archive.mutex.
func (r *repository) freezeIndex() (isChanged bool) {
	for hash, count := range r.archive.referenceCounts {
		r.setReferenceCount(hash, count)
	}
	r.archive.referenceCounts, isChanged = nil, r.archive.index.GetChangeSize() > 0
	r.archive.index.Freeze()
	return isChanged
}

func (r *repository) isReferencedInArchive(hash object.Hash) bool {
	return r.readIndex(referencePrefix+string(hash[:])) != ""
}

// countContentLocked counts (+1) or stops counting (-1) what an archived object refers to. data is that of a link or tombstone.
// It returns the blobs that no archived link names any longer. The caller holds archive.mutex.
func (r *repository) countContentLocked(archived *archivedObject, data []byte, delta int) (released []object.Hash) {
	setUnreferenced := func(hash object.Hash, isUnreferenced bool) {
		r.archive.index.Set(unreferencedPrefix+string(hash[:]), map[bool]string{true: "1"}[isUnreferenced])
	}
	switch hash, isBlob := getBlobHash(archived.Key); {
	case isBlob && !r.isReferencedInArchive(hash):
		setUnreferenced(hash, delta > 0)
	case archived.Kind == object.KindTombstone:
		removals, _ := object.DecodeRemovals(data) // checkEntry has accepted it
		for _, removal := range removals {
			r.changeCount(removalPrefix+string(removal.Fingerprint[:]), delta, uint64(removal.Length))
		}
	case archived.Kind == object.KindLink && r.changeCount(linkPrefix+string(archived.Head[:]), delta, 0):
		hashes, _ := object.DecodeHashes(data)
		for _, hash := range hashes {
			if !r.changeReferenceCount(hash, delta) {
				continue
			}
			if r.findArchived(object.GetBlobKey(hash).GetFingerprint()) != nil {
				setUnreferenced(hash, delta < 0)
			}
			if delta < 0 {
				released = append(released, hash)
			}
		}
	}
	return released
}

// replaceInIndexLocked replaces previous by next, which are one object or nil. It schedules the erasure
// of previous, and leaves the counts of its content to the caller, which holds archive.mutex.
func (r *repository) replaceInIndexLocked(previous, next *archivedObject) {
	index, state := r.archive.index, &r.archive.state
	var value, sequence string
	changed := previous
	if next != nil {
		changed, value, sequence = next, next.encode(), encodeSequence(next.sequence)
		r.archive.lastSequence.Store(max(r.archive.lastSequence.Load(), next.sequence))
		index.Set(changePrefix+sequence, value)
		state.ObjectCount, state.StoredBytes = state.ObjectCount+1, state.StoredBytes+next.Size
		state.Bundles[next.Bundle].ObjectCount++
	}
	fingerprint := changed.GetFingerprint()
	if index.Set(fingerprintPrefix+string(fingerprint[:]), sequence); changed.Kind != object.KindBlob {
		index.Set(getObjectKey(changed.Key), value)
	}
	if previous == nil {
		return
	}
	if next == nil || next.sequence != previous.sequence {
		index.Set(changePrefix+encodeSequence(previous.sequence), "")
	}
	state.ObjectCount, state.StoredBytes = state.ObjectCount-1, state.StoredBytes-previous.Size
	state.Bundles[previous.Bundle].ObjectCount--
	state.Erasures = append(state.Erasures, previous.extent)
}

// newArchivedFile returns a handle for reading an archived object, which the repository does not know.
func (r *repository) newArchivedFile(archived *archivedObject) *objectFile {
	file := &objectFile{key: archived.Key, fingerprint: archived.GetFingerprint(), durable: archived.Position, writeTime: r.decodeTime(archived.writeTime)}
	file.source.Store(archived)
	return file
}

// openArchived makes an archived object an open one, unless it is open or gone. A part that is unreadable becomes zeros, which a repair replaces.
func (r *repository) openArchived(fingerprint object.Fingerprint) {
	for {
		version := r.getClosedCount()
		archived := r.findArchived(fingerprint)
		if archived == nil {
			return
		}
		file := newObjectFile(archived.Key)
		content := append(r.encodeHeader(file.key, object.Position{}), make([]byte, archived.Size)...)
		_, err := archived.readAt(r.disk, content[file.dataOffset:], 0)
		file.bufferBytes(content, 0)
		file.written, file.durable, file.writeTime, file.archived, file.hasReadError = archived.Position, archived.Position, r.decodeTime(archived.writeTime), archived, isIOError(err)
		r.mutex.Lock()
		isCurrent := r.closedCount == version
		if isCurrent && r.filesByFingerprint[fingerprint] == nil {
			r.addFileLocked(file)
		}
		r.mutex.Unlock()
		if isCurrent {
			return
		}
	}
}

func (r *repository) getClosedCount() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.closedCount
}
