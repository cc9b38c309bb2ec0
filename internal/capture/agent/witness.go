package agent

// A witness names a stream in a second group, so that its scripts leave a gap if the first is lost and their run goes on. No script waits
// for that group. Until the witness is saved, a file in the spool stands for it, which the agent writes before it admits the script.

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/storage/quorum"
)

const (
	witnessSuffix                           = ".witness"
	witnessRetryDelay, maxWitnessSaverCount = 500 * time.Millisecond, 64
)

type pendingWitness struct {
	quorum.Witness
	path      string
	writeTime time.Time
}

// witnessQueue has the witnesses that no goroutine is saving yet.
type witnessQueue struct {
	mutex      sync.Mutex
	waiting    []pendingWitness
	saverCount int
}

// addWitness returns once a restart of the agent cannot lose the witness. It syncs the file only if a delay is expected.
func (u *uploader) addWitness(witness quorum.Witness) {
	pending := pendingWitness{witness, filepath.Join(u.spool.directory, rand.Text()+witnessSuffix), time.Now()}
	writeFile := atomicfile.WriteUnsynced
	if u.stores.AreOtherGroupsDown(witness.Group) {
		writeFile = atomicfile.WriteFile
	}
	if err := writeFile(pending.path, witness.Encode(), 0o600); err != nil {
		u.logger.Warn("cannot spool a witness, so it stays in memory until it is saved", "run", witness.Run, "error", err)
	}
	u.queueWitness(pending)
}

// recoverWitnesses queues those of earlier agents.
func (u *uploader) recoverWitnesses() error {
	entries, err := os.ReadDir(u.spool.directory)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), witnessSuffix) {
			continue
		}
		path := filepath.Join(u.spool.directory, entry.Name())
		content, readErr := os.ReadFile(path)
		info, statErr := entry.Info()
		witness, isValid := quorum.DecodeWitness(content)
		switch {
		case readErr != nil || statErr != nil:
			u.logger.Warn("cannot read a witness", "error", errors.Join(readErr, statErr))
		case isValid:
			u.queueWitness(pendingWitness{witness, path, info.ModTime()})
		default: // the host has lost power before the content was on its disk
			u.spool.removePath(path)
		}
	}
	return err
}

func (u *uploader) queueWitness(pending pendingWitness) {
	queue := &u.witnesses
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiting = append(queue.waiting, pending)
	if queue.saverCount < maxWitnessSaverCount {
		queue.saverCount++
		u.goroutines.Go(func() {
			for next, isFound := queue.takeWitness(); isFound; next, isFound = queue.takeWitness() {
				u.saveWitness(next)
			}
		})
	}
}

// takeWitness counts its caller as ended if the queue is empty.
func (q *witnessQueue) takeWitness() (next pendingWitness, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.waiting, q.saverCount = nil, q.saverCount-1
		return next, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	return next, true
}

// saveWitness gives up once the stores may have forgotten a removal of the stream, since the witness would then report a false loss.
func (u *uploader) saveWitness(pending pendingWitness) {
	for time.Since(pending.writeTime) < quorum.MinTombstoneLifetime && u.stores.SaveWitness(u.ctx, pending.Witness) != nil {
		if retry.SleepFor(u.ctx, witnessRetryDelay) != nil {
			return
		}
	}
	if err := os.Remove(pending.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		u.logger.Warn("cannot remove a witness from the spool", "error", err)
	}
}

// startSavingWitness precedes the admission of the stream's scripts. A disk that hangs delays that by maxWait at most.
func (s *stream) startSavingWitness() {
	const maxWait = 50 * time.Millisecond
	s.isWitnessStarted = true
	if !s.stores.HasHadSeveralGroups() {
		return
	}
	witness, spooled := s.writer.GetWitness(), make(chan struct{})
	s.goroutines.Go(func() {
		defer close(spooled)
		s.addWitness(witness)
	})
	select {
	case <-spooled:
	case <-time.After(maxWait):
	}
}
