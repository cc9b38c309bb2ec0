package checkpoint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

const (
	pageSize     = 4096
	maxChunkSize = 1 << 20
	// MaxMemorySize bounds the used memory of one process.
	MaxMemorySize = 16 << 30
)

// Mapping is one mapping of a process.
type Mapping struct {
	Start, End, Protection uint64
	IsShared, IsFile       bool
	// IsWiped and IsOmitted say that a fork does not copy the content: MADV_WIPEONFORK and MADV_DONTFORK.
	IsWiped, IsOmitted bool
}

// ListedMapping is a Mapping as the kernel lists it.
type ListedMapping struct {
	Mapping
	// Path ends at its first space.
	Path string
	// Flags are the VmFlags of proc_pid_smaps(5).
	Flags []string
	// HasPages is false if none is in memory or in swap.
	HasPages bool
}

// ParseMappings parses the content of /proc/PID/smaps.
func ParseMappings(content string) (mappings []ListedMapping) {
	for line := range strings.Lines(content) {
		name, value, _ := strings.Cut(line, ":")
		if line[0] < 'A' || line[0] > 'Z' {
			if mapping, isValid := parseHeading(line); isValid {
				mappings = append(mappings, mapping)
			}
		} else if len(mappings) > 0 {
			switch last := &mappings[len(mappings)-1]; name {
			case "VmFlags":
				last.Flags = strings.Fields(value)
				last.IsWiped, last.IsOmitted = slices.Contains(last.Flags, "wf"), slices.Contains(last.Flags, "dc")
			case "Rss", "Swap", "Private_Hugetlb", "Shared_Hugetlb":
				last.HasPages = last.HasPages || strings.TrimSpace(value) != "0 kB"
			}
		}
	}
	return mappings
}

func parseHeading(line string) (mapping ListedMapping, isValid bool) {
	const requiredCount = 6
	var permissions, offset, device, inode string
	count, _ := fmt.Sscanf(line, "%x-%x %s %s %s %s %s", &mapping.Start, &mapping.End, &permissions, &offset, &device, &inode, &mapping.Path)
	for _, letter := range permissions {
		mapping.Protection |= map[rune]uint64{'r': unix.PROT_READ, 'w': unix.PROT_WRITE, 'x': unix.PROT_EXEC}[letter]
	}
	mapping.IsShared, mapping.IsFile = strings.HasSuffix(permissions, "s"), inode != "0"
	return mapping, count >= requiredCount && mapping.Start < mapping.End && (mapping.Start|mapping.End)%pageSize == 0
}

// Chunk is a range of memory. What no chunk covers is zero.
type Chunk struct {
	Address uint64
	Size    uint32
	// Frame is the content as a zstd frame.
	Frame []byte
}

// The options of these are constant, so they cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxChunkSize))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxChunkSize))
		return decoder
	})
)

// NewChunk compresses content, which has at most 1 MiB.
func NewChunk(address uint64, content []byte) Chunk {
	return Chunk{address, uint32(len(content)), getEncoder().EncodeAll(content, nil)}
}

// Decompress returns the content, in the memory of buffer if that suffices.
func (c *Chunk) Decompress(buffer []byte) ([]byte, error) {
	content, err := getDecoder().DecodeAll(c.Frame, buffer[:0])
	if err == nil && len(content) != int(c.Size) {
		err = fmt.Errorf("it has %d bytes, expected %d", len(content), c.Size)
	}
	if err != nil {
		return nil, fmt.Errorf("the memory at %#x is invalid: %w", c.Address, err)
	}
	return content, nil
}

// MemoryReader reads the memory of a process that does not run.
type MemoryReader struct {
	// Memory and PageMap are its /proc/PID/mem and /proc/PID/pagemap.
	Memory, PageMap io.ReaderAt
	// MaxSize bounds the memory that is read.
	MaxSize uint64

	size   uint64
	buffer []byte
}

// ReadChunks returns the content of a mapping: all of an accessible file, and otherwise the pages that have been used.
func (r *MemoryReader) ReadChunks(mapping *ListedMapping) (chunks []Chunk, err error) {
	const entrySize, isPresentOrSwapped = 8, 3 << 62
	isWhole := mapping.IsFile && mapping.Protection != 0
	if !isWhole && !mapping.HasPages {
		return nil, nil
	}
	entries := make([]byte, maxChunkSize/pageSize*entrySize)
	for start := mapping.Start; start < mapping.End; start += maxChunkSize {
		pageCount := min(maxChunkSize, mapping.End-start) / pageSize
		if _, err := r.PageMap.ReadAt(entries[:pageCount*entrySize], int64(start/pageSize*entrySize)); err != nil {
			return nil, fmt.Errorf("list the pages at %#x: %w", start, err)
		}
		for first, end := uint64(0), uint64(0); end <= pageCount; end++ {
			if end < pageCount && (isWhole || binary.LittleEndian.Uint64(entries[end*entrySize:])&isPresentOrSwapped != 0) {
				continue
			}
			if chunks, err = r.appendChunk(chunks, start+first*pageSize, (end-first)*pageSize, mapping.IsFile); err != nil {
				return nil, err
			}
			first = end + 1
		}
	}
	return chunks, nil
}

// appendChunk accepts a short read of a file, whose mapping may extend beyond its end.
func (r *MemoryReader) appendChunk(chunks []Chunk, address, size uint64, isFile bool) ([]Chunk, error) {
	if r.size += size; r.size > r.MaxSize {
		return nil, fmt.Errorf("the process uses more than %d bytes of memory", r.MaxSize)
	}
	r.buffer = slices.Grow(r.buffer[:0], int(size))[:size]
	readSize, err := r.Memory.ReadAt(r.buffer, int64(address))
	if err != nil && (!isFile || err == io.EOF) { // there is no data at all once the process has ended
		return nil, fmt.Errorf("read the memory at %#x: %w", address, err)
	}
	if content := bytes.TrimRight(r.buffer[:readSize], "\x00"); len(content) > 0 {
		chunks = append(chunks, NewChunk(address, content))
	}
	return chunks, nil
}
