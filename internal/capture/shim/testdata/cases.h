// The main function of a program that consists of cases. Without an argument it lists them.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static void (*selected_case)(void);

#define CASE(name)                                                                              \
  static void run_##name(void);                                                                 \
  static __attribute__((constructor)) void add_##name(int argument_count, char **arguments) {   \
    if (argument_count == 1) puts(#name);                                                       \
    if (argument_count > 1 && !strcmp(arguments[1], #name)) selected_case = run_##name;         \
  }                                                                                             \
  static void run_##name(void)

int main(void) {
  setvbuf(stdout, 0, _IONBF, 0);
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  if (selected_case) selected_case();
}
