package replay_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/testbed/knownissue"
)

func TestStackThatGrowsAndBecomesExecutableIsReproduced(t *testing.T) {
	t.Parallel()
	var limit unix.Rlimit
	if requireNoError(t, unix.Getrlimit(unix.RLIMIT_STACK, &limit)); limit.Max < 1<<30 {
		t.Skipf("the hard stack limit is %d, expected at least 1 GiB", limit.Max)
	}
	program := runCompiler(t, `printf %s "$1" | gcc -xc -o "$0" -`, `
#include <alloca.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
int main(int count, char **arguments) {
  struct rlimit limit = {1 << 30, 1 << 30};
  mprotect((void *)((long)&limit & -4096), 4096, PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN);
  setrlimit(RLIMIT_STACK, &limit);
  char *code = alloca(atol(arguments[1]));
  *code = 0xc3; // ret
  ((void (*)(void))code)();
  puts("returned");
}`)
	for _, size := range []string{"100000", "100000000"} {
		log, outcome := shimtest.Record(t, program, size)
		requireSuccessWithoutGap(t, log, outcome)
		requireReproduced(t, log, outcome)
	}
}

func compileHookedCalls(t *testing.T) string {
	t.Helper()
	return runCompiler(t, `gcc -O0 -w -rdynamic -Wl,-z,lazy -o "$0" testdata/hooked_calls.c -l:libcrypto.so.3 -l:libz.so.1`)
}

func TestHookLeavesNoShimAddressOnTheStack(t *testing.T) {
	t.Parallel()
	program := compileHookedCalls(t)
	for _, name := range []string{"getenv", "sem_post", "sem_trywait", "sem_getvalue", "copy_file_range", "RAND_bytes", "EVP_CipherInit", "deflate", "backtrace"} {
		t.Run(name, func(t *testing.T) {
			log, outcome := shimtest.Record(t, program, name)
			if outcome.WaitStatus != 0 || len(outcome.Stdout) != 768 {
				t.Fatalf("the wait status is %d after %d bytes, expected 0 after 768", outcome.WaitStatus, len(outcome.Stdout))
			}
			requireReproduced(t, log, outcome)
		})
	}
}

func TestBacktraceOmitsTheFramesOfHooks(t *testing.T) {
	t.Parallel()
	program := compileHookedCalls(t)
	addressPattern := regexp.MustCompile(`\.so\.\d.*|\[0x\w+\]`) // a hooked function has no name in its library
	for _, name := range []string{"trace_callback", "trace_two_frames", "trace_fault"} {
		log, outcome := shimtest.Record(t, program, name)
		requireReproduced(t, log, outcome)
		native, err := exec.CommandContext(t.Context(), program, name).Output()
		requireNoError(t, err)
		actual, expected := addressPattern.ReplaceAllString(outcome.Stdout, ""), addressPattern.ReplaceAllString(string(native), "")
		if name == "trace_fault" { // the hook reads the argument before libc does
			expected = expected[strings.Index(expected, "(main+"):]
			actual = actual[max(0, len(actual)-len(expected)):]
		}
		if actual != expected {
			t.Errorf("%s printed %q, expected %q", name, actual, expected)
		}
	}
}

func TestUnwinderSeesNoShimAddress(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, compileHookedCalls(t), "trace_unwinder")
	result, err := startReplay(t, log, replay.Options{}).Run(t.Context())
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectFailure(t, "unwinder-sees-hook-frames", "the call differs", err)
}

func compileHookSafety(t *testing.T) string {
	t.Helper()
	return runCompiler(t, `gcc -O0 -w -pthread -Wl,-z,now -o "$0" testdata/hook_safety.c`)
}

func TestHookDoesNotCrashTheProgram(t *testing.T) {
	t.Parallel()
	program := compileHookSafety(t)
	for _, name := range []string{"guard_page", "traced_threads"} {
		if _, outcome := shimtest.Record(t, program, name); outcome.WaitStatus != 0 {
			t.Errorf("the wait status of %s is %#x, expected 0", name, outcome.WaitStatus)
		}
	}
}

// An earlier recording holds these words if the program wrote uninitialized bytes.
func TestGetenvKeepsItsFrameWithEarlierFeatures(t *testing.T) {
	t.Parallel()
	options := shimtest.Options{Ring: ring.DefaultParameters}
	options.Ring.Features = event.FeatureHiddenFrames - 1
	log, outcome := shimtest.RecordWith(t, options, compileHookSafety(t), "getenv_frame")
	if expected := "1 2 0\n"; outcome.Stdout != expected {
		t.Errorf("the frame holds %q, expected %q", outcome.Stdout, expected)
	}
	requireReproduced(t, log, outcome)
}
