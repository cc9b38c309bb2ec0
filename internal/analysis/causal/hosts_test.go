package causal_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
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
	edges := listEdges(t, openIndexWithOptions(t, s.Log, causal.Options{Periods: minutePeriods, OnWholeRun: func(reason error) { t.Error(reason) }}))
	if len(edges) != 1 || edges[0].Rule != infer.RuleWriteRead {
		t.Errorf("the edges are %+v, expected one from the rename to the open", edges)
	}
}
