package object

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Size limits and constants of the entry format.
const (
	MaxDataSize     = 8 << 20
	MaxMetadataSize = 1<<16 - 1
	// ChunkSize is the data size of every entry of a blob or derived object but the last.
	ChunkSize = 64 << 10
	// EntryHeaderSize is the number of bytes that GetEntrySize needs.
	EntryHeaderSize = 12
	// EntryOverhead is the encoded size of an empty entry.
	EntryOverhead = EntryHeaderSize + sha256.Size

	formatVersion = 1
	flagFinal     = 1
)

// ErrCorrupt marks bytes that do not match their checksum or hash.
var ErrCorrupt = errors.New("corrupt entry")

// Entry is one link of the hash chain. Stores interpret neither slice of a stream's entries.
type Entry struct {
	Metadata []byte
	Data     []byte
	IsFinal  bool
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 {
	return crc32.Checksum(data, castagnoliTable)
}

// Validate returns an error if the entry exceeds a size limit.
func (e Entry) Validate() error {
	if len(e.Data) > MaxDataSize || len(e.Metadata) > MaxMetadataSize {
		return fmt.Errorf("entry has %d bytes of data and %d of metadata, the limits are %d and %d",
			len(e.Data), len(e.Metadata), MaxDataSize, MaxMetadataSize)
	}
	return nil
}

func (e Entry) getFlags() byte {
	if e.IsFinal {
		return flagFinal
	}
	return 0
}

// ComputeHead returns the head after entry, whose data has the hash dataHash.
func ComputeHead(previous Hash, entry Entry, dataHash Hash) Hash {
	input := make([]byte, 0, 256)
	input = append(input, previous[:]...)
	input = append(input, entry.getFlags())
	input = append(input, dataHash[:]...)
	return sha256.Sum256(append(input, entry.Metadata...))
}

// Advance returns the position after entry.
func (p Position) Advance(entry Entry) Position {
	return p.AdvanceTo(entry, ComputeHead(p.Head, entry, sha256.Sum256(entry.Data)))
}

// AdvanceTo is Advance for an entry whose head is known.
func (p Position) AdvanceTo(entry Entry, head Hash) Position {
	size := uint64(EntryOverhead + len(entry.Metadata) + len(entry.Data))
	return Position{Length: p.Length + 1, Size: p.Size + size, Head: head, IsFinal: entry.IsFinal}
}

// AppendEntry appends the encoding of a valid entry that is followed by head.
func AppendEntry(buffer []byte, entry Entry, head Hash) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entry.Data)))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(entry.Metadata)))
	buffer = append(buffer, entry.getFlags(), formatVersion)
	buffer = append(append(append(buffer, entry.Metadata...), entry.Data...), head[:]...)
	binary.LittleEndian.PutUint32(buffer[start:], Checksum(buffer[start+4:]))
	return buffer
}

// EncodeEntry returns the encoding of a valid entry at from, and the position after it.
func EncodeEntry(from Position, entry Entry) ([]byte, Position) {
	end := from.Advance(entry)
	return AppendEntry(make([]byte, 0, end.Size-from.Size), entry, end.Head), end
}

// GetEntrySize returns the encoded size of the entry that encoded starts with.
func GetEntrySize(encoded []byte) (int, error) {
	if len(encoded) < EntryHeaderSize {
		return 0, fmt.Errorf("%w: header has %d bytes, expected %d", ErrCorrupt, len(encoded), EntryHeaderSize)
	}
	dataSize := binary.LittleEndian.Uint32(encoded[4:])
	if dataSize > MaxDataSize || encoded[10] > flagFinal || encoded[11] != formatVersion {
		return 0, fmt.Errorf("%w: data length %d, flags %d, version %d", ErrCorrupt, dataSize, encoded[10], encoded[11])
	}
	return EntryOverhead + int(dataSize) + int(binary.LittleEndian.Uint16(encoded[8:])), nil
}

// CountEntries returns the number of entries in encoded, judging only by their headers.
func CountEntries(encoded []byte) (count int) {
	for ; ; count++ {
		size, err := GetEntrySize(encoded)
		if err != nil || size > len(encoded) {
			return count
		}
		encoded = encoded[size:]
	}
}

// DecodeEntry checks the checksum of the first entry in encoded. It returns the
// entry, which aliases encoded, its stored head and the remaining bytes.
func DecodeEntry(encoded []byte) (entry Entry, head Hash, rest []byte, err error) {
	size, err := GetEntrySize(encoded)
	if err != nil {
		return Entry{}, Hash{}, nil, err
	}
	if size > len(encoded) {
		return Entry{}, Hash{}, nil, fmt.Errorf("%w: %d of %d bytes are present", ErrCorrupt, len(encoded), size)
	}
	if Checksum(encoded[4:size]) != binary.LittleEndian.Uint32(encoded) {
		return Entry{}, Hash{}, nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	dataStart := EntryHeaderSize + int(binary.LittleEndian.Uint16(encoded[8:]))
	headStart := size - sha256.Size
	entry = Entry{
		Metadata: encoded[EntryHeaderSize:dataStart:dataStart],
		Data:     encoded[dataStart:headStart:headStart],
		IsFinal:  encoded[10] == flagFinal,
	}
	return entry, Hash(encoded[headStart:size]), encoded[size:], nil
}

// VerifyEntries checks that encoded continues the hash chain at from. It calls
// visit, if not nil, with each valid entry and the position after it, and
// returns the position after the last valid entry, also with an error.
func VerifyEntries(from Position, encoded []byte, visit func(Entry, Position) error) (Position, error) {
	for len(encoded) > 0 {
		entry, head, rest, err := DecodeEntry(encoded)
		if err != nil {
			return from, fmt.Errorf("entry %d: %w", from.Length, err)
		}
		next := from.Advance(entry)
		if from.IsFinal || next.Head != head {
			return from, fmt.Errorf("entry %d: %w: it does not continue the hash chain", from.Length, ErrCorrupt)
		}
		if visit != nil {
			if err := visit(entry, next); err != nil {
				return from, err
			}
		}
		from, encoded = next, rest
	}
	return from, nil
}
