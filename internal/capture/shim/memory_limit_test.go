package shim_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// In limitMemory, a tmpfs in a private mount namespace stands for the control groups.
const limitMemory = `
mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
echo $((64 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
`

func TestRingTakesHalfOfMemoryLimit(t *testing.T) {
	if memberships, _ := os.ReadFile("/proc/self/cgroup"); os.Getuid() != 0 || len(memberships) == 0 {
		t.Skip("the test needs root and control groups")
	}
	cluster := testcluster.Start(t)
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", limitMemory+`
exec "$0" record --required awk '/ring$/ { getline; print $2 }' /proc/self/smaps`, cluster.Binary))
	if kibibyteCount, err := strconv.Atoi(strings.TrimSpace(output)); err != nil || kibibyteCount < 32<<10 || kibibyteCount > 32<<10+4 {
		t.Errorf("the script maps %q KiB of the ring, expected 32 MiB and the header", output)
	}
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
	if mebibyteCount > 1 {
		err = fmt.Errorf("the script allocated %d MiB of its limit of 64 MiB for the ring", mebibyteCount)
	}
	knownissue.ExpectFailure(t, "ring-counts-against-memory-limit", "the script allocated", err)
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
