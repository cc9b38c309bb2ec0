package recording

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"reprise/internal/capture/segment"
	"reprise/internal/storage/quorum"
)

// The streams of one run that are read at once have maxScanWeight in all. The weight of one is the size of its
// new segments, within these bounds. So 32 are read at once from their start, and 256 from a checkpoint.
const minStreamWeight, maxStreamWeight, maxScanWeight = 256 << 10, 2 << 20, 64 << 20

// runScanner follows the streams of one run. It reads each segment header once, and starts
// from the run's checkpoint, so the cost of a seal is that of the data since the last one.
type runScanner struct {
	client *quorum.Client
	run    *quorum.Run // the snapshot that scans covers
	scans  map[string]*streamScan
	// checkpointSize is the number of stream bytes that the latest checkpoint covers, and encodedCheckpointSize its own size.
	checkpointSize, encodedCheckpointSize uint64
	// loss is the result of findLoss for run, and sealed what that has read.
	loss   runLoss
	sealed sealedLengths
	// isOutline says that the scans may lack all that reduceToOutline removes, so that nothing may be saved from them.
	isOutline bool
	// skipsChildren keeps the scans of an outline from growing with the processes of later segments.
	skipsChildren bool
	// memorySize is the sum of that of the scans, during scanRun.
	memorySize atomic.Uint64
}

// scanRun brings the scans up to a snapshot of the run.
func (s *runScanner) scanRun(ctx context.Context, run *quorum.Run) error {
	if err := processBudget.Load().findSetAsideError(run.Name); err != nil && !s.isOutline {
		return err
	} else if s.scans == nil {
		_ = s.loadCheckpoint(ctx, run)
	}
	s.run = run
	s.memorySize.Store(0)
	for _, scan := range s.scans {
		s.memorySize.Add(scan.memorySize)
	}
	if err := processBudget.Load().checkRun(run.Name, s.memorySize.Load()); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	memory := semaphore.NewWeighted(maxScanWeight)
	for _, stream := range run.Streams {
		if s.scans[stream.Name] == nil {
			s.scans[stream.Name] = newStreamScan(StreamKey{Run: run.Name, Name: stream.Name})
		}
		// A later listing is shorter if an earlier one saw a segment on one store only.
		if scan := s.scans[stream.Name]; scan.Stream.SegmentCount < stream.Length {
			weight := int64(min(max(stream.Size-scan.Stream.ByteCount, minStreamWeight), maxStreamWeight))
			if err := memory.Acquire(ctx, weight); err != nil {
				return cmp.Or(group.Wait(), err)
			}
			group.Go(func() error {
				defer memory.Release(weight)
				return s.scanStream(ctx, scan, stream.GetRange())
			})
		}
	}
	return group.Wait()
}

// dropLongerScans makes scanRun start over with each stream of which it has read more than the snapshot run has.
func (s *runScanner) dropLongerScans(run *quorum.Run) {
	lengths := map[string]uint64{}
	for _, stream := range run.Streams {
		lengths[stream.Name] = stream.Length
	}
	maps.DeleteFunc(s.scans, func(name string, scan *streamScan) bool { return scan.Stream.SegmentCount > lengths[name] })
}

var errHeaderInData = errors.New("the segment header is not in the metadata")

func (s *runScanner) scanStream(ctx context.Context, scan *streamScan, selected quorum.StreamRange) error {
	scan.isOutline = s.skipsChildren
	addSegment := func(stored quorum.Segment, end quorum.Position) error {
		previousSize := scan.memorySize
		if err := scan.addSegment(stored, end); err != nil || scan.memorySize == previousSize {
			return err
		}
		return processBudget.Load().checkRun(scan.Stream.Run, s.memorySize.Add(scan.memorySize-previousSize))
	}
	selected.From = scan.Stream.getEnd()
	err := s.client.ReadStreamMetadata(ctx, selected, func(stored quorum.Segment, end quorum.Position) error {
		if len(stored.Metadata) == 0 {
			return errHeaderInData
		}
		return addSegment(stored, end)
	})
	if errors.Is(err, segment.ErrMissingChain) && selected.From.Length > 0 { // release 0.1.0 has rewritten the checkpoint
		*scan = *newStreamScan(scan.Stream.StreamKey)
		return s.scanStream(ctx, scan, selected)
	}
	if errors.Is(err, errHeaderInData) {
		selected.From = scan.Stream.getEnd()
		return s.client.ReadStream(ctx, selected, addSegment)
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
