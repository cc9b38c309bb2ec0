package cli

import (
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestExportToAnotherNameOfStandardOutputHasNoSummary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "true")
	expected := cluster.RequireSuccess("export", "run", "-o", "-")
	if actual := cluster.RequireSuccess("export", "run", "-o", "/dev/fd/1"); actual != expected {
		t.Errorf("the export to /dev/fd/1 has %d bytes, expected the %d of -o -", len(actual), len(expected))
	}
}
