package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// maxBlobSize bounds a mapped file.
const maxBlobSize = 512 << 20

// blob is content that segments name by hash. It is in one of content, file, spoolPath and location, unless isHashOnly is set.
type blob struct {
	hash       event.Hash
	size       int
	content    []byte
	file       *os.File
	changeTime unix.Timespec // of a mapped file when it was hashed
	spoolPath  string
	isHashOnly bool
	// A block has a location if the shim has sent its file, also beside content or spoolPath.
	// isCopyLost means that spoolPath failed verify, as an unsynced one of 0.3.0 may.
	location   *blockLocation
	isCopyLost atomic.Bool
	// readUnitCount is how far any upload has read the blob, in units of progressUnitSize.
	readUnitCount atomic.Int64
	// firstAttempt is closed once some run has tried to save the blob.
	firstAttempt atomic.Pointer[chan struct{}]
}

func (b *blob) isOnlyInFile() bool {
	return b.location != nil && b.content == nil && (b.spoolPath == "" || b.isCopyLost.Load())
}

func (b *blob) omitContent() *blob { return &blob{hash: b.hash, size: b.size, location: b.location} }

// isSaferThan reports whether b has a copy of content that other would lose with a change of its file.
func (b *blob) isSaferThan(other *blob) bool {
	return !b.isOnlyInFile() && !b.isHashOnly && (other.isOnlyInFile() || other.isHashOnly)
}

func (b *blob) open() (io.ReadCloser, error) {
	switch {
	case b.isOnlyInFile():
		return b.location.open()
	case b.file != nil:
		return io.NopCloser(io.NewSectionReader(b.file, 0, int64(b.size))), nil
	case b.spoolPath != "":
		return os.Open(b.spoolPath)
	default:
		return io.NopCloser(bytes.NewReader(b.content)), nil
	}
}

// verify fails if the blob's file was overwritten in place, damaged or lost.
func (b *blob) verify() error {
	content, err := b.open()
	if err != nil {
		return err
	}
	defer content.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, content); err != nil {
		return err
	}
	if actual := event.Hash(digest.Sum(nil)); actual != b.hash {
		return fmt.Errorf("the content has hash %s", actual)
	}
	return nil
}

// readVerified returns the content, or errChangedFile if that has another hash.
func (b *blob) readVerified() ([]byte, error) {
	reader, err := b.open()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	if err == nil && sha256.Sum256(content) != b.hash {
		err = errChangedFile
	}
	return content, err
}

// saveBlobs returns once blobs are saved and linked to run, or lost, or ctx is done. When many
// runs start with the same new code, one uploads each blob and the others then only link it.
func (u *uploader) saveBlobs(ctx context.Context, run, streamName string, blobs []*blob) (lost []*blob) {
	attempt := make(chan struct{})
	var now, later, unreadable []*blob
	for _, b := range blobs {
		switch {
		case b.isHashOnly:
			unreadable = append(unreadable, b)
		case b.firstAttempt.CompareAndSwap(nil, &attempt) || isClosed(*b.firstAttempt.Load()):
			now = append(now, b)
		default:
			later = append(later, b)
		}
	}
	owner := streamName + "/" + rand.Text() // the links expire with that stream
	unreadable = append(unreadable, u.saveBlobsWithRetry(ctx, run, owner, now, func() { close(attempt) })...)
	for _, b := range later {
		<-*b.firstAttempt.Load()
	}
	return u.linkStoredBlobs(ctx, run, owner, append(unreadable, u.saveBlobsWithRetry(ctx, run, owner, later, func() {})...))
}

// linkStoredBlobs links those of blobs that the stores have, and returns the others.
func (u *uploader) linkStoredBlobs(ctx context.Context, run, owner string, blobs []*blob) (lost []*blob) {
	hashes := make([]quorum.Hash, len(blobs))
	for index, b := range blobs {
		hashes[index] = quorum.Hash(b.hash)
	}
	absent, err := u.stores.LinkStoredBlobs(ctx, run, owner, hashes)
	for ; err != nil && retry.SleepFor(ctx, retry.MaxDelay) == nil; absent, err = u.stores.LinkStoredBlobs(ctx, run, owner, hashes) {
		u.logger.Debug("cannot link blobs", "run", run, "error", err)
	}
	for _, b := range blobs {
		if slices.Contains(absent, quorum.Hash(b.hash)) {
			lost = append(lost, b)
			u.metrics.lostBlobs.Inc()
			u.logger.Error("a blob is lost; the events that refer to it become gaps", "run", run, "hash", b.hash.String())
		}
	}
	return lost
}

func (u *uploader) saveBlobsWithRetry(ctx context.Context, run, owner string, blobs []*blob, afterFirstAttempt func()) (unreadable []*blob) {
	err := u.trySaveBlobs(ctx, run, owner, blobs)
	afterFirstAttempt()
	for ; err != nil && retry.SleepFor(ctx, retry.MaxDelay) == nil; err = u.trySaveBlobs(ctx, run, owner, blobs) {
		u.logger.Debug("cannot save blobs", "run", run, "error", err)
		if !errors.Is(err, quorum.ErrNoQuorum) && !errors.Is(err, quorum.ErrDenied) {
			blobs = slices.DeleteFunc(blobs, func(b *blob) bool {
				err := retryRead(ctx, b.verify)
				if err != nil && b.location != nil && !b.isOnlyInFile() {
					b.isCopyLost.Store(true)
					err = retryRead(ctx, b.verify)
				}
				if err != nil {
					unreadable = append(unreadable, b)
					u.logger.Warn("cannot read a blob", "run", run, "hash", b.hash.String(), "error", err)
				}
				return err != nil
			})
		}
	}
	return unreadable
}

func (u *uploader) trySaveBlobs(ctx context.Context, run, owner string, blobs []*blob) error {
	sources := make([]quorum.Blob, len(blobs))
	for index, b := range blobs {
		sources[index] = quorum.Blob{Hash: quorum.Hash(b.hash), Open: func() (io.ReadCloser, error) { return u.openForUpload(b) }}
	}
	return u.stores.SaveBlobs(ctx, run, owner, sources)
}

// openForUpload paces the uploads of blocks while a script is reading or sending a large file. Its events need the
// processors first, since they fill a ring within a second, whereas the blocks can wait in the spool or in their file.
func (u *uploader) openForUpload(b *blob) (io.ReadCloser, error) {
	const interval = 10 * time.Millisecond
	if b.size == fileBlockSize {
		u.pacingMutex.Lock()
		if u.hasAnyTransfer.Load() {
			time.Sleep(interval)
		}
		u.pacingMutex.Unlock()
	}
	content, err := b.open()
	if err != nil {
		return nil, err
	}
	return &progressReader{ReadCloser: content, blob: b, progressCount: &u.progressCount}, nil
}

const progressUnitSize = 64 << 10

// progressReader makes an upload count as progress of a flush. On a busy host or a slow link, that of one program takes
// longer than a command waits for an agent without progress. A retry counts only beyond the earlier attempts.
type progressReader struct {
	io.ReadCloser
	blob          *blob
	progressCount *atomic.Int64
	offset        int64
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	r.offset += int64(size)
	previous, current := r.blob.readUnitCount.Load(), (r.offset+progressUnitSize-1)/progressUnitSize
	if current > previous && r.blob.readUnitCount.CompareAndSwap(previous, current) {
		r.progressCount.Add(1)
	}
	return size, err
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
