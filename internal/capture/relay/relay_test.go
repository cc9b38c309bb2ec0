package relay_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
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

func TestOutputOfPrivilegedChildReplays(t *testing.T) {
	f := newFixture(t)
	for name, script := range map[string]string{
		"order":    `for index in {1..10}; do echo before; ./setuid-sh -c "echo $index; exit 3"; echo status $?; done`,
		"streams":  `./setuid-sh -c 'echo output; echo again >&3' 3>&1; ./setuid-sh -c 'echo error >&2'; ./setuid-sh -c 'echo moved' >&2; :`,
		"large":    `./setuid-sh -c 'seq 300000'; echo end`,
		"pipeline": `echo input | ./setuid-sh -c 'cat; printf unterminated' | cat; ./setuid-sh -c :; :`,
		"identity": `trap '' HUP; (exec -a other ./setuid-sh -c "[ \$\$ = $BASHPID ] && echo \$0; ls /proc/self/fd;
			grep SigIgn /proc/self/status; exec perl -le 'print wait'"); env -i A=b ./setuid-sh -c env; :`,
		"signal":    `setsid -w ./setuid-sh -c 'echo last; trap "exit 7" TERM; kill 0'; echo $?`,
		"many":      `for index in {1..70}; do ./setuid-sh -c "echo $index"; done; :`,
		"spawn":     `/usr/bin/python3 -uc 'import subprocess; print(subprocess.call(["./setuid-sh", "-c", "echo child"]))'`,
		"low-limit": `(ulimit -n 10; ./setuid-sh -c 'echo $0' 2>&1 | cat); :`,
	} {
		for index, outer := range []string{`"$@" 2>&1`, `"$@" >file 2>errors; cat file; cat errors >&2`} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				run := fmt.Sprint(name, index)
				native := f.runShell(t, outer, "bash", "-c", script)
				if recorded := f.recordScript(t, outer, run, script); recorded != native {
					t.Fatalf("recorded %.300v, native %.300v", recorded, native)
				}
				replayed := f.RunCommand("replay", "--reveal", run)
				if replayed.ExitStatus != 0 || !strings.HasPrefix(replayed.Stdout+replayed.Stderr, native.Stdout+native.Stderr+"reprise: ") ||
					native.Stderr != "" && replayed.Stdout != native.Stdout || strings.Contains(replayed.Stderr, absentOutput) {
					t.Errorf("replayed %.300v, native %.300v", replayed, native)
				}
			})
		}
	}
}

// formatRelayKill returns shell code that sends a signal to the relay of the shell's standard output.
func formatRelayKill(signal string) string {
	return `for link in /proc/[0-9]*/fd/5; do [ $link -ef /proc/$$/fd/1 ] && pid=${link%/fd/5} && kill -` + signal + ` ${pid#/proc/}; done`
}

func TestFaultOfRelayDoesNotAffectProgram(t *testing.T) {
	f := newFixture(t)
	for _, signal := range []string{"KILL", "STOP"} {
		script := `./setuid-sh -c '` + formatRelayKill(signal) + `; timeout 20 seq 100000; echo $? >&2; kill -CONT ${pid#/proc/} 2>&-'; :`
		result := f.recordScript(t, `"$@" | wc -l`, signal, script)
		if result.Stdout != "100000\n" || result.Stderr != "0\n" {
			t.Errorf("after SIG%s the result is %+v, expected 100000 lines and the status 0", signal, result)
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

func TestOutputOfRunningPrivilegedChildKeepsItsOrder(t *testing.T) {
	script := `mkfifo written; for index in 1 2 3; do ./setuid-sh -c '` + formatRelayKill("STOP") + `; echo first; echo >written' &
		read line <written; echo second; wait; done`
	var err error
	if result := newFixture(t).recordScript(t, `"$@"`, "run", script); result.Stdout != strings.Repeat("first\nsecond\n", 3) {
		err = fmt.Errorf("the output is %s", result.Stdout)
	}
	knownissue.ExpectIntermittentFailure(t, "script-overtakes-relayed-output", "second\nfirst", err)
}

func TestReplayReportsOutputThatNoRelayRecorded(t *testing.T) {
	f := newFixture(t)
	killRelay := formatRelayKill("KILL")
	for run, test := range map[string]struct{ outer, script, recorded, replayed string }{
		"daemon": {`"$@"`, `mkfifo go; ./setuid-sh -c 'echo early; (read line <go; echo late) &'; echo >go`, "early\nlate\n", "early\n"},
		"killed": {`"$@"`, `./setuid-sh -c '` + killRelay + `'; echo end`, "end\n", "end\n"},
		"root":   {`"$@" >file; cat file`, `exec ./setuid-sh -c 'echo whole'`, "whole\n", ""},
		"null":   {`"$@" >/dev/null`, `./setuid-sh -c 'echo discarded'; echo end`, "", "end\n"},
		"bulk":   {`"$@" | wc -c`, `./setuid-sh -c 'head -c 20000000 /dev/zero'; :`, "20000000\n", ""},
	} {
		if recorded := f.recordScript(t, test.outer, run, test.script); recorded.Stdout != test.recorded {
			t.Errorf("%s: recorded %+v, expected the output %q", run, recorded, test.recorded)
		}
		replayed := f.RunCommand("replay", "--reveal", run)
		if replayed.ExitStatus != 0 || strings.Trim(replayed.Stdout, "\x00") != test.replayed ||
			!strings.Contains(replayed.Stderr, absentOutput) {
			t.Errorf("%s: replayed %.300v, expected the output %q and a notice", run, replayed, test.replayed)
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

func TestCommandsShowRelayedOutputAndMaskItsSecrets(t *testing.T) {
	f := newFixture(t)
	f.recordScript(t, `"$@"`, "run", `./setuid-sh -c 'echo line-$((6 * 7)); echo pass""word=Zq7v$((1234 * 5678))x; exit 4' || exit`)
	for _, command := range []string{"logs run", "dump run", "grep line-42 run", "replay run"} {
		result := f.RunCommand(strings.Fields(command)...)
		if !strings.Contains(result.Stdout, "line-42") || strings.Contains(result.Stdout, "Zq7v7006652x") {
			t.Errorf("%s gives %+v, expected the line and no password", command, result)
		}
	}
}
