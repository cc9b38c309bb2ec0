package shim_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
)

// A user namespace takes the capabilities from root that other users lack.
func TestDaemonIsFoundWithoutCapabilities(t *testing.T) {
	unprivileged := []string{"unshare", "--map-user=1000", "--map-group=1000"}
	if err := exec.CommandContext(t.Context(), unprivileged[0], append(unprivileged[1:], "unshare", "--user", "true")...).Run(); err != nil {
		t.Skipf("this host forbids user namespaces: %v", err)
	}
	directory := t.TempDir()
	argv := []string{"bash", "-c", `cd "$0"; cp /usr/bin/perl daemon; mkfifo ready
./daemon -e 'select undef, undef, undef, 0; system "echo \$(/bin/echo started) > ready"; sleep 60' &
cat ready; [ "$(pidof "$PWD/daemon")" = $! ] && /sbin/start-stop-daemon --stop --exec "$PWD/daemon"; echo $?; kill $! 2>/dev/null; wait`, directory}
	log, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: unprivileged}, argv...)
	if outcome.Stdout != "started\n0\n" {
		t.Errorf("the outcome is %+v, expected that both tools find %s", outcome, filepath.Join(directory, "daemon"))
	}
	for _, process := range log.ListProcesses() {
		if len(process.Gaps) > 0 {
			t.Errorf("%s has the gaps %v", process.Name, process.Gaps)
		}
	}
}

func TestProgramThatTracesItselfMayStartThreads(t *testing.T) {
	_, outcome := shimtest.Record(t, "timeout", "-sKILL", "60", python, "-c", `
import ctypes, os, threading
def read_zeros(): [os.pread(zeros, 1, 0) for _ in range(20000)]
zeros = os.open("/dev/zero", os.O_RDONLY)
read_zeros()
assert ctypes.CDLL(None).ptrace(0, 0, 0, 0) == 0
threads = [threading.Thread(target=read_zeros) for _ in range(4)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
print("joined")`)
	if outcome.Stdout != "joined\n" || outcome.WaitStatus != 0 {
		t.Errorf("the outcome is %+v", outcome)
	}
}

func TestDebuggerRunsItsProgram(t *testing.T) {
	log, outcome := shimtest.Record(t, "timeout", "-sKILL", "60", "gdb", "-nx", "-batch", "-ex", "catch syscall write", "-ex", "run", "-ex", "delete", "-ex", "continue", "--args", "/bin/echo", "debugged")
	if !strings.Contains(outcome.Stdout, "call to syscall write") || !strings.Contains(outcome.Stdout, "\ndebugged\n") || !strings.Contains(outcome.Stdout, "exited normally") {
		t.Errorf("the outcome is %+v, expected a stop and a normal exit", outcome)
	}
	for index, process := range log.ListProcesses() {
		if !hasCall(log.Events[index], unix.SYS_EXIT_GROUP) && len(process.Gaps) == 0 {
			t.Errorf("%s left the recording without a gap", process.Name)
		}
	}
}
