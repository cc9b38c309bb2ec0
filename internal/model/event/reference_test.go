package event

import (
	"context"
	"slices"
	"testing"
)

// alphabetLog has the same content under every hash.
type alphabetLog struct{}

func (alphabetLog) ReadBlob(context.Context, Hash) ([]byte, error) { return []byte("abcdefgh"), nil }

func TestReferenceJoinsLiteralsAndExtents(t *testing.T) {
	first, second := Hash{1}, Hash{2}
	reference := Reference(nil).AppendPiece([]byte("<"), Extent{first, 6, 2}).AppendPiece(nil, Extent{second, 0, 3}).
		AppendLastPiece([]byte(">"))
	resolver := Resolver{Log: alphabetLog{}}
	if content, err := resolver.ReadReference(t.Context(), reference); err != nil || string(content) != "<ghabc>" {
		t.Errorf("the content is %q with error %v, expected <ghabc>", content, err)
	}
	if hashes := slices.Collect(reference.ListBlobs); !slices.Equal(hashes, []Hash{first, second}) {
		t.Errorf("the blobs are %v, expected %v and %v", hashes, first, second)
	}
	for name, invalid := range map[string]Reference{
		"truncated": reference[:len(reference)-7], "beyond the blob": Reference(nil).AppendPiece(nil, Extent{first, 6, 3}),
	} {
		if content, err := resolver.ReadReference(t.Context(), invalid); err == nil {
			t.Errorf("a reference that is %s has the content %q, expected an error", name, content)
		}
	}
}

func FuzzReference(f *testing.F) {
	f.Add([]byte(Reference(nil).AppendPiece([]byte("<"), Extent{Size: 2}).AppendLastPiece([]byte(">"))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		blobCount := len(slices.Collect(Reference(encoded).ListBlobs))
		if content, _ := (&Resolver{Log: alphabetLog{}}).ReadReference(t.Context(), encoded); len(content) > len(encoded)+8*blobCount {
			t.Errorf("%d bytes with %d blobs stand for %d bytes", len(encoded), blobCount, len(content))
		}
	})
}
