package sandbox

import (
	"fmt"
	"os"
	"sort"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// CodeDescriptor is the read-only descriptor of the CodeFile in every replayed process.
const CodeDescriptor = shm.ArenaDescriptor + 1

// CodePath is the path of the CodeFile in a listing of mappings.
const CodePath = "/memfd:" + codeFileName

const codeFileName = "reprise-code"

// Extent locates one blob in a CodeFile.
type Extent struct {
	Offset, Size uint64
}

// Blob is one blob of a CodeFile.
type Blob struct {
	Extent
	Hash event.Hash
}

// CodeFile holds the recorded executables and libraries, each once and at a page
// boundary, so that all replayed processes share their pages. It is safe for concurrent use.
type CodeFile struct {
	file *os.File

	mutex sync.Mutex
	size  uint64
	loads map[event.Hash]*blobLoad
	blobs []Blob // by ascending Offset
}

type blobLoad struct {
	mutex  sync.Mutex
	extent Extent
	isDone bool
}

func newCodeFile() (*CodeFile, error) {
	descriptor, err := unix.MemfdCreate(codeFileName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the code file: %w", err)
	}
	return &CodeFile{file: os.NewFile(uintptr(descriptor), codeFileName), loads: map[event.Hash]*blobLoad{}}, nil
}

// Add returns the extent of the blob with the hash. It calls read until that has succeeded once,
// since a failure, such as a canceled context, may be that of one caller only.
func (c *CodeFile) Add(hash event.Hash, read func() ([]byte, error)) (Extent, error) {
	c.mutex.Lock()
	load := c.loads[hash]
	if load == nil {
		load = &blobLoad{}
		c.loads[hash] = load
	}
	c.mutex.Unlock()

	load.mutex.Lock()
	defer load.mutex.Unlock()
	if load.isDone {
		return load.extent, nil
	}
	content, err := read()
	if err == nil {
		load.extent, err = c.appendBlob(hash, content)
	}
	load.isDone = err == nil
	return load.extent, err
}

// FindBlob returns the blob that has the byte at offset.
func (c *CodeFile) FindBlob(offset uint64) (blob Blob, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := sort.Search(len(c.blobs), func(index int) bool { return c.blobs[index].Offset+c.blobs[index].Size > offset })
	if index == len(c.blobs) || c.blobs[index].Offset > offset {
		return Blob{}, false
	}
	return c.blobs[index], true
}

func (c *CodeFile) appendBlob(hash event.Hash, content []byte) (Extent, error) {
	pageSize := uint64(os.Getpagesize())
	c.mutex.Lock()
	extent := Extent{Offset: c.size, Size: uint64(len(content))}
	c.blobs = append(c.blobs, Blob{extent, hash})
	c.size += (extent.Size + pageSize - 1) / pageSize * pageSize
	c.mutex.Unlock()
	if _, err := c.file.WriteAt(content, int64(extent.Offset)); err != nil {
		return Extent{}, fmt.Errorf("write %d bytes of recorded code: %w", len(content), err)
	}
	return extent, nil
}
