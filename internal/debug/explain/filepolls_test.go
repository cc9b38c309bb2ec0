package explain

import (
	"fmt"
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestPollOfTheTailOfAFileIsATimeout(t *testing.T) {
	for name, test := range map[string]struct {
		readCount, offset, whence int
		isPoll                    bool
	}{
		"seek from the end": {5, 100, io.SeekEnd, true},
		"two rewinds":       {3, 0, io.SeekStart, true},
		"loop over lines":   {5, 100, io.SeekCurrent, false},
		"loop over records": {5, 100, io.SeekStart, false},
	} {
		log := eventtest.NewLog()
		a := addScript(log, "a")
		a.OpenFile(3, "/work/app.log", unix.O_RDONLY)
		for index := range test.readCount {
			if a.sleepUntil(float64(1 + index)); index > 0 || test.offset != 0 {
				a.AddInput(unix.SYS_LSEEK, test.offset*(1+index), nil, 3, 0, test.whence)
			}
			a.ReadPayload(3, fmt.Sprintln("loading", index))
		}
		a.WritePayload(2, "timed out waiting for READY\n").ExitProcess(1)
		cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause
		if isTimeout := cause != nil && cause.Kind == finding.Timeout; isTimeout != test.isPoll {
			t.Errorf("%s: the cause is %+v, expected a timeout: %t", name, cause, test.isPoll)
		}
	}
}
