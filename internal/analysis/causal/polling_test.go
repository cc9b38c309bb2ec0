package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestGrownFileFollowsItsWrite(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		s, writer, follower := newScriptPair()
		checkSize := func(size int64) *eventtest.Process {
			return follower.AddInput(unix.SYS_FSTAT, 0, eventtest.NewBuffers(event.RoleStruct, encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Size: size})), 3)
		}
		openInode(follower, "/log", "/log", unix.O_RDONLY, unix.Stat_t{Ino: 7})
		s.nameAccess("open", follower)
		checkSize(0).PollDescriptor(0, unix.POLLIN, 0)
		s.nameAccess("write", openInode(writer, "/log", "/log", unix.O_WRONLY, unix.Stat_t{Ino: 7}).WritePayload(3, "x"))
		if checkSize(1); isRead {
			s.nameAccess("next", follower.ReadPayload(3, "x"))
		} else {
			s.nameAccess("next", follower.PollDescriptor(0, unix.POLLIN, 0))
		}
		s.requireEdges(t, "open -> write read_write likely", "write -> next write_read likely")
	}
}

func TestLinkAndProgramFollowTheirInstallation(t *testing.T) {
	s, installer, user := newScriptPair()
	s.nameAccess("link", renamePath(installer, "/new/link", "/srv/link"))
	s.nameAccess("readlink", user.AddInput(unix.SYS_READLINK, 1, eventtest.NewBuffers(event.RolePath, "/srv/link")).PollDescriptor(0, unix.POLLIN, 0))
	s.nameAccess("install", renamePath(installer, "/new/program", "/srv/program"))
	s.nameAccess("exec", user.ExecProgram("/srv/program"))
	s.requireEdges(t, "link -> readlink write_read likely", "install -> exec write_read likely")
}

func TestLockQueryFollowsTheRelease(t *testing.T) {
	s, holder, waiter := newScriptPair()
	holder.OpenFile(3, "/lock", unix.O_RDWR).EnterAccess(unix.SYS_FCNTL, eventtest.NewBuffers(event.RoleStruct, encodeFields([4]int64{unix.F_WRLCK})), 3, unix.F_SETLK, 1).ExitAccess(0, nil)
	s.nameAccess("close", holder.CloseDescriptor(3))
	s.nameAccess("query", waiter.OpenFile(3, "/lock", unix.O_RDWR).AddInput(unix.SYS_FCNTL, 0, nil, 3, unix.F_GETLK, 1).PollDescriptor(0, unix.POLLIN, 0))
	s.findEdge(t, "close", "query")
}

func TestBoundAddressIsALock(t *testing.T) {
	s, holder, waiter := newScriptPair()
	s.nameAccess("bind", holder.BindDatagramSocket(3, "@lock"))
	s.nameAccess("refused", waiter.BindDatagramSocket(4, "@other").BindDatagramSocket(3, "@lock").SetErrno(unix.EADDRINUSE))
	s.nameAccess("close", holder.CloseDescriptor(3))
	s.nameAccess("retry", waiter.CloseDescriptor(3).BindDatagramSocket(3, "@lock"))
	waiter.ExitProcess(0)
	s.requireEdges(t, "bind -> refused write_read likely", "close -> retry release_acquire likely")
}

func TestUnreadSizeFollowsItsSend(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	readSize := func(size int32) *eventtest.Process {
		return server.AddInput(unix.SYS_IOCTL, 0, eventtest.NewBuffers(event.RoleStruct, encodeFields(size)), 4, unix.TIOCINQ, 1).PollDescriptor(0, unix.POLLIN, 0)
	}
	readSize(0)
	s.nameAccess("send", client.SendPayload(3, "x"))
	s.nameAccess("size", readSize(1))
	server.ReceivePayload(4, "x")
	s.findEdge(t, "send", "size")
}

func TestPollOfAnUnreadDatagramFollowsItsSend(t *testing.T) {
	s, sender, sleeper := newScriptPair()
	sleeper.BindDatagramSocket(3, listenAddress)
	s.nameAccess("send", sender.ConnectDatagramSocket(3, "10.0.0.1:40000", listenAddress).SendPayload(3, "wake"))
	sender.SendDatagram(3, "10.0.0.1:9001", "other")
	s.nameAccess("poll", sleeper.PollDescriptor(3, unix.POLLIN, unix.POLLIN))
	s.requireEdges(t, "send -> poll send_ready guess")
}
