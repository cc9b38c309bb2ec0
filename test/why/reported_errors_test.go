package why

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/require"
)

func TestErrorThatAWorkerReportsIsTestedByReplay(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	port, attributes := startDevice(t)
	attributes.Store("sw400 mtu", "1500")
	worker := cluster.NewCommand("record", "--required", "--run", "worker", "--name", "worker", "--",
		python, "-B", "testdata/device_worker.py", port)
	input, err := worker.StdinPipe()
	require.NoError(t, err)
	output, err := worker.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, worker.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	cluster.RequireSuccess("record", "--required", "--run", "ticket", "--name", "resize", "--",
		python, "-B", "testdata/device_job.py", port, "ASSIGN sw400 mtu jumbo")
	require.NoError(t, input.Close())
	require.NoError(t, worker.Wait())
	flushRun(t, cluster, "ticket")
	flushRun(t, cluster, "worker")
	testcluster.WaitUntil(t, "the index has the runs", func() bool {
		result := cluster.RunCommand("history", "--peer", "127.0.0.1:"+port, "--since", "1h")
		return strings.Contains(result.Stdout, "ASSIGN") && !strings.Contains(result.Stderr, "incomplete")
	})

	reports := regexp.MustCompile(`(worker:\d+) +stderr ValueError`).FindAllStringSubmatch(
		cluster.RequireSuccess("logs", "worker"), -1)
	if len(reports) != 4 {
		t.Fatalf("the worker reported %d errors, expected 4", len(reports))
	}
	for _, report := range [][]string{reports[0], reports[3]} {
		found := testcluster.DecodeJSONLines[explanation](t,
			runExperiments(t, cluster, "why", "worker", report[1], "--json"))[0]
		requireParts(t, fmt.Sprint(found.Cause), "consistent", "ASSIGN sw400 mtu jumbo",
			"Replayed with the reply of an earlier iteration", "This assumes that resize@ticket caused")
	}
}
