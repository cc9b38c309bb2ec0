package descriptor_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// testTable numbers the accesses that a test applies.
type testTable struct {
	*descriptor.Table
	accessCount uint64
}

func newTestTable() *testTable {
	script := &event.Script{PID: 77, WorkingDirectory: "/srv", Descriptors: []event.Inherited{
		{Descriptor: 1, Mode: unix.S_IFIFO, Path: "pipe:[9]"}, {Descriptor: 2, Mode: unix.S_IFCHR, Path: "/dev/pts/0"},
	}}
	return &testTable{Table: descriptor.NewTable(0, script)}
}

func newEvent(call event.Call, buffers event.Buffers, arguments ...int) *event.Event {
	created := &event.Event{Call: call, Buffers: buffers}
	for index, argument := range arguments {
		created.Arguments[index] = uint64(argument)
	}
	return created
}

func (t *testTable) applyAccess(entry *event.Event, result int, exitBuffers event.Buffers) {
	t.accessCount++
	entry.Access = t.accessCount
	t.ApplyEntry(entry)
	t.ApplyExit(entry, &event.Event{Result: int64(result), Buffers: exitBuffers})
}

func (t *testTable) openPath(number, directory int, path string, flags int) {
	t.applyAccess(newEvent(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, path), directory, 1, flags), number, nil)
}

func (t *testTable) requireOpen(test *testing.T, expected ...int) {
	test.Helper()
	var actual []int
	for number := range t.All() {
		actual = append(actual, number)
	}
	if !slices.Equal(actual, expected) {
		test.Errorf("open descriptors are %v, expected %v", actual, expected)
	}
}

func TestStandardStreamsSurviveDuplicationAndReopening(t *testing.T) {
	table := newTestTable()
	table.applyAccess(newEvent(unix.SYS_FCNTL, nil, 1, unix.F_DUPFD, 10), 10, nil)
	table.openPath(3, unix.AT_FDCWD, "/dev/stderr", unix.O_WRONLY)
	table.openPath(4, unix.AT_FDCWD, "/proc/77/fd/10", unix.O_WRONLY)
	table.openPath(5, unix.AT_FDCWD, "log", unix.O_WRONLY)
	table.applyAccess(newEvent(unix.SYS_DUP2, nil, 5, 1), 1, nil)
	table.openPath(6, unix.AT_FDCWD, "/dev/stdout", unix.O_WRONLY)
	for number, expected := range map[int]descriptor.Stream{1: descriptor.NoStream, 3: descriptor.Stderr, 4: descriptor.Stdout, 6: descriptor.NoStream, 10: descriptor.Stdout} {
		if actual := table.Get(number).Stream; actual != expected {
			t.Errorf("descriptor %d has stream %d, expected %d", number, actual, expected)
		}
	}
}

func TestReopenedFileHasItsOwnFlags(t *testing.T) {
	table := newTestTable()
	table.openPath(3, unix.AT_FDCWD, "state", unix.O_PATH)
	table.openPath(4, unix.AT_FDCWD, "/proc/self/fd/3", unix.O_WRONLY|unix.O_TRUNC)
	if reopened := table.Get(4); reopened.Path != "/srv/state" || reopened.OpenFlags != unix.O_WRONLY|unix.O_TRUNC || reopened.ID == table.Get(3).ID {
		t.Errorf("%+v was reopened as %+v", table.Get(3), reopened)
	}
}

func TestWriteToStandardInputReachesTheSameTerminalOrSocket(t *testing.T) {
	for mode, expected := range map[uint32]descriptor.Stream{unix.S_IFCHR: descriptor.Stderr, unix.S_IFSOCK: descriptor.Stderr, unix.S_IFREG: descriptor.NoStream} {
		stdin := descriptor.NewTable(0, &event.Script{Descriptors: []event.Inherited{
			{Descriptor: 0, Mode: mode, Inode: 5}, {Descriptor: 1, Mode: mode, Inode: 6}, {Descriptor: 2, Mode: mode, Inode: 5},
		}}).Get(0)
		if stdin.Stream != descriptor.Stdin || stdin.GetOutput() != expected {
			t.Errorf("descriptor 0 with the mode %#o is stream %d and writes to %d, expected %d", mode, stdin.Stream, stdin.GetOutput(), expected)
		}
	}
}

func TestCloseOnExec(t *testing.T) {
	table := newTestTable()
	for number := 3; number <= 8; number++ {
		table.openPath(number, unix.AT_FDCWD, "file", number%2*unix.O_CLOEXEC)
	}
	table.ApplyInput(newEvent(unix.SYS_FCNTL, nil, 3, unix.F_SETFD, 0))
	table.ApplyInput(newEvent(unix.SYS_IOCTL, nil, 4, event.IoctlSetCloseOnExec))
	table.applyAccess(newEvent(unix.SYS_DUP, nil, 5), 9, nil)
	table.applyAccess(newEvent(unix.SYS_CLOSE_RANGE, nil, 8, 8, unix.CLOSE_RANGE_CLOEXEC), 0, nil)
	table.applyAccess(newEvent(unix.SYS_CLOSE_RANGE, nil, 3, -1, 1), -int(unix.EINVAL), nil)
	table.applyAccess(newEvent(unix.SYS_EXECVE, nil), -int(unix.ENOENT), nil)
	table.requireOpen(t, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	table.applyAccess(newEvent(unix.SYS_EXECVE, nil), 0, nil)
	table.requireOpen(t, 1, 2, 3, 6, 9)
	table.applyAccess(newEvent(unix.SYS_CLOSE_RANGE, nil, 3, -1), 0, nil)
	table.requireOpen(t, 1, 2)
}

func TestReleaseFollowsTheLastDescriptorOfEachProcess(t *testing.T) {
	parent := newTestTable()
	parent.openPath(3, unix.AT_FDCWD, "file", 0)
	parent.applyAccess(newEvent(unix.SYS_DUP, nil, 3), 4, nil)
	child, releaseCount := parent.Fork(1, 78), 0
	parent.OnRelease = func(*descriptor.Description) { releaseCount++ }
	for number, expected := range []int{0, 1} {
		if parent.applyAccess(newEvent(unix.SYS_CLOSE, nil, 3+number), 0, nil); releaseCount != expected {
			t.Errorf("%d releases after closing descriptor %d, expected %d", releaseCount, 3+number, expected)
		}
	}
	if inherited := child.Get(4); inherited == nil || inherited.ID != (descriptor.ID{Access: 1}) {
		t.Errorf("the child has %+v", inherited)
	}
}

func TestRelativePaths(t *testing.T) {
	table := newTestTable()
	table.applyAccess(newEvent(unix.SYS_CHDIR, eventtest.NewBuffers(event.RolePath, "../etc")), 0, nil)
	table.openPath(3, unix.AT_FDCWD, "network", unix.O_DIRECTORY)
	table.openPath(4, 3, "interfaces", 0)
	table.applyAccess(newEvent(unix.SYS_FCHDIR, nil, 3), 0, nil)
	table.applyAccess(newEvent(unix.SYS_SOCKET, nil, unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC), 5, nil)
	table.applyAccess(newEvent(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, "\x01\x00control\x00"), 5), 0, nil)
	if file, socket := table.Get(4), table.Get(5); file.Path != "/etc/network/interfaces" || socket.Remote.String() != "/etc/network/control" || socket.SocketType != unix.SOCK_STREAM {
		t.Errorf("descriptions are %+v and %+v", file, socket)
	}
}

func TestEpollRegistration(t *testing.T) {
	const userData = 0xfeed
	table := newTestTable()
	table.applyAccess(newEvent(unix.SYS_EPOLL_CREATE1, nil), 3, nil)
	registration := eventtest.NewBuffers(event.RoleStruct, binary.LittleEndian.AppendUint64(make([]byte, 4), userData))
	table.applyAccess(newEvent(unix.SYS_EPOLL_CTL, registration, 3, unix.EPOLL_CTL_ADD, 2), 0, nil)
	if table.GetRegistered(3, userData) != table.Get(2) {
		t.Error("the registration of descriptor 2 is missing")
	}
	table.applyAccess(newEvent(unix.SYS_EPOLL_CTL, nil, 3, unix.EPOLL_CTL_DEL, 2), 0, nil)
	if table.GetRegistered(3, userData) != nil {
		t.Error("the registration of descriptor 2 survived its deletion")
	}
	table.applyAccess(newEvent(unix.SYS_EPOLL_CTL, registration, 3, unix.EPOLL_CTL_ADD, 2), 0, nil)
	table.applyAccess(newEvent(unix.SYS_DUP2, nil, 1, 2), 2, nil)
	if actual := table.GetRegistered(3, userData); actual != nil {
		t.Errorf("the registration names %+v, which only reuses its descriptor", actual)
	}
}

func TestParseAddress(t *testing.T) {
	for text, expected := range map[string]string{"10.0.0.1:80": "10.0.0.1:80", "[::ffff:10.0.0.1]:80": "10.0.0.1:80", "[::1]:80": "[::1]:80", "@name": "@name", "/a": "/a", "": ""} {
		if actual := descriptor.ParseAddress(eventtest.EncodeAddress(text)).String(); actual != expected {
			t.Errorf("%q is parsed as %q, expected %q", text, actual, expected)
		}
	}
}

func FuzzApplyAccess(f *testing.F) {
	f.Add(uint16(unix.SYS_PIPE2), 1, 2, 3, 0, []byte(eventtest.NewBuffers(event.RoleStruct, "\x03\x00\x00\x00\x04\x00\x00\x00")))
	f.Add(uint16(unix.SYS_ACCEPT4), 1, 0, 0, 9, []byte(eventtest.NewBuffers(event.RoleLocalAddress, "\x02\x00\x00")))
	f.Fuzz(func(t *testing.T, call uint16, first, second, third, result int, buffers []byte) {
		table := newTestTable()
		table.applyAccess(newEvent(event.Call(call), buffers, first, second, third), result, buffers)
		table.CloseAll()
		table.requireOpen(t)
	})
}

func TestInheritedDuplicateIsTheSameStream(t *testing.T) {
	table := descriptor.NewTable(0, &event.Script{Descriptors: []event.Inherited{
		{Descriptor: 1, Inode: 5}, {Descriptor: 10, Inode: 6}, {Descriptor: 2, Inode: 6}, {Descriptor: 3, Inode: 5}, {Descriptor: 4, Inode: 7},
	}})
	for number, expected := range map[int]descriptor.Stream{3: descriptor.Stdout, 4: descriptor.NoStream, 10: descriptor.Stderr} {
		if actual := table.Get(number).Stream; actual != expected {
			t.Errorf("descriptor %d is stream %d, expected %d", number, actual, expected)
		}
	}
}
