// Implements process-shared semaphores and priority-inheritance futexes on ordinary ones.
//
// The kernel would write the futex word while another thread runs the script. Here it changes only
// under the run lock, and each change is the output of a call. A thread first sets FUTEX_WAITERS
// in a call that stays pending, and waits when it makes that call again.
#include "record.h"

static long wait_for_owner(struct record_thread *thread, uint32_t *futex, uint32_t value,
                           const uint64_t *arguments) {
  bool is_realtime =
      (arguments[1] & FUTEX_CMD_MASK) == FUTEX_LOCK_PI || arguments[1] & FUTEX_CLOCK_REALTIME;
  // musl wakes the waiters of an abandoned mutex itself, with the same FUTEX_PRIVATE_FLAG.
  int operation = FUTEX_WAIT_BITSET | (arguments[1] & FUTEX_PRIVATE_FLAG) |
                  (is_realtime ? FUTEX_CLOCK_REALTIME : 0);
  release_run_lock(thread->process);
  long result = invoke_for_script(
      thread, SYS_futex,
      ARGUMENTS(futex, operation, value, arguments[3], 0, FUTEX_BITSET_MATCH_ANY));
  acquire_run_lock(thread);
  return result;
}

static OUT_OF_LINE long execute_inheritance_futex(struct record_thread *thread,
                                                  const uint64_t *arguments) {
  uint32_t *futex = (uint32_t *)arguments[0], value, command = arguments[1] & FUTEX_CMD_MASK;
  if (is_in_shared_mapping(arguments[0])) { // the other process may use the kernel's
    write_event(thread, KIND_INPUT, CALL_UNSUPPORTED, 3, ARGUMENTS(SYS_futex, futex, command), 0);
    release_run_lock(thread->process);
    long result = invoke_for_script(thread, SYS_futex, arguments);
    acquire_run_lock(thread);
    return result;
  }
  if (copy_checked(&value, futex, sizeof value) < 0)
    return -EFAULT;
  bool is_owner = (value & FUTEX_TID_MASK) == (uint32_t)thread->id;
  if (command == FUTEX_UNLOCK_PI) {
    if (!is_owner)
      return -EPERM;
    STORE(*futex, 0);
    INVOKE(SYS_futex, futex, FUTEX_WAKE | (arguments[1] & FUTEX_PRIVATE_FLAG), INT32_MAX);
    return 0;
  }
  if (is_owner)
    return -EDEADLK;
  long result = command == FUTEX_TRYLOCK_PI ? -EAGAIN : -ERRNO_RESTART;
  if (command != FUTEX_TRYLOCK_PI && value & FUTEX_TID_MASK && value & FUTEX_WAITERS) {
    long wait_result = wait_for_owner(thread, futex, value, arguments);
    if (wait_result && wait_result != -EAGAIN && wait_result != -EINTR)
      result = wait_result;
    value = LOAD(*futex);
  }
  uint32_t new_owner = value & FUTEX_TID_MASK ? 0 : thread->id;
  if (!__sync_bool_compare_and_swap(futex, value, value | new_owner | FUTEX_WAITERS))
    return -ERRNO_RESTART;
  return new_owner ? 0 : result;
}

long execute_futex(struct record_thread *thread, struct call *call) {
  if (call->spec->flags & FLAG_FUTEX_WRITE &&
      (call->arguments[1] & FUTEX_CMD_MASK) != FUTEX_WAKE_OP)
    return execute_inheritance_futex(thread, call->arguments);
  long result = invoke_call(thread);
  if ((int)call->arguments[1] == FUTEX_WAKE_PRIVATE && thread->process->thread_count > 1 &&
      !ring->are_threads_parallel)
    yield_to_woken_thread(thread, call->arguments[0], result);
  return result;
}

// pthread_cancel may send no signal to this thread, so beside other threads the wait returns
// -EAGAIN after CANCEL_POLL_INTERVAL.
static long wait_for_post(struct record_thread *thread, uint64_t *semaphore, int clock,
                          uint64_t deadline) {
  int operation = FUTEX_WAIT_BITSET | (clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0);
  int64_t poll_time = read_clock(clock) + CANCEL_POLL_INTERVAL;
  bool is_polling =
      thread->process->thread_count > 1 && !thread->pending_signal &&
      (!deadline || MIN(READ_FIELD(struct timespec, deadline, tv_sec), UINT32_MAX) * NANOSECONDS +
                            READ_FIELD(struct timespec, deadline, tv_nsec) >
                        (uint64_t)poll_time);
  ADD(*semaphore, SEMAPHORE_WAITER);
  long result = invoke_for_script(thread, SYS_futex,
                                  ARGUMENTS(semaphore, operation, 0,
                                            is_polling ? (uint64_t)&TIMESPEC(poll_time) : deadline,
                                            0, FUTEX_BITSET_MATCH_ANY));
  ADD(*semaphore, -SEMAPHORE_WAITER);
  // The kernel ignores SA_RESTART for a wait with a timeout.
  if (is_polling && !deadline && result == -EINTR && should_restart_call(thread))
    return -ERRNO_RESTART;
  return is_polling && result == -ETIMEDOUT ? -EAGAIN : result;
}

OUT_OF_LINE long execute_semaphore(struct record_thread *thread, struct call *call) {
  uint64_t *semaphore = (uint64_t *)call->arguments[0], deadline = call->arguments[2];
  int clock = call->arguments[1];
  if (call->number == CALL_SEMAPHORE_VALUE)
    return (uint32_t)LOAD(*semaphore);
  if (call->number == CALL_SEMAPHORE_POST && (uint32_t)LOAD(*semaphore) >= INT32_MAX)
    return -EOVERFLOW;
  if (clock > CLOCK_MONOTONIC ||
      (deadline && READ_FIELD(struct timespec, deadline, tv_nsec) >= NANOSECONDS))
    return -EINVAL;
  if (call->number == CALL_SEMAPHORE_POST && ADD(*semaphore, 1) >= SEMAPHORE_WAITER)
    INVOKE(SYS_futex, semaphore, FUTEX_WAKE, 1);
  while (call->number == CALL_SEMAPHORE_WAIT) {
    uint64_t state = LOAD(*semaphore);
    if (clock >= 0 && IS_CANCELLATION_PENDING(thread->robust_list))
      return -ECANCELED;
    if ((uint32_t)state) {
      if (__sync_bool_compare_and_swap(semaphore, state, state - 1))
        break;
      continue;
    }
    if (clock < 0)
      return -EAGAIN;
    if ((long)READ_FIELD(struct timespec, deadline, tv_sec) < 0)
      return -ETIMEDOUT;
    long result = wait_for_post(thread, semaphore, clock, deadline);
    if (result && result != -EAGAIN)
      return result;
  }
  return 0;
}
