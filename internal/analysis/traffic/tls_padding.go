package traffic

import (
	"encoding/binary"

	"reprise/internal/analysis/protocol/tlsrecord"
)

// handshakePadding describes how a client of TLS 1.3 pads its encrypted handshake, and therefore its alerts and key updates.
type handshakePadding struct {
	// blockMultiple is a multiple of the block size, or 0 without padding.
	blockMultiple int
	isMeasured    bool
}

// measureRecord returns the size of the record at the start of ciphertext, and the size of its padded plaintext in TLS 1.3.
func measureRecord(ciphertext []byte) (recordSize, paddedSize int) {
	const tagSize = 16
	size := int(binary.BigEndian.Uint16(ciphertext[3:]))
	return recordHeaderSize + size, size - tagSize
}

// addSend measures the first send with encrypted records, which in TLS 1.3 ends the handshake.
func (p *handshakePadding) addSend(ciphertext []byte) {
	const typeHandshake = 22
	// These are the sizes of a Finished without padding.
	const sha256FinishedSize, sha384FinishedSize = 4 + 32 + 1, 4 + 48 + 1
	if p.isMeasured {
		return
	}
	divisor := 0
	for previousType := byte(0); len(ciphertext) >= recordHeaderSize; {
		recordSize, paddedSize := measureRecord(ciphertext)
		switch {
		case ciphertext[0] == recordTypeData:
			for p.isMeasured = true; paddedSize > 0; {
				divisor, paddedSize = paddedSize, divisor%paddedSize
			}
		case ciphertext[0] == typeHandshake && previousType == recordTypeChangeCipherSpec && !tlsrecord.IsClientHello(ciphertext):
			p.isMeasured = true // by the Finished of TLS 1.2, whose alerts have their own record type
		}
		previousType, ciphertext = ciphertext[0], ciphertext[min(recordSize, len(ciphertext)):]
	}
	if divisor != sha256FinishedSize && divisor != sha384FinishedSize {
		p.blockMultiple = divisor
	}
}

// mayBeControlRecords reports whether ciphertext consists of complete records whose sizes a padded alert or key update can have.
func (p *handshakePadding) mayBeControlRecords(ciphertext []byte) bool {
	for p.blockMultiple > 0 && len(ciphertext) >= recordHeaderSize {
		recordSize, paddedSize := measureRecord(ciphertext)
		if recordSize > len(ciphertext) || paddedSize <= 0 || p.blockMultiple%paddedSize != 0 {
			return false
		}
		ciphertext = ciphertext[recordSize:]
	}
	return len(ciphertext) == 0
}
