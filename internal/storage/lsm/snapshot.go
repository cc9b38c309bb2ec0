package lsm

import (
	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

// memoryTable holds changes that are in no table yet. An empty value marks a deleted key.
type memoryTable = btree.Map[string, string]

// Snapshot is the content of a Tree at one moment. It keeps files from being deleted until Release.
type Snapshot struct {
	tree *Tree
	// Both are ordered from the newest to the oldest.
	memoryTables []*memoryTable
	tables       []*table
}

// NewSnapshot does no I/O.
func (t *Tree) NewSnapshot() *Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.newSnapshotLocked(append([]*memoryTable{t.active.Copy()}, t.frozen...), t.tables)
}

func (t *Tree) newSnapshotLocked(memoryTables []*memoryTable, tables []*table) *Snapshot {
	for _, used := range tables {
		used.userCount++
	}
	return &Snapshot{tree: t, memoryTables: memoryTables, tables: tables}
}

// Release ends the use of the snapshot.
func (s *Snapshot) Release() {
	s.tree.mutex.Lock()
	defer s.tree.mutex.Unlock()
	for _, used := range s.tables {
		used.userCount--
	}
}

// Get returns the value of key, or "".
func (t *Tree) Get(key string) (string, error) {
	t.mutex.Lock()
	if value, isFound := t.active.Get(key); isFound || len(t.frozen)+len(t.tables) == 0 {
		t.mutex.Unlock()
		return value, nil
	}
	older := t.newSnapshotLocked(t.frozen, t.tables)
	t.mutex.Unlock()
	defer older.Release()
	return older.Get(key)
}

// Get returns the value of key, or "".
func (s *Snapshot) Get(key string) (string, error) {
	for _, changes := range s.memoryTables {
		if value, isFound := changes.Get(key); isFound {
			return value, nil
		}
	}
	hash := xxhash.Sum64String(key)
	for _, next := range s.tables {
		if next.isFiltered(key, &s.tree.options) && !next.mayHave(key, hash) {
			continue
		}
		if found, value, err := next.newCursor(key).readNext(); err != nil || found == key {
			return value, err
		}
	}
	return "", nil
}

// cursor returns entries in order, and then the empty key.
type cursor interface {
	readNext() (key, value string, err error)
}

type memoryCursor struct {
	btree.MapIter[string, string]
	hasEntry bool
}

func (c *memoryCursor) readNext() (key, value string, err error) {
	if c.hasEntry {
		key, value = c.Key(), c.Value()
		c.hasEntry = c.Next()
	}
	return key, value, nil
}

// scanWithDeletions is Scan that also visits deleted keys.
func (s *Snapshot) scanWithDeletions(start, end string, visit func(key, value string) bool) error {
	type source struct {
		cursor
		key, value string
	}
	sources := make([]source, 0, len(s.memoryTables)+len(s.tables))
	for _, changes := range s.memoryTables {
		next := &memoryCursor{MapIter: changes.Iter()}
		next.hasEntry = next.Seek(start)
		sources = append(sources, source{cursor: next})
	}
	for _, next := range s.tables {
		sources = append(sources, source{cursor: next.newCursor(start)})
	}
	for key := ""; ; {
		first := -1
		for index := 0; index < len(sources); index++ {
			next := &sources[index]
			if next.key == key {
				var err error
				if next.key, next.value, err = next.readNext(); err != nil {
					return err
				}
			}
			if next.key == "" || end != "" && next.key >= end {
				sources, index = append(sources[:index], sources[index+1:]...), index-1
			} else if first < 0 || next.key < sources[first].key {
				first = index
			}
		}
		if first < 0 {
			return nil
		}
		if key = sources[first].key; !visit(key, sources[first].value) {
			return nil
		}
	}
}

// Scan visits the entries from start up to end in order, until visit returns false. An empty end is no limit.
// A key or value keeps its block in memory.
func (s *Snapshot) Scan(start, end string, visit func(key, value string) bool) error {
	return s.scanWithDeletions(start, end, func(key, value string) bool { return value == "" || visit(key, value) })
}

// ScanGroup is Scan for the keys from start on that begin with group, a result of Options.GetGroup.
// start begins with it too. It reads only the tables that may have such a key.
func (s *Snapshot) ScanGroup(group, start string, visit func(key, value string) bool) error {
	selected, hash := Snapshot{tree: s.tree, memoryTables: s.memoryTables}, xxhash.Sum64String(group)
	for _, next := range s.tables {
		if !next.HasGroups || next.mayHave(start, hash) {
			selected.tables = append(selected.tables, next)
		}
	}
	return selected.Scan(start, GetPrefixEnd(group), visit)
}

// Scan is Snapshot.Scan on the present content.
func (t *Tree) Scan(start, end string, visit func(key, value string) bool) error {
	snapshot := t.NewSnapshot()
	defer snapshot.Release()
	return snapshot.Scan(start, end, visit)
}

// GetPrefixEnd returns the end of a scan of the keys that start with prefix.
func GetPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for index := len(end) - 1; index >= 0; index-- {
		if end[index]++; end[index] != 0 {
			return string(end[:index+1])
		}
	}
	return ""
}
