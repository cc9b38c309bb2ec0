// Records changes of mapped memory that the script's own stores do not explain: those of a write
// to the file, of another mapping and of another process.
//
// A small mapping has a shadow copy of what replay holds there. The two are compared around each
// call through which the script can learn of a change, and each difference is a
// CALL_MAPPED_CHANGE. Of a large mapping, what the process writes to the file is recorded, and a
// shared one of up to SHARED_FILE_MAX_SIZE is compared when the process has waited for a child.
// One that may be a daemon's cache is also compared after each receive or wait. Beyond a time
// budget, only the pages of writable shared memory that have lately changed are compared.
//
// That misses a change between two calls. Where the protocol on the memory is known to tolerate a
// delay, the script gets a private view instead, which changes only at calls: its stores reach the
// shared memory before a call, and those of others reach the view after it. These are the first
// region of SQLite's WAL index and a packet ring; journal/mappings.md has the argument.
//
// A view is polled if its user may read it without a synchronizing call: a packet ring, and the WAL
// index of a process with several connections, which share their file locks.
#include "record.h"

struct mapping {
  uint64_t address, size;
  uint64_t device, inode, file_start; // the last is where the file's first byte would be mapped
  uint64_t
      shadow_size; // 0 if the mapping is not compared, and over MAX_WATCHED_SIZE if it is large
  uint64_t comparison_count, next_ticks; // the latter is when a mapping has a budget again
  char *shadow;
  char *source;                 // the shared memory, if address is a view of it
  int socket;                   // the descriptor of a packet ring plus 1, or 0
  uint8_t *connection_count;    // of a WAL index
  const struct thread *creator; // of a WAL index, until its next call
  bool has_barriers;            // see observe_mutex
  bool is_shared, is_writable;
  bool is_stale;   // what replay holds is unknown
  bool is_settled; // its file is old and not open for writing, and it has not changed
  bool is_cache, has_changed;
  bool is_over_budget;  // the last comparison covered only the hot_pages
  bool has_cold_change; // the last comparison found one in another page
  uint8_t hot_page_count;
  uint16_t hot_pages[HOT_PAGE_COUNT]; // their indexes
};

static struct mapping mappings[WATCHED_MAPPING_COUNT] SPARSE;
int mapping_count;
static bool is_refresh_requested, needs_barriers;
bool has_polled_view, has_sqlite_lock;

// Returns how often the log of a database was opened since its index was last unmapped, up to 2.
// path is that of either file. A hash collision only makes a view polled.
static uint8_t *find_connection_count(const char *path) {
  static uint8_t counts[64];
  uint32_t hash = 0;
  for (const char *name = get_file_name(path); name[sizeof WAL_SUFFIX - 1]; name++)
    hash = hash * 33 + *name;
  return &counts[hash % sizeof counts];
}

void count_wal_open(const char *path) {
  uint8_t *count = find_connection_count(path);
  *count += *count < 2;
}

static bool is_polled(const struct mapping *mapping) {
  return mapping->source && (mapping->socket || *mapping->connection_count > 1);
}

bool is_in_shared_mapping(uint64_t address) {
  for (struct mapping *mapping = mappings; mapping < mappings + mapping_count; mapping++)
    if (mapping->is_shared && address - mapping->address < mapping->size)
      return true;
  return false;
}

// SQLite and glibc's client of nscd make ordinary calls if they cannot map their file. Those are
// exact at any size and with any other writer, and inference sees them.
OUT_OF_LINE long execute_shared_mmap(struct record_thread *thread, struct call *call) {
  char header[sizeof SQLITE_HEADER] = {0};
  int flags = get_descriptor_flags(thread->process, call->arguments[4]);
  if (IS_PERMITTED(QUERIES) && flags & (DESCRIPTOR_RECEIVED | DESCRIPTOR_SQLITE))
    INVOKE(SYS_pread64, call->arguments[4], header, sizeof header, 0);
  if ((flags & DESCRIPTOR_RECEIVED && *(uint64_t *)header == NSCD_HEADER) ||
      (flags & DESCRIPTOR_SQLITE && has_sqlite_lock &&
       !memcmp(header, SQLITE_HEADER, sizeof header)))
    return -ENODEV;
  return invoke_call(thread);
}

// A policy such as systemd's MemoryDenyWriteExecute forbids that.
static bool may_map_writable_code(void) {
  long address = INVOKE(SYS_mmap, 0, PAGE_SIZE, PROT_READ | PROT_WRITE | PROT_EXEC,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return !is_error(address) && !INVOKE(SYS_munmap, address, PAGE_SIZE);
}

// .NET and Erlang map each page of their code twice, unless they cannot extend the file that holds
// them. They then map it once, both writable and executable.
OUT_OF_LINE long execute_memfd_create(struct record_thread *thread, uint64_t text, uint64_t flags) {
  char name[sizeof DOUBLE_MAPPED_FILE];
  bool is_erlang = has_prefix(get_file_name(executable_path), ERLANG_PROGRAM_PREFIX);
  if (copy_checked(name, (void *)text, sizeof name) < 0 ||
      !is_equal(name, is_erlang ? ERLANG_CODE_FILE : DOUBLE_MAPPED_FILE) ||
      !may_map_writable_code())
    return invoke_call(thread);
  long descriptor = INVOKE(SYS_memfd_create, name, flags | MFD_ALLOW_SEALING);
  INVOKE(SYS_fcntl, descriptor, F_ADD_SEALS, F_SEAL_GROW);
  return descriptor;
}

void detect_sqlite_lock(struct record_thread *thread, struct call *call) {
  if (READ_FIELD(struct flock, call->arguments[2], l_start) == SQLITE_LOCK_OFFSET) {
    has_sqlite_lock = true;
    add_descriptor_flag(thread->process, call->arguments[0], DESCRIPTOR_SQLITE);
  }
}

// A second connection takes no lock of its own. Each opens the database with O_NOFOLLOW and reads
// its header.
OUT_OF_LINE long execute_header_read(struct record_thread *thread, struct call *call) {
  long result = invoke_call(thread);
  if (result >= 0 && IS_PERMITTED(QUERIES) &&
      INVOKE(SYS_fcntl, call->arguments[0], F_GETFL) & O_NOFOLLOW)
    add_descriptor_flag(thread->process, call->arguments[0], DESCRIPTOR_SQLITE);
  return result;
}

static bool is_small(const struct mapping *mapping) {
  return mapping->shadow_size == MAX_WATCHED_SIZE;
}

// Adds a range that is like model, and returns whether it has a shadow.
static bool add_mapping(struct mapping model, uint64_t start, uint64_t end) {
  if (mapping_count == WATCHED_MAPPING_COUNT || start >= end)
    return false;
  model.shadow = (char *)INVOKE(SYS_mmap, 0, model.shadow_size, OWN_PROTECTION,
                                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (is_error((long)model.shadow))
    model.shadow_size = 0;
  model.hot_page_count = 0;
  model.address = start;
  model.size = ROUND_UP(end - start, PAGE_SIZE);
  mappings[mapping_count++] = model;
  return model.shadow_size;
}

void protect_shadows(int protection) {
  for (struct mapping *mapping = mappings; mapping < mappings + mapping_count; mapping++)
    INVOKE(SYS_mprotect, mapping->shadow, mapping->shadow_size, protection);
}

static __attribute__((no_caller_saved_registers)) void observe_mutex(void);

// Replaces the mapping that call has just made by a view. Its content follows as changes.
OUT_OF_LINE bool create_view(const struct call *call, const struct stat *status, const char *path) {
  const uint64_t size = call->arguments[1], protection = call->arguments[2],
                 descriptor = call->arguments[4];
  struct mapping model = {.shadow_size = MAX(size, MAX_WATCHED_SIZE),
                          .socket = S_ISSOCK(status->st_mode) ? descriptor + 1 : 0,
                          .is_shared = true};
  model.inode = model.socket ? 0 : status->st_ino;
  model.connection_count = model.socket ? NULL : find_connection_count(path);
  if (!model.socket) {
    model.creator = get_thread();
    mutex_observer = observe_mutex;
  }
  model.source = (char *)INVOKE(SYS_mmap, 0, size, protection, MAP_SHARED, descriptor, 0);
  if (!is_error((long)model.source) && add_mapping(model, call->result, call->result + size))
    return INVOKE(SYS_mmap, call->result, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED,
                  -1, 0);
  INVOKE(SYS_munmap, model.source, size);
  return false;
}

// Returns whether it has written the content of the file that call mapped. That of a small one is
// empty, and follows as changes.
OUT_OF_LINE bool watch_mapping(struct thread *thread, const struct call *call,
                               const struct stat *status, size_t content_size, int actions) {
  bool is_cache = actions & ACTION_WATCH_CACHE && content_size > MAX_WATCHED_SIZE;
  struct mapping model = {.is_settled = actions & ACTION_WATCH_SETTLED,
                          .is_cache = is_cache,
                          .device = status->st_dev,
                          .inode = status->st_ino,
                          .file_start = call->result - call->arguments[5],
                          .is_shared = call->arguments[3] & MAP_SHARED,
                          .is_writable = call->arguments[2] & PROT_WRITE,
                          .is_stale = actions && !is_cache && content_size > MAX_WATCHED_SIZE};
  if (content_size <= (model.is_shared ? SHARED_FILE_MAX_SIZE : MAX_WATCHED_SIZE))
    model.shadow_size = MAX(ROUND_UP(content_size, PAGE_SIZE), MAX_WATCHED_SIZE);
  if (!HAS_FEATURE(FEATURE_MAPPED_CHANGES) ||
      !add_mapping(model, call->result, call->result + call->arguments[1]) || !actions ||
      model.is_stale)
    return false;
  char *shadow = mappings[mapping_count - 1].shadow;
  copy_checked(shadow, (void *)call->result, is_cache ? content_size : 0);
  write_buffer(thread, ROLE_FILE_CONTENT, shadow, is_cache ? content_size : 0);
  return true;
}

// Replaces a mapping by what remains of it after a call that unmapped or moved [start, end).
static void split_mapping(struct mapping *mapping, const struct call *call, uint64_t start,
                          uint64_t end) {
  struct mapping old = *mapping;
  *mapping = mappings[--mapping_count];
  if (old.shadow_size)
    INVOKE(SYS_munmap, old.shadow, old.shadow_size);
  if (old.source) { // the users of views unmap them whole
    INVOKE(SYS_munmap, old.source, old.size);
    for (mapping = mappings; mapping < mappings + mapping_count; mapping++)
      if (mapping->connection_count == old.connection_count)
        return;
    if (old.connection_count)
      *old.connection_count = 0;
    return;
  }
  old.is_stale = true;
  if (call->number == SYS_mremap) {
    struct mapping moved = old;
    moved.file_start += call->result - start;
    add_mapping(moved, call->result, call->result + call->arguments[2]);
    if (call->arguments[3] & MREMAP_DONTUNMAP)
      start = end = old.address;
  }
  add_mapping(old, old.address, start);
  add_mapping(old, end, old.address + old.size);
}

// Follows a call that succeeded in changing the address space.
OUT_OF_LINE void update_mappings(const struct call *call) {
  uint64_t start = call->number == SYS_mmap ? (uint64_t)call->result : call->arguments[0];
  uint64_t end = start + ROUND_UP(call->arguments[1], PAGE_SIZE);
  for (struct mapping *mapping = mappings + mapping_count; mapping-- > mappings;) {
    if (end <= mapping->address || start >= mapping->address + mapping->size)
      continue;
    if (call->number == SYS_mprotect)
      mapping->is_writable |= call->arguments[2] & PROT_WRITE && !mapping->source;
    else if (call->number == SYS_madvise)
      mapping->is_stale |= !mapping->is_shared || call->arguments[2] == MADV_REMOVE;
    else if (call->number != SYS_msync)
      split_mapping(mapping, call, start, end);
  }
}

static void write_change(struct record_thread *thread, uint64_t address, const void *content,
                         size_t size, bool is_after_call, bool is_gap) {
  begin_record(thread, KIND_INPUT, CALL_MAPPED_CHANGE, 2, ARGUMENTS(address, is_after_call), 0,
               false);
  write_buffer(&thread->base, ROLE_STRUCT, content, size);
  if (is_gap)
    write_buffer(&thread->base, ROLE_CHANGED_FILE, NULL, 0);
  end_record(thread);
}

// SQLite reads the fields of its header in a certain order, so those must be of one instant.
static bool read_page(const struct mapping *mapping, size_t offset, void *page) {
  const char *source = (mapping->source ?: (char *)mapping->address) + offset;
  uint64_t header[WAL_HEADER_SIZE / 8];
  do {
    if (copy_checked(page, source, PAGE_SIZE) < 0)
      return false;
  } while (mapping->source && !offset && copy_checked(header, source, sizeof header) >= 0 &&
           memcmp(header, page, sizeof header));
  return true;
}

// A full comparison adds pages to the second half, so that it displaces none that changes often.
static void mark_hot_page(struct mapping *mapping, uint16_t page) {
  int index = 0, count = mapping->hot_page_count;
  while (index < count && mapping->hot_pages[index] != page)
    index++;
  int target = index == count            ? MIN(count, HOT_PAGE_COUNT / 2)
               : mapping->is_over_budget ? 0
                                         : index;
  mapping->has_cold_change |= index == count;
  mapping->hot_page_count += index == count && count < HOT_PAGE_COUNT;
  for (index = MIN(index, HOT_PAGE_COUNT - 1); index > target; index--)
    mapping->hot_pages[index] = mapping->hot_pages[index - 1];
  mapping->hot_pages[target] = page;
}

// Returns false if the page is unreadable, as it is beyond the end of the file.
static bool record_page(struct record_thread *thread, struct mapping *mapping, size_t offset,
                        bool is_after_call) {
  uint64_t page[PAGE_SIZE / 8], *shadow = (uint64_t *)(mapping->shadow + offset);
  size_t first = 0, end = PAGE_SIZE / 8;
  if (!read_page(mapping, offset, page))
    return false;
  // A barrier lies between SQLite's reads of the two copies of the header, and it takes the write
  // lock if they differ. So the second copy gets another process's commit only at the next one.
  if (thread->is_at_barrier && mapping->source && !mapping->socket && !offset &&
      memcmp(page, shadow, WAL_HEADER_COPY_SIZE))
    memcpy((char *)page + WAL_HEADER_COPY_SIZE, shadow, WAL_HEADER_COPY_SIZE);
  while (!mapping->is_stale && first < end && page[first] == shadow[first])
    first++;
  if (first == end)
    return true;
  while (!mapping->is_stale && page[end - 1] == shadow[end - 1])
    end--;
  // The script may already have seen a change that did not happen during this call.
  bool is_late =
      mapping->is_cache || (mapping->comparison_count && !mapping->is_stale &&
                            !mapping->is_writable && (mapping->is_settled || !is_after_call));
  mapping->is_settled &= !mapping->comparison_count;
  mark_hot_page(mapping, offset / PAGE_SIZE);
  memcpy(shadow, page, PAGE_SIZE);
  if (mapping->source)
    memcpy((char *)mapping->address + offset, page, PAGE_SIZE);
  write_change(thread, mapping->address + offset + first * 8, page + first, (end - first) * 8,
               is_after_call, is_late && !EXCHANGE(mapping->has_changed, true));
  return true;
}

static void publish_word(const struct mapping *view, size_t index) {
  uint32_t word = ((uint32_t *)view->address)[index], *shadow = (uint32_t *)view->shadow + index;
  if (word != *shadow)
    STORE(((uint32_t *)view->source)[index], *shadow = word);
}

// Returns whether a store has only cleared one or both of the hash slots in a word.
static bool is_cleared(uint32_t old, uint32_t word) {
  return word != old && (!word || word == (old & 0xffff) || word == (old & 0xffff0000));
}

// Keeps the order on which SQLite relies if it is killed: it clears hash slots before page numbers
// and sets them after, and then writes the second copy of the header before the first. The status
// of a packet precedes its content, and is written last.
static void publish_stores(const struct mapping *view) {
  const uint32_t *words = (uint32_t *)view->address, *shadow = (uint32_t *)view->shadow;
  size_t count = view->size / 4, header_count = view->socket ? count : WAL_HEADER_SIZE / 4,
         index = header_count;
  while (index < count && words[index] == shadow[index])
    index++;
  for (size_t cleared = index < count && shadow[index] ? count : 0; cleared-- > index;)
    if (is_cleared(shadow[cleared], words[cleared]))
      publish_word(view, cleared);
  for (; index < count; index++)
    publish_word(view, index);
  for (index = header_count; index--;)
    publish_word(view, index);
}

// Gives the script the shared memory itself if other shared memory could tell it of a commit
// between two calls, unless the view can be refreshed at SQLite's barriers.
static void remove_unsafe_view(struct mapping *view) {
  for (struct mapping *other = mappings; other < mappings + mapping_count; other++) {
    if (other->source || !other->is_shared || other->is_settled || other->inode == view->inode ||
        !IS_PERMITTED(REMAPPING))
      continue;
    if (view->creator || view->has_barriers) {
      needs_barriers = true;
      return;
    }
    publish_stores(view);
    if (is_error(INVOKE(SYS_mremap, view->source, view->size, view->size,
                        MREMAP_MAYMOVE | MREMAP_FIXED, view->address)))
      return;
    view->source = NULL;
    view->is_writable = true;
    return;
  }
}

// Returns whether a polled view differs from its source in the WAL header or the first
// max_packet_size bytes of a packet ring.
static bool has_outdated_view(size_t max_packet_size) {
  for (struct mapping *view = mappings; view < mappings + mapping_count; view++) {
    uint64_t header[WAL_HEADER_SIZE / 8];
    if (is_polled(view) &&
        (view->socket ? memcmp(view->source, view->shadow, MIN(view->size, max_packet_size))
                      : copy_checked(header, view->source, sizeof header) >= 0 &&
                            memcmp(header, view->shadow, sizeof header)))
      return true;
  }
  return false;
}

// SQLite locks a mutex as its memory barrier before it trusts the header, unless it was built or
// configured without mutexes. Only its own code runs between the mapping and the next call, which
// shows that. A barrier at which the view is outdated becomes a call boundary, once.
static void observe_mutex(void) {
  struct record_thread *thread = (struct record_thread *)get_thread();
  if (thread->is_parallel || (thread->is_at_barrier && EXCHANGE(thread->is_at_barrier, false)))
    return;
  for (struct mapping *view = mappings; view < mappings + mapping_count; view++)
    view->has_barriers |= view->creator == &thread->base;
  if (needs_barriers && (thread->is_at_barrier = has_outdated_view(0)))
    REQUEST_STEP_PREEMPTION(thread);
}

// Runs for each preempt_after of CPU time. Returns whether the thread should reach a call boundary.
bool request_view_refresh(void) { return is_refresh_requested = has_outdated_view(SIZE_MAX); }

// Follows a call that does not synchronize mappings, but through which the script may learn of a
// commit.
OUT_OF_LINE void refresh_polled_views(struct record_thread *thread, const struct call *call) {
  if ((call->number >= CALL_SIGNAL && call->number != CALL_SEMAPHORE_VALUE) ||
      !(is_refresh_requested || has_outdated_view(0)))
    return;
  record_changes(thread, call, false);
  record_changes(thread, call, true);
}

// The comparison before a call takes in the script's own stores, which another process may undo
// during the call. In read-only memory it finds the changes that are a gap. Other threads may have
// stored to a view meanwhile.
OUT_OF_LINE void record_changes(struct record_thread *thread, const struct call *call,
                                bool is_after_call) {
  bool has_child_ended = is_after_call && call->number == SYS_wait4 && call->result > 0;
  bool may_wait = call->spec->flags & (FLAG_BLOCKING | FLAG_FORK);
  bool may_have_reply = call->spec->flags & (FLAG_RECEIVE | FLAG_DAEMON) &&
                        !(thread->descriptor_flags & DESCRIPTOR_LOCAL) &&
                        has_ring_room(thread->process, 0, CACHE_RING_PERCENT);
  has_polled_view = false;
  needs_barriers &= !is_after_call;
  for (struct mapping *mapping = mappings; mapping < mappings + mapping_count; mapping++) {
    if (!is_after_call && mapping->creator == &thread->base)
      mapping->creator = NULL;
    if (is_after_call && is_polled(mapping) && !mapping->socket)
      remove_unsafe_view(mapping);
    has_polled_view |= is_polled(mapping);
    if (mapping->socket && !is_refresh_requested &&
        !(call->spec->flags & (FLAG_DAEMON | FLAG_FORK)) &&
        (int)call->arguments[0] != mapping->socket - 1)
      continue;
    if (mapping->source && (!is_after_call || thread->process->last_thread_number))
      publish_stores(mapping);
    if (!(mapping->source || is_small(mapping) || has_child_ended ||
          (mapping->is_cache && may_have_reply)) ||
        (!is_after_call &&
         (mapping->is_writable ? !may_wait
                               : mapping->source || mapping->is_cache || mapping->is_settled)))
      continue;
    uint64_t ticks = __builtin_ia32_rdtsc();
    bool has_budget = mapping->is_shared && mapping->is_writable && is_small(mapping) &&
                      !mapping->connection_count && mapping->size > HOT_PAGE_COUNT * PAGE_SIZE;
    bool is_early = !mapping->is_stale && !has_child_ended && ticks < mapping->next_ticks;
    mapping->is_over_budget = is_early && has_budget;
    // A change moves a page only among those that have been compared.
    for (int index = 0; mapping->is_over_budget && index < mapping->hot_page_count; index++)
      record_page(thread, mapping, mapping->hot_pages[index] * PAGE_SIZE, is_after_call);
    if (is_early && (has_budget || mapping->is_settled || mapping->is_cache))
      continue;
    mapping->has_cold_change = false;
    for (size_t offset = 0; offset < MIN(mapping->size, mapping->shadow_size); offset += PAGE_SIZE)
      if (!record_page(thread, mapping, offset, is_after_call))
        break;
    uint64_t credit = has_budget          ? WRITABLE_CREDIT_TICKS
                      : mapping->is_cache ? CACHE_CREDIT_TICKS
                                          : 0;
    uint64_t start = MAX(credit ? mapping->next_ticks : 0, ticks - MIN(credit, ticks));
    uint64_t cost = (__builtin_ia32_rdtsc() - ticks) * mapping_count * SETTLED_TIME_DIVISOR;
    // The hot pages would have missed that change, which may be another process's.
    if (has_budget && is_after_call && mapping->has_cold_change)
      start -= MIN(start, cost * REFUNDED_COMPARISON_COUNT);
    if (mapping->comparison_count++) // the first one also copies
      mapping->next_ticks = start + cost;
    mapping->is_stale = false;
  }
  is_refresh_requested &= !is_after_call;
}

// Follows a call that sent call->result bytes.
OUT_OF_LINE void record_file_write(struct record_thread *thread, const struct call *call) {
  struct stat status = {0};
  bool has_offset = call->spec->argument_count > 3 && (long)call->arguments[3] >= 0;
  for (struct mapping *mapping = mappings; mapping < mappings + mapping_count; mapping++) {
    if ((is_small(mapping) && !mapping->is_settled && !mapping->is_over_budget) ||
        !mapping->inode || !IS_PERMITTED(QUERIES) ||
        (!status.st_ino && !identify_descriptor(call->arguments[0], &status)) ||
        status.st_ino != mapping->inode || status.st_dev != mapping->device)
      continue;
    mapping->is_settled = false;
    mapping->is_stale |= is_small(mapping) && !mapping->is_over_budget;
    uint64_t start =
        mapping->file_start +
        (has_offset ? (long)call->arguments[3]
                    : INVOKE(SYS_lseek, call->arguments[0], 0, SEEK_CUR) - call->result);
    uint64_t end = MIN(start + call->result, mapping->address + mapping->size);
    for (start = MAX(start, mapping->address); start < end; start += MAX_WATCHED_SIZE)
      write_change(thread, start, (void *)start, MIN(end - start, MAX_WATCHED_SIZE), true, false);
  }
}

// Follows an mremap that succeeded. Added pages beyond the shadow are never compared, which is a
// gap unless their file is settled. They are not read either, which on tmpfs would allocate them.
OUT_OF_LINE void record_added_pages(struct record_thread *thread, const struct call *call) {
  for (struct mapping *mapping = mappings; mapping < mappings + mapping_count; mapping++) {
    uint64_t offset =
        MAX(ROUND_UP(call->arguments[1], PAGE_SIZE), is_small(mapping) ? MAX_WATCHED_SIZE : 0ul);
    if (mapping->address == (uint64_t)call->result && mapping->inode && !mapping->is_settled &&
        offset < mapping->size && !EXCHANGE(mapping->has_changed, true))
      write_change(thread, mapping->address + offset, NULL, 0, true, true);
  }
}

// The kernel may discard the pages of MADV_FREE at any time. Doing so at once is repeatable.
OUT_OF_LINE long execute_lazy_free(struct record_thread *thread, struct call *call) {
  long result = invoke_call(thread);
  if (!result || result == -ENOMEM)
    INVOKE(SYS_madvise, call->arguments[0], call->arguments[1], MADV_DONTNEED);
  return result;
}
