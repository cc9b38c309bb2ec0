package tlsrecord

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"

	"reprise/internal/base/gcmnonce"
)

const tagSize, saltSize, explicitNonceSize = 16, 4, 8

// recordCipher decrypts the records of one direction under one key (RFC 5288, RFC 7905, and RFC 8446, section 5.2).
type recordCipher struct {
	key                       []byte
	aead                      cipher.AEAD
	isTLS12, hasExplicitNonce bool
	iv                        [gcmnonce.Size]byte // the nonce of the first record
	sequence                  uint64
}

// newRecordCipher assumes that record is the first under key. With a wrong key, openRecord fails for it.
func newRecordCipher(key, record []byte, isTLS12 bool) *recordCipher {
	created := &recordCipher{key: key, isTLS12: isTLS12}
	if len(key) == chaChaSize {
		created.aead, _ = chacha20poly1305.New(key[:chacha20poly1305.KeySize])
		copy(created.iv[:], key[chacha20poly1305.KeySize:])
		return created
	}
	block, _ := aes.NewCipher(key) // Keys holds valid sizes
	created.hasExplicitNonce = isTLS12
	created.aead, _ = cipher.NewGCM(block)
	if header, sealed := created.splitRecord(record); sealed != nil {
		size := len(sealed) - tagSize
		copy(created.iv[:], gcmnonce.RecoverNonce(block, created.aead, header, sealed[:size], sealed[size:]))
	}
	return created
}

// splitRecord returns the additional data, and the ciphertext with its tag. Both are nil if record is too short.
func (c *recordCipher) splitRecord(record []byte) (header, sealed []byte) {
	start := headerSize
	if c.hasExplicitNonce {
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
	if c.hasExplicitNonce {
		copy(nonce[saltSize:], record[headerSize:])
	} else {
		binary.BigEndian.PutUint64(nonce[saltSize:], binary.BigEndian.Uint64(nonce[saltSize:])^c.sequence)
	}
	content, err := c.aead.Open(nil, nonce[:], sealed, header)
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
