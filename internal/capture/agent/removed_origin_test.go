package agent_test

import "testing"

func TestSpoolOfARunThatWasPinnedAfterItsRemovalIsSent(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.flushRun("run")
	h.RequireSuccess("rm", "run")
	removedCount := len(s.written)
	s.writeRequests(10)
	h.flushRun("run")
	h.RequireSuccess("pin", "run")
	h.killStores()
	h.spoolRequests(s, 1)
	h.KillNode("agent")
	h.StartNodes()
	s.writeEnd()
	h.flushRun("run")
	h.checkScript(h.readRun("run"), s, removedCount)
}
