package segment

import (
	"bytes"
	"encoding/binary"

	"reprise/internal/model/event"
)

const (
	// historySize bounds the buffers of a chained segment, and how far back they can repeat.
	historySize   = 1 << 17
	positionBits  = 13
	followerBits  = 12
	hitBits       = 13
	sizeCount     = 256
	byteClassBits = 3
)

// byteModel predicts the buffers of events from a ring of earlier ones. Buffers are those of their site
// again, or those that last followed the same request, or else are coded byte by byte. Each byte is
// predicted by an earlier position: at first the previous buffers of the same size, which mostly differ
// in a few fields, and after a difference the last position that followed the same bytes.
type byteModel struct {
	// output is the unused memory for decoded buffers.
	output []byte

	history [historySize]byte
	end     uint32 // where history is written next
	// followers are the buffers that last came after a payload hash.
	followers [1 << followerBits]historyRange
	// These hold positions in history, by the hash of the 8 and the 3 preceding bytes.
	afterLong, afterShort [1 << positionBits]uint32
	bySize                [2 * sizeCount]uint32

	sizes      [4][sizeCount]probability
	largeSizes numberModel
	isHit      [1 << hitBits]probability
	literals   [1 << (2 * byteClassBits)][256]probability
}

type historyRange struct{ start, size uint32 }

// bufferSite is the part of a site that predicts buffers.
type bufferSite struct {
	previous historyRange
	// The flags depend on whether there is a follower.
	isSame     [2]probability
	isFollower probability
}

// byteClasses tells the kinds of text apart, so that a digit predicts digits.
var byteClasses = func() (classes [256]uint8) {
	for class, span := range []string{"\x01\x1f", " \x7f", "az", "af", "AZ", "09", "\x80\xff"} {
		for value := int(span[0]); value <= int(span[1]); value++ {
			classes[value] = uint8(class + 1)
		}
	}
	return classes
}()

func (m *byteModel) allocate(size int) (buffers []byte, hasRoom bool) {
	if size > len(m.output) {
		return nil, false
	}
	buffers, m.output = m.output[:size:size], m.output[size:]
	return buffers, true
}

func (m *byteModel) getBytes(source historyRange) []byte {
	return m.history[source.start : source.start+source.size]
}

// codeBuffers codes buffers, which are not empty, and updates payloadHash.
func (m *byteModel) codeBuffers(c *coder, current *bufferSite, payloadHash *uint64, buffers event.Buffers) (_ event.Buffers, isValid bool) {
	follower := &m.followers[hashKey(*payloadHash, followerBits)]
	isSame := c.codeFlag(&current.isSame[min(follower.size, 1)], bytes.Equal(buffers, m.getBytes(current.previous)))
	switch {
	case isSame:
	case follower.size != 0 && c.codeFlag(&current.isFollower, bytes.Equal(buffers, m.getBytes(*follower))):
		current.previous = *follower
	default:
		if current.previous, isValid = m.codeNewBytes(c, current.previous, buffers); !isValid {
			return nil, false
		}
	}
	content := m.getBytes(current.previous)
	if len(content) > event.BufferHeaderSize && event.Role(content[0]) == event.RolePayload {
		*follower, *payloadHash = current.previous, 0
		for _, value := range content[:min(len(content), sizeCount)] {
			*payloadHash = *payloadHash*131 + uint64(value)
		}
	}
	if !c.isDecoding {
		return buffers, true
	}
	buffers, isValid = m.allocate(len(content))
	copy(buffers, content)
	for rest := buffers; isValid && len(rest) != 0; {
		_, _, rest, isValid = rest.Cut()
	}
	return buffers, isValid
}

// codeNewBytes adds content to the history. similar are the previous buffers of its site.
func (m *byteModel) codeNewBytes(c *coder, similar historyRange, content []byte) (added historyRange, isValid bool) {
	size := c.codeSymbol(m.sizes[hashKey(uint64(m.history[(similar.start+event.BufferHeaderSize)%historySize]), 2)][:], uint64(min(len(content), sizeCount-1)))
	if size == sizeCount-1 {
		size = c.codeNumber(&m.largeSizes, uint64(len(content)))
	}
	if size > historySize || c.isDecoding && size > uint64(len(m.output)) {
		return added, false
	}
	if m.end+uint32(size) > historySize {
		m.end = 0
	}
	added, m.end = historyRange{m.end, uint32(size)}, m.end+uint32(size)
	sameSize := &m.bySize[(size+sizeCount*uint64(m.history[similar.start%historySize]&1))%uint64(len(m.bySize))]
	source := *sameSize
	if *sameSize = added.start; source == 0 {
		source = similar.start
	}
	var recent, hits uint64 // the last 8 bytes, and a bit for each that was predicted
	for index := range added.size {
		position, value := added.start+index, byte(0)
		if !c.isDecoding {
			value = content[index]
		}
		long, short := &m.afterLong[hashKey(recent, positionBits)], &m.afterShort[hashKey(recent<<40, positionBits)]
		if hits&3 != 3 && index >= 8 {
			if m.loadPreceding(*long) == recent {
				source = *long
			} else if m.loadPreceding(*short)<<40 == recent<<40 {
				source = *short
			}
		}
		*long, *short = position, position
		predicted := m.history[source%historySize]
		isHit := c.codeFlag(&m.isHit[hashKey(recent<<48|hits&3<<8|uint64(predicted), hitBits)], value == predicted)
		if hits <<= 1; isHit {
			value, hits = predicted, hits|1
		} else {
			value = byte(c.codeSymbol(m.literals[byteClasses[byte(recent)]<<byteClassBits|byteClasses[predicted]][:], uint64(value)))
		}
		m.history[position%historySize], recent, source = value, recent<<8|uint64(value), source+1
	}
	return added, true
}

// loadPreceding returns the 8 bytes before position, the last in the lowest bits.
func (m *byteModel) loadPreceding(position uint32) uint64 {
	return binary.BigEndian.Uint64(m.history[max(position, 8)-8:])
}
