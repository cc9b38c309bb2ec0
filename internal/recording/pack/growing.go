package pack

import (
	"cmp"
	"context"
	"io"
	"maps"
	"os"
	"slices"
	"sort"
	"sync/atomic"

	"reprise/internal/base/parallel"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// Growing is the pack of a run that is still being saved. It reads each segment once, and only appends
// to its file, so the packs of all recordings of the run share their blocks.
type Growing struct {
	// OnBlock may be nil. Extend calls it after each block, and writes no other meanwhile.
	OnBlock func() error `snapshot:"-"`
	// Reader reads the blocks. It may be replaced, for a file that lacks the earlier ones.
	Reader io.ReaderAt `snapshot:"-"`
	// RunTask, unless it is nil, packs the new segments. MaxTaskSize may replace the bytes that a task reads of a stream.
	RunTask     TaskRunner `snapshot:"-"`
	MaxTaskSize uint64     `snapshot:"-"`

	file *os.File `snapshot:"-"`
	size int64
	// blockEnds has the end of each block in the file since ForgetBlockEnds, ascending.
	blockEnds []int64
	coreCount int `snapshot:"-"`
	streams   map[string]*streamState
	// blocks are in event order. An event is equal in all streams that have it, so it is packed once, whichever supplies it later.
	blocks     map[event.ProcessKey][]StoredBlock
	blockCount int
}

// streamState is what has been read of one stream.
type streamState struct {
	end   quorum.Position
	chain segment.Chain
	// packedChain, unless it is nil, replaces chain. It is the form that tasks exchange.
	packedChain []byte
	samples     []event.ClockSample
	// sampleLengths has, for each sample, the number of segments up to the one that holds it.
	sampleLengths []uint64
}

// NewGrowing returns an empty pack that writes its blocks to file.
func NewGrowing(file *os.File, coreCount int) *Growing {
	return &Growing{
		Reader: file, file: file, coreCount: coreCount, streams: map[string]*streamState{}, blocks: map[event.ProcessKey][]StoredBlock{},
	}
}

// Open returns the pack of a result of Extend. It needs no Close.
func (g *Growing) Open(index *Index) *Pack {
	return &Pack{Index: *index, File: g.file, reader: g.Reader}
}

// ListStreams returns the names of those that have been read.
func (g *Growing) ListStreams() []string { return slices.Collect(maps.Keys(g.streams)) }

// GetReadSize returns the bytes of the named stream that have been packed.
func (g *Growing) GetReadSize(streamName string) uint64 {
	if state := g.streams[streamName]; state != nil {
		return state.end.Size
	}
	return 0
}

// GetSize returns the size of the blocks in the file.
func (g *Growing) GetSize() int64 { return g.size }

// FindBlockEnd returns the first offset from offset on that no block spans, or else the size.
func (g *Growing) FindBlockEnd(offset int64) int64 {
	if index, _ := slices.BinarySearch(g.blockEnds, offset); index < len(g.blockEnds) {
		return g.blockEnds[index]
	}
	return g.size
}

// ForgetBlockEnds says that FindBlockEnd will get no offset before offset.
func (g *Growing) ForgetBlockEnds(offset int64) {
	count, _ := slices.BinarySearch(g.blockEnds, offset)
	g.blockEnds = slices.Delete(g.blockEnds, 0, count)
}

func (g *Growing) addBlockEnd(end int64) error {
	if g.size, g.blockEnds = end, append(g.blockEnds, end); g.OnBlock != nil {
		return g.OnBlock()
	}
	return nil
}

// Extend packs the segments of input that are new, and returns the index of input, which may also be
// older than an earlier one. The pack cannot be used after an error.
func (g *Growing) Extend(ctx context.Context, input *Input) (*Index, error) {
	states := make([]*streamState, len(input.Streams))
	for index, stream := range input.Streams {
		if g.streams[stream.Name] == nil {
			g.streams[stream.Name] = &streamState{}
		}
		states[index] = g.streams[stream.Name]
	}
	// Most processes of a long run have ended, and take only one look-up.
	missing, index := &Input{Streams: input.Streams}, &Index{Blocks: make([][]StoredBlock, len(input.Processes))}
	const chunkLength = 8192
	parallel.RunForEach((len(input.Processes)+chunkLength-1)/chunkLength, func(chunk int) {
		for number := chunk * chunkLength; number < min((chunk+1)*chunkLength, len(input.Processes)); number++ {
			if blocks := g.blocks[input.Processes[number].Key]; isExactCover(blocks, input.Processes[number].Spans) {
				index.Blocks[number] = slices.Clip(blocks)
			}
		}
	})
	for processIndex := range input.Processes {
		if index.Blocks[processIndex] != nil {
			continue
		}
		process := input.Processes[processIndex]
		if process.Spans = g.listMissingSpans(&process); len(process.Spans) > 0 {
			missing.Processes = append(missing.Processes, process)
		}
	}
	packer := newRepacker(missing, g.file, g.coreCount, new(atomic.Uint64))
	packer.fileSize, packer.onBlock = g.size, g.addBlockEnd
	var err error
	if g.RunTask != nil {
		err = packer.repackInTasks(ctx, states, g.RunTask, cmp.Or(g.MaxTaskSize, maxTaskSize))
	} else {
		err = packer.repackStreams(ctx, states)
	}
	if err != nil {
		return nil, err
	}
	for _, writers := range packer.spans {
		for _, writer := range writers {
			blocks := g.blocks[writer.key]
			position := sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstIndex > writer.FirstIndex })
			if position < len(blocks) { // an earlier Index may share them
				blocks = slices.Clone(blocks)
			}
			g.blocks[writer.key] = slices.Insert(blocks, position, writer.blocks...)
			g.blockCount += len(writer.blocks)
		}
	}
	index.ClockSamples = listClockSamples(input, states)
	if err := g.completeIndex(index, input, packer); err != nil {
		return nil, err
	}
	return index, nil
}

// isExactCover reports whether spans has one element, and blocks have exactly its events.
func isExactCover(blocks []StoredBlock, spans []Span) bool {
	if len(spans) != 1 {
		return false
	}
	nextIndex := spans[0].FirstIndex
	for index := range blocks {
		if blocks[index].FirstIndex != nextIndex {
			return false
		}
		nextIndex = blocks[index].NextIndex
	}
	return nextIndex == spans[0].NextIndex
}

// listMissingSpans returns the parts of the spans of process that no block has.
func (g *Growing) listMissingSpans(process *Process) (missing []Span) {
	for _, span := range process.Spans {
		for _, block := range g.selectBlocks(process.Key, span) {
			if block.FirstIndex > span.FirstIndex {
				missing = append(missing, Span{Stream: span.Stream, FirstIndex: span.FirstIndex, NextIndex: block.FirstIndex})
			}
			span.FirstIndex = block.NextIndex
		}
		if span.FirstIndex < span.NextIndex {
			missing = append(missing, span)
		}
	}
	return missing
}

// joinSpans ignores their streams, so that a block is cut only at a gap.
func joinSpans(spans []Span) (joined []Span) {
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].NextIndex == span.FirstIndex {
			joined[last].NextIndex = span.NextIndex
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// selectBlocks returns the blocks that overlap a span.
func (g *Growing) selectBlocks(process event.ProcessKey, span Span) []StoredBlock {
	blocks := g.blocks[process]
	blocks = blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].NextIndex > span.FirstIndex }):]
	return blocks[:sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstIndex >= span.NextIndex })]
}

// completeIndex adds the blocks of the processes that have none in index.
func (g *Growing) completeIndex(index *Index, input *Input, packer *repacker) error {
	for processIndex, process := range input.Processes {
		if index.Blocks[processIndex] != nil {
			continue
		}
		for _, span := range joinSpans(process.Spans) {
			for _, block := range g.selectBlocks(process.Key, span) {
				if block.FirstIndex < span.FirstIndex || block.NextIndex > span.NextIndex {
					var err error
					if block, err = g.cutBlock(packer, process.Key, &block, span); err != nil {
						return err
					}
				}
				index.Blocks[processIndex] = append(index.Blocks[processIndex], block)
			}
		}
	}
	return nil
}

// cutBlock writes a block with the events of another that lie in span.
func (g *Growing) cutBlock(packer *repacker, process event.ProcessKey, block *StoredBlock, span Span) (StoredBlock, error) {
	encoded, err := ReadVerified(g.Reader, block.Offset, block.Size, block.Hash)
	if err != nil {
		return StoredBlock{}, err
	}
	events, err := block.Decode(new(segment.Decoder), encoded)
	if err != nil {
		return StoredBlock{}, err
	}
	writer, accessCount := spanWriter{key: process, cursor: max(span.FirstIndex, block.FirstIndex)}, block.FirstAccess-1
	for index := range events {
		if events[index].Index == writer.cursor && writer.cursor < span.NextIndex {
			writer.appendEvent(&events[index], accessCount)
		}
		if events[index].Kind == event.KindEntry {
			accessCount = events[index].Access
		}
	}
	err = writer.writeBlock(packer)
	if err != nil {
		return StoredBlock{}, err
	}
	return writer.blocks[0], nil
}
