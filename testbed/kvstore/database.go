package kvstore

import "time"

// entry is the state of one key. A deleted key keeps its entry, so that WATCH
// detects a write followed by a delete. Strings and lists have separate fields:
// the store has no WRONGTYPE error.
type entry struct {
	value    []byte // nil if the key holds no string
	list     [][]byte
	deadline time.Time // zero if the key does not expire
	version  uint64
}

func (e *entry) exists() bool { return e.value != nil || len(e.list) > 0 }

func (e *entry) clear() { *e = entry{version: e.version + 1} }

// setValue copies value and keeps the deadline.
func (e *entry) setValue(value []byte) {
	if e.value == nil {
		e.value = []byte{}
	}
	e.value = append(e.value[:0], value...)
	e.version++
}

// database is guarded by the stub server's effect lock.
type database struct {
	entries map[string]*entry
}

func newDatabase() *database { return &database{entries: map[string]*entry{}} }

// getEntry never returns nil. It clears an entry whose deadline has passed.
func (d *database) getEntry(key []byte) *entry {
	found := d.entries[string(key)]
	if found == nil {
		found = &entry{}
		d.entries[string(key)] = found
	}
	if !found.deadline.IsZero() && time.Now().After(found.deadline) {
		found.clear()
	}
	return found
}
