// Prints what the semantics of threads and of the loader decide. argv[1] selects the case.
#include "cases.h"

#include <fcntl.h>
#include <linux/close_range.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/mman.h>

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

enum { QUEUED_SIGNAL = 40, ROUND_COUNT = 500, SENT_COUNT = 500, ALTERNATE_STACK_SIZE = 256 << 10 };
static const int storm_signals[] = {SIGUSR1, SIGBUS, SIGSTKFLT, SIGFPE, QUEUED_SIGNAL, 0};
static atomic_int queued_count, violation_count;
static __thread volatile int is_masked;

static void handle_storm_signal(int number, siginfo_t *info, void *context) {
  if (number == SIGSEGV) mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
  queued_count += number == QUEUED_SIGNAL;
  violation_count += is_masked;
}

static void *change_masks_and_fault(void *unused) {
  sigset_t all, previous;
  char *page = mmap(0, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigfillset(&all);
  sigaltstack(&(stack_t){malloc(ALTERNATE_STACK_SIZE), 0, ALTERNATE_STACK_SIZE}, 0);
  for (int round = 0; round < ROUND_COUNT; round++) {
    pthread_sigmask(SIG_BLOCK, &all, &previous);
    ppoll(0, 0, &(struct timespec){0, 20000}, &previous);
    is_masked = 1;
    getppid();
    is_masked = 0;
    pthread_sigmask(SIG_SETMASK, &previous, 0);
    *(volatile char *)page = 1;
    mprotect(page, 1, PROT_NONE);
  }
  return 0;
}

// No handler runs while its signal is blocked, and no real-time signal is lost.
CASE(signal_storm) {
  struct sigaction action = {.sa_sigaction = handle_storm_signal, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART};
  sigaction(SIGSEGV, &action, 0);
  for (const int *number = storm_signals; *number; number++) sigaction(*number, &action, 0);
  if (!fork()) {
    for (int index = 0; index < SENT_COUNT; index++, usleep(50))
      for (const int *number = storm_signals; *number; number++) kill(getppid(), *number);
    _exit(0);
  }
  pthread_t threads[] = {start_thread(change_masks_and_fault), start_thread(change_masks_and_fault)};
  change_masks_and_fault(0);
  for (int index = 0; index < 2; index++) pthread_join(threads[index], 0);
  wait(0);
  printf("%d queued signals, %d violations\n", queued_count, violation_count);
}

enum { ALIGNMENT = 1 << 21 };
static _Alignas(ALIGNMENT) char aligned_byte;

CASE(segment_alignment) {
  volatile uintptr_t address = (uintptr_t)&aligned_byte;
  printf("%#lx\n", address % ALIGNMENT);
}

static pthread_mutex_t contended_mutex = PTHREAD_MUTEX_INITIALIZER;
static void *make_calls_under_mutex(void *unused) {
  for (;;) {
    for (volatile int index = 0; index < 100000; index++) {}
    pthread_mutex_lock(&contended_mutex);
    usleep(1);
    pthread_mutex_unlock(&contended_mutex);
  }
}

CASE(waiter_of_mutex_does_not_starve) {
  alarm(60);
  pthread_create(&(pthread_t){0}, 0, make_calls_under_mutex, 0);
  for (int round = 0; round < 20; round++) {
    usleep(1000);
    pthread_mutex_lock(&contended_mutex);
    pthread_mutex_unlock(&contended_mutex);
  }
}

static void *sleep_repeatedly(void *unused) {
  for (;;) usleep(20);
}

// The other thread requests preemptions, whose signal would end a write that has blocked.
CASE(preemption_shortens_no_write) {
  static char buffer[80 << 10];
  int ends[2], short_count = 0;
  pipe(ends);
  if (!fork()) {
    for (close(ends[1]); read(ends[0], buffer, sizeof buffer) > 0;) {}
    _exit(0);
  }
  pthread_create(&(pthread_t){0}, 0, sleep_repeatedly, 0);
  for (int round = 0; round < 100; round++) {
    for (volatile int index = 0; index < round * 1000; index++) {}
    short_count += write(ends[1], buffer, sizeof buffer) != sizeof buffer;
  }
  close(ends[1]);
  wait(0);
  printf("%d short writes\n", short_count);
}

static void *keep_vector_register(void *number) {
  long input[4] = {0, 0, 0, (long)number}, output[4], call = SYS_nanosleep;
  if (!__builtin_cpu_supports("avx")) return number;
  asm volatile("vmovdqu %2, %%ymm8; syscall; vmovdqu %%ymm8, %1"
               : "+a"(call), "=m"(output)
               : "m"(input), "D"(&(struct timespec){0, 20000000}), "S"(0)
               : "rcx", "r11", "xmm8", "memory");
  return (void *)output[3];
}

CASE(threads_keep_their_vector_registers) {
  pthread_t thread;
  void *result;
  pthread_create(&thread, 0, keep_vector_register, (void *)1);
  printf("%p\n", keep_vector_register((void *)2));
  pthread_join(thread, &result);
  printf("%p\n", result);
}

static void *set_flag(void *flag) {
  usleep(1000);
  return *(void *volatile *)flag = flag;
}

CASE(preemption_with_full_signal_queue) {
  void *volatile flag = 0;
  pthread_t thread;
  setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0});
  pthread_create(&thread, 0, set_flag, (void *)&flag);
  while (!flag) {}
  printf("%d\n", pthread_join(thread, 0));
}

// Moves the standard output to descriptor 9, and takes turns with the main thread, which still has it as descriptor 1.
static void *redirect_own_output(void *uses_close_range) {
  if (uses_close_range) syscall(SYS_close_range, 100, 100, CLOSE_RANGE_UNSHARE);
  else unshare(CLONE_FILES);
  dup2(1, 9);
  dup2(open("/dev/null", O_WRONLY), 1);
  write(1, "discarded\n", 10);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  if (!fork()) _exit(write(1, "discarded\n", 10) + write(9, "child\n", 6));
  wait(NULL);
  write(9, "thread\n", 7);
  return 0;
}

CASE(thread_with_own_descriptors) {
  int source = fileno(tmpfile());
  write(source, "sent\n", 5);
  pthread_barrier_init(&barrier, 0, 2);
  for (long uses_close_range = 0; uses_close_range < 2; uses_close_range++) {
    pthread_t thread;
    pthread_create(&thread, 0, redirect_own_output, (void *)uses_close_range);
    pthread_barrier_wait(&barrier);
    syscall(SYS_sendfile, 1, source, &(off_t){0}, 5);
    pthread_barrier_wait(&barrier);
    pthread_join(thread, 0);
    puts("main");
  }
}
