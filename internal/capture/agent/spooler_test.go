package agent

import (
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/store/storetest"
)

func TestRefusalIsSpooledWithoutDelay(t *testing.T) {
	if delay := (&stream{name: refusalStreamPrefix + "0123"}).getSpoolDelay(); delay != 0 {
		t.Errorf("the spool delay of a refusal is %v, expected 0", delay)
	}
}

func TestStoppedStreamRemovesSpoolFileOfSavedUploads(t *testing.T) {
	files := &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: newMetrics(nil, 0)}
	u := &uploader{ctx: t.Context(), stores: storetest.Start(t).NewClient(pki.RoleAgent), spool: files}
	// The upload was saved while its file was being written.
	s := u.serveStream(&stream{run: "run", origin: new(atomic.Pointer[string]), spooler: spooler{spooling: []*upload{{}}}})
	s.stop()
	s.spoolResults <- files.writeFile(&spoolContent{Run: "run"}, nil)
	u.goroutines.Wait()
	if entries, err := os.ReadDir(files.directory); err != nil || len(entries) != 0 || files.usedSize.Load() != 0 {
		t.Errorf("the spool has %v and counts %d bytes (error %v), expected nothing", entries, files.usedSize.Load(), err)
	}
}

// The test is not parallel, because it lowers a limit of the whole process.
func TestSpoolFileIsReadAgainAfterDescriptorShortage(t *testing.T) {
	files := &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: newMetrics(nil, 0)}
	file := files.writeFile(&spoolContent{Run: "run", segments: [][]byte{{1}}}, nil)
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	restoreLimit := func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &limit) }
	defer restoreLimit()
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(250*time.Millisecond, restoreLimit)
	if content := files.readFile(t.Context(), file); content == nil || len(content.segments) != 1 {
		t.Errorf("readFile returned %+v, expected one segment", content)
	}
}
