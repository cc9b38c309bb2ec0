// Stands for a free-threaded Python: two threads increment a counter until one loses an update.
#include <pthread.h>
#include <stdio.h>

__attribute__((section(".PyRuntime"))) volatile long counter = 1;
static volatile int has_lost_update;

void _Py_DecRefShared(void) {}

void PyDict_SetItem(long value) {
  has_lost_update |= counter != value - 1;
  counter = value;
}

static void *increment_counter(void *argument) {
  while (!has_lost_update) PyDict_SetItem(counter + 1);
  return NULL;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, increment_counter, NULL);
  increment_counter(NULL);
  pthread_join(thread, NULL);
  printf("%ld\n", counter);
}
