package shim

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEachCallOfTheShimIsProbedOrKnownToBePermitted(t *testing.T) {
	const callsOfRecord = "arch_prctl clone close connect execve exit exit_group fcntl fstat futex getpeername getpid getsockname gettid " +
		"madvise memfd_create mmap mprotect munmap nanosleep newfstatat openat prctl pread64 prlimit64 pwrite64 read rt_sigaction " +
		"rt_sigprocmask sigaltstack socket wait4 write"
	const callsOfScript, callsThatEndTheProcess = "copy_file_range mlockall set_robust_list", "kill"
	const callsWithoutFilter = "ioctl open_tree recvfrom setfsuid tee vmsplice"
	known := strings.Fields(strings.Join([]string{callsOfRecord, callsOfScript, callsWithoutFilter, callsThatEndTheProcess}, " "))
	for _, call := range listProbedCalls() {
		known = append(known, call.String())
	}
	paths, err := filepath.Glob("../../../client/record*.c")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %v, error %v", paths, err)
	}
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`INVOKE\(SYS_(\w+)`).FindAllStringSubmatch(string(source), -1) {
			if !slices.Contains(known, match[1]) {
				t.Errorf("%s calls %s: add it to requiredCalls or optionalCalls", path, match[1])
			}
		}
	}
}

// LandlockWrapper executes its arguments with a ruleset that forbids creating block devices. It exits with 77 if the kernel lacks Landlock.
const LandlockWrapper = `
import ctypes, os, struct, sys
libc = ctypes.CDLL(None)
if libc.prctl(38, 1, 0, 0, 0) or libc.syscall(446, libc.syscall(444, struct.pack("Q", 1 << 11), ctypes.c_long(8), 0), 0): sys.exit(77)
os.execv(sys.argv[1], sys.argv[1:])`

// SkipWithoutLandlock skips a test that needs LandlockWrapper.
func SkipWithoutLandlock(t *testing.T) {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "/usr/bin/python3", "-c", LandlockWrapper, "/bin/true").Run(); err != nil {
		t.Skipf("this kernel lacks Landlock: %v", err)
	}
}

func TestInheritedLandlockDomainIsDetected(t *testing.T) {
	const confinedVariable = "SHIMTEST_IS_CONFINED"
	isConfined := os.Getenv(confinedVariable) == "1"
	if os.Getenv(confinedVariable) != "" {
		if actual := hasLandlockDomain(); actual != isConfined {
			t.Errorf("hasLandlockDomain returned %t", actual)
		}
		return
	}
	SkipWithoutLandlock(t)
	for _, launcher := range [][]string{
		{confinedVariable + "=0", "setpriv", "--no-new-privs"}, {confinedVariable + "=1", "/usr/bin/python3", "-c", LandlockWrapper},
	} {
		output, err := exec.CommandContext(t.Context(), "env", append(launcher, os.Args[0], "-test.run", t.Name())...).CombinedOutput()
		if err != nil {
			t.Errorf("with %s: %v: %s", launcher[0], err, output)
		}
	}
}
