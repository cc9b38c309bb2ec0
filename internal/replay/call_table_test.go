package replay_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
)

// The kernel is the oracle: see testdata/call_probe.c.
func TestCallTableNamesAllThatTheKernelWrites(t *testing.T) {
	t.Parallel()
	probe := filepath.Join(t.TempDir(), "call_probe")
	if output, err := exec.Command("cc", "-Wall", "-Werror", "-o", probe, "testdata/call_probe.c").CombinedOutput(); err != nil {
		t.Fatalf("compile the probe: %v\n%s", err, output)
	}
	native, err := exec.Command("unshare", "--map-root-user", probe, t.TempDir()).CombinedOutput()
	if err != nil {
		t.Fatalf("run the probe: %v\n%s", err, native)
	}
	log, recorded := shimtest.Record(t, "unshare", "--map-root-user", probe, t.TempDir())
	checksum := regexp.MustCompile(`\t\w+\n`)
	if expected, actual := checksum.ReplaceAllString(string(native), "\n"), checksum.ReplaceAllString(recorded.Stdout, "\n"); actual != expected {
		t.Fatalf("the recorded calls returned\n%s%s\nexpected\n%s", actual, recorded.Stderr, expected)
	}
	requireReproduced(t, log, recorded)

	// The kernel's log is not the test's to read, and the pseudo-calls are not the kernel's.
	isProbed := map[event.Call]bool{unix.SYS_SYSLOG: true}
	for _, e := range log.Events[0] {
		isProbed[e.Call] = true
	}
	for call := range event.CallSignal {
		spec := call.GetSpec()
		if !isProbed[call] && (hasOutput(spec) || slices.ContainsFunc(spec.Variants, func(variant event.Variant) bool { return hasOutput(&variant.Spec) })) {
			t.Errorf("%v writes memory, and the probe does not make it", call)
		}
	}
}

func hasOutput(spec *event.Spec) bool {
	return slices.ContainsFunc(spec.Buffers, func(buffer event.BufferSpec) bool { return buffer.Direction != event.DirectionIn })
}

// The kernel's copy of the auxiliary vector is the shim's. Rust's rustix reads the images that it names.
func TestAuxiliaryVectorIsTheProgramsOwn(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-c", `
import ctypes
PR_GET_AUXV, AT_BASE, AT_SYSINFO_EHDR = 0x41555856, 7, 33
vector = (ctypes.c_ulong * 128)()
assert ctypes.CDLL(None).prctl(PR_GET_AUXV, vector, ctypes.sizeof(vector), 0, 0) > 0
entries = dict(zip(vector[::2], vector[1::2]))
print(ctypes.string_at(entries[AT_BASE] + 1, 3), AT_SYSINFO_EHDR in entries)`)
	if expected := "b'ELF' False\n"; recorded.Stdout != expected {
		t.Fatalf("recorded %+v, expected the output %q", recorded, expected)
	}
	requireReproduced(t, log, recorded)
}
