// Ancillary data of received messages.
#include "cases.h"
#include <sys/socket.h>

CASE(output_received_in_batch) {
  struct { struct cmsghdr header; int descriptor; } controls[2];
  struct mmsghdr messages[2];
  struct iovec vector = {(char[1]){0}, 1};
  int ends[2];
  socketpair(AF_UNIX, SOCK_DGRAM, 0, ends);
  for (int index = 0; index < 2; index++) {
    controls[index] = (typeof(*controls)){{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, index};
    messages[index] = (struct mmsghdr){{0, 0, &vector, 1, &controls[index], CMSG_LEN(sizeof(int))}};
    sendmsg(ends[0], &messages[index].msg_hdr, 0);
  }
  recvmmsg(ends[1], messages, 2, 0, 0);
  write(controls[1].descriptor, "received\n", 9);
}

CASE(control_length_without_buffer) {
  struct msghdr message = {0, 0, &(struct iovec){(char[1]){0}, 1}, 1, NULL, 99};
  int ends[2];
  socketpair(AF_UNIX, SOCK_DGRAM, 0, ends);
  write(ends[0], "x", 1);
  recvmsg(ends[1], &message, 0);
  printf("%zu\n", message.msg_controllen);
}
