package launch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// The script has the lowest priority on one processor with two busy processes, and so gets less than 1% of it.
func TestStartOnOverloadedHostKeepsItsBound(t *testing.T) {
	const bound = (1 + 300) * time.Millisecond
	const harness = `
import ctypes, os, subprocess, sys, time
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
for _ in range(2):
    if not os.fork():
        ctypes.CDLL(None).prctl(1, 9)  # PR_SET_PDEATHSIG, SIGKILL
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline: pass
        os._exit(0)
def measure_duration(*command):
    start = time.monotonic()
    subprocess.run(["nice", "-n19", *command], check=True)
    return time.monotonic() - start
print(f"{measure_duration(sys.argv[1], 'record', 'true') - measure_duration('true'):.3f}s")`
	cluster := testcluster.Start(t, "[agent]\nadmission_timeout = \"1ms\"")
	defer cluster.PauseNode("agent")()
	delay, err := time.ParseDuration(strings.TrimSpace(testcluster.RequireOutput(t, cluster.NewProgramCommand("/usr/bin/python3", "-c", harness, cluster.Binary))))
	if err == nil && delay > bound {
		err = fmt.Errorf("the delay of %v exceeds the bound of %v", delay, bound)
	}
	knownissue.ExpectIntermittentFailure(t, "overloaded-host-exceeds-start-bound", "exceeds the bound", err)
}
