package agent_test

import "testing"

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
	h.requireSavedPayload(s, index, module)
	h.requireSavedPayload(s, s.writeFileRead("module.py", module), module)
}

func TestRestartOfAStoreWhileAnotherIsDownLosesNoCode(t *testing.T) {
	h, module, laterModule := startHarness(t), generateBytes(5000), generateBytes(6000)
	h.KillNode(storeNames[2])
	s := h.admitScript("run")
	index := s.writeFileRead("module.py", module)
	h.requireSavedPayload(s, index, module)
	h.KillNode(storeNames[0])
	laterIndex := s.writeFileRead("later.py", laterModule)
	h.waitUntilDurable(s)
	h.StartNodes()
	h.requireSavedPayload(s, index, module)
	h.requireSavedPayload(s, laterIndex, laterModule)
	if count := h.readMetrics()["lost_blobs_total"]; count != 0 {
		t.Errorf("lost_blobs_total is %v, expected 0", count)
	}
}
