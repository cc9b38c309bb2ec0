// Records the bytes that sendfile, splice and tee move inside the kernel.
//
// The call itself is the kernel's. A file is read after it, and a pipe or a stream socket is copied
// before it.
#include "record.h"
#include <poll.h>
#include <sys/ioctl.h>

static int get_source(const struct call *call) {
  return call->arguments[call->number == SYS_sendfile];
}

int get_target(const struct call *call) {
  return call->arguments[call->number == SYS_splice ? 2 : call->number == SYS_tee];
}

static long read_change_time(int descriptor) {
  struct stat status = {0};
  INVOKE(SYS_fstat, descriptor, &status);
  return TO_NANOSECONDS(status.st_ctim);
}

// Another process may move the source's position, so this reads and sets it, as the kernel would.
static long send_file(struct record_thread *thread, struct call *call) {
  struct transfer *transfer = &thread->transfer;
  int source = get_source(call);
  uint64_t arguments[6], *offset = &arguments[call->number == SYS_sendfile ? 2 : 1];
  memcpy(arguments, call->arguments, sizeof arguments);
  *transfer = (struct transfer){.kind = TRANSFER_FILE,
                                .change_time = read_change_time(source),
                                .end = *offset ? -1 : INVOKE(SYS_lseek, source, 0, SEEK_CUR)};
  bool uses_position = transfer->end >= 0;
  if (uses_position)
    *offset = (uint64_t)&transfer->end;
  long result = invoke_for_script(thread, call->number, arguments);
  transfer->end = read_integer(*offset, sizeof transfer->end);
  if (result > 0 && uses_position)
    INVOKE(SYS_lseek, source, transfer->end, SEEK_SET);
  return result;
}

OUT_OF_LINE long execute_sendfile(struct record_thread *thread, struct call *call) {
  struct stat status;
  if (thread->descriptor_flags & DESCRIPTOR_STREAM)
    return write_output(thread, call, send_file);
  return thread->descriptor_flags & DESCRIPTOR_SOCKET && IS_PERMITTED(QUERIES) &&
                 identify_descriptor(get_source(call), &status) == DESCRIPTOR_LOCAL &&
                 S_ISREG(status.st_mode)
             ? send_file(thread, call)
             : invoke_call(thread);
}

static int measure_pipe(int descriptor) {
  int size = 0;
  INVOKE(SYS_ioctl, descriptor, FIONREAD, &size);
  return size;
}

// Copies up to size bytes of a pipe to thread->scratch and leaves them there. Returns their count
// or an error. The run lock keeps other threads from replacing the two descriptors.
static long peek_pipe(struct record_thread *thread, int source, size_t size) {
  int ends[2];
  bool has_threads = thread->has_released_run_lock;
  if (has_threads)
    acquire_run_lock(thread);
  long result = INVOKE(SYS_pipe2, ends, O_CLOEXEC | O_NONBLOCK);
  if (!result) {
    INVOKE(SYS_fcntl, ends[1], F_SETPIPE_SZ, INVOKE(SYS_fcntl, source, F_GETPIPE_SZ));
    result = INVOKE(SYS_tee, source, ends[1], size, SPLICE_F_NONBLOCK);
    if (result > 0)
      result = reserve_scratch(thread, result)
                   ? INVOKE(SYS_vmsplice, ends[0], (&(struct iovec){thread->scratch, result}), 1)
                   : -ENOMEM;
    INVOKE(SYS_close, ends[0]);
    INVOKE(SYS_close, ends[1]);
  }
  if (has_threads)
    release_run_lock(thread->process);
  return result;
}

// Waits as a splice or tee would.
static long wait_for_descriptor(struct record_thread *thread, int descriptor, short events) {
  long result =
      invoke_for_script(thread, SYS_ppoll, ARGUMENTS((&(struct pollfd){descriptor, events, 0}), 1));
  return result == -EINTR && should_restart_call(thread) ? -ERRNO_RESTART : MIN(result, 0);
}

static bool is_nonblocking(int descriptor) {
  return INVOKE(SYS_fcntl, descriptor, F_GETFL) & O_NONBLOCK;
}

static int read_socket_option(int descriptor, int name) {
  int value = 0;
  INVOKE(SYS_getsockopt, descriptor, SOL_SOCKET, name, &value, &(socklen_t){sizeof value});
  return value;
}

static bool has_stream_source(const struct call *call) {
  return read_socket_option(get_source(call), SO_TYPE) == SOCK_STREAM;
}

// Does what peek_pipe does, for as many bytes as fit in the target.
static long peek_socket(struct record_thread *thread, const struct call *call, size_t size) {
  size_t capacity = INVOKE(SYS_fcntl, get_target(call), F_GETPIPE_SZ);
  size = MIN(size, capacity);
  return reserve_scratch(thread, size) ? INVOKE(SYS_recvfrom, get_source(call), thread->scratch,
                                                size, MSG_PEEK | MSG_DONTWAIT)
                                       : -ENOMEM;
}

// Leaves thread->transfer empty if the source has no bytes yet, or cannot be copied.
static long send_pipe(struct record_thread *thread, struct call *call) {
  int source = get_source(call), initial_size = measure_pipe(source);
  uint64_t arguments[6], *size = &arguments[call->number == SYS_tee ? 2 : 4];
  memcpy(arguments, call->arguments, sizeof arguments);
  bool is_socket = has_stream_source(call);
  long result = *size =
      is_socket ? peek_socket(thread, call, *size) : peek_pipe(thread, source, *size);
  if (result <= 0)
    return is_socket || !result || result == -EAGAIN || result == -EBADF ? result : -EINVAL;
  result = invoke_for_script(thread, call->number, arguments);
  // If the pipe has lost more bytes, another process has read some of those that were copied.
  thread->transfer = (struct transfer){.kind = TRANSFER_PIPE,
                                       .is_uncertain = measure_pipe(source) +
                                                           (call->number == SYS_tee ? 0 : result) <
                                                       MAX(initial_size, (long)*size)};
  return result;
}

// The wait for the source precedes the output lock, which would delay other writers.
static long splice_pipe_to_output(struct record_thread *thread, struct call *call) {
  struct stat target = {0};
  identify_descriptor(get_target(call), &target);
  bool may_wait = !(call->arguments[call->number == SYS_tee ? 3 : 5] & SPLICE_F_NONBLOCK) &&
                  !is_nonblocking(get_source(call)) &&
                  !(S_ISFIFO(target.st_mode) && is_nonblocking(get_target(call)));
  bool is_socket = has_stream_source(call);
  if (is_socket && read_socket_option(get_source(call), SO_DOMAIN) != AF_UNIX)
    may_wait = true; // unless the socket itself is nonblocking
  if (!S_ISFIFO(target.st_mode) && (is_socket || call->number == SYS_tee ||
                                    INVOKE(SYS_fcntl, get_target(call), F_GETFL) & O_APPEND))
    return invoke_call(thread); // which fails
  for (;;) {
    long result = thread->descriptor_flags & DESCRIPTOR_STREAM
                      ? write_output(thread, call, send_pipe)
                      : send_pipe(thread, call);
    if (thread->transfer.kind || result != -EAGAIN || !may_wait)
      return result;
    // Unlike a poll, a receive ends at the socket's timeout.
    result = is_socket ? invoke_for_script(thread, SYS_recvfrom,
                                           ARGUMENTS(get_source(call), &(char){0}, 1, MSG_PEEK))
                       : wait_for_descriptor(thread, get_source(call), POLLIN);
    if (result < 0)
      return result;
  }
}

static bool is_mappable(int descriptor) {
  long address = INVOKE(SYS_mmap, 0, PAGE_SIZE, PROT_READ, MAP_PRIVATE, descriptor, 0);
  return !is_error(address) && !INVOKE(SYS_munmap, address, PAGE_SIZE);
}

// Makes a splice or a tee. If its bytes would be missing from the output or from a connection, one
// to descriptor 1 or 2 fails as it does for a log file, so that the caller reads and writes.
OUT_OF_LINE long execute_splice(struct record_thread *thread, struct call *call) {
  struct stat source = {0};
  bool is_output = thread->descriptor_flags & DESCRIPTOR_STREAM,
       is_standard = get_target(call) == 1 || get_target(call) == 2;
  if (!is_output && !is_standard)
    return invoke_call(thread);
  if (HAS_FEATURE(FEATURE_COPY_CALLS) && IS_PERMITTED(UNFILTERED) &&
      !identify_descriptor(get_source(call), &source))
    return invoke_call(thread); // which fails
  struct stat status = {0};     // also under a seccomp filter
  if (!is_output && !(thread->descriptor_flags & DESCRIPTOR_SOCKET) &&
      identify_descriptor(get_source(call), &status) && !S_ISSOCK(status.st_mode))
    return invoke_call(thread);
  if (S_ISSOCK(source.st_mode) && (call->number == SYS_tee || !call->arguments[4]))
    return invoke_call(thread); // which moves nothing
  if (S_ISFIFO(source.st_mode) || (S_ISSOCK(source.st_mode) && has_stream_source(call)))
    return splice_pipe_to_output(thread, call);
  if (call->number == SYS_splice && S_ISREG(source.st_mode) && is_mappable(get_source(call)))
    return write_output(thread, call, send_file);
  return is_standard ? -EINVAL : invoke_call(thread);
}

// Marks a gap if the call wrote output whose bytes cannot be recorded, or is a vmsplice at the read
// end of a pipe, which writes memory that the table does not describe.
OUT_OF_LINE void check_transfer(struct record_thread *thread, const struct call *call) {
  if (call->number == SYS_sendmmsg || (call->number == SYS_splice && !thread->transfer.kind) ||
      (call->number == SYS_sendfile && !is_mappable(get_source(call))) ||
      (call->number == SYS_vmsplice &&
       !(INVOKE(SYS_fcntl, call->arguments[0], F_GETFL) & O_ACCMODE)))
    write_event(thread, KIND_INPUT, CALL_UNSUPPORTED, 3,
                ARGUMENTS(call->number, call->arguments[0], call->arguments[1]), 0);
}

// Only inference needs what a socket was sent. A bulk transfer must not overflow the ring for that.
static bool reserve_transfer_quota(struct process *process, size_t size) {
  int64_t second = read_clock(CLOCK_MONOTONIC) / NANOSECONDS;
  if (EXCHANGE(process->transfer_second, second) != second)
    process->transfer_quota = get_ring_size() / TRANSFER_QUOTA_DIVISOR;
  bool has_quota = size <= process->transfer_quota;
  process->transfer_quota = has_quota ? process->transfer_quota - size : 0;
  return has_quota;
}

OUT_OF_LINE void add_transfer(struct record_thread *thread, const struct call *call) {
  struct transfer transfer = thread->transfer;
  thread->transfer.kind = TRANSFER_NONE;
  if (call->result <= 0 ||
      !(thread->descriptor_flags & DESCRIPTOR_STREAM || transfer.kind == TRANSFER_PIPE ||
        reserve_transfer_quota(thread->process, call->result)))
    return;
  if (transfer.kind == TRANSFER_PIPE) {
    write_buffer(&thread->base, ROLE_PAYLOAD_REST, thread->scratch, call->result);
  } else {
    uint64_t start = transfer.end - call->result, offset = ROUND_DOWN(start, PAGE_SIZE),
             size = transfer.end - offset,
             address = INVOKE(SYS_mmap, 0, size, PROT_READ, MAP_PRIVATE, get_source(call), offset);
    if (is_error(address))
      return;
    write_buffer(&thread->base, ROLE_PAYLOAD_REST, (char *)address + (start - offset),
                 call->result);
    INVOKE(SYS_munmap, address, size);
    transfer.is_uncertain = read_change_time(get_source(call)) != transfer.change_time;
  }
  if (transfer.is_uncertain)
    write_buffer(&thread->base, ROLE_FILE_STATUS, NULL, 0);
}
