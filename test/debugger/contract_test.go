package debugger_test

import (
	"encoding/json"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// Scripts depend on these field names. A field that has no value is null, not absent.
func testJSONFields(t *testing.T, cluster *testcluster.Cluster) {
	for command, fields := range map[string]string{
		"cluster status":              "name role pid address data_directory state",
		"seal vlans-tuesday":          "recording process_count access_count gap_count stored_bytes",
		"ls":                          "run recording start_time failed gap_count expires",
		"ps vlans-tuesday":            "process host argv recorded access_count exit_status gap_count",
		"dump vlans-tuesday":          "process access time call result errno payload",
		"edges vlans-tuesday":         "from to origin rule confidence channel key rejected",
		"replay vlans-tuesday":        "status recorded_edge_count inferred_edge_count processes divergence",
		"why vlans-tuesday":           "failure cause steps command",
		"races vlans-tuesday":         "channel key relevance first second",
		"pin vlans-tuesday":           "run",
		"mark --failed vlans-tuesday": "run",
	} {
		requireFields(t, cluster.RequireSuccess(append(strings.Fields(command), "--json")...), strings.Fields(fields)...)
	}
}

func requireFields(t *testing.T, output string, fields ...string) {
	t.Helper()
	for _, line := range strings.Split(strings.TrimSuffix(output, "\n"), "\n") {
		var values map[string]any
		if err := json.Unmarshal([]byte(line), &values); err != nil {
			t.Fatalf("line %q: %v", line, err)
		}
		for _, field := range fields {
			if _, isPresent := values[field]; !isPresent {
				t.Fatalf("expected the field %q in %s", field, line)
			}
		}
	}
}

func requireFailure(t *testing.T, cluster *testcluster.Cluster, command string, exitStatus int, message string) {
	t.Helper()
	result := cluster.RunCommand(strings.Fields(command)...)
	if result.ExitStatus != exitStatus || result.Stdout != "" || !strings.Contains(result.Stderr, message) {
		t.Errorf("%s gave %+v, expected only %q and exit status %d", command, result, message, exitStatus)
	}
}

func testBadArguments(t *testing.T, cluster *testcluster.Cluster) {
	for _, command := range []string{"ps", "dump", "edges", "logs", "races", "history --key k", "replay"} {
		requireFailure(t, cluster, command+" --json absent", 4, `no run or recording is named "absent"`)
		requireFailure(t, cluster, command+" --json vlans-tuesday -p absent", 2, `no process matches "absent"`)
	}
	requireFailure(t, cluster, "grep x vlans-tuesday -p absent", 2, `no process matches ["absent"] in 1 run`)
	requireFailure(t, cluster, "grep x -p [", 2, `glob "["`)
	requireFailure(t, cluster, "ls --peer 127.0.0.1:99999", 2, `the port "99999"`)
	requireFailure(t, cluster, "ls --peer 127.0.0.0/99", 2, "prefix length out of range")
	requireFailure(t, cluster, "history vlans-tuesday --peer 127.0.0.0/99", 2, "prefix length out of range")
	requireFailure(t, cluster, "dump vlans-tuesday -s -1", 2, "--string-limit is -1")
	requireFailure(t, cluster, "dump vlans-tuesday rollout:1 -p allocator-a", 2, "-p does not select")
	requireFailure(t, cluster, "debug vlans-tuesday --until rollout:1 -p allocator-a", 2, "-p does not select")
	requireFailure(t, cluster, "why vlans-tuesday rollout:99999", 2, "has accesses 1 to")
	requireFailure(t, cluster, "history vlans-tuesday --key=", 2, "nonempty --key or --peer")
}

func TestStoppedCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	requireContains(t, cluster.RequireSuccess("cluster", "down", "--json"), `"pid":null`)
	requireFailure(t, cluster, "ls", 4, "run 'reprise cluster up'")
	requireFailure(t, cluster, "why nightly", 4, "run 'reprise cluster up'")

	cluster.RequireSuccess("record", "--run", "refused", "--", "true")
	cluster.RequireSuccess("cluster", "up")
	requireFields(t, cluster.RequireSuccess("dump", "refused", "--json"), "process", "gap", "first_access", "access_count")
	requireContains(t, cluster.RunCommand("why", "refused").Stderr, "the recording has 1 gap")
	if output := cluster.RequireSuccess("logs", "refused", "--json"); strings.Contains(output, `"time":"1970`) {
		t.Errorf("expected the start time of the script in %s", output)
	}
}

// A call that the shim cannot capture ends the replay of its process.
func testNextStopsAtAGap(t *testing.T, cluster *testcluster.Cluster) {
	const script = "import ctypes; ctypes.CDLL(None).syscall(329, 0, 0, 0, -1); print('after')"
	cluster.RequireSuccess("record", "--run", "gap", "--", "/usr/bin/python3", "-c", script)
	requireContains(t, cluster.RequireSuccess("debug", "gap", "--batch", "-e", "next 1000"), "stopped at a GAP unsupported_call")
}
