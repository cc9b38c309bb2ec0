package recording

// A step of the causal index reads about 4 s of each process, and a block has up to 10 s. Without this file each block
// would be verified, decompressed and decoded over three times.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
)

// shortBatchSize is the number of events in a batch of a pausableReader after Resume.
const shortBatchSize = 128

// pausableReader is the event.PausableReader of transient events.
type pausableReader struct {
	*eventReader
	// blocks are those of the process.
	blocks    []pack.StoredBlock
	isResumed bool
	// block has the rest of the block that precedes the cursor. batchStart is that before the last batch.
	block      segment.Block
	batchStart pausedBlock
	// isInBlock says that the last batch is from block.
	isInBlock bool
}

// pausedBlock is the rest of the block with that hash and pack.Block.FirstIndex.
type pausedBlock struct {
	block      segment.Block
	hash       event.Hash
	firstIndex uint64
}

// Resume implements event.PausableReader.
func (r *pausableReader) Resume(paused any) {
	r.isResumed = true
	start, isPaused := paused.(*pausedBlock)
	if !isPaused || start.firstIndex < r.cursor.index {
		return
	}
	index, isFound := slices.BinarySearchFunc(r.blocks, start.firstIndex, func(stored pack.StoredBlock, first uint64) int {
		return cmp.Compare(stored.FirstIndex, first)
	})
	cursor := *r.cursor
	// A gap directly before the block is the caller's to count.
	if cursor.seekEvent(start.firstIndex); !isFound || r.blocks[index].Hash != start.hash || cursor.readGap() != nil {
		return
	}
	cursor.index = r.blocks[index].NextIndex
	*r.cursor, r.block, r.batchStart = cursor, start.block, *start
	cursor.memory.decoder.Reset()
	r.block.Attach(&cursor.memory.decoder)
}

// Pause implements event.PausableReader.
func (r *pausableReader) Pause() any {
	if !r.isInBlock {
		return nil
	}
	return &pausedBlock{r.batchStart.block.Detach(), r.batchStart.hash, r.batchStart.firstIndex}
}

// ReadBatch implements event.Reader.
func (r *pausableReader) ReadBatch() ([]event.Event, error) {
	r.isInBlock = false
	if !r.isResumed || r.ctx.Err() != nil || r.block.CountRemaining() == 0 && r.cursor.isAtEnd() {
		return r.eventReader.ReadBatch()
	}
	if r.block.CountRemaining() == 0 {
		if gapEvents := r.cursor.readGap(); gapEvents != nil {
			return gapEvents, nil
		} else if err := r.openBlock(r.ctx); err != nil {
			return nil, err
		}
	}
	events := r.cursor.memory.getShortBatch()
	r.batchStart.block = r.block
	count, err := r.block.DecodeEvents(events)
	if err != nil {
		return nil, fmt.Errorf("read process %s: %w", r.cursor.recording.processes[r.cursor.processIndex].Name, err)
	}
	r.isInBlock = true
	return events[:count], nil
}

func (r *pausableReader) openBlock(ctx context.Context) error {
	memory := r.cursor.memory
	return r.cursor.readStoredBlock(ctx, memory, func(stored *pack.StoredBlock, skippedCount uint64) error {
		memory.decoder.Reset()
		block, err := openStoredBlock(&memory.decoder, memory.encoded, stored, skippedCount)
		if err == nil {
			r.block, r.batchStart = *block, pausedBlock{hash: stored.Hash, firstIndex: stored.FirstIndex}
		}
		return err
	})
}

func (m *blockMemory) getShortBatch() []event.Event {
	if m.shortBatch == nil {
		m.shortBatch = make([]event.Event, shortBatchSize)
	}
	return m.shortBatch
}
