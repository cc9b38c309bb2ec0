// Threads that append to a shared log in an order that depends on timing, and a child process.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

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

int main(void) {
  char *names[] = {"a", "b", "c"};
  pthread_t threads[3];
  for (int index = 0; index < 3; index++)
    pthread_create(&threads[index], NULL, append_lines, names[index]);
  for (int index = 0; index < 3; index++)
    pthread_join(threads[index], NULL);
  fflush(stdout);
  return system("date +%N");
}
