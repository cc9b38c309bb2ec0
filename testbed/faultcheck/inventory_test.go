package faultcheck

import (
	"os"
	"path/filepath"
	"testing"

	"reprise/testbed/driver"
)

func TestListingIsComparedWithTheConfirmedCommands(t *testing.T) {
	for script, expectedCount := range map[string]int{
		`echo '{"run": "kept"}'`:                            0,
		`echo '{"run": "kept"}'; echo '{"run": "unknown"}'`: 0,
		`echo '{"run": "kept"}'; echo '{"run": "removed"}'`: 1,
		`true`:             1,
		`echo warning >&2`: 0,
	} {
		runs := &inventory{lister: driver.Client{Binary: "sh"}}
		runs.fates[0] = map[string]fate{"kept": fateKept, "removed": fateRemoved, "unknown": fateUnknown}
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, "ls"), []byte(script), 0o600); err != nil {
			t.Fatal(err)
		}
		t.Chdir(directory) // the command is `sh ls`
		if err := runs.checkListing(t.Context(), 0, true); len(runs.listingFailures) != expectedCount {
			t.Errorf("%s gave the failures %q and the error %v, expected %d failures", script, runs.listingFailures, err, expectedCount)
		}
	}
}
