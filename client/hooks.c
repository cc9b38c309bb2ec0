// Interposes the few library functions whose effects no system call shows: TLS
// plaintext, the TLS library's random bytes, semaphores in shared memory, and a thread's progress.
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

// Returns the first definition of name that follows after, using the GNU hash table.
// image is a mapping of size bytes in which addresses equal file offsets up to the symbol table.
static Elf64_Sym *find_symbol(const char *image, size_t size, const char *name,
                              const Elf64_Sym *after) {
  const Elf64_Phdr *dynamic = find_segment(image, PT_DYNAMIC),
                   *first_segment = find_segment(image, PT_LOAD);
  const uint32_t *table = NULL;
  const char *strings = NULL;
  Elf64_Sym *symbols = NULL;
  if (!dynamic || !first_segment || dynamic->p_offset + dynamic->p_filesz > size)
    return NULL;
  for (const Elf64_Dyn *entry = (void *)(image + dynamic->p_offset); entry->d_tag; entry++) {
    void *address = entry->d_un.d_ptr < MIN(size, first_segment->p_filesz)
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

// Issues a pseudo-call after a function has succeeded. The random generator thus also runs
// during replay, where it allocates the same memory, and its output is then replaced.
#define DEFINE_RESULT_HOOK(name, ...)                                                              \
  static int hook_##name(long a, long b, long c, long d) {                                         \
    int result = original_##name(a, b, c, d);                                                      \
    if (result > 0)                                                                                \
      issue_pseudo_call(__VA_ARGS__);                                                              \
    return result;                                                                                 \
  }
#define DEFINE_TLS_HOOK(name, size, call)                                                          \
  DEFINE_RESULT_HOOK(name, a, (int)original_SSL_get_fd(a, 0, 0, 0), b, size, call)
#define DEFINE_RANDOM_HOOK(name, buffer, size)                                                     \
  DEFINE_RESULT_HOOK(name, buffer, size, 0, size, CALL_RANDOM_BYTES)

// The third word of glibc's sem_t is nonzero if other processes may use it.
static bool is_shared_semaphore(long semaphore) { return ((int *)semaphore)[2]; }

#define DEFINE_SEMAPHORE_HOOK(name, call, clock, deadline)                                         \
  static int hook_##name(long a, long b, long c) {                                                 \
    if (!is_shared_semaphore(a))                                                                   \
      return original_##name(a, b, c, 0);                                                          \
    long result = issue_pseudo_call(a, clock, deadline, 0, call);                                  \
    if (!result)                                                                                   \
      return 0;                                                                                    \
    *(int *)original___errno_location(0, 0, 0, 0) = -result;                                       \
    return -1;                                                                                     \
  }

// A call of a few frequent functions is a step, at which a thread can be preempted so that replay
// finds the same point. Setting the sign bit of step_count requests that. The step then begins
// again.
static __attribute__((noipa, cold)) long preempt_step(long a, long b, long c, function *hook) {
  issue_pseudo_call(true, 0, 0, 0, CALL_PREEMPT);
  return hook(a, b, c, 0);
}
#define DEFINE_STEP_HOOK(name, ...)                                                                \
  static long hook_##name(long a, long b, long c, long d) {                                        \
    bool is_requested;                                                                             \
    __asm__ volatile("incq %%gs:%c1" : "=@ccs"(is_requested) : "i"(THREAD_STEP_COUNT));            \
    return is_requested ? preempt_step(a, b, c, hook_##name) : original_##name(a, b, c, d);        \
  }

#define DEFINE_LOOKUP_HOOK(name, ...) static void *const hook_##name = NULL;
#define DEFINE_CUSTOM_HOOK(...)
#define DEFINE_HOOK(kind, name, feature, ...)                                                      \
  static function *original_##name;                                                                \
  DEFINE_##kind##_HOOK(name, __VA_ARGS__)
HOOKED_FUNCTIONS(DEFINE_HOOK)

static int hook_sem_getvalue(long semaphore, int *value) {
  if (!is_shared_semaphore(semaphore))
    return original_sem_getvalue(semaphore, (long)value, 0, 0);
  *value = issue_pseudo_call(semaphore, 0, 0, 0, CALL_SEMAPHORE_VALUE);
  return 0;
}

// Gives defaults to variables that libraries read. The script's environment does not change.
#define MATCH_VARIABLE(variable, value) is_equal(name, variable) ? value:
static const char *hook_getenv(const char *name) {
  return (char *)original_getenv((long)name, 0, 0, 0) ?: DEFAULT_VARIABLES(MATCH_VARIABLE) NULL;
}

// memcpy is an indirect function: its symbol is a resolver, which returns the implementation.
DEFINE_HOOK(STEP, copy, 0)
static function *hook_memcpy(void) {
  original_copy = (function *)original_memcpy(0, 0, 0, 0);
  return hook_copy;
}

// Only the first library that defines a function is hooked. A null hook only looks the function up.
static void hook_function(char *image, size_t size, function **original, const char *name,
                          void *hook) {
  if (*original)
    return;
  for (Elf64_Sym *symbol = NULL; (symbol = find_symbol(image, size, name, symbol));) {
    if ((ELF64_ST_TYPE(symbol->st_info) == STT_GNU_IFUNC) != (hook == hook_memcpy))
      continue;
    if (!*original)
      *original = (function *)(image + symbol->st_value);
    if (hook && *original == (function *)(image + symbol->st_value))
      symbol->st_value = (char *)hook - image;
  }
}
#define INSTALL_HOOK(kind, name, feature, ...)                                                     \
  if (HAS_FEATURE(feature))                                                                        \
    hook_function(image, size, &original_##name, #name, hook_##name);

void hook_library(char *image, size_t size) {
  const Elf64_Phdr *first_segment =
      memcmp(image, ELFMAG, SELFMAG) ? NULL : find_segment(image, PT_LOAD);
  if (!first_segment ||
      INVOKE(SYS_mprotect, image, first_segment->p_filesz, PROT_READ | PROT_WRITE))
    return;
  find_common_pages(image, size);
  HOOKED_FUNCTIONS(INSTALL_HOOK)
  INVOKE(SYS_mprotect, image, first_segment->p_filesz,
         PROT_READ | (first_segment->p_flags & PF_X ? PROT_EXEC : 0));
}
