package explain

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// statementTest lists what the text of why must and must not contain for a history of the clients a, b and c.
type statementTest struct {
	addEvents           func(a, b, c inspecttest.Client)
	expected, forbidden string
}

// runStatementTests matches the regular expressions of each test against the text of why, joined into one line.
func runStatementTests(t *testing.T, tests map[string]statementTest) {
	t.Helper()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c"))
			requireStatements(t, newTestExplainer(t, log), test.expected, test.forbidden)
		})
	}
}

func requireStatements(t *testing.T, explainer *Explainer, expected, forbidden string) {
	t.Helper()
	var output strings.Builder
	inspecttest.RequireValue(explainer.ExplainFailure(t.Context())).WriteText(&output, "run")
	text := strings.Join(strings.Fields(output.String()), " ")
	if !regexp.MustCompile(expected).MatchString(text) || forbidden != "" && regexp.MustCompile(forbidden).MatchString(text) {
		t.Errorf("expected a match of %q and none of %q in:\n%s", expected, forbidden, &output)
	}
}

func TestLostUpdateSurvivesAnUnusedReread(t *testing.T) {
	addUpdates := func(initial, first, second string) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			a.ReadKey("k", initial)
			b.WriteKey("k", first)
			a.SendCommand(inspecttest.EncodeCommand(first), "MGET", "k")
			a.WriteKey("k", second)
			c.ReadKey("k", second)
			c.ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"the write extends the first read":  {addUpdates("1", "1,10", "1,20"), "cause: lost update .* a overwrote b's k", ""},
		"the write extends the second read": {addUpdates("1", "1,10", "1,10,20"), "", "lost update"},
		"the write replaces a field":        {addUpdates(`{"count":1}`, `{"count":2}`, `{"count":3}`), "", "lost update"},
	})
}

const firstDevice, secondDevice = 4, 5

func connectDevices(client inspecttest.Client, localPort int) {
	client.ConnectSocket(firstDevice, fmt.Sprint("10.0.0.1:", localPort), "10.1.0.1:80").ConnectSocket(secondDevice, fmt.Sprint("10.0.0.1:", localPort+1), "10.1.0.2:80")
}

// sendHTTP sends "METHOD PATH BODY" with the header lines, and receives "STATUS BODY". If reply is empty, the wait times out.
func sendHTTP(client inspecttest.Client, device int, sent, reply string, headers ...string) {
	words := strings.SplitN(sent+" ", " ", 3)
	body := strings.TrimSpace(words[2])
	headers = append(headers, "Host: device", "Content-Type: application/json", fmt.Sprint("Content-Length: ", len(body)))
	if client.SendPayload(device, fmt.Sprintf("%s %s HTTP/1.1\r\n%s\r\n\r\n%s", words[0], words[1], strings.Join(headers, "\r\n"), body)); reply == "" {
		client.PollDescriptor(device, unix.POLLIN, 0)
		return
	}
	status, body, _ := strings.Cut(reply, " ")
	client.ReceivePayload(device, fmt.Sprintf("HTTP/1.1 %s Status\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body))
}

const putNew, putOld, getPort, newReply, oldReply = `PUT /port {"mtu":9000}`, `PUT /port {"mtu":1500}`, "GET /port", `200 {"mtu":9000}`, `200 {"mtu":1500}`

func TestHalfAppliedChangeFollowsLaterRequests(t *testing.T) {
	addPush := func(secondReply string, addLater func(a inspecttest.Client)) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, putNew, newReply)
			sendHTTP(a, secondDevice, putNew, secondReply)
			addLater(a)
			a.WritePayload(2, "push failed: "+cmp.Or(secondReply, "timed out")+"\n").ExitProcess(1)
		}
	}
	addNothing, addRollback := func(inspecttest.Client) {}, func(a inspecttest.Client) { sendHTTP(a, firstDevice, putOld, oldReply) }
	runStatementTests(t, map[string]statementTest{
		"rejection":              {addPush("422", addNothing), "is half applied: 10.1.0.1:80 has it and 10.1.0.2:80 does not", ""},
		"rejection and rollback": {addPush("422", addRollback), "10.1.0.1:80 had acknowledged the change, but .*1500.* replaced it", "half.applied"},
		"timeout and rollback":   {addPush("", addRollback), "replaced it", "half.applied"},
		"gateway timeout":        {addPush("504", addNothing), "may be half applied: 10.1.0.1:80 has it", "does not"},
		"successful retry":       {addPush("422", func(a inspecttest.Client) { sendHTTP(a, secondDevice, putNew, newReply) }), "", "half.applied"},
		"both keys have the value": {func(a, b, _ inspecttest.Client) {
			a.WriteKey("near", "9000")
			a.AbandonCommand("SET", "far", "9000")
			b.ReadKey("far", "9000")
		}, "took effect anyway", "half.applied"},
	})
}

func TestCandidateEditIsNotApplied(t *testing.T) {
	for namespace, expected := range map[string]bool{"": true, device.CandidateNamespace: false} {
		edit := &graph.Operation{Operation: protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(namespace)}, Request: &graph.Request{Outcome: protocol.OutcomeAcknowledged}}
		if edit.IsApplied() != expected {
			t.Errorf("isApplied is %t in the namespace %q", !expected, namespace)
		}
	}
}

func TestOutcomeOfAnAbandonedWriteNeedsEvidence(t *testing.T) {
	addReservation := func(hasRival bool) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			connectDevices(a, 5000)
			connectDevices(b, 5002)
			if sendHTTP(a, firstDevice, `PUT /addresses/7 {"owner":"a"}`, "", "If-None-Match: *"); hasRival {
				sendHTTP(b, firstDevice, `PUT /addresses/7 {"owner":"b"}`, `200 {"owner":"b"}`, "If-None-Match: *")
			}
			a.CloseDescriptor(firstDevice).CloseDescriptor(secondDevice)
			connectDevices(a, 5004)
			sendHTTP(a, firstDevice, `PUT /addresses/7 {"owner":"a"}`, "412", "If-None-Match: *")
			a.WritePayload(2, "error 412\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"another script repeats it": {func(a, b, _ inspecttest.Client) {
			a.AbandonCommand("SET", "k", "new")
			b.ReadKey("k", "old")
			b.WriteKey("k", "new")
			b.ReadKey("k", "new")
		}, "A later read did not see it", "took effect anyway"},
		"the key had the value before": {func(a, b, _ inspecttest.Client) {
			a.ReadKey("k", "new")
			a.AbandonCommand("SET", "k", "new")
			b.ReadKey("k", "new")
		}, "It may have taken effect", "took effect anyway"},
		"a rival explains the rejected retry": {addReservation(true), "cause: write conflict .* b changed device:/addresses/7", "duplicate retry|overwrote|held"},
		"only the first attempt explains it":  {addReservation(false), "cause: duplicate retry", ""},
	})
}

func TestReplicaNeedsEvidence(t *testing.T) {
	addCheck := func(isReplicated bool) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			connectDevices(a, 5000)
			connectDevices(b, 5002)
			sendHTTP(b, firstDevice, putNew, newReply)
			sendHTTP(a, secondDevice, getPort, oldReply)
			if a.ExitProcess(1); isReplicated {
				sendHTTP(b, secondDevice, getPort, newReply)
			}
		}
	}
	runStatementTests(t, map[string]statementTest{
		"independent devices":     {addCheck(false), "Either 10.1.0.2:80 never got that change", "stale read"},
		"the value arrives later": {addCheck(true), "cause: stale read", "never got"},
	})
}

func TestProcessWithoutRecordedEndHasNotEnded(t *testing.T) {
	addCheck := func(endWriter func(*eventtest.Process)) *eventtest.Log {
		log := eventtest.NewLog()
		writer := inspecttest.AddClient(log, "writer")
		writer.WriteKey("port7", "down")
		endWriter(writer.Process)
		check := inspecttest.AddClient(log, "check")
		check.ReadKey("port7", "down")
		check.WritePayload(2, "port7 is down\n").ExitProcess(1)
		return log
	}
	requireStatements(t, newTestExplainer(t, addCheck(func(writer *eventtest.Process) { writer.ExitProcess(0) })), "writer had ended before check started, so those two did not race", "")
	for _, endWriter := range []func(*eventtest.Process){
		func(writer *eventtest.Process) { writer.AddGap(event.GapStillRunning, -1) },
		func(writer *eventtest.Process) { writer.AddGap(event.GapLostTail, -1) },
		func(writer *eventtest.Process) {
			writer.ForkChild().AddGap(event.GapStillRunning, -1)
			writer.ExitProcess(0)
		},
	} {
		requireStatements(t, newTestExplainer(t, addCheck(endWriter)), "writer wrote port7", "had ended|not race")
	}
	runStatementTests(t, map[string]statementTest{"lock holder": {func(a, b, _ inspecttest.Client) {
		b.SendCommand("+OK\r\n", "SET", "mutex", "b", "NX")
		b.AddGap(event.GapStillRunning, -1)
		a.SendCommand("$-1\r\n", "SET", "mutex", "a", "NX")
		a.ExitProcess(1)
	}, "b changed mutex", "was gone"}})
}

func TestExpiryNeedsAnElapsedTimeToLive(t *testing.T) {
	addLease := func(seconds string, addOther func(b inspecttest.Client)) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			a.SendCommand("+OK\r\n", "SET", "k", "v", "EX", seconds)
			addOther(b)
			a.SetTime(time.Minute)
			a.ReadKey("k", "")
			a.ExitProcess(1)
		}
	}
	addNothing := func(inspecttest.Client) {}
	runStatementTests(t, map[string]statementTest{
		"elapsed":     {addLease("1", addNothing), "had expired", ""},
		"not elapsed": {addLease("86400", addNothing), "no known writer", "had expired"},
		"persisted":   {addLease("1", func(b inspecttest.Client) { b.SendCommand(":1\r\n", "PERSIST", "k") }), "", "expired"},
		"shortened":   {addLease("86400", func(b inspecttest.Client) { b.SendCommand(":1\r\n", "PEXPIRE", "k", "5") }), "had expired .* b set that time to live", ""},
		"lock without a time to live": {func(a, b, _ inspecttest.Client) {
			a.SendCommand("+OK\r\n", "SET", "k", "from-a", "NX")
			b.SendCommand("+OK\r\n", "SET", "k", "from-b", "NX")
			a.ReadKey("k", "from-b")
			a.ExitProcess(1)
		}, "cause: broken lock .* No removal or expiry of it was found", ""},
		"the recorded holder's lock had expired": {func(a, b, _ inspecttest.Client) {
			b.SendCommand("+OK\r\n", "SET", "mutex", "b", "NX", "EX", "1")
			a.SetTime(time.Minute)
			a.SendCommand("$-1\r\n", "SET", "mutex", "a", "NX", "EX", "1")
			a.ExitProcess(1)
		}, "", "b held|b changed"},
		"revocation of another lease": {func(a, b, _ inspecttest.Client) {
			takeLock := func(client inspecttest.Client, lease, revision int) {
				sendHTTP(client, firstDevice, fmt.Sprintf(`POST /v3/kv/txn {"compare":[{"key":"bXV0ZXg=","target":"CREATE","create_revision":0}],`+
					`"success":[{"request_put":{"key":"bXV0ZXg=","value":"dg==","lease":"%d"}}]}`, lease),
					fmt.Sprintf(`200 {"header":{"revision":"%d"},"succeeded":true,"responses":[{"response_put":{}}]}`, revision))
			}
			connectDevices(a, 5000)
			connectDevices(b, 5002)
			for lease, client := range []inspecttest.Client{a, b, b} {
				sendHTTP(client, firstDevice, `POST /v3/lease/grant {"TTL":2}`, fmt.Sprintf(`200 {"header":{"revision":"1"},"ID":"%d","TTL":"2"}`, lease+1))
			}
			takeLock(a, 1, 2)
			sendHTTP(b, firstDevice, `POST /v3/lease/revoke {"ID":"2"}`, `200 {"header":{"revision":"2"}}`)
			b.SetTime(time.Minute)
			takeLock(b, 3, 4)
			sendHTTP(a, firstDevice, `POST /v3/lease/revoke {"ID":"1"}`, `404 {"error":"etcdserver: requested lease not found"}`)
			a.ExitProcess(1)
		}, "cause: expired lock .* a's lock mutex on 10.1.0.1:80 expired", "removed"},
	})
}

func TestOrderThroughAHiddenComponent(t *testing.T) {
	addHandoff := func(addSignal func(a, b inspecttest.Client)) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			b.WriteKey("vlan", "5000")
			addSignal(a, b)
			a.ReadKey("vlan", "5000")
			a.WritePayload(2, "5000 is out of range\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"no signal": {addHandoff(func(_, _ inspecttest.Client) {}), "No message that orders the two was found", ""},
		"queue": {addHandoff(func(a, b inspecttest.Client) {
			b.SendCommand(":1\r\n", "RPUSH", "jobs", "job-1")
			a.SendCommand("*2\r\n$4\r\njobs\r\n$5\r\njob-1\r\n", "BLPOP", "jobs", "0")
		}), "received with BLPOP jobs 0 orders the two, so those two did not race", ""},
		"flag": {addHandoff(func(a, b inspecttest.Client) {
			b.WriteKey("ready", "job-1")
			a.ReadKey("ready", "job-1")
		}), "a may have waited for the result of GET ready", "not race"},
	})
}

func TestPossibleWriteIsNotStatedAsAFact(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"server-side script": {func(a, b, _ inspecttest.Client) {
		b.SendCommand(":0\r\n", "EVALSHA", "2f31ba2bb6d6a0f42cc159d2e2dad55440778de3", "1", "vlan")
		a.ReadKey("vlan", "5000")
		a.WritePayload(2, "5000 is out of range\n").ExitProcess(1)
	}, "which may have changed what a then read", "b wrote"}, "unanswered request to another URL": {func(a, b, _ inspecttest.Client) {
		connectDevices(a, 5000)
		connectDevices(b, 5002)
		sendHTTP(b, firstDevice, `POST /jobs/ {"size":5}`, "")
		sendHTTP(a, firstDevice, getPort, "404")
		a.WritePayload(2, "error 404\n").ExitProcess(1)
	}, "cause: error", "another script's write"}})
}

func TestSearchesReachDistantRequestsOrSaySo(t *testing.T) {
	runStatementTests(t, map[string]statementTest{
		"many reads between the requests of a lost update": {func(a, b, c inspecttest.Client) {
			b.ReadKey("k", "")
			for range 2 * graph.MaxSearchDistance {
				c.ReadKey("k", "")
			}
			a.WriteKey("k", "from-a")
			b.WriteKey("k", "from-b")
			a.ReadKey("k", "from-b")
			a.ExitProcess(1)
		}, "cause: lost update", ""},
		"many other requests after the write": {func(a, b, _ inspecttest.Client) {
			b.WriteKey("vlan", "5000")
			for range graph.MaxKeyedCount + 1 {
				b.ReadKey("other", "")
			}
			a.ReadKey("vlan", "5000")
			a.WritePayload(2, "5000 is out of range\n").ExitProcess(1)
		}, "b wrote vlan", ""},
		"many inputs after the result of a race": {func(a, b, _ inspecttest.Client) {
			addLostUpdate(a, b, "k")
			a.ReadKey("k", "from-b")
			for index := range graph.MaxObservationCount {
				a.ReadKey(fmt.Sprint("port/", index), "")
			}
			a.ExitProcess(1)
		}, "Only the last 256 requests", ""},
		"a write under another URL": {func(a, _, _ inspecttest.Client) {
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, "GET /port/get_mtu", oldReply)
			sendHTTP(a, firstDevice, `PUT /port/set_mtu {"mtu":9000}`, "200 {}")
			sendHTTP(a, firstDevice, "GET /port/get_mtu", newReply)
			a.ExitProcess(1)
		}, "a had sent that peer: PUT /port/set_mtu", "no recorded request (is known to have )?changed it"},
	})
}

func TestExpiredExperimentsRuleNothingOut(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.WriteKey("k", "from-b")
	a.ReadKey("k", "from-b")
	for index := range graph.MaxSpanLength {
		a.ReadKey(fmt.Sprint("port/", index), "")
	}
	a.WritePayload(2, "audit failed\n").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.ExperimentTimeout = time.Nanosecond
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(*counterfactual.Trial) counterfactual.Result { return counterfactual.Result{} })
	}
	requireStatements(t, explainer, "the time for experiments ran out", "did not matter")
}

func TestHolderIsNotDescribedByItsIdleThread(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"wake-up pipe": {func(a, b, _ inspecttest.Client) {
		b.CreatePipe(4, 5).SetThread(1)
		b.SendCommand("+OK\r\n", "SET", "mutex", "b", "NX", "EX", "60")
		b.PollDescriptor(4, unix.POLLIN, 0).SetInterval(time.Second, 7*time.Second)
		b.SetThread(0).EnterAccess(unix.SYS_NANOSLEEP, nil).ExitAccess(0, nil).SetInterval(time.Second, 7*time.Second)
		a.SetTime(2 * time.Second)
		a.SendCommand("$-1\r\n", "SET", "mutex", "a", "NX")
		a.ExitProcess(1)
	}, "Meanwhile b slept for 6s", "pipe"}})
}

func TestExitCodeSelectsTheFailedChild(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"notification in a trap": {func(a, _, _ inspecttest.Client) {
		a.WaitChild(a.ForkChild().WritePayload(2, "the device returned 422\n").ExitProcess(22))
		a.WaitChild(a.ForkChild().WritePayload(2, "the notification failed\n").ExitProcess(7))
		a.ExitProcess(22)
	}, `\| the device returned 422`, "notification"}})
}

func TestConsumersOfAListAreThoseThatKeptAnElement(t *testing.T) {
	addPops := func(isReturned bool) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			b.SendCommand("$2\r\nt1\r\n", "LPOP", "slots")
			if c.SendCommand("$2\r\nt2\r\n", "LPOP", "slots"); isReturned {
				c.SendCommand(":1\r\n", "RPUSH", "slots", "t2")
			}
			a.SendCommand("$-1\r\n", "LPOP", "slots")
			a.ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"two holders":    {addPops(false), "c took an element .* So did b", ""},
		"returned token": {addPops(true), "b took an element", "c took|So did"},
	})
}

func TestErrorBeforeFurtherWorkIsNotConfirmed(t *testing.T) {
	addHandledError := func(waitStatus int64) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.SendCommand("-READONLY this is a replica\r\n", "SET", "statistics", "1")
			a.WritePayload(2, "READONLY this is a replica\n")
			a.ReadKey("k", "v")
			a.EndProcess(waitStatus)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"exit":   {addHandledError(1 << 8), "but the script went on after it", `\(confirmed`},
		"signal": {addHandledError(int64(unix.SIGKILL)), "cause: killed", ""},
	})
}

func TestErrorOfAnEarlierTaskIsOnlyALead(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"worker exits with 0": {func(a, _, _ inspecttest.Client) {
		worker := inspecttest.Client{Process: a.ForkChild()}
		worker.SendCommand("-READONLY this is a replica\r\n", "SET", "statistics", "1")
		a.WaitChild(worker.ExitProcess(0))
		a.WaitChild(a.ForkChild().ExitProcess(0))
		a.WritePayload(2, "assertion failed\n").ExitProcess(2)
	}, `cause: error \(unconfirmed`, ""}})
}

func TestKeywordOfAnotherCommandIsNoCopiedValue(t *testing.T) {
	addQuery := func(reply string) func(a, b, c inspecttest.Client) {
		return func(a, b, _ inspecttest.Client) {
			b.ConnectSocket(4, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(4, "set port1 duplex half\n").ReceivePayload(4, "ok\n")
			a.ConnectSocket(4, "10.0.0.1:5001", "10.1.0.1:23").SendPayload(4, "show port2\n").ReceivePayload(4, reply).ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"keyword": {addQuery("duplex full\n"), "", "only b had sent"},
		"value":   {addQuery("duplex half\n"), "b had sent that peer: set port1 duplex half", "only b|another script's write"},
	})
}
