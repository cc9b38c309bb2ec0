package causal_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// The watcher that a mkdir wakes can take its core, so that the mkdir returns long after the read of its event.
func TestNotificationFollowsChangeThatReturnsLater(t *testing.T) {
	for _, names := range [][]string{{"flag"}, {"flag", "next"}} {
		s, creator, watcher := newScriptPair()
		watcher.EnterAccess(unix.SYS_INOTIFY_INIT, nil).ExitAccess(3, nil).AddInput(unix.SYS_INOTIFY_ADD_WATCH, 1, eventtest.NewBuffers(event.RolePath, "/run"), 3)
		var events string
		for _, name := range names {
			events += string(encodeFields(unix.InotifyEvent{Wd: 1, Mask: unix.IN_CREATE, Len: uint32(len(name))})) + name
		}
		s.nameAccess("event", watcher.ReadPayload(3, events).SetInterval(time.Minute, 2*time.Minute+time.Millisecond))
		s.nameAccess("mkdir", creator.EnterAccess(unix.SYS_MKDIR, eventtest.NewBuffers(event.RolePath, "/run/flag")).ExitAccess(0, nil).SetInterval(2*time.Minute, 3*time.Minute))
		s.requireEdges(t, "mkdir -> event write_read guess")
	}
}

func TestReadFollowsWriteThatItOverlaps(t *testing.T) {
	for _, readStart := range []time.Duration{time.Minute, 2*time.Minute + time.Microsecond} {
		s, writer, reader := newScriptPair()
		writer.OpenFile(3, "/srv/flag", unix.O_WRONLY)
		reader.OpenFile(3, "/srv/flag", unix.O_RDONLY)
		s.nameAccess("open", reader)
		s.nameAccess("read", reader.ReadPayload(3, "x").SetInterval(readStart, 2*time.Minute+time.Millisecond))
		s.nameAccess("write", writer.WritePayload(3, "x").SetInterval(2*time.Minute, 3*time.Minute))
		s.requireEdges(t, "open -> write read_write likely", "write -> read write_read guess")
	}
}

func TestRangeLockFollowsUnlockThatReturnsLater(t *testing.T) {
	for _, mode := range []int16{unix.F_RDLCK, unix.F_WRLCK} {
		s, holder, waiter := newScriptPair()
		setLock := func(process *eventtest.Process, lock unix.Flock_t) *eventtest.Process {
			return process.EnterAccess(unix.SYS_FCNTL, eventtest.NewBuffers(event.RoleStruct, encodeFields(lock.Type, lock.Whence, int32(0), lock.Start, lock.Len)), 3, unix.F_SETLKW).ExitAccess(0, nil)
		}
		setLock(holder.OpenFile(3, "/srv/lock", unix.O_RDWR), unix.Flock_t{Type: mode})
		s.nameAccess("lock", setLock(waiter.OpenFile(3, "/srv/lock", unix.O_RDWR), unix.Flock_t{Type: unix.F_WRLCK, Len: 1}).SetInterval(time.Minute, 2*time.Minute+time.Millisecond))
		s.nameAccess("unlock", setLock(holder, unix.Flock_t{Type: unix.F_UNLCK}).SetInterval(2*time.Minute, 3*time.Minute))
		s.findEdge(t, "unlock", "lock")
	}
}
