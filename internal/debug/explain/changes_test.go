package explain

import (
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func TestHalfAppliedChangeWithOtherKindsOfRollback(t *testing.T) {
	addCommands := func(before, after string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.ConnectSocket(4, "10.0.0.1:5000", "10.1.0.1:23").ConnectSocket(5, "10.0.0.1:5001", "10.1.0.2:23")
			a.SendPayload(4, "set mtu 9000\n").ReceivePayload(4, "OK\n").SendPayload(4, before).ReceivePayload(4, "OK\n")
			a.SendPayload(5, "set mtu 9000\n").ReceivePayload(5, "ERROR value not supported\n").SendPayload(4, after).ReceivePayload(4, "OK\n")
			a.WritePayload(2, "ERROR value not supported\n").ExitProcess(1)
		}
	}
	addRequests := func(status, last string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			connectDevices(a, 5000)
			sendHTTP(a, firstDevice, putNew, newReply)
			sendHTTP(a, secondDevice, putNew, status)
			sendHTTP(a, firstDevice, last, "200 {}")
			a.WritePayload(2, "error "+status+"\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"command before the failure": {addCommands("no shutdown\n", "exit\n"), "set mtu 9000 -> OK; then no shutdown", "half.applied"},
		"rollback in a batch":        {addCommands("end\n", "show mtu\nrollback 1\n"), "earlier, a sent .*; then ", "half.applied"},
		"rollback by an action":      {addRequests("422", "POST /rollback"), "; then POST /rollback", "half.applied"},
		"logout after the failure":   {addRequests("422", "POST /api/logout"), "PUT /port .*; then POST /api/logout", "undone"},
		"the resource exists":        {addRequests("409", "GET /health"), "earlier, a sent 10.1.0.1:80: PUT", "half.applied"},
		"decrement": {func(a, _, _ inspecttest.Client) {
			a.SendCommand(":5\r\n", "INCRBY", "used", "5")
			a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.8:6379").SendPayload(4, inspecttest.EncodeCommand("INCRBY", "used", "5")).ReceivePayload(4, "-ERR value is not an integer\r\n")
			a.SendCommand(":0\r\n", "DECRBY", "used", "5")
			a.ExitProcess(1)
		}, "earlier, a sent .*; then ", "half.applied"},
	})
}

func TestPollsAndEmptyReadsAreNoAnomalies(t *testing.T) {
	runStatementTests(t, map[string]statementTest{
		"write after an awaited value": {func(a, b, c inspecttest.Client) {
			a.ReadKey("k", "deploy")
			b.WriteKey("k", "deploy approved")
			a.ReadKey("k", "deploy approved")
			a.WriteKey("k", "deploy finished")
			c.ReadKey("k", "deploy finished")
			c.ExitProcess(1)
		}, "", "lost update"},
		"job that stops making progress": {func(a, _, _ inspecttest.Client) {
			a.ConnectSocket(4, "10.0.0.1:5000", "10.1.0.1:23")
			for index, state := range []string{"queued", "running", "running", "running"} {
				a.SendPayload(4, "show job\n").ReceivePayload(4, state+"\n")
				script{a.Process}.sleepUntil(float64(index))
			}
			a.ExitProcess(1)
		}, "Possible cause: timeout", ""},
		"empty pop after a push": {func(a, b, _ inspecttest.Client) {
			b.SendCommand(":1\r\n", "RPUSH", "jobs", "job1")
			a.SendCommand("$-1\r\n", "LPOP", "jobs")
			a.WritePayload(2, "jobs is empty\n").ExitProcess(1)
		}, "", "read that state"},
		"error reply that a later child consumes": {func(a, _, _ inspecttest.Client) {
			addFailedQuery(a, true)
			a.WaitChild(a.ForkChild().ExitProcess(1)).ExitProcess(1)
		}, `cause: error \(unconfirmed.* -> 500`, ""},
	})
}

func TestEqualValueUnderOtherKeyColumnsProvesNoWrite(t *testing.T) {
	newOperation := func(kind protocol.Kind, keyColumns string) *graph.Operation {
		return &graph.Operation{Operation: protocol.Operation{Kind: kind, Key: []byte(keyColumns + "=1"), KeyColumns: keyColumns, Value: protocol.NewValue([]byte("down"))},
			Request: &graph.Request{Outcome: protocol.OutcomeAcknowledged}}
	}
	if newOperation(protocol.KindWrite, "site").IsCertainWriteOf(newOperation(protocol.KindRead, "id")) {
		t.Error("a write by site is certain to have changed a row that was read by id")
	}
}

func TestReadBetweenTwoWritesOfOneValueIsIntermediate(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.WriteKey("near", "9000")
	a.ReadKey("near", "9000")
	a.ReadKey("far", "1500")
	b.WriteKey("far", "9000")
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	passWithFirstReply(explainer)
	requireStatements(t, explainer, "cause: intermediate read.*a read far on [^ ]+, and b then wrote it", "")
}

func TestReplyThatSkipsAnIntermediateReadIsNoCause(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.WriteKey("is_cached", "yes")
	b.WriteKey("facts", "empty")
	a.ReadKey("is_cached", "yes")
	a.ReadKey("facts", "empty")
	b.WriteKey("facts", "uplink")
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	passWithFirstReply(explainer, secondRequestAccess)
	requireStatements(t, explainer, "cause: intermediate read", "")
}

const secondRequestAccess = 6

// passWithFirstReply makes the first script exit with 0, without skippedAccesses, if a trial changes its first reply.
func passWithFirstReply(explainer *Explainer, skippedAccesses ...uint64) {
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) == 0 {
				return counterfactual.Result{HasExited: true, ExitCode: 1}
			} else if trial.Streams[0].Access >= secondRequestAccess {
				return counterfactual.Result{StopReason: "an unknown call", AppliedCount: 1}
			}
			return counterfactual.Result{HasExited: true, AppliedCount: 1, Skipped: skippedAccesses}
		})
	}
}

func TestReadIsFollowedToTheCycleOfItsWriters(t *testing.T) {
	log := eventtest.NewLog()
	a, b, c := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c")
	b.ReadKey("next_port", "1")
	c.ReadKey("next_port", "1")
	c.WriteKey("next_port", "2")
	c.SendCommand(":1\r\n", "HSET", "cables", "mail", "eth1")
	b.WriteKey("next_port", "3")
	b.SendCommand(":1\r\n", "HSET", "cables", "web", "eth1")
	a.SendCommand("*4\r\n$4\r\nmail\r\n$4\r\neth1\r\n$3\r\nweb\r\n$4\r\neth1\r\n", "HGETALL", "cables")
	a.ExitProcess(1)
	explainer := newTestExplainer(t, log)
	passWithFirstReply(explainer)
	requireStatements(t, explainer, "b read next_port on [^ ]+, c then wrote it, and b then overwrote", "")
}
