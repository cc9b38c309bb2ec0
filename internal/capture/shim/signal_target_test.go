package shim_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

func TestFailedLoadSignalsNoOtherProcess(t *testing.T) {
	if os.Getpid() != 1 { // a PID namespace confines a kill(-1)
		command := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
			"setsid", os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "3m")
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("in a PID namespace: %v: %s", err, output)
		}
		return
	}
	program := filepath.Join(t.TempDir(), "oversized")
	compiler := exec.CommandContext(t.Context(), "cc", "-x", "c", "-mcmodel=medium", "-o", program, "-")
	compiler.Stdin = strings.NewReader("char array[1ul << 33]; int main(void) { return array[0]; }")
	testcluster.RequireOutput(t, compiler)
	other := exec.CommandContext(t.Context(), "sleep", "600")
	if err := other.Start(); err != nil {
		t.Fatal(err)
	}

	wrapper := strings.Replace(filterWrapper, "0x80000000", fmt.Sprint(unix.SECCOMP_RET_ERRNO|int(unix.EPERM)), 1)
	options := shimtest.Options{Ring: ring.DefaultParameters, Launcher: []string{python, "-c", wrapper, fmt.Sprint(unix.SYS_GETPID)}}
	_, outcome := shimtest.RecordWith(t, options, "sh", "-c", `ulimit -c 0; ulimit -d 1000000; "$0"; echo $?`, program)
	if outcome.Stdout != "139\n" {
		t.Errorf("the outcome is %+v, expected that SIGSEGV ends only the program", outcome)
	}
	_ = other.Process.Kill() // it has not been reaped
	if err := other.Wait(); fmt.Sprint(err) != "signal: killed" {
		t.Errorf("another process ended with %q, expected SIGKILL", err)
	}
}
