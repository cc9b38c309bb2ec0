package timeline

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestWindowHasBoundedDetail(t *testing.T) {
	const requestCount = 5000
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	for index := range requestCount {
		a.WriteKey("k", fmt.Sprint("value-", index))
	}
	b.ReadKey("k", fmt.Sprint("value-", requestCount-1))
	a.ReceivePayload(inspecttest.StoreDescriptor, "").SetErrno(unix.ECONNRESET).AddGap(event.GapLostTail, event.UnknownCount)
	analyzer := New(inspecttest.NewAnalyzer(t, log))
	start, end := analyzer.GetRunSpan()
	options := WindowOptions{Processes: []int{0, 1}, Start: start, End: end, MaxMarkCount: 100, BinCount: 50}

	summarized, total := inspecttest.RequireValue(analyzer.ReadWindow(t.Context(), options)).Lanes[0], float32(0)
	for _, count := range summarized.Bins {
		total += count
	}
	if accessCount := float32(a.GetLastAccess()); summarized.Marks != nil || total < accessCount-1 || total > accessCount+1 || len(summarized.ErrorTimes) != 1 || len(summarized.Gaps) != 1 {
		t.Errorf("the summary has %d marks, %v of %v accesses, errors %v and gaps %v", len(summarized.Marks), total, accessCount, summarized.ErrorTimes, summarized.Gaps)
	}

	options.Start = end.Add(-20 * time.Millisecond)
	edges := inspecttest.RequireValue(analyzer.ReadWindow(t.Context(), options)).Edges
	if len(edges) != 1 || !edges[0].IsInferred() || edges[0].FromMark.Label != "SET k value-4999 -> OK" || edges[0].ToMark.Kind != MarkRead {
		t.Errorf("edges are %+v, expected the last write before the read", edges)
	}
}

func TestMarkShowsItsOwnRequests(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("INCR", "k")+inspecttest.EncodeCommand("SET", "j", "1"))
	send := causal.AccessID{Number: a.GetLastAccess()}
	a.ReceivePayload(inspecttest.StoreDescriptor, "-ERR value is not an integer\r\n+OK\r\n")
	a.AddInput(unix.SYS_NEWFSTATAT, -int(unix.ENOENT), eventtest.NewBuffers(event.RolePath, "/work/date"), unix.AT_FDCWD, 1, 1).ForkChild()
	analyzer := New(inspecttest.NewAnalyzer(t, log))
	if mark := inspecttest.RequireValue(analyzer.FindMark(t.Context(), send, false)); mark.Outcome != protocol.OutcomeFailed {
		t.Errorf("the pipeline has the mark %+v, expected a failed one", mark)
	}
	if mark := inspecttest.RequireValue(analyzer.FindMark(t.Context(), causal.AccessID{Number: a.GetLastAccess()}, false)); mark.Label != "" {
		t.Errorf("the fork has the label %q, expected none", mark.Label)
	}
}
