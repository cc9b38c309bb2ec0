// What both shims need in place of libc, and the set-up of a thread.
#include "shim.h"

_Static_assert(offsetof(struct thread, entry) == THREAD_ENTRY && offsetof(struct thread, self) == THREAD_SELF &&
                   offsetof(struct thread, stack_top) == THREAD_STACK_TOP &&
                   offsetof(struct thread, is_in_script) == THREAD_IS_IN_SCRIPT && offsetof(struct thread, step_count) == THREAD_STEP_COUNT && offsetof(struct thread, timestamp) == THREAD_TIMESTAMP,
               "entry.S depends on these offsets");

// The compiler emits calls to memcpy and memset after link-time optimization.
__attribute__((used)) void *memcpy(void *target, const void *source, size_t size) {
  __asm__ volatile("rep movsb" : "+D"((void *){target}), "+S"(source), "+c"(size) : : "memory");
  return target;
}

__attribute__((used)) void *memset(void *target, int value, size_t size) {
  __asm__ volatile("rep stosb" : "+D"((void *){target}), "+c"(size) : "a"(value) : "memory");
  return target;
}

int memcmp(const void *left, const void *right, size_t size) {
  for (const uint8_t *a = left, *b = right; size--; a++, b++)
    if (*a != *b) return *a - *b;
  return 0;
}

size_t measure_string(const char *string) { return measure_checked((uint64_t)string, SIZE_MAX); }

bool has_prefix(const char *string, const char *prefix) { return !memcmp(string, prefix, measure_string(prefix)); }

bool is_equal(const char *left, const char *right) { return !memcmp(left, right, measure_string(right) + 1); }

bool is_shim_address(uint64_t address) { return address >= (uint64_t)__ehdr_start && address < (uint64_t)__etext; }

// Makes the calling kernel thread run as thread. The kernel clears Syscall User Dispatch on clone and exec.
void activate_thread(struct thread *thread) {
  thread->entry = enter_shim;
  thread->self = thread;
  thread->is_in_script = false;
  INVOKE(SYS_arch_prctl, ARCH_SET_GS, thread);
  if (INVOKE(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, __ehdr_start, __etext - __ehdr_start, &thread->is_in_script)) {
    static const char message[] = "reprise: this kernel lacks Syscall User Dispatch\n";
    INVOKE(SYS_write, 2, message, sizeof message - 1);
    INVOKE(SYS_exit_group, 125);
  }
}

long install_handler(int number, void (*handler)(int, siginfo_t *, void *), uint64_t flags, uint64_t mask, struct action *previous) {
  struct action action = {(uint64_t)handler, flags | SA_SIGINFO | RESTORER_FLAG, (uint64_t)return_from_signal, mask};
  return INVOKE(SYS_rt_sigaction, number, &action, previous, sizeof mask);
}

// Handles the signals that are the shim's own: a trapped system call continues
// outside the handler, and a fault in a checked copy fails the copy.
bool redirect_trap(int number, const siginfo_t *info, ucontext_t *context) {
  greg_t *registers = context->uc_mcontext.gregs;
  char *instruction = (char *)registers[REG_RIP];
  if (number == SIGSYS && info->si_code == DISPATCH_SIGNAL_CODE) leave_trap_handler(context);
  if ((number == SIGSEGV || number == SIGBUS) && info->si_code > 0 && instruction >= checked_start && instruction < checked_end) {
    registers[REG_RIP] = (greg_t)checked_failure;
    return true;
  }
  return false;
}
