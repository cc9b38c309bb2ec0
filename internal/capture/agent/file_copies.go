package agent

// This file uses and frees the copies that the shim makes of deleted files. Package ring describes them.

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"reflect"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// referenceState follows a script's references from its ring to a durable batch.
type referenceState struct {
	observed     ring.References
	observedPass uint64
	batched      ring.References
	saved        ring.References
}

// batchedReferences are those whose events are in a batch or an earlier one.
type batchedReferences struct {
	script *script
	ring.References
}

// advanceReferences follows a visit of s. The shim logs a reference just before it commits the event, so only a later pass covers it.
func (a *Agent) advanceReferences(s *script) {
	state := &s.references
	if state.observed != state.batched {
		if !s.isDrainedAfter(state.observedPass) {
			return
		}
		state.batched = state.observed
		s.run.batch.references = append(s.run.batch.references, batchedReferences{s, state.observed})
	}
	state.observed, state.observedPass = s.reader.GetReferences(), a.pass
}

func (a *Agent) releaseReferences(durable batchedReferences) {
	s := durable.script
	if s.processes == nil {
		return
	}
	if s.reader.SetSavedReferenceCount(durable.Count); durable.CopyCount != s.references.saved.CopyCount {
		a.goroutines.Go(func() {
			a.files.ringCopyMutex.Lock()
			defer a.files.ringCopyMutex.Unlock()
			if file, err := ring.OpenFile(s.pathPrefix + ringSuffix); err == nil { // the script may have ended
				a.logIfFailed("cannot free the copies of deleted files", errors.Join(ring.RemoveFileCopies(file, durable.CopyCount), file.Close()))
			}
		})
	}
	s.references.saved = durable.References
}

// findCopiedFile returns the blob of a copy that a script with the credentials reader has made, or nil. No other user can trust its content.
func (a *Agent) findCopiedFile(expected fileVersion, reader credentials) *blob {
	copyCounts := map[string]uint32{}
	a.runTask(func() {
		for _, s := range a.scripts {
			if s.processes == nil {
				continue
			}
			if count := s.reader.GetReferences().CopyCount; count != s.references.saved.CopyCount && reflect.DeepEqual(s.Credentials, reader) {
				copyCounts[s.pathPrefix+ringSuffix] = count
			}
		}
	})
	for path, count := range copyCounts {
		if found, err := a.files.readFileCopy(path, count, expected); err == nil {
			return found
		}
	}
	return nil
}

func (c *fileCache) readFileCopy(ringPath string, copyCount uint32, expected fileVersion) (*blob, error) {
	ringFile, err := ring.OpenFile(ringPath)
	if err != nil {
		return nil, err
	}
	defer ringFile.Close()
	c.ringCopyMutex.RLock()
	defer c.ringCopyMutex.RUnlock()
	content := ring.FindFileCopy(ringFile, copyCount, func(status *unix.Stat_t) bool {
		expected.changed = status.Ctim
		return getFileVersion(status) == expected
	})
	if content == nil {
		return nil, os.ErrNotExist
	}
	digest := sha256.New()
	copied, err := c.copyWithinLimit(io.TeeReader(content, digest), expected.size)
	if err != nil {
		return nil, err
	}
	return &blob{hash: event.Hash(digest.Sum(nil)), size: int(expected.size), file: copied, changeTime: expected.changed}, nil
}
