// Prints the results of instructions that make no system call. The argument selects a case.
#define _GNU_SOURCE
#include <cpuid.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/platform/x86.h>
#include <sys/time.h>
#include <unistd.h>
#include <x86intrin.h>

#define REQUIRE(condition) ((condition) || (printf("failed: %s\n", #condition), exit(1), 0))

// Each operand size keeps or clears the rest of its register, and nothing else changes.
static void check_operands(void) {
  register unsigned long r9 __asm__("r9") = -1ul, r11 __asm__("r11") = 11;
  unsigned long rbx = -1ul, rsi = -1ul, rcx = 12;
  double vector = 1.5;
  char has_carry;
  __asm__ volatile("1: rdrand %%r9w; jnc 1b; 2: rdrand %%ebx; jnc 2b; 3: rdrand %%rsi; jnc 3b"
                   : "+r"(r9), "+b"(rbx), "+S"(rsi), "+c"(rcx), "+r"(r11), "+x"(vector), "=@ccc"(has_carry));
  REQUIRE(r9 >> 16 == -1ul >> 16 && !(rbx >> 32) && rsi != -1ul && rcx == 12 && r11 == 11 && vector == 1.5 && has_carry);
  unsigned long first_random = r9, first_time = __rdtsc();
  unsigned core, eax, ebx, ecx, edx;
  unsigned long second_time = __rdtscp(&core);
  REQUIRE(second_time > first_time);
  __cpuid(1, eax, ebx, ecx, edx);
  printf("%lx %lx %lx %lu %lu %u %x\n", first_random, rbx, rsi, first_time, second_time, core, ebx);
}

static volatile int signal_count, is_done;
static void count_signal(int number) { signal_count += number == SIGALRM && __rdtsc(); }

static void *spin_on_timestamps(void *count) {
  while (!is_done)
    *(long *)count += __rdtsc() & 3;
  return NULL;
}

// Threads switch, and handlers run, while others are stopped at an instruction.
static void interleave_threads(void) {
  long counts[2] = {0};
  pthread_t threads[2];
  signal(SIGALRM, count_signal);
  for (int index = 0; index < 2; index++)
    pthread_create(&threads[index], NULL, spin_on_timestamps, &counts[index]);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
  while (signal_count < 20)
    __rdtsc();
  is_done = 1;
  for (int index = 0; index < 2; index++)
    pthread_join(threads[index], NULL);
  printf("%ld %ld\n", counts[0], counts[1]);
}

// As in static programs of glibc before 2.23.
static void call_vsyscall(void) {
  struct timeval now = {0};
  void *argument = &now, *zone = NULL;
  long result;
  __asm__ volatile("sub $128, %%rsp; mov $0xffffffffff600000, %%rax; call *%%rax; add $128, %%rsp"
                   : "=a"(result), "+D"(argument), "+S"(zone) : : "rcx", "r11", "memory");
  REQUIRE(!result && now.tv_sec > 0);
  printf("%ld.%06ld\n", now.tv_sec, now.tv_usec);
}

// The dynamic loader has made its own queries, on which the results of sysconf depend.
static void print_identity(void) {
  unsigned eax, ebx, ecx, edx, state;
  __cpuid(0, eax, ebx, ecx, edx);
  __asm__ volatile("xgetbv" : "=a"(state), "=d"(edx) : "c"(0));
  printf("%.4s %x %ld %d\n", (char *)&ebx, state, sysconf(_SC_LEVEL2_CACHE_SIZE), !!__builtin_cpu_supports("avx2"));
}

static void print_active_features(void) {
  printf("avx %d avx2 %d %d\n", CPU_FEATURE_ACTIVE(AVX), CPU_FEATURE_ACTIVE(AVX2), !!__builtin_cpu_supports("avx2"));
}

static unsigned run_code(const char *code) {
  void *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return ((unsigned (*)(void))strcpy(page, code))();
}

static void generate_cpuid(void) {
  unsigned vendor = run_code("\x53\x31\xc0\x0f\xa2\x89\xd8\x5b\xc3"); // returns the ebx of leaf 0
  printf("%.4s\n", (char *)&vendor);
}

static void generate_rdtsc(void) { printf("%u\n", run_code("\x0f\x31\xc3")); }

int main(int argument_count, char **arguments) {
  static const struct { const char *name; void (*run)(void); } cases[] = {{"operands", check_operands}, {"threads", interleave_threads},
      {"vsyscall", call_vsyscall}, {"identity", print_identity}, {"active", print_active_features}, {"generated", generate_cpuid},
      {"generated rdtsc", generate_rdtsc}};
  for (size_t index = 0; index < sizeof cases / sizeof *cases; index++)
    if (argument_count > 1 && !strcmp(arguments[1], cases[index].name))
      cases[index].run();
  return 0;
}
