package explain

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func TestTrialThatChangesLaterRepliesRefutesNothing(t *testing.T) {
	const unsimulated = "no replay can show how its peers would then have answered"
	for name, test := range map[string]struct {
		changeResult        func(trial *counterfactual.Trial, result *counterfactual.Result, putAccess uint64)
		expected, forbidden string
	}{
		"the same requests": {func(*counterfactual.Trial, *counterfactual.Result, uint64) {}, "Ruled out", unsimulated},
		"an altered request": {func(_ *counterfactual.Trial, result *counterfactual.Result, putAccess uint64) {
			result.Writes = []counterfactual.Write{{Accesses: []uint64{putAccess}, Old: []byte("1500"), New: []byte("9000")}}
		}, unsimulated, "Ruled out"},
		"an omitted request": {func(_ *counterfactual.Trial, result *counterfactual.Result, putAccess uint64) {
			result.Skipped = []uint64{putAccess}
		}, unsimulated, "Ruled out"},
		"an added request": {func(trial *counterfactual.Trial, result *counterfactual.Result, _ uint64) {
			trial.Respond("10.1.0.1:80", []byte("POST /enable HTTP/1.1\r\n\r\n"))
			result.NewSendCount = 1
		}, unsimulated, "Ruled out"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			a.WriteKey("mtu", "9000")
			b.WriteKey("mtu", "1500")
			a.ReadKey("mtu", "1500")
			connectDevices(a, 5000)
			putAccess := a.GetLastAccess() + 1
			sendHTTP(a, firstDevice, putOld, oldReply)
			sendHTTP(a, firstDevice, "GET /health", `200 {"state":"degraded"}`)
			a.WritePayload(2, "audit failed\n").ExitProcess(1)
			explainer := newTestExplainer(t, log)
			explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
				return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
					result := counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("audit failed"), AppliedCount: 1}
					if len(trial.Streams) > 0 && trial.Streams[0].Access < putAccess {
						test.changeResult(trial, &result, putAccess)
					}
					return result
				})
			}
			requireStatements(t, explainer, test.expected, test.forbidden)
		})
	}
}

func TestUnfinishedTrialOfAChildRefutesNothing(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.WriteKey("owner", "from-a")
	b.WriteKey("owner", "from-b")
	reader := script{a.CloseDescriptor(inspecttest.StoreDescriptor).ForkChild()}.asRedisClient()
	reader.ReadKey("owner", "from-b")
	a.WaitChild(reader.ExitProcess(0)).WritePayload(2, "audit failed\n").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(*counterfactual.Trial) counterfactual.Result {
			return counterfactual.Result{StopReason: "it called tgkill", AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, `cause: overwritten write \(consistent`, "Ruled out")
}

func TestRaceBeforeTheLastRequestsIsFound(t *testing.T) {
	runStatementTests(t, map[string]statementTest{"loop of writes": {func(a, b, _ inspecttest.Client) {
		a.WriteKey("mode", "serve")
		b.WriteKey("mode", "drain")
		a.ReadKey("mode", "drain")
		for index := range 2 * graph.MaxObservationCount {
			a.WriteKey(fmt.Sprint("port/", index), "up")
		}
		a.ExitProcess(1)
	}, "b overwrote a's mode", ""}})
}

// newLargeExplainer makes the last process of log too long to read.
func newLargeExplainer(t *testing.T, log *eventtest.Log) *Explainer {
	t.Helper()
	explainer := newTestExplainer(t, log)
	explainer.Processes[len(explainer.Processes)-1].EventCount = 2 * graph.MaxScanEventCount
	return explainer
}

func TestLargeRunDeniesNoUnreadWrite(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.WriteKey("job", "running")
	addBusyRounds(30, inspecttest.AddClient(log, "other"))
	for second := range 3 {
		script{a.Process}.sleepUntil(float64(second))
		a.ReadKey("job", "running")
	}
	a.ExitProcess(1)
	explainer := newDividedExplainer(t, log)
	explainer.reaches = []graph.Reach{{PeriodCount: 5}}
	requireStatements(t, explainer, "No earlier write of it was found.* only in a part of the run .* Only 1 of 3 processes were read",
		"No recorded request")
	requireStatements(t, newLargeExplainer(t, log), "b had written job", "No earlier write")
}

func TestLargeRunFindsAShortLateListener(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	addScript(log, "long").ExitProcess(0)
	a.setSecond(1).connectPeer(socket, "10.0.0.1:8080").SetErrno(unix.ECONNREFUSED).ExitProcess(1)
	b.setSecond(2).ListenSocket(3, "10.0.0.1:8080").ExitProcess(0)
	requireStatements(t, newLargeExplainer(t, log), "b came too late", "")
}

func TestMutationKeepsSizeOfBinaryReply(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "a").setSecond(1).connectPeer(socket, deviceAddress).exchangeBytes(2, 2, "\x00\x02\x00\x07\x00\x00\x1f\x40", "\x00\x00\x00\x07\x00\x00\x1f\x40").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) > 0 && len(trial.Streams[0].New) != len(trial.Streams[0].Old) {
				return counterfactual.Result{HasExited: true, AppliedCount: 1}
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1, AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, "", "The failure depends on")
}

func TestLockRequestDoesNotModifyTheCandidate(t *testing.T) {
	const lock, unlock = "<lock><target><candidate/></target></lock>", "<unlock><target><candidate/></target></unlock>"
	connect := func(client script) script {
		const hello = `<hello xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"/>]]>]]>`
		client.connectPeer(socket, "10.1.0.1:830").ReceivePayload(socket, hello).SendPayload(socket, hello)
		return client
	}
	sendCall := func(client script, second float64, call, reply string) {
		if client.setSecond(second).SendPayload(socket, "<rpc>"+call+"</rpc>]]>]]>"); reply != "" {
			client.ReceivePayload(socket, "<rpc-reply>"+reply+"</rpc-reply>]]>]]>")
		}
	}
	log := eventtest.NewLog()
	a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
	sendCall(connect(b), 1, lock, "<ok/>")
	sendCall(connect(c), 2, lock, "")
	unansweredAccess := c.AccessCount
	c.expirePoll(socket, 3).CloseDescriptor(socket).ExitProcess(0)
	unlockAccess := b.AccessCount + 1
	sendCall(b, 4, unlock, "<ok/>")
	sendCall(b, 5, "<edit-config><target><candidate/></target><config><mtu>9000</mtu></config></edit-config>", "<ok/>")
	sendCall(connect(a), 6, lock, "<rpc-error><error-tag>lock-denied</error-tag><error-message>configuration database modified</error-message></rpc-error>")
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	requireStatements(t, explainer, "b changed candidate:", `changed the lock|\bc\b`)
	const editor, bystander = 1, 2
	for edge, err := range explainer.Index.ReadEdgesTo(bystander, 0, unansweredAccess) {
		if err != nil || edge.From.Process == editor && edge.From.Number >= unlockAccess && edge.Confidence != infer.Guess {
			t.Errorf("the unlock precedes the earlier, unanswered lock request: %+v, %v", edge, err)
		}
	}
}
