package shim_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

func TestExecOfDescriptorEqualsTheKernels(t *testing.T) {
	const script = `
import ctypes, os, sys
SYS_EXECVEAT, AT_EMPTY_PATH, AT_EXECVE_CHECK, INVALID_FLAG = 322, 0x1000, 0x10000, 1
os.chdir(sys.argv[1])
for name, text in ("script", '#!/bin/sh -e\necho "$0" "$1"'), ("orphan", "#!/absent\n"):
    with open(name, "w") as file: file.write(text)
    os.chmod(name, 0o755)
libc = ctypes.CDLL(None, use_errno=True)
for path in "script", "orphan", "/bin/echo":
    for is_inheritable, flags in (True, 0), (False, 0), (True, AT_EXECVE_CHECK), (True, INVALID_FLAG):
        if not os.fork():
            descriptor = os.dup2(os.open(path, os.O_RDONLY), 20, is_inheritable)
            result = libc.syscall(SYS_EXECVEAT, descriptor, b"", (ctypes.c_char_p * 3)(b"name", b"executed"), None, AT_EMPTY_PATH | flags)
            print(path, is_inheritable, flags, result and ctypes.get_errno(), flush=True)
            os._exit(0)
        os.wait()`
	expected := testcluster.RequireOutput(t, exec.CommandContext(t.Context(), python, "-c", script, t.TempDir()))
	log, outcome := shimtest.Record(t, python, "-c", script, t.TempDir())
	if outcome.Stdout != expected {
		t.Errorf("the outcome is %+v, expected the output\n%s", outcome, expected)
	}
	if first := log.ListProcesses()[1]; !first.Recorded || len(first.Gaps) > 0 {
		t.Errorf("the first child is %+v, expected a recorded script without gaps", first)
	}
}

func TestExecSucceedsUnderFilterThatFailsCallOfTheShim(t *testing.T) {
	wrapper := strings.Replace(filterWrapper, "0x80000000", fmt.Sprint(unix.SECCOMP_RET_ERRNO|int(unix.EPERM)), 1)
	for _, call := range []int{unix.SYS_STAT, unix.SYS_OPEN} {
		log, outcome := shimtest.Record(t, "unshare", "--map-root-user", "--pid", "--fork", python, "-c", wrapper, fmt.Sprint(call), "/bin/echo", "executed")
		if gaps := log.ListProcesses()[1].Gaps; outcome.Stdout != "executed\n" || !strings.Contains(fmt.Sprint(gaps), "runs unrecorded") {
			t.Errorf("without call %d the outcome is %+v with the gaps %v, expected the native output and a gap", call, outcome, gaps)
		}
	}
}
