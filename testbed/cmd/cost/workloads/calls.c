// Prints the median time per call in nanoseconds or, with the argument "tail", the 99.9th
// percentile of single calls. Each round is send, poll, recv, write and read of 64 bytes.
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>
#include <x86intrin.h>
#include <time.h>

enum { CALLS_PER_ROUND = 5, ROUNDS_PER_BATCH = 200, MAX_CALL_COUNT = 1000000, MESSAGE_SIZE = 64 };

static int compare(const void *left, const void *right) { return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right); }

static double read_clock(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

static void make_call(const int *sockets, long index) {
  static char message[MESSAGE_SIZE] = "SET interface/eth0/mtu 9000";
  struct pollfd readable = {sockets[1], POLLIN, 0};
  long result = 0;
  switch (index % CALLS_PER_ROUND) {
  case 0: result = send(sockets[0], message, sizeof message, 0); break;
  case 1: result = poll(&readable, 1, -1) * MESSAGE_SIZE; break;
  case 2: result = recv(sockets[1], message, sizeof message, 0); break;
  case 3: result = write(sockets[1], message, sizeof message); break;
  case 4: result = read(sockets[0], message, sizeof message); break;
  }
  if (result != MESSAGE_SIZE) abort();
}

int main(int argc, char **argv) {
  static double samples[MAX_CALL_COUNT];
  int sockets[2], is_tail = argc > 1 && !strcmp(argv[1], "tail");
  long batch_size = is_tail ? 1 : CALLS_PER_ROUND * ROUNDS_PER_BATCH, call_count = 0, sample_count = 0;
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets)) abort();
  memset(samples, 1, sizeof samples);
  // The time stamp counter is not a recorded call. It counts at about 3 GHz, which bounds the run to about a second.
  double start_time = read_clock(), start_ticks = __rdtsc();
  while (call_count < MAX_CALL_COUNT && __rdtsc() - start_ticks < 3e9) {
    double batch_start = __rdtsc();
    for (long index = 0; index < batch_size; index++) make_call(sockets, call_count++);
    samples[sample_count++] = (__rdtsc() - batch_start) / batch_size;
  }
  double tick_duration = (read_clock() - start_time) / (__rdtsc() - start_ticks);
  qsort(samples, sample_count, sizeof *samples, compare);
  printf("%f\n", samples[(long)(sample_count * (is_tail ? 0.999 : 0.5))] * tick_duration);
}
