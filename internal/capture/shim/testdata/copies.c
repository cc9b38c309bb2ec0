// Calls that copy bytes inside the kernel, without a fallback.
#include "cases.h"
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>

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

CASE(copy_rest_to_same_file) {
  int file = memfd_create("file", 0);
  ftruncate(file, 3 << 20);
  long count = copy_file_range(file, &(off_t){1 << 20}, file, &(off_t){3 << 20}, 1 << 30, 0);
  printf("%ld %ld\n", count, lseek(file, 0, SEEK_END));
}

static void print_result(long result) { printf(" %ld\n", result < 0 ? -errno : result); }

CASE(copy_with_invalid_operands) {
  int target = memfd_create("target", 0), source = memfd_create("source", 0);
  write(source, "content", 7);
  print_result(copy_file_range(open("/etc/passwd", O_RDONLY), 0, target, 0, 10, 0));
  print_result(copy_file_range(open("/proc/version", O_RDONLY), 0, target, 0, 10, 0));
  print_result(copy_file_range(open("/", O_RDONLY), 0, target, 0, 10, 0));
  print_result(copy_file_range(source, (off_t *)8, target, 0, 10, 0));
  print_result(lseek(target, 0, SEEK_END));
}

CASE(vmsplice_and_tee) {
  static char content[1 << 20] = "abcdef", copy[4];
  int ends[2], other_ends[2];
  pipe(ends);
  pipe(other_ends);
  fcntl(ends[1], F_SETPIPE_SZ, 1 << 18);
  print_result(vmsplice(ends[1], &(struct iovec){content, sizeof content}, 1, 0));
  print_result(vmsplice(ends[1], &(struct iovec){content, 1}, 1, SPLICE_F_NONBLOCK));
  print_result(tee(ends[0], other_ends[1], 3, 0));
  read(other_ends[0], copy, 3);
  puts(copy);
  print_result(tee(ends[0], 1, 5, 0));
  print_result(vmsplice(1, &(struct iovec){content, 2}, 1, 0));
}

CASE(splice_to_output) {
  int ends[2], file = memfd_create("source", 0);
  off_t offset = 1;
  pipe(ends);
  write(ends[1], "abcdef", 6);
  print_result(splice(ends[0], 0, 1, 0, 2, 0));
  print_result(splice(ends[0], 0, 1, 0, 0, 0));
  print_result(splice(ends[0], &offset, 1, 0, 1, 0));
  print_result(splice(ends[0], 0, dup(1), 0, 1 << 30, 0));
  print_result(splice(ends[0], 0, 1, 0, 1, SPLICE_F_NONBLOCK));
  print_result(splice(ends[1], 0, 1, 0, 1, 0));
  print_result(splice(99, 0, 1, 0, 1, 0));
  close(ends[1]);
  print_result(splice(ends[0], 0, 1, 0, 1, 0));
  pwrite(file, "uvwxyz", 6, 0);
  print_result(splice(file, &offset, 1, 0, 2, 0));
  for (int round = 0; round < 3; round++) print_result(splice(file, 0, 1, 0, 4, 0));
  printf("%ld %ld %d\n", offset, lseek(file, 0, SEEK_CUR), dup(0) == ends[1]);
}

static int source_ends[2];
static void ignore_signal(int number) {}
static void fill_source(int number) { write(source_ends[1], "x", 1); }
static void *fill_source_slowly(void *unused) {
  for (int round = 0; round < 20; round++) usleep(1000), fill_source(0);
  close(source_ends[1]);
}

CASE(splice_to_output_waits) {
  pipe(source_ends);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, 0);
  ualarm(10000, 10000);
  long result = splice(source_ends[0], 0, 1, 0, 1, 0);
  ualarm(0, 0);
  print_result(result);
  signal(SIGALRM, fill_source); // with SA_RESTART
  ualarm(10000, 0);
  print_result(splice(source_ends[0], 0, 1, 0, 1, 0));
  pthread_create(&(pthread_t){0}, 0, fill_source_slowly, 0);
  while ((result = splice(source_ends[0], 0, 1, 0, 99, 0)) > 0) {}
  print_result(result);
}

CASE(socket_splice_to_output) {
  int ends[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  print_result(splice(ends[0], 0, 1, 0, 0, 0));
  print_result(splice(ends[0], 0, 1, 0, 9, SPLICE_F_NONBLOCK));
  print_result(tee(ends[0], 1, 9, 0));
  if (!fork()) usleep(10000), _exit(write(ends[1], "abcdef", 6));
  print_result(splice(ends[0], 0, 1, 0, 2, 0));
  print_result(splice(ends[0], 0, dup(1), 0, 1L << 40, 0));
  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval));
  print_result(splice(ends[0], 0, 1, 0, 9, 0));
  shutdown(ends[1], SHUT_WR);
  print_result(splice(ends[0], 0, 1, 0, 9, 0));
}
