package snapshot

import (
	"cmp"
	"errors"
	"reflect"
	"strings"
	"testing"
)

type node struct {
	name     string
	next     *node
	children map[string]*node
	numbers  []int32
	value    any
	process  int `snapshot:"process"`
}

type graph struct {
	first    node `snapshot:"shared"`
	selected *node
	callback func() `snapshot:"-"`
}

func newCodec() *Codec {
	return &Codec{Types: []reflect.Type{reflect.TypeFor[*node](), reflect.TypeFor[int]()}}
}

func newGraph() *graph {
	second := &node{name: "second", numbers: []int32{}, value: 7, process: 2}
	root := &graph{first: node{name: "first", next: second, children: map[string]*node{"a": second, "b": nil}, value: second}}
	second.next, root.selected, root.first.numbers = &root.first, &root.first, []int32{1, -1}
	return root
}

func TestDecodeRestoresSharedPointers(t *testing.T) {
	original, restored := newGraph(), &graph{}
	original.first.numbers = make([]int32, flushSize) // so that the encoder flushes
	content, err := newCodec().EncodeWithSchema(t.Context(), original, 1)
	err = cmp.Or(err, newCodec().DecodeWithSchema(content, restored, 1))
	if err != nil || !reflect.DeepEqual(restored, original) {
		t.Fatalf("the restored graph differs; the error is %v", err)
	}
	if first := &restored.first; restored.selected != first || first.next.next != first || first.children["a"] != first.next {
		t.Error("pointers to one node were restored as pointers to copies")
	}
	for _, err := range []error{newCodec().DecodeWithSchema(content, &graph{}, 2), newCodec().DecodeWithSchema(content, &node{}, 1)} {
		if !errors.Is(err, ErrOtherSchema) {
			t.Errorf("the error for other types is %v, expected %v", err, ErrOtherSchema)
		}
	}
}

func TestDecodeAppliesTags(t *testing.T) {
	codec, restored := newCodec(), &graph{callback: func() {}}
	codec.MapProcess = func(processIndex int) int { return processIndex + 10 }
	content, err := codec.Encode(newGraph())
	err = cmp.Or(err, codec.Decode(content, restored))
	if err != nil || restored.callback == nil || restored.first.next.process != 12 {
		t.Errorf("the graph is %+v with error %v, expected its own callback and process 12", restored, err)
	}
}

func TestEncodeRefusesWhatItCannotRestore(t *testing.T) {
	for name, root := range map[string]any{
		"function": &struct{ callback func() }{func() {}}, "unlisted type": &node{value: "text"},
		"size": &node{name: strings.Repeat("a", 101)},
	} {
		if _, err := (&Codec{MaxSize: 100}).Encode(root); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: the error is %v, expected %v", name, err, ErrUnsupported)
		}
	}
}

func FuzzDecode(f *testing.F) {
	content, _ := newCodec().Encode(newGraph())
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := newCodec().Decode(content, &graph{}); err != nil && !errors.Is(err, ErrMalformed) {
			t.Errorf("the error is %v, expected none or %v", err, ErrMalformed)
		}
	})
}
