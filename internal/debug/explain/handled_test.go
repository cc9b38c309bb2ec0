package explain

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// addFailedQuery adds a child of parent that gets status 500 and exits with 0. If isCaptured, parent reads its output from a pipe.
func addFailedQuery(parent inspecttest.Client, isCaptured bool) {
	const readEnd, writeEnd = 8, 9
	if isCaptured {
		parent.CreatePipe(readEnd, writeEnd)
	}
	query := inspecttest.Client{Process: parent.ForkChild()}
	connectDevices(query, 5000)
	if sendHTTP(query, firstDevice, getPort, "500"); isCaptured {
		query.WritePayload(writeEnd, "500")
		parent.CloseDescriptor(writeEnd).ReadPayload(readEnd, "500").CloseDescriptor(readEnd)
	}
	parent.WaitChild(query.ExitProcess(0))
}

func TestErrorThatTheScriptCannotHaveSeenIsOnlyALead(t *testing.T) {
	addScript := func(isCaptured bool) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			addFailedQuery(a, isCaptured)
			a.WaitChild(a.ForkChild().ExitProcess(0)).WritePayload(2, "assertion failed\n").ExitProcess(2)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"discarded output": {addScript(false), `cause: error \(unconfirmed`, ""},
		"captured output":  {addScript(true), "may have ignored it", "last thing"},
	})
}

func TestEndOfAPipelineIsNoTimeout(t *testing.T) {
	addPipeline := func(isCaptured bool) func(a, b, c script) {
		return func(a, _, _ script) {
			const input = 6
			encodePoll := func(inputEvents byte) event.Buffers {
				return eventtest.NewBuffers(event.RoleStruct, []byte{input, 0, 0, 0, unix.POLLIN, 0, inputEvents, 0, socket, 0, 0, 0, unix.POLLIN, 0, 0, 0})
			}
			if a.setSecond(1).CreatePipe(input, 7); isCaptured {
				a.CreatePipe(8, 9)
			}
			child := script{a.ForkChild().CloseDescriptor(7)}.connectPeer(socket, deviceAddress)
			child.ReceivePayload(socket, "ready\n").SendPayload(socket, "backup.started 1\n").EnterAccess(unix.SYS_POLL, encodePoll(0), 1, 2, -1)
			a.setSecond(3).CloseDescriptor(7)
			child.ExitAccess(1, encodePoll(unix.POLLHUP))
			a.WaitChild(child.ExitProcess(0)).WritePayload(2, "the check failed\n").ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"discarded output": {addPipeline(false), `\(unconfirmed`, ""},
		"captured output":  {addPipeline(true), `cause: timeout \(consistent`, ""},
	})
}

func TestQueryOfASettingIsLaterWork(t *testing.T) {
	addQuery := func(query string) func(a, b, c script) {
		return func(a, _, _ script) {
			ready := encodePostgresMessage("Z", "I")
			a.setSecond(1).connectPeer(socket, "10.1.0.1:5432").
				exchangeBytes(1.1, 1.1, encodePostgresMessage("", "\x00\x03\x00\x00user\x00fleet\x00\x00"), encodePostgresMessage("R", "\x00\x00\x00\x00")+ready).
				exchangeBytes(1.2, 1.2, encodePostgresMessage("Q", "CREATE SCHEMA public\x00"), encodePostgresMessage("E", "SERROR\x00C42P06\x00Mschema exists\x00\x00")+ready).
				exchangeBytes(1.3, 1.3, encodePostgresMessage("Q", query+"\x00"), encodePostgresMessage("C", "SHOW\x00")+ready).ExitProcess(1)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"SHOW":     {addQuery("SHOW wal_level"), `\(unconfirmed`, ""},
		"constant": {addQuery("SELECT 1"), `cause: error \(consistent`, "the last thing that"},
		"CONFIG GET": {func(a, _, _ script) {
			client := a.asRedisClient()
			client.SendCommand("-READONLY this is a replica\r\n", "SET", "statistics", "1")
			client.SendCommand(inspecttest.EncodeCommand("appendonly", "no"), "CONFIG", "GET", "appendonly")
			a.ExitProcess(1)
		}, `\(unconfirmed`, ""},
	})
}

// addExpiringChange returns a script that sets a key for timeToLiveSeconds at one store, and is rejected by another 3 s later.
func addExpiringChange(timeToLiveSeconds string) func(a, b, c script) {
	return func(a, _, _ script) {
		words := []string{"SET", "maintenance", "on", "EX", timeToLiveSeconds}
		a.setSecond(1).asRedisClient().SendCommand("+OK\r\n", words...)
		a.connectPeer(socket, "10.0.0.8:6379").exchangeBytes(4, 4, inspecttest.EncodeCommand(words...), "-OOM command not allowed\r\n").ExitProcess(1)
	}
}

func TestStatementsOnRetriesAndPolls(t *testing.T) {
	addPolls := func(a script, count int, interval float64) {
		client := a.setSecond(3.5).asRedisClient()
		for index := range count {
			a.sleepUntil(4 + float64(index)*interval)
			client.ReadKey("job", "running")
		}
		a.WritePayload(2, "timed out\n").ExitProcess(1)
	}
	runTimedTests(t, map[string]timedTest{
		"timeout before a successful retry": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(6, deviceAddress).SendPayload(6, "show settings\n")
			a.expirePoll(6, 2).CloseDescriptor(6)
			a.connectPeer(socket, deviceAddress).runCommand(3, 3, "show settings", "retries 3").WritePayload(2, "the setting timeout is missing\n").ExitProcess(1)
		}, `\(unconfirmed.* A later attempt succeeded`, ""},
		"equal request after a rollback": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(6, deviceAddress).SendPayload(6, "commit\n")
			a.expirePoll(6, 2).CloseDescriptor(6)
			a.connectPeer(socket, deviceAddress).runCommand(3, 3, "rollback", "ok").runCommand(4, 4, "commit", "ok").WritePayload(2, "commit timeout\n").ExitProcess(1)
		}, `cause: timeout \(consistent.* message matches this error`, "later attempt"},
		"timeout before a message that merely has that word": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, "show health\n")
			a.expirePoll(socket, 2).CloseDescriptor(socket)
			a.setSecond(3).asRedisClient().ReadKey("settings", "retries=3")
			a.WritePayload(2, "the setting timeout is missing\n").ExitProcess(1)
		}, "", `\(confirmed`},
		"timeout that is reported after a repetition": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(6, deviceAddress).SendPayload(6, "show health\n")
			a.expirePoll(6, 2).CloseDescriptor(6)
			a.connectPeer(socket, deviceAddress).runCommand(3, 3, "show health", "ok").WritePayload(2, "the check timed out\n").ExitProcess(1)
		}, `cause: timeout \(consistent`, ""},
		"lock that a retry got": {func(a, b, _ script) {
			holder, waiter := b.asRedisClient(), a.asRedisClient()
			holder.SendCommand("+OK\r\n", "SET", "lock", "b", "NX")
			waiter.SendCommand("$-1\r\n", "SET", "lock", "a", "NX")
			holder.SendCommand(":1\r\n", "DEL", "lock")
			waiter.SendCommand("+OK\r\n", "SET", "lock", "a", "NX")
			a.ExitProcess(1)
		}, `\(unconfirmed.* A later attempt succeeded`, ""},
		"handled timeout before a poll": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).SendPayload(socket, "show banner\n")
			addPolls(a.expirePoll(socket, 2), 4, 0.5)
		}, "a polled", ""},
		"slow poll": {func(a, _, _ script) { addPolls(a, 4, 5) }, "polled \\S+ 4 times", ""},
		"output of a child stops after a line": {func(a, _, _ script) {
			child := script{a.setSecond(1).CreatePipe(8, 9).ForkChild()}.connectPeer(socket, deviceAddress).runCommand(2, 2, "copy tftp flash", "Copying").expirePoll(socket, 3)
			a.WaitChild(child.ExitProcess(0)).WritePayload(2, "timed out\n").ExitProcess(1)
		}, `cause: timeout \(consistent.* message matches this error`, "may have been complete"},
		"retry that one page shows once": {func(a, _, _ script) {
			client := inspecttest.Client{Process: a.Process}
			connectDevices(client, 5000)
			sendHTTP(client, firstDevice, `POST /orders {"item":"sfp"}`, "504")
			sendHTTP(client, firstDevice, `POST /orders {"item":"sfp"}`, `201 {"id":2}`)
			sendHTTP(client, firstDevice, "GET /orders?limit=1", `200 [{"item":"sfp"}]`)
			a.ExitProcess(1)
		}, "applied twice", ""},
		"poll that reads its result": {func(a, b, _ script) {
			poller, worker := a.asRedisClient(), b.asRedisClient()
			for second := range 3 {
				a.sleepUntil(float64(second))
				poller.ReadKey("job", "running")
			}
			worker.WriteKey("job", "failed")
			poller.ReadKey("job", "failed")
			a.ExitProcess(1)
		}, `another script's write \(consistent.* while a polled it`, "non-repeatable"},
		"rollback by deleting the parent": {func(a, _, _ script) {
			client := inspecttest.Client{Process: a.Process}
			connectDevices(client, 5000)
			sendHTTP(client, firstDevice, `PUT /vlans/30/name "voice"`, "200")
			sendHTTP(client, secondDevice, `PUT /vlans/30/name "voice"`, "422")
			sendHTTP(client, firstDevice, "DELETE /vlans/30", "200")
			a.ExitProcess(1)
		}, "may have undone it", "has it"},
		"slow checks that pass": {func(a, _, _ script) {
			for _, second := range []float64{1, 4, 7} {
				check := script{a.setSecond(second).ForkChild()}.connectPeer(socket, "10.1.0.1:80").getURL(second+0.1, second+0.1, "/health", 200)
				a.WaitChild(check.ExitProcess(0))
			}
			a.ExitProcess(1)
		}, "", `\(consistent`},
		"complete reply before another wait": {func(a, _, _ script) {
			child := script{a.setSecond(1).CreatePipe(8, 9).ForkChild()}.connectPeer(socket, deviceAddress).runCommand(2, 2, "show status", "OK").expirePoll(socket, 3)
			a.WaitChild(child.ExitProcess(0))
			a.WaitChild(a.ForkChild().ExitProcess(0)).WritePayload(2, "timed out\n").ExitProcess(1)
		}, "That reply may have been complete", `\(confirmed`},
		"change that expired":         {addExpiringChange("1"), "its time to live may have ended", "has it"},
		"change that has not expired": {addExpiringChange("3600"), "is half applied", ""},
		"long poll":                   {func(a, _, _ script) { addPolls(a, 400, 0.01) }, "polled \\S+ 400 times", ""},
		"poll before a late write": {func(a, b, _ script) {
			addPolls(a, 2, 5)
			b.setSecond(12).asRedisClient().WriteKey("job", "done")
		}, "cause: early read .* before b wrote it", "nothing makes it wait"},
		"late write of another value": {func(a, b, _ script) {
			addPolls(a, 4, 0.5)
			b.setSecond(12).asRedisClient().WriteKey("job", "failed")
		}, "no replay showed that the later write would have ended it", `\(confirmed`},
		"clean-up after a poll": {func(a, b, c script) {
			b.setSecond(1).asRedisClient().WriteKey("job", "running")
			addPolls(a, 4, 0.5)
			c.setSecond(12).asRedisClient().SendCommand(":1\r\n", "DEL", "job")
		}, "", "held it"},
		"poll that is killed in its pause": {func(a, _, _ script) {
			client := a.setSecond(1).asRedisClient()
			for _, second := range []float64{2, 2.5, 3} {
				a.sleepUntil(second)
				client.ReadKey("job", "running")
			}
			sleeper := script{a.ForkChild()}
			a.EnterAccess(unix.SYS_WAIT4, nil, int(sleeper.PID))
			sleeper.EnterAccess(unix.SYS_NANOSLEEP, nil)
			sleeper.setSecond(3.3).EndProcess(int64(unix.SIGTERM))
			a.EndProcess(int64(unix.SIGTERM))
		}, "a polled", ""},
		"retry that a list shows once": {func(a, _, _ script) {
			client := inspecttest.Client{Process: a.Process}
			connectDevices(client, 5000)
			sendHTTP(client, firstDevice, `POST /orders {"item":"sfp"}`, "503")
			sendHTTP(client, firstDevice, `POST /orders {"item":"sfp"}`, `201 {"id":1}`)
			sendHTTP(client, firstDevice, "GET /orders", `200 [{"item":"sfp"}]`)
			a.ExitProcess(1)
		}, "", "applied twice"},
		"writer that repeats its value": {func(a, b, _ script) {
			writer := b.setSecond(1).asRedisClient()
			writer.WriteKey("job", "running")
			addPolls(a, 4, 0.5)
			writer.WriteKey("job", "running")
		}, "no later change was found", "did not write it again"},
		"retry after many reads": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, inspecttest.StoreAddress).SendPayload(socket, inspecttest.EncodeCommand("INCR", "used"))
			a.expirePoll(socket, 2).CloseDescriptor(socket)
			client := a.asRedisClient()
			for index := range 2 * graph.MaxSpanLength {
				client.ReadKey(fmt.Sprint("port/", index), "")
			}
			client.SendCommand(":2\r\n", "INCR", "used")
			client.ReadKey("used", "2")
			a.ExitProcess(1)
		}, "duplicate retry", ""},
		"change that is applied with a warning": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).runCommand(2, 2, "set mtu ge1 9000", "% Warning: the link will flap").runCommand(3, 3, "show mtu ge1", "9000").ExitProcess(1)
		}, "", "without that change"},
		"rollback by the script": {func(a, _, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).runCommand(2, 2, "set mtu ge1 9000", "ok").runCommand(3, 3, "rollback", "ok").runCommand(4, 4, "show mtu ge1", "1500").ExitProcess(1)
		}, "a had sent that peer: rollback", ""},
		"command that changes no setting": {func(a, b, _ script) {
			a.setSecond(1).connectPeer(socket, deviceAddress).runCommand(2, 2, "set mtu ge1 9000", "ok").runCommand(4, 4, "show mtu ge1", "1500").ExitProcess(1)
			b.setSecond(2.5).connectPeer(socket, deviceAddress).runCommand(3, 3, "terminal length 0", "ok")
		}, `\(unconfirmed`, ""},
	})
}

func TestKilledChildPrecedesTheNextOne(t *testing.T) {
	log := eventtest.NewLog()
	parent := addScript(log, "a").setSecond(1)
	killed := script{parent.ForkChild()}
	killed.asRedisClient().WriteKey("port7", "down")
	killed.setSecond(3).EndProcess(int64(unix.SIGKILL)) // when the agent noticed it
	reader := script{parent.setSecond(2).WaitChild(killed.Process).ForkChild()}
	reader.asRedisClient().ReadKey("port7", "down")
	parent.WaitChild(reader.WritePayload(2, "port7 is down\n").ExitProcess(1)).ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "", "another script's write")
}
