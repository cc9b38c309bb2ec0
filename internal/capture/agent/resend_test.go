package agent_test

import (
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func TestResumedEventsDoNotOvertakeTheSpool(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.killStores()
	h.spoolRequests(s, 1)
	s.writeFileRead("module.py", generateBytes(4<<20)) // its upload delays the spool
	h.spoolRequests(s, 4)
	h.KillNode("agent")
	s.writeEnd()
	starting := h.NewCommand("cluster", "up")
	h.requireNoError(starting.Start())
	defer func() { h.requireNoError(starting.Wait()) }()
	readEvents := func() map[uint64]event.Event {
		if listing, err := h.stores.GetRun(t.Context(), "run"); err == nil && listing.IsVerified {
			return h.readStreams(listing.Streams...).getRootEvents(s)
		}
		return nil
	}
	var endIndex uint64
	testcluster.WaitUntil(t, "the end is saved", func() bool {
		for index, saved := range readEvents() {
			if saved.Kind == event.KindEnd {
				endIndex = index
			}
		}
		return endIndex != 0
	})
	if count := len(readEvents()); count != 0 && uint64(count) != endIndex+1 { // a listing is not atomic, so this is another
		t.Errorf("%d events are saved, and the end has the index %d", count, endIndex)
	}
}
