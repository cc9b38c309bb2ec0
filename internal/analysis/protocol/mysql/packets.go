package mysql

import (
	"bytes"
	"encoding/binary"
)

const (
	headerSize     = 4         // three bytes of size, and a sequence number
	maxPayloadSize = 1<<24 - 1 // a packet of this size is continued by the next
)

// The first bytes of the server's packets.
const (
	markerOK        = 0x00
	markerMoreData  = 0x01
	markerNull      = 0xfb // also the request for a local file
	markerEOF       = 0xfe
	markerError     = 0xff
	protocolVersion = 10
)

// cutPacket returns the payload of the first packet, joined with its continuations. size is 0 if it is incomplete.
func cutPacket(content []byte) (payload []byte, size int) {
	var parts [][]byte
	for len(content)-size >= headerSize {
		start := size + headerSize
		if size = start + int(binary.LittleEndian.Uint32(content[size:])&maxPayloadSize); size > len(content) {
			break
		}
		if size-start < maxPayloadSize && parts == nil {
			return content[start:size], size
		}
		if parts = append(parts, content[start:size]); size-start < maxPayloadSize {
			return bytes.Join(parts, nil), size
		}
	}
	return nil, 0
}

// reader consumes the fields of a payload. Past its end it returns zeros and sets isTruncated.
type reader struct {
	content     []byte
	isTruncated bool
}

func (r *reader) takeBytes(size uint64) []byte {
	if size > uint64(len(r.content)) {
		r.content, r.isTruncated = nil, true
		return nil
	}
	taken := r.content[:size]
	r.content = r.content[size:]
	return taken
}

// takeInteger reads up to 8 bytes in little-endian order.
func (r *reader) takeInteger(size uint64) uint64 {
	var padded [8]byte
	copy(padded[:], r.takeBytes(size))
	return binary.LittleEndian.Uint64(padded[:])
}

// takeLength reads a length-encoded integer.
func (r *reader) takeLength() uint64 {
	switch first := r.takeInteger(1); first {
	case 0xfc:
		return r.takeInteger(2)
	case 0xfd:
		return r.takeInteger(3)
	case 0xfe:
		return r.takeInteger(8)
	default:
		return first
	}
}

// takeString reads a length-encoded string.
func (r *reader) takeString() []byte { return r.takeBytes(r.takeLength()) }

// takeTerminated reads up to a zero byte, or to the end.
func (r *reader) takeTerminated() (text []byte) {
	text, r.content, _ = bytes.Cut(r.content, []byte{0})
	return text
}
