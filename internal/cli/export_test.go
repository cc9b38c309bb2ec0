package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestExportOfOneScriptHasNothingOfTheOthers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	// Both scripts run at once, so that they share segments.
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec", `
		DB_PASSWORD=fleet-password "$0" record --required --run run --name fleet -- /usr/bin/perl -e 'print "fleet-output\n" for 1..1000' &
		API_TOKEN=vendor-token "$0" record --required --run run --name vendor -- sh -c 'echo "used $API_TOKEN" | cat; exit 3' || wait $!`, cluster.Binary))
	exportFile := func(flags ...string) (path string, record exportRecord) {
		path = filepath.Join(t.TempDir(), "run.reprise")
		result := cluster.RunCommand(append([]string{"export", "run", "--json", "-o", path}, flags...)...)
		record = testcluster.DecodeJSONLines[exportRecord](t, result.Stdout)[0]
		if status, err := os.Stat(path); err != nil || status.Size() != record.FileBytes {
			t.Fatalf("export reports %d bytes for %v, error %v", record.FileBytes, status, err)
		}
		if !strings.Contains(result.Stderr, "environment variable API_TOKEN") || strings.Contains(result.Stderr+result.Stdout, "vendor-token") {
			t.Errorf("export printed %+v, expected the name of the token and not its value", result)
		}
		return path, record
	}
	hasFleetSecret := func(record exportRecord) bool {
		return slices.Contains(record.Secrets, secretSource{"fleet", "environment variable DB_PASSWORD", "fleet:1"})
	}
	_, whole := exportFile()
	path, subset := exportFile("-p", "vendor")
	if !hasFleetSecret(whole) || hasFleetSecret(subset) || subset.FileBytes >= whole.FileBytes {
		t.Errorf("the whole export is %+v and the subset %+v", whole, subset)
	}
	if _, fromStore := exportFile("-p", "vendor", "--store", "store2"); fromStore.Recording != subset.Recording {
		t.Errorf("store2 supplies the subset %s, expected %s", fromStore.Recording, subset.Recording)
	}
	if content, err := os.ReadFile(path); err != nil || strings.Contains(string(content), "fleet-output") {
		t.Errorf("the subset has the command of the other script, or cannot be read: %v", err)
	}

	elsewhere := testcluster.New(t)
	if actual, expected := elsewhere.RequireSuccess("dump", path, "--json"), cluster.RequireSuccess("dump", "run", "-p", "vendor", "--json"); actual != expected {
		t.Errorf("the dump of the subset is\n%s\nexpected\n%s", actual, expected)
	}
	if result := elsewhere.RunCommand("replay", path, "--reveal"); result.ExitStatus != 0 || !strings.Contains(result.Stdout, "used vendor-token") || !strings.Contains(result.Stderr, "1 of 2 scripts") {
		t.Errorf("the replay of the subset is %+v", result)
	}
	if result := cluster.RunCommand("export", "run", "-p", "vendor/1", "-o", path); result.ExitStatus == 0 || !strings.Contains(result.Stderr, "is a child") {
		t.Errorf("the export of a child is %+v", result)
	}
}
