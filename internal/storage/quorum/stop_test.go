package quorum_test

import (
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

// checkpointBlocker blocks one write of the lineage, which is the last step of a checkpoint.
type checkpointBlocker struct {
	disk.Disk
	isArmed           atomic.Bool
	blocked, released chan struct{}
}

func (d *checkpointBlocker) WriteAt(path string, data []byte, offset int64) error {
	if strings.HasPrefix(path, "lineage/") && d.isArmed.Swap(false) {
		close(d.blocked)
		<-d.released
	}
	return d.Disk.WriteAt(path, data, offset)
}

func TestStopDuringACheckpointLeavesNothingInTheJournal(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	locked, err := disk.Lock(directory)
	requireSuccess(t, err)
	t.Cleanup(locked.Unlock)
	blocker := &checkpointBlocker{Disk: locked, blocked: make(chan struct{}), released: make(chan struct{})}
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if index == 0 {
			options.Disk, options.CheckpointInterval = blocker, 20*time.Millisecond
		}
	})
	client := cluster.NewClient(pki.RoleAdmin)
	blocker.isArmed.Store(true)
	requireSuccess(t, client.PutRecord(t.Context(), "run", "first", nil))
	<-blocker.blocked
	requireSuccess(t, client.PutRecord(t.Context(), "run", "second", []byte("late payload")))
	cluster.WaitUntilReplicated()
	time.AfterFunc(100*time.Millisecond, func() { close(blocker.released) })
	cluster.StopStore(0)
	if exec.CommandContext(t.Context(), "grep", "-rq", "late payload", directory+"/journal").Run() == nil {
		t.Error("the journal still has the record, whose age the next start resets")
	}
}
