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
	return r.OpenTransientEventsAt(ctx, processIndex, 0)
}

var idleBlockMemory = sync.Pool{New: func() any { return new(blockMemory) }}

// OpenEventsAt is OpenEvents from the start of the block that has the entry of access, or
// of the last block before it. The first events may be exits of earlier accesses.
func (r *Recording) OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error) {
	reader, _, err := r.openReader(ctx, processIndex, access)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// openReader is OpenEventsAt. It also returns the blocks of the process.
func (r *Recording) openReader(
	ctx context.Context, processIndex int, access uint64,
) (*eventReader, []pack.StoredBlock, error) {
	r, processIndex = r.findOrigin(processIndex)
	cursor, err := r.newCursor(processIndex)
	if err != nil {
		return nil, nil, err
	}
	var blocks []pack.StoredBlock
	err = r.readFromAnyPack(ctx, func(source *pack.Pack) (err error) {
		blocks, err = r.listBlocks(ctx, source, processIndex)
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list the blocks of process %s: %w", r.processes[processIndex].Name, err)
	}
	for _, block := range blocks {
		if block.FirstAccess > access {
			break
		}
		cursor.seekEvent(block.FirstIndex)
	}
	ctx, cancel := context.WithCancel(ctx)
	return &eventReader{ctx: ctx, cancel: cancel, cursor: cursor}, blocks, nil
}

func (r *Recording) newCursor(processIndex int) (*eventCursor, error) {
	r, processIndex = r.findOrigin(processIndex)
	if processIndex < 0 || processIndex >= len(r.processes) {
		return nil, fmt.Errorf("process index %d is outside [0, %d)", processIndex, len(r.processes))
	}
	return &eventCursor{recording: r, processIndex: processIndex, gaps: r.getGapEntries(processIndex)}, nil
}

// eventCursor interleaves the blocks of a process with the gaps that the manifest lists.
type eventCursor struct {
	recording    *Recording
	processIndex int
	index        uint64
	gaps         []GapEntry
	cursorHistory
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

// seekEvent moves forward to the event with the index, or to the gap that has it.
func (c *eventCursor) seekEvent(index uint64) {
	for c.index = index; len(c.gaps) > 0 && c.gaps[0].EventIndex+max(c.gaps[0].EventCount, 1) <= index; {
		c.gaps = c.gaps[1:]
	}
}

// readGap returns the next event if it is a gap, and otherwise nil.
func (c *eventCursor) readGap() []event.Event {
	if !c.skipImpliedGaps() || c.gaps[0].EventIndex > c.index && c.index < c.recording.processes[c.processIndex].EventCount {
		return nil
	}
	gapEvent := event.NewGapEvent(c.gaps[0].Gap, c.gaps[0].EventCount)
	c.gaps, c.index = c.gaps[1:], max(c.index, gapEvent.GetNextIndex())
	return []event.Event{gapEvent}
}

func (c *eventCursor) readBatch(ctx context.Context) (events []event.Event, err error) {
	if events = c.readGap(); events != nil {
		return events, nil
	}
	memory := c.memory
	if memory == nil {
		memory = new(blockMemory)
	}
	err = c.readStoredBlock(ctx, memory, func(stored *pack.StoredBlock, skippedCount uint64) error {
		memory.decoder.Reset()
		decoded, err := stored.Decode(&memory.decoder, memory.encoded)
		if err == nil {
			events = decoded[skippedCount:]
		}
		return err
	})
	return events, err
}

// blockDecoder decodes blockMemory.encoded, whose first skippedCount events precede the cursor.
type blockDecoder func(stored *pack.StoredBlock, skippedCount uint64) error

// readStoredBlock reads the block with the next event into memory, and moves past it.
func (c *eventCursor) readStoredBlock(ctx context.Context, memory *blockMemory, decode blockDecoder) error {
	err := c.recording.readFromAnyPack(ctx, func(source *pack.Pack) error { return c.readFromPack(ctx, source, memory, decode) })
	if err != nil {
		return fmt.Errorf("read event %d of process %s: %w", c.index, c.recording.processes[c.processIndex].Name, err)
	}
	return nil
}

// readFromAnyPack calls read again after an error. A pack is derived data, so the segments can replace one that is damaged or gone.
func (r *Recording) readFromAnyPack(ctx context.Context, read func(*pack.Pack) error) error {
	current := r.pack.Load()
	err := read(current)
	if err != nil && ctx.Err() == nil && r.downloads.ctx.Err() == nil {
		if current, err = r.replacePack(ctx, current); err == nil {
			err = read(current)
		}
	}
	return err
}

func (c *eventCursor) readFromPack(ctx context.Context, source *pack.Pack, memory *blockMemory, decode blockDecoder) error {
	blocks, err := c.recording.listBlocks(ctx, source, c.processIndex)
	if err != nil {
		return err
	}
	index := sort.Search(len(blocks), func(index int) bool { return blocks[index].NextIndex > c.index })
	if index == len(blocks) || blocks[index].FirstIndex > c.index {
		return fmt.Errorf("the pack has no block for event %d", c.index)
	}
	stored := &blocks[index]
	c.readAhead(source, blocks, index)
	memory.encoded = slices.Grow(memory.encoded[:0], stored.Size)[:stored.Size]
	if err := c.recording.readEncodedBlock(ctx, source, stored, memory.encoded); err != nil {
		return err
	}
	c.recording.noteBlobs(memory.encoded, c.isReplay)
	if err := decode(stored, c.index-stored.FirstIndex); err != nil {
		return err
	}
	c.index = stored.NextIndex
	return nil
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
	decoder    segment.Decoder
	encoded    []byte
	shortBatch []event.Event
}

// readEncodedBlock fills encoded, which has the size of the block.
func (r *Recording) readEncodedBlock(ctx context.Context, source *pack.Pack, block *pack.StoredBlock, encoded []byte) error {
	if source.IsLocal() {
		return source.ReadLocalBlock(encoded, block)
	}
	if scanCache := r.scanCache.Load(); scanCache != nil && len(source.Windows) > 0 {
		return pack.FillVerified(encoded, windowReader{ctx, scanCache, source.Windows, block.Chunk}, block.Offset, block.Hash)
	} else if len(source.Windows) > 0 {
		content, err := r.downloads.fetchContent(ctx, r.locateBlock(source, block, false))
		copy(encoded, content)
		return err
	}
	chunkHash := source.Chunks[block.Chunk]
	if file, err := os.Open(r.catalog.cache.GetBlobPath(chunkHash)); err == nil {
		defer file.Close()
		if pack.FillVerified(encoded, file, block.Offset, block.Hash) == nil {
			return nil
		}
	}
	chunk, err := r.downloads.fetchContent(ctx, newStoredBlob(chunkHash))
	if err != nil {
		return err
	}
	return pack.FillVerified(encoded, bytes.NewReader(chunk), block.Offset, block.Hash)
}
