// Package formats tests that what any release stored still opens. Each directory of
// testdata holds one version of the formats, and is never changed.
package formats

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func readFixture(t *testing.T, directory, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// requireFields allows later releases to add fields to a row, but not to change or drop any.
func requireFields(t *testing.T, actualLines, expectedLines string) {
	t.Helper()
	actual, expected := testcluster.DecodeJSONLines[map[string]any](t, actualLines), testcluster.DecodeJSONLines[map[string]any](t, expectedLines)
	if len(actual) != len(expected) {
		t.Fatalf("got %d rows, expected %d", len(actual), len(expected))
	}
	for index, row := range expected {
		for field, value := range row {
			if !reflect.DeepEqual(actual[index][field], value) {
				t.Errorf("row %d has %s %v, expected %v", index, field, actual[index][field], value)
			}
		}
	}
}

func requireWholeRecording(t *testing.T, cluster *testcluster.Cluster, directory string) {
	t.Helper()
	requireFields(t, cluster.RequireSuccess("dump", "fixture", "--json"), readFixture(t, directory, "dump.json"))
	if replayed, recorded := cluster.RequireSuccess("replay", "fixture"), readFixture(t, directory, "stdout"); replayed != recorded {
		t.Errorf("replay printed %q, expected %q", replayed, recorded)
	}
}

// listFixtures returns the directories that have a file called name.
func listFixtures(t *testing.T, name string) (directories []string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(testcluster.GetRepositoryRoot(t), "test/formats/testdata/version*", name))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the fixtures %v for %s, error %v", paths, name, err)
	}
	for _, path := range paths {
		directories = append(directories, filepath.Dir(path))
	}
	return directories
}

// testEachFixture calls test in parallel for each directory that has a file called name.
func testEachFixture(t *testing.T, name string, test func(t *testing.T, directory string)) {
	t.Parallel()
	for _, directory := range listFixtures(t, name) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			test(t, directory)
		})
	}
}

func TestStoredFormatsOpen(t *testing.T) {
	t.Setenv("TZ", "UTC") // as when the fixtures were made
	for _, directory := range listFixtures(t, "export.reprise") {
		t.Run(filepath.Base(directory)+"/export", func(t *testing.T) {
			cluster := testcluster.New(t)
			cluster.RequireSuccess("import", filepath.Join(directory, "export.reprise"))
			requireWholeRecording(t, cluster, directory)
		})
		t.Run(filepath.Base(directory)+"/stores", func(t *testing.T) {
			cluster := startWithStores(t, filepath.Join(directory, "stores.tar.gz"))
			requireFields(t, cluster.RequireSuccess("seal", "fixture", "--json"), readFixture(t, directory, "seal.json"))
			requireWholeRecording(t, cluster, directory)
		})
	}
}

func startWithStores(t *testing.T, archivePath string, tables ...string) *testcluster.Cluster {
	cluster := testcluster.New(t)
	cluster.CreateConfig(tables...) // an agent that had run would leave its lease in place of the archive's
	if err := os.MkdirAll(cluster.LoadConfig().DataDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	testcluster.RequireOutput(t, cluster.NewProgramCommand("tar", "--extract", "--no-same-owner",
		"--file", archivePath, "--directory", cluster.LoadConfig().DataDirectory))
	cluster.StartNodes()
	return cluster
}

// runRow is a line of 'ls --json'.
type runRow struct {
	Run, State, Recording string
	Pinned                bool
	GapCount              int `json:"gap_count"`
}

func TestPinsMarksAndCombinationsOutlastAnUpgrade(t *testing.T) {
	testEachFixture(t, "kept.tar.gz", func(t *testing.T, directory string) {
		cluster := startWithStores(t, filepath.Join(directory, "kept.tar.gz"), "[store]\nretention = '3s'")
		expected := testcluster.DecodeJSONLines[runRow](t, readFixture(t, directory, "kept.json"))
		requireExpiry := func(names ...string) {
			var actual []runRow
			isExpired := func(listed runRow) bool { return slices.Contains(names, listed.Run) }
			testcluster.WaitUntil(t, fmt.Sprint(names, " have expired"), func() bool {
				actual = testcluster.DecodeJSONLines[runRow](t, cluster.RequireSuccess("ls", "--json"))
				return !slices.ContainsFunc(actual, isExpired)
			})
			if expected = slices.DeleteFunc(expected, isExpired); !slices.Equal(actual, expected) {
				t.Fatalf("the runs are %v, expected %v", actual, expected)
			}
		}
		requireExpiry("unkept")
		for _, kept := range expected {
			cluster.RequireSuccess("verify", kept.Recording)
			cluster.RequireSuccess("replay", kept.Run)
		}
		cluster.RequireSuccess("unpin", "held")
		cluster.RequireSuccess("rm", "incident")
		requireExpiry("held", "held-a", "held-b", "incident", "incident-good")
	})
}

func TestArchiveAndSpoolOutlastAnUpgrade(t *testing.T) {
	testEachFixture(t, "spool.tar.gz", checkArchiveAndSpool)
}

func checkArchiveAndSpool(t *testing.T, directory string) {
	cluster := startWithStores(t, filepath.Join(directory, "spool.tar.gz"))
	testcluster.WaitUntil(t, "the spool is saved", func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().Agent.SpoolDirectory, "*.segments"))
		return len(paths) == 0
	})
	archivedOutputs := slices.Collect(strings.Lines(readFixture(t, directory, "archived.stdout")))
	for run, recorded := range map[string]string{
		"spooled": readFixture(t, directory, "spooled.stdout"), "archived-1": archivedOutputs[0], "archived-70": archivedOutputs[69],
	} {
		cluster.RequireSuccess("verify", run)
		if replayed := cluster.RequireSuccess("replay", run); replayed != recorded {
			t.Errorf("the replay of %s printed %q, expected %q", run, replayed, recorded)
		}
	}
}
