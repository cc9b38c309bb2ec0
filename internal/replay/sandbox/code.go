package sandbox

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// CodeDescriptor is the read-only descriptor of the CodeFile in every replayed process.
const CodeDescriptor = shm.ArenaDescriptor + 1

// Extent locates one blob in a CodeFile.
type Extent struct {
	Offset, Size uint64
}

// CodeFile holds the recorded executables and libraries, each once and at a page
// boundary, so that all replayed processes share their pages. It is safe for concurrent use.
type CodeFile struct {
	file *os.File

	mutex   sync.Mutex
	size    uint64
	extents map[event.Hash]func() (Extent, error)
}

func newCodeFile() (*CodeFile, error) {
	descriptor, err := unix.MemfdCreate("reprise-code", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the code file: %w", err)
	}
	return &CodeFile{file: os.NewFile(uintptr(descriptor), "reprise-code"), extents: map[event.Hash]func() (Extent, error){}}, nil
}

// Add returns the extent of the blob with the hash. It calls read the first time only.
func (c *CodeFile) Add(hash event.Hash, read func() ([]byte, error)) (Extent, error) {
	c.mutex.Lock()
	getExtent := c.extents[hash]
	if getExtent == nil {
		getExtent = sync.OnceValues(func() (Extent, error) {
			content, err := read()
			if err != nil {
				return Extent{}, err
			}
			return c.appendBlob(content)
		})
		c.extents[hash] = getExtent
	}
	c.mutex.Unlock()
	return getExtent()
}

func (c *CodeFile) appendBlob(content []byte) (Extent, error) {
	pageSize := uint64(os.Getpagesize())
	c.mutex.Lock()
	extent := Extent{Offset: c.size, Size: uint64(len(content))}
	c.size += (extent.Size + pageSize - 1) / pageSize * pageSize
	c.mutex.Unlock()
	if _, err := c.file.WriteAt(content, int64(extent.Offset)); err != nil {
		return Extent{}, fmt.Errorf("write %d bytes of recorded code: %w", len(content), err)
	}
	return extent, nil
}
