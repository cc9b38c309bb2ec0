package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"reprise/internal/base/gcmnonce"
)

const tagSize, saltSize, explicitNonceSize = 16, 4, 8

// recordCipher decrypts the records of one direction under one key (RFC 5288, section 3, and RFC 8446, section 5.2).
type recordCipher struct {
	key      []byte
	gcm      cipher.AEAD
	isTLS12  bool
	iv       [gcmnonce.Size]byte // the nonce of the first record
	sequence uint64
}

// newRecordCipher assumes that record is the first under key. With a wrong key, openRecord fails for it.
func newRecordCipher(key, record []byte, isTLS12 bool) *recordCipher {
	block, _ := aes.NewCipher(key) // Keys holds valid sizes
	created := &recordCipher{key: key, isTLS12: isTLS12}
	created.gcm, _ = cipher.NewGCM(block)
	if header, sealed := created.splitRecord(record); sealed != nil {
		size := len(sealed) - tagSize
		copy(created.iv[:], gcmnonce.RecoverNonce(block, created.gcm, header, sealed[:size], sealed[size:]))
	}
	return created
}

// splitRecord returns the additional data, and the ciphertext with its tag. Both are nil if record is too short.
func (c *recordCipher) splitRecord(record []byte) (header, sealed []byte) {
	start := headerSize
	if c.isTLS12 {
		start += explicitNonceSize
	}
	if len(record) < start+tagSize {
		return nil, nil
	}
	if !c.isTLS12 {
		return record[:headerSize], record[start:]
	}
	header = append(binary.BigEndian.AppendUint64(nil, c.sequence), record[:lengthOffset]...)
	return binary.BigEndian.AppendUint16(header, uint16(len(record)-start-tagSize)), record[start:]
}

// openRecord decrypts the next record. If it is not authentic, c is unchanged.
func (c *recordCipher) openRecord(record []byte) (contentType byte, content []byte, isAuthentic bool) {
	header, sealed := c.splitRecord(record)
	if sealed == nil {
		return 0, nil, false
	}
	nonce := c.iv
	if c.isTLS12 {
		copy(nonce[saltSize:], record[headerSize:])
	} else {
		binary.BigEndian.PutUint64(nonce[saltSize:], binary.BigEndian.Uint64(nonce[saltSize:])^c.sequence)
	}
	content, err := c.gcm.Open(nil, nonce[:], sealed, header)
	if err != nil {
		return 0, nil, false
	}
	c.sequence++
	if c.isTLS12 {
		return record[0], content, true
	}
	content = bytes.TrimRight(content, "\x00")
	if len(content) == 0 {
		return 0, nil, true
	}
	return content[len(content)-1], content[:len(content)-1], true
}
