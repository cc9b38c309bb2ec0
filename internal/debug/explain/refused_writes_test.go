package explain

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestRefusedWriteOfAnotherScriptNeedsTheValueInTheMessage(t *testing.T) {
	addHistory := func(message string) func(a, b, c inspecttest.Client) {
		return func(a, b, c inspecttest.Client) {
			sendRequest := func(client inspecttest.Client, line, body, reply string) {
				client.SendPayload(4, fmt.Sprintf("%s HTTP/1.1\r\nHost: kv\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body))
				client.ReceivePayload(4, fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply))
			}
			for index, client := range []inspecttest.Client{a, b, c} {
				client.ConnectSocket(4, fmt.Sprint("10.0.0.1:500", index), "10.1.0.1:80")
			}
			sendRequest(a, "GET /v1/kv/vlans?raw", "", "[10]")
			sendRequest(b, "PUT /v1/kv/vlans?cas=7", "[10, 30]", "true")
			sendRequest(a, "PUT /v1/kv/vlans?cas=7", "[10, 20]", "false")
			sendRequest(c, "GET /v1/kv/vlans", "", "[10, 30]")
			c.WritePayload(2, message).ExitProcess(1)
		}
	}
	const statement = "c then read .* without that change"
	runStatementTests(t, map[string]statementTest{
		"named":     {addHistory("VLAN 20 is missing\n"), statement, "a (wrote|overwrote)"},
		"not named": {addHistory("VLAN 40 is missing\n"), "Failure", statement},
	})
}

func TestChecksOfTheDirectoryOfAnArgumentAreNoLockWait(t *testing.T) {
	for socketPath, isWait := range map[string]bool{"/work/control/master": false, "": true} {
		log := eventtest.NewLog()
		path := eventtest.NewBuffers(event.RolePath, "/work/control")
		addScript(log, "creator").EnterAccess(unix.SYS_MKDIR, path).ExitAccess(0, nil).ExitProcess(0)
		user := addScript(log, "user")
		for index := range 5 {
			if user.sleepUntil(1 + 0.2*float64(index)); socketPath != "" && index == 2 {
				user.WaitChild(user.ForkChild().ExecProgram("ssh", "-S", socketPath, "edge-1").ExitProcess(0))
			}
			user.AddInput(unix.SYS_ACCESS, 0, path, 1)
		}
		user.ExitProcess(1)
		if isWait {
			requireStatements(t, newTestExplainer(t, log), "user gave up", "")
		} else {
			requireStatements(t, newTestExplainer(t, log), "Failure", "gave up")
		}
	}
}
