package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func TestKilledAgentLosesNothing(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	for round := range 8 {
		s.writeRequests(3000)
		if round%2 == 0 {
			h.waitUntilDurable(s)
			s.writeRequests(100 * round)
		}
		h.KillNode("agent")
		s.writeRequests(1000)
		h.StartNodes()
	}
	h.finishScript(s)
}

func TestStoppedAgentRepeatsNothing(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	for range 3 {
		s.writeRequests(100)
		h.flushRun("run") // what is only spooled may be saved twice
		h.StopNode("agent")
		s.writeRequests(1000)
		h.StartNodes()
	}
	if saved := h.finishScript(s); saved.duplicateCount != 0 {
		t.Errorf("%d events were saved twice", saved.duplicateCount)
	}
}

func TestOneDeadOrFrozenStoreChangesNothing(t *testing.T) {
	h := startHarness(t)
	resume := h.PauseNode("store1")
	s := h.admitScript("frozen")
	s.writeRequests(2000)
	h.finishScript(s)
	resume()
	h.KillNode("store2")
	s = h.admitScript("dead")
	s.writeRequests(2000)
	h.finishScript(s)
}

func TestChainedStreamSurvivesSpoolingAndRestarts(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	writeSegments := func(count int) {
		for range count {
			s.writeRequests(3)
			h.waitUntilDurable(s)
		}
	}
	writeSegments(15)
	h.killStores()
	writeSegments(2)
	h.StartNodes()
	writeSegments(3) // the same stream continues with segments that it had sent, and with spooled ones
	h.flushRun("run")
	chainedCount := h.readRun("run").chainedCount
	h.killStores()
	writeSegments(2)
	h.KillNode("agent")
	h.StartNodes()
	writeSegments(15)
	if saved := h.finishScript(s); chainedCount == 0 || saved.chainedCount <= chainedCount {
		t.Errorf("%d segments were chained before the restart and %d in all, expected some on both sides", chainedCount, saved.chainedCount)
	}
}

// spoolRequests makes events durable while the stores are down.
func (h *harness) spoolRequests(s *testScript, roundCount int) {
	for range roundCount {
		s.writeRequests(1500)
		h.waitUntilDurable(s)
	}
}

func TestSpoolCarriesMoreThanTheRingThroughAnOutage(t *testing.T) {
	h := startHarness(t, `ring_quota = "1MiB"`)
	s := h.admitScript("run")
	h.killStores()
	h.spoolRequests(s, 4)
	h.StartNodes()
	if saved := h.finishScript(s); saved.duplicateCount != 0 || slices.Contains(s.isDropped, true) {
		t.Errorf("%d events were saved twice, or some were dropped", saved.duplicateCount)
	}
	h.waitUntilSpoolIsEmpty()
}

func TestRestartedAgentResendsSpooledSegmentsAndBlobs(t *testing.T) {
	h := startHarness(t)
	s, module := h.admitScript("run"), generateBytes(5000)
	h.killStores()
	moduleRead := s.writeFileRead("module.py", module)
	h.spoolRequests(s, 2)
	h.KillNode("agent")
	h.StartNodes()
	s.writeEnd()
	h.flushRun("run")
	saved := h.readRun("run")
	h.checkScript(saved, s, int(moduleRead)+1)
	if !bytes.Equal(h.readBlob(saved.getRootEvents(s)[moduleRead].Buffers.Find(event.RolePayload|event.RoleReference)), module) {
		t.Error("the spooled blob differs from the payload")
	}
	h.waitUntilSpoolIsEmpty()
}

func TestOldSpoolOnlyRepeatsEvents(t *testing.T) {
	h := startHarness(t)
	s, backup := h.admitScript("run"), filepath.Join(t.TempDir(), "spool")
	h.killStores()
	h.spoolRequests(s, 1)
	h.KillNode("agent")
	h.requireNoError(os.CopyFS(backup, os.DirFS(h.settings.SpoolDirectory)))
	h.StartNodes()
	s.writeRequests(100)
	h.flushRun("run")
	h.EraseNode("agent")
	h.requireNoError(os.CopyFS(h.settings.SpoolDirectory, os.DirFS(backup)))
	h.StartNodes()
	if saved := h.finishScript(s); saved.duplicateCount == 0 {
		t.Error("the old spool was not resent")
	}
}

func TestLostOrDamagedSpoolLeavesHoleAndLaterEvents(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"lost":      os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 20) },
		"overwritten": func(path string) error {
			content, err := os.ReadFile(path)
			content[len(content)-1]++
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			s := h.admitScript("run")
			h.killStores()
			h.spoolRequests(s, 1)
			h.KillNode("agent")
			for _, path := range h.listSpool("*.segments") {
				h.requireNoError(damageFile(path))
			}
			lostCount := len(s.written)
			s.writeRequests(100)
			s.writeEnd()
			h.StartNodes()
			h.flushRun("run")
			saved := h.readRun("run")
			h.checkScript(saved, s, lostCount)
			if _, exists := saved.getRootEvents(s)[uint64(lostCount-1)]; exists {
				t.Errorf("event %d is saved, expected a hole", lostCount-1)
			}
			if isSetAside := len(h.listSpool("*.damaged")) != 0; isSetAside != (name != "lost") {
				t.Errorf("the spool has %q", h.listSpool("*"))
			}
		})
	}
}

func TestUnwritableSpoolGivesExactGapAndRecovers(t *testing.T) {
	h := startHarness(t, `ring_quota = "1MiB"`)
	s := h.admitScript("run")
	h.killStores()
	h.requireNoError(os.RemoveAll(h.settings.SpoolDirectory))
	testcluster.WaitUntil(t, "the ring overflows and the spool fails", func() bool {
		return !s.writeRequests(200) && h.readMetrics()["spool_errors_total"] > 0
	})
	h.StartNodes()
	testcluster.WaitUntil(t, "the overflow ends", func() bool { return s.writeRequests(1) })
	h.finishScript(s)
}

func (h *harness) requireRefusal(run, expectedReason string) *testScript {
	h.t.Helper()
	s, err := h.tryAdmit(run)
	if err == nil || !strings.Contains(err.Error(), expectedReason) {
		h.t.Fatalf("Admit returned %v, expected a refusal with %q", err, expectedReason)
	}
	return s
}

// refuseScript leaves the refusal of a script that cannot be recorded for a reason of its own.
func (h *harness) refuseScript(run string) *testScript {
	s := &testScript{Script: event.Script{Run: run, Name: "script"}}
	_ = h.newClient().Refuse(&s.Script, 0, errors.New("the kernel lacks a feature")) // it returns that reason
	return s
}

func TestFullSpoolRefusesNewScripts(t *testing.T) {
	h := startHarness(t, `spool_quota = "1MiB"`)
	s := h.admitScript("run")
	h.killStores()
	s.writeFileRead("data", generateBytes(850<<10))
	h.waitUntilDurable(s)
	h.requireRefusal("run", "the spool holds")
	s.writeFileRead("data", generateBytes(850<<10))
	testcluster.WaitUntil(t, "the quota stops a write", func() bool { return h.readMetrics()["spool_errors_total"] > 0 })
	h.StartNodes()
	h.finishScript(s)
	h.admitScript("run")
}

func TestEveryRefusalReachesTheRun(t *testing.T) {
	h := startHarness(t, `admission_timeout = "200ms"`)
	resume := h.PauseNode("agent")
	refused := []*testScript{h.requireRefusal("run", "did not respond")}
	resume()
	h.killStores()
	refused = append(refused, h.refuseScript("run"))
	h.KillNode("agent")
	refused = append(refused, h.requireRefusal("run", "not running"))
	h.StartNodes()
	h.flushRun("run")
	metadata := h.readRun("run").metadata
	for index, s := range refused {
		if !slices.ContainsFunc(metadata, func(element segment.Metadata) bool {
			return len(element.Refusals) != 0 && element.Refusals[0].Script.ID == s.ID && element.Refusals[0].Reason != ""
		}) {
			t.Errorf("refusal %d is not saved", index)
		}
	}
}

func TestFlushSavesMoreRefusalsThanFitInMemory(t *testing.T) {
	const refusalCount = 1100
	h := startHarness(t)
	h.KillNode("agent")
	directory := admission.ListRefusalDirectories(h.settings.SpoolDirectory, h.settings.SocketPath)[0]
	for index := range refusalCount {
		content, err := (&admission.Refusal{Version: admission.Version, Time: time.Now().UnixNano(), Script: event.Script{Run: "run", Name: fmt.Sprint("script", index)}}).Encode()
		h.requireNoError(errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), content, 0o600)))
	}
	h.StartNodes()
	h.flushRun("run")
	if listing, err := h.stores.GetRun(t.Context(), "run"); err != nil || len(listing.Streams) != refusalCount {
		t.Errorf("the run has %d streams (error %v), expected %d", len(listing.Streams), err, refusalCount)
	}
}

func TestFrozenAgentKeepsRingsWithinHostQuota(t *testing.T) {
	const quota = 4 << 20
	h := startHarness(t, `host_ring_quota = "4MiB"`)
	scripts := []*testScript{h.admitScript("run"), h.admitScript("run"), h.admitScript("run")}
	resume, chunkCount := h.PauseNode("agent"), 0
	for _, s := range scripts {
		for s.writeRequests(100) {
			continue
		}
		chunkCount += int(s.mapping.GetHeader().ChunkLimit)
	}
	if s := scripts[0]; s.writer.PrepareFork() != nil || chunkCount*ring.ChunkSize > quota {
		t.Errorf("the full rings have %d chunks, or room for a child; the quota is %d bytes", chunkCount, quota)
	}
	resume()
	for _, s := range scripts {
		testcluster.WaitUntil(t, "the overflow ends", func() bool { return s.writeRequests(1) })
		h.finishScript(s)
	}
	expected := []segment.LostChildren{{Script: scripts[0].ID, Count: 1}}
	if !slices.ContainsFunc(h.readRun("run").metadata, func(element segment.Metadata) bool { return slices.Equal(element.LostChildren, expected) }) {
		t.Error("the lost child is not saved")
	}
}

// A ring keeps the pages of its free chunks until it is trimmed, which a frozen agent never does.
func TestPagesOfFreeChunksCountAgainstHostQuota(t *testing.T) {
	const quotaChunkCount, allocatedCount = 4 << 20 / ring.ChunkSize, 64 + 26
	h := startHarness(t, `host_ring_quota = "4MiB"`)
	idle, other := h.admitScript("run"), h.admitScript("run")
	atomic.StoreUint64(&idle.mapping.GetHeader().Allocated[0], 1<<64-1)
	atomic.StoreUint64(&idle.mapping.GetHeader().Allocated[1], 1<<(allocatedCount-64)-1)
	testcluster.WaitUntil(t, "the other ring's limit leaves room for those pages", func() bool {
		return atomic.LoadUint32(&other.mapping.GetHeader().ChunkLimit)+allocatedCount <= quotaChunkCount
	})
}

func TestScriptQuotaEndsInTrailingGap(t *testing.T) {
	h := startHarness(t, `script_quota = "1MiB"`)
	s := h.admitScript("run")
	child, writer := h.NewProgramCommand("cat"), s.writer.PrepareFork()
	input, err := child.StdinPipe()
	h.requireNoError(errors.Join(err, child.Start()))
	limited := &testScript{writer: writer, workload: s.workload, isDropped: []bool{false}, written: []event.Event{writer.Start(s.writer, child.Process.Pid)}}
	testcluster.WaitUntil(t, "recording stops", func() bool { return !limited.writeRequests(200) })
	h.KillNode("agent")
	h.StartNodes()
	h.flushRun("run")
	if limited.writeRequests(1) {
		t.Error("a restart lifted the quota")
	}
	h.requireNoError(errors.Join(input.Close(), child.Wait()))
	h.flushRun("run")
	saved := h.readRun("run")
	saved.events[event.ProcessKey{Number: event.RootProcess}] = saved.events[event.ProcessKey{Script: s.ID, Number: writer.GetNumber()}]
	h.checkScript(saved, limited, 0)
}

func TestTruncatedRingAffectsOnlyItsScript(t *testing.T) {
	h := startHarness(t)
	truncated, intact := h.admitScript("run"), h.admitScript("run")
	h.waitUntilDurable(truncated)
	h.requireNoError(os.Truncate(truncated.ringPath, 0))
	intact.writeRequests(100)
	if gap, _ := event.FindGap(new(h.finishScript(intact).getRootEvents(truncated)[1]), 0); gap.Kind != event.GapDataLoss {
		t.Errorf("the truncated script has gap %+v, expected data_loss", gap)
	}
}

func TestRemovedRunCanBeRecordedAgain(t *testing.T) {
	h := startHarness(t)
	h.finishScript(h.admitScript("run"))
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	saved := h.finishScript(h.admitScript("run"))
	if len(saved.scripts) != 1 || !slices.ContainsFunc(saved.metadata, func(element segment.Metadata) bool { return element.ClockSamples != nil }) {
		t.Errorf("the new run has %+v, expected one script and clock samples", saved.metadata)
	}
}

// The stores remove whole streams, so the remainder of a removed script can go only if no later script is in its streams.
func TestLaterScriptSharesNoStreamWithARemovedOne(t *testing.T) {
	t.Run("after the agent has noticed", func(t *testing.T) { checkLaterScriptSharesNoStream(t, true) })
	t.Run("at once", func(t *testing.T) { checkLaterScriptSharesNoStream(t, false) })
}

func checkLaterScriptSharesNoStream(t *testing.T, isRemovalNoticed bool) {
	h := startHarness(t)
	removed := h.admitScript("run")
	removed.writeRequests(10)
	h.flushRun("run")
	h.requireNoError(h.stores.Remove(t.Context(), "run"))
	if isRemovalNoticed {
		removed.writeRequests(10)
		h.flushRun("run")
	}
	later := h.admitScript("run")
	firstIndex := len(removed.written)
	removed.writeRequests(10)
	h.checkScript(h.finishScript(later), removed, firstIndex)

	listing, err := h.stores.GetRun(t.Context(), "run")
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		if scripts := h.readStreams(stream).scripts; len(scripts) != 1 {
			t.Errorf("stream %q has %d scripts, expected 1", stream.Name, len(scripts))
		}
	}
}
