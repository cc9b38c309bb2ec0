package causal_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// connectScripts joins descriptor 3 of a client to descriptor 4 of a server on another host.
func connectScripts(s *scenario) (client, server *eventtest.Process) {
	server = s.AddScript("server", "10.0.0.2").ListenSocket(3, "0.0.0.0:7000")
	client = s.AddScript("client", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.2:7000")
	s.nameAccess("connect", client)
	s.nameAccess("accept", server.AcceptConnection(3, 4, "10.0.0.2:7000", "10.0.0.1:40000"))
	return client, server
}

const connectEdge = "connect -> accept connect_accept recorded"

func TestStreamIsMatchedByOffset(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("short-send", client.SendPayload(3, "abcdef").SetResult(4))
	s.nameAccess("second-send", client.SendPayload(3, "efgh"))
	s.nameAccess("poll", server.PollDescriptor(4, unix.POLLIN, unix.POLLIN))
	s.nameAccess("first-read", server.ReceivePayload(4, "ab"))
	s.nameAccess("second-read", server.ReceivePayload(4, "cdefgh"))
	s.nameAccess("answer", server.SendPayload(4, "ok"))
	s.nameAccess("close", server.CloseDescriptor(4))
	s.nameAccess("third-read", client.ReceivePayload(3, "ok"))
	s.nameAccess("eof", client.ReceivePayload(3, ""))
	s.requireEdges(t, connectEdge, "short-send -> poll send_ready recorded", "short-send -> first-read send_receive recorded",
		"second-send -> second-read send_receive recorded", "answer -> third-read send_receive recorded", "close -> eof close_eof recorded")
	if components := openIndex(t, s.Log, s.config).ListComponents(); len(components) != 0 {
		t.Errorf("a recorded server is listed as hidden: %+v", components)
	}
}

func TestSendWithoutExitStillReachesItsReceiver(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("send", client.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "half"), 3, 1, 4).EndProcess(int64(unix.SIGKILL)))
	s.nameAccess("read", server.ReceivePayload(4, "half"))
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestOffsetsAfterGapAreNotMatched(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("send", client.SendPayload(3, "a"))
	client.AddGap(event.GapOverflow, 1).SendPayload(3, "c")
	s.nameAccess("read", server.ReceivePayload(4, "a"))
	server.ReceivePayload(4, "b").ReceivePayload(4, "c")
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestReusedPortsArePairedInOrder(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("second-connect", client.CloseDescriptor(3).ConnectSocket(3, "10.0.0.1:40000", "10.0.0.2:7000"))
	s.nameAccess("second-accept", server.AcceptConnection(3, 5, "10.0.0.2:7000", "10.0.0.1:40000"))
	s.requireEdges(t, connectEdge, "second-connect -> second-accept connect_accept recorded")
}

func TestUnixSocket(t *testing.T) {
	s := newScenario()
	server := s.AddScript("server", "10.0.0.1").ListenSocket(3, "/run/lock.sock")
	s.AddScript("elsewhere", "10.0.0.2").ConnectSocket(3, "", "/run/lock.sock")
	client := s.AddScript("client", "10.0.0.1").ConnectSocket(3, "", "/run/lock.sock")
	s.nameAccess("connect", client)
	s.nameAccess("accept", server.AcceptConnection(3, 4, "/run/lock.sock", ""))
	s.nameAccess("send", client.SendPayload(3, "x"))
	s.nameAccess("read", server.ReceivePayload(4, "x"))
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestPipeAcrossFork(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreatePipe(3, 4)
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("start", child.DuplicateDescriptor(4, 1))
	s.nameAccess("parent-close", parent.CloseDescriptor(4))
	s.nameAccess("write", child.CloseDescriptor(4).WritePayload(1, "output"))
	s.nameAccess("exit", child.ExitProcess(0))
	s.nameAccess("read", parent.ReadPayload(3, "output"))
	s.nameAccess("eof", parent.ReadPayload(3, ""))
	s.nameAccess("wait", parent.WaitChild(child))
	s.requireEdges(t, "fork -> start fork_start recorded", "write -> read send_receive recorded",
		"exit -> eof close_eof recorded", "exit -> wait exit_wait recorded")
}

func TestPIDsAreMatchedWithinTheirNamespace(t *testing.T) {
	s := newScenario()
	var inits, workers []*eventtest.Process
	var expected []string
	parent := s.AddScript("parent", "10.0.0.1")
	for index, name := range []string{"a", "b"} {
		first := parent.ForkChildWithPID(1, uint32(5000+index))
		s.nameAccess("fork-init-"+name, parent)
		inits, workers = append(inits, first), append(workers, first.ForkChildWithPID(2, 2))
		s.nameAccess("fork-worker-"+name, first)
	}
	for index, name := range []string{"a", "b"} {
		s.nameAccess("exit-worker-"+name, workers[index].ExitProcess(0))
		s.nameAccess("wait-worker-"+name, inits[index].WaitChild(workers[index]))
		s.nameAccess("exit-init-"+name, inits[index].ExitProcess(0))
		s.nameAccess("wait-init-"+name, parent.EnterAccess(unix.SYS_WAIT4, nil, -1, 0).ExitAccess(5000+index, nil))
		for _, edge := range []string{"fork-init-# -> fork-worker-# fork_start", "fork-worker-# -> exit-worker-# fork_start",
			"exit-worker-# -> wait-worker-# exit_wait", "exit-init-# -> wait-init-# exit_wait"} {
			expected = append(expected, strings.ReplaceAll(edge, "#", name)+" recorded")
		}
	}
	s.requireEdges(t, expected...)
}

func TestPipeWithSeveralWritersIsInferred(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreatePipe(3, 4)
	for _, name := range []string{"a", "b"} {
		child := parent.ForkChild()
		s.nameAccess("fork-"+name, parent)
		s.nameAccess("write-"+name, child.WritePayload(4, name))
	}
	s.nameAccess("read", parent.ReadPayload(3, "ab"))
	s.requireEdges(t, "fork-a -> write-a fork_start recorded", "fork-b -> write-b fork_start recorded",
		"write-a -> read send_receive likely", "write-b -> read send_receive likely")
}

// The poll reported the first write, which the child read. An edge from the second would close a cycle.
func TestPollOfDataThatAnotherProcessReads(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreateSocketPair(3, 4)
	writer := parent.ForkChild()
	s.nameAccess("fork-writer", parent)
	s.nameAccess("write", writer.WritePayload(4, "a"))
	reader := parent.PollDescriptor(3, unix.POLLIN, unix.POLLIN).ForkChild()
	s.nameAccess("fork-reader", parent)
	s.nameAccess("read", reader.ReadPayload(3, "a"))
	s.nameAccess("ask", parent.WritePayload(3, "?"))
	s.nameAccess("read-question", writer.ReadPayload(4, "?"))
	writer.WritePayload(4, "b")
	parent.CloseDescriptor(4).CloseDescriptor(3)
	s.requireEdges(t, "fork-writer -> write fork_start recorded", "fork-reader -> read fork_start recorded",
		"write -> read send_receive recorded", "ask -> read-question send_receive recorded")
}

func TestPollOfDataThatIsSpliced(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("first-send", client.SendPayload(3, "a"))
	s.nameAccess("poll", server.PollDescriptor(4, unix.POLLIN, unix.POLLIN))
	s.nameAccess("splice", server.EnterAccess(unix.SYS_SPLICE, nil, 4, 0, 9, 0, 1).ExitAccess(1, nil))
	s.nameAccess("second-send", client.SendPayload(3, "b"))
	s.nameAccess("read", server.ReceivePayload(4, "b"))
	s.requireEdges(t, connectEdge, "first-send -> poll send_ready recorded", "first-send -> splice send_receive recorded", "second-send -> read send_receive recorded")
}

// A TCP socket reports POLLHUP until it is connected.
func TestPollBeforeConnectAnnouncesNoData(t *testing.T) {
	s := newScenario()
	server := s.AddScript("server", "10.0.0.2").ListenSocket(3, "0.0.0.0:7000")
	client := s.AddScript("client", "10.0.0.1").OpenSocket(3, unix.AF_INET, unix.SOCK_STREAM).PollDescriptor(3, unix.POLLIN, unix.POLLHUP)
	s.nameAccess("connect", client.EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, eventtest.EncodeAddress("10.0.0.2:7000")), 3).
		ExitAccess(0, eventtest.NewBuffers(event.RoleLocalAddress, eventtest.EncodeAddress("10.0.0.1:40000"))))
	s.nameAccess("accept", server.AcceptConnection(3, 4, "10.0.0.2:7000", "10.0.0.1:40000"))
	s.nameAccess("send", server.SendPayload(4, "hello"))
	s.nameAccess("read", client.ReceivePayload(3, "hello"))
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestSocketPairAndSignal(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreateSocketPair(3, 4)
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("send", child.SendPayload(3, "ready"))
	s.nameAccess("read", parent.ReceivePayload(4, "ready"))
	s.nameAccess("kill", parent.SendSignal(child, unix.SIGUSR1))
	s.nameAccess("signal", child.HandleSignal(unix.SIGUSR1, parent))
	s.requireEdges(t, "fork -> send fork_start recorded", "send -> read send_receive recorded", "kill -> signal kill_signal recorded")
}

func TestEveryCallThatSendsASignal(t *testing.T) {
	for _, call := range []event.Call{unix.SYS_TKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_TGKILL, unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL} {
		s := newScenario()
		sender, other, target := s.AddScript("sender", "10.0.0.1"), s.AddScript("other", "10.0.0.1"), s.AddScript("target", "10.0.0.1")
		for descriptor, receiver := range []*eventtest.Process{other, target} {
			arguments := []int{int(receiver.PID), int(unix.SIGUSR1)}
			switch call {
			case unix.SYS_TGKILL, unix.SYS_RT_TGSIGQUEUEINFO:
				arguments = []int{int(receiver.PID), int(receiver.PID), int(unix.SIGUSR1)}
			case unix.SYS_PIDFD_SEND_SIGNAL:
				sender.EnterAccess(unix.SYS_PIDFD_OPEN, nil, int(receiver.PID)).ExitAccess(3+descriptor, nil)
				arguments[0] = 3 + descriptor
			default:
			}
			sender.EnterAccess(call, nil, arguments...).ExitAccess(0, nil)
		}
		s.nameAccess("kill", sender)
		s.nameAccess("signal", target.HandleSignal(unix.SIGUSR1, sender))
		s.requireEdges(t, "kill -> signal kill_signal recorded")
	}
}

func TestSemaphoreSharedAcrossFork(t *testing.T) {
	const address = 0x7f0000001000
	s := newScenario()
	parent, other := s.AddScript("parent", "10.0.0.1"), s.AddScript("other", "10.0.0.1")
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("take", parent.EnterAccess(event.CallSemaphoreWait, nil, address).ExitAccess(0, nil))
	s.nameAccess("attempt", child.EnterAccess(event.CallSemaphoreWait, nil, address).ExitAccess(-int(unix.EAGAIN), nil))
	s.nameAccess("wait", child.EnterAccess(event.CallSemaphoreWait, nil, address))
	other.EnterAccess(event.CallSemaphorePost, nil, address).ExitAccess(0, nil)
	s.nameAccess("post", parent.EnterAccess(event.CallSemaphorePost, nil, address).ExitAccess(0, nil))
	child.ExitAccess(0, nil)
	s.requireEdges(t, "fork -> attempt fork_start recorded", "take -> attempt write_read likely", "post -> wait release_acquire likely")
}

func TestReceiveOfZeroBytesIsNotEndOfFile(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	client.EnterAccess(unix.SYS_RECVFROM, nil, 3, 1, 0).ExitAccess(0, nil)
	server.CloseDescriptor(4)
	s.requireEdges(t, connectEdge)
}

func TestFileWrittenBySendfileOrExchanged(t *testing.T) {
	s := newScenario()
	p, q := s.AddScript("p", "10.0.0.1"), s.AddScript("q", "10.0.0.1")
	q.OpenFile(3, "/var/state", unix.O_RDONLY)
	s.nameAccess("first-open", q)
	s.nameAccess("copy", p.OpenFile(3, "/var/state", unix.O_WRONLY).EnterAccess(unix.SYS_SENDFILE, nil, 3, 4, 0, 1).ExitAccess(1, nil))
	s.nameAccess("read", q.ReadPayload(3, "1"))
	paths := eventtest.NewBuffers(event.RolePath, "/var/next").Append(event.RolePath, []byte("/var/other"))
	s.nameAccess("exchange", p.EnterAccess(unix.SYS_RENAMEAT2, paths, unix.AT_FDCWD, 1, unix.AT_FDCWD, 1, unix.RENAME_EXCHANGE).ExitAccess(0, nil))
	s.nameAccess("second-open", q.OpenFile(4, "/var/next", unix.O_RDONLY))
	s.requireEdges(t, "first-open -> copy read_write likely", "copy -> read write_read likely", "exchange -> second-open write_read likely")
	if basis := s.findEdge(t, "exchange", "second-open").Evidence.Basis; basis == infer.BasisUnknownSource {
		t.Error("the exchanged path is taken to be absent")
	}
}

// The value is sent by sendfile, so the bytes that follow it are not that value.
func TestSendfileInterruptsTheDecoder(t *testing.T) {
	s := newScenario()
	writer := s.addClient("p", "10.0.0.1", storeAddress)
	writer.SendPayload(storeSocket, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$4\r\n").EnterAccess(unix.SYS_SENDFILE, nil, storeSocket, 4, 0, 6).ExitAccess(6, nil)
	writer.ReceivePayload(storeSocket, okReply).SendPayload(storeSocket, "PING\r\n").ReceivePayload(storeSocket, "+PONG\r\n")
	if statistics := openIndex(t, s.Log, s.config).ListComponents()[0].Statistics; statistics.DecodedSize != int64(len("PING\r\n+PONG\r\n")) {
		t.Errorf("the statistics are %+v, expected only the PING to be decoded", statistics)
	}
}

func TestDuplicateDatagramsAreInferred(t *testing.T) {
	const source, destination = "10.0.0.1:5000", "10.0.0.2:6000"
	s := newScenario()
	receiver := s.AddScript("receiver", "10.0.0.2").BindDatagramSocket(3, "0.0.0.0:6000")
	sender := s.AddScript("sender", "10.0.0.1").BindDatagramSocket(3, source)
	s.nameAccess("first-beat", sender.SendDatagram(3, destination, "beat"))
	s.nameAccess("second-beat", sender.SendDatagram(3, destination, "beat"))
	s.nameAccess("unique", sender.SendDatagram(3, destination, "unique"))
	s.nameAccess("read-unique", receiver.ReceiveDatagram(3, source, "unique"))
	s.nameAccess("read-duplicate", receiver.ReceiveDatagram(3, source, "unique"))
	s.nameAccess("read-beat", receiver.ReceiveDatagram(3, source, "beat"))
	s.requireEdges(t, "unique -> read-unique send_receive recorded", "unique -> read-duplicate send_receive recorded",
		"first-beat -> read-beat send_receive likely")
}

func TestSharedFileAndLock(t *testing.T) {
	s := newScenario()
	p, q := s.AddScript("p", "10.0.0.1"), s.AddScript("q", "10.0.0.1")
	p.OpenFile(3, "/run/lock", unix.O_RDONLY).LockFile(3, unix.LOCK_EX)
	q.OpenFile(3, "/run/lock", unix.O_RDONLY).EnterAccess(unix.SYS_FLOCK, nil, 3, unix.LOCK_EX)
	s.nameAccess("acquire", q)
	s.nameAccess("write", p.OpenFile(4, "/var/state", unix.O_WRONLY|unix.O_TRUNC).WritePayload(4, "1"))
	s.nameAccess("release", p.CloseDescriptor(3))
	s.nameAccess("open", q.ExitAccess(0, nil).OpenFile(4, "/var/state", unix.O_RDONLY))
	q.ReadPayload(4, "1")
	s.AddScript("elsewhere", "10.0.0.2").OpenFile(4, "/var/state", unix.O_RDONLY)
	s.requireEdges(t, "release -> acquire release_acquire likely", "write -> open write_read likely")
}

func TestLockOnInheritedDescriptionOutlivesTheChild(t *testing.T) {
	s := newScenario()
	shell, other := s.AddScript("shell", "10.0.0.1").OpenFile(9, "/run/lock", unix.O_RDONLY), s.AddScript("other", "10.0.0.1")
	locker := shell.ForkChild()
	s.nameAccess("first-fork", shell)
	s.nameAccess("lock", locker.LockFile(9, unix.LOCK_EX))
	locker.ExitProcess(0)
	unlocker := shell.ForkChild()
	s.nameAccess("second-fork", shell)
	s.nameAccess("unlock", unlocker.LockFile(9, unix.LOCK_UN))
	s.nameAccess("acquire", other.OpenFile(3, "/run/lock", unix.O_RDONLY).LockFile(3, unix.LOCK_EX))
	s.requireEdges(t, "first-fork -> lock fork_start recorded", "second-fork -> unlock fork_start recorded",
		"lock -> unlock write_write likely", "unlock -> acquire release_acquire likely")
}

func TestRecordedOrder(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	getID := func(process *eventtest.Process) causal.AccessID {
		return causal.AccessID{Process: process.Index, Number: process.GetLastAccess()}
	}
	send, laterSend := getID(client.SendPayload(3, "a")), getID(client.SendPayload(3, "b"))
	read := getID(server.ReceivePayload(4, "a"))
	inChild := getID(server.ForkChild().CloseDescriptor(4))
	order := plan.NewRecordedOrder(openIndex(t, s.Log, s.config))
	for _, query := range []struct {
		before, after causal.AccessID
		expected      bool
	}{{send, inChild, true}, {send, read, false}, {laterSend, inChild, false}, {inChild, send, false}, {send, laterSend, true}} {
		if actual, err := order.IsOrdered(t.Context(), query.before, query.after); err != nil || actual != query.expected {
			t.Errorf("IsOrdered(%v, %v) = %t, %v; expected %t", query.before, query.after, actual, err, query.expected)
		}
	}
}

// The order log has several sections, and the queries jump between them in both directions.
func TestRecordedOrderInALongLog(t *testing.T) {
	t.Parallel()
	const roundCount, queryCount = 140_000, 60
	s := newScenario()
	client, server := connectScripts(s)
	sends, replies := make([]causal.AccessID, roundCount), make([]causal.AccessID, roundCount)
	for round := range roundCount {
		sends[round] = causal.AccessID{Process: client.Index, Number: client.SendPayload(3, "a").GetLastAccess()}
		replies[round] = causal.AccessID{Process: server.Index, Number: server.ReceivePayload(4, "a").SendPayload(4, "b").GetLastAccess()}
		client.ReceivePayload(3, "b")
	}
	index, random := openIndex(t, s.Log, s.config), rand.New(rand.NewPCG(1, 1))
	reused := plan.NewRecordedOrder(index)
	for query := range queryCount {
		send, reply := 1+random.IntN(roundCount-2), random.IntN(roundCount)
		if query%2 == 0 {
			reply = send - 1 + random.IntN(3)
		}
		for _, order := range []*plan.RecordedOrder{plan.NewRecordedOrder(index), reused} {
			isSendFirst, sendErr := order.IsOrdered(t.Context(), sends[send], replies[reply])
			isReplyFirst, replyErr := order.IsOrdered(t.Context(), replies[reply], sends[send])
			if sendErr != nil || replyErr != nil || isSendFirst != (send <= reply) || isReplyFirst != (reply < send) {
				t.Fatalf("send %d precedes reply %d: %t, %v; follows it: %t, %v", send, reply, isSendFirst, sendErr, isReplyFirst, replyErr)
			}
		}
	}
}
