package causal_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestServerBehindAProxyFollowsItsClient(t *testing.T) {
	s, client, server := newScriptPair()
	const proxyAddress = "10.0.0.9:80"
	s.AddScript("earlier", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40001", "10.0.0.8:80").SendPayload(3, "GET /a HTTP/1.1\r\n\r\n").ReceivePayload(3, "HTTP/1.1 204 OK\r\n\r\n")
	s.AddScript("other", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40002", proxyAddress).SendPayload(3, "GET /b HTTP/1.1\r\n\r\n")
	s.nameAccess("request", client.ConnectSocket(3, "10.0.0.1:40000", proxyAddress).SendPayload(3, "GET /a HTTP/1.1\r\n\r\n"))
	s.nameAccess("serve", server.ListenSocket(3, listenAddress).AcceptConnection(3, 4, listenAddress, "10.0.0.9:50000").ReceivePayload(4, "GET /a HTTP/1.0\r\nVia: proxy\r\n\r\n"))
	s.nameAccess("reply", server.SendPayload(4, "HTTP/1.0 204 OK\r\n\r\n"))
	s.nameAccess("receive", client.ReceivePayload(3, "HTTP/1.1 204 OK\r\n\r\n"))
	s.requireEdges(t, "request -> serve send_receive guess", "reply -> receive send_receive guess")
}

func TestFileOfTwoHostsIsOrderedWithoutABlockDevice(t *testing.T) {
	for major, expected := range map[uint32][]string{0: {"write -> read write_read guess"}, 8: nil} {
		s, status := newScenario(), unix.Stat_t{Dev: unix.Mkdev(major, 50), Ino: 7, Size: 1}
		s.nameAccess("write", openInode(s.AddScript("writer", "10.0.0.1"), "/nfs/plan", "/nfs/plan", unix.O_WRONLY, status).WritePayload(3, "x"))
		status.Dev++
		s.nameAccess("read", openInode(s.AddScript("reader", "10.0.0.2"), "/nfs/plan", "/nfs/plan", unix.O_RDONLY, status).ReadPayload(3, "x"))
		s.requireEdges(t, expected...)
	}
}

func TestNameThatAnotherHostCreatedIsOrdered(t *testing.T) {
	s := newScenario()
	poller := checkPath(s.AddScript("poller", "10.0.0.2"), "/nfs/done", unix.ENOENT).PollDescriptor(0, unix.POLLIN, 0)
	s.nameAccess("create", changePath(s.AddScript("creator", "10.0.0.1"), unix.SYS_MKDIR, "/nfs/done"))
	s.nameAccess("check", checkPath(poller, "/nfs/done", 0).PollDescriptor(0, unix.POLLIN, 0))
	checkPath(s.AddScript("unrelated", "10.0.0.3"), "/nfs/done", 0).PollDescriptor(0, unix.POLLIN, 0)
	s.requireEdges(t, "create -> check write_read guess")
}

const getValueCommand, setValueCommand, setAllCommand = 12, 16, 17

func controlSemaphore(process *eventtest.Process, command int) *eventtest.Process {
	return process.AddInput(unix.SYS_SEMCTL, 0, nil, 42, 0, command)
}

func takeSemaphore(process *eventtest.Process) *eventtest.Process {
	return process.EnterAccess(unix.SYS_SEMOP, eventtest.NewBuffers(event.RoleStruct, encodeFields([]int16{0, -1, 0})), 42, 1, 1).ExitAccess(0, nil)
}

func TestSemaphoreValueIsOrdered(t *testing.T) {
	s, first, second := newScriptPair()
	s.nameAccess("set", controlSemaphore(first, setValueCommand))
	s.nameAccess("take", takeSemaphore(second))
	s.nameAccess("get", controlSemaphore(first, getValueCommand).PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "set -> take write_read likely", "take -> get write_read likely")
}

func TestAssignmentOfASemaphoreSetIsOrdered(t *testing.T) {
	s, first, second := newScriptPair()
	takeSemaphore(second)
	s.nameAccess("set", controlSemaphore(first.PollDescriptor(0, unix.POLLIN, 0), setAllCommand))
	s.nameAccess("take", takeSemaphore(second))
	s.nameAccess("get", s.AddScript("third", "10.0.0.1").AddInput(unix.SYS_SEMCTL, 0, nil, 42, 3, getValueCommand).PollDescriptor(0, unix.POLLIN, 0))
	s.AddScript("other-set", "10.0.0.1").AddInput(unix.SYS_SEMCTL, 0, nil, 43, 0, getValueCommand).PollDescriptor(0, unix.POLLIN, 0)
	s.requireEdges(t, "set -> take write_read likely", "set -> get write_read likely")
}

// passDescriptor gives the receiver descriptor 5 of the sender. It returns expected with the edges of that message.
func (s *scenario) passDescriptor(sender, receiver *eventtest.Process, status unix.Stat_t, expected ...string) []string {
	rights := eventtest.NewBuffers(event.RolePayload, "x").Append(event.RoleControl, unix.UnixRights(5))
	receiver.ListenSocket(3, "@broker")
	s.nameAccess("connect", sender.ConnectSocket(8, "@client", "@broker"))
	s.nameAccess("pass", sender.EnterAccess(unix.SYS_SENDMSG, rights, 8).ExitAccess(1, nil))
	s.nameAccess("accept", receiver.AcceptConnection(3, 4, "@broker", "@client"))
	s.nameAccess("take", receiver.EnterAccess(unix.SYS_RECVMSG, nil, 4).ExitAccess(1, rights.Append(event.RoleFileStatus, encodeFields(status))))
	return append(expected, connectEdge, "pass -> take send_receive recorded")
}

func TestPassedFileIsOrderedByItsInode(t *testing.T) {
	s, first, second := newScriptPair()
	status := unix.Stat_t{Ino: 7, Mode: unix.S_IFREG}
	s.passDescriptor(openInode(first, "/srv/plan", "/srv/plan", unix.O_RDWR, status).DuplicateDescriptor(3, 5), second, status)
	s.nameAccess("write", first.WritePayload(5, "plan"))
	s.nameAccess("read", second.ReadPayload(5, "plan"))
	s.findEdge(t, "write", "read")
}

func TestPassedDatagramSocketIsOrdered(t *testing.T) {
	s, first, second := newScriptPair()
	const clientAddress = "10.0.0.1:40000"
	expected := s.passDescriptor(first.BindDatagramSocket(5, listenAddress), second, unix.Stat_t{Mode: unix.S_IFSOCK},
		"request -> serve send_receive guess", "reply -> receive send_receive recorded")
	s.nameAccess("request", first.ConnectDatagramSocket(6, clientAddress, listenAddress).SendPayload(6, "plan"))
	first.SendDatagram(6, "10.0.0.1:9", "to another port")
	s.nameAccess("serve", second.ReceivePayload(5, "plan"))
	s.nameAccess("reply", second.SendDatagram(5, clientAddress, "done"))
	s.nameAccess("receive", first.ReceivePayload(6, "done"))
	s.requireEdges(t, expected...)
}

func inheritTerminal(process *eventtest.Process, path string) *eventtest.Process {
	process.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stdin, Mode: unix.S_IFCHR, Path: path}}
	return process
}

func TestInheritedTerminalIsOrdered(t *testing.T) {
	s := newScenario()
	earlier := inheritTerminal(s.AddScript("earlier", "10.0.0.1"), "/dev/pts/7") // of another instance of devpts
	master := openDevice(s.AddScript("master", "10.0.0.1"), masterDescriptor, "/dev/ptmx")
	master.AddInput(unix.SYS_IOCTL, 0, eventtest.NewBuffers(event.RoleStruct, encodeFields(uint32(7))), masterDescriptor, unix.TIOCGPTN)
	slave, other := inheritTerminal(s.AddScript("slave", "10.0.0.1"), "/dev/pts/7"), inheritTerminal(s.AddScript("other", "10.0.0.1"), "/dev/pts/8")
	s.nameAccess("write", master.WritePayload(masterDescriptor, "yes\n"))
	earlier.ReadPayload(unix.Stdin, "yes\n")
	other.ReadPayload(unix.Stdin, "yes\n")
	s.nameAccess("read", slave.ReadPayload(unix.Stdin, "yes\n"))
	s.requireEdges(t, "write -> read send_receive recorded")
}

func TestInheritedMasterIsGuessedToBelongToTheSlavesOfItsHost(t *testing.T) {
	s, master, slave := newScriptPair()
	s.nameAccess("write", inheritTerminal(master, "/dev/ptmx").WritePayload(unix.Stdin, "yes\n"))
	s.nameAccess("read", inheritTerminal(slave, "/dev/pts/7").ReadPayload(unix.Stdin, "yes\n"))
	inheritTerminal(s.AddScript("remote", "10.0.0.2"), "/dev/pts/7").ReadPayload(unix.Stdin, "yes\n")
	s.requireEdges(t, "write -> read send_receive guess")
}

func TestReplyOnASharedSocketFollowsItsRequest(t *testing.T) {
	for _, isDatagram := range []bool{true, false} {
		s := newScenario()
		parent, connectSocket := s.AddScript("parent", "10.0.0.1"), (*eventtest.Process).ConnectSocket
		if isDatagram {
			connectSocket = (*eventtest.Process).ConnectDatagramSocket
		}
		child := connectSocket(connectSocket(parent, 3, "10.0.0.1:40000", "10.0.0.200:7"), 4, "10.0.0.1:40001", "10.0.0.200:7").ForkChild()
		s.nameAccess("fork", parent)
		s.nameAccess("start", child.CloseDescriptor(0))
		s.nameAccess("write", parent.SendPayload(3, "\x16\x03 hello"))
		s.nameAccess("other", parent.SendPayload(4, "on another socket"))
		s.nameAccess("read", child.ReceivePayload(3, "\x16\x03 reply"))
		expected := []string{forkEdge, "write -> read request_reply guess"}
		if isDatagram {
			s.requireEdges(t, expected...)
		} else {
			s.requireEdges(t, append(expected, "other -> read send_delivery guess")...)
		}
	}
}

func TestFirstOfManyChecksFollowsAChangeOfItsFile(t *testing.T) {
	status := unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Size: 1}
	for _, changeFile := range []func(*eventtest.Process) *eventtest.Process{
		func(p *eventtest.Process) *eventtest.Process {
			return openInode(p, "/srv/plan", "/srv/plan", unix.O_WRONLY, status).WritePayload(3, "x")
		},
		func(p *eventtest.Process) *eventtest.Process { return changePath(p, unix.SYS_CHMOD, "/srv/plan") },
	} {
		s, first, second := newScriptPair()
		s.nameAccess("change", changeFile(first))
		second.AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/srv/plan").Append(event.RoleStruct, encodeFields(status)))
		for index := range 20 {
			checkPath(second, fmt.Sprint("/done/", index), 0)
		}
		s.nameAccess("check", second.PollDescriptor(0, unix.POLLIN, 0))
		changeFile(first)
		s.requireEdges(t, "change -> check write_read likely")
	}
}

func TestSharedMemoryFilesOfTwoHostsAreSeparate(t *testing.T) {
	s, status := newScenario(), unix.Stat_t{Dev: unix.Mkdev(0, 50), Ino: 7, Size: 1}
	openInode(s.AddScript("writer", "10.0.0.1"), "/dev/shm/state", "/dev/shm/state", unix.O_WRONLY, status).WritePayload(3, "x")
	openInode(s.AddScript("reader", "10.0.0.2"), "/dev/shm/state", "/dev/shm/state", unix.O_RDONLY, status).ReadPayload(3, "x")
	s.requireEdges(t)
}

func TestWorkersOfADatagramServerAreNotOrdered(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").BindDatagramSocket(3, listenAddress)
	for _, worker := range []*eventtest.Process{parent.ForkChild(), parent.ForkChild()} {
		worker.ReceiveDatagram(3, "10.0.0.200:7", "ping").SendDatagram(3, "10.0.0.200:7", "pong")
	}
	if count := countEdges(t, s, infer.RuleRequestReply); count != 0 {
		t.Errorf("the workers have %d edges, expected none", count)
	}
}

func TestCheckOfAnOutputFollowsAllItsWriters(t *testing.T) {
	s, status := newScenario(), unix.Stat_t{Ino: 7, Mode: unix.S_IFREG, Size: 1}
	for index := range 4 {
		writer := s.AddScript(fmt.Sprint("writer", index), "10.0.0.1")
		writer.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stdout, Mode: unix.S_IFREG, Inode: 7, Path: "/log"}}
		s.nameAccess(writer.Name, writer.WritePayload(unix.Stdout, "line"))
	}
	reader := s.AddScript("reader", "10.0.0.1").AddInput(unix.SYS_STAT, 0, eventtest.NewBuffers(event.RolePath, "/log").Append(event.RoleStruct, encodeFields(status)))
	s.nameAccess("check", reader.PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "writer0 -> check write_read likely", "writer1 -> check write_read likely",
		"writer2 -> check write_read likely", "writer3 -> check write_read likely")
}
