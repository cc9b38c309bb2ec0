package replay_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func requireOnlyCaveats(t *testing.T, log event.Log) {
	t.Helper()
	for _, process := range log.ListProcesses() {
		if process.CountCaveats() != len(process.Gaps) {
			t.Errorf("%s has the gaps %+v, expected only caveats", process.Name, process.Gaps)
		}
	}
}

// liburing reads the number of entries from the mapped ring.
func TestIOUringWithoutRequestsReplays(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-c", `
import ctypes, mmap, struct
libc, parameters = ctypes.CDLL(None), ctypes.create_string_buffer(120)
ring = libc.syscall(425, 100, parameters)
if ring >= 0:
    entry_count, offset = struct.unpack_from("I48xI", parameters)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, ring, None)
    print(entry_count, ctypes.c_uint32.from_address(address + offset).value)`)
	if recorded.Stdout == "" && recorded.Stderr == "" {
		t.Skip("the host forbids io_uring_setup")
	}
	if recorded.Stdout != "128 128\n" {
		t.Fatalf("recorded %+v, expected 128 entries in the parameters and in the ring", recorded)
	}
	requireOnlyCaveats(t, log)
	requireReproduced(t, log, recorded)
}

func TestIOUringSetupOfAnEarlierReleaseReplays(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, python, "-c",
		"import ctypes; print(ctypes.CDLL(None).syscall(425, 0, ctypes.create_string_buffer(120)))")
	index := slices.IndexFunc(log.Events[0], func(e event.Event) bool { return e.Call == unix.SYS_IO_URING_SETUP })
	clear(log.Events[0][index].Arguments[:])
	requireReproduced(t, log, recorded)
}

// The script allocates code as Erlang's JIT compiler does, and runs it.
const codeAllocator = `
import ctypes, mmap, os, sys
if sys.argv[2] == "forbidden" and ctypes.CDLL(None).prctl(65, 1, None, None, None):  # PR_SET_MDWE
    sys.exit("no PR_SET_MDWE")
try:
    file = os.memfd_create(sys.argv[1])
    os.ftruncate(file, 4096)
except PermissionError:
    code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(b"\xb8\x07\0\0\0\xc3")
    print("once", ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))())
else:
    print("twice")`

func TestGeneratedCodeIsMappedOnceWherePermitted(t *testing.T) {
	t.Parallel()
	erlang := filepath.Join(t.TempDir(), "beam.smp")
	if output, err := exec.CommandContext(t.Context(), "cp", python, erlang).CombinedOutput(); err != nil {
		t.Fatalf("cp: %v: %s", err, output)
	}
	for _, testCase := range []struct{ program, fileName, policy, expected string }{
		{erlang, "vmem", "permitted", "once 7\n"},
		{python, "doublemapper", "permitted", "once 7\n"},
		{python, "vmem", "permitted", "twice\n"},
		{erlang, "vmem", "forbidden", "twice\n"},
		{python, "doublemapper", "forbidden", "twice\n"},
	} {
		log, recorded := shimtest.Record(t, testCase.program, "-c", codeAllocator, testCase.fileName, testCase.policy)
		if strings.Contains(recorded.Stderr, "no PR_SET_MDWE") {
			t.Skip("the kernel lacks PR_SET_MDWE")
		}
		if recorded.Stdout != testCase.expected {
			t.Errorf("recorded %+v for %+v", recorded, testCase)
		} else if testCase.policy == "permitted" {
			requireReproduced(t, log, recorded)
		}
	}
}

// The bytes of rdrand follow the code, as they may in the data of any JIT compiler.
func TestGapNamesCodeThatIsMappedTwice(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-c", `
import ctypes, mmap, os
file = os.memfd_create("code")
os.write(file, b"\xb8\x01\0\0\0\xc3\x48\x0f\xc7\xf0".ljust(4096))
code = mmap.mmap(file, 4096, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
function = ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
alias = mmap.mmap(file, 4096)
alias[1] = 7
print(function())`)
	divergence := startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusGap).Divergence
	if divergence == nil || !strings.Contains(divergence.Gap.Detail, "through another mapping") {
		t.Errorf("the divergence is %+v, expected a gap that names the other mapping", divergence)
	}
}
