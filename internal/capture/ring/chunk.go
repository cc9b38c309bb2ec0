package ring

import (
	"sync/atomic"
	"unsafe"
)

// Position is a point in the events of one process.
type Position struct {
	EventCount  uint64 // the Index of the next event
	AccessCount uint64 // the entries before it
}

// paddedHeader is a ChunkHeader with the fields in its padding, which only the agent uses, to resume after a restart.
type paddedHeader struct {
	ChunkHeader
	_         [ChunkHeaderSize - unsafe.Sizeof(ChunkHeader{}) - unsafe.Sizeof(int64(0)) - unsafe.Sizeof(Position{})]byte
	startTime int64 // Process.StartTime
	// checkpoint is the Position up to which the process's events are durable.
	checkpoint Position
}

func (m Mapping) getPaddedHeader(index int) *paddedHeader {
	return (*paddedHeader)(unsafe.Pointer(m.GetChunkHeader(index)))
}

// storeCheckpoint leaves either position or, if the agent is killed meanwhile, an
// EventCount of 0, which stands for no checkpoint.
func (h *paddedHeader) storeCheckpoint(position Position) {
	atomic.StoreUint64(&h.checkpoint.EventCount, 0)
	atomic.StoreUint64(&h.checkpoint.AccessCount, position.AccessCount)
	atomic.StoreUint64(&h.checkpoint.EventCount, position.EventCount)
}

func (m Mapping) freeChunk(index int) {
	header := m.getPaddedHeader(index)
	atomic.StoreUint32(&header.State, ChunkFree)
	header.startTime = 0
	header.storeCheckpoint(Position{})
	atomic.AndUint64(&m.GetHeader().Claimed[index/64], ^(uint64(1) << (index % 64)))
}

// knownChunk is an initialized chunk that a Reader has seen. It is in the ring, or has moved to a spill file.
type knownChunk struct {
	key    chunkKey
	header *paddedHeader    // any access can fault
	data   *[ChunkSize]byte // with the space of the header; nil if the chunk is in file and not loaded
	file   *spillFile       // nil in the ring
	index  int              // in the ring or in file
	// isSpilling says that a Spill is copying the chunk.
	isSpilling, isFreed bool
}
