package workers

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

const inexactNotice = "the output may differ"

// startWithRelayedRuns starts stores that have pinned runs of the release that relayed the output of privileged programs.
func startWithRelayedRuns(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t)
	for _, name := range []string{"store1", "store2", "store3", "agent"} {
		f.EraseNode(name)
	}
	testcluster.RequireOutput(t, f.NewProgramCommand("tar", "--extract", "--no-same-owner", "--directory", f.LoadConfig().DataDirectory,
		"--file", filepath.Join(testcluster.GetRepositoryRoot(t), "test/workers/testdata/relayed/stores.tar.gz")))
	f.StartNodes()
	return f
}

func TestRelayedOutputKeepsItsPositionInEveryMode(t *testing.T) {
	f := startWithRelayedRuns(t).startFleet(t)
	for _, test := range []struct {
		arguments, output string
		status            int
		isInexact         bool
	}{
		{arguments: "order", output: "first\nsecond password=Zq7v7006652x\nend\n"},
		{arguments: "order --until await_flag:12", output: "first\nsecond password=Zq7v7006652x\n"},
		{arguments: "gap --strict", output: "before\n", status: driver.ExitGap},
		{arguments: "daemon --until run_daemon:50", output: "before\n"},
		{arguments: "overlap", output: "end\n", isInexact: true},
	} {
		for _, flags := range [][]string{{"--run-ahead=false"}, {"--run-ahead"}, f.addWorkerFlags("--run-ahead=false"), f.addWorkerFlags("--run-ahead")} {
			result := f.RunCommand(append(strings.Fields("replay --reveal "+test.arguments), flags...)...)
			output := regexp.MustCompile(`\[\w+\] *|\x00`).ReplaceAllString(result.Stdout, "")
			// A child need not have started when its parent stops.
			isExpected := output == test.output || output == "" && strings.Contains(test.arguments, "daemon --until")
			if !isExpected || result.ExitStatus != test.status || strings.Contains(result.Stderr, inexactNotice) != test.isInexact {
				t.Errorf("with %q the output is %q and the status %d, expected %+v\n%s", flags, output, result.ExitStatus, test, result.Stderr)
			}
		}
	}
}

func TestRelayedOutputAfterCheckpointReplays(t *testing.T) {
	f := startWithRelayedRuns(t)
	f.RequireSuccess("checkpoint", "daemon", "--interval", "40")
	result := f.RunCommand("replay", "daemon", "--from", "2100-01-01T00:00:00Z")
	if result.Stdout != "after\nend\n" || result.ExitStatus != 0 || strings.Contains(result.Stderr, inexactNotice) {
		t.Errorf("the result is %+v, expected exactly the lines that follow the checkpoint", result)
	}
}

func TestReplayFromCheckpointReportsAbsentOutput(t *testing.T) {
	f, program := startFixture(t), filepath.Join(t.TempDir(), "cat")
	testcluster.RequireOutput(t, f.NewProgramCommand("install", "-m4755", "/bin/cat", program))
	f.RequireSuccess("record", "--required", "--run", "daemon", "--", "perl", "-e",
		`open my $child, "|-", @ARGV, "-"; open my $null, ">", "/dev/null"; syswrite $null, "x" for 1 .. 50000; print $child "line\n"; close $child`, program)
	f.RequireSuccess("checkpoint", "daemon", "--interval", "20000")
	if result := f.RunCommand("replay", "daemon", "--from", "2100-01-01T00:00:00Z"); !strings.Contains(result.Stderr, "wrote to stdout and stderr is absent") {
		t.Errorf("the result is %+v, expected a notice about the running child", result)
	}
}

func TestCommandsShowRelayedOutputAndMaskItsSecrets(t *testing.T) {
	f := startWithRelayedRuns(t)
	for _, command := range []string{"logs order", "dump order -p await_flag/1", "grep second order -p await_flag/1", "replay order"} {
		result := f.RunCommand(strings.Fields(command)...)
		if !strings.Contains(result.Stdout, "second password") || strings.Contains(result.Stdout, "Zq7v7006652x") {
			t.Errorf("%s gives %+v, expected the line and no password", command, result)
		}
	}
}
