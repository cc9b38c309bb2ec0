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
