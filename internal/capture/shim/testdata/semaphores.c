// Waits for a process-shared semaphore in a process with threads.
#include "cases.h"
#include <pthread.h>
#include <semaphore.h>

static sem_t semaphore;

static void print_cleanup(void *unused) { puts("cleanup"); }

static void *wait_for_semaphore(void *variant) {
  struct timespec deadline = {time(0) + 3600};
  pthread_cleanup_push(print_cleanup, 0);
  if (variant == (void *)0) sem_wait(&semaphore);
  if (variant == (void *)1) sem_timedwait(&semaphore, &deadline);
  if (variant == (void *)2) sem_clockwait(&semaphore, CLOCK_REALTIME, &deadline);
  pthread_cleanup_pop(0);
  return 0;
}

CASE(cancelled_semaphore_wait) {
  for (long index = 0; index < 12; index++) {
    sem_init(&semaphore, index < 6, 0);
    pthread_t thread;
    void *result;
    pthread_create(&thread, 0, wait_for_semaphore, (void *)(index / 2 % 3));
    if (index % 2) usleep(50000);
    pthread_cancel(thread);
    if (pthread_timedjoin_np(thread, &result, &(struct timespec){time(0) + 20})) exit(1);
    printf("%d\n", result == PTHREAD_CANCELED);
  }
}

static void *wait_without_cancellation(void *unused) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, 0);
  printf("%d\n", sem_wait(&semaphore) ? errno : 0);
  return 0;
}

static void ignore_signal(int number) {}

CASE(semaphore_wait_outlasts_restarting_signal) {
  pthread_t thread;
  sem_init(&semaphore, 1, 0);
  signal(SIGUSR1, ignore_signal);
  pthread_create(&thread, 0, wait_without_cancellation, 0);
  usleep(150000);
  pthread_cancel(thread);
  pthread_kill(thread, SIGUSR1);
  usleep(250000);
  sem_post(&semaphore);
  pthread_join(thread, 0);
}

CASE(interrupted_semaphore_wait_of_thread) {
  pthread_t thread;
  sem_init(&semaphore, 1, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore_signal}, 0);
  pthread_create(&thread, 0, wait_without_cancellation, 0);
  while (usleep(20000), pthread_tryjoin_np(thread, 0)) pthread_kill(thread, SIGUSR1);
}
