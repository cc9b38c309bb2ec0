package pack

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// decodedMemoryLimit bounds the decoded segments of all streams that are being repacked.
	decodedMemoryLimit = 256 << 20
	// bufferedMemoryLimit bounds the incomplete blocks. Beyond it, blocks end early.
	bufferedMemoryLimit = 512 << 20
)

// Input is the streams of a recording, and which of them supplies each event.
type Input struct {
	Streams   []Stream
	Processes []Process
}

// Stream is the segments that one agent wrote.
type Stream struct {
	// Name is unique within a run.
	Name, BootID string
	SegmentCount uint64
	// ByteCount and Source are needed only with Growing.RunTask.
	ByteCount uint64
	Source    quorum.StreamRange
	// ReadSegments calls visit with each segment after from in order, and the position after it.
	ReadSegments func(ctx context.Context, from quorum.Position, visit SegmentVisitor) error
	// LoadTemplate calls that of header, unless the template is lost. No span then has the events of the segment.
	LoadTemplate func(ctx context.Context, header *segment.Header) (isLost bool, err error)
	// WrapError names the stream in an error.
	WrapError func(error) error
}

// SegmentVisitor receives a segment and the position after it.
type SegmentVisitor = func(quorum.Segment, quorum.Position) error

// Process is where the saved events of one process are.
type Process struct {
	Name  string
	Key   event.ProcessKey
	Spans []Span
}

// Span names the stream that supplies the events [FirstIndex, NextIndex) of a process.
type Span struct {
	Stream     int    `json:"stream"` // an index into Input.Streams
	FirstIndex uint64 `json:"first_index"`
	NextIndex  uint64 `json:"next_index"`
}

// repacker writes a local pack. It reads each stream once, in order, and many streams in parallel.
type repacker struct {
	input *Input
	// spans has a writer for each Span of the input, by process index.
	spans [][]*spanWriter
	// cores limits the goroutines that decode or encode.
	cores         chan struct{}
	decodedMemory *semaphore.Weighted
	// openStreamCount counts the streams that have not ended, including those that have not started.
	openStreamCount atomic.Int64
	bufferedSize    atomic.Int64
	idleBatches     sync.Pool
	readSize        *atomic.Uint64

	// fileMutex serializes writes, which the kernel would otherwise do by spinning on the inode.
	fileMutex sync.Mutex
	file      io.WriterAt
	fileSize  int64
	// onBlock may be nil. It gets fileSize after each block, under fileMutex.
	onBlock func(size int64) error
}

// Build writes the pack of input to file, and returns the size of its blocks. It adds the
// sizes of the segments to readSize as it reads them.
func Build(ctx context.Context, input *Input, file *os.File, coreCount int, readSize *atomic.Uint64) (int64, error) {
	packer, states := newRepacker(input, file, coreCount, readSize), make([]*streamState, len(input.Streams))
	if err := packer.repackStreams(ctx, states); err != nil {
		return 0, err
	}
	return packer.fileSize, packer.writeIndex(listClockSamples(input, states))
}

func newRepacker(input *Input, file io.WriterAt, coreCount int, readSize *atomic.Uint64) *repacker {
	packer := &repacker{input: input, file: file, readSize: readSize, spans: make([][]*spanWriter, len(input.Processes)),
		cores: make(chan struct{}, coreCount), decodedMemory: semaphore.NewWeighted(decodedMemoryLimit)}
	packer.idleBatches.New = func() any { return &segmentBatch{decoders: make([]segment.Decoder, coreCount)} }
	return packer
}

// repackStreams continues each stream from its state. It reads a stream whose state is nil once only, and sets a state that cannot be continued.
func (p *repacker) repackStreams(ctx context.Context, states []*streamState) error {
	if err := p.readStreams(ctx, states); err != nil {
		return err
	}
	return p.checkCursors()
}

func (p *repacker) readStreams(ctx context.Context, states []*streamState) error {
	p.openStreamCount.Store(int64(len(states)))
	routes := p.createRoutes()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cap(p.cores))
	for index := range states {
		group.Go(func() error {
			defer p.openStreamCount.Add(-1)
			if states[index] == nil {
				states[index] = &streamState{}
				defer func() { states[index].chain = segment.Chain{} }()
			}
			stream := streamRepacker{repacker: p, streamState: states[index], stream: &p.input.Streams[index], routes: routes[index]}
			return stream.repackStream(ctx)
		})
	}
	return group.Wait()
}

func (p *repacker) checkCursors() error {
	for processIndex, writers := range p.spans {
		for _, writer := range writers {
			if writer.cursor != writer.NextIndex {
				return fmt.Errorf("event %d of process %s is not in the stream that the manifest names", writer.cursor, p.input.Processes[processIndex].Name)
			}
		}
	}
	return nil
}

// createRoutes creates the span writers, and returns the routes to them by stream index.
func (p *repacker) createRoutes() []map[event.ProcessKey]*processRoute {
	routes := make([]map[event.ProcessKey]*processRoute, len(p.input.Streams))
	for index, process := range p.input.Processes {
		key := process.Key
		for _, span := range process.Spans {
			writer := &spanWriter{Span: span, key: key, cursor: span.FirstIndex}
			p.spans[index] = append(p.spans[index], writer)
			if routes[span.Stream] == nil {
				routes[span.Stream] = map[event.ProcessKey]*processRoute{}
			}
			route := cmp.Or(routes[span.Stream][key], &processRoute{})
			route.writers, routes[span.Stream][key] = append(route.writers, writer), route
		}
	}
	return routes
}

// runInParallel runs task for the indexes [0, count) on as many cores as are idle. Calls
// that overlap have different worker indexes, which are less than the number of cores.
func (p *repacker) runInParallel(count int, task func(workerIndex, index int) error) error {
	var nextIndex atomic.Int64
	runTasks := func(workerIndex int) error {
		defer func() { <-p.cores }()
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			if err := task(workerIndex, int(index)); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	p.cores <- struct{}{}
	for workerIndex := 1; workerIndex < min(count, p.getCoresPerStream()); workerIndex++ {
		select {
		case p.cores <- struct{}{}:
			group.Go(func() error { return runTasks(workerIndex) })
		default:
		}
	}
	return cmp.Or(runTasks(0), group.Wait())
}

// getCoresPerStream returns 1 while there are enough streams to occupy all cores.
func (p *repacker) getCoresPerStream() int {
	streamCount := max(1, int(p.openStreamCount.Load()))
	return (cap(p.cores) + streamCount - 1) / streamCount
}

func (p *repacker) appendToFile(content []byte) (offset int64, err error) {
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	offset, p.fileSize = p.fileSize, p.fileSize+int64(len(content))
	if _, err = p.file.WriteAt(content, offset); err == nil && p.onBlock != nil {
		err = p.onBlock(p.fileSize)
	}
	return offset, err
}

// listClockSamples returns the samples in the segments of input, by boot ID.
func listClockSamples(input *Input, states []*streamState) map[string][]event.ClockSample {
	byHost := map[string][]event.ClockSample{}
	for index, state := range states {
		stream := &input.Streams[index]
		if count, _ := slices.BinarySearch(state.sampleLengths, stream.SegmentCount+1); count == 0 {
			continue
		} else if known := byHost[stream.BootID]; known == nil { // the recordings of a follower share them
			byHost[stream.BootID] = state.samples[:count:count]
		} else {
			byHost[stream.BootID] = append(known, state.samples[:count]...)
		}
	}
	for bootID, samples := range byHost {
		if !slices.IsSortedFunc(samples, compareSamples) {
			byHost[bootID] = slices.SortedFunc(slices.Values(samples), compareSamples)
		}
	}
	return byHost
}

func compareSamples(a, b event.ClockSample) int {
	if a.Monotonic != b.Monotonic {
		return cmp.Compare(a.Monotonic, b.Monotonic)
	}
	return cmp.Or(cmp.Compare(a.Reference, b.Reference), cmp.Compare(a.Offset, b.Offset))
}

func (p *repacker) writeIndex(samples map[string][]event.ClockSample) error {
	index := Index{Blocks: make([][]StoredBlock, len(p.spans)), ClockSamples: samples}
	for processIndex, writers := range p.spans {
		for _, writer := range writers {
			index.Blocks[processIndex] = append(index.Blocks[processIndex], writer.blocks...)
		}
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(&index); err != nil {
		return err
	}
	_, err := p.file.WriteAt(appendPackTrailer(encoded.Bytes()), p.fileSize)
	return err
}
