package causal_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func checkPath(process *eventtest.Process, path string, errno unix.Errno) *eventtest.Process {
	return process.AddInput(unix.SYS_ACCESS, -int(errno), eventtest.NewBuffers(event.RolePath, path))
}

func changePath(process *eventtest.Process, call event.Call, path string) *eventtest.Process {
	return process.EnterAccess(call, eventtest.NewBuffers(event.RolePath, path)).ExitAccess(0, nil)
}

func TestStatFollowsTheCreationOfItsInode(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("create", openInode(first, "/run/flag", "/run/flag", unix.O_CREAT|unix.O_WRONLY, unix.Stat_t{Ino: 7}))
	for _, inode := range []uint64{8, 7} {
		status := encodeFields(unix.Stat_t{Ino: inode, Mode: unix.S_IFREG})
		second.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, fmt.Sprintf("/link%d/flag", inode)).Append(event.RoleStruct, status)).PollDescriptor(0, unix.POLLIN, 0)
	}
	s.nameAccess("stat", second)
	s.requireEdges(t, "create -> stat write_read likely")
}

func TestUnexplainedChangeFollowsOneInAnotherDirectory(t *testing.T) {
	s, first, second := newScriptPair()
	for _, directory := range []string{"/var/run", "/own", "/unchanged"} {
		checkPath(second, directory+"/lock", 0).PollDescriptor(0, unix.POLLIN, 0)
	}
	changePath(second, unix.SYS_RMDIR, "/own/lock")
	s.nameAccess("remove", changePath(first, unix.SYS_RMDIR, "/run/lock"))
	checkPath(checkPath(second, "/own/lock", unix.ENOENT), "/unchanged/lock", 0).PollDescriptor(0, unix.POLLIN, 0)
	s.nameAccess("check", checkPath(second, "/var/run/lock", unix.ENOENT).PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "remove -> check write_read guess")
}

func TestFirstOfManyChecksIsOrdered(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("create", changePath(first, unix.SYS_MKDIR, "/done/0"))
	for index := range 100 {
		checkPath(second, fmt.Sprint("/done/", index), 0)
	}
	s.nameAccess("check", second.PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "create -> check write_read likely")
}

func TestCloseEventUnderAnotherPath(t *testing.T) {
	for _, paths := range [][2]string{{"/var/run", "/run/flag"}, {"/run", "/run/temporary"}, {"/var/run", "/run/temporary"}} {
		s, first, second := newScriptPair()
		second.EnterAccess(unix.SYS_INOTIFY_INIT, nil).ExitAccess(3, nil).AddInput(unix.SYS_INOTIFY_ADD_WATCH, 1, eventtest.NewBuffers(event.RolePath, paths[0]), 3)
		s.nameAccess("close", renamePath(first.OpenFile(3, paths[1], unix.O_WRONLY), paths[1], "/run/flag").CloseDescriptor(3))
		s.nameAccess("event", second.ReadPayload(3, string(encodeFields(unix.InotifyEvent{Wd: 1, Mask: unix.IN_CLOSE_WRITE, Len: 4}))+"flag"))
		s.findEdge(t, "close", "event")
	}
}

// The two kinds count as one lock, as on a network file system.
func TestFlockAndRecordLockKeepTheirOwnHandOffs(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("flock", first.OpenFile(3, "/l", unix.O_RDWR).LockFile(3, unix.LOCK_EX))
	lockRecords := func(p *eventtest.Process, mode int64) *eventtest.Process {
		return p.EnterAccess(unix.SYS_FCNTL, eventtest.NewBuffers(event.RoleStruct, encodeFields([4]int64{mode})), 3, unix.F_SETLKW, 1).ExitAccess(0, nil)
	}
	s.nameAccess("record-lock", lockRecords(second.OpenFile(3, "/l", unix.O_RDWR), unix.F_WRLCK))
	s.nameAccess("flock-unlock", first.LockFile(3, unix.LOCK_UN))
	third, fourth := s.AddScript("third", "10.0.0.1"), s.AddScript("fourth", "10.0.0.1")
	s.nameAccess("next-flock", third.OpenFile(3, "/l", unix.O_RDWR).LockFile(3, unix.LOCK_EX))
	s.nameAccess("record-unlock", lockRecords(second, unix.F_UNLCK))
	s.nameAccess("next-record-lock", lockRecords(fourth.OpenFile(3, "/l", unix.O_RDWR), unix.F_WRLCK))
	s.findEdge(t, "flock-unlock", "next-flock")
	s.findEdge(t, "record-unlock", "next-record-lock")
}

// The search is quadratic in the number of overlapping requests.
func TestOnlyTheLastChecksAreRequests(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("create", changePath(first, unix.SYS_MKDIR, "/tree/999"))
	for index := range 1000 {
		checkPath(second, fmt.Sprint("/tree/", index), 0)
	}
	s.nameAccess("check", second.PollDescriptor(0, unix.POLLIN, 0))
	if number := s.findEdge(t, "create", "check").ToRequest.Number; number != 16 {
		t.Errorf("the last check is request %d, expected 16", number)
	}
}

func TestFailedCallFollowsItsCause(t *testing.T) {
	for _, test := range []struct {
		change, failure         event.Call
		changedPath, failedPath string
		errno                   unix.Errno
	}{
		{unix.SYS_MKDIR, unix.SYS_RMDIR, "/d/entry", "/d", unix.ENOTEMPTY},
		{unix.SYS_UNLINK, unix.SYS_CHMOD, "/d/f", "/d/f", unix.ENOENT},
		{unix.SYS_UNLINK, unix.SYS_LINK, "/d/f", "/d/f", unix.ENOENT},
		{unix.SYS_RMDIR, unix.SYS_MKDIR, "/d", "/d/entry", unix.ENOENT},
		{unix.SYS_RMDIR, unix.SYS_CHDIR, "/d", "/d", unix.ENOENT},
		{unix.SYS_CHMOD, unix.SYS_OPEN, "/d/f", "/d/f", unix.EACCES},
		{unix.SYS_SETXATTR, unix.SYS_SETXATTR, "/d/f", "/d/f", unix.EEXIST},
	} {
		s, first, second := newScriptPair()
		s.nameAccess("change", changePath(first, test.change, test.changedPath))
		changePath(second, test.failure, "/unrelated").SetErrno(test.errno)
		s.nameAccess("failure", changePath(second, test.failure, test.failedPath).SetErrno(test.errno))
		s.requireEdges(t, "change -> failure write_read likely")
	}
}

func TestAttributeChecksDisplaceNoOtherCheck(t *testing.T) {
	s, first, second := newScriptPair()
	for index := range 16 {
		path := fmt.Sprint("/tree/", index)
		checkPath(second, path, 0).AddInput(unix.SYS_LGETXATTR, -int(unix.ENODATA), eventtest.NewBuffers(event.RolePath, path))
	}
	s.nameAccess("check", second.AddInput(unix.SYS_GETXATTR, 1, eventtest.NewBuffers(event.RolePath, "/other")).PollDescriptor(0, unix.POLLIN, 0))
	s.nameAccess("remove", changePath(first, unix.SYS_UNLINK, "/tree/0"))
	s.nameAccess("set", changePath(first, unix.SYS_SETXATTR, "/other"))
	s.requireEdges(t, "check -> remove read_write likely", "check -> set read_write likely")
}
