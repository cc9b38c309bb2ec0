// Runs one thread of a process at a time. A thread holds the turn whenever it executes
// the script or writes records, and releases it for the length of each blocking call.
//
// The turn is a barging futex lock. A thread that has waited for the ring's time_slice
// asks for a handoff at the running thread's next call. If that thread makes none, it is preempted at
// its next step (hooks.c) after another time_slice of CPU time, and anywhere after preempt_after.
#include "record.h"

enum { TURN_FREE, TURN_HELD, TURN_CONTENDED };

// The kernel's encoding of another thread's CPU clock.
static int64_t read_thread_clock(int thread_id) { return read_clock(~(unsigned)thread_id << 3 | 6); }

static OUT_OF_LINE void wait_for_turn(struct process *process) {
  uint32_t observed_turn_count = LOAD(process->turn_count) - 1;
  int64_t observed_cpu_time = 0;
  ADD(process->waiter_count, 1);
  while (EXCHANGE(process->turn, TURN_CONTENDED) != TURN_FREE) {
    if (INVOKE(SYS_futex, &process->turn, FUTEX_WAIT_PRIVATE, TURN_CONTENDED, &TIMESPEC(ring->time_slice)) != -ETIMEDOUT) continue;
    STORE(process->is_handoff_requested, true);
    uint32_t turn_count = LOAD(process->turn_count);
    struct record_thread *running = LOAD(process->running_thread);
    int64_t cpu_time = read_thread_clock(running->id);
    if (turn_count == observed_turn_count && cpu_time - observed_cpu_time >= ring->time_slice) REQUEST_STEP_PREEMPTION(running);
    if (turn_count == observed_turn_count && cpu_time - observed_cpu_time < ring->preempt_after) continue;
    if (turn_count == observed_turn_count) request_preemption(running->id);
    observed_turn_count = turn_count;
    observed_cpu_time = cpu_time;
  }
  ADD(process->waiter_count, -1);
}

void acquire_turn(struct record_thread *thread) {
  struct process *process = thread->process;
  if (!__sync_bool_compare_and_swap(&process->turn, TURN_FREE, TURN_HELD)) wait_for_turn(process);
  STORE(process->running_thread, thread);
  STORE(process->turn_count, process->turn_count + 1);
}

void release_turn(struct process *process) {
  if (EXCHANGE(process->turn, TURN_FREE) == TURN_CONTENDED) INVOKE(SYS_futex, &process->turn, FUTEX_WAKE_PRIVATE, 1);
}

OUT_OF_LINE void yield_turn(struct record_thread *thread) {
  struct process *process = thread->process;
  uint32_t turn_count = process->turn_count;
  STORE(process->is_handoff_requested, false);
  release_turn(process);
  while (LOAD(process->turn_count) == turn_count && LOAD(process->waiter_count)) INVOKE(SYS_sched_yield, 0);
  acquire_turn(thread);
}
