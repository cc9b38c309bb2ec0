package recipes

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// createMemoryGroup returns the directory of a new control group with a memory limit of size bytes and no swap.
func createMemoryGroup(t *testing.T, size int) string {
	t.Helper()
	parent, limitName, swapName := "/sys/fs/cgroup", "memory.max", "memory.swap.max"
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	if match := regexp.MustCompile(`(?m)^\d+:memory:(.*)$`).FindSubmatch(memberships); match != nil {
		parent, limitName, swapName = parent+"/memory"+string(match[1]), "memory.limit_in_bytes", "memory.swappiness"
	}
	group := filepath.Join(parent, "reprise-test-"+rand.Text())
	if err := os.Mkdir(group, 0o755); err != nil {
		t.Skipf("the test needs a control group: %v", err)
	}
	t.Cleanup(func() {
		testcluster.WaitUntil(t, "the control group is empty", func() bool { return os.Remove(group) == nil })
	})
	if err := os.WriteFile(filepath.Join(group, limitName), fmt.Append(nil, size), 0o644); err != nil {
		t.Skipf("the test needs the memory controller: %v", err)
	}
	_ = os.WriteFile(filepath.Join(group, swapName), []byte("0"), 0o644) // the kernel may have no swap
	return group
}

// Each command fills its ring, which the agent cannot empty, and then waits for the others.
func TestRingsShareTheBudgetOfTheirMemoryLimit(t *testing.T) {
	const limit, commandCount = 256 << 20, 12
	for name, launcher := range map[string]string{"steps": "sudo", "scripts": "reprise record --required --run other"} {
		t.Run(name, func(t *testing.T) {
			home := testcluster.Start(t, "[agent]\nhost_ring_quota = '512MiB'")
			group := createMemoryGroup(t, limit)
			script := fmt.Sprintf(`cd /opt; mkfifo start stop; exec 8<>start 9<>stop
				count() { awk '$1 == "shmem" {print $2}' %[1]s/memory.stat; }
				for index in $(seq %[2]d); do
					(echo $BASHPID >%[1]s/cgroup.procs
					exec %[3]s sh -c ": >started.$index; read _ <start; head -c 24M /dev/urandom >/dev/null
						: >filled.$index; read _ <stop" 8<&- 9<&-) &
					until [ -e started.$index ]; do sleep 0.01; done
				done
				ls | head -c 0 | wc >/dev/null # the agent scans each new program
				before=$(count); kill -STOP %[4]d; seq %[2]d >&8
				until [ $(ls filled.* 2>/dev/null | wc -l) = %[2]d ] || [ $SECONDS -gt 60 ]; do sleep 0.05; done
				after=$(count)
				kill -CONT %[4]d; seq %[2]d >&9; wait
				echo $(ls filled.* | wc -l) $((after - before))`, group, commandCount, launcher, home.GetNode("agent").PID)
			output := testcluster.RequireOutput(t, newSudoCommand(t, home, "root", script))
			var filledCount, chargedSize int
			if _, err := fmt.Sscan(output, &filledCount, &chargedSize); err != nil || filledCount != commandCount ||
				chargedSize > limit/16 {
				t.Errorf("the script prints %q, expected %d commands whose rings take at most %d bytes of their limit",
					output, commandCount, limit/16)
			}
		})
	}
}

func TestStepsUseTheQuotaOfTheirScript(t *testing.T) {
	home := testcluster.Start(t, "[agent]\nscript_quota = '4MiB'")
	// ps returns once the agent has read the rings.
	testcluster.RequireOutput(t, newSudoCommand(t, home, "root", `for index in 1 2 3 4 5; do
		sudo sudo head -c 1500K /dev/urandom >/dev/null; reprise ps case >/dev/null 2>&1; done; true`))
	listing := home.RequireSuccess("ps", "case")
	if strings.Count(listing, "\nmain.head") > 2 || !strings.Contains(listing, "(overflow)") {
		t.Errorf("the run has the processes\n%s\nexpected a gap after two steps, which read and write 6 MB", listing)
	}
}
