package segment

import (
	"crypto/sha256"
	"errors"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

const maxTestMetadataSize = 1 << 16

// encodeWithTemplate returns events that only the template makes compressible, and their entry.
func encodeWithTemplate(t testing.TB, seed byte) (_ []event.Event, _ *TemplateEncoder, metadata, data []byte) {
	var events []event.Event
	var encoder RangeEncoder
	for index := range uint64(100) {
		content := sha256.Sum256([]byte{seed, byte(index)})
		buffers := event.Buffers(nil).Append(event.RolePayload, content[:])
		events = append(events, event.Event{Kind: event.KindInput, Call: unix.SYS_GETDENTS64, Index: index, Buffers: buffers})
		encoder.Append(&events[index])
	}
	var builder TemplateBuilder
	builder.AddEvents(events[10:])
	template, buildErr := builder.BuildEncoder()
	encoded, err := Encode(&Metadata{Time: 1}, []*RangeEncoder{&encoder})
	if err := errors.Join(buildErr, err); err != nil {
		t.Fatal(err)
	}
	if metadata, data = template.Encode(encoded, maxTestMetadataSize); len(data) == 0 || len(data) > len(encoded)/4 {
		t.Fatalf("the body has %d bytes, expected at most a quarter of %d", len(data), len(encoded))
	}
	return events, template, metadata, data
}

func TestTemplatedSegmentDecodesOnlyWithItsTemplate(t *testing.T) {
	for seed := range byte(2 * maxCachedTemplateCount) {
		expected, template, metadata, data := encodeWithTemplate(t, seed)
		var decoder Decoder
		header, body, err := decoder.DecodeEntry(nil, metadata, data)
		if err != nil || header.Template != template.Hash {
			t.Fatalf("the header is %+v with the error %v, expected the template %s", header, err, template.Hash)
		}
		if _, err := decoder.DecodeBody(header, body); !errors.Is(err, ErrMissingTemplate) {
			t.Errorf("without the template the error is %v, expected %v", err, ErrMissingTemplate)
		}
		_, other, _, _ := encodeWithTemplate(t, ^seed)
		if err := header.LoadTemplate(func(event.Hash) ([]byte, error) { return other.Blob, nil }); err == nil {
			t.Error("a blob with another hash is accepted as the template")
		}
		loadErr := header.LoadTemplate(func(event.Hash) ([]byte, error) { return template.Blob, nil })
		if actual, err := decoder.DecodeBody(header, body); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the events differ; error: %v", errors.Join(loadErr, err))
		}
	}
}

func FuzzDecodeTemplatedEntry(f *testing.F) {
	_, template, metadata, data := encodeWithTemplate(f, 100)
	f.Add(metadata[templatePrefixSize:], data, template.Blob)
	f.Fuzz(func(t *testing.T, prefix, data, blob []byte) {
		var decoder Decoder
		hash := sha256.Sum256(blob)
		header, body, err := decoder.DecodeEntry(nil, append(append([]byte{TemplatedVersion}, hash[:]...), prefix...), data)
		if err == nil {
			err = header.LoadTemplate(func(event.Hash) ([]byte, error) { return blob, nil })
		}
		if err == nil {
			_, err = decoder.DecodeBody(header, body)
		}
		if err != nil && !errors.Is(err, ErrMalformed) {
			t.Errorf("the error is %v, expected %v", err, ErrMalformed)
		}
	})
}
