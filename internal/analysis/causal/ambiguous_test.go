package causal_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func addConnect(process *eventtest.Process, localAddress string, errno unix.Errno) *eventtest.Process {
	return process.EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, eventtest.EncodeAddress("10.0.0.2:7000")), 3).
		ExitAccess(-int(errno), eventtest.NewBuffers(event.RoleLocalAddress, eventtest.EncodeAddress(localAddress)))
}

func TestPollOfRefusedConnectAnnouncesNoData(t *testing.T) {
	s := newScenario()
	client := addConnect(s.AddScript("client", "10.0.0.1").OpenSocket(3, unix.AF_INET, unix.SOCK_STREAM), "10.0.0.1:40000", unix.EINPROGRESS)
	addConnect(client.PollDescriptor(3, unix.POLLOUT, unix.POLLOUT|unix.POLLHUP), "10.0.0.1:40000", unix.ECONNABORTED)
	server := s.AddScript("server", "10.0.0.2").ListenSocket(3, "0.0.0.0:7000")
	s.nameAccess("connect", addConnect(client, "10.0.0.1:40001", unix.EINPROGRESS))
	s.nameAccess("accept", server.AcceptConnection(3, 4, "10.0.0.2:7000", "10.0.0.1:40001"))
	s.nameAccess("send", server.SendPayload(4, "hello"))
	s.nameAccess("read", client.ReceivePayload(3, "hello"))
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestEndOfStreamAfterTimeoutDoesNotFollowALaterClose(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	client.SendPayload(3, "heartbeat").SetErrno(unix.ETIMEDOUT).ReceivePayload(3, "")
	server.CloseDescriptor(4)
	s.requireEdges(t, connectEdge)
}

func TestMatchThatContradictsTheClocksIsAGuess(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.SetClockOffset("10.0.0.1", 0, time.Millisecond)
	s.SetClockOffset("10.0.0.2", 0, time.Millisecond)
	s.nameAccess("eof", client.ReceivePayload(3, ""))
	s.nameAccess("close", server.SetTime(time.Second).CloseDescriptor(4))
	s.requireEdges(t, connectEdge, "close -> eof close_eof guess")
}

// The Exit of the first send waits for its thread's turn, while the other thread completes a round trip.
func TestSendsOfThreadsAreMatchedInOrderOfEntry(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("first-send", client.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "a"), 3, 1, 1))
	s.nameAccess("first-read", server.ReceivePayload(4, "a"))
	s.nameAccess("reply", server.SendPayload(4, "ok"))
	s.nameAccess("read-reply", client.SetThread(1).ReceivePayload(3, "ok"))
	s.nameAccess("second-send", client.SendPayload(3, "b"))
	client.SetThread(0).ExitAccess(1, nil)
	s.nameAccess("second-read", server.ReceivePayload(4, "b"))
	s.requireEdges(t, connectEdge, "first-send -> first-read send_receive recorded", "reply -> read-reply send_receive recorded", "second-send -> second-read send_receive recorded")
}

func TestDatagramFromAnotherAddressIsNotMatched(t *testing.T) {
	for _, boundAddress := range []string{"10.0.0.2:9000", "0.0.0.0:9000"} {
		s := newScenario()
		coordinator, responder := s.AddScript("coordinator", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000"), s.AddScript("responder", "10.0.0.2").BindDatagramSocket(3, boundAddress)
		coordinator.ReceiveDatagram(3, "10.0.0.3:9000", "ok")
		s.nameAccess("send", responder.SendDatagram(3, "10.0.0.1:5000", "ok"))
		s.nameAccess("read", coordinator.ReceiveDatagram(3, "10.0.0.2:9000", "ok"))
		s.requireEdges(t, "send -> read send_receive recorded")
	}
}

func TestBroadcastReachesEveryReceiver(t *testing.T) {
	for _, destination := range []string{"10.0.0.255:6000", "239.1.1.1:6000"} {
		s := newScenario()
		sender := s.AddScript("sender", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000")
		if strings.HasPrefix(destination, "10.") {
			sender.AddInput(unix.SYS_SETSOCKOPT, 0, nil, 3, unix.SOL_SOCKET, unix.SO_BROADCAST)
		}
		s.nameAccess("send", sender.SendDatagram(3, destination, "go"))
		var expected []string
		for index, host := range []string{"10.0.0.1", "10.0.0.2", "10.0.0.2"} {
			name := fmt.Sprint("receiver", index)
			s.nameAccess(name, s.AddScript(name, host).BindDatagramSocket(3, "0.0.0.0:6000").ReceivePayload(3, "go"))
			expected = append(expected, "send -> "+name+" send_receive recorded")
		}
		s.requireEdges(t, expected...)
	}
}

func TestConnectFollowsListen(t *testing.T) {
	s := newScenario()
	s.hasListenEdges = true
	client, _ := connectScripts(s)
	s.nameAccess("probe", client.ConnectSocket(5, "10.0.0.1:40001", "10.0.0.2:7000"))
	s.requireEdges(t, connectEdge, "server:4 -> connect listen_connect recorded", "server:4 -> probe listen_connect likely")
}

func TestPollAfterOwnShutdownAnnouncesNoData(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	client.EnterAccess(unix.SYS_SHUTDOWN, nil, 3, unix.SHUT_RDWR).ExitAccess(0, nil).PollDescriptor(3, unix.POLLIN, unix.POLLIN).CloseDescriptor(3)
	server.SendPayload(4, "replaced")
	s.requireEdges(t, connectEdge)
}

// The client closed the connection inside its gap, and its table still has the descriptor.
func TestCloseAfterGapIsNotMatched(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	client.AddGap(event.GapOverflow, 1)
	server.ReceivePayload(4, "")
	client.ExitProcess(0)
	s.requireEdges(t, connectEdge)
}

func TestConnectInTheBacklogOfADeadServerIsNotPaired(t *testing.T) {
	s := newScenario()
	dead := s.AddScript("dead", "10.0.0.1").ListenSocket(3, "/run/agent.sock")
	client := s.AddScript("client", "10.0.0.1").ConnectSocket(3, "", "/run/agent.sock").SendPayload(3, "lost")
	dead.EndProcess(int64(unix.SIGKILL))
	server := s.AddScript("server", "10.0.0.1").ListenSocket(3, "/run/agent.sock")
	s.nameAccess("connect", client.ConnectSocket(4, "", "/run/agent.sock"))
	s.nameAccess("accept", server.AcceptConnection(3, 4, "/run/agent.sock", ""))
	s.nameAccess("send", client.SendPayload(4, "kept"))
	s.nameAccess("read", server.ReceivePayload(4, "kept"))
	s.requireEdges(t, "connect -> accept connect_accept likely", "send -> read send_receive likely", "dead:3 -> server:3 write_write likely")
}

func TestKilledWriterDoesNotShiftTheOffsets(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreatePipe(3, 4)
	s.nameAccess("start", parent.ForkChild().EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "lost"), 4, 1, 4).EndProcess(int64(unix.SIGKILL)))
	s.nameAccess("fork", parent)
	s.nameAccess("write", parent.ForkChild().WritePayload(4, "kept"))
	s.nameAccess("second-fork", parent)
	s.nameAccess("read", parent.ReadPayload(3, "kept"))
	s.requireEdges(t, forkEdge, "second-fork -> write fork_start recorded", "write -> read send_receive likely")
}

func TestCloseAfterGapPrecedesALaterEndOfStream(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("close", client.AddGap(event.GapOverflow, 1).CloseDescriptor(3))
	s.nameAccess("eof", server.SetTime(time.Second).ReceivePayload(4, ""))
	s.requireEdges(t, connectEdge, "close -> eof close_eof recorded")
}

func TestUnicastOnABroadcastSocketReachesNoOtherHost(t *testing.T) {
	s := newScenario()
	sender := s.AddScript("sender", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000").AddInput(unix.SYS_SETSOCKOPT, 0, nil, 3, unix.SOL_SOCKET, unix.SO_BROADCAST)
	s.nameAccess("send", sender.SendDatagram(3, "10.0.0.11:6000", "reload").SendDatagram(3, "10.0.0.2:6000", "reload"))
	s.nameAccess("read", s.AddScript("receiver", "10.0.0.2").BindDatagramSocket(3, "0.0.0.0:6000").ReceiveDatagram(3, "10.0.0.1:5000", "reload"))
	s.requireEdges(t, "send -> read send_receive recorded")
}

func TestFIFOThatAnUnrecordedProcessHoldsKeepsItsBytes(t *testing.T) {
	s := newScenario()
	status, _ := binary.Append(nil, binary.LittleEndian, &unix.Stat_t{Ino: 7, Mode: unix.S_IFIFO})
	openFIFO := func(name string, flags int) *eventtest.Process {
		return s.AddScript(name, "10.0.0.1").EnterAccess(unix.SYS_OPEN, eventtest.NewBuffers(event.RolePath, "/run/jobs"), 1, flags).ExitAccess(3, eventtest.NewBuffers(event.RoleFileStatus, status))
	}
	openFIFO("first", unix.O_WRONLY).WritePayload(3, "job-1").ExitProcess(0)
	openFIFO("second", unix.O_RDONLY).ReadPayload(3, "job-1").ExitProcess(0)
	openFIFO("third", unix.O_WRONLY).WritePayload(3, "job-2").ExitProcess(0)
	s.requireEdges(t, "first:3 -> second:3 send_receive likely")
}

func TestKilledWriterKeepsTheBytesThatWereReadBeforeTheNextWrite(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreatePipe(3, 4)
	addKilledWriter := func(name string) {
		s.nameAccess(name, parent.ForkChild().EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "data"), 4, 1, 4).EndProcess(int64(unix.SIGKILL)))
		s.nameAccess("fork-"+name, parent)
	}
	addKilledWriter("first")
	s.nameAccess("read", parent.ReadPayload(3, "d"))
	addKilledWriter("second")
	s.requireEdges(t, "fork-first -> first fork_start recorded", "fork-second -> second fork_start recorded", "first -> read send_receive likely")
}
