package formats

import (
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// requireRoles checks the runs of testdata/roles.c.
func requireRoles(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	const importerOutput, forkerProcessCount = "abcdefghijklmnopqrst\n", 4097
	if replayed := cluster.RequireSuccess("replay", "importer-3", "--strict"); replayed != importerOutput {
		t.Errorf("the replay of importer-3 printed %q, expected %q", replayed, importerOutput)
	}
	if count := strings.Count(cluster.RequireSuccess("ps", "forker", "--json"), "\n"); count != forkerProcessCount {
		t.Errorf("forker has %d processes, expected %d", count, forkerProcessCount)
	}
	cluster.RequireSuccess("replay", "forker", "--strict")
	cluster.RequireSuccess("replay", "reader", "--strict", "-p", "reader", "-p", "writer@writer")
}

func TestTemplatesProcessTablesAndCausesOpen(t *testing.T) {
	testEachFixture(t, "roles.tar.gz", func(t *testing.T, directory string) {
		t.Run("exports", func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.New(t)
			for _, run := range []string{"importer-3", "forker", "reader"} {
				cluster.RequireSuccess("import", filepath.Join(directory, run+".reprise"))
			}
			requireRoles(t, cluster)
		})
		t.Run("stores", func(t *testing.T) {
			t.Parallel()
			requireRoles(t, startWithStores(t, filepath.Join(directory, "roles.tar.gz"), "[store]\nretention = '876000h'"))
		})
	})
}
