package storerpc

import (
	"fmt"

	"reprise/internal/storage/object"
)

// Slice is the Payload of a MethodRead of a derived object that needs only Size bytes of the entries' data, after the first Offset.
// The response is then one entry with those bytes, which has Metadata. A store of release 0.2.0 sends the whole entries, which have none.
type Slice struct{ Offset, Size uint64 }

// Encode returns the Payload.
func (s Slice) Encode() [][]byte {
	var encoder object.Encoder
	encoder.PutUint(s.Offset)
	encoder.PutUint(s.Size)
	return [][]byte{encoder.Buffer}
}

// SliceEntries returns the Payload of the response to a MethodRead that has selected entries.
func SliceEntries(request *Request, entries []byte) ([]byte, error) {
	if request.Key.Kind != object.KindDerived || len(request.Payload) == 0 || len(request.Payload[0]) == 0 {
		return entries, nil
	}
	decoder := object.Decoder{Buffer: request.Payload[0]}
	remaining := Slice{decoder.GetUint(), decoder.GetUint()}
	if decoder.Err != nil {
		return nil, fmt.Errorf("malformed slice: %w", decoder.Err)
	}
	sliced := object.Entry{Metadata: []byte{1}, Data: make([]byte, 0, min(remaining.Size, uint64(len(entries))))}
	for len(entries) > 0 {
		entry, _, rest, err := object.DecodeEntry(entries)
		if err != nil {
			return nil, err
		}
		skippedSize := min(remaining.Offset, uint64(len(entry.Data)))
		part := entry.Data[skippedSize:]
		part = part[:min(remaining.Size, uint64(len(part)))]
		remaining = Slice{remaining.Offset - skippedSize, remaining.Size - uint64(len(part))}
		sliced.Data, sliced.IsFinal, entries = append(sliced.Data, part...), entry.IsFinal, rest
	}
	return object.AppendEntry(nil, sliced, object.Hash{}), nil
}
