package causal_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestPacketsLieBetweenTheChangesOfAFilter(t *testing.T) {
	const local, remote = "127.0.0.1:4000", "127.0.0.1:22"
	changeFilter := sendNetlink(unix.NETLINK_NETFILTER, unix.NFNL_MSG_BATCH_BEGIN, 0)
	for name, sendPacket := range map[string]kernelAction{
		"connect": connectRemotely,
		"refused": func(process *eventtest.Process) *eventtest.Process {
			return process.ConnectSocket(4, local, remote).SetErrno(unix.ECONNREFUSED)
		},
		"datagram": func(process *eventtest.Process) *eventtest.Process {
			return process.OpenSocket(4, unix.AF_INET, unix.SOCK_DGRAM).SendDatagram(4, remote, "x")
		},
	} {
		for _, namespaceInode := range []uint32{100, 200} {
			t.Run(fmt.Sprint(name, namespaceInode), func(t *testing.T) {
				s, writer, client := newNamespacedPair()
				writer.Script.NetworkNamespace = namespaceInode
				s.nameAccess("earlier", sendPacket(sendPacket(client)))
				s.nameAccess("write", changeFilter(writer))
				s.nameAccess("later", sendPacket(client))
				sendPacket(client)
				s.requireEdges(t, "earlier -> write read_write likely", "write -> later write_read likely")
			})
		}
	}
}

func TestTimeoutOfAConnectionFollowsTheChangeOfARoute(t *testing.T) {
	s, writer, client := newNamespacedPair()
	s.nameAccess("timeout", connectRemotely(client).PollDescriptor(4, unix.POLLIN, 0).SetInterval(time.Second, 3*time.Second))
	s.nameAccess("write", sendRouting(unix.RTM_DELROUTE)(writer.SetTime(2*time.Second)))
	s.findEdge(t, "write", "timeout")
}

func TestNotificationFollowsAChangeThatHasNotReturned(t *testing.T) {
	s, monitor, writer := newNamespacedPair()
	openNetlink(monitor, unix.NETLINK_ROUTE).ReceivePayload(netlinkSocket, encodeNetlinkHeader(unix.RTM_NEWROUTE, 0, 0))
	s.nameAccess("notified", monitor.SetInterval(time.Second, 3*time.Second))
	s.nameAccess("change", sendRouting(unix.RTM_NEWROUTE)(writer.SetTime(time.Second)).SetInterval(2*time.Second, 4*time.Second))
	s.findEdge(t, "change", "notified")
}

func TestUnrecordedToolPrecedesTheUsesOfItsTable(t *testing.T) {
	for command, use := range map[string]kernelAction{
		"mount -t tmpfs none /mnt/data":        openPath("/proc/self/mountinfo", unix.O_RDONLY),
		"umount /mnt/data":                     openPath("/mnt/data/directory/file", unix.O_RDONLY),
		"sudo -n /sbin/ip route add blackhole": sendRouting(unix.RTM_GETROUTE),
		"sudo nft flush ruleset":               connectRemotely,
		"sudo ip link add eth1": func(process *eventtest.Process) *eventtest.Process {
			process.OpenSocket(4, unix.AF_INET, unix.SOCK_DGRAM)
			return process.AddInput(unix.SYS_SETSOCKOPT, 0, nil, 4, unix.SOL_SOCKET, unix.SO_BINDTODEVICE).CloseDescriptor(4)
		},
	} {
		t.Run(command, func(t *testing.T) {
			s, writer, reader := newNamespacedPair()
			var buffers event.Buffers
			for argument := range strings.FieldsSeq(command) {
				buffers = buffers.Append(event.RoleArgument, []byte(argument))
			}
			s.nameAccess("tool", writer.EnterAccess(unix.SYS_EXECVE, buffers).AddInput(event.CallUnrecordedExec, 0, nil).EndProcess(0))
			s.nameAccess("use", use(reader))
			s.findEdge(t, "tool", "use")
		})
	}
}

func TestStatusFollowsTheRemovalOfAnotherNameAtItsChangeTime(t *testing.T) {
	s, remover, checker := newScriptPair()
	removeFile := func(path string, instant time.Duration) *eventtest.Process {
		return remover.SetTime(instant).EnterAccess(unix.SYS_UNLINK, eventtest.NewBuffers(event.RolePath, path)).ExitAccess(0, nil)
	}
	s.nameAccess("unlink", removeFile("/e/link", time.Second))
	removeFile("/e/unrelated", 2*time.Second)
	changeTime := access.NewClock(s.Log, checker.Script).GetWallTime(int64(time.Second - 3*time.Millisecond))
	status := encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Nlink: 1, Ctim: unix.NsecToTimespec(changeTime.UnixNano())})
	checker.SetTime(3*time.Second).AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/d/f").Append(event.RoleStruct, status))
	s.nameAccess("check", checker.PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "unlink -> check write_read guess")
}

func TestLinkCountIsOrderedAgainstTheRemovalOfACheckedName(t *testing.T) {
	s, remover, checker := newScriptPair()
	checkFile := func(process *eventtest.Process, path string, linkCount uint64) *eventtest.Process {
		status := encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Nlink: linkCount})
		process.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, path).Append(event.RoleStruct, status))
		return process.PollDescriptor(0, unix.POLLIN, 0)
	}
	s.nameAccess("earlier", checkFile(checker, "/d/f", 2))
	checkFile(remover, "/e/link", 2).EnterAccess(unix.SYS_UNLINK, eventtest.NewBuffers(event.RolePath, "/e/link"))
	s.nameAccess("unlink", remover.ExitAccess(0, nil))
	s.nameAccess("later", checkFile(checker, "/d/f", 1))
	s.requireEdges(t, "earlier -> unlink read_write likely", "unlink -> later write_read likely")
}

// The unlink shows no inode, and the check no time, as with `stat -c %h`.
func TestLinkCountWithoutATimeFollowsAnUncheckedRemoval(t *testing.T) {
	s, remover, checker := newScriptPair()
	remover.EnterAccess(unix.SYS_UNLINK, eventtest.NewBuffers(event.RolePath, "/e/link")).ExitAccess(0, nil)
	status := encodeFields(unix.Statx_t{Mask: unix.STATX_NLINK, Ino: 7, Mode: unix.S_IFREG, Nlink: 1})
	checker.AddInput(unix.SYS_STATX, 0, eventtest.NewBuffers(event.RolePath, "/d/f").Append(event.RoleStruct, status), 0, 0, 0, unix.STATX_NLINK)
	s.nameAccess("unlink", remover)
	changePath(remover, unix.SYS_MKDIR, "/unrelated")
	s.nameAccess("check", checker.PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "unlink -> check write_read guess")
}
