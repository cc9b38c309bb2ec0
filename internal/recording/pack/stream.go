package pack

import (
	"cmp"
	"context"
	"sort"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// batchMemoryPerCore keeps a batch that one core decodes and encodes in that core's cache.
	batchMemoryPerCore = 1 << 20
	// The memory that an event and a segment take once decoded, besides buffers.
	decodedEventSize, decodedSegmentSize = 112, 512
)

// streamRepacker repacks one stream in batches of segments. So that a few large streams also
// use all cores, a batch is decoded in parallel by segment and then encoded in parallel by process.
type streamRepacker struct {
	*repacker
	*streamState
	stream *Stream
	routes map[event.ProcessKey]*processRoute
	// batch is being collected while writer writes the previous one.
	batch       *segmentBatch
	writer      errgroup.Group
	startOffset uint64 // of batch in the stream
}

// segmentBatch is consecutive segments of a stream, and the reusable memory for decoding them.
type segmentBatch struct {
	segments []batchedSegment
	// memory estimates the decoded size of segments.
	memory   int
	decoders []segment.Decoder // by worker index; the first also holds the headers
}

type batchedSegment struct {
	header *segment.Header
	body   []byte
	events []event.Event // of all ranges
}

// processRoute directs one stream's events of one process to their spans.
type processRoute struct {
	writers []*spanWriter // in event order
	pending []decodedRange
}

type decodedRange struct {
	summary *segment.Range
	events  []event.Event
}

func (s *streamRepacker) repackStream(ctx context.Context) error {
	if s.end.Length >= s.stream.SegmentCount {
		return nil
	} else if err := s.unpackChain(); err != nil {
		return s.stream.WrapError(err)
	}
	s.batch, s.startOffset = s.idleBatches.Get().(*segmentBatch), s.end.Size
	err := s.stream.ReadSegments(ctx, s.end, func(stored quorum.Segment, end quorum.Position) error {
		s.end = end
		return s.addSegment(ctx, stored)
	})
	if err == nil {
		err = s.startBatch(ctx)
	}
	if err = cmp.Or(err, s.writer.Wait()); err != nil {
		return s.stream.WrapError(err)
	}
	s.idleBatches.Put(s.batch)
	return nil
}

func (s *streamRepacker) addSegment(ctx context.Context, stored quorum.Segment) error {
	batch := s.batch
	header, body, err := batch.decoders[0].DecodeEntry(&s.chain, stored.Metadata, stored.Data)
	if err != nil {
		return err
	}
	for _, sample := range header.ClockSamples {
		s.samples, s.sampleLengths = append(s.samples, sample), append(s.sampleLengths, s.end.Length)
	}
	isLost := false
	if header.HasTemplate() {
		if isLost, err = s.stream.LoadTemplate(ctx, header); err != nil {
			return err
		}
	}
	if len(header.Ranges) > 0 && !isLost {
		batch.segments = append(batch.segments, batchedSegment{header: header, body: body})
	}
	batch.memory += len(stored.Data) + header.GetBodySize() + decodedSegmentSize + header.GetEventCount()*decodedEventSize
	if coreCount := s.getCoresPerStream(); batch.memory < coreCount*batchMemoryPerCore || len(batch.segments) < coreCount && batch.memory < decodedMemoryLimit/2 {
		return nil
	}
	return s.startBatch(ctx)
}

func (s *streamRepacker) startBatch(ctx context.Context) error {
	if err := s.writer.Wait(); err != nil {
		return err
	}
	batch, weight := s.batch, int64(min(s.batch.memory, decodedMemoryLimit))
	if err := s.decodedMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	s.readSize.Add(s.end.Size - s.startOffset)
	s.batch, s.startOffset = s.idleBatches.Get().(*segmentBatch), s.end.Size
	s.writer.Go(func() error {
		defer s.decodedMemory.Release(weight)
		defer s.releaseBatch(batch)
		return s.writeBatch(batch)
	})
	return nil
}

func (s *streamRepacker) releaseBatch(batch *segmentBatch) {
	clear(batch.segments)
	batch.segments, batch.memory = batch.segments[:0], 0
	for index := range batch.decoders {
		batch.decoders[index].Reset()
	}
	s.idleBatches.Put(batch)
}

func (s *streamRepacker) writeBatch(batch *segmentBatch) error {
	// The first task decodes all chained segments, in order, and each further task at most one other segment.
	err := s.runInParallel(1+len(batch.segments), func(workerIndex, taskIndex int) (err error) {
		segments, isChained := batch.segments, taskIndex == 0
		if !isChained {
			segments = segments[taskIndex-1 : taskIndex]
		}
		for index := 0; index < len(segments) && err == nil; index++ {
			if current := &segments[index]; current.header.IsChained() == isChained {
				current.events, err = batch.decoders[workerIndex].DecodeBody(current.header, current.body)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	var activeRoutes []*processRoute
	for _, current := range batch.segments {
		for index := range current.header.Ranges {
			summary := &current.header.Ranges[index]
			if route := s.routes[summary.Key]; route != nil {
				if len(route.pending) == 0 {
					activeRoutes = append(activeRoutes, route)
				}
				route.pending = append(route.pending, decodedRange{summary, current.events[:summary.EventCount]})
			}
			current.events = current.events[summary.EventCount:]
		}
	}
	return s.runInParallel(len(activeRoutes), func(_, index int) error { return s.writeRoute(activeRoutes[index]) })
}

func (s *streamRepacker) writeRoute(route *processRoute) error {
	for _, current := range route.pending {
		first := sort.Search(len(route.writers), func(index int) bool { return route.writers[index].NextIndex > current.summary.FirstIndex })
		for _, writer := range route.writers[first:] {
			if writer.FirstIndex >= current.summary.NextIndex {
				break
			}
			if err := writer.appendRange(s.repacker, current); err != nil {
				return err
			}
		}
	}
	clear(route.pending)
	route.pending = route.pending[:0]
	return nil
}
