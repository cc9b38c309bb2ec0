// Makes the script's calls. internal/capture/shim/header/handlers.go lists those that do not go to
// the kernel unchanged.
#include "record.h"

static long (*vdso_clock_gettime)(long, long), (*vdso_gettimeofday)(long, long),
    (*vdso_time)(long, long);

// The script is not told about the vDSO, so its clock reads are calls like any other.
void find_clocks(char *vdso) {
  vdso_clock_gettime = find_address(vdso, SIZE_MAX, "__vdso_clock_gettime");
  vdso_gettimeofday = find_address(vdso, SIZE_MAX, "__vdso_gettimeofday");
  vdso_time = find_address(vdso, SIZE_MAX, "__vdso_time");
}

// Unlike the system calls, two of these functions return an int.
static long invoke_clock(long number, long a, long b) {
  if (number == SYS_time)
    return vdso_time ? vdso_time(a, b) : INVOKE(number, a, b);
  long (*function)(long, long) =
      number == SYS_clock_gettime ? vdso_clock_gettime : vdso_gettimeofday;
  return function ? (int)function(a, b) : INVOKE(number, a, b);
}

long execute_clock(UNUSED struct record_thread *thread, struct call *call) {
  return invoke_clock(call->number, call->arguments[0], call->arguments[1]);
}

int64_t read_clock(clockid_t clock) {
  struct timespec time;
  return invoke_clock(SYS_clock_gettime, clock, (long)&time) ? 0 : TO_NANOSECONDS(time);
}

int64_t read_agent_clock(void) { return read_clock(CLOCK_MONOTONIC) - clock_offset; }

// Makes a call that the script's signals interrupt and those that it would not notice do not.
long invoke_for_script(struct record_thread *thread, long number, const uint64_t *arguments) {
  long result;
  thread->is_in_script_call = true;
  if (LOAD(thread->postponed_signals))
    expose_postponed_signals(thread);
  do {
    thread->has_caught_signal = thread->was_call_interrupted = false;
    result = invoke_cancellable(number, arguments, &thread->pending_signal);
  } while (result == -EINTR && thread->has_caught_signal && !thread->pending_signal);
  thread->is_in_script_call = false;
  if (LOAD(thread->exposed_signals))
    INVOKE(SYS_rt_sigprocmask, SIG_UNBLOCK, &(uint64_t){EXCHANGE(thread->exposed_signals, 0)}, 0,
           8);
  return result == -ERRNO_RESTART ? invoke_interrupted(thread, number, arguments) : result;
}

// Uses the registers, because call->number may be CALL_UNSUPPORTED.
long invoke_call(struct record_thread *thread) {
  return invoke_for_script(thread, (uint32_t)thread->base.frame.accumulator,
                           thread->base.frame.arguments);
}

// realpath resolves /proc/self first, and then reads /proc/PID/exe.
static OUT_OF_LINE bool is_self_executable(uint64_t address) {
  const char *path = (const char *)address;
  long process_id = 0;
  if ((size_t)measure_checked(address, 32) >= 32 || !has_prefix(path, "/proc/"))
    return false;
  if (is_equal(path, SELF_EXECUTABLE))
    return true;
  for (path += sizeof "/proc/" - 1; *path >= '0' && *path <= '9'; path++)
    process_id = process_id * 10 + *path - '0';
  return is_equal(path, "/exe") && process_id == INVOKE(SYS_getpid, 0);
}

long read_auxiliary_vector(UNUSED struct record_thread *thread, struct call *call) {
  size_t size = auxiliary_end - auxiliary_start;
  return copy_result(call->arguments[1], auxiliary_start, MIN(call->arguments[2], size))
             ?: (long)size;
}

static long read_executable_link(uint64_t buffer, int capacity) {
  long size = MIN((long)measure_string(executable_path), capacity);
  if (size <= 0)
    return -EINVAL;
  return copy_checked((void *)buffer, executable_path, size) < 0 ? -EFAULT : size;
}

// Until its link is replaced, the kernel's executable is the shim. The script gets the program that
// the shim loaded.
long execute_with_path(struct record_thread *thread, struct call *call) {
  if (thread->base.frame.accumulator == SYS_openat2)
    return invoke_call(thread);
  int index = call->spec->buffers[0].argument;
  uint64_t *arguments = call->arguments, path = arguments[index];
  bool is_exec = call->number == SYS_execve || call->number == SYS_execveat;
  bool is_link_status = call->number == SYS_newfstatat && arguments[3] & AT_SYMLINK_NOFOLLOW;
  if (!is_link_status && !is_link_replaced && *executable_path && is_self_executable(path)) {
    if (call->number == SYS_readlink || call->number == SYS_readlinkat)
      return read_executable_link(arguments[index + 1], arguments[index + 2]);
    if (IS_PERMITTED(QUERIES) && !is_executable_path_current())
      return -ENOENT; // rather than another program
    arguments[index] = (uint64_t)executable_path;
  }
  long result =
      is_exec ? execute_exec(thread, call) : invoke_for_script(thread, call->number, arguments);
  arguments[index] = path;
  return result;
}

#define RESERVED_SIZE (RING_MAPPING_SIZE + (1 << 20))

static uint64_t get_script_limit(uint64_t limit) {
  return limit != RLIM_INFINITY && limit & 1 && limit > RESERVED_SIZE ? limit - RESERVED_SIZE - 1
                                                                      : limit;
}

// The kernel counts the shim's mappings against RLIMIT_AS, so its limit is higher than the
// script's if the hard limit allows that. A limit that was raised is odd.
static long exchange_limit(uint32_t pid, uint64_t new_limit, uint64_t old_limit) {
  uint64_t limits[2] = {0}, raised[2], previous[2];
  if (new_limit && copy_checked(limits, (void *)new_limit, sizeof limits) < 0)
    return -EFAULT;
  if (limits[0] > limits[1])
    return -EINVAL;
  long result = INVOKE(SYS_prlimit64, pid, RLIMIT_AS, 0, previous);
  if (result && pid)
    return result;
  for (int index = 0; index < 2; index++) {
    raised[index] = (limits[index] + MIN(RESERVED_SIZE, RLIM_INFINITY - limits[index])) | 1;
    if (limits[index] <= previous[1] && raised[index] > previous[1] && !(previous[1] & 1))
      raised[index] = limits[index];
  }
  result = new_limit ? INVOKE(SYS_prlimit64, pid, RLIMIT_AS, raised, 0) : 0;
  for (int index = 0; index < 2; index++)
    previous[index] = get_script_limit(previous[index]);
  return result ?: copy_result(old_limit, previous, sizeof previous);
}

OUT_OF_LINE long exchange_address_space_limit(UNUSED struct record_thread *thread,
                                              uint64_t new_limit, uint64_t old_limit) {
  return exchange_limit(0, new_limit, old_limit);
}

// Makes an exec after which the shim is not mapped, with the script's own soft RLIMIT_AS. The hard
// limit stays, as it could not be raised again if the exec failed.
long invoke_unrecorded_exec(struct record_thread *thread, long number, const uint64_t *arguments) {
  uint64_t raised[2];
  bool is_lowered =
      IS_PERMITTED(LIMITS) && IS_PERMITTED(UNFILTERED) &&
      !INVOKE(SYS_prlimit64, 0, RLIMIT_AS, 0, raised) && get_script_limit(raised[0]) != raised[0] &&
      !INVOKE(SYS_prlimit64, 0, RLIMIT_AS, ARGUMENTS(get_script_limit(raised[0]), raised[1]), 0);
  long result = invoke_exec(thread, number, arguments);
  if (is_lowered)
    INVOKE(SYS_prlimit64, 0, RLIMIT_AS, raised, 0);
  return result;
}

// Makes a getrlimit or setrlimit of RLIMIT_AS, or such a prlimit64 with a process ID.
OUT_OF_LINE long execute_limit_variant(struct record_thread *thread, uint64_t pid,
                                       uint64_t new_limit, uint64_t old_limit) {
  bool is_own = (uint32_t)pid == thread->process->chunk->pid;
  if (!(new_limit | old_limit) ||
      !(is_own || has_open_chunk(pid, thread->process->chunk->init_pid)))
    return invoke_call(thread);
  return exchange_limit(is_own ? 0 : pid, new_limit, old_limit);
}

// Locking the current mappings would allocate the whole ring, so their pages are locked as they are
// used.
OUT_OF_LINE long execute_memory_lock(UNUSED struct record_thread *thread, uint64_t flags) {
  long result = INVOKE(SYS_mlockall, flags | MCL_ONFAULT);
  return result || !(flags & MCL_FUTURE) ? result : INVOKE(SYS_mlockall, flags & ~MCL_CURRENT);
}

void set_ring_refusal(struct record_thread *thread, uint64_t is_refused) {
  thread->is_ring_refused = is_refused;
}

long execute_optional_ring(struct record_thread *thread, UNUSED struct call *call) {
  return thread->is_ring_refused ? -ENOSYS : invoke_call(thread);
}

// These pseudo-calls only report. The hooks pass their result.
long get_reported_result(struct record_thread *thread, struct call *call) {
  if (call->number == CALL_PARALLEL)
    return IS_PARALLEL_GRANTED(call->arguments[0], thread->process->thread_count);
  return call->number == CALL_PREEMPT ? thread->base.step_count & INT64_MAX : call->arguments[3];
}

long execute_call(struct record_thread *thread, struct call *call) {
  if (thread->is_strict && !(call->spec->flags & FLAG_STRICT) &&
      !(thread->base.frame.accumulator >> PSEUDO_CALL_BIT))
    kill_strict_thread(thread);
  if (call->spec->flags & FLAG_DISABLED)
    return thread->base.frame.accumulator == PSEUDO_CALL(SYS_copy_file_range)
               ? INVOKE(SYS_copy_file_range, call->arguments[0], call->arguments[1],
                        call->arguments[2], call->arguments[3])
               : -call->spec->error;
  switch (call->number) { HANDLER_CASES }
  return invoke_call(thread);
}
