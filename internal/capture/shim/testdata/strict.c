// Enters seccomp's strict mode, copies its input, and ends as argv[1] says.
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void handle_signal(int number) { write(1, "handled\n", 8); }

int main(int argument_count, char **arguments) {
  char byte;
  int ends[2];
  pipe(ends);
  close(ends[0]);
  signal(SIGPIPE, handle_signal);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)) return puts("unavailable");
  while (read(0, &byte, 1) == 1) write(1, &byte, 1);
  if (!strcmp(arguments[1], "forbidden")) getpid();
  if (!strcmp(arguments[1], "signal")) write(ends[1], "", 1);
  if (!strcmp(arguments[1], "fault")) *(volatile int *)0 = 0;
  syscall(SYS_exit, 3);
}
