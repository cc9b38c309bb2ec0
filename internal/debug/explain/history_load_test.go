package explain

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// openingLog counts the readers of each process.
type openingLog struct {
	event.Log
	openCounts [3]atomic.Int64
}

func (l *openingLog) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	l.openCounts[processIndex].Add(1)
	return l.Log.OpenEvents(ctx, processIndex)
}

// newLongLog has one round in each second. The last script uses only a server of its own.
func newLongLog() *eventtest.Log {
	const console, roundCount = 4, 24
	log := eventtest.NewLog()
	a, b, other := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "other")
	other.CloseDescriptor(inspecttest.StoreDescriptor).ConnectSocket(inspecttest.StoreDescriptor, "10.0.0.1:5001", "10.0.0.8:6379")
	a.ConnectSocket(console, "10.0.0.1:5000", "10.0.0.7:7000")
	for round := range roundCount {
		a.SetTime(time.Duration(round+1) * time.Second)
		if round%2 == 0 {
			a.SendPayload(console, "enable\n").ReceivePayload(console, "Password: ")
		} else {
			a.SendPayload(console, "hunter2\n").ReceivePayload(console, "welcome\n")
		}
		a.WriteKey("hot", fmt.Sprint("v", round))
		b.ReadKey("hot", fmt.Sprint("v", round))
		other.WriteKey("own", fmt.Sprint(round))
		switch round {
		case 2:
			a.WriteKey("rare", "first")
			a.SendPayload(console, "set last 0\n").ReceivePayload(console, "Password: ")
		case 9:
			b.SendCommand("+OK\r\n", "SWAPDB", "0", "1")
		case roundCount - 1:
			other.WriteKey("last", "1")
		case 15:
			b.SendCommand("-OOM full\r\n", "MSET", "unrelated", "1", "rare", "second")
		}
	}
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: time.Minute.Nanoseconds()})
	return log
}

func TestHistoryOfPeriodsEqualsThatOfOnePeriod(t *testing.T) {
	log := &openingLog{Log: newLongLog()}
	whole := newTestExplainer(t, log)
	periods := causal.PeriodOptions{Step: time.Second, Margin: 200 * time.Millisecond, MinEventCount: 1}
	index := inspecttest.RequireValue(causal.Open(t.Context(), log, causal.Options{Periods: periods}))
	defer index.Close()
	divided := New(inspect.NewAnalyzer(whole.Engine, index))
	if index.CountPeriods() < 20 {
		t.Fatalf("the index has %d periods, expected one for each round", index.CountPeriods())
	}
	listEntries := func(explainer *Explainer, options HistoryOptions) []HistoryEntry {
		options.Processes = explainer.ListProcessIndexes()
		entries := inspecttest.RequireValue(explainer.ListHistory(t.Context(), options))
		for index := range entries {
			entries[index].After = nil // a boundary implies an edge from an earlier period
		}
		return entries
	}
	console := []string{"10.0.0.7:7000"}
	for _, options := range []HistoryOptions{
		{Key: "hot"}, {Key: "hot", Limit: 3}, {Key: "rare"}, {Key: "ra*", Limit: 1},
		{Key: "*are"}, {Peers: console}, {Peers: console, Limit: 1}, {Peers: console, Limit: 3},
	} {
		actual, expected := listEntries(divided, options), listEntries(whole, options)
		if len(expected) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the history of %+v is\n%+v, expected\n%+v", options, actual, expected)
		}
		if slices.ContainsFunc(actual, func(entry HistoryEntry) bool { return strings.Contains(entry.Request, "hunter2") }) {
			t.Errorf("the history of %+v shows the answer to a prompt: %+v", options, actual)
		}
	}
	loader := historyLoader{Explainer: divided, options: HistoryOptions{Key: "*rare*"}}
	if periods := loader.listPeriods(0, loader.mayNameKey); len(periods) < 2 || len(periods) > 4 {
		t.Errorf("the history of a rare key looks up the periods %v, expected its two, and few others", periods)
	}
	for key, expectedCount := range map[string]int64{"rare": 0, "last": 1} {
		log.openCounts[2].Store(0)
		if listEntries(divided, HistoryOptions{Key: key, Limit: 10}); log.openCounts[2].Load() != expectedCount {
			t.Errorf("the history of %s has read the last script %d times, expected %d", key, log.openCounts[2].Load(), expectedCount)
		}
	}
}
