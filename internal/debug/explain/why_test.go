package explain

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func newTestExplainer(t *testing.T, log event.Log) *Explainer {
	t.Helper()
	return New(inspecttest.NewAnalyzer(t, passingByDefault{log}))
}

// passingByDefault gives the exit status 0 to each script to which a test has added neither an end nor a gap.
type passingByDefault struct{ event.Log }

func (l passingByDefault) ListProcesses() []event.Process {
	processes := l.Log.ListProcesses()
	for index, process := range processes {
		if process.Parent == event.NoParent && process.WaitStatus == event.UnknownStatus && len(process.Gaps) == 0 {
			processes[index].WaitStatus = 0
		}
	}
	return processes
}

// summarizeExplanation returns the cause, and then each step with its note and the origins of its links.
func summarizeExplanation(t *testing.T, log event.Log) []string {
	t.Helper()
	explanation := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context()))
	lines := []string{"no cause"}
	if explanation.Cause != nil {
		lines[0] = string(explanation.Cause.Kind) + ": " + explanation.Cause.Description
	}
	for _, step := range explanation.Steps {
		line := strings.TrimSpace(step.FormatLocation() + " " + step.Note)
		for _, link := range step.After {
			line += fmt.Sprintf(" (%s after %s)", link.Origin, link.From)
		}
		lines = append(lines, line)
	}
	return lines
}

// addLostUpdate makes b overwrite a's value with "from-b".
func addLostUpdate(a, b inspecttest.Client, key string) {
	a.ReadKey(key, "")
	b.ReadKey(key, "")
	a.WriteKey(key, "from-a")
	b.WriteKey(key, "from-b")
}

func TestWhyFindsLostUpdate(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
	addLostUpdate(a, b, "vlan/12")
	audit.ReadKey("vlan/12", "from-b")
	audit.ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log),
		"lost_update: b overwrote a's vlan/12 on 10.0.0.9:6379 after a stale read.",
		"a:4",
		"b:4 stale read",
		"a:6 lost write (inferred after b:4)",
		"b:6 overwrites it (inferred after a:6)",
		"audit:4 sees the result (inferred after b:6)")
}

func TestWhyPrefersTheKeyThatTheMessageNames(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
	addLostUpdate(a, b, "vlan/12")
	audit.ReadKey("vlan/12", "from-b")
	for index := range 500 {
		audit.ReadKey(fmt.Sprint("port/", index), "")
	}
	audit.WritePayload(2, "mismatch in vlan/12.\n").ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "lost_update: b overwrote a's vlan/12 on 10.0.0.9:6379 after a stale read.")
}

func TestWhyPrefersTheNamedWriteToAnUnrelatedRace(t *testing.T) {
	log := eventtest.NewLog()
	a, b, holder := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "holder")
	addLostUpdate(a, b, "vlan/12")
	holder.ReadKey("vlan/12", "from-b")
	a.WriteKey("lease", "a")
	holder.ReadKey("lease", "a")
	holder.WritePayload(2, "lost the lease\n").ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log), "observed_write: a wrote lease on 10.0.0.9:6379, and holder read that state. No message that orders the two was found.",
		"a:8 sets the value", "holder:6 reads a's value (inferred after a:8)")
}

func TestWhyFollowsRecordedMessages(t *testing.T) {
	log := eventtest.NewLog()
	a, b, relay := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "relay")
	sink := log.AddScript("sink", "10.0.0.2").ListenSocket(3, "10.0.0.2:80")
	relay.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.2:80")
	sink.AcceptConnection(3, 4, "10.0.0.2:80", "10.0.0.1:5000")
	addLostUpdate(a, b, "vlan/12")
	relay.ReadKey("vlan/12", "from-b")
	relay.SendPayload(4, "report")
	sink.ReceivePayload(4, "report").ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[5:], "relay:6 sees the result (inferred after b:6)", "relay:8", "sink:6 (recorded after relay:8)")
}

// A shell script makes each request in another child.
func TestWhyJoinsTheChildrenOfAScript(t *testing.T) {
	log := eventtest.NewLog()
	a, shell := inspecttest.AddClient(log, "a"), log.AddScript("shell", "10.0.0.1")
	runChild := func(port int, run func(inspecttest.Client)) {
		child := inspecttest.Client{Process: shell.ForkChild().ConnectSocket(inspecttest.StoreDescriptor, fmt.Sprint("10.0.0.1:", port), inspecttest.StoreAddress)}
		run(child)
		shell.WaitChild(child.ExitProcess(0))
	}
	runChild(5001, func(child inspecttest.Client) { child.ReadKey("k", "") })
	a.WriteKey("k", "from-a")
	runChild(5002, func(child inspecttest.Client) { child.WriteKey("k", "from-shell") })
	a.ReadKey("k", "from-shell")
	a.ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "lost_update: shell overwrote a's k on 10.0.0.9:6379 after a stale read.")
}

func TestWhyBlamesNoRaceThatDidNotHappenOrWasErased(t *testing.T) {
	for name, addWrites := range map[string]func(a, b inspecttest.Client){
		"serial updates": func(a, b inspecttest.Client) {
			a.ReadKey("k", "")
			a.WriteKey("k", "from-a")
			b.ReadKey("k", "from-a")
			b.WriteKey("k", "final")
		},
		"reset after a lost update": func(a, b inspecttest.Client) {
			addLostUpdate(a, b, "k")
			b.WriteKey("k", "final")
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
			addWrites(a, b)
			audit.ReadKey("k", "final")
			audit.ExitProcess(1)
			inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "no cause")
		})
	}
}

func TestWhyOrdersOverlappingWritesByTheValueRead(t *testing.T) {
	const deviceDescriptor = 4
	log := eventtest.NewLog()
	drain, restore := inspecttest.AddClient(log, "drain"), log.AddScript("restore", "10.0.0.1")
	drain.ConnectSocket(deviceDescriptor, "10.0.0.1:5000", "10.1.0.1:23")
	restore.ConnectSocket(deviceDescriptor, "10.0.0.1:5001", "10.1.0.1:23").SendPayload(deviceDescriptor, "set link.state active-767bceb9\n")
	drain.SendPayload(deviceDescriptor, "set link.state drained-9c0f3767\n")
	restore.ReceivePayload(deviceDescriptor, "ok\n")
	drain.ReceivePayload(deviceDescriptor, "ok\n")
	drain.ReadKey("device:link.state", "active-767bceb9")
	drain.ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[1:],
		"drain:6 lost write", "restore:4 overwrites it (inferred after drain:6)", "drain:8 reads restore's value (inferred after restore:4)")
}

func TestWhyFindsEarlyRead(t *testing.T) {
	log := eventtest.NewLog()
	producer, consumer := inspecttest.AddClient(log, "producer"), inspecttest.AddClient(log, "consumer")
	consumer.ReadKey("plan", "")
	consumer.ExitProcess(1)
	producer.WriteKey("plan", "ready")
	inspecttest.RequireLines(t, summarizeExplanation(t, log),
		"early_read: consumer read plan on 10.0.0.9:6379 before producer wrote it.",
		"consumer:4 early read", "producer:4 late write (inferred after consumer:4)")
}

func TestWhyNamesHalfAppliedChange(t *testing.T) {
	log := eventtest.NewLog()
	push := log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(3, "set mtu 9000\n").ReceivePayload(3, "ok\n")
	push.ConnectSocket(4, "10.0.0.1:5001", "10.1.0.2:23").SendPayload(4, "set mtu 9000\n").PollDescriptor(4, unix.POLLIN, 0).ExitProcess(1)
	log.AddScript("check", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5002", "10.1.0.2:23").SendPayload(3, "show mtu\n").ReceivePayload(3, "mtu is 1500\n").ExitProcess(0)
	lines := summarizeExplanation(t, log)
	inspecttest.RequireLines(t, lines[:4],
		"half_applied: push got no reply to its change of mtu on 10.1.0.2:23. push timed out: it waited 3ms for a reply from 10.1.0.2:23 to set mtu 9000. A later read did not see it. The change is half applied: 10.1.0.1:23 has it and 10.1.0.2:23 does not.",
		"push:4 acknowledged", "push:8 outcome unknown", "push:9 timeout")
}

func TestWhyReportsTheLastError(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.ECONNREFUSED).ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log),
		"error: push:3: connect(3, 10.1.0.1:22, 16) = -1 ECONNREFUSED (connection refused) <1ms>.", "push:3 ECONNREFUSED")
}

func TestWhyReportsTheErrorOfANonBlockingConnect(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.EINPROGRESS).PollDescriptor(3, unix.POLLOUT, unix.POLLERR).
		AddInput(unix.SYS_GETSOCKOPT, 0, eventtest.NewBuffers(event.RoleStruct, []byte{byte(unix.ECONNREFUSED), 0, 0, 0}), 3, unix.SOL_SOCKET, unix.SO_ERROR, 1, 1).
		CloseDescriptor(3).ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log),
		"error: push:4: getsockopt(3<10.1.0.1:22>, SO_ERROR) reports ECONNREFUSED (connection refused).", "push:4 ECONNREFUSED")
}

func TestWhyDescendsIntoAFailedChild(t *testing.T) {
	log := eventtest.NewLog()
	shell := log.AddScript("shell", "10.0.0.1")
	child := shell.ForkChild().ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:22").SetErrno(unix.EHOSTUNREACH).WritePayload(2, "no route\n").ExitProcess(255)
	shell.WaitChild(child).ExitProcess(255)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[1:], "shell:2", "shell/1:1 (recorded after shell:2)", "shell/1:2 EHOSTUNREACH", "shell/1:4", "shell:3 (recorded after shell/1:4)")
	inspecttest.RequireLines(t, inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Failure.Output, "no route")
}

func TestWhyMentionsGapsAndNeedsAFailure(t *testing.T) {
	log := eventtest.NewLog()
	script := inspecttest.AddClient(log, "a")
	if _, err := newTestExplainer(t, log).ExplainFailure(t.Context()); !errors.Is(err, ErrNoFailure) {
		t.Errorf("error is %v, expected ErrNoFailure", err)
	}
	script.AddGap(event.GapLostTail, event.UnknownCount)
	inspecttest.RequireLines(t, inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Caveats, "a has a GAP lost_tail: nothing is recorded from access 4 on.")
}

// A decoder may have missed the recorded request that made the change, so its absence confirms nothing.
func TestUnrecordedWriterIsOnlyAPossibleCause(t *testing.T) {
	log := eventtest.NewLog()
	script := inspecttest.AddClient(log, "a")
	script.WriteKey("uplink", "ge-0/0/1")
	script.ReadKey("uplink", "ge-0/0/7")
	script.WritePayload(2, "uplink is ge-0/0/7\n").ExitProcess(1)
	cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause
	if cause == nil || cause.Kind != finding.ExternalWrite || cause.Confidence != finding.Unconfirmed {
		t.Errorf("the cause is %+v, expected an unconfirmed %s", cause, finding.ExternalWrite)
	}
}
