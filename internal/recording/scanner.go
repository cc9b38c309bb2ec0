package recording

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/segment"
	"reprise/internal/storage/quorum"
)

const (
	// checkpointPrefix starts the name of a derived object: prefix, scanned bytes, "-", SHA-256.
	checkpointPrefix = "scan1/"
	// checkpointInterval is how many bytes of segments a scan covers before it is worth saving.
	checkpointInterval = 4 << 20
	// streamConcurrency bounds the streams of one run that are read at once.
	streamConcurrency = 32
)

// runScanner follows the streams of one run. It reads each segment header once, and starts
// from the run's checkpoint, so the cost of a seal is that of the data since the last one.
type runScanner struct {
	client *quorum.Client
	run    *quorum.Run // the snapshot that scans covers
	scans  map[string]*streamScan
	// checkpointSize is the number of stream bytes that the latest checkpoint covers.
	checkpointSize uint64
	// loss is the result of findLoss for run, and sealed what that has read.
	loss   runLoss
	sealed sealedLengths
}

// scanRun brings the scans up to a snapshot of the run.
func (s *runScanner) scanRun(ctx context.Context, run *quorum.Run) error {
	if s.scans == nil {
		s.scans = s.loadCheckpoint(ctx, run)
		s.checkpointSize = s.getScannedSize()
	}
	s.run = run
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(streamConcurrency)
	for _, stream := range run.Streams {
		if s.scans[stream.Name] == nil {
			s.scans[stream.Name] = newStreamScan(StreamKey{Run: run.Name, Name: stream.Name})
		}
		// A later listing is shorter if an earlier one saw a segment on one store only.
		if scan := s.scans[stream.Name]; scan.Stream.SegmentCount < stream.Length {
			group.Go(func() error { return s.scanStream(ctx, scan, stream.GetRange()) })
		}
	}
	return group.Wait()
}

var errHeaderInData = errors.New("the segment header is not in the metadata")

func (s *runScanner) scanStream(ctx context.Context, scan *streamScan, selected quorum.StreamRange) error {
	selected.From = scan.Stream.getEnd()
	err := s.client.ReadStreamMetadata(ctx, selected, func(stored quorum.Segment, end quorum.Position) error {
		if len(stored.Metadata) == 0 {
			return errHeaderInData
		}
		return scan.addSegment(stored, end)
	})
	if errors.Is(err, segment.ErrMissingChain) && selected.From.Length > 0 { // release 0.1.0 has rewritten the checkpoint
		*scan = *newStreamScan(scan.Stream.StreamKey)
		return s.scanStream(ctx, scan, selected)
	}
	if errors.Is(err, errHeaderInData) {
		selected.From = scan.Stream.getEnd()
		return s.client.ReadStream(ctx, selected, scan.addSegment)
	}
	return err
}

func (s *runScanner) listScans() []*streamScan {
	return slices.SortedFunc(maps.Values(s.scans), func(a, b *streamScan) int { return cmp.Compare(a.Stream.Name, b.Stream.Name) })
}

func (s *runScanner) getScannedSize() (byteCount uint64) {
	for _, scan := range s.scans {
		byteCount += scan.Stream.ByteCount
	}
	return byteCount
}

func listCheckpoints(run *quorum.Run) []quorum.Object {
	return slices.DeleteFunc(slices.Clone(run.Derived), func(derived quorum.Object) bool { return !strings.HasPrefix(derived.Name, checkpointPrefix) })
}

// needsCheckpoint reports whether the run has grown by interval bytes since its latest checkpoint.
func needsCheckpoint(run *quorum.Run, interval uint64) bool {
	var size, checkpointSize uint64
	for _, stream := range run.Streams {
		size += stream.Size
	}
	for _, checkpoint := range listCheckpoints(run) {
		_, _ = fmt.Sscanf(checkpoint.Name, checkpointPrefix+"%d-", &checkpointSize)
	}
	return size >= checkpointSize+interval
}

// loadCheckpoint returns the scans of the latest checkpoint that are prefixes of the run's
// streams. A checkpoint is an optimization, so one that cannot be read counts as empty.
func (s *runScanner) loadCheckpoint(ctx context.Context, run *quorum.Run) map[string]*streamScan {
	usable, checkpoints := map[string]*streamScan{}, listCheckpoints(run)
	if len(checkpoints) == 0 {
		return usable
	}
	latest := checkpoints[len(checkpoints)-1]
	encoded := make([]byte, latest.GetContentSize())
	var saved map[string]*streamScan
	if _, err := s.client.ReadDerived(ctx, run.Name, latest.Name, encoded, 0); err != nil ||
		!strings.HasSuffix(latest.Name, Hash(sha256.Sum256(encoded)).String()) || decodeGob(encoded, &saved) != nil {
		return usable
	}
	for _, stream := range run.Streams {
		if scan := saved[stream.Name]; scan != nil && (scan.Stream.SegmentCount < stream.Length || bytes.Equal(scan.Stream.Head[:], stream.Head[:])) {
			usable[stream.Name] = scan
		}
	}
	return usable
}

// saveCheckpoint replaces the run's checkpoints if the scans have advanced far beyond them.
func (s *runScanner) saveCheckpoint(ctx context.Context, interval uint64) error {
	scannedSize := s.getScannedSize()
	if scannedSize < s.checkpointSize+interval || !s.run.IsVerified {
		return nil
	}
	encoded, err := encodeGob(s.scans)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s%020d-%x", checkpointPrefix, scannedSize, sha256.Sum256(encoded))
	if err := s.client.PutDerived(ctx, s.run.Name, name, quorum.NewBytesContent(encoded)); err != nil {
		return err
	}
	s.checkpointSize = scannedSize
	// A reader may not remove anything; the stores' next checkpoint replaces its own.
	if err := s.client.RemoveObjects(ctx, listCheckpoints(s.run)); !errors.Is(err, quorum.ErrDenied) {
		return err
	}
	return nil
}
