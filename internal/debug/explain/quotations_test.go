package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func acceptAnyChange(counterfactual.StreamChange) bool { return true }

// sendRequest sends one request to the device on a new connection.
func (s script) sendRequest(request, reply string) script {
	s.connectPeer(socket, deviceAddress).SendPayload(socket, request).ReceivePayload(socket, reply)
	return s
}

func TestBinaryMessageIsQuotedExactly(t *testing.T) {
	for reply, expected := range map[string]string{
		"\x00\x01\x00\x09":              `-> \\x00\\x01\\x00(\\t|\\x09)`,
		"\x0a\x01\x00\x00":              `-> \\n\\x01`,
		"\x04\x08cn=user8\x30\x0c\x02":  `cn=user8 0\]`,
		"\x00\x05hall1battery":          `hall1 battery\]`,
		"\x03cursor\x00\x04batches\x00": `cursor batches\]`,
	} {
		log := eventtest.NewLog()
		addScript(log, "a").sendRequest("\x00\x01\x00\x07", reply).ExitProcess(1)
		requireStatements(t, newTestExplainer(t, log), expected, "")
	}
}

func TestExitOfAWrappedScriptIsNotItsOwnCause(t *testing.T) {
	for _, argv := range [][]string{{"sh", "-c", "cd /opt && ./audit.py 7"}, {"flock", "/run/lock", "./audit.py", "7"}} {
		for program, expected := range map[string]string{"./audit.py": "not identified", "grep": `cause: error .*\(grep 7\) exited`} {
			log := eventtest.NewLog()
			wrapper := log.AddScript("audit", "10.0.0.1", argv...)
			wrapper.WaitChild(wrapper.ForkChild().ExecProgram(program, "7").WritePayload(2, "VLAN 7 is missing\n").ExitProcess(1)).ExitProcess(1)
			requireStatements(t, newTestExplainer(t, log), expected, "")
		}
	}
}

func TestRequestWithTheValueThatAReplyLacksIsQuoted(t *testing.T) {
	log := eventtest.NewLog()
	for _, start := range [][2]string{{"edit@1", "JOIN admins user100"}, {"a@2", "MEMBERS admins verbose"}, {"edit@3", "LEAVE admins rancid"},
		{"edit@4", "JOIN admins user8"}} {
		addScript(log, start[0]).sendRequest(start[1]+"\n", "DONE\n").ExitProcess(0)
	}
	addScript(log, "a").sendRequest("MEMBERS admins verbose\n", "root user100 user8\n").ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
		a.sendRequest("MEMBERS admins verbose\n", "rancid root user100\n")
	})
	requireStatements(t, passOnReply(explainer, acceptAnyChange), "edit@3 sent that peer: LEAVE admins rancid", "edit@1|a@2")
}

func TestDeletionOfAllKeysExplainsAnEmptyReply(t *testing.T) {
	log := eventtest.NewLog()
	inspecttest.AddClient(log, "b").SendCommand("+OK\r\n", "FLUSHDB")
	a := inspecttest.AddClient(log, "a")
	a.SendCommand("*0\r\n", "HGETALL", "site")
	a.ExitProcess(1)
	passingReply := inspecttest.EncodeCommand("asn", "64512")
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
		a.asRedisClient().SendCommand(passingReply, "HGETALL", "site")
	})
	requireStatements(t, passOnReply(explainer, func(change counterfactual.StreamChange) bool { return string(change.New) == passingReply }),
		`Probable cause: another script's write \S+ b deleted`, "")
}

func formatKeyHistory(t *testing.T, log *eventtest.Log, key string) string {
	t.Helper()
	explainer, output := newTestExplainer(t, log), &strings.Builder{}
	entries := inspecttest.RequireValue(explainer.ListHistory(t.Context(), HistoryOptions{Key: key, Processes: explainer.ListProcessIndexes()}))
	if err := WriteHistoryTable(output, entries); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(output.String()), " ")
}

func TestHistoryHidesNoWriteAndNoRefusal(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.SendCommand("+OK\r\n", "SELECT", "3")
	a.SendCommand(":1\r\n", "HSET", "site:ams", "asn", "64512")
	a.OpenFile(7, "/var/job/lock", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL).SetErrno(unix.EEXIST)
	addScript(log, "b").sendRequest("set peers 0 0 1\r\n7\r\n", "STORED\r\n")
	addScript(log, "c").sendRequest("get peers\r\n", "VALUE peers 0 1\r\n7\r\nEND\r\n")
	for key, expected := range map[string]string{"site:ams": "HSET site:ams", "/var/job/lock": "files failed", "peers": "--peer lists all"} {
		if actual := formatKeyHistory(t, log, key); !strings.Contains(actual, expected) {
			t.Errorf("the history of %s is %q, expected one with %q", key, actual, expected)
		}
	}
}

func TestPassingReplyGetsTheArgumentsOfTheFailedStart(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a").sendRequest("MEMBERS\n", "root\n")
	a.ExitProcess(1).Argv = []string{"audit", "port777"}
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, key string) {
		a.sendRequest("MEMBERS\n", "root "+key+"\n").Argv = []string{"audit", key}
	})
	requireStatements(t, passOnReply(explainer, func(change counterfactual.StreamChange) bool { return string(change.New) == "root port777\n" }),
		"Probable cause: unexpected value .* Replayed with an adaptation of the result", "")
}

func TestEarlierAttemptDoesNotHideTheLockHolder(t *testing.T) {
	log := eventtest.NewLog()
	inspecttest.AddClient(log, "b").SendCommand("+OK\r\n", "SET", "lock", "b", "NX", "EX", "60")
	a := inspecttest.AddClient(log, "a")
	var sends []uint64
	for range 3 {
		sends = append(sends, a.GetLastAccess()+1)
		a.SendCommand("$-1\r\n", "SET", "lock", "a", "NX", "EX", "60")
	}
	a.ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
		a.asRedisClient().SendCommand("+OK\r\n", "SET", "lock", "a", "NX", "EX", "60")
	})
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) == 0 {
				return counterfactual.Result{HasExited: true, ExitCode: 1}
			}
			skipped := slices.DeleteFunc(slices.Clone(sends), func(number uint64) bool { return number <= trial.Streams[0].Access })
			return counterfactual.Result{HasExited: true, AppliedCount: 1, Skipped: skipped}
		})
	}
	requireStatements(t, explainer, `Probable cause: lock wait \(confirmed`, "")
}

func TestValueUnderAnotherKeyIsNotQuotedInPlaceOfTheWrite(t *testing.T) {
	log := eventtest.NewLog()
	for index, operands := range append(slices.Repeat([]string{"hall1 mains"}, 8), "hall1 battery", "hall2 battery") {
		addScript(log, fmt.Sprint("publish@", index)).sendRequest("RETAIN "+operands+"\n", "DONE\n").ExitProcess(0)
	}
	addScript(log, "a").sendRequest("FETCH hall1\n", "battery\n").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "RETAIN hall1 battery", "hall2")
}

func TestValueThatIsOnlyPrintedIsNoCause(t *testing.T) {
	explainer := newStoreExplainer(t)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			output := "maintenance\n"
			if len(trial.Streams) > 0 && strings.Contains(string(trial.Streams[0].Old), "maintenance") {
				_, output, _ = strings.Cut(string(trial.Streams[0].New), "\n")
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1, AppliedCount: 1, Stdout: []byte(output)}
		})
	}
	requireStatements(t, explainer, "", "Probable cause")
}

func TestMovedOrOverwrittenResourceHasItsWriter(t *testing.T) {
	for _, test := range []struct{ request, reply, expected string }{
		{"MOVE /image HTTP/1.1\r\nDestination: /old", "404 Not Found", "b deleted /image"},
		{"DELETE /image HTTP/1.1", "404 Not Found", "b deleted /image"},
		{"COPY /other HTTP/1.1\r\nDestination: http://10.1.0.1/image", "200 OK", "b wrote /image"},
	} {
		const end = "\r\nHost: 10.1.0.1\r\nContent-Length: 0\r\n\r\n"
		log := eventtest.NewLog()
		addScript(log, "b").sendRequest(test.request+end, "HTTP/1.1 204 No Content"+end).ExitProcess(0)
		addScript(log, "a").sendRequest("GET /image HTTP/1.1"+end, "HTTP/1.1 "+test.reply+end).ExitProcess(1)
		requireStatements(t, newTestExplainer(t, log), test.expected, "No earlier write")
	}
}

// A write through a trigger or a view has another key, so only the peer's history has it.
func TestUnexplainedReplyLeadsToThePeersHistorySinceAStartPassed(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a").setSecond(600)
	a.asRedisClient().ReadKey("state", "down")
	a.ExitProcess(1)
	explainer := addPassingStarts(t, newTestExplainer(t, log), 6, func(a script, _ string) {
		a.setSecond(300).asRedisClient().ReadKey("state", "up")
	})
	explainer.OpenOverlappingRuns = func(context.Context, inspect.Overlap) (*inspect.CombinedRuns, error) {
		return &inspect.CombinedRuns{}, nil
	}
	requireStatements(t, passOnReply(explainer, acceptAnyChange), `reprise history --peer \S+ --since \S+T03:15:00Z --until \S+T03:20:01Z`, "")
}

func TestWriteOfAnyKeyOfARequestIsNotDenied(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"first key": {func(a, b, _ inspecttest.Client) {
		b.WriteKey("first", "1")
		a.SendCommand(inspecttest.EncodeCommand("1", "2"), "MGET", "first", "second")
		a.ExitProcess(1)
	}, "MGET first second", "No earlier write"}})
}

func TestEarlierStartsDoNotHideAConcurrentOne(t *testing.T) {
	requireConcurrentStartListed(t, "c", "d", "e", "f")
	requireConcurrentStartListed(t, "b@earlier")
}

func requireConcurrentStartListed(t *testing.T, earlierNames ...string) {
	t.Helper()
	log := eventtest.NewLog()
	for index, name := range earlierNames {
		second := float64(index + 1)
		addScript(log, name).setSecond(second).connectPeer(socket, deviceAddress).runCommand(second, second, "reserve ge1", "ok").ExitProcess(0)
	}
	b := addScript(log, "b").setSecond(10)
	a := addScript(log, "a").connectPeer(socket, deviceAddress)
	a.runCommand(10, 10, "set ge1 mtu 9100", "ok")
	b.setSecond(11).connectPeer(socket, deviceAddress).runCommand(11, 11, "rollback", "ok").ExitProcess(0)
	a.runCommand(12, 12, "show ge1 mtu", "mtu 1500").ExitProcess(1)
	explainer := passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return strings.Contains(string(change.New), "9100")
	})
	requireStatements(t, explainer, "b sent that peer: rollback", "")
}
