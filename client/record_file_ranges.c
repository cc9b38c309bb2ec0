// Lets the agent take what the script reads from a large file out of that file.
// internal/capture/agent/file_reads.go is the other end.
#include "record.h"

// Repeats that each second, since the agent closes an idle file, and may have been restarted.
// The agent's open would break a write lease, and its signal would kill the script.
static bool send_source(struct process *process, int descriptor, const struct stat *status) {
  uint64_t *sent = &process->sent_sources[status->st_ino % SENT_SOURCE_COUNT],
           tag = (status->st_ino ^ status->st_dev << 32) * CHECKSUM_MULTIPLIER +
                 read_clock(CLOCK_MONOTONIC_COARSE) / NANOSECONDS;
  if (*sent != tag && !(INVOKE(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) &&
      INVOKE(SYS_fcntl, descriptor, F_GETLEASE) != F_WRLCK) {
    long handle = open_path_handle(descriptor);
    *sent = handle >= 0 && send_to_agent(handle, REQUEST_KEEP_SOURCE, false) ? tag : 0;
    INVOKE(SYS_close, handle);
  }
  return *sent == tag;
}

// This is ring.UpdateChecksum.
static uint64_t compute_checksum(const char *content, size_t size) {
  uint64_t checksum = CHECKSUM_SEED, words[PAGE_SIZE / 8];
  for (size_t part; (part = MIN(size, PAGE_SIZE)); content += part, size -= part) {
    words[(part - 1) / 8] = 0;
    copy_checked(words, content, part);
    for (size_t index = 0; index * 8 < part; index++) {
      uint64_t word = words[index] * CHECKSUM_MULTIPLIER;
      checksum += (word ^ word >> 32) * CHECKSUM_SEED;
      checksum = (checksum << 32 | checksum >> 32) * CHECKSUM_MULTIPLIER;
    }
  }
  return checksum;
}

// Starts the buffers of a read's Exit, and returns whether the payload is omitted. A file may
// change before the agent reads it, so the payload stays while the ring has room, or the rest of
// the file fits. Once the file has filled the ring, its reads leave most of it to the script's next
// calls.
OUT_OF_LINE bool add_file_range(struct record_thread *thread, const struct call *call) {
  struct stat status;
  struct process *process = thread->process;
  int descriptor = call->arguments[0];
  if ((call->number != SYS_read && call->number != SYS_pread64) ||
      call->result < MIN_FILE_RANGE_SIZE || !HAS_FEATURE(FEATURE_FILE_RANGES) ||
      !IS_PERMITTED(AGENT) || !identify_descriptor(descriptor, &status))
    return false;
  long offset = call->number == SYS_read ? INVOKE(SYS_lseek, descriptor, 0, SEEK_CUR) - call->result
                                         : (long)call->arguments[3];
  bool has_room = LOAD(ring->omitted_inode) == (uint32_t)status.st_ino
                      ? has_ring_room(process, call->result, OMITTED_FILE_RING_PERCENT)
                      : has_ring_room(process, call->result, FILE_RING_PERCENT) ||
                            has_ring_room(process, MAX(status.st_size - offset, call->result),
                                          FILE_END_RING_PERCENT);
  bool is_omitted = (!has_room || LOAD(ring->needs_sources)) &&
                    send_source(process, descriptor, &status) && !has_room;
  if (is_omitted)
    STORE(ring->omitted_inode, status.st_ino);
  uint64_t checksum = compute_checksum((char *)call->arguments[1], is_omitted ? call->result : 0);
  struct file_range range = {status.st_dev, status.st_ino, offset, checksum};
  write_buffer(&thread->base, ROLE_FILE_RANGE, &range, sizeof range);
  return is_omitted;
}
