// Orders the writes of a script's processes and threads to its standard output and error.
//
// The kernel runs such writes one at a time but does not say in which order. So the shim
// holds a lock around each and records when it did. A writer that has waited for the ring's
// output_timeout goes on and then frees the lock: the recorded intervals show that overlap.
#include "record.h"

enum { OUTPUT_FREE, OUTPUT_HELD, OUTPUT_CONTENDED };

long read_change_time(int descriptor) {
  struct stat status = {0};
  INVOKE(SYS_fstat, descriptor, &status);
  return status.st_ctim.tv_sec * NANOSECONDS + status.st_ctim.tv_nsec;
}

// Another process may move the source's position, so this reads and sets it, as the kernel would.
static long execute_sendfile(struct record_thread *thread, const uint64_t *arguments) {
  thread->sent_change_time = read_change_time(arguments[1]);
  thread->sent_end = arguments[2] ? -1 : INVOKE(SYS_lseek, arguments[1], 0, SEEK_CUR);
  uint64_t offset = thread->sent_end < 0 ? arguments[2] : (uint64_t)&thread->sent_end;
  long result = invoke_for_script(thread, SYS_sendfile,
                                  ARGUMENTS(arguments[0], arguments[1], offset, arguments[3]));
  if (result > 0 && offset != arguments[2])
    INVOKE(SYS_lseek, arguments[1], thread->sent_end, SEEK_SET);
  return result;
}

long execute_write(struct record_thread *thread, struct call *call) {
  bool is_only_writer = ring->process_count == 1 && thread->process->thread_count == 1;
  struct output_stream *stream =
      &ring->output_streams[!(thread->descriptor_flags & DESCRIPTOR_STDOUT)];
  if (!(thread->descriptor_flags & DESCRIPTOR_STREAM) ||
      (is_only_writer && call->number != SYS_sendfile))
    return invoke_for_script(thread, call->number, call->arguments);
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
  thread->output_interval[0] = read_clock(CLOCK_MONOTONIC);
  long result = call->number == SYS_sendfile
                    ? execute_sendfile(thread, call->arguments)
                    : invoke_for_script(thread, call->number, call->arguments);
  thread->output_interval[1] = read_clock(CLOCK_MONOTONIC);
  if (EXCHANGE(stream->lock, OUTPUT_FREE) == OUTPUT_CONTENDED)
    INVOKE(SYS_futex, &stream->lock, FUTEX_WAKE, 1);
  return result;
}
