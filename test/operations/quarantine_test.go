package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/fleet/testcluster"
)

func TestQuarantinedRunsAreReportedRestoredAndDiscarded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for _, run := range []string{"needed", "obsolete"} {
		cluster.RequireSuccess("record", "--required", "--run", run, "--", "echo", run)
		cluster.RequireSuccess("verify", run)
	}
	cluster.RequireSuccess("cluster", "down")
	// The first store has no lineage, and its peers are epochs ahead without the runs.
	configuration := cluster.LoadConfig()
	requireNoError(t, os.RemoveAll(filepath.Join(configuration.GetNodeDirectory("store1"), "lineage")))
	for _, name := range []string{"store2", "store3"} {
		directory := configuration.GetNodeDirectory(name)
		paths, _ := filepath.Glob(filepath.Join(directory, "objects-*"))
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
		requireNoError(t, os.WriteFile(filepath.Join(directory, "epochs", "00000000000000000009"), nil, 0o600))
	}
	requireNoError(t, os.RemoveAll(configuration.CacheDirectory))
	cluster.StartNodes()
	if listing := cluster.RequireSuccess("ls", "--json"); listing != "" || getFindings(t, cluster)["quarantine"] != doctor.StatusWarning {
		t.Fatalf("ls printed %q, or doctor does not warn of the quarantine", listing)
	}
	if listing := cluster.RequireSuccess("cluster", "quarantine"); strings.Count(listing, "store1") != 2 {
		t.Fatalf("the quarantine is listed as %q, expected two runs", listing)
	}
	if result := cluster.RunCommand("cluster", "backup", "-o", t.TempDir()); !strings.Contains(result.Stderr, "omits the 2 runs") {
		t.Errorf("the backup gave %+v, expected a notice of the quarantined runs", result)
	}
	for arguments, expected := range map[string]int{"discard": 2, "discard --all needed": 2, "restore unknown": 4} {
		if result := cluster.RunCommand(strings.Fields("cluster quarantine " + arguments)...); result.ExitStatus != expected {
			t.Errorf("%q gave %+v, expected the exit status %d", arguments, result, expected)
		}
	}
	cluster.RequireSuccess("cluster", "quarantine", "restore", "needed")
	cluster.RequireSuccess("cluster", "quarantine", "discard", "--all")
	if replayed := cluster.RequireSuccess("replay", "needed"); replayed != "needed\n" {
		t.Errorf("the restored run printed %q", replayed)
	}
	if listing := cluster.RequireSuccess("ls"); strings.Contains(listing, "obsolete") || getFindings(t, cluster)["quarantine"] != "" {
		t.Errorf("ls printed %q, or doctor still reports a quarantine", listing)
	}
}
