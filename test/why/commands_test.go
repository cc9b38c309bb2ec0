package why

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// TestCommandsListEveryRequest records a scenario, and checks that history, races and grep each print the expected parts.
func TestCommandsListEveryRequest(t *testing.T) {
	sharedVariables := startSharedServices(t)
	for name, partsByCommand := range map[string]map[string][]string{
		"sql_row_changed_by_predicates": {
			"history --key *uplinks:id=1*": {"WHERE name = 'uplink'", "DELETE FROM uplinks"},
		},
		"sql_snapshot_precedes_lock": {"races --experiments=false": {"allocations:"}},
		"state_file_with_source_extension": {
			"races --experiments=false": {"state.sh"},
			"history --key *state.sh":   {"stale read", "lost write"},
			"grep NEXT_VLAN=100":        {"state.sh"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, environment := isolateScenario(t, sharedVariables)
			recordScenario(t, cluster, environment, scenario{Name: name, Roles: "ab"})
			for command, parts := range partsByCommand {
				output := testcluster.RequireOutput(t, cluster.NewCommand(append(strings.Fields(command), name)...))
				for _, part := range parts {
					if !strings.Contains(output, part) {
						t.Errorf("the output of %s lacks %q:\n%s", command, part, output)
					}
				}
			}
		})
	}
}

func TestDiffSelectsScriptsInBothRuns(t *testing.T) {
	cluster := testcluster.Start(t)
	path := filepath.Join(t.TempDir(), "vlan")
	for _, names := range [][2]string{{"first", "push-a"}, {"second", "push-a"}, {"second", "push-b"}} {
		cluster.RequireSuccess("record", "--required", "--run", names[0], "--name", names[1], "--", "/bin/sh", "-c", `echo 12 >"$0"`, path)
	}
	if output := cluster.RequireSuccess("diff", "first", "second", "-p", "push-*", "--limit=0"); !strings.Contains(output, path+" differ") {
		t.Errorf("diff omits the write of push-b:\n%s", output)
	}
}

func TestWhySaysThatItOmitsSomeOfManyWriters(t *testing.T) {
	const otherRunCount = 33 // more than why reads of one file
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "state")
	failing := cluster.NewCommand("record", "--required", "--run", "failing", "--", "/bin/sh", "-c",
		`echo started; read -r line; grep -q ready "$0"`, path)
	input, _ := failing.StdinPipe() // it fails only after Start
	output, _ := failing.StdoutPipe()
	if err := failing.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	for index := range otherRunCount {
		cluster.RequireSuccess("record", "--required", "--run", fmt.Sprint("other-", index), "--", "/bin/sh", "-c",
			`echo $$ >"$0"`, path)
	}
	if err := errors.Join(input.Close(), failing.Wait()); failing.ProcessState.ExitCode() != 1 {
		t.Fatalf("the error is %v, expected exit status 1", err)
	}
	text := cluster.RequireSuccess("why", "failing", "--experiments=false")
	if !strings.Contains(text, "the other starts were too many") {
		t.Errorf("why does not say that its search is incomplete:\n%s", text)
	}
	if !strings.Contains(text, "not opened are other-") {
		t.Errorf("why names no skipped run:\n%s", text)
	}
}
