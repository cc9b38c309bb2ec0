package storerpc

import (
	"testing"

	"reprise/internal/storage/object"
)

func FuzzSliceEntries(f *testing.F) {
	for _, seed := range []Slice{{0, 0}, {1, 2}, {3, 4}, {4, 100}, {100, 1}} {
		f.Add(seed.Offset, seed.Size)
	}
	const content = "abcdefghij"
	var entries []byte
	for _, part := range []string{content[:4], content[4:8], content[8:]} {
		entries = object.AppendEntry(entries, object.Entry{Data: []byte(part)}, object.Hash{})
	}
	f.Fuzz(func(t *testing.T, offset, size uint64) {
		payload, err := SliceEntries(&Request{Key: object.Key{Kind: object.KindDerived}, Payload: Slice{offset, size}.Encode()}, entries)
		if err != nil {
			t.Fatal(err)
		}
		expected := content[min(offset, uint64(len(content))):]
		expected = expected[:min(size, uint64(len(expected)))]
		if entry, _, rest, err := object.DecodeEntry(payload); err != nil || string(entry.Data) != expected || len(rest) > 0 {
			t.Errorf("the slice has %q and %d further bytes, with the error %v; expected only %q", entry.Data, len(rest), err, expected)
		}
	})
}
