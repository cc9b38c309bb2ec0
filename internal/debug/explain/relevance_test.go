package explain

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func encodePostgresMessage(kind, body string) string {
	return string(binary.BigEndian.AppendUint32([]byte(kind), uint32(len(body)+4))) + body
}

func TestQueryWithoutTableDoesNotHideLastRead(t *testing.T) {
	ready := encodePostgresMessage("Z", "I")
	connectDatabase := func(client inspecttest.Client, localAddress string) {
		client.ConnectSocket(socket, localAddress, "10.1.0.1:5432").SendPayload(socket, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00")).
			ReceivePayload(socket, encodePostgresMessage("R", "\x00\x00\x00\x00")+ready)
	}
	sendQuery := func(client inspecttest.Client, query, commandTag string) {
		client.SendPayload(socket, encodePostgresMessage("Q", query+"\x00")).ReceivePayload(socket, encodePostgresMessage("C", commandTag+"\x00")+ready)
	}
	runStatementTests(t, map[string]statementTest{"SELECT": {func(a, b, _ inspecttest.Client) {
		connectDatabase(a, "10.0.0.1:5000")
		connectDatabase(b, "10.0.0.1:5001")
		sendQuery(a, "TRUNCATE staging", "TRUNCATE TABLE")
		sendQuery(a, "INSERT INTO staging VALUES ('east')", "INSERT 0 1")
		sendQuery(b, "TRUNCATE staging", "TRUNCATE TABLE")
		sendQuery(a, "INSERT INTO neighbors SELECT * FROM staging WHERE region = 'east'", "INSERT 0 0")
		sendQuery(a, "SELECT 1", "SELECT 1")
		a.WritePayload(2, "import failed\n").ExitProcess(1)
	}, `cause: overwritten write \(consistent`, ""}})
}

func TestTimeoutOfChildDependsOnWhatEndedItsPoll(t *testing.T) {
	for name, test := range map[string]struct {
		stdinEvents byte
		expected    string
	}{
		"the parent closes stdin": {unix.POLLHUP, `cause: timeout \(consistent`},
		"the poll expires":        {0, `\(unconfirmed`},
	} {
		t.Run(name, func(t *testing.T) {
			encodePoll := func(stdinEvents byte) []byte {
				return []byte{0, 0, 0, 0, unix.POLLIN, 0, stdinEvents, 0, socket, 0, 0, 0, unix.POLLIN, 0, 0, 0}
			}
			log := eventtest.NewLog()
			parent := addScript(log, "main")
			child := script{parent.ForkChild()}.connectPeer(socket, deviceAddress).runCommand(1, 1.1, "dir flash:", "old.bin")
			child.setSecond(2).SendPayload(socket, "delete old.bin\n").EnterAccess(unix.SYS_POLL, eventtest.NewBuffers(event.RoleStruct, encodePoll(0)), 1, 2, 2000)
			child.setSecond(4).ExitAccess(int(min(test.stdinEvents, 1)), eventtest.NewBuffers(event.RoleStruct, encodePoll(test.stdinEvents)))
			parent.WaitChild(child.ExitProcess(0))
			parent.WritePayload(2, "cleanup hung\n").ExitProcess(1)
			requireStatements(t, newTestExplainer(t, log), test.expected, "")
		})
	}
}
