package agent

// This file saves the source of each Python module that a script loads from bytecode. No replay needs it,
// so a source that is changed, unreadable or slow to read is left out, and is no gap. So are those of installed packages,
// which would double the blobs of a start. See journal/module-sources.md.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"reprise/internal/model/event"
)

const (
	maxModuleSize = 4 << 20
	// moduleTimeout bounds how long the lookup of a source holds up the events of a process. A script has at most one such timeout.
	moduleTimeout = 500 * time.Millisecond
	// moduleGenerationSize is half of the capacity of a moduleCache, in which a key counts as moduleKeySize.
	moduleGenerationSize, moduleKeySize = 4 << 20, 256
)

// bytecodeHeader starts a .pyc file since Python 3.7 (PEP 552). With Flags, a hash replaces the last two fields.
type bytecodeHeader struct{ Magic, Flags, SourceTime, SourceSize uint32 }

// bytecodeFile is one version of a .pyc file.
type bytecodeFile struct {
	path   string
	status event.FileStatus
}

// moduleKey includes the credentials, because the result depends on permissions.
type moduleKey struct {
	bytecodeFile
	header      bytecodeHeader
	credentials string
}

// moduleSource is the result of a lookup that did not time out. Its blob is nil if the source was not found.
type moduleSource struct {
	*blob
	// path is empty if the path of the bytecode determines it.
	path string
}

// moduleTracker is the state of one process.
type moduleTracker struct {
	openAccess uint64
	// opened has not been read yet. Its path is empty if there is no such file.
	opened     bytecodeFile
	descriptor uint64
	readAccess uint64
	lookup     *heldTask[*moduleSource]
}

// applyEvent reports whether e is the Exit of the first read of t.opened. It may be repeated for a held event.
func (t *moduleTracker) applyEvent(e *event.Event) (isHeaderRead bool) {
	switch {
	case e.Kind == event.KindEntry && e.Call.IsOpen():
		if path := e.Buffers.Find(event.RolePath); bytes.HasSuffix(path, []byte(".pyc")) && !isInstalledModule(path) {
			*t = moduleTracker{openAccess: e.Access, opened: bytecodeFile{path: string(path)}}
		}
	case t.opened.path == "":
	case e.Kind == event.KindEntry && t.readAccess == 0 && e.Arguments[0] == t.descriptor:
		t.readAccess = e.Access
	case e.Kind == event.KindExit && e.Access == t.openAccess:
		if absolutePath := e.Buffers.Find(event.RoleFilePath); absolutePath != nil {
			t.opened.path = string(absolutePath)
		}
		t.descriptor = uint64(e.Result)
		t.opened.status, _ = e.GetFileStatus()
	default:
		return e.Kind == event.KindExit && e.Access == t.readAccess
	}
	return false
}

func isInstalledModule(path []byte) bool {
	return bytes.Contains(path, []byte("/lib/python")) || bytes.Contains(path, []byte("/lib64/python")) ||
		bytes.HasPrefix(path, []byte("/usr/lib/")) || bytes.HasPrefix(path, []byte("/usr/share/"))
}

// moduleCache keeps the results of recent lookups, since scripts import the same modules.
type moduleCache struct {
	current, previous map[moduleKey]*moduleSource
	currentSize       int
}

func (c *moduleCache) findSource(key moduleKey) *moduleSource {
	source := c.current[key]
	if source == nil && c.previous[key] != nil {
		source = c.previous[key]
		c.addSource(key, source)
	}
	return source
}

func (c *moduleCache) addSource(key moduleKey, source *moduleSource) {
	if c.current == nil || c.currentSize > moduleGenerationSize {
		c.previous, c.current, c.currentSize = c.current, map[moduleKey]*moduleSource{}, 0
	}
	c.current[key] = source
	c.currentSize += moduleKeySize + source.size
}

// findModuleSource returns the source of the bytecode that e reads, or nil. isReady is false during the lookup.
func (a *Agent) findModuleSource(p *process, e *event.Event) (_ *moduleSource, isReady bool) {
	tracker, s := &p.modules, p.script
	if !tracker.applyEvent(e) {
		return nil, true
	}
	key := moduleKey{bytecodeFile: tracker.opened, credentials: fmt.Sprint(s.Credentials)}
	_, err := binary.Decode(e.Buffers.Find(event.RolePayload), binary.LittleEndian, &key.header)
	if err != nil || event.ListModulePaths(key.path) == nil {
		return nil, true
	}
	switch cached, lookup := a.modules.findSource(key), tracker.lookup; {
	case cached != nil:
		return cached, true
	case s.hasModuleTimeout, lookup == nil && s.reader != nil && s.reader.HasWriteLease(): // an open might kill the script
		return nil, true
	case lookup == nil:
		pid := p.source.GetWatchedPID()
		tracker.lookup = startHeldTaskWithin(a, p, moduleTimeout, func() *moduleSource { return lookUpModule(key, s.Credentials, pid) })
		return nil, false
	case !lookup.isDone:
		return nil, false
	case lookup.result == nil:
		s.hasModuleTimeout = true
		return nil, true
	case lookup.result.blob != nil: // a failure may be that of a container that has ended
		a.modules.addSource(key, lookup.result)
		s.run.batch.blobSize += lookup.result.size
	}
	return tracker.lookup.result, true
}

// addModuleSource makes e, unless it has become a gap, refer to a result of findModuleSource.
func (r *run) addModuleSource(e *event.Event, source *moduleSource) {
	if source == nil || source.blob == nil || e.Kind != event.KindExit {
		return
	}
	r.addBlob(source.blob)
	e.Buffers = slices.Clip(e.Buffers).Append(event.RoleModuleSource|event.RoleReference, source.hash[:])
	if source.path != "" {
		e.Buffers = e.Buffers.Append(event.RoleModuleSource, []byte(source.path))
	}
}

// lookUpModule runs outside the drain loop. The script's root directory, which is that of the process pid, may differ from the agent's.
func lookUpModule(key moduleKey, reader credentials, pid uint32) *moduleSource {
	paths := event.ListModulePaths(key.path)
	found, _ := runAs(reader, func() (moduleSource, error) {
		for _, root := range []string{fmt.Sprintf("/proc/%d/root", pid), "/"} {
			for _, path := range paths {
				if content := readModule(root, path, key); len(content) > 0 {
					return moduleSource{&blob{hash: sha256.Sum256(content), size: len(content), content: content}, path}, nil
				}
			}
		}
		return moduleSource{}, os.ErrNotExist
	})
	if len(paths) == 1 {
		found.path = ""
	}
	return &found
}

// readModule returns nil unless the source is the version from which the bytecode was compiled.
func readModule(root, path string, key moduleKey) []byte {
	file, err := openUnderRoot(root, path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, readErr := io.ReadAll(io.LimitReader(file, maxModuleSize))
	status, err := file.Stat()
	if readErr != nil || err != nil || status.Size() != int64(len(content)) {
		return nil
	}
	isCurrent := key.header.SourceTime == uint32(status.ModTime().Unix()) && key.header.SourceSize == uint32(len(content))
	if key.header.Flags != 0 {
		isCurrent = isBytecodeNewer(root, key.bytecodeFile, status.ModTime())
	}
	if !isCurrent {
		return nil
	}
	return content
}

// isBytecodeNewer stands in for the hash in a header, whose function depends on the version of Python.
func isBytecodeNewer(root string, bytecode bytecodeFile, sourceTime time.Time) bool {
	file, err := openUnderRoot(root, bytecode.path)
	if err != nil {
		return false
	}
	defer file.Close()
	identity, identityErr := identifySource(int(file.Fd()), "", 0)
	status, err := file.Stat()
	return identityErr == nil && err == nil && identity.inode == bytecode.status.Inode && !sourceTime.After(status.ModTime())
}
