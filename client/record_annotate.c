// Adds what only the kernel knows about a call: socket addresses and file identities.
#include "record.h"

char *format_descriptor_link(char *link, int descriptor) {
  append_number(append_string(link, "/proc/self/fd/"), (uint32_t)descriptor, 10, 1);
  return link;
}

// Returns the length of the path, which is also terminated, or an error.
long read_descriptor_path(int descriptor, char *path) {
  char link[32];
  long size =
      INVOKE(SYS_readlink, format_descriptor_link(link, descriptor), path, MAX_PATH_SIZE - 1);
  path[size < 0 ? 0 : size] = 0;
  return size;
}

// Returns the size of the address, or 0 if the socket has none.
OUT_OF_LINE socklen_t add_socket_address(struct thread *thread, int role, int descriptor) {
  struct sockaddr_storage address;
  socklen_t size = sizeof address;
  long number = role == ROLE_LOCAL_ADDRESS ? SYS_getsockname : SYS_getpeername;
  if (INVOKE(number, descriptor, &address, &size))
    return 0;
  write_buffer(thread, role, &address, MIN(size, sizeof address));
  return size;
}

static OUT_OF_LINE void add_connection(struct thread *thread, int descriptor) {
  struct ucred credentials;
  socklen_t size = sizeof credentials;
  add_socket_address(thread, ROLE_LOCAL_ADDRESS, descriptor);
  add_socket_address(thread, ROLE_REMOTE_ADDRESS, descriptor);
  if (!INVOKE(SYS_getsockopt, descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size))
    write_buffer(thread, ROLE_CREDENTIALS, &credentials, size);
}

// The file that was last opened or mapped. A mapping usually follows its open, and then needs no
// lookup in /proc.
static struct stat last_status;
static char last_path[MAX_PATH_SIZE] SPARSE;

static void remember_path(int descriptor, const char *path) {
  if (*path == '/' && !has_prefix(path, "/proc/") && !has_prefix(path, "/dev/"))
    memcpy(last_path, path, measure_string(path) + 1);
  else
    read_descriptor_path(descriptor, last_path);
}

void remember_file(int descriptor, const char *path) {
  if (INVOKE(SYS_fstat, descriptor, &last_status))
    last_status = (struct stat){0};
  remember_path(descriptor, path);
}

static OUT_OF_LINE void add_opened_file(struct thread *thread, const struct call *call) {
  const char *path = (char *)call->arguments[call->spec->buffers[0].argument];
  if (thread->frame.accumulator == SYS_openat2)
    path = ""; // with RESOLVE_IN_ROOT an absolute one is relative too
  // The kernel asks no server for such an open, and an fstat would.
  if (call->arguments[call->spec->buffers[0].argument + 1] & O_PATH &&
      identify_descriptor(call->result, &last_status) == DESCRIPTOR_REMOTE)
    remember_path(call->result, path);
  else
    remember_file(call->result, path);
  if (has_suffix(last_path, WAL_SUFFIX))
    count_wal_open(last_path);
  if (last_status.st_mode)
    write_buffer(thread, ROLE_FILE_STATUS, &last_status, sizeof last_status);
  if (*path != '/' && *last_path)
    write_buffer(thread, ROLE_FILE_PATH, last_path, measure_string(last_path));
}

// Identifies the descriptors of SCM_RIGHTS, which may be the script's own standard streams.
static OUT_OF_LINE void add_received_files(struct thread *thread, struct mmsghdr *next, int count) {
  struct process *process = ((struct record_thread *)thread)->process;
  for (; count--; next++)
    for (size_t offset = 0; offset + sizeof(struct cmsghdr) <= next->msg_hdr.msg_controllen;) {
      const struct cmsghdr *control = next->msg_hdr.msg_control + offset;
      if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_RIGHTS)
        for (size_t index = 0; CMSG_LEN(index * sizeof(int)) < control->cmsg_len; index++) {
          int descriptor = ((int *)CMSG_DATA(control))[index];
          struct stat status = {0};
          identify_descriptor(descriptor, &status);
          write_buffer(thread, ROLE_FILE_STATUS, &status, sizeof status);
          add_descriptor_flag(process, descriptor, DESCRIPTOR_RECEIVED);
        }
      offset += CMSG_ALIGN(control->cmsg_len | !control->cmsg_len);
    }
}

#define MATCH_LIBRARY(prefix, feature) (HAS_FEATURE(feature) && has_prefix(name, prefix)) ||
static bool is_hooked_library(const char *path) {
  const char *name = get_file_name(path);
  return HOOKED_LIBRARIES(MATCH_LIBRARY) false;
}

// A bind mount has the device number of its source.
static bool is_on_root_mount(int descriptor) {
  struct statx file, root;
  return last_status.st_dev == ring->root_device &&
         (!HAS_FEATURE(FEATURE_SENT_FILES) || !IS_PERMITTED(QUERIES) ||
          INVOKE(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_MNT_ID, &file) ||
          INVOKE(SYS_statx, AT_FDCWD, "/", 0, STATX_MNT_ID, &root) ||
          file.stx_mnt_id == root.stx_mnt_id);
}

// Returns the actions for size bytes of the file at last_path. The rules are in
// internal/capture/shim/header/mappings.go.
static int decide_mapping(const struct process *process, const struct call *call, size_t size) {
  static const struct decision_node nodes[] = MAPPING_DECISIONS;
  uint64_t length = call->arguments[1];
  socklen_t domain = 0, domain_size = sizeof domain;
  if (S_ISSOCK(last_status.st_mode))
    INVOKE(SYS_getsockopt, call->arguments[4], SOL_SOCKET, SO_DOMAIN, &domain, &domain_size);
  long age = read_clock(CLOCK_REALTIME_COARSE) / NANOSECONDS - last_status.st_ctime;
  const uint64_t operands[] = {
      [OPERAND_SIZE] = size,
      [FACT_IS_REGULAR] = S_ISREG(last_status.st_mode),
      [FACT_IS_PACKET_RING] = domain == AF_PACKET && length <= SHARED_FILE_MAX_SIZE,
      [FACT_IS_WAL_REGION] =
          has_sqlite_lock && length == WAL_REGION_SIZE && has_suffix(last_path, WAL_INDEX_SUFFIX),
      [FACT_MAY_HAVE_VIEWS] = IS_PERMITTED(REMAPPING) && !ring->are_threads_parallel &&
                              HAS_FEATURE(FEATURE_MAPPED_CHANGES),
      [FACT_IS_DELETED] = !last_status.st_nlink,
      [FACT_IS_UNPACKED] = last_status.st_mtime + NEW_FILE_AGE_SECONDS < last_status.st_ctime,
      [FACT_IS_HIDDEN] =
          has_hidden_files || (process->kept_descriptor && !is_on_root_mount(call->arguments[4])),
      [FACT_IS_RECENT] = age < NEW_FILE_AGE_SECONDS,
      [FACT_IS_UPDATED_IN_PLACE] = HAS_FEATURE(FEATURE_MAPPED_CACHES) && age < CACHE_AGE_SECONDS &&
                                   last_status.st_mtime == last_status.st_ctime &&
                                   has_ring_room(process, size, CACHE_RING_PERCENT),
      [FACT_IS_INSTALLED] = has_prefix(last_path, INSTALLED_FILE_PREFIX)};
  int branch = FIRST_DECISION;
  while (branch >= LEAF_LIMIT) {
    const struct decision_node *node = &nodes[branch - LEAF_LIMIT];
    uint64_t value =
        node->operand < 6 ? call->arguments[node->operand]
        : node->operand != FACT_IS_OPEN_FOR_WRITING
            ? operands[node->operand]
            : IS_PERMITTED(QUERIES) && INVOKE(SYS_fcntl, call->arguments[4], F_GETFL) & O_RDWR;
    branch = node->branches[(value & node->mask) > node->limit];
  }
  return branch;
}

static OUT_OF_LINE void add_mapped_file(struct thread *thread, const struct call *call) {
  uint64_t length = call->arguments[1], flags = call->arguments[3], offset = call->arguments[5];
  struct stat status = last_status;
  // The loader maps the file that it has just passed to remember_file.
  if (auxiliary_start && INVOKE(SYS_fstat, call->arguments[4], &status))
    return;
  write_buffer(thread, ROLE_FILE_STATUS, &status, sizeof status);
  if (status.st_ino != last_status.st_ino || status.st_dev != last_status.st_dev ||
      status.st_ctim.tv_nsec != last_status.st_ctim.tv_nsec)
    read_descriptor_path(call->arguments[4], last_path);
  last_status = status;
  write_buffer(thread, ROLE_FILE_PATH, last_path, measure_string(last_path));

  size_t size = (uint64_t)status.st_size > offset
                    ? MIN(ROUND_UP(length, PAGE_SIZE), status.st_size - offset)
                    : 0;
  if (is_equal(last_path, IO_URING_PATH)) // its file has no size
    size = length;
  struct process *process = ((struct record_thread *)thread)->process;
  int actions = decide_mapping(process, call, size);
  bool is_data = auxiliary_start && (call->arguments[2] & (PROT_READ | PROT_EXEC)) == PROT_READ &&
                 !(flags & (MAP_DENYWRITE | MAP_FIXED));
  // The agent's open would break a write lease, and its signal would kill the script.
  if (is_data && IS_PERMITTED(QUERIES) &&
      INVOKE(SYS_fcntl, call->arguments[4], F_GETLEASE) == F_WRLCK)
    actions = (actions & ~ACTION_SEND_FILE) | ACTION_INLINE_CONTENT;
  if (length == SEMAPHORE_SIZE && has_prefix(last_path, SEMAPHORE_PATH_PREFIX))
    actions &= ~ACTION_WATCH;
  bool is_view = actions & ACTION_CREATE_VIEW && create_view(call, &status, last_path);
  if (is_view && S_ISSOCK(status.st_mode)) // the view of a WAL index may be removed again
    write_buffer(thread, ROLE_EXACT_MAPPING, NULL, 0);
  if (is_view)
    write_buffer(thread, ROLE_FILE_CONTENT, NULL, 0);
  else if (actions & ACTION_WATCH && watch_mapping(thread, call, &status, size, actions))
    actions |= ACTION_INLINE_CONTENT;
  else if (actions & ACTION_SEND_FILE &&
           send_mapped_file(process, call->arguments[4], status, is_data))
    write_buffer(thread, ROLE_SENT_FILE, NULL, 0);
  else if (actions & ACTION_INLINE_CONTENT)
    write_buffer(thread, ROLE_FILE_CONTENT, (void *)call->result, size);
  if (actions & ACTION_ADD_SITES)
    add_sites(thread, call, &status);
  if ((!offset || HAS_FEATURE(FEATURE_BUNDLED_LIBRARIES)) && flags & MAP_DENYWRITE &&
      is_hooked_library(last_path) && !hook_library((char *)call->result, length, offset))
    write_buffer(thread, ROLE_UNHOOKED, NULL, 0);
  if (!(actions & ACTION_INLINE_CONTENT))
    add_reference(&status);
}

static OUT_OF_LINE void add_pair_inodes(struct thread *thread, const int *pair) {
  struct stat first = {0}, second = {0};
  INVOKE(SYS_fstat, pair[0], &first);
  INVOKE(SYS_fstat, pair[1], &second);
  write_buffer(thread, ROLE_PAIR_INODES, (uint64_t[]){first.st_ino, second.st_ino},
               2 * sizeof(uint64_t));
}

void annotate_call(struct record_thread *thread, const struct call *call) {
  // A send without a destination uses a socket that already has its address.
  if (call->spec->flags & FLAG_ADD_LOCAL_ADDRESS &&
      (call->number != SYS_sendto || call->arguments[4]))
    add_socket_address(&thread->base, ROLE_LOCAL_ADDRESS, call->arguments[0]);
  if (thread->output_interval[0])
    write_buffer(&thread->base, ROLE_OUTPUT_INTERVAL, thread->output_interval,
                 sizeof thread->output_interval);
  if (thread->transfer.kind)
    add_transfer(thread, call);
  thread->output_interval[0] = 0;
  if (is_error(call->result))
    return;
  switch (call->number) { ANNOTATION_CASES }
  if (thread->child_number) {
    write_buffer(&thread->base, ROLE_CHILD, &thread->child_number, sizeof thread->child_number);
    thread->child_number = 0;
  }
}
