package storerpc

import (
	"slices"
	"testing"
)

func TestRangesBeyondTheLimitsAreRefused(t *testing.T) {
	for _, ranges := range [][]Range{make([]Range, MaxRangeCount+1), {{Size: MaxRangeSize}, {Size: 1}}, {{Size: 1}, {Size: 1<<64 - 1}}} {
		if _, err := DecodeRanges(EncodeRanges(ranges)); err == nil {
			t.Errorf("%d ranges were accepted, the last of which is %+v", len(ranges), ranges[len(ranges)-1])
		}
	}
}

func FuzzDecodeRanges(f *testing.F) {
	f.Add(EncodeRanges([]Range{{Name: "window", Offset: 1 << 40, Size: 7}, {}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if ranges, err := DecodeRanges(payload); err == nil {
			if decoded, err := DecodeRanges(EncodeRanges(ranges)); err != nil || !slices.Equal(decoded, ranges) {
				t.Fatalf("ranges %+v became %+v, with error %v", ranges, decoded, err)
			}
		}
	})
}
