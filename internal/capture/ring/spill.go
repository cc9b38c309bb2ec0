package ring

// A script can fill its ring much faster than the agent encodes and saves events. The agent then moves closed chunks, unparsed, to files
// on disk, and reads them from there. Nothing is synced: like the ring, a spill file outlasts the agent and not the host.
//
// The headers of those chunks stay on tmpfs, so that no method of a Reader waits for a disk. See journal/spill.md.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxSpillChunkCount bounds the chunks of one spill file.
const MaxSpillChunkCount = 128

// SpillDirectories are those of one ring. Each spill file has the same name in both. Only the agent may have access to them.
type SpillDirectories struct{ Headers, Data string }

type spillHeaders struct {
	// chunks has ChunkFree for each chunk that is not, or no longer, in the file.
	chunks [MaxSpillChunkCount]paddedHeader
	// checksums keep a faulty disk from changing an event, which would then be saved with a valid hash.
	checksums [MaxSpillChunkCount]uint32
}

var errSpillChecksum = errors.New("a chunk has the wrong checksum")

// computeChunkChecksum omits the header, which a Release changes during the write.
func computeChunkChecksum(data []byte) uint32 {
	return crc32.Checksum(data[ChunkSize-ChunkCapacity:], crc32.MakeTable(crc32.Castagnoli))
}

type spillFile struct {
	headerPath, dataPath string
	headers              *spillHeaders // maps headerPath
	// chunkCount is the size of the data file, and usedCount the number of its chunks that are not free.
	chunkCount, usedCount int
	// directFlag is O_DIRECT if the data has bypassed the page cache, or else 0.
	directFlag int
}

// The runtime aligns objects of this size to pages, as O_DIRECT requires.
var loadedDataPool = sync.Pool{New: func() any { return new([ChunkSize]byte) }}

func (d SpillDirectories) newFile(name string) *spillFile {
	return &spillFile{headerPath: filepath.Join(d.Headers, name), dataPath: filepath.Join(d.Data, name)}
}

func createPrivateFile(path string) (*os.File, error) {
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
}

// mapHeaders creates the file if need be. Its pages are allocated, so that no access faults.
func (f *spillFile) mapHeaders() error {
	const size = int(unsafe.Sizeof(spillHeaders{}))
	file, err := createPrivateFile(f.headerPath)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return fmt.Errorf("allocate %s: %w", f.headerPath, err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return fmt.Errorf("map %s: %w", f.headerPath, err)
	}
	f.headers = (*spillHeaders)(unsafe.Pointer(&memory[0]))
	return nil
}

func (f *spillFile) unmapHeaders() {
	if f.headers != nil {
		_ = unix.Munmap(getBytes(f.headers)) // it is a whole mapping
	}
}

// Spill is the move of some chunks to a new file.
type Spill struct {
	file     *spillFile
	chunks   []*knownChunk
	contents [][]byte
}

// BeginSpill returns nil if the ring has fewer than minCount closed chunks. Otherwise the caller must call WriteFile and then FinishSpill.
func (r *Reader) BeginSpill(minCount int) *Spill {
	var chunks []*knownChunk
	r.mapping.catchFault(func() {
		for _, chunk := range r.inRing {
			if chunk != nil && !chunk.isSpilling && atomic.LoadUint32(&chunk.header.State) == ChunkClosed {
				chunks = append(chunks, chunk)
			}
			if len(chunks) == MaxSpillChunkCount {
				break
			}
		}
	})
	if len(chunks) < max(minCount, 1) {
		return nil
	}
	slices.SortFunc(chunks, func(a, b *knownChunk) int { // so that a Load reads adjacent chunks
		return cmp.Or(cmp.Compare(a.key.process, b.key.process), cmp.Compare(a.key.sequence, b.key.sequence))
	})
	spill := &Spill{file: r.spillDirectories.newFile(rand.Text()), chunks: chunks}
	for _, chunk := range chunks {
		chunk.isSpilling, spill.contents = true, append(spill.contents, chunk.data[:])
	}
	spill.file.chunkCount = len(chunks)
	r.spillFiles[spill.file], r.spillChunkCount = false, r.spillChunkCount+len(chunks)
	return spill
}

// WriteFile may run in any goroutine. Only the kernel reads the ring, so that may be truncated or unmapped meanwhile.
// A direct write takes almost no CPU time or memory, and has the speed of the disk. Any other has that of the page cache.
func (s *Spill) WriteFile(isDirect bool) error {
	file, err := createPrivateFile(s.file.dataPath)
	if err != nil {
		return err
	}
	if isDirect {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err == nil { // some file systems lack it
			s.file.directFlag = unix.O_DIRECT
		}
	}
	size, err := unix.Writev(int(file.Fd()), s.contents)
	if err == nil && size != len(s.contents)*ChunkSize {
		err = io.ErrShortWrite
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", s.file.dataPath, err)
	}
	return s.file.mapHeaders()
}

// FinishSpill frees the chunks in the ring if WriteFile has succeeded.
func (r *Reader) FinishSpill(spill *Spill) {
	file := spill.file
	for index, chunk := range spill.chunks {
		chunk.isSpilling = false
		if chunk.isFreed || file.headers == nil {
			continue
		}
		r.mapping.catchFault(func() {
			// The State commits the copy. If the agent is killed before the ring's chunk is free, the next one ignores the copy.
			header, ringIndex := *chunk.header, chunk.index
			header.State = ChunkFree
			file.headers.chunks[index] = header
			file.headers.checksums[index] = computeChunkChecksum(spill.contents[index])
			atomic.StoreUint32(&file.headers.chunks[index].State, ChunkClosed)
			*chunk = knownChunk{header: &file.headers.chunks[index], file: file, index: index}
			file.usedCount++
			r.freeRingChunk(ringIndex)
		})
	}
	r.addSpillFile(file)
}

func (r *Reader) addSpillFile(file *spillFile) {
	r.spillFiles[file] = true
	r.retireIfUnused(file)
}

func (r *Reader) freeSpilledChunk(chunk *knownChunk) {
	chunk.unloadData()
	atomic.StoreUint32(&chunk.header.State, ChunkFree)
	chunk.file.usedCount--
	r.retireIfUnused(chunk.file)
}

func (r *Reader) retireIfUnused(file *spillFile) {
	if file.usedCount == 0 {
		delete(r.spillFiles, file)
		file.unmapHeaders()
		r.spillChunkCount -= file.chunkCount
		r.obsoletePaths = append(r.obsoletePaths, file.dataPath, file.headerPath)
	}
}

// TakeObsoletePaths returns the spill files that the caller is to remove. Some may not exist.
func (r *Reader) TakeObsoletePaths() (paths []string) {
	paths, r.obsoletePaths = r.obsoletePaths, nil
	return paths
}

// GetSpillSize returns the disk space of the spill files that are in use or being written.
func (r *Reader) GetSpillSize() int64 { return int64(r.spillChunkCount) * ChunkSize }

// Close leaves the spill files for the next Reader. It is the last call.
func (r *Reader) Close() {
	for file, isWritten := range r.spillFiles {
		if isWritten {
			file.unmapHeaders()
		}
	}
	clear(r.spillFiles)
}

// Discard takes the place of FinishSpill after Reader.Close.
func (s *Spill) Discard() { s.file.unmapHeaders() }

// recoverSpillFiles adds the chunks that an earlier Reader has moved. The ring has been scanned.
func (r *Reader) recoverSpillFiles() error {
	entries, err := os.ReadDir(r.spillDirectories.Headers)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		file := r.spillDirectories.newFile(entry.Name())
		if err := file.mapHeaders(); err != nil {
			return err
		}
		for index := range file.headers.chunks {
			header := &file.headers.chunks[index]
			chunk := &knownChunk{key: chunkKey{header.Process, header.Sequence}, header: header, file: file, index: index}
			if header.State != ChunkFree && r.addChunk(chunk) {
				file.usedCount, file.chunkCount = file.usedCount+1, index+1
			} else {
				header.State = ChunkFree
			}
		}
		r.spillChunkCount += file.chunkCount
		r.addSpillFile(file)
	}
	return err
}

func (c *knownChunk) unloadData() {
	if c.file != nil && c.data != nil {
		loadedDataPool.Put(c.data)
		c.data = nil
	}
}

// Load is the read of the next spilled chunks of a process.
type Load struct {
	chunks []*knownChunk
	// copies have the locations of chunks, and receive their data.
	copies []knownChunk
	// checksums are copied too, since the headers may be unmapped during ReadFiles.
	checksums []uint32
}

// NeedsLoad reports whether the last ReadEvent returned nil only because the next chunk is in a spill file.
func (p *Process) NeedsLoad() bool { return p.needsLoad }

// BeginLoad requires NeedsLoad. The caller must call ReadFiles and then FinishLoad, and begin no other Load meanwhile.
func (p *Process) BeginLoad(maxCount int) *Load {
	load, chunk := &Load{}, p.chunk
	for distance := uint32(1); chunk != nil && int(distance) <= maxCount; distance++ {
		if chunk.data == nil {
			load.chunks, load.copies = append(load.chunks, chunk), append(load.copies, *chunk)
			load.checksums = append(load.checksums, chunk.file.headers.checksums[chunk.index])
		}
		chunk = p.reader.unread[chunkKey{p.Number, p.sequence + distance}]
	}
	return load
}

// ReadFiles may run in any goroutine, and may be repeated after an error.
func (l *Load) ReadFiles() error {
	var buffers [][]byte
	for position := range l.copies {
		chunk := &l.copies[position]
		chunk.data = loadedDataPool.Get().(*[ChunkSize]byte)
		buffers = append(buffers, chunk.data[:])
		if rest := l.copies[position+1:]; len(rest) > 0 && rest[0].file == chunk.file && rest[0].index == chunk.index+1 {
			continue
		}
		if err := chunk.file.readChunks(chunk.index+1-len(buffers), buffers, l.checksums[position+1-len(buffers):]); err != nil {
			return err
		}
		buffers = nil
	}
	return nil
}

func (f *spillFile) readChunks(firstIndex int, buffers [][]byte, checksums []uint32) error {
	file, err := os.OpenFile(f.dataPath, os.O_RDONLY|f.directFlag, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := unix.Preadv(int(file.Fd()), buffers, int64(firstIndex)*ChunkSize)
	if err == nil && size != len(buffers)*ChunkSize {
		err = io.ErrUnexpectedEOF
	}
	for index, buffer := range buffers {
		if err == nil && computeChunkChecksum(buffer) != checksums[index] {
			err = errSpillChecksum
		}
	}
	return err
}

// FinishLoad takes the result of ReadFiles. After an error the rest of the process is a gap.
func (p *Process) FinishLoad(load *Load, err error) {
	if err != nil {
		p.markDamaged(fmt.Sprintf("a spill file is unreadable: %v", err))
		return
	}
	for index, chunk := range load.chunks {
		chunk.data = load.copies[index].data
	}
}
