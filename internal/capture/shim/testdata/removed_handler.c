// Removes a handler after the kernel has given its signal to a thread that waits for the run lock.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile int is_started, is_handled;
static void handle_signal(int number) { is_handled = 1; }

static void *wait_for_signal(void *unused) {
  for (is_started = 1; !is_handled;) usleep(1000000);
  return 0;
}

int main(void) {
  pthread_t thread;
  sigset_t signals;
  signal(SIGUSR1, handle_signal);
  pthread_create(&thread, 0, wait_for_signal, 0);
  clockid_t clock;
  pthread_getcpuclockid(thread, &clock);
  while (!is_started) usleep(1000);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, 0);
  kill(getpid(), SIGUSR1);
  do sigpending(&signals); while (sigismember(&signals, SIGUSR1));
  // The other thread has passed the shim's handler once its CPU time has stopped advancing.
  struct timespec previous, current = {0};
  for (int equal_count = 0; equal_count < 1000; equal_count = current.tv_nsec == previous.tv_nsec ? equal_count + 1 : 0) {
    previous = current;
    clock_gettime(clock, &current);
  }
  signal(SIGUSR1, SIG_DFL);
  pthread_join(thread, 0);
  puts("handled");
}
