// Prints what the kernel's signal semantics decide. argv[1] selects the case.
#include "cases.h"

#include <execinfo.h>
#include <fcntl.h>
#include <fenv.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>

enum { STACK_SIZE = 64 << 10, FILL_BYTE = 0x5a };
static char stack_memory[STACK_SIZE];
static volatile int handled_count;
static int ends[2];
static sigjmp_buf recovery_point;

static void set_handler(int number, void *handler, int flags) { sigaction(number, &(struct sigaction){.sa_sigaction = handler, .sa_flags = flags | SA_SIGINFO}, 0); }

static void change_mask(int operation, int number) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, number);
  sigprocmask(operation, &set, 0);
}

static int is_blocked(int number) {
  sigset_t set;
  sigprocmask(SIG_BLOCK, 0, &set);
  return sigismember(&set, number);
}

static void start_timer(long microseconds) { setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, 0); }

static void count_signal(int number) { handled_count++; }

static void write_bad_pointer(void) {
  long result = write(ends[1], (void *)8, 4);
  printf("%ld %s\n", result, strerror(errno));
}

CASE(bad_pointer) {
  pipe(ends);
  change_mask(SIG_BLOCK, SIGSEGV);
  write_bad_pointer();
  change_mask(SIG_UNBLOCK, SIGSEGV);
  signal(SIGSEGV, SIG_IGN);
  write_bad_pointer();
}

CASE(blocked_fault) {
  set_handler(SIGSEGV, count_signal, 0);
  change_mask(SIG_BLOCK, SIGSEGV);
  *(volatile int *)8 = 0;
}

CASE(blocked_reserved_signals) {
  sigset_t set, none;
  sigemptyset(&none);
  for (const int *number = (int[]){SIGSEGV, SIGBUS, SIGSTKFLT, SIGSYS, 0}; *number; number++) {
    set_handler(*number, count_signal, 0);
    change_mask(SIG_BLOCK, *number);
    kill(getpid(), *number);
    printf("%d while blocked, ", handled_count);
    change_mask(SIG_UNBLOCK, *number);
    printf("%d afterwards\n", handled_count);
    if (*number == SIGSYS) break;
    change_mask(SIG_BLOCK, *number);
    raise(*number);
    sigsuspend(&none);
    kill(getpid(), *number);
    sigpending(&set);
    printf("%d after sigsuspend, %d waited for\n", handled_count, sigwaitinfo(&set, 0));
  }
}

// Both signals become deliverable in one call.
CASE(simultaneous_signals) {
  sigset_t set;
  sigfillset(&set);
  sigprocmask(SIG_SETMASK, &set, 0);
  for (int number = 1; number < 32; number++)
    if (number != SIGKILL && number != SIGSTOP && number != SIGCONT) set_handler(number, count_signal, 0), raise(number);
  sigprocmask(SIG_UNBLOCK, &set, 0);
  printf("%d\n", handled_count);
}

static void print_mask(int number) { printf("%d%d ", is_blocked(SIGUSR2), is_blocked(SIGHUP)); }

CASE(temporary_mask) {
  sigset_t temporary;
  sigemptyset(&temporary);
  sigaddset(&temporary, SIGHUP);
  set_handler(SIGUSR1, print_mask, 0);
  change_mask(SIG_BLOCK, SIGUSR1);
  change_mask(SIG_BLOCK, SIGUSR2);
  raise(SIGUSR1), sigsuspend(&temporary);
  raise(SIGUSR1), ppoll(0, 0, 0, &temporary);
  raise(SIGUSR1), pselect(0, 0, 0, 0, 0, &temporary);
  raise(SIGUSR1), epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, -1, &temporary);
  print_mask(0);
}

static void print_stack_state(int number) {
  stack_t stack;
  sigaltstack(0, &stack);
  printf("on the alternate stack %d, flags %d, change %d\n", (size_t)((char *)&stack - stack_memory) < STACK_SIZE, stack.ss_flags, sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0));
}

CASE(alternate_stack) {
  printf("%d %d\n", sigaltstack(&(stack_t){stack_memory, 0, 100}, 0), sigaltstack(&(stack_t){stack_memory, 8, STACK_SIZE}, 0));
  print_stack_state(0);
  set_handler(SIGUSR1, print_stack_state, SA_ONSTACK);
  set_handler(SIGUSR2, print_stack_state, 0);
  raise(SIGUSR1);
  raise(SIGUSR2);
  if (!fork()) raise(SIGUSR1), exit(0);
  wait(0);
}

static void repair_fault(int number, siginfo_t *info, void *context) {
  write_bad_pointer();
  raise(SIGUSR1);
  if (!fork()) handled_count = 0;
  wait(0);
  mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
}

// Nothing that the handler does may overwrite the frame that it returns through, in either process.
CASE(calls_in_fault_handler) {
  volatile char *page = mmap(0, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pipe(ends);
  sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0);
  set_handler(SIGUSR1, count_signal, SA_ONSTACK);
  set_handler(SIGSEGV, repair_fault, SA_ONSTACK);
  *page = 7;
  printf("%d %d %d\n", *page, handled_count, is_blocked(SIGSEGV));
  write_bad_pointer();
}

static void make_call(void) { syscall(SYS_getppid); }

// A coroutine or a goroutine has no room for a signal frame.
CASE(small_stack) {
  enum { USED_SIZE = 512 };
  static ucontext_t caller, coroutine;
  make_call();
  memset(stack_memory, FILL_BYTE, STACK_SIZE);
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){stack_memory + STACK_SIZE - USED_SIZE, 0, USED_SIZE};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, make_call, 0);
  swapcontext(&caller, &coroutine);
  printf("%d\n", !memcmp(stack_memory, stack_memory + 1, STACK_SIZE - USED_SIZE - 1));
}

static void print_backtrace(int number) {
  void *addresses[64];
  int count = backtrace(addresses, 64);
  char **names = backtrace_symbols(addresses, count), *found = 0;
  while (count-- && !found) found = strstr(names[count], "(main+");
  printf("signal %d unwinds to main: %d\n", number, !!found);
  siglongjmp(recovery_point, 1);
}

CASE(unwinding) {
  set_handler(SIGSEGV, print_backtrace, 0);
  set_handler(SIGUSR1, print_backtrace, 0);
  for (int index = 0; index < 100; index++) kill(getpid(), 0), syscall(SYS_kill, getpid(), 0); // patches both kinds of site
  if (!sigsetjmp(recovery_point, 1)) *(volatile int *)8 = 0;
  if (!sigsetjmp(recovery_point, 1)) kill(getpid(), SIGUSR1);
  if (!sigsetjmp(recovery_point, 1)) syscall(SYS_kill, getpid(), SIGUSR1);
}

extern char read_instruction[];

static void end_read(int number, siginfo_t *info, ucontext_t *context) {
  if (context->uc_mcontext.gregs[REG_RIP] == (greg_t)read_instruction) write(ends[1], "", 1);
  if (++handled_count == 10000) _exit(1);
}

// This is how glibc 2.41 decides that a cancelled thread's call has had no effect.
CASE(restart_address) {
  long result = SYS_read;
  pipe(ends);
  set_handler(SIGALRM, end_read, SA_RESTART);
  start_timer(1000);
  __asm__ volatile("read_instruction: syscall" : "+a"(result) : "D"(ends[0]), "S"(stack_memory), "d"(1) : "rcx", "r11", "memory");
  start_timer(0);
  printf("%ld\n", result);
}

static void print_rounding(int number) { printf("%#x %#x\n", fegetround(), __builtin_ia32_stmxcsr() & 0x6000); }

CASE(handler_environment) {
  struct sigaction action = {.sa_handler = print_rounding, .sa_flags = 0x400}; // SA_UNSUPPORTED
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, 0);
  sigaction(SIGUSR1, 0, &action);
  printf("%#x %d\n", action.sa_flags, sigismember(&action.sa_mask, SIGKILL));
  fesetround(FE_UPWARD);
  raise(SIGUSR1);
  print_rounding(0);
}

CASE(ignored_reserved_signal) {
  signal(SIGSYS, SIG_IGN);
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGSYS}, &timer);
  timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 10000000}, 0);
  printf("%d\n", poll(0, 0, 50));
}

static void end_spin(int number) {
  if (!handled_count) print_stack_state(number);
  handled_count = 1;
}

// The thread makes no call, so the handler runs where it is preempted.
CASE(alternate_stack_in_spin_loop) {
  sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0);
  set_handler(SIGALRM, end_spin, SA_ONSTACK);
  start_timer(20000);
  while (!handled_count) {}
}

static void raise_and_repair_fault(int number, siginfo_t *info, void *context) {
  change_mask(SIG_BLOCK, SIGUSR1);
  raise(SIGUSR1);
  mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
}

// SIGUSR1 is delivered at the faulting instruction, on the stack that its own flags select.
CASE(stack_of_signal_after_fault) {
  sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0);
  for (int combination = 0; combination < 4; combination++) {
    set_handler(SIGSEGV, raise_and_repair_fault, combination & 1 ? SA_ONSTACK : 0);
    set_handler(SIGUSR1, print_stack_state, combination & 2 ? SA_ONSTACK : 0);
    *(volatile char *)mmap(0, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = 1;
  }
}

static volatile int is_spinning;

static void *signal_spinning_thread(void *thread) {
  while (!is_spinning) usleep(1000);
  pthread_kill((pthread_t)thread, SIGUSR1);
  return 0;
}

// The thread that sends the signal runs only once this one has been preempted.
static void spin_until_signal(void) {
  set_handler(SIGUSR1, end_spin, 0);
  pthread_create(&(pthread_t){0}, 0, signal_spinning_thread, (void *)pthread_self());
  is_spinning = 1;
  while (!handled_count) {}
}

CASE(stack_of_signal_after_preemption) {
  sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0);
  spin_until_signal();
}

// The kernel's frame with AVX-512 state is larger than the smallest alternate stack.
CASE(preemption_with_small_alternate_stack) {
  enum { USED_SIZE = 2048 };
  memset(stack_memory, FILL_BYTE, STACK_SIZE);
  sigaltstack(&(stack_t){stack_memory + STACK_SIZE - USED_SIZE, 0, USED_SIZE}, 0);
  spin_until_signal();
  printf("%d\n", !memcmp(stack_memory, stack_memory + 1, STACK_SIZE - USED_SIZE - 1));
}

static void print_saved_mask(int number, siginfo_t *info, ucontext_t *context) { printf("%d\n", sigismember(&context->uc_sigmask, SIGHUP)); }

CASE(saved_mask) {
  set_handler(SIGUSR1, print_saved_mask, 0);
  change_mask(SIG_BLOCK, SIGHUP);
  raise(SIGUSR1);
}

CASE(discarded_reserved_signal) {
  change_mask(SIG_BLOCK, SIGBUS);
  raise(SIGBUS);
  signal(SIGBUS, SIG_IGN);
  signal(SIGBUS, SIG_DFL);
  change_mask(SIG_UNBLOCK, SIGBUS);
}

extern char abandoned_instruction[], recovery_instruction[];

static void abandon_read(int number, siginfo_t *info, ucontext_t *context) {
  greg_t *instruction = &context->uc_mcontext.gregs[REG_RIP];
  if (*instruction == (greg_t)abandoned_instruction) *instruction = (greg_t)recovery_instruction;
  if (++handled_count == 10000) _exit(1);
}

// A call that was to be restarted is not made if the handler returns to another instruction.
CASE(changed_resume_address) {
  long result = SYS_read;
  pipe(ends);
  set_handler(SIGALRM, abandon_read, SA_RESTART);
  start_timer(1000);
  __asm__ volatile("abandoned_instruction: syscall; ud2; recovery_instruction:" : "+a"(result) : "D"(ends[0]), "S"(stack_memory), "d"(1) : "rcx", "r11", "memory");
  start_timer(0);
}

static void set_flag(int number) { handled_count = 1; }

// The shim cannot create its timer.
CASE(spin_loop_without_timers) {
  setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0});
  set_handler(SIGALRM, set_flag, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 50000}, 0);
  while (!handled_count) {}
}

CASE(bad_pointer_with_pending_signal) {
  pipe(ends);
  change_mask(SIG_BLOCK, SIGSEGV);
  kill(getpid(), SIGSEGV);
  write_bad_pointer();
}

CASE(wait_for_blocked_sigsys) {
  sigset_t set, none;
  siginfo_t info;
  alarm(30);
  sigemptyset(&none);
  set_handler(SIGSYS, count_signal, 0);
  change_mask(SIG_BLOCK, SIGSYS);
  kill(getpid(), SIGSYS);
  sigpending(&set);
  if (!sigismember(&set, SIGSYS)) exit(1);
  printf("%d ", sigwaitinfo(&set, &info));
  raise(SIGSYS);
  sigsuspend(&none);
  printf("%d %d\n", info.si_code, handled_count);
}

CASE(signal_raised_by_own_write) {
  pipe(ends);
  set_handler(SIGIO, count_signal, 0);
  fcntl(ends[0], F_SETOWN, getpid());
  fcntl(ends[0], F_SETFL, O_ASYNC);
  write(ends[1], "", 1);
  printf("%d\n", handled_count);
}

static void *end_spin_of_main_thread(void *unused) {
  while (!is_spinning) usleep(1000);
  is_spinning = 0;
  return 0;
}

// No handler uses the alternate stack, so the program may use its memory.
CASE(preemption_with_reused_alternate_stack) {
  sigaltstack(&(stack_t){stack_memory, 0, STACK_SIZE}, 0);
  memset(stack_memory, FILL_BYTE, STACK_SIZE);
  pthread_create(&(pthread_t){0}, 0, end_spin_of_main_thread, 0);
  for (is_spinning = 1; is_spinning;) {}
  printf("%d\n", !memcmp(stack_memory, stack_memory + 1, STACK_SIZE - 1));
}

static void clear_vector_registers(int number) { asm volatile("vzeroall"); }

CASE(vector_registers_survive_handler) {
  long expected[4] = {1, 2, 3, 4}, actual[4], number = SYS_kill, process_id = getpid();
  if (!__builtin_cpu_supports("avx")) return;
  set_handler(SIGUSR1, clear_vector_registers, 0);
  asm volatile("vmovdqu %2, %%ymm5; syscall; vmovdqu %%ymm5, %1" : "+a"(number), "=m"(actual) : "m"(expected), "D"(process_id), "S"(SIGUSR1) : "rcx", "r11", "xmm5");
  printf("%d\n", !memcmp(expected, actual, sizeof actual));
}

static void spin_without_calls(void) { for (is_spinning = 1; is_spinning;) {} }

CASE(preemption_on_small_stack) {
  enum { USED_SIZE = 512 };
  static ucontext_t caller, coroutine;
  sigaltstack(&(stack_t){malloc(STACK_SIZE), 0, STACK_SIZE}, 0);
  set_handler(SIGTERM, end_spin, SA_ONSTACK);
  pthread_create(&(pthread_t){0}, 0, end_spin_of_main_thread, 0);
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){stack_memory + STACK_SIZE - USED_SIZE, 0, USED_SIZE};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, spin_without_calls, 0);
  swapcontext(&caller, &coroutine);
  printf("%d\n", !memcmp(stack_memory, stack_memory + 1, STACK_SIZE - USED_SIZE - 1));
}

CASE(vector_registers_survive_handler_on_alternate_stack) {
  long expected[4] = {1, 2, 3, 4}, actual[4], number = SYS_kill, process_id = getpid();
  if (!__builtin_cpu_supports("avx")) return;
  sigaltstack(&(stack_t){malloc(1 << 16), 0, 1 << 16}, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = clear_vector_registers, .sa_flags = SA_ONSTACK}, 0);
  asm volatile("vmovdqu %2, %%ymm5; syscall; vmovdqu %%ymm5, %1" : "+a"(number), "=m"(actual) : "m"(expected), "D"(process_id), "S"(SIGUSR1) : "rcx", "r11", "xmm5");
  printf("%d\n", !memcmp(expected, actual, sizeof actual));
}

static void print_alternate_stack(int number, siginfo_t *info, void *context) {
  stack_t saved = ((ucontext_t *)context)->uc_stack, current;
  sigaltstack(0, &current);
  printf("%d %x %zu, %x %zu\n", saved.ss_sp == stack_memory, saved.ss_flags, saved.ss_size, current.ss_flags, current.ss_size);
  if (number == SIGILL) ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2;
}

CASE(context_has_alternate_stack) {
  const int flags[] = {0, 1 << 31}; // SS_AUTODISARM
  struct sigaction action = {.sa_sigaction = print_alternate_stack, .sa_flags = SA_SIGINFO | SA_ONSTACK};
  sigaction(SIGUSR1, &action, 0);
  sigaction(SIGILL, &action, 0);
  for (int index = 0; index < 2; index++) {
    stack_t stack = {stack_memory, flags[index], STACK_SIZE};
    printf("%d\n", sigaltstack(&stack, 0));
    raise(SIGUSR1);
    asm volatile("ud2");
    sigaltstack(0, &stack);
    printf("%x %zu\n", stack.ss_flags, stack.ss_size);
  }
}
