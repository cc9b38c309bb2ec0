// Keeps the scripts that the recording policy excludes out of the recording of their parent.
// internal/fleet/config/exclusion.go defines the queries, and the automaton that answers them.
#include "record.h"

static const struct automaton_state *states;

long map_exclusion(int ring_descriptor) {
  if (ring->exclusion_state_count)
    states = (void *)INVOKE(SYS_mmap, 0, ring->exclusion_state_count * sizeof *states, PROT_READ,
                            MAP_SHARED, ring_descriptor, RING_FILE_SIZE);
  return (long)states;
}

static void enter_state(uint64_t *set, uint16_t index) {
  for (; index && !(set[index / 64] >> index % 64 & 1); index = states[index].alternative) {
    set[index / 64] |= 1ul << index % 64;
    if (states[index].first > states[index].last)
      enter_state(set, states[index].next);
  }
}

// Returns false if no state remains.
static bool consume_symbol(uint64_t *set, size_t word_count, int symbol) {
  uint64_t previous[word_count];
  bool has_state = false;
  memcpy(previous, set, sizeof previous);
  memset(set, 0, sizeof previous);
  for (size_t word = 0; word < word_count; word++)
    for (uint64_t bits = previous[word]; bits; bits &= bits - 1) {
      const struct automaton_state *state = &states[word * 64 + __builtin_ctzl(bits)];
      if (symbol < state->first || symbol > state->last)
        continue;
      enter_state(set, state->next);
      has_state = true;
    }
  return has_state;
}

// rest is 0, or the address of further strings. The script's pointers may be invalid.
static OUT_OF_LINE bool match_query(int query, const char *string, uint64_t rest) {
  size_t word_count = (uint16_t)ring->exclusion_state_count / 64 + 1;
  uint64_t set[word_count];
  enter_state(memset(set, 0, sizeof set), states->next);
  consume_symbol(set, word_count, query);
  for (; string && measure_checked((uint64_t)string, SIZE_MAX) >= 0; rest += sizeof string) {
    do
      if (!consume_symbol(set, word_count, (uint8_t)*string))
        return false;
    while (*string++);
    string = rest ? (const char *)read_integer(rest, sizeof string) : NULL;
  }
  consume_symbol(set, word_count, QUERY_END);
  return set[states->alternative / 64] >> states->alternative % 64 & 1;
}

// path may be a symbolic link to the script. A log or a lock file may have the script's name.
static OUT_OF_LINE bool is_script_excluded(int descriptor, const char *path) {
  char resolved_path[MAX_PATH_SIZE];
  struct stat status;
  read_descriptor_path(descriptor, resolved_path);
  return (match_query(QUERY_FILE, path, 0) || match_query(QUERY_FILE, resolved_path, 0)) &&
         !INVOKE(SYS_fstat, descriptor, &status) && S_ISREG(status.st_mode) &&
         (status.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH) ||
          match_query(QUERY_EXTENSION, *resolved_path ? resolved_path : path,
                      (uint64_t)(initial_stack + 1)));
}

// An interpreter is not named after itself, and may read its script from the standard input.
bool is_exec_excluded(const char *path, uint64_t argv) {
  if (!states || match_query(QUERY_COMMAND, path, argv))
    return states;
  if (match_query(QUERY_INTERPRETER, path, 0))
    return is_script_excluded(0, "");
  long descriptor = INVOKE(SYS_open, path, O_PATH | O_CLOEXEC);
  bool is_excluded = descriptor >= 0 && is_script_excluded(descriptor, path);
  INVOKE(SYS_close, descriptor);
  return is_excluded;
}

// Follows an open. A program may interpret a script that its arguments name, and an interpreter may
// run any script without an exec. Neither is recorded from then on.
OUT_OF_LINE void check_opened_script(struct record_thread *thread, const struct call *call) {
  const uint64_t *arguments = call->arguments + call->spec->buffers[0].argument;
  const char *path = (const char *)arguments[0];
  bool is_argument = has_argument_suffix(get_file_name(path));
  if (arguments[1] & (O_ACCMODE | O_CREAT | O_PATH) ||
      !(is_argument || (match_query(QUERY_INTERPRETER, executable_path, 0) &&
                        !match_query(QUERY_LIBRARY, path, 0))) ||
      !is_script_excluded(call->result, path))
    return;
  write_event(thread, KIND_INPUT, CALL_UNRECORDED_EXEC, 1,
              ARGUMENTS(is_argument ? 0 : SOURCED_EXCLUDED_SCRIPT), 0);
  thread->process->is_excluded = true;
  thread->process->private_chunk.pid = thread->process->chunk->pid;
  attach_chunk(thread->process, &thread->process->private_chunk);
}
