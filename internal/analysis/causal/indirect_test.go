package causal_test

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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

// passDescriptor gives the receiver descriptor 5 of the sender.
func passDescriptor(sender, receiver *eventtest.Process) {
	rights := eventtest.NewBuffers(event.RolePayload, "x").Append(event.RoleControl, unix.UnixRights(5))
	receiver.ListenSocket(3, "@broker")
	sender.ConnectSocket(3, "@client", "@broker").EnterAccess(unix.SYS_SENDMSG, rights, 3).ExitAccess(1, nil)
	receiver.AcceptConnection(3, 4, "@broker", "@client").EnterAccess(unix.SYS_RECVMSG, nil, 4).ExitAccess(1, rights)
}

// In each case the last access of first causes that of second.
func TestSynchronizationWithoutEdges(t *testing.T) {
	for name, synchronize := range map[string]func(first, second *eventtest.Process){
		"semaphore-set-all-unordered": func(first, second *eventtest.Process) {
			controlSemaphore(first, setAllCommand)
			takeSemaphore(second)
		},
		"passed-descriptor-unordered/file": func(first, second *eventtest.Process) {
			passDescriptor(first.OpenFile(5, "/srv/plan", unix.O_RDWR), second)
			first.WritePayload(5, "plan")
			second.ReadPayload(5, "plan")
		},
		"passed-descriptor-unordered/datagram": func(first, second *eventtest.Process) {
			passDescriptor(first.BindDatagramSocket(5, listenAddress), second)
			first.ConnectDatagramSocket(6, "10.0.0.1:40000", listenAddress).SendPayload(6, "plan")
			second.ReceivePayload(5, "plan")
		},
		"inherited-terminal-unordered": func(first, second *eventtest.Process) {
			first.OpenFile(3, "/dev/ptmx", unix.O_RDWR).WritePayload(3, "yes\n")
			second.ReadPayload(0, "yes\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, second := newScriptPair()
			synchronize(first, second)
			issueName, _, _ := strings.Cut(name, "/")
			s.nameAccess("write", first)
			s.nameAccess("read", second)
			s.expectMissingEdge(t, issueName)
		})
	}
}

func TestReplyOnASharedDatagramSocketFollowsItsRequest(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").ConnectDatagramSocket(3, "10.0.0.1:40000", "10.0.0.200:7")
	child := parent.ForkChild()
	s.nameAccess("write", parent.SendPayload(3, "ping"))
	s.nameAccess("read", child.ReceivePayload(3, "pong"))
	s.expectMissingEdge(t, "shared-socket-loses-reply")
}

func TestSharedMemoryFilesOfTwoHostsAreSeparate(t *testing.T) {
	s, status := newScenario(), unix.Stat_t{Dev: unix.Mkdev(0, 50), Ino: 7, Size: 1}
	openInode(s.AddScript("writer", "10.0.0.1"), "/dev/shm/state", "/dev/shm/state", unix.O_WRONLY, status).WritePayload(3, "x")
	openInode(s.AddScript("reader", "10.0.0.2"), "/dev/shm/state", "/dev/shm/state", unix.O_RDONLY, status).ReadPayload(3, "x")
	s.requireEdges(t)
}
