package cli

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestEachValueOfARepeatedLabelSelectsTheRun(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "push", "--label", "device=sw1", "--label", "device=a=b", "--label", "device=sw2", "--label", "device=sw1", "true")
	for _, label := range []string{"device", "device=sw1", "device=a=b", "device=sw2"} {
		if output := cluster.RequireSuccess("ls", "--label", label); !strings.Contains(output, "push") {
			t.Errorf("the label %q selects %q, expected the run", label, output)
		}
	}
	if output, expected := cluster.RequireSuccess("ls", "--json"), `"labels":["device=a=b","device=sw1","device=sw2"]`; !strings.Contains(output, expected) {
		t.Errorf("the listing is %s, expected %s", output, expected)
	}
}
