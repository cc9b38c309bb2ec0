// The recorded program of the fixtures with relayed output. It has no libc, so a recording of it is
// a few kilobytes. ROLE names the function to run.
#include <sys/syscall.h>

static long invoke(long number, long a, long b, long c) {
  register long r10 __asm__("r10") = 0;
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10) : "rcx", "r11", "memory");
  return number;
}

#define WRITE(descriptor, text) invoke(SYS_write, descriptor, (long)text, sizeof text - 1)

static void sleep_milliseconds(long count) { invoke(SYS_nanosleep, (long)(long[]){0, count * 1000000}, 0, 0); }

static void copy_input(void) {
  char buffer[4096];
  for (long size; (size = invoke(SYS_read, 0, (long)buffer, sizeof buffer)) > 0;) invoke(SYS_write, 1, (long)buffer, size);
}

// Returns a pipe to a setuid program that runs copy_input.
static int start_privileged_child(void) {
  int pipe[2];
  invoke(SYS_pipe, (long)pipe, 0, 0);
  if (!invoke(SYS_fork, 0, 0, 0)) {
    invoke(SYS_dup2, pipe[0], 0, 0);
    invoke(SYS_close, pipe[1], 0, 0);
    invoke(SYS_execve, (long)"./copy_input", (long)(char *[]){"copy_input", 0}, 0);
  }
  return pipe[1];
}

static void finish_child(int pipe) {
  invoke(SYS_close, pipe, 0, 0);
  invoke(SYS_wait4, -1, (long)&pipe, 0);
  WRITE(1, "end\n");
}

static void create_flag(void) {
  sleep_milliseconds(500);
  for (volatile long count = 0; count < 200000000;) count++; // unlike a sleep, this also delays a replay
  WRITE(1, "first\n");
  invoke(SYS_creat, (long)"flag", 0644, 0);
}

static void await_flag(void) {
  int pipe = start_privileged_child();
  while (invoke(SYS_access, (long)"flag", 0, 0)) sleep_milliseconds(100);
  WRITE(pipe, "second password=Zq7v7006652x\n");
  finish_child(pipe);
}

static void cause_gap(void) {
  int pipe = start_privileged_child();
  WRITE(pipe, "before\n");
  sleep_milliseconds(500);
  long segment = invoke(SYS_shmget, 0, 4096, 0600);
  invoke(SYS_shmat, segment, 0, 0);
  invoke(SYS_shmctl, segment, 0, 0);
  WRITE(pipe, "after\n");
  finish_child(pipe);
}

static void run_daemon(void) {
  int pipe = start_privileged_child(), null = invoke(SYS_open, (long)"/dev/null", 1, 0);
  WRITE(pipe, "before\n");
  sleep_milliseconds(500);
  for (int count = 0; count < 100; count++) WRITE(null, "x"), sleep_milliseconds(1);
  WRITE(pipe, "after\n");
  finish_child(pipe);
}

static void fill_pipe(void) {
  static char zeros[100000];
  int pipe = start_privileged_child();
  WRITE(pipe, zeros);
  finish_child(pipe);
}

__attribute__((force_align_arg_pointer)) void _start(void) {
  ROLE();
  invoke(SYS_exit_group, 0, 0, 0);
}
