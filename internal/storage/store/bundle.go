package store

// A bundle, bundles/ID, is a sequence of archived objects, which is only appended to. Each has this header, little-endian:
//
//	 0  "RPBUNDL", format version 1
//	 8  u32  CRC-32C of the bundle's ID, the header's offset and the rest of the header
//	12  u16  length of what follows
//	14       key, position, time of the last write
//
// The checksum makes a header valid in one place only, so recorded bytes cannot imitate one. A removed object is replaced by a hole.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"reprise/internal/storage/object"
)

const (
	bundleDirectory   = "bundles"
	bundleMagic       = "RPBUNDL\x01"
	bundleFieldOffset = len(bundleMagic) + 4 + 2
	// maxBundleSize is the size from which no more is added to a bundle.
	maxBundleSize = 64 << 20
)

// extent is the place of an object and its header.
type extent struct {
	Bundle    uint64 `json:"bundle"`
	Offset    int64  `json:"offset"`
	ByteCount int64  `json:"byte_count"`
}

func getBundlePath(id uint64) string { return fmt.Sprintf("%s/%016x", bundleDirectory, id) }

// isIOError reports whether a read may succeed later.
func isIOError(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist)
}

func (a *archivedObject) encodeHeader() []byte {
	fields := object.Encoder{Buffer: make([]byte, 2, 256)}
	fields.PutInfo(a.Info)
	fields.PutUint(uint64(a.writeTime.wallTime))
	binary.LittleEndian.PutUint16(fields.Buffer, uint16(len(fields.Buffer)-2))
	place := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a.Bundle), uint64(a.Offset))
	return append(binary.LittleEndian.AppendUint32([]byte(bundleMagic), object.Checksum(append(place, fields.Buffer...))), fields.Buffer...)
}

// readAt is Disk.ReadAt on the object's entries. buffer must not extend past them.
func (a *archivedObject) readAt(disk Disk, buffer []byte, offset uint64) (int, error) {
	return disk.ReadAt(getBundlePath(a.Bundle), buffer, a.Offset+a.ByteCount-int64(a.Size-offset))
}

// verifyEntries checks the whole hash chain of an object, and returns the data of its last entry.
func verifyEntries(entries []byte, end object.Position) (data []byte, err error) {
	reached, err := object.VerifyEntries(object.Position{}, entries, func(entry object.Entry, _ object.Position) error {
		data = entry.Data
		return nil
	})
	if err == nil && reached != end {
		err = fmt.Errorf("%w: it ends after %d of %d bytes", object.ErrCorrupt, reached.Size, end.Size)
	}
	return data, err
}

// verify reads the object and its header.
func (a *archivedObject) verify(disk Disk) error {
	content, header := make([]byte, a.ByteCount), a.encodeHeader()
	if _, err := disk.ReadAt(getBundlePath(a.Bundle), content, a.Offset); err != nil {
		return err
	}
	if !bytes.HasPrefix(content, header) {
		return fmt.Errorf("%w: its header is damaged", object.ErrCorrupt)
	}
	_, err := verifyEntries(content[len(header):], a.Position)
	return err
}

// scanBundle visits each object that has a valid header, with as much of its entries as content has.
func scanBundle(id uint64, content []byte, visit func(archived *archivedObject, entries []byte) error) error {
	for offset := 0; ; {
		distance := bytes.Index(content[offset:], []byte(bundleMagic))
		if offset += distance; distance < 0 || len(content)-offset < bundleFieldOffset {
			return nil
		}
		decoder := object.Decoder{Buffer: content[offset+bundleFieldOffset:]}
		archived := &archivedObject{Info: decoder.GetInfo(), writeTime: timestamp{wallTime: int64(decoder.GetUint())}, extent: extent{Bundle: id, Offset: int64(offset)}}
		if archived.Validate() != nil || archived.Size > maxArchivedSize || !bytes.HasPrefix(content[offset:], archived.encodeHeader()) {
			offset++
			continue
		}
		start := offset + len(archived.encodeHeader())
		archived.ByteCount = int64(start-offset) + int64(archived.Size)
		offset = min(start+int(archived.Size), len(content))
		if err := visit(archived, content[start:offset]); err != nil {
			return err
		}
	}
}
