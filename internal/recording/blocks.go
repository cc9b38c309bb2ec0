package recording

import (
	"context"
	"fmt"
	"io"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
)

// OpenBlocks implements event.BlockLog.
func (r *Recording) OpenBlocks(ctx context.Context, processIndex int, firstIndex uint64) (event.BlockReader, error) {
	cursor, err := r.newCursor(processIndex)
	if err != nil {
		return nil, err
	}
	cursor.isReplay = true
	cursor.seekEvent(firstIndex)
	return &blockReader{ctx: ctx, cursor: cursor}, nil
}

type blockReader struct {
	ctx    context.Context
	cursor *eventCursor
}

func (r *blockReader) ReadBlock() (event.Block, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	if r.cursor.isAtEnd() {
		return nil, io.EOF
	}
	if gapEvents := r.cursor.readGap(); gapEvents != nil {
		return new(event.DecodedBlock(gapEvents)), nil
	}
	memory := idleBlockMemory.Get().(*blockMemory)
	defer idleBlockMemory.Put(memory)
	var block *segment.Block
	err := r.cursor.readStoredBlock(r.ctx, memory, func(stored *pack.StoredBlock, skippedCount uint64) (err error) {
		// That decoder is never reset, so what it allocates belongs to the events.
		block, err = openStoredBlock(new(segment.Decoder), memory.encoded, stored, skippedCount)
		return err
	})
	return block, err
}

func (r *blockReader) Close() error { return nil }

// openStoredBlock returns the events of a block after the first skippedCount.
func openStoredBlock(
	decoder *segment.Decoder, encoded []byte, stored *pack.StoredBlock, skippedCount uint64,
) (*segment.Block, error) {
	block, err := decoder.OpenBlock(encoded)
	if err != nil {
		return nil, err
	}
	if uint64(block.CountRemaining()) != stored.NextIndex-stored.FirstIndex {
		return nil, fmt.Errorf("the block at event %d does not match the pack index", stored.FirstIndex)
	}
	_, err = block.DecodeEvents(make([]event.Event, skippedCount))
	return block, err
}
