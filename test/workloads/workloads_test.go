// Package workloads runs the mixed run and the cron fleet of testbed/workloads at a small size, with their crashes.
package workloads

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

var isEnabled = flag.Bool("workloads", false, "run the workloads, whose planted failures need idle cores")

func TestWorkloadsReplayAfterCrashes(t *testing.T) {
	if !*isEnabled || os.Geteuid() != 0 {
		t.Skip("the workloads run only with -workloads, as root")
	}
	root, toolDirectory := testcluster.GetRepositoryRoot(t), t.TempDir()
	build := exec.Command("go", "build", "-o", toolDirectory, "./testbed/cmd/checktrace", "./testbed/cmd/delayproxy",
		"./testbed/cmd/device", "./testbed/cmd/router")
	build.Dir = root
	testcluster.RequireOutput(t, build)
	for _, workload := range []struct{ name, flags, lastCheck string }{
		{"mixed", "--rate 10 --speedup 2 --tail 12 --measure replay10_cold", "verify: "},
		{"cron", "--rate 4", "passing starts replay identically"},
	} {
		t.Run(workload.name, func(t *testing.T) {
			t.Parallel()
			command := exec.Command("/usr/bin/python3", "-m", "testbed.workloads", workload.name,
				"--hosts", "2", "--duration", "20", "--agent-setting", `admission_timeout = "1m"`,
				"--reprise", testcluster.GetBinary(t), "--tools", toolDirectory)
			command.Args, command.Dir = append(command.Args, strings.Fields(workload.flags)...), root
			output, err := command.CombinedOutput()
			if err != nil || !strings.Contains(string(output), workload.lastCheck) {
				t.Errorf("the checks failed or did not finish: %v\n%s", err, output)
			}
		})
	}
}
