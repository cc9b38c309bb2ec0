package ssh

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"golang.org/x/crypto/chacha20"
)

// maxInputCount bounds each list of Keys. One key generation of NTRU Prime takes up to 1,524 random inputs.
const maxInputCount = 4096

// maxSecretCount bounds the shared secrets. A client derives its keys right after the exchange.
const maxSecretCount = 512

// IsSharedSecret tells a shared secret from the key of a cipher.
func IsSharedSecret(key []byte) bool {
	const lengthSize = 4
	return len(key) > lengthSize && int(binary.BigEndian.Uint32(key)) == len(key)-lengthSize
}

// maxRandomSize is the size of the largest random input of a key generation.
const maxRandomSize = 4 * ntruDegree

// Keys holds the recent key material of one process, which all its sessions search. The zero Keys is empty.
type Keys struct {
	candidates   []keyCandidate
	lastIV       []byte
	randomInputs [][]byte
	// secrets may be values of K, in its wire encoding.
	secrets [][]byte
}

type keyCandidate struct{ key, iv []byte }

func appendRecent[T any](list []T, added T) []T {
	return append(list[max(len(list)+1-maxInputCount, 0):], added)
}

// AddCipherKey takes the arguments of one initialization of a cipher. A key without an IV gets the previous one.
// It also takes a shared secret as key, which starts with its length.
func (k *Keys) AddCipherKey(key, iv []byte) {
	if IsSharedSecret(key) {
		if !slices.ContainsFunc(k.secrets, func(known []byte) bool { return bytes.Equal(known, key) }) {
			k.secrets = append(k.secrets[max(len(k.secrets)+1-maxSecretCount, 0):], bytes.Clone(key))
		}
		return
	}
	if len(iv) > 0 {
		k.lastIV = bytes.Clone(iv)
	}
	if len(key) > 0 {
		k.candidates = appendRecent(k.candidates, keyCandidate{bytes.Clone(key), k.lastIV})
	}
}

// AddRandomInput takes the result of one call of a random generator.
func (k *Keys) AddRandomInput(content []byte) {
	if len(content) <= maxRandomSize {
		k.randomInputs = appendRecent(k.randomInputs, bytes.Clone(content))
	}
}

// DropOldKeys keeps only the most recent material. Call it only while no Session.IsExchangingKeys.
func (k *Keys) DropOldKeys() {
	const keptCount = 8
	k.candidates = k.candidates[max(len(k.candidates)-keptCount, 0):]
	k.randomInputs = k.randomInputs[max(len(k.randomInputs)-keptCount, 0):]
	k.secrets = k.secrets[max(len(k.secrets)-keptCount, 0):]
}

// listCiphers yields a cipher for each key that fits the suite, the newest first. content starts with a packet.
func (k *Keys) listCiphers(selected suite, content []byte, sequence uint32) iter.Seq[*packetCipher] {
	return func(yield func(*packetCipher) bool) {
		for _, candidate := range slices.Backward(k.candidates) {
			if selected.mode != modeChaCha {
				if created := newPacketCipher(selected, candidate.key, candidate.iv); created != nil && !yield(created) {
					return
				}
			} else if !k.yieldChaChaPairs(selected, candidate.key, content, sequence, yield) {
				return
			}
		}
	}
}

// yieldChaChaPairs combines lengthKey, if it decrypts a plausible length, with each key for the body.
func (k *Keys) yieldChaChaPairs(selected suite, lengthKey, content []byte, sequence uint32, yield func(*packetCipher) bool) bool {
	if len(lengthKey) != chacha20.KeySize {
		return true
	}
	if _, err := newPacketCipher(selected, slices.Concat(lengthKey, lengthKey), nil).readLength(content, sequence); err != nil {
		return true
	}
	for _, candidate := range slices.Backward(k.candidates) {
		if created := newPacketCipher(selected, slices.Concat(candidate.key, lengthKey), nil); created != nil && !yield(created) {
			return false
		}
	}
	return true
}
