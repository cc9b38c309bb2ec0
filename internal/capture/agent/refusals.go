package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/stall"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	// maxPendingRefusalCount bounds the refusals that streams and parked runs have. Further files wait.
	maxPendingRefusalCount = 1024
	// maxRefusalFileCount is how many files one scan lists. Further ones wait until those are saved.
	maxRefusalFileCount = 1 << 16
	// incompleteRefusalTimeout is how long an invalid file may be one that a client is still writing.
	incompleteRefusalTimeout = time.Minute
	// refusalStreamPrefix, and then the hash of its only segment, name the stream of a refusal. A tombstone
	// thus tells a refusal that was removed with its run from one that belongs to a later run of that name.
	refusalStreamPrefix = storerpc.RefusalStreamPrefix
)

// stepRefusalIndex follows the configured directories and any other default ones.
const stepRefusalIndex = 4

type refusalDirectory struct {
	path      string
	scanMutex sync.Mutex
	// onBacklogRead ends the part that unread files have in the lease. It is nil unless a scan has left some.
	onBacklogRead func(bool)
}

// addDefaultRefusalDirectories follows the locking of the configured ones. The agent works without them, as in a read-only home.
func (a *Agent) addDefaultRefusalDirectories() {
	if a.options.Home == "" {
		return
	}
	paths := admission.ListDefaultRefusalDirectories(a.options.Home)
	for index, path := range paths {
		if path == a.refusalDirectories[index].path {
			continue
		}
		lock, err := lockDirectory(path, admission.RefusalDirectoryMode)
		if a.logIfFailed("cannot use a default directory for the refusals of scripts that cannot read the configuration", err); err == nil {
			a.locks, a.refusalDirectories[len(paths)+index].path = append(a.locks, lock), path
		}
	}
}

// collectRefusals hands the refusal files to their runs. Each is deleted only once it is
// saved: nothing else would show that a lost spool had held it. It reports whether it left files for a later scan.
func (a *Agent) collectRefusals(source *refusalDirectory) (hasBacklog bool) {
	source.scanMutex.Lock()
	defer source.scanMutex.Unlock()
	if source.onBacklogRead != nil && a.pendingRefusalCount.Load() > maxPendingRefusalCount/2 {
		return true // listing thousands of files is not worth it
	}
	defer func() {
		if hasBacklog && source.onBacklogRead == nil {
			source.onBacklogRead = a.lease.addUnsaved(findOldestFileTime(source.path))
		} else if !hasBacklog && source.onBacklogRead != nil {
			source.onBacklogRead(true)
			source.onBacklogRead = nil
		}
	}()
	directory, err := os.Open(source.path)
	if err != nil {
		return isResourceShortage(err)
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(maxRefusalFileCount)
	for _, name := range names {
		if a.isRefusalPending(name) {
			continue
		}
		if a.pendingRefusalCount.Load() >= maxPendingRefusalCount {
			return true
		}
		path := filepath.Join(source.path, name)
		refusal, err := admission.ReadRefusal(path)
		if isResourceShortage(err) {
			return true
		}
		if err != nil {
			if info, err := os.Lstat(path); err != nil || time.Since(info.ModTime()).Abs() < incompleteRefusalTimeout {
				continue
			}
		} else if refusal.RecordArguments != nil {
			err = a.options.DescribeScript(refusal)
		}
		if err == nil && refusal.Script.IsStep() {
			err = a.describeRefusedStep(&refusal.Script)
		} else if err == nil && source == &a.refusalDirectories[stepRefusalIndex] {
			err = errNoStep
		}
		if err == nil {
			err = a.addRefusal(name, refusal)
		}
		if err != nil && !errors.Is(err, admission.ErrPolicyUnknown) {
			a.logger.Warn("discarding a refusal file", "path", path, "error", errors.Join(err, os.Remove(path)))
		}
	}
	return false
}

// findOldestFileTime returns the present time if directory has no file.
func findOldestFileTime(directory string) time.Time {
	oldestTime := time.Now()
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().Before(oldestTime) {
			oldestTime = info.ModTime()
		}
	}
	return oldestTime
}

// isResourceShortage reports whether err is transient and says nothing about the file.
func isResourceShortage(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

// removeRefusalFiles deletes the copies of a saved refusal. If one remains, it stays pending, so that it is not saved repeatedly.
func (a *Agent) removeRefusalFiles(name string) {
	isRemoved := true
	for index := range a.refusalDirectories {
		if a.refusalDirectories[index].path == "" {
			continue
		}
		if err := os.Remove(filepath.Join(a.refusalDirectories[index].path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			a.logger.Warn("cannot remove a refusal file", "error", err)
			isRemoved = false
		}
	}
	if isRemoved {
		a.pendingRefusals.Delete(name)
	}
}

func (a *Agent) addRefusal(name string, refusal *admission.Refusal) error {
	script := refusal.Script
	script.Host, script.BootID = a.options.Host, cmp.Or(script.BootID, a.bootID)
	metadata := segment.Metadata{Time: refusal.Time, Refusals: []segment.Refusal{{Script: script, Reason: refusal.Reason}}}
	encoded, err := segment.Encode(&metadata, nil)
	if err := cmp.Or(validateScript(&script), err); err != nil {
		return err
	}
	next := &upload{segments: [][]byte{encoded}, isFromEarlierAgent: refusal.Time < a.startTime.UnixNano()}
	next.onFinished = []func(bool){func(isSaved bool) {
		defer a.pendingRefusalCount.Add(-1)
		if isSaved {
			a.removeRefusalFiles(name)
		} else {
			a.pendingRefusals.Delete(name)
		}
	}}
	a.refusalSubmitMutex.Lock()
	_, isPending := a.pendingRefusals.LoadOrStore(name, true) // the other directory may have it too
	if !isPending {
		a.metrics.refusals.Inc()
		a.metrics.gaps.WithLabelValues(event.GapRefused.String()).Inc()
		a.pendingRefusalCount.Add(1)
		next.onFinished = append(next.onFinished, a.lease.addUnsaved(time.Unix(0, refusal.Time)))
		a.submitTask(func() {
			a.saveRefusal(script.Run, fmt.Sprintf("%s%x", refusalStreamPrefix, sha256.Sum256(encoded)), next)
		})
	}
	if a.refusalSubmitMutex.Unlock(); !isPending {
		a.logger.Warn("a script ran unrecorded", "run", script.Run, "script", script.Name, "uid", script.UID, "reason", refusal.Reason)
	}
	return nil
}

// isRefusalPending returns true only once the refusal's task is submitted, so that the task of a flush follows it.
func (a *Agent) isRefusalPending(name string) bool {
	a.refusalSubmitMutex.Lock()
	defer a.refusalSubmitMutex.Unlock()
	_, isPending := a.pendingRefusals.Load(name)
	return isPending
}

func isRefusalStream(name string) bool { return strings.HasPrefix(name, refusalStreamPrefix) }

// saveRefusal starts the stream whose only segment is refusal.
func (a *Agent) saveRefusal(runName, streamName string, refusal *upload) {
	a.addRefusalStream(a.getRun(runName), streamName, refusal)
}

func (a *Agent) addRefusalStream(r *run, streamName string, refusal *upload) {
	origin := new(atomic.Pointer[string])
	origin.Store(&streamName)
	added := a.uploader.serveStream(&stream{run: r.name, name: streamName, origin: origin, onReset: func() {}})
	added.addUpload(refusal)
	r.refusals = append(r.refusals, added)
}

// isRefusalRemoved asks all groups, since one that was added after the removal has no tombstone. Without an answer the refusal is saved again.
func (s *stream) isRefusalRemoved(ctx context.Context) bool {
	const timeout = 5 * time.Second
	if len(s.stores.GetStoreNames()) <= quorum.GroupSize {
		return false
	}
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	isRemoved, _ := s.stores.IsStreamRemoved(ctx, s.run, s.name)
	return isRemoved
}

func (r *run) closeSavedRefusals() {
	r.refusals = slices.DeleteFunc(r.refusals, func(s *stream) bool {
		isSaved := s.isIdle()
		if isSaved {
			s.stop()
		}
		return isSaved
	})
}
