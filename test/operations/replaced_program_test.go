package operations

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

func TestScriptThatReplacesItsProgramReplays(t *testing.T) {
	t.Parallel()
	home, directory := testcluster.Start(t), t.TempDir()
	commands := []string{"mv $0 $0.old", "rm $0", "cp /bin/true $0.new; mv $0.new $0"}
	for index := range len(commands) + 1 {
		testcluster.RequireOutput(t, home.NewProgramCommand("cp", "/usr/bin/expr", fmt.Sprint(directory, "/tool", index)))
	}
	time.Sleep(11 * time.Second) // the shim itself copies a file that is less than 10 s old
	for index, command := range commands {
		run := fmt.Sprint("run", index)
		home.RequireSuccess("record", "--required", "--run", run, "--", "sh", "-ec", "/bin/ls /; $0 --version; "+command, fmt.Sprint(directory, "/tool", index))
		home.RequireSuccess("replay", run)
	}

	agentPID := home.GetNode("agent").PID
	script := fmt.Sprintf("kill -KILL %d; $0 --version; rm $0", agentPID)
	home.RequireSuccess("record", "--required", "--run", "outage", "--", "sh", "-ec", script, fmt.Sprint(directory, "/tool", len(commands)))
	testcluster.WaitUntil(t, "the agent has ended", func() bool { return home.GetNode("agent").PID != agentPID })
	home.StartNodes()
	var err error
	if result := home.RunCommand("replay", "outage"); result.ExitStatus != 0 {
		err = errors.New(result.Stderr)
	}
	t.Run("without an agent", func(t *testing.T) {
		knownissue.ExpectFailure(t, "deleted-program-is-not-saved", "could not be saved", err)
	})
}
