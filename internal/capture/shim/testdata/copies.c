// Calls that copy bytes inside the kernel, without a fallback.
#include "cases.h"
#include <fcntl.h>
#include <sys/mman.h>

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
