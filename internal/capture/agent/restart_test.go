package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestScriptQuotaIsCountedAcrossRestarts(t *testing.T) {
	h := startHarness(t, `script_quota = "1MiB"`)
	s := h.admitScript("run")
	for range 3 {
		h.KillNode("agent")
		h.StartNodes()
		s.writeFileRead("data", generateBytes(400<<10))
		h.flushRun("run")
		h.waitUntilDurable(s)
	}
	testcluster.WaitUntil(t, "the quota is exceeded", func() bool {
		log, _ := os.ReadFile(filepath.Join(h.Home, "logs", "agent.log"))
		return strings.Contains(string(log), "exceeded its quota")
	})
}

func TestRemovedScriptSharesNoStreamAfterRestart(t *testing.T) {
	h := startHarness(t)
	removed := h.admitScript("run")
	h.flushRun("run")
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	later := h.admitScript("run")
	h.StopNode("agent")
	h.StartNodes()
	removed.writeRequests(1)
	later.writeRequests(1)
	h.flushRun("run")
	listing, err := h.stores.GetRun(t.Context(), "run")
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		if scripts := h.readStreams(stream).scripts; len(scripts) > 1 {
			t.Errorf("stream %q has %d scripts, expected 1", stream.Name, len(scripts))
		}
	}
}
