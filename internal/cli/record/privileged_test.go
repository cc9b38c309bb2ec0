package record_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

const absentOutput = "ran an unrecorded program"

type fixture struct {
	*testcluster.Cluster
	// directory has setuid-sh, a setuid copy of the shell.
	directory string
}

func newFixture(t *testing.T, tables ...string) fixture {
	t.Helper()
	f := fixture{testcluster.Start(t, tables...), t.TempDir()}
	testcluster.RequireOutput(t, f.NewProgramCommand("install", "-m4755", "/bin/sh", filepath.Join(f.directory, "setuid-sh")))
	return f
}

// runShell runs outer, in which "$@" is the command.
func (f fixture) runShell(t *testing.T, outer string, command ...string) testcluster.Result {
	t.Helper()
	shell := f.NewProgramCommand("sh", append([]string{"-c", outer, "sh"}, command...)...)
	shell.Dir = f.directory
	return testcluster.CaptureResult(t, shell)
}

func (f fixture) recordScript(t *testing.T, outer, run, script string) testcluster.Result {
	t.Helper()
	return f.runShell(t, outer, f.Binary, "record", "--required", "--run", run, "--name", "main", "bash", "-c", script)
}

func TestReplayReportsAbsentOutputOfPrivilegedChild(t *testing.T) {
	f := newFixture(t)
	for run, test := range map[string]struct{ outer, script, replayed string }{
		"pipe": {`"$@"`, `./setuid-sh -c 'echo child'; echo end`, "end\n"},
		"file": {`"$@" >file; cat file`, `./setuid-sh -c 'echo child'; echo end`, "end\n"},
		"cat":  {`"$@"`, `./setuid-sh -c 'echo child' 2>&1 | cat; echo end`, "child\nend\n"},
	} {
		recorded := f.recordScript(t, test.outer, run, test.script)
		replayed := f.RunCommand("replay", run)
		if recorded.Stdout != "child\nend\n" || replayed.ExitStatus != 0 || replayed.Stdout != test.replayed ||
			strings.Contains(replayed.Stderr, absentOutput) == (replayed.Stdout == recorded.Stdout) {
			t.Errorf("%s: recorded %+v and replayed %+v, expected the replay %q, with a notice if it lacks output", run, recorded, replayed, test.replayed)
		}
	}
	for _, command := range []string{"logs pipe", "grep unmatched pipe"} {
		if result := f.RunCommand(strings.Fields(command)...); !strings.Contains(result.Stderr, absentOutput) {
			t.Errorf("%s gives %+v, expected a notice", command, result)
		}
	}
}

func TestOtherUserReopensOutputAsNatively(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("a change of user needs root")
	}
	f := newFixture(t)
	const script = `./setuid-sh -c 'setpriv --reuid=1 --regid=1 --clear-groups sh -c "echo line >>/dev/stdout"'; :`
	for index, permission := range []string{"chmod 666", "chown 1", "chmod 644"} {
		outer := `rm -f log; touch log; ` + permission + ` log; "$@" >>log; cat log`
		native := f.runShell(t, outer, "bash", "-c", script)
		if recorded := f.recordScript(t, outer, fmt.Sprint("run", index), script); recorded != native {
			t.Errorf("after %s: recorded %+v, native %+v", permission, recorded, native)
		}
	}
}

func TestPrivilegedChildKeepsItsTerminalAndSIGPIPE(t *testing.T) {
	f := newFixture(t)
	const terminal = `/usr/bin/python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' "$@"`
	if result := f.recordScript(t, terminal, "terminal", `./setuid-sh -c '[ -t 1 ]'; echo $?`); result.Stdout != "0\r\n" {
		t.Errorf("the result on a terminal is %+v", result)
	}
	if result := f.recordScript(t, `"$@" | head -n 1`, "pipe", `./setuid-sh -c 'exec yes'; echo $? >&2`); result.Stderr != "141\n" {
		t.Errorf("the result with a closed pipe is %+v", result)
	}
}

func TestPrivilegedChildIsNotRelayedUnderAnExclusion(t *testing.T) {
	f := newFixture(t, "[recording]\nexclude = ['rotate_keys*']\n")
	f.runShell(t, `echo 'echo KEY-$((6 * 7))' >rotate_keys.sh; echo 'sh rotate_keys.sh' >maintain.sh`)
	recorded := f.recordScript(t, `"$@"`, "run", `./setuid-sh maintain.sh; echo $?`)
	if replayed := f.RunCommand("replay", "--reveal", "run"); recorded.Stdout != "KEY-42\n0\n" || replayed.Stdout != "0\n" {
		t.Errorf("recorded %+v and replayed %+v, expected the key only in the former", recorded, replayed)
	}
}
