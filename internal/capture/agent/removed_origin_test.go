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

func TestScriptThatStartsInAnOutageAfterARemovalIsNotDiscarded(t *testing.T) {
	h := startHarness(t)
	h.admitScript("run")
	h.flushRun("run")
	resume := h.PauseNode("agent") // it does not learn of the removal
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	h.killStores()
	resume()
	later := h.admitScript("run")
	h.spoolRequests(later, 1)
	h.KillNode("agent")
	h.StartNodes()
	h.finishScript(later)
}
