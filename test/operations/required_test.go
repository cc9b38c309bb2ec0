package operations

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestRefusedRequiredScriptLeavesNoRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.StopNode("agent")
	if err := cluster.NewCommand("record", "--required", "--run", "unstarted", "true").Run(); err == nil {
		t.Fatal("record --required succeeded without an agent")
	}
	cluster.StartNodes()
	var err error
	if listing := cluster.RequireSuccess("ls"); strings.Contains(listing, "unstarted") {
		err = fmt.Errorf("a script that never ran is listed:\n%s", listing)
	}
	knownissue.ExpectIntermittentFailure(t, "refused-required-script-leaves-run", "never ran is listed", err)
}
