package launch_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/launch"
	"reprise/internal/fleet/testcluster"
)

const printState = `ulimit -aS; ulimit -aH; env --list-signal-handling true 2>&1; env | cksum; exit 7`

func runUnderLimit(t *testing.T, cluster *testcluster.Cluster, limit string, argv ...string) testcluster.Result {
	t.Helper()
	arguments := append([]string{"-c", fmt.Sprintf(`trap '' USR1 SYS; ulimit %s; exec "$@"`, limit), "bash"}, argv...)
	return testcluster.CaptureResult(t, cluster.NewProgramCommand("bash", arguments...))
}

func TestCommandIsRecordedUnderLimits(t *testing.T) {
	cluster := testcluster.Start(t)
	for index, limit := range []string{"-v 240000", "-v 300000", "-v 1200000", "-v 8000000", "-Sv 40000", "-Sv 12000", "-d 100000", "-Sd 4000", "-Sn 10"} {
		run := fmt.Sprint("run", index)
		native := runUnderLimit(t, cluster, limit, "bash", "-c", printState)
		if recorded := runUnderLimit(t, cluster, limit, cluster.Binary, "record", "--required", "--run", run, "bash", "-c", printState); recorded != native {
			t.Errorf("ulimit %s: recorded %+v, native %+v", limit, recorded, native)
		}
		cluster.RequireSuccess("replay", run)
	}
}

func TestFailureToStartTheShimIsRefusal(t *testing.T) {
	cluster := testcluster.Start(t)
	if result := runUnderLimit(t, cluster, "-f 8", cluster.Binary, "record", "--run", "limited", "echo", "started"); result.Stdout != "started\n" {
		t.Fatalf("result is %+v", result)
	}
	if dump := cluster.RequireSuccess("dump", "limited"); !strings.Contains(dump, "refused") {
		t.Errorf("dump is %q, expected a refused gap", dump)
	}
}

func TestCommandKeepsRepeatedVariablesAndParentDeathSignal(t *testing.T) {
	cluster := testcluster.Start(t)
	const start = `
import ctypes, os, sys
def to_array(strings): return (ctypes.c_char_p * (len(strings) + 1))(*map(os.fsencode, strings))
libc = ctypes.CDLL(None)
libc.prctl(1, 15)
libc.execve(os.fsencode(sys.argv[1]), to_array(sys.argv[1:]), to_array(["A=1", "A=2", "REPRISE_HOME=" + os.environ["REPRISE_HOME"]]))`
	for expected, argv := range map[string][]string{"A=1\nA=2\n": {"/usr/bin/env"}, "Parent death signal: TERM": {"/usr/bin/setpriv", "--dump"}} {
		command := cluster.NewProgramCommand("/usr/bin/python3", append([]string{"-c", start, cluster.Binary, "record", "--required"}, argv...)...)
		if output := testcluster.RequireOutput(t, command); !strings.Contains(output, expected) {
			t.Errorf("%v printed %q, expected %q", argv, output, expected)
		}
	}
}

func TestScriptKeepsItsAddressSpace(t *testing.T) {
	cluster := testcluster.Start(t)
	result := runUnderLimit(t, cluster, "-v 300000", cluster.Binary, "record", "--required", "/usr/bin/python3", "-c", "import mmap; mmap.mmap(-1, 260 << 20, mmap.MAP_PRIVATE)")
	if result.ExitStatus != 0 {
		t.Errorf("result is %+v", result)
	}
}

func TestCommandBelowRuntimeLimitsLeavesGap(t *testing.T) {
	cluster := testcluster.Start(t, "[recording]\nexclude = ['skipped']")
	for index, limit := range []string{"-v 100000", "-v 8000", "-d 40000", "-n 10"} {
		run := fmt.Sprint("run \"", index)
		runUnderLimit(t, cluster, limit, cluster.Binary, "record", "--run", run, "--name=skipped", "true")
		runUnderLimit(t, cluster, limit, "env", "REPRISE_RUN="+run, cluster.Binary, "record", "--label", "a=b", "--", "echo", strings.Repeat("\\\n", 50_000), "last")
		testcluster.WaitUntil(t, "the run exists", func() bool { return cluster.RunCommand("seal", run).ExitStatus == 0 }) // record waits only 300 ms for its file
		if dump := cluster.RequireSuccess("dump", run); strings.Count(dump, "\n") != 1 || !strings.Contains(dump, "echo") || !strings.Contains(dump, "GAP refused") || !strings.Contains(dump, "ulimit "+limit[:2]) {
			t.Errorf("ulimit %s: dump is %q, expected only a refused gap of echo", limit, dump)
		}
	}
}

func TestCommandRunsUnrecordedBelowRuntimeLimits(t *testing.T) {
	cluster := testcluster.New(t)
	_, err := os.Stat("/dev/log")
	hasSyslog := err == nil
	for _, limit := range []string{"-v 100000", "-v 40000", "-v 8000", "-d 40000", "-d 4000", "-n 10"} {
		native := runUnderLimit(t, cluster, limit, "bash", "-c", printState)
		for _, flags := range [][]string{{}, {"--"}, {"--run", "--required", "--name=a", "--name", "b", "--label", "c=d"}} {
			result := runUnderLimit(t, cluster, limit, append(append([]string{cluster.Binary, "record"}, flags...), "bash", "-c", printState)...)
			if result.Stdout != native.Stdout || result.ExitStatus != native.ExitStatus || !hasSyslog && !strings.Contains(result.Stderr, "runs unrecorded") {
				t.Errorf("ulimit %s, flags %q: result is %+v, native %+v", limit, flags, result, native)
			}
		}
		if result := runUnderLimit(t, cluster, limit, cluster.Binary, "record", "--required", "echo", "started"); result.ExitStatus != launch.ExitNotRecorded ||
			result.Stdout != "" || !strings.Contains(result.Stderr, "ulimit "+limit[:2]) {
			t.Errorf("ulimit %s with --required: result is %+v", limit, result)
		}
		if result := runUnderLimit(t, cluster, limit, cluster.Binary, "record", "/missing"); result.ExitStatus != 127 {
			t.Errorf("ulimit %s with a missing command: result is %+v", limit, result)
		}
	}
}

func TestRequiredRefusesAProgramThatCannotBeRecorded(t *testing.T) {
	cluster, path := testcluster.Start(t), t.TempDir()+"/echo"
	testcluster.RequireOutput(t, cluster.NewProgramCommand("install", "-m", "4755", "/bin/echo", path))
	for _, argv := range [][]string{{path, "started"}, {"env", "A=1", path, "started"}} {
		result := cluster.RunCommand(append([]string{"record", "--required", "--"}, argv...)...)
		if result.ExitStatus != launch.ExitNotRecorded || result.Stdout != "" || !strings.Contains(result.Stderr, "setuid") {
			t.Errorf("%q with --required: result is %+v", argv, result)
		}
		if output := cluster.RequireSuccess(append([]string{"record", "--"}, argv...)...); output != "started\n" {
			t.Errorf("%q printed %q", argv, output)
		}
	}
}

func TestNodesThatRecordStartsGetItsEnvironment(t *testing.T) {
	for _, variables := range [][]string{{}, {"GOMAXPROCS=3"}} {
		cluster := testcluster.New(t)
		testcluster.RequireOutput(t, cluster.NewProgramCommand("env", slices.Concat([]string{"-u", "GOMAXPROCS"}, variables, []string{cluster.Binary, "record", "true"})...))
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", cluster.GetNode("agent").PID))
		actual := slices.DeleteFunc(strings.Split(string(content), "\x00"), func(variable string) bool { return !strings.HasPrefix(variable, "GOMAXPROCS=") })
		if err != nil || !slices.Equal(actual, variables) {
			t.Errorf("the agent has the variables %q with error %v, expected %q", actual, err, variables)
		}
	}
}

func TestGoVariablesApplyOnlyToTheCommand(t *testing.T) {
	cluster := testcluster.Start(t)
	result := testcluster.CaptureResult(t, cluster.NewProgramCommand("env", "GOMEMLIMIT=1G", "GODEBUG=inittrace=1", cluster.Binary, "record", "--required", "printenv", "GOMEMLIMIT", "GODEBUG"))
	if result != (testcluster.Result{Stdout: "1G\ninittrace=1\n"}) {
		t.Errorf("result is %+v, expected only the two values", result)
	}
}
