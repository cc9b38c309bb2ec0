package shim_test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// A tmpfs in a private mount namespace stands for the control groups.
func TestRingTakesHalfOfMemoryLimit(t *testing.T) {
	if memberships, _ := os.ReadFile("/proc/self/cgroup"); os.Getuid() != 0 || len(memberships) == 0 {
		t.Skip("the test needs root and control groups")
	}
	cluster := testcluster.Start(t)
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", `
mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
echo $((64 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
exec "$0" record --required awk '/ring$/ { getline; print $2 }' /proc/self/smaps`, cluster.Binary))
	if kibibyteCount, err := strconv.Atoi(strings.TrimSpace(output)); err != nil || kibibyteCount < 32<<10 || kibibyteCount > 32<<10+4 {
		t.Errorf("the script maps %q KiB of the ring, expected 32 MiB and the header", output)
	}
}
