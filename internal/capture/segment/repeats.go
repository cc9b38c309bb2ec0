package segment

// The bytes that pass through a pipe are in the writes of one process and, divided differently, in the reads of
// another.
// A program also writes what it has just received. The general search skips too much of a large buffer to find such
// repeats, and its table forgets them. See journal/bulk-data.md.

import (
	"bytes"
	"math/bits"

	"reprise/internal/model/event"
)

const (
	// minRepeatingSize is the size from which a buffer is searched for repeats.
	minRepeatingSize = 2 << 10
	// The anchorSize bytes at each multiple of anchorSpacing in a piece without a repeat are in matcher.byAnchor.
	anchorSpacing, anchorSize, anchorBits = 512, 96, 14
	// A search for a repeat is made once for each piece. It may start at a buffer's header, which does not repeat.
	searchSize    = anchorSpacing + event.BufferHeaderSize
	pieceSize     = 16 << 10
	minRepeatSize = 256
)

// getAnchor samples the anchorSize bytes at position, since one word of text is seldom unique.
func (m *matcher) getAnchor(position int) *int32 {
	sample := (*[anchorSize]byte)(m.body[position:])[:]
	key := loadWord(sample, 0) + bits.RotateLeft64(loadWord(sample, 40), 21) +
		bits.RotateLeft64(loadWord(sample, anchorSize-8), 42)
	return &m.byAnchor[key*hashMultiplier>>(64-anchorBits)]
}

// searchLargeBuffer is searchMatches for [position, end), which lies in one block.
func (m *matcher) searchLargeBuffer(position, end int) {
	for position < end {
		if start, repeatEnd, offset := m.findRepeat(position, end); offset != 0 {
			m.writer.AddMatch(start, repeatEnd, offset)
			position = repeatEnd
			continue
		}
		pieceEnd := min(position+pieceSize, end)
		m.searchMatches(position, pieceEnd)
		for ; position+anchorSize <= pieceEnd; position += anchorSpacing {
			*m.getAnchor(position) = int32(position + m.base)
		}
		position = pieceEnd
	}
}

// findRepeat returns a match of at least minRepeatSize bytes that starts near position, or an offset of 0.
func (m *matcher) findRepeat(position, end int) (start, repeatEnd, offset int) {
	body := m.body
	for start = position; start < min(position+searchSize, end-minRepeatSize); start++ {
		source := int(*m.getAnchor(start)) - m.base
		if source < 0 || loadWord(body, source) != loadWord(body, start) {
			continue
		}
		if size := MeasureCommonPrefix(body[start:end], body[source:]); size >= minRepeatSize {
			repeatEnd, offset = start+size, start-source
			for start > max(offset, m.writer.GetPosition()) && body[start-1] == body[start-1-offset] {
				start--
			}
			return start, repeatEnd, offset
		}
	}
	return 0, 0, 0
}

// MeasureCommonPrefix returns the number of leading bytes in which left and right agree.
func MeasureCommonPrefix(left, right []byte) (size int) {
	for step := 4096; step > 0; step /= 8 {
		for size+step <= min(len(left), len(right)) && bytes.Equal(left[size:size+step], right[size:size+step]) {
			size += step
		}
	}
	return size
}
