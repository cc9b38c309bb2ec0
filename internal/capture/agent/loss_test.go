package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func TestBlobLostBeforeUploadBecomesGap(t *testing.T) {
	h := startHarness(t)
	s, path := h.admitScript("run"), filepath.Join(t.TempDir(), "library.so")
	h.requireNoError(os.WriteFile(path, generateBytes(100_000), 0o600))
	h.killStores()
	h.requireNoError(os.RemoveAll(h.settings.SpoolDirectory)) // the file stays the only copy
	first := s.writeMapping(t, path)
	second := s.writeMapping(t, path)
	testcluster.WaitUntil(t, "the mappings are hashed and drained", func() bool { return h.readMetrics()["events_total"] == 3 })
	h.requireNoError(os.WriteFile(path, generateBytes(100_000), 0o600))
	h.StartNodes()
	s.writeEnd()
	h.flushRun("run")
	events := h.readRun("run").getRootEvents(s)
	for _, index := range []uint64{first, second} {
		if gap, _ := event.FindGap(new(events[index]), 0); gap.Kind != event.GapUnsupportedCall {
			t.Errorf("mapping %d of an overwritten file has gap %+v, expected unsupported_call", index, gap)
		}
	}
}

func TestPayloadLostFromSpoolBecomesGap(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.killStores()
	s.isDropped[s.writeFileRead("module.py", generateBytes(5000))] = true
	h.waitUntilDurable(s)
	h.KillNode("agent")
	h.requireNoError(os.Remove(h.listSpool("*.blob")[0]))
	h.StartNodes()
	h.finishScript(s)
}

func TestOldSpoolDoesNotReviveRemovedRun(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.killStores()
	h.spoolRequests(s, 1)
	h.KillNode("agent")
	h.checkSpoolRevivesNothing(s)
}

func TestOldSpoolOfRestartedAgentDoesNotReviveRemovedRun(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.killStores()
	h.KillNode("agent")
	agent := h.NewCommand("agent")
	h.requireNoError(agent.Start())
	stopAgent := sync.OnceFunc(func() { _, _ = agent.Process.Kill(), agent.Wait() })
	defer stopAgent()
	h.spoolRequests(s, 1)
	stopAgent()
	h.checkSpoolRevivesNothing(s)
}

// checkSpoolRevivesNothing copies the spool of a stopped agent, finishes s, removes its run and restores the copy.
func (h *harness) checkSpoolRevivesNothing(s *testScript) {
	t, backup := h.t, filepath.Join(h.t.TempDir(), "spool")
	h.requireNoError(os.CopyFS(backup, os.DirFS(h.settings.SpoolDirectory)))
	h.StartNodes()
	h.finishScript(s)
	testcluster.WaitUntil(t, "the ring is removed", func() bool { return h.readMetrics()["scripts"] == 0 })
	h.EraseNode("agent")
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	h.requireNoError(os.CopyFS(h.settings.SpoolDirectory, os.DirFS(backup)))
	h.StartNodes()
	h.flushRun("run")
	h.waitUntilSpoolIsEmpty()
	if saved := h.readRun("run"); len(saved.metadata) != 0 {
		t.Errorf("the removed run has %d segments", len(saved.metadata))
	}
}

func TestOldSpoolDoesNotAddRefusalToRemovedRun(t *testing.T) {
	h, backup := startHarness(t, `admission_timeout = "200ms"`), filepath.Join(t.TempDir(), "spool")
	spoolRefusal := func() *testScript {
		h.killStores()
		refused := h.refuseScript("run")
		testcluster.WaitUntil(t, "the refusal is spooled", func() bool {
			return slices.ContainsFunc(h.listSpool("*.segments"), func(path string) bool {
				content, _ := os.ReadFile(path)
				return bytes.Contains(content, []byte("refusal-"))
			})
		})
		h.KillNode("agent")
		return refused
	}
	spoolRefusal()
	h.requireNoError(os.CopyFS(backup, os.DirFS(h.settings.SpoolDirectory)))
	h.StartNodes()
	h.flushRun("run")
	h.waitUntilSpoolIsEmpty()
	h.requireNoError(h.stores.Remove(t.Context(), "run"))

	// A later refusal under the same run name must survive, from the spool alone.
	later := spoolRefusal()
	for _, directory := range admission.ListRefusalDirectories(h.settings.SpoolDirectory, h.settings.SocketPath) {
		h.requireNoError(os.RemoveAll(directory))
	}
	h.requireNoError(os.RemoveAll(filepath.Join(backup, knownHostFileName))) // the copy replaces no file
	h.requireNoError(os.CopyFS(h.settings.SpoolDirectory, os.DirFS(backup)))
	h.StartNodes()
	h.flushRun("run")
	h.waitUntilSpoolIsEmpty()
	if saved := h.readRun("run").metadata; len(saved) != 1 || saved[0].Refusals[0].Script.ID != later.ID {
		t.Errorf("the run has %+v, expected only the refusal of %s", saved, later.ID)
	}
}

func TestScriptThatAwaitedAdmissionIsNotResumed(t *testing.T) {
	h := startHarness(t)
	h.killStores()
	s := h.admitScript("run")
	h.KillNode("agent")
	// This is the state in which an agent is killed before its response.
	path := strings.TrimSuffix(s.ringPath, ".ring") + ".json"
	content, err := os.ReadFile(path)
	registration, _, _ := bytes.Cut(content, []byte("\n"))
	h.requireNoError(errors.Join(err, os.WriteFile(path, registration, 0o600)))
	for _, spooled := range h.listSpool("*") {
		h.requireNoError(os.RemoveAll(spooled))
	}
	_ = h.newClient().Refuse(&s.Script, 0, admission.ErrNoAgent) // it returns that reason
	h.StartNodes()
	h.flushRun("run")
	if saved := h.readRun("run"); len(saved.scripts) != 0 || len(saved.metadata) != 1 {
		t.Errorf("the run has %+v, expected only the refusal", saved.metadata)
	}
}

func TestScriptThatStartsWithoutStoresIsSavedWhole(t *testing.T) {
	h := startHarness(t)
	h.killStores()
	s := h.admitScript("run")
	h.spoolRequests(s, 1)
	h.KillNode("agent")
	h.StartNodes()
	h.finishScript(s)
}

func TestRequestIsRepeatedAfterTheAgentWasKilledBeforeItsResponse(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	h.KillNode("agent")
	h.StartNodes()
	if ringPath, err := h.newClient().Admit(&s.Script); ringPath != s.ringPath {
		t.Errorf("the second request gives the ring %q and the error %v, expected %s", ringPath, err, s.ringPath)
	}
	h.finishScript(s)
}

func TestChildWhosePIDWasReusedHasEnded(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	// The child's start is recorded while its PID is that of the test, which is older.
	child := &testScript{writer: s.writer.PrepareFork()}
	start := child.writer.Start(s.writer, os.Getpid())
	h.flushRun("run")
	h.StopNode("agent")
	testcluster.WaitUntil(t, "the child is old enough for reuse", func() bool { return ring.GetMonotonicTime()-start.Time > int64(100*time.Millisecond) })
	other := h.NewProgramCommand("cat")
	input, err := other.StdinPipe()
	h.requireNoError(errors.Join(err, other.Start()))
	s.mapping.GetChunkHeader(1).PID = uint32(other.Process.Pid)
	h.StartNodes()
	h.flushRun("run")
	if end := h.readRun("run").events[event.ProcessKey{Script: s.ID, Number: child.writer.GetNumber()}][1]; end.Kind != event.KindEnd {
		t.Errorf("the child's second event is %+v, expected its end", end)
	}
	h.requireNoError(errors.Join(input.Close(), other.Wait()))
}

func TestRefusalSurvivesLostSpool(t *testing.T) {
	for name, isAgentKilled := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, `admission_timeout = "200ms"`)
			h.KillNode("agent")
			refused := h.requireRefusal("run", "not running")
			h.killStores()
			agent := h.NewCommand("agent")
			h.requireNoError(agent.Start())
			stopAgent := sync.OnceFunc(func() { _, _ = agent.Process.Kill(), agent.Wait() })
			defer stopAgent()
			testcluster.WaitUntil(t, "the refusal is spooled", func() bool { return len(h.listSpool("*.segments")) != 0 })
			if isAgentKilled {
				stopAgent()
			}
			h.requireNoError(os.Remove(h.listSpool("*.segments")[0]))
			h.StartNodes()
			testcluster.WaitUntil(t, "the refusal is saved", func() bool {
				return slices.ContainsFunc(h.readRun("run").metadata, func(element segment.Metadata) bool {
					return len(element.Refusals) != 0 && element.Refusals[0].Script.ID == refused.ID
				})
			})
		})
	}
}

func TestEitherCopyOfRefusalReachesTheRun(t *testing.T) {
	h := startHarness(t)
	for index, directory := range admission.ListRefusalDirectories(h.settings.SpoolDirectory, h.settings.SocketPath) {
		run := fmt.Sprint("run", index)
		h.KillNode("agent")
		refused := h.requireRefusal(run, "not running")
		path := filepath.Join(directory, refused.ID.String()+".json")
		content, err := os.ReadFile(path)
		h.requireNoError(errors.Join(err, os.WriteFile(path, bytes.Replace(content, []byte(run), []byte("other"), 1), 0o600)))
		h.StartNodes()
		h.flushRun(run)
		if saved := h.readRun(run).metadata; len(saved) != 1 || len(saved[0].Refusals) != 1 {
			t.Errorf("with a damaged copy in %s the run has %+v, expected one refusal", directory, saved)
		}
	}
}

func TestRunContinuesAfterAllStoresLostItsStreams(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	s.writeRequests(100)
	h.flushRun("run")
	s.writeRequests(100)
	h.flushRun("run")
	h.killStores()
	for _, name := range storeNames {
		h.EraseNode(name)
	}
	lostCount := len(s.written)
	h.StartNodes()
	s.writeRequests(100)
	h.checkScript(h.finishScript(h.admitScript("run")), s, lostCount)
}
