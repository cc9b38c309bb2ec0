// Package gcmnonce computes the nonce of an AES-GCM message from its key and its tag.
package gcmnonce

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

// Size is that of a standard nonce.
const Size = 12

// RecoverNonce returns the nonce with which gcm, which must use block, produced ciphertext and tag.
// A tag is GHASH(header, ciphertext) xor E(nonce, 1), so the tag of the same ciphertext under the zero
// nonce cancels GHASH. A wrong key gives a nonce that fails authentication, except once in 2^32 attempts.
func RecoverNonce(block cipher.Block, gcm cipher.AEAD, header, ciphertext, tag []byte) []byte {
	zeroNonce := make([]byte, Size)
	plaintext := gcm.Seal(nil, zeroNonce, ciphertext, nil)[:len(ciphertext)]
	zeroTag := gcm.Seal(nil, zeroNonce, plaintext, header)[len(ciphertext):]
	counter := binary.BigEndian.AppendUint32(zeroNonce, 1)
	block.Encrypt(counter, counter)
	subtle.XORBytes(counter, counter, zeroTag)
	subtle.XORBytes(counter, counter, tag)
	block.Decrypt(counter, counter)
	return counter[:Size]
}
