// Keeps the scripts that the recording policy excludes out of the recording of their parent.
// internal/fleet/config/exclusion.go defines the queries, and the automaton that answers them.
#include "record.h"

// The automaton of the script's start, and the two slots in which the agent writes later ones.
static const struct automaton_state *initial_states, *update_slots;

long map_exclusion(int ring_descriptor) {
  if (ring->exclusion_state_count)
    initial_states =
        (void *)INVOKE(SYS_mmap, 0, ring->exclusion_state_count * sizeof *initial_states, PROT_READ,
                       MAP_SHARED, ring_descriptor, RING_FILE_SIZE);
  return (long)initial_states;
}

// Returns NULL after a failure.
static void *map_ring_part(size_t offset, size_t size, int protection) {
  if (!IS_PERMITTED(REMAPPING))
    return NULL;
  int kept = ((struct record_thread *)get_thread())->process->kept_descriptor;
  int mode = protection & PROT_WRITE ? O_RDWR : O_RDONLY;
  long descriptor = INVOKE(SYS_open, own_paths[PATH_RING], mode | O_CLOEXEC);
  long address = INVOKE(SYS_mmap, 0, size, protection, MAP_SHARED,
                        descriptor < 0 && kept ? kept : descriptor, offset);
  INVOKE(SYS_close, descriptor);
  return is_error(address) ? NULL : (void *)address;
}

// Returns the slot of the latest automaton, or NULL.
static const struct automaton_state *find_update(void) {
  uint32_t generation = LOAD(ring->exclusion_generation);
  if (generation && !update_slots)
    update_slots = map_ring_part(EXCLUSION_SLOT_OFFSET, 2 * EXCLUSION_SLOT_SIZE, PROT_READ);
  return update_slots ? (void *)update_slots + generation % 2 * EXCLUSION_SLOT_SIZE : NULL;
}

static void enter_state(const struct automaton_state *states, uint64_t *set, uint16_t index) {
  for (; index && !(set[index / 64] >> index % 64 & 1); index = states[index].alternative) {
    set[index / 64] |= 1ul << index % 64;
    if (states[index].first > states[index].last)
      enter_state(states, set, states[index].next);
  }
}

// Returns false if no state remains.
static bool consume_symbol(const struct automaton_state *states, uint64_t *set, size_t word_count,
                           int symbol) {
  uint64_t previous[word_count];
  bool has_state = false;
  memcpy(previous, set, sizeof previous);
  memset(set, 0, sizeof previous);
  for (size_t word = 0; word < word_count; word++)
    for (uint64_t bits = previous[word]; bits; bits &= bits - 1) {
      const struct automaton_state *state = &states[word * 64 + __builtin_ctzl(bits)];
      if (symbol < state->first || symbol > state->last)
        continue;
      enter_state(states, set, state->next);
      has_state = true;
    }
  return has_state;
}

// rest is 0, or the address of further strings. The script's pointers may be invalid.
OUT_OF_LINE bool run_automaton(const struct automaton_state *states, uint16_t state_count,
                               int query, const char *string, uint64_t rest) {
  size_t word_count = state_count / 64 + 1;
  uint64_t set[word_count];
  enter_state(states, memset(set, 0, sizeof set), states->next);
  consume_symbol(states, set, word_count, query);
  for (; string && measure_checked((uint64_t)string, SIZE_MAX) >= 0; rest += sizeof string) {
    do
      if (!consume_symbol(states, set, word_count, (uint8_t)*string))
        return false;
    while (*string++);
    string = rest ? (const char *)read_integer(rest, sizeof string) : NULL;
  }
  consume_symbol(states, set, word_count, QUERY_END);
  return set[states->alternative / 64] >> states->alternative % 64 & 1;
}

static bool match_query(int query, const char *string, uint64_t rest) {
  const struct automaton_state *update = find_update();
  return (initial_states &&
          run_automaton(initial_states, ring->exclusion_state_count, query, string, rest)) ||
         (update && run_automaton(update + 1, update->first, query, string, rest));
}

// Does what realpath(3) does, for a process without /proc. resolved is empty after a failure.
static OUT_OF_LINE void resolve_path(const char *path, char *resolved) {
  char buffer[MAX_PATH_SIZE];
  size_t size = measure_string(path) + 1;
  if (size > sizeof buffer || !*path)
    return;
  char *rest = memcpy(buffer + sizeof buffer - size, path, size), *end = resolved;
  if (*path != '/' && IS_PERMITTED(QUERIES) && INVOKE(SYS_getcwd, resolved, MAX_PATH_SIZE) > 2)
    end += measure_string(resolved);
  for (int link_count = 0; *end = 0, *rest;) {
    char *parent_end = end;
    for (*end++ = '/'; *rest && *rest != '/' && end < resolved + MAX_PATH_SIZE - 2;)
      *end++ = *rest++;
    *end = 0;
    long target_size = INVOKE(SYS_readlink, resolved, buffer, (rest - buffer) / 2);
    if ((*rest && *rest != '/') || end >= resolved + MAX_PATH_SIZE - 2 ||
        (target_size > 0 && ++link_count > 40)) {
      *resolved = 0;
      return;
    }
    if (target_size > 0) {
      rest = memcpy(rest - target_size, buffer, target_size);
      end = *rest == '/' ? resolved : parent_end;
    } else if (is_equal(parent_end, "/") || is_equal(parent_end, "/.")) {
      end = parent_end;
    } else if (is_equal(parent_end, "/..")) {
      for (end = parent_end; end > resolved && *--end != '/';)
        continue;
    }
    rest += *rest == '/';
  }
}

static bool match_command(int query) {
  bool needs_arguments = query == QUERY_INPUT;
  return match_query(query, executable_path, needs_arguments ? (uint64_t)(initial_stack + 2) : 0) ||
         match_query(query, (char *)initial_stack[1], (uint64_t)(initial_stack + 2));
}

// A multi-call program such as BusyBox is an interpreter only by its arguments. Without /proc the
// program is unknown, and may be one.
static bool is_interpreter(void) { return !*executable_path || match_command(QUERY_INTERPRETER); }

// Returns the first argument of an interpreter that is no option if it names path, or NULL.
static char **find_interpreted_argument(const char *path) {
  bool has_interpreter = false;
  for (char **argument = (char **)initial_stack + 1;
       measure_checked((uint64_t)*argument, SIZE_MAX) > 0; argument++)
    if (match_query(QUERY_INTERPRETER, *argument, (uint64_t)(argument + 1)))
      has_interpreter = true;
    else if (!has_interpreter || **argument != '-')
      return has_interpreter && is_equal(get_file_name(path), get_file_name(*argument)) ? argument
                                                                                        : NULL;
  return NULL;
}

// Returns whether path is the script of this interpreter, which would otherwise read its standard
// input. After an option with code, as in "perl -pe1 FILE", it is data.
static OUT_OF_LINE bool is_own_script(const char *path) {
  char *preceding[32] = {0}, **first = (char **)initial_stack + 1,
       **argument = find_interpreted_argument(path);
  if (!argument || (argument - first) * sizeof *first >= sizeof preceding)
    return false;
  memcpy(preceding, first, (argument - first) * sizeof *first);
  return match_query(QUERY_INPUT, executable_path, (uint64_t)(preceding + 1)) ||
         match_query(QUERY_INPUT, *preceding, (uint64_t)(preceding + 1));
}

// path may be a symbolic link to the script. A log or a lock file may have the script's name.
static OUT_OF_LINE bool is_script_excluded(int descriptor, const char *path) {
  char resolved_path[MAX_PATH_SIZE];
  struct stat status;
  if (read_descriptor_path(descriptor, resolved_path) < 0)
    resolve_path(path, resolved_path);
  return (match_query(QUERY_FILE, path, 0) || match_query(QUERY_FILE, resolved_path, 0)) &&
         !INVOKE(SYS_fstat, descriptor, &status) && S_ISREG(status.st_mode) &&
         (status.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH) ||
          match_query(QUERY_EXTENSION, *resolved_path ? resolved_path : path,
                      (uint64_t)(initial_stack + 1)) ||
          find_interpreted_argument(path));
}

// An interpreter is not named after itself, and may read its script from the standard input.
bool is_exec_excluded(const char *path, uint64_t argv) {
  if (!initial_states && !find_update())
    return false;
  if (match_query(QUERY_COMMAND, path, argv))
    return true;
  if (match_query(QUERY_INTERPRETER, path, argv ? argv + sizeof path : 0))
    return is_script_excluded(0, "");
  long descriptor = INVOKE(SYS_open, path, O_PATH | O_CLOEXEC);
  bool is_excluded = descriptor >= 0 && is_script_excluded(descriptor, path);
  INVOKE(SYS_close, descriptor);
  return is_excluded;
}

static void exclude_process(struct record_thread *thread, int gap_reason) {
  write_event(thread, KIND_INPUT, CALL_UNRECORDED_EXEC, 1, ARGUMENTS(gap_reason), 0);
  thread->process->is_excluded = true;
  STORE(thread->process->chunk->is_unrecorded, true);
  thread->process->private_chunk.pid = thread->process->chunk->pid;
  attach_chunk(thread->process, &thread->process->private_chunk);
}

static uint32_t get_pipe_inode(int descriptor) {
  struct stat status;
  return identify_descriptor(descriptor, &status) && S_ISFIFO(status.st_mode) ? status.st_ino : 0;
}

// Returns the list that ring->excluded_pipe_count counts, or NULL.
static uint32_t *map_excluded_pipes(void) {
  static uint32_t *inodes;
  if (!inodes)
    inodes = map_ring_part(EXCLUDED_PIPE_OFFSET, MAX_EXCLUDED_PIPE_COUNT * sizeof *inodes,
                           PROT_READ | PROT_WRITE);
  return inodes;
}

// Any pipe may be marked if the list is full or cannot be mapped.
static bool is_pipe_marked(uint32_t inode) {
  uint32_t count = LOAD(ring->excluded_pipe_count), *inodes = map_excluded_pipes();
  if (!inodes || count > MAX_EXCLUDED_PIPE_COUNT)
    return true;
  while (count && LOAD(inodes[count - 1]) != inode)
    count--;
  return count;
}

// A script and its steps have separate rings, so the agent copies a mark to the others.
static void share_mark(int descriptor) {
  char request[1 + RING_NAME_SIZE] = {REQUEST_EXCLUDE_PIPE};
  uint32_t step_pids = 0;
  for (int index = 0; index < STEP_PID_COUNT; index++)
    step_pids |= LOAD(ring->launcher.step_pids[index]);
  if (!step_pids || !IS_PERMITTED(AGENT))
    return;
  int handle = open_path_handle(descriptor); // which does not keep the pipe open
  memcpy(request + 1, get_file_name(own_paths[PATH_RING]), RING_NAME_SIZE);
  if (!ask_agent(&handle, 1, request, sizeof request, ring->scan_timeout ?: MARK_TIMEOUT))
    STORE(ring->scan_timeout, UNANSWERED_MARK_TIMEOUT);
  INVOKE(SYS_close, handle);
}

// The page of an entry is allocated before the count includes it, so no reader gets a SIGBUS.
static void mark_pipe(int descriptor) {
  uint32_t inode = get_pipe_inode(descriptor);
  uint32_t *inodes = inode ? map_excluded_pipes() : NULL;
  if (!inode || (inodes && is_pipe_marked(inode)))
    return;
  for (uint32_t count = LOAD(ring->excluded_pipe_count);
       inodes && count < MAX_EXCLUDED_PIPE_COUNT &&
       !INVOKE(SYS_madvise, inodes, (count + 1) * sizeof *inodes, ADVICE_POPULATE_WRITE);)
    if (__atomic_compare_exchange_n(&ring->excluded_pipe_count, &count, count + 1, false,
                                    __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
      STORE(inodes[count], inode);
      return share_mark(descriptor);
    }
  STORE(ring->excluded_pipe_count, UINT32_MAX);
  share_mark(descriptor);
}

// A program such as tee has opened its other outputs before it reads. Those of an interpreter are
// more likely the saved descriptors of a redirection.
static void mark_output_pipes(void) {
  enum { FIRST_OTHER_DESCRIPTOR = 3, DESCRIPTOR_LIMIT = 64 };
  mark_pipe(1);
  if (!IS_PERMITTED(QUERIES) || is_interpreter())
    return;
  for (int descriptor = FIRST_OTHER_DESCRIPTOR; descriptor < DESCRIPTOR_LIMIT; descriptor++)
    if (get_pipe_inode(descriptor) &&
        (INVOKE(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY)
      mark_pipe(descriptor);
}

// Precedes the exec of a program such as sudo. Its command may run unrecorded, or without an agent,
// and may read a file that this process cannot.
OUT_OF_LINE void check_privileged_arguments(uint64_t argv) {
  if (!initial_states && !find_update())
    return;
  bool has_filter = false;
  for (const char *path; (path = (const char *)read_integer(argv, sizeof path));
       argv += sizeof path) {
    has_filter |=
        measure_checked((uint64_t)path, SIZE_MAX) >= 0 && IS_TEXT_FILTER(get_file_name(path));
    if (!has_filter || !match_query(QUERY_FILE, path, 0))
      continue;
    long descriptor = INVOKE(SYS_open, path, O_PATH | O_CLOEXEC);
    if (descriptor == -EACCES || (descriptor >= 0 && is_script_excluded(descriptor, path)))
      mark_pipe(1);
    INVOKE(SYS_close, descriptor);
  }
}

// Follows an open. A program may interpret a script that its arguments name, and an interpreter may
// run any script without an exec. Neither is recorded from then on.
OUT_OF_LINE void check_opened_script(struct record_thread *thread, const struct call *call) {
  const uint64_t *arguments = call->arguments + call->spec->buffers[0].argument;
  const char *path = (const char *)arguments[0];
  if (arguments[1] & (O_ACCMODE | O_CREAT | O_PATH))
    return;
  bool is_argument = has_argument_suffix(get_file_name(path)), may_interpret = is_interpreter();
  if (!(is_argument || (may_interpret && !match_query(QUERY_LIBRARY, path, 0))) ||
      !is_script_excluded(call->result, path))
    return;
  // As for "cat FILE" and "cat <FILE". Only through a link does an interpreter's script get here.
  if (!may_interpret || !is_own_script(path) || match_query(QUERY_FILE, path, 0))
    mark_output_pipes();
  exclude_process(thread, is_argument ? 0 : SOURCED_EXCLUDED_SCRIPT);
}

// Follows a call that reads the descriptor in its first argument, and precedes the record of its
// payload. The reader of a marked pipe may copy the text to its output, unless it executes it.
OUT_OF_LINE void check_piped_script(struct record_thread *thread, const struct call *call) {
  if (thread->process->is_excluded || thread->descriptor_flags & DESCRIPTOR_SOCKET ||
      (!IS_PERMITTED(QUERIES) && !match_command(QUERY_INPUT))) // a filter may kill at fstat
    return;
  uint32_t inode = get_pipe_inode(call->arguments[0]);
  if (!inode || !is_pipe_marked(inode))
    return;
  if (!match_command(QUERY_INPUT) || get_pipe_inode(0) != inode)
    mark_output_pipes();
  exclude_process(thread, READ_EXCLUDED_PIPE);
}
