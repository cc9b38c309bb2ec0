// Resource limits, and the limits of semaphores that processes share.
#include "cases.h"
#include <limits.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <time.h>

static void map_within_limit(void) {
  struct rlimit limit;
  syscall(SYS_getrlimit, RLIMIT_AS, &limit);
  printf("%lu %d\n", limit.rlim_cur, mmap(0, 32 << 20, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
}

CASE(address_space_with_setrlimit) {
  syscall(SYS_setrlimit, RLIMIT_AS, &(struct rlimit){64 << 20, 64 << 20});
  map_within_limit();
}

CASE(address_space_with_own_pid) {
  prlimit(getpid(), RLIMIT_AS, &(struct rlimit){64 << 20, 64 << 20}, 0);
  map_within_limit();
}

CASE(locked_memory) {
  long resident_page_count;
  mlockall(MCL_CURRENT | MCL_FUTURE);
  fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &resident_page_count);
  printf("%d\n", resident_page_count < (64 << 20) / 4096);
}

CASE(shared_semaphore_errors) {
  sem_t semaphore;
  sem_init(&semaphore, 1, SEM_VALUE_MAX);
  printf("%d %m\n", sem_post(&semaphore));
  printf("%d %m\n", sem_clockwait(&semaphore, CLOCK_BOOTTIME, &(struct timespec){0}));
  sem_init(&semaphore, 1, 0);
  printf("%d %m\n", sem_timedwait(&semaphore, &(struct timespec){-1}));
}
