// Calls a hooked function in the situation that its argument names.
#include <execinfo.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

static void *collect_backtraces(void *unused) {
  void *frames[64];
  for (int index = 0; index < 20000; index++)
    backtrace(frames, 64);
  return NULL;
}

static int run_traced_threads(void) {
  if (fork()) {
    int status = -1;
    wait(&status);
    return status != 0;
  }
  pthread_t threads[4];
  if (ptrace(PTRACE_TRACEME, 0, 0, 0))
    return 2;
  for (int index = 0; index < 4; index++)
    pthread_create(&threads[index], NULL, collect_backtraces, NULL);
  for (int index = 0; index < 4; index++)
    pthread_join(threads[index], NULL);
  return 0;
}

static void read_variables(void) {
  getenv("ABSENT");
  getenv("GOMP_SPINCOUNT");
}

static int run_above_guard_page(void) {
  static ucontext_t caller, coroutine;
  char *area = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(area, 4096, PROT_NONE);
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = area + 4096, .ss_size = 512};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, read_variables, 0);
  return swapcontext(&caller, &coroutine);
}

// Prints the three words below the return address of getenv. rbp is 1, rbx is 2 and r12 is 3.
static int print_getenv_frame(void) {
  static long words[3] __asm__("frame_words") __attribute__((used));
  __asm__ volatile("push %%rbp; sub $8, %%rsp; mov $1, %%ebp; mov $2, %%ebx; mov $3, %%r12d;"
                   "movq $0, -32(%%rsp); mov %0, %%rdi; call getenv@PLT;"
                   ".irp index, 0, 1, 2; mov -16-8*\\index(%%rsp), %%rax;"
                   "mov %%rax, frame_words+8*\\index(%%rip); .endr; add $8, %%rsp; pop %%rbp"
                   :
                   : "r"("ABSENT")
                   : "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "r12",
                     "memory");
  printf("%ld %ld %ld\n", words[0], words[1], words[2]);
  return 0;
}

int main(int count, char **arguments) {
  if (!strcmp(arguments[1], "traced_threads"))
    return run_traced_threads();
  return strcmp(arguments[1], "guard_page") ? print_getenv_frame() : run_above_guard_page();
}
