package shm

import (
	"bytes"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

func allocateChannel(t *testing.T, arena *Arena) *Channel {
	t.Helper()
	allocated, err := arena.Allocate(arena.GetDoorbell(0))
	if err != nil {
		t.Fatal(err)
	}
	return allocated
}

func openArena(t *testing.T) *Arena {
	t.Helper()
	arena, err := NewArena()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = arena.Close() })
	return arena
}

// A probe that loops forever is released without ending.
func TestLiveProcessDoesNotPreventReuseOfOtherChannels(t *testing.T) {
	arena := openArena(t)
	live, ended := allocateChannel(t, arena), allocateChannel(t, arena)
	ended.control.Owner = futexOwnerDied
	arena.Release(live)
	arena.Release(ended)
	if reused, added := allocateChannel(t, arena), allocateChannel(t, arena); reused.offset != ended.offset || added.offset != ended.offset+Size {
		t.Errorf("allocated offsets %d and %d, expected %d and the next", reused.offset, added.offset, ended.offset)
	}
}

func TestRecordLargerThanTheRingArrivesInParts(t *testing.T) {
	receiver, payload := allocateChannel(t, openArena(t)), bytes.Repeat([]byte("0123456"), RingSize/2)
	unwritten := ring.AppendRecord(nil, &event.Event{Kind: event.KindEntry, Buffers: event.Buffers(nil).Append(event.RolePayload, payload)})
	var record event.Event
	for len(unwritten) > 0 {
		var watch RecordWatch
		watch.Reset(receiver)
		part := unwritten[:min(len(unwritten), RingSize/3)]
		if watch.HasFired() {
			t.Fatal("the watch has fired before the shim wrote")
		}
		for _, value := range part {
			receiver.calls[receiver.control.CallHead%RingSize] = value
			receiver.control.CallHead++
		}
		unwritten = unwritten[len(part):]
		if isComplete, err := receiver.Receive(&record); err != nil || isComplete != (len(unwritten) == 0) || !watch.HasFired() {
			t.Fatalf("with %d bytes unwritten: complete %v, watch fired %v, error %v", len(unwritten), isComplete, watch.HasFired(), err)
		}
	}
	if !bytes.Equal(record.Buffers.Find(event.RolePayload), payload) {
		t.Error("the payload differs")
	}
}
