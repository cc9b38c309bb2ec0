package pack

import (
	"encoding/binary"
	"errors"
	"slices"

	"reprise/internal/model/event"
)

// PackedSamples are the clock samples of one host in a fifth of the size of their gob. An hour on
// 100 hosts has half a million. Each is five varints: its reference, and its differences from the last of that reference.
type PackedSamples struct {
	References []string
	Encoded    []byte
}

var errMalformedSamples = errors.New("the clock samples of the pack are malformed")

func packSamples(samples []event.ClockSample) (packed PackedSamples) {
	var previous []event.ClockSample
	for _, sample := range samples {
		index := slices.Index(packed.References, sample.Reference)
		if index < 0 {
			index, packed.References, previous = len(previous), append(packed.References, sample.Reference), append(previous, event.ClockSample{})
		}
		last := &previous[index]
		elapsed := sample.Monotonic - last.Monotonic
		for _, value := range [...]int64{int64(index), elapsed, sample.Realtime - last.Realtime - elapsed, sample.Offset - last.Offset, sample.ErrorBound} {
			packed.Encoded = binary.AppendVarint(packed.Encoded, value)
		}
		*last = sample
	}
	return packed
}

func (p PackedSamples) unpackSamples() (samples []event.ClockSample, err error) {
	previous := make([]event.ClockSample, len(p.References))
	for encoded := p.Encoded; len(encoded) > 0; {
		var values [5]int64
		for index := range values {
			var size int
			if values[index], size = binary.Varint(encoded); size <= 0 {
				return nil, errMalformedSamples
			}
			encoded = encoded[size:]
		}
		if uint64(values[0]) >= uint64(len(previous)) {
			return nil, errMalformedSamples
		}
		last := &previous[values[0]]
		*last = event.ClockSample{
			Reference: p.References[values[0]], Monotonic: last.Monotonic + values[1], Realtime: last.Realtime + values[1] + values[2],
			Offset: last.Offset + values[3], ErrorBound: values[4],
		}
		samples = append(samples, *last)
	}
	return samples, nil
}

// PackSamples replaces ClockSamples by PackedSamples.
func (i *Index) PackSamples() {
	i.PackedSamples = map[string]PackedSamples{}
	for bootID, samples := range i.ClockSamples {
		i.PackedSamples[bootID] = packSamples(samples)
	}
	i.ClockSamples = nil
}

// UnpackSamples reverses PackSamples, if that has been applied.
func (i *Index) UnpackSamples() (err error) {
	if i.ClockSamples == nil {
		i.ClockSamples = map[string][]event.ClockSample{}
	}
	for bootID, packed := range i.PackedSamples {
		if i.ClockSamples[bootID], err = packed.unpackSamples(); err != nil {
			return err
		}
	}
	i.PackedSamples = nil
	return nil
}
