// Lets the agent take what the script reads from a large file out of that file.
// internal/capture/agent/file_reads.go is the other end.
#include "record.h"

// Repeats that each second, since the agent forgets an idle file, and may have been restarted.
// O_PATH keeps a message that waits for the agent from prolonging the script's flock.
static bool send_source(struct process *process, int descriptor, const struct stat *status) {
  uint64_t *sent = &process->sent_sources[status->st_ino % SENT_SOURCE_COUNT],
           tag = (status->st_ino ^ status->st_dev << 32) * CHECKSUM_MULTIPLIER +
                 read_clock(CLOCK_MONOTONIC_COARSE) / NANOSECONDS;
  if (*sent != tag && !(INVOKE(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE)) {
    long handle = INVOKE(SYS_open, format_descriptor_link((char[32]){}, descriptor), O_PATH);
    *sent = send_to_agent(handle < 0 ? descriptor : handle, REQUEST_KEEP_SOURCE, false) ? tag : 0;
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
// change before the agent reads it, so the payload stays while the ring has room. Once the file
// has filled the ring, its reads leave most of it to the script's next calls.
OUT_OF_LINE bool add_file_range(struct record_thread *thread, const struct call *call) {
  struct stat status;
  int descriptor = call->arguments[0];
  if ((call->number != SYS_read && call->number != SYS_pread64) ||
      call->result < MIN_FILE_RANGE_SIZE || !HAS_FEATURE(FEATURE_FILE_RANGES) ||
      !IS_PERMITTED(AGENT) || !identify_descriptor(descriptor, &status) ||
      !send_source(thread->process, descriptor, &status))
    return false;
  bool has_filled_ring = LOAD(ring->omitted_inode) == (uint32_t)status.st_ino;
  bool is_omitted = !has_ring_room(thread->process, call->result,
                                   has_filled_ring ? OMITTED_FILE_RING_PERCENT : FILE_RING_PERCENT);
  if (is_omitted)
    STORE(ring->omitted_inode, status.st_ino);
  long offset = call->number == SYS_read ? INVOKE(SYS_lseek, descriptor, 0, SEEK_CUR) - call->result
                                         : (long)call->arguments[3];
  uint64_t checksum = compute_checksum((char *)call->arguments[1], is_omitted ? call->result : 0);
  struct file_range range = {status.st_dev, status.st_ino, offset, checksum};
  write_buffer(&thread->base, ROLE_FILE_RANGE, &range, sizeof range);
  return is_omitted;
}
