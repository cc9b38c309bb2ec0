#!/bin/bash
# A program writes uninitialized bytes after getenv of a variable that has a default. With CONTROL=1 the variable has none.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >residue.c <<'END'
#include <stdlib.h>
#include <unistd.h>
static void write_stack(void) {
  char uninitialized[256];
  write(STDOUT_FILENO, uninitialized, sizeof uninitialized);
}
static void clear_stack(void) {
  volatile char area[8192];
  for (int index = 0; index < sizeof area; index++)
    area[index] = 0;
}
static void read_variable(const char *name) { getenv(name); }
int main(int count, char **arguments) {
  clear_stack();
  read_variable(*arguments[1] == '1' ? "ABSENT" : "GOMP_SPINCOUNT");
  write_stack();
}
END
cc -O0 -w -fno-builtin -Wl,-z,now residue.c -o residue || fail_setup "cc"
record_script job residue ./residue "$CONTROL" >/dev/null || fail_setup "record"
require_no_gap job
"$REPRISE" replay job >/dev/null 2>replay.log && exit 0
cut -c1-200 replay.log
exit 1
