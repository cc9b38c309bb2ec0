// Keeps a process recorded in a chroot or another mount namespace.
//
// An exec needs the ring and the shim's executable. Before a call after which their paths may lead
// nowhere, the shim opens both as two adjacent high descriptors, which the script cannot close.
// Neither is a directory, so neither leads out of a chroot.
#include "record.h"

bool has_foreign_root;

// The agent cannot open the mapped files of a process with another root directory.
OUT_OF_LINE void check_root(void) {
  struct stat status;
  has_foreign_root = ring->root_inode && !INVOKE(SYS_stat, "/", &status) &&
                     (status.st_dev != ring->root_device || status.st_ino != ring->root_inode);
}

static long move_descriptor(long opened, long min_descriptor) {
  long descriptor = INVOKE(SYS_fcntl, opened, F_DUPFD_CLOEXEC, min_descriptor);
  INVOKE(SYS_close, opened);
  return descriptor;
}

OUT_OF_LINE void keep_descriptors(struct process *process) {
  struct rlimit limit;
  if (process->kept_descriptor || has_seccomp_filter ||
      INVOKE(SYS_getrlimit, RLIMIT_NOFILE, &limit))
    return;
  long first = move_descriptor(INVOKE(SYS_open, ring->path, O_RDWR | O_CLOEXEC),
                               MIN(limit.rlim_cur, KEPT_DESCRIPTOR_LIMIT) - 2);
  long second = move_descriptor(open_shim(), first + 1);
  if (first > 0 && second == first + 1) {
    process->kept_descriptor = first;
    return;
  }
  INVOKE(SYS_close, first);
  INVOKE(SYS_close, second);
}

void set_kept_descriptor_flags(const struct process *process, int flags) {
  for (int index = 0; process->kept_descriptor && index < 2; index++)
    INVOKE(SYS_fcntl, process->kept_descriptor + index, F_SETFD, flags);
}

// Makes a close, close_range, dup2 or dup3.
long execute_close(struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  uint32_t kept = thread->process->kept_descriptor, first = arguments[0], second = arguments[1];
  thread->process->known_descriptors = 0;
  if (!kept)
    return invoke_call(thread);
  if (call->number == SYS_close && first - kept < 2)
    return -EBADF;
  if (call->number == SYS_close_range && first <= second && first < kept + 2 && second >= kept)
    return (first < kept ? INVOKE(SYS_close_range, first, kept - 1, arguments[2]) : 0)
               ?: (second >= kept + 2 ? INVOKE(SYS_close_range, kept + 2, second, arguments[2])
                                      : 0);
  if ((call->number == SYS_dup2 || call->number == SYS_dup3) && second - kept < 2) {
    INVOKE(SYS_close_range, kept, kept + 1);
    thread->process->kept_descriptor = 0;
  }
  return invoke_call(thread);
}

// Makes a call that may change the root directory or the mounts, or give up the capability that
// get_shim_path needs.
OUT_OF_LINE long execute_isolation(struct record_thread *thread, struct call *call) {
  int namespaces = call->number == SYS_unshare ? call->arguments[0]
                   : call->number == SYS_setns ? call->arguments[1]
                                               : 0;
  if (!namespaces || namespaces & (CLONE_NEWNS | CLONE_NEWUSER))
    keep_descriptors(thread->process);
  long result = invoke_call(thread);
  check_root();
  return result;
}
