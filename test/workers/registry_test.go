package workers

import (
	"strings"
	"syscall"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

func TestWorkersAreFoundWithoutAList(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "single", "--", "/bin/echo", "output")
	waitForNotice := func(expected string, arguments ...string) {
		testcluster.WaitUntil(t, "the replay says "+expected, func() bool {
			result := f.RunCommand(arguments...)
			isReplayed := result.ExitStatus == driver.ExitReproduced && result.Stdout == "output\n"
			return strings.Contains(result.Stderr, expected) && isReplayed == strings.HasPrefix(expected, "using")
		})
	}
	waitForNotice("using 1 of 3 workers", "replay", "single", "--workers")
	waitForNotice("using 1 of 3 workers", "replay", "--workers", "single")
	waitForNotice("using 1 of 2 workers", "replay", "--workers", f.addresses[0], "single", "--workers", f.addresses[1])
	if findings := f.RunCommand("doctor").Stdout; !strings.Contains(findings, "3 workers with") {
		t.Errorf("doctor does not list the workers:\n%s", findings)
	}
	for _, worker := range f.workers {
		requireNoError(t, worker.Signal(syscall.SIGTERM))
	}
	waitForNotice("no worker has announced itself", "replay", "single", "--workers")
}
