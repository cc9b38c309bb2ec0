package segment

import (
	"encoding/binary"
	"errors"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/ring/ringtest"
	"reprise/internal/model/event"
)

func encodeRanges(t rapid.TB, metadata *Metadata, ranges ...[]event.Event) []byte {
	encoders := make([]*RangeEncoder, len(ranges))
	for index, events := range ranges {
		encoders[index] = new(RangeEncoder)
		encoders[index].Reset(event.ProcessKey{Script: event.ScriptID{byte(index / 2), byte(index / 512)}, Number: uint32(index + 1)}, 0)
		for eventIndex := range events {
			encoders[index].Append(&events[eventIndex])
		}
	}
	encoded, err := Encode(metadata, encoders)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func drawEvents(t *rapid.T) []event.Event {
	integer := rapid.OneOf(rapid.Int64Range(-2, 20), rapid.Int64())
	events := make([]event.Event, rapid.IntRange(1, 20).Draw(t, "event count"))
	nextIndex := rapid.Uint64Max(1<<40).Draw(t, "first index")
	for index := range events {
		e := &events[index]
		*e = event.Event{Index: nextIndex, Kind: event.Kind(rapid.IntRange(1, 6).Draw(t, "kind")),
			Call:   rapid.SampledFrom([]event.Call{0, unix.SYS_CLOCK_GETTIME, unix.SYS_EXECVE, unix.SYS_WAIT4, unix.SYS_MMAP, 0xffff}).Draw(t, "call"),
			Access: uint64(integer.Draw(t, "access")), Time: integer.Draw(t, "time"), Result: integer.Draw(t, "result"), Thread: uint32(integer.Draw(t, "thread"))}
		for argument := range rapid.IntRange(0, event.MaxArgumentCount).Draw(t, "argument count") {
			e.Arguments[argument] = uint64(integer.Draw(t, "argument"))
		}
		if e.Kind == event.KindGap {
			e.Arguments[1] %= 1000
		}
		for range rapid.IntRange(0, 2).Draw(t, "buffer count") {
			timespec := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(integer.Draw(t, "seconds"))), uint64(integer.Draw(t, "nanoseconds")))
			content := rapid.OneOf(rapid.Just(timespec), rapid.SliceOfN(rapid.Byte(), 0, 32)).Draw(t, "content")
			e.Buffers = e.Buffers.Append(rapid.SampledFrom([]event.Role{event.RoleStruct, event.RolePayload | event.RoleReference}).Draw(t, "role"), content)
		}
		nextIndex = e.GetNextIndex() + rapid.Uint64Max(1).Draw(t, "index step")
	}
	return events
}

func TestArbitraryEventsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ranges := rapid.SliceOfN(rapid.Custom(drawEvents), 1, 4).Draw(t, "ranges")
		decoded, err := Decode(encodeRanges(t, &Metadata{}, ranges...))
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(decoded.Events, ranges) {
			t.Fatalf("decoded %v, expected %v", decoded.Events, ranges)
		}
	})
}

// buildLifecycle returns a process with every kind of event that a Range summarizes.
func buildLifecycle() []event.Event {
	build := func(role event.Role, content string) event.Buffers {
		return event.Buffers(nil).Append(role, []byte(content))
	}
	reference := build(event.RolePayload|event.RoleReference, strings.Repeat("\x07", 32))
	signalInfo := make([]byte, 128)
	signalInfo[8], signalInfo[16], signalInfo[24] = 2, 51, 9
	events := []event.Event{
		{Kind: event.KindStart, Time: 5, Arguments: [6]uint64{1, 2, 300, 4}},
		{Kind: event.KindEntry, Call: unix.SYS_EXECVE, Access: 1, Buffers: build(event.RoleArgument, "missing")},
		{Kind: event.KindExit, Call: unix.SYS_EXECVE, Access: 1, Result: -int64(unix.ENOENT)},
		{Kind: event.KindEntry, Call: unix.SYS_EXECVE, Access: 2, Buffers: build(event.RoleArgument, "sh").Append(event.RoleArgument, []byte("\xff"))},
		{Kind: event.KindExit, Call: unix.SYS_EXECVE, Access: 2},
		{Kind: event.KindEntry, Call: unix.SYS_CONNECT, Access: 3, Buffers: build(event.RolePeerAddress, "peer")},
		{Kind: event.KindExit, Call: unix.SYS_READ, Access: 3, Buffers: append(reference, reference...)},
		{Kind: event.KindExit, Call: unix.SYS_FORK, Access: 3, Result: 50, Buffers: build(event.RoleChild, "\x09\x00\x00\x00")},
		{Kind: event.KindExit, Call: unix.SYS_WAIT4, Access: 3, Result: 50, Buffers: build(event.RoleStruct, "\x7f\x13\x00\x00")},
		{Kind: event.KindExit, Call: unix.SYS_WAIT4, Access: 3, Result: 50, Buffers: build(event.RoleStruct, "\x00\x03\x00\x00")},
		{Kind: event.KindExit, Call: unix.SYS_WAITID, Access: 3, Buffers: build(event.RoleStruct, string(signalInfo))},
		event.NewGapEvent(event.Gap{Kind: event.GapOverflow, FirstAccess: 4, AccessCount: 5}, 10),
		{Kind: event.KindInput, Call: event.CallPreempt},
		{Kind: event.KindInput, Call: event.CallUnrecordedExec},
		{Kind: event.KindEnd, Time: 6, Result: event.UnknownStatus},
	}
	for index := 1; index < len(events); index++ {
		events[index].Index = events[index-1].GetNextIndex()
	}
	return events
}

func TestHeaderSummarizesRangeWithoutBody(t *testing.T) {
	metadata := Metadata{Time: 99, Scripts: []event.Script{{Run: "run"}}, Refusals: []Refusal{{Reason: "no quorum"}},
		LostChildren: []LostChildren{{Count: 2}}, ClockSamples: []event.ClockSample{{Monotonic: 1}}}
	encoded := encodeRanges(t, &metadata, buildLifecycle())
	header, err := DecodeHeader(encoded[:len(encoded)-10])
	if err != nil {
		t.Fatal(err)
	}
	expected := []Range{{
		Key: event.ProcessKey{Number: 1}, NextIndex: 24, EventCount: 15, NextAccessCount: 8,
		Start: &Start{Parent: 1, Ordinal: 2, PID: 300, ForkAccess: 4, Time: 5}, End: &End{WaitStatus: event.UnknownStatus, Time: 6},
		Execs: []Exec{{3, ExecEntered, []string{"sh", "\xff"}}, {4, ExecSucceeded, nil}, {22, ExecUnrecorded, nil}},
		Gaps: []Gap{
			{event.Gap{Kind: event.GapOverflow, EventIndex: 11, FirstAccess: 4, AccessCount: 5}, 10},
			{event.Gap{Kind: event.GapConcurrentThreads, EventIndex: 21, FirstAccess: 9, Detail: "thread 0 was preempted between calls"}, 0},
		},
		Blobs: []event.Hash{event.Hash([]byte(strings.Repeat("\x07", 32)))},
		Forks: []Fork{{EventIndex: 7, Access: 3, Number: 9, PID: 50}},
		Waits: []Wait{{9, 50, 3 << 8}, {10, 51, 9}},
		Peers: []string{"peer"},
	}}
	if !reflect.DeepEqual(header.Ranges, expected) || !reflect.DeepEqual(header.Metadata, metadata) {
		t.Errorf("header is %+v, expected %+v and %+v", header, metadata, expected)
	}
}

func TestHeartbeatRoundTrips(t *testing.T) {
	decoded, err := Decode(encodeRanges(t, &Metadata{Time: 7}))
	if err != nil || decoded.Time != 7 || len(decoded.Ranges) != 0 {
		t.Errorf("Decode returned %+v and %v, expected an empty segment of time 7", decoded, err)
	}
}

func TestTruncatedSegmentIsRejected(t *testing.T) {
	encoded := encodeRanges(t, &Metadata{}, buildLifecycle())
	for size := range encoded {
		if _, err := Decode(encoded[:size]); !errors.Is(err, ErrMalformed) {
			t.Errorf("Decode of %d of %d bytes returned %v, expected ErrMalformed", size, len(encoded), err)
		}
	}
}

func TestBodyLargerThanDeclaredIsRejected(t *testing.T) {
	encoded := encodeRanges(t, &Metadata{})
	encoded = acquireCompressor().appendFrame(encoded, make([]byte, 32<<20, 33<<20), [columnCount]int{columnControl: 32 << 20})
	if _, err := Decode(encoded); !errors.Is(err, ErrMalformed) {
		t.Errorf("Decode returned %v, expected ErrMalformed", err)
	}
}

func TestEncodeRejectsTooManyEvents(t *testing.T) {
	var encoder RangeEncoder
	for index := range uint64(MaxEventCount + 1) {
		encoder.Append(&event.Event{Kind: event.KindInput, Index: index})
	}
	if _, err := Encode(&Metadata{}, []*RangeEncoder{&encoder}); err == nil {
		t.Errorf("Encode accepted %d events", MaxEventCount+1)
	}
}

func generateRanges(processCount, requestCount int) (ranges [][]event.Event, rawSize int) {
	for process := range processCount {
		workload := ringtest.NewWorkload(uint64(process))
		var events []event.Event
		for range requestCount {
			for _, e := range workload.GenerateRequest() {
				events, rawSize = append(events, e.Clone()), rawSize+len(ring.AppendRecord(nil, &e))
			}
		}
		ranges = append(ranges, events)
	}
	return ranges, rawSize
}

func TestSegmentIsAtMostOneEighthOfRecords(t *testing.T) {
	ranges, rawSize := generateRanges(40, 40)
	if size := len(encodeRanges(t, &Metadata{}, ranges...)); size*8 > rawSize {
		t.Errorf("%d bytes of records became %d bytes, expected at most one eighth", rawSize, size)
	}
}

func FuzzDecode(f *testing.F) {
	ranges, _ := generateRanges(2, 1)
	f.Add(encodeRanges(f, &Metadata{Scripts: []event.Script{{}}}, buildLifecycle()))
	f.Add(encodeRanges(f, &Metadata{}, ranges...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := Decode(encoded)
		if err != nil {
			return
		}
		again, err := Decode(encodeRanges(t, &Metadata{}, decoded.Events...))
		if err != nil || !reflect.DeepEqual(again.Events, decoded.Events) {
			t.Fatalf("the decoded events do not round-trip: %v", err)
		}
	})
}

// FuzzDecodeColumns reaches the event decoder without having to mutate a zstd frame.
func FuzzDecodeColumns(f *testing.F) {
	var encoder RangeEncoder
	for _, e := range append(buildLifecycle(), ringtest.NewWorkload(1).GenerateRequest()...) {
		encoder.Append(&e)
	}
	f.Add(encoder.columns[columnControl], encoder.columns[columnTimes], encoder.columns[columnBuffers], uint8(encoder.summary.EventCount))
	f.Fuzz(func(t *testing.T, control, times, buffers []byte, eventCount uint8) {
		decoder := bodyDecoder{bytes: new(arena[byte]), control: scanner{data: control}, times: scanner{data: times}, buffers: scanner{data: buffers}}
		events := make([]event.Event, int(eventCount)+1)
		decoder.decodeRange(&Range{}, events)
		for _, e := range events {
			size := 0
			for _, content := range e.Buffers.All() {
				size += event.BufferHeaderSize + len(content)
			}
			if size != len(e.Buffers) {
				t.Fatalf("event has %d bytes of buffers, of which %d are well-formed", len(e.Buffers), size)
			}
		}
	})
}

// BenchmarkCodec reports the time and stored size per event for three shapes of segment.
func BenchmarkCodec(b *testing.B) {
	for _, shape := range []struct {
		name                       string
		processCount, requestCount int
	}{{"typical", 1, 2}, {"burst", 400, 40}, {"repacked", 1, 8000}} {
		ranges, rawSize := generateRanges(shape.processCount, shape.requestCount)
		encoded := encodeRanges(b, &Metadata{}, ranges...)
		eventCount := float64(len(ranges) * len(ranges[0]))
		report := func(b *testing.B) {
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/eventCount, "ns/event")
			b.ReportMetric(float64(len(encoded))/eventCount, "B/event")
			b.ReportMetric(float64(rawSize)/float64(len(encoded)), "ratio")
		}
		b.Run(shape.name+"/encode", func(b *testing.B) {
			encoders := make([]*RangeEncoder, len(ranges))
			for index := range encoders {
				encoders[index] = new(RangeEncoder)
			}
			for b.Loop() {
				for index, events := range ranges {
					encoders[index].Reset(event.ProcessKey{}, 0)
					for eventIndex := range events {
						encoders[index].Append(&events[eventIndex])
					}
				}
				if _, err := Encode(&Metadata{}, encoders); err != nil {
					b.Fatal(err)
				}
			}
			report(b)
		})
		b.Run(shape.name+"/decode", func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := Decode(encoded); err != nil {
						b.Error(err)
					}
				}
			})
			report(b)
		})
	}
}
