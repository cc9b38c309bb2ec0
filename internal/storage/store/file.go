package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/storage/object"
)

const (
	// fileMagic starts an object file. Its last byte is the format version.
	fileMagic      = "RPOBJEC\x01"
	slotOffset     = len(fileMagic)
	slotSize       = 49 + 4
	maxHeaderSize  = slotOffset + slotSize + 2*object.MaxNameSize + 32
	directoryCount = 16
	scanBatchSize  = 1 << 20
	// stampFactor spreads the stamps, so that a flipped bit turns none into another. Its product with inverseStampFactor is 1 modulo 2^32.
	stampFactor        = 0x9e3779b1
	inverseStampFactor = 0xe8b2f51
)

// objectFile is one object and its file.
type objectFile struct {
	bufferedFile
	key         object.Key
	fingerprint object.Fingerprint
	dataOffset  int64
	// source is set once the object is closed, and then has its bytes.
	source atomic.Pointer[archivedObject]

	// mutex serializes writes and protects the next fields. It is taken before
	// repository.mutex, and is never held during a sync.
	mutex             sync.Mutex
	written           object.Position // end of the file's valid entries
	journaledSize     uint64          // prefix that is durable or queued in the journal
	writeTime         time.Time
	contentHash       hash.Hash     // of a blob that is being uploaded
	syncWaiters       []func(error) // for the next sync of the file
	isSyncing         bool
	hasDirectoryEntry bool // durably
	isRemoved         bool // set with repository.mutex held as well
	isPulled          bool // its last write came from a peer
	hasReadError      bool // some of its bytes were unreadable when it was opened
	isArchiveVerified bool // this incarnation has written archived
	// archived is its durable prefix in the archive, or nil. It is set with repository.mutex held as well.
	archived *archivedObject

	// repository.mutex protects the remaining fields.
	durable           object.Position // what listings show; zero until a final entry, except for streams
	changeSequence    uint64
	isDirty           bool // it is in repository.dirty
	isDamaged         bool
	references        []object.Hash // of a link that is applied
	hasRemovedObjects bool          // of a tombstone: all that it names is gone
	isApplied         bool          // the content of a link or tombstone has taken effect
}

func newObjectFile(key object.Key) *objectFile {
	encodedKey := encodeKey(key)
	digest := sha256.Sum256(encodedKey)
	name := hex.EncodeToString(digest[:20])
	file := &objectFile{key: key, fingerprint: key.GetFingerprint(), dataOffset: int64(slotOffset + slotSize + len(encodedKey))}
	file.path = "objects-" + name[:1] + "/" + name
	return file
}

func (f *objectFile) isClosed() bool { return f.source.Load() != nil }

func getDirectoryName(index int) string { return fmt.Sprintf("objects-%x", index) }

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, object.Checksum(data))
}

func encodeKey(key object.Key) []byte {
	var encoder object.Encoder
	encoder.PutKey(key)
	return appendChecksum(encoder.Buffer)
}

// slot is the part of a header that changes.
type slot struct {
	synced object.Position
	stamp  uint32
}

// encode mixes the stamp into the checksum, so that the header has the layout of earlier releases, which wrote the stamp 0.
func (s slot) encode() []byte {
	var encoder object.Encoder
	encoder.PutPosition(s.synced)
	return binary.LittleEndian.AppendUint32(encoder.Buffer, object.Checksum(encoder.Buffer)^s.stamp*stampFactor)
}

// decodeSlot takes a stamp above maxStamp for damage. It then returns maxStamp and the zero position, from which the whole file is scanned.
func decodeSlot(encoded []byte, maxStamp uint32) slot {
	position, checksum := encoded[:slotSize-4], binary.LittleEndian.Uint32(encoded[slotSize-4:])
	if stamp := (object.Checksum(position) ^ checksum) * inverseStampFactor; stamp <= maxStamp {
		return slot{(&object.Decoder{Buffer: position}).GetPosition(), stamp}
	}
	return slot{stamp: maxStamp}
}

func (r *repository) encodeSlot(synced object.Position) []byte {
	return slot{synced, r.inventory.stamp.Load()}.encode()
}

func (r *repository) encodeHeader(key object.Key, synced object.Position) []byte {
	return append(append([]byte(fileMagic), r.encodeSlot(synced)...), encodeKey(key)...)
}

// decodeHeader parses the start of an object file.
func (r *repository) decodeHeader(header []byte) (key object.Key, decoded slot, err error) {
	if len(header) < slotOffset+slotSize {
		return key, decoded, fmt.Errorf("header has only %d bytes", len(header))
	}
	if !bytes.HasPrefix(header, []byte(fileMagic)) {
		return key, decoded, fmt.Errorf("header starts with %q, expected %q", header[:slotOffset], fileMagic)
	}
	rest := header[slotOffset+slotSize:]
	key = (&object.Decoder{Buffer: rest}).GetKey()
	if !bytes.HasPrefix(rest, encodeKey(key)) {
		return key, decoded, errors.New("key does not match its checksum")
	}
	return key, decodeSlot(header[slotOffset:], r.inventory.stamp.Load()), key.Validate()
}

// readEntries returns the whole entries, with valid checksums, that follow offset
// and precede end: up to limit bytes, but at least one. It returns an error only
// if the first is unreadable.
func (f *objectFile) readEntries(disk Disk, offset, end, limit uint64) ([]byte, error) {
	buffer, err := f.readBytes(disk, offset, min(end-offset, max(limit, object.EntryHeaderSize)))
	if err != nil {
		return nil, err
	}
	if size, err := object.GetEntrySize(buffer); err == nil && size > len(buffer) && uint64(size) <= end-offset {
		if buffer, err = f.readBytes(disk, offset, uint64(size)); err != nil {
			return nil, err
		}
	}
	for rest := buffer; ; {
		_, _, next, err := object.DecodeEntry(rest)
		if err != nil && len(rest) == len(buffer) {
			return nil, err
		}
		if err != nil {
			return buffer[:len(buffer)-len(rest)], nil
		}
		rest = next
	}
}

// readBytes reads up to size bytes of entries. A truncated file gives fewer.
func (f *objectFile) readBytes(disk Disk, offset, size uint64) ([]byte, error) {
	buffer := make([]byte, size)
	var count int
	var err error
	if !f.isClosed() {
		count, err = f.readAt(disk, buffer, f.dataOffset+int64(offset))
	}
	if source := f.source.Load(); source != nil { // possibly since the read
		count, err = source.readAt(disk, buffer[:min(size, source.Size-min(offset, source.Size))], offset)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}

// readData returns the data of a single-entry object that ends at end.
func (f *objectFile) readData(disk Disk, end object.Position) ([]byte, error) {
	encoded, err := f.readEntries(disk, 0, end.Size, end.Size)
	if err != nil {
		return nil, err
	}
	entry, head, _, err := object.DecodeEntry(encoded)
	if err == nil && head != end.Head {
		err = fmt.Errorf("%w: head is %s, expected %s", object.ErrCorrupt, head, end.Head)
	}
	return entry.Data, err
}

// getWriteTime returns when this incarnation last wrote to the object, or the zero Time.
func (f *objectFile) getWriteTime() time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.writeTime
}

func (f *objectFile) isOpenedFromArchive() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.archived != nil
}

func listDataDirectories() []string {
	directories := []string{journalDirectory}
	for index := range directoryCount {
		directories = append(directories, getDirectoryName(index))
	}
	return directories
}
