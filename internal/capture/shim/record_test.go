package shim_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
)

const python = "/usr/bin/python3"

func TestMain(m *testing.M) { shimtest.RunMain(m) }

// The kernel is the oracle: each command prints the same with and without the shim.
func TestRecordingDoesNotChangeCommand(t *testing.T) {
	directory := t.TempDir()
	for name, script := range map[string]string{
		"descriptors":       `ls /proc/self/fd`,
		"command line":      `tr '\0' ' ' < /proc/$$/cmdline; cat /proc/$$/comm; readlink /proc/self/exe`,
		"ignored signals":   `trap '' USR1 PIPE; bash -c 'grep -E "SigIgn|SigBlk" /proc/self/status; trap -p'`,
		"reserved masks":    `env --ignore-signal=SYS --block-signal=STKFLT env --list-signal-handling true 2>&1`,
		"interpreter line":  `cd "$0"; printf '#!/bin/echo  a b \n' > first; echo '#!./first' > second; chmod +x first second; ./second c`,
		"interpreter depth": `cd "$0"; p=/bin/echo; for n in 1 2 3 4 5 6; do printf '#!%s a ' $p > $n; chmod +x $n; p=./$n; env $p 2>&1; done; true`,
		"exec errors":       `cd "$0"; echo '#!/missing' > broken; : > plain; chmod +x broken; for c in ./broken ./plain ./none /; do env $c 2>&1; echo $?; done`,
		"file size limit":   `ulimit -f 1; seq 100000 | sort -n | tail -1`,
		"descriptor limit":  `ulimit -n 5; /bin/echo within the limit`,
		"memory limit":      `ulimit -v 100000; ulimit -v; /bin/echo within the limit; perl -e '$x = "a" x 2e8' 2>&1; ulimit -v 200000 2>&1; echo $?`,
		"executable link":   `realpath /proc/self/exe; /usr/bin/python3 -c 'import os; print(os.path.realpath("/proc/self/exe"), os.path.islink("/proc/self/exe"))'`,
		"many arguments":    `/bin/echo $(seq 100000) | wc -c`,
		"reserved signals":  `trap 'echo caught' SYS STKFLT; kill -SYS $$; kill -STKFLT $$; bash -c 'kill -SYS $$' 2>&1; echo $?`,
	} {
		t.Run(name, func(t *testing.T) {
			argv := []string{"bash", "-c", script, directory}
			native, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).Output()
			if err != nil {
				t.Fatal(err)
			}
			if _, recorded := shimtest.Record(t, argv...); recorded.Stdout != string(native) || recorded.WaitStatus != 0 {
				t.Errorf("recorded %+v, native output %q", recorded, native)
			}
		})
	}
}

func TestScriptSurvivesChrootAndNewUser(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("chroot and setuid need root")
	}
	log, outcome := shimtest.Record(t, python, "-c", `
import os, sys
if not os.fork():
    os.setuid(54321)
    os.execv("/bin/echo", ["echo", "unrecorded"])
os.wait()
os.chroot(sys.argv[1])
if not os.fork():
    os.write(1, b"recorded")
    os._exit(0)
os.wait()`, t.TempDir())
	if outcome.Stdout != "unrecorded\nrecorded" || outcome.WaitStatus != 0 {
		t.Fatalf("outcome is %+v", outcome)
	}
	if !hasCall(log.Events[1], event.CallUnrecordedExec) || !hasCall(log.Events[2], unix.SYS_WRITE) {
		t.Error("expected the first child to be marked as unrecorded and the second to be recorded")
	}
	if gaps := log.ListProcesses()[1].Gaps; len(gaps) != 1 {
		t.Errorf("the first child has gaps %+v, expected one", gaps)
	}
}

func TestExecThatLosesTheShimIsGap(t *testing.T) {
	for detail, script := range map[string]string{
		"no such file":        `rm "$(grep -m 1 -o '/.*ring$' /proc/$$/maps)"; exec /bin/echo done`,
		"too many open files": `ulimit -n 4; exec /bin/echo done`,
	} {
		if os.Getuid() != 0 { // the shim then opens its descriptors before the process lowers its own limit
			script = strings.Replace(script, "ulimit -n 4", "prlimit --pid $$ --nofile=4", 1)
		}
		log, outcome := shimtest.Record(t, "bash", "-c", script)
		if gaps := log.ListProcesses()[0].Gaps; outcome.Stdout != "done\n" || len(gaps) != 1 || !strings.Contains(gaps[0].Detail, detail) {
			t.Errorf("%s has outcome %+v and gaps %+v, expected one with %q", script, outcome, gaps, detail)
		}
	}
}

func TestThreadPoolVariablesHaveDefaults(t *testing.T) {
	_, outcome := shimtest.Record(t, "env", "-i", "GOMP_SPINCOUNT=7", python, "-c", `
import ctypes, os
getenv = ctypes.CDLL(None).getenv
getenv.restype = ctypes.c_char_p
print(getenv(b"OPENBLAS_NUM_THREADS"), getenv(b"GOMP_SPINCOUNT"), getenv(b"OTHER"), os.getenv("OPENBLAS_NUM_THREADS"))`)
	if expected := "b'1' b'7' None None\n"; outcome.Stdout != expected {
		t.Errorf("outcome is %+v, expected output %q", outcome, expected)
	}
}

func TestMissingInterpreterIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "script")
	if err := exec.CommandContext(t.Context(), "sh", "-c", `echo '#!/missing' > "$0"; chmod +x "$0"`, path).Run(); err != nil {
		t.Fatal(err)
	}
	if _, outcome := shimtest.Record(t, path); outcome.WaitStatus != 127<<8 || !strings.Contains(outcome.Stderr, path+": it or its interpreter") {
		t.Errorf("outcome is %+v, expected exit status 127 and the path", outcome)
	}
}

func hasCall(events []event.Event, call event.Call) bool {
	return slices.ContainsFunc(events, func(e event.Event) bool { return e.Call == call })
}

func TestAddressesStayRandom(t *testing.T) {
	if setting, _ := os.ReadFile("/proc/sys/kernel/randomize_va_space"); string(setting) != "2\n" {
		t.Skip("the kernel does not randomize addresses")
	}
	var layouts [3][]string // older kernels choose the heap from only 8,192 addresses
	for index := range layouts {
		_, outcome := shimtest.Record(t, "grep", "-E", `grep|libc|ld-linux|heap|stack`, "/proc/self/maps")
		layouts[index] = strings.Split(strings.TrimSpace(outcome.Stdout), "\n")
	}
	for _, mapping := range layouts[0] {
		if slices.Contains(layouts[1], mapping) && slices.Contains(layouts[2], mapping) {
			t.Errorf("three recordings have the same mapping %q", mapping)
		}
	}
}

func TestOverflowIsCountedExactly(t *testing.T) {
	argv := []string{"perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" x 100 for 1 .. 20000; print "done"`}
	complete, _ := shimtest.Record(t, argv...)
	options := shimtest.Options{Ring: ring.DefaultParameters, IsDrainDelayed: true}
	options.Ring.ChunkLimit = 8
	log, outcome := shimtest.RecordWith(t, options, argv...)
	process := log.ListProcesses()[0]
	if outcome.Stdout != "done" || len(process.Gaps) != 1 || process.Gaps[0].Kind != event.GapOverflow {
		t.Fatalf("outcome is %+v with gaps %+v, expected one overflow", outcome, process.Gaps)
	}
	if total, expected := process.AccessCount+uint64(process.Gaps[0].AccessCount), complete.ListProcesses()[0].AccessCount; total != expected {
		t.Errorf("saved and marked accesses add up to %d, expected %d", total, expected)
	}
}

func TestUncapturedEffectsAreGaps(t *testing.T) {
	for detail, script := range map[string]string{
		"shared writable memory": `import mmap; mmap.mmap(-1, 4096)`,
		"vmsplice(":              `import ctypes, os; source, sink = os.pipe(); os.write(sink, b"x"); byte = ctypes.c_char(); assert ctypes.CDLL(None).vmsplice(source, (ctypes.c_long * 2)(ctypes.addressof(byte), 1), 1, 0) == 1`,
		"pkey_mprotect(0x0, 0x0) is not supported": `import ctypes; ctypes.CDLL(None).syscall(329, 0, 0, 0, -1)`,
	} {
		log, _ := shimtest.Record(t, python, "-c", script)
		if gaps := log.ListProcesses()[0].Gaps; len(gaps) != 1 || gaps[0].Kind != event.GapUnsupportedCall || !strings.Contains(gaps[0].Detail, detail) {
			t.Errorf("%s has gaps %+v, expected one with %q", script, gaps, detail)
		}
	}
}

func TestUnwatchedPIDNamespaceIsGap(t *testing.T) {
	const script = `
import ctypes, os, signal
assert ctypes.CDLL(None).unshare(0x30000000) == 0
source, sink = os.pipe()
first = os.fork() or os.write(sink, b"x") and signal.pause()
os.read(source, 1)
os.waitpid(os.fork() or os._exit(0), 0)
os.kill(first, signal.SIGKILL)
os.wait()`
	// Only the second child joins a namespace, but an earlier agent watches neither.
	for features, expected := range map[event.Features][3]int{event.AllFeatures: {0, 0, 1}, event.FeaturePIDNamespaces - 1: {1, 1, 1}} {
		options := shimtest.Options{Ring: ring.DefaultParameters}
		options.Ring.Features = features
		log, _ := shimtest.RecordWith(t, options, python, "-c", script)
		for index, process := range log.ListProcesses() {
			if gaps := process.Gaps; len(gaps) != expected[index] || len(gaps) > 0 && !strings.Contains(gaps[0].Detail, "PID namespace") {
				t.Errorf("with features %#x, %s has gaps %+v, expected %d", features, process.Name, gaps, expected[index])
			}
		}
	}
}

// Most times are extrapolated from a reading of the clock.
func TestEventTimesNeverDecrease(t *testing.T) {
	log, _ := shimtest.Record(t, "dd", "if=/dev/zero", "of=/dev/null", "bs=1", "count=20000")
	var previous int64
	for _, e := range log.Events[0] {
		if e.Time != 0 && e.Time < previous {
			t.Fatalf("event %d has time %d, after %d", e.Index, e.Time, previous)
		}
		previous = max(previous, e.Time)
	}
}

func TestOpenBLASGetsOneThread(t *testing.T) {
	_, outcome := shimtest.Record(t, "env", "OPENBLAS_NUM_THREADS=4", python, "-c", `
import ctypes
getenv = ctypes.CDLL(None).getenv
getenv.restype = ctypes.c_char_p
print(*[getenv(b"OPENBLAS_" + name) for name in (b"NUM_THREADS", b"THREAD_TIMEOUT", b"DEFAULT_NUM_THREADS", b"NUM_THREADS", b"NUM_THREADS")])`)
	if expected := "b'4' None None b'1' b'4'\n"; outcome.Stdout != expected { // the three in the middle are the calls of openblas_read_env
		t.Errorf("outcome is %+v, expected output %q", outcome, expected)
	}
}
