package shim_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// Each SIGCHLD handler prints the counter of a loop that neither allocates nor copies.
func TestHandlerThatReadsInterpreterLoopCounterReplays(t *testing.T) {
	// The loop ends long before the 100 ms of CPU time after which any thread is preempted.
	const pythonScript = `
import os, signal
index = total = 0
signal.signal(signal.SIGCHLD, lambda *_: os.write(1, b"row %d\n" % index))
for _ in range(30):
    child = os.posix_spawn("/bin/true", ["true"], {})
    for index in range(150000):
        total += index % 7
    os.waitpid(child, 0)`
	const perlListScript = `$| = 1; my ($row_count, @rows) = (0, 1 .. 1000000);
$SIG{CHLD} = sub { wait; print "row $row_count\n" };
for (1 .. 8) { fork or exec "true"; my @invalid = %s(++$row_count && $_ < 0 ? 1 : (), @rows); stat "/" }`
	venvDirectory := t.TempDir()
	testcluster.RequireOutput(t, exec.Command(python, "-m", "venv", "--without-pip", "--copies", venvDirectory))
	cluster := testcluster.Start(t)
	for name, argv := range map[string][]string{
		"perl": {"perl", "-e", `$| = 1; my ($row_count, $is_reaped) = (0, 0);
$SIG{CHLD} = sub { wait; print "row $row_count\n"; $is_reaped = 1 };
for (1 .. 5) { $is_reaped = 0; fork or exec "true"; $row_count++ until $is_reaped }`},
		"perl-grep": {"perl", "-e", fmt.Sprintf(perlListScript, "grep")},
		"perl-map":  {"perl", "-e", fmt.Sprintf(perlListScript, "map")},
		"perl-substitution": {"perl", "-e", `$| = 1; my ($row_count, $text) = (0, "ab" x 600000);
$SIG{CHLD} = sub { wait; print "row $row_count\n" };
for (1 .. 8) { fork or exec "true"; (my $result = $text) =~ s/a/$row_count++ & 1/ge; stat "/" }`},
		"python-search": {python, "-c", `
import os, signal
names, inventory, name = [str(index) for index in range(1500)], [str(-1 - index) for index in range(1500)], None
signal.signal(signal.SIGALRM, lambda *_: os.write(1, f"row {name}\n".encode()))
for _ in range(100):
    signal.setitimer(signal.ITIMER_REAL, 0.008)
    for name in names:
        name in inventory
signal.setitimer(signal.ITIMER_REAL, 0)`},
		"python-restart": {python, "-c", strings.Replace(pythonScript, "for _", "signal.siginterrupt(signal.SIGCHLD, False)\nfor _", 1)},
		"python":         {python, "-c", pythonScript},
		"python-copy":    {filepath.Join(venvDirectory, "bin", "python"), "-c", pythonScript},
	} {
		t.Run(name, func(t *testing.T) {
			recorded := testcluster.RequireOutput(t, cluster.NewCommand(append([]string{"record", "--required", "--run", name}, argv...)...))
			replayed := testcluster.CaptureResult(t, cluster.NewCommand("replay", name))
			if !strings.HasPrefix(recorded, "row ") || replayed.Stdout != recorded || replayed.ExitStatus != 0 {
				t.Errorf("replayed %+v, recorded output %q", replayed, recorded)
			}
		})
	}
}

// Each program computes for about 70 ms after its SIGALRM, and then checks the flag that the handler sets.
func TestHandlerRunsBeforeCheckThatFollowsComputation(t *testing.T) {
	cluster := testcluster.Start(t)
	program := compileProgram(t, cluster, t.TempDir(), "program", `
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static volatile long progress, is_stop_requested;
static void request_stop(int number) { is_stop_requested = 1; }
static void run_loop(long count) { for (long index = 0; index < count; index++) progress = index; }
int main(int argument_count, char **arguments) {
  timer_t timer;
  if (argument_count > 1) pthread_create(&(pthread_t){0}, 0, (void *(*)(void *))pause, 0);
  clock_t start = clock();
  run_loop(50000000);
  long count = 50000000L * 70000 / (clock() - start);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = request_stop}, 0);
  timer_create(CLOCK_THREAD_CPUTIME_ID, 0, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, 0);
  run_loop(count);
  printf("%ld\n", is_stop_requested);
}`, "-O1", "-pthread")
	for name, argv := range map[string][]string{
		"compiled": {program},
		"threads":  {program, "threads"},
		"python": {python, "-c", `
import signal, sys
index = stop_index = -1
def request_stop(*_):
    global stop_index
    stop_index = index + 1
signal.signal(signal.SIGALRM, request_stop)
signal.setitimer(signal.ITIMER_REAL, 0.001)
for index in range(2500000): pass
print(int(stop_index >= 0))
print(stop_index, file=sys.stderr)`},
		"perl": {"perl", "-MTime::HiRes=alarm", "-e", `my ($sum, $is_stop_requested) = (0, 0); $SIG{ALRM} = sub { $is_stop_requested = 1; warn $sum };
alarm 0.001; $sum += $_ for 1 .. 3000000; print "$is_stop_requested\n"`},
	} {
		t.Run(name, func(t *testing.T) {
			recorded := testcluster.CaptureResult(t, cluster.NewCommand(append([]string{"record", "--required", "--run", name}, argv...)...))
			replayed := testcluster.CaptureResult(t, cluster.NewCommand("replay", name))
			if recorded.Stdout != "1\n" || replayed.Stdout != recorded.Stdout || replayed.ExitStatus != 0 {
				t.Errorf("recorded %+v and replayed %+v, expected the output 1", recorded, replayed)
			}
		})
	}
}

func TestStopFlagIsSetBeforeItsCheckAtReplay(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	program := compileProgram(t, cluster, directory, "program", `
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
static volatile int has_expired;
static char buffer[1 << 22], *volatile pointer = buffer;
static void set_flag(int number) { has_expired = 1; }
int main(int argument_count, char **arguments) {
  setvbuf(stdout, 0, _IOLBF, 0);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = set_flag}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 13000}, {0, 13000}}, 0);
  for (int batch = 0; batch < 150; batch++) {
    for (int index = 0; argument_count == 1 && index < 700000; index++) rand();
    for (int index = 0; argument_count == 2 && index < 200; index++) memset(pointer, index, sizeof buffer);
    int row = 0;
    for (; argument_count == 3 && row < 100000 && !has_expired; row++) strtod("1234.5678", 0);
    printf("%d %d\n", row, __atomic_exchange_n(&has_expired, 0, __ATOMIC_SEQ_CST));
  }
}`, "-O2")
	const script = `
import os, signal
signal.signal(signal.SIGALRM, lambda *_: numbers.append(1))
for _ in range(10):
    numbers = []
    signal.setitimer(signal.ITIMER_REAL, 0.03)
    while not numbers:
        os.close(os.open("/dev/null", os.O_WRONLY))
        for index in range(400000): pass
    os.close(os.open("/dev/zero", os.O_WRONLY))
`
	scriptPath, editedPath := filepath.Join(directory, "job.py"), filepath.Join(directory, "edited.py")
	if err := errors.Join(os.WriteFile(scriptPath, []byte(script), 0o600), os.WriteFile(editedPath, []byte(script+"print()\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct{ argv, flags []string }{
		"rand":   {argv: []string{program}},
		"memset": {argv: []string{program, "memset"}},
		"strtod": {argv: []string{program, "", "strtod"}},
		"edited": {[]string{python, scriptPath}, []string{"--source", scriptPath + "=" + editedPath}},
	} {
		t.Run(name, func(t *testing.T) {
			testcluster.RequireOutput(t, cluster.NewCommand(append([]string{"record", "--required", "--run", name}, test.argv...)...))
			testcluster.RequireOutput(t, cluster.NewCommand(append([]string{"replay", name}, test.flags...)...))
		})
	}
}
