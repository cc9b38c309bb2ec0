package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// The data of a tombstone is a sequence of removals, little-endian:
//
//	 0  [12]byte  fingerprint of the key
//	12  u32       number of entries up to which the object is removed
//
// Attachments that justify the removals may be among them: signatures of all removals, and the keys of
// objects that need none. Each is a marker in place of the fingerprint, its size, and its bytes, padded to a
// multiple of 16. Version 0.1.0 reads that as removals of objects that do not exist.
const (
	signatureMarker = "RPSIGNATURE1"
	keyMarker       = "RPREMOVEDKEY"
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

// Tombstone is the parsed data of a tombstone.
type Tombstone struct {
	// Removals are encoded, since that is what is signed.
	Removals   []byte
	Signatures [][]byte
	Keys       []Key
}

func getPaddedSize(size int) int { return (size + RemovalSize - 1) / RemovalSize * RemovalSize }

func appendAttachment(data []byte, marker string, attachment []byte) []byte {
	data = AppendRemoval(data, Removal{Fingerprint: Fingerprint([]byte(marker)), Length: uint32(len(attachment))})
	return append(append(data, attachment...), make([]byte, getPaddedSize(len(attachment))-len(attachment))...)
}

// Encode returns the data of the tombstone.
func (t Tombstone) Encode() []byte {
	data := slices.Clone(t.Removals)
	for _, signature := range t.Signatures {
		data = appendAttachment(data, signatureMarker, signature)
	}
	for _, key := range t.Keys {
		data = appendAttachment(data, keyMarker, appendKey(nil, key))
	}
	return data
}

// DecodeTombstone parses the data of a tombstone.
func DecodeTombstone(data []byte) (Tombstone, error) {
	if len(data)%RemovalSize != 0 {
		return Tombstone{}, fmt.Errorf("removal list has %d bytes, expected a multiple of %d", len(data), RemovalSize)
	}
	tombstone := Tombstone{Removals: make([]byte, 0, len(data))}
	for len(data) > 0 {
		next := data[:RemovalSize]
		marker, size := string(next[:fingerprintSize]), int(binary.LittleEndian.Uint32(next[fingerprintSize:]))
		if data = data[RemovalSize:]; marker != signatureMarker && marker != keyMarker {
			tombstone.Removals = append(tombstone.Removals, next...)
			continue
		}
		if size > len(data) {
			return Tombstone{}, fmt.Errorf("attachment has %d bytes, but only %d follow", size, len(data))
		}
		if marker == signatureMarker {
			tombstone.Signatures = append(tombstone.Signatures, data[:size])
		} else {
			tombstone.Keys = append(tombstone.Keys, (&Decoder{Buffer: data[:size]}).GetKey()) // a malformed one matches no removal
		}
		data = data[getPaddedSize(size):]
	}
	return tombstone, nil
}

// DecodeRemovals returns the removals in the data of a tombstone.
func DecodeRemovals(data []byte) ([]Removal, error) {
	tombstone, err := DecodeTombstone(data)
	removals := make([]Removal, len(tombstone.Removals)/RemovalSize)
	for index := range removals {
		encoded := tombstone.Removals[index*RemovalSize:]
		removals[index] = Removal{Fingerprint: Fingerprint(encoded), Length: binary.LittleEndian.Uint32(encoded[fingerprintSize:])}
	}
	return removals, err
}

// NeedsApproval reports whether one store alone may not remove objects of this kind.
func (k Kind) NeedsApproval() bool { return k != KindDerived && k != KindExpiry && k != KindTombstone }

// GetTombstoneKey returns the key of the tombstone with the given data.
func GetTombstoneKey(data []byte) Key {
	return Key{Kind: KindTombstone, Name: Hash(sha256.Sum256(data)).String()}
}

// Removals is a set of removals. It holds no pointer, so the garbage collector does not scan it.
type Removals map[Fingerprint]uint32

// NewRemovals returns the set of removals.
func NewRemovals(removals []Removal) Removals {
	set := make(Removals, len(removals))
	for _, removal := range removals {
		set.Add(removal)
	}
	return set
}

// Add adds one removal.
func (r Removals) Add(removal Removal) {
	r[removal.Fingerprint] = max(r[removal.Fingerprint], removal.Length)
}

// Covers reports whether the object with the given fingerprint and number of entries is removed.
func (r Removals) Covers(fingerprint Fingerprint, length uint64) bool {
	removedLength, isNamed := r[fingerprint]
	return isNamed && min(length, math.MaxUint32) <= uint64(removedLength)
}
