package explain

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// failStatement sends statement at second 2, receives the error with code at second 3, and exits with 1.
func (s script) failStatement(statement, code string) {
	s.setSecond(1.9).connectPostgres().exchangeBytes(2, 3, encodePostgresMessage("Q", statement+"\x00"),
		encodePostgresMessage("E", "SERROR\x00C"+code+"\x00Mcanceling statement due to statement timeout\x00\x00")+
			encodePostgresMessage("Z", "I")).ExitProcess(1)
}

func TestRecordedWriteIsNotBlamedForAnotherValue(t *testing.T) {
	const blame = "b (overwrote|changed|wrote)|b's value"
	addOverwrite := func(result string) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			a.WriteKey("mtu", "1500")
			b.WriteKey("mtu", "1600")
			a.ReadKey("mtu", result)
			a.ExitProcess(1)
		}
	}
	addRewrite := func(previous string) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			b.ReadKey("state", previous)
			b.WriteKey("state", "drained")
			a.ReadKey("state", "drained")
			a.WritePayload(2, "the node is drained\n").ExitProcess(1)
		}
	}
	tests := map[string]statementTest{
		"value of the write": {addOverwrite("1600"), blame, ""},
		"another value":      {addOverwrite("1400"), "no known writer", blame},
		"absent key":         {addOverwrite(""), "no known writer", blame},
		"changed value":      {addRewrite("active"), blame, ""},
		"unchanged value":    {addRewrite("drained"), "", blame},
		"second read": {func(a, b, _ inspecttest.Client) {
			a.ReadKey("limit", "10")
			b.WriteKey("limit", "20")
			a.ReadKey("limit", "99")
			a.ExitProcess(1)
		}, "no known writer", blame},
		"increment of another value": {func(a, b, _ inspecttest.Client) {
			a.WriteKey("load", "1")
			b.SendCommand(":102\r\n", "INCR", "load")
			a.ReadKey("load", "102")
			a.WritePayload(2, "load is over the limit\n").ExitProcess(1)
		}, "", blame},
	}
	runStatementTests(t, tests)
	for name, test := range tests {
		t.Run(name+" with trials", func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.Client{})
			explainer := passOnReply(newTestExplainer(t, log), func(counterfactual.StreamChange) bool { return true })
			requireStatements(t, explainer, test.expected, test.forbidden)
		})
	}
}

func TestWriteIsNotBlamedForAnotherElement(t *testing.T) {
	for element, expected := range map[string]string{"second": "cause: another script's write", "first": "cause: unexpected value"} {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		b.SendCommand(":2\r\n", "RPUSH", "vlans", "second")
		a.SendCommand(inspecttest.EncodeCommand("first", "second"), "LRANGE", "vlans", "0", "-1")
		a.ExitProcess(1)
		requireStatements(t, passOnReply(newTestExplainer(t, log), func(change counterfactual.StreamChange) bool {
			return bytes.HasPrefix(change.New, []byte("*2")) && !bytes.Contains(change.New, []byte("\n"+element+"\r"))
		}), expected, "")
	}
}

func TestWriteThatWasSeenDoesNotExplainARejection(t *testing.T) {
	runStatementTests(t, map[string]statementTest{
		"write before a WATCH": {func(a, b, _ inspecttest.Client) {
			b.WriteKey("k", "1")
			a.SendCommand("+OK\r\n", "WATCH", "k")
			a.ReadKey("k", "1")
			a.SendCommand("+OK\r\n", "MULTI")
			a.SendCommand("+QUEUED\r\n", "SET", "k", "5")
			a.SendCommand("*-1\r\n", "EXEC")
			a.ExitProcess(1)
		}, "EXEC -> nil", "b changed"},
	})
}

func TestErrorBeforeFurtherWorkIsOnlyALead(t *testing.T) {
	addLoggedTimeout := func(addWork func(inspecttest.Client)) func(a, b, c script) {
		return func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, "10.1.0.1:80").SendPayload(socket, "GET /metrics HTTP/1.1\r\nHost: api\r\n\r\n")
			a.expirePoll(socket, 2).WritePayload(2, "the request timed out\n")
			addWork(a.setSecond(3).asRedisClient())
			a.ExitProcess(2)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"no work": {addLoggedTimeout(func(inspecttest.Client) {}), `timeout \(consistent`, ""},
		"read":    {addLoggedTimeout(func(a inspecttest.Client) { a.ReadKey("step", "1") }), "went on after it", "Probable cause"},
		"write":   {addLoggedTimeout(func(a inspecttest.Client) { a.WriteKey("step", "1") }), "went on after it", "Probable cause"},
		"sleep":   {addLoggedTimeout(func(a inspecttest.Client) { script{a.Process}.sleepUntil(4) }), "went on after it", "Probable cause"},
		"logged traceback": {addLoggedTimeout(func(a inspecttest.Client) {
			a.WritePayload(2, "skipped\nTraceback (most recent call last):\n  File \"a.py\", line 1\nTimeoutError: timed out\n")
			a.ReadKey("step", "1")
		}), "went on after it", "Probable cause"},
	})
	t.Run("read whose mutations have no effect", func(t *testing.T) {
		log := eventtest.NewLog()
		a := addScript(log, "a")
		a.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, "show clock\n")
		a.expirePoll(socket, 2).setSecond(3).asRedisClient().ReadKey("members", "0")
		a.ExitProcess(1)
		explainer := newTestExplainer(t, log)
		explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
			return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
				result := counterfactual.Result{HasExited: true, ExitCode: 1}
				if len(trial.Streams) > 0 && len(trial.Streams[0].Old) > 0 {
					result.AppliedCount = 1
				}
				return result
			})
		}
		requireStatements(t, explainer, "Possible cause: timeout", "")
	})
}

func TestReportedTimeoutIsNotGivenToAnUnrelatedWait(t *testing.T) {
	const message = "0\n\x00\x03logstart"
	addWorkItem := func(client inspecttest.Client, index int) {
		client.ReadKey("maintenance", "")
		client.WriteKey(fmt.Sprint("seen:", index), "1")
	}
	runTimedTests(t, map[string]timedTest{
		"flag in a batch loop": {func(a, _, _ script) {
			client := a.asRedisClient()
			for index := range 5 {
				a.sleepUntil(float64(1 + index))
				addWorkItem(client, index)
			}
			a.WritePayload(2, "the sweep timed out\n").ExitProcess(1)
		}, "", "polled"},
		"pause of a batch loop": {func(a, _, _ script) {
			client := a.setSecond(0).asRedisClient()
			for index := range 5 {
				pause := script{a.ForkChild()}.sleepUntil(float64(1 + index)).ExitProcess(0)
				a.WaitChild(pause)
				addWorkItem(client, index)
			}
			pause := script{a.ForkChild()}
			pause.EnterAccess(unix.SYS_NANOSLEEP, nil)
			a.EnterAccess(unix.SYS_WAIT4, nil, -1)
			pause.setSecond(5.5).EndProcess(int64(unix.SIGTERM))
			a.EndProcess(int64(unix.SIGTERM))
		}, "a was killed by SIGTERM .* had only waited", "timed out|polled"},
		"thread of a heartbeat": {func(a, _, _ script) {
			a.setSecond(0.5).SetThread(1)
			client := a.asRedisClient()
			for second := range 4 {
				a.sleepUntil(float64(1 + second))
				client.ReadKey("shutdown", "")
			}
			a.EnterAccess(unix.SYS_NANOSLEEP, nil).SetThread(0)
			a.WritePayload(2, "the computation timed out\n").ExitProcess(1)
		}, "", "polled"},
		"reader thread after a binary message": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, message).SetThread(1)
			a.EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100).SetThread(0)
			a.WritePayload(1, "waiting\n").AddInput(unix.SYS_FUTEX, -int(unix.ETIMEDOUT), nil, 4096, 0)
			a.setSecond(3).WritePayload(2, "TimeoutError\n").ExitProcess(1)
		}, "", "for a reply"},
		"monitor thread after a binary reply": {func(a, _, _ script) {
			a.setSecond(0.5).SetThread(1)
			a.connectPeer(socket, deviceAddress).exchangeBytes(1, 1, message, message).expirePoll(socket, 2).SetThread(0)
			a.WritePayload(2, "the child timed out\n").ExitProcess(1)
		}, "", "a timed out"},
		"thread in a blocking pop": {func(a, _, _ script) {
			a.setSecond(1).SetThread(1)
			a.asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("BLPOP", "control", "0"))
			a.EnterAccess(unix.SYS_RECVFROM, nil, inspecttest.StoreDescriptor, 0, 100).SetThread(0)
			a.sleepUntil(3).WritePayload(2, "the child timed out\n").ExitProcess(1)
		}, "", "a timed out"},
		"thread of a subscription": {func(a, b, _ script) {
			a.setSecond(1).asRedisClient().SendCommand("*3\r\n$9\r\nsubscribe\r\n$6\r\nreload\r\n:1\r\n", "SUBSCRIBE", "reload")
			a.SetThread(1).EnterAccess(unix.SYS_RECVFROM, nil, inspecttest.StoreDescriptor, 0, 100).SetThread(0)
			a.sleepUntil(3).WritePayload(2, "the child timed out\n").ExitProcess(1)
			b.setSecond(4).asRedisClient().SendCommand(":0\r\n", "PUBLISH", "reload", "all")
		}, "", "a timed out"},
		"worker thread that gives up": {func(a, _, _ script) {
			a.setSecond(0.5).SetThread(1)
			a.connectPeer(socket, deviceAddress).SendPayload(socket, message)
			a.expirePoll(socket, 2).SetThread(0)
			a.setSecond(2.1).WritePayload(2, "timed out\n").ExitProcess(1)
		}, "a timed out: it waited .* for a reply", ""},
	})
}

func TestLockIsStatedOnlyAsFarAsItWasHeld(t *testing.T) {
	const update = "UPDATE sites SET state = 'c' WHERE id = 1"
	beginTransaction := func(b script) script { return b.setSecond(0).connectPostgres().runStatement("BEGIN", "BEGIN", "T") }
	runTimedTests(t, map[string]timedTest{
		"statement timeout": {func(a, _, _ script) { a.failStatement("SELECT count(*) FROM flows", "57014") }, "cause: timeout", "that lock"},
		"holder that had waited itself": {func(a, b, _ script) {
			beginTransaction(b).exchangeBytes(0.1, 1.5, encodePostgresMessage("Q", update+"\x00"),
				encodePostgresMessage("C", "UPDATE 1\x00")+encodePostgresMessage("Z", "T"))
			a.failStatement(update, "55P03")
			b.setSecond(5).runStatement("COMMIT", "COMMIT", "I")
		}, `b held the lock .* for at least 3\.\d+s`, ""},
		"holder of a row with another condition": {func(a, b, _ script) {
			beginTransaction(b).runStatement("UPDATE sites SET state = 'b' WHERE name = 'fra'", "UPDATE 1", "T")
			a.failStatement(update, "55P03")
			b.setSecond(5).runStatement("COMMIT", "COMMIT", "I")
		}, "Possible cause: lock wait .* possibly waits for it", ""},
		"rollback to a savepoint": {func(a, b, _ script) {
			beginTransaction(b).runStatement("SAVEPOINT s", "SAVEPOINT", "T").runStatement(update, "UPDATE 1", "T").
				runStatement("ROLLBACK TO s", "ROLLBACK", "T")
			a.failStatement(update, "55P03")
			b.setSecond(5).runStatement("COMMIT", "COMMIT", "I")
		}, "No holder of that lock was found", "b held"},
	})
}

func TestNoWriteIsDeniedAtAnUndecodedPeer(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"write with a data line": {func(a, _, _ script) {
		a.connectPeer(socket, deviceAddress).exchangeBytes(1, 1, "set session 16 1 3\r\nabc\r\n", "STORED\r\n").
			exchangeBytes(4, 4, "get session\r\n", "END\r\n").ExitProcess(1)
	}, "not identified", "No (earlier )?write"}})
}

func TestBystanderInAnotherRunIsNoPartOfTheCause(t *testing.T) {
	own, both := eventtest.NewLog(), eventtest.NewLog()
	script{own.AddScript("a", "10.0.0.2")}.timeOutOnDevice("show clock")
	script{both.AddScript("a", "10.0.0.2")}.timeOutOnDevice("show clock")
	addScript(both, "b@other").setSecond(1).connectPeer(socket, deviceAddress).
		runCommand(1.1, 4, "show tech", "done").ExitProcess(0)
	explainer := newTestExplainer(t, own)
	explainer.OpenCausalSet = func(context.Context, inspect.CausalSubject) (*inspect.CombinedRuns, error) {
		return &inspect.CombinedRuns{Analyzer: inspecttest.NewAnalyzer(t, both), Runs: []string{"other"},
			Close: func() error { return nil }}, nil
	}
	requireStatements(t, explainer, "sent show tech before it.* A listed call is from another run", "cause involves")
}

func TestGuessedOrderOfSendsCarriesNoCause(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"earlier client of the device": {func(a, b, c script) {
		first, second := b.setSecond(0.1).asRedisClient(), c.asRedisClient()
		addLostUpdate(first, second, "hits")
		first.ReadKey("hits", "from-b")
		b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1, 1, "show uptime", "4711").SendPayload(socket, "\x00\x01log")
		a.setSecond(2).connectPeer(socket, deviceAddress).ReceivePayload(socket, "\x00\x02event")
		a.runCommand(3, 3, "show mtu", "1500").ExitProcess(1)
	}, "", "hits"}})
}

func TestParkedMainThreadIsNoTimeout(t *testing.T) {
	runTimedTests(t, map[string]timedTest{"exit by another thread": {func(a, _, _ script) {
		a.setSecond(1).WritePayload(1, "planning\n").SetThread(1).EnterAccess(unix.SYS_NANOSLEEP, nil).SetThread(2)
		a.setSecond(2).WritePayload(2, "invalid workspace\n").ExitProcess(1)
	}, "", "timed out"}})
}
