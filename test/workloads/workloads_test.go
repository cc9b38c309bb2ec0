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

// buildTools returns the directory of the workloads' tools, and skips the test unless the workloads are enabled.
func buildTools(t *testing.T) string {
	if !*isEnabled || os.Geteuid() != 0 {
		t.Skip("the workloads run only with -workloads, as root")
	}
	toolDirectory := t.TempDir()
	build := exec.Command("go", "build", "-o", toolDirectory, "./testbed/cmd/checktrace", "./testbed/cmd/delayproxy",
		"./testbed/cmd/device", "./testbed/cmd/router")
	build.Dir = testcluster.GetRepositoryRoot(t)
	testcluster.RequireOutput(t, build)
	return toolDirectory
}

// runModule runs a Python module, which must succeed and print each of expectedTexts.
func runModule(t *testing.T, arguments []string, expectedTexts ...string) {
	command := exec.Command("/usr/bin/python3", append([]string{"-m"}, arguments...)...)
	command.Dir = testcluster.GetRepositoryRoot(t)
	output, err := command.CombinedOutput()
	for _, expected := range expectedTexts {
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("the checks failed or did not print %q: %v\n%s", expected, err, output)
		}
	}
}

func TestWorkloadsReplayAfterCrashes(t *testing.T) {
	toolDirectory := buildTools(t)
	for _, workload := range []struct{ name, flags, lastCheck string }{
		{"mixed", "--rate 20 --tail 0 --measure replay2_cold", "verify: "},
		{"cron", "--rate 4", "passing starts replay identically"},
	} {
		t.Run(workload.name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"testbed.workloads", workload.name, "--hosts", "2", "--duration", "20",
				"--agent-setting", `admission_timeout = "1m"`, "--reprise", testcluster.GetBinary(t), "--tools", toolDirectory}
			runModule(t, append(arguments, strings.Fields(workload.flags)...), workload.lastCheck)
		})
	}
}

func TestMixedRunOnSeveralMachines(t *testing.T) {
	arguments := []string{"testbed.workloads.distributed.rehearsal", "--tools", buildTools(t), "--reprise", testcluster.GetBinary(t)}
	const flags = "--sites 2 --rate 1 --speedup 3 --failures 7 --tail 4 --readers 1 --measure replay10_cold" +
		" --checks processes logs counters verify"
	runModule(t, append(arguments, strings.Fields(flags)...),
		"ok        10 machines", "ok        replay10_cold", "ok        replay2_cold", "ok        verify: ")
}

func TestStartsOnSeveralMachines(t *testing.T) {
	arguments := []string{"testbed.workloads.distributed.rehearsal", "--starts", "--tools", buildTools(t),
		"--reprise", testcluster.GetBinary(t)}
	runModule(t, arguments, "ok        12 of 12 starts: recorded", "replays have the original output []")
}

func TestComparisonsDetectWrongResults(t *testing.T) {
	runModule(t, []string{"unittest", "testbed.workloads.comparisons_test"}, "\nOK\n")
}
