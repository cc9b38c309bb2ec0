package agent

// Sending a spool file would revive its run if that has been removed. The stores remember a removal only for weeks.
// After that they answer as if they had lost the run, of which the spool is then the only copy. The agent holds such a file back.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/capture/heldspool"
	"reprise/internal/storage/quorum"
)

// heldFileInterval is the time between two checks for an operator's decision.
const heldFileInterval = time.Second

// spoolAction is what an agent does with a spool file.
type spoolAction int

const (
	spoolSend spoolAction = iota
	spoolDiscard
	spoolHold
)

// isSkipped sets the action of a file, and reports whether that is not spoolSend. It may wait for a quorum, as the file's segments would.
// The oldest file of an origin decides for all, since the removal may precede the later ones by weeks.
func (s *stream) isSkipped(ctx context.Context, file *spoolFile) bool {
	origin := file.ownerPrefix + file.origin
	action, isDecided := s.originActions[origin]
	if !isDecided || action == spoolHold && file.isReleased() {
		action = s.waitForSpoolAction(ctx, file)
		s.originActions[origin] = action
	}
	if action == spoolDiscard {
		s.logger.Info("discarding a spool file of a removed run", "run", s.run, "path", file.path)
	}
	file.action = action
	return action != spoolSend
}

func (s *stream) waitForSpoolAction(ctx context.Context, file *spoolFile) spoolAction {
	if !file.isRecovered && time.Since(file.writeTime) < quorum.MinTombstoneLifetime {
		var cancel context.CancelFunc
		ctx, cancel = stall.WithTimeout(ctx, spoolDelay) // the stream spools nothing of its running scripts meanwhile
		defer cancel()
	}
	for file.origin != "" {
		switch action, err := s.selectSpoolAction(ctx, file); {
		case err == nil:
			return action
		case retry.SleepFor(ctx, retry.MaxDelay) != nil:
			return spoolSend
		}
	}
	return spoolSend
}

func (s *stream) selectSpoolAction(ctx context.Context, file *spoolFile) (spoolAction, error) {
	if s.isIntactInRunningGroups(ctx, file) {
		return spoolSend, nil
	}
	state, err := s.stores.GetStreamState(ctx, s.run, file.ownerPrefix+file.origin)
	switch {
	case state == quorum.StreamRemoved && !file.isRecovered:
		return spoolSend, nil // the stores remove the rest of a script that they know as removed, once it has ended
	case state == quorum.StreamRemoved:
		return s.selectActionAfterRemoval(ctx, file)
	// The origin of a refusal is its own stream, which is absent until the file is sent. It marks a gap and has no events.
	case err != nil || state == quorum.StreamPresent || isRefusalStream(file.origin) || file.isReleased():
		return spoolSend, err
	case file.isHeld(): // the tombstone that an earlier agent saw may have been lost with its group
		return spoolHold, nil
	case file.hasUnsavedRegistration: // nothing else would ever show that its script ran
		return spoolSend, nil
	}
	mayBeRemoved, err := s.stores.MayHaveForgotten(ctx, file.writeTime, file.epochs)
	if mayBeRemoved {
		return spoolHold, err
	}
	return spoolSend, err
}

// isIntactInRunningGroups reports whether a group is down, and the others show that file may be sent.
// Every other decision waits for that group.
func (s *stream) isIntactInRunningGroups(ctx context.Context, file *spoolFile) bool {
	running, hasDownGroup := s.stores.OmitDownGroups()
	if !hasDownGroup || file.isHeld() {
		return false
	}
	if hasTrace, err := running.HasTraceOfRemoval(ctx, s.run, file.ownerPrefix+file.origin); hasTrace || err != nil {
		return false
	}
	mayBeRemoved, err := running.MayHaveForgotten(ctx, file.writeTime, file.epochs)
	return err == nil && (!mayBeRemoved || file.hasUnsavedRegistration || isRefusalStream(file.origin))
}

// selectActionAfterRemoval holds a file back while the restore of another group may still bring its run back.
func (s *stream) selectActionAfterRemoval(ctx context.Context, file *spoolFile) (spoolAction, error) {
	if isRefusalStream(file.origin) { // it has no events
		return spoolDiscard, nil
	}
	switch isConfirmed, err := s.stores.IsRemovalConfirmed(ctx, s.run, file.ownerPrefix+file.origin); {
	case isConfirmed:
		return spoolDiscard, nil
	case file.isReleased():
		return spoolSend, err
	default:
		return spoolHold, err
	}
}

func (f *spoolFile) isHeld() bool { return strings.HasSuffix(f.path, heldspool.HeldSuffix) }

func (f *spoolFile) isReleased() bool { return strings.HasSuffix(f.path, heldspool.ReleasedSuffix) }

// holdFile keeps a file, its blobs and its share of the quota until an operator decides.
func (s *spool) holdFile(file *spoolFile) {
	path := heldspool.TrimSuffix(file.path) + heldspool.HeldSuffix
	s.adoptCopies(file)
	s.logger.Warn("holding back an old spool file, whose run may have been removed; see 'reprise cluster spool'",
		"run", file.run, "path", path)
	if path != file.path {
		if err := os.Rename(file.path, path); err != nil {
			s.logger.Error("cannot rename a spool file; the next agent retries", "error", err)
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.path, file.isRecovered, s.heldFiles = path, true, append(s.heldFiles, file)
	s.metrics.heldFiles.Inc()
}

// takeReleasedFiles returns the held files that an operator has released, and forgets those that are deleted.
func (s *spool) takeReleasedFiles() (released []*spoolFile) {
	s.mutex.Lock()
	files := s.heldFiles
	s.heldFiles = nil
	s.mutex.Unlock()
	var held []*spoolFile
	for _, file := range files {
		if !isMissing(file.path) {
			held = append(held, file)
			continue
		}
		s.metrics.heldFiles.Dec()
		file.path = heldspool.TrimSuffix(file.path) + heldspool.ReleasedSuffix
		if isMissing(file.path) {
			s.removeFile(file)
		} else {
			released = append(released, file)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldFiles = append(held, s.heldFiles...)
	return released
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// resendReleasedFiles runs until ctx ends.
func (a *Agent) resendReleasedFiles(ctx context.Context) {
	for retry.SleepFor(ctx, heldFileInterval) == nil {
		for _, file := range a.uploader.spool.takeReleasedFiles() {
			a.submitTask(func() { a.resendSpoolFile(file) })
		}
	}
}

// HeldFile describes a spool file that an agent holds back.
type HeldFile struct {
	Run          string    `json:"run"`
	Time         time.Time `json:"time"`
	SegmentCount int       `json:"segment_count"`
	Path         string    `json:"path"`
}

// ListHeldFiles returns the held files of the spool in directory, oldest first. One that is unreadable has only its Path.
func ListHeldFiles(directory string) (files []HeldFile, err error) {
	paths, err := heldspool.ListFiles(directory)
	for _, path := range paths {
		file := HeldFile{Path: path}
		if content, _, err := readSpoolHeader(path); err == nil {
			file.Run, file.Time, file.SegmentCount = content.Run, time.Unix(0, content.Time), content.SegmentCount
		}
		files = append(files, file)
	}
	return files, err
}
