package storerpc

import (
	"bytes"
	"reflect"
	"testing"

	"reprise/internal/storage/object"
)

var exampleInfo = object.Info{
	Key:      object.Key{Run: "run", Kind: object.KindRecord, Name: "name", Generation: 1},
	Position: object.Position{Length: 2, Size: 3, Head: object.Hash{4}, IsFinal: true},
}

// fuzzCodec checks that example, and every message that decodes, survives encoding.
func fuzzCodec[Message interface{ Encode() [][]byte }](f *testing.F, example Message, decode func([]byte) (Message, error)) {
	requireRoundTrip := func(t testing.TB, expected Message) {
		if actual, err := decode(bytes.Join(expected.Encode(), nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
	}
	requireRoundTrip(f, example)
	f.Add(bytes.Join(example.Encode(), nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := decode(encoded); err == nil {
			requireRoundTrip(t, message)
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	fuzzCodec(f, &Request{
		Method: MethodList, Key: exampleInfo.Key, Position: exampleInfo.Position, Limit: 5, Cursor: 6, Incarnation: 7,
		Run: "other", Intent: exampleInfo.Key, Prefixes: []string{"a", ""}, Payload: [][]byte{[]byte("payload")},
	}, DecodeRequest)
}

func FuzzDecodeResponse(f *testing.F) {
	fuzzCodec(f, &Response{
		Code: CodeBehind, Message: "message", View: View{Own: 1, Peers: [2]uint64{2, 3}}, IsCaughtUp: true, Size: 4, Cursor: 5, Generation: 6,
		HasMore: true, Objects: []Listed{{Info: exampleInfo, HasData: true, Data: []byte("data")}}, Payload: []byte("payload"),
	}, DecodeResponse)
}

func FuzzDecodeRunNames(f *testing.F) {
	f.Add(EncodeRunNames([]string{"first", "second"}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		names, err := DecodeRunNames(payload)
		if again, _ := DecodeRunNames(EncodeRunNames(names)); err == nil && !reflect.DeepEqual(again, names) {
			t.Errorf("%q became %q", names, again)
		}
	})
}
