package shim_test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

// In limitMemory, a tmpfs in a private mount namespace stands for the control groups.
const limitMemory = `
mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
echo $((64 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
`

func TestAgentGrowsTheRingBeyondTheScriptsShareOfItsMemoryLimit(t *testing.T) {
	if memberships, _ := os.ReadFile("/proc/self/cgroup"); os.Getuid() != 0 || len(memberships) == 0 {
		t.Skip("the test needs root and control groups")
	}
	cluster := testcluster.Start(t, "[agent]\nspool_quota = '1MiB'")
	for _, name := range []string{"store1", "store2", "store3"} { // so the events stay in the ring
		cluster.KillNode(name)
	}
	launcher := limitMemory + `exec "$@"`
	testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", launcher, "sh",
		cluster.Binary, "record", "--required", python, "-ISc", `import glob, os, sys, time
ring, null = glob.glob(sys.argv[1] + "/*.ring")[0], os.open(os.devnull, os.O_WRONLY)
deadline = time.monotonic() + 60
while os.stat(ring).st_blocks >> 11 < 32:
    assert time.monotonic() < deadline, "the ring stays below 32 MiB"
    os.write(null, os.urandom(1 << 18))
    time.sleep(0.005)`, cluster.LoadConfig().Agent.RingDirectory))
}

// The kernel charges a page of tmpfs to the control group that allocates it, and cannot reclaim it without swap.
func TestScriptAllocatesNoRingPagesUnderMemoryLimit(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster := testcluster.Start(t)
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", limitMemory+`exec "$@"`, "sh",
		cluster.Binary, "record", "--required", python, "-ISc", `import glob, os, signal, sys
agent, ring, null = int(sys.argv[1]), glob.glob(sys.argv[2] + "/*.ring")[0], os.open(os.devnull, os.O_WRONLY)
os.kill(agent, signal.SIGSTOP)
initial_count = os.stat(ring).st_blocks
for _ in range(1024): os.write(null, bytes(1 << 16))
print((os.stat(ring).st_blocks - initial_count) >> 11)
os.kill(agent, signal.SIGCONT)`, strconv.Itoa(cluster.GetNode("agent").PID), cluster.LoadConfig().Agent.RingDirectory))
	mebibyteCount, err := strconv.Atoi(strings.TrimSpace(output))
	if err != nil || mebibyteCount > 1 {
		t.Errorf("the script allocated %q MiB of its limit of 64 MiB for the ring, expected at most 1", output)
	}
}

// The kernel itself executes an execveat that is relative to a directory.
func TestFailedUnrecordedExecLeavesTheAddressSpaceLimit(t *testing.T) {
	const script = `
import ctypes, mmap, resource
resource.setrlimit(resource.RLIMIT_AS, (128 << 20, 128 << 20))
print(ctypes.CDLL(None).syscall(322, 1, b"absent", None, None, 0), len(mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE)) >> 20)`
	if _, outcome := shimtest.Record(t, python, "-c", script); outcome.Stdout != "-1 32\n" {
		t.Errorf("the outcome is %+v, expected a failed exec and a mapping of 32 MiB", outcome)
	}
}

func TestAddressSpaceLimitOfAChildExcludesTheShim(t *testing.T) {
	const script = `
import resource, subprocess
child = subprocess.Popen(["sh", "-c", "read line; ls -d /"], stdin=subprocess.PIPE)
resource.prlimit(child.pid, resource.RLIMIT_AS, (100_000_000, 100_000_000))
print(*resource.prlimit(child.pid, resource.RLIMIT_AS), flush=True)
child.communicate(b"start\n")
print(child.returncode)`
	if _, outcome := shimtest.Record(t, python, "-c", script); outcome.Stdout != "100000000 100000000\n/\n0\n" {
		t.Errorf("the outcome is %+v, expected the limit that was set, and a child that runs under it", outcome)
	}
}

// The kernel itself executes an execveat that is relative to a directory.
func TestAddressSpaceLimitOfAnUnrecordedChildIsNotRaised(t *testing.T) {
	const script = `
import ctypes, os, resource
ready, start = os.pipe(), os.pipe()
if (pid := os.fork()) == 0:
    os.dup2(start[0], 0), os.dup2(ready[1], 9)
    argv = (ctypes.c_char_p * 4)(b"sh", b"-c", b"echo >&9; read line; ulimit -v", None)
    ctypes.CDLL(None).syscall(322, os.open("/bin", os.O_PATH), b"sh", argv, None, 0)
os.read(ready[0], 1)
resource.prlimit(pid, resource.RLIMIT_AS, (100 << 20, 100 << 20))
os.write(start[1], b"\n"), os.wait()`
	if _, outcome := shimtest.Record(t, python, "-c", script); outcome.Stdout != "102400\n" {
		t.Errorf("the outcome is %+v, expected the limit 102400", outcome)
	}
}
