// Calls the hooked function that its argument names, and then writes the unused part of its stack.
// With an argument that starts with "trace" it prints a backtrace instead.
#define _GNU_SOURCE
#include <execinfo.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#include <unwind.h>

void *EVP_CIPHER_CTX_new(void), *EVP_aes_128_cbc(void);
int RAND_bytes(void *, int), EVP_CipherInit(void *, void *, void *, void *, int), deflate(void *, int),
    CRYPTO_set_mem_functions(void *, void *, void *);

static char bytes[64];
static volatile int is_tracing;

void print_backtrace(int max_count) {
  void *frames[64];
  backtrace_symbols_fd(frames, backtrace(frames, max_count), STDOUT_FILENO);
  _exit(0);
}

void handle_fault(int number) { print_backtrace(64); }

static _Unwind_Reason_Code print_frame(struct _Unwind_Context *context, void *unused) {
  dprintf(STDOUT_FILENO, "%lx\n", _Unwind_GetIP(context));
  return _URC_NO_REASON;
}

static void unwind_fault(int number) {
  _Unwind_Backtrace(print_frame, NULL);
  _exit(0);
}

void *allocate_memory(size_t size) {
  if (is_tracing)
    print_backtrace(64);
  return malloc(size);
}

static void call_function(const char *name) {
  volatile char padding[256]; // so that the callee's frame lies inside that of write_stack
  static sem_t semaphore;
  sem_init(&semaphore, 1, 0);
  int file = open("/proc/self/exe", O_RDONLY), target = memfd_create("copy", 0);
  if (!strcmp(name, "getenv"))
    getenv("ABSENT");
  else if (!strcmp(name, "sem_post"))
    sem_post(&semaphore);
  else if (!strcmp(name, "sem_trywait"))
    sem_trywait(&semaphore);
  else if (!strcmp(name, "sem_getvalue"))
    sem_getvalue(&semaphore, (int *)bytes);
  else if (!strcmp(name, "copy_file_range"))
    copy_file_range(file, NULL, target, NULL, 100, 0);
  else if (!strcmp(name, "RAND_bytes"))
    RAND_bytes(bytes, 16);
  else if (!strcmp(name, "EVP_CipherInit"))
    EVP_CipherInit(EVP_CIPHER_CTX_new(), EVP_aes_128_cbc(), bytes, bytes, 1);
  else if (!strcmp(name, "deflate"))
    deflate(NULL, 0);
  else
    backtrace((void **)bytes, 4);
}

static void write_stack(void) {
  char uninitialized[768];
  write(STDOUT_FILENO, uninitialized, sizeof uninitialized);
}

static void clear_stack(void) {
  volatile char area[8192];
  for (size_t index = 0; index < sizeof area; index++)
    area[index] = 0;
}

int main(int count, char **arguments) {
  if (!strcmp(arguments[1], "trace_two_frames"))
    print_backtrace(2);
  if (!strcmp(arguments[1], "trace_fault") && signal(SIGSEGV, handle_fault) != SIG_ERR)
    return !getenv((char *)8);
  if (!strcmp(arguments[1], "trace_unwinder") && signal(SIGSEGV, unwind_fault) != SIG_ERR)
    return !getenv((char *)8);
  if (!strcmp(arguments[1], "trace_callback") && CRYPTO_set_mem_functions(allocate_memory, NULL, NULL)) {
    is_tracing = 1;
    return RAND_bytes(bytes, 16);
  }
  write(STDOUT_FILENO, bytes, 0); // binds the symbol
  clear_stack();
  call_function(arguments[1]);
  write_stack();
}
