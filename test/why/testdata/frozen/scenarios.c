// Failures with known causes, in a program without libc, so that an export has little code.
// Usage: scenarios STEP... A step is an operation's letter and its operand. generate.sh has the scenarios.
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/syscall.h>

static char reply[256];
static long connection, reply_size;

static long call(long number, long first, long second, long third) {
  __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
  return number;
}

static long get_length(const char *text) {
  long length = 0;
  while (text[length])
    length++;
  return length;
}

static void write_text(long descriptor, const char *text) { call(SYS_write, descriptor, (long)text, get_length(text)); }

static void require(int condition, const char *message) {
  if (!condition) {
    write_text(2, message);
    call(SYS_exit_group, 1, 0, 0);
  }
}

static int has_text(const char *expected) {
  for (long start = 0; start < reply_size; start++) {
    long index = 0;
    while (expected[index] && start + index < reply_size && reply[start + index] == expected[index])
      index++;
    if (!expected[index])
      return 1;
  }
  return 0;
}

static void run_step(char operation, const char *operand) {
  static const struct sockaddr_in redis = {AF_INET, __builtin_bswap16(6379), {__builtin_bswap32(INADDR_LOOPBACK)}};
  long file;
  switch (operation) {
  case 'c':
    connection = call(SYS_socket, AF_INET, SOCK_STREAM, 0);
    require(call(SYS_connect, connection, (long)&redis, sizeof redis) == 0, "error: cannot connect\n");
    break;
  case 'q':
    write_text(connection, operand);
    reply_size = call(SYS_read, connection, (long)reply, sizeof reply);
    break;
  case 'r':
    file = call(SYS_open, (long)"vlans", O_RDONLY, 0);
    require(file >= 0, "error: cannot open the list\n");
    reply_size = call(SYS_read, file, (long)reply, sizeof reply);
    call(SYS_close, file, 0, 0);
    break;
  case 'w':
    file = call(SYS_open, (long)"vlans", O_WRONLY | O_TRUNC, 0);
    write_text(file, operand);
    call(SYS_close, file, 0, 0);
    break;
  case 'u':
    call(SYS_unlink, (long)"vlans", 0, 0);
    break;
  case 'e':
    require(has_text(operand), "error: unexpected value\n");
    break;
  case 'p': // pauses until the end of the standard input
    write_text(1, "paused\n");
    call(SYS_read, 0, (long)&file, 1);
  }
}

__attribute__((used)) static void run_steps(char **stack) {
  for (char **step = stack + 2; *step; step++)
    run_step(**step, *step + 1);
  call(SYS_exit_group, 0, 0, 0);
}

__asm__(".globl _start\n_start: mov %rsp, %rdi\ncall run_steps");
