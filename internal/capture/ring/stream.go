package ring

import (
	"fmt"
	"sync"
	"sync/atomic"

	"reprise/internal/model/event"
)

// maxEventIndex keeps arithmetic on the counts of a damaged ring from overflowing.
const maxEventIndex = 1 << 56

// stream is the read position of a Process in its sequence of chunks. Committed bytes are
// copied before they are parsed, so the script cannot change a record after its validation.
type stream struct {
	chunk       int
	sequence    uint32
	copiedCount int        // the bytes of chunk that were copied or skipped
	live        chunkState // as last read from chunk
	// isSeeking says that the next record is found through FirstRecordOffset.
	isSeeking bool
	retired   []retiredChunk

	buffer       *[]byte // nil if no bytes await parsing
	bufferOffset int
	scanOffset   int // in an incomplete record, the first buffer that is not yet skipped; else 0
}

// retiredChunk is a chunk that was read to its end.
type retiredChunk struct {
	chunk int
	// lastIndex is the last event whose record, or whose gap, may start in the chunk.
	lastIndex uint64
}

// chunkState is a copy of the mutable fields of a ChunkHeader.
type chunkState struct {
	state, committed, firstRecordOffset uint32
	isAfterOverflow, hasDefaultActions  bool
	first, counts                       Position
	droppedCount                        uint64
	exitStatus                          int32
}

// pooledBufferSize holds one chunk and the start of a typical record that continues in it.
const pooledBufferSize = 2 * ChunkSize

var bufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, pooledBufferSize)) }}

func (s *stream) getUnparsed() []byte {
	if s.buffer == nil {
		return nil
	}
	return (*s.buffer)[s.bufferOffset:]
}

// parseRecord is ParseRecord, in time that is linear also when a record arrives in many parts.
func (s *stream) parseRecord(e *event.Event) (size int, err error) {
	data := s.getUnparsed()
	if s.scanOffset != 0 {
		if s.scanOffset = findTerminator(data, s.scanOffset); !isTerminator(data, s.scanOffset) {
			return 0, ErrIncomplete
		}
	}
	size, err = ParseRecord(data, e)
	if size > len(data) && len(data) >= RecordHeaderSize {
		s.scanOffset = RecordHeaderSize + argumentSize*int(data[1])
	}
	return size, err
}

func (s *stream) consume(size int) { s.bufferOffset, s.scanOffset = s.bufferOffset+size, 0 }

// discardBuffer drops an incomplete record.
func (s *stream) discardBuffer() {
	s.consume(len(s.getUnparsed()))
	s.compactBuffer()
	s.isSeeking = true
}

// compactBuffer drops the parsed bytes, and returns an empty buffer to the pool.
func (s *stream) compactBuffer() {
	switch unparsed := s.getUnparsed(); {
	case s.buffer == nil:
	case len(unparsed) == 0:
		if *s.buffer = (*s.buffer)[:0]; cap(*s.buffer) == pooledBufferSize {
			bufferPool.Put(s.buffer)
		}
		s.buffer = nil
	case s.bufferOffset != 0:
		*s.buffer = append((*s.buffer)[:0], unparsed...)
	}
	s.bufferOffset = 0
}

// isRecordHoldingChunks reports whether an incomplete record keeps a retired chunk from being freed.
func (p *Process) isRecordHoldingChunks() bool {
	return len(p.getUnparsed()) != 0 && len(p.retired) != 0 && p.retired[len(p.retired)-1].lastIndex >= p.parsed.EventCount
}

// copyCommitted extends the buffer or moves to the next chunk, and reports whether it did.
func (p *Process) copyCommitted() (hasAdvanced bool) {
	p.compactBuffer()
	hasFaulted := p.reader.mapping.catchFault(func() {
		p.loadChunkState()
		switch committed := int(p.live.committed); {
		case committed > ChunkCapacity || committed < p.copiedCount:
			p.markDamaged(fmt.Sprintf("chunk %d has %d committed bytes, expected %d to %d", p.chunk, committed, p.copiedCount, ChunkCapacity))
		case p.live.state != ChunkOpen && p.live.state != ChunkClosed:
			p.markDamaged(fmt.Sprintf("chunk %d has state %d", p.chunk, p.live.state))
		case committed > p.copiedCount:
			p.copyBytes(committed)
			hasAdvanced = true
		case p.live.state == ChunkClosed || p.hasExited: // a process can be killed before it closes a chunk
			hasAdvanced = p.enterNextChunk()
		}
	})
	if hasFaulted {
		p.markDamaged("its file was truncated")
	}
	return hasAdvanced
}

func (p *Process) loadChunkState() {
	// State and DroppedCount make Committed final, and Committed publishes the fields after it.
	header, live := p.reader.mapping.GetChunkHeader(p.chunk), &p.live
	live.state = atomic.LoadUint32(&header.State)
	live.droppedCount = atomic.LoadUint64(&header.DroppedCount)
	live.committed = atomic.LoadUint32(&header.Committed)
	live.firstRecordOffset = atomic.LoadUint32(&header.FirstRecordOffset)
	live.isAfterOverflow = header.AfterOverflow != 0
	live.first = Position{header.FirstEventIndex, header.FirstAccessCount}
	live.counts = Position{atomic.LoadUint64(&header.EventCount), atomic.LoadUint64(&header.AccessCount)}
	live.exitStatus = atomic.LoadInt32(&header.ExitStatus)
	live.hasDefaultActions = atomic.LoadUint32(&header.HasDefaultActions) != 0
	if p.PID == 0 {
		p.PID = atomic.LoadUint32(&header.PID)
	}
	p.InitPID = atomic.LoadUint32(&header.InitPID)
}

func (p *Process) copyBytes(committed int) {
	start := p.copiedCount
	p.copiedCount = committed
	if p.isSeeking {
		if int(p.live.firstRecordOffset) >= committed {
			return
		}
		if start > int(p.live.firstRecordOffset) || p.live.first.EventCount < p.parsed.EventCount {
			p.markDamaged(fmt.Sprintf("chunk %d repeats event %d", p.chunk, p.live.first.EventCount))
			return
		}
		start, p.parsed, p.isSeeking = int(p.live.firstRecordOffset), p.live.first, false
	}
	if p.buffer == nil {
		p.buffer = bufferPool.Get().(*[]byte)
	}
	*p.buffer = append(*p.buffer, p.reader.mapping.GetChunkData(p.chunk)[start:committed]...)
}

func (p *Process) enterNextChunk() bool {
	next, exists := p.reader.takeChunk(chunkKey{p.Number, p.sequence + 1})
	if !exists {
		return false
	}
	p.retired = append(p.retired, retiredChunk{chunk: p.chunk, lastIndex: p.parsed.EventCount})
	p.chunk, p.sequence, p.copiedCount = next, p.sequence+1, 0
	if p.reader.mapping.GetChunkHeader(next).AfterOverflow != 0 {
		p.discardBuffer()
	}
	return true
}

// Release says that the events before position are durable, and frees the chunks that
// hold no others. A later Reader of the ring starts at position. Once all events of an
// ended process are released, ListProcesses omits it.
func (p *Process) Release(position Position) {
	freeCount := 0
	for freeCount < len(p.retired) && p.retired[freeCount].lastIndex < position.EventCount {
		freeCount++
	}
	firstRetained := p.chunk
	if freeCount < len(p.retired) {
		firstRetained = p.retired[freeCount].chunk
	}
	isFinal := p.hasEnded && position == p.delivered
	if isFinal { // a checkpoint past a synthetic KindEnd would let a later Reader add another
		p.retired = append(p.retired, retiredChunk{chunk: p.chunk})
		freeCount = len(p.retired)
	} else {
		p.reader.mapping.catchFault(func() {
			*p.reader.mapping.getStartTime(firstRetained) = p.StartTime
			p.reader.mapping.storeCheckpoint(firstRetained, position)
		})
	}
	for _, retired := range p.retired[:freeCount] {
		p.reader.freeChunk(retired.chunk)
	}
	p.retired = p.retired[:copy(p.retired, p.retired[freeCount:])]
	if isFinal {
		p.isReleased = true
		p.discardBuffer()
		p.reader.removeProcess(p)
	}
}
