package explain

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

const unknownEffect = "The recording does not show whether that had an effect on it."

// timedTest is a statementTest for scripts that choose their times.
type timedTest struct {
	addEvents           func(a, b, c script)
	expected, forbidden string
}

func runTimedTests(t *testing.T, tests map[string]timedTest) {
	t.Helper()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(addScript(log, "a"), addScript(log, "b"), addScript(log, "c"))
			requireStatements(t, newTestExplainer(t, log), test.expected, test.forbidden)
		})
	}
}

// exchangeBytes sends sent at start, and receives reply at end.
func (s script) exchangeBytes(start, end float64, sent, reply string) script {
	s.setSecond(start).SendPayload(socket, sent).EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 4096)
	s.setSecond(end+0.003).ExitAccess(len(reply), eventtest.NewBuffers(event.RolePayload, reply))
	return s
}

func (s script) getURL(start, end float64, path string, status int) script {
	return s.exchangeBytes(start, end, "GET "+path+" HTTP/1.1\r\nHost: api\r\n\r\n", fmt.Sprintf("HTTP/1.1 %d Status\r\nContent-Length: 0\r\n\r\n", status))
}

func (s script) timeOutOnStore() {
	s.setSecond(2).SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("GET", "k"))
	s.expirePoll(inspecttest.StoreDescriptor, 3).ExitProcess(1)
}

func TestWordInDataIsNoClaim(t *testing.T) {
	addCommand := func(line string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, line, "ok").ExitProcess(0)
			a.timeOutOnDevice("test cable ge1")
		}
	}
	runTimedTests(t, map[string]timedTest{
		"claim":             {addCommand("reserve ge1"), "cause: timeout .* b had sent that peer: reserve ge1", "held"},
		"operand of a read": {addCommand("show dhcp lease ge1"), "cause: timeout", "b held"},
		"description":       {addCommand("set description ge1 reserved"), "cause: timeout", "b held"},
		"read of a restart": {addCommand("show reload reason"), "cause: timeout", "b had sent"},
		"value of a key": {func(a, b, _ script) {
			b.setSecond(1).asRedisClient().WriteKey("mode", "pause")
			a.setSecond(1.5).asRedisClient()
			a.timeOutOnStore()
		}, "cause: timeout", "blocked the service"},
		"pause that had ended": {func(a, b, _ script) {
			b.setSecond(1).asRedisClient().SendCommand("+OK\r\n", "CLIENT", "PAUSE", "100")
			a.setSecond(1.5).asRedisClient().ReadKey("other", "")
			a.timeOutOnStore()
		}, "cause: timeout", "blocked the service"},
		"restart over HTTP": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, "10.1.0.1:80").getURL(1.1, 1.1, "/cgi-bin/reboot", 200).ExitProcess(0)
			a.setSecond(2).connectPeer(socket, "10.1.0.1:80").SendPayload(socket, "GET /config HTTP/1.1\r\nHost: api\r\n\r\n")
			a.expirePoll(socket, 3).ExitProcess(1)
		}, "b had sent that peer: GET /cgi-bin/reboot", "interrupts|nobody"},
		"service that recovers": {func(a, b, c script) {
			addCommand("reload")(a, b, c)
			c.setSecond(5).connectPeer(socket, deviceAddress).runCommand(5.1, 5.1, "show clock", "noon")
		}, "b had sent that peer: reload", "interrupts|nobody"},
	})
}

func TestPeerWithSpareCapacityHasNoBlocker(t *testing.T) {
	const apiAddress = "10.1.0.1:80"
	runTimedTests(t, map[string]timedTest{
		"it had served beside the same request": {func(a, b, c script) {
			b.setSecond(0.1).connectPeer(socket, deviceAddress).runCommand(0.2, 1, "show tech", "done").runCommand(1.1, 4, "show tech", "done")
			c.setSecond(0.3).connectPeer(socket, deviceAddress).runCommand(0.4, 0.4, "show users", "none").ExitProcess(0)
			a.timeOutOnDevice("show clock")
		}, "b sent show tech before it", "kept the service busy"},
		"the wait outlasts the idle session": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 1.1, "show users", "none").sleepUntil(5).ExitProcess(0)
			a.setSecond(2).connectPeer(socket, deviceAddress).SendPayload(socket, "show clock\n")
			a.expirePoll(socket, 7).ExitProcess(1)
		}, "cause: timeout .*" + unknownEffect, "no more than"},
		"status 503 without a reason": {func(a, b, c script) {
			b.setSecond(1).connectPeer(socket, apiAddress).getURL(1.1, 4, "/export", 200)
			c.setSecond(1.4).connectPeer(socket, apiAddress).getURL(1.5, 1.5, "/health", 200)
			a.setSecond(2).connectPeer(socket, apiAddress).getURL(2.1, 2.1, "/port", 503).ExitProcess(1)
		}, "cause: error", "kept the service busy"},
		"limit on one kind of request": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, apiAddress).getURL(1.1, 4, "/export/1", 200)
			a.setSecond(1.4).connectPeer(socket, apiAddress).getURL(1.5, 1.5, "/health", 200).getURL(2.1, 2.1, "/export/2", 503).ExitProcess(1)
		}, "cause: error .* b sent GET /export/1 before it", "kept the service busy"},
		"rate limit of the script's own requests": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, apiAddress).getURL(1.1, 1.1, "/x", 200).getURL(1.2, 1.2, "/y", 200).getURL(1.3, 1.3, "/z", 200).ExitProcess(0)
			a.setSecond(1.9).connectPeer(socket, apiAddress)
			for index := range 20 {
				second := 2 + float64(index)/10
				a.getURL(second, second, fmt.Sprint("/port/", index), 200)
			}
			a.getURL(5, 5, "/last", 429).ExitProcess(1)
		}, "cause: error", "b used up"},
	})
}

func TestOpenTransactionIsNoHolderOfAnUnrelatedRow(t *testing.T) {
	addStatement := func(statement, commandTag string) func(a, b, c script) {
		return func(a, b, _ script) {
			for _, client := range []script{a, b} {
				client.setSecond(1).connectPeer(socket, "10.1.0.1:5432").exchangeBytes(1.1, 1.1, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00"),
					encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
			}
			b.exchangeBytes(1.2, 1.2, encodePostgresMessage("Q", "BEGIN\x00"), encodePostgresMessage("C", "BEGIN\x00")+encodePostgresMessage("Z", "T")).
				exchangeBytes(1.3, 1.3, encodePostgresMessage("Q", statement+"\x00"), encodePostgresMessage("C", commandTag+"\x00")+encodePostgresMessage("Z", "T")).sleepUntil(5).ExitProcess(0)
			const message = "canceling statement due to lock timeout"
			a.exchangeBytes(2, 3, encodePostgresMessage("Q", "UPDATE sites SET state = 'up' WHERE id = 7\x00"),
				encodePostgresMessage("E", "SERROR\x00C55P03\x00M"+message+"\x00Wwhile updating tuple (0,1) in relation \"sites\"\x00\x00")+encodePostgresMessage("Z", "I"))
			a.WritePayload(2, message+"\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"the same row":          {addStatement("UPDATE sites SET state = 'down' WHERE id = 7", "UPDATE 1"), `cause: lock wait \(consistent`, "may cover"},
		"another condition":     {addStatement("UPDATE sites SET state = 'down' WHERE name = 'fra'", "UPDATE 1"), "may cover a row", "Probable cause"},
		"another table":         {addStatement("INSERT INTO notes VALUES ('hello')", "INSERT 0 1"), "cause: timeout .*" + unknownEffect, ""},
		"an equal new value":    {addStatement("INSERT INTO notes VALUES ('up')", "INSERT 0 1"), "cause: timeout .*" + unknownEffect, ""},
		"the table in a string": {addStatement("INSERT INTO notes VALUES ('all sites checked')", "INSERT 0 1"), "cause: timeout .*" + unknownEffect, ""},
		"the key as a value":    {addStatement("INSERT INTO notes VALUES (7)", "INSERT 0 1"), "cause: timeout .* b had run INSERT.*" + unknownEffect, "b held"},
	})
}

func TestRefusalNeedsEvidenceOfAnotherScript(t *testing.T) {
	const listedOnly = "cause: error .* b had sent that peer: .*" + unknownEffect
	addRefusals := func(count int, line, refusal string, otherLines ...string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(0.5).connectPeer(socket, deviceAddress)
			for index, other := range otherLines {
				b.runCommand(1+float64(index)/10, 1+float64(index)/10, other, "ok")
			}
			a.setSecond(1.9).connectPeer(socket, deviceAddress)
			for index := range count {
				a.runCommand(2+float64(index)/5, 2+float64(index)/5, line, refusal)
			}
			a.WritePayload(2, refusal+"\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"retried lock":             {addRefusals(3, "lock config", "% configuration is locked", "lock config"), listedOnly, "held"},
		"retried invalid value":    {addRefusals(3, "set mtu ge1 99999", "% value out of range", "set mtu ge1 1400"), "cause: error", "lock|held"},
		"released lock":            {addRefusals(1, "lock config", "% configuration is locked", "lock config", "unlock config"), "cause: error", "b held|b changed"},
		"holder deletes a setting": {addRefusals(1, "lock config", "% configuration is locked", "lock config", "delete vlan 7"), listedOnly, "held"},
		"holder leaves a mode":     {addRefusals(1, "lock config", "% configuration is locked", "lock config", "exit"), listedOnly, "held"},
		"retried creation":         {addRefusals(3, "create vlan 30", "% vlan already exists", "create vlan 30"), listedOnly, "held"},
		"busy device":              {addRefusals(3, "set mtu ge1 9000", "% system busy", "set mtu ge2 1400"), "", "b held"},
		"cleared lock": {func(a, b, c script) {
			c.setSecond(1.4).connectPeer(socket, deviceAddress).runCommand(1.5, 1.5, "clear lock config", "ok")
			addRefusals(1, "lock config", "% configuration is locked", "lock config")(a, b, c)
		}, "", "held"},
		"expired lock": {func(a, b, _ script) {
			b.setSecond(1).asRedisClient().SendCommand("+OK\r\n", "SET", "lock", "b", "NX", "PX", "200")
			a.setSecond(1.8).asRedisClient().SendCommand("$-1\r\n", "SET", "lock", "a", "NX")
			a.ExitProcess(1)
		}, "", "b held"},
		"lock with another owner": {func(a, b, _ script) {
			b.asRedisClient().SendCommand("+OK\r\n", "SET", "lock", "b", "NX", "PX", "90000")
			client := a.asRedisClient()
			client.ReadKey("lock", "operator")
			client.SendCommand("$-1\r\n", "SET", "lock", "a", "NX")
			a.ExitProcess(1)
		}, "Possibly b held", ""},
		"release of another lock":       {addRefusals(3, "lock running", "% locked", "lock running", "lock candidate", "unlock candidate"), listedOnly, "held"},
		"setting with the word release": {addRefusals(3, "lock", "% locked", "lock", "no login lockout", "set firmware release-4.2"), listedOnly, "held"},
		"configuration session": {func(a, b, c script) {
			addRefusals(3, "configure terminal", "% admin is editing", "configure terminal")(a, b, c)
			b.sleepUntil(5)
		}, listedOnly, "held"},
		"abandoned configuration session": {addRefusals(3, "configure terminal", "% admin is editing", "configure terminal"), listedOnly, "held"},
		"command of a closed session":     {addRefusals(3, "backup", "% server unreachable", "backup"), "cause: error", "held"},
		"shared keyword":                  {addRefusals(1, "set access ge1 vlan 30", "% vlan does not exist", "set access ge2 vlan 10"), "cause: error", "b changed"},
		"one shared value": {func(a, b, _ script) {
			first, second := inspecttest.Client{Process: b.Process}, inspecttest.Client{Process: a.Process}
			connectDevices(first, 5000)
			connectDevices(second, 5002)
			sendHTTP(first, firstDevice, `POST /hosts {"name":"sw9","site":"ams"}`, `201 {"id":2}`)
			sendHTTP(second, firstDevice, `POST /hosts {"name":"sw1","site":"ams"}`, `409 {"error":"duplicate"}`)
			a.ExitProcess(1)
		}, "which may be why a's request was rejected", ""},
		"poll of a count": {func(a, b, _ script) {
			b.setSecond(1).asRedisClient().SendCommand(":1\r\n", "SADD", "acknowledgments", "b")
			client := a.setSecond(1.5).asRedisClient()
			for _, second := range []float64{2, 2.5, 3} {
				a.sleepUntil(second)
				client.SendCommand(":1\r\n", "SCARD", "acknowledgments")
			}
			a.ExitProcess(1)
		}, "cause: timeout", "held it"},
	})
}
