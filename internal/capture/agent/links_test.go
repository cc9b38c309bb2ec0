package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

// requireSavedPayload requires that event index of s refers to a saved blob with the content expected.
func (h *harness) requireSavedPayload(s *testScript, index uint64, expected []byte) {
	h.t.Helper()
	h.flushRun(s.Run)
	if !bytes.Equal(h.readBlob(h.readRun(s.Run).getRootEvents(s)[index].Buffers.Find(event.RolePayload|event.RoleReference)), expected) {
		h.t.Errorf("the blob of event %d differs from its payload", index)
	}
}

func TestCodeOutlivesTheSpoolFileThatUsedItFirst(t *testing.T) {
	h, module := startHarness(t), generateBytes(5000)
	first, second := h.admitScript("run"), h.admitScript("run")
	h.killStores()
	first.writeFileRead("module.py", module)
	h.waitUntilDurable(first)
	firstPaths := h.listSpool("*.segments")
	index := second.writeFileRead("module.py", module)
	h.waitUntilDurable(second)
	h.KillNode("agent")
	for _, path := range firstPaths {
		h.requireNoError(os.WriteFile(path, nil, 0o600))
	}
	h.StartNodes()
	h.requireSavedPayload(second, index, module)
}

func TestSpooledUseOfCodeThatWasSavedEarlier(t *testing.T) {
	for name, test := range map[string]struct{ areStoresErased, isAgentKilled bool }{
		"stores erased": {true, false}, "agent killed": {false, true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, module := startHarness(t), generateBytes(5000)
			s := h.admitScript("run")
			h.requireSavedPayload(s, s.writeFileRead("module.py", module), module)
			h.killStores()
			index := s.writeFileRead("module.py", module)
			h.waitUntilDurable(s)
			if test.isAgentKilled {
				h.KillNode("agent")
			}
			for _, name := range storeNames {
				if test.areStoresErased {
					h.EraseNode(name)
				}
			}
			h.StartNodes()
			if h.flushRun("run"); !test.areStoresErased || !test.isAgentKilled {
				h.requireSavedPayload(s, index, module)
			} else if gap, _ := event.FindGap(new(h.readRun("run").getRootEvents(s)[index]), 0); gap.Kind != event.GapDataLoss {
				t.Errorf("the read of code of which no copy is left has the gap %+v, expected data_loss", gap)
			}
		})
	}
}

func TestScriptAfterRemovalSharesNothingWithResumedScript(t *testing.T) {
	h, module := startHarness(t), generateBytes(5000)
	resumed := h.admitScript("run")
	h.StopNode("agent")
	h.StartNodes()
	h.requireSavedPayload(resumed, resumed.writeFileRead("module.py", module), module)
	// The agent cannot tell whether the run has just been removed.
	later := h.admitScript("run")
	h.requireSavedPayload(later, later.writeFileRead("module.py", module), module)
	listing, err := h.stores.GetRun(t.Context(), "run")
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		if scripts := h.readStreams(stream).scripts; len(scripts) > 1 {
			t.Errorf("stream %q has %d scripts, expected 1", stream.Name, len(scripts))
		}
	}
}

func TestSpoolOfAnotherCertificateDoesNotReviveRemovedRun(t *testing.T) {
	h, backup := startHarness(t), filepath.Join(t.TempDir(), "spool")
	s := h.admitScript("run")
	h.killStores()
	h.spoolRequests(s, 1)
	h.KillNode("agent")
	h.requireNoError(os.CopyFS(backup, os.DirFS(h.settings.SpoolDirectory)))
	h.StartNodes()
	h.finishScript(s)
	testcluster.WaitUntil(t, "the ring is removed", func() bool { return h.readMetrics()["scripts"] == 0 })
	h.StopNode("agent")
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	configuration := h.LoadConfig()
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	h.requireNoError(err)
	_, err = authority.Issue("clone", pki.RoleAgent, configuration.GetIdentityPath(config.AgentName))
	h.requireNoError(err)
	h.requireNoError(os.RemoveAll(h.settings.SpoolDirectory))
	h.requireNoError(os.CopyFS(h.settings.SpoolDirectory, os.DirFS(backup)))
	h.StartNodes()
	h.flushRun("run")
	h.waitUntilSpoolIsEmpty()
	if saved := h.readRun("run"); len(saved.metadata) != 0 {
		t.Errorf("the removed run has %d segments", len(saved.metadata))
	}
}
