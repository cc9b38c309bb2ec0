package replay_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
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
