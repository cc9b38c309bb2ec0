package agent

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// minReferencedSize is the least payload that is worth a blob.
const minReferencedSize = 512

var codeSuffixes = map[string]bool{".py": true, ".pyc": true, ".pm": true, ".pl": true, ".tcl": true, ".tm": true,
	".exp": true, ".rb": true, ".js": true, ".mjs": true, ".cjs": true, ".sh": true, ".bash": true, ".so": true}

func isCodePath(path []byte) bool {
	name := path[bytes.LastIndexByte(path, '/')+1:]
	dot := bytes.LastIndexByte(name, '.')
	return dot >= 0 && (codeSuffixes[string(name[dot:])] || bytes.Contains(name, []byte(".so.")))
}

// codeTracker follows the descriptors through which one process reads code. A mistake
// costs only space, because a reference and its payload are equivalent. It therefore
// ignores inherited and duplicated descriptors, and starts empty after an agent restart.
type codeTracker struct {
	descriptors []uint64
	access      uint64 // the latest access that opens or reads code
}

func (t *codeTracker) hasDescriptors() bool { return len(t.descriptors) != 0 }

// applyEvent reports whether e is the Exit of a read of code.
func (t *codeTracker) applyEvent(e *event.Event) (isCodeRead bool) {
	if e.Kind == event.KindEntry {
		t.applyEntry(e)
		return false
	}
	if e.Kind != event.KindExit || e.Access != t.access || e.Result < 0 {
		return false
	}
	if e.Call.IsOpen() {
		const maxDescriptorCount = 64
		if len(t.descriptors) < maxDescriptorCount {
			t.descriptors = append(t.descriptors, uint64(e.Result))
		}
		return false
	}
	return true
}

func (t *codeTracker) applyEntry(e *event.Event) {
	switch effect := e.Call.GetEffects().Descriptor; {
	case effect == event.DescriptorOpen:
		if isCodePath(e.Buffers.Find(event.RolePath)) {
			t.access = e.Access
		}
	case e.Call == unix.SYS_READ, e.Call == unix.SYS_PREAD64:
		if slices.Contains(t.descriptors, e.Arguments[0]) {
			t.access = e.Access
		}
	case effect == event.DescriptorClose:
		t.removeDescriptor(e.Arguments[0])
	case effect == event.DescriptorReplace:
		t.removeDescriptor(e.Arguments[1])
	case effect == event.DescriptorCloseRange, e.Call.IsExec():
		t.descriptors = t.descriptors[:0]
	}
}

func (t *codeTracker) removeDescriptor(descriptor uint64) {
	if index := slices.Index(t.descriptors, descriptor); index >= 0 {
		t.descriptors = slices.Delete(t.descriptors, index, index+1)
	}
}

// contentCache finds the blob of a payload that was seen recently. Scripts import the same
// modules, so this replaces most SHA-256 passes by a comparison, and their unsaved
// segments share one copy of each module.
type contentCache struct {
	seed              maphash.Seed
	current, previous map[uint64]*blob
	currentSize       int
}

// contentGenerationSize is half of the cache's capacity.
const contentGenerationSize = 16 << 20

func newContentCache() *contentCache {
	return &contentCache{seed: maphash.MakeSeed(), current: map[uint64]*blob{}}
}

// getBlob returns a blob with a copy of content, and whether this call made the copy.
func (c *contentCache) getBlob(content []byte) (found *blob, isNew bool) {
	key := maphash.Bytes(c.seed, content)
	if found = c.current[key]; found != nil && bytes.Equal(found.content, content) {
		return found, false
	}
	if found = c.previous[key]; found == nil || !bytes.Equal(found.content, content) {
		found, isNew = &blob{hash: sha256.Sum256(content), size: len(content), content: bytes.Clone(content)}, true
	}
	if len(content) > contentGenerationSize {
		return found, isNew
	}
	if c.currentSize += len(content); c.currentSize > contentGenerationSize {
		c.previous, c.current, c.currentSize = c.current, map[uint64]*blob{}, len(content)
	}
	c.current[key] = found
	return found, isNew
}
