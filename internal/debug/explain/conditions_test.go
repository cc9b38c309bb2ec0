package explain

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

// runSession sends lines of the form "COMMAND -> REPLY" to the device with the given number.
func (s script) runSession(number int, lines ...string) script {
	s.ConnectSocket(socket, fmt.Sprint("10.0.0.1:", 100*int(s.PID)%50000+int(s.AccessCount)), fmt.Sprintf("10.1.0.%d:23", number))
	for _, line := range lines {
		command, reply, _ := strings.Cut(line, " -> ")
		s.SendPayload(socket, command+"\n").ReceivePayload(socket, reply+"\n")
	}
	s.CloseDescriptor(socket)
	return s
}

func TestEachPeerOfAChangeHasEvidence(t *testing.T) {
	const accepted, rejected = "set mtu ge1 9000 -> ok", "set mtu ge1 9000 -> % out of range"
	addPush := func(firstLines, secondLines []string, laterLines ...string) func(a, b, c script) {
		return func(a, b, _ script) {
			a.runSession(1, firstLines...).runSession(2, secondLines...).ExitProcess(1)
			b.runSession(1, laterLines...)
		}
	}
	runTimedTests(t, map[string]timedTest{
		"unverified":        {addPush([]string{accepted}, []string{rejected}), "is half applied.* no read was found that shows that each", ""},
		"verified":          {addPush([]string{accepted}, []string{rejected}, "show mtu ge1 -> 9000"), "is half applied", "no read was found that shows"},
		"not committed":     {addPush([]string{"commit -> ok", accepted}, []string{rejected}), "but no later commit was found", "has it"},
		"committed":         {addPush([]string{accepted, "commit -> ok"}, []string{rejected}), "is half applied", ""},
		"erased":            {addPush([]string{accepted}, []string{rejected}, "write erase -> ok"), "may have undone it", "has it"},
		"accepted at first": {addPush([]string{accepted}, []string{accepted, rejected}), "cause: error", "half.applied"},
		"nothing to delete": {addPush([]string{"delete vlan 30 -> ok"}, []string{"delete vlan 30 -> % vlan does not exist"}), "cause: error", "is half applied"},
		"refused in words":  {addPush([]string{"set mtu ge1 9000 -> Invalid input"}, []string{rejected}), "cause: error", "has it"},
		"rollback that fails too": {func(a, _, _ script) {
			a.runSession(1, accepted).runSession(2, rejected).runSession(1, "set mtu ge1 1500 -> % configuration is frozen").WritePayload(2, "configuration is frozen\n").ExitProcess(1)
		}, `Also seen \(half-applied change`, ""},
		"field of a replaced document": {func(a, _, _ script) {
			client := inspecttest.Client{Process: a.Process}
			connectDevices(client, 5000)
			sendHTTP(client, firstDevice, `PATCH /port {"mtu":9000}`, newReply)
			sendHTTP(client, secondDevice, `PATCH /port {"mtu":9000}`, "422")
			sendHTTP(client, firstDevice, putOld, oldReply)
			a.ExitProcess(1)
		}, "replaced it", "has it"},
	})
}

func TestShortenedSummariesAreNotCompared(t *testing.T) {
	padding := strings.Repeat("a", 400)
	addRequests := func(sent, reply string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			connectDevices(a, 5000)
			for index := range 4 {
				number := fmt.Sprint(index)
				sendHTTP(a, firstDevice, strings.ReplaceAll(sent, "#", number), strings.ReplaceAll(reply, "#", number))
			}
			a.WritePayload(2, "timed out\n").ExitProcess(1)
		}
	}
	runStatementTests(t, map[string]statementTest{
		"equal":                  {addRequests("GET /"+padding, `200 {"`+padding+`":1}`), "4 times.* never changed", ""},
		"different requests":     {addRequests("GET /"+padding+"#", "200 {}"), "", "polled"},
		"different long replies": {addRequests("GET /job", `200 {"`+padding+`":#}`), "4 times.* the last reply was", "never changed"},
	})
}

func TestUsualWaitIsNoCause(t *testing.T) {
	addBatch := func(a script) script {
		a.setSecond(0.5).connectPeer(socket, deviceAddress)
		for second := 1.0; second < 9; second++ {
			a.runCommand(second, second+0.9, fmt.Sprint("test cable ge", second), "ok")
		}
		a.setSecond(9).SendPayload(socket, "test cable ge9\n")
		return a
	}
	addKill := func(end float64, signal unix.Signal) func(a, b, c script) {
		return func(a, _, _ script) {
			addBatch(a).EnterAccess(unix.SYS_RECVFROM, nil, socket, 0, 100)
			a.setSecond(end).EndProcess(int64(signal))
		}
	}
	runTimedTests(t, map[string]timedTest{
		"signal in a usual wait": {addKill(9.5, unix.SIGKILL), "cause: killed .* a was killed by SIGKILL after", "timed out"},
		"signal in a long wait":  {addKill(12, unix.SIGKILL), `cause: killed \(consistent\) a was interrupted: it waited 3s`, "timed out"},
		"timer in a long wait":   {addKill(12, unix.SIGALRM), `cause: timeout \(confirmed`, ""},
		"deadline of the job": {func(a, _, _ script) {
			addBatch(a).expirePoll(socket, 9.5).WritePayload(2, "timed out\n").ExitProcess(1)
		}, "a time limit of the whole job", `\(confirmed`},
	})
}

func TestSentencesHaveTheirEvidence(t *testing.T) {
	addRefusals := func(a script, seconds ...float64) {
		for _, second := range seconds {
			a.setSecond(second).connectPeer(socket, deviceAddress).SetErrno(unix.ECONNREFUSED).CloseDescriptor(socket)
		}
	}
	addRetry := func(reply string) func(a, b, c script) {
		return func(a, _, _ script) {
			client := inspecttest.Client{Process: a.Process}
			connectDevices(client, 5000)
			sendHTTP(client, firstDevice, `POST /hosts {"site":"xyz"}`, "504")
			sendHTTP(client, firstDevice, `POST /hosts {"site":"xyz"}`, reply)
			a.ExitProcess(1)
		}
	}
	addQuery := func(reply string) func(a, b, c script) {
		return func(a, _, _ script) { a.runSession(1, "show interface ge1 -> "+reply).ExitProcess(1) }
	}
	runTimedTests(t, map[string]timedTest{
		"retry finds a duplicate": {addRetry(`409 {"error":"exists"}`), "had probably taken effect", ""},
		"retry is invalid":        {addRetry(`400 {"error":"site not found"}`), "cause: error", "had probably taken effect"},
		"counter in an output":    {addQuery("ge1 is down\n 512 packets input"), "", "with an error"},
		"error after a banner":    {addQuery("Welcome\n% Invalid input"), "with an error", ""},
		"refusals before a reply": {func(a, _, _ script) {
			addRefusals(a, 1, 2, 3)
			addRefusals(a.runSession(1, "show clock -> noon"), 5)
			a.ExitProcess(1)
		}, "cause: error", "each attempt was refused"},
		"refusals before a late listener": {func(a, b, _ script) {
			for _, second := range []float64{1, 2, 3} {
				a.setSecond(second).connectPeer(socket, "10.0.0.1:80").SetErrno(unix.ECONNREFUSED).CloseDescriptor(socket)
			}
			a.ExitProcess(1)
			b.setSecond(4).ListenSocket(3, "10.0.0.1:80")
		}, "b came too late", "nothing makes it wait"},
		"write after a poll": {func(a, _, _ script) {
			client := a.asRedisClient()
			for second := range 3 {
				a.sleepUntil(float64(second))
				client.ReadKey("job", "running")
			}
			client.WriteKey("job", "canceled")
			a.ExitProcess(1)
		}, "No earlier write of it was found", "wrote it in this run"},
		"poll after an undecoded command": {func(a, _, _ script) {
			a.runSession(1, "install 7.2 -> ok", "show job -> busy now", "show job -> idle", "show job -> idle", "show job -> idle").WritePayload(2, "timed out\n").ExitProcess(1)
		}, "a polled .* show job -> idle", "No earlier write|wrote it in this run"},
		"queue that the script filled": {func(a, _, _ script) {
			a.setSecond(0.5).connectPeer(socket, inspecttest.StoreAddress).exchangeBytes(1, 1, inspecttest.EncodeCommand("RPUSH", "jobs", "one"), ":1\r\n").
				exchangeBytes(1.1, 1.1, inspecttest.EncodeCommand("BLPOP", "jobs", "1"), inspecttest.EncodeCommand("jobs", "one")).
				exchangeBytes(2, 3.01, inspecttest.EncodeCommand("BLPOP", "jobs", "1"), "*-1\r\n").ExitProcess(1)
		}, "cause: timeout .* No write to it by another script was found", "deadlock"},
		"possible blocker of a change": {func(a, b, _ script) {
			b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 4, "show tech", "done")
			a.setSecond(2).connectPeer(socket, deviceAddress).SendPayload(socket, "set mtu ge1 9000\n")
			a.expirePoll(socket, 3).WritePayload(2, "timed out\n").ExitProcess(1)
		}, "b sent show tech before it.*" + unknownEffect, "kept"},
		"abandoned request before an accepted change": {func(a, b, c script) {
			b.timeOutOnDevice("validate")
			c.setSecond(4).runSession(1, "set mtu ge1 9000 -> ok")
			a.setSecond(5).runSession(1, "compare -> % database is in use").ExitProcess(1)
			b.WaitStatus = 0
		}, "cause: error", "b kept"},
		"equal command without a reply": {func(a, b, _ script) {
			b.timeOutOnDevice("enable ge1")
			a.setSecond(5).runSession(1, "enable ge1 -> % no optic").ExitProcess(1)
			b.WaitStatus = 0
		}, "cause: error", "it was accepted"},
		"immediate error about a timeout": {func(a, _, _ script) {
			a.runSession(1, "commit -> % session ended by idle timeout").ExitProcess(1)
		}, "answered a with an error", "a timed out"},
		"file lock that a retry got": {func(a, b, _ script) {
			b.setSecond(1).takeFileLock(3, "/var/job.lock").sleepUntil(3).ExitProcess(0)
			a.WaitChild(script{a.setSecond(2).ForkChild()}.awaitFileLock(3, "/var/job.lock", 2.01, unix.EAGAIN).ExitProcess(1))
			a.WaitChild(script{a.setSecond(4).ForkChild()}.takeFileLock(3, "/var/job.lock").ExitProcess(0)).ExitProcess(1)
		}, "A later attempt succeeded", "Probable cause"},
	})
}

func TestProducersThatRanInTurnDidNotRace(t *testing.T) {
	log := eventtest.NewLog()
	for index, name := range []string{"b", "c"} {
		producer := inspecttest.AddClient(log, name)
		producer.SendCommand(fmt.Sprintf(":%d\r\n", index+1), "RPUSH", "jobs", name)
		producer.ExitProcess(0)
	}
	consumer := inspecttest.AddClient(log, "a")
	consumer.SendCommand("$1\r\nb\r\n", "LPOP", "jobs")
	consumer.ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "", "nothing orders the two")
}
