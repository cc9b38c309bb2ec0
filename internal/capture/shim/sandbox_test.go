package shim_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/testbed/knownissue"
)

func TestFilterThatPrecedesRecordKillsNoProcess(t *testing.T) {
	cluster := testcluster.Start(t)
	for call, isRecorded := range map[event.Call]bool{
		unix.SYS_EXECVEAT: true, unix.SYS_STATX: true, unix.SYS_SENDMSG: true, unix.SYS_SETRLIMIT: true,
		unix.SYS_OPEN: false, unix.SYS_FGETXATTR: false, unix.SYS_TIMER_CREATE: false,
		unix.SYS_MEMFD_CREATE: false, unix.SYS_SOCKET: false, unix.SYS_CONNECT: false, unix.SYS_EPOLL_CREATE1: false,
		unix.SYS_FACCESSAT2: false,
	} {
		for index, launcher := range [][]string{{"env"}, getUnprivilegedLauncher(t)} {
			run := fmt.Sprint(call, "-", index)
			arguments := append(launcher[1:], python, "-c", filterWrapper, fmt.Sprint(int(call)), cluster.Binary, "record", "--run", run,
				"sh", "-c", "/bin/echo child; echo $?")
			recorded := testcluster.CaptureResult(t, cluster.NewProgramCommand(launcher[0], arguments...))
			if recorded.Stdout != "child\n0\n" {
				t.Errorf("%s: the result is %+v, expected the native output", run, recorded)
			}
			testcluster.WaitUntil(t, run+" is saved", func() bool { return cluster.RunCommand("dump", run).Stdout != "" })
			replayed := cluster.RunCommand("replay", run)
			isRefused := strings.Contains(cluster.RunCommand("dump", run).Stdout, "kills the process at "+call.String())
			if isRefused == isRecorded || (replayed.Stdout == recorded.Stdout) != isRecorded {
				t.Errorf("%s: refused: %t, and the replay is %+v", run, isRefused, replayed)
			}
		}
	}
}

// The command makes none of these calls.
func TestFilterAgainstCallsOfTheProbeKillsNoProcess(t *testing.T) {
	cluster := testcluster.Start(t)
	recordUnderFilter := func(call event.Call) testcluster.Result {
		return testcluster.CaptureResult(t, cluster.NewProgramCommand("unshare", "--map-root-user", "--pid", "--fork", "sh", "-c", `"$@"; exit`, "sh",
			python, "-c", filterWrapper, fmt.Sprint(int(call)), cluster.Binary, "record", "--run", call.String(), "echo", "started"))
	}
	for call, expected := range map[event.Call]string{
		unix.SYS_MREMAP: `"started\n"`, unix.SYS_PRCTL: "kills the process at prctl", unix.SYS_WAIT4: "kills the process at wait4",
		unix.SYS_EXIT: "kills the process at exit",
	} {
		if recorded := recordUnderFilter(call); recorded.Stdout != "started\n" {
			t.Fatalf("%v: the result is %+v, expected the native output", call, recorded)
		}
		testcluster.WaitUntil(t, expected, func() bool { return strings.Contains(cluster.RunCommand("dump", call.String()).Stdout, expected) })
	}
	var err error
	if recorded := recordUnderFilter(unix.SYS_CLONE); recorded.Stdout == "" {
		err = fmt.Errorf("the command did not start: %+v", recorded)
	}
	knownissue.ExpectFailure(t, "filter-against-clone-kills-record", "did not start", err)
}

func TestRefusedScriptStartsUnderFilterAgainstSetpriority(t *testing.T) {
	cluster := testcluster.Start(t)
	command := cluster.NewProgramCommand(python, "-c", filterWrapper, fmt.Sprint(unix.SYS_SETPRIORITY),
		python, "-c", filterWrapper, fmt.Sprint(unix.SYS_MEMFD_CREATE), cluster.Binary, "record", "echo", "started")
	if output := testcluster.RequireOutput(t, command); output != "started\n" {
		t.Errorf("the output is %q", output)
	}
}

func TestFilterThatFailsCallDoesNotChangeScript(t *testing.T) {
	cluster := testcluster.Start(t)
	wrapper := strings.Replace(filterWrapper, "0x80000000", fmt.Sprint(unix.SECCOMP_RET_ERRNO|int(unix.EPERM)), 1)
	for call, expectedReplay := range map[event.Call]string{
		unix.SYS_FACCESSAT2: "child\n0\n", unix.SYS_EVENTFD2: "denies eventfd2", unix.SYS_STAT: "denies stat",
	} {
		recorded := testcluster.CaptureResult(t, cluster.NewProgramCommand(python, "-c", wrapper, fmt.Sprint(int(call)),
			cluster.Binary, "record", "--run", call.String(), "sh", "-c", "/bin/echo child; echo $?"))
		if recorded.Stdout != "child\n0\n" {
			t.Fatalf("%v: the result is %.300v, expected the native output", call, recorded)
		}
		testcluster.WaitUntil(t, "the replay has "+expectedReplay, func() bool {
			replayed := cluster.RunCommand("replay", call.String())
			return strings.Contains(replayed.Stdout+replayed.Stderr, expectedReplay)
		})
	}
}

func TestExecIsNativeAfterLandlockIfTheKernelCannotCheckIt(t *testing.T) {
	shim.SkipWithoutLandlock(t)
	for denied, expectedGapCount := range map[shim.Capabilities]int{0: 0, shim.CapabilityExecCheck: 1} {
		options := shimtest.Options{Ring: ring.DefaultParameters, Denied: denied}
		log, outcome := shimtest.RecordWith(t, options, python, "-c", shim.LandlockWrapper, "/bin/echo", "child")
		if actual, _ := shim.FindDeniedCapabilities(); actual&shim.CapabilityExecCheck != 0 {
			expectedGapCount = 1
		}
		if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "child\n" || len(gaps) != expectedGapCount {
			t.Errorf("the outcome is %+v with the gaps %v, expected the output child and %d gaps", outcome, gaps, expectedGapCount)
		}
	}
}

// getLauncherWithoutUserNamespaces sets a limit that applies only inside a new namespace, and uses it up.
func getLauncherWithoutUserNamespaces(t *testing.T) []string {
	t.Helper()
	const script = `echo 1 >/proc/sys/user/max_user_namespaces; exec "$@"`
	return append([]string{"unshare", "--map-root-user", "sh", "-c", script, "sh"}, getUnprivilegedLauncher(t)...)
}

func TestProgramWithoutExecutableLinkSurvivesOverwrite(t *testing.T) {
	filtered := append(getUnprivilegedLauncher(t), python, "-c", filterWrapper, fmt.Sprint(unix.SYS_REBOOT))
	for _, launcher := range [][]string{getLauncherWithoutUserNamespaces(t), filtered} {
		for _, upgrade := range []string{"cp -f /bin/false tool", "truncate -s 0 tool"} {
			_, outcome := shimtest.RecordWith(t, shimtest.Options{Ring: ring.DefaultParameters, Launcher: launcher}, "sh", "-c",
				`cd "$0"; cp /bin/bash tool; exec ./tool -c "$1; echo old version"`, t.TempDir(), upgrade)
			if outcome.Stdout != "old version\n" || outcome.WaitStatus != 0 {
				t.Errorf("after %q with launcher %v the outcome is %+v", upgrade, launcher, outcome)
			}
		}
	}
}

func TestDoctorWarnsWithoutExecutableLink(t *testing.T) {
	cluster := testcluster.Start(t)
	for expected, launcher := range map[bool][]string{false: getUnprivilegedLauncher(t), true: getLauncherWithoutUserNamespaces(t)} {
		result := testcluster.CaptureResult(t, cluster.NewProgramCommand(launcher[0], append(launcher[1:], cluster.Binary, "doctor")...))
		mode, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
		if strings.Contains(result.Stdout, "pidof") != (expected || mode > 0) {
			t.Errorf("doctor printed %+v, expected a warning: %t", result, expected)
		}
	}
}
