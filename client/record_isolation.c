// Keeps a process recorded in a chroot or another mount or time namespace.
//
// An exec needs the ring, the shim's executable, the table of sites and the agent's socket. Before
// a call after which their paths may lead nowhere, the shim opens them as adjacent high
// descriptors, which the script cannot close. None is a directory, so none leads out of a chroot.
#include "record.h"

bool has_foreign_root, has_hidden_files;

// The agent cannot open the mapped files of a process with another root directory, or of one
// with bind mounts over them, for which root_inode is the complement of the inode.
OUT_OF_LINE void check_root(void) {
  struct stat status;
  has_hidden_files = ring->root_inode && !INVOKE(SYS_stat, "/", &status) &&
                     (status.st_dev != ring->root_device || status.st_ino != ring->root_inode);
  has_foreign_root = has_hidden_files &&
                     (status.st_dev != ring->root_device || status.st_ino != ~ring->root_inode);
}

OUT_OF_LINE void keep_descriptors(struct process *process) {
  struct rlimit limit;
  if (process->kept_descriptor || !IS_PERMITTED(LIMITS) ||
      INVOKE(SYS_getrlimit, RLIMIT_NOFILE, &limit))
    return;
  long table = INVOKE(SYS_open, own_paths[PATH_SITE_TABLE], O_RDONLY);
  long agent = HAS_FEATURE(FEATURE_SENT_FILES) ? connect_to_agent() : -1;
  long opened[KEPT_COUNT] = {INVOKE(SYS_open, own_paths[PATH_RING], O_RDWR), open_shim(),
                             table < 0 ? INVOKE(SYS_eventfd, 0) : table,
                             agent < 0 ? INVOKE(SYS_eventfd, 0) : agent},
       kept[KEPT_COUNT];
  bool are_adjacent = true;
  for (int index = 0; index < KEPT_COUNT; index++) {
    kept[index] = INVOKE(SYS_fcntl, opened[index], F_DUPFD_CLOEXEC,
                         MIN(limit.rlim_cur, KEPT_DESCRIPTOR_LIMIT) - KEPT_COUNT);
    are_adjacent &= kept[index] > 0 && kept[index] == kept[0] + index;
  }
  for (int index = 0; index < KEPT_COUNT; index++) {
    INVOKE(SYS_close, opened[index]);
    if (!are_adjacent)
      INVOKE(SYS_close, kept[index]);
  }
  process->kept_descriptor = are_adjacent ? kept[0] : 0;
}

void set_kept_descriptor_flags(const struct process *process, int flags) {
  for (int index = 0; process->kept_descriptor && index < KEPT_COUNT; index++)
    INVOKE(SYS_fcntl, process->kept_descriptor + index, F_SETFD, flags);
}

// Makes a close, close_range, dup2 or dup3.
long execute_close(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  uint32_t kept = thread->process->kept_descriptor, first = arguments[0], second = arguments[1];
  if (!kept)
    return invoke_call(thread);
  if (call->number == SYS_close && first - kept < KEPT_COUNT)
    return -EBADF;
  if (call->number == SYS_close_range && first <= second && first < kept + KEPT_COUNT &&
      second >= kept)
    return (first < kept ? INVOKE(SYS_close_range, first, kept - 1, arguments[2]) : 0)
               ?: (second >= kept + KEPT_COUNT
                       ? INVOKE(SYS_close_range, kept + KEPT_COUNT, second, arguments[2])
                       : 0);
  if ((call->number == SYS_dup2 || call->number == SYS_dup3) && second - kept < KEPT_COUNT) {
    INVOKE(SYS_close_range, kept, kept + KEPT_COUNT - 1);
    thread->process->kept_descriptor = 0;
  }
  return invoke_call(thread);
}

// CLOCK_MONOTONIC exceeds the agent's by clock_offset. A process enters a time namespace at a setns
// and, after an unshare, at a fork or an exec. At none of these does it share its memory.
int64_t clock_offset;
bool has_pending_time_namespace;

// Returns the wall time at which the agent's clock was 0. No namespace shifts the wall clock, and
// both coarse clocks advance at the same tick, so the result is exact and needs no /proc.
OUT_OF_LINE int64_t read_clock_origin(void) {
  for (;;) {
    int64_t wall_time = read_clock(CLOCK_REALTIME_COARSE);
    int64_t origin = wall_time - read_clock(CLOCK_MONOTONIC_COARSE) + clock_offset;
    if (wall_time == read_clock(CLOCK_REALTIME_COARSE))
      return origin;
  }
}

// previous_origin is 0, or was read just before the process may have entered a time namespace.
OUT_OF_LINE void update_clock_offset(int64_t previous_origin) {
  int64_t change = previous_origin ? previous_origin - read_clock_origin() : 0;
  clock_offset += change;
  has_pending_time_namespace &= !change;
}

// Makes a call that may change the root directory, the mounts or the clock.
OUT_OF_LINE long execute_isolation(struct record_thread *thread, uint64_t namespaces) {
  if (!(int)namespaces || namespaces & (CLONE_NEWNS | CLONE_NEWUSER))
    keep_descriptors(thread->process);
  uint32_t number = thread->base.frame.accumulator;
  bool may_change_clock = number == SYS_setns && (!(int)namespaces || namespaces & CLONE_NEWTIME);
  int64_t clock_origin = may_change_clock ? read_clock_origin() : 0;
  long result = invoke_call(thread);
  update_clock_offset(result ? 0 : clock_origin);
  has_pending_time_namespace |= !result && number == SYS_unshare && namespaces & CLONE_NEWTIME;
  check_root();
  return result;
}

// The agent may be reading a program that has just run from the mount.
OUT_OF_LINE long execute_unmount(struct record_thread *thread, UNUSED struct call *call) {
  long result = invoke_call(thread);
  for (int count = 0; result == -EBUSY && count < UNMOUNT_RETRY_COUNT; count++) {
    INVOKE(SYS_nanosleep, &TIMESPEC(UNMOUNT_RETRY_INTERVAL));
    result = invoke_call(thread);
  }
  return result;
}
