package cli

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// The built binary has no section headers, so a test of package version alone cannot show that it finds its build ID.
func TestCommandsOfOneBuildShareCachedResults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "run", "--", "echo", "text")
	runAndListFiles := func() (names []string) {
		cluster.RequireSuccess("logs", "run")
		if err := filepath.WalkDir(cluster.LoadConfig().CacheDirectory, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && strings.HasPrefix(entry.Name(), "debugger-") {
				names = append(names, entry.Name())
			}
			return nil // a node may remove a file of its own meanwhile
		}); err != nil {
			t.Fatal(err)
		}
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	if first, second := runAndListFiles(), runAndListFiles(); len(first) == 0 || !slices.Equal(first, second) {
		t.Errorf("the cache has %q after one command and %q after two, expected the same files", first, second)
	}
}
