// Each case prints something else when it is recorded.
#include "cases.h"
#include <pthread.h>
#include <semaphore.h>
#include <sys/time.h>

static volatile int is_stop_requested;
static void request_stop(int number) { is_stop_requested = 1; }

// The delayed signal interrupts the next wait, which is of no use if the caller retries, as Perl's backticks do.
CASE(delayed_signal_misses_check) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = request_stop}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, 0);
  for (volatile long index = 0; index < 40000000; index++) {}
  puts(is_stop_requested ? "stops" : "would wait");
}
