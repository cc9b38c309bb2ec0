#!/bin/bash
# A child of clone(CLONE_FILES) closes a copy of the standard output with close_range, and opens /dev/null in its place. With CONTROL=1 it uses close.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >share.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **arguments) {
  int copy = dup(1);
  if (!syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0)) {
    *arguments[1] == '1' ? close(copy) : close_range(copy, copy, 0);
    _exit(open("/dev/null", O_WRONLY) != copy);
  }
  wait(NULL);
  write(copy, "discarded\n", 10);
}
END
cc -w share.c -o share || fail_setup "cc"
record_script job main ./share "$CONTROL" >recorded.txt || fail_setup "record"
"$REPRISE" replay job >replayed.txt 2>replay.log || exit 0
cmp -s recorded.txt replayed.txt && exit 0
echo "the replay has other output and no gap"
exit 1
