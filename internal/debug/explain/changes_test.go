package explain

import (
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspecttest"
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
		"command before the failure": {addCommands("no shutdown\n", "exit\n"), "is half applied", ""},
		"rollback in a batch":        {addCommands("end\n", "show mtu\nrollback 1\n"), "may have undone it", "has it"},
		"rollback by an action":      {addRequests("422", "POST /rollback"), "may have undone it. Otherwise the change may be half applied", "has it"},
		"logout after the failure":   {addRequests("422", "POST /api/logout"), "is half applied", "undone"},
		"the resource exists":        {addRequests("409", "GET /health"), "may be half applied", "does not"},
		"decrement": {func(a, _, _ inspecttest.Client) {
			a.SendCommand(":5\r\n", "INCRBY", "used", "5")
			a.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.8:6379").SendPayload(4, inspecttest.EncodeCommand("INCRBY", "used", "5")).ReceivePayload(4, "-ERR value is not an integer\r\n")
			a.SendCommand(":0\r\n", "DECRBY", "used", "5")
			a.ExitProcess(1)
		}, "may have undone it", "has it"},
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
		}, `cause: timeout \(consistent`, ""},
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
