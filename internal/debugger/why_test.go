package debugger

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/event"
	"reprise/internal/event/eventtest"
)

// summarizeExplanation returns the cause, and then each step with its note and the origins of its links.
func summarizeExplanation(t *testing.T, log event.Log) []string {
	t.Helper()
	explanation := requireValue(newTestAnalyzer(t, log).ExplainFailure(t.Context()))
	lines := []string{"no cause"}
	if explanation.Cause != nil {
		lines[0] = string(explanation.Cause.Kind) + ": " + explanation.Cause.Description
	}
	for _, step := range explanation.Steps {
		line := strings.TrimSpace(step.FormatLocation() + " " + step.Note)
		for _, link := range step.After {
			line += fmt.Sprintf(" (%s after %s)", link.Origin, link.From)
		}
		lines = append(lines, line)
	}
	return lines
}

// addLostUpdate makes b overwrite a's value with "from-b".
func addLostUpdate(a, b client, key string) {
	a.readKey(key, "")
	b.readKey(key, "")
	a.writeKey(key, "from-a")
	b.writeKey(key, "from-b")
}

func TestWhyFindsLostUpdate(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := addClient(log, "a"), addClient(log, "b"), addClient(log, "audit")
	addLostUpdate(a, b, "vlan/12")
	audit.readKey("vlan/12", "from-b")
	audit.ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log),
		"lost_update: b overwrote a's vlan/12 on 10.0.0.9:6379 after a stale read.",
		"a:4",
		"b:4 stale read",
		"a:6 lost write (inferred after b:4)",
		"b:6 overwrites it (inferred after a:6)",
		"audit:4 sees the result (inferred after b:6)")
}

func TestWhyPrefersTheKeyThatTheMessageNames(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := addClient(log, "a"), addClient(log, "b"), addClient(log, "audit")
	addLostUpdate(a, b, "vlan/12")
	audit.readKey("vlan/12", "from-b")
	for index := range 500 {
		audit.readKey(fmt.Sprint("port/", index), "")
	}
	audit.WritePayload(2, "mismatch in vlan/12.\n").ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log)[:1], "lost_update: b overwrote a's vlan/12 on 10.0.0.9:6379 after a stale read.")
}

func TestWhyPrefersTheNamedWriteToAnUnrelatedRace(t *testing.T) {
	log := eventtest.NewLog()
	a, b, holder := addClient(log, "a"), addClient(log, "b"), addClient(log, "holder")
	addLostUpdate(a, b, "vlan/12")
	holder.readKey("vlan/12", "from-b")
	a.writeKey("lease", "a")
	holder.readKey("lease", "a")
	holder.WritePayload(2, "lost the lease\n").ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log), "observed_write: a wrote lease on 10.0.0.9:6379. holder read that value, and its message names the key or the value.",
		"a:8 sets the value", "holder:6 reads a's value (inferred after a:8)")
}

func TestWhyFollowsRecordedMessages(t *testing.T) {
	log := eventtest.NewLog()
	a, b, relay := addClient(log, "a"), addClient(log, "b"), addClient(log, "relay")
	sink := log.AddScript("sink", "10.0.0.2").ListenSocket(3, "10.0.0.2:80")
	relay.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.2:80")
	sink.AcceptConnection(3, 4, "10.0.0.2:80", "10.0.0.1:5000")
	addLostUpdate(a, b, "vlan/12")
	relay.readKey("vlan/12", "from-b")
	relay.SendPayload(4, "report")
	sink.ReceivePayload(4, "report").ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log)[5:], "relay:6 sees the result (inferred after b:6)", "relay:8", "sink:6 (recorded after relay:8)")
}

// A shell script makes each request in another child.
func TestWhyJoinsTheChildrenOfAScript(t *testing.T) {
	log := eventtest.NewLog()
	a, shell := addClient(log, "a"), log.AddScript("shell", "10.0.0.1")
	runChild := func(port int, run func(client)) {
		child := client{shell.ForkChild().ConnectSocket(storeDescriptor, fmt.Sprint("10.0.0.1:", port), storeAddress)}
		run(child)
		shell.WaitChild(child.ExitProcess(0))
	}
	runChild(5001, func(child client) { child.readKey("k", "") })
	a.writeKey("k", "from-a")
	runChild(5002, func(child client) { child.writeKey("k", "from-shell") })
	a.readKey("k", "from-shell")
	a.ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log)[:1], "lost_update: shell overwrote a's k on 10.0.0.9:6379 after a stale read.")
}

func TestWhyBlamesNoRaceThatDidNotHappenOrWasErased(t *testing.T) {
	for name, addWrites := range map[string]func(a, b client){
		"serial updates": func(a, b client) {
			a.readKey("k", "")
			a.writeKey("k", "from-a")
			b.readKey("k", "from-a")
			b.writeKey("k", "final")
		},
		"reset after a lost update": func(a, b client) {
			addLostUpdate(a, b, "k")
			b.writeKey("k", "final")
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b, audit := addClient(log, "a"), addClient(log, "b"), addClient(log, "audit")
			addWrites(a, b)
			audit.readKey("k", "final")
			audit.ExitProcess(1)
			requireLines(t, summarizeExplanation(t, log)[:1], "no cause")
		})
	}
}

func TestWhyOrdersOverlappingWritesByTheValueRead(t *testing.T) {
	const deviceDescriptor = 4
	log := eventtest.NewLog()
	drain, restore := addClient(log, "drain"), log.AddScript("restore", "10.0.0.1")
	drain.ConnectSocket(deviceDescriptor, "10.0.0.1:5000", "10.1.0.1:23")
	restore.ConnectSocket(deviceDescriptor, "10.0.0.1:5001", "10.1.0.1:23").SendPayload(deviceDescriptor, "set link.state active-767bceb9\n")
	drain.SendPayload(deviceDescriptor, "set link.state drained-9c0f3767\n")
	restore.ReceivePayload(deviceDescriptor, "ok\n")
	drain.ReceivePayload(deviceDescriptor, "ok\n")
	drain.readKey("device:link.state", "active-767bceb9")
	drain.ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log)[1:],
		"drain:6 lost write", "restore:4 overwrites it (inferred after drain:6)", "drain:8 reads restore's value (inferred after restore:4)")
}

func TestWhyFindsEarlyRead(t *testing.T) {
	log := eventtest.NewLog()
	producer, consumer := addClient(log, "producer"), addClient(log, "consumer")
	consumer.readKey("plan", "")
	consumer.ExitProcess(1)
	producer.writeKey("plan", "ready")
	requireLines(t, summarizeExplanation(t, log),
		"early_read: consumer read plan on 10.0.0.9:6379 before producer wrote it, and nothing makes it wait for that write.",
		"consumer:4 early read", "producer:4 late write (inferred after consumer:4)")
}

func TestWhyNamesHalfAppliedChange(t *testing.T) {
	log := eventtest.NewLog()
	push := log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(3, "set mtu 9000\n").ReceivePayload(3, "ok\n")
	push.ConnectSocket(4, "10.0.0.1:5001", "10.1.0.2:23").SendPayload(4, "set mtu 9000\n").PollDescriptor(4, unix.POLLIN, 0).ExitProcess(1)
	log.AddScript("check", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5002", "10.1.0.2:23").SendPayload(3, "show mtu\n").ReceivePayload(3, "mtu is 1500\n").ExitProcess(0)
	lines := summarizeExplanation(t, log)
	requireLines(t, lines[:4],
		"half_applied: push got no reply to its change of mtu on 10.1.0.2:23. A later read did not see it. The change is half applied: 10.1.0.1:23 has it and 10.1.0.2:23 does not.",
		"push:4 acknowledged", "push:8 outcome unknown", "push:9 timeout")
}

func TestWhyReportsTheLastError(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.ECONNREFUSED).ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log),
		"error: push:3: connect(3, 10.1.0.1:22, 16) = -1 ECONNREFUSED (connection refused) <1ms>", "push:3 ECONNREFUSED")
}

func TestWhyReportsTheErrorOfANonBlockingConnect(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.EINPROGRESS).PollDescriptor(3, unix.POLLOUT, unix.POLLERR).
		AddInput(unix.SYS_GETSOCKOPT, 0, eventtest.NewBuffers(event.RoleStruct, []byte{byte(unix.ECONNREFUSED), 0, 0, 0}), 3, unix.SOL_SOCKET, unix.SO_ERROR, 1, 1).
		CloseDescriptor(3).ExitProcess(1)
	requireLines(t, summarizeExplanation(t, log),
		"error: push:4: getsockopt(3<10.1.0.1:22>, SO_ERROR) reports ECONNREFUSED (connection refused)", "push:4 ECONNREFUSED")
}

func TestWhyDescendsIntoAFailedChild(t *testing.T) {
	log := eventtest.NewLog()
	shell := log.AddScript("shell", "10.0.0.1")
	child := shell.ForkChild().ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.EHOSTUNREACH).WritePayload(2, "no route\n").ExitProcess(255)
	shell.WaitChild(child).ExitProcess(255)
	requireLines(t, summarizeExplanation(t, log)[1:], "shell:2", "shell/1:1 (recorded after shell:2)", "shell/1:2 EHOSTUNREACH", "shell/1:4", "shell:3 (recorded after shell/1:4)")
	requireLines(t, requireValue(newTestAnalyzer(t, log).ExplainFailure(t.Context())).Failure.Output, "no route")
}

func TestWhyMentionsGapsAndNeedsAFailure(t *testing.T) {
	log := eventtest.NewLog()
	script := addClient(log, "a")
	if _, err := newTestAnalyzer(t, log).ExplainFailure(t.Context()); !errors.Is(err, ErrNoFailure) {
		t.Errorf("error is %v, expected ErrNoFailure", err)
	}
	script.AddGap(event.GapLostTail, event.UnknownCount)
	requireLines(t, requireValue(newTestAnalyzer(t, log).ExplainFailure(t.Context())).Caveats, "a has a GAP lost_tail: nothing is recorded from access 4 on.")
}

func TestRacesLeaveOutOrderedConflictsAndRankTheCauseFirst(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := addClient(log, "a"), addClient(log, "b"), addClient(log, "audit")
	b.ListenSocket(4, "10.0.0.1:80")
	a.writeKey("handed-over", "value-1")
	a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.1:80")
	b.AcceptConnection(4, 5, "10.0.0.1:80", "10.0.0.1:5000")
	b.readKey("handed-over", "value-1")
	a.writeKey("harmless", "value-2")
	b.readKey("harmless", "value-2")
	addLostUpdate(a, b, "vlan/12")
	audit.readKey("vlan/12", "from-b")
	audit.ExitProcess(1)
	list := requireValue(newTestAnalyzer(t, log).ListRaces(t.Context(), nil, 10))
	if list.RemainingCount != 0 {
		t.Fatalf("%d keys remain", list.RemainingCount)
	}
	var lines []string
	for _, race := range list.Races {
		lines = append(lines, race.Key+" "+race.Relevance)
	}
	requireLines(t, lines, "vlan/12 cause", "harmless none")
}

func TestRacesFindOneUnorderedConflictAmongManyOrdered(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addClient(log, "a"), addClient(log, "b")
	b.ListenSocket(4, "10.0.0.1:80")
	a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.1:80")
	b.AcceptConnection(4, 5, "10.0.0.1:80", "10.0.0.1:5000")
	a.writeKey("k", "unannounced")
	b.readKey("k", "unannounced")
	for index := range 20 {
		b.SendPayload(5, "ready")
		a.ReceivePayload(4, "ready")
		a.writeKey("k", fmt.Sprint("value-", index))
		a.SendPayload(4, "written")
		b.ReceivePayload(5, "written")
		b.readKey("k", fmt.Sprint("value-", index))
	}
	races := requireValue(newTestAnalyzer(t, log).ListRaces(t.Context(), nil, 0)).Races
	if len(races) != 1 || !strings.Contains(races[0].First.Text, "unannounced") {
		t.Errorf("races are %+v, expected the unannounced write", races)
	}
}

func TestHistoryFollowsEffectsAndShowsOutcomes(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addClient(log, "a"), addClient(log, "b")
	a.SendPayload(storeDescriptor, encodeCommand("SET", "k", "late")).SetTime(time.Second)
	b.readKey("k", "")
	b.readKey("other", "")
	b.sendCommand("-NOPERM\r\n", "GET", "k")
	b.readKey("k", "late")
	b.readKey("db/password", "hunter2")
	list := func(options HistoryOptions) (lines []string) {
		options.Processes = listAllProcesses(log)
		for _, entry := range requireValue(newTestAnalyzer(t, log).ListHistory(t.Context(), options)) {
			lines = append(lines, entry.Outcome+" "+entry.Request)
		}
		return lines
	}
	requireLines(t, list(HistoryOptions{Key: "k"}), "acknowledged GET k -> nil", "unknown SET k late -> (no reply)", "failed GET k -> NOPERM", `acknowledged GET k -> "late"`)
	requireLines(t, list(HistoryOptions{Peers: []string{"10.0.0.9"}, Limit: 1}), "acknowledged read db/password ***")
	for peer, expectedCount := range map[string]int{"10.0.0.99": 0, ":6379": 6, ":379": 0, "10.0.0.0/24": 6, "10.1.0.0/24": 0} {
		if lines := list(HistoryOptions{Peers: []string{peer}}); len(lines) != expectedCount {
			t.Errorf("peer %s has %d requests, expected %d", peer, len(lines), expectedCount)
		}
	}
}

func TestDiffIgnoresIdentifiersValuesAndTheOrderOfReads(t *testing.T) {
	newRun := func(key string, isRacy, isReadSwapped bool) *Analyzer {
		log := eventtest.NewLog()
		a, b := addClient(log, "a"), addClient(log, "b")
		for _, reader := range map[bool][]client{false: {a, b}, true: {b, a, b}}[isReadSwapped] {
			reader.readKey("settings", "")
		}
		if isRacy {
			addLostUpdate(a, b, key)
		} else {
			a.readKey(key, "")
			a.writeKey(key, key+"-a")
			b.readKey(key, key+"-a")
			b.writeKey(key, key+"-b")
		}
		return newTestAnalyzer(t, log)
	}
	good := newRun("job:17", false, false)
	if differences := requireValue(CompareRuns(t.Context(), good, newRun("job:9f3a", false, true), nil)).Differences; len(differences) != 0 {
		t.Errorf("equivalent runs differ: %+v", differences)
	}
	if differences := requireValue(CompareRuns(t.Context(), newRun("job:18", true, true), good, nil)).Differences; len(differences) != 1 || differences[0].Key != "job:#" {
		t.Errorf("differences are %+v, expected one on job:#", differences)
	}
}
