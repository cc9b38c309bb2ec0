// Package operations tests what an operator does with the binary: running clusters,
// setting up a fleet, installing, checking hosts and restarting nodes.
package operations

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/node"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/require"
)

var requireNoError = require.NoError

// requireState checks the output of 'cluster status' and returns the PIDs.
func requireState(t *testing.T, home *testcluster.Cluster, expected string) []int {
	t.Helper()
	nodes := testcluster.DecodeJSONLines[cluster.NodeStatus](t, home.RequireSuccess("cluster", "status", "--json"))
	if len(nodes) != 4 || slices.ContainsFunc(nodes, func(status cluster.NodeStatus) bool { return status.State != expected }) {
		t.Fatalf("nodes %+v, expected 4 in state %s", nodes, expected)
	}
	return []int{nodes[0].PID, nodes[1].PID, nodes[2].PID, nodes[3].PID}
}

func TestUpRestartsOnlyDeadNodes(t *testing.T) {
	home := testcluster.Start(t)
	for index, status := range home.ListNodes() {
		previousPIDs := requireState(t, home, node.StateReady)
		if index%2 == 0 {
			// 'cluster up' may still find the lock held.
			requireNoError(t, unix.Kill(status.PID, unix.SIGKILL))
		} else {
			home.EraseNode(status.Name)
		}
		home.StartNodes()
		for otherIndex, pid := range requireState(t, home, node.StateReady) {
			if isRestarted := pid != previousPIDs[otherIndex]; isRestarted != (otherIndex == index) {
				t.Errorf("after %s died, node %d has restarted = %v", status.Name, otherIndex, isRestarted)
			}
		}
	}
}

func TestDownStopsPausedNodesAndUpResumes(t *testing.T) {
	home := testcluster.NewAt(t, filepath.Join(t.TempDir(), strings.Repeat("long home ", 20)))
	home.RequireSuccess("cluster", "down")
	home.StartNodes()
	home.PauseNode("store2")
	testcluster.WaitUntil(t, "store2 is unresponsive", func() bool { return home.GetNode("store2").State == cluster.StateUnresponsive })
	home.RequireSuccess("cluster", "down")
	requireState(t, home, cluster.StateStopped)
	home.StartNodes()
	requireState(t, home, node.StateReady)
}

func TestDownWorksWithAnInvalidConfiguration(t *testing.T) {
	home := testcluster.Start(t)
	configuration := home.LoadConfig()
	home.AppendConfig("[misspelled]")
	if result := home.RunCommand("cluster", "down"); !strings.Contains(result.Stderr, `unknown key "misspelled"`) {
		t.Errorf("result %+v, expected the mistake", result)
	}
	nodes, err := cluster.GetStatus(t.Context(), configuration)
	if err != nil || slices.ContainsFunc(nodes, func(status cluster.NodeStatus) bool { return status.PID != 0 }) {
		t.Errorf("nodes %+v, error %v, expected all to be stopped", nodes, err)
	}
}

func TestCopiedHomeRunsBesideTheOriginal(t *testing.T) {
	original, duplicate := testcluster.Start(t), testcluster.New(t)
	original.RequireSuccess("cluster", "down")
	testcluster.RequireOutput(t, original.NewProgramCommand("cp", "-a", original.Home, duplicate.Home))
	duplicate.StartNodes()
	original.StartNodes()
	requireState(t, original, node.StateReady)
	requireState(t, duplicate, node.StateReady)
}

func TestNodesInheritNoDescriptorsOrSession(t *testing.T) {
	home := testcluster.New(t)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	command := home.NewCommand("cluster", "up")
	command.ExtraFiles = []*os.File{nil, nil, writer}
	testcluster.RequireOutput(t, command)
	requireNoError(t, writer.Close())
	requireNoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("a node holds the pipe open: %v", err)
	}
	for _, pid := range requireState(t, home, node.StateReady) {
		if session, _ := unix.Getsid(pid); session != pid {
			t.Errorf("node %d is in session %d", pid, session)
		}
	}
}

func TestUpReportsWhyANodeFailed(t *testing.T) {
	home := testcluster.Start(t)
	home.KillNode("store3")
	listener, err := net.Listen("tcp", home.GetNode("store3").Address)
	requireNoError(t, err)
	defer listener.Close()
	if result := home.RunCommand("cluster", "up"); result.ExitStatus != 4 || !strings.Contains(result.Stderr, "address already in use") {
		t.Errorf("result %+v, expected status 4 and the store's error", result)
	}
}

func TestNodesExitWhenTheHomeIsDeleted(t *testing.T) {
	home := testcluster.Start(t)
	nodes := home.ListNodes()
	requireNoError(t, os.RemoveAll(filepath.Join(home.Home, "run")))
	for _, status := range nodes {
		testcluster.WaitUntil(t, status.Name+" has exited", func() bool {
			// The link is absent for a zombie too.
			_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", status.PID))
			return err != nil
		})
	}
}

func TestRecordObeysThePolicyAndLeavesAStoppedClusterDown(t *testing.T) {
	home := testcluster.Start(t)
	home.AppendConfig("[recording]\nexclude = ['skipped']")
	if output := home.RequireSuccess("record", "--name", "skipped", "--", "echo", "ran"); output != "ran\n" || home.RequireSuccess("ls", "--json") != "" {
		t.Errorf("output %q, expected an excluded script to run and leave no run", output)
	}
	home.RequireSuccess("cluster", "down")
	if result := home.RunCommand("record", "--required", "--", "true"); result.ExitStatus != 125 {
		t.Errorf("result %+v, expected status 125", result)
	}
	requireState(t, home, cluster.StateStopped)
}

func TestConcurrentFirstRecordsShareOneCluster(t *testing.T) {
	const scriptCount = 50
	home := testcluster.New(t)
	var scripts sync.WaitGroup
	for range scriptCount {
		scripts.Go(func() {
			// wait returns -1 if the script has no children, as it must.
			result := home.RunCommand("record", "--run", "first", "--required", "--", "perl", "-e", "print wait")
			if result.ExitStatus != 0 || result.Stdout != "-1" {
				t.Errorf("result %+v", result)
			}
		})
	}
	scripts.Wait()
	requireState(t, home, node.StateReady)
	if summary := sealRun(t, home, "first"); summary.ProcessCount != scriptCount || summary.GapCount != 0 {
		t.Errorf("sealed %+v, expected %d processes and no gap", summary, scriptCount)
	}
}

type sealSummary struct {
	ProcessCount int `json:"process_count"`
	GapCount     int `json:"gap_count"`
}

func sealRun(t *testing.T, home *testcluster.Cluster, run string) sealSummary {
	t.Helper()
	return testcluster.DecodeJSONLines[sealSummary](t, home.RequireSuccess("seal", run, "--json"))[0]
}
