package agent_test

import (
	"slices"
	"testing"

	"reprise/internal/storage/quorum"
)

// removeStreams saves a tombstone for each stream of run for whose content isSelected holds.
func (h *harness) removeStreams(run string, isSelected func(*savedRun) bool) {
	h.t.Helper()
	listing, err := h.stores.GetRun(h.t.Context(), run)
	h.requireNoError(err)
	streams := slices.DeleteFunc(listing.Streams, func(stream quorum.Object) bool { return !isSelected(h.readStreams(stream)) })
	if len(streams) == 0 {
		h.t.Fatalf("no stream of run %q is selected", run)
	}
	h.requireNoError(h.stores.RemoveObjects(h.t.Context(), streams))
}

func TestSpoolIsSentAfterTheExpiryOfALaterStart(t *testing.T) {
	h := startHarness(t)
	first := h.admitScript("run")
	h.flushRun("run")
	// Like a failover, this replaces the stream of registrations and not that of the events.
	h.removeStreams("run", func(saved *savedRun) bool { return len(saved.events) == 0 })
	h.admitScript("run")
	h.flushRun("run")
	h.removeStreams("run", func(saved *savedRun) bool {
		_, hasFirst := saved.scripts[first.ID]
		return !hasFirst
	})
	h.killStores()
	h.spoolRequests(first, 1)
	h.KillNode("agent")
	h.StartNodes()
	h.finishScript(first)
}
