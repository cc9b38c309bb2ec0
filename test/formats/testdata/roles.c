// The recorded programs of the fixtures of templates, process tables and exports with causes. Each macro selects one.
// Like program.c, they have no libc.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

static long invoke(long number, long a, long b, long c, long d, long e) {
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = 0;
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
  long status = 0;
#if defined(IMPORTER) // prints the first byte of each of 20 modules
  char path[] = "./site-packages/a.so";
  for (; path[16] < 'a' + 20; path[16]++) {
    long descriptor = invoke(SYS_open, (long)path, O_RDONLY, 0, 0, 0);
    invoke(SYS_write, 1, invoke(SYS_mmap, 0, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, descriptor), 1, 0, 0);
    invoke(SYS_close, descriptor, 0, 0, 0, 0);
  }
#elif defined(FORKER) // has 4,096 children
  for (int index = 0; index < 4096; index++) {
    if (!invoke(SYS_fork, 0, 0, 0, 0, 0)) break;
    invoke(SYS_wait4, -1, 0, 0, 0, 0);
  }
#elif defined(WRITER)
  invoke(SYS_write, invoke(SYS_open, (long)"mtu", O_WRONLY | O_CREAT, 0644, 0, 0), (long)"mtu-90000\n", 10, 0, 0);
#elif defined(READER) // fails with what WRITER wrote
  char line[10];
  long size = invoke(SYS_read, invoke(SYS_open, (long)"mtu", O_RDONLY, 0, 0, 0), (long)line, sizeof line, 0, 0);
  invoke(SYS_write, 2, (long)line, size, 0, 0);
  status = 3;
#endif
  invoke(SYS_exit_group, status, 0, 0, 0, 0);
}
