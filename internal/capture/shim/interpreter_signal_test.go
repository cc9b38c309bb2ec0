package shim_test

import (
	"fmt"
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
		"perl-grep":   {"perl", "-e", fmt.Sprintf(perlListScript, "grep")},
		"perl-map":    {"perl", "-e", fmt.Sprintf(perlListScript, "map")},
		"python":      {python, "-c", pythonScript},
		"python-copy": {filepath.Join(venvDirectory, "bin", "python"), "-c", pythonScript},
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
