package recording

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
)

// OpenEvents implements event.Log.
func (r *Recording) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	return r.OpenEventsAt(ctx, processIndex, 0)
}

// OpenTransientEvents is OpenEvents for a caller that keeps no event and no buffer beyond its
// next call of ReadBatch or Close. It reuses the memory of one block, and does not prefetch.
func (r *Recording) OpenTransientEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	reader, err := r.OpenEvents(ctx, processIndex)
	if err == nil {
		reader.(*eventReader).cursor.memory = idleBlockMemory.Get().(*blockMemory)
	}
	return reader, err
}

var idleBlockMemory = sync.Pool{New: func() any { return new(blockMemory) }}

// OpenEventsAt is OpenEvents from the start of the block that has the entry of access, or
// of the last block before it. The first events may be exits of earlier accesses.
func (r *Recording) OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error) {
	if processIndex < 0 || processIndex >= len(r.processes) {
		return nil, fmt.Errorf("process index %d is outside [0, %d)", processIndex, len(r.processes))
	}
	cursor := &eventCursor{recording: r, processIndex: processIndex, gaps: r.manifest.Processes[processIndex].Gaps}
	for _, block := range r.pack.Load().Blocks[processIndex] {
		if block.FirstAccess > access {
			break
		}
		cursor.index = block.FirstIndex
	}
	for len(cursor.gaps) > 0 && cursor.gaps[0].EventIndex < cursor.index {
		cursor.gaps = cursor.gaps[1:]
	}
	ctx, cancel := context.WithCancel(ctx)
	return &eventReader{ctx: ctx, cancel: cancel, cursor: cursor}, nil
}

// eventCursor interleaves the blocks of a process with the gaps that the manifest lists.
type eventCursor struct {
	recording    *Recording
	processIndex int
	index        uint64
	gaps         []GapEntry
	// memory is nil unless the events are transient.
	memory *blockMemory
}

// skipImpliedGaps reports whether a gap remains, and makes it the first.
func (c *eventCursor) skipImpliedGaps() bool {
	for len(c.gaps) > 0 && isImplied(c.gaps[0].Kind, c.gaps[0].EventCount) {
		c.gaps = c.gaps[1:]
	}
	return len(c.gaps) > 0
}

func (c *eventCursor) isAtEnd() bool {
	return c.index >= c.recording.processes[c.processIndex].EventCount && !c.skipImpliedGaps()
}

func (c *eventCursor) readBatch(ctx context.Context) ([]event.Event, error) {
	process := &c.recording.processes[c.processIndex]
	if c.skipImpliedGaps() && (c.gaps[0].EventIndex <= c.index || c.index >= process.EventCount) {
		gapEvent := event.NewGapEvent(c.gaps[0].Gap, c.gaps[0].EventCount)
		c.gaps, c.index = c.gaps[1:], max(c.index, gapEvent.GetNextIndex())
		return []event.Event{gapEvent}, nil
	}
	current := c.recording.pack.Load()
	events, err := c.readFromPack(ctx, current)
	if err != nil && ctx.Err() == nil {
		// A pack is derived data, so the segments can replace one that is damaged or gone.
		if current, err = c.recording.replacePack(ctx, current); err == nil {
			events, err = c.readFromPack(ctx, current)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read event %d of process %s: %w", c.index, process.Name, err)
	}
	c.index += uint64(len(events))
	return events, nil
}

func (c *eventCursor) readFromPack(ctx context.Context, source *pack.Pack) ([]event.Event, error) {
	blocks := source.Blocks[c.processIndex]
	index := sort.Search(len(blocks), func(index int) bool { return blocks[index].NextIndex > c.index })
	if index == len(blocks) || blocks[index].FirstIndex > c.index {
		return nil, fmt.Errorf("the pack has no block for event %d", c.index)
	}
	memory := c.memory
	if memory == nil {
		memory = new(blockMemory)
	}
	memory.decoder.Reset()
	memory.encoded = slices.Grow(memory.encoded[:0], blocks[index].Size)[:blocks[index].Size]
	if err := c.recording.readEncodedBlock(ctx, source, &blocks[index], memory.encoded); err != nil {
		return nil, err
	}
	events, err := blocks[index].Decode(&memory.decoder, memory.encoded)
	if err != nil {
		return nil, err
	}
	return events[c.index-blocks[index].FirstIndex:], nil
}

// eventReader fetches and decodes the next batch while its caller uses the current one. It
// starts to do so after the second batch, since many callers need only the first.
type eventReader struct {
	ctx    context.Context
	cancel context.CancelFunc
	// cursor belongs to the prefetching goroutine while prefetched is not nil.
	cursor     *eventCursor
	prefetched chan batchResult
	batchCount int
}

type batchResult struct {
	events []event.Event
	err    error
}

func (r *eventReader) ReadBatch() ([]event.Event, error) {
	var result batchResult
	switch {
	case r.ctx.Err() != nil:
		return nil, r.ctx.Err()
	case r.prefetched != nil:
		result, r.prefetched = <-r.prefetched, nil
	case r.cursor.isAtEnd():
		return nil, io.EOF
	default:
		result.events, result.err = r.cursor.readBatch(r.ctx)
	}
	if r.batchCount++; r.batchCount > 1 && r.cursor.memory == nil && result.err == nil && !r.cursor.isAtEnd() {
		prefetched := make(chan batchResult, 1)
		r.prefetched = prefetched
		go func() {
			events, err := r.cursor.readBatch(r.ctx)
			prefetched <- batchResult{events, err}
		}()
	}
	return result.events, result.err
}

func (r *eventReader) Close() error {
	r.cancel()
	if r.prefetched != nil {
		<-r.prefetched
		r.prefetched = nil
	}
	if memory := r.cursor.memory; memory != nil {
		r.cursor.memory = nil
		idleBlockMemory.Put(memory)
	}
	return nil
}

// blockMemory is what reading a block needs. The events belong to the decoder.
type blockMemory struct {
	decoder segment.Decoder
	encoded []byte
}

// readEncodedBlock fills encoded, which has the size of the block.
func (r *Recording) readEncodedBlock(ctx context.Context, source *pack.Pack, block *pack.StoredBlock, encoded []byte) error {
	if source.File != nil {
		return pack.FillVerified(encoded, source.File, block.Offset, block.Hash)
	}
	chunkHash := source.Chunks[block.Chunk]
	if file, err := os.Open(r.catalog.cache.GetBlobPath(chunkHash)); err == nil {
		defer file.Close()
		if pack.FillVerified(encoded, file, block.Offset, block.Hash) == nil {
			return nil
		}
	}
	chunk, err := r.catalog.fetchBlob(ctx, chunkHash)
	if err != nil {
		return err
	}
	return pack.FillVerified(encoded, bytes.NewReader(chunk), block.Offset, block.Hash)
}
