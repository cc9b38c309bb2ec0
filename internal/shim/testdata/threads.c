// Prints what the semantics of threads and of the loader decide. argv[1] selects the case.
#include "cases.h"

#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>

static pthread_mutex_t mutexes[2];
static pthread_barrier_t barrier;
static int ends[2];

static pthread_t start_thread(void *(*function)(void *)) {
  pthread_t thread;
  pthread_create(&thread, 0, function, 0);
  return thread;
}

static void *abandon_mutexes(void *unused) {
  for (int index = 0; index < 2; index++) pthread_mutex_lock(&mutexes[index]);
  pthread_barrier_wait(&barrier);
  usleep(20000); // usually the first mutex then has a waiter
  return 0;
}

CASE(robust_mutexes) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  for (int index = 0; index < 2; index++) pthread_mutex_init(&mutexes[index], &attributes);
  pthread_barrier_init(&barrier, 0, 2);
  pthread_t thread = start_thread(abandon_mutexes);
  pthread_barrier_wait(&barrier);
  printf("%s\n", strerror(pthread_mutex_lock(&mutexes[0])));
  pthread_join(thread, 0);
  printf("%s\n", strerror(pthread_mutex_trylock(&mutexes[1])));
}

static void report_cleanup(char *unused) { puts("unwound"); }

static void *read_until_cancelled(void *unused) {
  __attribute__((cleanup(report_cleanup))) char byte;
  for (int index = 0; index < 100; index++) write(ends[1], "", 1), read(ends[0], &byte, 1); // patches the site
  pthread_barrier_wait(&barrier);
  read(ends[0], &byte, 1);
  return 0;
}

CASE(cancellation) {
  void *result;
  pipe(ends);
  pthread_barrier_init(&barrier, 0, 2);
  pthread_t thread = start_thread(read_until_cancelled);
  pthread_barrier_wait(&barrier);
  usleep(20000); // usually the thread is then inside read
  pthread_cancel(thread);
  pthread_join(thread, &result);
  printf("%d\n", result == PTHREAD_CANCELED);
}

static void *pause_thread(void *unused) {
  for (;;) pause();
}

// glibc signals every thread to repeat the call.
CASE(change_of_group) {
  for (int index = 0; index < 4; index++) start_thread(pause_thread);
  printf("%d\n", setgid(getgid()));
}

static void *join_first_thread(void *first) {
  pthread_join((pthread_t)first, 0);
  puts("joined");
  return 0;
}

CASE(exit_of_first_thread) {
  pthread_create(&(pthread_t){0}, 0, join_first_thread, (void *)pthread_self());
  pthread_exit(0);
}

enum { ALIGNMENT = 1 << 21 };
static _Alignas(ALIGNMENT) char aligned_byte;

CASE(segment_alignment) {
  volatile uintptr_t address = (uintptr_t)&aligned_byte;
  printf("%#lx\n", address % ALIGNMENT);
}
