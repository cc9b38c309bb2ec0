package sites

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/processor"
)

// A table file is a TableHeader and a sequence of entries, to which the agent only appends. A full one is
// replaced by an empty one. The shim searches it from the start, where the files of every program are.
const (
	TableSize = 256 << 10
	// Unscanned is the SiteCount of a file that must not be patched.
	Unscanned = math.MaxUint32
	// maxSiteCount is far above the count of any real file, and keeps one from filling the table.
	maxSiteCount = 8192

	headerSize = int(unsafe.Sizeof(TableHeader{}))
	entrySize  = int(unsafe.Sizeof(TableEntry{}))
)

// TableHeader starts a table file.
type TableHeader struct {
	// Processor has leaves if scripts are to see another identity than that of the host.
	Processor processor.Table `c:"struct processor_table"`
	// Size is the offset at which the entries end.
	Size uint64
}

// FileVersion identifies the content of a file.
type FileVersion struct {
	Device, Inode uint64
	Size          int64
	ChangeTime    int64 // in nanoseconds
}

// TableEntry is followed by its sites.
type TableEntry struct {
	Version   FileVersion
	SiteCount uint64
}

// table is the agent's side of a table file. It is safe for concurrent use.
type table struct {
	path     string
	identity processor.Identity

	mutex  sync.Mutex
	memory []byte
	file   *os.File
	// versions has the samples of each entry. Only a version that may recur has any, or several entries.
	versions map[FileVersion][][]Sample
}

func (t *table) getHeader() *TableHeader { return (*TableHeader)(unsafe.Pointer(&t.memory[0])) }

func measureSites(siteCount uint64) int {
	if siteCount == Unscanned {
		return 0
	}
	return int(siteCount) * event.SiteSize
}

// open continues the file of an earlier agent, or creates one.
func (t *table) open() error {
	file, err := os.OpenFile(t.path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if errors.Is(err, os.ErrNotExist) {
		return t.replaceFile()
	}
	if err != nil {
		return err
	}
	if err := t.mapFile(file); err != nil {
		return t.replaceFile()
	}
	var samples []Sample
	for offset := headerSize; offset+entrySize <= int(min(t.getHeader().Size, TableSize)); {
		entry := (*TableEntry)(unsafe.Pointer(&t.memory[offset]))
		size := min(measureSites(uint64(uint32(entry.SiteCount))), TableSize)
		switch {
		case entry.Version.Size < 0:
			samples = make([]Sample, size/sampleSize)
			_, _ = binary.Decode(t.memory[offset+entrySize:], binary.LittleEndian, samples) // damaged ones match no file
		case samples == nil && MayRecur(entry.Version.ChangeTime): // release 0.3.0 wrote it
			atomic.StoreUint64(&entry.Version.Inode, 0)
		default:
			t.versions[entry.Version], samples = append(t.versions[entry.Version], samples), nil
		}
		offset += entrySize + size
	}
	return nil
}

// mapFile takes ownership of file.
func (t *table) mapFile(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size != TableSize {
		return errors.Join(fmt.Errorf("%s has %d bytes, expected %d", t.path, size, TableSize), err, file.Close())
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, TableSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return errors.Join(fmt.Errorf("map %s: %w", t.path, err), file.Close())
	}
	err = t.close()
	t.memory, t.file, t.versions = memory, file, map[FileVersion][][]Sample{}
	return err
}

// replaceFile starts an empty table. Processes that have mapped the previous one keep it until they miss a file.
func (t *table) replaceFile() error {
	header, _ := binary.Append(nil, binary.LittleEndian, &TableHeader{*processor.NewTable(t.identity), uint64(headerSize)}) // the type has a fixed size
	temporaryPath := t.path + ".new"
	file, err := os.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(header)
	if err = errors.Join(err, file.Truncate(TableSize), file.Chmod(0o644)); err == nil { // every user may record
		err = os.Rename(temporaryPath, t.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(temporaryPath))
	}
	return t.mapFile(file)
}

func (t *table) hasEntry(version FileVersion, content io.ReaderAt) bool {
	t.mutex.Lock()
	entries := t.versions[version]
	t.mutex.Unlock()
	return slices.ContainsFunc(entries, func(samples []Sample) bool { return matchSamples(content, samples) })
}

func (t *table) addEntry(version FileVersion, sites []event.Site, isScanned bool, samples ...Sample) error {
	entry := TableEntry{version, uint64(len(sites))}
	if !isScanned || len(sites) > maxSiteCount {
		entry.SiteCount, sites = Unscanned, nil
	}
	encoded := make([]byte, entrySize+measureSites(entry.SiteCount))
	_, _ = binary.Encode(encoded, binary.LittleEndian, &entry) // both fit
	_, _ = binary.Encode(encoded[entrySize:], binary.LittleEndian, sites)
	if len(samples) > 0 {
		prefix, _ := binary.Append(nil, binary.LittleEndian, TableEntry{version.getSampleVersion(), uint64(len(samples) * sampleSize / event.SiteSize)})
		prefix, _ = binary.Append(prefix, binary.LittleEndian, samples)
		if encoded = append(prefix, encoded...); len(encoded) > TableSize-headerSize {
			return t.addEntry(version, nil, false, samples[0])
		}
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.memory == nil {
		return os.ErrClosed
	}
	if t.getHeader().Size > uint64(TableSize-len(encoded)) {
		if err := t.replaceFile(); err != nil {
			return err
		}
	}
	// On a full tmpfs a write fails, where a store would raise SIGBUS.
	size := &t.getHeader().Size
	if _, err := t.file.WriteAt(encoded, int64(*size)); err != nil {
		return err
	}
	atomic.AddUint64(size, uint64(len(encoded)))
	t.versions[version] = append(t.versions[version], samples)
	return nil
}

func (t *table) close() error {
	if t.memory == nil {
		return nil
	}
	memory := t.memory
	t.memory = nil
	return errors.Join(unix.Munmap(memory), t.file.Close())
}
