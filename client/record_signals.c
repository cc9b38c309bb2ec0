// Defers the script's signal handlers to call boundaries, where replay can find them again.
//
// The kernel runs handle_signal for every signal that the script handles. It keeps one
// signal per thread and blocks the others, which stay pending in the kernel. A thread
// that then makes no call is preempted, as one that keeps another thread waiting is.
//
// An interpreter's handler only sets a flag, which it has checked for the last time when it makes a
// blocking call. So a deferred signal interrupts that call, as if it had arrived a little later.
// For the same reason it stays deferred at the calls and steps that may prepare a wait.
//
// Signals that kill the process are caught too, only to note the exit status; see record_files.c.
// The shim needs the RESERVED_SIGNALS itself, so the kernel does not know that the script blocks or
// ignores them.
#include "record.h"

static bool is_cancel_marker(uint64_t address) {
  return is_shim_address(address) && has_prefix((char *)address, CANCEL_MARKER);
}

// If a seccomp filter forbids the call, a timer sends the signal, without its sender. Deleting that
// timer would discard the signal, so it stays until the next one of the number.
static void queue_signal(struct record_thread *thread, const siginfo_t *info) {
  long result =
      INVOKE(SYS_rt_tgsigqueueinfo, INVOKE(SYS_getpid, 0), thread->id, info->si_signo, info);
  struct sigevent event = {.sigev_value = info->si_value,
                           .sigev_signo = info->si_signo,
                           .sigev_notify = SIGEV_THREAD_ID,
                           ._sigev_un._tid = thread->id};
  int timer;
  if (!result || result == -ESRCH || result == -EAGAIN ||
      INVOKE(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer))
    return;
  INVOKE(SYS_timer_delete, EXCHANGE(thread->process->signal_timers[info->si_signo], timer + 1) - 1);
  INVOKE(SYS_timer_settime, timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1});
  INVOKE(SYS_nanosleep, &TIMESPEC(STALL_SLEEP)); // which ends after that timer
}

void request_preemption(struct record_thread *thread) {
  STORE(thread->was_preemption_requested, true);
  queue_signal(thread, &(siginfo_t){.si_signo = PREEMPT_SIGNAL,
                                    .si_code = SI_QUEUE,
                                    .si_ptr = (void *)REQUESTED_PREEMPT_VALUE});
}

// Makes *timer send PREEMPT_SIGNAL to thread, and creates it if it is 0. It is the ID plus 1.
// Returns false if the kernel has no timer, as when RLIMIT_SIGPENDING is exhausted.
static bool start_timer(struct record_thread *thread, int *timer, clockid_t clock, int64_t delay,
                        int64_t interval) {
  struct sigevent event = {.sigev_value.sival_ptr = (void *)PREEMPT_VALUE,
                           .sigev_signo = PREEMPT_SIGNAL,
                           .sigev_notify = SIGEV_THREAD_ID,
                           ._sigev_un._tid = thread->id};
  struct itimerspec timeouts = {TIMESPEC(interval), TIMESPEC(delay)};
  int id;
  // A signal handler may create the timer in between.
  if (!*timer && !INVOKE(SYS_timer_create, clock, &event, &id) &&
      !__sync_bool_compare_and_swap(timer, 0, id + 1))
    INVOKE(SYS_timer_delete, id);
  return *timer && !INVOKE(SYS_timer_settime, *timer - 1, 0, &timeouts);
}

// The rules are in internal/capture/shim/header/signals.go.
bool needs_early_preemption(const struct record_thread *thread) {
  int number = thread->pending_signal;
  bool is_retried = !(thread->process->actions[number].flags & SA_RESTART) &&
                    IS_RETRYING_PROGRAM(get_file_name(executable_path));
  return number &&
         SIGNAL_BIT(number) & GET_URGENT_SIGNALS(thread->process->thread_count > 1, is_retried);
}

bool start_preempt_timer(struct record_thread *thread, int64_t delay) {
  if (needs_early_preemption(thread))
    return start_timer(thread, &thread->preempt_timer, CLOCK_THREAD_CPUTIME_ID, INTERRUPT_INTERVAL,
                       EARLY_PREEMPT_INTERVAL);
  return start_timer(thread, &thread->preempt_timer, CLOCK_THREAD_CPUTIME_ID, delay,
                     ring->preempt_after);
}

// Other threads may rely on the handler of such a signal having run.
static bool is_signal_internal(const struct record_thread *thread) {
  const siginfo_t *info = &thread->pending_info;
  return info->si_code <= 0 && info->si_code != SI_TIMER &&
         (uint32_t)info->si_pid == thread->process->chunk->pid;
}

static bool can_interrupt_call(const struct record_thread *thread) {
  return thread->interrupting_signals & thread->process->handled_signals &
         SIGNAL_BIT(thread->pending_signal);
}

// Returns whether the deferred signal stays deferred after a call or step that may prepare a wait.
// One that the thread reaches again after MAX_PREPARATION_TIME has led to no wait.
OUT_OF_LINE bool skip_boundary(struct record_thread *thread, uint32_t number) {
  const struct frame *frame = &thread->base.frame;
  struct boundary *first = thread->skipped_boundaries, *end = first + thread->skipped_count;
  if (thread->skipped_count == MAX_SKIPPED_BOUNDARY_COUNT || !can_interrupt_call(thread) ||
      is_signal_internal(thread))
    return false;
  *end = (struct boundary){(frame->stack_pointer * 31 + frame->return_address) * 1021 + number,
                           read_clock(CLOCK_THREAD_CPUTIME_ID)};
  while (first->hash != end->hash)
    first++;
  thread->skipped_count += first == end;
  if (end->cpu_time - first->cpu_time > MAX_PREPARATION_TIME)
    return false;
  return start_preempt_timer(thread, number < CALL_SIGNAL ? ring->time_slice : INTERRUPT_INTERVAL);
}

// Returns the signals that are deferred, or that are pending in the kernel only for that reason.
static uint64_t get_deferred_signals(const struct record_thread *thread, uint64_t mask) {
  uint64_t signals = 0;
  INVOKE(SYS_rt_sigpending, &signals, sizeof signals);
  return (signals & thread->process->handled_signals & ~mask) | SIGNAL_BIT(thread->pending_signal);
}

bool should_restart_call(const struct record_thread *thread) {
  FOR_EACH_SIGNAL (number, get_deferred_signals(thread, thread->mask))
    if (!(thread->process->actions[number].flags & SA_RESTART))
      return false;
  return true;
}

// Makes a call although a signal is deferred. If the call waits, a timer interrupts it in place of
// that signal.
OUT_OF_LINE long invoke_interrupted(struct record_thread *thread, long number,
                                    const uint64_t *arguments) {
  int timer = 0;
  // A short wait for another thread may prepare a longer one.
  int64_t delay =
      number == SYS_futex && !is_signal_internal(thread) ? ring->preempt_after : INTERRUPT_INTERVAL;
  if (thread->was_call_interrupted || !can_interrupt_call(thread) ||
      !start_timer(thread, &timer, CLOCK_MONOTONIC, delay, delay))
    return -ERRNO_RESTART;
  long result;
  do
    result = invoke_cancellable(number, arguments, &(int){0});
  while (result == -ERRNO_RESTART && !thread->was_call_interrupted);
  INVOKE(SYS_timer_delete, timer - 1);
  return result;
}

// Returns the top of the script's alternate stack if an action with flags would switch to it, and
// otherwise 0.
static uint64_t find_alternate_top(const struct record_thread *thread, uint64_t flags,
                                   uint64_t stack_pointer) {
  uint64_t top = (uint64_t)thread->alternate_stack.ss_sp + thread->alternate_stack.ss_size;
  return flags & SA_ONSTACK && top - stack_pointer >= thread->alternate_stack.ss_size ? top : 0;
}

// The signal kills the process as soon as the handler returns.
static void terminate_by_signal(struct record_thread *thread, int number,
                                struct signal_frame *context) {
  STORE(thread->process->chunk->exit_status, number);
  INVOKE(SYS_rt_sigaction, number, &(struct action){.handler = DEFAULT_ACTION}, 0, 8);
  context->mask &= ~SIGNAL_BIT(number);
  if (INVOKE(SYS_tkill, thread->id, number))
    queue_signal(thread, &(siginfo_t){.si_signo = number});
}

static void requeue_signal(struct record_thread *thread, const siginfo_t *info) {
  // If this thread blocks the signal, another one may not.
  if (info->si_code == SI_TKILL || !(thread->mask & SIGNAL_BIT(info->si_signo)) ||
      INVOKE(SYS_rt_sigqueueinfo, thread->id, info->si_signo, info))
    queue_signal(thread, info);
}

static siginfo_t *get_postponed_info(struct record_thread *thread, uint64_t bit) {
  siginfo_t *info = thread->postponed_infos;
  for (uint64_t lower = RESERVED_SIGNALS & (bit - 1); lower; lower &= lower - 1)
    info++;
  return info;
}

// Makes the signal pending again, until the mask is next set. A trap or a fault would kill a thread
// that blocks one of the RESERVED_SIGNALS. So the shim keeps those, and exposes them to the kernel
// only during a call of the script, which may wait for them.
static void postpone_signal(struct record_thread *thread, siginfo_t *info,
                            struct signal_frame *context) {
  uint64_t bit = SIGNAL_BIT(info->si_signo);
  if (bit & RESERVED_SIGNALS && !thread->is_in_script_call) {
    *get_postponed_info(thread, bit) = *info;
    thread->postponed_signals |= bit;
    return;
  }
  thread->exposed_signals |= bit & RESERVED_SIGNALS;
  context->mask |= bit;
  requeue_signal(thread, info);
}

static void requeue_postponed_signals(struct record_thread *thread, uint64_t signals) {
  signals &= __atomic_fetch_and(&thread->postponed_signals, ~signals, __ATOMIC_SEQ_CST);
  for (; signals; signals &= signals - 1)
    requeue_signal(thread, get_postponed_info(thread, signals & -signals));
}

OUT_OF_LINE void expose_postponed_signals(struct record_thread *thread) {
  uint64_t signals = LOAD(thread->postponed_signals);
  INVOKE(SYS_rt_sigprocmask, SIG_BLOCK, &signals, 0, sizeof signals);
  __atomic_fetch_or(&thread->exposed_signals, signals, __ATOMIC_SEQ_CST);
  requeue_postponed_signals(thread, signals);
}

void set_pending_signal(struct record_thread *thread, int number) {
  ADD(thread->process->deferred_counts[number], 1);
  ADD(thread->process->deferred_counts[EXCHANGE(thread->pending_signal, number)], -1);
}

// Ends an invoke_cancellable that has not made its call, or whose call the kernel would restart.
static void cancel_call(struct record_thread *thread, uint64_t *registers) {
  for (int distance = 2; distance <= 4; distance += 2) {
    if (!is_cancel_marker(registers[REG_RIP] + distance))
      continue;
    thread->was_call_interrupted = registers[REG_RCX];
    registers[REG_RIP] += distance;
    if (thread->was_call_interrupted && thread->interrupting_signals &&
        !should_restart_call(thread))
      registers[REG_RAX] = -EINTR;
    else
      registers[REG_RCX] = 0;
  }
}

// Returns only if the thread is in the shim.
static void preempt_script(struct record_thread *thread, struct signal_frame *context) {
  // The thread's stack may be too small. But if no handler can switch to the alternate one at any
  // time, the program may have freed it.
  uint64_t flags = 0;
  for (int number = 1;
       number <= SIGSYS && thread->alternate_stack.ss_size >= MIN_PREEMPT_STACK_SIZE; number++)
    if (!(SIGNAL_BIT(number) & FAULT_SIGNALS))
      flags |= thread->process->actions[number].flags;
  if (thread->pending_signal)
    flags = thread->process->actions[thread->pending_signal].flags;
  if (thread->base.is_in_script && !is_shim_address(context->registers[REG_RIP]) &&
      context->registers[REG_RIP] - (uint64_t)stub_area >= STUB_AREA_SIZE)
    interrupt_script(context, find_alternate_top(thread, flags, context->registers[REG_RSP]),
                     CALL_PREEMPT, 0);
}

// A signal that arrives as a call returns is delivered at once, and needs no timer. Returns false
// if the signal needs one and has none.
static bool defer_signal(struct record_thread *thread, siginfo_t *info,
                         struct signal_frame *context) {
  uint64_t *registers = context->registers;
  context->mask |= (thread->process->handled_signals | SIGNAL_BIT(info->si_signo)) &
                   ~(FAULT_SIGNALS | RESERVED_SIGNALS);
  thread->pending_info = *info;
  set_pending_signal(thread, info->si_signo);
  cancel_call(thread, registers);
  if (is_cancel_marker(registers[REG_RIP]) && registers[REG_RCX])
    thread->interrupting_signals = 0; // the call itself may have raised the signal
  return is_cancel_marker(registers[REG_RIP]) || start_preempt_timer(thread, ring->time_slice);
}

void handle_signal(int number, siginfo_t *info, struct signal_frame *context) {
  if (number == SIGSYS)
    set_kernel_mask(~0ul, NULL);
  struct record_thread *thread = (struct record_thread *)get_thread();
  const struct action *actions = thread->process->actions;
  uint64_t bit = SIGNAL_BIT(number), handler = actions[number].handler;
  uint64_t stack_pointer = context->registers[REG_RSP];
  // A signal that the kernel's mask already blocks has passed the temporary mask of a call such as
  // sigsuspend.
  bool is_blocked = bit & RESERVED_SIGNALS & thread->mask & ~context->mask;
  bool is_fault = bit & FAULT_SIGNALS && info->si_code > 0;
  bool is_forced = is_fault || (number == SIGSYS && info->si_code > 0);
  thread->has_caught_signal = true;
  // The kernel delivers a signal without its siginfo if RLIMIT_SIGPENDING is exhausted.
  if (number == PREEMPT_SIGNAL && info->si_code == SI_USER && !info->si_pid && !info->si_uid &&
      LOAD(thread->was_preemption_requested)) {
    info->si_code = SI_QUEUE;
    info->si_ptr = (void *)REQUESTED_PREEMPT_VALUE;
  }

  if (number == PREEMPT_SIGNAL && info->si_code < 0 && info->si_int == PREEMPT_VALUE) {
    if (thread->pending_signal)
      cancel_call(thread, context->registers);
    else if (info->si_ptr != (void *)REQUESTED_PREEMPT_VALUE && !thread->sample_age &&
             !(thread->base.is_in_script && !thread->is_parallel && request_view_refresh()))
      return;
    // A slow page fault counts as CPU time too, so the thread gets until the next request to reach
    // a step.
    bool may_preempt = sample_memory(thread, context->registers);
    if (!EXCHANGE(thread->has_overrun, true))
      REQUEST_STEP_PREEMPTION(thread);
    else if (may_preempt)
      preempt_script(thread, context);
    if (thread->sample_age && thread->base.is_in_script)
      start_timer(thread, &thread->sample_timer, CLOCK_MONOTONIC, thread->sample_age, 0);
  } else if ((is_forced && (is_blocked || handler <= IGNORE_ACTION)) ||
             (is_fault && !thread->base.is_in_script)) {
    terminate_by_signal(thread, number, context);
  } else if (is_fault) {
    if (thread->pending_signal)
      postpone_signal(thread, &thread->pending_info, context);
    defer_signal(thread, info, context);
    interrupt_script(context, find_alternate_top(thread, actions[number].flags, stack_pointer),
                     CALL_FAULT, number);
  } else if (!is_blocked && handler == DEFAULT_ACTION &&
             (!thread->is_sending || bit & NONFATAL_SIGNALS)) {
    if (!(bit & NONFATAL_SIGNALS) && thread->process->chunk->pid != 1) // which ignores them
      terminate_by_signal(thread, number, context);
  } else if (is_blocked || handler != IGNORE_ACTION) {
    if (is_blocked || thread->pending_signal)
      postpone_signal(thread, info, context);
    else if (!defer_signal(thread, info, context))
      preempt_script(thread, context);
  }
}

static void apply_action(struct process *process, int number) {
  const struct action *action = &process->actions[number];
  uint64_t bit = SIGNAL_BIT(number),
           kernel_flags = action->flags & (SA_RESTART | SA_NOCLDSTOP | SA_NOCLDWAIT);
  if (number == PREEMPT_SIGNAL)
    kernel_flags |= SA_RESTART; // cancel_call decides
  process->handled_signals = action->handler > IGNORE_ACTION ? process->handled_signals | bit
                                                             : process->handled_signals & ~bit;
  uint64_t uncaught_signals =
      NONFATAL_SIGNALS | (process->catches_termination ? 0 : TERMINATION_SIGNALS);
  bool is_caught = action->handler > IGNORE_ACTION ||
                   (action->handler == DEFAULT_ACTION && !(bit & uncaught_signals));
  if (!is_caught)
    INVOKE(SYS_rt_sigaction, number, action, 0,
           8); // ignoring a signal discards it if it is pending
  if (is_caught || bit & RESERVED_SIGNALS)
    install_handler(number, kernel_flags, number == SIGSYS ? 0 : ~0ul, NULL);
}

static OUT_OF_LINE void apply_termination_actions(struct process *process) {
  STORE(process->chunk->has_default_actions, true);
  FOR_EACH_SIGNAL (number, TERMINATION_SIGNALS)
    if (process->actions[number].handler == DEFAULT_ACTION)
      apply_action(process, number);
  STORE(process->chunk->has_default_actions, !process->catches_termination);
}

void catch_termination_signals(struct process *process, bool are_caught) {
  // Process 1 ignores them, and a handler would interrupt its calls.
  if (process->catches_termination == are_caught || (are_caught && process->chunk->pid == 1))
    return;
  process->catches_termination = are_caught;
  apply_termination_actions(process);
}

// After an exec each action is the default or to ignore. The call that reads one installs the
// handler for the former.
void initialize_signals(struct record_thread *thread) {
  STORE(thread->process->chunk->has_default_actions, true);
  for (int number = 1; number < SIGNAL_COUNT; number++) {
    struct action *action = &thread->process->actions[number];
    if (SIGNAL_BIT(number) & (UNCATCHABLE_SIGNALS | NONFATAL_SIGNALS | TERMINATION_SIGNALS))
      INVOKE(SYS_rt_sigaction, number, 0, action, 8);
    else
      install_handler(number, 0, ~0ul, action);
    if (action->handler == IGNORE_ACTION || number == SIGSYS || number == PREEMPT_SIGNAL)
      apply_action(thread->process, number);
  }
  INVOKE(SYS_rt_sigprocmask, SIG_UNBLOCK, &(uint64_t){RESERVED_SIGNALS}, &thread->mask, 8);
}

// A traced process stops at every signal, so each trap would wait for the debugger, which may
// itself wait in vfork. The kernel therefore gets the calls and the actions, and an exec is native.
OUT_OF_LINE void stop_recording(struct record_thread *thread) {
  attach_chunk(thread->process, &thread->process->private_chunk);
  thread->base.entry = bypass_shim;
  has_polled_view = false;
  mutex_observer = NULL;
  if (thread->preempt_timer)
    INVOKE(SYS_timer_delete, thread->preempt_timer - 1);
  INVOKE(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF);
  for (int number = 1; number < SIGNAL_COUNT; number++)
    if (number != SIGSEGV) // which patched instructions raise
      INVOKE(SYS_rt_sigaction, number, &thread->process->actions[number], 0, 8);
  set_kernel_mask(thread->mask, NULL);
}

// If a signal is deferred, this returns -ERRNO_RESTART, and the mask takes effect when that signal
// is delivered.
OUT_OF_LINE long set_signal_mask(struct record_thread *thread, uint64_t mask) {
  thread->mask = mask & ~UNCATCHABLE_SIGNALS;
  long result = invoke_cancellable(
      SYS_rt_sigprocmask, ARGUMENTS(SIG_SETMASK, &(uint64_t){mask & ~RESERVED_SIGNALS}, 0, 8),
      &thread->pending_signal);
  requeue_postponed_signals(thread, ~mask);
  return result;
}

// An exec preserves whether the script ignores or blocks the RESERVED_SIGNALS, so the kernel has to
// know.
long invoke_exec(struct record_thread *thread, long number, const uint64_t *arguments) {
  FOR_EACH_SIGNAL (index, RESERVED_SIGNALS)
    if (thread->process->actions[index].handler == IGNORE_ACTION)
      INVOKE(SYS_rt_sigaction, index, &thread->process->actions[index], 0, 8);
  if (thread->mask & RESERVED_SIGNALS)
    INVOKE(SYS_rt_sigprocmask, SIG_BLOCK, &thread->mask, 0, 8);
  long result = invoke_for_script(thread, number, arguments);
  FOR_EACH_SIGNAL (index, RESERVED_SIGNALS)
    apply_action(thread->process, index);
  set_signal_mask(thread, thread->mask);
  return result;
}

OUT_OF_LINE long execute_sigaction(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  int number = arguments[0];
  if (number < 1 || number >= SIGNAL_COUNT || arguments[3] != 8 ||
      (arguments[1] && SIGNAL_BIT(number) & UNCATCHABLE_SIGNALS))
    return -EINVAL;
  thread->interrupting_signals &= ~SIGNAL_BIT(number);
  if (thread->pending_signal == number)
    return -ERRNO_RESTART;
  struct action *current = &thread->process->actions[number], previous = *current, action;
  if (arguments[1]) {
    if (copy_checked(&action, (void *)arguments[1], sizeof action) < 0)
      return -EFAULT;
    *current = (struct action){action.handler, action.flags & KNOWN_ACTION_FLAGS, action.restorer,
                               action.mask & ~UNCATCHABLE_SIGNALS};
    __atomic_thread_fence(__ATOMIC_SEQ_CST);
    // A signal that has already arrived must get the old handler, and not kill the process.
    if (action.handler == DEFAULT_ACTION && LOAD(thread->process->deferred_counts[number])) {
      *current = previous;
      release_run_lock(thread->process);
      INVOKE(SYS_nanosleep, &TIMESPEC(STALL_SLEEP));
      acquire_run_lock(thread);
      return -ERRNO_RESTART;
    }
    if (action.handler == IGNORE_ACTION)
      __atomic_fetch_and(&thread->postponed_signals, ~SIGNAL_BIT(number), __ATOMIC_SEQ_CST);
    apply_action(thread->process, number);
  }
  return copy_result(arguments[2], &previous, sizeof previous);
}

// Gives the kernel thread->mask while a signal stays deferred. Returns false if that mask blocks a
// signal that has arrived under the previous one.
static OUT_OF_LINE bool set_deferring_mask(struct record_thread *thread, uint64_t previous) {
  if (!can_interrupt_call(thread) || get_deferred_signals(thread, previous) & thread->mask)
    return false;
  uint64_t mask = thread->mask | (thread->process->handled_signals & ~FAULT_SIGNALS);
  set_kernel_mask(mask & ~RESERVED_SIGNALS, NULL);
  if (get_deferred_signals(thread, thread->mask) & previous) // the call has unblocked one
    thread->interrupting_signals = 0;
  return true;
}

long execute_sigprocmask(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  uint32_t operation = arguments[0];
  uint64_t mask, previous = thread->mask;
  if (arguments[3] != 8 || (arguments[1] && operation > SIG_SETMASK))
    return -EINVAL;
  if (arguments[1]) {
    if (copy_checked(&mask, (void *)arguments[1], sizeof mask) < 0)
      return -EFAULT;
    if (operation != SIG_SETMASK)
      mask = operation == SIG_BLOCK ? previous | mask : previous & ~mask;
    thread->interrupting_signals &= ~previous; // the handler of an unblocked signal runs at once
    if (set_signal_mask(thread, mask) && !set_deferring_mask(thread, previous)) {
      thread->mask = previous;
      return -ERRNO_RESTART;
    }
  }
  return copy_result(arguments[2], &previous, sizeof previous);
}

OUT_OF_LINE long execute_sigaltstack(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  stack_t stack, previous = thread->alternate_stack;
  bool is_on_stack = !find_alternate_top(thread, SA_ONSTACK, thread->base.frame.stack_pointer);
  previous.ss_flags = previous.ss_flags & AUTODISARM_FLAG ?: is_on_stack * SS_ONSTACK;
  if (!previous.ss_size)
    previous.ss_flags = SS_DISABLE;
  if (arguments[0]) {
    if (copy_checked(&stack, (void *)arguments[0], sizeof stack) < 0)
      return -EFAULT;
    if (previous.ss_flags == SS_ONSTACK)
      return -EPERM;
    uint32_t mode = stack.ss_flags & ~(HAS_FEATURE(FEATURE_EXTENDED_STATE) ? AUTODISARM_FLAG : 0);
    if (mode > SS_DISABLE)
      return -EINVAL;
    if (mode != SS_DISABLE && stack.ss_size < MIN_ALTERNATE_STACK_SIZE)
      return -ENOMEM;
    thread->alternate_stack = mode == SS_DISABLE ? (stack_t){0} : stack;
  }
  return copy_result(arguments[1], &previous, sizeof previous);
}

long execute_sigreturn(struct record_thread *thread, UNUSED struct call *call) {
  const struct signal_frame *saved = (struct signal_frame *)thread->base.frame.stack_pointer;
  if (saved->stack.ss_flags & AUTODISARM_FLAG)
    thread->alternate_stack = saved->stack;
  set_signal_mask(thread, saved->mask);
  return 0;
}

// The temporary mask of a call such as sigsuspend also applies to the handler that interrupts it.
OUT_OF_LINE long execute_masked_wait(struct record_thread *thread, uint64_t mask_address) {
  uint64_t mask = read_integer(mask_address, sizeof mask);
  thread->interrupting_signals &= ~mask;
  long result = invoke_call(thread);
  if (result == -EINTR && thread->pending_signal && mask_address)
    thread->mask_change = thread->mask ^ mask;
  return result;
}

// Records the deferred signal and makes the thread's frame enter its handler.
OUT_OF_LINE void deliver_signal(struct record_thread *thread, bool is_after_call) {
  int number = thread->pending_signal;
  struct action action = thread->process->actions[number];
  uint64_t mask = thread->mask, stack_pointer = thread->base.frame.stack_pointer;
  if (thread->base.frame.state & FRAME_INTERRUPTED)
    stack_pointer = ((struct signal_frame *)stack_pointer)->registers[REG_RSP];
  if (thread->preempt_timer)
    INVOKE(SYS_timer_delete, thread->preempt_timer - 1);
  if (action.handler <= IGNORE_ACTION) {
    queue_signal(thread,
                 &thread->pending_info); // it is fatal, or the handler was removed meanwhile
  } else {
    uint64_t alternate_top = find_alternate_top(thread, action.flags, stack_pointer);
    struct handler_setup setup = {0};
    begin_record(
        thread, KIND_ENTRY, CALL_SIGNAL, 6,
        ARGUMENTS(number, action.handler, is_after_call, action.restorer, alternate_top, mask), 0,
        true);
    write_buffer(&thread->base, ROLE_STRUCT, &thread->pending_info, sizeof thread->pending_info);
    if (HAS_FEATURE(FEATURE_EXTENDED_STATE) && thread->alternate_stack.ss_size) {
      setup = (struct handler_setup){thread->alternate_stack,
                                     measure_extended_state(thread->alternate_stack.ss_size)};
      write_buffer(&thread->base, ROLE_HANDLER_SETUP, &setup, sizeof setup);
    }
    end_record(thread);
    write_event(thread, KIND_EXIT, CALL_SIGNAL, 0, NULL, 0);
    push_signal_frame(&thread->base.frame, action.handler, action.restorer, alternate_top,
                      &thread->pending_info, mask, &setup);
    if (thread->alternate_stack.ss_flags & AUTODISARM_FLAG)
      thread->alternate_stack = (stack_t){0};
    mask = (mask ^ thread->mask_change) | action.mask |
           (action.flags & SA_NODEFER ? 0 : SIGNAL_BIT(number));
    if (action.flags & SA_RESETHAND) {
      thread->process->actions[number].handler = DEFAULT_ACTION;
      apply_action(thread->process, number);
    }
  }
  thread->mask_change = thread->preempt_timer = thread->skipped_count = thread->has_prompted = 0;
  set_pending_signal(thread, 0);
  set_signal_mask(thread, mask);
}
