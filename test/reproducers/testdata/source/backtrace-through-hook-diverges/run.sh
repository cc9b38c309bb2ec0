#!/bin/bash
# A handler prints a backtrace from inside getenv. With CONTROL=1 the fault is in a function without a hook.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >crash.c <<'END'
#include <execinfo.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
static void print_backtrace(int number) {
  void *frames[64];
  backtrace_symbols_fd(frames, backtrace(frames, 64), 2);
  _exit(0);
}
int main(int count, char **arguments) {
  signal(SIGSEGV, print_backtrace);
  return *arguments[1] == '1' ? atoi((char *)8) : !getenv((char *)8);
}
END
cc -w crash.c -o crash || fail_setup "cc"
record_script job crash ./crash "$CONTROL" 2>/dev/null || fail_setup "record"
require_no_gap job
"$REPRISE" replay job >replay.log 2>&1 && exit 0
cat replay.log
exit 1
