package e2e

import (
	"fmt"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// Other tests raise admission_timeout and scan_timeout. On an idle machine the defaults must refuse no script.
func TestTimingDefaultTimeoutsAdmitEveryScript(t *testing.T) {
	const scriptCount = 30
	cluster := testcluster.New(t)
	cluster.StartNodes()
	for index := range scriptCount {
		cluster.RequireSuccess("record", "--required", "--run", "job", "--name", fmt.Sprint("script", index),
			python, "-c", "import ssl")
	}
	processes := testcluster.DecodeJSONLines[struct {
		IsRecorded bool `json:"recorded"`
		GapCount   int  `json:"gap_count"`
	}](t, cluster.RequireSuccess("ps", "job", "--json"))
	if len(processes) != scriptCount {
		t.Fatalf("the run has %d processes, expected %d", len(processes), scriptCount)
	}
	for index, process := range processes {
		if !process.IsRecorded || process.GapCount != 0 {
			t.Errorf("process %d is %+v, expected a recording without a gap", index, process)
		}
	}
}
