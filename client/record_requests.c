// Sends descriptors to the agent. internal/capture/sites/requests.go is the other end.
#include "record.h"
#include <poll.h>
#include <sys/un.h>

// The socket is unconnected if the agent is down or its path is hidden.
long connect_to_agent(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  memcpy(address.sun_path, ring->scanner_path, sizeof address.sun_path);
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

// Does not wait. was_sent says that the agent of the kept connection has the file, if it still
// runs.
bool send_to_agent(int descriptor, char request, bool was_sent) {
  int server = get_kept_connection();
  return (was_sent && server >= 0 && !wait_for_close(server, TIMESPEC(0))) ||
         send_request(server, &descriptor, 1, &request, 1) > 0 ||
         ask_agent(&descriptor, 1, &request, 1, 0) >= 0;
}
