// Orders the writes of a script's processes and threads to its standard output and error.
//
// The kernel runs such writes one at a time but does not say in which order. So the shim
// holds a lock around each and records when it did. A writer that has waited for the ring's
// output_timeout goes on and then frees the lock: the recorded intervals show that overlap.
#include "record.h"

// Runs execute under the lock of the call's stream.
long write_output(struct record_thread *thread, struct call *call, call_handler *execute) {
  struct output_stream *stream =
      &ring->output_streams[!(thread->descriptor_flags & DESCRIPTOR_STDOUT)];
  if (!__sync_bool_compare_and_swap(&stream->lock, OUTPUT_FREE, OUTPUT_HELD))
    while (EXCHANGE(stream->lock, OUTPUT_CONTENDED) != OUTPUT_FREE) {
      long result = invoke_for_script(
          thread, SYS_futex,
          ARGUMENTS(&stream->lock, FUTEX_WAIT, OUTPUT_CONTENDED, &TIMESPEC(ring->output_timeout)));
      if (result == -ERRNO_RESTART)
        return result;
      // A signal interrupts the write only if that waits too.
      if (result == -EINTR)
        result = INVOKE(SYS_futex, &stream->lock, FUTEX_WAIT, OUTPUT_CONTENDED,
                        &TIMESPEC(ring->output_timeout));
      if (result && result != -EAGAIN && result != -EINTR)
        break;
    }
  thread->output_interval[0] = read_agent_clock();
  long result = execute(thread, call);
  thread->output_interval[1] = read_agent_clock();
  if (EXCHANGE(stream->lock, OUTPUT_FREE) == OUTPUT_CONTENDED)
    INVOKE(SYS_futex, &stream->lock, FUTEX_WAKE, 1);
  return result;
}

static long invoke_write(struct record_thread *thread, struct call *call) {
  return invoke_for_script(thread, call->number, call->arguments);
}

long execute_write(struct record_thread *thread, struct call *call) {
  bool is_only_writer = ring->process_count == 1 && thread->process->thread_count == 1;
  return !(thread->descriptor_flags & DESCRIPTOR_STREAM) || is_only_writer
             ? invoke_write(thread, call)
             : write_output(thread, call, invoke_write);
}
