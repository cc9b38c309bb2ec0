package explain

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// connectPostgres opens a session on socket.
func (s script) connectPostgres() script {
	s.connectPeer(socket, "10.1.0.1:5432").SendPayload(socket, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00")).
		ReceivePayload(socket, encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
	return s
}

// runStatement receives commandTag, after a text column "name" with names if it is a SELECT. status is that of the transaction.
func (s script) runStatement(statement, commandTag, status string, names ...string) script {
	reply := ""
	if strings.HasPrefix(commandTag, "SELECT") {
		reply = encodePostgresMessage("T", "\x00\x01name\x00\x00\x00\x40\x00\x00\x01\x00\x00\x00\x19\xff\xff\xff\xff\xff\xff\x00\x00")
	}
	for _, name := range names {
		reply += encodePostgresMessage("D", "\x00\x01"+string(binary.BigEndian.AppendUint32(nil, uint32(len(name))))+name)
	}
	reply += encodePostgresMessage("C", commandTag+"\x00") + encodePostgresMessage("Z", status)
	s.SendPayload(socket, encodePostgresMessage("Q", statement+"\x00")).ReceivePayload(socket, reply)
	return s
}

func TestTimeoutDeniesNoOtherRequest(t *testing.T) {
	const denial = "(?i)no other|nobody|nothing"
	runTimedTests(t, map[string]timedTest{
		"alone in its run": {func(a, _, _ script) { a.timeOutOnDevice("show clock") }, "cause: timeout", denial},
		"beside a slow request": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 4, "ping 192.0.2.1", "done")
			a.timeOutOnDevice("traceroute 192.0.2.2")
		}, "b sent ping 192.0.2.1 before it.*" + unknownEffect, denial + "|busy"},
	})
}

func TestIdleWaitIsNoTimeout(t *testing.T) {
	const query, reply = "\x00\x00\x00\x04/devices", "\x00\x00\xff\x9b"
	addIdleThread := func(sent, reply string) func(a, b, c script) {
		return func(a, _, _ script) {
			a.setSecond(1).SetThread(1)
			if a.connectPeer(socket, deviceAddress).SendPayload(socket, sent); reply != "" {
				a.ReceivePayload(socket, reply)
			}
			a.EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100).SetThread(0)
			a.sleepUntil(2).WritePayload(2, "NoNodeError\n").ExitProcess(1)
		}
	}
	addInterval := func(sent, reply string) func(a, b, c script) {
		return func(a, _, _ script) {
			a.setSecond(0.5).connectPeer(socket, deviceAddress).exchangeBytes(1, 1, sent, reply).expirePoll(socket, 2)
			a.WritePayload(2, "NoNodeError\n").ExitProcess(1)
		}
	}
	const timeout = "timeout|timed out"
	runTimedTests(t, map[string]timedTest{
		"thread after a binary reply":    {addIdleThread(query, reply), "", timeout},
		"thread after a text reply":      {addIdleThread("fetch devices\n", "none"), "", timeout},
		"thread after a message":         {addIdleThread(query, ""), "", timeout},
		"thread after a line of a log":   {addIdleThread("job started\n", ""), "", timeout},
		"interval after a binary reply":  {addInterval(query, reply), "", timeout},
		"interval after a complete line": {addInterval("fetch devices\n", "none\n"), "", timeout},
		"lookups in a rewound file": {func(a, _, _ script) {
			a.OpenFile(3, "/work/hosts", unix.O_RDONLY)
			for second := range 4 {
				a.setSecond(float64(second)).AddInput(unix.SYS_LSEEK, 0, nil, 3, 0, io.SeekStart).ReadPayload(3, "sw1\nsw2\n")
			}
			a.WritePayload(2, "unknown host\n").ExitProcess(1)
		}, "", timeout + "|polled"},
		"interval before a message with the word": {func(a, _, _ script) {
			a.setSecond(0.5).connectPeer(socket, deviceAddress).exchangeBytes(1, 1, "fetch devices\n", "none\n> ").expirePoll(socket, 2)
			a.WritePayload(2, "missing setting idle_timeout\n").ExitProcess(1)
		}, "", "cause: timeout"},
		"event loop after an HTTP response": {func(a, _, _ script) {
			a.setSecond(0.5).connectPeer(socket, "10.1.0.1:80").getURL(1, 1, "/port", 200).expirePoll(socket, 2).ExitProcess(1)
		}, "", timeout},
		"thread in a blocking pop": {addIdleThread(inspecttest.EncodeCommand("BLPOP", "jobs", "0"), ""), "", timeout},
		"thread of a heartbeat": {func(a, _, _ script) {
			a.setSecond(0.5).SetThread(1)
			client := a.asRedisClient()
			for second := range 4 {
				a.sleepUntil(float64(1 + second))
				client.ReadKey("shutdown", "")
			}
			a.EnterAccess(unix.SYS_NANOSLEEP, nil).SetThread(0)
			a.WritePayload(2, "invalid argument\n").ExitProcess(1)
		}, "", timeout + "|polled"},
		"lookups of a key": {func(a, _, _ script) {
			client := a.asRedisClient()
			for range 4 {
				client.ReadKey("site", "fra")
			}
			a.ExitProcess(1)
		}, "", timeout + "|polled"},
		"poll of a growing log": {func(a, b, _ script) {
			b.setSecond(0.5).OpenFile(3, "/work/app.log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
			a.setSecond(0.6).OpenFile(3, "/work/app.log", unix.O_RDONLY)
			for second := 1.0; second < 5; second++ {
				line := fmt.Sprintln("loading", second)
				b.sleepUntil(second).WritePayload(3, line)
				a.sleepUntil(second+0.5).ReadPayload(3, line).ReadPayload(3, "")
			}
			b.ExitProcess(0)
			a.WritePayload(2, "timed out waiting for READY\n").ExitProcess(1)
		}, "cause: timeout", "non-repeatable"},
	})
}

func TestWordsGiveNoRole(t *testing.T) {
	runTimedTests(t, map[string]timedTest{
		"handshake": {func(a, b, _ script) {
			a.setSecond(0.5).connectPeer(socket, deviceAddress).exchangeBytes(1, 1, "\x00hello 3.11.0 a", "\x00ok")
			b.connectPeer(socket, deviceAddress).exchangeBytes(2, 2, "\x00hello 3.11.0 b", "\x00ok")
			a.exchangeBytes(3, 3, "\x00insert netops", "\x00E11000").ExitProcess(1)
		}, "b had sent that peer 1 request of unknown effect", "overwr"},
		"text of a close": {func(a, b, _ script) {
			b.setSecond(0.5).connectPeer(socket, deviceAddress).exchangeBytes(1, 1, "\x00\x0fNormal shutdown", "\x00").ExitProcess(0)
			a.timeOutOnDevice("show clock")
		}, unknownEffect, "interrupts|nobody"},
		"path": {func(a, b, _ script) {
			b.setSecond(0.5).connectPeer(socket, deviceAddress).runCommand(1, 1, "children /locks/core-1", "none").ExitProcess(0)
			a.timeOutOnDevice("watch /locks/core-1")
		}, "cause: timeout", "held"},
	})
}

func TestWriteMustExplainTheValue(t *testing.T) {
	addCounter := func(result string, last ...string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.asRedisClient().SendCommand(":1\r\n", "INCR", "sessions")
			a.asRedisClient().SendCommand(result, last...)
			a.WritePayload(2, "too many sessions\n").ExitProcess(1)
		}
	}
	addAudit := func(names ...string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.connectPostgres().runStatement("INSERT INTO orders (name) VALUES ('new')", "INSERT 0 1", "I")
			a.connectPostgres().runStatement("SELECT name FROM orders WHERE created < now()", fmt.Sprint("SELECT ", len(names)), "I",
				names...)
			a.ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"increment after an unknown write": {addCounter(":102\r\n", "INCR", "sessions"), "no known writer", "b wrote"},
		"read after an unknown write":      {addCounter("$3\r\n101\r\n", "GET", "sessions"), "no known writer", "b wrote"},
		"explained increment":              {addCounter(":2\r\n", "INCR", "sessions"), "b wrote sessions", "no known writer"},
		"returned row":                     {addAudit("old", "new"), "b wrote", ""},
		"row that was not returned":        {addAudit("old"), "", "b wrote|b sent"},
		"deletion by another condition": {func(a, b, _ script) {
			b.connectPostgres().runStatement("DELETE FROM orders WHERE site = 'fra'", "DELETE 1", "I")
			a.connectPostgres().runStatement("SELECT name FROM orders WHERE id = 7", "SELECT 0", "I").ExitProcess(1)
		}, "may have changed.* This assumes that the two statements select a common row", "b deleted"},
		"field that the server maintains": {func(a, b, _ script) {
			first, second := inspecttest.Client{Process: a.Process}, inspecttest.Client{Process: b.Process}
			connectDevices(first, 5000)
			connectDevices(second, 5002)
			sendHTTP(first, firstDevice, "GET /map", `200 {"data":"1","metadata":{"version":1}}`)
			sendHTTP(second, firstDevice, `PATCH /map {"data":"1,2"}`, `200 {"data":"1,2","metadata":{"version":2}}`)
			sendHTTP(first, firstDevice, `PATCH /map {"data":"1,3"}`, `200 {"data":"1,3","metadata":{"version":3}}`)
			sendHTTP(first, firstDevice, "GET /map", `200 {"data":"1,3","metadata":{"version":3}}`)
			a.ExitProcess(1)
		}, `a overwrote b's device:/map\[data\]`, `\[metadata\]`},
	})
}

func TestStatementWithAnArrowIsQuotedWhole(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"JSON operator": {func(a, b, _ script) {
		b.setSecond(1).connectPostgres().runStatement("BEGIN", "BEGIN", "T").
			runStatement("SELECT config -> 'mtu' FROM ports", "SELECT 0", "T").sleepUntil(5).ExitProcess(0)
		a.setSecond(1.5).connectPostgres().exchangeBytes(2, 3, encodePostgresMessage("Q", "ALTER TABLE ports ADD note text\x00"),
			encodePostgresMessage("E", "SERROR\x00C55P03\x00Mlock timeout\x00\x00")+encodePostgresMessage("Z", "I")).ExitProcess(1)
	}, "cause: lock wait .* it had run SELECT config -> 'mtu' FROM ports in a transaction", ""}})
}

func TestPrintedReplyDecidesNothing(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.WriteKey("uptime", "4700")
	inspecttest.AddClient(log, "b").WriteKey("uptime", "4711")
	a.ReadKey("uptime", "4711")
	a.WritePayload(2, "the audit failed at uptime 4711\n").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			uptime := "4711"
			for _, change := range trial.Streams {
				uptime = strings.Split(string(change.New), "\r\n")[1]
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("the audit failed at uptime " + uptime),
				AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, `not identified.* Ruled out \(overwritten write`, "decides the failure|failure depends on")
}

func TestIgnoredErrorOfAQueryIsOnlyALead(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"captured output": {func(a, _, _ inspecttest.Client) {
		addFailedQuery(a, true)
		a.WaitChild(a.ForkChild().ExitProcess(0)).WritePayload(2, "assertion failed\n").ExitProcess(2)
	}, `cause: error \(unconfirmed.* may have ignored it`, ""}})
}

func TestFailureOfAPipelineHasTheMessageOfItsFailedCommand(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"the filter is reaped last": {func(a, _, _ inspecttest.Client) {
		filter, client := a.WritePayload(1, "fetched\n").ForkChild(), a.ForkChild()
		a.WaitChild(client.WritePayload(2, "Error from server\n").ExitProcess(1)).WaitChild(filter.ExitProcess(0)).ExitProcess(1)
	}, `\| Error from server`, ""}})
}

func TestTrialOfAnEmptiedHashHasAllItsNewFields(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.SendCommand(":1\r\n", "DEL", "addresses")
	a.SendCommand("*0\r\n", "HGETALL", "addresses")
	b.SendCommand(":1\r\n", "HSET", "addresses", "sw1", "192.0.2.1")
	b.SendCommand(":1\r\n", "HSET", "addresses", "sw2", "192.0.2.2")
	a.ExitProcess(1)
	requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
		return strings.Count(string(change.New), "192.0.2.") == 2
	}), `cause: intermediate read \(confirmed`, "")
}

func TestTrialChangesOnlyWhatTheWriteChanged(t *testing.T) {
	for name, test := range map[string]struct {
		reply, command string
		isAccepted     func(reply string) bool
	}{
		"another member": {inspecttest.EncodeCommand("known", "invalid"), "SMEMBERS", func(reply string) bool {
			return !strings.Contains(reply, "invalid")
		}},
		"count": {":40\r\n", "SCARD", func(reply string) bool { return reply != ":40\r\n" }},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			b.SendCommand(":1\r\n", "SADD", "peers", "known")
			a.SendCommand(test.reply, test.command, "peers")
			a.ExitProcess(1)
			requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
				return test.isAccepted(string(change.New))
			}), "", "Probable cause: another script's write")
		})
	}
}

func TestScriptThatHangsOnAChangedReplyHasNotAvoidedItsFailure(t *testing.T) {
	log := eventtest.NewLog()
	a := inspecttest.AddClient(log, "a")
	a.ReadKey("uptime", "4711")
	a.WritePayload(2, "invalid argument\n").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) > 0 {
				return counterfactual.Result{IsBlocked: true, AppliedCount: 1}
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("invalid argument")}
		})
	}
	requireStatements(t, explainer, "not identified", "")
}

func TestImportOfPythonIsNoCheck(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	a.Argv = []string{"python3", "/work/a.py"}
	a.OpenFile(3, "/work", unix.O_RDONLY|unix.O_DIRECTORY).AddInput(unix.SYS_GETDENTS64, 0, nil, 3).CloseDescriptor(3)
	b.OpenFile(3, "/work/state", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	a.OpenFile(3, "/work/state", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL).SetErrno(unix.EEXIST).ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "b changed /work/state first", "a checked")
	a.Argv[1] = "/opt/a.py"
	requireStatements(t, newTestExplainer(t, log), "a checked /work/", "")
}
