package traffic

import (
	"encoding/binary"
	"math"
)

const recordHeaderSize, recordTypeData = 5, 23

// recordScanner finds the ends of the TLS records that a client sends.
type recordScanner struct {
	header                  [recordHeaderSize]byte
	headerSize, scannedSize int
}

// measureCapacity returns an upper bound of the plaintext in the records that the next send completes, which is exact for full
// records. After an invalid header, as with kernel TLS, it returns math.MaxInt and expects a header at the following send.
func (s *recordScanner) measureCapacity(ciphertext []byte) (capacity int) {
	const firstRecordType, majorVersion, minOverhead = 20, 3, 8
	for len(ciphertext) > 0 {
		copiedSize := copy(s.header[s.headerSize:], ciphertext)
		if s.headerSize, ciphertext = s.headerSize+copiedSize, ciphertext[copiedSize:]; s.headerSize < recordHeaderSize {
			break
		}
		if s.header[0] < firstRecordType || s.header[0] > recordTypeData || s.header[1] != majorVersion {
			*s = recordScanner{}
			return math.MaxInt
		}
		size := int(binary.BigEndian.Uint16(s.header[3:]))
		partSize := min(size-s.scannedSize, len(ciphertext))
		if s.scannedSize, ciphertext = s.scannedSize+partSize, ciphertext[partSize:]; s.scannedSize < size {
			break
		}
		if s.header[0] == recordTypeData {
			capacity += min(max(size-minOverhead, 0), maxPlaintextSize)
		}
		*s = recordScanner{}
	}
	return capacity
}

// addUnsentPlaintext gives the last send up to capacity bytes of the plaintext that was recorded before it.
func (d *Decoder) addUnsentPlaintext(connection *Connection, capacity int) {
	state := connection.tls
	for len(state.unsent) > 0 && capacity > 0 {
		part := state.unsent[0]
		if len(part) <= capacity {
			state.unsent[0], state.unsent = nil, state.unsent[1:]
		} else {
			part, state.unsent[0] = part[:capacity], part[capacity:]
		}
		capacity -= len(part)
		d.addDecryptedChunk(connection, chunk{part, state.lastSend, true})
	}
	state.hasPartialWrite = len(state.unsent) > 0
}

// flushTLSWrites decodes the writes that the end of a connection has interrupted. Its last send may be incompletely recorded.
func (d *Decoder) flushTLSWrites(connection *Connection) {
	if connection.tls != nil && connection.tls.hasPartialWrite {
		d.addUnsentPlaintext(connection, math.MaxInt)
	}
	connection.flushUnclaimedSends()
}
