package daemons_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// The first process only waits. With "lost" its child forks inside the gap, and with "ended" a grandchild ends inside one.
const wrappedDaemonScript = `
import os, sys
if os.fork(): os.wait(); os._exit(0)
null = os.open(os.devnull, os.O_WRONLY)
while (command := sys.stdin.readline().strip()) != "quit":
    if command == "flood":
        is_child = sys.argv[1] == "ended" and os.fork() == 0
        if sys.argv[1] == "ended" and not is_child: os.wait()
        for size in [65536] * 640 + [1] * 10000: os.write(null, bytes(size))
        if is_child: os._exit(0)
        if sys.argv[1] == "lost": os.system("true")
    os.write(1, b"done\n")
`

func (d *daemon) waitForCheckpoint() {
	testcluster.WaitUntil(d.t, "the daemon has a checkpoint", func() bool {
		d.sendRequests("work", 1)
		time.Sleep(100 * time.Millisecond)
		return d.hasMetric("reprise_agent_checkpoints_total 1")
	})
}

func (d *daemon) stopAfterCheckpoint() {
	d.waitForCheckpoint()
	d.sendRequests("work", 3)
	d.stop()
}

func TestDescendantInsideAGapDoesNotPreventAReplay(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"lost", "ended"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			d := startScript(t, wrappedDaemonScript, mode, `max_checkpoint_delay = "1s"`)
			d.causeOverflow()
			d.stopAfterCheckpoint()
			var flags []string
			if mode == "lost" { // that descendant has no events
				flags = []string{testcluster.AllowPartial}
			}
			notices := d.requireReplay("poller", "now", 0, 3, len(d.answers), flags...)
			if mode == "lost" && (strings.Count(notices, " did not run") != 1 ||
				!strings.Contains(notices, "poller/lost did not run")) {
				t.Errorf("the notices are %q, expected that only poller/lost did not run", notices)
			}
		})
	}
}

// The agent needs longer to drain the grandchild's ring than to request the parent's checkpoint.
func TestSlowAgentDoesNotPostponeAnEndInsideAGap(t *testing.T) {
	t.Parallel()
	d := startScript(t, wrappedDaemonScript, "ended", `max_checkpoint_delay = "1s"`)
	agentPID := d.cluster.GetNode("agent").PID
	if agentPID <= 0 {
		t.Fatal("the agent does not run")
	}
	d.causeOverflow()
	for range 30 {
		_ = unix.Kill(agentPID, unix.SIGSTOP)
		d.sendRequests("work", 1)
		time.Sleep(100 * time.Millisecond)
		_ = unix.Kill(agentPID, unix.SIGCONT)
		time.Sleep(time.Millisecond)
	}
	d.stopAfterCheckpoint()
	d.requireReplay("poller", "now", 0, 3, len(d.answers))
}

func TestCheckpointsBeforeAGapAreSaved(t *testing.T) {
	t.Parallel()
	d := startScript(t, wrappedDaemonScript, "plain", `max_checkpoint_delay = "1us"`)
	d.sendRequests("work", 3000)
	d.causeOverflow()
	d.sendRequests("work", 100)
	d.waitUntilGapIsSaved() // while the ring is full, the end of the parent can overflow too
	d.stop()
	if result := d.cluster.RunCommand("checkpoint", "poller", "--interval", "50"); !strings.Contains(result.Stdout, "2 processes") {
		t.Errorf("checkpoint: %+v, expected one before the gap", result)
	}
}

func (d *daemon) waitUntilGapIsSaved() {
	testcluster.WaitUntil(d.t, "the gap is saved", func() bool {
		d.sendRequests("work", 1)
		return strings.Contains(d.cluster.RunCommand("ps", "poller").Stdout, "overflow")
	})
}

func TestNextAgentTakesTheCheckpointAfterAGap(t *testing.T) {
	t.Parallel()
	d := startScript(t, wrappedDaemonScript, "plain", `max_checkpoint_delay = "1us"`) // so the first agent takes none
	d.causeOverflow()
	d.waitUntilGapIsSaved()
	d.cluster.StopNode("agent")
	d.cluster.AppendConfig("[agent]\nmax_checkpoint_delay = \"1s\"")
	d.cluster.StartNodes()
	d.stopAfterCheckpoint()
	d.requireReplay("poller", "now", 0, 3, len(d.answers))
}

func TestNextAgentRepeatsACheckpointThatWasNotDurable(t *testing.T) {
	t.Parallel()
	d := startScript(t, wrappedDaemonScript, "plain", `max_checkpoint_delay = "1s"`)
	d.causeOverflow()
	d.waitUntilGapIsSaved()
	d.cluster.KillNode("store1")
	d.cluster.KillNode("store2")
	if err := os.Rename(d.cluster.LoadConfig().Agent.SpoolDirectory, d.cluster.Home+"/unusable-spool"); err != nil {
		t.Fatal(err)
	}
	d.waitForCheckpoint()
	d.cluster.KillNode("agent")
	if err := os.Rename(d.cluster.Home+"/unusable-spool", d.cluster.LoadConfig().Agent.SpoolDirectory); err != nil {
		t.Fatal(err)
	}
	d.cluster.StartNodes()
	d.stopAfterCheckpoint()
	d.requireReplay("poller", "now", 0, 3, len(d.answers))
}

func TestLargeDaemonGetsACheckpointByDefault(t *testing.T) {
	t.Parallel()
	d := startScript(t, `table = b"x" * (16 << 20)`+wrappedDaemonScript, "plain", "")
	d.causeOverflow()
	var err error
	testcluster.WaitUntil(t, "the agent has taken or refused the checkpoint", func() bool {
		d.sendRequests("work", 1)
		if content, _ := os.ReadFile(cluster.GetLogPath(d.cluster.Home, "agent")); strings.Contains(string(content), "agent.max_checkpoint_delay is") {
			err = errors.New("the fork would take too long")
		}
		return err != nil || d.hasMetric("reprise_agent_checkpoints_total 1")
	})
	d.stop()
	knownissue.ExpectFailure(t, "large-daemon-lacks-checkpoint", "too long", err)
}
