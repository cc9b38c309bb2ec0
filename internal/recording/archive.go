package recording

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// An export file, or archive, is
//
//	archiveHeader
//	the manifest
//	each stream of the manifest, in the stores' encoding (see package object)
//	each blob of the manifest: size (8 bytes), content
//
// with little-endian integers. The ID in the header determines every other byte.
type archiveHeader struct {
	Magic        [8]byte
	Version      uint32
	ManifestSize uint32
	ID           event.Hash
}

const (
	archiveMagic      = "RPRSEXPT"
	archiveVersion    = 1
	archiveBufferSize = 1 << 20
	blobHeaderSize    = 8
)

// emptyFile is an output that may be written at any offset.
type emptyFile struct{ *os.File }

// writeArchive writes the export file of a recording and returns its size. To an emptyFile it writes many streams at once.
func writeArchive(ctx context.Context, output io.Writer, manifest *sealedManifest, from source) (size int64, err error) {
	// A bufio.Writer reports its first error again from every later call.
	writer := bufio.NewWriterSize(output, archiveBufferSize)
	header := archiveHeader{Magic: [8]byte([]byte(archiveMagic)), Version: archiveVersion, ManifestSize: uint32(len(manifest.encoded)), ID: manifest.id}
	_ = binary.Write(writer, binary.LittleEndian, header)
	_, _ = writer.Write(manifest.encoded)
	size = int64(binary.Size(header) + len(manifest.encoded))
	if file, isFile := output.(emptyFile); isFile {
		err = errors.Join(writer.Flush(), writeStreamsAt(ctx, file.File, size, manifest.Streams, from))
	} else {
		for index := 0; index < len(manifest.Streams) && err == nil; index++ {
			err = writeStream(ctx, writer, from, index)
		}
	}
	if err != nil {
		return 0, err
	}
	for _, stream := range manifest.Streams {
		size += int64(stream.ByteCount)
	}
	for _, hash := range manifest.Blobs {
		content, err := from.readBlob(ctx, event.Hash(hash))
		if err != nil {
			return 0, err
		}
		size += blobHeaderSize + int64(len(content))
		_ = binary.Write(writer, binary.LittleEndian, uint64(len(content)))
		if _, err := writer.Write(content); err != nil {
			return 0, err
		}
	}
	return size, writer.Flush()
}

// writeStreamsAt writes the streams from offset on, and leaves the position of file after them.
func writeStreamsAt(ctx context.Context, file *os.File, offset int64, streams []Stream, from source) error {
	offsets := make([]int64, len(streams))
	for index := range streams {
		offsets[index], offset = offset, offset+int64(streams[index].ByteCount)
	}
	err := forEach(ctx, len(streams), func(ctx context.Context, index int) error {
		writer := bufio.NewWriterSize(io.NewOffsetWriter(file, offsets[index]), int(min(streams[index].ByteCount, archiveBufferSize)))
		return errors.Join(writeStream(ctx, writer, from, index), writer.Flush())
	})
	if err == nil {
		_, err = file.Seek(offset, io.SeekStart)
	}
	return err
}

func writeStream(ctx context.Context, writer *bufio.Writer, from source, streamIndex int) error {
	return from.readStream(ctx, streamIndex, func(stored quorum.Segment, end quorum.Position) error {
		_, err := writer.Write(object.AppendEntry(writer.AvailableBuffer(), stored, end.Head))
		return err
	})
}

// archive is an open export file, and the source of its recording. Its content is
// untrusted: no size in it is used before it has been checked against the file's size.
type archive struct {
	name          string
	content       io.ReaderAt
	close         func()
	manifest      *sealedManifest
	streamOffsets []int64
	blobs         map[event.Hash]archivedBlob
}

type archivedBlob struct {
	offset int64
	size   int
}

func hasArchiveMagic(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	magic := make([]byte, len(archiveMagic))
	_, err = io.ReadFull(file, magic)
	return err == nil && string(magic) == archiveMagic
}

func openArchive(path string) (*archive, error) {
	status, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !status.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened, err := parseArchive(path, file, status.Size())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened.close = func() { _ = file.Close() }
	return opened, nil
}

// parseArchive reads the manifest and locates the streams and blobs.
func parseArchive(name string, content io.ReaderAt, size int64) (*archive, error) {
	parsed := &archive{name: name, content: content, blobs: map[event.Hash]archivedBlob{}}
	var header archiveHeader
	err := binary.Read(io.NewSectionReader(content, 0, size), binary.LittleEndian, &header)
	if err != nil || string(header.Magic[:]) != archiveMagic {
		return nil, fmt.Errorf("%s is not an export file: it does not start with a header %q", name, archiveMagic)
	}
	if header.Version != archiveVersion {
		return nil, fmt.Errorf("export file %s has version %d; this program reads version %d", name, header.Version, archiveVersion)
	}
	return parsed, parsed.wrapError(parsed.locateSections(&header, size))
}

func (a *archive) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("export file %s is damaged: %w", a.name, err)
}

func (a *archive) locateSections(header *archiveHeader, fileSize int64) error {
	offset := int64(binary.Size(header))
	// skipSection returns the offset of the next section.
	skipSection := func(kind string, size, sizeLimit uint64) (int64, error) {
		if size > uint64(fileSize-offset) {
			return 0, fmt.Errorf("it ends at byte %d, inside a %s of %d bytes at byte %d", fileSize, kind, size, offset)
		}
		if size > sizeLimit {
			return 0, fmt.Errorf("a %s of %d bytes exceeds the limit of %d", kind, size, sizeLimit)
		}
		offset += int64(size)
		return offset - int64(size), nil
	}
	start, err := skipSection("manifest", uint64(header.ManifestSize), maxManifestSize)
	if err != nil {
		return err
	}
	encoded, err := pack.ReadVerified(a.content, start, int(header.ManifestSize), header.ID)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	if a.manifest, err = parseManifest(encoded); err != nil {
		return err
	}
	for _, stream := range a.manifest.Streams {
		if start, err = skipSection("stream", stream.ByteCount, uint64(fileSize)); err != nil {
			return err
		}
		a.streamOffsets = append(a.streamOffsets, start)
	}
	for _, hash := range a.manifest.Blobs {
		var size uint64
		if start, err = skipSection("blob header", blobHeaderSize, blobHeaderSize); err == nil {
			err = binary.Read(io.NewSectionReader(a.content, start, blobHeaderSize), binary.LittleEndian, &size)
		}
		if err == nil {
			start, err = skipSection("blob", size, maxBlobSize)
		}
		if err != nil {
			return err
		}
		a.blobs[event.Hash(hash)] = archivedBlob{start, int(size)}
	}
	if offset != fileSize {
		return fmt.Errorf("%d bytes follow its end", fileSize-offset)
	}
	return nil
}

func (a *archive) readStream(ctx context.Context, streamIndex int, visit segmentVisitor) error {
	stream := &a.manifest.Streams[streamIndex]
	reader := bufio.NewReaderSize(io.NewSectionReader(a.content, a.streamOffsets[streamIndex], int64(stream.ByteCount)), int(min(stream.ByteCount, archiveBufferSize)))
	var position quorum.Position
	for position.Size < stream.ByteCount && ctx.Err() == nil {
		var stored quorum.Segment
		encoded, err := readEntry(reader, stream.ByteCount-position.Size)
		if err == nil {
			position, err = object.VerifyEntries(position, encoded, func(entry object.Entry, _ object.Position) error {
				stored = entry
				return nil
			})
		}
		if err != nil {
			return a.wrapError(fmt.Errorf("byte %d: %w", uint64(a.streamOffsets[streamIndex])+position.Size, err))
		}
		if err := visit(stored, position); err != nil {
			return err
		}
	}
	if ctx.Err() == nil && position != stream.getEnd() {
		return a.wrapError(fmt.Errorf("stream %q: %w", stream.Name, cache.ErrHashMismatch))
	}
	return ctx.Err()
}

func readEntry(reader *bufio.Reader, remainingSize uint64) ([]byte, error) {
	header, _ := reader.Peek(object.EntryHeaderSize) // GetEntrySize reports a short header
	size, err := object.GetEntrySize(header)
	if err != nil {
		return nil, err
	}
	if uint64(size) > remainingSize {
		return nil, fmt.Errorf("a segment of %d bytes exceeds its stream", size)
	}
	encoded := make([]byte, size)
	_, err = io.ReadFull(reader, encoded)
	return encoded, err
}

func (a *archive) readBlob(_ context.Context, hash event.Hash) ([]byte, error) {
	location := a.blobs[hash]
	content, err := pack.ReadVerified(a.content, location.offset, location.size, hash)
	if err != nil {
		return nil, a.wrapError(fmt.Errorf("blob %s: %w", hash, err))
	}
	return content, nil
}

// verifyContent checks every stream and blob against its hash.
func (a *archive) verifyContent(ctx context.Context) error {
	return verifySource(ctx, a.manifest.Manifest, a)
}
