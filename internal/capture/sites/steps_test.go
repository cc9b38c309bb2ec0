package sites

import (
	"bytes"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/testbed/require"
)

// scanFile returns the content of a file with its sites applied.
func scanFile(t *testing.T, path string) (original, patched []byte) {
	t.Helper()
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	sites, err := Scan(bytes.NewReader(original))
	require.NoError(t, err)
	patched = slices.Clone(original)
	for _, site := range sites {
		patched[site.Offset] = site.Value
	}
	return original, patched
}

func countSteps(code []byte) int {
	return bytes.Count(code, buildStepCounter()[stepEntryOffset:][:9]) // the increment
}

func TestEachLoopInstructionOfInterpretersIsStep(t *testing.T) {
	t.Parallel()
	for pattern, listHandlers := range map[string]handlerLister{
		"/usr/bin/python3":                           listPythonLoopHandlers,
		"$HOME/.pyenv/versions/*/lib/libpython3.*.0": listPythonLoopHandlers,
		"/usr/lib/x86_64-linux-gnu/libruby-*.so.?.?": listRubyLoopHandlers,
	} {
		paths, _ := filepath.Glob(os.ExpandEnv(pattern))
		for _, path := range paths {
			original, patched := scanFile(t, path)
			file, err := elf.NewFile(bytes.NewReader(original))
			require.NoError(t, err)
			handlers := listHandlers(loadImage(file, bytes.NewReader(original)), listExportedSymbols(file))
			expectedCount := len(slices.Compact(slices.Sorted(slices.Values(handlers))))
			hasRoom := newStubWriter(file, bytes.NewReader(original)).hasRoom(expectedCount * stubSize)
			if count := countSteps(patched); expectedCount == 0 || hasRoom && count < expectedCount {
				t.Errorf("%s has %d steps, expected one for each of its %d handlers", path, count, expectedCount)
			}
		}
	}
}

func TestOnlyCounterUpdatesWithUnusedFlagsAreSteps(t *testing.T) {
	t.Parallel()
	const load, store = "mov count(%rip), %r9d; ", "; mov %r9d, count(%rip); "
	for code, isStep := range map[string]bool{
		load + "add $1, %r9d" + store + "mov $1, %edi; call pthread_create": true,
		load + "add $1, %r9d" + store + "jz main":                           false,
		load + "add $1, %r9d" + store + "adc $0, %eax":                      false,
		load + "add $1, %r9d; call main" + store:                            false,
		load + "mov %edi, %r9d" + store:                                     false,
		"lock incl count(%rip)":                                             false,
	} {
		path := filepath.Join(t.TempDir(), "program")
		compiler := exec.CommandContext(t.Context(), "gcc", "-xassembler", "-o", path, "-")
		compiler.Stdin = strings.NewReader(".lcomm count, 4; .globl main; main: .cfi_startproc; " + code +
			"; ret; jmp pthread_create; .cfi_endproc\n")
		if output, err := compiler.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		if _, patched := scanFile(t, path); (countSteps(patched) == 1) != isStep {
			t.Errorf("%q has %d steps; one is expected: %v", code, countSteps(patched), isStep)
		}
	}
}

func TestClockCallsOfGoGetShortForm(t *testing.T) {
	t.Parallel()
	path, err := exec.LookPath("gofmt")
	require.NoError(t, err)
	original, patched := scanFile(t, path)
	shortForm := []byte{0x66, 0x90, 0xb8, 0xe4, 0, 0, 0, event.EscapeOpcode, 0x05}
	if count := bytes.Count(patched, shortForm) - bytes.Count(original, shortForm); count != 3 {
		t.Errorf("%d calls were shortened, expected one in nanotime1 and two in time.now", count)
	}
}
