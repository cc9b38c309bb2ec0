// The shim is the code that runs inside a script's process. It is built twice: the
// record*.c files make the recording shim and replay.c the replay shim.
//
// Every system call of the script arrives in enter_shim (entry.S), either through
// Syscall User Dispatch or through a stub that patch.c installed. That saves the
// registers in the thread's frame, which the gs register points to, switches to the
// shim's own stack and runs handle_call. The script's stack is therefore the same, byte
// for byte, whether it is recorded or replayed. struct thread is channel.Thread.
#pragma once

#include "generated.h"

#ifndef __ASSEMBLER__
#include <asm/prctl.h>
#include <elf.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/prctl.h>
#include <linux/seccomp.h>
#include <net/if.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

#pragma GCC visibility push(hidden)

// handle_call inlines all that it calls, except these functions. A return that spans a system call
// is mispredicted.
#define OUT_OF_LINE __attribute__((noinline))
// Keeps a large variable out of the page of the others, since each page costs a fault.
#define SPARSE __attribute__((section(".bss.sparse")))
#define UNUSED __attribute__((unused))
#define PAGE_SIZE 4096ul
#define PSEUDO_CALL(number) ((number) | 1ul << PSEUDO_CALL_BIT)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define ROUND_DOWN(value, unit) ((value) & ~((unit)-1))
#define ROUND_UP(value, unit) ROUND_DOWN((value) + (unit)-1, unit)
#define LOAD(variable) __atomic_load_n(&(variable), __ATOMIC_ACQUIRE)
#define STORE(variable, value) __atomic_store_n(&(variable), value, __ATOMIC_RELEASE)
#define EXCHANGE(variable, value) __atomic_exchange_n(&(variable), value, __ATOMIC_SEQ_CST)
#define ADD(variable, value) __atomic_add_fetch(&(variable), value, __ATOMIC_SEQ_CST)

// The unwritten part of the memory that records go to.
struct output {
  char *cursor, *limit;
};

// A call as the table describes it.
struct call {
  const struct call_spec *spec;
  uint64_t number;
  uint64_t arguments[6];
  uint32_t capacity; // of the buffer whose length the kernel overwrites
  long result;
};

// Receives one contiguous piece of a call's buffer. role is 0 if the piece continues
// the previous buffer; otherwise buffer_size is the sum of the new buffer's pieces.
typedef void visitor(struct thread *thread, int role, size_t buffer_size, uint64_t address,
                     size_t size);

static inline struct thread *get_thread(void) {
  struct thread *thread;
  __asm__("mov %%gs:%c1, %0" : "=r"(thread) : "i"(THREAD_SELF));
  return thread;
}

static inline long invoke6(long number, long a, long b, long c, long d, long e, long f) {
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  return number;
}
#define PAD_ARGUMENTS(a, b, c, d, e, f, ...)                                                       \
  (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f)
static inline long invoke_marked(long number, long a, long b, long c, long d, long e, long f) {
  return invoke6(number, a, b, c, d, e, IS_OPTIONAL_CALL(number) ? OPTIONAL_CALL_MARKER : f);
}
// Makes a system call that is not recorded.
#define INVOKE(number, ...) invoke_marked(number, PAD_ARGUMENTS(__VA_ARGS__, 0, 0, 0, 0, 0, 0))
#define ARGUMENTS(...) ((const uint64_t[6]){PAD_ARGUMENTS(__VA_ARGS__, 0, 0, 0, 0, 0, 0)})

// Returns -ERRNO_RESTART without making the call if *is_cancelled is set before it starts. A signal
// handler that interrupts the jne or the syscall, where the kernel restarts a call, clears rcx and
// skips to the marker.
#define CANCEL_MARKER "\x0f\x1f\x80RPRS" // a nop
static inline long invoke_cancellable(long number, const uint64_t *arguments,
                                      const volatile int *is_cancelled) {
  register long r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4],
                    r9 __asm__("r9") = arguments[5], was_made __asm__("rcx") = 0;
  __asm__ volatile("cmpl $0, %2; jne 1f; syscall; 1: .ascii \"" CANCEL_MARKER "\""
                   : "+a"(number), "+r"(was_made)
                   : "m"(*is_cancelled), "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]),
                     "r"(r10), "r"(r8), "r"(r9)
                   : "r11", "memory");
  return was_made ? number : -ERRNO_RESTART;
}

// The child runs start(child) on the child's stack.
static inline long invoke_clone(long flags, struct thread *child, long parent_id, long child_id,
                                long thread_pointer, void (*start)(struct thread *)) {
  register long r10 __asm__("r10") = child_id, r8 __asm__("r8") = thread_pointer,
                    r9 __asm__("r9") = (long)start, result __asm__("rax") = SYS_clone;
  __asm__ volatile("syscall; test %%rax, %%rax; jnz 1f; mov %%rbx, %%rdi; call *%%r9; 1:"
                   : "+r"(result)
                   : "D"(flags), "S"(child->stack_top), "d"(parent_id), "r"(r10), "r"(r8), "r"(r9),
                     "b"(child)
                   : "rcx", "r11", "memory");
  return result;
}

static inline bool is_error(long result) { return (unsigned long)result > -4096ul; }
static inline void set_kernel_mask(uint64_t mask, uint64_t *previous) {
  INVOKE(SYS_rt_sigprocmask, SIG_SETMASK, &mask, previous, sizeof mask);
}
static inline stack_t get_shim_stack(const struct thread *thread) {
  return (stack_t){thread->stack_top - STACK_SIZE, 0, STACK_SIZE};
}

// Defined by each of the two shims.
_Noreturn void start_shim(uint64_t *initial_stack);
// Completes the pending call in thread->frame. It ends in leave_shim, as a return would be
// mispredicted.
_Noreturn void handle_call(struct thread *thread);
void handle_signal(int number, siginfo_t *info,
                   struct signal_frame *context); // unless it is a trap or ends a checked copy
bool extend_output(struct thread *thread);        // returns false to discard the rest of the record

// entry.S
extern char __ehdr_start[], __etext[], _end[], initial_stack_top[], checked_failure[],
    invoke_list[], invoke_list_end[];
void enter_shim(void), bypass_shim(void), return_from_signal(void);
_Noreturn void handle_frame(void);
#define RESUME_SCRIPT()                                                                            \
  ({                                                                                               \
    __asm__ volatile("jmp resume_script" : : : "memory");                                          \
    __builtin_unreachable();                                                                       \
  })
long issue_pseudo_call(long a, long b, long c, long d, long number);
// These two return -1 if the script's pointer is invalid.
long copy_checked(void *target, const void *source, size_t size);
long measure_checked(uint64_t string, size_t limit);

// runtime.c
extern uint64_t features; // event.Features
#define HAS_FEATURE(feature) ((features & (feature)) == (feature))
void *memcpy(void *target, const void *source, size_t size);
void *memset(void *target, int value, size_t size);
int memcmp(const void *left, const void *right, size_t size);
size_t measure_string(const char *string);
bool has_prefix(const char *string, const char *prefix);
bool has_suffix(const char *string, const char *suffix);
const char *get_file_name(const char *path);
bool is_equal(const char *left, const char *right);
char *append_string(char *cursor, const char *string);
char *append_number(char *cursor, uint64_t value, unsigned base, int min_digit_count);
void activate_thread(struct thread *thread);
long copy_result(uint64_t address, const void *source, size_t size);
bool is_shim_address(uint64_t address);

// calls.c
uint64_t read_integer(uint64_t address, size_t size);
#define READ_FIELD(type, address, field)                                                           \
  read_integer((address) + offsetof(type, field), sizeof((type *)0)->field)
void decode_call(const struct frame *frame, struct call *call);
void finish_call(struct thread *thread, const struct call *call);
void visit_buffers(struct thread *thread, const struct call *call, int directions, visitor *visit);
int get_output_directions(const struct call *call);
bool has_payload_rest(const struct call *call);
void write_payload_rest(struct thread *thread, const struct call *call);
void write_header(struct thread *thread, const struct record_header *header,
                  const uint64_t *arguments);
void write_bytes(struct thread *thread, const void *source, size_t size);
void write_buffer(struct thread *thread, int role, const void *source, size_t size);
visitor write_piece;

// patch.c
extern char *stub_area;
extern size_t stub_count;
void find_common_pages(char *image, size_t size);
void begin_hook_stubs(void), end_hook_stubs(void);
void *create_hook_stub(void *hook, void *original);
long resolve_hook_stub(long address);
void count_trap(struct frame *frame);
void return_to_site(struct frame *frame);
_Noreturn void leave_shim(struct thread *thread);

// hooks.c
extern void (*mutex_observer)(void); // precedes pthread_mutex_lock, and preserves all registers
extern bool is_allocator_hooked;     // unless the script has a malloc of its own
extern size_t recorded_copy_size;    // see shm.CommandSetCopySize
void *find_address(char *image, size_t size, const char *name);
bool hook_library(char *address, size_t length, uint64_t offset);

// instruction.c
extern const struct processor_table *processor; // what the script sees instead of the real one
extern const uint8_t register_indexes[16]; // in a signal frame, by the number in an instruction
extern bool is_timestamp_emulated;         // if PR_SET_TSC makes an unpatched rdtsc fault
void find_leaf(uint32_t number, uint32_t subleaf, uint32_t *results);
bool handle_instruction(struct signal_frame *context);
void finish_instruction(struct signal_frame *context);

// signal_frame.c
size_t measure_extended_state(size_t stack_size);
void move_extended_state(uint64_t *page, bool is_saved);
struct signal_frame *suspend_script(const struct signal_frame *context, uint64_t alternate_top,
                                    int call);
_Noreturn void handle_suspension(const uint64_t *arguments); // those of suspend_script's call
void push_signal_frame(struct frame *frame, uint64_t handler, uint64_t restorer,
                       uint64_t alternate_top, const siginfo_t *info, uint64_t mask,
                       const struct handler_setup *setup);
void pop_signal_frame(struct frame *frame);
_Noreturn void interrupt_script(const struct signal_frame *context, uint64_t alternate_top,
                                int call, int signal_number);
_Noreturn void resume_interrupted(struct thread *thread);
long install_handler(int number, uint64_t flags, uint64_t mask, struct action *previous);
#endif
