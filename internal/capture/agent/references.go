package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/stall"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
)

// maxEventSize bounds the buffers of an event, so that its segment is within the stores' limit.
const maxEventSize = 6 << 20

// mappedFileTimeout bounds how long a hung file system holds up the events of a process.
const mappedFileTimeout = 10 * time.Second

// The result of a lookup serves all runs for mappedFileLifetime. Each lookup holds up the events of
// a process, usually beyond the pass, and a program maps dozens of files as it starts.
const (
	mappedFileLifetime = 10 * time.Second
	maxMappedFileCount = 4096
)

// mappedFileKey includes the credentials, because the result depends on permissions.
type mappedFileKey struct {
	process             event.ProcessKey // zero unless the version may be that of another file in a later process
	version             fileVersion
	path, credentials   string
	isSent, isUnscanned bool
	mayBeLeased         bool // opening the file might kill the script
}

// mappedFile is the result of looking up a mapped file.
type mappedFile struct {
	endTime     time.Time // zero while the lookup runs, even after its timeout
	waiters     []*process
	isDone      bool
	blob        *blob // nil if the lookup failed
	hasTLSSites bool  // known only if the key has isUnscanned
}

// addReferences rewrites e to name code by hash. It returns false, and leaves e as it
// is, while the file that e maps is being looked up.
func (a *Agent) addReferences(p *process, e *event.Event) (isReady bool) {
	a.applyCheckpointEvent(p, e)
	if e.Kind == event.KindEnd && !a.markOverwrittenCode(p, e) {
		return false
	}
	moduleSource, isReady := a.findModuleSource(p, e)
	if !isReady {
		return false
	}
	_, _, hasFileRange := ring.CutFileRange(e)
	if hasFileRange && !a.referenceFileRead(p) {
		return false
	}
	if !hasFileRange && p.script.transfer.isActive() && !a.referenceRepeatedBlocks(p, e) {
		return false
	}
	if isCodeRead := p.code.applyEvent(e); isCodeRead || len(e.Buffers) > maxEventSize || isLargeMapping(e) {
		a.referenceBuffers(p.script.run, e)
	}
	if len(e.Buffers) > maxEventSize {
		detail := fmt.Sprintf("%s has %d bytes of buffers, and the limit is %d", e.Call, len(e.Buffers), maxEventSize)
		*e = replaceByGap(e, p.getAccessCount(), event.GapUnsupportedCall, detail)
	}
	p.script.run.addModuleSource(e, moduleSource)
	if isJavaCounterMapping(e) && e.Buffers.Find(event.RoleExactMapping) == nil {
		e.Buffers = slices.Clip(e.Buffers).Append(event.RoleExactMapping, nil)
	}
	return e.Call != unix.SYS_MMAP || a.referenceMappedFile(p, e)
}

// isJavaCounterMapping recognizes the performance counters of a JVM, which other processes only read.
func isJavaCounterMapping(e *event.Event) bool {
	return e.Call == unix.SYS_MMAP && e.Arguments[2]&unix.PROT_WRITE != 0 &&
		bytes.HasPrefix(e.Buffers.Find(event.RoleFilePath), []byte("/tmp/hsperfdata_"))
}

// isLargeMapping reports whether e has the copy of a cache or of new code, which many processes map with the same
// content.
func isLargeMapping(e *event.Event) bool {
	const minCacheSize, minCodeSize = 1 << 20, 64 << 10
	if e.Call != unix.SYS_MMAP || len(e.Buffers) < minCodeSize {
		return false
	}
	protection, flags := e.Arguments[2], e.Arguments[3]
	if flags&unix.MAP_SHARED != 0 {
		return protection == unix.PROT_READ && len(e.Buffers) > minCacheSize
	}
	return flags&unix.MAP_DENYWRITE != 0 || protection&unix.PROT_EXEC != 0
}

// referenceBuffers moves the large payloads and mapped ranges of e into blobs.
func (a *Agent) referenceBuffers(r *run, e *event.Event) {
	const mappingOffsetArgument = 5
	var rewritten event.Buffers
	for role, content := range e.Buffers.All() {
		offset := e.Arguments[mappingOffsetArgument]
		switch {
		case len(content) < minReferencedSize:
		case role == event.RoleFileContent && offset <= uint64(maxBlobSize-len(content)):
			content = append(make([]byte, offset, int(offset)+len(content)), content...) // a reference names a whole file
			fallthrough
		case role == event.RolePayload, role == event.RolePayloadRest:
			found, isNew := a.contents.getBlob(content)
			if r.addBlob(found); isNew {
				r.batch.blobSize += found.size
			}
			role, content = role|event.RoleReference, found.hash[:]
		}
		rewritten = rewritten.Append(role, content)
	}
	e.Buffers = rewritten
}

// replaceByGap returns the gap that stands for e, which follows accessCount entries.
func replaceByGap(e *event.Event, accessCount uint64, kind event.GapKind, detail string) event.Event {
	gap := event.Gap{Kind: kind, EventIndex: e.Index, FirstAccess: accessCount + 1, Detail: detail}
	if e.Kind == event.KindEntry {
		gap.FirstAccess, gap.AccessCount = e.Access, 1
	}
	return event.NewGapEvent(gap, 1)
}

func (a *Agent) referenceMappedFile(p *process, e *event.Event) (isReady bool) {
	path, version, exists := findMappedFile(e)
	if !exists {
		return true
	}
	key := mappedFileKey{version: version, path: string(path), credentials: fmt.Sprint(p.script.Credentials),
		isSent: e.Buffers.Find(event.RoleSentFile) != nil, isUnscanned: e.Buffers.Find(event.RoleUnscanned) != nil,
		mayBeLeased: p.script.reader != nil && p.script.reader.HasWriteLease()}
	if sites.MayRecur(version.changed.Nano()) {
		key.process = event.ProcessKey{Script: p.script.Script.ID, Number: p.source.Number}
	}
	file := a.mappedFiles[key]
	if file == nil {
		if len(a.mappedFiles) >= maxMappedFileCount {
			clear(a.mappedFiles)
		}
		file = &mappedFile{}
		a.mappedFiles[key] = file
		go a.lookUpMappedFile(file, key, p.script.Credentials, p.source.GetWatchedPID())
	}
	if !file.isDone {
		if p.heldEvent == nil {
			file.waiters = append(file.waiters, p)
		}
		return false
	}
	if file.blob != nil { // without it, event.FindGap reports the mapping as a gap
		p.script.run.addBlob(file.blob)
		p.addMappedCode(e, mappedCode{file.blob, version, key.path})
		e.Buffers = slices.Clip(e.Buffers).Append(event.RoleFileContent|event.RoleReference, file.blob.hash[:])
		if file.blob.changeTime != version.changed {
			e.Buffers = e.Buffers.Append(event.RoleChangedFile, nil)
		}
		if file.hasTLSSites {
			e.Buffers = e.Buffers.Append(event.RoleUnpatchedTLS, nil)
		}
	}
	return true
}

func (a *Agent) lookUpMappedFile(file *mappedFile, key mappedFileKey, reader credentials, pid uint32) {
	finishLookup := func(found *blob, hasTLSSites bool, err error) {
		if err != nil {
			a.logger.Warn("cannot save a mapped file", "path", key.path, "uid", reader.UID, "error", err)
		}
		a.submitTask(func() {
			file.isDone, file.blob, file.hasTLSSites = true, cmp.Or(found, file.blob), file.hasTLSSites || hasTLSSites
			if !errors.Is(err, context.DeadlineExceeded) {
				file.endTime = time.Now()
			}
			for _, p := range file.waiters { // the next pass would add its interval for each file
				a.drainProcess(p)
			}
			file.waiters = nil
		})
	}
	timer := stall.NewTimer(mappedFileTimeout, func() { finishLookup(nil, false, stall.TimeoutError(mappedFileTimeout)) })
	timer.Reset()
	ctx, cancel := context.WithTimeout(context.Background(), mappedFileTimeout)
	defer cancel()
	var found *blob
	err := retryRead(ctx, func() (err error) {
		if key.mayBeLeased {
			if found = a.findCopiedFile(key.version, reader); found != nil {
				return nil
			}
		}
		if key.isSent {
			found, err = a.files.getSentBlob(key.path, key.version, reader, pid)
		} else {
			found, err = a.files.getBlob(key.path, key.version, reader)
		}
		return err
	})
	if err != nil || found.changeTime != key.version.changed {
		if copied := a.findCopiedFile(key.version, reader); copied != nil {
			found, err = copied, nil
		}
	}
	if err != nil && !key.isSent && !key.mayBeLeased {
		found, err = a.files.waitForRemovedFile(key.version, reader, err)
	}
	hasTLSSites := false
	if err == nil && key.isUnscanned && found.file != nil {
		timer.Reset()
		hasTLSSites = sites.HasTLSSites(found.file)
	}
	timer.Stop()
	finishLookup(found, hasTLSSites, err)
}

func (a *Agent) removeOldMappedFiles(now time.Time) {
	maps.DeleteFunc(a.mappedFiles, func(_ mappedFileKey, file *mappedFile) bool {
		return !file.endTime.IsZero() && now.Sub(file.endTime) > mappedFileLifetime
	})
}
