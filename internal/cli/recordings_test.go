package cli

import (
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func listRunRecords(t *testing.T, cluster *testcluster.Cluster, flags ...string) []runRecord {
	t.Helper()
	return testcluster.DecodeJSONLines[runRecord](t, cluster.RequireSuccess(append([]string{"ls", "--json"}, flags...)...))
}

func requireListedRuns(t *testing.T, cluster *testcluster.Cluster, flags []string, expected ...string) {
	t.Helper()
	var names []string
	for _, record := range listRunRecords(t, cluster, flags...) {
		names = append(names, record.Run)
	}
	if !slices.Equal(names, expected) {
		t.Fatalf("ls %q lists %q, expected %q", flags, names, expected)
	}
}

func TestFindCombineExportAndImportRuns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "cron-1", "--label", "ticket=CHG-1", "--", "sh", "-c", "echo one")
	cluster.RunCommand("record", "--required", "--run", "cron-2", "--", "sh", "-c", "echo two; exit 3")
	cluster.RunCommand("record", "--required", "--run", "killed", "--", "sh", "-c", "kill -KILL $$")
	requireListedRuns(t, cluster, []string{"--failed", "--since", "1h"}, "killed", "cron-2")
	requireListedRuns(t, cluster, []string{"--label", "ticket=CHG-1"}, "cron-1")
	requireListedRuns(t, cluster, []string{"--until", "1h"})
	for _, record := range listRunRecords(t, cluster) {
		if record.GapCount != 0 || record.Recording == nil || (record.Expires == nil) != record.Failed {
			t.Errorf("unexpected listing %+v", record)
		}
	}

	sealed := testcluster.DecodeJSONLines[recordingRecord](t, cluster.RequireSuccess("seal", "incident", "--runs", "cron-*", "--json"))
	if sealed[0].ProcessCount != 2 || sealed[0].AccessCount == 0 {
		t.Fatalf("unexpected recording %+v", sealed)
	}
	if output := cluster.RequireSuccess("ps", "incident"); !regexp.MustCompile(`sh-2 +cron-2 `).MatchString(output) {
		t.Errorf("ps printed %q, expected the run of each script", output)
	}
	if output := cluster.RequireSuccess("verify", "incident"); strings.Count(output, "identical") != 3 {
		t.Fatalf("verify printed %q", output)
	}
	path := filepath.Join(t.TempDir(), "incident.reprise")
	cluster.RequireSuccess("export", "incident", "--store", "store3", "-o", path)

	elsewhere := testcluster.New(t)
	imported := testcluster.DecodeJSONLines[recordingRecord](t, elsewhere.RequireSuccess("import", path, "--json"))
	if !reflect.DeepEqual(imported, sealed) {
		t.Fatalf("imported %+v, expected %+v", imported, sealed)
	}
	for _, name := range []string{path, "cron-2", sealed[0].Recording.String()[:8]} {
		if output := elsewhere.RequireSuccess("replay", name, "-p", "sh-2"); !strings.Contains(output, "two") {
			t.Errorf("the replay of %s printed %q", name, output)
		}
	}
}

func TestStoresExpireRunsByThemselves(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for _, run := range []string{"passed", "pinned", "marked", "removed"} {
		cluster.RequireSuccess("record", "--required", "--run", run, "--", "true")
	}
	cluster.RequireSuccess("pin", "pinned")
	cluster.RequireSuccess("mark", "--failed", "marked", "removed")
	cluster.RequireSuccess("rm", "removed")
	requireListedRuns(t, cluster, []string{"--failed"}, "marked")

	cluster.RequireSuccess("cluster", "down")
	cluster.AppendConfig("[store]\nretention = \"1ms\"\n")
	cluster.StartNodes()
	testcluster.WaitUntil(t, "the expiry of a run", func() bool { return len(listRunRecords(t, cluster)) < 3 })
	requireListedRuns(t, cluster, nil, "marked", "pinned")
	cluster.RequireSuccess("replay", "pinned")
}

func TestRecordingCommandsClassifyErrors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for commandLine, expectedStatus := range map[string]int{
		"seal": exitUsage, "ls --since noon": exitUsage, "ls --runs [": exitUsage, "ls --peer 127.0.0.0/99": exitUsage,
		"export unknown": exitUsage, "mark unknown": exitUsage,
		"seal unknown": exitFailure, "seal --runs unknown": exitFailure, "verify unknown": exitFailure, "pin unknown": exitFailure,
		"unpin unknown": exitFailure, "mark --failed unknown": exitFailure, "rm unknown": exitFailure, "import /dev/null": exitFailure,
	} {
		if result := cluster.RunCommand(strings.Fields(commandLine)...); result.ExitStatus != expectedStatus || result.Stderr == "" {
			t.Errorf("%q gave %+v, expected status %d and a message", commandLine, result, expectedStatus)
		}
	}
}
