// Prints the time per call in nanoseconds. The argument selects the calls:
//
//   socket  send, poll, recv, write and read of 64 bytes, in turn
//   null    a write of 64 bytes to /dev/null, the cheapest access
//   clock   clock_gettime, which natively stays in the vDSO
//   tail    as socket, but the 99.9th percentile of single calls
//   cold    as null, but without a warm-up, so that every page of the ring is new
//
// The time is the median over batches that are long enough to include the claims of chunks.
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { SOCKET_CALL_COUNT = 5, BATCH_SIZE = 2000, SAMPLED_CALL_COUNT = 100000, MESSAGE_SIZE = 64, MAX_TICK_COUNT = 600000000 };

static int sockets[2], null_descriptor;
static char message[MESSAGE_SIZE] = "SET interface/eth0/mtu 9000";

static int compare(const void *left, const void *right) { return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right); }

static double read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

// The last processor, so that every run has the same one.
static void pin_process(void) {
  cpu_set_t processors;
  int last = CPU_SETSIZE - 1;
  if (sched_getaffinity(0, sizeof processors, &processors)) abort();
  while (!CPU_ISSET(last, &processors)) last--;
  CPU_ZERO(&processors);
  CPU_SET(last, &processors);
  if (sched_setaffinity(0, sizeof processors, &processors)) abort();
}

static long call_socket(long index) {
  struct pollfd readable = {sockets[1], POLLIN, 0};
  switch (index % SOCKET_CALL_COUNT) {
  case 0: return send(sockets[0], message, sizeof message, 0);
  case 1: return poll(&readable, 1, -1) * MESSAGE_SIZE;
  case 2: return recv(sockets[1], message, sizeof message, 0);
  case 3: return write(sockets[1], message, sizeof message);
  default: return read(sockets[0], message, sizeof message);
  }
}

static long call_null(long index) { return write(null_descriptor, message, sizeof message); }

static long call_clock(long index) { return read_clock() > 0 ? MESSAGE_SIZE : 0; }

int main(int argc, char **argv) {
  static double samples[SAMPLED_CALL_COUNT];
  if (argc != 2 || socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) || (null_descriptor = open("/dev/null", O_WRONLY)) < 0) abort();
  long (*make_call)(long) = !strcmp(argv[1], "null") || !strcmp(argv[1], "cold") ? call_null : !strcmp(argv[1], "clock") ? call_clock : call_socket;
  int is_tail = !strcmp(argv[1], "tail");
  long batch_size = is_tail ? 1 : BATCH_SIZE, call_count = 0, sample_count = 0;
  pin_process();
  memset(samples, 1, sizeof samples);
  // In generated code, rdtsc is not recorded and so does not trap.
  static const char code[] = "\x0f\x31\x48\xc1\xe2\x20\x48\x09\xd0\xc3"; // rdtsc; shl $32, %rdx; or %rdx, %rax; ret
  void *page = mmap(NULL, sizeof code, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  unsigned long (*read_ticks)(void) = memcpy(page, code, sizeof code);
  // The time stamp counter counts at about 3 GHz, which bounds each loop to about 0.2 s.
  double start_time = read_clock(), start_ticks = read_ticks();
  while (strcmp(argv[1], "cold") && read_ticks() - start_ticks < MAX_TICK_COUNT) make_call(call_count++);
  for (double loop_start = read_ticks(); sample_count * batch_size < SAMPLED_CALL_COUNT && read_ticks() - loop_start < MAX_TICK_COUNT;) {
    double batch_start = read_ticks();
    for (long index = 0; index < batch_size; index++)
      if (make_call(call_count++) != MESSAGE_SIZE) abort();
    samples[sample_count++] = (read_ticks() - batch_start) / batch_size;
  }
  double tick_duration = (read_clock() - start_time) / (read_ticks() - start_ticks);
  qsort(samples, sample_count, sizeof *samples, compare);
  printf("%f\n", samples[(long)(sample_count * (is_tail ? 0.999 : 0.5))] * tick_duration);
}
