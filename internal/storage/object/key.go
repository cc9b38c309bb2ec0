// Package object defines the one data type that log stores hold.
//
// An object is a hash chain of entries, named by a Key. A stream grows for as
// long as its writer appends; every other kind ends with a final entry and
// exists only once that entry does. The encoding is deterministic, so an object
// has the same bytes on the wire and on every store, and a byte offset
// identifies a position in it on any of them.
//
// Entry layout, little-endian:
//
//	 0  u32  CRC-32C of the rest of the entry
//	 4  u32  data length
//	 8  u16  metadata length
//	10  u8   flags: 1 = final
//	11  u8   format version: 1
//	12       metadata, data
//	         head [32]byte = SHA-256(previous head, flags, SHA-256(data), metadata)
//
// The head comes last, so the head at any position is the 32 bytes before it.
package object

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// MaxNameSize is the limit, in bytes, on run and object names.
const MaxNameSize = 255

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// ParseHash is the inverse of Hash.String.
func ParseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size || hex.EncodeToString(decoded) != text {
		return Hash{}, fmt.Errorf("hash %q is not 64 lowercase hexadecimal digits", text)
	}
	return Hash(decoded), nil
}

// Kind classifies an object. The values are stored and must not change.
type Kind uint8

// Object kinds. Listings are in this order, and omit the kinds that have no run.
const (
	KindStream     Kind = iota + 1 // segments of one writer
	KindRecord                     // one small entry
	KindDerived                    // large and recomputable, in chunks
	KindBlob                       // named by the hash of its content, in chunks; has no run
	KindLink                       // hashes of blobs that a run uses
	KindPin                        // intent to keep a run
	KindExpiry                     // intent to expire a run
	KindRevocation                 // named by a revoked certificate's serial number; has no run
	KindTombstone                  // removals, named by their hash; has no run
	KindGroupList                  // groups of stores, named by the hash of the list; has no run
)

var kindNames = [...]string{"", "stream", "record", "derived", "blob", "link", "pin", "expiry", "revocation", "tombstone", "group list"}

// String returns the name of the kind.
func (k Kind) String() string {
	if k < KindStream || int(k) >= len(kindNames) {
		return fmt.Sprintf("kind %d", k)
	}
	return kindNames[k]
}

// IsSingleEntry reports whether objects of this kind consist of one final entry.
func (k Kind) IsSingleEntry() bool { return k != KindStream && k != KindDerived && k != KindBlob }

// Key names an object. A key is never reused: an object that is written again
// after its removal has the next Generation.
type Key struct {
	Run        string
	Kind       Kind
	Name       string
	Generation uint64
}

// GetBlobKey returns the key of the blob whose content has the given hash.
func GetBlobKey(hash Hash) Key { return Key{Kind: KindBlob, Name: hash.String()} }

// String describes the key with its names quoted.
func (k Key) String() string {
	if k.Run == "" {
		return fmt.Sprintf("%s %q", k.Kind, k.Name)
	}
	return fmt.Sprintf("%s %q of run %q", k.Kind, k.Name, k.Run)
}

// Compare orders keys by run, kind, name and generation.
func (k Key) Compare(other Key) int {
	if order := cmp.Or(strings.Compare(k.Run, other.Run), cmp.Compare(k.Kind, other.Kind)); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(k.Name, other.Name), cmp.Compare(k.Generation, other.Generation))
}

// Validate returns an error if no store would accept the key.
func (k Key) Validate() error {
	isGlobal := k.Kind == KindBlob || k.Kind == KindRevocation || k.Kind == KindTombstone || k.Kind == KindGroupList
	switch {
	case k.Kind < KindStream || int(k.Kind) >= len(kindNames):
		return fmt.Errorf("unknown object %s", k.Kind)
	case k.Name == "" || len(k.Name) > MaxNameSize:
		return fmt.Errorf("%s name has %d bytes, expected 1 to %d", k.Kind, len(k.Name), MaxNameSize)
	case isGlobal && (k.Run != "" || k.Generation != 0):
		return fmt.Errorf("%s must have no run and generation 0", k)
	case !isGlobal && (k.Run == "" || len(k.Run) > MaxNameSize):
		return fmt.Errorf("run name has %d bytes, expected 1 to %d", len(k.Run), MaxNameSize)
	case k.Kind == KindBlob:
		_, err := ParseHash(k.Name)
		return err
	}
	return nil
}

// Position is a boundary between entries. The zero value is the start.
type Position struct {
	Length  uint64 // entries before the position
	Size    uint64 // encoded bytes before the position
	Head    Hash   // hash of all entries before the position
	IsFinal bool   // no entry can follow
}

// Info is an object and its end.
type Info struct {
	Key
	Position
}
