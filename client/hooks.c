// Interposes the few library functions whose effects no system call shows: TLS
// plaintext, libcrypto's random bytes and keys, semaphores in shared memory, and a thread's
// progress.
//
// When the dynamic loader has mapped a library, and before it resolves any symbol, the
// library's symbol table is rewritten to point here. The hooks run as part of the
// script, on its stack, and issue pseudo-calls.
#include "shim.h"

static const Elf64_Phdr *find_segment(const char *image, uint32_t type) {
  const Elf64_Ehdr *header = (void *)image;
  const Elf64_Phdr *segments = (void *)(image + header->e_phoff);
  for (int index = 0; index < header->e_phnum; index++)
    if (segments[index].p_type == type)
      return &segments[index];
  return NULL;
}

// patchelf moves the tables of a library that a package bundles to its last segment. A library in
// which no symbol was found is searched again, up to mapped_size, as each segment is mapped.
static char *unhooked_image;
static size_t mapped_size;

// Returns the first definition of name that follows after, using the GNU hash table.
// image is a mapping of size bytes in which addresses equal file offsets up to the symbol table.
static Elf64_Sym *find_symbol(const char *image, size_t size, const char *name,
                              const Elf64_Sym *after) {
  const Elf64_Phdr *dynamic = find_segment(image, PT_DYNAMIC),
                   *first_segment = find_segment(image, PT_LOAD);
  const uint32_t *table = NULL;
  const char *strings = NULL;
  Elf64_Sym *symbols = NULL;
  size_t position = !dynamic ? 0 : mapped_size ? dynamic->p_vaddr : dynamic->p_offset;
  if (!dynamic || !first_segment || position + dynamic->p_filesz > size)
    return NULL;
  for (const Elf64_Dyn *entry = (void *)(image + position); entry->d_tag; entry++) {
    void *address = entry->d_un.d_ptr < (mapped_size ?: MIN(size, first_segment->p_filesz))
                        ? (void *)image + entry->d_un.d_ptr
                        : NULL;
    if (entry->d_tag == DT_GNU_HASH)
      table = address;
    if (entry->d_tag == DT_STRTAB)
      strings = address;
    if (entry->d_tag == DT_SYMTAB)
      symbols = address;
  }
  if (!table || !strings || !symbols)
    return NULL;
  uint32_t hash = 5381;
  for (const char *character = name; *character; character++)
    hash = hash * 33 + *character;
  const uint32_t *buckets = table + 4 + 2 * table[2], *chain = buckets + table[0] - table[1];
  for (uint32_t index = buckets[hash % table[0]]; index; index = chain[index] & 1 ? 0 : index + 1)
    if (&symbols[index] > after && (chain[index] | 1) == (hash | 1) && symbols[index].st_shndx &&
        is_equal(strings + symbols[index].st_name, name))
      return &symbols[index];
  return NULL;
}

void *find_address(char *image, size_t size, const char *name) {
  Elf64_Sym *symbol = image ? find_symbol(image, size, name, NULL) : NULL;
  return symbol ? image + symbol->st_value : NULL;
}

typedef long function(long, long, long, long);

// The shim is at another address at replay, so its addresses must not reach the script's
// uninitialized variables. These macros must follow a call in the same function. They write only
// the word that this call wrote, and keep the frame's contents, on which earlier recordings depend.
// `inline` keeps the compiler from counting the instructions, which would change its inlining.
#define CLEAR_AFTER(value, instructions, ...)                                                      \
  ({                                                                                               \
    __auto_type kept_value = (value);                                                              \
    __asm__ volatile inline("testl %1, %0; jz 1f; movq $0, -8(%%rsp);" instructions "1:"           \
                            :                                                                      \
                            : "m"(features), "i"(FEATURE_HIDDEN_FRAMES)                            \
                            : __VA_ARGS__);                                                        \
    kept_value;                                                                                    \
  })
#define CLEAR_RETURN_ADDRESS(value) CLEAR_AFTER(value, "", "cc")
// Also zeroes the registers that lazy binding saves on the stack.
#define CLEAR_CALL_RESIDUE(value)                                                                  \
  CLEAR_AFTER(value, ".irp name, rcx, rdx, rsi, rdi, r8, r9; xor %%\\name, %%\\name; .endr;",      \
              "rcx", "rdx", "rsi", "rdi", "r8", "r9")

// Issues a pseudo-call after a function has succeeded. The random generator thus also runs
// during replay, where it allocates the same memory, and its output is then replaced.
#define DEFINE_RESULT_HOOK(name, ...)                                                              \
  static int hook_##name(long a, long b, long c, long d) {                                         \
    int result = original_##name(a, b, c, d);                                                      \
    if (result > 0)                                                                                \
      issue_pseudo_call(__VA_ARGS__);                                                              \
    return CLEAR_CALL_RESIDUE(result);                                                             \
  }

// Returns the descriptor argument of CALL_TLS_READ and CALL_TLS_WRITE; see event.GetHelloID.
static __attribute__((noinline)) int identify_connection(long session, function *get_descriptor,
                                                         function *is_server,
                                                         function *get_random) {
  int descriptor = CLEAR_RETURN_ADDRESS(get_descriptor(session, 0, 0, 0)), random_bits = 0;
  if (descriptor >= 0 || !is_server || !get_random)
    return descriptor;
  get_random(session, (long)&random_bits, sizeof random_bits, 0);
  return (int)CLEAR_RETURN_ADDRESS(is_server(session, 0, 0, 0))
             ? -2
             : -3 - (int)(random_bits & HELLO_ID_MASK);
}

// Other threads run during a long function that allocates nothing and touches only its arguments.
#define DEFINE_PARALLEL_HOOK(name, input_size, secret_size)                                        \
  static int hook_##name(long a, long b, long c) {                                                 \
    if (secret_size)                                                                               \
      issue_pseudo_call(b, secret_size, 0, 0, CALL_CIPHER_KEY);                                    \
    if ((size_t)(input_size) < MIN_PARALLEL_SIZE)                                                  \
      return CLEAR_CALL_RESIDUE(original_##name(a, b, c, 0));                                      \
    issue_pseudo_call(PARALLEL_FUNCTION, 0, 0, 0, CALL_PARALLEL);                                  \
    int result = original_##name(a, b, c, 0);                                                      \
    issue_pseudo_call(PARALLEL_NONE, 0, 0, 0, CALL_PARALLEL);                                      \
    return CLEAR_CALL_RESIDUE(result);                                                             \
  }

// Some libraries set the key again for each packet, so recent keys are not reported.
static void report_key(long context, long key, long iv, function *size_key, function *size_iv) {
  static uint64_t recent_keys[8], key_count;
  int key_size = key && size_key ? CLEAR_RETURN_ADDRESS(size_key(context, 0, 0, 0)) : 0;
  for (int index = 0; key_size >= 8 && index < 8; index++)
    if (recent_keys[index] == *(uint64_t *)key)
      return;
  if (key_size >= 8)
    recent_keys[key_count++ % 8] = *(uint64_t *)key;
  int iv_size = iv && size_iv ? CLEAR_RETURN_ADDRESS(size_iv(context, 0, 0, 0)) : 0;
  issue_pseudo_call(key, MAX(key_size, 0), iv, MAX(iv_size, 0), CALL_CIPHER_KEY);
}
#define DEFINE_CIPHER_HOOK(name, is_reported, ...)                                                 \
  static int hook_##name(long a, long b, long c, long d, long e, long f) {                         \
    int result = ((typeof(hook_##name) *)(void *)original_##name)(a, b, c, d, e, f);               \
    if (result > 0 && (is_reported))                                                               \
      report_key(a, __VA_ARGS__);                                                                  \
    return CLEAR_CALL_RESIDUE(result);                                                             \
  }

#define DEFINE_SEMAPHORE_HOOK(name, call, clock, deadline)                                         \
  static long hook_##name(long a, long b, long c) {                                                \
    if (!IS_SHARED_SEMAPHORE(a))                                                                   \
      return original_##name(a, b, c, 0);                                                          \
    long result = issue_pseudo_call(a, clock, deadline, 0, call);                                  \
    if (!result)                                                                                   \
      return CLEAR_CALL_RESIDUE(0);                                                                \
    if (result == -ECANCELED) /* a tail call, which needs no unwind tables */                      \
      return original_pthread_testcancel(0, 0, 0, 0);                                              \
    *(int *)original___errno_location(0, 0, 0, 0) = -result;                                       \
    return CLEAR_CALL_RESIDUE(-1);                                                                 \
  }

// A call of a few frequent functions is a step, at which a thread can be preempted so that replay
// finds the same point. Setting the sign bit of step_count requests that. The step then begins
// again.
static __attribute__((noipa, cold)) long preempt_step(long a, long b, long c, function *hook) {
  struct allocating_call *call = get_thread()->allocating_call;
  issue_pseudo_call(true, 0, 0, 0, CALL_PREEMPT);
  get_thread()->allocating_call = call;
  return hook(a, b, c, 0);
}

// A parallel function that may allocate. The order of allocations decides addresses, so it takes
// the run lock for each, unless it can reuse one of the blocks that it has freed.
struct allocating_call {
  long remaining_count; // of allocations before it gives up the run lock
  long blocks[CACHED_BLOCK_COUNT];
};
bool is_allocator_hooked;

static void continue_allocating_call(struct allocating_call *call) {
  if (call->remaining_count || issue_pseudo_call(PARALLEL_ALLOCATING, 0, 0, 0, CALL_PARALLEL))
    get_thread()->allocating_call = call;
}

static __attribute__((noipa, cold)) long call_with_run_lock(long a, long b, long c, function *hook,
                                                            int use) {
  struct allocating_call *call = EXCHANGE(get_thread()->allocating_call, NULL);
  bool is_parallel = !call->remaining_count;
  for (int index = 0; is_parallel && index < CACHED_BLOCK_COUNT; index++)
    if (IS_BLOCK_EXCHANGEABLE(use, a, call->blocks[index])) {
      get_thread()->allocating_call = call;
      return EXCHANGE(call->blocks[index], use == USE_FREE ? a : 0);
    }
  if (is_parallel)
    issue_pseudo_call(PARALLEL_NONE, 0, 0, 0, CALL_PARALLEL);
  long result = hook(a, b, c, 0);
  call->remaining_count -= !is_parallel && use == USE_MALLOC;
  if (use != USE_MUTEX || !is_parallel)
    continue_allocating_call(call);
  return CLEAR_CALL_RESIDUE(result);
}

// Changes no register outside an allocating_call.
#define DIVERT_ALLOCATING_CALL(hook, use)                                                          \
  bool is_diverted;                                                                                \
  __asm__ volatile("cmpq $0, %%gs:%c1" : "=@ccnz"(is_diverted) : "i"(THREAD_ALLOCATING_CALL));     \
  if (is_diverted)                                                                                 \
  return call_with_run_lock(a, b, c, hook, use)

#define DEFINE_ALLOCATOR_HOOK(name, use)                                                           \
  static long hook_##name(long a, long b, long c, long d) {                                        \
    DIVERT_ALLOCATING_CALL(hook_##name, use);                                                      \
    is_allocator_hooked = true;                                                                    \
    return original_##name(a, b, c, d);                                                            \
  }

#define DEFINE_ALLOCATING_HOOK(name, is_long, serial_count)                                        \
  static long hook_##name(long a, long b, long c, long d, long e, long f, long g, long h) {        \
    struct allocating_call call = {.remaining_count = serial_count};                               \
    if (!get_thread()->allocating_call && (is_long))                                               \
      continue_allocating_call(&call);                                                             \
    long result = ((typeof(hook_##name) *)(void *)original_##name)(a, b, c, d, e, f, g, h);        \
    end_allocating_call(&call);                                                                    \
    return CLEAR_CALL_RESIDUE(result);                                                             \
  }

// Leaves the script's stack and registers as they are at replay, which has no observer.
#define CALL_MUTEX_OBSERVER()                                                                      \
  __asm__ volatile("cmpq $0, %0; je 1f; mov %%rsp, %%gs:%c1; mov %%gs:%c2, %%rsp; call *%0; mov "  \
                   "%%gs:%c1, %%rsp; 1:"                                                           \
                   :                                                                               \
                   : "m"(mutex_observer), "i"(THREAD_BREAKPOINT_SCRATCH), "i"(THREAD_STACK_TOP))
void (*mutex_observer)(void);

// The last step before a breakpoint of replay was no preemption when it was recorded. It traps, and
// so changes neither the registers nor the stack.
#define DEFINE_STEP_HOOK(name, ...)                                                                \
  static long hook_##name(long a, long b, long c, long d) {                                        \
    __VA_ARGS__;                                                                                   \
    bool is_requested;                                                                             \
    __asm__ volatile inline("1: incq %%gs:%c1; jns 3f; cmpq $0, %%gs:%c2; je 2f; .byte %c3, %c4; " \
                            "jmp 1b; 2: cmpq $0, %%gs:%c1; 3:"                                     \
                            : "=@ccs"(is_requested)                                                \
                            : "i"(THREAD_STEP_COUNT), "i"(THREAD_BREAKPOINT),                      \
                              "i"(RECORDED_OPCODE), "i"(STEP_OPCODE));                             \
    return is_requested ? preempt_step(a, b, c, hook_##name) : original_##name(a, b, c, d);        \
  }

#define DEFINE_ARGUMENT_HOOK(name, ...)                                                            \
  static long hook_##name(long a, long b, long c, long d, long e) {                                \
    return ((typeof(hook_##name) *)(void *)original_##name)(__VA_ARGS__);                          \
  }

static void end_allocating_call(struct allocating_call *call);
#define DEFINE_LOOKUP_HOOK(name, ...) static void *const hook_##name = NULL;
#define DEFINE_CUSTOM_HOOK(...)
#define DEFINE_HOOK(kind, name, symbol, condition, ...)                                            \
  static function *original_##name;                                                                \
  DEFINE_##kind##_HOOK(name, __VA_ARGS__)
HOOKED_FUNCTIONS(DEFINE_HOOK)

static void end_allocating_call(struct allocating_call *call) {
  if (get_thread()->allocating_call == call)
    issue_pseudo_call(PARALLEL_NONE, 0, 0, 0, CALL_PARALLEL);
  for (int index = 0; index < CACHED_BLOCK_COUNT; index++)
    if (call->blocks[index])
      original_free(call->blocks[index], 0, 0, 0);
}

static int hook_sem_getvalue(long semaphore, int *value) {
  if (!IS_SHARED_SEMAPHORE(semaphore))
    return original_sem_getvalue(semaphore, (long)value, 0, 0);
  *value = issue_pseudo_call(semaphore, 0, 0, 0, CALL_SEMAPHORE_VALUE);
  return CLEAR_CALL_RESIDUE(0);
}

// Gives defaults to variables that libraries read. The script's environment does not change.
#define MATCH_VARIABLE(variable, value, bit) HAS_FEATURE(bit) && is_equal(name, variable) ? value:
static __attribute__((noipa)) const char *get_variable(const char *name) {
  // OpenBLAS's threads spin for each other, so it gets one even if the script asks for more. It
  // reads these two variables in this order, and other callers get the real value.
  static bool is_called_by_openblas;
  is_called_by_openblas |=
      is_equal(name, "OPENBLAS_THREAD_TIMEOUT") && HAS_FEATURE(FEATURE_SERIAL_BLAS);
  if (is_equal(name, "OPENBLAS_NUM_THREADS") && EXCHANGE(is_called_by_openblas, false))
    return "1";
  return (char *)original_getenv((long)name, 0, 0, 0) ?: DEFAULT_VARIABLES(MATCH_VARIABLE) NULL;
}

// Compares with immediate operands, so it needs no stack and no address of the shim.
static inline __attribute__((always_inline)) bool has_prefix_literal(const char *name,
                                                                     const char *prefix) {
#pragma GCC unroll 32
  for (size_t index = 0; index < __builtin_strlen(prefix); index++)
    if (name[index] != prefix[index])
      return false;
  return true;
}

// Makes only tail calls, so most names leave the stack as it is without recording.
#define HAS_VARIABLE_PREFIX(variable, ...) || has_prefix_literal(name, variable)
static const char *hook_getenv(const char *name) {
  if (!HAS_FEATURE(FEATURE_HIDDEN_FRAMES) || has_prefix_literal(name, "OPENBLAS_")
                                                 DEFAULT_VARIABLES(HAS_VARIABLE_PREFIX))
    return get_variable(name);
  return (char *)original_getenv((long)name, 0, 0, 0);
}

// The unwinder of libgcc gets the tables for an address from this function of glibc 2.35.
static int hook__dl_find_object(uint64_t address, uint64_t *result) {
  if (!is_shim_address(address))
    return original__dl_find_object(address, (long)result, 0, 0);
  uint64_t start = (uint64_t)__ehdr_start,
           table = start + find_segment(__ehdr_start, PT_GNU_EH_FRAME)->p_offset,
           found[] = {0, start, (uint64_t)_end, 0, table}; // struct dl_find_object
  memcpy(result, found, sizeof found);
  return 0;
}

static long map_buffer(size_t size) {
  return (long)((typeof(mmap) *)(void *)original_mmap)(NULL, size, PROT_READ | PROT_WRITE,
                                                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

// Omits the frames of hooks. An unwinder that lacks their tables finds no other frame, and is
// called again without this one.
static long hook_backtrace(uint64_t *frames, int max_count) {
  enum { MAX_HOOK_FRAME_COUNT = 32 };
  long capacity = (long)max_count + MAX_HOOK_FRAME_COUNT, size = capacity * sizeof *frames,
       count = 0;
  long buffer = max_count > 0 ? map_buffer(size) : -1;
  if (buffer != -1) {
    int found_count = original_backtrace(buffer, MIN(capacity, INT32_MAX), 0, 0);
    for (uint64_t *frame = (uint64_t *)buffer; found_count-- > 0 && count < max_count; frame++)
      if (!is_shim_address(*frame))
        frames[count++] = *frame;
    original_munmap(buffer, size, 0, 0); // a pseudo-call is unsafe after stop_recording
  }
  return count ? CLEAR_CALL_RESIDUE(count) : original_backtrace((long)frames, max_count, 0, 0);
}

static long set_errno(long result) {
  if (result < 0)
    *(int *)CLEAR_CALL_RESIDUE(original___errno_location(0, 0, 0, 0)) = -result;
  return result < 0 ? -1 : result;
}

// Copies up to size bytes with recorded reads and writes, and stops after a short read. Returns
// their count or an error.
static long copy_bytes(int source, long *source_offset, int target, long *target_offset,
                       size_t size) {
  long buffer = map_buffer(COPY_BUFFER_SIZE);
  if (buffer == -1)
    return -ENOMEM;
  long total = 0, result = 0;
  for (long count = COPY_BUFFER_SIZE; count == COPY_BUFFER_SIZE && (size_t)total < size;) {
    result = count = issue_pseudo_call(source, buffer, MIN(size - total, COPY_BUFFER_SIZE),
                                       source_offset ? *source_offset + total : 0,
                                       source_offset ? SYS_pread64 : SYS_read);
    long done = 0;
    while (done < count &&
           (result = issue_pseudo_call(target, buffer + done, count - done,
                                       target_offset ? *target_offset + total + done : 0,
                                       target_offset ? SYS_pwrite64 : SYS_write)) > 0)
      done += result;
    if (done < count && !source_offset)
      issue_pseudo_call(source, done - count, SEEK_CUR, 0, SYS_lseek);
    total += count = done;
  }
  issue_pseudo_call(buffer, COPY_BUFFER_SIZE, 0, 0, SYS_munmap);
  if (source_offset)
    *source_offset += total;
  if (target_offset)
    *target_offset += total;
  return total ?: result;
}

size_t recorded_copy_size;

// The system call is disabled, since no event would have its bytes. The pseudo-call copies none.
static long hook_copy_file_range(int source, long *source_offset, int target, long *target_offset,
                                 size_t size, unsigned flags) {
  struct stat from, to;
  if (issue_pseudo_call(source, (long)&from, 0, 0, SYS_fstat) ||
      issue_pseudo_call(target, (long)&to, 0, 0, SYS_fstat))
    return set_errno(-EBADF);
  if (!flags && HAS_FEATURE(FEATURE_CHECKED_COPIES) &&
      set_errno(issue_pseudo_call(source, (long)source_offset, target, (long)target_offset,
                                  SYS_copy_file_range)))
    return -1;
  if (flags || !S_ISREG(from.st_mode) || !S_ISREG(to.st_mode))
    return set_errno(-EINVAL);
  long start =
      source_offset ? *source_offset : issue_pseudo_call(source, 0, SEEK_CUR, 0, SYS_lseek);
  size_t limit = from.st_size ?: COPY_BUFFER_SIZE, remaining_size = limit;
  if (from.st_ino == to.st_ino && from.st_dev == to.st_dev) {
    long distance = start - (target_offset ? *target_offset
                                           : issue_pseudo_call(target, 0, SEEK_CUR, 0, SYS_lseek));
    if ((size_t)MAX(distance, -distance) < MIN(size, (size_t)MAX(from.st_size - start, 0)))
      return set_errno(-EINVAL);
    if (distance < 0 && from.st_size - start >= COPY_BUFFER_SIZE) // or a later read gets the copy
      remaining_size = from.st_size - start;
  }
  if (issue_pseudo_call(target, F_GETFL, 0, 0, SYS_fcntl) & O_APPEND)
    return set_errno(-EBADF);
  limit = MIN(limit, MAX(remaining_size, recorded_copy_size));
  return CLEAR_CALL_RESIDUE(
      set_errno(copy_bytes(source, source_offset, target, target_offset, MIN(size, limit))));
}

// memcpy is an indirect function: its symbol is a resolver, which returns the implementation.
DEFINE_HOOK(STEP, copy, , )
static function *copy_stub;
static function *hook_memcpy(void) {
  original_copy = (function *)original_memcpy(0, 0, 0, 0);
  return CLEAR_CALL_RESIDUE(copy_stub);
}

// Each hook takes the first library that defines its function. A null hook only looks that up.
static void hook_function(char *image, size_t size, function **original, const char *name,
                          void *hook) {
  if (*original)
    return;
  char *stub = NULL;
  for (Elf64_Sym *symbol = NULL; (symbol = find_symbol(image, size, name, symbol));) {
    if ((ELF64_ST_TYPE(symbol->st_info) == STT_GNU_IFUNC) != (hook == hook_memcpy))
      continue;
    unhooked_image = NULL;
    if (!*original) {
      *original = (function *)(image + symbol->st_value);
      stub = hook ? create_hook_stub(hook, *original) : NULL;
      if (hook == hook_memcpy)
        copy_stub = create_hook_stub(hook_copy, *original);
    }
    if (hook && *original == (function *)(image + symbol->st_value))
      symbol->st_value = stub - image;
  }
}
#define INSTALL_HOOK(kind, name, symbol, condition, ...)                                           \
  if (condition)                                                                                   \
    hook_function(image, size, &original_##name, symbol, hook_##name);

// Returns false if the symbols are in code that may not be written, as under PR_SET_MDWE.
bool hook_library(char *address, size_t length, uint64_t offset) {
  char *image = unhooked_image = offset ? unhooked_image : address;
  size_t size = address + length - image;
  const Elf64_Phdr *first_segment =
      !image || memcmp(image, ELFMAG, SELFMAG) ? NULL : find_segment(image, PT_LOAD);
  if (!first_segment)
    return true;
  int protection = PROT_READ | (first_segment->p_flags & PF_X ? PROT_EXEC : 0);
  if (INVOKE(SYS_mprotect, image, first_segment->p_filesz, protection | PROT_WRITE)) {
    unhooked_image = NULL;
    return false;
  }
  find_common_pages(image, size);
  mapped_size = offset ? size : 0;
  begin_hook_stubs();
  HOOKED_FUNCTIONS(INSTALL_HOOK)
  end_hook_stubs();
  mapped_size = 0;
  INVOKE(SYS_mprotect, image, first_segment->p_filesz, protection);
  return true;
}
