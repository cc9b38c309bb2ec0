// Lends the memory of the process, or of a fork of it, to the agent for a checkpoint.
// internal/capture/checkpoint/recorded.go is the other end.
#include "record.h"
#include <linux/close_range.h>

static struct recorded_process description;
static struct file_identity files[CHECKPOINT_FILE_COUNT] SPARSE;

static void lend_memory(int64_t timeout) {
  int descriptors[] = {INVOKE(SYS_open, "/proc/self/smaps", O_RDONLY),
                       INVOKE(SYS_open, "/proc/self/pagemap", O_RDONLY),
                       INVOKE(SYS_open, "/proc/self/mem", O_RDONLY),
                       INVOKE(SYS_open, "/proc/self/clear_refs", O_WRONLY),
                       IS_PERMITTED(UNFILTERED) ? INVOKE(SYS_userfaultfd, USER_FAULTS_ONLY) : -1};
  ask_agent(descriptors, descriptors[4] < 0 ? 4 : 5, &description, sizeof description, timeout);
  for (int index = 0; index < 5; index++)
    INVOKE(SYS_close, descriptors[index]);
}

// Runs in the script's memory while that waits. It ends at once, so the fork is no child of the
// script, and it holds none of the script's descriptors.
static void start_intermediate(UNUSED struct thread *unused) {
  if (!INVOKE(SYS_close_range, 0, ~0u, CLOSE_RANGE_UNSHARE) && !INVOKE(SYS_clone, 0))
    lend_memory(CHECKPOINT_TIMEOUT);
  INVOKE(SYS_exit, 0);
}

// A request without a token is for the event to which the agent attaches the checkpoint.
OUT_OF_LINE void serve_checkpoint_request(struct record_thread *thread) {
  struct process *process = thread->process;
  uint32_t request = LOAD(ring->checkpoint_process), is_subreaper = true;
  if (thread->base.frame.accumulator >> PSEUDO_CALL_BIT ||
      (request & ~WITHOUT_FORK) != process->chunk->process ||
      !__sync_bool_compare_and_swap(&ring->checkpoint_process, request, 0))
    return;
  uint64_t token = EXCHANGE(ring->checkpoint_token, 0);
  if (!token)
    return write_event(thread, KIND_INPUT, CALL_CHECKPOINT, 0, NULL, 0);
  if (!IS_PERMITTED(QUERIES) || !IS_PERMITTED(AGENT))
    return;
  description = (struct recorded_process){.token = token,
                                          .chunk = &process->chunk,
                                          .first_thread = initial_stack_top,
                                          .other_threads = &allocated_threads,
                                          .thread_counts = &process->thread_count,
                                          .stub_count = &stub_count,
                                          .files = files,
                                          .event_count = process->chunk->event_count,
                                          .access_count = process->chunk->access_count,
                                          .time = read_clock(CLOCK_MONOTONIC),
                                          .features = features,
                                          .program_break = INVOKE(SYS_brk, 0),
                                          .pseudo_call = (uint64_t)issue_pseudo_call,
                                          .stub_area = stub_area};
  INVOKE(SYS_arch_prctl, ARCH_GET_FS, &thread->context.thread_pointer);
  for (int number = 0; number < CHECKPOINT_FILE_COUNT; number++) {
    struct stat status = {0};
    identify_descriptor(number, &status);
    files[number] = (struct file_identity){status.st_dev, status.st_ino};
  }
  save_floating_point(thread, process);
  description.is_running = process->is_observed =
      request & WITHOUT_FORK || !IS_PERMITTED(HELPERS) || ring->has_subreaper ||
      process->has_omitted_pages || INVOKE(SYS_prctl, PR_GET_CHILD_SUBREAPER, &is_subreaper) ||
      is_subreaper;
  if (description.is_running)
    lend_memory(0);
  else
    run_helper(CLONE_FILES, &(struct thread){0}, start_intermediate);
  int64_t stall = read_clock(CLOCK_MONOTONIC) - description.time;
  process->window_stall += stall;
  ADD(ring->stall_time, stall);
}
