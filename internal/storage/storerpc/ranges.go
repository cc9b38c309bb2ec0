package storerpc

import (
	"fmt"

	"reprise/internal/storage/object"
)

// A MethodRead of a derived object whose Payload has ranges reads those instead of whole entries. The response has one
// entry for each, whose Metadata is RangeMarker and whose Data is empty unless the store has all of the range.
// The store checks no checksum, so the reader must know each range's hash. Release 0.4.0 ignores the ranges.
const (
	RangeMarker = "r"
	// MaxRangeCount limits the ranges of one request, and MaxRangeSize their total size.
	MaxRangeCount = 1024
	MaxRangeSize  = 8 << 20
)

// Range is a part of the content of a derived object.
type Range struct {
	Name         string
	Offset, Size uint64
}

// EncodeRanges returns the Payload of a request.
func EncodeRanges(ranges []Range) []byte {
	var encoder object.Encoder
	for _, selected := range ranges {
		encoder.PutString(selected.Name)
		encoder.PutUint(selected.Offset)
		encoder.PutUint(selected.Size)
	}
	return encoder.Buffer
}

// DecodeRanges is the inverse of EncodeRanges, and checks the limits.
func DecodeRanges(payload []byte) (ranges []Range, _ error) {
	decoder, remainingSize := object.Decoder{Buffer: payload}, uint64(MaxRangeSize)
	for len(decoder.Buffer) > 0 {
		selected := Range{Name: decoder.GetString(), Offset: decoder.GetUint(), Size: decoder.GetUint()}
		if decoder.Err != nil {
			return nil, fmt.Errorf("malformed range %d: %w", len(ranges), decoder.Err)
		} else if len(ranges) == MaxRangeCount || selected.Size > remainingSize {
			return nil, fmt.Errorf("a request may have %d ranges of %d bytes in all", MaxRangeCount, MaxRangeSize)
		}
		ranges, remainingSize = append(ranges, selected), remainingSize-selected.Size
	}
	return ranges, nil
}
