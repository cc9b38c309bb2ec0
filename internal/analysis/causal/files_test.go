package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func renamePath(process *eventtest.Process, oldPath, newPath string) *eventtest.Process {
	return process.EnterAccess(unix.SYS_RENAME, eventtest.NewBuffers(event.RolePath, oldPath).Append(event.RolePath, []byte(newPath))).ExitAccess(0, nil)
}

// openInode opens path, which resolves to resolvedPath, as descriptor 3.
func openInode(process *eventtest.Process, path, resolvedPath string, flags int, status unix.Stat_t) *eventtest.Process {
	status.Mode = unix.S_IFREG
	return process.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, path), unix.AT_FDCWD, 1, flags).
		ExitAccess(3, eventtest.NewBuffers(event.RoleFileStatus, encodeFields(status)).Append(event.RoleFilePath, []byte(resolvedPath)))
}

func newScriptPair() (s *scenario, first, second *eventtest.Process) {
	s = newScenario()
	return s, s.AddScript("first", "10.0.0.1"), s.AddScript("second", "10.0.0.1")
}

func TestListingConflictsWithChangesOfEntries(t *testing.T) {
	s, lister, producer := newScriptPair()
	lister.OpenFile(3, "/spool", unix.O_RDONLY|unix.O_DIRECTORY)
	listDirectory := func(name string) {
		lister.AddInput(unix.SYS_GETDENTS64, 0, nil, 3)
		s.nameAccess(name, lister.PollDescriptor(0, unix.POLLIN, 0))
	}
	listDirectory("empty")
	s.nameAccess("create", producer.OpenFile(3, "/spool/a", unix.O_CREAT|unix.O_WRONLY))
	listDirectory("created")
	s.nameAccess("rename", renamePath(producer, "/spool/a", "/spool/b"))
	listDirectory("renamed")
	s.nameAccess("delete", producer.EnterAccess(unix.SYS_UNLINK, eventtest.NewBuffers(event.RolePath, "/spool/b")).ExitAccess(0, nil))
	listDirectory("deleted")
	producer.WritePayload(3, "content").OpenFile(4, "/spool/nested/c", unix.O_CREAT|unix.O_WRONLY).CloseDescriptor(3)
	openInode(producer, "/spool/log", "/spool/log", unix.O_CREAT|unix.O_APPEND|unix.O_WRONLY, unix.Stat_t{Ino: 70, Size: 1})
	listDirectory("unchanged")
	s.requireEdges(t, "empty -> create read_write likely", "create -> created write_read likely", "created -> rename read_write likely",
		"rename -> renamed write_read likely", "renamed -> delete read_write likely", "delete -> deleted write_read likely")
}

func TestRenamedDirectoryConflictsWithPathsBelow(t *testing.T) {
	s, reader, deployer := newScriptPair()
	s.nameAccess("open-old", reader.OpenFile(3, "/srv/live/etc/config", unix.O_RDONLY))
	s.nameAccess("retire", renamePath(deployer, "/srv/live", "/srv/old"))
	s.nameAccess("miss", reader.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/srv/live/etc/config"), unix.AT_FDCWD).ExitAccess(-int(unix.ENOENT), nil))
	s.nameAccess("install", renamePath(deployer, "/srv/new", "/srv/live"))
	reader.OpenFile(4, "/srv/lively/config", unix.O_RDONLY)
	s.nameAccess("open-new", reader.OpenFile(5, "/srv/live/data", unix.O_RDONLY))
	s.requireEdges(t, "open-old -> retire read_write likely", "retire -> miss write_read likely", "miss -> install read_write likely", "install -> open-new write_read likely")
}

func TestReplacedSymbolicLinkConflictsWithOpensThroughIt(t *testing.T) {
	s, reader, deployer := newScriptPair()
	s.nameAccess("open-old", openInode(reader, "/srv/current/config", "/srv/1/config", unix.O_RDONLY, unix.Stat_t{Ino: 1}))
	s.nameAccess("switch", renamePath(deployer, "/srv/next", "/srv/current"))
	s.nameAccess("open-new", openInode(reader.CloseDescriptor(3), "/srv/current/config", "/srv/2/config", unix.O_RDONLY, unix.Stat_t{Ino: 2}))
	s.requireEdges(t, "open-old -> switch read_write likely", "switch -> open-new write_read likely")
}

func TestHardLinksShareContentAndLocks(t *testing.T) {
	s, first, second := newScriptPair()
	status := unix.Stat_t{Ino: 7, Nlink: 2}
	openInode(first, "/a/file", "/a/file", unix.O_RDWR, status).LockFile(3, unix.LOCK_EX)
	openInode(second, "/b/link", "/b/link", unix.O_RDWR, status)
	s.nameAccess("write", first.WritePayload(3, "x"))
	s.nameAccess("read", second.ReadPayload(3, "x"))
	s.nameAccess("overwrite", first.WritePayload(3, "y"))
	s.nameAccess("unlock", first.LockFile(3, unix.LOCK_UN))
	s.nameAccess("lock", second.LockFile(3, unix.LOCK_EX))
	s.requireEdges(t, "write -> read write_read likely", "read -> overwrite read_write likely", "unlock -> lock release_acquire likely")
}

func TestAppendToARenamedFile(t *testing.T) {
	s, logger, rotator := newScriptPair()
	status := unix.Stat_t{Ino: 7, Nlink: 1, Size: 1}
	s.nameAccess("open", openInode(logger, "/log", "/log", unix.O_WRONLY|unix.O_APPEND, status))
	s.nameAccess("rotate", renamePath(rotator, "/log", "/log.1"))
	s.nameAccess("archive", openInode(rotator, "/log.1", "/log.1", unix.O_RDONLY, status).ReadPayload(3, "a"))
	s.nameAccess("append", logger.WritePayload(3, "b"))
	s.requireEdges(t, "open -> rotate read_write likely", "rotate -> append write_write likely", "archive -> append read_write likely")
}

func TestReusedInodeNumberIsAnotherFile(t *testing.T) {
	s, first, second := newScriptPair()
	openInode(first, "/a/temporary", "/a/temporary", unix.O_WRONLY|unix.O_CREAT, unix.Stat_t{Ino: 7, Nlink: 1}).WritePayload(3, "x").CloseDescriptor(3)
	openInode(second, "/b/temporary", "/b/temporary", unix.O_WRONLY|unix.O_CREAT, unix.Stat_t{Ino: 7, Nlink: 1}).WritePayload(3, "y")
	s.requireEdges(t)
}

func TestByteRangeLocks(t *testing.T) {
	lockRange := func(process *eventtest.Process, mode, start, length int64) *eventtest.Process {
		return process.EnterAccess(unix.SYS_FCNTL, eventtest.NewBuffers(event.RoleStruct, encodeFields([4]int64{mode, start, length})), 3, unix.F_SETLK, 1).ExitAccess(0, nil)
	}
	s, first, second := newScriptPair()
	first.OpenFile(3, "/db", unix.O_RDWR)
	lockRange(second.OpenFile(3, "/db", unix.O_RDWR), unix.F_WRLCK, 500, 1)
	s.nameAccess("lock", lockRange(first, unix.F_WRLCK, 100, 10))
	s.nameAccess("refused", lockRange(second, unix.F_RDLCK, 100, 10).SetErrno(unix.EAGAIN))
	s.nameAccess("unlock-all", lockRange(first, unix.F_UNLCK, 0, 0))
	s.nameAccess("share", lockRange(second, unix.F_RDLCK, 100, 10))
	s.requireEdges(t, "lock -> refused write_read likely", "refused -> unlock-all read_write likely", "unlock-all -> share release_acquire likely")

	s, first, second = newScriptPair()
	lockRange(first.OpenFile(3, "/db", unix.O_RDWR), unix.F_WRLCK, 0, 100)
	second.OpenFile(3, "/db", unix.O_RDWR)
	s.nameAccess("close", first.CloseDescriptor(3))
	s.nameAccess("lock-part", lockRange(second, unix.F_WRLCK, 50, 10))
	s.requireEdges(t, "close -> lock-part release_acquire likely")
}

func TestRefusedLinkReadsItsName(t *testing.T) {
	s, holder, waiter := newScriptPair()
	paths := eventtest.NewBuffers(event.RolePath, "owner").Append(event.RolePath, []byte("/run/lock"))
	s.nameAccess("link", holder.EnterAccess(unix.SYS_SYMLINK, paths).ExitAccess(0, nil))
	s.nameAccess("refused", waiter.EnterAccess(unix.SYS_SYMLINK, paths).ExitAccess(-int(unix.EEXIST), nil))
	s.requireEdges(t, "link -> refused write_read likely")
}
