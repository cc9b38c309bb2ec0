package pack

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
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
	BootID string
	// ReadSegments calls visit with each segment in order and the position after it.
	ReadSegments func(ctx context.Context, visit func(quorum.Segment, quorum.Position) error) error
	// WrapError names the stream in an error.
	WrapError func(error) error
}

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
	file      *os.File
	fileSize  int64

	mutex        sync.Mutex
	clockSamples map[string][]event.ClockSample
}

// Build writes the pack of input to file, and returns the size of its blocks. It adds the
// sizes of the segments to readSize as it reads them.
func Build(ctx context.Context, input *Input, file *os.File, coreCount int, readSize *atomic.Uint64) (int64, error) {
	packer := &repacker{input: input, file: file, readSize: readSize, spans: make([][]*spanWriter, len(input.Processes)),
		cores: make(chan struct{}, coreCount), decodedMemory: semaphore.NewWeighted(decodedMemoryLimit),
		clockSamples: map[string][]event.ClockSample{}}
	packer.idleBatches.New = func() any { return &segmentBatch{decoders: make([]segment.Decoder, coreCount)} }
	packer.openStreamCount.Store(int64(len(input.Streams)))
	routes := packer.createRoutes()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(coreCount)
	for index := range input.Streams {
		group.Go(func() error {
			defer packer.openStreamCount.Add(-1)
			stream := streamRepacker{repacker: packer, stream: &input.Streams[index], routes: routes[index]}
			return stream.repackStream(groupContext)
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return packer.fileSize, packer.writeIndex()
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
	_, err = p.file.WriteAt(content, offset)
	return offset, err
}

func (p *repacker) addClockSamples(bootID string, samples []event.ClockSample) {
	if len(samples) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.clockSamples[bootID] = append(p.clockSamples[bootID], samples...)
	}
}

func (p *repacker) writeIndex() error {
	index := Index{Blocks: make([][]StoredBlock, len(p.spans)), ClockSamples: p.clockSamples}
	for processIndex, writers := range p.spans {
		for _, writer := range writers {
			if writer.cursor != writer.NextIndex {
				return fmt.Errorf("event %d of process %s is not in the stream that the manifest names", writer.cursor, p.input.Processes[processIndex].Name)
			}
			index.Blocks[processIndex] = append(index.Blocks[processIndex], writer.blocks...)
		}
	}
	for _, samples := range p.clockSamples {
		slices.SortFunc(samples, func(a, b event.ClockSample) int {
			return cmp.Or(cmp.Compare(a.Monotonic, b.Monotonic), cmp.Compare(a.Reference, b.Reference), cmp.Compare(a.Offset, b.Offset))
		})
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(&index); err != nil {
		return err
	}
	_, err := p.file.WriteAt(appendPackTrailer(encoded.Bytes()), p.fileSize)
	return err
}
