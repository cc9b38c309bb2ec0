package agent

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestDirectoryOfTheSocketCanHoldTheRings(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"agent.sock", "agent.scan", "agent.sock.refusals"} {
		if err := os.WriteFile(directory+"/"+name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := checkDedicated(directory, 0o711); err != nil {
		t.Error(err)
	}
}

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

func TestSpoolFileIsReadAgainAfterDescriptorShortage(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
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

func TestUnreadableSpoolFilesShareOneRetryPeriod(t *testing.T) {
	files := &spool{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), metrics: newMetrics(nil, 0)}
	for index := range 8 { // a read at offset 0 fails with EIO
		if err := os.Symlink("/proc/self/mem", fmt.Sprintf("%s/%d%s", files.directory, index, segmentsSuffix)); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		if _, err := files.recoverFiles(); err != nil || time.Since(startTime) > 5*time.Second {
			t.Errorf("recoverFiles returned %v after %v of virtual time, expected nil within 5 s", err, time.Since(startTime))
		}
	})
}

// linkBlocker never answers the append of a link.
type linkBlocker struct{ storerpc.Connection }

func (c linkBlocker) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Key.Kind != object.KindLink {
		c.Connection.Send(request, onResponse)
	}
}

func TestStreamSendsHeartbeatsDuringTheUploadOfCode(t *testing.T) {
	cluster, metrics := storetest.Start(t), newMetrics(nil, 0)
	dialer := storerpc.NewDialer(cluster.IssueIdentity("admin", pki.RoleAdmin), nil)
	stores := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection { return linkBlocker{dialer(endpoint)} }})
	u := &uploader{ctx: t.Context(), stores: stores, logger: slog.Default(), metrics: metrics, encoderSlots: make(chan struct{}, 1),
		spool: &spool{directory: t.TempDir(), quota: 1 << 20, logger: slog.Default(), metrics: metrics, blobs: map[event.Hash]*spooledBlob{}}}
	u.chains.chainCount = maxChainCount // so that no segment is chained
	t.Cleanup(u.goroutines.Wait)
	s := u.serveStream(&stream{run: "run", origin: new(atomic.Pointer[string])})
	s.addUpload(&upload{scripts: []*event.Script{{}}, blobs: []*blob{{hash: sha256.Sum256(nil)}}})
	cluster.WaitUntil("the stream grows", func() bool {
		run, err := stores.GetRun(t.Context(), "run")
		return err == nil && len(run.Streams) == 1 && run.Streams[0].Length >= 3
	})
}
