package descriptor_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func newThreadEvent(thread uint32, call event.Call, arguments ...int) *event.Event {
	created := newEvent(call, nil, arguments...)
	created.Thread = thread
	return created
}

func TestThreadsWithOwnDescriptors(t *testing.T) {
	table := newTestTable()
	var released []string
	table.OnRelease = func(description *descriptor.Description) { released = append(released, description.Path) }
	requireReleased := func(expected ...string) {
		t.Helper()
		if !slices.Equal(released, expected) {
			t.Errorf("released %v, expected %v", released, expected)
		}
	}
	table.openPath(3, unix.AT_FDCWD, "/a", 0)
	table.openPath(4, unix.AT_FDCWD, "/b", 0)
	table.ApplyInput(newThreadEvent(0, unix.SYS_UNSHARE, unix.CLONE_FILES)) // no other thread keeps a copy
	table.applyAccess(newThreadEvent(0, unix.SYS_CLONE, unix.CLONE_THREAD), 78, nil)
	table.applyAccess(newThreadEvent(1, unix.SYS_CLONE, unix.CLONE_THREAD|unix.CLONE_FILES), 79, nil)
	table.applyAccess(newThreadEvent(0, unix.SYS_CLOSE, 3), 0, nil)
	table.applyAccess(newThreadEvent(1, unix.SYS_CLOSE, 4), 0, nil)
	for _, current := range []*testTable{{Table: table.Clone()}, table} {
		current.SelectThread(2)
		current.requireOpen(t, 1, 2, 3)
		current.SelectThread(0)
		current.requireOpen(t, 1, 2, 4)
	}
	table.ApplyInput(newThreadEvent(1, unix.SYS_EXIT))
	requireReleased()
	table.ApplyInput(newThreadEvent(2, unix.SYS_EXIT))
	requireReleased("/a")

	table.applyAccess(newThreadEvent(0, unix.SYS_CLONE, unix.CLONE_THREAD|unix.CLONE_FILES), 80, nil)
	table.applyAccess(newThreadEvent(3, unix.SYS_CLOSE_RANGE, 4, 4, unix.CLOSE_RANGE_UNSHARE), 0, nil)
	requireReleased("/a")
	table.applyAccess(newThreadEvent(3, unix.SYS_EXECVE), 0, nil)
	requireReleased("/a", "/b")
	table.SelectThread(0)
	table.requireOpen(t, 1, 2)
}

func TestDescriptorPathNamesTheTableOfTheMainThread(t *testing.T) {
	for path, expected := range map[string]string{"/dev/fd/3": "/a", "/proc/thread-self/fd/3": "/proc/thread-self/fd/3"} {
		table := newTestTable()
		table.applyAccess(newThreadEvent(0, unix.SYS_CLONE, unix.CLONE_THREAD), 78, nil)
		table.openPath(3, unix.AT_FDCWD, "/a", 0)
		open := newEvent(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, path), unix.AT_FDCWD, 1, 0)
		open.Thread = 1
		if table.applyAccess(open, 4, nil); table.Get(4).Path != expected {
			t.Errorf("%s opened %s, expected %s", path, table.Get(4).Path, expected)
		}
	}
}
