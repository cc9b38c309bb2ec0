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

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// maxBlobSize bounds a mapped file.
const maxBlobSize = 512 << 20

// blob is content that segments name by hash. It is in one of content, file and spoolPath.
type blob struct {
	hash      event.Hash
	size      int
	content   []byte
	file      *os.File
	spoolPath string
	// firstAttempt is closed once some run has tried to save the blob.
	firstAttempt atomic.Pointer[chan struct{}]
}

func (b *blob) open() (io.ReadCloser, error) {
	switch {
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

// saveBlobs returns once blobs are saved and linked to run, or lost, or ctx is done. When many
// runs start with the same new code, one uploads each blob and the others then only link it.
func (u *uploader) saveBlobs(ctx context.Context, run, streamName string, blobs []*blob) (lost []*blob) {
	attempt := make(chan struct{})
	var now, later []*blob
	for _, b := range blobs {
		if b.firstAttempt.CompareAndSwap(nil, &attempt) || isClosed(*b.firstAttempt.Load()) {
			now = append(now, b)
		} else {
			later = append(later, b)
		}
	}
	lost = u.saveBlobsWithRetry(ctx, run, streamName, now, func() { close(attempt) })
	for _, b := range later {
		<-*b.firstAttempt.Load()
	}
	return append(lost, u.saveBlobsWithRetry(ctx, run, streamName, later, func() {})...)
}

func (u *uploader) saveBlobsWithRetry(ctx context.Context, run, streamName string, blobs []*blob, afterFirstAttempt func()) (lost []*blob) {
	owner := streamName + "/" + rand.Text() // the link expires with that stream
	err := u.trySaveBlobs(ctx, run, owner, blobs)
	afterFirstAttempt()
	for ; err != nil && retry.SleepFor(ctx, retry.MaxDelay) == nil; err = u.trySaveBlobs(ctx, run, owner, blobs) {
		u.logger.Debug("cannot save blobs", "run", run, "error", err)
		if !errors.Is(err, quorum.ErrNoQuorum) && !errors.Is(err, quorum.ErrDenied) {
			blobs = slices.DeleteFunc(blobs, func(b *blob) bool {
				isLost := u.isLost(run, b)
				if isLost {
					lost = append(lost, b)
				}
				return isLost
			})
		}
	}
	return lost
}

func (u *uploader) trySaveBlobs(ctx context.Context, run, owner string, blobs []*blob) error {
	sources := make([]quorum.Blob, len(blobs))
	for index, b := range blobs {
		sources[index] = quorum.Blob{Hash: quorum.Hash(b.hash), Open: b.open}
	}
	return u.stores.SaveBlobs(ctx, run, owner, sources)
}

// isLost reports whether b can never be saved.
func (u *uploader) isLost(run string, b *blob) bool {
	err := b.verify()
	if err != nil {
		u.metrics.lostBlobs.Inc()
		u.logger.Error("a blob is lost; the events that refer to it become gaps", "run", run, "hash", b.hash.String(), "error", err)
	}
	return err != nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
