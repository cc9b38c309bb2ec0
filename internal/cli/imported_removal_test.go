package cli

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestImportNeedsForceLikeAStoredRun(t *testing.T) {
	cluster := testcluster.Start(t)
	for _, run := range []string{"cron-a", "cron-b", "single"} {
		cluster.RequireSuccess("record", "--required", "--run", run, "true")
	}
	var combination struct{ Recording string }
	if err := json.Unmarshal([]byte(cluster.RequireSuccess("seal", "incident", "--runs", "cron-*", "--json")), &combination); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"incident", "single"} {
		path := filepath.Join(t.TempDir(), "export.reprise")
		cluster.RequireSuccess("export", name, "-o", path)
		cluster.RequireSuccess("import", path)
	}
	for _, name := range []string{"incident", "cron-a", "cron-b", "single"} {
		cluster.RequireSuccess("rm", name)
	}
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if result := cluster.RunCommand(arguments...); !strings.Contains(result.Stderr, expected) {
			t.Fatalf("%q printed %q, expected an error with %q", arguments, result.Stderr, expected)
		}
	}
	requireRefusal("has other runs too", "rm", "cron-a")
	requireRefusal("has other runs too", "rm", "--force", "cron-a")
	requireRefusal("--force removes all", "rm", combination.Recording)
	cluster.RequireSuccess("pin", "single")
	requireRefusal("is pinned", "rm", "single")
	cluster.RequireSuccess("unpin", "single")
	cluster.RequireSuccess("rm", "single")
	cluster.RequireSuccess("rm", "--force", combination.Recording)
	if output := cluster.RequireSuccess("ls", "--json"); output != "" {
		t.Fatalf("the listing is %s, expected none", output)
	}
}

func TestRemovalOfAnImportByItsIDLeavesTheStoredRun(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "export.reprise")
	cluster.RequireSuccess("record", "--required", "--run", "run", "true")
	cluster.RequireSuccess("export", "run", "-o", path)
	output := cluster.RequireSuccess("import", path, "--json")
	imported := testcluster.DecodeJSONLines[struct{ Recording string }](t, output)
	if result := cluster.RunCommand("rm", imported[0].Recording[:12]); !strings.Contains(result.Stderr, "removed only") {
		t.Errorf("rm gives %+v, expected a notice that the stores keep the run", result)
	}
	rows := testcluster.DecodeJSONLines[struct{ Imported bool }](t, cluster.RequireSuccess("ls", "--json"))
	if len(rows) != 1 || rows[0].Imported {
		t.Errorf("the listing has %+v, expected only the stored run", rows)
	}
}
