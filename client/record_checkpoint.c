// Forks the process when the agent asks for a checkpoint, and lends the copy's memory to the agent.
// internal/capture/checkpoint/recorded.go is the other end.
#include "record.h"
#include <linux/close_range.h>

static struct recorded_process description;
static struct statx files[CHECKPOINT_FILE_COUNT] SPARSE;
static uint32_t has_omitted_pages;

// A copy would lack the pages of MADV_DONTFORK, and would become the child of a subreaper.
void forbid_checkpoints(UNUSED struct record_thread *thread, struct call *call) {
  STORE(*(call->number == SYS_madvise ? &has_omitted_pages : &ring->has_subreaper), true);
}

// Runs in the copy. The frames of the other threads are current, since they wait for the run lock.
static void lend_memory(struct record_thread *running) {
  struct record_thread *first = (struct record_thread *)initial_stack_top;
  INVOKE(SYS_arch_prctl, ARCH_GET_FS, &running->saved.context.thread_pointer);
  save_floating_point(running, running->process);
  first->next = allocated_threads;
  // A hardened kernel lets the agent read only the pages with PROT_READ.
  protect_variables(PROT_READ | PROT_WRITE);
  protect_shadows(PROT_READ | PROT_WRITE);
  for (struct record_thread *thread = first; thread; thread = thread->next) {
    struct recorded_thread *saved = &thread->saved;
    INVOKE(SYS_mprotect, thread->scratch, thread->scratch_size, PROT_READ | PROT_WRITE);
    if (thread != first)
      INVOKE(SYS_mprotect, (char *)thread - STACK_SIZE, STACK_SIZE + sizeof *thread,
             PROT_READ | PROT_WRITE);
    saved->next = thread->next ? (uint64_t)&thread->next->saved : 0;
    saved->access = thread->access;
    saved->exit_futex = (uint64_t)thread->exit_futex;
    saved->number = thread->number;
    saved->is_sending = thread->is_sending;
    saved->is_parallel = thread->is_parallel;
    saved->context.frame = thread->base.frame;
  }
  description.threads = (uint64_t)&first->saved;
  description.program_break = INVOKE(SYS_brk, 0);
  int descriptors[] = {INVOKE(SYS_open, "/proc/self/smaps", O_RDONLY),
                       INVOKE(SYS_open, "/proc/self/pagemap", O_RDONLY),
                       INVOKE(SYS_open, "/proc/self/mem", O_RDONLY)};
  ask_agent(descriptors, 3, &description, sizeof description, CHECKPOINT_TIMEOUT);
}

// Runs in the script's memory while that waits. It ends at once, so the copy is no child of the
// script, and it holds none of the script's descriptors.
static void start_intermediate(UNUSED struct thread *unused) {
  for (int number = 0; number < CHECKPOINT_FILE_COUNT; number++)
    if (INVOKE(SYS_statx, number, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO,
               &files[number]))
      files[number].stx_mask = 0;
  if (!INVOKE(SYS_close_range, 0, ~0u, CLOSE_RANGE_UNSHARE) && !INVOKE(SYS_clone, 0))
    lend_memory((struct record_thread *)get_thread());
  INVOKE(SYS_exit, 0);
}

// A request without a token is for the event to which the agent attaches the checkpoint.
OUT_OF_LINE void serve_checkpoint_request(struct record_thread *thread) {
  struct process *process = thread->process;
  uint32_t number = process->chunk->process, is_subreaper = true;
  if (thread->base.frame.accumulator >> PSEUDO_CALL_BIT ||
      !__sync_bool_compare_and_swap(&ring->checkpoint_process, number, 0))
    return;
  uint64_t token = EXCHANGE(ring->checkpoint_token, 0);
  if (!token)
    return write_event(thread, KIND_INPUT, CALL_CHECKPOINT, 0, NULL, 0);
  if (!IS_PERMITTED(HELPERS) || !IS_PERMITTED(AGENT) || ring->has_subreaper || has_omitted_pages ||
      INVOKE(SYS_prctl, PR_GET_CHILD_SUBREAPER, &is_subreaper) || is_subreaper)
    return;
  description = (struct recorded_process){.token = token,
                                          .chunk = (uint64_t)process->chunk,
                                          .event_count = process->chunk->event_count,
                                          .access_count = process->chunk->access_count,
                                          .time = read_agent_clock(),
                                          .features = features,
                                          .files = (uint64_t)files,
                                          .pseudo_call = (uint64_t)issue_pseudo_call,
                                          .stub_area = (uint64_t)stub_area,
                                          .stub_count = stub_count,
                                          .thread_count = process->thread_count,
                                          .last_thread_number = process->last_thread_number};
  run_helper(CLONE_FILES, &(struct thread){0}, start_intermediate);
  for (int descriptor = CHECKPOINT_FILE_COUNT; descriptor < CACHED_DESCRIPTOR_COUNT; descriptor++)
    if (get_descriptor_flags(process, descriptor) & DESCRIPTOR_STREAM)
      mark_descriptor(process, descriptor, 0);
  int64_t stall = read_agent_clock() - description.time;
  process->window_stall += stall;
  ADD(ring->stall_time, stall);
}
