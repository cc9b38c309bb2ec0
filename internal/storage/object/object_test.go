package object

import (
	"bytes"
	"errors"
	"testing"
)

func encodeExampleChain() ([]byte, Position) {
	first, middle := EncodeEntry(Position{}, Entry{Metadata: []byte("metadata"), Data: []byte("first")})
	second, end := EncodeEntry(middle, Entry{Data: []byte("second"), IsFinal: true})
	return append(first, second...), end
}

// The expected head was computed with Python's hashlib from the package comment.
func TestHeadIsStable(t *testing.T) {
	const expected = "ebe22c0e908ddf700b89caf10d8017ea51e3f5fd8c55b04d6f233e9c68d89e4a"
	if _, end := encodeExampleChain(); end.Head.String() != expected || end.Length != 2 || end.Size != 2*EntryOverhead+19 {
		t.Errorf("end is %+v, expected head %s", end, expected)
	}
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	encoded, _ := encodeExampleChain()
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := VerifyEntries(Position{}, damaged, nil); !errors.Is(err, ErrCorrupt) {
			t.Errorf("flip of bit %d gave %v", bit, err)
		}
	}
}

func FuzzVerifyEntries(f *testing.F) {
	encoded, _ := encodeExampleChain()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var reencoded []byte
		end, _ := VerifyEntries(Position{}, encoded, func(entry Entry, end Position) error {
			reencoded = AppendEntry(reencoded, entry, end.Head)
			return nil
		})
		if !bytes.Equal(reencoded, encoded[:end.Size]) {
			t.Errorf("valid prefix %x encodes as %x", encoded[:end.Size], reencoded)
		}
	})
}

func FuzzDecodeRemovals(f *testing.F) {
	f.Add(AppendRemoval(nil, NewRemoval(Info{Key: Key{Run: "run", Kind: KindStream, Name: "name"}, Position: Position{Length: 100}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		removals, err := DecodeRemovals(data)
		var reencoded []byte
		for _, removal := range removals {
			reencoded = AppendRemoval(reencoded, removal)
		}
		if err == nil && !bytes.Equal(reencoded, data) {
			t.Errorf("removals %x encode as %x", data, reencoded)
		}
	})
}
