package protocol

// Stream holds the bytes of one direction that a decoder has not yet consumed, and
// remembers which access transferred each of them. The zero Stream is empty.
type Stream struct {
	buffer     []byte
	chunks     []Chunk
	byteIndex  int   // of the first unconsumed byte
	chunkIndex int   // of the chunk that holds it
	offset     int64 // its stream offset
}

// maxIdleCapacity bounds the buffer that an empty Stream keeps after a large message.
const maxIdleCapacity = 256 << 10

// Append adds a nonempty chunk. It invalidates every slice that the Stream has returned.
func (s *Stream) Append(content []byte, tag Tag, sequence uint64) {
	// Compacting only when at least half is consumed keeps the copying linear.
	if s.byteIndex >= len(s.buffer)-s.byteIndex {
		s.Compact()
	}
	s.buffer = append(s.buffer, content...)
	s.chunks = append(s.chunks, Chunk{})
	added := &s.chunks[len(s.chunks)-1] // a composite literal would be built on the stack and copied
	added.Tag, added.End, added.Sequence = tag, s.offset+int64(s.GetSize()), sequence
}

// Compact removes the consumed bytes from the buffer. It invalidates every slice that the Stream has returned.
func (s *Stream) Compact() {
	if s.byteIndex == len(s.buffer) && cap(s.buffer) > maxIdleCapacity {
		s.buffer, s.chunks = nil, nil
	} else if s.byteIndex == len(s.buffer) {
		s.buffer, s.chunks = s.buffer[:0], s.chunks[:0]
	} else {
		s.buffer = append(s.buffer[:0], s.buffer[s.byteIndex:]...)
		s.chunks = append(s.chunks[:0], s.chunks[s.chunkIndex:]...)
	}
	s.byteIndex, s.chunkIndex = 0, 0
}

// GetBytes returns the unconsumed bytes.
func (s *Stream) GetBytes() []byte { return s.buffer[s.byteIndex:] }

// GetSize returns the number of unconsumed bytes.
func (s *Stream) GetSize() int { return len(s.buffer) - s.byteIndex }

// GetChunks returns the chunks that have unconsumed bytes.
func (s *Stream) GetChunks() []Chunk { return s.chunks[s.chunkIndex:] }

// GetOffset returns the number of consumed bytes.
func (s *Stream) GetOffset() int64 { return s.offset }

// GetChunkSize returns the unconsumed size of the first chunk, which is one datagram on
// a datagram socket, or 0 if the stream is empty.
func (s *Stream) GetChunkSize() int {
	if s.GetSize() == 0 {
		return 0
	}
	return int(s.chunks[s.chunkIndex].End - s.offset)
}

// Consume removes the first size bytes and describes them in message.
func (s *Stream) Consume(size int, message *Message) {
	if size == 0 {
		*message = Message{Start: s.offset, End: s.offset}
		return
	}
	end := s.offset + int64(size)
	lastIndex := s.chunkIndex
	for s.chunks[lastIndex].End < end {
		lastIndex++
	}
	message.Bytes = s.buffer[s.byteIndex : s.byteIndex+size]
	message.Chunks = s.chunks[s.chunkIndex : lastIndex+1]
	message.Start, message.End = s.offset, end
	message.First, message.Last = s.chunks[s.chunkIndex].Tag, s.chunks[lastIndex].Tag
	s.byteIndex += size
	s.offset = end
	s.chunkIndex = lastIndex
	if s.chunks[lastIndex].End == end {
		s.chunkIndex++
	}
}

// FindTag returns the Tag of the access that transferred Bytes[index].
func (m *Message) FindTag(index int) Tag {
	for _, chunk := range m.Chunks {
		if chunk.End > m.Start+int64(index) {
			return chunk.Tag
		}
	}
	return m.Last
}

// Extend adds a later part to a message that outlives the Stream's buffer, so it keeps
// only the offsets and Tags.
func (m *Message) Extend(part *Message) {
	if !m.IsPresent() {
		m.Start, m.First = part.Start, part.First
	}
	m.End, m.Last = part.End, part.Last
	m.Bytes, m.Chunks = nil, nil
}
