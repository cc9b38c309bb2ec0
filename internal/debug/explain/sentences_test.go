package explain

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

func TestOnlyTheSenderOfTheFatalSignalIsNamed(t *testing.T) {
	addSignal := func(signal unix.Signal) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).SendSignal(a.Process, signal).ExitProcess(0)
			a.setSecond(2).HandleSignal(signal, b.Process).EndProcess(int64(unix.SIGTERM))
		}
	}
	runTimedTests(t, map[string]timedTest{
		"handled signal": {addSignal(unix.SIGHUP), "cause: killed", "sent it a signal"},
		"fatal signal":   {addSignal(unix.SIGTERM), "b:2 sent it a signal", ""},
	})
}

func TestCompatibleLockIsNoBlocker(t *testing.T) {
	addLock := func(lock, commandTag, statement string) func(a, b, c script) {
		return func(a, b, _ script) {
			b.setSecond(1).connectPostgres().runStatement("BEGIN", "BEGIN", "T").runStatement(lock, commandTag, "T").sleepUntil(5).ExitProcess(0)
			a.setSecond(1.5).connectPostgres().exchangeBytes(2, 3, encodePostgresMessage("Q", statement+"\x00"),
				encodePostgresMessage("E", "SERROR\x00C57014\x00Mstatement timeout\x00\x00")+encodePostgresMessage("Z", "I")).ExitProcess(1)
		}
	}
	const query, update = "SELECT count(*) FROM links", "UPDATE links SET state = 'up'"
	runTimedTests(t, map[string]timedTest{
		"access share and a query": {addLock("LOCK TABLE links IN ACCESS SHARE MODE", "LOCK TABLE", query), "cause: timeout", "b held"},
		"exclusive and a query":    {addLock("LOCK TABLE links IN EXCLUSIVE MODE", "LOCK TABLE", query), "cause: timeout", "b held"},
		"share and an update":      {addLock("LOCK TABLE links IN SHARE MODE", "LOCK TABLE", update), "cause: lock wait", ""},
		"default and a query":      {addLock("LOCK TABLE links", "LOCK TABLE", query), "cause: lock wait", ""},
	})
}

func TestTimedWaitOfAThreadIsNoDeadlock(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a")
	a.setSecond(1).SetThread(1).WritePayload(1, "backing off\n").SetThread(0).WritePayload(1, "waiting\n")
	a.AddInput(unix.SYS_FUTEX, -int(unix.ETIMEDOUT), nil, 4096, 0)
	a.setSecond(2).WritePayload(2, "timed out\n").SetThread(1).AddInput(unix.SYS_FUTEX, -int(unix.ETIMEDOUT), nil, 8192, 0)
	a.setSecond(4).WritePayload(1, "pushed\n").SetThread(0).ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "ended by its own timeout", "deadlock|no thread was left")
}

func TestSyntaxErrorOfAnInputIsNoDefect(t *testing.T) {
	addMessage := func(message string) func(a, b, c inspecttest.Client) {
		return func(a, _, _ inspecttest.Client) {
			a.ReadKey("config", "System is booting")
			a.WritePayload(2, message).ExitProcess(1)
		}
	}
	const defect = "an error in the script"
	runStatementTests(t, map[string]statementTest{
		"XML":        {addMessage(formatTraceback("parse(text)", "ParseError: syntax error: line 1, column 0")), "", defect},
		"JSON":       {addMessage("SyntaxError: Unexpected token S in JSON at position 0\n"), "", defect},
		"arithmetic": {addMessage("a.sh: line 3: System is booting: syntax error in expression\n"), "", defect},
		"shell code": {addMessage("a.sh: line 9: syntax error near unexpected token `fi'\n"), defect, ""},
		"module":     {addMessage("  File \"/work/b.py\", line 2\n    if x\nSyntaxError: expected ':'\n"), defect, ""},
	})
}

func TestReadOfAFileHasTheEdgeOfItsOpen(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	a.setSecond(1).OpenFile(3, "/work/owner", unix.O_WRONLY|unix.O_TRUNC).WritePayload(3, "job-a").CloseDescriptor(3)
	b.setSecond(2).OpenFile(3, "/work/owner", unix.O_WRONLY|unix.O_TRUNC).WritePayload(3, "job-b").ExitProcess(0)
	a.setSecond(3).OpenFile(3, "/work/owner", unix.O_RDONLY).ReadPayload(3, "job-b").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), `reads b's value after 2 \(inferred`, "unordered")
}

func TestPopOfAnotherConsumerIsAChange(t *testing.T) {
	log := eventtest.NewLog()
	b, c := addScript(log, "b"), addScript(log, "c")
	b.setSecond(1).asRedisClient().SendCommand(":1\r\n", "LPUSH", "jobs", "backup")
	c.setSecond(1.5).asRedisClient().SendCommand(inspecttest.EncodeCommand("jobs", "backup"), "BRPOP", "jobs", "1")
	c.ExitProcess(0)
	a := addScript(log, "a")
	a.setSecond(2).asRedisClient().SendPayload(inspecttest.StoreDescriptor, inspecttest.EncodeCommand("BRPOP", "jobs", "1"))
	a.setSecond(3).ReceivePayload(inspecttest.StoreDescriptor, "*-1\r\n").ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "c had taken an element", "no later change")
}

func TestApproximatedGapKeepsTheReplayCommand(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "a").AddInput(unix.SYS_MMAP, 4096, nil, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS).ExitProcess(1)
	explanation := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context()))
	var output strings.Builder
	if explanation.WriteCommands(&output, "run"); len(explanation.Caveats) == 0 || !strings.Contains(output.String(), "Replay it:") {
		t.Errorf("the caveats are %q and the commands %q, expected a gap and a replay", explanation.Caveats, &output)
	}
}

func TestLaterWriteDoesNotExplainAnAccess(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.ReadKey("table", "old")
	id := causal.AccessID{Process: a.Index, Number: a.GetLastAccess() - 1}
	b.WriteKey("table", "from-b")
	a.WriteKey("table", "from-a")
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainAccess(t.Context(), id)).Cause; cause != nil {
		t.Errorf("the cause of the first read is %+v, expected none", cause)
	}
}

func TestKilledScriptWithoutAStatusHasFailed(t *testing.T) {
	log := eventtest.NewLog()
	addScript(log, "a").WritePayload(1, "started\n").AddGap(event.GapOverflow, 5).EndProcess(event.UnknownStatus)
	if _, err := newTestExplainer(t, log).ExplainFailure(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestControlWithAnotherErrorConfirmsNothing(t *testing.T) {
	log := eventtest.NewLog()
	a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
	a.WriteKey("owner", "from-a")
	b.WriteKey("owner", "from-b")
	a.ReadKey("owner", "from-b")
	a.WritePayload(2, "audit failed\n").ExitProcess(1)
	explainer := newTestExplainer(t, log)
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if len(trial.Streams) == 0 {
				return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("ModuleNotFoundError")}
			}
			return counterfactual.Result{HasExited: true, AppliedCount: 1}
		})
	}
	requireStatements(t, explainer, "did not end as recorded", `\(confirmed`)
}

var errStoreRead = errors.New("the store is unreachable")

// unreliableLog fails the open at which remainingCount reaches 0.
type unreliableLog struct {
	event.Log
	remainingCount atomic.Int64
}

func (l *unreliableLog) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	if l.remainingCount.Add(-1) == 0 {
		return nil, errStoreRead
	}
	return l.Log.OpenEvents(ctx, processIndex)
}

func TestFailedReadIsNoMissingHolder(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.setSecond(1).takeFileLock(3, "/work/lock").sleepUntil(5).ExitProcess(0)
	a.setSecond(2).awaitFileLock(3, "/work/lock", 3, unix.EINTR).ExitProcess(1)
	for openNumber := int64(1); ; openNumber++ {
		unreliable := &unreliableLog{Log: log}
		explainer := newTestExplainer(t, unreliable)
		unreliable.remainingCount.Store(openNumber)
		explanation, err := explainer.ExplainFailure(t.Context())
		if !errors.Is(err, errStoreRead) && (err != nil || !strings.Contains(explanation.FormatDescription(), "b held the lock")) {
			t.Fatalf("after a failure of open %d the error is %v and the explanation lacks the holder", openNumber, err)
		} else if unreliable.remainingCount.Load() > 0 {
			return
		}
	}
}

func TestChangedPromptIsNoError(t *testing.T) {
	addSession := func(prompt string) *eventtest.Log {
		log := eventtest.NewLog()
		a := addScript(log, "a").connectPeer(socket, deviceAddress).ReceivePayload(socket, "edge1#")
		a.SendPayload(socket, "configure terminal\n").ReceivePayload(socket, "\r\nedge1(config)#")
		a.SendPayload(socket, "ip routing\n").ReceivePayload(socket, "\r\n"+prompt)
		a.SendPayload(socket, "no ip http server\n").ReceivePayload(socket, "\r\n"+prompt).ExitProcess(1)
		return log
	}
	requireStatements(t, newTestExplainer(t, addSession("[unsaved] $ ")), "", "with an error")
	for _, prompt := range []string{"edge1*(config)#", "*edge1(config)#", "edge1(config)* #"} {
		options := HistoryOptions{Peers: []string{deviceAddress}, Processes: []int{0}}
		for _, entry := range inspecttest.RequireValue(newTestExplainer(t, addSession(prompt)).ListHistory(t.Context(), options)) {
			if entry.Outcome != "acknowledged" {
				t.Errorf("with the prompt %q, the outcome of %q is %s", prompt, entry.Request, entry.Outcome)
			}
		}
	}
}

func TestLastHolderOfAFileLockIsNamed(t *testing.T) {
	log := eventtest.NewLog()
	a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
	b.setSecond(1).OpenFile(3, "/work/lock", unix.O_RDONLY).LockFile(3, unix.LOCK_SH)
	b.sleepUntil(3.5).ExitProcess(0)
	c.setSecond(3.2).OpenFile(3, "/work/lock", unix.O_RDONLY).LockFile(3, unix.LOCK_SH)
	c.sleepUntil(6).ExitProcess(0)
	a.setSecond(2).awaitFileLock(3, "/work/lock", 4, unix.EINTR).ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "c held the lock", "At the same time")
}

func TestSkewedClockBlamesNoFormerHolder(t *testing.T) {
	log := eventtest.NewLog()
	former, holder, victim := addScript(log, "former"), addScript(log, "holder"), script{log.AddScript("victim", "10.0.0.2")}
	sample := log.ListClockSamples(victim.Script.BootID)[0]
	sample.Monotonic, sample.Realtime = 1, sample.Realtime-int64(2500*time.Millisecond)
	log.AddClockSample("10.0.0.2", sample)
	former.setSecond(1).asRedisClient().SendCommand("+OK\r\n", "SET", "lock", "former", "NX")
	inspecttest.Client{Process: former.setSecond(2).Process}.SendCommand(":1\r\n", "DEL", "lock")
	holder.setSecond(3).asRedisClient().SendCommand("+OK\r\n", "SET", "lock", "holder", "NX")
	victim.setSecond(4).ConnectSocket(inspecttest.StoreDescriptor, "10.0.0.2:5000", inspecttest.StoreAddress)
	inspecttest.Client{Process: victim.Process}.SendCommand("$-1\r\n", "SET", "lock", "victim", "NX")
	victim.ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), "holder held lock.* clocks of the hosts differed", "former held")
}
