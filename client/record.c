// Records one call: its entry, the call itself, and its exit.
#include "record.h"

void write_event(struct record_thread *thread, int kind, int call, int argument_count,
                 const uint64_t *arguments, long result) {
  begin_record(thread, kind, call, argument_count, arguments, result, kind != KIND_INPUT);
  end_record(thread);
}

static bool is_preparatory(const struct call *call) {
  return call->spec->flags & FLAG_PREPARATORY || IS_DESCRIPTOR_STATUS(call);
}

// Returns whether call is the first write of an unterminated line of output since the signal was
// deferred.
static OUT_OF_LINE bool is_first_prompt(struct record_thread *thread, const struct call *call) {
  return call->number == SYS_write && (uint32_t)call->arguments[0] <= 2 && call->result > 0 &&
         read_integer(call->arguments[1] + call->result - 1, 1) != '\n' &&
         !EXCHANGE(thread->has_prompted, true);
}

// Returns whether the call is made before the handler of a signal that is already deferred.
static bool precedes_handler(const struct call *call) {
  return call->spec->flags & FLAG_BLOCKING || is_preparatory(call) || call->number == CALL_PREEMPT;
}

static OUT_OF_LINE bool is_handler_next(const struct frame *frame) {
  struct call call;
  decode_call(frame, &call);
  return !precedes_handler(&call);
}

// Returns whether the call may prepare a wait.
static bool record_call(struct record_thread *thread) {
  struct call call;
  decode_call(&thread->base.frame, &call);
  const struct call_spec *spec = call.spec;
  bool is_access = spec->flags & FLAG_ACCESS;
  // A child can undo the script's stores before the fork has returned.
  bool is_synchronizing = spec->flags & (FLAG_MEMORY | FLAG_ACCESS | FLAG_BLOCKING);
  if (mapping_count && is_synchronizing)
    record_changes(thread, &call, false);
  if (thread->process->shares_descriptors)
    check_shared_streams(thread, &call);
  classify_call(thread, &call);
  thread->has_dropped_record = false;
  thread->is_sending = spec->flags & FLAG_SEND;
  thread->interrupting_signals = precedes_handler(&call) ? ~(uint64_t)SAMPLING_SIGNALS : 0;
  if (is_access) {
    begin_record(thread, KIND_ENTRY, call.number, spec->argument_count, call.arguments, 0, true);
    visit_buffers(&thread->base, &call, DIRECTION_IN, write_piece);
    end_record(thread);
  }

  call.result = execute_classified_call(thread, &call);
  if (call.result > 0 &&
      (call.number == SYS_vmsplice || thread->descriptor_flags & DESCRIPTOR_STREAM))
    check_transfer(thread, &call);
  if (spec->flags & FLAG_ADD_FILE_STATUS &&
      ring->exclusion_state_count | ring->exclusion_generation && call.result >= 0)
    check_opened_script(thread, &call);
  if (ring->excluded_pipe_count && call.result > 0 &&
      (spec->flags & FLAG_RECEIVE || call.number == SYS_splice || call.number == SYS_tee))
    check_piped_script(thread, &call);

  if (is_access) {
    begin_record(thread, KIND_EXIT, call.number, 0, NULL, call.result, true);
  } else {
    begin_record(thread, KIND_INPUT, call.number, spec->argument_count, call.arguments, call.result,
                 spec->flags & FLAG_TIMED || (clock_offset && call.number == SYS_clock_gettime));
    visit_buffers(&thread->base, &call, DIRECTION_IN, write_piece);
  }
  if (!(thread->descriptor_flags & DESCRIPTOR_LARGE && add_file_range(thread, &call)))
    visit_buffers(&thread->base, &call, get_output_directions(&call), write_piece);
  if (has_payload_rest(&call))
    write_payload_rest(&thread->base, &call);
  if (mapping_count && spec->flags & FLAG_MEMORY && !is_error(call.result))
    update_mappings(&call);
  annotate_call(thread, &call);
  end_record(thread);
  thread->is_sending = false;
  if (thread->has_dropped_record)
    note_dropped_call(thread->process, &call);
  if (mapping_count && is_synchronizing)
    record_changes(thread, &call, true);
  else if (mapping_count && has_polled_view)
    refresh_polled_views(thread, &call);
  if (thread->process->shares_descriptors)
    check_unshared_descriptors(thread->process, &call);
  if (mapping_count && call.number == SYS_mremap && !is_error(call.result))
    record_added_pages(thread, &call);
  if (mapping_count && spec->flags & FLAG_SEND && call.result > 0)
    record_file_write(thread, &call);
  if (call.number == CALL_UNSUPPORTED && call.arguments[0] == SYS_ptrace &&
      call.arguments[1] == TRACE_ME && !call.result)
    stop_recording(thread);
  finish_call(&thread->base, &call);
  if (call.number == CALL_PREEMPT || call.number == CALL_RESUME)
    return !(thread->base.frame.state & FRAME_INTERRUPTED); // at a step of hooks.c
  return call.result == -EAGAIN || call.result == -EINPROGRESS ||
         (thread->pending_signal && is_first_prompt(thread, &call)) ||
         (is_preparatory(&call) && call.result != -ERRNO_RESTART && call.result != -EINTR);
}

// Records a call that the loader makes on behalf of a program that has not started.
long record_own_call(struct record_thread *thread, uint64_t number, const uint64_t *arguments) {
  struct frame *frame = &thread->base.frame;
  *frame = (struct frame){.accumulator = number, .state = FRAME_PENDING};
  memcpy(frame->arguments, arguments, sizeof frame->arguments);
  record_call(thread);
  return frame->accumulator;
}

__attribute__((used, flatten)) void handle_call(struct thread *base) {
  struct record_thread *thread = (struct record_thread *)base;
  bool is_parallel_function = false;
  if (thread->is_parallel)
    end_parallel(thread);
  base->allocating_call = NULL;
  // A parallel thread could execute a site while it is written.
  if (base->frame.state & FRAME_TRAPPED &&
      (!ring->are_threads_parallel || thread->process->thread_count == 1))
    count_trap(&base->frame);
  if (ring->checkpoint_process)
    serve_checkpoint_request(thread);
  do {
    // These two must be the next event, so that replay knows that no call precedes them.
    uint32_t number = base->frame.accumulator;
    bool is_interruption = number == CALL_PREEMPT || number == CALL_FAULT;
    // The call of a patched instruction could not be restarted after a handler.
    bool is_at_site = base->frame.state & FRAME_INTERRUPTED && number != CALL_RESUME;
    bool may_prepare_wait = false;
    if (thread->process->yielding_thread && !is_interruption)
      yield_run_lock(thread);
    if (thread->pending_signal && !is_interruption && !is_at_site &&
        is_handler_next(&base->frame)) {
      deliver_signal(thread, false);
    } else {
      may_prepare_wait = record_call(thread);
      is_parallel_function = number == CALL_PARALLEL && base->frame.accumulator;
    }
    // Other threads run between the two events.
    if (number == CALL_PREEMPT) {
      base->frame.accumulator = PSEUDO_CALL(CALL_RESUME);
      base->frame.state |= FRAME_PENDING;
    }
    base->step_count = thread->sample_age = thread->has_overrun = 0;
    if (may_prepare_wait && (!thread->pending_signal || skip_boundary(thread, number)))
      continue;
    for (; thread->pending_signal; is_parallel_function = false)
      deliver_signal(thread, true);
  } while (base->frame.state & FRAME_PENDING);
  if (has_polled_view && !thread->preempt_timer)
    start_preempt_timer(thread, ring->preempt_after);
  if (thread->process->thread_count > 1)
    begin_parallel(thread, is_parallel_function);
  leave_shim(base);
}

// Starts running a new program, process or thread.
void run_script(struct record_thread *thread) {
  while (thread->pending_signal)
    deliver_signal(thread, true);
  if (thread->process->thread_count > 1)
    begin_parallel(thread, false);
  RESUME_SCRIPT();
}
