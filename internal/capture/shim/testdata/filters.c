// Seccomp filters that kill at calls which only the shim makes.
#include "cases.h"
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/socket.h>

static void forbid_call(int number) {
  struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_reboot, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_THREAD),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1),
                                 BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  printf("%ld\n", syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &(struct sock_fprog){6, filter}));
}

static void forbid_shim_calls(void) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  for (int *number = (int[]){SYS_prctl, SYS_readlink, SYS_open, SYS_getsockopt, SYS_arch_prctl, 0}; *number; number++) forbid_call(*number);
}

CASE(filter_and_children) {
  pthread_t thread;
  int status;
  forbid_shim_calls();
  if (!fork()) exit(3);
  wait(&status);
  printf("%d\n", status);
  pthread_create(&thread, 0, (void *(*)(void *))puts, "thread");
  pthread_join(thread, 0);
}

CASE(filter_and_descriptors) {
  struct sockaddr_storage address = {AF_UNIX};
  socklen_t size = sizeof address;
  int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  forbid_shim_calls();
  bind(listener, (void *)&address, sizeof(sa_family_t));
  listen(listener, 1);
  getsockname(listener, (struct sockaddr *)&address, &size);
  connect(socket(AF_UNIX, SOCK_STREAM, 0), (struct sockaddr *)&address, size);
  printf("%d %d\n", accept(listener, 0, 0) >= 0, open(".", O_RDONLY) >= 0);
}

CASE(filter_and_exec) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  for (int *number = (int[]){SYS_prctl, SYS_statx, SYS_fgetxattr, 0}; *number; number++) forbid_call(*number);
  execlp("echo", "echo", "executed", NULL);
}

CASE(filter_kills_at_call_of_script) {
  forbid_shim_calls();
  printf("%ld\n", readlink("/", (char[1]){0}, 1));
}

static void forbid_signal_calls(void) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  for (int *number = (int[]){SYS_tkill, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, 0}; *number; number++) forbid_call(*number);
}

CASE(filter_and_abort) {
  forbid_signal_calls();
  abort();
}

CASE(filter_and_broken_pipe) {
  int ends[2];
  signal(SIGPIPE, SIG_DFL);
  forbid_signal_calls();
  pipe(ends);
  close(ends[0]);
  printf("%ld\n", write(ends[1], "x", 1));
}

static volatile int is_spinning;
static void *end_spin(void *unused) {
  while (!is_spinning) usleep(1000);
  is_spinning = 0;
}

CASE(filter_and_preemption) {
  forbid_signal_calls();
  pthread_create(&(pthread_t){0}, 0, end_spin, 0);
  for (is_spinning = 1; is_spinning;) {}
}

CASE(landlock_denies_exec) {
  const int create_ruleset_call = 444, restrict_self_call = 446;
  int program = open("/bin/echo", O_PATH), ruleset = syscall(create_ruleset_call, &(long){1 /* execute */}, 8L, 0L);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  syscall(restrict_self_call, ruleset, 0L);
  execl("/bin/echo", "echo", "executed", NULL);
  printf("%s\n", strerror(errno));
  forbid_call(SYS_swapoff);
  fexecve(program, (char *[]){"echo", "executed", NULL}, environ);
  printf("%s\n", strerror(errno));
}

CASE(landlock_denies_dynamic_loader) {
  const int create_ruleset_call = 444, add_rule_call = 445, restrict_self_call = 446;
  int ruleset = syscall(create_ruleset_call, &(long){1 /* execute */}, 8L, 0L);
  syscall(add_rule_call, ruleset, 1L, (long[]){1, open("/bin/echo", O_PATH)}, 0L);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  syscall(restrict_self_call, ruleset, 0L);
  execl("/bin/echo", "echo", "executed", NULL);
  printf("%s\n", strerror(errno));
}

static int trap_count;
static void count_trap(int number) { if (++trap_count == 10) _exit(1); }

static void execute_under_filter(unsigned action) {
  struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_execve, 0, 1), BPF_STMT(BPF_RET, action), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  signal(SIGSYS, count_trap);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &(struct sock_fprog){4, filter});
  long result = syscall(SYS_execve, "/bin/echo", (char *[]){"echo", "executed", NULL}, environ);
  printf("%ld %d\n", result < 0 ? -errno : result, trap_count);
}

CASE(filter_traps_exec) { execute_under_filter(SECCOMP_RET_TRAP); }
CASE(filter_fails_exec) { execute_under_filter(SECCOMP_RET_ERRNO | ENOSYS); }
