package object

import (
	"bytes"
	"testing"
)

func FuzzDecodeTombstone(f *testing.F) {
	key := Key{Run: "run", Kind: KindExpiry, Name: "name"}
	f.Add(Tombstone{Removals: AppendRemoval(nil, NewRemoval(Info{Key: key})), Signatures: [][]byte{[]byte("signature"), {}}, Keys: []Key{key}}.Encode())
	f.Add([]byte(signatureMarker + "\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := DecodeTombstone(data)
		if err != nil {
			return
		}
		second, err := DecodeTombstone(first.Encode())
		if err != nil || !bytes.Equal(second.Encode(), first.Encode()) || len(second.Signatures) != len(first.Signatures) || len(second.Keys) != len(first.Keys) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
