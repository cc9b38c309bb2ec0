// Each case prints something else when it is recorded.
#include "cases.h"
#include <pthread.h>
#include <semaphore.h>
#include <sys/time.h>

static volatile int is_stop_requested;
static void request_stop(int number) { is_stop_requested = 1; }

// With SA_RESTART the delayed handler does not end a read that follows the check.
CASE(delayed_signal_restarts_wait) {
  signal(SIGVTALRM, request_stop);
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = 1000}, 0);
  for (volatile long index = 0; index < 40000000; index++) {}
  puts(is_stop_requested ? "stops" : "would block in read");
}

static void *wait_for_semaphore(void *semaphore) { sem_wait(semaphore); }

CASE(shared_semaphore_wait_not_cancelled) {
  static sem_t semaphore;
  pthread_t thread;
  sem_init(&semaphore, 1, 0);
  pthread_create(&thread, 0, wait_for_semaphore, &semaphore);
  pthread_cancel(thread);
  printf("%d\n", pthread_timedjoin_np(thread, 0, &(struct timespec){time(0) + 3}));
}
