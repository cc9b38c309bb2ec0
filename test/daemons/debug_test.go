package daemons_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
)

const skipNotice = "Continuing from checkpoints"

// runDebugger returns the lines of the debugger without the scripts' output, and the number of skips to checkpoints.
func runDebugger(cluster *testcluster.Cluster, run string, commands ...string) (lines []string, skipCount int) {
	arguments := []string{"debug", run, "--batch"}
	for _, command := range commands {
		arguments = append(arguments, "-e", command)
	}
	output := cluster.RequireSuccess(arguments...)
	return slices.DeleteFunc(strings.Split(output, "\n"), func(line string) bool {
		return strings.HasPrefix(line, skipNotice) || strings.HasPrefix(line, "[")
	}), strings.Count(output, skipNotice)
}

// requireSameStops runs each list of commands before and after it saves checkpoints of run.
func requireSameStops(t *testing.T, cluster *testcluster.Cluster, run string, sessions ...[]string) {
	t.Helper()
	var expected [][]string
	for _, commands := range sessions {
		lines, _ := runDebugger(cluster, run, commands...)
		expected = append(expected, lines)
	}
	cluster.RequireSuccess("checkpoint", run, "--interval", "2000")
	for index, commands := range sessions {
		lines, skipCount := runDebugger(cluster, run, commands...)
		if skipCount == 0 || !slices.Equal(lines, expected[index]) {
			t.Errorf("the commands %q skip %d times and print\n%s\nexpected a skip and\n%s", commands, skipCount,
				strings.Join(lines, "\n"), strings.Join(expected[index], "\n"))
		}
	}
}

func TestDebuggerHasTheSameStopsFromCheckpoints(t *testing.T) {
	t.Parallel()
	d := startScript(t, daemonScript, "worker", "[replay]\ncheckpoint_interval = \"0s\"")
	d.sendRequests("work", 120)
	time.Sleep(200 * time.Millisecond) // the debugger needs recorded time between a checkpoint and its target
	d.sendRequests("work", 2)
	d.stop()
	type row struct {
		AccessCount int `json:"access_count"`
	}
	accessCount := testcluster.DecodeJSONLines[row](t, d.cluster.RequireSuccess("ps", "poller", "--json"))[0].AccessCount
	visit := func(distance int) []string {
		return []string{fmt.Sprint("goto poller:", accessCount-distance), "ps", "print state.hexdigest()"}
	}
	requireSameStops(t, d.cluster, "poller", slices.Concat(visit(100), visit(400), []string{"reverse-next 3", "ps"},
		visit(5000), []string{"back", "ps"}, visit(20000), visit(150), []string{"restart", "ps"}, visit(100)))
}

func TestPostmortemStartsAtACheckpoint(t *testing.T) {
	t.Parallel()
	const script = `
import os, time
null, total = os.open(os.devnull, os.O_WRONLY), 0
for _ in range(40000): total += os.write(null, b"xy")
time.sleep(0.2)
for _ in range(10): total += os.write(null, b"xy")
raise ValueError(total)
`
	cluster := testcluster.Start(t, "[replay]\ncheckpoint_interval = \"0s\"")
	cluster.RunCommand("record", "--required", "--run", "raiser", "--", "/usr/bin/python3", "-I", "-S", "-c", script)
	requireSameStops(t, cluster, "raiser", []string{"postmortem", "print total", "back", "ps"})
}
