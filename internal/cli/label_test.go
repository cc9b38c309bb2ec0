package cli

import (
	"errors"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestEachValueOfARepeatedLabelSelectsTheRun(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "push", "--label", "device=sw1", "--label", "device=sw2", "true")
	if output := cluster.RequireSuccess("ls", "--label", "device=sw2"); !strings.Contains(output, "push") {
		t.Fatalf("the last label selects %q, expected the run", output)
	}
	var err error
	if !strings.Contains(cluster.RunCommand("ls", "--label", "device=sw1").Stdout, "push") {
		err = errors.New("the first label is lost")
	}
	knownissue.ExpectFailure(t, "repeated-label-key-is-dropped", "the first label is lost", err)
}
