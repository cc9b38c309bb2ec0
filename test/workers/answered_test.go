package workers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/replay"
	"reprise/internal/replay/report"
	"reprise/testbed/driver"
)

// parentScript runs its arguments between two lines of output, and then fails.
const parentScript = `echo before; "$@"; echo "status $?"; exit 1`

// gapScripts each have a gap, and then write a line, run a child and exit.
var gapScripts = map[string]string{
	"call":   `ctypes.CDLL(None).syscall(206, 1, ctypes.byref(ctypes.c_long()))`, // io_setup
	"output": `os.sendfile(2, os.open("/proc/version", os.O_RDONLY), 0, 1)`,
	// A store to a large shared mapping is not recorded unless a wait follows it.
	"divergence": `memory = mmap.mmap(-1, 64 << 20); source, sink = os.pipe()
if os.fork() == 0: memory[0] = 1; os.write(sink, b"x"); os._exit(0)
os.read(source, 1); os.write(sink, memory[:1])`,
}

const gapScriptTemplate = `import ctypes, mmap, os
%s
print("child", flush=True); os.system("echo grandchild"); os._exit(%d)`

const partialOutputFormat = "before\nchild\ngrandchild\nstatus %d\n"

// listGateModes returns the flags of each way in which a replay enforces its gates.
func (f *fleet) listGateModes() (modes [][]string) {
	tracePath := filepath.Join(f.t.TempDir(), "trace")
	for _, runsAhead := range []string{"--run-ahead=false", "--run-ahead"} {
		for _, flags := range [][]string{{runsAhead}, {runsAhead, "--trace", tracePath}} {
			modes = append(modes, flags, f.addWorkerFlags(flags...))
		}
	}
	return append(modes, []string{"--from", "failure-1h"})
}

// requirePartialReplay replays the script "main" of run in every mode, and returns the last summary.
func (f *fleet) requirePartialReplay(run string, childStatus int, isReproduced bool) (summary report.Summary) {
	f.t.Helper()
	expectedOutput := fmt.Sprintf(partialOutputFormat, childStatus)
	expectedStatus, expectedExitStatus := replay.StatusPartial, 0
	if !isReproduced {
		expectedStatus, expectedExitStatus = replay.StatusGap, driver.ExitGap
	}
	for _, flags := range f.listGateModes() {
		directory := f.t.TempDir()
		arguments := []string{"replay", run, testcluster.AllowPartial, "--json", "--output-directory", directory}
		result := f.RunCommand(append(arguments, flags...)...)
		if result.ExitStatus != expectedExitStatus {
			f.t.Fatalf("the replay of %s with %q gives %+v, expected the exit status %d", run, flags, result, expectedExitStatus)
		}
		summary = testcluster.DecodeJSONLines[report.Summary](f.t, result.Stdout)[0]
		output, _ := os.ReadFile(filepath.Join(directory, "main.stdout")) // an error fails the comparison
		list, _ := os.ReadFile(filepath.Join(directory, "main.partial"))
		exitStatus := summary.Processes[0].ExitStatus
		if summary.Status != expectedStatus || summary.IsOutputExact || exitStatus == nil || *exitStatus != 1 ||
			string(output) != expectedOutput || len(summary.AnsweredProcesses) < 2 ||
			summary.AnsweredProcesses[0].FailsReplay == isReproduced ||
			!strings.HasPrefix(string(list), "main/1 (/usr/bin/python3) did not run from access") {
			f.t.Errorf("the replay of %s with %q gives %s, the output %q and the list %q", run, flags, result.Stdout, output,
				list)
		}
	}
	return summary
}

func newParentArguments(run, childScript string) []string {
	return []string{"record", "--required", "--run", run, "--name", "main", "--",
		"sh", "-c", parentScript, "sh", "/usr/bin/python3", "-I", "-S", "-c", childScript}
}

func TestRecordingAnswersForChildAtGap(t *testing.T) {
	f := startFixture(t).startFleet(t)
	for run, statements := range gapScripts {
		f.RunCommand(newParentArguments(run, fmt.Sprintf(gapScriptTemplate, statements, 0))...)
		headline := "reprise: partial replay of"
		if run == "divergence" {
			headline = "reprise: did not reproduce all of"
		}
		f.requirePartialReplay(run, 0, run != "divergence")
		text := f.RunCommand("replay", run, testcluster.AllowPartial).Stderr
		if !strings.Contains(text, headline) || !strings.Contains(text, "main/1 (/usr/bin/python3) did not run") ||
			strings.Contains(text, "reprise: reproduced") {
			t.Errorf("the report of %s is %q, expected %q and the name main/1", run, text, headline)
		}
		if result := f.RunCommand("replay", run, "--strict"); result.ExitStatus != driver.ExitGap ||
			result.Stdout != "before\n" {
			t.Errorf("--strict gives %+v for %s, expected a halt after the first line", result, run)
		}
		session := f.RequireSuccess("debug", run, "--batch", "-e", "continue", "-e", "reverse-continue", "-e", "continue",
			"-e", "info processes")
		if strings.Count(session, "status 0") == 0 || !strings.Contains(session,
			"by the recording; it has not run since a GAP") {
			t.Errorf("the debugger shows %q for %s, expected the parent's last line and the answered child", session, run)
		}
	}
}

func TestFailedChildThatDidNotRunIsNoReproduction(t *testing.T) {
	f := startFixture(t).startFleet(t)
	arguments := newParentArguments("failed", fmt.Sprintf(gapScriptTemplate, gapScripts["call"], 7))
	f.RunCommand(arguments...)
	f.requirePartialReplay("failed", 7, false)
	arguments[slices.Index(arguments, "failed")], arguments[slices.Index(arguments, parentScript)] = "passed", `"$@"; true`
	f.RequireSuccess(arguments...)
	f.RequireSuccess("replay", "passed", testcluster.AllowPartial)
}

func TestCheckpointsDoNotHideAFailedChildThatDidNotRun(t *testing.T) {
	const script = `"$@"; status=$?
		for round in 1 2 3 4; do for ((line = 0; line < 1000; line++)); do echo >/dev/null; done; sleep 0.2; done
		exit $status`
	f := startFixture(t).startFleet(t)
	f.RunCommand("record", "--required", "--run", "job", "--", "bash", "-c", script, "job",
		"/usr/bin/python3", "-I", "-S", "-c", fmt.Sprintf(gapScriptTemplate, gapScripts["call"], 7))
	for range 2 {
		if result := f.RunCommand("replay", "job", "--from", "failure-100ms"); result.ExitStatus != driver.ExitGap {
			t.Errorf("the replay gives %+v, expected the exit status %d", result, driver.ExitGap)
		}
		f.RequireSuccess("checkpoint", "job", "--interval", "3000")
	}
}

func TestUntilDoesNotHideAScriptThatHalted(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "halted", "--",
		"/usr/bin/python3", "-I", "-S", "-c", fmt.Sprintf(gapScriptTemplate, gapScripts["call"], 0))
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "later", "--", "sh", "-c", "echo 1; echo 2; echo 3")
	for _, flags := range [][]string{nil, f.addWorkerFlags()} {
		arguments := append([]string{"replay", "job", "--until", "later:3"}, flags...)
		if result := f.RunCommand(arguments...); result.ExitStatus != driver.ExitGap {
			t.Errorf("%q gives %+v, expected the exit status %d", arguments, result, driver.ExitGap)
		}
		f.RequireSuccess(append(arguments, "-p", "later")...)
	}
}

// The agent is paused during the writes and the first fork, which no ring can hold.
const overflowingScript = `import os, sys
null = os.open(os.devnull, os.O_WRONLY); chunk = os.urandom(60000)
print("paused", file=sys.stderr, flush=True); input()
for _ in range(2500): os.write(null, chunk)
os.system("true")
print("resumed", file=sys.stderr, flush=True)
for _ in sys.stdin: os.write(null, b"marker")
print("child", flush=True); os.system("echo grandchild"); os._exit(7)`

func TestRecordingAnswersForChildAcrossLostEvents(t *testing.T) {
	f := startFixture(t).startFleet(t)
	command := f.NewCommand(newParentArguments("lost", overflowingScript)...)
	stdin, _ := command.StdinPipe() // neither fails before Start
	stderr, _ := command.StderrPipe()
	requireNoError(t, command.Start())
	var line string
	_, err := fmt.Fscanln(stderr, &line)
	requireNoError(t, err)
	resumeAgent := f.PauseNode("agent")
	_, _ = fmt.Fprintln(stdin) // the next read fails if this has
	_, err = fmt.Fscanln(stderr, &line)
	resumeAgent()
	requireNoError(t, err)
	testcluster.WaitUntil(t, "the child's events are recorded again", func() bool {
		_, _ = fmt.Fprintln(stdin)
		return strings.Contains(f.RunCommand("grep", "^marker", "lost").Stdout, "marker")
	})
	requireNoError(t, stdin.Close())
	_ = command.Wait() // the script fails
	summary := f.requirePartialReplay("lost", 7, false)
	if !slices.ContainsFunc(summary.Processes[1].OutputLimits,
		func(limit string) bool { return strings.Contains(limit, "is absent") }) {
		t.Errorf("main/1 has the output limits %q, expected one for its lost events", summary.Processes[1].OutputLimits)
	}
}

// The child and the grandchild would pass line 10 too, after the child's gap.
const forkingScript = `import ctypes, os
def run_child():
    ctypes.CDLL(None).syscall(206, 1, ctypes.byref(ctypes.c_long()))
    if os.fork():
        os.wait()
    print_line("child")
    os._exit(0)
def print_line(text):
    suffix = " line"
    print(text + suffix, flush=True)
if os.fork() == 0:
    run_child()
os.wait()
print_line("parent")
`

func TestStopsFollowAnAnsweredChild(t *testing.T) {
	f, path := startFixture(t), filepath.Join(t.TempDir(), "job.py")
	requireNoError(t, os.WriteFile(path, []byte(forkingScript), 0o600))
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "main", "/usr/bin/python3", "-I", "-S", path)
	session := f.RequireSuccess("debug", "job", "--batch", "-e", "break job.py:10", "-e", "continue", "-e", "print text",
		"-e", "reverse-continue")
	if !strings.Contains(session, "'parent'") || !strings.Contains(session, "The replay is at its start") {
		t.Errorf("the debugger shows %q, expected one stop, in the parent", session)
	}
	stopped := f.RunCommand("replay", "job", testcluster.AllowPartial, "--until", "main/1/1:1")
	if stopped.ExitStatus != 0 || !strings.Contains(stopped.Stderr, "partial replay, stopped after") {
		t.Errorf("--until gives %+v, expected a partial replay", stopped)
	}
}
