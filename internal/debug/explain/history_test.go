package explain

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"reprise/internal/debug/explain/detect"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestHistoryFollowsEffectsAndShowsOutcomes(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("SET", "k", "late")).SetTime(time.Second)
	b.ReadKey("k", "")
	b.ReadKey("other", "")
	b.SendCommand("-NOPERM\r\n", "GET", "k")
	b.ReadKey("k", "late")
	b.ReadKey("db/password", "hunter2")
	list := func(options HistoryOptions) (lines []string) {
		options.Processes = []int{0, 1}
		for _, entry := range inspecttest.RequireValue(newTestExplainer(t, log).ListHistory(t.Context(), options)) {
			lines = append(lines, entry.Outcome+" "+entry.Request)
		}
		return lines
	}
	inspecttest.RequireLines(t, list(HistoryOptions{Key: "k"}), "acknowledged GET k -> nil", "unknown SET k late -> (no reply)", "failed GET k -> NOPERM", `acknowledged GET k -> "late"`)
	inspecttest.RequireLines(t, list(HistoryOptions{Peers: []string{"10.0.0.9"}, Limit: 1}), "acknowledged read db/password ***")
	for peer, expectedCount := range map[string]int{"10.0.0.99": 0, ":6379": 6, ":379": 0, "10.0.0.0/24": 6, "10.1.0.0/24": 0} {
		if lines := list(HistoryOptions{Peers: []string{peer}}); len(lines) != expectedCount {
			t.Errorf("peer %s has %d requests, expected %d", peer, len(lines), expectedCount)
		}
	}
}

func TestHistoryOfAFieldHasTheReadsOfItsKeyAndShowsWhatACommitWrites(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.SendCommand("*0\r\n", "HGETALL", "k")
	a.SendCommand("+OK\r\n", "MULTI")
	a.SendCommand("+QUEUED\r\n", "HSET", "k", "vlan", "7")
	a.SendCommand("*1\r\n:1\r\n", "EXEC")
	b.SendCommand(":0\r\n", "HSET", "k", "vlan", "8")
	var lines []string
	for _, entry := range inspecttest.RequireValue(newTestExplainer(t, log).ListHistory(t.Context(), HistoryOptions{Key: "k[vlan]", Processes: []int{0, 1}})) {
		request, _, _ := strings.Cut(entry.Request, " -> ")
		lines = append(lines, request+": "+entry.Note)
	}
	inspecttest.RequireLines(t, lines, "HGETALL k: stale read", "EXEC (write k[vlan] 7): lost write", "HSET k vlan 8: overwrites it")
}

func TestHistoryMarksNoWriteThatTheNextUpdateHasRead(t *testing.T) {
	log := eventtest.NewLog()
	clients := []inspecttest.Client{inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")}
	for count := range 4 {
		clients[count%2].ReadKey("k", strconv.Itoa(count))
		clients[count%2].WriteKey("k", strconv.Itoa(count+1))
	}
	options := HistoryOptions{Key: "k", Processes: []int{0, 1}}
	entries := inspecttest.RequireValue(newTestExplainer(t, log).ListHistory(t.Context(), options))
	isLost := func(entry HistoryEntry) bool { return strings.Contains(entry.Note, "lost write") }
	if len(entries) != 8 || slices.ContainsFunc(entries, isLost) {
		t.Errorf("the history is %+v, expected 8 requests and no lost write", entries)
	}
}

func TestAnswersToPromptsAndQueriesAreMasked(t *testing.T) {
	const deviceDescriptor = 4
	log := eventtest.NewLog()
	script := inspecttest.AddClient(log, "push")
	script.ReadKey("sw1/password", "hunter2")
	script.ReadKey("sw1/mtu", "9000")
	script.ConnectSocket(deviceDescriptor, "10.0.0.1:5000", "10.1.0.1:23")
	script.SendPayload(deviceDescriptor, "enable\n").ReceivePayload(deviceDescriptor, "Password for ops: ")
	script.SendPayload(deviceDescriptor, "hunter2\n").ReceivePayload(deviceDescriptor, "sw1# ")
	script.SendPayload(deviceDescriptor, "show version\n").ReceivePayload(deviceDescriptor, "15.2\nsw1# ")
	explainer := newTestExplainer(t, log)
	formatRun := func() string {
		var text strings.Builder
		if err := explainer.DumpRecords(t.Context(), inspect.DumpOptions{Processes: []int{0}}, func(line inspect.DumpLine) error {
			_, err := text.WriteString(line.Text + "\n")
			return err
		}); err != nil {
			t.Fatal(err)
		}
		for _, entry := range inspecttest.RequireValue(explainer.ListHistory(t.Context(), HistoryOptions{Peers: []string{"*"}, Processes: []int{0}})) {
			text.WriteString(entry.Request + "\n")
		}
		return text.String()
	}
	if text := formatRun(); strings.Contains(text, "hunter2") || strings.Count(text, "9000") != 2 || strings.Count(text, "show version") != 2 {
		t.Errorf("expected only the password to be masked in:\n%s", text)
	}
	explainer.Formatter.Reveal = true
	if text := formatRun(); strings.Count(text, "hunter2") != 4 {
		t.Errorf("expected the password twice in the dump and twice in the history:\n%s", text)
	}
}

func TestLargeRequestIsIndexedByKey(t *testing.T) {
	log, words := eventtest.NewLog(), []string{"MSET"}
	for index := range 1000 {
		words = append(words, fmt.Sprint("port/", index), "up")
	}
	inspecttest.AddClient(log, "a").SendCommand("+OK\r\n", words...)
	requests := inspecttest.RequireValue(newTestExplainer(t, log).LoadRequests(t.Context(), []int{0}, 0, func(*inspect.DecodedRequest) bool { return true }))
	if count := len(requests[0].ListKeyCandidates([]byte("port/7"))); count != 1 {
		t.Errorf("the lookup of one key scans %d operations, expected 1", count)
	}
}

func TestSearchesForLockHoldersAreBounded(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.SendCommand("+OK\r\n", "SET", "lock", "a", "NX", "EX", "60")
	for range 3 {
		b.SendCommand("$-1\r\n", "SET", "lock", "b", "NX")
	}
	explainer := newTestExplainer(t, log)
	requests := inspecttest.RequireValue(explainer.LoadRequests(t.Context(), []int{0, 1}, 0, func(*inspect.DecodedRequest) bool { return true }))
	for remainingCount, expectedCount := range map[int]int{1000: 0, 1: 2} {
		loaded := detect.NewDetector(inspecttest.RequireValue(explainer.NewGraph(t.Context(), requests)))
		loaded.HolderScanCount = detect.MaxHolderScanCount - remainingCount
		unexaminedCount := 0
		for _, note := range loaded.AnnotateRequests(t.Context()) {
			unexaminedCount += strings.Count(note, "not examined")
		}
		if caveats := loaded.ListLimitCaveats(); unexaminedCount != expectedCount || len(caveats) != min(expectedCount, 1) {
			t.Errorf("with a budget of %d, %d requests are not examined, expected %d; caveats: %q", remainingCount, unexaminedCount, expectedCount, caveats)
		}
	}
}
