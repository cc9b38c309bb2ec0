package ssh

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/des" //nolint:gosec // it only decrypts what a recorded client negotiated
	"encoding/binary"
	"errors"
	"math/big"
	"strings"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/poly1305" //nolint:staticcheck // OpenSSH's construction is not the AEAD of RFC 8439

	"reprise/internal/base/gcmnonce"
)

const (
	lengthSize, aeadTagSize          = 4, 16
	minPaddingSize                   = 4
	minPacketLength, maxPacketLength = 1 + 1 + minPaddingSize, 1 << 18
	gcmNonceSize                     = gcmnonce.Size
)

var (
	errIncomplete = errors.New("the SSH packet is incomplete")
	errCorrupt    = errors.New("an SSH packet does not decrypt")
)

type cipherMode uint8

const (
	modeNone cipherMode = iota
	modeCTR
	modeCBC
	modeGCM
	modeChaCha
)

// suite holds the algorithms of one direction.
type suite struct {
	mode             cipherMode
	isTripleDES      bool
	keySize, ivSize  int
	tagSize          int
	isEncryptThenMAC bool
}

var cipherSuites = map[string]suite{
	"chacha20-poly1305@openssh.com": {mode: modeChaCha, keySize: 2 * chacha20.KeySize, tagSize: aeadTagSize},
	"aes128-gcm@openssh.com":        {mode: modeGCM, keySize: 16, ivSize: gcmNonceSize, tagSize: aeadTagSize},
	"aes256-gcm@openssh.com":        {mode: modeGCM, keySize: 32, ivSize: gcmNonceSize, tagSize: aeadTagSize},
	"aes128-ctr":                    {mode: modeCTR, keySize: 16, ivSize: aes.BlockSize},
	"aes192-ctr":                    {mode: modeCTR, keySize: 24, ivSize: aes.BlockSize},
	"aes256-ctr":                    {mode: modeCTR, keySize: 32, ivSize: aes.BlockSize},
	"aes128-cbc":                    {mode: modeCBC, keySize: 16, ivSize: aes.BlockSize},
	"aes192-cbc":                    {mode: modeCBC, keySize: 24, ivSize: aes.BlockSize},
	"aes256-cbc":                    {mode: modeCBC, keySize: 32, ivSize: aes.BlockSize},
	"3des-cbc":                      {mode: modeCBC, isTripleDES: true, keySize: 24, ivSize: des.BlockSize},
}

var macSizes = map[string]int{
	"hmac-sha2-256": 32, "hmac-sha2-512": 64, "hmac-sha1": 20, "hmac-sha1-96": 12, "hmac-md5": 16, "hmac-md5-96": 12, "umac-64": 8, "umac-128": 16,
}

func findSuite(cipherName, macName string) (found suite, isSupported bool) {
	if found = cipherSuites[cipherName]; found.mode == modeCTR || found.mode == modeCBC {
		macName, found.isEncryptThenMAC = strings.CutSuffix(strings.TrimSuffix(macName, "@openssh.com"), "-etm")
		found.tagSize = macSizes[macName]
	}
	return found, found.tagSize > 0
}

// packetCipher decrypts one direction. The zero value reads the packets before the first NEWKEYS.
// The keys of a separate MAC are not recorded, so such a MAC is skipped.
type packetCipher struct {
	suite
	key, iv []byte
	// block and gcm are nil until expandKey, and again in a restored snapshot.
	block cipher.Block `snapshot:"-"`
	gcm   cipher.AEAD  `snapshot:"-"`
}

// newPacketCipher returns nil if the sizes are not those of the suite. GCM needs no iv.
func newPacketCipher(selected suite, key, iv []byte) *packetCipher {
	if len(key) != selected.keySize || len(iv) != selected.ivSize && selected.mode != modeGCM {
		return nil
	}
	created := &packetCipher{suite: selected, key: key, iv: iv}
	if selected.mode == modeGCM {
		created.iv = nil
	}
	return created
}

// expandKey sets block and gcm if the mode needs them. The size of key is valid.
func (c *packetCipher) expandKey() {
	switch {
	case c.block != nil || c.mode == modeNone || c.mode == modeChaCha:
	case c.isTripleDES:
		c.block, _ = des.NewTripleDESCipher(c.key) //nolint:gosec // see the import
	default:
		if c.block, _ = aes.NewCipher(c.key); c.mode == modeGCM {
			c.gcm, _ = cipher.NewGCM(c.block)
		}
	}
}

// openPacket returns the payload of the first packet of content, and its size there. After an error, c is unchanged.
func (c *packetCipher) openPacket(content []byte, sequence uint32) (payload []byte, size int, err error) {
	c.expandKey()
	length, err := c.readLength(content, sequence)
	if err != nil {
		return nil, 0, err
	}
	if size = lengthSize + length + c.tagSize; len(content) < size {
		return nil, 0, errIncomplete
	}
	body, nextIV := c.decryptBody(content[:lengthSize+length], content[lengthSize+length:size], sequence)
	if body == nil || body[0] < minPaddingSize || int(body[0]) >= length-1 {
		return nil, 0, errCorrupt
	}
	c.iv = nextIV
	return body[1 : length-int(body[0])], size, nil
}

// getCiphertextStart returns the offset of the first block of a packet in CTR and CBC mode.
func (c *packetCipher) getCiphertextStart() int {
	if c.isEncryptThenMAC {
		return lengthSize
	}
	return 0
}

func (c *packetCipher) readLength(content []byte, sequence uint32) (int, error) {
	usesBlocks, headerSize := c.mode == modeCTR || c.mode == modeCBC, lengthSize
	if usesBlocks {
		headerSize = c.ivSize
	}
	if len(content) < headerSize {
		return 0, errIncomplete
	}
	header := content[:headerSize]
	if c.mode == modeChaCha {
		header = applyChaCha(c.key[chacha20.KeySize:], sequence, 0, header)
	} else if usesBlocks && !c.isEncryptThenMAC {
		header, _ = c.decryptBlocks(header)
	}
	length := int(binary.BigEndian.Uint32(header))
	if length < minPacketLength || length > maxPacketLength || usesBlocks && (lengthSize+length-c.getCiphertextStart())%c.ivSize != 0 {
		return 0, errCorrupt
	}
	return length, nil
}

// decryptBody returns what follows the length of packet, or nil if tag is wrong.
func (c *packetCipher) decryptBody(packet, tag []byte, sequence uint32) (body, nextIV []byte) {
	switch c.mode {
	case modeNone:
		return packet[lengthSize:], nil
	case modeChaCha:
		key := c.key[:chacha20.KeySize]
		if !poly1305.Verify((*[aeadTagSize]byte)(tag), packet, (*[32]byte)(applyChaCha(key, sequence, 0, make([]byte, 32)))) {
			return nil, nil
		}
		return applyChaCha(key, sequence, 1, packet[lengthSize:]), nil
	case modeGCM:
		nonce := bytes.Clone(c.iv)
		if nonce == nil { // OpenSSH passes it to libcrypto by no hooked function
			nonce = gcmnonce.RecoverNonce(c.block, c.gcm, packet[:lengthSize], packet[lengthSize:], tag)
		}
		body, _ = c.gcm.Open(nil, nonce, packet[lengthSize:len(packet)+len(tag)], packet[:lengthSize]) // nil after an error
		binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])+1)
		return body, nonce
	default:
		plaintext, nextIV := c.decryptBlocks(packet[c.getCiphertextStart():])
		return plaintext[lengthSize-c.getCiphertextStart():], nextIV
	}
}

func (c *packetCipher) decryptBlocks(ciphertext []byte) (plaintext, nextIV []byte) {
	plaintext = make([]byte, len(ciphertext))
	if c.mode == modeCBC {
		cipher.NewCBCDecrypter(c.block, c.iv).CryptBlocks(plaintext, ciphertext)
		return plaintext, bytes.Clone(ciphertext[len(ciphertext)-c.ivSize:])
	}
	cipher.NewCTR(c.block, c.iv).XORKeyStream(plaintext, ciphertext)
	counter := new(big.Int).SetBytes(c.iv)
	return plaintext, counter.Add(counter, big.NewInt(int64(len(ciphertext)/c.ivSize))).FillBytes(make([]byte, 1+c.ivSize))[1:]
}

// applyChaCha returns content xor the key stream that starts at the block with blockIndex.
func applyChaCha(key []byte, sequence, blockIndex uint32, content []byte) []byte {
	stream, _ := chacha20.NewUnauthenticatedCipher(key, binary.BigEndian.AppendUint32(make([]byte, 8, chacha20.NonceSize), sequence)) // the sizes are valid
	stream.SetCounter(blockIndex)
	result := make([]byte, len(content))
	stream.XORKeyStream(result, content)
	return result
}
