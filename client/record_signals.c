// Defers the script's signal handlers to call boundaries, where replay can find them again.
//
// The kernel runs handle_signal for every signal that the script handles. It keeps one
// signal per thread and blocks the others, which stay pending in the kernel. A thread
// that then makes no call is preempted, as one that keeps another thread waiting is.
// Signals that kill the process are caught too, only to note the exit status.
#include "record.h"

#define DEFAULT_ACTION 0
#define IGNORE_ACTION 1

static uint64_t *get_context_mask(ucontext_t *context) { return (uint64_t *)&context->uc_sigmask; }

static bool is_cancel_marker(uint64_t address) { return is_shim_address(address) && has_prefix((char *)address, CANCEL_MARKER); }

static void raise_again(struct record_thread *thread, const siginfo_t *info) {
  INVOKE(SYS_rt_tgsigqueueinfo, INVOKE(SYS_getpid, 0), thread->id, info->si_signo, info);
}

void request_preemption(int thread_id) {
  siginfo_t info = {.si_signo = PREEMPT_SIGNAL, .si_code = SI_QUEUE};
  info.si_int = PREEMPT_VALUE;
  INVOKE(SYS_rt_tgsigqueueinfo, INVOKE(SYS_getpid, 0), thread_id, PREEMPT_SIGNAL, &info);
}

static void start_preempt_timer(struct record_thread *thread) {
  struct sigevent event = {.sigev_value.sival_int = PREEMPT_VALUE, .sigev_signo = PREEMPT_SIGNAL, .sigev_notify = SIGEV_THREAD_ID, ._sigev_un._tid = thread->id};
  struct timespec period = {ring->preempt_after / NANOSECONDS, ring->preempt_after % NANOSECONDS};
  if (!INVOKE(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &event, &thread->preempt_timer))
    INVOKE(SYS_timer_settime, thread->preempt_timer, 0, (&(struct itimerspec){period, {.tv_nsec = ring->time_slice % NANOSECONDS}}));
}

// Makes a call boundary of the interrupted instruction. The kernel's frame holds the script's registers meanwhile.
static void interrupt_script(ucontext_t *context, int call, int signal_number) {
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, get_context_mask(context), 0, 8);
  issue_pseudo_call(signal_number, (long)context, context->uc_mcontext.gregs[REG_CR2], 0, call);
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){~0ul}, get_context_mask(context), 8);
}

// The signal kills the process as soon as the handler returns.
static void die_of_signal(struct record_thread *thread, siginfo_t *info, ucontext_t *context) {
  STORE(thread->process->chunk->exit_status, info->si_signo);
  INVOKE(SYS_rt_sigaction, info->si_signo, &(struct action){.handler = DEFAULT_ACTION}, 0, 8);
  *get_context_mask(context) &= ~SIGNAL_BIT(info->si_signo);
  INVOKE(SYS_tkill, thread->id, info->si_signo);
}

static void defer_signal(struct record_thread *thread, siginfo_t *info, ucontext_t *context, bool is_fault) {
  uint64_t *mask = get_context_mask(context);
  if (!thread->pending_signal) {
    thread->saved_mask = *mask;
    // A signal that arrives as a call returns is delivered at once.
    if (!is_fault && !is_cancel_marker(context->uc_mcontext.gregs[REG_RIP])) start_preempt_timer(thread);
  } else {
    raise_again(thread, is_fault ? &thread->pending_info : info);
  }
  *mask |= (thread->process->handled_signals & ~FAULT_SIGNALS) | SIGNAL_BIT(info->si_signo);
  *mask &= ~RESERVED_SIGNALS;
  if (thread->pending_signal && !is_fault) return;
  thread->pending_info = *info;
  thread->fault_context = is_fault ? (uint64_t)context : 0;
  thread->pending_signal = info->si_signo;
}

static void handle_signal(int number, siginfo_t *info, void *untyped_context) {
  ucontext_t *context = untyped_context;
  if (redirect_trap(number, info, context)) return;
  if (number == SIGSYS) INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){~0ul}, 0, 8);
  struct record_thread *thread = (struct record_thread *)get_thread();
  greg_t *instruction = &context->uc_mcontext.gregs[REG_RIP];
  bool is_fault = SIGNAL_BIT(number) & FAULT_SIGNALS && info->si_code > 0;
  uint64_t handler = thread->process->actions[number].handler;

  if (number == PREEMPT_SIGNAL && info->si_code < 0 && info->si_int == PREEMPT_VALUE) {
    if (info->si_code == SI_TIMER && thread->base.step_count >= 0)
      REQUEST_STEP_PREEMPTION(thread);
    else if (thread->base.is_in_script && !is_shim_address(*instruction))
      return interrupt_script(context, CALL_PREEMPT, 0);
    thread->was_preempt_ignored = true;
  } else if (is_fault && (handler <= IGNORE_ACTION || !thread->base.is_in_script)) {
    die_of_signal(thread, info, context);
  } else if (handler == DEFAULT_ACTION && (!thread->is_sending || SIGNAL_BIT(number) & (NONFATAL_SIGNALS | RESERVED_SIGNALS))) {
    if (!(SIGNAL_BIT(number) & NONFATAL_SIGNALS)) die_of_signal(thread, info, context);
  } else if (handler != IGNORE_ACTION) {
    defer_signal(thread, info, context, is_fault);
    if (is_fault) return interrupt_script(context, CALL_FAULT, number);
    for (int distance = 2; distance <= 4; distance += 2)
      if (is_cancel_marker(*instruction + distance)) *instruction += distance, context->uc_mcontext.gregs[REG_RCX] = 0;
  }
}

static void apply_action(struct process *process, int number) {
  const struct action *action = &process->actions[number];
  uint64_t bit = SIGNAL_BIT(number), kernel_flags = action->flags & (SA_RESTART | SA_ONSTACK | SA_NOCLDSTOP | SA_NOCLDWAIT);
  process->handled_signals = action->handler > IGNORE_ACTION ? process->handled_signals | bit : process->handled_signals & ~bit;
  if (bit & RESERVED_SIGNALS)
    install_handler(number, handle_signal, SA_RESTART | SA_NODEFER, number == SIGSYS ? 0 : ~0ul, NULL);
  else if (action->handler == IGNORE_ACTION || (action->handler == DEFAULT_ACTION && bit & NONFATAL_SIGNALS))
    INVOKE(SYS_rt_sigaction, number, action, 0, 8);
  else
    install_handler(number, handle_signal, kernel_flags, ~0ul, NULL);
}

// After an exec each action is the default or to ignore. The call that reads one installs the handler for the former.
void initialize_signals(struct record_thread *thread) {
  uint64_t mask;
  for (int number = 1; number < SIGNAL_COUNT; number++) {
    struct action *action = &thread->process->actions[number];
    if (SIGNAL_BIT(number) & (UNCATCHABLE_SIGNALS | NONFATAL_SIGNALS))
      INVOKE(SYS_rt_sigaction, number, 0, action, 8);
    else
      install_handler(number, handle_signal, 0, ~0ul, action);
    if (action->handler == IGNORE_ACTION || SIGNAL_BIT(number) & RESERVED_SIGNALS) apply_action(thread->process, number);
  }
  INVOKE(SYS_rt_sigprocmask, SIG_UNBLOCK, &(uint64_t){RESERVED_SIGNALS}, &mask, 8);
  thread->reserved_mask = mask & RESERVED_SIGNALS;
}

// An exec preserves whether the script ignores or blocks the RESERVED_SIGNALS, so the kernel has to know.
long invoke_exec(struct record_thread *thread, long number, const uint64_t *arguments) {
  static const uint8_t reserved[] = {SIGSYS, PREEMPT_SIGNAL};
  for (size_t index = 0; index < sizeof reserved; index++)
    if (thread->process->actions[reserved[index]].handler == IGNORE_ACTION) INVOKE(SYS_rt_sigaction, reserved[index], &thread->process->actions[reserved[index]], 0, 8);
  if (thread->reserved_mask) INVOKE(SYS_rt_sigprocmask, SIG_BLOCK, &thread->reserved_mask, 0, 8);
  long result = invoke_for_script(thread, number, arguments);
  for (size_t index = 0; index < sizeof reserved; index++) apply_action(thread->process, reserved[index]);
  INVOKE(SYS_rt_sigprocmask, SIG_UNBLOCK, &(uint64_t){RESERVED_SIGNALS}, 0, 8);
  return result;
}

// If a signal is deferred meanwhile, the mask takes effect when that signal is delivered.
OUT_OF_LINE void set_signal_mask(struct record_thread *thread, uint64_t mask) {
  thread->reserved_mask = mask & RESERVED_SIGNALS;
  mask &= ~RESERVED_SIGNALS;
  if (invoke_cancellable(SYS_rt_sigprocmask, ARGUMENTS(SIG_SETMASK, &mask, 0, 8), &thread->pending_signal)) thread->saved_mask = mask;
}

OUT_OF_LINE long execute_sigaction(struct record_thread *thread, const uint64_t *arguments) {
  int number = arguments[0];
  if (number < 1 || number >= SIGNAL_COUNT || arguments[3] != 8 || (arguments[1] && SIGNAL_BIT(number) & UNCATCHABLE_SIGNALS)) return -EINVAL;
  struct action *current = &thread->process->actions[number], previous = *current, action;
  if (arguments[1]) {
    if (copy_checked(&action, (void *)arguments[1], sizeof action) < 0) return -EFAULT;
    *current = action;
    apply_action(thread->process, number);
  }
  return arguments[2] && copy_checked((void *)arguments[2], &previous, sizeof previous) < 0 ? -EFAULT : 0;
}

long execute_sigprocmask(struct record_thread *thread, const uint64_t *arguments) {
  int operation = arguments[0];
  uint64_t mask = 0, previous;
  if (arguments[1] && copy_checked(&mask, (void *)arguments[1], sizeof mask) < 0) return -EFAULT;
  uint64_t kernel_mask = mask & ~RESERVED_SIGNALS, reserved = mask & RESERVED_SIGNALS;
  long result = invoke_for_script(thread, SYS_rt_sigprocmask, ARGUMENTS(operation, arguments[1] ? &kernel_mask : 0, &previous, arguments[3]));
  if (result) return result;
  previous |= thread->reserved_mask;
  if (arguments[1])
    thread->reserved_mask = operation == SIG_BLOCK ? thread->reserved_mask | reserved : operation == SIG_UNBLOCK ? thread->reserved_mask & ~reserved : reserved;
  return arguments[2] && copy_checked((void *)arguments[2], &previous, sizeof previous) < 0 ? -EFAULT : 0;
}

// Records the deferred signal and makes the thread's frame enter its handler.
OUT_OF_LINE void deliver_signal(struct record_thread *thread, bool is_after_call) {
  int number = thread->pending_signal;
  struct action action = thread->process->actions[number];
  uint64_t mask = thread->saved_mask | thread->reserved_mask, arguments[] = {number, action.handler, is_after_call, action.restorer};
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){~FAULT_SIGNALS}, 0, 8);
  if (thread->preempt_timer >= 0) INVOKE(SYS_timer_delete, thread->preempt_timer);
  thread->preempt_timer = -1;
  if (action.handler <= IGNORE_ACTION) {
    raise_again(thread, &thread->pending_info); // it is fatal, or the handler was removed meanwhile
  } else {
    begin_record(thread, KIND_ENTRY, CALL_SIGNAL, 4, arguments, 0, true);
    write_buffer(&thread->base, ROLE_STRUCT, &thread->pending_info, sizeof thread->pending_info);
    end_record(thread);
    write_event(thread, KIND_EXIT, CALL_SIGNAL, 0, NULL, 0);
    push_signal_frame(&thread->base.frame, action.handler, action.restorer, &thread->pending_info, mask, thread->fault_context);
    mask |= action.mask | (action.flags & SA_NODEFER ? 0 : SIGNAL_BIT(number));
    if (action.flags & SA_RESETHAND) {
      thread->process->actions[number].handler = DEFAULT_ACTION;
      apply_action(thread->process, number);
    }
  }
  thread->pending_signal = 0;
  set_signal_mask(thread, mask);
}
