package descriptor

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// threadTables holds the descriptors of threads that do not share them, as after unshare(CLONE_FILES).
// All tables of a process share their handles, so OnRelease follows the last descriptor in any of them.
type threadTables struct {
	tableIDs    map[uint32]int // of the live threads; nil before the second thread
	inactive    map[int][]slot // all tables but Table.slots, by ID
	activeID    int
	lastID      int
	lastCreated uint32 // the highest thread number
}

// SelectThread makes the table answer for the descriptors of a thread. The Apply methods select that of their event.
func (t *Table) SelectThread(thread uint32) {
	if len(t.threads.inactive) > 0 {
		if id, isLive := t.threads.tableIDs[thread]; isLive {
			t.activateTable(id)
		}
	}
}

// getPathHandle returns the handle that a path such as /dev/fd/3 names for thread, or nil. Only /proc/thread-self is not the main thread's.
func (t *Table) getPathHandle(path string, thread uint32) *handle {
	if !strings.HasPrefix(path, "/proc/thread-self/") {
		t.SelectThread(0)
		defer t.SelectThread(thread)
	}
	return t.getHandle(t.parseDescriptorPath(path))
}

func (t *Table) activateTable(id int) {
	if threads := &t.threads; id != threads.activeID {
		threads.inactive[threads.activeID] = t.slots
		t.slots, threads.activeID = threads.inactive[id], id
		delete(threads.inactive, id)
	}
}

// addThread applies a clone with CLONE_THREAD by the selected thread.
func (t *Table) addThread(flags uint64) {
	created := t.threads.lastCreated + 1
	if t.registerThread(created); flags&unix.CLONE_FILES == 0 {
		t.unshareDescriptors(created)
	}
}

// registerThread gives an unknown thread the active table. A gap or a checkpoint can hide its clone.
func (t *Table) registerThread(thread uint32) {
	threads := &t.threads
	if threads.tableIDs == nil {
		threads.tableIDs, threads.inactive = map[uint32]int{0: threads.activeID}, map[int][]slot{}
	}
	if _, isLive := threads.tableIDs[thread]; !isLive {
		threads.tableIDs[thread], threads.lastCreated = threads.activeID, max(threads.lastCreated, thread)
	}
}

// isTableShared reports whether another thread than the given one uses the active table.
func (t *Table) isTableShared(thread uint32) bool {
	for other, id := range t.threads.tableIDs {
		if other != thread && id == t.threads.activeID {
			return true
		}
	}
	return false
}

// unshareDescriptors gives thread, which uses the active table, a copy of it.
func (t *Table) unshareDescriptors(thread uint32) {
	if t.registerThread(thread); !t.isTableShared(thread) {
		return
	}
	for _, current := range t.slots {
		if current.handle != nil {
			current.handle.descriptorCount++
		}
	}
	threads := &t.threads
	threads.lastID++
	threads.tableIDs[thread], threads.inactive[threads.lastID] = threads.lastID, slices.Clone(t.slots)
	t.SelectThread(thread)
}

// applyThreadInput applies an input that starts or ends the selected thread, or unshares its descriptors.
func (t *Table) applyThreadInput(input *event.Event) {
	switch {
	case input.Call == event.CallThreadStart:
		t.registerThread(input.Thread)
	case input.Call == unix.SYS_UNSHARE && input.Result == 0 && input.Arguments[0]&unix.CLONE_FILES != 0:
		t.unshareDescriptors(input.Thread)
	case input.Call == unix.SYS_EXIT:
		if len(t.threads.inactive) > 0 && !t.isTableShared(input.Thread) {
			t.closeActiveTable()
		}
		delete(t.threads.tableIDs, input.Thread)
	}
}

func (t *Table) closeActiveTable() {
	for number := range t.slots {
		t.closeDescriptor(number)
	}
	if threads := &t.threads; len(threads.inactive) > 0 {
		closedID := threads.activeID
		t.activateTable(slices.Min(slices.Collect(maps.Keys(threads.inactive))))
		delete(threads.inactive, closedID)
	}
}

// removeOtherThreads closes every table but the active one, as an exec does.
func (t *Table) removeOtherThreads() {
	keptID := t.threads.activeID
	for _, id := range slices.Sorted(maps.Keys(t.threads.inactive)) {
		t.activateTable(id)
		t.closeActiveTable()
	}
	t.activateTable(keptID)
	t.threads = threadTables{}
}
