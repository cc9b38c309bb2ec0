package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

func TestRunsShareLookupOnlyWithEqualCredentials(t *testing.T) {
	path := filepath.Join(t.TempDir(), "library.so")
	var status unix.Stat_t
	if err := errors.Join(os.WriteFile(path, []byte("code"), 0o600), unix.Stat(path, &status)); err != nil {
		t.Fatal(err)
	}
	a := &Agent{logger: slog.Default(), tasks: make(chan func(), 2), mappedFiles: map[mappedFileKey]*mappedFile{}}
	mapFileInNewRun := func(groups ...uint32) (isReady bool, blobCount int) {
		s := &script{run: &run{blobs: map[event.Hash]int{}}}
		s.Credentials = credentials{UID: uint32(os.Geteuid()), Groups: groups}
		buffers := event.Buffers{}.Append(event.RoleFileStatus, unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status)))
		isReady = a.referenceMappedFile(&process{source: new(ring.Process), script: s}, &event.Event{Call: unix.SYS_MMAP, Buffers: buffers.Append(event.RoleFilePath, []byte(path))})
		return isReady, len(s.run.batch.blobs)
	}
	mapFileInNewRun(1)
	(<-a.tasks)()
	if isReady, blobCount := mapFileInNewRun(1); !isReady || blobCount != 1 {
		t.Errorf("the second run is ready: %v, and links %d blobs, expected true and 1", isReady, blobCount)
	}
	if isReady, _ := mapFileInNewRun(2); isReady {
		t.Error("a script with other groups got the result of the first lookup")
	}
	<-a.tasks
}
