// Runs one thread of a process at a time. A thread holds the run lock whenever it executes
// the script or writes records, and releases it for the length of each blocking call.
//
// The run lock is a barging futex lock. A thread that has waited for the ring's time_slice
// asks for a handoff at the running thread's next call. If that thread makes none, it is preempted
// at its next step (hooks.c) after another time_slice of CPU time, and anywhere after
// preempt_after. A vfork keeps the lock for that long, as its child uses the same memory.
#include "record.h"

enum { LOCK_FREE, LOCK_HELD, LOCK_CONTENDED };

// The kernel's encoding of another thread's CPU clock.
static int64_t read_thread_clock(int thread_id) {
  return read_clock(~(unsigned)thread_id << 3 | 6);
}

// Takes the lock from a holder that has been in one call since *start_time.
static bool take_lock_from_call(int64_t *start_time) {
  int64_t start = LOAD(*start_time);
  return start && read_clock(CLOCK_MONOTONIC) - start >= ring->preempt_after &&
         __sync_bool_compare_and_swap(start_time, start, 0);
}

// The child of the vfork may be waiting for this thread.
static bool take_lock_from_vfork(struct process *process) {
  if (!take_lock_from_call(&process->vfork_time))
    return false;
  process->chunk->child_count++;
  return true;
}

static OUT_OF_LINE void wait_for_run_lock(struct process *process) {
  uint32_t observed_acquire_count = LOAD(process->acquire_count) - 1;
  int64_t observed_cpu_time = 0;
  ADD(process->waiter_count, 1);
  while (EXCHANGE(process->run_lock, LOCK_CONTENDED) != LOCK_FREE) {
    bool has_data_races = LOAD(process->running_thread)->base.has_data_races;
    int64_t timeout = has_data_races
                          ? MIN(RACE_TIME_SLICE * LOAD(process->waiter_count), ring->time_slice)
                          : ring->time_slice;
    if (INVOKE(SYS_futex, &process->run_lock, FUTEX_WAIT_PRIVATE, LOCK_CONTENDED,
               &TIMESPEC(timeout)) != -ETIMEDOUT)
      continue;
    if (take_lock_from_vfork(process) || take_lock_from_call(&process->query_time))
      break;
    STORE(process->is_handoff_requested, true);
    uint32_t acquire_count = LOAD(process->acquire_count);
    struct record_thread *running = LOAD(process->running_thread);
    int64_t cpu_time = read_thread_clock(running->id);
    if (acquire_count != observed_acquire_count) {
      observed_acquire_count = acquire_count;
      observed_cpu_time = cpu_time;
    }
    if (has_data_races || cpu_time - observed_cpu_time >= ring->time_slice)
      REQUEST_STEP_PREEMPTION(running);
    if (cpu_time - observed_cpu_time >= ring->preempt_after)
      request_preemption(running);
  }
  ADD(process->waiter_count, -1);
}

void acquire_run_lock(struct record_thread *thread) {
  struct process *process = thread->process;
  if (!__sync_bool_compare_and_swap(&process->run_lock, LOCK_FREE, LOCK_HELD))
    wait_for_run_lock(process);
  STORE(process->running_thread, thread);
  STORE(process->acquire_count, process->acquire_count + 1);
}

void release_run_lock(struct process *process) {
  save_floating_point(process->running_thread, process);
  if (EXCHANGE(process->run_lock, LOCK_FREE) == LOCK_CONTENDED)
    INVOKE(SYS_futex, &process->run_lock, FUTEX_WAKE_PRIVATE, 1);
}

OUT_OF_LINE void yield_run_lock(struct record_thread *thread) {
  struct process *process = thread->process;
  uint32_t acquire_count = process->acquire_count;
  STORE(process->is_handoff_requested, false);
  release_run_lock(process);
  while (LOAD(process->acquire_count) == acquire_count && LOAD(process->waiter_count))
    INVOKE(SYS_sched_yield, 0);
  acquire_run_lock(thread);
}

// Follows a wake of a private futex, which woke woken_count threads. Natively they start at once.
// Here they would start at the waker's next blocking call, at which it may always hold the script's
// lock again. So each futex hands the run lock over once in each time_slice.
OUT_OF_LINE void yield_to_woken_thread(struct record_thread *thread, uint64_t address,
                                       long woken_count) {
  struct process *process = thread->process;
  struct woken_futex *futex = process->woken_futexes;
  int64_t now = read_clock(CLOCK_MONOTONIC);
  for (struct woken_futex *other = futex;
       other < process->woken_futexes + TRACKED_FUTEX_COUNT && futex->address != address; other++)
    if (other->address == address || other->wake_time < futex->wake_time)
      futex = other;
  *futex =
      (struct woken_futex){address, now, futex->address == address ? futex->handoff_time : now};
  if (now - futex->handoff_time < ring->time_slice ||
      !(woken_count > 0 || LOAD(process->waiter_count)))
    return;
  uint32_t acquire_count = process->acquire_count;
  futex->address = 0;
  release_run_lock(process);
  while (LOAD(process->acquire_count) == acquire_count &&
         read_clock(CLOCK_MONOTONIC) - now < ring->time_slice)
    INVOKE(SYS_sched_yield, 0);
  acquire_run_lock(thread);
}

// Lets other threads run while this one executes the script, if that is safe or was asked for.
void begin_parallel(struct record_thread *thread, bool is_function) {
  if (!is_function && !ring->are_threads_parallel)
    return;
  thread->is_parallel = true;
  release_run_lock(thread->process);
}

// Replay executes a parallel function in one piece, so a preemption inside one has no effect.
OUT_OF_LINE void end_parallel(struct record_thread *thread) {
  struct thread *base = &thread->base;
  if (base->frame.accumulator == PSEUDO_CALL(CALL_PREEMPT) && !ring->are_threads_parallel) {
    base->frame.state &= ~FRAME_PENDING;
    base->step_count = 0;
    leave_shim(base);
  }
  acquire_run_lock(thread);
  thread->is_parallel = false;
}
