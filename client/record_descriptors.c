// Describes the descriptors that dropped calls have opened, closed or connected, before the next
// access that is recorded. Readers otherwise know a descriptor only from those calls.
#include "record.h"

void mark_descriptor(struct process *process, int descriptor, int flags) {
  if (descriptor < 0 || descriptor >= MAX_DESCRIBED_DESCRIPTOR_COUNT ||
      !HAS_FEATURE(FEATURE_DESCRIPTOR_STATES))
    return;
  add_descriptor_flag(process, descriptor, DESCRIPTOR_CHANGED | flags);
  process->changed_descriptor_limit = MAX(process->changed_descriptor_limit, descriptor + 1);
}

// Returns the two descriptors that a successful call has created, or NULL.
const int *get_created_pair(const struct call *call) {
  return call->spec->effects & EFFECT_CREATES_PAIR
             ? (int *)call->arguments[call->spec->buffers[0].argument]
             : NULL;
}

// Follows a dropped call that may have changed any descriptor.
void mark_low_descriptors(struct process *process) {
  for (int descriptor = 0; descriptor < LOW_DESCRIPTOR_COUNT; descriptor++)
    mark_descriptor(process, descriptor, DESCRIPTOR_USED);
  process->has_changed_directory = HAS_FEATURE(FEATURE_DESCRIPTOR_STATES);
}

OUT_OF_LINE void note_dropped_call(struct process *process, const struct call *call) {
  uint32_t effects = call->spec->effects, first = call->arguments[0], last = call->arguments[1];
  if (effects & EFFECT_CHANGES_ARGUMENT && call->result != -EBADF)
    mark_descriptor(process, first, 0);
  if (is_error(call->result))
    return;
  if (effects & EFFECT_TRANSFERS)
    add_descriptor_flag(process, first, DESCRIPTOR_USED);
  if (effects & EFFECT_CREATES_RESULT)
    mark_descriptor(process, call->result, call->spec->result_flags);
  for (; effects & EFFECT_CLOSES_RANGE && first <= MIN(last, LOW_DESCRIPTOR_COUNT); first++)
    mark_descriptor(process, first, 0);
  for (int index = 0; index < 2 && get_created_pair(call); index++)
    mark_descriptor(process, get_created_pair(call)[index], 0);
  if (effects & EFFECT_CHANGES_CWD)
    process->has_changed_directory = HAS_FEATURE(FEATURE_DESCRIPTOR_STATES);
}

static bool is_stream(struct process *process, int descriptor) {
  return descriptor == 1 || descriptor == 2 ||
         get_descriptor_flags(process, descriptor) & DESCRIPTOR_STREAM;
}

// Precedes each call of a process that shares its descriptors with another. Replay applies only a
// process's own calls to them, so the other's copying or closing of a standard stream is a gap.
OUT_OF_LINE void check_shared_streams(struct record_thread *thread, const struct call *call) {
  struct process *process = thread->process;
  uint32_t count = LOAD(ring->shared_stream_change_count);
  uint32_t first = call->arguments[0], second = call->arguments[1];
  if (call->number < CALL_SIGNAL && EXCHANGE(process->stream_change_count, count) != count)
    write_event(thread, KIND_INPUT, CALL_UNSUPPORTED, 3, ARGUMENTS(SYS_clone, CLONE_FILES), 0);
  bool replaces = call->number == SYS_dup2 || call->number == SYS_dup3;
  bool copies = call->number == SYS_dup ||
                (call->number == SYS_fcntl && (second == F_DUPFD || second == F_DUPFD_CLOEXEC));
  bool closes_range = call->number == SYS_close_range && !(uint32_t)call->arguments[2];
  if (((replaces || copies || call->number == SYS_close) && is_stream(process, first)) ||
      (replaces && is_stream(process, second)) || closes_range) {
    ADD(ring->shared_stream_change_count, 1);
    process->stream_change_count++;
  }
}

// Follows each call of such a process. A change that it has not yet seen still needs its gap.
OUT_OF_LINE void check_unshared_descriptors(struct process *process, const struct call *call) {
  bool opens = call->number == SYS_open || call->number == SYS_openat ||
               call->number == SYS_openat2 || call->number == SYS_creat;
  if (opens && call->result >= 0 && is_stream(process, call->result)) { // as for /dev/stdout
    ADD(ring->shared_stream_change_count, 1);
    process->stream_change_count++;
  }
  if (UNSHARES_DESCRIPTORS(call) && !call->result && process->thread_count == 1 &&
      process->stream_change_count == LOAD(ring->shared_stream_change_count))
    process->shares_descriptors = false;
}

// getpeername fails while a connect is in progress, and SO_PEERNAME does not.
static void add_socket_state(struct thread *thread, int descriptor) {
  struct sockaddr_storage address;
  socklen_t size = add_socket_address(thread, ROLE_LOCAL_ADDRESS, descriptor) ?: sizeof address;
  if (!add_socket_address(thread, ROLE_REMOTE_ADDRESS, descriptor) && IS_PERMITTED(QUERIES) &&
      !INVOKE(SYS_getsockopt, descriptor, SOL_SOCKET, SO_PEERNAME, &address, &size))
    write_buffer(thread, ROLE_REMOTE_ADDRESS, &address, size);
}

static void write_descriptor_state(struct record_thread *thread, int descriptor, int flags) {
  struct stat status = {0};
  char path[MAX_PATH_SIZE];
  int socket_type = SOCK_STREAM;
  long open_flags = O_RDWR;
  *path = 0;
  if (descriptor == AT_FDCWD && IS_PERMITTED(QUERIES))
    INVOKE(SYS_getcwd, path, sizeof path);
  if (descriptor != AT_FDCWD && identify_descriptor(descriptor, &status) && IS_PERMITTED(QUERIES)) {
    open_flags = INVOKE(SYS_fcntl, descriptor, F_GETFL) |
                 (INVOKE(SYS_fcntl, descriptor, F_GETFD) ? O_CLOEXEC : 0);
    if (INVOKE(SYS_getsockopt, descriptor, SOL_SOCKET, SO_TYPE, &socket_type,
               &(socklen_t){sizeof socket_type}))
      read_descriptor_path(descriptor, path);
  }
  begin_record(thread, KIND_INPUT, CALL_DESCRIPTOR_STATE, 5,
               ARGUMENTS(descriptor, open_flags, socket_type, !!(flags & DESCRIPTOR_ACCEPTED),
                         !!(flags & DESCRIPTOR_USED)),
               0, false);
  write_buffer(&thread->base, ROLE_FILE_STATUS, &status, status.st_ino ? sizeof status : 0);
  write_buffer(&thread->base, ROLE_FILE_PATH, path, measure_string(path));
  if (S_ISSOCK(status.st_mode))
    add_socket_state(&thread->base, descriptor);
  end_record(thread);
}

// If the ring overflows again, the remaining descriptors stay marked.
OUT_OF_LINE void describe_changed_descriptors(struct record_thread *thread) {
  struct process *process = thread->process;
  // A description that has moved to a lower descriptor must not seem closed in between.
  for (int descriptor = 0; descriptor < LOW_DESCRIPTOR_COUNT && process->output.cursor;
       descriptor++)
    if (process->descriptor_flags[descriptor] & DESCRIPTOR_CHANGED &&
        identify_descriptor(descriptor, &(struct stat){0}))
      write_descriptor_state(thread, descriptor, process->descriptor_flags[descriptor]);
  for (; process->changed_descriptor_limit; process->changed_descriptor_limit--) {
    int descriptor = process->changed_descriptor_limit - 1;
    uint16_t uncached_flags = DESCRIPTOR_CHANGED | DESCRIPTOR_USED,
             *flags = descriptor < CACHED_DESCRIPTOR_COUNT ? &process->descriptor_flags[descriptor]
                                                           : &uncached_flags;
    if (*flags & DESCRIPTOR_CHANGED)
      write_descriptor_state(thread, descriptor, *flags);
    if (!process->output.cursor)
      return;
    *flags &= ~DESCRIPTOR_CHANGED;
  }
  if (process->has_changed_directory)
    write_descriptor_state(thread, AT_FDCWD, 0);
  process->has_changed_directory &= !process->output.cursor;
}
