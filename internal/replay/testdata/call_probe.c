// Makes each call of the table that writes memory, with every pointer into one poisoned arena. After
// each it prints the call, its errno and a checksum of the whole arena. A replay prints the same only
// if the table names every byte that the kernel wrote. The calls change nothing outside the process,
// its working directory and its own network and IPC namespaces.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include <asm/ioctls.h>
#include <asm/prctl.h>
#include <asm/termbits.h>
#include <linux/capability.h>
#include <linux/ethtool.h>
#include <linux/fs.h>
#include <linux/keyctl.h>
#include <linux/netlink.h>
#include <linux/seccomp.h>
#include <linux/sockios.h>

enum { SLOT_SIZE = 4096, SLOT_COUNT = 6, POISON = 0xa5 };
static unsigned char *arena; // an inaccessible page follows it

#define OUTPUT(slot) ((void *)(arena + (slot) * SLOT_SIZE))
#define INPUT(slot, type, ...) memcpy(OUTPUT(slot), &(type){__VA_ARGS__}, sizeof(type))
#define LAST_INPUT(type, ...) memcpy(arena + SLOT_COUNT * SLOT_SIZE - sizeof(type), &(type){__VA_ARGS__}, sizeof(type))
#define LENGTH(slot, value) INPUT(slot, socklen_t, value)
#define TIMEOUT(slot, fraction) INPUT(slot, struct timespec, 0, fraction)
#define LONG_TIMEOUT(slot) INPUT(slot, struct timespec, 1000, 0)
#define VECTOR(slot, size) INPUT(slot, struct iovec, OUTPUT((slot) + 1), size)
#define INTERFACE INPUT(0, struct ifreq, .ifr_name = "lo")

static long report_call(const char *text, long result) {
  uint64_t checksum = 0;
  int error = result == -1 ? errno : 0;
  for (size_t index = 0; index < SLOT_COUNT * SLOT_SIZE; index++) checksum = checksum * 31 + arena[index];
  dprintf(STDOUT_FILENO, "%s\t%s\t%lx\n", text, error ? strerrorname_np(error) : "0", checksum);
  memset(arena, POISON, SLOT_COUNT * SLOT_SIZE);
  return result;
}
#define PROBE(name, ...) report_call(#name "(" #__VA_ARGS__ ")", syscall(SYS_##name, __VA_ARGS__, 0l, 0l, 0l, 0l))

static long require_success(long result, const char *text) {
  if (result < 0) perror(text), exit(1);
  return result;
}
#define REQUIRE(call) require_success(call, #call)

static void probe_files(void) {
  int file = REQUIRE(open("file", O_RDWR | O_CREAT, 0600)), directory = REQUIRE(open(".", O_RDONLY)), pipes[2];
  REQUIRE(pwrite(file, "0123456789", 10, 0));
  REQUIRE(symlink("file", "link"));
  REQUIRE(pipe(pipes));
  PROBE(read, file, OUTPUT(0), 3);
  PROBE(readv, file, VECTOR(0, 3), 1);
  PROBE(pread64, file, OUTPUT(0), 99, 2);
  PROBE(preadv, file, VECTOR(0, 99), 1, 2);
  PROBE(preadv2, file, VECTOR(0, 99), 1, 2);
  PROBE(sendfile, pipes[1], file, INPUT(0, off_t, 2), 4);
  PROBE(splice, file, INPUT(0, off_t, 2), pipes[1], NULL, 4);
  PROBE(splice, pipes[0], NULL, file, INPUT(0, off_t, 20), 4);
  PROBE(pipe, OUTPUT(0));
  PROBE(pipe2, OUTPUT(0), 0);
  PROBE(stat, "link", OUTPUT(0));
  PROBE(lstat, "link", OUTPUT(0));
  PROBE(fstat, file, OUTPUT(0));
  PROBE(newfstatat, directory, "file", OUTPUT(0), 0);
  PROBE(statx, directory, "file", 0, 0xffff, OUTPUT(0));
  PROBE(statfs, ".", OUTPUT(0));
  PROBE(fstatfs, file, OUTPUT(0));
  PROBE(readlink, "link", OUTPUT(0), 2);
  PROBE(readlinkat, directory, "link", OUTPUT(0), 99);
  PROBE(getdents, directory, OUTPUT(0), 50);
  PROBE(getdents64, directory, OUTPUT(0), 999);
  PROBE(getcwd, OUTPUT(0), SLOT_SIZE);
  PROBE(setxattr, "file", "user.name", OUTPUT(0), 9, 0);
  PROBE(getxattr, "file", "user.name", OUTPUT(0), 0);
  PROBE(lgetxattr, "file", "user.name", OUTPUT(0), 2);
  PROBE(fgetxattr, file, "user.name", OUTPUT(0), 99);
  PROBE(listxattr, "file", OUTPUT(0), 99);
  PROBE(llistxattr, "file", OUTPUT(0), 99);
  PROBE(flistxattr, file, OUTPUT(0), 99);
  PROBE(name_to_handle_at, directory, "file", INPUT(0, struct file_handle, 0), OUTPUT(1), 0);
  PROBE(name_to_handle_at, directory, "file", INPUT(0, struct file_handle, MAX_HANDLE_SZ), OUTPUT(1), 0);
  PROBE(name_to_handle_at, directory, "file", INPUT(0, struct file_handle, MAX_HANDLE_SZ), OUTPUT(1), 1);
  PROBE(fcntl, file, F_OFD_SETLK, INPUT(0, struct flock, F_WRLCK));
  PROBE(fcntl, file, F_GETLK, INPUT(0, struct flock, F_WRLCK));
  PROBE(fcntl, file, F_OFD_GETLK, INPUT(0, struct flock, F_WRLCK));
  PROBE(fcntl, file, F_GETOWN_EX, OUTPUT(0));
  PROBE(fcntl, file, F_GET_RW_HINT, OUTPUT(0));
  PROBE(ioctl, file, FIONREAD, OUTPUT(0));
  PROBE(ioctl, file, FIGETBSZ, OUTPUT(0));
  PROBE(ioctl, file, FS_IOC_GETFLAGS, OUTPUT(0));
  PROBE(ioctl, file, FS_IOC_GETVERSION, OUTPUT(0));
  PROBE(ioctl, file, FS_IOC_FSGETXATTR, OUTPUT(0));
}

static void probe_terminal(void) {
  int master = REQUIRE(open("/dev/ptmx", O_RDWR | O_NOCTTY));
  PROBE(ioctl, master, TCGETS, OUTPUT(0));
  PROBE(ioctl, master, TCGETS2, OUTPUT(0));
  PROBE(ioctl, master, TIOCGLCKTRMIOS, OUTPUT(0));
  PROBE(ioctl, master, TIOCGWINSZ, OUTPUT(0));
  PROBE(ioctl, master, TIOCOUTQ, OUTPUT(0));
  PROBE(ioctl, master, TIOCGPGRP, OUTPUT(0));
  PROBE(ioctl, master, TIOCGPTN, OUTPUT(0));
  PROBE(ioctl, master, TIOCGETD, OUTPUT(0));
  PROBE(ioctl, master, TIOCGDEV, OUTPUT(0));
  PROBE(ioctl, master, TIOCGPKT, OUTPUT(0));
  PROBE(ioctl, master, TIOCGPTLCK, OUTPUT(0));
  PROBE(ioctl, master, TIOCGEXCL, OUTPUT(0));
  PROBE(ioctl, master, TIOCGSOFTCAR, OUTPUT(0));
  PROBE(ioctl, master, TIOCSWINSZ, OUTPUT(0));
  PROBE(ioctl, master, TCSETS, INPUT(0, struct termios, 0));
}

#define ETHTOOL(type, ...) INPUT(0, struct ifreq, .ifr_name = "lo", .ifr_data = INPUT(1, struct type, __VA_ARGS__))

static void probe_interfaces(void) {
  int handle = REQUIRE(socket(AF_INET, SOCK_DGRAM, 0));
  REQUIRE(PROBE(ioctl, handle, SIOCSIFFLAGS, INPUT(0, struct ifreq, .ifr_name = "lo", .ifr_flags = IFF_UP)));
  PROBE(ioctl, handle, SIOCGIFNAME, INPUT(0, struct ifreq, .ifr_ifindex = 1));
  static const int requests[] = {SIOCGIFINDEX, SIOCGIFFLAGS, SIOCGIFADDR, SIOCGIFDSTADDR, SIOCGIFBRDADDR, SIOCGIFNETMASK,
                                 SIOCGIFMETRIC, SIOCGIFMTU, SIOCGIFHWADDR, SIOCGIFTXQLEN, SIOCGIFMAP};
  for (size_t index = 0; index < sizeof requests / sizeof *requests; index++) PROBE(ioctl, handle, requests[index], INTERFACE);
  PROBE(ioctl, handle, SIOCGIFCONF, INPUT(0, struct ifconf, 0));
  PROBE(ioctl, handle, SIOCGIFCONF, INPUT(0, struct ifconf, 999, {OUTPUT(1)}));
  PROBE(ioctl, handle, SIOCGPGRP, OUTPUT(0));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_value, ETHTOOL_GLINK));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_value, ETHTOOL_GTSO));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_value, ETHTOOL_GET_TS_INFO));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_perm_addr, ETHTOOL_GPERMADDR, 32));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_gfeatures, ETHTOOL_GFEATURES, 9));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_gstrings, ETHTOOL_GSTRINGS, ETH_SS_FEATURES));
  PROBE(ioctl, handle, SIOCETHTOOL, ETHTOOL(ethtool_sset_info, ETHTOOL_GSSET_INFO, 0, 1 << ETH_SS_FEATURES));
}

static int bind_socket(int type, struct sockaddr_in *address) {
  int bound = REQUIRE(socket(AF_INET, type, 0));
  *address = (struct sockaddr_in){AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  REQUIRE(bind(bound, (void *)address, sizeof *address));
  REQUIRE(getsockname(bound, (void *)address, &(socklen_t){sizeof *address}));
  return bound;
}

static void probe_connections(void) {
  struct sockaddr_in address;
  int listener = bind_socket(SOCK_STREAM, &address), client = -1, pair[2], netlink = REQUIRE(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
  REQUIRE(listen(listener, 9));
  for (int count = 0; count < 2; count++) REQUIRE(connect(client = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address));
  PROBE(accept, listener, OUTPUT(0), LENGTH(1, 99));
  PROBE(accept4, listener, OUTPUT(0), LENGTH(1, 4), 0);
  PROBE(getsockname, client, OUTPUT(0), LENGTH(1, 99));
  PROBE(getsockname, client, NULL, LENGTH(1, 0));
  PROBE(getpeername, client, OUTPUT(0), LENGTH(1, 4));
  PROBE(getpeername, client, NULL, LENGTH(1, 0));
  PROBE(getsockopt, client, IPPROTO_TCP, TCP_INFO, OUTPUT(0), LENGTH(1, 999));
  PROBE(ioctl, client, SIOCATMARK, OUTPUT(0));
  PROBE(ioctl, client, SIOCOUTQNSD, OUTPUT(0));
  PROBE(socketpair, AF_UNIX, SOCK_STREAM, 0, OUTPUT(0));
  PROBE(socketpair, AF_INET, SOCK_STREAM, 0, OUTPUT(0));
  REQUIRE(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
  PROBE(getsockopt, pair[0], SOL_SOCKET, SO_PEERSEC, OUTPUT(0), LENGTH(1, 1));
  PROBE(getsockopt, pair[0], SOL_SOCKET, SO_PEERGROUPS, OUTPUT(0), LENGTH(1, 1));
  PROBE(setsockopt, netlink, SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, INPUT(0, int, 1), sizeof(int));
  PROBE(getsockopt, netlink, SOL_NETLINK, NETLINK_LIST_MEMBERSHIPS, NULL, LENGTH(1, 0));
}

#define MESSAGE(name_size, size, control_size) {OUTPUT(3), name_size, VECTOR(1, size), 1, OUTPUT(4), control_size}

static void probe_datagrams(void) {
  typedef struct { struct mmsghdr first, second; } message_pair;
  struct sockaddr_in address;
  int handle = bind_socket(SOCK_DGRAM, &address);
  REQUIRE(connect(handle, (void *)&address, sizeof address));
  REQUIRE(setsockopt(handle, IPPROTO_IP, IP_PKTINFO, &(int){1}, sizeof(int)));
  for (int count = 0; count < 6; count++) REQUIRE(send(handle, "0123456789", 10, 0));
  PROBE(sendmmsg, handle, INPUT(0, struct mmsghdr, {.msg_iov = VECTOR(1, 5), 1}), 1, 0);
  PROBE(recvfrom, handle, OUTPUT(0), 99, 0, OUTPUT(1), LENGTH(2, 99));
  PROBE(recvfrom, handle, OUTPUT(0), 4, MSG_TRUNC, OUTPUT(1), LENGTH(2, 4));
  PROBE(recvmsg, handle, memcpy(OUTPUT(0), &(struct msghdr)MESSAGE(99, 99, 99), sizeof(struct msghdr)), 0);
  PROBE(recvmsg, handle, memcpy(OUTPUT(0), &(struct msghdr)MESSAGE(4, 4, 20), sizeof(struct msghdr)), MSG_TRUNC);
  PROBE(recvmmsg, handle, INPUT(0, message_pair, {MESSAGE(99, 99, 99)}, {{OUTPUT(5) + 64, 99}}), 2, 0, INPUT(5, struct timespec, 1000));
  PROBE(ioctl, handle, SIOCGSTAMP, OUTPUT(0));
  PROBE(ioctl, handle, SIOCGSTAMPNS, OUTPUT(0));
}

static void ignore_signal(int number) { (void)number; }

static void probe_waits(void) {
  typedef struct { long bits; } descriptor_set;
  int pipes[2], epoll = REQUIRE(epoll_create1(0));
  REQUIRE(pipe(pipes));
  descriptor_set both = {1l << pipes[0] | 1l << pipes[1]};
  PROBE(poll, INPUT(0, struct pollfd, pipes[1], POLLOUT, -1), 1, 0);
  PROBE(ppoll, INPUT(0, struct pollfd, pipes[1], POLLOUT, -1), 1, LONG_TIMEOUT(1));
  PROBE(select, 64, INPUT(0, descriptor_set, both.bits), INPUT(1, descriptor_set, both.bits), INPUT(2, descriptor_set, both.bits), LONG_TIMEOUT(3));
  PROBE(pselect6, 64, INPUT(0, descriptor_set, both.bits), INPUT(1, descriptor_set, both.bits), NULL, LONG_TIMEOUT(3));
  PROBE(select, 64, INPUT(0, descriptor_set, 1l << 63), NULL, NULL, LONG_TIMEOUT(3));
  // The kernel reads only as many bits as its descriptor table has.
  PROBE(select, 100000, NULL, LAST_INPUT(fd_set, {both.bits}), NULL, NULL);
  PROBE(epoll_ctl, epoll, EPOLL_CTL_ADD, pipes[1], INPUT(0, struct epoll_event, EPOLLOUT));
  PROBE(epoll_wait, epoll, OUTPUT(0), 9, 0);
  PROBE(epoll_pwait, epoll, OUTPUT(0), 9, 0, NULL);
  PROBE(epoll_pwait2, epoll, OUTPUT(0), 9, TIMEOUT(1, 0), NULL);
  PROBE(nanosleep, TIMEOUT(0, 1), OUTPUT(1));

  REQUIRE(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL));
  REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL));
  PROBE(nanosleep, LONG_TIMEOUT(0), OUTPUT(1));
  PROBE(clock_nanosleep, CLOCK_MONOTONIC, 0, LONG_TIMEOUT(0), OUTPUT(1));
  PROBE(poll, INPUT(0, struct pollfd, pipes[0], POLLIN, -1), 1, -1);
  PROBE(ppoll, INPUT(0, struct pollfd, pipes[0], POLLIN, -1), 1, LONG_TIMEOUT(1));
  PROBE(select, 0, NULL, NULL, NULL, LONG_TIMEOUT(0));
  PROBE(getitimer, ITIMER_REAL, OUTPUT(0));
  PROBE(setitimer, ITIMER_REAL, INPUT(0, struct itimerval, {0}), OUTPUT(1));
}

static void probe_clocks(void) {
  int timer, descriptor = REQUIRE(syscall(SYS_timerfd_create, CLOCK_MONOTONIC, 0));
  REQUIRE(syscall(SYS_timer_create, CLOCK_MONOTONIC, NULL, &timer));
  PROBE(clock_gettime, CLOCK_MONOTONIC, OUTPUT(0));
  PROBE(clock_getres, CLOCK_MONOTONIC, OUTPUT(0));
  PROBE(gettimeofday, OUTPUT(0), OUTPUT(1));
  PROBE(time, OUTPUT(0));
  PROBE(times, OUTPUT(0));
  PROBE(adjtimex, INPUT(0, int, 0));
  PROBE(clock_adjtime, CLOCK_REALTIME, INPUT(0, int, 0));
  PROBE(timer_create, CLOCK_MONOTONIC, NULL, OUTPUT(0));
  PROBE(timer_settime, timer, 0, INPUT(0, struct itimerspec, {0}), OUTPUT(1));
  PROBE(timer_gettime, timer, OUTPUT(0));
  PROBE(timerfd_settime, descriptor, 0, INPUT(0, struct itimerspec, {0}), OUTPUT(1));
  PROBE(timerfd_gettime, descriptor, OUTPUT(0));
  PROBE(getrandom, OUTPUT(0), 99, 0);
}

static long exit_in_child(long pid) {
  if (!pid) _exit(3);
  return pid;
}

static void probe_processes(void) {
  enum { MASK_SIZE = 8 };
  report_call("clone(CLONE_PIDFD)", exit_in_child(syscall(SYS_clone, CLONE_PIDFD | SIGCHLD, NULL, OUTPUT(0), NULL, NULL)));
  PROBE(wait4, -1, OUTPUT(0), 0, OUTPUT(1));
  report_call("clone(CLONE_PARENT_SETTID)", exit_in_child(syscall(SYS_clone, CLONE_PARENT_SETTID | SIGCHLD, NULL, OUTPUT(0), NULL, NULL)));
  PROBE(waitid, P_ALL, 0, OUTPUT(0), WEXITED, OUTPUT(1));
  PROBE(waitid, P_ALL, 0, OUTPUT(0), WEXITED, OUTPUT(1));
  PROBE(wait4, -1, OUTPUT(0), 0, OUTPUT(1));
  PROBE(rt_sigaction, SIGALRM, NULL, OUTPUT(0), MASK_SIZE);
  PROBE(rt_sigprocmask, SIG_BLOCK, INPUT(0, long, 1 << (SIGUSR1 - 1)), OUTPUT(1), MASK_SIZE);
  REQUIRE(raise(SIGUSR1));
  PROBE(rt_sigpending, OUTPUT(0), MASK_SIZE);
  PROBE(rt_sigtimedwait, INPUT(0, long, 1 << (SIGUSR1 - 1)), OUTPUT(1), NULL, MASK_SIZE);
  PROBE(sigaltstack, NULL, OUTPUT(0));
  PROBE(arch_prctl, ARCH_GET_FS, OUTPUT(0));
  PROBE(prctl, PR_GET_NAME, OUTPUT(0));
  PROBE(prctl, PR_GET_PDEATHSIG, OUTPUT(0));
  PROBE(prctl, PR_GET_CHILD_SUBREAPER, OUTPUT(0));
  PROBE(prctl, PR_GET_TSC, OUTPUT(0));
  PROBE(seccomp, SECCOMP_GET_NOTIF_SIZES, 0, OUTPUT(0));
}

static void probe_identity(void) {
  PROBE(getresuid, OUTPUT(0), OUTPUT(1), OUTPUT(2));
  PROBE(getresgid, OUTPUT(0), OUTPUT(1), OUTPUT(2));
  PROBE(getgroups, 0, OUTPUT(0));
  PROBE(getgroups, SLOT_SIZE / sizeof(gid_t), OUTPUT(0));
  PROBE(capget, INPUT(0, struct __user_cap_header_struct, _LINUX_CAPABILITY_VERSION_3), OUTPUT(1));
  PROBE(capget, INPUT(0, struct __user_cap_header_struct, 0), OUTPUT(1));
  PROBE(capset, INPUT(0, struct __user_cap_header_struct, 0), OUTPUT(1));
  PROBE(uname, OUTPUT(0));
  PROBE(sysinfo, OUTPUT(0));
  PROBE(getrusage, RUSAGE_SELF, OUTPUT(0));
  PROBE(getrlimit, RLIMIT_NOFILE, OUTPUT(0));
  PROBE(prlimit64, 0, RLIMIT_NOFILE, NULL, OUTPUT(0));
  PROBE(getcpu, OUTPUT(0), OUTPUT(1), OUTPUT(2));
  PROBE(sched_getaffinity, 0, SLOT_SIZE, OUTPUT(0));
  PROBE(sched_getparam, 0, OUTPUT(0));
  PROBE(sched_getattr, 0, OUTPUT(0), 200, 0);
  PROBE(sched_setattr, 0, INPUT(0, int, 1), 0);
  PROBE(sched_rr_get_interval, 0, OUTPUT(0));
  long key = PROBE(add_key, "user", "name", "value", 5, KEY_SPEC_THREAD_KEYRING);
  PROBE(keyctl, KEYCTL_DESCRIBE, key, OUTPUT(0), 999);
  PROBE(keyctl, KEYCTL_READ, key, OUTPUT(0), 999);
  PROBE(keyctl, KEYCTL_READ, key, OUTPUT(0), 2);
  PROBE(keyctl, KEYCTL_GET_SECURITY, key, OUTPUT(0), 999);
}

static void probe_queues(void) {
  int semaphores = REQUIRE(semget(IPC_PRIVATE, 1, 0600)), queue = REQUIRE(msgget(IPC_PRIVATE, 0600));
  PROBE(semop, semaphores, INPUT(0, struct sembuf, 0, 1), 1);
  PROBE(semctl, semaphores, 0, IPC_STAT, OUTPUT(0));
  PROBE(semctl, 0, 0, SEM_STAT, OUTPUT(0));
  PROBE(semctl, 0, 0, IPC_INFO, OUTPUT(0));
  PROBE(semctl, 0, 0, SEM_INFO, OUTPUT(0));
  PROBE(msgsnd, queue, INPUT(0, struct msgbuf, 7, "a"), 5, 0);
  int segment = REQUIRE(shmget(IPC_PRIVATE, 1, 0600));
  PROBE(shmctl, segment, IPC_STAT, OUTPUT(0));
  PROBE(shmctl, 0, SHM_STAT, OUTPUT(0));
  PROBE(shmctl, 0, IPC_INFO, OUTPUT(0));
  PROBE(shmctl, 0, SHM_INFO, OUTPUT(0));
  PROBE(io_uring_setup, 8, INPUT(0, char[120], 0));
  PROBE(get_robust_list, 0, OUTPUT(0), OUTPUT(1));
  int posix_queue = PROBE(mq_open, "queue", O_RDWR | O_CREAT, 0600, INPUT(0, long[8], 0, 1, 16));
  PROBE(mq_timedsend, posix_queue, "text", 4, 3, NULL);
  PROBE(mq_getsetattr, posix_queue, NULL, OUTPUT(0));
  PROBE(mq_timedreceive, posix_queue, OUTPUT(0), 16, OUTPUT(1), NULL);
  PROBE(msgctl, queue, IPC_STAT, OUTPUT(0));
  PROBE(msgctl, 0, MSG_STAT, OUTPUT(0));
  PROBE(msgctl, 0, IPC_INFO, OUTPUT(0));
  PROBE(msgctl, 0, MSG_INFO, OUTPUT(0));
  PROBE(msgrcv, queue, OUTPUT(0), 99, 0, 0);
}

int main(int argc, char **argv) {
  REQUIRE(chdir(argv[argc - 1]));
  REQUIRE(unshare(CLONE_NEWNET | CLONE_NEWIPC));
  arena = mmap(NULL, (SLOT_COUNT + 1) * SLOT_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(mprotect(OUTPUT(SLOT_COUNT), SLOT_SIZE, PROT_NONE));
  memset(arena, POISON, SLOT_COUNT * SLOT_SIZE);
  probe_waits(); // first, while descriptors are below 64
  probe_files();
  probe_terminal();
  probe_interfaces();
  probe_connections();
  probe_datagrams();
  probe_clocks();
  probe_processes();
  probe_identity();
  probe_queues();
}
