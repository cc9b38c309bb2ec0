package shim_test

import (
	"os/exec"
	"testing"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
)

// getUnprivilegedLauncher returns a command that runs its arguments without root's capabilities.
func getUnprivilegedLauncher(t *testing.T) []string {
	t.Helper()
	unprivileged := []string{"unshare", "--map-user=1000", "--map-group=1000"}
	if err := exec.CommandContext(t.Context(), unprivileged[0], append(unprivileged[1:], "unshare", "--user", "true")...).Run(); err != nil {
		t.Skipf("this host forbids user namespaces: %v", err)
	}
	return unprivileged
}

func TestReplacingTheExecutableLinkDoesNotAffectChildren(t *testing.T) {
	options := shimtest.Options{Ring: ring.DefaultParameters, Launcher: getUnprivilegedLauncher(t)}
	for _, script := range []string{`unshare --map-current-user --pid ./bash -c '/bin/echo child; true'`,
		`./bash -c 'ulimit -f 10; /bin/echo child; true'`, `./bash -c 'ulimit -n 5; /bin/echo child; true'`,
		`ulimit -f 100; ./bash -c '/bin/echo child; true'`, `ulimit -n 5; ./bash -c '/bin/echo child; true'`} {
		log, outcome := shimtest.RecordWith(t, options, "sh", "-c", `cd "$0"; cp /bin/bash .; `+script, t.TempDir())
		for _, process := range log.ListProcesses() {
			if outcome.Stdout != "child\n" || len(process.Gaps) > 0 {
				t.Errorf("%s has the outcome %+v, and %s has the gaps %v", script, outcome, process.Name, process.Gaps)
			}
		}
	}
}

// Such a user needs a descriptor for a copy of the shim, besides those of the program and the ring.
func TestExecOfOtherUserIsRecordedWithTwoFreeDescriptors(t *testing.T) {
	const script = `
import os, resource, sys
os.closerange(3, 1 << 16)
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
descriptors = []
try:
    while True: descriptors.append(os.dup2(0, os.dup(0)))
except OSError: pass
for descriptor in descriptors[-int(sys.argv[1]):]: os.close(descriptor)
os.execv("/bin/sh", ["sh", "-c", "exec /bin/ls /proc/self/fd"])`
	for freeCount, isRecorded := range map[string]bool{"1": false, "2": true, "3": true} {
		launcher := getUnprivilegedLauncher(t)
		native, err := exec.CommandContext(t.Context(), python, "-c", script, freeCount).Output()
		log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher}, python, "-c", script, freeCount)
		if gaps := log.ListProcesses()[0].Gaps; err != nil || outcome.Stdout != string(native) || isRecorded != (len(gaps) == 0) {
			t.Errorf("with %s free descriptors the outcome is %+v with the gaps %v, expected the output %q (error %v)", freeCount, outcome, gaps, native, err)
		}
	}
}

func TestUpgradeDoesNotAffectRunningProgram(t *testing.T) {
	for _, launcher := range [][]string{nil, getUnprivilegedLauncher(t)} {
		for _, upgrade := range []string{"cp -f /bin/false tool", "cp /bin/false new; mv new tool", "rm tool"} {
			log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher}, "sh", "-c",
				`cd "$0"; cp /bin/sh tool; exec ./tool -c "$1; exec /proc/self/exe -c 'echo old version'"`, t.TempDir(), upgrade)
			if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "old version\n" || len(gaps) > 0 {
				t.Errorf("after %q with launcher %v the outcome is %+v with gaps %v", upgrade, launcher, outcome, gaps)
			}
		}
	}
}

func TestUpgradeDoesNotAffectInstalledProgramOfOtherUser(t *testing.T) {
	const installation = `cp /bin/sh "$0/tool" && mount --bind "$0" /usr/sbin && exec "$@"`
	launcher := append([]string{"unshare", "--map-root-user", "--mount", "sh", "-c", installation, t.TempDir()}, getUnprivilegedLauncher(t)...)
	_, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher},
		"env", "/usr/sbin/tool", "-c", `readlink /proc/$$/exe; cp -f /bin/false /usr/sbin/tool; echo old version`)
	if expected := "/usr/sbin/tool\nold version\n"; outcome.Stdout != expected {
		t.Errorf("the outcome is %+v, expected the output %q", outcome, expected)
	}
}

// A process whose user is not mapped cannot create a user namespace.
func TestProgramWithoutExecutableLinkDoesNotAffectLaterOnes(t *testing.T) {
	_, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: getUnprivilegedLauncher(t)},
		"sh", "-c", `unshare --user true; /usr/bin/perl -e 'system "readlink", "/proc/$$/exe"'`)
	if outcome.Stdout != "/usr/bin/perl\n" {
		t.Errorf("the outcome is %+v, expected the link /usr/bin/perl", outcome)
	}
}

func TestExecIsRecordedUnderFilterThatForbidsCopyingTheShim(t *testing.T) {
	const memfdCreateNumber, fcntlNumber = "319", "72"
	for _, number := range []string{memfdCreateNumber, fcntlNumber} {
		log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: getUnprivilegedLauncher(t)},
			"env", python, "-c", filterWrapper, number, "/bin/echo", "child")
		if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "child\n" || len(gaps) > 0 {
			t.Errorf("the outcome is %+v with the gaps %v, if call %s is forbidden", outcome, gaps, number)
		}
	}
}

// The shim enters the next program with execveat.
func TestExecveSucceedsUnderFilterThatKillsAtExecveat(t *testing.T) {
	const execveatNumber = "322"
	log, outcome := shimtest.Record(t, python, "-c", filterWrapper, execveatNumber, "/bin/echo", "child")
	if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "child\n" || outcome.WaitStatus != 0 || len(gaps) != 1 {
		t.Errorf("the outcome is %+v with the gaps %v, expected the output child and one gap", outcome, gaps)
	}
}
