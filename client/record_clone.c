// Creates and ends threads and processes.
#include "record.h"
#include <sys/wait.h>

struct record_thread *allocated_threads;

static struct record_thread *allocate_thread(void) {
  struct record_thread *thread = allocated_threads;
  while (thread && thread->is_in_use)
    thread = thread->next;
  if (!thread) {
    char *memory = (char *)INVOKE(SYS_mmap, 0, STACK_SIZE + sizeof *thread, OWN_PROTECTION,
                                  MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (is_error((long)memory))
      return NULL;
    thread = (struct record_thread *)(memory + STACK_SIZE);
    thread->base.stack_top = (char *)thread;
    thread->next = allocated_threads;
    allocated_threads = thread;
  }
  thread->is_in_use = true;
  return thread;
}

// Makes thread the only one of process, which keeps its signal actions. Without a chunk it is not
// recorded.
void initialize_process(struct record_thread *thread, struct process *process,
                        struct chunk_header *chunk) {
  memset(process, 0, offsetof(struct process, handled_signals));
  process->run_lock = process->thread_count = 1;
  process->running_thread = thread;
  attach_chunk(process, chunk ? chunk : &process->private_chunk);
}

// The agent knows the processes of a PID namespace by the outer ID of the first, which the kernel
// has written to its chunk unless the script asked for it. One that joins a namespace is a gap.
static void start_process(struct record_thread *thread) {
  struct chunk_header *chunk = thread->process->chunk;
  uint32_t outer_id = chunk->pid;
  bool has_new_namespace = outer_id ? outer_id != (uint32_t)thread->id
                                    : IS_PERMITTED(QUERIES) && !INVOKE(SYS_getppid, 0);
  if (has_new_namespace && !chunk->init_pid)
    chunk->init_pid = outer_id;
  STORE(chunk->pid, thread->start_arguments[2] = thread->id);
  if (thread->id == 1)
    catch_termination_signals(thread->process, false);
  write_event(thread, KIND_START, 0, START_ARGUMENT_COUNT, thread->start_arguments, 0);
  if (has_new_namespace && (thread->id != 1 || !outer_id || !HAS_FEATURE(FEATURE_PID_NAMESPACES)))
    write_event(thread, KIND_INPUT, CALL_UNSUPPORTED, 3, ARGUMENTS(SYS_clone, CLONE_NEWPID), 0);
}

static void start_child(struct thread *base) {
  struct record_thread *thread = (struct record_thread *)base;
  activate_thread(base);
  thread->id = INVOKE(SYS_gettid, 0);
  if (!thread->number) {
    start_process(thread);
  } else {
    acquire_run_lock(thread);
    write_event(thread, KIND_INPUT, CALL_THREAD_START, 0, NULL, 0);
  }
  if (thread->start_id)
    *thread->start_id = thread->id;
  set_signal_mask(thread, thread->mask);
  run_script(thread);
}

// The parent claims the child's first chunk, so that the agent knows of every child that exists.
// Returns NULL if it gets none.
static struct chunk_header *claim_child_chunk(struct record_thread *parent) {
  struct chunk_header *parent_chunk = parent->process->chunk;
  struct chunk_header *chunk =
      parent_chunk == &parent->process->private_chunk ? NULL : wait_for_chunk(parent->process);
  memcpy(parent->start_arguments,
         ARGUMENTS(parent_chunk->process, parent_chunk->child_count + 1, 0, parent->access),
         sizeof parent->start_arguments);
  uint32_t number = ADD(ring->process_count, 1);
  if (!chunk) { // a fork without a child_number marks an unrecorded child
    ADD(ring->lost_process_count, !parent->process->is_excluded);
    return NULL;
  }
  parent->child_number = number;
  *chunk = (struct chunk_header){.process = number,
                                 .parent_process = parent_chunk->process,
                                 .init_pid = parent_chunk->init_pid,
                                 .has_default_actions = parent_chunk->has_default_actions,
                                 .first_record_offset = NO_RECORD,
                                 .exit_status = -1};
  STORE(chunk->state, CHUNK_OPEN);
  return chunk;
}

// The child of a fork is parent itself: it goes on in its copy of that memory, and so writes few
// pages.
static void prepare_child(struct record_thread *parent, struct record_thread *child,
                          const uint64_t *arguments, struct chunk_header *chunk) {
  struct process *process = parent->process;
  bool is_fork_dropped = parent->has_dropped_record;
  child->base.frame = parent->base.frame;
  child->base.frame.accumulator = child->base.frame.state = child->base.step_count = 0;
  if (arguments[1])
    child->base.frame.stack_pointer = arguments[1];
  child->start_id = arguments[0] & CLONE_CHILD_SETTID ? (uint32_t *)arguments[3] : NULL;
  child->exit_futex = arguments[0] & CLONE_CHILD_CLEARTID ? (uint32_t *)arguments[3] : NULL;
  memset(&child->access, 0, (char *)&child->next - (char *)&child->access);
  child->base.has_data_races = parent->base.has_data_races;
  child->mask = parent->mask;
  child->alternate_stack = (arguments[0] & (CLONE_VM | CLONE_VFORK)) == CLONE_VM
                               ? (stack_t){0}
                               : parent->alternate_stack;
  child->number = arguments[0] & CLONE_THREAD ? process->last_thread_number + 1 : 0;
  if (child->number) {
    INVOKE(SYS_arch_prctl, ARCH_GET_FS, &parent->saved.context.thread_pointer);
    child->saved.context.thread_pointer =
        arguments[0] & CLONE_SETTLS ? arguments[4] : parent->saved.context.thread_pointer;
    save_floating_point(child, process);
  } else {
    if (child != parent) {
      process = memcpy(&child->own_process, process, sizeof *process);
      child->saved.process = 0;
    }
    memcpy(child->start_arguments, parent->start_arguments, sizeof child->start_arguments);
    initialize_process(child, process, chunk);
    process->shares_descriptors = arguments[0] & CLONE_FILES;
    if (is_fork_dropped)
      mark_low_descriptors(process);
  }
  child->process = process;
  child->base.output = &process->output;
}

// Signals are blocked until the child has its own gs register. The kernel clears is_in_use
// instead of the script's thread ID, which exit_thread clears while it still holds the run lock.
OUT_OF_LINE long execute_clone(struct record_thread *thread, struct call *call) {
  const uint64_t fork_arguments[6] = {SIGCHLD |
                                      (call->number == SYS_vfork ? CLONE_VM | CLONE_VFORK : 0)};
  const uint64_t *arguments =
      call->number == SYS_fork || call->number == SYS_vfork ? fork_arguments : call->arguments;
  uint64_t flags = (arguments[0] & ~(CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID)) |
                   (arguments[0] & CLONE_VM ? CLONE_CHILD_CLEARTID : 0);
  uint64_t parent_id = arguments[2];
  long result = invoke_for_script(thread, SYS_rt_sigprocmask,
                                  ARGUMENTS(SIG_SETMASK, &(uint64_t){~0ul}, 0, 8));
  if (result)
    return result;
  struct record_thread *child = flags & CLONE_VM ? allocate_thread() : thread;
  if (!child) {
    set_signal_mask(thread, thread->mask);
    return -ENOMEM;
  }
  if (flags & (CLONE_NEWNS | CLONE_NEWUSER))
    keep_descriptors(thread->process);
  if (flags & CLONE_THREAD && ring->are_threads_parallel && thread->process->thread_count == 1)
    write_event(thread, KIND_INPUT, CALL_PARALLEL, 1, ARGUMENTS(PARALLEL_ALWAYS), 0);
  if ((flags & (CLONE_FILES | CLONE_THREAD)) == CLONE_FILES &&
      !EXCHANGE(thread->process->shares_descriptors, true)) {
    thread->process->stream_change_count = LOAD(ring->shared_stream_change_count);
    thread->process->has_unshared_descriptors = true; // no cache sees the other's changes
  }
  bool is_counted = false;
  struct chunk_header *chunk = flags & CLONE_THREAD ? NULL : claim_child_chunk(thread);
  if (chunk && !(flags & (CLONE_PARENT_SETTID | CLONE_PIDFD))) {
    flags |= CLONE_PARENT_SETTID;
    parent_id = (uint64_t)&chunk->pid;
  }

  int64_t clock_origin = has_pending_time_namespace ? read_clock_origin() : 0;
  if (child != thread) {
    prepare_child(thread, child, arguments, chunk);
    int64_t start =
        flags & CLONE_VFORK && thread->process->thread_count > 1 ? read_clock(CLOCK_MONOTONIC) : 0;
    STORE(thread->process->vfork_time, start);
    result = invoke_clone(flags, &child->base, parent_id, (long)&child->is_in_use, arguments[4],
                          start_child);
    is_counted = start && !__sync_bool_compare_and_swap(&thread->process->vfork_time, start, 0);
    if (is_counted) // by the thread that took the run lock
      acquire_run_lock(thread);
    if (is_error(result))
      child->is_in_use = false;
  } else if (!(result = INVOKE(SYS_clone, flags, 0, parent_id, 0, arguments[4]))) {
    update_clock_offset(clock_origin);
    prepare_child(thread, child, arguments, chunk);
    start_child(&child->base);
  }
  if (is_error(result) && chunk) {
    thread->child_number = 0;
    STORE(chunk->state, CHUNK_CLOSED);
  } else if (!is_error(result) && flags & CLONE_THREAD) {
    thread->process->has_unshared_descriptors |= !(flags & CLONE_FILES);
    thread->process->last_thread_number++;
    thread->process->thread_count++;
  } else if (!is_error(result) && !is_counted) {
    thread->process->chunk->child_count++;
  }
  set_signal_mask(thread, thread->mask);
  return result;
}

// Runs start(helper) in a child that shares this memory, and that the script does not see.
OUT_OF_LINE void run_helper(long flags, struct thread *helper, void (*start)(struct thread *)) {
  char stack[HELPER_STACK_SIZE] __attribute__((aligned(16)));
  uint64_t mask;
  helper->stack_top = stack + sizeof stack;
  set_kernel_mask(~0ul, &mask);
  long child = invoke_clone(CLONE_VM | CLONE_VFORK | flags, helper, 0, 0, 0, start);
  if (child > 0)
    INVOKE(SYS_wait4, child, 0, __WCLONE, 0);
  set_kernel_mask(mask, NULL);
}

OUT_OF_LINE void exit_process(struct record_thread *thread, uint64_t status) {
  set_kernel_mask(~0ul, NULL);
  STORE(thread->process->chunk->exit_status, (status & 0xff) << 8);
  uint64_t pending = 0; // see event.EndPendingSignals
  if (!thread->mask || !INVOKE(SYS_rt_sigpending, &pending, sizeof pending))
    pending = ((pending | thread->postponed_signals) & thread->mask) | SIGNAL_BIT(SIGKILL);
  write_event(thread, KIND_END, 0, 2, ARGUMENTS(0, pending),
              (status & 0xff) << 8); // the agent may now free the chunk
  for (;;)
    INVOKE(SYS_exit_group, status);
}

static void release_futex(uint32_t *futex, uint32_t value) {
  STORE(*futex, value);
  INVOKE(SYS_futex, futex, FUTEX_WAKE, 1);
}

// Marks each robust mutex that the thread holds, as the kernel would too late, and records its
// address. Any may have waiters.
static void abandon_mutexes(struct record_thread *thread) {
  const uint64_t head = thread->robust_list, inheritance_bit = 1;
  uint64_t entry = read_integer(head, sizeof entry) & ~inheritance_bit;
  for (int count = 0; entry && entry != head && count < ROBUST_LIST_LIMIT; count++) {
    uint64_t futex = entry + READ_FIELD(struct robust_list_head, head, futex_offset);
    entry = read_integer(entry, sizeof entry) & ~inheritance_bit;
    if ((read_integer(futex, sizeof(uint32_t)) & FUTEX_TID_MASK) != (uint32_t)thread->id)
      continue;
    write_buffer(&thread->base, ROLE_STRUCT, &futex, sizeof futex);
    release_futex((uint32_t *)futex, ABANDONED_FUTEX);
  }
}

OUT_OF_LINE void exit_thread(struct record_thread *thread, uint64_t status) {
  set_kernel_mask(~FAULT_SIGNALS, NULL);
  begin_record(thread, KIND_INPUT, SYS_exit, 1, ARGUMENTS((int)status), 0, false);
  abandon_mutexes(thread);
  end_record(thread);
  if (!--thread->process->thread_count)
    exit_process(thread, status);
  if (thread->preempt_timer)
    INVOKE(SYS_timer_delete, thread->preempt_timer - 1);
  // A seccomp filter may have failed gettid, and kill takes an ID below 1 for many processes.
  if (thread->pending_signal && thread->id > 0 &&
      INVOKE(SYS_rt_sigqueueinfo, thread->id, thread->pending_signal, &thread->pending_info))
    INVOKE(SYS_kill, thread->id, thread->pending_signal);
  set_pending_signal(thread, 0);
  if (thread->exit_futex)
    release_futex(thread->exit_futex, 0);
  // The list is in the script's stack, which another thread may unmap once the run lock is
  // released.
  INVOKE(SYS_set_robust_list, 0, sizeof(struct robust_list_head));
  release_run_lock(thread->process);
  for (;;)
    INVOKE(SYS_exit, status);
}

long execute_thread_setting(struct record_thread *thread, struct call *call) {
  if (call->number == SYS_set_tid_address) {
    thread->exit_futex = (uint32_t *)call->arguments[0];
    return thread->id;
  }
  thread->robust_list = call->arguments[0];
  return invoke_call(thread);
}
