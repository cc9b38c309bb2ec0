package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/capture/ring"
)

func TestCheckpointsOfManyScriptsAreRequestedTogether(t *testing.T) {
	a := &Agent{logger: slog.Default()}
	for index := range 40 {
		mapping, err := ring.Create(filepath.Join(t.TempDir(), "ring"), ring.Owner{PID: 1, UID: uint32(os.Getuid())}, ring.DefaultParameters)
		s := &script{mapping: mapping}
		if err != nil || s.openReader() != nil {
			t.Fatalf("cannot create and open a ring: %v", err)
		}
		t.Cleanup(func() { _ = mapping.Unmap() })
		p := &process{script: s, source: s.reader.ListProcesses()[0], watchedPID: os.Getpid(), checkpoint: checkpointState{dueTime: time.Now()}}
		if !a.mayRequestCheckpoint(p, 0, time.Now()) {
			t.Fatalf("script %d has to wait, although the forks of all earlier ones are saved", index)
		}
		p.checkpoint.blob = new(blob)
		if a.requestCheckpoint(p); s.reader.GetCheckpointRequest() != p.source.Number {
			t.Fatalf("script %d was not asked for the event of its checkpoint", index)
		}
	}
}
