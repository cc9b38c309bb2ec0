package segment

import "encoding/binary"

// scanner reads a header or a column. After a read past the end it returns zeros and
// hasFailed is set, so callers check once.
type scanner struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (s *scanner) fail() { s.offset, s.hasFailed = len(s.data), true }

// isComplete reports whether exactly all bytes were read.
func (s *scanner) isComplete() bool { return !s.hasFailed && s.offset == len(s.data) }

func (s *scanner) readByte() byte {
	if s.offset >= len(s.data) {
		s.hasFailed = true
		return 0
	}
	s.offset++
	return s.data[s.offset-1]
}

func (s *scanner) readUvarint() uint64 {
	var value uint64
	for offset, shift := s.offset, 0; offset < len(s.data) && shift < 64; offset, shift = offset+1, shift+7 {
		next := s.data[offset]
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			s.offset = offset + 1
			return value
		}
	}
	s.fail()
	return 0
}

func (s *scanner) readVarint() int64 { return decodeZigzag(s.readUvarint()) }

func decodeZigzag(zigzag uint64) int64 { return int64(zigzag>>1) ^ -int64(zigzag&1) }

// readCount reads the length of a list whose elements take at least elementSize bytes each.
func (s *scanner) readCount(elementSize int) int {
	count := s.readUvarint()
	if count > uint64((len(s.data)-s.offset)/elementSize) {
		s.fail()
		return 0
	}
	return int(count)
}

// readBytes returns nil if fewer than size bytes remain.
func (s *scanner) readBytes(size int) []byte {
	if size > len(s.data)-s.offset {
		s.fail()
		return nil
	}
	s.offset += size
	return s.data[s.offset-size : s.offset : s.offset]
}

func (s *scanner) readUint64() uint64 {
	var field [8]byte
	copy(field[:], s.readBytes(len(field)))
	return binary.LittleEndian.Uint64(field[:])
}

func (s *scanner) readString() string { return string(s.readBytes(s.readCount(1))) }
