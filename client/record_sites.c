// Patches the sites of each file that is mapped, and executes their instructions.
// internal/capture/sites describes the table and the requests that fill it.
#include "record.h"
#include <cpuid.h>

static const struct table_header *table;

// Maps the current table, which the agent replaces when it is full.
void map_site_table(int kept_descriptor) {
  long descriptor = INVOKE(SYS_open, own_paths[PATH_SITE_TABLE], O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && !kept_descriptor)
    return;
  long address =
      INVOKE(SYS_mmap, table, SITE_TABLE_SIZE, PROT_READ, MAP_SHARED | (table ? MAP_FIXED : 0),
             descriptor < 0 ? kept_descriptor + KEPT_TABLE : descriptor, 0);
  INVOKE(SYS_close, descriptor);
  if (is_error(address))
    return;
  table = (const struct table_header *)address;
  if (!table->processor.leaf_count)
    return;
  processor = &table->processor;
  INVOKE(SYS_arch_prctl, ARCH_SET_CPUID, 0); // for generated code, if the processor supports it
}

static bool match_samples(int descriptor, const struct table_entry *entry) {
  const struct file_sample *sample = (const struct file_sample *)(entry + 1);
  for (; (void *)sample < (void *)(entry + 1) + entry->site_count * sizeof(struct site); sample++) {
    uint8_t content[sizeof sample->content] = {0};
    if (!IS_PERMITTED(QUERIES) ||
        INVOKE(SYS_pread64, descriptor, content, sizeof content, sample->offset) < 0 ||
        memcmp(content, sample->content, sizeof content))
      return false;
  }
  return true;
}

static const struct table_entry *find_entry(int descriptor, const struct stat *status) {
  const struct table_entry *samples = NULL; // of the next entry
  struct file_version version = {status->st_dev, status->st_ino, status->st_size,
                                 TO_NANOSECONDS(status->st_ctim)};
  for (size_t offset = sizeof *table, size = table ? LOAD(table->size) : 0; offset < size;) {
    const struct table_entry *entry = (void *)table + offset;
    if (entry->version.inode == version.inode &&
        !memcmp(&entry->version, &version, sizeof version) &&
        (!samples || match_samples(descriptor, samples)))
      return entry;
    samples = entry->version.size < 0 ? entry : NULL;
    offset += sizeof *entry;
    if (entry->site_count != UNSCANNED)
      offset += entry->site_count * sizeof(struct site);
  }
  return NULL;
}

// Returns the entry of a file, which the agent scans if need be, or NULL. After one timeout no
// process of the script waits again.
const struct table_entry *request_entry(int descriptor, const struct stat *status) {
  const struct table_entry *entry = find_entry(descriptor, status);
  if (entry || !HAS_FEATURE(FEATURE_INSTRUCTIONS) ||
      ring->scan_timeout <= UNANSWERED_MARK_TIMEOUT || !IS_PERMITTED(AGENT))
    return entry;
  if (!request_scan(descriptor))
    STORE(ring->scan_timeout, 0);
  map_site_table(0);
  return find_entry(descriptor, status);
}

// Patches all sites or none. base is where the file's first byte would be mapped.
static bool patch_sites(const struct site *first, const struct site *limit, uint64_t base,
                        int protection) {
  uint64_t start = 0, end = 0;
  for (const struct site *site = first; site < limit; site++) {
    if (site->is_identity && !processor)
      continue;
    end = base + site->offset + 1;
    start = start ?: ROUND_DOWN(end - 1, PAGE_SIZE);
  }
  if (!end)
    return true;
  if (!IS_PERMITTED(REMAPPING) ||
      INVOKE(SYS_mprotect, start, end - start, protection | PROT_READ | PROT_WRITE))
    return false;
  for (const struct site *site = first; site < limit; site++)
    if (!site->is_identity || processor)
      *(uint8_t *)(base + site->offset) =
          site->is_key_schedule && HAS_FEATURE(FEATURE_AES_KEYS) ? RECORDED_OPCODE : site->value;
  INVOKE(SYS_mprotect, start, end - start, protection);
  return true;
}

OUT_OF_LINE void add_sites(struct thread *thread, const struct call *call,
                           const struct stat *status) {
  uint64_t protection = call->arguments[2], offset = call->arguments[5];
  bool is_code = protection & PROT_EXEC;
  const struct table_entry *entry =
      is_code ? request_entry(call->arguments[4], status) : find_entry(call->arguments[4], status);
  if (entry && entry->site_count != UNSCANNED) {
    const struct site *first = (const struct site *)(entry + 1), *end = first + entry->site_count;
    while (first < end && first->offset < offset)
      first++;
    while (first < end && end[-1].offset - offset >= ROUND_UP(call->arguments[1], PAGE_SIZE))
      end--;
    if (first == end)
      return;
    if (patch_sites(first, end, call->result - offset, protection))
      return write_buffer(thread, ROLE_SITES, first, (end - first) * sizeof *first);
  }
  if (is_code)
    write_buffer(thread, ROLE_UNSCANNED, NULL, 0);
}

OUT_OF_LINE long execute_instruction(UNUSED struct record_thread *thread, struct call *call) {
  const uint64_t *arguments = call->arguments;
  uint32_t *results = memset((void *)arguments[3], 0, 4 * sizeof *results);
  switch (arguments[0]) {
    INSTRUCTION_CASES
  default:
    if (processor)
      find_leaf(arguments[1], arguments[2], results);
    else
      __cpuid_count(arguments[1], arguments[2], results[0], results[1], results[2], results[3]);
  }
  return 0;
}
