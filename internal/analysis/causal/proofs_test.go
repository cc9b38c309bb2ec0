package causal_test

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// requireUniqueProofs fails if an edge is proven by a value that any other request of the run wrote to the same key.
func requireUniqueProofs(t *testing.T, index *causal.Index, ordered []*simulatedRequest) {
	t.Helper()
	writeCounts, byID := map[string]int{}, map[string]string{}
	for _, request := range ordered {
		if request.isWrite && len(request.words) == 3 {
			written := fmt.Sprint(request.words[1:])
			writeCounts[written]++
			byID[fmt.Sprint(request.client[len(request.client)-1:], ":", request.ordinal)] = written
		}
	}
	repeatedCount := 0
	for _, edge := range listEdges(t, index) {
		if edge.Confidence == infer.Proven && edge.Evidence.Basis == infer.BasisUniqueValue && writeCounts[byID[fmt.Sprint(edge.FromRequest.Process, ":", edge.FromRequest.Number)]] > 1 {
			repeatedCount++
		}
	}
	if repeatedCount > 0 {
		t.Errorf("%d edges are proven by a value that was written more than once", repeatedCount)
	}
}

func TestLaterPeriodWithdrawsProof(t *testing.T) {
	for _, test := range []struct {
		command, reply string
		expected       infer.Confidence
	}{{"SET k first", okReply, infer.Likely}, {"SETRANGE k 0 f", ":5\r\n", infer.Likely}, {"SET k second", okReply, infer.Proven}, {"SET other first", okReply, infer.Proven}} {
		s := newScenario()
		p, q, r := s.addClients()
		s.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: 3e9, Reference: eventtest.ReferenceClock})
		p.addCommand("write", 0, 5, "SET k first", okReply)
		q.addCommand("read", 10, 15, "GET k", encodeBulk("first"))
		for start := 100; start < 2000; start += 100 {
			r.addCommand("", start, start+5, "PING", okReply)
		}
		r.addCommand("late", 2000, 2005, test.command, test.reply)
		periods := causal.PeriodOptions{Step: 200 * time.Millisecond, Margin: 40 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}
		index := openIndexWithOptions(t, s.Log, causal.Options{Periods: periods})
		if edge := listEdges(t, index)[0]; len(index.ListPeriods()) < 2 || edge.To.Process != q.Index || edge.Confidence != test.expected {
			t.Errorf("after %s, the first edge of %d periods is %+v, expected it to be %s", test.command, len(index.ListPeriods()), edge, test.expected)
		}
	}
}

// The only stale read is of the busiest key.
func TestRareStaleReadOfALargeRunLowersOtherKeys(t *testing.T) {
	t.Parallel()
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("", 0, 5, "SET busy old", okReply)
	p.addCommand("", 10, 15, "SET busy new", okReply)
	q.addCommand("", 20, 25, "GET busy", encodeBulk("new"))
	q.addCommand("", 30, 35, "GET busy", encodeBulk("old"))
	p.addCommand("write", 40, 45, "SET k v", okReply)
	q.addCommand("read", 50, 55, "STRLEN k", ":0\r\n")
	for index := range 160_000 {
		command, reply := fmt.Sprint("SET key", index%5000, " v"), okReply
		if index%5 == 0 {
			command, reply = "GET busy", encodeBulk("new")
		}
		r.SetTime(2*time.Second+time.Duration(index)*10*time.Millisecond).SendPayload(storeSocket, encodeCommands(command)).ReceivePayload(storeSocket, reply)
	}
	if edge := s.findEdge(t, "write", "read"); edge.Confidence != infer.Guess {
		t.Errorf("the edge into a read from a lagging address is %s, expected a guess", edge.Confidence)
	}
}

func TestTimedOutWriteMayTakeEffectMuchLater(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("initial", 0, 5, "SET state down", okReply)
	p.addCommand("lost", 10, 0, "SET state up", "")
	q.addCommand("retry", 30_000, 30_050, "SET state up", okReply)
	r.addCommand("read", 30_010, 30_015, "GET state", encodeBulk("up"))
	s.requireNoConfidentEdge(t, "retry", "read")
}
