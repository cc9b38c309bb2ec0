package causal_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// requireReplayOrder fails unless a replay enters the access named cause before the next access of affected.
func (s *scenario) requireReplayOrder(t *testing.T, affected *eventtest.Process) {
	t.Helper()
	effect := causal.AccessID{Process: affected.Index, Number: affected.PollDescriptor(0, unix.POLLIN, 0).GetLastAccess()}
	index := openIndex(t, s.Log, s.config)
	for process := range s.ListProcesses() {
		for cause := (causal.AccessID{Process: process}); cause.Number <= s.ListProcesses()[process].AccessCount; cause.Number++ {
			if s.names[cause.Format(s.ListProcesses())] == "cause" && plan.NewEnforcedOrder(index, true).IsOrdered(t.Context(), cause, effect) && index.CountRejected() == 0 {
				return
			}
		}
	}
	t.Errorf("the edges are %+v, expected a path from the cause and no rejection", listEdges(t, index))
}

func TestRedisRequestFollowsAnUnnamedCause(t *testing.T) {
	for name, texts := range map[string][4]string{
		"memory":  {"SET other large", okReply, "SET mtu 1", "-OOM command not allowed\r\n"},
		"pause":   {"CLIENT PAUSE 1000", okReply, "SET mtu 1", ""},
		"save":    {"BGSAVE", okReply, "BGSAVE", "-ERR Background save already in progress\r\n"},
		"clients": {"CLIENT SETNAME a", okReply, "CLIENT LIST", encodeBulk("name=a")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q, _ := s.addClients()
			p.addCommand("cause", 0, 5, texts[0], texts[1])
			q.addCommand("effect", 10, 15, texts[2], texts[3])
			s.requireReplayOrder(t, q.Process)
		})
	}
}

func TestSuccessFollowsTheEndOfARefusal(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("refused", 0, 5, "SET mtu 1", "-OOM command not allowed\r\n")
	p.addCommand("cause", 10, 15, "DEL other", ":1\r\n")
	q.addCommand("effect", 20, 25, "SET mtu 1", okReply)
	s.requireReplayOrder(t, q.Process)
}

func TestRequestsOnOtherKeysStayUnordered(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.1", storeAddress)
	p.addCommand("first", 0, 5, "PING;SET a 1", "+PONG\r\n"+okReply)
	q.addCommand("second", 10, 15, "SELECT 0;SET b 1 NX", okReply+okReply)
	if edges := listEdges(t, openIndex(t, s.Log, s.config)); len(edges) > 0 {
		t.Errorf("the edges are %+v, expected none", edges)
	}
}

func TestStatementFollowsOneWithoutAKnownEffect(t *testing.T) {
	for _, statements := range [][2]string{
		{"FETCH 1 FROM jobs", "FETCH 1 FROM jobs"},
		{"SELECT v FROM jobs FOR SHARE", "SELECT v FROM pg_locks"},
		{"SELECT pg_advisory_lock_shared(1)", "SELECT v FROM pg_locks"},
	} {
		s := newScenario()
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		p.addStatement("cause", 10, statements[0], "1")
		q.addStatement("effect", 30, statements[1], "2")
		s.requireReplayOrder(t, q.Process)
	}
}

func TestFailedConnectFollowsTheLastRequestToItsMachine(t *testing.T) {
	for _, address := range []string{storeAddress, "10.0.0.100:22"} {
		for _, errno := range []unix.Errno{unix.ECONNREFUSED, unix.EINPROGRESS} {
			s, _, affected := newScriptPair()
			s.addClient("p", "10.0.0.1", storeAddress).addCommand("cause", 0, 0, "SHUTDOWN", "")
			affected.ConnectSocket(3, "10.0.0.1:5000", address).SetErrno(errno).CloseDescriptor(3)
			s.requireReplayOrder(t, affected)
		}
	}
}

func TestResetFollowsARequestThatWasSentDuringTheWait(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addExchange("waiting", 0, 0, "GET /slow HTTP/1.1\r\nHost: a\r\n\r\n", "")
	p.addHTTPRequest("cause", 10, "GET /restart", "", "", "1")
	s.requireReplayOrder(t, q.ReceivePayload(storeSocket, "").SetErrno(unix.ECONNRESET))
}

func TestLockFileFollowsItsHolderUnderAnotherPath(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		s, holder, waiter := newScriptPair()
		changePath(holder, unix.SYS_MKDIR, "/run/lock/job")
		changePath(waiter, unix.SYS_MKDIR, "/var/lock/job").SetErrno(unix.EEXIST)
		if isReleased {
			changePath(holder, unix.SYS_RMDIR, "/run/lock/job")
			changePath(waiter, unix.SYS_MKDIR, "/var/lock/job")
		}
		s.nameAccess("cause", holder)
		s.requireReplayOrder(t, waiter)
	}
}

func TestReadFollowsEachChangeInAPrivilegedCommandLine(t *testing.T) {
	for command, path := range map[string]string{
		"sh,-c,ip route show 10.2.0.0/16 | grep -q . || ip route add 10.2.0.0/16 dev lo": "/proc/net/route",
		"sh,-c,iptables -C INPUT -j DROP||iptables -A INPUT -j DROP":                     "/proc/net/ip_tables_names",
		"sh,-c,echo 1 >/proc/sys/vm/swappiness":                                          "/proc/sys/vm/swappiness",
		"sysctl,-w,kernel.msgmax=9000":                                                   "/proc/sys/kernel/msgmax",
		"tee,/proc/sys/net/ipv4/ip_default_ttl":                                          "/proc/sys/net/ipv4/ip_default_ttl",
		"ip,netns,exec,blue,nft,add,table,inet,guard":                                    "/proc/net/ip_tables_names",
	} {
		t.Run(command, func(t *testing.T) {
			s, writer, reader := newScriptPair()
			buffers := eventtest.NewBuffers(event.RolePath, "/usr/bin/sudo")
			for argument := range strings.SplitSeq("sudo,"+command, ",") {
				buffers = buffers.Append(event.RoleArgument, []byte(argument))
			}
			s.nameAccess("cause", writer.EnterAccess(unix.SYS_EXECVE, buffers).AddInput(event.CallUnrecordedExec, 0, nil).EndProcess(0))
			s.requireReplayOrder(t, reader.OpenFile(3, path, unix.O_RDONLY).ReadPayload(3, "1"))
		})
	}
}

func (s *scenario) requirePeers(t *testing.T, expected string) {
	t.Helper()
	var peers []string
	for _, component := range openIndex(t, s.Log, s.config).ListComponents() {
		peers = append(peers, fmt.Sprint(component.Name, " ", component.RequestCount))
	}
	if actual := strings.Join(peers, ", "); actual != expected {
		t.Errorf("the peers and their request counts are %q, expected %q", actual, expected)
	}
}

func TestRequestToADiscoveredAddressIsDecoded(t *testing.T) {
	s, client, _ := newScriptPair()
	client.BindDatagramSocket(3, "10.0.0.1:5000").SendDatagram(3, "10.0.0.255:7000", "discover").ReceiveDatagram(3, "10.0.0.9:7000", "ok")
	client.SendDatagram(3, "10.0.0.9:7000", "set mtu 9000").ReceiveDatagram(3, "10.0.0.9:7000", "ok")
	s.requirePeers(t, "10.0.0.255:7000 1, 10.0.0.9:7000 1")
}

func TestRequestOnAPassedSocketIsDecoded(t *testing.T) {
	s, sender, receiver := newScriptPair()
	s.passDescriptor(sender.ConnectSocket(5, "10.0.0.1:5000", storeAddress), receiver, unix.Stat_t{Mode: unix.S_IFSOCK})
	s.nameAccess("write", receiver.SendPayload(5, encodeCommands("SET mtu 9000")))
	receiver.ReceivePayload(5, okReply)
	s.addClient("reader", "10.0.0.1", storeAddress).addCommand("read", 0, 5, "GET mtu", encodeBulk("9000"))
	s.findEdge(t, "write", "read")
	s.requirePeers(t, storeAddress+" 2")
}

func TestCommandsOnAConsoleAreRequests(t *testing.T) {
	s, first, second := newScriptPair()
	status := eventtest.NewBuffers(event.RoleFileStatus, encodeFields(unix.Stat_t{Mode: unix.S_IFCHR, Rdev: unix.Mkdev(188, 0)}))
	first.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/dev/ttyUSB0"), unix.AT_FDCWD, 1, unix.O_RDWR).ExitAccess(3, status)
	s.nameAccess("cause", first.WritePayload(3, "set mtu 9000\n"))
	first.ReadPayload(3, "ok\n")
	second.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/dev/serial/by-id/a"), unix.AT_FDCWD, 1, unix.O_RDWR).ExitAccess(3, status)
	s.requireReplayOrder(t, second.WritePayload(3, "get mtu\n").ReadPayload(3, "9000\n"))
	s.requirePeers(t, "/dev/ttyUSB0 2")
}

func TestRestartedReceiveIsNoFailure(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.1", storeAddress)
	p.SendPayload(3, encodeCommands("SET a 1")).ReceivePayload(3, okReply)
	q.SendPayload(3, encodeCommands("SET b 1")).ReceivePayload(3, "").SetErrno(event.ErrnoRestart).ReceivePayload(3, okReply)
	if edges := listEdges(t, openIndex(t, s.Log, s.config)); len(edges) > 0 {
		t.Errorf("the edges are %+v, expected none", edges)
	}
}

func TestPrivilegedReadOfASettingIsNoWrite(t *testing.T) {
	const path = "/proc/sys/net/ipv4/ip_default_ttl"
	for _, command := range []string{"cat " + path, "sh -c 'read value <" + path + "'"} {
		s, monitor, reader := newScriptPair()
		buffers := eventtest.NewBuffers(event.RolePath, "/usr/bin/sudo").Append(event.RoleArgument, []byte("sudo "+command))
		monitor.EnterAccess(unix.SYS_EXECVE, buffers).AddInput(event.CallUnrecordedExec, 0, nil).EndProcess(0)
		reader.OpenFile(3, path, unix.O_RDONLY).ReadPayload(3, "1")
		if edges := listEdges(t, openIndex(t, s.Log, s.config)); len(edges) > 0 {
			t.Errorf("the edges of %q are %+v, expected none", command, edges)
		}
	}
}

func TestPassedSocketOfAnotherDatabaseHasNoKeys(t *testing.T) {
	s, sender, receiver := newScriptPair()
	sender.ConnectSocket(5, "10.0.0.1:5000", storeAddress).SendPayload(5, encodeCommands("SELECT 3")).ReceivePayload(5, okReply)
	s.passDescriptor(sender, receiver, unix.Stat_t{Mode: unix.S_IFSOCK})
	receiver.SendPayload(5, encodeCommands("SET mtu 9000")).ReceivePayload(5, okReply)
	s.addClient("writer", "10.0.0.1", storeAddress).addCommand("write", 0, 5, "SET mtu 1500", okReply)
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		if edge.Rule.String() == "write_write" {
			t.Errorf("the edge %+v links the keys of two databases", edge)
		}
	}
}
