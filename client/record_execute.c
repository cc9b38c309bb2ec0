// Makes the script's calls. Most go to the kernel unchanged.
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

int64_t read_clock(clockid_t clock) {
  struct timespec time;
  return invoke_clock(SYS_clock_gettime, clock, (long)&time)
             ? 0
             : time.tv_sec * NANOSECONDS + time.tv_nsec;
}

// Makes a call that the script's signals interrupt and those that it would not notice do not.
long invoke_for_script(struct record_thread *thread, long number, const uint64_t *arguments) {
  long result;
  do {
    thread->has_caught_signal = false;
    result = invoke_cancellable(number, arguments, &thread->pending_signal);
  } while (result == -EINTR && thread->has_caught_signal && !thread->pending_signal);
  return result;
}

// The first word of glibc's sem_t: the value in the low half, the number of waiters in the high
// half.
#define SEMAPHORE_WAITER (1ul << 32)

static OUT_OF_LINE long wait_for_semaphore(struct record_thread *thread, uint64_t *semaphore,
                                           int clock, uint64_t deadline) {
  for (;;) {
    uint64_t state = LOAD(*semaphore);
    if ((uint32_t)state) {
      if (__sync_bool_compare_and_swap(semaphore, state, state - 1))
        return 0;
      continue;
    }
    if (clock < 0)
      return -EAGAIN;
    int operation = FUTEX_WAIT_BITSET | (clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0);
    ADD(*semaphore, SEMAPHORE_WAITER);
    long result = invoke_for_script(
        thread, SYS_futex, ARGUMENTS(semaphore, operation, 0, deadline, 0, FUTEX_BITSET_MATCH_ANY));
    ADD(*semaphore, -SEMAPHORE_WAITER);
    if (result && result != -EAGAIN)
      return result;
  }
}

static long post_semaphore(uint64_t *semaphore) {
  if (ADD(*semaphore, 1) >= SEMAPHORE_WAITER)
    INVOKE(SYS_futex, semaphore, FUTEX_WAKE, 1);
  return 0;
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

static long read_executable_link(uint64_t buffer, int capacity) {
  long size = MIN((long)measure_string(executable_path), capacity);
  if (size <= 0)
    return -EINVAL;
  return copy_checked((void *)buffer, executable_path, size) < 0 ? -EFAULT : size;
}

static long read_auxiliary_vector(uint64_t buffer, size_t capacity) {
  long size = auxiliary_end - auxiliary_start;
  return copy_checked((void *)buffer, auxiliary_start, MIN(capacity, (size_t)size)) < 0 ? -EFAULT
                                                                                        : size;
}

// To the kernel the executable is the shim. The script gets the program that the shim loaded.
static long execute_with_path(struct record_thread *thread, struct call *call) {
  if (thread->base.frame.accumulator == SYS_openat2)
    return invoke_for_script(thread, SYS_openat2, thread->base.frame.arguments);
  int index = call->spec->buffers[0].argument;
  uint64_t *arguments = call->arguments, path = arguments[index];
  bool is_exec = call->number == SYS_execve || call->number == SYS_execveat;
  bool is_link_status = call->number == SYS_newfstatat && arguments[3] & AT_SYMLINK_NOFOLLOW;
  if (!is_link_status && *executable_path && is_self_executable(path)) {
    if (call->number == SYS_readlink || call->number == SYS_readlinkat)
      return read_executable_link(arguments[index + 1], arguments[index + 2]);
    arguments[index] = (uint64_t)executable_path;
  }
  long result =
      is_exec ? execute_exec(thread, call) : invoke_for_script(thread, call->number, arguments);
  arguments[index] = path;
  return result;
}

// The kernel counts the shim's mappings against RLIMIT_AS, so its limit is higher than the
// script's if the hard limit allows that. A limit that was raised is odd.
OUT_OF_LINE long execute_address_space_limit(const uint64_t *arguments) {
  const uint64_t reserved_size = RING_MAPPING_SIZE + (1 << 20);
  uint64_t limits[2] = {0}, raised[2], previous[2];
  if (arguments[2] && copy_checked(limits, (void *)arguments[2], sizeof limits) < 0)
    return -EFAULT;
  if (limits[0] > limits[1])
    return -EINVAL;
  INVOKE(SYS_prlimit64, 0, RLIMIT_AS, 0, previous);
  for (int index = 0; index < 2; index++) {
    raised[index] = (limits[index] + MIN(reserved_size, RLIM_INFINITY - limits[index])) | 1;
    if (limits[index] <= previous[1] && raised[index] > previous[1] && !(previous[1] & 1))
      raised[index] = limits[index];
  }
  long result = arguments[2] ? INVOKE(SYS_prlimit64, 0, RLIMIT_AS, raised, 0) : 0;
  for (int index = 0; index < 2; index++)
    if (previous[index] != RLIM_INFINITY && previous[index] & 1 && previous[index] > reserved_size)
      previous[index] -= reserved_size + 1;
  return result ?: copy_result(arguments[3], previous, sizeof previous);
}

// The script's seccomp filter would kill the process at the shim's own calls, so FILTER_PREFIX
// precedes it.
static OUT_OF_LINE long install_filter(struct record_thread *thread, long number,
                                       const uint64_t *arguments) {
  static const struct sock_filter prefix[] = FILTER_PREFIX;
  struct sock_fprog program;
  if (copy_checked(&program, (void *)arguments[2], sizeof program) < 0)
    return -EFAULT;
  if (!program.len || program.len > BPF_MAXINSNS || !program.filter)
    return -EINVAL;
  if (!reserve_scratch(thread, sizeof prefix + program.len * sizeof *prefix))
    return -ENOMEM;
  if (copy_checked(thread->scratch + sizeof prefix, program.filter, program.len * sizeof *prefix) <
      0)
    return -EFAULT;
  program = (struct sock_fprog){program.len + sizeof prefix / sizeof *prefix,
                                memcpy(thread->scratch, prefix, sizeof prefix)};
  stub_count = MAX_STUB_COUNT; // patching needs mprotect
  has_seccomp_filter = true;
  return INVOKE(number, arguments[0], arguments[1], &program);
}

// Strict mode would kill the thread at the shim's own calls. A filter confines the shim instead,
// and the shim the script.
static OUT_OF_LINE long enter_strict_mode(struct record_thread *thread) {
  struct sock_filter filter[] = STRICT_FILTER(thread->id);
  if (INVOKE(SYS_prctl, PR_GET_SECCOMP))
    return -EINVAL;
  INVOKE(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  long result =
      install_filter(thread, SYS_prctl, ARGUMENTS(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program));
  thread->is_strict = !result;
  return result;
}

// The kernel kills only the thread that makes another call.
static OUT_OF_LINE void enforce_strict_mode(struct record_thread *thread, uint64_t number) {
  if (number == SYS_read || number == SYS_write || number == SYS_exit ||
      number == SYS_rt_sigreturn || number >> PSEUDO_CALL_BIT)
    return;
  if (number == SYS_time || number == SYS_clock_gettime || number == SYS_gettimeofday)
    return; // natively in the vDSO
  if (thread->process->thread_count > 1)
    exit_thread(thread, 0);
  INVOKE(SYS_tkill, thread->id, SIGKILL);
}

long execute_call(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = thread->base.frame.arguments;
  if (thread->is_strict)
    enforce_strict_mode(thread, thread->base.frame.accumulator);
  if (call->spec->flags & FLAG_DISABLED)
    return -call->spec->error;
  switch (call->number) {
  case SYS_clock_gettime:
  case SYS_gettimeofday:
  case SYS_time:
    return invoke_clock(call->number, arguments[0], arguments[1]);
  case SYS_open:
  case SYS_openat:
  case SYS_stat:
  case SYS_newfstatat:
  case SYS_readlink:
  case SYS_readlinkat:
  case SYS_execve:
  case SYS_execveat:
    return execute_with_path(thread, call);

  case SYS_write:
  case SYS_writev:
  case SYS_sendfile:
    return execute_write(thread, call);
  case SYS_close:
  case SYS_close_range:
  case SYS_dup2:
  case SYS_dup3:
    thread->process->known_descriptors = 0;
    if (thread->process->kept_descriptor)
      return execute_close(thread, call);
    break;
  case SYS_unshare:
  case SYS_setns:
  case SYS_chroot:
  case SYS_pivot_root:
  case SYS_capset:
    return execute_isolation(thread, call);

  case SYS_fcntl:
    if ((int)arguments[1] == F_SETLK || (int)arguments[1] == F_OFD_SETLK)
      has_sqlite_lock |= READ_FIELD(struct flock, arguments[2], l_start) == SQLITE_LOCK_OFFSET;
    break;
  case SYS_mmap:
    if (is_mapping_refused(arguments))
      return -ENODEV;
    break;
  case SYS_madvise:
    if ((int)arguments[2] == MADV_FREE && HAS_FEATURE(FEATURE_MAPPED_CHANGES))
      return execute_lazy_free(arguments);
    break;
  case SYS_futex:
    if (call->spec->flags & FLAG_FUTEX_WRITE && (arguments[1] & FUTEX_CMD_MASK) != FUTEX_WAKE_OP)
      return execute_inheritance_futex(thread, arguments);
    break;

  case SYS_seccomp:
  case SYS_prctl: {
    if (call->number == SYS_prctl && (int)arguments[0] == GET_AUXILIARY_VECTOR)
      return read_auxiliary_vector(arguments[1], arguments[2]);
    if (call->number == SYS_prctl && (int)arguments[0] != PR_SET_SECCOMP)
      break;
    uint64_t mode = call->number == SYS_seccomp ? (uint32_t)arguments[0] + 1ul : arguments[1];
    if (mode == SECCOMP_MODE_STRICT &&
        (call->number == SYS_prctl || !((int)arguments[1] | arguments[2])))
      return enter_strict_mode(thread);
    if (mode == SECCOMP_MODE_FILTER && arguments[2])
      return install_filter(thread, call->number, arguments);
    break;
  }
  case SYS_prlimit64:
    if (!(int)arguments[0] && (int)arguments[1] == RLIMIT_AS)
      return execute_address_space_limit(arguments);
    break;

  case SYS_rt_sigaction:
    return execute_sigaction(thread, arguments);
  case SYS_rt_sigprocmask:
    return execute_sigprocmask(thread, arguments);
  case SYS_rt_sigreturn:
    set_signal_mask(thread, ((struct signal_frame *)thread->base.frame.stack_pointer)->mask);
    return 0;
  case SYS_sigaltstack:
    return execute_sigaltstack(thread, arguments);
  case SYS_rt_sigsuspend:
    return execute_masked_wait(thread, call->number, arguments[0]);
  case SYS_ppoll:
    return execute_masked_wait(thread, call->number, arguments[3]);
  case SYS_epoll_pwait:
  case SYS_epoll_pwait2:
    return execute_masked_wait(thread, call->number, arguments[4]);
  case SYS_pselect6:
    return execute_masked_wait(thread, call->number, read_integer(arguments[5], sizeof(void *)));

  case SYS_clone:
  case CALL_THREAD_CREATE:
    return execute_clone(thread, arguments);
  case SYS_fork:
  case SYS_vfork:
    return execute_clone(
        thread, ARGUMENTS(SIGCHLD | (call->number == SYS_vfork ? CLONE_VM | CLONE_VFORK : 0)));
  case SYS_set_tid_address:
    thread->exit_futex = (uint32_t *)arguments[0];
    return thread->id;
  case SYS_set_robust_list:
    thread->robust_list = arguments[0];
    break;
  case SYS_exit:
    exit_thread(thread, arguments[0]);
  case SYS_exit_group:
    exit_process(thread, arguments[0]);

  case CALL_PREEMPT:
    return thread->base.step_count & INT64_MAX;
  case CALL_RESUME:
  case CALL_FAULT:
  case CALL_PARALLEL:
  case CALL_TLS_READ:
  case CALL_TLS_WRITE:
  case CALL_RANDOM_BYTES:
  case CALL_CIPHER_KEY:
    return arguments[3]; // they only report, and pass their result
  case CALL_INSTRUCTION:
    return execute_instruction(arguments);
  case CALL_SEMAPHORE_WAIT:
    return wait_for_semaphore(thread, (uint64_t *)arguments[0], arguments[1], arguments[2]);
  case CALL_SEMAPHORE_POST:
    return post_semaphore((uint64_t *)arguments[0]);
  case CALL_SEMAPHORE_VALUE:
    return LOAD(*(uint32_t *)arguments[0]);
  }
  return invoke_for_script(thread, (uint32_t)thread->base.frame.accumulator,
                           arguments); // call->number may be CALL_UNSUPPORTED
}
