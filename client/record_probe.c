// Records the output of a call that the table does not describe, such as an ioctl of a driver.
//
// Each of the first words that an argument points to may be a pointer, to a depth of two. The pages
// from each such address on are copied before the call and compared after it.
#include "record.h"

struct probed_page {
  uint64_t address, words[PAGE_SIZE / 8];
};

// Returns whether pointer is valid. The madvise fails for a device's memory, where a read may have
// an effect.
static bool copy_pages(struct record_thread *thread, uint64_t pointer) {
  struct probed_page *pages = (struct probed_page *)thread->scratch;
  uint64_t address = ROUND_DOWN(pointer, PAGE_SIZE);
  for (int count = 0; count < PROBED_PAGES_PER_POINTER; count++, address += PAGE_SIZE) {
    int index = 0;
    while (index < thread->probed_page_count && pages[index].address != address)
      index++;
    if (index < thread->probed_page_count)
      continue;
    if (index == MAX_PROBED_PAGE_COUNT || address < MIN_POINTER || is_shim_address(address) ||
        INVOKE(SYS_madvise, address, PAGE_SIZE, ADVICE_POPULATE_READ) ||
        copy_checked(pages[index].words, (void *)address, PAGE_SIZE) < 0)
      return count;
    pages[thread->probed_page_count++].address = address;
  }
  return true;
}

static void follow_pointer(struct record_thread *thread, uint64_t pointer, int word_count) {
  if (copy_pages(thread, pointer))
    for (int word = 0; word < word_count; word++)
      follow_pointer(thread, read_integer(pointer + 8 * word, 8), word_count / PROBED_WORD_DIVISOR);
}

// A request of userfaultfd names pages whose faults wait for that very request.
OUT_OF_LINE void copy_probed_memory(struct record_thread *thread, struct call *call) {
  const uint64_t number = call->arguments[0], *arguments = thread->base.frame.arguments;
  thread->probed_page_count = 0;
  thread->is_probing = PROBED_ARGUMENTS(number) && IS_PERMITTED(QUERIES) &&
                       !(number == SYS_ioctl && (uint8_t)(arguments[1] >> 8) == USERFAULTFD_TYPE) &&
                       reserve_scratch(thread, MAX_PROBED_PAGE_COUNT * sizeof(struct probed_page));
  for (int index = 0; thread->is_probing && index < 6; index++)
    if (PROBED_ARGUMENTS(number) >> index & 1)
      follow_pointer(thread, arguments[index], PROBED_WORD_COUNT);
}

// The stores of other threads are included. Replay has repeated those by then.
OUT_OF_LINE void add_probed_writes(struct record_thread *thread) {
  const struct probed_page *page = (struct probed_page *)thread->scratch;
  uint64_t storage[1 + PAGE_SIZE / 8],
      *words = storage + 1; // an address precedes the changed words
  if (thread->is_probing)
    write_buffer(&thread->base, ROLE_PROBED_WRITE, NULL, 0);
  for (int index = 0; index < thread->probed_page_count; index++, page++) {
    long first = 0,
         end = copy_checked(words, (void *)page->address, PAGE_SIZE) < 0 ? 0 : PAGE_SIZE / 8;
    while (first < end && words[first] == page->words[first])
      first++;
    while (first < end && words[end - 1] == page->words[end - 1])
      end--;
    words[first - 1] = page->address + 8 * first;
    if (first < end)
      write_buffer(&thread->base, ROLE_PROBED_WRITE, &words[first - 1], 8 * (1 + end - first));
  }
}
