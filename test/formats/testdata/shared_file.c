// Two programs of the format fixtures. The writer changes the file "shared", makes enough calls for a checkpoint and fails.
// The reader waits for its input and then opens that file, so it overlaps the failure without being a cause of it.
#include <fcntl.h>
#include <sys/syscall.h>

static long invoke(long number, long a, long b, long c) {
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
  return number;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
  char byte;
  if (IS_WRITER) {
    invoke(SYS_write, invoke(SYS_open, (long)"shared", O_CREAT | O_WRONLY, 0600), (long)"1", 1);
    for (int index = 0; index < 500; index++) invoke(SYS_getrandom, (long)&byte, 1, 0);
  } else {
    invoke(SYS_read, 0, (long)&byte, 1);
    invoke(SYS_open, (long)"shared", O_RDONLY, 0);
  }
  invoke(SYS_exit_group, IS_WRITER, 0, 0);
}
