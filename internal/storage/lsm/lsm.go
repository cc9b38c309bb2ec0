// Package lsm is an ordered map on a disk.Disk, for indexes that can be rebuilt.
//
// It is a log-structured merge tree without a log. Changes collect in memory until the owner commits them, together
// with a state of its own that says what the index covers. A commit writes one sorted table (table.go) and then a
// manifest, which lists all tables. Compact merges tables of similar size. Memory holds a key and a Bloom filter
// for each block, about 1% of the tables' size. Every read is checked, and after ErrDamaged the owner starts anew.
//
// The package starts no goroutine and holds no mutex during I/O, so it runs inside the stores' simulation.
// journal/store-index.md compares it with Pebble.
package lsm

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/storage/disk"
)

const (
	manifestPrefix = "manifest-"
	tablePrefix    = "table-"
	formatVersion  = 1
	// mergeWidth is the least number of tables that are merged. Each byte is rewritten about once for each such factor of growth.
	mergeWidth = 4
	// entryOverhead is about the memory of a change besides its key and value.
	entryOverhead = 64
)

// ErrDamaged says that a file is missing or does not match its checksum.
var ErrDamaged = errors.New("index is damaged")

// Options configure a Tree.
type Options struct {
	Disk      disk.Disk
	Directory string
	// FilteredPrefixes are the first bytes of the keys that Get is often called with in vain.
	FilteredPrefixes string
	// AddedPrefixes are further FilteredPrefixes, which the filters of existing tables may lack.
	AddedPrefixes string
	// GetGroup, if not nil, returns a prefix of key that ScanGroup may be called with, or "". It must never change.
	GetGroup func(key string) string
}

type manifest struct {
	Version int         `json:"version"`
	Tables  []tableInfo `json:"tables"`
	State   []byte      `json:"state"`
}

// Tree maps nonempty keys to nonempty values. It is safe for concurrent use, with one caller each of Commit and Compact.
type Tree struct {
	options Options
	// writing is a semaphore for changes of the manifest. It protects state.
	writing chan struct{}
	state   []byte

	mutex      sync.Mutex
	active     *memoryTable
	activeSize int
	// frozen and tables are ordered from the newest to the oldest, and are replaced instead of modified.
	frozen       []*memoryTable
	tables       []*table
	obsolete     []*table // in no manifest, and possibly in a snapshot
	lastNumber   uint64
	manifestPath string
}

// New returns an empty tree. Its directory must be empty by the first Commit.
func New(options Options) *Tree {
	return &Tree{options: options, writing: make(chan struct{}, 1), active: new(memoryTable)}
}

// Open returns the tree and the state of its latest Commit, or an empty tree and nil if the directory has no file.
func Open(options Options) (_ *Tree, state []byte, err error) {
	t := New(options)
	names, err := options.Disk.ListDirectory(options.Directory)
	if len(names) == 0 {
		if disk.IsFull(err) { // it cannot create the directory
			err = nil
		}
		return t, nil, err
	}
	err = fmt.Errorf("%w: %s has no manifest", ErrDamaged, options.Directory)
	// A power loss may have torn the newest manifest, and then the previous one still exists.
	for _, name := range slices.Backward(names) {
		_, digits, _ := strings.Cut(name, "-")
		number, _ := strconv.ParseUint(digits, 10, 64)
		if t.lastNumber = max(t.lastNumber, number); errors.Is(err, ErrDamaged) && strings.HasPrefix(name, manifestPrefix) {
			err = t.loadManifest(options.Directory + "/" + name)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	// The last process may have been killed before its syncs.
	if err := cmp.Or(options.Disk.Sync(t.manifestPath), options.Disk.Sync(options.Directory)); err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		path := options.Directory + "/" + name
		if path != t.manifestPath && !slices.ContainsFunc(t.tables, func(used *table) bool { return used.path == path }) {
			err = cmp.Or(err, options.Disk.Remove(path))
		}
	}
	return t, t.state, err
}

func (t *Tree) loadManifest(path string) error {
	size, err := t.options.Disk.GetSize(path)
	if err != nil {
		return err
	}
	content, err := readBlock(t.options.Disk, path, 0, size)
	if err != nil {
		return err
	}
	var loaded manifest
	if json.Unmarshal([]byte(content), &loaded) != nil || loaded.Version != formatVersion {
		return fmt.Errorf("%w: %s has version %d, expected %d", ErrDamaged, path, loaded.Version, formatVersion)
	}
	t.tables, t.state, t.manifestPath = nil, loaded.State, path
	for _, info := range loaded.Tables {
		next := &table{tableInfo: info, disk: t.options.Disk, path: t.getPath(tablePrefix, info.Number)}
		if t.tables, err = append(t.tables, next), next.loadBlocks(); err != nil {
			return err
		}
	}
	// After a failed sync the page cache can hold bytes that the disk lacks.
	return t.options.Disk.WriteAt(path, appendBlock(nil, []byte(content)), 0)
}

func (t *Tree) getPath(prefix string, number uint64) string {
	return fmt.Sprintf("%s/%s%020d", t.options.Directory, prefix, number)
}

func (t *Tree) takeNumber() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastNumber++
	return t.lastNumber
}

// Set changes the value of key, in memory. The empty value deletes it.
func (t *Tree) Set(key, value string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if value == "" && len(t.frozen)+len(t.tables) == 0 {
		t.active.Delete(key)
		return
	}
	t.active.Set(key, value)
	t.activeSize += len(key) + len(value) + entryOverhead
}

// GetChangeSize returns about the memory of the changes since the last Freeze.
func (t *Tree) GetChangeSize() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.activeSize
}

// Freeze ends the changes that the next Commit saves. It does no I/O.
func (t *Tree) Freeze() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active.Len() > 0 {
		t.frozen, t.active = append([]*memoryTable{t.active}, t.frozen...), new(memoryTable)
	}
	t.activeSize = 0
}

// Commit makes the changes before the last Freeze durable, together with state. After an error it can be repeated.
func (t *Tree) Commit(state []byte) error {
	t.mutex.Lock()
	frozen := t.newSnapshotLocked(t.frozen, nil)
	t.mutex.Unlock()
	var added []*table
	if len(frozen.memoryTables) > 0 {
		written, err := t.writeTable(frozen, false, nil)
		if err != nil {
			return err
		}
		added = append(added, written)
	}
	t.writing <- struct{}{}
	defer func() { <-t.writing }()
	t.mutex.Lock()
	t.tables, t.frozen = slices.Concat(added, t.tables), slices.Clone(t.frozen[:len(t.frozen)-len(frozen.memoryTables)])
	t.mutex.Unlock()
	t.state = state
	return t.writeManifest()
}

// writeTable calls pace, unless it is nil, after about each writeSize bytes.
func (t *Tree) writeTable(source *Snapshot, dropsDeletions bool, pace func(size int) error) (*table, error) {
	number := t.takeNumber()
	writer := tableWriter{table: &table{tableInfo: tableInfo{Number: number}, disk: t.options.Disk, path: t.getPath(tablePrefix, number)}, options: &t.options}
	writer.HasGroups, writer.AddedPrefixes = t.options.GetGroup != nil, t.options.AddedPrefixes
	_, err := t.options.Disk.ListDirectory(t.options.Directory) // creates it
	var pacedSize int64
	scanErr := source.scanWithDeletions("", "", func(key, value string) bool {
		if err == nil && (value != "" || !dropsDeletions) {
			err = writer.addEntry(key, value)
		}
		if err == nil && pace != nil && writer.Size > pacedSize {
			pacedSize, err = writer.Size, pace(int(writer.Size-pacedSize))
		}
		return err == nil
	})
	if err = cmp.Or(err, scanErr); err == nil {
		err = writer.finishTable()
	}
	if err != nil {
		_ = t.options.Disk.Remove(writer.path) // the next Open does it otherwise
		return nil, err
	}
	return writer.table, nil
}

// writeManifest saves the present tables and state, and then deletes what is obsolete. The caller holds writing.
func (t *Tree) writeManifest() error {
	path, source := t.getPath(manifestPrefix, t.takeNumber()), t.options.Disk
	next := manifest{Version: formatVersion, State: t.state}
	t.mutex.Lock()
	for _, used := range t.tables {
		next.Tables = append(next.Tables, used.tableInfo)
	}
	t.mutex.Unlock()
	content, _ := json.Marshal(next) // cannot fail for this type
	_, err := source.ListDirectory(t.options.Directory)
	for _, step := range []func() error{
		func() error { return source.Sync(t.options.Directory) }, // for the new table's entry
		func() error { return source.WriteAt(path, appendBlock(nil, content), 0) },
		func() error { return source.Sync(path) },
		func() error { return source.Sync(t.options.Directory) },
	} {
		if err == nil {
			err = step()
		}
	}
	if err != nil {
		_ = source.Remove(path) // if it survives, it is torn or as good as the previous one
		return err
	}
	t.mutex.Lock()
	paths := []string{t.manifestPath}
	t.manifestPath, t.obsolete = path, slices.DeleteFunc(t.obsolete, func(old *table) bool {
		if old.userCount == 0 {
			paths = append(paths, old.path)
		}
		return old.userCount == 0
	})
	t.mutex.Unlock()
	if paths[0] == "" {
		return source.Sync(".")
	}
	for _, path := range paths {
		_ = source.Remove(path) // the next Open does it otherwise
	}
	return nil
}

// selectMerge returns consecutive tables, none of which is much larger than the newer ones together, or nil.
func selectMerge(tables []*table, maxSize uint64) []*table {
	for first := range tables {
		next, size := first+1, tables[first].Size
		for ; next < len(tables) && tables[next].Size <= size*3/2 && uint64(size+tables[next].Size) <= maxSize; next++ {
			size += tables[next].Size
		}
		if next-first >= mergeWidth {
			return tables[first:next]
		}
	}
	// Sizes that grow steeply with age never form such a sequence. Their number is then logarithmic.
	return nil
}

// Compact makes one merge if any is due, and reports whether it did. It stops if pace, which may be nil, returns an error.
func (t *Tree) Compact(pace func(size int) error) (isMerged bool, err error) {
	freeBytes, err := t.options.Disk.GetFreeBytes()
	t.mutex.Lock()
	inputs := t.newSnapshotLocked(nil, selectMerge(t.tables, freeBytes/2))
	hasOldest := len(inputs.tables) > 0 && inputs.tables[len(inputs.tables)-1] == t.tables[len(t.tables)-1]
	t.mutex.Unlock()
	var merged *table
	if len(inputs.tables) > 0 {
		merged, err = t.writeTable(inputs, hasOldest, pace)
	}
	if inputs.Release(); merged == nil {
		return false, err
	}
	t.writing <- struct{}{}
	defer func() { <-t.writing }()
	t.mutex.Lock()
	first := slices.Index(t.tables, inputs.tables[0])
	t.tables, t.obsolete = slices.Concat(t.tables[:first], []*table{merged}, t.tables[first+len(inputs.tables):]), append(t.obsolete, inputs.tables...)
	t.mutex.Unlock()
	return true, t.writeManifest()
}
