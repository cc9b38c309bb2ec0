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
	if count := len(h.readRun(run).getRootEvents(s)); count != len(s.written) {
		h.t.Errorf("%d events are saved, expected %d", count, len(s.written))
	}
	if hash := sha256.Sum256(spooledCode); !bytes.Equal(h.readBlob(hash[:]), spooledCode) {
		h.t.Error("the saved code differs")
	}
}

// spoolAndRebuildStores leaves the ended scripts of runs only in the spool of a stopped agent, beside three empty stores.
func (h *harness) spoolAndRebuildStores(runs ...string) (scripts []*testScript) {
	for _, run := range runs {
		scripts = append(scripts, h.admitScript(run))
	}
	h.killStores()
	for _, s := range scripts {
		s.writeFileRead("module.py", spooledCode)
		h.spoolRequests(s, 1)
		s.writeEnd()
	}
	testcluster.WaitUntil(h.t, "the rings are removed", func() bool { return h.readMetrics()["scripts"] == 0 })
	h.KillNode("agent")
	for _, name := range []string{"store1", "store2", "store3"} {
		h.requireNoError(os.RemoveAll(h.LoadConfig().GetNodeDirectory(name)))
	}
	return scripts
}

func TestRecentSpoolIsSentToARebuiltGroup(t *testing.T) {
	h := startHarness(t)
	s := h.spoolAndRebuildStores("run")[0]
	h.StartNodes()
	h.waitUntilSpoolIsEmpty()
	h.checkResentScript("run", s)
}

func TestSpoolThatIsOlderThanTheTombstonesAwaitsTheOperator(t *testing.T) {
	h := startHarness(t)
	needed := h.spoolAndRebuildStores("needed", "removed")[0]
	for _, name := range []string{"store1", "store2", "store3"} {
		directory := filepath.Join(h.LoadConfig().GetNodeDirectory(name), "epochs")
		h.requireNoError(os.MkdirAll(directory, 0o700))
		h.requireNoError(os.WriteFile(filepath.Join(directory, "00000000000000000006"), nil, 0o600))
	}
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
