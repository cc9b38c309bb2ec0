package triage

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestRunningScriptOfAFailedRunIsNoGap(t *testing.T) {
	t.Parallel()
	fleet := testcluster.Start(t)
	running := fleet.NewCommand("record", "--required", "--run", "nightly", "--name", "running", "--", "cat")
	input, err := running.StdinPipe()
	if err != nil || running.Start() != nil {
		t.Fatal("cannot start the script: ", err)
	}
	defer func() { _, _ = input.Close(), running.Wait() }()
	fleet.RunCommand("record", "--required", "--run", "nightly", "--name", "failing", "--", "false")
	type row struct {
		State        string `json:"state"`
		ProcessCount int    `json:"process_count"`
		GapCount     int    `json:"gap_count"`
	}
	var rows []row
	testcluster.WaitUntil(t, "ls has both scripts of the failed run", func() bool {
		rows = testcluster.DecodeJSONLines[row](t, fleet.RequireSuccess("ls", "--json"))
		return len(rows) == 1 && rows[0].State == "failed" && rows[0].ProcessCount == 2
	})
	if rows[0].GapCount > 0 {
		err = fmt.Errorf("ls counts %d gaps, although no event is lost", rows[0].GapCount)
	}
	knownissue.ExpectFailure(t, "running-process-counts-as-gap", "ls counts", err)
}

// Python reads a text file in parts of 8 KiB, of which only the first has the header.
func TestPasswordColumnIsMaskedAfterTheFirstRead(t *testing.T) {
	t.Parallel()
	fleet, path := testcluster.Start(t), filepath.Join(t.TempDir(), "devices.csv")
	table := "device,password\n"
	for index := range 1000 {
		table += fmt.Sprintf("switch%d,Zx9q-%04d-v7\n", index, index)
	}
	if err := os.WriteFile(path, []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	fleet.RequireSuccess("record", "--required", "--run", "inventory", "--", "/usr/bin/python3", "-c",
		"import csv, sys; list(csv.reader(open(sys.argv[1])))", path)
	var output string
	testcluster.WaitUntil(t, "the last row is saved", func() bool {
		output = fleet.RunCommand("grep", "switch999,.*", "inventory").Stdout
		return strings.Contains(output, "switch999,")
	})
	if first := fleet.RequireSuccess("grep", "switch0,.*", "inventory"); !strings.Contains(first, "switch0,***") {
		t.Fatalf("the first password is not masked: %s", first)
	}
	var err error
	if strings.Contains(output, "Zx9q-0999-v7") {
		err = fmt.Errorf("the last password is shown: %s", output)
	}
	knownissue.ExpectFailure(t, "csv-password-after-first-read", "the last password is shown", err)
}
