package shim_test

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
)

func TestSiteWithTwoPredecessorsIsPatchedOnce(t *testing.T) {
	library, program := filepath.Join(t.TempDir(), "library.so"), filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "cc", "-shared", "-o", library, "testdata/joined_site.c"))
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "cc", "-DPROGRAM", "-o", program, "testdata/joined_site.c", library))
	if _, outcome := shimtest.Record(t, program); outcome.WaitStatus != 0 {
		t.Errorf("outcome is %+v", outcome)
	}
}

func TestWritableCodeStaysWritable(t *testing.T) {
	if _, outcome := shimtest.Record(t, python, "-c", `
import ctypes, mmap, os
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
call = ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(page)) + 64)
for _ in range(100):
    page[64:72] = bytes.fromhex("b827000000 0f05 c3")
    assert call() == os.getpid()`); outcome.WaitStatus != 0 {
		t.Errorf("outcome is %+v", outcome)
	}
}

// runCode is Python that defines call, which runs the machine code in argv[1] from offset 64 of page.
const runCode = `
import ctypes, mmap, os, sys
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE)
code, address = bytes.fromhex(sys.argv[1]), ctypes.addressof(ctypes.c_char.from_buffer(page))
page[64:64 + len(code)] = code
assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address), 4096, mmap.PROT_READ | mmap.PROT_EXEC) == 0
call = ctypes.CFUNCTYPE(ctypes.c_long)(address + 64)
`

// Since glibc 2.41 every call that can be cancelled goes through one of these two sites.
func TestCancellableSitesArePatched(t *testing.T) {
	for name, code := range map[string]string{
		"load":  "6a27 909090 488b442400 0f05 59 c3",   // push $39; mov 0(%rsp), %rax; syscall; pop %rcx; ret
		"store": "6a27 58 90 50 4c895c2400 0f05 59 c3", // push $39; pop %rax; push %rax; mov %r11, 0(%rsp); syscall; pop %rcx; ret
	} {
		const script = runCode + `print(all(call() == os.getpid() for _ in range(100)), hex(page[69]))`
		if _, outcome := shimtest.Record(t, python, "-c", script, code); outcome.Stdout != "True 0xe9\n" {
			t.Errorf("%s: outcome is %+v, expected a jump in place of the mov", name, outcome)
		}
	}
}

// Call 39 is mkdir on i386 and getpid on x86-64. A kernel without i386 calls raises SIGSEGV.
func TestCallOfAnotherArchitectureFails(t *testing.T) {
	_, outcome := shimtest.Record(t, python, "-c", runCode+`print(call())`, "b827000000 cd80 c3") // mov $39, %eax; int $0x80; ret
	if outcome.Stdout != "-38\n" && syscall.WaitStatus(outcome.WaitStatus).Signal() != syscall.SIGSEGV {
		t.Errorf("outcome is %+v, expected ENOSYS", outcome)
	}
}

func TestTrapsAndSignalsKeepRegisters(t *testing.T) {
	program := filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "cc", "-O2", "-o", program, "testdata/registers.c", "-lm"))
	if _, outcome := shimtest.Record(t, program); outcome.WaitStatus != 0 {
		t.Errorf("outcome is %+v", outcome)
	}
}
