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
