// Creates and ends threads and processes.
#include "record.h"

static struct record_thread *allocated_threads;

static struct record_thread *allocate_thread(void) {
  struct record_thread *thread = allocated_threads;
  while (thread && thread->is_in_use) thread = thread->next;
  if (!thread) {
    char *memory = (char *)INVOKE(SYS_mmap, 0, STACK_SIZE + sizeof *thread, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (is_error((long)memory)) return NULL;
    thread = (struct record_thread *)(memory + STACK_SIZE);
    thread->base.stack_top = (char *)thread;
    thread->next = allocated_threads;
    allocated_threads = thread;
  }
  thread->is_in_use = true;
  return thread;
}

static void start_child(struct thread *base) {
  struct record_thread *thread = (struct record_thread *)base;
  struct process *process = thread->process;
  activate_thread(base);
  thread->id = INVOKE(SYS_gettid, 0);
  if (process == &thread->own_process) {
    process->chunk->pid = thread->start_arguments[2] = thread->id;
    write_event(thread, KIND_START, 0, START_ARGUMENT_COUNT, thread->start_arguments, 0);
  } else {
    acquire_turn(thread);
    write_event(thread, KIND_INPUT, CALL_THREAD_START, 0, NULL, 0);
  }
  if (thread->start_id) *thread->start_id = thread->id;
  set_signal_mask(thread, thread->saved_mask | thread->reserved_mask);
  run_script(thread);
}

// The parent claims the child's first chunk, so that the agent knows of every child that exists.
static void prepare_process(struct record_thread *parent, struct record_thread *child) {
  struct chunk_header *parent_chunk = parent->process->chunk;
  struct process *process = child->process = &child->own_process;
  *process = (struct process){.turn = 1, .running_thread = child, .thread_count = 1, .handled_signals = parent->process->handled_signals};
  memcpy(process->actions, parent->process->actions, sizeof process->actions);
  child->number = 0;
  child->start_arguments[0] = parent_chunk->process;
  child->start_arguments[1] = parent_chunk->child_count + 1;
  child->start_arguments[3] = parent->access;

  struct chunk_header *chunk = parent_chunk == &parent->process->private_chunk ? NULL : wait_for_chunk(parent->process);
  if (!chunk) chunk = &process->private_chunk, ADD(ring->lost_process_count, 1);
  uint32_t number = ADD(ring->process_count, 1);
  parent->child_number = chunk == &process->private_chunk ? 0 : number; // a fork without a number marks an unrecorded child
  *chunk = (struct chunk_header){.process = number, .parent_process = parent_chunk->process, .first_record_offset = NO_RECORD, .exit_status = -1};
  STORE(chunk->state, CHUNK_OPEN);
  attach_chunk(process, chunk);
}

// The kernel clears is_in_use instead of the script's thread ID, which exit_thread clears
// while it still holds the turn.
static long clone_child(struct record_thread *parent, struct record_thread *child, const uint64_t *arguments) {
  uint64_t flags = (arguments[0] & ~(CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID)) | (arguments[0] & CLONE_VM ? CLONE_CHILD_CLEARTID : 0);
  uint64_t parent_id = arguments[2];
  bool is_thread = flags & CLONE_THREAD;
  if (is_thread) {
    child->process = parent->process;
    child->number = parent->process->last_thread_number + 1;
  } else {
    if (flags & CLONE_NEWPID) write_event(parent, KIND_INPUT, CALL_UNSUPPORTED, 3, ARGUMENTS(SYS_clone, flags), 0);
    prepare_process(parent, child);
    if (!(flags & (CLONE_PARENT_SETTID | CLONE_PIDFD))) flags |= CLONE_PARENT_SETTID, parent_id = (uint64_t)&child->process->chunk->pid;
  }
  child->base.output = &child->process->output;

  long result = invoke_clone(flags, &child->base, parent_id, (long)&child->is_in_use, arguments[4], start_child);
  if (is_error(result) || !(flags & CLONE_VM)) child->is_in_use = false;
  if (is_error(result) && !is_thread) {
    parent->child_number = 0;
    STORE(child->process->chunk->state, CHUNK_CLOSED);
  } else if (!is_thread) {
    parent->process->chunk->child_count++;
  } else if (!is_error(result)) {
    parent->process->last_thread_number++;
    parent->process->thread_count++;
  }
  return result;
}

// Signals are blocked until the child has its own gs register.
long execute_clone(struct record_thread *thread, const uint64_t *arguments) {
  uint64_t mask;
  long result = invoke_for_script(thread, SYS_rt_sigprocmask, ARGUMENTS(SIG_SETMASK, &(uint64_t){~0ul}, &mask, 8));
  if (result) return result;
  struct record_thread *child = allocate_thread();
  if (child) {
    child->base.frame = thread->base.frame;
    child->base.frame.accumulator = child->base.frame.state = child->base.step_count = 0;
    if (arguments[1]) child->base.frame.stack_pointer = arguments[1];
    child->start_id = arguments[0] & CLONE_CHILD_SETTID ? (uint32_t *)arguments[3] : NULL;
    child->exit_futex = arguments[0] & CLONE_CHILD_CLEARTID ? (uint32_t *)arguments[3] : NULL;
    child->pending_signal = child->child_number = child->output_interval[0] = 0;
    child->is_sending = child->is_strict = false;
    child->preempt_timer = -1;
    child->saved_mask = mask;
    child->reserved_mask = thread->reserved_mask;
  }
  result = child ? clone_child(thread, child, arguments) : -ENOMEM;
  set_signal_mask(thread, mask | thread->reserved_mask);
  return result;
}

void exit_process(struct record_thread *thread, int status) {
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){~0ul}, 0, 8);
  STORE(thread->process->chunk->exit_status, (status & 0xff) << 8);
  write_event(thread, KIND_END, 0, 0, NULL, (status & 0xff) << 8); // the agent may now free the chunk
  for (;;) INVOKE(SYS_exit_group, status);
}

void exit_thread(struct record_thread *thread, int status) {
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &(uint64_t){~0ul}, 0, 8);
  write_event(thread, KIND_INPUT, SYS_exit, 1, ARGUMENTS(status), 0);
  if (!--thread->process->thread_count) exit_process(thread, status);
  if (thread->preempt_timer >= 0) INVOKE(SYS_timer_delete, thread->preempt_timer);
  if (thread->pending_signal) INVOKE(SYS_kill, INVOKE(SYS_getpid, 0), thread->pending_signal);
  if (thread->exit_futex) {
    STORE(*thread->exit_futex, 0);
    INVOKE(SYS_futex, thread->exit_futex, FUTEX_WAKE, 1);
  }
  // The list is in the script's stack, which another thread may unmap once the turn is released.
  INVOKE(SYS_set_robust_list, 0, sizeof(struct robust_list_head));
  release_turn(thread->process);
  for (;;) INVOKE(SYS_exit, status);
}
