package shim_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"reprise/internal/shim/shimtest"
	"reprise/internal/testcluster"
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

func TestTrapsAndSignalsKeepRegisters(t *testing.T) {
	program := filepath.Join(t.TempDir(), "program")
	testcluster.RequireOutput(t, exec.CommandContext(t.Context(), "cc", "-O2", "-o", program, "testdata/registers.c", "-lm"))
	if _, outcome := shimtest.Record(t, program); outcome.WaitStatus != 0 {
		t.Errorf("outcome is %+v", outcome)
	}
}
