#!/bin/bash
# A program grows a small mapping of a new file to 4 MiB, and reads its last page. With CONTROL=1 it grows it to 8 KiB.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >grow.c <<'END'
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **arguments) {
  int file = fileno(tmpfile());
  size_t size = *arguments[1] == '1' ? 8192 : 4 << 20;
  ftruncate(file, 4096);
  char *pages = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
  pwrite(file, "end", 4, size - 4);
  pages = mremap(pages, 4096, size, MREMAP_MAYMOVE);
  puts(pages + size - 4);
}
END
cc -w grow.c -o grow || fail_setup "cc"
record_script job grow ./grow "$CONTROL" >/dev/null || fail_setup "record"
[ "$("$REPRISE" replay job 2>replay.log)" = end ] && exit 0
echo "the replay lacks the output: $(cut -c1-200 replay.log)"
exit 1
