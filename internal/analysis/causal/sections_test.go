package causal_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func describeRequest(request *traffic.Request) string {
	text := fmt.Sprint(request.ID, request.Connection.Number, request.Connection.Channel.Name, request.Send.First, request.Send.Start,
		request.Reply.Last, request.Outcome, request.Pairing, request.FollowsPrompt, request.Transaction, request.GetSummary())
	for _, operation := range request.Operations {
		text += fmt.Sprint(operation.Kind, operation.FormatTarget(), operation.Value)
	}
	return text
}

// requireSectionsOfProcess compares each section by itself with a decoding from the start.
// It returns the access of each request, by number.
func requireSectionsOfProcess(t testing.TB, index *causal.Index, processIndex int) map[uint32]uint64 {
	t.Helper()
	var expected, actual []string
	accesses := map[uint32]uint64{}
	err := index.GetResolver().ReadRequests(t.Context(), processIndex, traffic.Handler{OnRequest: func(request *traffic.Request) {
		expected, accesses[request.ID.Number] = append(expected, describeRequest(request)), request.GetAccess()
	}})
	for _, section := range index.ListSections(processIndex) {
		isSelected := func(other causal.Section) bool { return other == section }
		err = errors.Join(err, index.ReadSections(t.Context(), processIndex, isSelected, func(request *traffic.Request) {
			actual = append(actual, describeRequest(request))
			if number := request.GetAccess(); number != 0 && (number < section.FirstAccess || number > section.LastAccess) {
				t.Errorf("section %+v has a request at access %d", section, number)
			}
		}))
	}
	if err != nil || len(actual) != len(expected) {
		t.Errorf("the sections of process %d have %d requests and the error %v, expected %d", processIndex, len(actual), err, len(expected))
	}
	for position := range min(len(actual), len(expected)) {
		if actual[position] != expected[position] {
			t.Errorf("a section has the request\n%s, expected\n%s", actual[position], expected[position])
			break
		}
	}
	return accesses
}

// requireSections also checks that the requests which edges name are those of their accesses.
func requireSections(t testing.TB, index *causal.Index) {
	t.Helper()
	accesses := make([]map[uint32]uint64, index.CountProcesses())
	parallel.RunForEach(len(accesses), func(processIndex int) { accesses[processIndex] = requireSectionsOfProcess(t, index, processIndex) })
	for edge, err := range index.ReadEdges() {
		for id, named := range map[traffic.RequestID]causal.AccessID{edge.FromRequest: edge.From, edge.ToRequest: edge.To} {
			// The edge of a token may name another send or receive of an undecoded request.
			if actual := accesses[id.Process][id.Number]; err != nil ||
				id.Number != 0 && actual != named.Number && edge.Evidence.Basis != infer.BasisToken {
				t.Fatalf("edge %+v names request %v, which is at access %d; the error is %v", edge, id, actual, err)
			}
		}
	}
}

func TestPassedSocketIsDecodedInEachPeriod(t *testing.T) {
	const writeCount = 10
	s, sender, receiver := newScriptPair()
	reader := s.addClient("reader", "10.0.0.1", storeAddress)
	s.passDescriptor(sender.SetTime(3*time.Second).ConnectSocket(5, "10.0.0.1:5000", storeAddress), receiver, unix.Stat_t{Mode: unix.S_IFSOCK})
	for round := range writeCount {
		value := fmt.Sprint("v", round)
		receiver.SetTime(time.Duration(4+round)*time.Second).SendPayload(5, encodeCommands("SET mtu "+value)).ReceivePayload(5, okReply)
		reader.SendPayload(storeSocket, encodeCommands("GET mtu")).ReceivePayload(storeSocket, encodeBulk(value))
	}
	sender.SendPayload(5, encodeCommands("PING")) // which must not change what the earlier periods have decoded
	for now := time.Duration(0); now < 20*time.Second; now += 100 * time.Millisecond {
		s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: now.Nanoseconds()})
	}
	follower := periodFollower{t: t}
	follower.options.Periods = causal.PeriodOptions{Step: time.Second, Margin: 400 * time.Millisecond, MinEventCount: 1}
	follower.restart()
	for now := 2 * time.Second; now < 14*time.Second; now += 1500 * time.Millisecond {
		prefix := s.CopyPrefix(func(string) int64 { return now.Nanoseconds() })
		if _, err := follower.runBuilder(func() error { return follower.builder.Extend(t.Context(), prefix) }); err != nil {
			t.Fatal(err)
		}
		follower.failOver(prefix)
	}
	if !follower.requireBatchResult(s.Log) || follower.restartCount > 0 || follower.failoverCount == 0 {
		t.Fatalf("the follower has restarted %d times and failed over %d times", follower.restartCount, follower.failoverCount)
	}
	edges := listEdges(t, openIndexWithOptions(t, s.Log, follower.options))
	if count := len(slices.DeleteFunc(edges, func(edge causal.Edge) bool { return edge.Rule != infer.RuleWriteRead })); count != writeCount {
		t.Errorf("%d reads follow a write on the passed socket, expected %d", count, writeCount)
	}
}

// readCountingLog counts the readers of the first process that start at its first event.
type readCountingLog struct {
	*eventtest.Log
	restartCount atomic.Int64
}

func (l *readCountingLog) OpenTransientEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error) {
	if processIndex == 0 && access == 0 {
		l.restartCount.Add(1)
	}
	return l.OpenEvents(ctx, processIndex)
}

func TestParentOfChildrenThatUseItsSocketsIsNotReadAgainInEachPeriod(t *testing.T) {
	countRestarts := func(roundCount int) int64 {
		log := &readCountingLog{Log: eventtest.NewLog()}
		shell := log.AddScript("shell", "10.0.0.1")
		for round := range roundCount {
			shell.SetTime(time.Duration(1+round)*time.Second).ConnectSocket(3, fmt.Sprint("10.0.0.1:", 5000+round), "10.0.0.7:443")
			shell.WaitChild(shell.ForkChild().SendPayload(3, "\x16\x03\x01\x00\x01\x01").ExitProcess(0)).CloseDescriptor(3)
		}
		log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Hour.Nanoseconds()})
		periods := causal.PeriodOptions{Step: time.Second, Margin: 200 * time.Millisecond, MinEventCount: 1}
		index, err := causal.Open(t.Context(), log, causal.Options{Periods: periods})
		if err != nil {
			t.Fatal(err)
		}
		defer index.Close()
		return log.restartCount.Load()
	}
	if short, long := countRestarts(10), countRestarts(30); long != short {
		t.Errorf("the parent is read from its start %d times in 30 periods, and %d times in 10", long, short)
	}
}
