// Classifies descriptors, and prepares the calls that may wait for the server of a file system.
//
// The kernel ends such a wait only for a signal that kills the process. So the TERMINATION_SIGNALS
// have their default action from such a call on, until one that waits for something else. Other
// threads take the run lock from a file query that lasts for the ring's preempt_after.
#include "record.h"
#include <linux/close_range.h>

// Sets the device, inode, size and mode of status without a request to a server. Returns
// DESCRIPTOR_LOCAL, DESCRIPTOR_REMOTE, or 0 on failure. Under a seccomp filter, which may forbid
// statx, files count as local.
int identify_descriptor(int descriptor, struct stat *status) {
  struct statx extended;
  if (!IS_PERMITTED(QUERIES) ||
      INVOKE(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
             STATX_TYPE | STATX_INO | STATX_SIZE, &extended))
    return INVOKE(SYS_fstat, descriptor, status) ? 0 : DESCRIPTOR_LOCAL;
  uint64_t major = extended.stx_dev_major, minor = extended.stx_dev_minor;
  *status = (struct stat){.st_dev = (minor & 0xff) | major << 8 | (minor & ~0xff) << 12,
                          .st_ino = extended.stx_ino,
                          .st_size = extended.stx_size,
                          .st_mode = extended.stx_mode};
  // tmpfs, overlayfs, Btrfs and ZFS have no block device either, but have the attributes of chattr.
  return major || extended.stx_attributes_mask & STATX_ATTR_IMMUTABLE ? DESCRIPTOR_LOCAL
                                                                      : DESCRIPTOR_REMOTE;
}

static OUT_OF_LINE int classify_descriptor(int descriptor) {
  struct stat status;
  int locality = identify_descriptor(descriptor, &status);
  if (!locality)
    return 0;
  int flags =
      DESCRIPTOR_KNOWN | (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode) ? locality : 0) |
      (S_ISREG(status.st_mode) && status.st_size >= MIN_LARGE_FILE_SIZE ? DESCRIPTOR_LARGE : 0) |
      (S_ISSOCK(status.st_mode) ? DESCRIPTOR_SOCKET : 0);
  for (int index = 0; index < 2; index++)
    if (ring->output_streams[index].inode == status.st_ino &&
        ring->output_streams[index].device == status.st_dev)
      return flags | DESCRIPTOR_STDOUT << index;
  return flags;
}

int get_descriptor_flags(struct process *process, int descriptor) {
  if (descriptor < 0)
    return 0;
  if (descriptor >= CACHED_DESCRIPTOR_COUNT || process->has_unshared_descriptors)
    return classify_descriptor(descriptor);
  if (!(process->descriptor_flags[descriptor] & DESCRIPTOR_KNOWN))
    process->descriptor_flags[descriptor] |= classify_descriptor(descriptor);
  return process->descriptor_flags[descriptor];
}

void add_descriptor_flag(struct process *process, int descriptor, int flag) {
  if ((unsigned)descriptor < CACHED_DESCRIPTOR_COUNT)
    process->descriptor_flags[descriptor] |= flag;
}

// Forgets the descriptors that call closes or replaces. That precedes it, since another thread may
// reuse a number at once, and follows it, since one may have used the number meanwhile.
static void forget_descriptors(struct process *process, const struct call *call) {
  uint32_t effects = call->spec->effects, first = call->arguments[!!(effects & EFFECT_REPLACES)],
           last = effects & EFFECT_CLOSES_RANGE ? call->arguments[1] : first;
  if (effects & (EFFECT_REPLACES | EFFECT_CLOSES_ARGUMENT | EFFECT_CLOSES_RANGE))
    for (; first <= last && first < CACHED_DESCRIPTOR_COUNT; first++)
      process->descriptor_flags[first] = 0;
}

static uint16_t *get_writer_count(struct process *process, uint32_t descriptor) {
  return &process->writer_counts[descriptor % (sizeof process->writer_counts / sizeof(uint16_t))];
}

// Replay takes the target of a write from the order of the events. So a write that another thread
// has entered must reach the kernel before its descriptor is replaced. One that lasts for
// output_timeout has blocked there.
static OUT_OF_LINE void wait_for_writers(struct process *process, const struct call *call) {
  int descriptor = call->arguments[call->number != SYS_close];
  int64_t deadline = read_clock(CLOCK_MONOTONIC) + ring->output_timeout;
  if (!((get_descriptor_flags(process, call->arguments[0]) |
         get_descriptor_flags(process, descriptor)) &
        DESCRIPTOR_STREAM))
    return;
  while (LOAD(*get_writer_count(process, descriptor)) && read_clock(CLOCK_MONOTONIC) < deadline)
    INVOKE(SYS_nanosleep, &TIMESPEC(STALL_SLEEP));
}

// Any other bind is immediate.
static bool is_path_bind(const struct call *call) {
  return call->number == SYS_bind &&
         read_integer(call->arguments[1], sizeof(sa_family_t)) == AF_UNIX &&
         read_integer(call->arguments[1] + sizeof(sa_family_t), 1);
}

// Precedes the Entry of each call, and sets thread->descriptor_flags.
void classify_call(struct record_thread *thread, const struct call *call) {
  struct process *process = thread->process;
  int call_flags = call->spec->flags, flags = 0;
  if ((call_flags & FLAG_PATH && !IS_DESCRIPTOR_STATUS(call)) || is_path_bind(call))
    flags = DESCRIPTOR_REMOTE;
  else if (call_flags & FLAG_DESCRIPTOR)
    flags = get_descriptor_flags(process, get_target(call));
  if (call->number == SYS_sendfile || call->number == SYS_splice)
    flags |= get_descriptor_flags(process, call->arguments[call->number == SYS_sendfile]) &
             DESCRIPTOR_REMOTE;
  thread->descriptor_flags = flags;
  if (process->thread_count > 1 && UNSHARES_DESCRIPTORS(call))
    process->has_unshared_descriptors = true;
  if (process->thread_count > 1 && call->spec->effects & (EFFECT_REPLACES | EFFECT_CLOSES_ARGUMENT))
    wait_for_writers(process, call);
  forget_descriptors(process, call);
  if (flags & DESCRIPTOR_REMOTE) {
    process->remote_call_count++;
    catch_termination_signals(process, false);
  } else if (!process->remote_call_count &&
             call_flags & (flags & DESCRIPTOR_LOCAL ? FLAG_SEND : FLAG_ACCESS | FLAG_BLOCKING)) {
    catch_termination_signals(process, true);
  }
}

// Makes a classified call, and lets other threads run if it may block.
long execute_classified_call(struct record_thread *thread, struct call *call) {
  struct process *process = thread->process;
  bool has_threads = process->thread_count > 1,
       is_remote = thread->descriptor_flags & DESCRIPTOR_REMOTE;
  bool lets_others_run = has_threads && (call->spec->flags & FLAG_BLOCKING || is_path_bind(call));
  bool is_writer = has_threads && call->spec->effects & EFFECT_WRITES;
  int64_t start = 0;
  thread->has_released_run_lock = lets_others_run;
  if (is_writer)
    ADD(*get_writer_count(process, get_target(call)), 1);
  if (lets_others_run) {
    release_run_lock(process);
  } else if (has_threads && is_remote && !(call->spec->flags & FLAG_ACCESS)) {
    save_floating_point(thread, process);
    STORE(process->query_time, start = read_clock(CLOCK_MONOTONIC));
  }
  long result = execute_call(thread, call);
  if (is_writer)
    ADD(*get_writer_count(process, get_target(call)), -1);
  if (lets_others_run && thread->has_filled_bulk_chunk && result >= MIN_BULK_SIZE &&
      call->spec->flags & (FLAG_SEND | FLAG_RECEIVE))
    pace_thread(thread, result);
  if (lets_others_run || (start && !__sync_bool_compare_and_swap(&process->query_time, start, 0)))
    acquire_run_lock(thread);
  process->remote_call_count -= is_remote;
  forget_descriptors(process, call);
  return result;
}
