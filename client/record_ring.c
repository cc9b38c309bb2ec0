// Appends records to the ring. internal/capture/ring/layout.go describes the protocol.
#include "record.h"

struct ring_header *ring;
uint32_t mapped_chunk_count;

struct chunk_header *get_chunk(uint32_t index) {
  return (void *)ring + RING_HEADER_SIZE + (size_t)index * CHUNK_SIZE;
}

uint32_t get_chunk_index(const struct chunk_header *chunk) {
  return ((char *)chunk - (char *)get_chunk(0)) / CHUNK_SIZE;
}

size_t get_ring_size(void) { return MIN(LOAD(ring->chunk_limit), mapped_chunk_count) * CHUNK_SIZE; }

// Chunks are claimed from the lowest, so all before that of the process were in use.
bool has_ring_room(const struct process *process, size_t size, int max_percent) {
  size += (size_t)get_chunk_index(process->chunk) * CHUNK_SIZE;
  return process->output.cursor && size * 100 < get_ring_size() * max_percent;
}

// Returns whether a recorded process has that ID in the PID namespace of init_pid.
bool has_open_chunk(uint32_t pid, uint32_t init_pid) {
  struct chunk_header header;
  for (uint32_t index = 0; index < mapped_chunk_count; index++)
    if (LOAD(ring->claimed[index / 64]) >> index % 64 & 1 &&
        copy_checked(&header, get_chunk(index), sizeof header) >= 0 && header.state == CHUNK_OPEN &&
        !header.is_unrecorded && header.pid == pid && header.init_pid == init_pid)
      return true;
  return false;
}

static char *get_data(const struct chunk_header *chunk) {
  return (char *)chunk + CHUNK_HEADER_SIZE;
}

// A read fault also maps the pages around it, and a write fault does not.
struct chunk_header *map_pages(struct chunk_header *chunk) {
  (void)LOAD(chunk->state);
  (void)LOAD(((char *)chunk)[CHUNK_SIZE - 1]);
  return chunk;
}

// Claims one of the first max_percent of the chunks.
static struct chunk_header *claim_chunk(int max_percent) {
  uint32_t limit = get_ring_size() / CHUNK_SIZE * max_percent / 100;
  for (uint32_t word = 0; word * 64 < limit; word++) {
    for (uint64_t free; (free = ~LOAD(ring->claimed[word]));) {
      uint32_t index = word * 64 + __builtin_ctzl(free);
      uint64_t bit = free & -free;
      if (index >= limit)
        return NULL;
      if (__atomic_fetch_or(&ring->claimed[word], bit, __ATOMIC_SEQ_CST) & bit)
        continue;
      if (LOAD(ring->allocated[word]) & bit)
        return map_pages(get_chunk(index));
      if (!INVOKE(SYS_madvise, get_chunk(index), CHUNK_SIZE, ADVICE_POPULATE_WRITE)) {
        __atomic_fetch_or(&ring->allocated[word], bit, __ATOMIC_SEQ_CST);
        return get_chunk(index);
      }
      __atomic_fetch_and(&ring->claimed[word], ~bit, __ATOMIC_SEQ_CST);
      return NULL;
    }
  }
  return NULL;
}

// Returns NULL when the stall bound of the event or of the current second is reached.
struct chunk_header *wait_for_chunk(struct process *process) {
  struct chunk_header *chunk;
  while (!(chunk = claim_chunk(100))) {
    int64_t start = read_agent_clock();
    if (start - process->window_start > NANOSECONDS) {
      process->window_start = start;
      process->window_stall = 0;
    }
    // Any second overlaps two windows, so each gets half of the budget.
    if (process->event_stall + 4 * STALL_SLEEP > ring->max_stall ||
        process->window_stall + 4 * STALL_SLEEP > ring->max_stall_per_second / 2)
      break;
    INVOKE(SYS_nanosleep, &(struct timespec){.tv_nsec = STALL_SLEEP});
    int64_t stall = read_agent_clock() - start;
    process->event_stall += stall;
    process->window_stall += stall;
    ADD(ring->stall_time, stall);
  }
  return chunk;
}

// Returns false if no credit is left. Processes that wait together spend that time once.
static bool spend_pacing_credit(void) {
  if (!get_ring_size() || LOAD(ring->pacing_credit) < PACING_SLEEP)
    return false;
  int64_t start = read_agent_clock();
  INVOKE(SYS_nanosleep, &TIMESPEC(PACING_SLEEP));
  int64_t end = read_agent_clock(), credit = LOAD(ring->pacing_credit);
  int64_t uncharged_time = (uint32_t)end - EXCHANGE(ring->pacing_charge_time, end);
  ADD(ring->pacing_credit, -MIN(MIN(end - start, uncharged_time), credit));
  ADD(ring->stall_time, end - start);
  return true;
}

// A full chunk with few events earns the script time to wait for the next, unless it is at the end
// of the ring, which is for the other events.
static struct chunk_header *pace_bulk_stream(struct record_thread *thread) {
  const struct process *process = thread->process;
  struct chunk_header *chunk, *full = process->chunk;
  if (full->first_record_offset != NO_RECORD &&
      full->event_count - full->first_event_index > MAX_BULK_EVENT_COUNT)
    return NULL;
  if (has_ring_room(process, 0, BULK_RING_PERCENT) &&
      LOAD(ring->pacing_credit) <= ring->max_pacing_credit - PACING_TIME_PER_CHUNK)
    ADD(ring->pacing_credit, PACING_TIME_PER_CHUNK);
  thread->has_filled_bulk_chunk = true;
  while (!(chunk = claim_chunk(BULK_RING_PERCENT)) && spend_pacing_credit())
    continue;
  return chunk;
}

static bool has_free_bulk_chunks(uint32_t count) {
  for (uint32_t index = get_ring_size() / CHUNK_SIZE * BULK_RING_PERCENT / 100; count && index--;)
    count -= !(LOAD(ring->claimed[index / 64]) >> index % 64 & 1);
  return !count;
}

// Follows a call that has moved size bytes without the run lock. The thread waits here until its
// next record fits, since a wait inside that record would stop the other threads too.
OUT_OF_LINE void pace_thread(struct record_thread *thread, size_t size) {
  thread->has_filled_bulk_chunk = false;
  // One more chunk is for the records of the others.
  uint32_t count = MIN(size / CHUNK_CAPACITY + 2, get_ring_size() / CHUNK_SIZE / 2);
  while (!has_free_bulk_chunks(count) && spend_pacing_credit())
    continue;
}

// A process that is dropping events, or has no chunk in the ring, has no output memory.
void attach_chunk(struct process *process, struct chunk_header *chunk) {
  process->chunk = chunk;
  process->output =
      (struct output){get_data(chunk) + chunk->committed, get_data(chunk) + CHUNK_CAPACITY};
  if (chunk->dropped_count || chunk == &process->private_chunk)
    process->output = (struct output){0};
}

static void continue_in_chunk(struct process *process, struct chunk_header *next) {
  struct chunk_header *previous = process->chunk, header = *previous;
  header.state = header.committed = header.dropped_count = 0;
  header.sequence++;
  header.after_overflow = previous->dropped_count != 0;
  header.first_record_offset = NO_RECORD;
  *next = header;
  STORE(next->state, CHUNK_OPEN);
  attach_chunk(process, next);
  STORE(previous->state, CHUNK_CLOSED);
}

// Called when the chunk is full.
OUT_OF_LINE bool extend_output(struct thread *thread) {
  struct process *process = ((struct record_thread *)thread)->process;
  if (!process->output.cursor)
    return false;
  STORE(process->chunk->committed, CHUNK_CAPACITY);
  struct chunk_header *next =
      pace_bulk_stream((struct record_thread *)thread) ?: wait_for_chunk(process);
  if (next)
    continue_in_chunk(process, next);
  else
    process->output = (struct output){0};
  return next;
}

// Precedes the first record of a chunk, and every record while there is no chunk to write to.
static OUT_OF_LINE void prepare_chunk(struct record_thread *thread) {
  struct process *process = thread->process;
  if (process->output.cursor == process->output.limit && !extend_output(&thread->base) &&
      process->chunk != &process->private_chunk) {
    struct chunk_header *next = claim_chunk(100);
    if (next)
      continue_in_chunk(process, next);
  }
  struct chunk_header *chunk = process->chunk;
  if (chunk->first_record_offset != NO_RECORD || !process->output.cursor)
    return;
  chunk->first_event_index = chunk->event_count;
  chunk->first_access_count = chunk->access_count;
  STORE(chunk->first_record_offset, process->output.cursor - get_data(chunk));
}

void begin_record(struct record_thread *thread, int kind, int call, int argument_count,
                  const uint64_t *arguments, long result, bool is_timed) {
  struct process *process = thread->process;
  // No estimate can replace this reading: NTP may change the rate of the clock by 10% at any time.
  int64_t time = is_timed ? read_agent_clock() : 0;
  process->event_stall = 0;
  if (process->output.cursor == process->output.limit ||
      process->chunk->first_record_offset == NO_RECORD)
    prepare_chunk(thread);
  if (kind == KIND_ENTRY && (process->changed_descriptor_limit || process->has_changed_directory) &&
      process->output.cursor) {
    describe_changed_descriptors(thread);
    if (process->output.cursor) // or else this Entry is dropped too
      prepare_chunk(thread);
  }
  struct chunk_header *chunk = process->chunk;
  chunk->event_count++;
  if (kind == KIND_ENTRY)
    thread->access = ++chunk->access_count;
  struct record_header header = {
      kind,           argument_count, call,
      thread->number, time,           kind == KIND_ENTRY || kind == KIND_EXIT ? thread->access : 0,
      result};
  write_header(&thread->base, &header, arguments);
}

void end_record(struct record_thread *thread) {
  struct process *process = thread->process;
  if (process->output.cursor == process->output.limit && !extend_output(&thread->base)) {
    thread->has_dropped_record = true;
    return STORE(process->chunk->dropped_count, process->chunk->dropped_count + 1);
  }
  *process->output.cursor++ = 0;
  STORE(process->chunk->committed, process->output.cursor - get_data(process->chunk));
}
