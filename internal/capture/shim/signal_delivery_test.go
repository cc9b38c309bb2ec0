package shim_test

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/testcluster"
)

// Each worker prints "ready", computes for $1 iterations, and then executes a statement that waits for an hour.
const (
	pythonWorker = `
import os, queue, select, signal, socket, sys, threading, time
def stop(number, _):
    os.write(1, b"signal %%d\n" %% number)
    os._exit(0)
for number in signal.SIGTERM, signal.SIGINT, signal.SIGALRM:
    signal.signal(number, stop)
near, far = socket.socketpair()
near.settimeout(3600)
%s
os.write(1, b"ready\n")
for index in range(int(sys.argv[1])): pass
%s`
	perlWorker = `$| = 1;
for my $name (qw(TERM INT ALRM)) { $SIG{$name} = sub { print "signal $name\n"; exit 0 } }
print "ready\n";
for (my $index = 0; $index < $ARGV[0]; $index++) {}
%s`
	bashWorker = `for name in TERM INT ALRM; do trap "echo signal $name; exit 0" $name; done
echo ready
for ((index = 0; index < $1 / 40; index++)); do :; done
%s`
	// The thread blocks the signals, since Python's main thread does not notice one that another thread receives.
	pythonIdleThread = `
previous = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
threading.Thread(target=time.sleep, args=[3600]).start()
signal.pthread_sigmask(signal.SIG_SETMASK, previous)`
)

// signalWorker sends number to command, delay after its first line. It returns the whole output, which lacks a second line if the worker hung.
func signalWorker(t *testing.T, command *exec.Cmd, number unix.Signal, delay time.Duration) string {
	t.Helper()
	stdin, err := command.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	stdout, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		t.Fatalf("cannot start %v", command)
	}
	reader := bufio.NewReader(stdout)
	firstLine, _ := reader.ReadString('\n')
	time.Sleep(delay)
	_ = command.Process.Signal(number) // the output shows a failure
	timer := time.AfterFunc(20*time.Second, func() { _ = command.Process.Signal(os.Kill) })
	defer timer.Stop()
	rest, _ := io.ReadAll(reader)
	_ = command.Wait()
	return firstLine + string(rest)
}

func TestSignalDuringComputationEndsTheNextWait(t *testing.T) {
	workers := map[string][]string{}
	for name, wait := range map[string]string{"line": "sys.stdin.readline()", "all": "sys.stdin.buffer.read()", "read": "os.read(0, 1 << 20)",
		"prompt": "input('> ')", "sleep": "time.sleep(3600)", "select": "select.select([0], [], [], 3600)", "recv": "near.recv(4096)", "queue": "queue.Queue().get(timeout=3600)"} {
		workers["python_"+name] = []string{python, "-c", fmt.Sprintf(pythonWorker, "", wait)}
	}
	workers["python_threads"] = []string{python, "-c", fmt.Sprintf(pythonWorker, pythonIdleThread, "time.sleep(3600)")}
	for name, wait := range map[string]string{"line": "<STDIN>", "sleep": "sleep 3600"} {
		workers["perl_"+name] = []string{"perl", "-e", fmt.Sprintf(perlWorker, wait)}
	}
	for name, wait := range map[string]string{"read": "read -r line", "timeout": "read -r -t 3600 line"} {
		workers["bash_"+name] = []string{"bash", "-c", fmt.Sprintf(bashWorker, wait), "worker"}
	}
	cluster := testcluster.Start(t)
	for name, worker := range workers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(len(name))))
			// A signal in the few instructions between an interpreter's check and its call is lost natively too.
			const trialCount, maxLostCount = 9, 1
			lostCount := 0
			for trial := range trialCount {
				iterationCount, number := []int{100_000, 300_000, 1_000_000}[trial/3], []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGALRM}[trial%3]
				argv, run := append(worker[:len(worker):len(worker)], fmt.Sprint(iterationCount)), fmt.Sprint(name, trial)
				delay := time.Duration(random.IntN(10 * iterationCount))
				native := signalWorker(t, cluster.NewProgramCommand(argv[0], argv[1:]...), number, delay)
				recorded := signalWorker(t, cluster.NewCommand(append([]string{"record", "--required", "--run", run}, argv...)...), number, delay)
				if strings.Contains(native, "signal") && strings.ReplaceAll(recorded, "> ", "") != strings.ReplaceAll(native, "> ", "") {
					t.Logf("trial %d: recorded output %q, native output %q", trial, recorded, native)
					if lostCount++; lostCount > maxLostCount {
						t.Fatalf("%d recorded workers missed their signal", lostCount)
					}
				}
				expected := strings.TrimSuffix(recorded, "\n") + "\n" // replay ends the prompt of a worker that was killed
				if replayed := testcluster.CaptureResult(t, cluster.NewCommand("replay", run)); replayed.Stdout != expected || replayed.ExitStatus != 0 {
					t.Errorf("trial %d: replayed %+v, recorded output %q", trial, replayed, recorded)
				}
			}
		})
	}
}

// A timer of CPU time sends each signal early in a computation that has no step and lasts for several ticks of the kernel.
func TestSignalEarlyInComputationDoesNotAffectTheNextWait(t *testing.T) {
	cluster := testcluster.Start(t)
	program := compileProgram(t, cluster, t.TempDir(), "program", `
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static volatile long progress, handled_progress;
static void note_progress(int number) { handled_progress = progress + 1; }
static void run_loop(long count) { for (long index = 0; index < count; index++) progress = index; }
int main(void) {
  clock_t start = clock();
  run_loop(50000000);
  long count = 50000000L * 90000 / (clock() - start);
  for (int *number = (int[]){SIGCHLD, SIGHUP, SIGTERM, 0}; *number; number++) {
    timer_t timer;
    signal(*number, note_progress);
    handled_progress = 0;
    timer_create(CLOCK_THREAD_CPUTIME_ID, &(struct sigevent){.sigev_signo = *number}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, 0);
    if (*number == SIGHUP) progress = !malloc(1);
    run_loop(count);
    int is_handled = handled_progress > 0;
    printf("%d %d\n", is_handled, usleep(10000));
    fprintf(stderr, "%ld\n", handled_progress);
  }
}`, "-O1")
	recorded := cluster.RequireSuccess("record", "--required", "--run", "early", program)
	if replayed := cluster.RequireSuccess("replay", "early"); recorded != strings.Repeat("1 0\n", 3) || replayed != recorded {
		t.Errorf("recorded %q and replayed %q, expected each handler to run before a complete sleep", recorded, replayed)
	}
}

func TestAtMostOneLineIsWrittenAfterSignal(t *testing.T) {
	output := testcluster.Start(t).RequireSuccess("record", "--required", "perl", "-MTime::HiRes=alarm", "-e", `$| = 1; $SIG{ALRM} = sub { exit 0 };
my $sum = 0; alarm 0.002; $sum += $_ for 1 .. 1500000; print "vlan $_\n" for 1 .. 40`)
	if strings.Count(output, "\n") > 1 {
		t.Errorf("the script wrote %q after its alarm", output)
	}
}
