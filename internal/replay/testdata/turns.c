// The cases of turns_test.go. Each prints one number.
#include <pthread.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile long turn_count, last_number, counter, update_count, sink, is_done;
static volatile long *volatile outer_counter;

static pthread_t start_thread(void *(*function)(void *), long number) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, (void *)number);
  return thread;
}

static long read_cpu_time(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static __attribute__((noinline)) void compute_checksum(long iteration_count) {
  unsigned long state = 1;
  while (iteration_count--) state = state * 6364136223846793005 + 1;
  sink = state;
}

static void *count_turns(void *number) {
  for (;; free(malloc(1)))
    if (last_number != (long)number) last_number = (long)number, turn_count++;
}

static int compare_numbers(const void *left, const void *right) { return *(long *)left - *(long *)right; }

static long count_turns_per_sleep(void) {
  enum { SLEEP_COUNT = 21 };
  long counts[SLEEP_COUNT];
  for (long number = 1; number <= 16; number++) start_thread(count_turns, number);
  while (turn_count < 64) sched_yield(); // until the threads no longer count as interactive
  for (int index = 0; index < SLEEP_COUNT; index++) {
    long start = turn_count;
    usleep(100);
    counts[index] = turn_count - start;
  }
  qsort(counts, SLEEP_COUNT, sizeof *counts, compare_numbers);
  return counts[SLEEP_COUNT / 2];
}

static void *spin(void *unused) {
  for (;;) {}
}

// Returns the least CPU time of the other thread during a sleep in which it ran.
static long time_spinning(void) {
  long least = 1l << 60;
  clockid_t clock;
  pthread_getcpuclockid(start_thread(spin, 0), &clock);
  for (int count = 0; count < 8;) {
    long start = read_cpu_time(clock);
    usleep(5000);
    long time = read_cpu_time(clock) - start;
    if (time > 2000000) count++, least = time < least ? time : least;
  }
  return least;
}

static void *make_short_calls(void *unused) {
  for (;; compute_checksum(1000)) write(-1, "", 0);
}

static long compute_beside_calls(void) {
  long round_count = 0;
  for (int index = 0; index < 4; index++) start_thread(make_short_calls, 0);
  for (; round_count < 20; round_count++)
    for (int index = 0; index < 1000; index++) compute_checksum(1000), free(malloc(1));
  return round_count;
}

static void *increment_counter(void *number) {
  for (unsigned seed = (long)number; !is_done;) {
    usleep(rand_r(&seed) % 1000);
    long value = counter;
    compute_checksum(500000);
    if (counter != value) is_done = true;
    counter = value + 1;
    __sync_fetch_and_add(&update_count, 1);
  }
  return NULL;
}

static long lose_update(void) {
  pthread_t thread = start_thread(increment_counter, 1);
  increment_counter(0);
  pthread_join(thread, NULL);
  return update_count - counter;
}

static void *run_nested_loops(void *unused) {
  volatile long count = 1;
  outer_counter = &count;
  sched_yield();
  for (;;) asm volatile("mov $10000000, %%ecx; 1: .nops 5; dec %%rcx; .nops 5; jnz 1b; incq %0" : "+m"(count) : : "rcx");
}

static long observe_outer_loop(void) {
  long sum = 0;
  start_thread(run_nested_loops, 0);
  while (!outer_counter) usleep(1000);
  for (int index = 0; index < 10; index++, sum += *outer_counter) usleep(10000);
  return sum;
}

static void *run_generated_loop(void *code) { return ((void *(*)(volatile long *))code)(&counter); }

// The loop lies in the middle of 4 GiB of inaccessible memory, so no address in the range of a jump is free.
static long observe_loop_in_reservation(void) {
  static const char loop[] = "\x48\xff\x07\x0f\x1f\x44\x00\x00\x0f\x1f\x44\x00\x00\xeb\xf1"; // incq (%rdi); nop; nop; jmp
  long size = 1l << 32, sum = 0;
  char *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  char *code = memcpy(start + size / 2, loop, sizeof loop), *stub = code + 0x6d6d6d6d;
  memset(stub, 1, 64); // which the search must restore
  mprotect(start, size, PROT_NONE);
  mprotect(code, sizeof loop, PROT_READ | PROT_EXEC);
  start_thread(run_generated_loop, (long)code);
  while (!counter) usleep(1000);
  for (int index = 0; index < 3; index++, sum += counter) usleep(10000);
  mprotect((void *)((long)stub & -4096l), 4096, PROT_READ);
  for (int index = 0; index < 64; index++) sum += stub[index];
  return sum;
}

static void *count_outer_iterations(void *iteration_count) {
  for (volatile long *count = outer_counter;; ++*count) {
    long remaining_count = (long)iteration_count;
    asm volatile("1: .nops 5; dec %0; .nops 5; jnz 1b" : "+r"(remaining_count) : "r"(count));
  }
}

// Returns the address of the counter of an outer loop whose iterations take about 0.7 ms.
static long preempt_slow_outer_loop(void) {
  long least = 1l << 60;
  for (int index = 0; index < 20; index++) {
    long start = read_cpu_time(CLOCK_THREAD_CPUTIME_ID), remaining_count = 1000000;
    asm volatile("1: .nops 5; dec %0; .nops 5; jnz 1b" : "+r"(remaining_count));
    long time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start;
    least = time < least ? time : least;
  }
  outer_counter = calloc(1, sizeof *outer_counter);
  start_thread(count_outer_iterations, 700000l * 1000000 / least);
  for (int index = 0; index < 40; index++)
    for (long previous = *outer_counter; *outer_counter == previous;) usleep(1000);
  return (long)outer_counter;
}

int main(int argument_count, char **arguments) {
  alarm(300);
#define RUN_CASE(name) if (!strcmp(arguments[1], #name)) printf("%ld\n", name())
  RUN_CASE(count_turns_per_sleep);
  RUN_CASE(time_spinning);
  RUN_CASE(compute_beside_calls);
  RUN_CASE(lose_update);
  RUN_CASE(observe_outer_loop);
  RUN_CASE(observe_loop_in_reservation);
  RUN_CASE(preempt_slow_outer_loop);
}
