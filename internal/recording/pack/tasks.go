package pack

// With other machines, Growing.Extend packs its streams in tasks. A task continues a few streams from their saved
// chains, reads their segments from the stores, and returns the blocks. Those are the same on any machine.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// A task has streams with about minTaskSize bytes of new segments, and reads about maxTaskSize of each.
	minTaskSize, maxTaskSize = 512 << 10, 8 << 20
	// chainWeight bytes of segments take as long to pack as a chain does to restore and to save.
	chainWeight = 32 << 10
	// maxTaskConcurrency bounds the results that are in memory.
	maxTaskConcurrency = 64
)

// TaskRunner calls RunTask with input, on any machine.
type TaskRunner func(ctx context.Context, input []byte) ([]byte, error)

// streamTask is the input of a task for one stream.
type streamTask struct {
	source quorum.StreamRange
	chain  []byte
	// processes have the events to pack. The Stream of their spans is 0.
	processes []Process
	maxSize   uint64
}

type streamResult struct {
	// state has the samples that the task has read, and a packedChain.
	state streamState
	// The offsets of blocks, which are by process and span of the task, refer to content.
	blocks  [][][]StoredBlock
	content []byte
}

var getChainCodecs = sync.OnceValues(func() (*zstd.Encoder, *zstd.Decoder) {
	encoder, encoderErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(64<<20))
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		panic(err) // the options are constant
	}
	return encoder, decoder
})

func (s *streamState) packChain() error {
	if s.packedChain != nil {
		return nil
	}
	encoded, err := new(snapshot.Codec).Encode(&s.chain)
	if encoder, _ := getChainCodecs(); err == nil {
		s.packedChain, s.chain = encoder.EncodeAll(encoded, nil), segment.Chain{}
	}
	return err
}

func (s *streamState) unpackChain() error {
	if s.packedChain == nil {
		return nil
	}
	_, decoder := getChainCodecs()
	encoded, err := decoder.DecodeAll(s.packedChain, nil)
	if s.packedChain = nil; err == nil {
		err = new(snapshot.Codec).Decode(encoded, &s.chain)
	}
	return err
}

// RunTask returns the result of a task. openStream returns how to read a stream.
func RunTask(ctx context.Context, input []byte, openStream func(quorum.StreamRange) Stream) ([]byte, error) {
	var tasks []streamTask
	if err := new(snapshot.Codec).Decode(input, &tasks); err != nil {
		return nil, err
	}
	results := make([]streamResult, len(tasks))
	for index := range tasks {
		if err := tasks[index].packStream(ctx, openStream(tasks[index].source), &results[index]); err != nil {
			return nil, err
		}
	}
	return new(snapshot.Codec).Encode(&results)
}

// WriteAt implements io.WriterAt for a repacker, which only appends.
func (r *streamResult) WriteAt(block []byte, _ int64) (int, error) {
	r.content = append(r.content, block...)
	return len(block), nil
}

var errTaskIsFull = errors.New("the task has read its segments")

func (t *streamTask) packStream(ctx context.Context, stream Stream, result *streamResult) error {
	readSegments := stream.ReadSegments
	stream.ReadSegments = func(ctx context.Context, from quorum.Position, visit SegmentVisitor) error {
		err := readSegments(ctx, from, func(stored quorum.Segment, end quorum.Position) error {
			err := visit(stored, end)
			if err == nil && end.Size-from.Size >= t.maxSize && end.Length < stream.SegmentCount {
				return errTaskIsFull
			}
			return err
		})
		if errors.Is(err, errTaskIsFull) {
			return nil
		}
		return err
	}
	result.state = streamState{end: t.source.From, packedChain: t.chain}
	packer := newRepacker(&Input{Streams: []Stream{stream}, Processes: t.processes}, result, 1, new(atomic.Uint64))
	if err := packer.readStreams(ctx, []*streamState{&result.state}); err != nil {
		return err
	}
	result.blocks = make([][][]StoredBlock, len(packer.spans))
	for index, writers := range packer.spans {
		for _, writer := range writers {
			if writer.encoder != nil {
				if err := writer.writeBlock(packer); err != nil {
					return err
				}
			}
			result.blocks[index] = append(result.blocks[index], writer.blocks)
		}
	}
	return result.state.packChain()
}

// dividedStream is a stream with new segments, and the writers of its spans.
type dividedStream struct {
	*Stream
	state   *streamState
	writers []*spanWriter
}

// repackInTasks is repackStreams for states that are not nil.
func (p *repacker) repackInTasks(ctx context.Context, states []*streamState, run TaskRunner, maxSize uint64) error {
	p.createRoutes()
	streams := make([]dividedStream, len(states))
	for _, writers := range p.spans {
		for _, writer := range writers {
			streams[writer.Stream].writers = append(streams[writer.Stream].writers, writer)
		}
	}
	var groups [][]*dividedStream
	groupSize := uint64(minTaskSize)
	for index := range streams {
		stream := &streams[index]
		if stream.Stream, stream.state = &p.input.Streams[index], states[index]; stream.isPacked() {
			continue
		}
		if groupSize >= minTaskSize {
			groups, groupSize = append(groups, nil), 0
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], stream)
		groupSize += stream.ByteCount - stream.state.end.Size + chainWeight
	}
	err := parallel.RunWithLimit(ctx, len(groups), maxTaskConcurrency, func(ctx context.Context, index int) (err error) {
		for group := groups[index]; len(group) > 0 && err == nil; {
			group, err = p.runTask(ctx, group, run, maxSize)
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.checkCursors()
}

func (s *dividedStream) isPacked() bool { return s.state.end.Length >= s.SegmentCount }

// runTask returns the streams that have further segments.
func (p *repacker) runTask(
	ctx context.Context, streams []*dividedStream, run TaskRunner, maxSize uint64,
) (remaining []*dividedStream, _ error) {
	tasks := make([]streamTask, len(streams))
	for index, stream := range streams {
		if err := stream.state.packChain(); err != nil {
			return nil, err
		}
		tasks[index] = streamTask{source: stream.Source, chain: stream.state.packedChain, maxSize: maxSize}
		tasks[index].source.From, tasks[index].processes = stream.state.end, stream.listOpenSpans()
	}
	content, err := new(snapshot.Codec).Encode(&tasks)
	if err == nil {
		content, err = run(ctx, content)
	}
	var results []streamResult
	if err == nil {
		err = new(snapshot.Codec).Decode(content, &results)
	}
	if err == nil && len(results) != len(streams) {
		err = fmt.Errorf("a task has packed %d streams, expected %d", len(results), len(streams))
	}
	for index := 0; index < len(streams) && err == nil; index++ {
		if err = p.addResult(streams[index], &results[index]); !streams[index].isPacked() {
			remaining = append(remaining, streams[index])
		}
	}
	return remaining, err
}

// listOpenSpans drops the writers that are complete, and returns the rest of the span of each other.
func (s *dividedStream) listOpenSpans() (processes []Process) {
	var open []*spanWriter
	var key event.ProcessKey
	for _, writer := range s.writers {
		if writer.cursor == writer.NextIndex {
			continue
		}
		if len(open) == 0 || writer.key != key {
			processes, key = append(processes, Process{Key: writer.key}), writer.key
		}
		last := &processes[len(processes)-1]
		last.Spans = append(last.Spans, Span{FirstIndex: writer.cursor, NextIndex: writer.NextIndex})
		open = append(open, writer)
	}
	s.writers = open
	return processes
}

func (p *repacker) addResult(stream *dividedStream, result *streamResult) error {
	state, writers := stream.state, stream.writers
	if result.state.end.Length <= state.end.Length {
		return stream.WrapError(fmt.Errorf("a task has not advanced past segment %d", state.end.Length))
	}
	state.end, state.packedChain = result.state.end, result.state.packedChain
	state.samples = append(state.samples, result.state.samples...)
	state.sampleLengths = append(state.sampleLengths, result.state.sampleLengths...)
	for _, bySpan := range result.blocks {
		for _, blocks := range bySpan[:min(len(bySpan), len(writers))] {
			for _, block := range blocks {
				encoded, err := ReadVerified(bytes.NewReader(result.content), block.Offset, block.Size, block.Hash)
				if err == nil {
					block.Offset, err = p.appendToFile(encoded)
				}
				if err != nil {
					return err
				}
				writers[0].cursor, writers[0].blocks = block.NextIndex, append(writers[0].blocks, block)
			}
			writers = writers[1:]
		}
	}
	return nil
}
