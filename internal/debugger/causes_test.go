package debugger

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/event"
	"reprise/internal/event/eventtest"
)

// abandonCommand sends a command, gets no reply in time, and fails.
func (c client) abandonCommand(words ...string) {
	c.SendPayload(storeDescriptor, encodeCommand(words...)).PollDescriptor(storeDescriptor, unix.POLLIN, 0).ExitProcess(1)
}

func TestWhyNamesTheCause(t *testing.T) {
	const noReply = "unknown_outcome: a got no reply to its change of k on 10.0.0.9:6379. "
	const undecided = noReply + "It may have taken effect: no later read shows whether it did."
	for name, test := range map[string]struct {
		addEvents func(a, b client)
		expected  string
	}{
		"read of a hash before its field exists": {func(a, b client) {
			b.sendCommand("*0\r\n", "HGETALL", "k")
			a.sendCommand(":1\r\n", "HSET", "k", "vlan", "from-a")
			b.sendCommand(":0\r\n", "HSET", "k", "vlan", "from-b")
			a.sendCommand("$6\r\nfrom-b\r\n", "HGET", "k", "vlan")
			a.ExitProcess(1)
		}, "lost_update: b overwrote a's k[vlan] on 10.0.0.9:6379 after a stale read."},
		"expired lock": {func(a, b client) {
			a.sendCommand("+OK\r\n", "SET", "k", "from-a", "NX", "PX", "9")
			b.sendCommand("+OK\r\n", "SET", "k", "from-b", "NX", "PX", "9")
			a.readKey("k", "from-b")
			a.ExitProcess(1)
		}, "expired_lock: a's lock k on 10.0.0.9:6379 expired, and b took it before a released it."},
		"released lock": {func(a, b client) {
			a.sendCommand("+OK\r\n", "SET", "k", "from-a", "NX", "PX", "9")
			a.sendCommand(":1\r\n", "DEL", "k")
			b.sendCommand("+OK\r\n", "SET", "k", "from-b", "NX", "PX", "9")
			a.sendCommand(":1\r\n", "EXISTS", "k")
			a.ExitProcess(1)
		}, "no cause"},
		"increment without a reply": {func(a, b client) {
			a.abandonCommand("INCR", "k")
			b.readKey("k", "7")
		}, undecided},
		"write without a reply that another replaces": {func(a, b client) {
			a.abandonCommand("SET", "k", "from-a")
			b.writeKey("k", "from-b")
			b.readKey("k", "from-b")
		}, undecided},
		"write without a reply that lands between two reads": {func(a, b client) {
			a.abandonCommand("SET", "k", "from-a")
			b.readKey("k", "")
			b.readKey("k", "from-a")
		}, noReply + "A later read shows that it took effect anyway."},
		"traceback that reads many files": {func(a, _ client) {
			a.SendPayload(storeDescriptor, encodeCommand("SET", "k", "from-a")).PollDescriptor(storeDescriptor, unix.POLLIN, 0)
			for range historyAccessCount {
				a.OpenFile(4, "/usr/lib/python3/redis/client.py", unix.O_RDONLY).CloseDescriptor(4)
			}
			a.ExitProcess(1)
		}, undecided},
		"refusal before a cleanup and a farewell": {func(a, _ client) {
			a.sendCommand("-READONLY\r\n", "SET", "k", "v")
			a.sendCommand("+OK\r\n", "UNWATCH")
			a.SendPayload(storeDescriptor, encodeCommand("QUIT")).ExitProcess(1)
		}, "error: 10.0.0.9:6379 answered a with an error: SET k v -> READONLY"},
		"child that timeout(1) kills with itself": {func(a, _ client) {
			child := a.ForkChild().ConnectSocket(4, "10.0.0.1:5000", storeAddress).SendPayload(4, encodeCommand("BLPOP", "k", "0"))
			child.EnterAccess(unix.SYS_RECVFROM, nil, 4, 0, 100).EndProcess(event.UnknownStatus)
			a.EnterAccess(unix.SYS_RT_SIGSUSPEND, nil).ExitAccess(-int(unix.EINTR), nil).EndProcess(int64(unix.SIGKILL))
		}, "error: a/1 got no reply from 10.0.0.9:6379."},
		"process that is killed inside a call": {func(a, _ client) {
			a.EnterAccess(unix.SYS_PAUSE, nil).EndProcess(int64(unix.SIGTERM))
		}, "error: a ended inside pause() = ?"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(addClient(log, "a"), addClient(log, "b"))
			requireLines(t, summarizeExplanation(t, log)[:1], test.expected)
		})
	}
}

func TestWhyShowsTheFirstLinesOfAnException(t *testing.T) {
	log := eventtest.NewLog()
	addClient(log, "a").WritePayload(2, "Traceback:\n  File \"a.py\", line 1\n    run()\nDeadlock\nDETAIL\nHINT\nCONTEXT\n\n").ExitProcess(1)
	requireLines(t, requireValue(newTestAnalyzer(t, log).ExplainFailure(t.Context())).Failure.Output, "Deadlock", "DETAIL", "HINT")
}

func TestWhyDecodesTheRequestsOfAChain(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addClient(log, "a"), addClient(log, "b")
	b.writeKey("k", "from-b")
	a.readKey("k", "from-b")
	a.ExitProcess(1)
	requireLines(t, []string{requireValue(newTestAnalyzer(t, log).ExplainFailure(t.Context())).Steps[0].Text}, "SET k from-b -> OK")
}

func TestRacesListAWholeKeyWithoutItsFields(t *testing.T) {
	log := eventtest.NewLog()
	for _, name := range []string{"a", "b"} {
		log.AddScript(name, "10.0.0.1").ConnectSocket(3, "10.0.0.1:0", "10.0.0.9:80").
			SendPayload(3, "PUT /k HTTP/1.1\r\nContent-Length: 9\r\n\r\n{\"v\":\""+name+"\"}").ReceivePayload(3, "HTTP/1.1 204 No Content\r\n\r\n")
	}
	if races := requireValue(newTestAnalyzer(t, log).ListRaces(t.Context(), nil, 0)).Races; len(races) != 1 || races[0].Key != "/k" {
		t.Errorf("races are %+v, expected one on /k", races)
	}
}

func TestHistoryOfAFieldHasTheReadsOfItsKeyAndShowsWhatACommitWrites(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addClient(log, "a"), addClient(log, "b")
	b.sendCommand("*0\r\n", "HGETALL", "k")
	a.sendCommand("+OK\r\n", "MULTI")
	a.sendCommand("+QUEUED\r\n", "HSET", "k", "vlan", "7")
	a.sendCommand("*1\r\n:1\r\n", "EXEC")
	b.sendCommand(":0\r\n", "HSET", "k", "vlan", "8")
	var lines []string
	for _, entry := range requireValue(newTestAnalyzer(t, log).ListHistory(t.Context(), HistoryOptions{Key: "k[vlan]", Processes: listAllProcesses(log)})) {
		request, _, _ := strings.Cut(entry.Request, " -> ")
		lines = append(lines, request+": "+entry.Note)
	}
	requireLines(t, lines, "HGETALL k: stale read", "EXEC (write k[vlan] 7): lost write", "HSET k vlan 8: overwrites it")
}
