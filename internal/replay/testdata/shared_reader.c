// Usage: shared_reader FILE MODE. Reads FILE through a read-only mapping while the test changes it.
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

// The writer increments SEQUENCE before and after it increments FIRST and SECOND. It then stores
// that value at the start of a page of its own, from JOURNAL on, by which the file grows.
enum { WORDS_PER_PAGE = 512, SEQUENCE = 0, FIRST = 8, SECOND = 2 * WORDS_PER_PAGE - 1 };
enum { TEXT = 3 * WORDS_PER_PAGE, JOURNAL_PAGE = 8192, MAPPED_SIZE = 256 << 20 };

static volatile long *words;
static volatile long signal_sum;
static sigjmp_buf fault_return;

static void *read_consistently(void *unused) {
  for (int count = 0; count < 100; count++) {
    long sequence, first, second;
    do {
      sequence = words[SEQUENCE];
      first = words[FIRST];
      second = words[SECOND];
    } while (sequence % 2 || sequence != words[SEQUENCE]);
    dprintf(1, "%ld %s\n", first, first == second ? "consistent" : "torn");
  }
  return unused;
}

static void spin_until_changes(void) {
  for (int count = 0; count < 20; count++) {
    long previous = words[FIRST], spin_count = 0;
    while (words[FIRST] == previous)
      spin_count++;
    printf("%ld after %ld\n", previous, spin_count);
  }
}

static void follow_journal(void) {
  for (int count = 0; count < 50; count++, usleep(1000))
    printf("%ld\n", words[(JOURNAL_PAGE + words[FIRST] - 1) * WORDS_PER_PAGE]);
}

static void *pass_to_kernel(void *unused) {
  char *text = (char *)&words[TEXT];
  for (int count = 0; count < 20; count++) {
    long size = write(1, text, 5) + writev(1, &(struct iovec){text, 5}, 1);
    long waited = syscall(SYS_futex, text, FUTEX_WAIT, *(int *)text, &(struct timespec){0, 100000});
    // The argument only points to the signal mask, which is an empty set in the mapping.
    int selected = pselect(0, NULL, NULL, NULL, &(struct timespec){0}, (sigset_t *)(text + 8));
    printf("%ld %ld %d %m\n", size, waited, selected);
  }
  return unused;
}

static void handle_timer(int number) { signal_sum += words[FIRST] + number; }
static void handle_fault(int number) { siglongjmp(fault_return, number); }

static void raise_faults(void) {
  signal(SIGSEGV, handle_fault);
  signal(SIGBUS, handle_fault);
  int number = sigsetjmp(fault_return, 1);
  printf("signal %d\n", number);
  if (!number)
    words[FIRST] = 0;
  else if (number == SIGSEGV)
    printf("%ld\n", words[MAPPED_SIZE / sizeof *words - 1]);
}

static void run_twice(void *(*function)(void *)) {
  pthread_t thread;
  pthread_create(&thread, NULL, function, NULL);
  function(NULL);
  pthread_join(thread, NULL);
}

int main(int argument_count, char **arguments) {
  const char *mode = arguments[argument_count - 1];
  words = mmap(NULL, MAPPED_SIZE, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
  if (!strcmp(mode, "signals")) {
    signal(SIGALRM, handle_timer);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
  }
  if (!strcmp(mode, "spin") || !strcmp(mode, "signals"))
    spin_until_changes();
  else if (!strcmp(mode, "journal"))
    follow_journal();
  else if (!strcmp(mode, "kernel"))
    pass_to_kernel(NULL);
  else if (!strcmp(mode, "kernel-threads"))
    run_twice(pass_to_kernel);
  else if (!strcmp(mode, "faults"))
    raise_faults();
  else if (!strcmp(mode, "threads"))
    run_twice(read_consistently);
  else if (!strcmp(mode, "fork") && fork())
    wait(NULL);
  else
    read_consistently(NULL);
  printf("end %ld\n", signal_sum);
}
