package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"reprise/internal/admission"
	"reprise/internal/segment"
)

const (
	// maxVolatileRefusalCount bounds the refusals that are in memory. Further files wait until those are durable.
	maxVolatileRefusalCount = 1024
	// maxRefusalFileCount is how many files one scan lists. Further ones wait until those are saved.
	maxRefusalFileCount = 1 << 16
	// refusalStreamPrefix, and then the hash of its only segment, name the stream of a refusal. A tombstone
	// thus tells a refusal that was removed with its run from one that belongs to a later run of that name.
	refusalStreamPrefix = "refusal-"
)

// collectRefusals hands the refusal files to their runs. Each is deleted only once it is
// saved: nothing else would show that a lost spool had held it.
func (a *Agent) collectRefusals() {
	a.refusalMutex.Lock()
	defer a.refusalMutex.Unlock()
	directoryPath := admission.GetRefusalDirectory(a.options.SocketPath)
	directory, err := os.Open(directoryPath)
	if err != nil {
		return
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(maxRefusalFileCount)
	for _, name := range names {
		path := filepath.Join(directoryPath, name)
		if _, isPending := a.pendingRefusals.Load(path); isPending || a.volatileRefusalCount.Load() >= maxVolatileRefusalCount {
			continue
		}
		refusal, err := admission.ReadRefusal(path)
		if err == nil {
			err = validateScript(&refusal.Script)
		}
		switch info, statError := os.Lstat(path); {
		case statError != nil:
		case err == nil && strings.HasSuffix(name, admission.RefusalSuffix):
			a.addRefusal(path, refusal, info.ModTime())
		case strings.HasSuffix(name, admission.RefusalSuffix) || time.Since(info.ModTime()).Abs() > requestTimeout:
			a.logger.Warn("discarding an invalid refusal file", "path", path, "error", errors.Join(err, os.Remove(path)))
		}
	}
}

func (a *Agent) addRefusal(path string, refusal *admission.Refusal, refusalTime time.Time) {
	script := refusal.Script
	script.Host, script.BootID = a.options.Host, cmp.Or(script.BootID, a.bootID)
	metadata := segment.Metadata{Time: refusalTime.UnixNano(), Refusals: []segment.Refusal{{Script: script, Reason: refusal.Reason}}}
	encoded, err := segment.Encode(&metadata, nil)
	if err != nil {
		a.logger.Error("cannot encode a refusal", "path", path, "error", err)
		return
	}
	a.metrics.refusals.Inc()
	a.logger.Warn("a script ran unrecorded", "run", script.Run, "script", script.Name, "uid", script.UID, "reason", refusal.Reason)
	a.pendingRefusals.Store(path, true)
	next := &upload{segments: [][]byte{encoded}}
	a.volatileRefusalCount.Add(1)
	next.onDurable = func() { a.volatileRefusalCount.Add(-1) }
	next.onFinished = []func(bool){func(isSaved bool) {
		if isSaved {
			if err := os.Remove(path); err != nil {
				a.logger.Warn("cannot remove a refusal file", "error", err)
				return
			}
		}
		a.pendingRefusals.Delete(path)
	}}
	a.submitTask(func() {
		a.saveRefusal(script.Run, fmt.Sprintf("%s%x", refusalStreamPrefix, sha256.Sum256(encoded)), next)
	})
}

func isRefusalStream(name string) bool { return strings.HasPrefix(name, refusalStreamPrefix) }

// saveRefusal starts the stream whose only segment is refusal.
func (a *Agent) saveRefusal(runName, streamName string, refusal *upload) {
	r, origin := a.getRun(runName), new(atomic.Pointer[string])
	origin.Store(&streamName)
	added := a.uploader.serveStream(&stream{run: runName, name: streamName, origin: origin, onReset: func() {}})
	added.addUpload(refusal)
	r.refusals = append(r.refusals, added)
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
