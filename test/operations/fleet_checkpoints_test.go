package operations

import (
	"strings"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/doctor"
	"reprise/internal/fleet/testcluster"
)

func TestWorkerOfAFleetCheckpointsAFailure(t *testing.T) {
	const script = `
import os, sys, time
null = os.open(os.devnull, os.O_WRONLY)
for _ in range(40000): os.write(null, b"x")
for _ in range(120): time.sleep(0.1)
sys.exit("late failure")
`
	t.Parallel()
	admin := startFleetStores(t)
	host, reader := issueHome(t, admin, "agent", "edge-1"), issueHome(t, admin, "reader", "alice")
	startForegroundNode(t, host, "agent")
	startForegroundNode(t, issueHome(t, admin, "worker", "replay-1"), "worker", "--listen", "127.0.0.1:0")
	testcluster.WaitUntil(t, "the agent is ready", func() bool { return getFindings(t, host)["agent"] == doctor.StatusOK })
	host.RunCommand("record", "--required", "--run", "long", "--", "/usr/bin/python3", "-I", "-S", "-c", script)
	requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, "long"))
	testcluster.WaitUntil(t, "a replay starts at the worker's checkpoint", func() bool {
		result := reader.RunCommand("replay", "long", "--from", "failure")
		if result.ExitStatus != 0 {
			t.Fatalf("the replay gives %+v", result)
		}
		return strings.Contains(result.Stderr, "verified by replay-1") && strings.Contains(result.Stderr, "late failure")
	})
}
