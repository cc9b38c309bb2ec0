package ring_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/ring/ringtest"
	"reprise/internal/model/event"
	"reprise/testbed/knownissue"
)

// fixture is a ring with its root's writer, and what was written to and read from the root.
type fixture struct {
	t             rapid.TB
	path          string
	mapping       ring.Mapping
	writer        *ringtest.Writer
	reader        *ring.Reader
	root          *ring.Process
	written, read []event.Event
	isDropped     map[uint64]bool
}

func newFixture(t rapid.TB, chunkLimit int) (f *fixture, cleanup func()) {
	directory, err := os.MkdirTemp("/dev/shm", "reprise-test-")
	if err != nil {
		t.Fatal(err)
	}
	f = &fixture{t: t, path: filepath.Join(directory, "ring"), isDropped: map[uint64]bool{}}
	if f.mapping, err = ring.Create(f.path, ring.Owner{PID: 100, UID: uint32(os.Getuid())}, ring.Parameters{ChunkLimit: chunkLimit}); err != nil {
		t.Fatal(err)
	}
	f.writer = ringtest.NewRootWriter(f.mapping)
	f.written = append(f.written, f.writer.Start(nil, 100))
	f.openReader()
	return f, func() {
		if err := f.mapping.Unmap(); err != nil || os.RemoveAll(directory) != nil {
			t.Errorf("cannot remove the ring in %s", directory)
		}
	}
}

func startFixture(t *testing.T, chunkLimit int) *fixture {
	f, cleanup := newFixture(t, chunkLimit)
	t.Cleanup(cleanup)
	return f
}

func (f *fixture) openReader() {
	var err error
	if f.reader, err = ring.NewReader(f.mapping); err != nil {
		f.t.Fatal(err)
	}
	f.root = f.reader.ListProcesses()[0]
}

func (f *fixture) writeEvent(e event.Event) bool {
	isWritten := f.writer.WriteEvent(&e)
	f.written, f.isDropped[e.Index] = append(f.written, e), !isWritten
	return isWritten
}

func (f *fixture) writePayload(kind event.Kind, size int) bool {
	payload := bytes.Repeat([]byte{byte(len(f.written))}, size)
	return f.writeEvent(event.Event{Kind: kind, Call: unix.SYS_WRITE, Buffers: event.Buffers(nil).Append(event.RolePayload, payload)})
}

func (f *fixture) readEvents() {
	for e := f.root.ReadEvent(); e != nil; e = f.root.ReadEvent() {
		f.read = append(f.read, e.Clone())
	}
}

// checkEvents requires that read is written, with exact gaps for the dropped events, and a KindEnd.
func (f *fixture) checkEvents() {
	nextIndex, accessCount := uint64(0), uint64(0)
	for _, e := range f.read[:len(f.read)-1] {
		if e.Index != nextIndex {
			f.t.Fatalf("read index %d, expected %d", e.Index, nextIndex)
		}
		nextIndex = e.GetNextIndex()
		expected := event.Gap{Kind: event.GapOverflow, EventIndex: e.Index, FirstAccess: accessCount + 1}
		for _, original := range f.written[e.Index:nextIndex] {
			if original.Kind == event.KindEntry {
				expected.AccessCount++
			}
			if f.isDropped[original.Index] != (e.Kind == event.KindGap) || e.Kind != event.KindGap && !reflect.DeepEqual(e, original) {
				f.t.Fatalf("event %d (dropped: %v) was read as kind %d", original.Index, f.isDropped[original.Index], e.Kind)
			}
		}
		if gap, isGap := event.FindGap(&e, accessCount); isGap && gap != expected {
			f.t.Fatalf("read gap %+v, expected %+v", gap, expected)
		}
		accessCount += uint64(expected.AccessCount)
	}
	if end := f.read[len(f.read)-1]; end.Kind != event.KindEnd || end.Index != nextIndex || nextIndex != uint64(len(f.written)) {
		f.t.Fatalf("last event has kind %d and index %d, expected KindEnd after %d events", end.Kind, end.Index, len(f.written))
	}
}

func TestEveryEventIsReadOnceOrInExactGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, cleanup := newFixture(t, rapid.IntRange(2, 8).Draw(t, "chunk limit"))
		defer cleanup()
		const emptyRecordSize = ring.RecordHeaderSize + event.BufferHeaderSize + 1
		sizes := rapid.OneOf(rapid.IntRange(0, 100), rapid.IntRange(0, 9*ring.ChunkSize), rapid.IntRange(0, ring.ChunkSize),
			rapid.IntRange(ring.ChunkCapacity-emptyRecordSize-60, ring.ChunkCapacity-emptyRecordSize))
		var positions []ring.Position // after each element of f.read
		releasedCount := 0
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				f.writePayload(rapid.SampledFrom([]event.Kind{event.KindEntry, event.KindExit}).Draw(t, "kind"), sizes.Draw(t, "size"))
			},
			"read": func(*rapid.T) {
				for e := f.root.ReadEvent(); e != nil; e = f.root.ReadEvent() {
					f.read, positions = append(f.read, e.Clone()), append(positions, f.root.GetPosition())
				}
			},
			"release": func(t *rapid.T) {
				if releasedCount = rapid.IntRange(releasedCount, len(f.read)).Draw(t, "released count"); releasedCount > 0 {
					f.root.Release(positions[releasedCount-1])
				}
			},
			"restart": func(*rapid.T) {
				f.read, positions = f.read[:releasedCount], positions[:releasedCount]
				f.openReader()
			},
			"trim": func(*rapid.T) { f.reader.Trim() },
		})
		f.root.MarkExited(0)
		f.readEvents()
		f.checkEvents()
		f.root.Release(f.root.GetPosition())
		if len(f.reader.ListProcesses()) != 0 || f.mapping.GetHeader().Claimed[0] != 0 {
			t.Fatalf("chunks %b are still claimed", f.mapping.GetHeader().Claimed[0])
		}
	})
}

func TestConcurrentWriterIsReadExactly(t *testing.T) {
	f := startFixture(t, 6)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for index := range 50_000 {
			f.writePayload(event.KindEntry+event.Kind(index%2), index%300)
		}
	}()
	for !f.root.HasEnded() {
		select {
		case <-done:
			f.root.MarkExited(0)
		default:
		}
		f.readEvents()
		f.root.Release(f.root.GetPosition())
	}
	f.checkEvents()
}

func TestRecordOfManyMegabytesIsRead(t *testing.T) {
	f := startFixture(t, ring.ChunkCount)
	if !f.writePayload(event.KindExit, 20<<20) {
		t.Fatal("the record was dropped")
	}
	f.root.MarkExited(0)
	f.readEvents()
	f.checkEvents()
	f.root.Release(f.root.GetPosition())
	f.reader.Trim()
	f.reader.Trim()
	var status unix.Stat_t
	if err := unix.Stat(f.path, &status); err != nil || status.Blocks*512 > 1<<20 {
		t.Errorf("the trimmed ring occupies %d bytes (error %v), expected at most 1 MiB", status.Blocks*512, err)
	}
}

func TestRecordLargerThanRingDoesNotBlockLaterEvents(t *testing.T) {
	f := startFixture(t, 4)
	f.writePayload(event.KindEntry, 5*ring.ChunkSize)
	f.readEvents()
	f.root.Release(f.root.GetPosition())
	if !f.writePayload(event.KindExit, 10) {
		t.Error("the event after the oversized record was dropped")
	}
	f.root.MarkExited(0)
	f.readEvents()
	f.checkEvents()
}

func TestKillDuringRecordThatEndsOverflowKeepsGap(t *testing.T) {
	f := startFixture(t, 4)
	f.writePayload(event.KindEntry, 5*ring.ChunkSize)
	f.writePayload(event.KindExit, 10)
	f.readEvents()
	f.root.Release(f.root.GetPosition())
	if !f.writePayload(event.KindEntry, ring.ChunkSize) {
		t.Fatal("the record that spans chunks 0 and 1 was dropped")
	}
	f.mapping.GetChunkHeader(1).Committed, f.written = 0, f.written[:len(f.written)-1] // killed before the commit
	f.root.MarkExited(int64(unix.SIGKILL))
	f.readEvents()
	f.checkEvents()
}

func TestSyntheticEndHasBestKnownStatus(t *testing.T) {
	for name, test := range map[string]struct {
		lastCall                   event.Call
		inRing, observed, expected int64
	}{
		"exiting":             {unix.SYS_GETPID, 256, 9, 256},
		"observed":            {event.CallUnrecordedExec, event.UnknownStatus, 512, 512},
		"recorded, unknown":   {unix.SYS_GETPID, event.UnknownStatus, event.UnknownStatus, int64(unix.SIGKILL)},
		"unrecorded, unknown": {event.CallUnrecordedExec, event.UnknownStatus, event.UnknownStatus, event.UnknownStatus},
	} {
		f := startFixture(t, 2)
		f.writeEvent(event.Event{Kind: event.KindInput, Call: test.lastCall})
		f.mapping.GetChunkHeader(0).ExitStatus = int32(test.inRing)
		f.mapping.GetChunkHeader(0).EventCount++ // killed while writing a record
		f.root.MarkExited(test.observed)
		f.readEvents()
		f.checkEvents()
		if status := f.read[len(f.read)-1].Result; status != test.expected {
			t.Errorf("%s: wait status is %d, expected %d", name, status, test.expected)
		}
	}
}

func TestUnrecordedExecInOverflowIsNotTakenForAKill(t *testing.T) {
	f := startFixture(t, 1)
	f.writePayload(event.KindEntry, 2*ring.ChunkSize)
	f.writeEvent(event.Event{Kind: event.KindInput, Call: event.CallUnrecordedExec})
	f.root.MarkExited(event.UnknownStatus)
	f.readEvents()
	if end := f.read[len(f.read)-1]; end.Kind != event.KindEnd || end.Result != event.UnknownStatus {
		t.Fatalf("the last event is %+v, expected an end without a status", end)
	}
	err := errors.New("the end without a status follows only exact gaps, so it counts as a kill")
	for index := range f.read {
		if gap, isGap := event.FindGap(&f.read[index], 0); isGap && gap.AccessCount == event.UnknownCount || f.read[index].Call == event.CallUnrecordedExec {
			err = nil
		}
	}
	knownissue.ExpectFailure(t, "passing-script-listed-as-failed-after-gap", "counts as a kill", err)
}

func TestChildrenAreListedUnlessForkFailed(t *testing.T) {
	f := startFixture(t, 3)
	f.writer.PrepareFork().FailFork()
	child := f.writer.PrepareFork()
	child.Start(f.writer, 200)
	if f.writer.PrepareFork() != nil || f.reader.GetCounters().LostProcessCount != 1 {
		t.Errorf("counters are %+v, expected one lost process", f.reader.GetCounters())
	}
	for _, process := range f.reader.ListProcesses() {
		process.ReadEvent()
	}
	if processes := f.reader.ListProcesses(); len(processes) != 2 || processes[1].Number != child.GetNumber() || processes[1].PID != 200 {
		t.Errorf("%d processes are listed, expected the root and PID 200", len(processes))
	}
}

func TestDamageBecomesDataLossGap(t *testing.T) {
	for name, damageRing := range map[string]func(*fixture){
		"truncated file": func(f *fixture) { _ = os.Truncate(f.path, 0) },
		"invalid kind":   func(f *fixture) { f.writeEvent(event.Event{Kind: 99}) },
		"forged gap":     func(f *fixture) { f.writeEvent(event.NewGapEvent(event.Gap{}, 5)) },
		"committed":      func(f *fixture) { f.mapping.GetChunkHeader(0).Committed = ring.ChunkSize },
		"access number":  func(f *fixture) { f.mapping.GetChunkHeader(0).AccessCount++; f.writePayload(event.KindEntry, 1) },
		"buffer length": func(f *fixture) {
			offset := int(f.mapping.GetChunkHeader(0).Committed) + ring.RecordHeaderSize + event.BufferHeaderSize - 1
			f.writePayload(event.KindEntry, 1)
			f.writePayload(event.KindExit, 1)
			f.mapping.GetChunkData(0)[offset] = 0x7f // the first record now extends past the second
		},
	} {
		f := startFixture(t, 2)
		f.readEvents()
		damageRing(f)
		f.root.MarkExited(0)
		f.readEvents()
		f.root.Release(f.root.GetPosition())
		if gap, _ := event.FindGap(&f.read[1], 0); gap.Kind != event.GapDataLoss || len(f.read) != 3 || f.read[2].Kind != event.KindEnd {
			t.Errorf("%s: read %+v, expected a start, a data_loss gap and an end", name, f.read)
		}
		if len(f.reader.ListProcesses()) != 0 {
			t.Errorf("%s: the process is still listed", name)
		}
	}
}

func BenchmarkReadEvent(b *testing.B) {
	f, cleanup := newFixture(b, ring.ChunkCount)
	defer cleanup()
	workload := ringtest.NewWorkload(1)
	for range 2000 {
		for _, e := range workload.GenerateRequest() {
			f.writer.WriteEvent(&e)
		}
	}
	for b.Loop() {
		if f.root.ReadEvent() == nil {
			f.openReader()
		}
	}
}

// FuzzReader overwrites bytes of a valid ring, between reads. Each patch is a chunk, an offset and a value.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 4, 200, 1, 0, 2, 2, 130, 9})
	f.Fuzz(func(t *testing.T, patches []byte) {
		fixture := startFixture(t, 5)
		fixture.writer.PrepareFork().Start(fixture.writer, 200)
		for range 8 {
			fixture.writePayload(event.KindEntry, ring.ChunkSize/2)
		}
		nextIndexes := map[*ring.Process]uint64{}
		for ; len(patches) >= 3; patches = patches[3:] {
			fixture.mapping[ring.HeaderSize+int(patches[0]%6)*ring.ChunkSize+int(patches[1])] = patches[2]
			for _, process := range fixture.reader.ListProcesses() {
				if len(patches) < 6 {
					process.MarkExited(0)
				} else if patches[0] < 128 {
					continue
				}
				for e := process.ReadEvent(); e != nil; e = process.ReadEvent() {
					if expected, exists := nextIndexes[process]; exists && e.Index != expected || e.GetNextIndex() <= e.Index {
						t.Fatalf("read indexes [%d, %d), expected a range from %d", e.Index, e.GetNextIndex(), expected)
					}
					nextIndexes[process] = e.GetNextIndex()
				}
				process.Release(process.GetPosition())
			}
		}
	})
}

func TestSyntheticEndHasTheTimeAtWhichTheExitWasNoticed(t *testing.T) {
	f := startFixture(t, 4)
	f.writePayload(event.KindEntry, 10)
	f.root.AliveTime = ring.GetMonotonicTime()
	f.root.MarkExited(int64(unix.SIGKILL))
	last := f.root.ReadEvent()
	noticeTime := ring.GetMonotonicTime()
	for !f.root.HasEnded() {
		last = f.root.ReadEvent()
	}
	if last.Time > noticeTime || last.Time < f.root.AliveTime || int64(last.Arguments[event.EndEarliestTime]) != f.root.AliveTime {
		t.Errorf("the end is %+v, expected one from %d to at most %d", last, f.root.AliveTime, noticeTime)
	}
}
