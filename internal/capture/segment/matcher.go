package segment

import (
	"encoding/binary"
	"math"
	"math/bits"

	"reprise/internal/capture/segment/zstdframe"
	"reprise/internal/model/event"
)

const (
	maxTableBits = 14
	// Buffers of these sizes, header included, are looked up as a whole. The content of a shorter
	// one, as from a shell that reads one byte at a time, takes less space as literals.
	minMessageSize, maxMessageSize = 9, 256
	// minSearchedSize is the least run of literals in which a search at every position is worth its time.
	minSearchedSize = 24
	hashMultiplier  = 0x9e3779b97f4a7c15
)

// matcher compresses a body. A general compressor hashes every position. Most buffers
// of a script, however, repeat an earlier one, or differ in a few fields from the previous one of
// their length, so this one searches only what those two candidates leave.
type matcher struct {
	writer zstdframe.Writer
	body   []byte // including zstdframe.Padding
	// The tables hold positions plus base. Those of earlier bodies are below base, so the output depends on the body alone.
	base      int
	hashShift int                      // a small body uses only the start of each table, which stays in the cache
	byPrefix  [1 << maxTableBits]int32 // by the hash of the bytes that start there
	byContent [1 << maxTableBits]int32 // by the hash of the buffer that starts there
	byAnchor  [1 << anchorBits]int32   // see repeats.go
	byLength  [2 * maxMessageSize]int32
}

// appendFrame appends the frame of body, which has zstdframe.Padding and is not empty.
func (m *matcher) appendFrame(output, body []byte, columnSizes [columnCount]int) []byte {
	if m.base == 0 || m.base+len(body) > math.MaxInt32 {
		*m = matcher{base: 1}
	}
	m.body = body[:len(body)+zstdframe.Padding]
	m.hashShift = 64 - min(max(bits.Len(uint(len(body)))-3, 6), maxTableBits)
	m.writer.Start(output, body)
	controlEnd := columnSizes[columnControl]
	m.compressBytes(0, controlEnd, m.searchMatches)
	timesEnd := controlEnd + columnSizes[columnTimes]
	m.compressTimes(controlEnd, timesEnd)
	m.compressBuffers(timesEnd, len(body))
	m.base, m.body = m.base+len(body), nil
	return m.writer.Finish()
}

// compressBytes writes [start, end) as blocks of its own.
func (m *matcher) compressBytes(start, end int, search func(start, end int)) {
	for start < end {
		blockEnd := min(start+zstdframe.MaxBlockSize, end)
		search(start, blockEnd)
		m.writer.EndBlock(blockEnd)
		start = blockEnd
	}
}

// compressTimes writes [start, end) without matches. Huffman coding halves the times of a tight loop, but
// saves too little of those of network calls to be worth its time. A first, short block tells them apart.
func (m *matcher) compressTimes(start, end int) {
	const sampleSize = 2 << 10
	position, isCompressible := start, false
	if end-start > sampleSize {
		position += sampleSize
		isCompressible = m.writer.EndBlock(position) < sampleSize*3/4
	}
	for position < end {
		if position = min(position+zstdframe.MaxBlockSize, end); isCompressible {
			m.writer.EndBlock(position)
		} else {
			m.writer.EndRawBlock(position)
		}
	}
}

// compressBuffers writes [position, end), which holds event.Buffers.
func (m *matcher) compressBuffers(position, end int) {
	blockStart := position
	for position < end {
		next := position + event.BufferHeaderSize + int(binary.LittleEndian.Uint32(m.body[position+1:]))
		if next-blockStart > zstdframe.MaxBlockSize && position != blockStart {
			m.writer.EndBlock(position)
			blockStart = position
		}
		switch size := next - position; {
		case size > zstdframe.MaxBlockSize:
			m.compressBytes(position, next, m.searchLargeBuffer)
			blockStart = next
		case size >= minRepeatingSize:
			m.searchLargeBuffer(position, next)
		case size > maxMessageSize:
			m.searchMatches(position, next)
		default:
			m.matchMessage(position, next)
		}
		position = next
	}
	if blockStart < end {
		m.writer.EndBlock(end)
	}
}

func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+8])
}

func (m *matcher) getIndex(key uint64) uint64 {
	return key * hashMultiplier >> (m.hashShift & 63) % (1 << maxTableBits)
}

// replaceEntry stores position in a table, and returns the distance to the position that was there, or 0.
func (m *matcher) replaceEntry(entry *int32, position int) (offset int) {
	previous := int(*entry) - m.base
	if *entry = int32(position + m.base); previous < 0 {
		return 0
	}
	return position - previous
}

// matchMessage finds the matches of one buffer of at most maxMessageSize bytes.
func (m *matcher) matchMessage(start, end int) {
	body, size := m.body, end-start
	if offset := m.writer.GetLastOffset(); offset != 0 && loadWord(body, end-8) == loadWord(body, end-8-offset) && m.isRepeated(start, end, offset) {
		m.addMatch(start, end, offset) // scripts repeat whole series of calls
		return
	}
	hash, position := uint64(0), start
	for ; position+8 < end; position += 8 {
		hash = bits.RotateLeft64(hash, 13) + loadWord(body, position)
	}
	hash = bits.RotateLeft64(hash, 13) + loadWord(body, position)<<(8*(position+8-end)&63)
	repeatOffset := m.replaceEntry(&m.byContent[m.getIndex(hash)], start)
	similarOffset := m.replaceEntry(&m.byLength[(size+37*int(body[start+event.BufferHeaderSize]))%len(m.byLength)], start)
	if repeatOffset != 0 && size >= minMessageSize && m.isRepeated(start, end, repeatOffset) {
		m.addMatch(start, end, repeatOffset)
		return
	}
	for window := start; window < end && similarOffset != 0; window += 64 {
		equal := compareBytes(body, window, min(end-window, 64), similarOffset)
		starts := equal & (equal >> 1) // of runs of at least 5
		starts &= starts >> 2 & (equal >> 4)
		for starts != 0 {
			first := bits.TrailingZeros64(starts)
			last := first + bits.TrailingZeros64(^(equal >> first))
			if window+first-start >= minSearchedSize {
				m.searchMatches(start, window+first)
			}
			m.addMatch(window+first, window+last, similarOffset)
			start, starts = window+last, starts>>(last-1)>>1<<(last-1)<<1
		}
	}
	if end-start >= minSearchedSize {
		m.searchMatches(start, end)
	}
}

func (m *matcher) isRepeated(start, end, offset int) bool {
	return string(m.body[start:end]) == string(m.body[start-offset:end-offset])
}

// compareBytes returns a bit for each of size bytes from start on, at most 64, which is set if the byte repeats that at offset.
func compareBytes(body []byte, start, size, offset int) (equal uint64) {
	const lowBits, gather = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	current, earlier := (*[64]byte)(body[start:]), (*[64]byte)(body[start-offset:])
	for index := 0; index < size; index += 8 {
		difference := binary.LittleEndian.Uint64(current[index&56:]) ^ binary.LittleEndian.Uint64(earlier[index&56:])
		isZero := ^(difference&lowBits + lowBits | difference | lowBits) // the highest bit of each byte
		equal |= isZero * gather >> 56 << (index & 56)
	}
	return equal & (math.MaxUint64 >> ((64 - size) & 63))
}

// addMatch extends a match over up to 8 pending literals.
func (m *matcher) addMatch(start, end, offset int) {
	if start-offset >= 8 {
		equalCount := bits.LeadingZeros64(loadWord(m.body, start-8)^loadWord(m.body, start-offset-8)) / 8
		start = max(start-equalCount, m.writer.GetPosition())
	}
	m.writer.AddMatch(start, end, offset)
}

// searchMatches is the general search in [position, end). Its steps grow while it finds nothing.
func (m *matcher) searchMatches(position, end int) {
	const hashedSize, stepShift = 6, 5
	body := m.body
	for literalStart := position; position+hashedSize <= end; {
		prefix := loadWord(body, position) << (64 - 8*hashedSize)
		offset := m.replaceEntry(&m.byPrefix[m.getIndex(prefix)], position)
		if offset == 0 || loadWord(body, position-offset)<<(64-8*hashedSize) != prefix {
			position += 1 + (position-literalStart)>>stepShift
			continue
		}
		matchEnd := position + hashedSize
		for matchEnd < end {
			difference := loadWord(body, matchEnd) ^ loadWord(body, matchEnd-offset)
			if matchEnd += bits.TrailingZeros64(difference) / 8; difference != 0 {
				break
			}
		}
		matchEnd = min(matchEnd, end)
		m.addMatch(position, matchEnd, offset)
		position, literalStart = matchEnd, matchEnd
	}
}
