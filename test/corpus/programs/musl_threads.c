// Threads that append to a shared log in an order that depends on timing, and a child process.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, robust_mutex;

static void *append_lines(void *name) {
  for (int index = 0; index < 10; index++) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    usleep(now.tv_nsec % 1000);
    pthread_mutex_lock(&mutex);
    printf("%s %ld %p\n", (char *)name, now.tv_nsec, malloc(now.tv_nsec % 300000));
    pthread_mutex_unlock(&mutex);
  }
  return NULL;
}

static void *abandon_mutex(void *barrier) {
  pthread_mutex_lock(&robust_mutex);
  pthread_barrier_wait(barrier);
  usleep(10000);
  return NULL;
}

// musl wakes the waiter itself, without the kernel's list of robust mutexes.
static int wait_for_abandoned_mutex(void) {
  pthread_mutexattr_t attributes;
  pthread_barrier_t barrier;
  pthread_t owner;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&robust_mutex, &attributes);
  pthread_barrier_init(&barrier, NULL, 2);
  pthread_create(&owner, NULL, abandon_mutex, &barrier);
  pthread_barrier_wait(&barrier);
  return pthread_mutex_lock(&robust_mutex);
}

int main(void) {
  if (wait_for_abandoned_mutex() != EOWNERDEAD)
    return 1;
  char *names[] = {"a", "b", "c"};
  pthread_t threads[3];
  for (int index = 0; index < 3; index++)
    pthread_create(&threads[index], NULL, append_lines, names[index]);
  for (int index = 0; index < 3; index++)
    pthread_join(threads[index], NULL);
  fflush(stdout);
  return system("date +%N");
}
