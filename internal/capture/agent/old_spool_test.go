package agent_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

var spooledCode = generateBytes(1 << 20)

func (h *harness) checkResentScript(run string, s *testScript) {
	expected := len(s.written) - 1 // the first was saved on the lost disks
	if count := len(h.readRun(run).getRootEvents(s)); count != expected {
		h.t.Errorf("%d events are saved, expected %d", count, expected)
	}
	if hash := sha256.Sum256(spooledCode); !bytes.Equal(h.readBlob(hash[:]), spooledCode) {
		h.t.Error("the saved code differs")
	}
}

// spoolAndRebuildStores leaves the ended scripts of runs only in the spool, beside three stopped, empty stores.
func (h *harness) spoolAndRebuildStores(runs ...string) (scripts []*testScript) {
	for _, run := range runs {
		scripts = append(scripts, h.admitScript(run))
		h.flushRun(run)
		h.waitUntilEachStoreHasRun(run)
	}
	h.killStores()
	for _, s := range scripts {
		s.writeFileRead("module.py", spooledCode)
		h.spoolRequests(s, 1)
		s.writeEnd()
	}
	testcluster.WaitUntil(h.t, "the rings are removed", func() bool { return h.readMetrics()["scripts"] == 0 })
	for _, name := range []string{"store1", "store2", "store3"} {
		h.requireNoError(os.RemoveAll(h.LoadConfig().GetNodeDirectory(name)))
	}
	return scripts
}

func TestRecentSpoolIsSentToARebuiltGroup(t *testing.T) {
	h := startHarness(t)
	s := h.spoolAndRebuildStores("run")[0]
	h.KillNode("agent")
	h.StartNodes()
	h.waitUntilSpoolIsEmpty()
	h.checkResentScript("run", s)
}

func TestSpoolThatIsOlderThanTheTombstonesAwaitsTheOperator(t *testing.T) {
	h := startHarness(t)
	needed := h.spoolAndRebuildStores("needed", "removed")[0]
	h.KillNode("agent")
	h.advanceStoreEpochs()
	fileCount := len(h.listSpool("*.segments"))
	for attempt := range 2 {
		h.StartNodes()
		testcluster.WaitUntil(t, "all files are held", func() bool { return int(h.readMetrics()["held_spool_files"]) == fileCount })
		if attempt == 0 {
			h.KillNode("agent")
		}
	}
	if listing := h.RequireSuccess("ls", "--json"); listing != "" || !strings.Contains(h.RunCommand("doctor").Stdout, "holds back") {
		t.Fatalf("ls printed %q, or doctor does not report the held files", listing)
	}
	if listing := h.RequireSuccess("cluster", "spool"); !strings.Contains(listing, "needed ") || !strings.Contains(listing, "removed ") {
		t.Errorf("the held files are listed as %q, expected both runs", listing)
	}
	h.RequireSuccess("cluster", "spool", "send", "needed")
	h.RequireSuccess("cluster", "spool", "discard", "--all")
	h.waitUntilSpoolIsEmpty()
	h.checkResentScript("needed", needed)
	if saved := h.readRun("removed"); len(saved.metadata) != 0 {
		t.Errorf("the discarded run has %d segments", len(saved.metadata))
	}
}

// advanceStoreEpochs puts the stopped stores in an epoch in which they have forgotten their first tombstones.
func (h *harness) advanceStoreEpochs() {
	for _, name := range []string{"store1", "store2", "store3"} {
		directory := filepath.Join(h.LoadConfig().GetNodeDirectory(name), "epochs")
		h.requireNoError(os.MkdirAll(directory, 0o700))
		h.requireNoError(os.WriteFile(filepath.Join(directory, "00000000000000000006"), nil, 0o600))
	}
}

func TestAgentThatWasDisconnectedForWeeksHoldsItsSpool(t *testing.T) {
	h := startHarness(t)
	h.spoolAndRebuildStores("removed")
	h.advanceStoreEpochs()
	h.StartNodes()
	testcluster.WaitUntil(t, "no file awaits the stores", func() bool { return len(h.listSpool("*.segments")) == 0 })
	if saved := h.readRun("removed"); len(saved.metadata) != 0 || len(h.listSpool("*.held")) == 0 {
		t.Errorf("the run has %d segments, and the spool has %q", len(saved.metadata), h.listSpool("*"))
	}
}

// waitUntilEachStoreHasRun keeps the agent from retaining saved segments, with which it could write a lost stream again.
func (h *harness) waitUntilEachStoreHasRun(run string) {
	for _, name := range h.stores.GetStoreNames() {
		restricted, err := h.stores.WithStore(name)
		h.requireNoError(err)
		testcluster.WaitUntil(h.t, name+" has both streams", func() bool {
			listing, err := restricted.GetRun(h.t.Context(), run)
			return err == nil && len(listing.Streams) == 2
		})
	}
}
