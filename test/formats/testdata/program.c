// The recorded program of the format fixtures. It is its own interpreter and has no libc,
// so a recording of it is a few kilobytes. A child sends its parent random digits through a
// pipe; the parent prints them, fails to open a file and exits with 3.
#include <sys/syscall.h>

static long invoke(long number, long a, long b, long c) {
  register long r10 __asm__("r10") = 0;
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10) : "rcx", "r11", "memory");
  return number;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
  int pipe[2];
  unsigned char line[9];
#ifdef WAIT_FOR_INPUT
  invoke(SYS_read, 0, (long)line, 1);
#endif
  invoke(SYS_pipe, (long)pipe, 0, 0);
  if (!invoke(SYS_fork, 0, 0, 0)) {
    invoke(SYS_getrandom, (long)line, sizeof line, 0);
    for (unsigned index = 0; index < sizeof line; index++) line[index] = index + 1 < sizeof line ? '0' + line[index] % 10 : '\n';
    invoke(SYS_write, pipe[1], (long)line, sizeof line);
    invoke(SYS_exit_group, 0, 0, 0);
  }
  invoke(SYS_write, 1, (long)line, invoke(SYS_read, pipe[0], (long)line, sizeof line));
  invoke(SYS_wait4, -1, 0, 0);
  invoke(SYS_exit_group, invoke(SYS_open, (long)"/missing", 0, 0) < 0 ? 3 : 0, 0, 0);
}
