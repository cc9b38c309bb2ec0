package explain

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestIgnoredErrorOfAQueryIsOnlyALead(t *testing.T) {
	log := eventtest.NewLog()
	script := inspecttest.AddClient(log, "a")
	addFailedQuery(script, true)
	script.WaitChild(script.ForkChild().ExitProcess(0))
	script.WritePayload(2, "assertion failed\n").ExitProcess(2)
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause != nil && cause.Confidence != Unconfirmed {
		err = fmt.Errorf("the ignored reply is a %s cause", cause.Confidence)
	}
	knownissue.ExpectFailure(t, "ignored-query-error-reported-as-cause", "is a consistent cause", err)
}

func TestLostUpdateSurvivesAnIdenticalReread(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
	a.ReadKey("k", "1")
	b.WriteKey("k", "1,10")
	a.ReadKey("k", "1,10")
	a.WriteKey("k", "1,20")
	audit.ReadKey("k", "1,20")
	audit.ExitProcess(1)
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != LostUpdate {
		err = fmt.Errorf("the cause is %+v, expected a lost update", cause)
	}
	knownissue.ExpectFailure(t, "lost-update-hidden-by-identical-reread", "expected a lost update", err)
}

func TestConcurrentSlowRequestIsNoBlocker(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.setSecond(1).connectPeer(socket, deviceAddress).runCommand(1.1, 4, "ping 192.0.2.1", "done")
	a.timeOutOnDevice("traceroute 192.0.2.2")
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; strings.Contains(cause.Description, "b kept the service busy") {
		err = fmt.Errorf("a bystander is named: %s", cause.Description)
	}
	knownissue.ExpectFailure(t, "why-names-possible-bystander", "a bystander is named", err)
}

func TestPollOfAGrowingLogIsATimeout(t *testing.T) {
	log := eventtest.NewLog()
	a, b := addScript(log, "a"), addScript(log, "b")
	b.setSecond(0.5).OpenFile(3, "/work/app.log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	a.setSecond(0.6).OpenFile(3, "/work/app.log", unix.O_RDONLY)
	for second := 1.0; second < 5; second++ {
		line := fmt.Sprintln("loading", second)
		b.sleepUntil(second).WritePayload(3, line)
		a.sleepUntil(second+0.5).ReadPayload(3, line).ReadPayload(3, "")
	}
	b.ExitProcess(0)
	a.WritePayload(2, "timed out waiting for READY\n").ExitProcess(1)
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != Timeout {
		err = fmt.Errorf("the cause is %+v, expected a timeout", cause)
	}
	knownissue.ExpectFailure(t, "poll-of-growing-log-not-named", "expected a timeout", err)
}

func TestPollOfTheTailOfAFileIsATimeout(t *testing.T) {
	log := eventtest.NewLog()
	a := addScript(log, "a")
	a.OpenFile(3, "/work/app.log", unix.O_RDONLY)
	for index := range 5 {
		a.sleepUntil(float64(1+index)).AddInput(unix.SYS_LSEEK, 100+10*index, nil, 3, 0, io.SeekEnd).ReadPayload(3, fmt.Sprintln("loading", index))
	}
	a.WritePayload(2, "timed out waiting for READY\n").ExitProcess(1)
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != Timeout {
		err = fmt.Errorf("the cause is %+v, expected a timeout", cause)
	}
	knownissue.ExpectFailure(t, "poll-of-file-tail-not-named", "expected a timeout", err)
}
