package segment

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"reprise/internal/model/event"
)

var isUpdating = flag.Bool("update", false, "write testdata/chain.gob, which must never change once it is released")

// storedEntry is a segment and its stream entry.
type storedEntry struct{ Segment, Metadata, Data []byte }

func chainSegments(segments [][]byte) (entries []storedEntry) {
	var encoder ChainEncoder
	for _, encoded := range segments {
		entry := storedEntry{Segment: encoded}
		if entry.Metadata, entry.Data = encoder.Encode(encoded); entry.Metadata == nil {
			entry.Metadata, entry.Data = Split(encoded, 1<<16-1)
		}
		entries = append(entries, entry)
	}
	return entries
}

// requireEntries returns the number of chained entries.
func requireEntries(t rapid.TB, entries []storedEntry) (chainedCount int) {
	var chain Chain
	var decoder Decoder
	for index, entry := range entries {
		expected, err := Decode(entry.Segment)
		if err != nil {
			t.Fatal(err)
		}
		decoder.Reset()
		actual, err := decoder.DecodeWholeEntry(&chain, entry.Metadata, entry.Data)
		if err != nil {
			t.Fatalf("entry %d: %v", index, err)
		}
		if !reflect.DeepEqual(actual.Metadata, expected.Metadata) || !reflect.DeepEqual(actual.Events, expected.Events) ||
			len(expected.Ranges) != 0 && !reflect.DeepEqual(actual.Ranges, expected.Ranges) {
			t.Fatalf("entry %d is\n%+v, expected\n%+v", index, actual, expected)
		}
		if actual.IsChained() {
			chainedCount++
		}
	}
	return chainedCount
}

func TestArbitraryChainsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var segments [][]byte
		for range rapid.IntRange(1, 6).Draw(t, "segment count") {
			metadata := Metadata{Time: rapid.Int64().Draw(t, "time")}
			for range rapid.IntRange(0, 2).Draw(t, "sample count") {
				metadata.ClockSamples = append(metadata.ClockSamples, event.ClockSample{Monotonic: rapid.Int64().Draw(t, "monotonic"), Realtime: rapid.Int64().Draw(t, "realtime"),
					Reference: rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "reference"), Offset: rapid.Int64().Draw(t, "offset"), ErrorBound: rapid.Int64().Draw(t, "bound")})
			}
			segments = append(segments, encodeRanges(t, &metadata, rapid.SliceOfN(rapid.Custom(drawEvents), 0, 3).Draw(t, "ranges")...))
		}
		segments = append(segments, segments...)
		if requireEntries(t, chainSegments(segments)) == 0 {
			t.Skip("all segments were too random to chain")
		}
	})
}

// buildPacedSegments returns segments of two clients that sleep between requests. It must keep its output, as testdata has it.
func buildPacedSegments(t testing.TB, segmentCount, maxValueSize int) (segments [][]byte) {
	random, now := rand.New(rand.NewPCG(1, 2)), int64(1e12)
	var encoders [2]RangeEncoder
	var indexes, accessCounts [2]uint64
	for range segmentCount {
		for process := range encoders {
			encoders[process].Reset(event.ProcessKey{Number: uint32(process)}, accessCounts[process])
			add := func(e event.Event) {
				now += 500 + random.Int64N(2000)
				if e.Index, indexes[process] = indexes[process], indexes[process]+1; e.Kind == event.KindEntry {
					accessCounts[process]++
				}
				if e.Kind != event.KindInput {
					e.Time, e.Access = now, accessCounts[process]
				}
				encoders[process].Append(&e)
			}
			key := random.IntN(1 + random.IntN(40))
			request, reply := fmt.Appendf(nil, "GET device:%d\r\n", key), bytes.Repeat(fmt.Appendf(nil, "%x,", random.IntN(2)+key*7919), 1+key*maxValueSize/240)
			add(event.Event{Kind: event.KindEntry, Call: unix.SYS_SENDTO, Arguments: [6]uint64{3, 1, uint64(len(request))}, Buffers: event.Buffers{}.Append(event.RolePayload, request)})
			add(event.Event{Kind: event.KindExit, Call: unix.SYS_SENDTO, Result: int64(len(request))})
			add(event.Event{Kind: event.KindEntry, Call: unix.SYS_RECVFROM, Arguments: [6]uint64{3, 1, 65536}})
			add(event.Event{Kind: event.KindExit, Call: unix.SYS_RECVFROM, Result: int64(len(reply)), Buffers: event.Buffers{}.Append(event.RolePayload, reply)})
			add(event.Event{Kind: event.KindInput, Call: unix.SYS_CLOCK_GETTIME, Arguments: [6]uint64{unix.CLOCK_REALTIME}, Buffers: appendClockReading(nil, now+1e18)})
			add(event.Event{Kind: event.KindInput, Call: unix.SYS_CLOCK_GETTIME, Arguments: [6]uint64{unix.CLOCK_MONOTONIC}, Buffers: appendClockReading(nil, now)})
			add(event.Event{Kind: event.KindEntry, Call: unix.SYS_CLOCK_NANOSLEEP, Arguments: [6]uint64{unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME}, Buffers: appendClockReading(nil, now+1e7)})
			now += 1e7
			add(event.Event{Kind: event.KindExit, Call: unix.SYS_CLOCK_NANOSLEEP})
		}
		encoded, err := Encode(&Metadata{Time: now}, []*RangeEncoder{&encoders[0], &encoders[1]})
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, encoded)
	}
	return segments
}

func TestLongChainIsSmallAndRestarts(t *testing.T) {
	entries := chainSegments(buildPacedSegments(t, MaxChainLength+10, 400))
	if chainedCount := requireEntries(t, entries); chainedCount != len(entries) {
		t.Fatalf("%d of %d segments are chained", chainedCount, len(entries))
	}
	requireEntries(t, entries[MaxChainLength:])
	var size, chainedSize int
	for _, entry := range entries {
		size, chainedSize = size+len(entry.Segment), chainedSize+len(entry.Metadata)+len(entry.Data)
	}
	if chainedSize > size/4 {
		t.Errorf("chaining %d bytes gave %d, expected at most a quarter", size, chainedSize)
	}
}

func TestChainOfManyProcessesAndLargeBuffersRoundTrips(t *testing.T) {
	var segments [][]byte
	for index := range 3 * maxChainNameCount / 2 {
		var encoder RangeEncoder
		encoder.Reset(event.ProcessKey{Number: uint32(index)}, 0)
		size := []int{0, sizeCount - 7, sizeCount - 6, sizeCount - 5, 20}[index%5]
		if index%100 == 0 { // the largest that fits, and one that does not
			size = historySize - clockBuffersSize - event.BufferHeaderSize + index/100%2
		}
		encoder.Append(&event.Event{Kind: event.KindInput, Buffers: event.Buffers{}.Append(event.RolePayload, bytes.Repeat([]byte{byte(index)}, size))})
		encoded, err := Encode(&Metadata{}, []*RangeEncoder{&encoder})
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, encoded)
	}
	if chainedCount := requireEntries(t, chainSegments(segments)); chainedCount != len(segments)-8 {
		t.Errorf("%d of %d segments are chained, expected all but 8", chainedCount, len(segments))
	}
}

func TestChainedSegmentNeedsItsPredecessors(t *testing.T) {
	entries := chainSegments(buildPacedSegments(t, 3, 40))
	var chain Chain
	var decoder Decoder
	if _, _, err := decoder.DecodeEntry(&chain, entries[1].Metadata, nil); !errors.Is(err, ErrMissingChain) {
		t.Errorf("the error for a header without its chain is %v", err)
	}
	if _, err := decoder.DecodeWholeEntry(&chain, entries[0].Metadata, entries[0].Data); err != nil {
		t.Fatal(err)
	}
	if _, _, err := decoder.DecodeEntry(&chain, entries[1].Metadata, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := decoder.DecodeWholeEntry(&chain, entries[2].Metadata, entries[2].Data); !errors.Is(err, ErrMissingChain) {
		t.Errorf("the error for a body after a skipped one is %v", err)
	}
}

// Any change of the models makes stored segments decode to other events, so it needs a new version.
func TestStoredChainStillDecodes(t *testing.T) {
	const path = "testdata/chain.gob"
	var entries []storedEntry
	if *isUpdating {
		var encoded bytes.Buffer
		entries = chainSegments(append(buildPacedSegments(t, 150, 6000), encodeRanges(t, &Metadata{ClockSamples: []event.ClockSample{{Reference: "a", Offset: 5}}}, buildLifecycle())))
		if err := errors.Join(gob.NewEncoder(&encoded).Encode(entries), os.WriteFile(path, encoded.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&entries)
	}
	if err != nil {
		t.Fatal(err)
	}
	if chainedCount := requireEntries(t, entries); chainedCount != len(entries) {
		t.Errorf("%d of %d stored entries are chained", chainedCount, len(entries))
	}
}

// Whatever a chained entry decodes to must be valid events, which can be chained again.
func FuzzChainedEntry(f *testing.F) {
	entries := chainSegments(append(buildPacedSegments(f, 3, 40), encodeRanges(f, &Metadata{}, buildLifecycle())))
	for index, entry := range entries {
		f.Add(uint8(index), entry.Metadata, entry.Data)
	}
	f.Fuzz(func(t *testing.T, predecessorCount uint8, metadata, data []byte) {
		var chain Chain
		for _, entry := range entries[:int(predecessorCount)%len(entries)] {
			if _, err := new(Decoder).DecodeWholeEntry(&chain, entry.Metadata, entry.Data); err != nil {
				t.Fatal(err)
			}
		}
		decoded, err := new(Decoder).DecodeWholeEntry(&chain, metadata, data)
		if err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error %v does not wrap ErrMalformed", err)
		} else if err == nil {
			encoded := encodeRanges(t, &Metadata{}, decoded.Events...)
			if _, err := Decode(encoded); err == nil {
				requireEntries(t, chainSegments([][]byte{encoded, encoded}))
			}
		}
	})
}

func TestCoderPropagatesCarries(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 3000 {
		values := make([]uint64, random.IntN(40))
		for index := range values { // runs of ones make the carries long
			values[index] = []uint64{1<<64 - 1, 1 << 63, 0, random.Uint64()}[random.IntN(4)] >> (random.IntN(2) * random.IntN(64))
		}
		var encoder, decoder coder
		var models [2]numberModel
		encoder.startEncoding()
		for _, value := range values {
			encoder.codeNumber(&models[0], value)
		}
		decoder.startDecoding(encoder.finishEncoding())
		for index, expected := range values {
			if actual := decoder.codeNumber(&models[1], 0); actual != expected {
				t.Fatalf("value %d of %x is %x", index, values, actual)
			}
		}
	}
}
