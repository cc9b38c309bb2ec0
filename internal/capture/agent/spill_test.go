package agent_test

import (
	"math/bits"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// writeBacklog writes eight times the ring while no store answers. Each part waits only until the ring has room.
func (h *harness) writeBacklog(s *testScript) {
	h.killStores()
	for range 32 {
		testcluster.WaitUntil(h.t, "the ring has room", func() bool {
			header := s.mapping.GetHeader()
			return bits.OnesCount64(atomic.LoadUint64(&header.Claimed[0]))+10 < int(atomic.LoadUint32(&header.ChunkLimit))
		})
		s.writeFileRead("data", generateBytes(256<<10))
	}
}

// killAgentWithSpillFiles repeats the writes until the agent is killed before it has spooled all that it spilled.
func (h *harness) killAgentWithSpillFiles(s *testScript) {
	testcluster.WaitUntil(h.t, "a spill file outlasts the agent", func() bool {
		h.StartNodes()
		h.writeBacklog(s)
		h.KillNode("agent")
		return len(h.listSpool("*.spill/*")) > 0
	})
}

func TestSpilledEventsSurviveKilledAgent(t *testing.T) {
	h := startHarness(t, `ring_quota = "1MiB"`)
	s := h.admitScript("run")
	h.killAgentWithSpillFiles(s)
	h.StartNodes()
	h.finishScript(s)
	if slices.Contains(s.isDropped, true) {
		t.Error("the ring overflowed")
	}
	testcluster.WaitUntil(t, "the spill files are removed", func() bool { return len(h.listSpool("*.spill")) == 0 })
}

func TestSpillFilesOfLostRingAreRemoved(t *testing.T) {
	h := startHarness(t, `ring_quota = "1MiB"`)
	s := h.admitScript("run")
	h.killAgentWithSpillFiles(s)
	h.requireNoError(os.Remove(s.ringPath))
	h.StartNodes()
	if paths := h.listSpool("*.spill"); len(paths) != 0 {
		t.Errorf("the spool still has %q", paths)
	}
}
