package recording

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"reprise/internal/event"
	"reprise/internal/quorum"
	"reprise/internal/segment"
)

const (
	// decodedMemoryLimit bounds the decoded segments of all streams that are being repacked.
	decodedMemoryLimit = 256 << 20
	// bufferedMemoryLimit bounds the incomplete blocks. Beyond it, blocks end early.
	bufferedMemoryLimit = 512 << 20
	// The memory that an event and a segment take once decoded, besides buffers.
	decodedEventSize, decodedSegmentSize = 112, 512
)

// repacker writes a local pack. It reads each stream once, in order. Streams are read in
// parallel, and so that one large stream also uses all cores, each batch of its segments is
// decoded in parallel by segment and then encoded in parallel by process.
type repacker struct {
	manifest *Manifest
	file     *os.File
	fileSize atomic.Int64
	// spans has a writer for each Span of the manifest, by process index.
	spans [][]*spanWriter
	// cores limits the goroutines that decode or encode.
	cores         chan struct{}
	decodedMemory *semaphore.Weighted
	batchMemory   int
	bufferedSize  atomic.Int64

	mutex        sync.Mutex
	clockSamples map[string][]event.ClockSample
}

// repack writes the pack of manifest to file, and returns the size of its blocks.
func repack(ctx context.Context, manifest *Manifest, from source, file *os.File, coreCount int) (int64, error) {
	packer := &repacker{manifest: manifest, file: file, spans: make([][]*spanWriter, len(manifest.Processes)),
		cores: make(chan struct{}, coreCount), decodedMemory: semaphore.NewWeighted(decodedMemoryLimit),
		batchMemory: decodedMemoryLimit / max(8, min(coreCount, len(manifest.Streams))), clockSamples: map[string][]event.ClockSample{}}
	routes := make([]map[event.ProcessKey]*processRoute, len(manifest.Streams))
	for index, process := range manifest.Processes {
		key := event.ProcessKey{Script: manifest.Scripts[process.Script].ID, Number: process.Number}
		for _, span := range process.Spans {
			writer := &spanWriter{Span: span, key: key, cursor: span.FirstIndex}
			packer.spans[index] = append(packer.spans[index], writer)
			if routes[span.Stream] == nil {
				routes[span.Stream] = map[event.ProcessKey]*processRoute{}
			}
			route := cmp.Or(routes[span.Stream][key], &processRoute{})
			route.writers, routes[span.Stream][key] = append(route.writers, writer), route
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(coreCount)
	for index := range manifest.Streams {
		group.Go(func() error { return packer.repackStream(groupContext, from, index, routes[index]) })
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return packer.fileSize.Load(), packer.writeIndex()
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

// repackStream collects each batch of a stream while the previous one is being written.
func (p *repacker) repackStream(ctx context.Context, from source, streamIndex int, routes map[event.ProcessKey]*processRoute) error {
	stream := &p.manifest.Streams[streamIndex]
	var batch []quorum.Segment
	var memory int
	var writer errgroup.Group
	startBatch := func() error {
		if err := writer.Wait(); err != nil {
			return err
		}
		segments, weight := batch, int64(min(memory, decodedMemoryLimit))
		batch, memory = nil, 0
		if err := p.decodedMemory.Acquire(ctx, weight); err != nil {
			return err
		}
		writer.Go(func() error {
			defer p.decodedMemory.Release(weight)
			return p.writeBatch(segments, routes)
		})
		return nil
	}
	err := from.readStream(ctx, streamIndex, func(stored quorum.Segment, _ quorum.Position) error {
		header, err := decodeHeader(stored)
		if err != nil {
			return err
		}
		p.addClockSamples(stream.BootID, header.ClockSamples)
		if len(header.Ranges) == 0 {
			return nil
		}
		batch, memory = append(batch, stored), memory+len(stored.Data)+header.GetBodySize()+decodedSegmentSize
		for index := range header.Ranges {
			memory += header.Ranges[index].EventCount * decodedEventSize
		}
		if memory < p.batchMemory {
			return nil
		}
		return startBatch()
	})
	if err == nil {
		err = startBatch()
	}
	if err = cmp.Or(err, writer.Wait()); err != nil {
		return fmt.Errorf("stream %q of run %q: %w", stream.Name, stream.Run, err)
	}
	return nil
}

func (p *repacker) writeBatch(batch []quorum.Segment, routes map[event.ProcessKey]*processRoute) error {
	decoded := make([]*segment.Segment, len(batch))
	err := p.runInParallel(len(batch), func(index int) (err error) {
		decoded[index], err = segment.Decode(joinSegment(batch[index]))
		return err
	})
	if err != nil {
		return err
	}
	var activeRoutes []*processRoute
	for _, current := range decoded {
		for index := range current.Ranges {
			if route := routes[current.Ranges[index].Key]; route != nil {
				if len(route.pending) == 0 {
					activeRoutes = append(activeRoutes, route)
				}
				route.pending = append(route.pending, decodedRange{&current.Ranges[index], current.Events[index]})
			}
		}
	}
	return p.runInParallel(len(activeRoutes), func(index int) error { return p.writeRoute(activeRoutes[index]) })
}

// runInParallel runs task for the indexes [0, count) on as many cores as are idle.
func (p *repacker) runInParallel(count int, task func(index int) error) error {
	var nextIndex atomic.Int64
	runTasks := func() error {
		defer func() { <-p.cores }()
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			if err := task(int(index)); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	p.cores <- struct{}{}
	for range min(count-1, cap(p.cores)-len(p.cores)) {
		select {
		case p.cores <- struct{}{}:
			group.Go(runTasks)
		default:
		}
	}
	return cmp.Or(runTasks(), group.Wait())
}

func (p *repacker) addClockSamples(bootID string, samples []event.ClockSample) {
	if len(samples) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.clockSamples[bootID] = append(p.clockSamples[bootID], samples...)
	}
}

func (p *repacker) writeRoute(route *processRoute) error {
	for _, current := range route.pending {
		first := sort.Search(len(route.writers), func(index int) bool { return route.writers[index].NextIndex > current.summary.FirstIndex })
		for _, writer := range route.writers[first:] {
			if writer.FirstIndex >= current.summary.NextIndex {
				break
			}
			if err := writer.appendRange(p, current); err != nil {
				return err
			}
		}
	}
	clear(route.pending)
	route.pending = route.pending[:0]
	return nil
}

func (p *repacker) writeIndex() error {
	index := packIndex{Blocks: make([][]packedBlock, len(p.spans)), ClockSamples: p.clockSamples}
	for processIndex, writers := range p.spans {
		for _, writer := range writers {
			if writer.cursor != writer.NextIndex {
				return fmt.Errorf("event %d of process %s is not in the stream that the manifest names", writer.cursor, p.manifest.Processes[processIndex].Name)
			}
			index.Blocks[processIndex] = append(index.Blocks[processIndex], writer.blocks...)
		}
	}
	for _, samples := range p.clockSamples {
		slices.SortFunc(samples, func(a, b event.ClockSample) int {
			return cmp.Or(cmp.Compare(a.Monotonic, b.Monotonic), cmp.Compare(a.Reference, b.Reference), cmp.Compare(a.Offset, b.Offset))
		})
	}
	encoded, err := encodeGob(&index)
	if err != nil {
		return err
	}
	_, err = p.file.WriteAt(appendPackTrailer(encoded), p.fileSize.Load())
	return err
}
