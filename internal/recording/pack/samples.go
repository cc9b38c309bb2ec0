package pack

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"reprise/internal/base/parallel"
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
	const typicalSize = 12
	samples = slices.Grow(samples, len(p.Encoded)/typicalSize)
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
	i.PackedSamples, _ = convertHosts(i.ClockSamples, func(samples []event.ClockSample) (PackedSamples, error) {
		return packSamples(samples), nil
	})
	i.ClockSamples = nil
}

// UnpackSamples reverses PackSamples, if that has been applied.
func (i *Index) UnpackSamples() (err error) {
	if i.PackedSamples != nil || i.ClockSamples == nil {
		i.ClockSamples, err = convertHosts(i.PackedSamples, PackedSamples.unpackSamples)
	}
	i.PackedSamples = nil
	return err
}

// convertHosts converts the values of byHost on all cores.
func convertHosts[From, To any](byHost map[string]From, convert func(From) (To, error)) (map[string]To, error) {
	bootIDs, converted := slices.Collect(maps.Keys(byHost)), map[string]To{}
	values, err := parallel.MapSlice(context.Background(), bootIDs, func(_ context.Context, bootID string) (To, error) {
		return convert(byHost[bootID])
	})
	for index, bootID := range bootIDs {
		converted[bootID] = values[index]
	}
	return converted, err
}
