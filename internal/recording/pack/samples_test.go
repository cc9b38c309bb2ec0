package pack

import (
	"reflect"
	"testing"

	"reprise/internal/model/event"
)

func FuzzUnpackSamples(f *testing.F) {
	samples := []event.ClockSample{
		{Monotonic: 5, Realtime: 1 << 60, Reference: "first", Offset: -7, ErrorBound: 3},
		{Monotonic: 5, Realtime: 1 << 60},
		{Monotonic: 9, Realtime: 2, Reference: "first", Offset: 1 << 50, ErrorBound: 1},
	}
	packed := packSamples(samples)
	if unpacked, err := packed.unpackSamples(); err != nil || !reflect.DeepEqual(unpacked, samples) {
		f.Fatalf("samples are %+v with error %v, expected %+v", unpacked, err, samples)
	}
	f.Add(packed.Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, err := PackedSamples{packed.References, encoded}.unpackSamples()
		if second, _ := packSamples(first).unpackSamples(); err == nil && !reflect.DeepEqual(first, second) {
			t.Errorf("samples are %+v after packing, expected %+v", second, first)
		}
	})
}
