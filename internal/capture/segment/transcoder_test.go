package segment_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/ring/ringtest"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// encodeRecords encodes the valid prefix of records, with the help of transcoder unless it is nil.
func encodeRecords(t testing.TB, records []byte, transcoder *segment.Transcoder) (encoded []byte, entryTimes []int64, plainSize int) {
	var encoder segment.RangeEncoder
	encoder.Reset(event.ProcessKey{Number: 1}, 0)
	encoder.Append(&event.Event{Kind: event.KindStart})
	for {
		if transcoder != nil {
			size := transcoder.AppendPlainRecords(&encoder, records)
			records, entryTimes, plainSize = records[size:], append(entryTimes, transcoder.EntryTimes...), plainSize+size
		}
		e := event.Event{Index: encoder.GetEnd().EventCount}
		size, err := ring.ParseRecord(records, &e)
		if err != nil {
			break
		}
		event.Normalize(&e)
		encoder.Append(&e)
		if records = records[size:]; e.Kind == event.KindEntry {
			entryTimes = append(entryTimes, e.Time)
		}
	}
	encoded, err := segment.Encode(&segment.Metadata{}, []*segment.RangeEncoder{&encoder})
	if err != nil {
		t.Fatal(err)
	}
	return encoded, entryTimes, plainSize
}

func requireSameEncoding(t testing.TB, records []byte) (plainSize int) {
	expected, expectedTimes, _ := encodeRecords(t, records, nil)
	actual, actualTimes, plainSize := encodeRecords(t, records, new(segment.Transcoder))
	if !bytes.Equal(actual, expected) || !slices.Equal(actualTimes, expectedTimes) {
		t.Fatalf("the transcoder gives %d bytes and %d entries, which differ from the expected %d and %d", len(actual), len(actualTimes), len(expected), len(expectedTimes))
	}
	return plainSize
}

func generateRequestRecords(requestCount int) (records []byte) {
	workload, accessCount := ringtest.NewWorkload(1), uint64(0)
	for range requestCount {
		for _, e := range workload.GenerateRequest() {
			if e.Kind == event.KindEntry {
				accessCount++
			}
			if e.Kind != event.KindInput {
				e.Access = accessCount
			}
			records = ring.AppendRecord(records, &e)
		}
	}
	return records
}

// generateRandomRecords covers every call, with values of all sizes and a few irregular fields.
func generateRandomRecords(random *rand.Rand, count int) (records []byte) {
	drawValue := func() uint64 { return random.Uint64() >> random.IntN(65) }
	frequentCalls := []event.Call{unix.SYS_READ, unix.SYS_SENDTO, unix.SYS_CLOCK_GETTIME, unix.SYS_EPOLL_PWAIT}
	accessCount, thread, now := uint64(0), uint32(0), int64(0)
	for range count {
		now += int64(drawValue())
		e := event.Event{Kind: event.KindEntry + event.Kind(random.IntN(3)), Call: frequentCalls[random.IntN(len(frequentCalls))], Time: now * random.Int64N(2)}
		if random.IntN(2) == 0 {
			e.Call = event.Call(random.IntN(int(event.CallCount)))
		}
		for range random.IntN(3) {
			content := make([]byte, []int{0, 16, 16, 200}[random.IntN(4)])
			for index := range min(len(content), 3) {
				content[index] = byte(random.Uint32())
			}
			e.Buffers = e.Buffers.Append([]event.Role{event.RoleStruct, event.RolePayload, event.Role(1 + random.IntN(255))}[random.IntN(3)], content)
		}
		for index := range random.IntN(event.MaxArgumentCount+1) * random.IntN(2) {
			e.Arguments[index] = []uint64{0, 16, drawValue()}[random.IntN(3)]
		}
		e.Result = []int64{0, 16, -int64(unix.EAGAIN), int64(drawValue())}[random.IntN(4)]
		if e.Kind == event.KindEntry {
			accessCount++
		}
		if e.Kind != event.KindInput {
			e.Access = accessCount
		}
		switch random.IntN(50) {
		case 0:
			thread++
		case 1:
			e.Access--
		case 2:
			e = event.NewGapEvent(event.Gap{Kind: event.GapOverflow, FirstAccess: accessCount + 1, AccessCount: 2}, 4)
			accessCount += 2
		}
		e.Thread = thread
		records = ring.AppendRecord(records, &e)
	}
	return records
}

func TestTranscoderEqualsGeneralPath(t *testing.T) {
	records := generateRequestRecords(1000)
	if plainSize := requireSameEncoding(t, records); plainSize < len(records)*99/100 {
		t.Errorf("the transcoder took %d of %d bytes of a client's records, expected 99%%", plainSize, len(records))
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		records := generateRandomRecords(random, 2000)
		requireSameEncoding(t, records[:len(records)-random.IntN(100)])
	}
}

func FuzzTranscoder(f *testing.F) {
	f.Add(generateRequestRecords(2))
	f.Add(generateRandomRecords(rand.New(rand.NewPCG(1, 0)), 10))
	f.Fuzz(func(t *testing.T, records []byte) { requireSameEncoding(t, records) })
}

func BenchmarkTranscoder(b *testing.B) {
	records, transcoder := generateRequestRecords(100), new(segment.Transcoder)
	var encoder segment.RangeEncoder
	b.SetBytes(int64(len(records)))
	for b.Loop() {
		encoder.Reset(event.ProcessKey{}, 0)
		transcoder.AppendPlainRecords(&encoder, records)
	}
}
