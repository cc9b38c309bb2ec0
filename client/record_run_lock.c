// Runs one thread of a process at a time. A thread holds the run lock whenever it executes
// the script or writes records, and releases it for the length of each blocking call.
//
// Waiters form a queue, in which interactive threads precede the others. The first waiter competes
// with threads whose calls return, until it requests a handoff. The holder then yields at its next
// call, later at its next step (hooks.c), and finally anywhere. The timeouts of those three stages
// are in internal/capture/shim/header/turns.go. A vfork keeps the lock for the ring's
// preempt_after, as its child uses the same memory.
#include "record.h"

enum { LOCK_FREE, LOCK_HELD, LOCK_RESERVED }; // only the first waiter takes a reserved lock
enum { LOCK_CONTENDED = LOCK_RESERVED };      // of the queue_lock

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

static void lock_queue(struct process *process) {
  if (!__sync_bool_compare_and_swap(&process->queue_lock, LOCK_FREE, LOCK_HELD))
    while (EXCHANGE(process->queue_lock, LOCK_CONTENDED) != LOCK_FREE)
      INVOKE(SYS_futex, &process->queue_lock, FUTEX_WAIT_PRIVATE, LOCK_CONTENDED);
}

static void unlock_queue(struct process *process) {
  if (EXCHANGE(process->queue_lock, LOCK_FREE) == LOCK_CONTENDED)
    INVOKE(SYS_futex, &process->queue_lock, FUTEX_WAKE_PRIVATE, 1);
}

// An interactive thread overtakes the others, until none of those has taken over for
// MAX_INTERACTIVE_TIME. Their first one then counts as interactive too.
static void enqueue_waiter(struct record_thread *thread, int64_t now) {
  struct process *process = thread->process;
  struct record_thread **link = &process->first_waiter;
  while (*link && ((*link)->is_interactive || !thread->is_interactive))
    link = &(*link)->next_waiter;
  if (*link && now - MAX((*link)->arrival_time, process->rotation_time) >= MAX_INTERACTIVE_TIME) {
    process->rotation_time = now;
    (*link)->is_interactive = true;
    link = &(*link)->next_waiter;
  }
  if (!thread->is_interactive)
    process->rotation_time = now;
  thread->arrival_time = now;
  thread->next_waiter = *link;
  *link = thread;
  ADD(process->waiter_count, 1);
}

// Takes cost from a token bucket that is full at *full_time, unless it lacks that much.
static bool spend_budget(int64_t *full_time, int64_t now, int64_t cost) {
  bool has_budget = *full_time - now < PREEMPTION_BUDGET;
  if (has_budget)
    *full_time = MAX(*full_time, now) + cost;
  return has_budget;
}

// Asks the holder to end its turn for the first waiter. Returns when to call this again.
static int64_t request_handoff(struct record_thread *waiter, int64_t now) {
  struct process *process = waiter->process;
  struct record_thread *running = LOAD(process->running_thread);
  struct turn_policy policy =
      GET_TURN_POLICY(running->base.has_data_races, get_file_name(executable_path));
  bool is_prompt = waiter->is_interactive && process->step_budget_time - now < PREEMPTION_BUDGET;
  int64_t wait_time = now - MAX(waiter->arrival_time, process->turn_time),
          age = waiter->arrival_time - waiter->wake_time,
          timeout =
              MIN(ring->time_slice, GET_TIMEOUT(policy, is_prompt, age, process->waiter_count));
  if (wait_time < timeout)
    return timeout - wait_time;
  if (EXCHANGE(process->yielding_thread, running) != running) {
    process->request_cpu_time = read_clock(GET_THREAD_CLOCK(running->id));
    spend_budget(&process->step_budget_time, now, is_prompt * STEP_PREEMPTION_COST);
  }
  int64_t overrun_time = read_clock(GET_THREAD_CLOCK(running->id)) - process->request_cpu_time;
  bool is_spinning = is_prompt && wait_time - timeout < MAX_SPIN_TIME;
  // A thread that leaves the script from now on receives the signal in release_run_lock. It could
  // otherwise shorten a write.
  if (running->base.is_in_script && !running->is_parallel) {
    if (is_prompt || policy.waiter_timeout || overrun_time >= timeout)
      REQUEST_STEP_PREEMPTION(running);
    int64_t delay = GET_PREEMPTION_DELAY(policy, now - running->wake_time);
    if (overrun_time >= ring->preempt_after)
      running->sample_age = 0;
    else if ((waiter->is_interactive || policy.timeout) &&
             overrun_time >= INTERACTIVE_PREEMPTION_DELAY)
      running->sample_age = MIN_SAMPLE_AGE;
    else if (is_prompt && !running->sample_age && overrun_time >= delay &&
             spend_budget(&process->position_budget_time, now, POSITION_PREEMPTION_COST))
      running->sample_age = MIN(MAX(delay / AGE_DIVISOR, policy.min_sample_age), MIN_SAMPLE_AGE);
    if (running->sample_age || overrun_time >= ring->preempt_after)
      request_preemption(running);
  }
  return is_spinning ? 0 : MAX(wait_time / AGE_DIVISOR, POLL_INTERVAL);
}

static OUT_OF_LINE void wait_for_run_lock(struct record_thread *thread, int64_t now) {
  struct process *process = thread->process;
  bool is_interactive = thread->is_interactive = now - thread->wake_time < ring->time_slice;
  lock_queue(process);
  enqueue_waiter(thread, now);
  for (;; now = read_clock(CLOCK_MONOTONIC)) {
    int64_t timeout = is_interactive ? POLL_INTERVAL * process->waiter_count : INT64_MAX;
    if (process->first_waiter == thread) {
      if (EXCHANGE(process->run_lock, LOCK_HELD) != LOCK_HELD || take_lock_from_vfork(process) ||
          take_lock_from_call(&process->query_time))
        break;
      timeout = request_handoff(thread, now);
    }
    thread->is_asleep = timeout >= MAX_SPIN_TIME;
    unlock_queue(process);
    if (timeout >= MAX_SPIN_TIME)
      INVOKE(SYS_futex, &thread->is_asleep, FUTEX_WAIT_PRIVATE, true,
             &TIMESPEC(MIN(timeout, ring->time_slice)));
    lock_queue(process);
  }
  process->first_waiter = thread->next_waiter;
  // A thread that has been overtaken for MAX_INTERACTIVE_TIME gets a whole time_slice.
  process->turn_time = now + (thread->is_interactive > is_interactive ? ring->time_slice : 0);
  process->yielding_thread = NULL;
  thread->wake_time += now - thread->arrival_time;
  ADD(process->waiter_count, -1);
  unlock_queue(process);
}

static bool try_run_lock(struct process *process) {
  return LOAD(process->run_lock) == LOCK_FREE &&
         __sync_bool_compare_and_swap(&process->run_lock, LOCK_FREE, LOCK_HELD);
}

// A thread whose call has just returned may spin, since a sleep outlasts the turn of a poller.
static void take_turn(struct record_thread *thread, int64_t now) {
  struct process *process = thread->process;
  bool is_taken = try_run_lock(process);
  if (!is_taken && thread->wake_time == now &&
      now - EXCHANGE(process->contention_time, now) < MAX_CONTENTION_INTERVAL)
    while (!(is_taken = try_run_lock(process)) &&
           read_clock(CLOCK_MONOTONIC) - now < MAX_CONTENDED_SPIN_TIME)
      __builtin_ia32_pause();
  if (!is_taken)
    wait_for_run_lock(thread, now);
  STORE(process->running_thread, thread);
  STORE(process->acquire_count, process->acquire_count + 1);
}

// A thread that was preempted, or that yields, has not waited for an event.
void acquire_run_lock(struct record_thread *thread) {
  uint32_t number = thread->base.frame.accumulator;
  int64_t now = read_clock(CLOCK_MONOTONIC);
  if (number != CALL_RESUME)
    thread->wake_time = now - (number == SYS_sched_yield ? ring->time_slice : 0);
  take_turn(thread, now);
}

// After a request for a handoff this makes a system call even without a sleeping waiter. The kernel
// then delivers any PREEMPT_SIGNAL that request_handoff has sent.
static OUT_OF_LINE void wake_first_waiter(struct process *process, bool is_requested) {
  lock_queue(process);
  struct record_thread *first = process->first_waiter;
  bool is_asleep = first && EXCHANGE(first->is_asleep, false);
  unlock_queue(process);
  if (is_asleep)
    INVOKE(SYS_futex, &first->is_asleep, FUTEX_WAKE_PRIVATE, 1);
  else if (is_requested)
    INVOKE(SYS_futex, &process->queue_lock, FUTEX_WAKE_PRIVATE, 1);
}

void release_run_lock(struct process *process) {
  save_floating_point(process->running_thread, process);
  bool is_requested = LOAD(process->yielding_thread);
  EXCHANGE(process->run_lock, is_requested ? LOCK_RESERVED : LOCK_FREE);
  if (is_requested || LOAD(process->waiter_count))
    wake_first_waiter(process, is_requested);
}

// Serves a request for a handoff, unless the pending call releases the run lock itself.
OUT_OF_LINE void yield_run_lock(struct record_thread *thread) {
  struct call call;
  if (thread->sample_timer)
    INVOKE(SYS_timer_delete, EXCHANGE(thread->sample_timer, 0) - 1);
  decode_call(&thread->base.frame, &call);
  if (call.spec->flags & FLAG_BLOCKING)
    return;
  release_run_lock(thread->process);
  take_turn(thread, read_clock(CLOCK_MONOTONIC));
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
      !(woken_count > 0 ||
        (LOAD(process->waiter_count) && now - process->turn_time > MIN_TURN_TIME)))
    return;
  uint32_t acquire_count = process->acquire_count;
  futex->address = 0;
  release_run_lock(process);
  while (LOAD(process->acquire_count) == acquire_count &&
         read_clock(CLOCK_MONOTONIC) - now < ring->time_slice)
    INVOKE(SYS_sched_yield, 0);
  take_turn(thread, read_clock(CLOCK_MONOTONIC));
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
