package causal_test

import (
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// These tests cover the channels within one host other than pipes and stream sockets.

const masterDescriptor, slaveDescriptor = 3, 4

func encodeFields(fields ...any) (encoded []byte) {
	for _, field := range fields {
		encoded, _ = binary.Append(encoded, binary.LittleEndian, field)
	}
	return encoded
}

func openDevice(process *eventtest.Process, descriptor int, path string) *eventtest.Process {
	status := eventtest.NewBuffers(event.RoleFileStatus, encodeFields(unix.Stat_t{Mode: unix.S_IFCHR}))
	return process.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, path), unix.AT_FDCWD, 1, unix.O_RDWR).ExitAccess(descriptor, status)
}

// spawnOnTerminal returns a child whose controlling terminal is /dev/pts/7. The names of its accesses end in suffix.
func spawnOnTerminal(s *scenario, parent *eventtest.Process, suffix string) *eventtest.Process {
	openDevice(parent, masterDescriptor, "/dev/ptmx").AddInput(unix.SYS_IOCTL, 0, eventtest.NewBuffers(event.RoleStruct, encodeFields(uint32(7))), masterDescriptor, unix.TIOCGPTN)
	child := parent.ForkChild()
	s.nameAccess("fork"+suffix, parent)
	s.nameAccess("start"+suffix, child.CloseDescriptor(masterDescriptor))
	return openDevice(child.AddInput(unix.SYS_SETSID, 0, nil), slaveDescriptor, "/dev/pts/7")
}

const forkEdge = "fork -> start fork_start recorded"

func TestTerminalIsMatchedByTextAndTime(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1")
	child := spawnOnTerminal(s, parent, "")
	s.nameAccess("banner", child.WritePayload(slaveDescriptor, "welcome\n"))
	s.nameAccess("prompt", child.WritePayload(slaveDescriptor, "name? "))
	s.nameAccess("poll", parent.PollDescriptor(masterDescriptor, unix.POLLIN, unix.POLLIN))
	s.nameAccess("read-banner", parent.ReadPayload(masterDescriptor, "welcome\r\n"))
	s.nameAccess("read-prompt", parent.ReadPayload(masterDescriptor, "name? "))
	s.nameAccess("answer", parent.WritePayload(masterDescriptor, "bobx\x7f\r"))
	s.nameAccess("read-answer", openDevice(child, 5, "/dev/tty").ReadPayload(5, "bob\n"))
	s.nameAccess("interrupt", parent.WritePayload(masterDescriptor, "\x03"))
	s.nameAccess("handler", child.EnterAccess(event.CallSignal, eventtest.NewBuffers(event.RoleStruct, encodeFields([5]int32{int32(unix.SIGINT), 0, 0x80}))).ExitAccess(0, nil))
	s.nameAccess("close", child.CloseDescriptor(5))
	s.nameAccess("exit", child.ExitProcess(0))
	s.nameAccess("hangup", parent.ReadPayload(masterDescriptor, "").SetErrno(unix.EIO))
	s.requireEdges(t, forkEdge, "banner -> poll send_ready likely", "banner -> read-banner send_receive recorded", "prompt -> read-prompt send_receive recorded",
		"answer -> read-answer send_receive likely", "interrupt -> handler kill_signal likely", "close -> hangup close_eof recorded", "exit -> hangup close_eof recorded")
}

func TestEchoAndReusedTerminalNumber(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1")
	spawnOnTerminal(s, parent, "-first").WritePayload(slaveDescriptor, "unread").ExitProcess(0)
	child := spawnOnTerminal(s, parent.CloseDescriptor(masterDescriptor), "")
	s.nameAccess("send", parent.WritePayload(masterDescriptor, "y\r"))
	s.nameAccess("receive", child.ReadPayload(slaveDescriptor, "y\n"))
	s.nameAccess("repeat", child.WritePayload(slaveDescriptor, "y\n"))
	s.nameAccess("echo-or-repeat", parent.ReadPayload(masterDescriptor, "y\r\n"))
	s.requireEdges(t, forkEdge, "fork-first -> start-first fork_start recorded", "send -> receive send_receive recorded", "repeat -> echo-or-repeat send_receive likely")
}

// The second terminal has the number of the first, and its master is not recorded.
func TestSlaveThatIsOpenedAfterTheMasterWasClosed(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1")
	spawnOnTerminal(s, parent, "").ExitProcess(0)
	parent.WritePayload(masterDescriptor, "yes\r").CloseDescriptor(masterDescriptor)
	openDevice(s.AddScript("other", "10.0.0.1"), slaveDescriptor, "/dev/pts/7").PollDescriptor(slaveDescriptor, unix.POLLIN, unix.POLLIN).ReadPayload(slaveDescriptor, "yes\n")
	s.requireEdges(t, forkEdge)
}

// An unrecorded program made the counter readable. An edge from the write to the poll would close a cycle.
func TestPollDoesNotFollowALaterWrite(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		s, one := newScenario(), string(encodeFields(uint64(1)))
		parent := s.AddScript("parent", "10.0.0.1").EnterAccess(unix.SYS_EVENTFD2, nil, 0, unix.EFD_SEMAPHORE).ExitAccess(3, nil)
		child := parent.PollDescriptor(3, unix.POLLIN, unix.POLLIN).ForkChild()
		s.nameAccess("fork", parent)
		s.nameAccess("start", child.WritePayload(3, one))
		expected := []string{forkEdge}
		if isRead {
			s.nameAccess("read", parent.ReadPayload(3, one))
			expected = append(expected, "start -> read send_receive recorded")
		}
		parent.WritePayload(1, "done").CloseDescriptor(3)
		s.requireEdges(t, expected...)
	}
}

func TestEventCounterIsMatchedByValue(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").EnterAccess(unix.SYS_EVENTFD2, nil, 0, unix.EFD_SEMAPHORE).ExitAccess(3, nil)
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("start", child.WritePayload(3, string(encodeFields(uint64(2)))))
	s.nameAccess("add-one", child.WritePayload(3, string(encodeFields(uint64(1)))))
	for _, name := range []string{"first", "second", "third"} {
		s.nameAccess(name, parent.ReadPayload(3, string(encodeFields(uint64(1)))))
	}
	s.requireEdges(t, forkEdge, "start -> first send_receive recorded", "start -> second send_receive recorded", "add-one -> third send_receive recorded")
}

func TestSystemVSemaphore(t *testing.T) {
	const undoFlag = 0x1000
	s := newScenario()
	p, q, r := s.AddScript("p", "10.0.0.1"), s.AddScript("q", "10.0.0.1"), s.AddScript("r", "10.0.0.1")
	change := func(name string, process *eventtest.Process, number, amount, flags int16) {
		operation := eventtest.NewBuffers(event.RoleStruct, encodeFields(number, amount, flags))
		s.nameAccess(name, process.EnterAccess(unix.SYS_SEMOP, operation, 42, 1, 1).ExitAccess(0, nil))
	}
	change("other-host", s.AddScript("elsewhere", "10.0.0.2"), 0, 1, 0)
	change("other-number", p, 1, 1, 0)
	change("p-posts", p, 0, 1, 0)
	change("q-posts", q, 0, 1, 0)
	change("r-takes", r, 0, -2, undoFlag)
	change("p-sees-zero", p, 0, 0, 0)
	s.nameAccess("r-exits", r.ExitProcess(0))
	change("q-takes", q, 0, -1, 0)
	s.requireEdges(t, "p-posts -> r-takes release_acquire likely", "q-posts -> r-takes release_acquire likely",
		"r-takes -> p-sees-zero release_acquire likely", "r-exits -> q-takes release_acquire likely")
}

func TestSequencedPacketsAreCounted(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").EnterAccess(unix.SYS_SOCKETPAIR, nil, unix.AF_UNIX, unix.SOCK_SEQPACKET, 0, 1).
		ExitAccess(0, eventtest.NewBuffers(event.RoleStruct, encodeFields([]int32{3, 4})))
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("start", child.SendPayload(3, "truncated"))
	s.nameAccess("second-send", child.SendPayload(3, "x"))
	s.nameAccess("first-read", parent.ReceivePayload(4, "t"))
	s.nameAccess("second-read", parent.ReceivePayload(4, "x"))
	s.requireEdges(t, forkEdge, "start -> first-read send_receive recorded", "second-send -> second-read send_receive recorded")
}

func TestUrgentDataDoesNotAdvanceTheStream(t *testing.T) {
	s := newScenario()
	client, server := connectScripts(s)
	s.nameAccess("send", client.SendPayload(3, "a"))
	server.EnterAccess(unix.SYS_RECVFROM, nil, 4, 1, 1, unix.MSG_OOB).ExitAccess(1, eventtest.NewBuffers(event.RolePayload, "!"))
	client.SendPayload(3, "!")
	s.nameAccess("read", server.ReceivePayload(4, "a"))
	s.requireEdges(t, connectEdge, "send -> read send_receive recorded")
}

func TestBrokenPipeFollowsTheCloseOfItsReader(t *testing.T) {
	s := newScenario()
	parent := s.AddScript("parent", "10.0.0.1").CreatePipe(3, 4)
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("start", child.CloseDescriptor(3))
	s.nameAccess("write", parent.CloseDescriptor(3).WritePayload(4, "x").SetErrno(unix.EPIPE))
	s.requireEdges(t, forkEdge, "start -> write close_eof recorded")
}

func TestMergedQueuedAndFatalSignals(t *testing.T) {
	s := newScenario()
	parent, sender := s.AddScript("parent", "10.0.0.1"), s.AddScript("sender", "10.0.0.1")
	child := parent.ForkChild()
	s.nameAccess("fork", parent)
	s.nameAccess("start", child.EnterAccess(unix.SYS_SIGNALFD4, nil, -1).ExitAccess(3, nil))
	s.nameAccess("first-kill", sender.SendSignal(child, unix.SIGUSR1))
	s.nameAccess("merged-kill", sender.SendSignal(child, unix.SIGUSR1))
	s.nameAccess("handler", child.HandleSignal(unix.SIGUSR1, sender))
	s.nameAccess("queued-kill", sender.SendSignal(child, unix.SIGUSR2))
	s.nameAccess("read", child.ReadPayload(3, string(encodeFields([32]uint32{uint32(unix.SIGUSR2), 0, 0, sender.PID}))))
	s.nameAccess("fatal-kill", sender.SendSignal(child, unix.SIGKILL))
	s.nameAccess("wait", parent.WaitChild(child.EndProcess(int64(unix.SIGKILL))))
	s.requireEdges(t, forkEdge, "first-kill -> handler kill_signal recorded", "merged-kill -> handler kill_signal likely",
		"queued-kill -> read kill_signal recorded", "read -> wait exit_wait recorded", "fatal-kill -> wait kill_signal recorded")
}

func TestLocksThatACloseReleases(t *testing.T) {
	const path = "/run/lock"
	lockRecords := func(process *eventtest.Process) *eventtest.Process {
		lock := eventtest.NewBuffers(event.RoleStruct, encodeFields([4]int64{unix.F_WRLCK}))
		return process.EnterAccess(unix.SYS_FCNTL, lock, 3, unix.F_SETLKW, 1).ExitAccess(0, nil)
	}
	s := newScenario()
	p, q := s.AddScript("p", "10.0.0.1").OpenFile(3, path, unix.O_RDONLY), s.AddScript("q", "10.0.0.1").OpenFile(3, path, unix.O_RDONLY)
	s.nameAccess("close-shared", p.LockFile(3, unix.LOCK_SH).CloseDescriptor(3))
	s.nameAccess("lock", q.LockFile(3, unix.LOCK_EX))
	s.requireEdges(t, "close-shared -> lock read_write likely")

	s = newScenario()
	p, q = s.AddScript("p", "10.0.0.1").OpenFile(3, path, unix.O_RDWR), s.AddScript("q", "10.0.0.1").OpenFile(3, path, unix.O_RDWR)
	s.nameAccess("close-other", lockRecords(p).OpenFile(4, path, unix.O_RDONLY).CloseDescriptor(4))
	s.nameAccess("lock", lockRecords(q))
	s.requireEdges(t, "close-other -> lock release_acquire likely")
}

// Each program talks to a child in both directions, and only over the channel under test.
func TestRealLocalChannels(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for name, test := range map[string]struct {
		command []string
		rules   []string
	}{
		"pexpect": {[]string{"/usr/bin/python3", getTestdataPath(t, "local_channels.py"), "terminal"}, []string{"send_receive", "kill_signal", "close_eof"}},
		"expect": {[]string{"expect", "-c", `set timeout -1; spawn bash -c {echo name; read name </dev/tty; echo "hello $name!"}; expect name; send bob\r; expect eof; wait`},
			[]string{"send_receive", "send_ready", "close_eof"}},
		"eventfd":   {[]string{"/usr/bin/python3", getTestdataPath(t, "local_channels.py"), "eventfd"}, []string{"send_receive"}},
		"semaphore": {[]string{"/usr/bin/python3", getTestdataPath(t, "local_channels.py"), "semaphore"}, []string{"release_acquire"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.RequireSuccess(append([]string{"record", "--required", "--run", name, "--name", "parent", "--"}, test.command...)...)
			edges := testcluster.DecodeJSONLines[edgeLine](t, cluster.RequireSuccess("edges", name, "--json"))
			requireEdge := func(description string, isExpected func(edgeLine) bool) {
				if !slices.ContainsFunc(edges, func(edge edgeLine) bool {
					return (edge.Channel == name || strings.HasPrefix(edge.Channel, "/dev/pts/")) && !edge.Rejected && isExpected(edge)
				}) {
					t.Errorf("no edge %s among %+v", description, edges)
				}
			}
			for _, rule := range test.rules {
				requireEdge(rule, func(edge edgeLine) bool { return edge.Rule == rule })
			}
			requireEdge("from the parent", func(edge edgeLine) bool { return edge.Rule == test.rules[0] && getProcessName(edge.From) == "parent" })
			requireEdge("to the parent", func(edge edgeLine) bool { return edge.Rule == test.rules[0] && getProcessName(edge.To) == "parent" })
			tracePath := filepath.Join(t.TempDir(), "trace")
			cluster.RequireSuccess("replay", name, "--trace", tracePath)
			checkTrace(t, edges, readTrace(t, tracePath))
		})
	}
}

func TestInheritedEventCounterIsMatchedByTime(t *testing.T) {
	s, writer, reader := newScriptPair()
	for _, process := range []*eventtest.Process{writer, reader} {
		process.Script.Descriptors = []event.Inherited{{Descriptor: 3, Path: "anon_inode:[eventfd]"}}
	}
	s.nameAccess("write", writer.WritePayload(3, string(encodeFields(uint64(1)))))
	s.nameAccess("read", reader.ReadPayload(3, string(encodeFields(uint64(1)))))
	s.requireEdges(t, "write -> read send_receive guess")
}

func TestSubreaperFollowsItsGrandchild(t *testing.T) {
	s := newScenario()
	reaper := s.AddScript("reaper", "10.0.0.1")
	child := reaper.ForkChild()
	grandchild := child.ForkChild()
	child.ExitProcess(0)
	s.nameAccess("exit", grandchild.ExitProcess(0))
	s.nameAccess("wait", reaper.WaitChild(grandchild))
	s.findEdge(t, "exit", "wait")
}
