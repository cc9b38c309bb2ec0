package store

// A write that fails or hangs is reported only to its writer, and an idle store makes none. The probe lets monitoring see such a disk.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/disk"
)

const (
	diskProbePath     = "probe"
	creationProbePath = "probe.new"
	diskProbeInterval = 5 * time.Second
	diskProbeTimeout  = 20 * time.Second
)

// diskProbe is the state of the periodic test write.
type diskProbe struct {
	// startTime is nil between two probes.
	startTime atomic.Pointer[time.Time]
	lastError atomic.Pointer[error]
}

// runDiskProbe probes the data directory until ctx ends. It takes no space from a disk that is already reported as full.
func (s *Store) runDiskProbe(ctx context.Context) {
	directory, isOwned := s.disk.(*disk.Directory)
	for isOwned && retry.SleepFor(ctx, diskProbeInterval) == nil {
		var err error
		if s.diskProbe.startTime.Store(new(time.Now())); s.engine.Load().checkFreeBytes() == nil {
			err = cmp.Or(directory.WriteAt(diskProbePath, []byte("\n"), 0), directory.Sync(diskProbePath), directory.Truncate(diskProbePath, 0))
			err = cmp.Or(err, directory.WriteAt(creationProbePath, nil, 0), directory.Remove(creationProbePath)) // it needs an inode
		}
		if err == nil {
			s.engine.Load().failIfEmptied()
		}
		s.diskProbe.lastError.Store(&err)
		s.diskProbe.startTime.Store(nil)
	}
}

// failIfEmptied ends an incarnation whose files someone has deleted, so that the next one copies them from the peers.
func (e *engine) failIfEmptied() {
	if !e.epoch.hasFile.Load() {
		return
	}
	if names, err := e.disk.ListDirectory(epochDirectory); err == nil && len(names) == 0 {
		e.fail(errors.New("the data directory was emptied while the store was running"))
	}
}

// getError returns nil unless the last probe has failed or the present one hangs.
func (p *diskProbe) getError() error {
	if startTime := p.startTime.Load(); startTime != nil && time.Since(*startTime) > diskProbeTimeout {
		return fmt.Errorf("a write to the data directory has not returned for %v", time.Since(*startTime).Round(time.Second))
	}
	if err := p.lastError.Load(); err != nil {
		return *err
	}
	return nil
}
