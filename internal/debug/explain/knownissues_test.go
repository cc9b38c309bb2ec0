package explain

import (
	"fmt"
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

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
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != finding.LostUpdate {
		err = fmt.Errorf("the cause is %+v, expected a lost update", cause)
	}
	knownissue.ExpectFailure(t, "lost-update-hidden-by-identical-reread", "expected a lost update", err)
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
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != finding.Timeout {
		err = fmt.Errorf("the cause is %+v, expected a timeout", cause)
	}
	knownissue.ExpectFailure(t, "poll-of-file-tail-not-named", "expected a timeout", err)
}
