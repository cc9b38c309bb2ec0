package recording

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// WrapError names the stream in an error of reading it, and the remedy if its agent wrote what cannot be decoded.
func (k StreamKey) WrapError(err error) error {
	if agent := storerpc.GetOwner(k.Name); agent != "" && errors.Is(err, segment.ErrMalformed) {
		err = fmt.Errorf("%w; 'reprise seal --exclude-agent %s' writes a recording of the rest", err, agent)
	}
	return fmt.Errorf("stream %q of run %q: %w", k.Name, k.Run, err)
}

func (s *Stream) getEnd() quorum.Position {
	return quorum.Position{Length: s.SegmentCount, Size: s.ByteCount, Head: quorum.Hash(s.Head)}
}

func (s *Stream) getRange(from quorum.Position) quorum.StreamRange {
	return quorum.StreamRange{Run: s.Run, Name: s.Name, From: from, Length: s.SegmentCount, Head: quorum.Hash(s.Head)}
}

// quorumSource reads from whichever store answers, and blobs through the cache.
type quorumSource struct {
	catalog  *Catalog
	manifest *Manifest
}

func (s quorumSource) ReadStream(ctx context.Context, streamIndex int, visit archive.SegmentVisitor) error {
	err := s.catalog.client.ReadStream(ctx, s.manifest.Streams[streamIndex].getRange(quorum.Position{}), visit)
	if errors.Is(err, quorum.ErrNotFound) {
		return fmt.Errorf("%w; if a repetition of the run has just expired, repeat the command", err)
	}
	return err
}

func (s quorumSource) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return s.catalog.fetchRunBlob(ctx, s.manifest.Runs[0], hash)
}

// fetchBlob returns a blob of the stores.
func (c *Catalog) fetchBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return c.fetchRunBlob(ctx, "", hash)
}

// fetchRunBlob returns a blob from the cache, or else from the stores, of which it asks those of run first. Concurrent requests for it share a transfer.
func (c *Catalog) fetchRunBlob(ctx context.Context, run string, hash event.Hash) ([]byte, error) {
	results := c.blobFetches.DoChan(string(hash[:]), func() (any, error) {
		// The transfer outlives a canceled caller, since others may be waiting for it.
		return c.cache.ReadBlob(hash, func() ([]byte, error) { return downloadBlob(context.WithoutCancel(ctx), c.client, run, hash) })
	})
	select {
	case result := <-results:
		content, _ := result.Val.([]byte)
		return content, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func downloadBlob(ctx context.Context, client *quorum.Client, run string, hash event.Hash) ([]byte, error) {
	var content boundedBuffer
	err := client.ReadRunBlob(ctx, run, quorum.Hash(hash), &content)
	return content.buffer.Bytes(), err
}

type boundedBuffer struct{ buffer bytes.Buffer }

func (b *boundedBuffer) Write(chunk []byte) (int, error) {
	if b.buffer.Len()+len(chunk) > archive.MaxBlobSize {
		return 0, fmt.Errorf("blob exceeds the limit of %d bytes", archive.MaxBlobSize)
	}
	return b.buffer.Write(chunk)
}

const lagRetryInterval = 100 * time.Millisecond

// storeSource reads from one store and bypasses the cache. Data is saved once two stores
// have it, so the third may lag: while it is up, reads are retried until lagTimeout.
type storeSource struct {
	client     *quorum.Client
	storeName  string
	manifest   *Manifest
	lagTimeout time.Duration
	catalog    *Catalog
}

func (c *Catalog) newStoreSource(manifest *Manifest, storeName string) (*storeSource, error) {
	client, err := c.client.WithStore(storeName)
	return &storeSource{client: client, storeName: storeName, manifest: manifest, lagTimeout: c.timeouts.lag, catalog: c}, err
}

func (s *storeSource) ReadStream(ctx context.Context, streamIndex int, visit archive.SegmentVisitor) error {
	var position quorum.Position
	var visitErr error
	err := s.retryRead(ctx, func() error {
		err := s.client.ReadStream(ctx, s.manifest.Streams[streamIndex].getRange(position), func(stored quorum.Segment, end quorum.Position) error {
			position, visitErr = end, visit(stored, end)
			return visitErr
		})
		if visitErr != nil {
			return nil
		}
		return err
	})
	return cmp.Or(visitErr, err)
}

func (s *storeSource) ReadBlob(ctx context.Context, hash event.Hash) (content []byte, err error) {
	err = s.retryRead(ctx, func() error {
		content, err = downloadBlob(ctx, s.client, s.manifest.Runs[0], hash)
		return err
	})
	return content, err
}

func (s *storeSource) retryRead(ctx context.Context, read func() error) error {
	err := read()
	waiting, cancel := stall.WithTimeout(ctx, s.lagTimeout)
	defer cancel()
	for ; err != nil && waiting.Err() == nil; err = read() {
		if _, statusErr := s.client.GetStatus(ctx, s.storeName); statusErr != nil {
			return statusErr
		}
		if s.catalog.hasRemovedStream(ctx, s.manifest) {
			return err
		}
		if err := retry.SleepFor(ctx, lagRetryInterval); err != nil {
			return err
		}
	}
	return err
}

// LoadTemplate prepares the header of a segment of m for DecodeBody. If isLost is set, its events are in gaps of m.
func (m *Manifest) LoadTemplate(
	ctx context.Context, header *segment.Header, readBlob func(context.Context, event.Hash) ([]byte, error),
) (isLost bool, _ error) {
	if header.HasTemplate() && !m.hasBlob(header.Template) {
		return true, nil
	}
	return false, header.LoadTemplate(func(hash event.Hash) ([]byte, error) { return readBlob(ctx, hash) })
}

// describePack returns what the pack of the manifest is built from.
func (m *Manifest) describePack(from archive.Source) *pack.Input {
	input := &pack.Input{Processes: make([]pack.Process, len(m.Processes))}
	for index, stream := range m.Streams {
		input.Streams = append(input.Streams, pack.Stream{
			Name: stream.Name, BootID: stream.BootID, SegmentCount: stream.SegmentCount, WrapError: stream.WrapError,
			ByteCount: stream.ByteCount, Source: stream.getRange(quorum.Position{}),
			LoadTemplate: func(ctx context.Context, header *segment.Header) (bool, error) {
				return m.LoadTemplate(ctx, header, from.ReadBlob)
			},
			ReadSegments: func(ctx context.Context, start quorum.Position, visit func(quorum.Segment, quorum.Position) error) error {
				if stores, isInStores := from.(quorumSource); isInStores {
					return stores.catalog.client.ReadStream(ctx, stream.getRange(start), visit)
				}
				return from.ReadStream(ctx, index, visit) // only a Follower continues a stream
			},
		})
	}
	_ = forEachProcess(len(m.Processes), func(index int) error {
		process := &m.Processes[index]
		key := event.ProcessKey{Script: m.Scripts[process.Script].ID, Number: process.Number}
		input.Processes[index] = pack.Process{Name: process.Name, Key: key, Spans: process.Spans}
		return nil
	})
	return input
}
