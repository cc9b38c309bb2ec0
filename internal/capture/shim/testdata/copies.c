// Calls that copy bytes inside the kernel, without a fallback.
#include "cases.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

CASE(copy_between_files) {
  static char content[100000], copy[sizeof content];
  int source = memfd_create("source", 0), target = memfd_create("target", 0);
  for (int index = 0; index < sizeof content; index++) content[index] = index % 251;
  pwrite(source, content, sizeof content, 0);
  for (int round = 0; round < 2; round++) printf("%ld\n", copy_file_range(source, 0, target, 0, 1 << 30, 0));
  off_t source_offset = 7, target_offset = 3;
  long count = copy_file_range(source, &source_offset, target, &target_offset, 70000, 0);
  pread(target, copy, sizeof copy, 0);
  printf("%ld %ld %ld %ld %d %d\n", count, source_offset, target_offset, lseek(target, 0, SEEK_CUR), memcmp(copy + 3, content + 7, count), memcmp(copy + 70003, content + 70003, 29997));
  printf("%d\n", copy_file_range(source, 0, 1, 0, 1, 0) < 0 ? errno : 0);
  printf("%d\n", copy_file_range(source, &(off_t){0}, source, &(off_t){9}, 10, 0) < 0 ? errno : 0);
  printf("%ld\n", copy_file_range(source, &(off_t){0}, source, &(off_t){10}, 10, 0));
  printf("%d\n", copy_file_range(99, 0, target, 0, 1, 0) < 0 ? errno : 0);
}

CASE(copy_through_pipe_to_output) {
  int ends[2];
  char first[3] = "";
  pipe(ends);
  printf("%ld\n", vmsplice(ends[1], &(struct iovec){"a line\n", 7}, 1, 0));
  printf("%ld %s\n", vmsplice(ends[0], &(struct iovec){first, 2}, 1, 0), first);
  printf("%ld\n", splice(ends[0], 0, 1, 0, 100, 0));
}

CASE(copy_into_full_pipe) {
  static char content[1 << 20];
  int ends[2];
  pipe(ends);
  alarm(20);
  printf("%d\n", (size_t)vmsplice(ends[1], &(struct iovec){content, sizeof content}, 1, 0) < sizeof content);
}

static void count_alarm(int number) { static int count; if (++count > 1000) _exit(1); }

CASE(copy_interrupted_by_signal) {
  int output = dup(1), source[2], target[2], file = memfd_create("source", 0);
  pipe(source), pipe(target), ftruncate(file, 1 << 20), dup2(target[1], 1);
  write(source[1], "x", 1);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_alarm}, 0);
  write(1, calloc(1, 1 << 16), 1 << 16);
  ualarm(20000, 20000);
  dprintf(output, "%d\n", splice(file, 0, 1, 0, 4096, 0) < 0 ? errno : 0);
  dprintf(output, "%d\n", splice(source[0], 0, 1, 0, 4096, 0) < 0 ? errno : 0);
}
