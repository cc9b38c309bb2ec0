package event

import "context"

// Block is consecutive events of one process, which are decoded as they are needed. A decoded
// Event is several times larger than its encoding, so this keeps few of them in memory.
type Block interface {
	// DecodeEvents overwrites the start of events with the next ones, and returns their number, which
	// is 0 after the last. Their buffers are immutable and stay valid for as long as the caller holds them.
	DecodeEvents(events []Event) (int, error)
	// CountRemaining returns the number of events that have not been decoded.
	CountRemaining() int
	// ListBuffers iterates over the buffers of those events, without decoding them.
	ListBuffers(yield func(Role, []byte) bool)
}

// BlockReader iterates over the blocks of one process.
type BlockReader interface {
	// ReadBlock returns io.EOF after the last.
	ReadBlock() (Block, error)
	Close() error
}

// BlockLog is a Log that can leave its events encoded.
type BlockLog interface {
	Log
	// OpenBlocks reads the events of OpenEvents whose Index is at least firstIndex.
	OpenBlocks(ctx context.Context, processIndex int, firstIndex uint64) (BlockReader, error)
}

// OpenBlocks is BlockLog.OpenBlocks for any Log.
func OpenBlocks(ctx context.Context, log Log, processIndex int, firstIndex uint64) (BlockReader, error) {
	if blockLog, isBlockLog := log.(BlockLog); isBlockLog {
		return blockLog.OpenBlocks(ctx, processIndex, firstIndex)
	}
	reader, err := log.OpenEvents(ctx, processIndex)
	return batchReader{reader, firstIndex}, err
}

type batchReader struct {
	Reader
	firstIndex uint64
}

func (r batchReader) ReadBlock() (Block, error) {
	events, err := r.ReadBatch()
	for len(events) > 0 && events[0].Index < r.firstIndex {
		events = events[1:]
	}
	return new(DecodedBlock(events)), err
}

// DecodedBlock is a Block whose events are in memory.
type DecodedBlock []Event

// DecodeEvents implements Block.
func (b *DecodedBlock) DecodeEvents(events []Event) (int, error) {
	count := copy(events, *b)
	*b = (*b)[count:]
	return count, nil
}

// CountRemaining implements Block.
func (b *DecodedBlock) CountRemaining() int { return len(*b) }

// ListBuffers implements Block.
func (b *DecodedBlock) ListBuffers(yield func(Role, []byte) bool) {
	for index := range *b {
		for role, content := range (*b)[index].Buffers.All() {
			if !yield(role, content) {
				return
			}
		}
	}
}
