// What both shims need in place of libc, and the set-up of a thread.
#include "shim.h"

uint64_t features;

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
    if (*a != *b)
      return *a - *b;
  return 0;
}

size_t measure_string(const char *string) { return measure_checked((uint64_t)string, SIZE_MAX); }

bool has_prefix(const char *string, const char *prefix) {
  return !memcmp(string, prefix, measure_string(prefix));
}

bool has_suffix(const char *string, const char *suffix) {
  long offset = measure_string(string) - measure_string(suffix);
  return offset >= 0 && is_equal(string + offset, suffix);
}

const char *get_file_name(const char *path) {
  const char *name = path + measure_string(path);
  while (name > path && name[-1] != '/')
    name--;
  return name;
}

bool is_equal(const char *left, const char *right) {
  return !memcmp(left, right, measure_string(right) + 1);
}

// These two terminate the text, and return its end.
char *append_string(char *cursor, const char *string) {
  size_t size = measure_string(string);
  return (char *)memcpy(cursor, string, size + 1) + size;
}

char *append_number(char *cursor, uint64_t value, unsigned base, int min_digit_count) {
  if (value >= base || min_digit_count > 1)
    cursor = append_number(cursor, value / base, base, min_digit_count - 1);
  return append_string(cursor, (char[]){"0123456789abcdef"[value % base], 0});
}

// Writes an optional result of a call that the shim emulates.
long copy_result(uint64_t address, const void *source, size_t size) {
  return address && copy_checked((void *)address, source, size) < 0 ? -EFAULT : 0;
}

bool is_shim_address(uint64_t address) {
  return address >= (uint64_t)__ehdr_start && address < (uint64_t)__etext;
}

// Makes the calling kernel thread run as thread. The kernel clears Syscall User Dispatch on clone
// and exec.
void activate_thread(struct thread *thread) {
  thread->entry = enter_shim;
  thread->self = thread;
  if (!thread->instruction_top)
    thread->instruction_top = (uint64_t)thread->stack_top - STACK_SIZE + MIN_PREEMPT_STACK_SIZE;
  thread->is_in_script = false;
  INVOKE(SYS_arch_prctl, ARCH_SET_GS, thread);
  INVOKE(SYS_sigaltstack, (stack_t[]){get_shim_stack(thread)});
  if (INVOKE(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, __ehdr_start,
             __etext - __ehdr_start, &thread->is_in_script))
    INVOKE(SYS_exit_group, 125);
}
