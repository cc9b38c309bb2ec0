package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
)

// hasNewSocket reports whether the child has a socket that it did not inherit.
func hasNewSocket(pid int) bool {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		ownTarget, _ := os.Readlink("/proc/self/fd/" + filepath.Base(link))
		return strings.HasPrefix(target, "socket:") && target != ownTarget
	})
}

// The Go runtime would discard SIGALRM, print its goroutines at SIGQUIT and exit at an ignored SIGTERM.
func TestSignalDuringAdmissionHasItsInheritedAction(t *testing.T) {
	cluster := testcluster.Start(t)
	for signal, expected := range map[syscall.Signal]string{syscall.SIGALRM: "signal: alarm clock", syscall.SIGPROF: "signal: profiling timer expired",
		syscall.SIGQUIT: "signal: quit", syscall.SIGTERM: "exit status 7"} {
		resumeAgent := cluster.PauseNode("agent")
		command := cluster.NewProgramCommand("env", "--default-signal", "--ignore-signal=TERM", "prlimit", "--core=0", cluster.Binary, "record", "--required", "sh", "-c", "exit 7")
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		testcluster.WaitUntil(t, "record connects to the agent", func() bool { return hasNewSocket(command.Process.Pid) })
		if err := command.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		resumeAgent()
		if err := command.Wait(); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("after %v record ended with %v, expected %s", signal, err, expected)
		}
	}
}

func TestBlockedOrRealTimeSignalDuringAdmissionActsAsNatively(t *testing.T) {
	const realTimeSignal = 40
	cluster := testcluster.Start(t)
	for signal, expected := range map[syscall.Signal]string{realTimeSignal: "signal: signal 40", syscall.SIGTERM: "exit status 15"} {
		resumeAgent := cluster.PauseNode("agent")
		command := cluster.NewProgramCommand("env", "--default-signal", "--block-signal=TERM", cluster.Binary, "record", "--required",
			"/usr/bin/python3", "-c", "import signal; exit(signal.sigwait({15}))")
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		testcluster.WaitUntil(t, "record connects to the agent", func() bool { return hasNewSocket(command.Process.Pid) })
		_ = command.Process.Signal(signal) // the status shows a failure
		resumeAgent()
		// A starved runtime may not pass the signal on before the exec.
		timer := time.AfterFunc(20*time.Second, func() { _ = command.Process.Signal(syscall.SIGTERM) })
		if err := command.Wait(); fmt.Sprint(err) != expected {
			t.Errorf("after %v record ended with %v, expected %s", signal, err, expected)
		}
		timer.Stop()
	}
}

// The timer survives the exec, and expires before, while or after the Go runtime starts.
func TestSignalWhileRuntimeStartsIsNotLost(t *testing.T) {
	const launcher = `import os, signal, sys; signal.setitimer(signal.ITIMER_REAL, float(sys.argv[1])); os.execv(sys.argv[2], sys.argv[2:])`
	cluster := testcluster.Start(t)
	for delay := 200 * time.Microsecond; delay < 8*time.Millisecond; delay += delay / 16 {
		err := cluster.NewProgramCommand("python3", "-Sc", launcher, fmt.Sprint(delay.Seconds()), cluster.Binary, "record", "sleep", "10").Run()
		if fmt.Sprint(err) != "signal: alarm clock" {
			t.Fatalf("with a SIGALRM after %v record ended with %v, expected that signal", delay, err)
		}
	}
}

// A child sends the signal without a pause, from before the exec of record until the command has ended.
func TestIgnoredOrBlockedSignalDoesNotEndRecord(t *testing.T) {
	const launcher = `
import os, signal, sys
number, parent = getattr(signal, sys.argv[1]), os.getpid()
signal.signal(number, signal.SIG_IGN) if sys.argv[2] == "ignored" else signal.pthread_sigmask(signal.SIG_BLOCK, [number])
handle, (reader, writer) = os.pidfd_open(parent), os.pipe()
if not os.fork():
    os.close(writer)
    try:
        while os.getppid() == parent: signal.pidfd_send_signal(handle, number)
    finally: os._exit(0)
os.close(writer)
os.read(reader, 1)
os.execv(sys.argv[3], sys.argv[3:])`
	cluster := testcluster.Start(t)
	for _, name := range []string{"SIGTERM", "SIGQUIT"} {
		for _, state := range []string{"ignored", "blocked"} {
			result := testcluster.CaptureResult(t, cluster.NewProgramCommand("python3", "-Sc", launcher, name, state, cluster.Binary, "record", "--required", "echo", "started"))
			if result.Stdout != "started\n" || result.ExitStatus != 0 {
				t.Errorf("with %s %s the command did not run: status %d", name, state, result.ExitStatus)
			}
		}
	}
}
