package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const netlinkSocket = 5

// kernelAction adds calls to a process. Its last access is the one that edges name.
type kernelAction func(*eventtest.Process) *eventtest.Process

func encodeNetlinkHeader(messageType, flags uint16, bodySize uint32) string {
	return string(encodeFields(unix.NlMsghdr{Len: unix.NLMSG_HDRLEN + bodySize, Type: messageType, Flags: flags}))
}

func openNetlink(process *eventtest.Process, protocol int) *eventtest.Process {
	return process.EnterAccess(unix.SYS_SOCKET, nil, unix.AF_NETLINK, unix.SOCK_RAW, protocol).ExitAccess(netlinkSocket, nil)
}

func sendNetlink(protocol int, messageType, flags uint16) kernelAction {
	return func(process *eventtest.Process) *eventtest.Process {
		return openNetlink(process, protocol).SendPayload(netlinkSocket, encodeNetlinkHeader(messageType, flags|unix.NLM_F_REQUEST, 0))
	}
}

func sendRouting(messageType uint16) kernelAction {
	return sendNetlink(unix.NETLINK_ROUTE, messageType, 0)
}

func callIoctl(request int) kernelAction {
	return func(process *eventtest.Process) *eventtest.Process {
		return process.OpenSocket(4, unix.AF_INET, unix.SOCK_DGRAM).AddInput(unix.SYS_IOCTL, 0, nil, 4, request).CloseDescriptor(4)
	}
}

func callInput(call event.Call) kernelAction {
	return func(process *eventtest.Process) *eventtest.Process {
		return process.AddInput(call, 0, nil).PollDescriptor(0, unix.POLLIN, 0)
	}
}

func openPath(path string, flags int) kernelAction {
	return func(process *eventtest.Process) *eventtest.Process { return process.OpenFile(3, path, flags) }
}

func connectRemotely(process *eventtest.Process) *eventtest.Process {
	return process.ConnectSocket(4, "10.0.0.1:4000", "10.0.9.9:22")
}

func newNamespacedPair() (s *scenario, first, second *eventtest.Process) {
	s, first, second = newScriptPair()
	first.Script.NetworkNamespace, second.Script.NetworkNamespace = 100, 100
	return s, first, second
}

func TestKernelStateOrdersItsUsers(t *testing.T) {
	const nftablesGetRule, genericFamily = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETRULE, 30
	addRoute, changeFilter := sendRouting(unix.RTM_NEWROUTE), sendNetlink(unix.NETLINK_NETFILTER, unix.NFNL_MSG_BATCH_BEGIN, 0)
	changeGeneric := sendNetlink(unix.NETLINK_GENERIC, genericFamily, 0)
	const overwrite = unix.O_WRONLY | unix.O_TRUNC
	for name, actions := range map[string][2]kernelAction{
		"route":            {addRoute, sendRouting(unix.RTM_GETROUTE)},
		"route-proc":       {addRoute, openPath("/proc/self/net/route", unix.O_RDONLY)},
		"route-connect":    {addRoute, connectRemotely},
		"route-ioctl":      {callIoctl(unix.SIOCADDRT), sendRouting(unix.RTM_GETROUTE)},
		"address-ioctl":    {sendRouting(unix.RTM_DELADDR), callIoctl(unix.SIOCGIFADDR)},
		"address-route":    {sendRouting(unix.RTM_NEWADDR), addRoute},
		"link-neighbor":    {sendRouting(unix.RTM_SETLINK), sendRouting(unix.RTM_GETNEIGH)},
		"link-sysfs":       {callIoctl(unix.SIOCSIFMTU), openPath("/sys/class/net/eth0/mtu", unix.O_RDONLY)},
		"neighbor":         {sendRouting(unix.RTM_NEWNEIGH), openPath("/proc/net/arp", unix.O_RDONLY)},
		"qdisc":            {sendRouting(unix.RTM_DELQDISC), sendRouting(unix.RTM_GETTFILTER)},
		"nftables":         {changeFilter, sendNetlink(unix.NETLINK_NETFILTER, nftablesGetRule, 0)},
		"nftables-connect": {changeFilter, connectRemotely},
		"generic":          {changeGeneric, sendNetlink(unix.NETLINK_GENERIC, genericFamily, unix.NLM_F_DUMP)},
		"network-sysctl":   {openPath("/proc/sys/net/ipv4/ip_forward", overwrite), sendRouting(unix.RTM_GETNETCONF)},
		"host-name":        {callInput(unix.SYS_SETHOSTNAME), callInput(unix.SYS_UNAME)},
		"sysctl":           {openPath("/proc/sys/vm/swappiness", overwrite), openPath("/proc/sys/vm/swappiness", unix.O_RDONLY)},
	} {
		t.Run(name, func(t *testing.T) {
			s, writer, reader := newNamespacedPair()
			s.nameAccess("earlier", actions[1](reader.ForkChild()))
			s.nameAccess("write", actions[0](writer))
			s.nameAccess("later", actions[1](reader))
			edges := s.describeEdges(t)
			if !slices.Contains(edges, "earlier -> write read_write likely") ||
				!slices.Contains(edges, "write -> later write_read likely") {
				t.Errorf("the edges are %q, expected one to the write and one from it", edges)
			}
		})
	}
}

func TestUnrelatedKernelStateHasNoEdges(t *testing.T) {
	s, first, second := newNamespacedPair()
	sendRouting(unix.RTM_NEWROUTE)(first)
	sendRouting(unix.RTM_GETADDR)(first)
	sendRouting(unix.RTM_GETADDR)(second)
	sendRouting(unix.RTM_NEWNEIGH)(second)
	sendNetlink(unix.NETLINK_GENERIC, unix.GENL_ID_CTRL, 0)(first)
	sendNetlink(unix.NETLINK_GENERIC, unix.GENL_ID_CTRL, 0)(second)
	sendNetlink(unix.NETLINK_AUDIT, unix.RTM_NEWROUTE, 0)(second)
	s.requireEdges(t)
}

func TestRefusedNetlinkChangeFollowsTheOverlappingWinner(t *testing.T) {
	s, loser, winner := newNamespacedPair()
	s.nameAccess("refused", sendRouting(unix.RTM_NEWROUTE)(loser).SetInterval(time.Second, 4*time.Second))
	refusal := encodeNetlinkHeader(unix.NLMSG_ERROR, 0, unix.SizeofNlMsgerr) + string(encodeFields(-int32(unix.EEXIST)))
	loser.SetTime(5*time.Second).ReceivePayload(netlinkSocket, refusal+encodeNetlinkHeader(unix.RTM_NEWROUTE, 0, 0))
	s.nameAccess("added", sendRouting(unix.RTM_NEWROUTE)(winner.SetTime(time.Second)).SetInterval(2*time.Second, 3*time.Second))
	if edges := s.describeEdges(t); len(edges) != 1 || !strings.HasPrefix(edges[0], "added -> refused") {
		t.Errorf("the edges are %q, expected only one from added to refused", edges)
	}
}

func TestNetlinkNotificationFollowsItsChange(t *testing.T) {
	s, monitor, writer := newNamespacedPair()
	openNetlink(monitor, unix.NETLINK_ROUTE)
	s.nameAccess("change", callIoctl(unix.SIOCSIFFLAGS)(writer))
	s.nameAccess("notified", monitor.ReceivePayload(netlinkSocket, encodeNetlinkHeader(unix.RTM_NEWLINK, 0, 0)))
	s.requireEdges(t, "change -> notified write_read likely")
}

func TestRoutesConflictOnlyWithinANetworkNamespace(t *testing.T) {
	s, outer, inner := newNamespacedPair()
	inner.Script.NetworkNamespace = 200
	s.nameAccess("inner", sendRouting(unix.RTM_NEWROUTE)(inner))
	sendRouting(unix.RTM_NEWROUTE)(outer)
	openInode(outer, "/run/netns/blue", "/run/netns/blue", unix.O_RDONLY, unix.Stat_t{Ino: 200})
	s.nameAccess("entered", sendRouting(unix.RTM_GETROUTE)(outer.AddInput(unix.SYS_SETNS, 0, nil, 3, unix.CLONE_NEWNET)))
	s.requireEdges(t, "inner -> entered write_read likely")
}

func TestStatusOfAFileFollowsItsChange(t *testing.T) {
	const path = "/d/f"
	opened := unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Nlink: 1}
	name, attribute := eventtest.NewBuffers(event.RolePath, path), eventtest.NewBuffers(event.RolePath, "user.state")
	addAccess := func(call event.Call, buffers event.Buffers) kernelAction {
		return func(process *eventtest.Process) *eventtest.Process {
			return process.EnterAccess(call, buffers, 3).ExitAccess(0, nil)
		}
	}
	addInput := func(call event.Call, result int, buffers event.Buffers, request int) kernelAction {
		return func(process *eventtest.Process) *eventtest.Process {
			return process.AddInput(call, result, buffers, 3, request).PollDescriptor(0, unix.POLLIN, 0)
		}
	}
	getStatus := func(linkCount uint64, mode uint32) kernelAction {
		status := unix.Stat_t{Ino: 7, Mode: unix.S_IFREG | mode, Nlink: linkCount}
		return addInput(unix.SYS_FSTAT, 0, eventtest.NewBuffers(event.RoleStruct, encodeFields(status)), 0)
	}
	for testName, actions := range map[string][2]kernelAction{
		"readlink":  {addAccess(unix.SYS_MKNOD, name), addInput(unix.SYS_READLINK, -int(unix.EINVAL), name, 0)},
		"unlink":    {addAccess(unix.SYS_UNLINK, name), getStatus(0, 0)},
		"link":      {addAccess(unix.SYS_LINK, slices.Clone(name).Append(event.RolePath, []byte("/e/g"))), getStatus(2, 0)},
		"chmod":     {addAccess(unix.SYS_CHMOD, name), getStatus(1, 0o400)},
		"fsetxattr": {addAccess(unix.SYS_FSETXATTR, attribute), addInput(unix.SYS_LISTXATTR, 0, name, 0)},
		"fgetxattr": {addAccess(unix.SYS_FREMOVEXATTR, attribute), addInput(unix.SYS_FGETXATTR, -int(unix.ENODATA), attribute, 0)},
		"chattr":    {addInput(unix.SYS_IOCTL, 0, nil, unix.FS_IOC_SETFLAGS), addInput(unix.SYS_IOCTL, 0, nil, unix.FS_IOC_GETFLAGS)},
		"mount":     {addAccess(unix.SYS_MOUNT, eventtest.NewBuffers(event.RolePath, "/d")), addInput(unix.SYS_STATFS, 0, name, 0)},
	} {
		t.Run(testName, func(t *testing.T) {
			s, writer, reader := newScriptPair()
			openInode(reader, path, path, unix.O_RDONLY, opened)
			s.nameAccess("write", actions[0](openInode(writer, path, path, unix.O_RDONLY, opened)))
			s.nameAccess("read", actions[1](reader))
			s.findEdge(t, "write", "read")
		})
	}
}

func addLogWriters(s *scenario, count int) (writers []*eventtest.Process) {
	for index := range count {
		writer := s.AddScript(fmt.Sprint("writer", index), "10.0.0.1")
		writer.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stdout, Mode: unix.S_IFREG, Inode: 7, Path: "/log"}}
		writers = append(writers, writer)
	}
	return writers
}

func checkLogSize(process *eventtest.Process) *eventtest.Process {
	status := encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Size: 12})
	return process.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/log").Append(event.RoleStruct, status))
}

func TestChecksOfManyLoggersFollowEveryWriteWithFewEdges(t *testing.T) {
	const writerCount, roundCount, maxEdgesPerCheck = 60, 5, 10
	s := newScenario()
	writers := addLogWriters(s, writerCount)
	var writes []causal.AccessID // each also stands for the check before it
	for index := range writerCount * roundCount {
		writer := checkLogSize(writers[index%writerCount]).WritePayload(unix.Stdout, "line")
		writes = append(writes, causal.AccessID{Process: index % writerCount, Number: writer.GetLastAccess()})
		writer.PollDescriptor(0, unix.POLLIN, 0)
	}
	edges := listEdges(t, openIndex(t, s.Log, s.config))
	if len(edges) > maxEdgesPerCheck*len(writes) {
		t.Errorf("%d checks have %d edges, expected at most %d each", len(writes), len(edges), maxEdgesPerCheck)
	}
	for index, check := range writes {
		// enteredCounts has, by process, the accesses that are entered before the Exit of check.
		enteredCounts := map[int]uint64{check.Process: check.Number + 1}
		for hasGrown := true; hasGrown; {
			hasGrown = false
			for _, edge := range edges {
				if edge.To.Number < enteredCounts[edge.To.Process] && edge.From.Number > enteredCounts[edge.From.Process] {
					enteredCounts[edge.From.Process], hasGrown = edge.From.Number, true
				}
			}
		}
		for _, write := range writes[:index] {
			if write.Number > enteredCounts[write.Process] {
				t.Fatalf("the check %v does not follow the write %v", check, write)
			}
		}
	}
}
