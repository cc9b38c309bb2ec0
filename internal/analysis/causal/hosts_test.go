package causal_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const listenAddress, connectAddress = "10.0.0.1:9000", "10.0.0.2:40000"

// The clocks put the listen after the connect, within their error.
func TestPollOfAPendingConnectFollowsTheListen(t *testing.T) {
	for _, awaitConnect := range []func(*eventtest.Process){
		func(client *eventtest.Process) { client.PollDescriptor(3, unix.POLLOUT, unix.POLLOUT) },
		func(client *eventtest.Process) {
			client.EnterAccess(unix.SYS_SELECT, nil, 4, 1, 1).ExitAccess(1, eventtest.NewBuffers(event.RoleStruct, "\x00").Append(event.RoleStruct, []byte{1 << 3}))
		},
	} {
		s := newScenario()
		s.SetClockOffset("10.0.0.2", 0, time.Second)
		server, client := s.AddScript("server", "10.0.0.1"), s.AddScript("client", "10.0.0.2")
		awaitConnect(client.ConnectSocket(3, connectAddress, listenAddress).SetErrno(unix.EINPROGRESS))
		server.ListenSocket(3, listenAddress).AcceptConnection(3, 4, listenAddress, connectAddress)
		if edges := listEdges(t, openIndex(t, s.Log, infer.Config{})); !slices.ContainsFunc(edges, func(edge causal.Edge) bool {
			return edge.Rule == infer.RuleListenConnect && !edge.IsInferred() && edge.To.Number == client.GetLastAccess()
		}) {
			t.Errorf("the edges are %+v, expected a recorded one from the listen to the poll", edges)
		}
	}
}

func TestResetFollowsTheCloseOnAnotherHost(t *testing.T) {
	s := newScenario()
	server := s.AddScript("server", "10.0.0.1").ListenSocket(3, listenAddress)
	client := s.AddScript("client", "10.0.0.2").ConnectSocket(3, connectAddress, listenAddress).SendPayload(3, "unread")
	s.nameAccess("close", server.AcceptConnection(3, 4, listenAddress, connectAddress).CloseDescriptor(4))
	s.nameAccess("reset", client.ReceivePayload(3, "").SetErrno(unix.ECONNRESET))
	if edge := s.findEdge(t, "close", "reset"); edge.Confidence != infer.Likely {
		t.Errorf("the edge is %v, expected likely", edge.Confidence)
	}
}

var minutePeriods = causal.PeriodOptions{Step: time.Minute, Margin: time.Second}

func TestPollKeepsItsEdgeIfTheAcceptIsInALaterPeriod(t *testing.T) {
	s, server, client := newScriptPair()
	s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
	server.ListenSocket(3, listenAddress)
	client.ConnectSocket(3, "10.0.0.1:40000", listenAddress)
	server.PollDescriptor(3, unix.POLLIN, unix.POLLIN).SetTime(5*time.Minute).AcceptConnection(3, 4, listenAddress, "10.0.0.1:40000")
	edges := listEdges(t, openIndexWithOptions(t, s.Log, causal.Options{Periods: minutePeriods}))
	if !slices.ContainsFunc(edges, func(edge causal.Edge) bool { return edge.Rule == infer.RuleSendReady }) {
		t.Errorf("the edges are %+v, expected one to the poll", edges)
	}
}

func TestLateRenameKeepsThePeriods(t *testing.T) {
	s, writer, reader := newScriptPair()
	s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
	renamePath(writer.OpenFile(3, "/srv/new", unix.O_CREAT|unix.O_WRONLY).SetTime(5*time.Minute), "/srv/new", "/srv/live")
	reader.OpenFile(3, "/srv/live", unix.O_RDONLY)
	edges := listEdges(t, openIndexWithOptions(t, s.Log, causal.Options{Periods: minutePeriods}))
	if len(edges) != 1 || edges[0].Rule != infer.RuleWriteRead {
		t.Errorf("the edges are %+v, expected one from the rename to the open", edges)
	}
}

// The period of the send orders the request while it is still open.
func TestEdgeFromASlowRequestHasAGate(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Minute, 20 * time.Minute} {
		s, writer, reader := newScriptPair()
		s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
		writer.ConnectSocket(3, "10.0.0.1:40000", "10.9.0.1:23").SendPayload(3, "set new-value\n")
		reader.ConnectSocket(3, "10.0.0.1:40001", "10.9.0.1:23").SendPayload(3, "show\n").ReceivePayload(3, "new-value\n")
		writer.SetTime(duration).CloseDescriptor(3).SetTime(30*time.Minute).PollDescriptor(0, unix.POLLIN, 0)
		index := openIndexWithOptions(t, s.Log, causal.Options{Periods: minutePeriods})
		gatePlan, err := plan.BuildPlan(t.Context(), index, []int{0, 1}, true)
		if err != nil || len(gatePlan.Gates[1]) == 0 || len(index.ListPeriods()) < 2 {
			t.Errorf("after %v the plan of %d periods is %+v with the error %v, expected a gate of the reader", duration, len(index.ListPeriods()), gatePlan, err)
		}
	}
}

func TestDiscardedFIFOBytesStayDiscardedInLaterPeriods(t *testing.T) {
	s, writer, reader := newScriptPair()
	s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
	transferBytes := func(sent, received string) {
		for mode, process := range []*eventtest.Process{unix.O_RDONLY: reader, unix.O_WRONLY: writer} {
			process.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/run/fifo"), unix.AT_FDCWD, 1, mode).
				ExitAccess(3, eventtest.NewBuffers(event.RoleFileStatus, encodeFields(unix.Stat_t{Ino: 7, Mode: unix.S_IFIFO})))
		}
		writer.WritePayload(3, sent)
		reader.ReadPayload(3, received)
	}
	transferBytes("abcdef", "a")
	writer.CloseDescriptor(3)
	reader.CloseDescriptor(3)
	transferBytes("0123456789", "0123456789")
	writer.SetTime(5*time.Minute).WritePayload(3, "y")
	reader.ReadPayload(3, "y")
	divided := openIndexWithOptions(t, s.Log, causal.Options{Periods: minutePeriods})
	if actual, expected := listRecordedEdges(t, divided), listRecordedEdges(t, openIndex(t, s.Log, infer.Config{})); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the recorded edges are %+v, expected %+v", actual, expected)
	}
}

func countEdges(t *testing.T, s *scenario, rule infer.Rule) int {
	return len(slices.DeleteFunc(listEdges(t, openIndex(t, s.Log, infer.Config{})), func(edge causal.Edge) bool { return edge.Rule != rule }))
}

func TestOnlyATruncatedMessageMatchesALongerOne(t *testing.T) {
	for expectedCount, flags := range []int32{0, unix.MSG_TRUNC} {
		s, sender, receiver := newScriptPair()
		sender.ConnectDatagramSocket(3, "10.0.0.1:40000", listenAddress).SendPayload(3, "<14>applied")
		receiver.BindDatagramSocket(3, listenAddress).EnterAccess(unix.SYS_RECVMSG, nil, 3).
			ExitAccess(4, eventtest.NewBuffers(event.RolePayload, "<14>").Append(event.RoleLength, encodeFields(flags)))
		if count := countEdges(t, s, infer.RuleSendReceive); count != expectedCount {
			t.Errorf("with the flags %#x there are %d edges, expected %d", flags, count, expectedCount)
		}
	}
}

func TestGroupKillDoesNotEndAnotherGroup(t *testing.T) {
	s, killer, parent := newScriptPair()
	victim, bystander := parent.ForkChild().CloseDescriptor(0), parent.ForkChild().CloseDescriptor(0)
	killer.EnterAccess(unix.SYS_KILL, nil, -int(victim.PID), int(unix.SIGTERM)).ExitAccess(0, nil)
	parent.WaitChild(victim.EndProcess(int64(unix.SIGTERM))).WaitChild(bystander.EndProcess(int64(unix.SIGTERM)))
	if count := countEdges(t, s, infer.RuleKillSignal); count != 1 {
		t.Errorf("the kill has %d edges, expected 1", count)
	}
}

func TestCreatedSemaphoreHasNoEarlierPosts(t *testing.T) {
	const address = 1 << 20
	s, first, second := newScriptPair()
	for index, process := range []*eventtest.Process{first, second} {
		openInode(process, "/dev/shm/sem."+process.Name, "", unix.O_CREAT|unix.O_EXCL|unix.O_RDWR, unix.Stat_t{Ino: 2}).AddInput(unix.SYS_MMAP, address, nil, 0, event.SemaphoreSize, 0, 0, 3)
		process.EnterAccess([]event.Call{event.CallSemaphorePost, event.CallSemaphoreWait}[index], nil, address).ExitAccess(0, nil)
	}
	if count := countEdges(t, s, infer.RuleReleaseAcquire); count != 0 {
		t.Errorf("two semaphores with one inode number have %d edges, expected none", count)
	}
}

func TestSendAfterAPollFollowsTheReceive(t *testing.T) {
	s := newScenario()
	writer := s.AddScript("writer", "10.0.0.1").CreatePipe(3, 4)
	reader, content := writer.ForkChild(), string(make([]byte, 60_000))
	writer.WritePayload(4, content).PollDescriptor(4, unix.POLLOUT, unix.POLLOUT).SetInterval(time.Minute, 3*time.Minute)
	reader.ReadPayload(3, content).SetInterval(2*time.Minute, 2*time.Minute)
	writer.WritePayload(4, "y").SetInterval(4*time.Minute, 4*time.Minute)
	if count := countEdges(t, s, infer.RuleBufferSpace); count != 1 {
		t.Errorf("the last write has %d edges, expected 1", count)
	}
}

func TestGroupKillEndsASiblingThatJoinedTheGroup(t *testing.T) {
	s, killer, parent := newScriptPair()
	leader := parent.ForkChild().CloseDescriptor(0)
	member := parent.ForkChild().AddInput(unix.SYS_SETPGID, 0, nil, 0, int(leader.PID)).CloseDescriptor(0)
	killer.EnterAccess(unix.SYS_KILL, nil, -int(leader.PID), int(unix.SIGTERM)).ExitAccess(0, nil)
	parent.WaitChild(member.EndProcess(int64(unix.SIGTERM)))
	if count := countEdges(t, s, infer.RuleKillSignal); count != 1 {
		t.Errorf("the kill has %d edges, expected 1", count)
	}
}

func TestTruncatedDatagramSkipsALostOne(t *testing.T) {
	s, sender, receiver := newScriptPair()
	s.nameAccess("send", sender.ConnectDatagramSocket(3, "10.0.0.1:40000", listenAddress).SendPayload(3, "<14>lost").SendPayload(3, "<11>delivered"))
	s.nameAccess("receive", receiver.BindDatagramSocket(3, listenAddress).EnterAccess(unix.SYS_READ, nil, 3, 1, 4).ExitAccess(4, eventtest.NewBuffers(event.RolePayload, "<11>")))
	s.findEdge(t, "send", "receive")
}

func TestKillReleasesOnlyFilesThatWereLocked(t *testing.T) {
	s, victim, locker := newScriptPair()
	lockInode := func(process *eventtest.Process, path string, inode uint64) {
		openInode(process, path, path, unix.O_RDWR, unix.Stat_t{Ino: inode}).
			EnterAccess(unix.SYS_FCNTL, eventtest.NewBuffers(event.RoleStruct, encodeFields(int64(unix.F_WRLCK), [2]int64{})), 3, unix.F_SETLK).ExitAccess(0, nil)
	}
	lockInode(victim, "/srv/own", 7)
	openInode(victim, "/srv/other", "/srv/other", unix.O_RDONLY, unix.Stat_t{Ino: 8})
	s.AddScript("killer", "10.0.0.1").SendSignal(victim, unix.SIGKILL)
	victim.EndProcess(int64(unix.SIGKILL))
	lockInode(locker, "/srv/other", 8)
	if count := countEdges(t, s, infer.RuleReleaseAcquire); count != 0 {
		t.Errorf("the lock has %d edges, expected none", count)
	}
}

func TestGroupKillPrecedesTheParentDeathSignal(t *testing.T) {
	s, killer, reaper := newScriptPair()
	leader := reaper.ForkChild()
	child := leader.ForkChild().AddInput(unix.SYS_SETSID, 0, nil).CloseDescriptor(0)
	killer.EnterAccess(unix.SYS_KILL, nil, -int(leader.PID), int(unix.SIGTERM)).ExitAccess(0, nil)
	reaper.WaitChild(child.EndProcess(int64(unix.SIGTERM)))
	if count := countEdges(t, s, infer.RuleKillSignal); count != 1 {
		t.Errorf("the kill has %d edges, expected 1", count)
	}
}
