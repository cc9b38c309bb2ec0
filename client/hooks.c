// Interposes the few library functions whose effects no system call shows: TLS
// plaintext, the TLS library's random bytes, and semaphores in shared memory.
//
// When the dynamic loader has mapped a library, and before it resolves any symbol, the
// library's symbol table is rewritten to point here. The hooks run as part of the
// script, on its stack, and issue pseudo-calls.
#include "shim.h"

typedef int function(long, long, long, long);

enum { SSL_READ, SSL_WRITE, SSL_READ_EX, SSL_WRITE_EX, SSL_GET_FD, RAND_BYTES, RAND_PRIVATE_BYTES, RAND_BYTES_EX, RAND_PRIVATE_BYTES_EX,
       SEM_WAIT, SEM_TRYWAIT, SEM_TIMEDWAIT, SEM_CLOCKWAIT, SEM_POST, SEM_GETVALUE, ERRNO_LOCATION, FUNCTION_COUNT };
static function *originals[FUNCTION_COUNT];

static const Elf64_Phdr *find_segment(const char *image, uint32_t type) {
  const Elf64_Ehdr *header = (void *)image;
  const Elf64_Phdr *segments = (void *)(image + header->e_phoff);
  for (int index = 0; index < header->e_phnum; index++)
    if (segments[index].p_type == type) return &segments[index];
  return NULL;
}

// Returns the first definition of name that follows after, using the GNU hash table.
// image is a mapping of size bytes in which addresses equal file offsets up to the symbol table.
Elf64_Sym *find_symbol(const char *image, size_t size, const char *name, const Elf64_Sym *after) {
  const Elf64_Phdr *dynamic = find_segment(image, PT_DYNAMIC), *first_segment = find_segment(image, PT_LOAD);
  const uint32_t *table = NULL;
  const char *strings = NULL;
  Elf64_Sym *symbols = NULL;
  if (!dynamic || !first_segment || dynamic->p_offset + dynamic->p_filesz > size) return NULL;
  for (const Elf64_Dyn *entry = (void *)(image + dynamic->p_offset); entry->d_tag; entry++) {
    void *address = entry->d_un.d_ptr < MIN(size, first_segment->p_filesz) ? (void *)image + entry->d_un.d_ptr : NULL;
    if (entry->d_tag == DT_GNU_HASH) table = address;
    if (entry->d_tag == DT_STRTAB) strings = address;
    if (entry->d_tag == DT_SYMTAB) symbols = address;
  }
  if (!table || !strings || !symbols) return NULL;
  uint32_t hash = 5381;
  for (const char *character = name; *character; character++) hash = hash * 33 + *character;
  const uint32_t *buckets = table + 4 + 2 * table[2], *chain = buckets + table[0] - table[1];
  for (uint32_t index = buckets[hash % table[0]]; index; index = chain[index] & 1 ? 0 : index + 1)
    if (&symbols[index] > after && (chain[index] | 1) == (hash | 1) && symbols[index].st_shndx && is_equal(strings + symbols[index].st_name, name))
      return &symbols[index];
  return NULL;
}

static int report_plaintext(int call, long session, long buffer, long size, int result) {
  if (result > 0 && size) issue_pseudo_call(session, originals[SSL_GET_FD](session, 0, 0, 0), buffer, size, call);
  return result;
}

#define DEFINE_TLS_HOOKS(name, index, extended_index, call)                          \
  static int hook_##name(long session, long buffer, long size) {                     \
    int result = originals[index](session, buffer, size, 0);                         \
    return report_plaintext(call, session, buffer, result, result);                  \
  }                                                                                  \
  static int hook_##name##_ex(long session, long buffer, long size, size_t *count) { \
    int result = originals[extended_index](session, buffer, size, (long)count);      \
    return report_plaintext(call, session, buffer, result > 0 ? *count : 0, result); \
  }
DEFINE_TLS_HOOKS(ssl_read, SSL_READ, SSL_READ_EX, CALL_TLS_READ)
DEFINE_TLS_HOOKS(ssl_write, SSL_WRITE, SSL_WRITE_EX, CALL_TLS_WRITE)

// The generator also runs during replay, so that it allocates the same memory, and its output is then replaced.
#define DEFINE_RANDOM_HOOK(name, index, buffer, size)                          \
  static int name(long a, long b, long c, long d) {                            \
    int result = originals[index](a, b, c, d);                                 \
    if (result > 0) issue_pseudo_call(buffer, size, 0, 0, CALL_RANDOM_BYTES);  \
    return result;                                                             \
  }
DEFINE_RANDOM_HOOK(hook_random, RAND_BYTES, a, (int)b)
DEFINE_RANDOM_HOOK(hook_private_random, RAND_PRIVATE_BYTES, a, (int)b)
DEFINE_RANDOM_HOOK(hook_random_ex, RAND_BYTES_EX, b, c)
DEFINE_RANDOM_HOOK(hook_private_random_ex, RAND_PRIVATE_BYTES_EX, b, c)

// The third word of glibc's sem_t is nonzero if other processes may use it.
static bool is_shared_semaphore(long semaphore) { return ((int *)semaphore)[2]; }

static int issue_semaphore_call(int call, long semaphore, long clock, long deadline) {
  long result = issue_pseudo_call(semaphore, clock, deadline, 0, call);
  if (!is_error(result)) return result;
  *((int *(*)(void))(void *)originals[ERRNO_LOCATION])() = -result;
  return -1;
}

#define DEFINE_SEMAPHORE_HOOK(name, index, call, clock, deadline)                    \
  static int name(long semaphore, long b, long c) {                                  \
    if (!is_shared_semaphore(semaphore)) return originals[index](semaphore, b, c, 0); \
    return issue_semaphore_call(call, semaphore, clock, deadline);                   \
  }
DEFINE_SEMAPHORE_HOOK(hook_wait, SEM_WAIT, CALL_SEMAPHORE_WAIT, CLOCK_MONOTONIC, 0)
DEFINE_SEMAPHORE_HOOK(hook_try_wait, SEM_TRYWAIT, CALL_SEMAPHORE_WAIT, -1, 0)
DEFINE_SEMAPHORE_HOOK(hook_timed_wait, SEM_TIMEDWAIT, CALL_SEMAPHORE_WAIT, CLOCK_REALTIME, b)
DEFINE_SEMAPHORE_HOOK(hook_clock_wait, SEM_CLOCKWAIT, CALL_SEMAPHORE_WAIT, (int)b, c)
DEFINE_SEMAPHORE_HOOK(hook_post, SEM_POST, CALL_SEMAPHORE_POST, 0, 0)

static int hook_get_value(long semaphore, int *value) {
  if (!is_shared_semaphore(semaphore)) return originals[SEM_GETVALUE](semaphore, (long)value, 0, 0);
  *value = issue_semaphore_call(CALL_SEMAPHORE_VALUE, semaphore, 0, 0);
  return 0;
}

// Only the first library that defines a function is hooked. A null hook only looks the function up.
static void hook_function(char *image, size_t size, int index, const char *name, void *hook) {
  if (originals[index]) return;
  for (Elf64_Sym *symbol = NULL; (symbol = find_symbol(image, size, name, symbol));) {
    if (!originals[index]) originals[index] = (function *)(image + symbol->st_value);
    if (hook && originals[index] == (function *)(image + symbol->st_value)) symbol->st_value = (char *)hook - image;
  }
}

void hook_library(char *image, size_t size) {
  const Elf64_Phdr *first_segment = memcmp(image, ELFMAG, SELFMAG) ? NULL : find_segment(image, PT_LOAD);
  if (!first_segment || INVOKE(SYS_mprotect, image, first_segment->p_filesz, PROT_READ | PROT_WRITE)) return;
  hook_function(image, size, SSL_GET_FD, "SSL_get_fd", NULL);
  hook_function(image, size, SSL_READ, "SSL_read", hook_ssl_read);
  hook_function(image, size, SSL_WRITE, "SSL_write", hook_ssl_write);
  hook_function(image, size, SSL_READ_EX, "SSL_read_ex", hook_ssl_read_ex);
  hook_function(image, size, SSL_WRITE_EX, "SSL_write_ex", hook_ssl_write_ex);
  hook_function(image, size, RAND_BYTES, "RAND_bytes", hook_random);
  hook_function(image, size, RAND_PRIVATE_BYTES, "RAND_priv_bytes", hook_private_random);
  hook_function(image, size, RAND_BYTES_EX, "RAND_bytes_ex", hook_random_ex);
  hook_function(image, size, RAND_PRIVATE_BYTES_EX, "RAND_priv_bytes_ex", hook_private_random_ex);
  hook_function(image, size, ERRNO_LOCATION, "__errno_location", NULL);
  hook_function(image, size, SEM_WAIT, "sem_wait", hook_wait);
  hook_function(image, size, SEM_TRYWAIT, "sem_trywait", hook_try_wait);
  hook_function(image, size, SEM_TIMEDWAIT, "sem_timedwait", hook_timed_wait);
  hook_function(image, size, SEM_CLOCKWAIT, "sem_clockwait", hook_clock_wait);
  hook_function(image, size, SEM_POST, "sem_post", hook_post);
  hook_function(image, size, SEM_GETVALUE, "sem_getvalue", hook_get_value);
  INVOKE(SYS_mprotect, image, first_segment->p_filesz, PROT_READ | (first_segment->p_flags & PF_X ? PROT_EXEC : 0));
}
