// Sockets and processes in namespaces of their own. A host that forbids user namespaces runs nothing.
#include "cases.h"
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

// Returns a UDP socket that is connected to itself.
static int open_loopback_socket(void) {
  struct sockaddr_in address = {AF_INET, htons(4000), htonl(INADDR_LOOPBACK)};
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET)) exit(0);
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  if (ioctl(descriptor, SIOCSIFFLAGS, &(struct ifreq){"lo", .ifr_flags = IFF_UP})) exit(0);
  bind(descriptor, (void *)&address, sizeof address);
  connect(descriptor, (void *)&address, sizeof address);
  return descriptor;
}

CASE(polled_packet_ring) {
  int sender = open_loopback_socket(), capture = socket(AF_PACKET, SOCK_RAW, htons(ETH_P_ALL));
  if (setsockopt(capture, SOL_PACKET, PACKET_RX_RING, &(struct tpacket_req){4096, 1, 2048, 2}, sizeof(struct tpacket_req))) exit(0);
  volatile struct tpacket_hdr *frame = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, capture, 0);
  alarm(30);
  write(sender, "packet", 6);
  while (!(frame->tp_status & TP_STATUS_USER)) {}
  printf("%u\n", frame->tp_len);
}

CASE(second_message_has_larger_name) {
  int descriptor = open_loopback_socket();
  struct sockaddr_in name = {0};
  struct mmsghdr messages[2] = {{0}, {{&name, sizeof name}}};
  write(descriptor, "1", 1), write(descriptor, "2", 1);
  recvmmsg(descriptor, messages, 2, 0, 0);
  printf("%d\n", ntohs(name.sin_port));
}

// Process 1 ignores the timer's signals, which must not restart its timeout.
CASE(timeout_of_process_1) {
  if (unshare(CLONE_NEWUSER | CLONE_NEWPID)) exit(0);
  int child = fork(), status;
  if (!child) {
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    exit(poll(0, 0, 200));
  }
  poll(&(struct pollfd){syscall(SYS_pidfd_open, child, 0), POLLIN}, 1, 30000);
  kill(child, SIGKILL);
  wait(&status);
  printf("%d\n", status);
}
