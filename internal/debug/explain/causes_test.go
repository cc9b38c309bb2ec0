package explain

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestWhyNamesTheCause(t *testing.T) {
	const noReply = "unknown_outcome: a got no reply to its change of k on 10.0.0.9:6379. a timed out: it waited 3ms for a reply from 10.0.0.9:6379 to SET k from-a. "
	const undecided = "timeout: a timed out: it waited 3ms for a reply from 10.0.0.9:6379 to SET k from-a. It may have taken effect: no read was found that shows whether it did."
	for name, test := range map[string]struct {
		addEvents func(a, b inspecttest.Client)
		expected  string
	}{
		"read of a hash before its field exists": {func(a, b inspecttest.Client) {
			b.SendCommand("*0\r\n", "HGETALL", "k")
			a.SendCommand(":1\r\n", "HSET", "k", "vlan", "from-a")
			b.SendCommand(":0\r\n", "HSET", "k", "vlan", "from-b")
			a.SendCommand("$6\r\nfrom-b\r\n", "HGET", "k", "vlan")
			a.ExitProcess(1)
		}, "lost_update: b overwrote a's k[vlan] on 10.0.0.9:6379 after a stale read."},
		"server-side script after a stale read": {func(a, b inspecttest.Client) {
			b.ReadKey("k", "")
			a.WriteKey("k", "from-a")
			b.SendCommand(":0\r\n", "EVALSHA", "2f31ba2bb6d6a0f42cc159d2e2dad55440778de3", "1", "k")
			b.ExitProcess(1)
		}, "no cause"},
		"command without a value or a reply": {func(a, b inspecttest.Client) {
			a.ConnectSocket(4, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(4, "delete k\n").PollDescriptor(4, unix.POLLIN, 0).ExitProcess(1)
			b.ConnectSocket(4, "10.0.0.1:5001", "10.1.0.1:23").SendPayload(4, "show k\n").ReceivePayload(4, "unset\n")
		}, strings.NewReplacer(inspecttest.StoreAddress, "10.1.0.1:23", "SET k from-a", "delete k").Replace(undecided)},
		"expired lock": {func(a, b inspecttest.Client) {
			a.SendCommand("+OK\r\n", "SET", "k", "from-a", "NX", "PX", "9")
			b.SendCommand("+OK\r\n", "SET", "k", "from-b", "NX", "PX", "9")
			a.ReadKey("k", "from-b")
			a.ExitProcess(1)
		}, "expired_lock: a's lock k on 10.0.0.9:6379 expired, and b took it before a released it."},
		"released lock": {func(a, b inspecttest.Client) {
			a.SendCommand("+OK\r\n", "SET", "k", "from-a", "NX", "PX", "9")
			a.SendCommand(":1\r\n", "DEL", "k")
			b.SendCommand("+OK\r\n", "SET", "k", "from-b", "NX", "PX", "9")
			a.SendCommand(":1\r\n", "EXISTS", "k")
			a.ExitProcess(1)
		}, "no cause"},
		"increment without a reply": {func(a, b inspecttest.Client) {
			a.AbandonCommand("INCR", "k")
			b.ReadKey("k", "7")
		}, strings.Replace(undecided, "SET k from-a", "INCR k", 1)},
		"write without a reply that another replaces": {func(a, b inspecttest.Client) {
			a.AbandonCommand("SET", "k", "from-a")
			b.WriteKey("k", "from-b")
			b.ReadKey("k", "from-b")
		}, undecided},
		"write without a reply that lands between two reads": {func(a, b inspecttest.Client) {
			a.AbandonCommand("SET", "k", "from-a")
			b.ReadKey("k", "")
			b.ReadKey("k", "from-a")
		}, noReply + "A later read shows that it took effect anyway."},
		"traceback that reads many files": {func(a, _ inspecttest.Client) {
			a.SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("SET", "k", "from-a")).PollDescriptor(inspecttest.StoreDescriptor, unix.POLLIN, 0)
			for range 256 {
				a.OpenFile(4, "/usr/lib/python3/redis/client.py", unix.O_RDONLY).CloseDescriptor(4)
			}
			a.ExitProcess(1)
		}, undecided},
		"refusal before UNWATCH and an unanswered QUIT": {func(a, _ inspecttest.Client) {
			a.SendCommand("-READONLY\r\n", "SET", "k", "v")
			a.SendCommand("+OK\r\n", "UNWATCH")
			a.SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("QUIT")).ExitProcess(1)
		}, "error: 10.0.0.9:6379 answered a with an error: SET k v -> READONLY."},
		"child that timeout(1) kills with itself": {func(a, _ inspecttest.Client) {
			child := a.ForkChild().ConnectSocket(4, "10.0.0.1:5000", inspecttest.StoreAddress).SendPayload(4, inspecttest.EncodeCommand("BLPOP", "k", "0"))
			child.EnterAccess(unix.SYS_RECVFROM, nil, 4, 0, 100).EndProcess(event.UnknownStatus)
			a.EnterAccess(unix.SYS_RT_SIGSUSPEND, nil).ExitAccess(-int(unix.EINTR), nil)
			a.EnterAccess(unix.SYS_KILL, nil, 0, int(unix.SIGKILL)).EndProcess(int64(unix.SIGKILL))
		}, "timeout: a/1 timed out: it waited 7ms for a reply from 10.0.0.9:6379 to BLPOP k 0."},
		"process that is killed inside a call": {func(a, _ inspecttest.Client) {
			a.EnterAccess(unix.SYS_PAUSE, nil).EndProcess(int64(unix.SIGTERM))
		}, "killed: a ended inside pause() = ?."},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			test.addEvents(inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"))
			inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], test.expected)
		})
	}
}

func TestWhyLinksStepsThatOtherRequestsOrder(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.SendCommand("+OK\r\n", "SET", "k", "from-a", "NX", "PX", "9")
	b.SendCommand("+OK\r\n", "SET", "k", "from-b", "NX", "PX", "9")
	b.SendCommand(":1\r\n", "DEL", "k")
	a.ReadKey("k", "")
	a.ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[3:], "a:6 no longer holds it (inferred after b:4)")
}

func TestWhyShowsTheFirstLinesOfAnException(t *testing.T) {
	log := eventtest.NewLog()
	inspecttest.AddClient(log, "a").WritePayload(2, "Traceback:\n  File \"a.py\", line 1\n    run()\nDeadlock\nDETAIL\nHINT\nCONTEXT\n\n").ExitProcess(1)
	inspecttest.RequireLines(t, inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Failure.Output, "Deadlock", "DETAIL", "HINT")
}

func TestWhyDecodesTheRequestsOfAChain(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	b.WriteKey("k", "from-b")
	a.ReadKey("k", "from-b")
	a.ExitProcess(1)
	inspecttest.RequireLines(t, []string{inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Steps[0].Text}, "SET k from-b -> OK")
}
