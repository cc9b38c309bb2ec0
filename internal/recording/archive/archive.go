// Package archive writes and reads export files. It knows where the parts of a recording are and
// which hashes they have, and leaves the meaning of the manifest to package recording.
package archive

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// An export file is
//
//	fileHeader
//	the manifest
//	each stream of the manifest, in the stores' encoding (see package object)
//	each blob of the manifest: size (8 bytes), content
//
// with little-endian integers. The ID in the header determines every other byte. In a file with several
// recordings each has this form, and all but the last have continuedVersion, so that no truncation goes unnoticed.
// A blob is only in the first recording that lists it.
type fileHeader struct {
	Magic        [8]byte
	Version      uint32
	ManifestSize uint32
	ID           event.Hash
}

const (
	fileMagic        = "RPRSEXPT"
	fileVersion      = 1
	continuedVersion = 2
	// MaxAttachedCount bounds the recordings that follow the first.
	MaxAttachedCount = 256
	bufferSize       = 1 << 20
	blobHeaderSize   = 8
	// streamConcurrency bounds the streams that are read at once.
	streamConcurrency = 32
	// blobConcurrency bounds the blobs that are read at once, each of which is held in memory.
	blobConcurrency = 16
)

// Limits of the parts that are held in memory.
const (
	// MaxManifestSize allows for about 4 million processes. The stores hold a manifest as a blob.
	MaxManifestSize = MaxBlobSize
	MaxBlobSize     = 1 << 30
)

// Contents lists the parts of a recording.
type Contents struct {
	// Manifest is encoded. Its SHA-256 is the recording's ID.
	Manifest []byte
	Streams  []Stream
	Blobs    []event.Hash
	// IsContinued says that another recording follows in the file.
	IsContinued bool
}

// Stream is the name of a stream and the position after its last segment.
type Stream struct {
	Name string
	End  quorum.Position
}

// SegmentVisitor receives each segment of a stream in order, and the position after it.
type SegmentVisitor func(quorum.Segment, quorum.Position) error

// Source supplies the streams and blobs of one Contents. Only a nil error proves that
// what was read has the listed hash.
type Source interface {
	ReadStream(ctx context.Context, streamIndex int, visit SegmentVisitor) error
	ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error)
}

// EmptyFile is an output that may be written at any offset.
type EmptyFile struct{ *os.File }

// Write writes the export file of a recording and returns its size. To an EmptyFile it writes many streams at once.
func Write(ctx context.Context, output io.Writer, contents *Contents, from Source) (size int64, err error) {
	if len(contents.Manifest) > MaxManifestSize {
		return 0, fmt.Errorf("manifest of %d bytes exceeds the limit of %d", len(contents.Manifest), MaxManifestSize)
	}
	// A bufio.Writer reports its first error again from every later call.
	writer := bufio.NewWriterSize(output, bufferSize)
	header := fileHeader{Magic: [8]byte([]byte(fileMagic)), Version: fileVersion, ManifestSize: uint32(len(contents.Manifest)), ID: sha256.Sum256(contents.Manifest)}
	if contents.IsContinued {
		header.Version = continuedVersion
	}
	_ = binary.Write(writer, binary.LittleEndian, header)
	_, _ = writer.Write(contents.Manifest)
	size = int64(binary.Size(header) + len(contents.Manifest))
	if file, isFile := output.(EmptyFile); isFile {
		err = errors.Join(writer.Flush(), writeStreamsAt(ctx, file.File, size, contents.Streams, from))
	} else {
		for index := 0; index < len(contents.Streams) && err == nil; index++ {
			err = writeStream(ctx, writer, from, index)
		}
	}
	if err != nil {
		return 0, err
	}
	for _, stream := range contents.Streams {
		size += int64(stream.End.Size)
	}
	for hashes := range slices.Chunk(contents.Blobs, blobConcurrency) {
		blobs := make([][]byte, len(hashes))
		err := parallel.RunWithLimit(ctx, len(hashes), len(hashes), func(ctx context.Context, index int) (err error) {
			blobs[index], err = from.ReadBlob(ctx, hashes[index])
			return err
		})
		for index := 0; index < len(blobs) && err == nil; index++ {
			size += blobHeaderSize + int64(len(blobs[index]))
			_ = binary.Write(writer, binary.LittleEndian, uint64(len(blobs[index])))
			_, err = writer.Write(blobs[index])
		}
		if err != nil {
			return 0, err
		}
	}
	return size, writer.Flush()
}

// writeStreamsAt writes the streams from offset on, and leaves the position of file after them.
func writeStreamsAt(ctx context.Context, file *os.File, offset int64, streams []Stream, from Source) error {
	offsets := make([]int64, len(streams))
	for index := range streams {
		offsets[index], offset = offset, offset+int64(streams[index].End.Size)
	}
	err := parallel.RunWithLimit(ctx, len(streams), streamConcurrency, func(ctx context.Context, index int) error {
		writer := bufio.NewWriterSize(io.NewOffsetWriter(file, offsets[index]), int(min(streams[index].End.Size, bufferSize)))
		return errors.Join(writeStream(ctx, writer, from, index), writer.Flush())
	})
	if err == nil {
		_, err = file.Seek(offset, io.SeekStart)
	}
	return err
}

func writeStream(ctx context.Context, writer *bufio.Writer, from Source, streamIndex int) error {
	return from.ReadStream(ctx, streamIndex, func(stored quorum.Segment, end quorum.Position) error {
		_, err := writer.Write(object.AppendEntry(writer.AvailableBuffer(), stored, end.Head))
		return err
	})
}

// File is an open export file, and the Source of its recording. Its content is
// untrusted: no size in it is used before it has been checked against the file's size.
type File struct {
	Name     string
	Contents *Contents
	// Attached are the recordings that follow the first. They need no Close.
	Attached []*File

	content       io.ReaderAt
	endOffset     int64
	newBlobs      []event.Hash // those that no earlier recording of the file lists
	streamOffsets []int64
	blobs         map[event.Hash]archivedBlob
}

// ManifestParser returns the Contents that an untrusted manifest defines.
type ManifestParser func(manifest []byte) (*Contents, error)

type archivedBlob struct {
	offset int64
	size   int
}

// HasMagic reports whether the file at path starts like an export file.
func HasMagic(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	magic := make([]byte, len(fileMagic))
	_, err = io.ReadFull(file, magic)
	return err == nil && string(magic) == fileMagic
}

// Open is Parse of the file at path. The caller closes the result.
func Open(path string, parseManifest ManifestParser) (*File, error) {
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
	opened, err := Parse(path, file, status.Size(), parseManifest)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

// Close closes the file that Open opened.
func (a *File) Close() {
	if file, isFile := a.content.(*os.File); isFile {
		_ = file.Close() // it was only read
	}
}

// Parse reads the manifests, in the order of the file, and locates the streams and blobs.
func Parse(name string, content io.ReaderAt, size int64, parseManifest ManifestParser) (*File, error) {
	first, err := (&File{Name: name, content: content, blobs: map[event.Hash]archivedBlob{}}).parseNext(size,
		parseManifest)
	last := first
	for err == nil && last.Contents.IsContinued {
		if len(first.Attached) == MaxAttachedCount {
			return nil, first.wrapError(fmt.Errorf("more than %d recordings follow the first", MaxAttachedCount))
		}
		last, err = last.parseNext(size, parseManifest)
		first.Attached = append(first.Attached, last)
	}
	if err == nil && last.endOffset != size {
		err = first.wrapError(fmt.Errorf("%d bytes follow its end", size-last.endOffset))
	}
	return first, err
}

// parseNext parses the recording that follows a.
func (a *File) parseNext(fileSize int64, parseManifest ManifestParser) (*File, error) {
	name, content, offset := a.Name, a.content, a.endOffset
	parsed := &File{Name: name, content: content, blobs: a.blobs}
	var header fileHeader
	err := binary.Read(io.NewSectionReader(content, offset, fileSize-offset), binary.LittleEndian, &header)
	switch hasMagic := err == nil && string(header.Magic[:]) == fileMagic; {
	case !hasMagic && offset > 0:
		return nil, parsed.wrapError(fmt.Errorf("expected another recording at byte %d", offset))
	case !hasMagic:
		return nil, fmt.Errorf("%s is not an export file: it does not start with a header %q", name, fileMagic)
	case header.Version != fileVersion && header.Version != continuedVersion:
		return nil, fmt.Errorf("export file %s has version %d; this program reads up to version %d", name, header.Version,
			continuedVersion)
	}
	return parsed, parsed.wrapError(parsed.locateSections(&header, offset+int64(binary.Size(header)), fileSize,
		parseManifest))
}

// Verify applies the function of that name to each recording of the file.
func (a *File) Verify(ctx context.Context) error {
	err := Verify(ctx, &Contents{Streams: a.Contents.Streams, Blobs: a.newBlobs}, a)
	for index := 0; index < len(a.Attached) && err == nil; index++ {
		err = a.Attached[index].Verify(ctx)
	}
	return err
}

func (a *File) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("export file %s is damaged: %w", a.Name, err)
}

func (a *File) locateSections(header *fileHeader, offset, fileSize int64, parseManifest ManifestParser) error {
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
	start, err := skipSection("manifest", uint64(header.ManifestSize), MaxManifestSize)
	if err != nil {
		return err
	}
	digest := sha256.New() // a damaged size must not cause an allocation
	if _, err := io.Copy(digest, io.NewSectionReader(a.content, start, int64(header.ManifestSize))); err != nil || event.Hash(digest.Sum(nil)) != header.ID {
		return fmt.Errorf("manifest: %w", cmp.Or(err, cache.ErrHashMismatch))
	}
	encoded, err := pack.ReadVerified(a.content, start, int(header.ManifestSize), header.ID)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	if a.Contents, err = parseManifest(encoded); err != nil {
		return err
	}
	for _, stream := range a.Contents.Streams {
		if start, err = skipSection("stream", stream.End.Size, uint64(fileSize)); err != nil {
			return err
		}
		a.streamOffsets = append(a.streamOffsets, start)
	}
	for _, hash := range a.Contents.Blobs {
		if _, isLocated := a.blobs[hash]; isLocated {
			continue
		}
		a.newBlobs = append(a.newBlobs, hash)
		var size uint64
		if start, err = skipSection("blob header", blobHeaderSize, blobHeaderSize); err == nil {
			err = binary.Read(io.NewSectionReader(a.content, start, blobHeaderSize), binary.LittleEndian, &size)
		}
		if err == nil {
			start, err = skipSection("blob", size, MaxBlobSize)
		}
		if err != nil {
			return err
		}
		a.blobs[hash] = archivedBlob{start, int(size)}
	}
	a.endOffset, a.Contents.IsContinued = offset, header.Version == continuedVersion
	return nil
}

// ReadStream implements Source.
func (a *File) ReadStream(ctx context.Context, streamIndex int, visit SegmentVisitor) error {
	stream := &a.Contents.Streams[streamIndex]
	reader := bufio.NewReaderSize(io.NewSectionReader(a.content, a.streamOffsets[streamIndex], int64(stream.End.Size)), int(min(stream.End.Size, bufferSize)))
	var position quorum.Position
	for position.Size < stream.End.Size && ctx.Err() == nil {
		var stored quorum.Segment
		encoded, err := readEntry(reader, stream.End.Size-position.Size)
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
	if ctx.Err() == nil && position != stream.End {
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

// ReadBlob implements Source.
func (a *File) ReadBlob(_ context.Context, hash event.Hash) ([]byte, error) {
	location := a.blobs[hash]
	content, err := pack.ReadVerified(a.content, location.offset, location.size, hash)
	if err != nil {
		return nil, a.wrapError(fmt.Errorf("blob %s: %w", hash, err))
	}
	return content, nil
}

// NewStreamFile returns a File of which only the streams can be read. They are in content, from its start, one after another.
func NewStreamFile(name string, content io.ReaderAt, contents *Contents) *File {
	file, offset := &File{Name: name, Contents: contents, content: content}, int64(0)
	for _, stream := range contents.Streams {
		file.streamOffsets, offset = append(file.streamOffsets, offset), offset+int64(stream.End.Size)
	}
	return file
}

// Verify reads every stream and blob of contents, which checks its hash.
func Verify(ctx context.Context, contents *Contents, from Source) error {
	err := parallel.RunWithLimit(ctx, len(contents.Streams), streamConcurrency, func(ctx context.Context, index int) error {
		return from.ReadStream(ctx, index, func(quorum.Segment, quorum.Position) error { return nil })
	})
	if err != nil {
		return err
	}
	return parallel.RunWithLimit(ctx, len(contents.Blobs), blobConcurrency, func(ctx context.Context, index int) error {
		_, err := from.ReadBlob(ctx, contents.Blobs[index])
		return err
	})
}
