package traffic

import (
	"errors"

	"reprise/internal/analysis/protocol"
)

const (
	// maxPlaintextSize is that of one TLS record, and maxOverhead bounds what encryption adds to it.
	maxPlaintextSize, maxOverhead = 1 << 14, 80
	// maxControlSize is that of a KeyUpdate of TLS 1.3, which resembles data and is longer than an alert.
	maxControlSize = 5 + 1 + 16
)

var errInterruptedWrite = errors.New("a TLS write did not complete, so its plaintext is not recorded")

// unclaimedSends are those since the last plaintext of a session whose hooks report a write after its ciphertext.
type unclaimedSends struct {
	parts []sendPart
	// content is their ciphertext, up to protocol.MaxBufferedSize.
	content []byte
	size    int
}

// sendPart is the send that ends at endOffset of the ciphertext.
type sendPart struct {
	tag       protocol.Tag
	endOffset int
}

func (u *unclaimedSends) addSend(sent chunk) {
	if u.size == 0 && measureFirstData(sent.content) <= maxControlSize && len(sent.content) < minPartSize {
		return
	}
	u.content = append(u.content, sent.content[:min(len(sent.content), protocol.MaxBufferedSize-len(u.content))]...)
	u.size += len(sent.content)
	u.parts = append(u.parts, sendPart{sent.tag, u.size})
}

func (u *unclaimedSends) clearSends() {
	if u.parts, u.content, u.size = u.parts[:0], u.content[:0], 0; cap(u.content) > maxPlaintextSize {
		*u = unclaimedSends{}
	}
}

// addWrittenPlaintext divides plaintext among the sends that carried it, since a server acts on each record as it arrives.
// The overhead of records is uniform, so the sizes give each offset to within one record. No byte gets a later send than its own.
func (d *Decoder) addWrittenPlaintext(connection *Connection, plaintext []byte) {
	state, startOffset := connection.tls, 0
	if sends := &state.unclaimed; len(plaintext) > maxPlaintextSize && len(sends.parts) > 1 {
		for _, part := range sends.parts[:len(sends.parts)-1] {
			endOffset := min(int(float64(part.endOffset)/float64(sends.size)*float64(len(plaintext)))+maxOverhead, len(plaintext))
			if endOffset > startOffset {
				d.addDecryptedChunk(connection, chunk{plaintext[startOffset:endOffset], part.tag, true})
			}
			startOffset = endOffset
		}
	}
	if startOffset < len(plaintext) {
		d.addDecryptedChunk(connection, chunk{plaintext[startOffset:], state.lastSend, true})
	}
	state.unclaimed.clearSends()
}

// flushUnclaimedSends makes an undecoded request of a write that the end of its connection has interrupted.
func (c *Connection) flushUnclaimedSends() {
	state := c.tls
	if state == nil || !c.IsTLS || state.isDecrypted || state.unclaimed.size == 0 || state.padding.mayBeControlRecords(state.unclaimed.content) {
		return
	}
	c.decoder.StopDecoding(errInterruptedWrite)
	content, startOffset := state.unclaimed.content, 0
	for _, part := range state.unclaimed.parts {
		endOffset := min(part.endOffset, len(content))
		c.addChunk(chunk{content[startOffset:endOffset], part.tag, true})
		startOffset = endOffset
	}
	state.unclaimed, state.hasInterruptedWrite = unclaimedSends{}, true
}
