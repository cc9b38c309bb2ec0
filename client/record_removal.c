// Copies a mapped file that the script deletes or renames before the agent has saved it.
// internal/capture/ring/file_copies.go describes the log of references and the copies.
#include "record.h"

static uint32_t get_reference_tag(const struct stat *status) {
  return (uint32_t)((status->st_ino ^ status->st_mtim.tv_nsec) +
                    0x9e3779b1 * (status->st_size + 0x9e3779b1 * status->st_dev))
             ?: 1;
}

// Returns the entry of a file whose mapping is not durable yet, or NULL.
static uint32_t *find_unsaved_reference(const struct stat *status) {
  uint32_t saved_count = LOAD(ring->saved_reference_count), count = LOAD(ring->reference_count);
  for (uint32_t age = 0; age < MIN(count - saved_count, REFERENCE_LOG_LENGTH); age++) {
    uint32_t *entry = &ring->reference_log[(count - age) % REFERENCE_LOG_LENGTH];
    if (LOAD(*entry) == get_reference_tag(status))
      return entry;
  }
  return NULL;
}

void add_reference(const struct stat *status) {
  if (!find_unsaved_reference(status))
    STORE(ring->reference_log[ADD(ring->reference_count, 1) % REFERENCE_LOG_LENGTH],
          get_reference_tag(status));
}

// Returns a descriptor with O_PATH that the agent can open as this user, or an error.
static long open_readable_handle(int descriptor) {
  struct stat status;
  uint32_t user = INVOKE(SYS_geteuid, 0);
  return ring->max_sent_file_count &&
                 identify_descriptor(descriptor, &status) == DESCRIPTOR_LOCAL &&
                 status.st_mode & (status.st_uid == user ? S_IRUSR : S_IROTH)
             ? open_path_handle(descriptor)
             : -EACCES;
}

// Returns whether the agent has a file that it cannot open. An entry in the table of sites shows
// that it can use the descriptor, which FUSE may forbid. That descriptor prolongs its locks, so for
// data it is sent only if there is no handle, and the ring has no room for the content.
bool send_mapped_file(struct process *process, int descriptor, struct stat status, bool is_data) {
  if (!HAS_FEATURE(FEATURE_SENT_FILES) || !IS_PERMITTED(AGENT))
    return false;
  long handle = is_data ? open_readable_handle(descriptor) : -1;
  bool is_usable =
      handle >= 0 || (!(is_data && has_ring_room(process, status.st_size, CACHE_RING_PERCENT)) &&
                      request_entry(descriptor, &status));
  // The tag differs from that of a reference by path, and of an earlier file with this inode.
  status.st_dev = ~(status.st_dev + status.st_ctim.tv_nsec);
  bool is_sent = is_usable && send_to_agent(handle < 0 ? descriptor : handle, REQUEST_KEEP_MAPPED,
                                            find_unsaved_reference(&status));
  if (handle >= 0)
    INVOKE(SYS_close, handle);
  if (is_sent)
    add_reference(&status);
  return is_sent;
}

struct copier {
  struct thread base;
  uint64_t directory, path;
  bool has_copied;
};

static void start_copier(struct thread *base) {
  struct copier *copier = (struct copier *)base;
  struct stat status, ring_status;
  long target = INVOKE(SYS_open, own_paths[PATH_RING], O_WRONLY);
  long source = INVOKE(SYS_openat, copier->directory, copier->path, O_NOFOLLOW | O_NONBLOCK);
  if (INVOKE(SYS_fstat, source, &status) || INVOKE(SYS_fstat, target, &ring_status) ||
      ring_status.st_blocks * S_BLKSIZE + status.st_size > LOAD(ring->chunk_limit) / 2 * CHUNK_SIZE)
    INVOKE(SYS_exit, 0);
  uint64_t offset = ADD(ring->file_copy_count, 1) * (uint64_t)FILE_COPY_STRIDE;
  INVOKE(SYS_lseek, target, offset + sizeof status, SEEK_SET);
  if (INVOKE(SYS_sendfile, target, source, 0, status.st_size) == status.st_size &&
      !INVOKE(SYS_fstat, source, &status))
    copier->has_copied = INVOKE(SYS_pwrite64, target, &status, sizeof status, offset) > 0;
  INVOKE(SYS_exit, 0);
}

// A child makes the copy, because closing the file would release the POSIX locks of this process.
// The agent gets a handle of a file that does not fit, unless its open could break a lease.
OUT_OF_LINE void copy_unsaved_file(UNUSED struct record_thread *thread, uint64_t directory,
                                   uint64_t path) {
  struct stat status;
  if (!ring->may_copy_files || LOAD(ring->saved_reference_count) == LOAD(ring->reference_count) ||
      INVOKE(SYS_newfstatat, directory, path, &status, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT) ||
      !S_ISREG(status.st_mode))
    return;
  uint32_t *entry = find_unsaved_reference(&status);
  if (!entry || has_new_pid_namespace())
    return;
  struct copier copier = {.directory = directory, .path = path};
  run_helper(0, &copier.base, start_copier);
  if (!copier.has_copied && !ring->has_write_lease && IS_PERMITTED(AGENT)) {
    long handle = INVOKE(SYS_openat, directory, path, O_PATH | O_NOFOLLOW | O_CLOEXEC);
    send_to_agent(handle, REQUEST_KEEP_MAPPED, false);
    INVOKE(SYS_close, handle);
  }
  __sync_bool_compare_and_swap(entry, get_reference_tag(&status), 0);
}
