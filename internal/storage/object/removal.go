package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
)

// The data of a tombstone is a sequence of removals, little-endian:
//
//	 0  [12]byte  fingerprint of the key
//	12  u32       number of entries up to which the object is removed
const (
	fingerprintSize = 12
	RemovalSize     = fingerprintSize + 4
)

// Fingerprint is the start of the SHA-256 of an encoded key. With 10^9 removed and
// 10^10 later objects, the probability of any collision between them is about 10^-10.
type Fingerprint [fingerprintSize]byte

// GetFingerprint returns the fingerprint of the key.
func (k Key) GetFingerprint() Fingerprint {
	digest := sha256.Sum256(appendKey(make([]byte, 0, 256), k))
	return Fingerprint(digest[:])
}

// Removal names a removed object. A stream that has grown past Length is not
// removed, because its tail may have been saved.
type Removal struct {
	Fingerprint Fingerprint
	Length      uint32
}

// NewRemoval returns the removal of an object as it was listed.
func NewRemoval(info Info) Removal {
	if info.Kind != KindStream {
		info.Length = math.MaxUint32
	}
	return Removal{Fingerprint: info.GetFingerprint(), Length: uint32(min(info.Length, math.MaxUint32))}
}

// AppendRemoval appends removal to the data of a tombstone.
func AppendRemoval(data []byte, removal Removal) []byte {
	return binary.LittleEndian.AppendUint32(append(data, removal.Fingerprint[:]...), removal.Length)
}

// DecodeRemovals parses the data of a tombstone.
func DecodeRemovals(data []byte) ([]Removal, error) {
	if len(data)%RemovalSize != 0 {
		return nil, fmt.Errorf("removal list has %d bytes, expected a multiple of %d", len(data), RemovalSize)
	}
	removals := make([]Removal, len(data)/RemovalSize)
	for index := range removals {
		encoded := data[index*RemovalSize:]
		removals[index] = Removal{Fingerprint: Fingerprint(encoded), Length: binary.LittleEndian.Uint32(encoded[fingerprintSize:])}
	}
	return removals, nil
}

// GetTombstoneKey returns the key of the tombstone with the given data.
func GetTombstoneKey(data []byte) Key {
	return Key{Kind: KindTombstone, Name: Hash(sha256.Sum256(data)).String()}
}

// Removals is a set of removals. It holds no pointer, so the garbage collector does not scan it.
type Removals map[Fingerprint]uint32

// Add adds one removal.
func (r Removals) Add(removal Removal) {
	r[removal.Fingerprint] = max(r[removal.Fingerprint], removal.Length)
}

// Covers reports whether the object with the given fingerprint and number of entries is removed.
func (r Removals) Covers(fingerprint Fingerprint, length uint64) bool {
	removedLength, isNamed := r[fingerprint]
	return isNamed && min(length, math.MaxUint32) <= uint64(removedLength)
}
