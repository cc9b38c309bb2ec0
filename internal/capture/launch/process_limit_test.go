package launch_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// limitedLauncher executes argv[2:] with room for argv[1] more tasks. The limit counts those of the real user, and does not apply with capabilities.
const limitedLauncher = `
import os, resource, sys
os.setresuid(3_000_000 + os.getpid(), 0, 0)
resource.setrlimit(resource.RLIMIT_NPROC, (20, 20))
for _ in range(19 - int(sys.argv[1])): os.fork() or os._exit(0)
os.execvp("setpriv", ["setpriv", "--bounding-set=-sys_admin,-sys_resource", *sys.argv[2:]])`

func TestCommandRunsNearTheProcessLimit(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("setresuid needs root")
	}
	cluster := testcluster.Start(t)
	for freeCount := range 3 {
		run := fmt.Sprint("run", freeCount)
		command := cluster.NewProgramCommand("/usr/bin/python3", "-c", limitedLauncher, fmt.Sprint(freeCount), cluster.Binary, "record", "--run", run, "echo", "started")
		if output := testcluster.RequireOutput(t, command); output != "started\n" {
			t.Errorf("with %d free tasks the output is %q", freeCount, output)
		}
		testcluster.WaitUntil(t, "the run has the refusal", func() bool { return strings.Contains(cluster.RunCommand("dump", run).Stdout, "process limit") })
	}
}

// recordOnHungDisk returns the output of the command and the number of refusals in memory. socketName is the file that exists in the run directory.
func recordOnHungDisk(t *testing.T, socketName string, timeoutSeconds int) testcluster.Result {
	t.Helper()
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Getuid() != 0 {
		t.Skip("the mount needs root and /dev/fuse")
	}
	const host = `
import ctypes, os, subprocess, sys
os.chdir(sys.argv[1])
subprocess.run("mkdir data run && mount -t tmpfs none run && mkdir run/agent.sock.refusals && touch run/" + sys.argv[2], shell=True, check=True)
options = b"fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other" % os.open("/dev/fuse", os.O_RDWR)
assert ctypes.CDLL(None).mount(b"hung", b"data", b"fuse", 0, options) == 0
subprocess.run(sys.argv[4:], env=os.environ | {"REPRISE_HOME": sys.argv[1]}, timeout=int(sys.argv[3]))
print(len(os.listdir("run/agent.sock.refusals")))`
	cluster := testcluster.New(t)
	command := cluster.NewProgramCommand("unshare", "--mount", "/usr/bin/python3", "-c", host, t.TempDir(), socketName, fmt.Sprint(timeoutSeconds),
		"/usr/bin/python3", "-c", limitedLauncher, "0", "prlimit", "--nproc=1", cluster.Binary, "record", "echo", "started")
	return testcluster.CaptureResult(t, command)
}

func TestHungDiskDoesNotDelayCommandAtTheProcessLimit(t *testing.T) {
	if result := recordOnHungDisk(t, "agent.sock", 30); result.ExitStatus != 0 || result.Stdout != "started\n1\n" {
		t.Errorf("the result is %+v, expected the output of the command and one refusal", result)
	}
}

func TestHungDiskWithoutAgentDoesNotDelayCommandAtTheProcessLimit(t *testing.T) {
	if result := recordOnHungDisk(t, "other.sock", 4); result.ExitStatus != 0 || result.Stdout != "started\n1\n" {
		t.Errorf("the result is %+v, expected the output of the command and one refusal", result)
	}
}
