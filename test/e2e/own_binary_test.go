package e2e

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

// reprise is a static Go program like any other, but it reads the private keys of its host.
func TestRepriseItselfIsNotRecorded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	output := cluster.RequireSuccess("record", "--required", "--run", "outer", "--", "sh", "-c", `"$0" record --required --run inner -- echo nested; true`, cluster.Binary)
	processes := testcluster.DecodeJSONLines[driver.Process](t, cluster.RequireSuccess("ps", "outer", "--json"))
	if len(processes) != 2 || processes[1].IsRecorded {
		t.Errorf("the processes are %+v, expected a shell and its unrecorded child", processes)
	}
	if replayed := cluster.RequireSuccess("replay", "inner"); replayed != output || !strings.Contains(output, "nested") {
		t.Errorf("the inner script printed %q, and its replay %q", output, replayed)
	}
}
