package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/capture/heldspool"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	segmentsSuffix = ".segments"
	blobSuffix     = ".blob"
	damagedSuffix  = ".damaged"
	diskBlockSize  = 4096
	// highWaterPercent of the quota is the size above which new scripts are refused.
	highWaterPercent = 75
	// blockCopyPercent bounds the blocks that are also in a large file, which leaves room for events and new scripts.
	blockCopyPercent = 70
	// maxConcurrentWriteCount bounds the threads that a stalled disk blocks. The Go runtime ends a process at 10,000.
	maxConcurrentWriteCount = 256
	// maxIOErrorCount is the number of attempts after which an I/O error counts as damage.
	maxIOErrorCount = 30
)

// spool is the directory of immutable files that hold what the stores have not confirmed.
// Runs share a blob's file, which exists while some segments file names it. It is safe
// for concurrent use.
type spool struct {
	directory string
	quota     int64
	logger    *slog.Logger
	metrics   *metrics
	usedSize  atomic.Int64
	lastName  atomic.Int64
	isFailing atomic.Bool
	// onRecoveredFileLost, unless it is nil, is called if the header of an earlier agent's file cannot be read.
	onRecoveredFileLost func()
	// writeSlots is a semaphore, which the first write creates.
	writeSlots       chan struct{}
	createWriteSlots sync.Once

	mutex     sync.Mutex
	blobs     map[event.Hash]*spooledBlob
	heldFiles []*spoolFile
}

// spoolFile is one segments file.
type spoolFile struct {
	run, path string
	// These are the fields of spoolContent.
	origin, ownerPrefix    string
	segmentCount           int
	writeTime              time.Time
	epochs                 quorum.Epochs
	hasUnsavedRegistration bool

	isRecovered bool // an earlier agent has written it, or it was held
	action      spoolAction
	size        int64
	blobs       []*spooledBlob
	isUnloaded  bool                 // blobs is nil, although the file holds its references
	fileBlocks  map[event.Hash]*blob // those that are in blobs too have a spoolPath
}

type spooledBlob struct {
	blob           *blob // has spoolPath
	referenceCount int
	// mutex is held while the file is written.
	mutex     sync.Mutex
	isWritten bool
}

func roundToBlocks(size int64) int64 {
	return (size + diskBlockSize - 1) / diskBlockSize * diskBlockSize
}

// recoverFiles returns the segments files of earlier agents, oldest first, and removes what none needs.
func (s *spool) recoverFiles() ([]*spoolFile, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return nil, err
	}
	s.lastName.Store(time.Now().UnixNano())
	ctx, cancel := context.WithTimeout(context.Background(), maxIOErrorCount*retry.MaxDelay) // for all files, since no script is admitted meanwhile
	defer cancel()
	var files []*spoolFile
	for _, entry := range entries {
		if isSegmentsFile(entry) {
			file := &spoolFile{path: filepath.Join(s.directory, entry.Name()), isRecovered: true}
			if err := retryRead(ctx, func() error { return s.recoverFile(file) }); isResourceShortage(err) {
				return nil, err
			} else if err != nil {
				s.setAside(file, nil, err)
			} else if file.segmentCount == 0 || file.origin == "" {
				// Release 0.4.0 wrote it, before any script of its run was admitted. A registration
				// was either saved or ended in a refusal, which repeats it.
				s.removeFile(file)
			} else {
				file.unloadBlobList()
				files = append(files, file)
			}
		}
	}
	for _, entry := range entries {
		name, isBlob := strings.CutSuffix(entry.Name(), blobSuffix)
		hash, _ := object.ParseHash(name)
		info, err := entry.Info()
		if spooled := s.blobs[event.Hash(hash)]; isBlob && spooled != nil && err == nil {
			spooled.blob.size, spooled.isWritten = int(info.Size()), true
			s.addUsedSize(roundToBlocks(info.Size()))
		} else if isBlob || strings.HasPrefix(name, ".") && name != knownHostFileName { // or a temporary file
			s.removePath(filepath.Join(s.directory, entry.Name()))
		}
	}
	return files, nil
}

func isSegmentsFile(entry fs.DirEntry) bool {
	return strings.HasSuffix(heldspool.TrimSuffix(entry.Name()), segmentsSuffix)
}

// countSpoolFiles returns the number of segments files in directory, apart from those that an operator may delete.
func countSpoolFiles(directory string) (count int) {
	entries, _ := os.ReadDir(directory) // recoverFiles reports the error
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), segmentsSuffix) {
			count++
		}
	}
	return count
}

// readSpoolHeader also returns the size of the file.
func readSpoolHeader(path string) (*spoolContent, int64, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer input.Close()
	content, err := decodeSpoolHeader(input)
	if err != nil {
		return nil, 0, err
	}
	size, err := input.Seek(0, io.SeekEnd)
	return content, size, err
}

func (f *spoolFile) setContent(content *spoolContent, size int64) {
	f.run, f.origin, f.ownerPrefix, f.segmentCount = content.Run, content.Origin, content.OwnerPrefix, content.SegmentCount
	f.writeTime, f.epochs, f.size = time.Unix(0, content.Time), content.Epochs, roundToBlocks(size)
	f.hasUnsavedRegistration, f.fileBlocks = content.HasUnsavedRegistration, map[event.Hash]*blob{}
	for name, location := range content.FileBlocks {
		if hash, err := object.ParseHash(name); err == nil && location != nil {
			block := &blob{hash: event.Hash(hash), size: location.Size, location: location}
			if slices.Contains(content.Blobs, name) {
				block.spoolPath = filepath.Join(filepath.Dir(f.path), name+blobSuffix)
			}
			f.fileBlocks[block.hash] = block
		}
	}
}

func (s *spool) recoverFile(file *spoolFile) error {
	content, size, err := readSpoolHeader(file.path)
	if err != nil {
		return err
	}
	file.setContent(content, size)
	s.addUsedSize(file.size)
	for _, name := range content.Blobs {
		hash, _ := object.ParseHash(name) // decodeSpoolHeader has checked it
		file.blobs = append(file.blobs, s.referenceBlob(event.Hash(hash), 0))
	}
	s.adoptCopies(file)
	return nil
}

// unloadBlobList frees the list of a file that has to wait, in which a start of Python has hundreds of blobs.
func (f *spoolFile) unloadBlobList() {
	if len(f.fileBlocks) == 0 { // or else the header lacks the copies
		f.blobs, f.fileBlocks, f.isUnloaded = nil, nil, true
	}
}

// reloadBlobList reverses unloadBlobList, and returns the file's scripts. The blobs of a file whose header is lost
// stay until the next agent starts.
func (s *spool) reloadBlobList(ctx context.Context, file *spoolFile) []*event.Script {
	var content *spoolContent
	readHeader := func() (err error) {
		content, _, err = readSpoolHeader(file.path)
		return err
	}
	if retryRead(ctx, readHeader) != nil {
		return nil
	} else if !file.isUnloaded {
		return content.Scripts
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range content.Blobs {
		if hash, _ := object.ParseHash(name); s.blobs[event.Hash(hash)] != nil { // decodeSpoolHeader has checked it
			file.blobs = append(file.blobs, s.blobs[event.Hash(hash)])
		}
	}
	file.isUnloaded = false
	return content.Scripts
}

func (s *spool) referenceBlob(hash event.Hash, size int) *spooledBlob {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blobs[hash] == nil {
		s.blobs[hash] = &spooledBlob{blob: &blob{hash: hash, size: size, spoolPath: filepath.Join(s.directory, hash.String()+blobSuffix)}}
	}
	s.blobs[hash].referenceCount++
	return s.blobs[hash]
}

func (s *spool) listBlobs(file *spoolFile) []*blob {
	blobs := slices.Collect(maps.Values(file.fileBlocks))
	for _, spooled := range file.blobs {
		if file.fileBlocks[spooled.blob.hash] == nil {
			blobs = append(blobs, spooled.blob)
		}
	}
	return blobs
}

// writeFile makes content and blobs durable, or returns nil if the disk or the quota is full.
func (s *spool) writeFile(content *spoolContent, blobs []*blob) *spoolFile {
	const blobConcurrency = 8
	file := &spoolFile{run: content.Run, path: filepath.Join(s.directory, fmt.Sprintf("%020d%s", s.lastName.Add(1), segmentsSuffix))}
	var writers errgroup.Group
	writers.SetLimit(blobConcurrency)
	content.FileBlocks = map[string]*blockLocation{}
	for _, source := range blobs {
		if source.location != nil {
			content.FileBlocks[source.hash.String()] = source.location
		}
		if source.isHashOnly || source.isOnlyInFile() {
			continue
		}
		spooled := s.referenceBlob(source.hash, source.size)
		file.blobs, content.Blobs = append(file.blobs, spooled), append(content.Blobs, source.hash.String())
		writers.Go(func() error { return s.writeBlob(spooled, source) })
	}
	parts, size, err := content.encode()
	if err = errors.Join(err, writers.Wait()); err == nil {
		err = s.writeWithinQuota(file.path, size, &parts)
	}
	if wasFailing := s.isFailing.Swap(err != nil); err != nil {
		if s.metrics.spoolErrors.Inc(); !wasFailing {
			s.logger.Error("cannot write to the spool; unsaved events stay in the rings, which may overflow", "error", err)
		}
		s.releaseBlobs(file.blobs)
		return nil
	}
	file.setContent(content, size)
	return file
}

func (s *spool) writeBlob(spooled *spooledBlob, source *blob) error {
	spooled.mutex.Lock()
	defer spooled.mutex.Unlock()
	if spooled.isWritten {
		return nil
	}
	content, err := source.open()
	if err != nil {
		return err
	}
	defer content.Close()
	err = s.writeWithinQuota(spooled.blob.spoolPath, int64(source.size), content)
	spooled.blob.size, spooled.isWritten = source.size, err == nil
	return err
}

func (s *spool) writeWithinQuota(path string, size int64, content io.Reader) (err error) {
	s.createWriteSlots.Do(func() { s.writeSlots = make(chan struct{}, maxConcurrentWriteCount) })
	s.writeSlots <- struct{}{}
	defer func() { <-s.writeSlots }()
	if s.addUsedSize(roundToBlocks(size)) > s.quota {
		err = fmt.Errorf("%d more bytes exceed the spool quota of %d", size, s.quota)
	} else {
		err = atomicfile.WriteFrom(path, content, 0o600)
	}
	if err != nil {
		s.addUsedSize(-roundToBlocks(size))
	}
	return err
}

// readFile returns what is intact of file, or nil.
func (s *spool) readFile(ctx context.Context, file *spoolFile) (content *spoolContent) {
	err := retryRead(ctx, func() error {
		input, err := os.Open(file.path)
		if err != nil {
			return err
		}
		defer input.Close()
		buffered := bufio.NewReader(input)
		if content, err = decodeSpoolHeader(buffered); err != nil {
			return err
		}
		return content.readSegments(buffered)
	})
	if err != nil && ctx.Err() == nil {
		s.setAside(file, content, err)
	}
	return content
}

// retryRead repeats read until ctx ends while it fails for a shortage of resources, and a few times after an I/O error, which may be permanent.
func retryRead(ctx context.Context, read func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := read()
		if isTransient := isResourceShortage(err) || errors.Is(err, unix.EIO) && attemptCount < maxIOErrorCount; !isTransient || retry.SleepFor(ctx, retry.MaxDelay) != nil {
			return err
		}
	}
}

// setAside keeps a file that cannot be read, for an operator to examine and delete. header is nil if it is lost.
func (s *spool) setAside(file *spoolFile, header *spoolContent, cause error) {
	if header == nil && file.isRecovered && s.onRecoveredFileLost != nil {
		s.onRecoveredFileLost()
	}
	s.metrics.spoolErrors.Inc()
	s.logger.Error("a spool file is damaged or lost; its run will show a gap", "path", file.path,
		"error", errors.Join(cause, os.Rename(file.path, file.path+damagedSuffix)))
}

func (s *spool) removeFile(file *spoolFile) {
	s.removePath(file.path)
	s.addUsedSize(-file.size)
	s.releaseBlobs(file.blobs)
}

func (s *spool) releaseBlobs(blobs []*spooledBlob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, spooled := range blobs {
		if spooled.referenceCount--; spooled.referenceCount > 0 {
			continue
		}
		if delete(s.blobs, spooled.blob.hash); spooled.isWritten {
			s.removePath(spooled.blob.spoolPath)
			s.addUsedSize(-roundToBlocks(int64(spooled.blob.size)))
		}
	}
}

func (s *spool) removePath(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		s.logger.Warn("cannot remove a spool file", "error", err)
	}
}

func (s *spool) addUsedSize(size int64) (usedSize int64) {
	s.metrics.spoolBytes.Add(float64(size))
	return s.usedSize.Add(size)
}

func (s *spool) hasRoomForBlocks(size int64) bool {
	return size == 0 || s.usedSize.Load()+size <= s.quota/100*blockCopyPercent
}

// measureMissing returns the size of those of blobs that the spool lacks.
func (s *spool) measureMissing(blobs []*blob) (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range blobs {
		if s.blobs[b.hash] == nil {
			size += int64(b.size)
		}
	}
	return size
}

func (s *spool) checkHighWaterMark() error {
	if used := s.usedSize.Load(); used > s.quota/100*highWaterPercent {
		return fmt.Errorf("the spool holds %d bytes, more than %d%% of its quota of %d", used, highWaterPercent, s.quota)
	}
	return nil
}

// checkFreeSpace fails if the file system is known to have no room for one spool file.
func (s *spool) checkFreeSpace() error {
	var status unix.Statfs_t
	err := unix.Statfs(s.directory, &status)
	switch freeSize := int64(status.Bavail) * status.Frsize; {
	case err == nil && status.Flags&unix.ST_RDONLY != 0:
		return fmt.Errorf("the file system of the spool %s is read-only", s.directory)
	case err == nil && status.Blocks > 0 && freeSize < maxSpoolFileSize:
		return fmt.Errorf("the file system of the spool %s has %d bytes free, expected at least %d", s.directory, freeSize, maxSpoolFileSize)
	}
	return nil
}
