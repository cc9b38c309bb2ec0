// Each case prints something else when it is recorded or replayed, on a host that has the feature.
#include "cases.h"
#include <sys/prctl.h>
#include <sys/uio.h>

CASE(asynchronous_io_is_refused) { printf("%ld\n", syscall(SYS_io_setup, 1, &(long){0})); }

CASE(foreign_memory_write_has_no_gap) {
  static volatile int value;
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  if (!fork()) {
    char command[200];
    sprintf(command, "printf x | dd of=/proc/%d/mem bs=1 seek=%lu conv=notrunc status=none", getppid(), &value);
    exit(system(command));
  }
  wait(0);
  printf("%d\n", value);
}

static void clear_vector_registers(int number) { asm volatile("vzeroall"); }

CASE(alternate_stack_loses_vector_registers) {
  long expected[4] = {1, 2, 3, 4}, actual[4], number = SYS_kill, process_id = getpid();
  if (!__builtin_cpu_supports("avx")) return;
  sigaltstack(&(stack_t){malloc(1 << 16), 0, 1 << 16}, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = clear_vector_registers, .sa_flags = SA_ONSTACK}, 0);
  asm volatile("vmovdqu %2, %%ymm5; syscall; vmovdqu %%ymm5, %1" : "+a"(number), "=m"(actual) : "m"(expected), "D"(process_id), "S"(SIGUSR1) : "rcx", "r11", "xmm5");
  printf("%d\n", !memcmp(expected, actual, sizeof actual));
}

CASE(splice_to_output_is_refused) {
  int ends[2];
  pipe(ends);
  write(ends[1], "x", 1);
  printf("%ld\n", syscall(SYS_splice, ends[0], NULL, 1, NULL, 1L, 0L));
}
