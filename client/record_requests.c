// Sends descriptors to the agent. internal/capture/sites/requests.go is the other end.
#include "record.h"
#include <poll.h>
#include <sys/un.h>

// The socket is unconnected if the agent is down or its path is hidden.
long connect_to_agent(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  memcpy(address.sun_path, own_paths[PATH_SCANNER],
         MIN(shim_parameters.path_sizes[PATH_SCANNER], sizeof address.sun_path));
  long server = INVOKE(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  INVOKE(SYS_connect, server, &address, sizeof address);
  return server;
}

// Returns the connection that the processes of a container share, or -1.
static int get_kept_connection(void) {
  int kept = ((struct record_thread *)get_thread())->process->kept_descriptor;
  return kept ? kept + KEPT_AGENT : -1;
}

static long send_request(int server, const int *descriptors, size_t count, void *request,
                         size_t size) {
  struct {
    struct cmsghdr header;
    int descriptors[4];
  } control = {.header = {CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
  struct msghdr message = {.msg_iov = &(struct iovec){request, size},
                           .msg_iovlen = 1,
                           .msg_control = &control,
                           .msg_controllen = control.header.cmsg_len};
  memcpy(control.descriptors, descriptors, count * sizeof(int));
  return INVOKE(SYS_sendmsg, server, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Returns 0 if the agent still has the other end after the timeout.
static long wait_for_close(int descriptor, struct timespec timeout) {
  long result;
  do
    result = INVOKE(SYS_ppoll, (&(struct pollfd){descriptor, POLLIN, 0}), 1, &timeout);
  while (result == -EINTR);
  return result;
}

// Sends a request, and waits for the agent to close the connection. Returns 0 after the timeout.
long ask_agent(const int *descriptors, size_t count, void *request, size_t size, int64_t limit) {
  long server = connect_to_agent(),
       result = send_request(server, descriptors, count, request, size);
  if (result > 0)
    result = wait_for_close(server, TIMESPEC(limit));
  INVOKE(SYS_close, server);
  return result;
}

// Returns 0 after the timeout.
long request_scan(int descriptor) {
  int ends[2];
  long result = ask_agent(&descriptor, 1, &(char){REQUEST_SCAN}, 1, ring->scan_timeout);
  if (result >= 0 || INVOKE(SYS_pipe2, ends, O_CLOEXEC))
    return result;
  send_request(get_kept_connection(), (int[]){descriptor, ends[1]}, 2,
               &(char){REQUEST_SCAN_WITH_PIPE}, 1);
  INVOKE(SYS_close, ends[1]);
  result = wait_for_close(ends[0], TIMESPEC(ring->scan_timeout));
  INVOKE(SYS_close, ends[0]);
  return result;
}

// Returns a descriptor with O_PATH for the same file, or an error. Unlike a duplicate it prolongs
// no flock or lease while it waits for the agent, and closing it releases no POSIX lock.
long open_path_handle(int descriptor) {
  long handle =
      INVOKE(SYS_open, format_descriptor_link((char[32]){}, descriptor), O_PATH | O_CLOEXEC);
  return handle >= 0 || !IS_PERMITTED(UNFILTERED)
             ? handle
             : INVOKE(SYS_open_tree, descriptor, "", AT_EMPTY_PATH | O_CLOEXEC);
}

// Does not wait. was_sent says that an agent has the file, if it still runs. The kept connection
// shows that, and so do the descriptors that it has yet to receive.
bool send_to_agent(int descriptor, char request, bool was_sent) {
  int server = get_kept_connection();
  uint32_t count = LOAD(ring->sent_file_count), limit = LOAD(ring->max_sent_file_count) ?: ~0u;
  if (was_sent && (count >= limit / 4 || (server >= 0 && !wait_for_close(server, TIMESPEC(0)))))
    return true;
  bool is_sent = count < limit && (send_request(server, &descriptor, 1, &request, 1) > 0 ||
                                   ask_agent(&descriptor, 1, &request, 1, 0) >= 0);
  ADD(ring->sent_file_count, is_sent);
  return is_sent;
}

// After a timeout no process of the script sends or waits again until the agent runs.
static void wait_for_sent_pipe(const int *ends, uint32_t limit) {
  INVOKE(SYS_close, ends[1]);
  if (!wait_for_close(ends[0], TIMESPEC(ring->scan_timeout)))
    STORE(ring->sent_file_count, limit);
  INVOKE(SYS_close, ends[0]);
}

// A file that was sent keeps its mount busy, and an unrecorded umount does not retry.
void wait_for_sent_files(void) {
  int ends[2], server = get_kept_connection();
  uint32_t limit = LOAD(ring->max_sent_file_count);
  if (server < 0 || !IS_PERMITTED(AGENT) || !IS_PERMITTED(HELPERS) || !ring->scan_timeout ||
      LOAD(ring->saved_reference_count) == LOAD(ring->reference_count) ||
      LOAD(ring->sent_file_count) >= limit || INVOKE(SYS_pipe2, ends, O_CLOEXEC))
    return;
  send_request(server, &ends[1], 1, &(char){REQUEST_CLOSE_FILES}, 1);
  wait_for_sent_pipe(ends, limit);
}

// The agent's open of a mapped file would break the lease, and its open descriptor prevents one.
OUT_OF_LINE long execute_write_lease(struct record_thread *thread, uint64_t descriptor) {
  char path[MAX_PATH_SIZE];
  int ends[2];
  STORE(ring->has_write_lease, true);
  if (INVOKE(SYS_fcntl, descriptor, F_GETLEASE) != F_WRLCK &&
      read_descriptor_path(descriptor, path) > 0)
    copy_unsaved_file(thread, AT_FDCWD, (uint64_t)path);
  long result = invoke_call(thread);
  uint32_t limit = LOAD(ring->max_sent_file_count);
  if (result != -EAGAIN || !ring->scan_timeout || LOAD(ring->sent_file_count) >= limit ||
      INVOKE(SYS_pipe2, ends, O_CLOEXEC))
    return result;
  int server = connect_to_agent(), sent[] = {open_path_handle(descriptor), ends[1]};
  if (send_request(server, sent, 2, &(char){REQUEST_RELEASE_FILE}, 1) < 0)
    send_request(get_kept_connection(), sent, 2, &(char){REQUEST_RELEASE_FILE}, 1);
  INVOKE(SYS_close, sent[0]);
  INVOKE(SYS_close, server);
  wait_for_sent_pipe(ends, limit);
  return invoke_call(thread);
}
