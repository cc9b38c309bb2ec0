package pack

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync/atomic"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// Growing is the pack of a run that is still being saved. It reads each segment once, and only appends
// to its file, so the packs of all recordings of the run share their blocks.
type Growing struct {
	file *os.File
	size int64
	// blockEnds has the end of each block in the file, ascending.
	blockEnds []int64
	coreCount int
	streams   map[string]*streamState
	blocks    map[supplier][]StoredBlock // in event order
}

// supplier is a stream that has events of a process.
type supplier struct {
	process    event.ProcessKey
	streamName string
}

// streamState is what has been read of one stream.
type streamState struct {
	end     quorum.Position
	chain   segment.Chain
	samples []event.ClockSample
	// sampleLengths has, for each sample, the number of segments up to the one that holds it.
	sampleLengths []uint64
}

// NewGrowing returns an empty pack that writes its blocks to file.
func NewGrowing(file *os.File, coreCount int) *Growing {
	return &Growing{file: file, coreCount: coreCount, streams: map[string]*streamState{}, blocks: map[supplier][]StoredBlock{}}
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
	missing := &Input{Streams: input.Streams, Processes: slices.Clone(input.Processes)}
	for index := range missing.Processes {
		process := &missing.Processes[index]
		process.Spans = slices.Clone(process.Spans)
		for spanIndex := range process.Spans {
			span := &process.Spans[spanIndex]
			if blocks := g.selectBlocks(input, process.Key, span); len(blocks) > 0 {
				span.FirstIndex = min(blocks[len(blocks)-1].NextIndex, span.NextIndex)
			}
		}
	}
	packer := newRepacker(missing, g.file, g.coreCount, new(atomic.Uint64))
	packer.fileSize = g.size
	if err := packer.repackStreams(ctx, states); err != nil {
		return nil, err
	}
	knownCount := len(g.blockEnds)
	for _, writers := range packer.spans {
		for _, writer := range writers {
			for _, block := range writer.blocks {
				g.blockEnds = append(g.blockEnds, block.Offset+int64(block.Size))
			}
			key := supplier{writer.key, input.Streams[writer.Stream].Name}
			g.blocks[key] = append(g.blocks[key], writer.blocks...)
		}
	}
	slices.Sort(g.blockEnds[knownCount:])
	defer func() { g.size = packer.fileSize }()
	return g.buildIndex(input, packer, states)
}

// selectBlocks returns the blocks that overlap a span.
func (g *Growing) selectBlocks(input *Input, process event.ProcessKey, span *Span) []StoredBlock {
	blocks := g.blocks[supplier{process, input.Streams[span.Stream].Name}]
	blocks = blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].NextIndex > span.FirstIndex }):]
	return blocks[:sort.Search(len(blocks), func(index int) bool { return blocks[index].FirstIndex >= span.NextIndex })]
}

func (g *Growing) buildIndex(input *Input, packer *repacker, states []*streamState) (*Index, error) {
	index := &Index{Blocks: make([][]StoredBlock, len(input.Processes)), ClockSamples: listClockSamples(input, states)}
	for processIndex, process := range input.Processes {
		for _, span := range process.Spans {
			cursor := span.FirstIndex
			for _, block := range g.selectBlocks(input, process.Key, &span) {
				if block.FirstIndex > cursor {
					break
				}
				if block.FirstIndex < span.FirstIndex || block.NextIndex > span.NextIndex {
					var err error
					if block, err = g.cutBlock(packer, process.Key, &block, span); err != nil {
						return nil, err
					}
				}
				index.Blocks[processIndex], cursor = append(index.Blocks[processIndex], block), block.NextIndex
			}
			if cursor != span.NextIndex {
				return nil, fmt.Errorf("event %d of process %s is in a segment that was packed while another stream supplied it", cursor, process.Name)
			}
		}
	}
	return index, nil
}

// cutBlock writes a block with the events of another that lie in span.
func (g *Growing) cutBlock(packer *repacker, process event.ProcessKey, block *StoredBlock, span Span) (StoredBlock, error) {
	encoded, err := ReadVerified(g.file, block.Offset, block.Size, block.Hash)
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
