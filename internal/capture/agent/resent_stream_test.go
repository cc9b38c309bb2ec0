package agent_test

import (
	"io"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

func TestStreamThatIsResentToErasedStoresHasItsCode(t *testing.T) {
	h, module := startHarness(t), generateBytes(5000)
	h.KillNode(storeNames[2]) // the writer retains each segment that this store lacks
	s := h.admitScript("run")
	h.requireSavedPayload(s, s.writeFileRead("module.py", module), module)
	h.KillNode(storeNames[0])
	h.KillNode(storeNames[1])
	index := s.writeFileRead("module.py", module)
	h.waitUntilDurable(s)
	for _, name := range storeNames {
		h.EraseNode(name)
	}
	h.StartNodes()
	h.flushRun("run")
	hash := h.readRun("run").getRootEvents(s)[index].Buffers.Find(event.RolePayload | event.RoleReference)
	err := h.stores.ReadBlob(t.Context(), quorum.Hash(hash), io.Discard)
	knownissue.ExpectIntermittentFailure(t, "resent-stream-lacks-code", "not found", err)
}
