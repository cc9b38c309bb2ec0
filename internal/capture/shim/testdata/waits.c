// Waits between threads that the kernel takes part in.
#include "cases.h"
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/stat.h>

static pthread_mutex_t mutex;
static int channel[2];
static long total;

static pthread_t start_thread(void *(*function)(void *)) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, NULL);
  return thread;
}

static void initialize_mutex(int robustness) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutexattr_setrobust(&attributes, robustness);
  pthread_mutex_init(&mutex, &attributes);
}

static void *add_under_mutex(void *argument) {
  for (int count = 0; count < 100; count++) {
    pthread_mutex_lock(&mutex);
    long value = total;
    sched_yield();
    total = value + 1;
    pthread_mutex_unlock(&mutex);
  }
  return NULL;
}

CASE(inheritance_mutex_excludes) {
  for (int robustness = PTHREAD_MUTEX_STALLED; robustness <= PTHREAD_MUTEX_ROBUST; robustness++) {
    initialize_mutex(robustness);
    pthread_t threads[4];
    for (int index = 0; index < 4; index++) threads[index] = start_thread(add_under_mutex);
    for (int index = 0; index < 4; index++) pthread_join(threads[index], NULL);
    printf("%ld\n", total);
  }
}

static void *fail_to_lock(void *argument) {
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  puts(strerror(pthread_mutex_timedlock(&mutex, &deadline)));
  puts(strerror(pthread_mutex_trylock(&mutex)));
  puts(strerror(pthread_mutex_unlock(&mutex)));
  return NULL;
}

CASE(inheritance_mutex_errors) {
  initialize_mutex(PTHREAD_MUTEX_STALLED);
  pthread_mutex_lock(&mutex);
  puts(strerror(pthread_mutex_lock(&mutex)));
  pthread_join(start_thread(fail_to_lock), NULL);
  puts(strerror(pthread_mutex_unlock(&mutex)));
}

static void *exit_with_mutex(void *argument) {
  pthread_mutex_lock(&mutex);
  write(channel[1], "x", 1);
  usleep(10000);
  return NULL;
}

CASE(inheritance_mutex_owner_dies) {
  initialize_mutex(PTHREAD_MUTEX_ROBUST);
  pipe(channel);
  start_thread(exit_with_mutex);
  read(channel[0], &total, 1);
  puts(strerror(pthread_mutex_lock(&mutex)));
  pthread_mutex_consistent(&mutex);
  puts(strerror(pthread_mutex_unlock(&mutex)));
}

static void *release_children(void *argument) {
  usleep(10000);
  write(channel[1], "xx", 2);
  return NULL;
}

static void *wait_in_vfork(void *argument) {
  char byte;
  int status, child = vfork();
  if (!child) _exit(read(channel[0], &byte, 1));
  waitpid(child, &status, 0);
  printf("child %d\n", WEXITSTATUS(status));
  return NULL;
}

CASE(vfork_children_wait_for_thread) {
  pipe(channel);
  pthread_t writer = start_thread(release_children), second = start_thread(wait_in_vfork);
  wait_in_vfork(NULL);
  pthread_join(writer, NULL);
  pthread_join(second, NULL);
}

static char fifo_path[32] = "/tmp/fifo.XXXXXX";

static void *write_fifo(void *argument) {
  int descriptor = open(fifo_path, O_WRONLY | O_CLOEXEC);
  write(descriptor, "through the FIFO\n", 17);
  close(descriptor);
  return NULL;
}

CASE(spawned_child_opens_fifo_of_thread) {
  posix_spawn_file_actions_t actions;
  mkfifo(mktemp(fifo_path), 0600);
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 0, fifo_path, O_RDONLY, 0);
  start_thread(write_fifo);
  posix_spawnp(NULL, "cat", &actions, NULL, (char *[]){"cat", NULL}, environ);
  wait(NULL);
  unlink(fifo_path);
}
