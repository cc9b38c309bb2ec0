package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/fleet/testcluster"
)

func writeBackup(t *testing.T, admin *testcluster.Cluster) (directory string) {
	t.Helper()
	type row struct {
		Directory string
		Verified  bool
	}
	rows := testcluster.DecodeJSONLines[row](t, admin.RequireSuccess("cluster", "backup", "--json", "-o", t.TempDir()))
	if len(rows) != 1 || !rows[0].Verified {
		t.Fatalf("the backups are %+v, expected a verified one", rows)
	}
	return rows[0].Directory
}

// restoreFirstStore leaves the other two stores to catch up.
func restoreFirstStore(t *testing.T, cluster *testcluster.Cluster, directory string) {
	t.Helper()
	for _, name := range []string{"agent", "store1", "store2", "store3"} {
		cluster.EraseNode(name)
	}
	requireNoError(t, os.RemoveAll(cluster.LoadConfig().CacheDirectory))
	testcluster.RequireOutput(t, cluster.NewProgramCommand("cp", "-a", directory, cluster.LoadConfig().GetNodeDirectory("store1")))
	cluster.StartNodes()
}

func TestLocalClusterIsRestoredFromABackupUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	busy := cluster.NewCommand("record", "--required", "--run", "busy", "--", "sh", "-c", "while :; do sleep 0.01; done")
	requireNoError(t, busy.Start())
	defer func() { _, _ = busy.Process.Kill(), busy.Wait() }()
	recorded := map[string]string{}
	for index := range 3 {
		run := fmt.Sprint("run", index)
		recorded[run] = cluster.RequireSuccess("record", "--required", "--run", run, "--", "date", "+%N")
		cluster.RequireSuccess("pin", run)
	}
	directory := writeBackup(t, cluster)
	if result := cluster.RunCommand("cluster", "backup", "-o", filepath.Dir(directory)); !strings.Contains(result.Stderr, "is not empty") {
		t.Errorf("a second backup to one directory gave %+v", result)
	}
	restoreFirstStore(t, cluster, directory)
	for run, expected := range recorded {
		cluster.RequireSuccess("verify", run)
		if actual := cluster.RequireSuccess("replay", run); actual != expected {
			t.Errorf("the replay of %s printed %q, expected %q", run, actual, expected)
		}
	}
	if status := getFindings(t, cluster)["backup"]; status != "" {
		t.Errorf("doctor reports %q for a whole backup", status)
	}
	requireNoError(t, os.Remove(filepath.Join(directory, "backup.json")))
	restoreFirstStore(t, cluster, directory)
	if status := getFindings(t, cluster)["backup"]; status != doctor.StatusWarning {
		t.Errorf("doctor reports %q for a backup without a manifest", status)
	}
}

func TestRestoreAddsABackupToRunningStores(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recorded := map[string]string{}
	recordRun := func(run string) {
		recorded[run] = cluster.RequireSuccess("record", "--required", "--run", run, "--", "date", "+%N")
		cluster.RequireSuccess("seal", run)
	}
	recordRun("earlier")
	directory := filepath.Dir(writeBackup(t, cluster))
	for _, name := range []string{"agent", "store1", "store2", "store3"} {
		cluster.EraseNode(name)
	}
	requireNoError(t, os.RemoveAll(cluster.LoadConfig().CacheDirectory))
	cluster.StartNodes()
	recordRun("later")
	if output := cluster.RequireSuccess("cluster", "restore", directory); !strings.Contains(output, "1 restored") {
		t.Errorf("the restore printed %q, expected one restored run", output)
	}
	for run, expected := range recorded {
		cluster.RequireSuccess("verify", run)
		if actual := cluster.RequireSuccess("replay", run); actual != expected {
			t.Errorf("the replay of %s printed %q, expected %q", run, actual, expected)
		}
	}
}

func TestOnlyAnAdministratorBacksUpAFleet(t *testing.T) {
	t.Parallel()
	admin := startFleetStores(t)
	host, reader := issueHome(t, admin, "agent", "edge-1"), issueHome(t, admin, "reader", "alice")
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the stores and the agent are ready", func() bool {
		statuses := getFindings(t, host)
		return statuses["agent"] == doctor.StatusOK && statuses["store"] == "ok ok ok"
	})
	expected := host.RequireSuccess("record", "--required", "--run", "run", "--", "date", "+%N")
	testcluster.WaitUntil(t, "the run is saved", func() bool { return strings.Contains(reader.RunCommand("ls").Stdout, "succeeded") })
	result := reader.RunCommand("cluster", "backup", "-o", t.TempDir())
	if result.ExitStatus != 4 || !strings.Contains(result.Stderr, "admin") {
		t.Errorf("the backup of a reader gave %+v", result)
	}
	if result := admin.RunCommand("cluster", "backup", "-o", "-"); result.ExitStatus != 2 {
		t.Errorf("a backup to standard output gave %+v, expected a usage error", result)
	}
	restored := testcluster.Start(t)
	restoreFirstStore(t, restored, writeBackup(t, admin))
	if actual := restored.RequireSuccess("replay", "run"); actual != expected {
		t.Errorf("the replay printed %q, expected %q", actual, expected)
	}
}

func TestBackupFailsUnlessTheStoresConfirmTheListOfGroups(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.KillNode("store2")
	cluster.KillNode("store3")
	result := cluster.RunCommand("cluster", "backup", "-o", t.TempDir())
	if result.ExitStatus != 4 || !strings.Contains(result.Stderr, "may lack a group") || !strings.Contains(result.Stderr, "not verified") {
		t.Errorf("the backup gave %+v, expected the exit status 4 and both reasons", result)
	}
	if !strings.Contains(result.Stdout, "store1") || !strings.Contains(result.Stderr, "if it has a quarantine") {
		t.Errorf("the backup gave %+v, expected a copy of store1 and a notice of the others' quarantines", result)
	}
}
