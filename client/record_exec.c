// Replaces the script's execve by an execve of the shim, which then loads the program.
//
// The new shim gets shim.Parameters and the path in an additional, last environment variable.
// This does not depend on the script's environment, so clearing that changes nothing. A program
// that the shim cannot enter is executed natively, after a CALL_UNRECORDED_EXEC event. So is one
// for which the shim lacks a descriptor, the ring or its own executable, but that is a gap.
//
// A new user must not get the ring, which holds the script's secrets. Its program becomes a step:
// the launcher records it with a ring of its own. Root's sudo, su and runuser run in the shim as
// carriers, which write no event and make each exec a step. See journal/privileged-children.md.
#include "record.h"

#define NOT_RECORDABLE (-ENOEXEC)

// What is found out about one exec.
struct exec_plan {
  char lines[MAX_INTERPRETER_DEPTH + 1][MAX_LINE_SIZE + 1];
  const char *arguments[2 * MAX_INTERPRETER_DEPTH +
                        3]; // what "#!" lines put in place of argv[0], last first
  char script_path[32];
  int count, gap_errno;
  int number; // of the script's call, since a seccomp filter may kill the process at the other one
  bool is_trapped; // a filter has raised SIGSYS at the probe, which stands for the script's call
  bool is_carrier, changes_user;
  const char *launcher_flag; // NULL, or what the launcher is to do with the program
};

bool is_carrier;

static long report_gap(struct exec_plan *plan, long error) {
  plan->gap_errno = -error;
  return NOT_RECORDABLE;
}

static bool read_exactly(int descriptor, void *target, size_t size, size_t offset) {
  return INVOKE(SYS_pread64, descriptor, target, size, offset) == (long)size;
}

bool read_program(int descriptor, struct program *program) {
  const Elf64_Ehdr *header = &program->header;
  program->interpreter[0] = 0;
  if (!read_exactly(descriptor, &program->header, sizeof *header, 0) ||
      memcmp(header->e_ident, ELFMAG, SELFMAG) || header->e_ident[EI_CLASS] != ELFCLASS64 ||
      header->e_machine != EM_X86_64 || (header->e_type != ET_EXEC && header->e_type != ET_DYN) ||
      header->e_phnum * sizeof(Elf64_Phdr) > sizeof program->segments ||
      !read_exactly(descriptor, program->segments, header->e_phnum * sizeof(Elf64_Phdr),
                    header->e_phoff))
    return false;
  FOR_EACH_SEGMENT (segment, program, PT_INTERP)
    return segment->p_filesz && segment->p_filesz <= sizeof program->interpreter &&
           read_exactly(descriptor, program->interpreter, segment->p_filesz, segment->p_offset) &&
           !program->interpreter[segment->p_filesz - 1];
  return true;
}

// The data of a Go program starts with its build information, which names its main package.
static bool is_reprise(int descriptor, const Elf64_Phdr *segment) {
  char information[128];
  long size = INVOKE(SYS_pread64, descriptor, information, sizeof information, segment->p_offset);
  for (long offset = 0; offset + (long)sizeof OWN_BUILD_PATH <= size; offset++)
    if (!memcmp(information + offset, OWN_BUILD_PATH, sizeof OWN_BUILD_PATH - 1))
      return true;
  return false;
}

// Root gains nothing from file capabilities, such as those of ping.
static bool gains_privileges(int descriptor) {
  struct stat status;
  if (INVOKE(SYS_fstat, descriptor, &status) || status.st_mode & (S_ISUID | S_ISGID))
    return true;
  if (INVOKE(SYS_fgetxattr, descriptor, "security.capability", 0, 0) <= 0)
    return false;
  return INVOKE(SYS_getuid, 0) || INVOKE(SYS_geteuid, 0) || INVOKE(SYS_prctl, PR_GET_SECUREBITS);
}

// Returns 0 if the shim can enter the program, and otherwise a shim.Obstacle.
int find_obstacle(int descriptor, struct program *program) {
  if (!read_program(descriptor, program))
    return OBSTACLE_FORMAT;
  if (program->interpreter[0] && INVOKE(SYS_access, program->interpreter, R_OK | X_OK))
    return OBSTACLE_LOADER;
  if (gains_privileges(descriptor))
    return OBSTACLE_PRIVILEGES;
  FOR_EACH_SEGMENT (segment, program, PT_LOAD)
    if (segment->p_flags & PF_W && program->header.e_type == ET_EXEC &&
        is_reprise(descriptor, segment))
      return OBSTACLE_REPRISE;
  return 0;
}

static bool is_blank(char character) { return character == ' ' || character == '\t'; }

// Splits a "#!" line as the kernel does, into the interpreter and at most one argument.
static bool parse_interpreter_line(char *line, const char **interpreter, const char **argument) {
  char *end = line;
  while (*end && *end != '\n')
    end++;
  if (end - line == MAX_LINE_SIZE)
    return false;
  while (*end && is_blank(end[-1]))
    end--;
  *end = 0;
  for (line += 2; is_blank(*line);)
    line++;
  for (*interpreter = line; *line && !is_blank(*line);)
    line++;
  while (is_blank(*line))
    *line++ = 0;
  *argument = *line ? line : NULL;
  return **interpreter;
}

// The filters of old container runtimes deny faccessat2.
static bool may_execute(const char *path) {
  long result = INVOKE(SYS_faccessat2, AT_FDCWD, path, X_OK, AT_EACCESS);
  return !(result == -EPERM || result == -ENOSYS ? INVOKE(SYS_access, path, X_OK) : result);
}

// A policy such as Landlock's may deny the exec of a file that access allows. Since Linux 6.8 the
// kernel checks that before it fails at the invalid argv.
static bool is_exec_denied(const char *path, struct exec_plan *plan) {
  long result = plan->number == SYS_execve ? INVOKE(SYS_execve, path, 1)
                                           : INVOKE(SYS_execveat, AT_FDCWD, path, 1);
  plan->is_trapped = result == plan->number;
  return plan->is_trapped || result == -EACCES || result == -EPERM || result == -ENOSYS;
}

// Another release at the same path might not know the flags of execute_launcher.
static bool is_launcher_current(void) {
  struct stat status;
  return !INVOKE(SYS_stat, own_paths[PATH_LAUNCHER], &status) &&
         status.st_ino == shim_parameters.launcher_inode &&
         TO_NANOSECONDS(status.st_mtim) == shim_parameters.launcher_modification_time;
}

static bool may_launch(void) {
  return *own_paths[PATH_LAUNCHER] && IS_PERMITTED(HELPERS) && !has_foreign_root &&
         !INVOKE(SYS_access, own_paths[PATH_LAUNCHER], X_OK);
}

static bool can_launch(void) { return may_launch() && is_launcher_current(); }

// Returns a descriptor of the program that path leads to, NOT_RECORDABLE, or the error of execve.
static long open_program(const char *path, struct exec_plan *plan) {
  bool has_transition = false; // which the first file decides, also if it is a script
  for (int depth = 0; depth <= MAX_INTERPRETER_DEPTH; depth++) {
    struct stat status;
    struct program program;
    char *line = plan->lines[depth];
    long result = INVOKE(SYS_stat, path, &status);
    if (result) // the error of a seccomp filter is not that of the exec
      return result != -ENOENT && INVOKE(SYS_stat, "/", &status) ? report_gap(plan, result)
                                                                 : result;
    if (!S_ISREG(status.st_mode) || !may_execute(path) || is_exec_denied(path, plan))
      break;
    if (has_suffix(path, TRANSLATOR_SUFFIX) &&
        has_prefix(get_file_name(executable_path), TRANSLATOR_LAUNCHER_PREFIX))
      return report_gap(plan, -ENOTSUP);
    long descriptor = INVOKE(SYS_open, path, O_RDONLY | O_NONBLOCK);
    if (descriptor < 0 && descriptor != -EACCES)
      return report_gap(plan, descriptor);
    has_transition |= !depth && descriptor >= 0 && changes_label(descriptor);
    long size = INVOKE(SYS_pread64, descriptor, line, MAX_LINE_SIZE, 0);
    line[size < 0 ? 0 : size] = 0;
    int obstacle = descriptor < 0           ? OBSTACLE_PRIVILEGES
                   : has_prefix(line, "#!") ? OBSTACLE_FORMAT
                                            : find_obstacle(descriptor, &program);
    if (obstacle <= OBSTACLE_PRIVILEGES && IS_USER_CHANGER(get_file_name(path), obstacle)) {
      plan->changes_user = true;
      plan->is_carrier = descriptor >= 0 && !depth && !status.st_uid &&
                         !(status.st_mode & S_ISGID) && !INVOKE(SYS_getuid, 0) &&
                         !INVOKE(SYS_geteuid, 0) && can_launch();
      obstacle = plan->is_carrier ? 0 : OBSTACLE_PRIVILEGES;
      if (obstacle && !depth && has_suffix(path, SUDO_SUFFIX) && can_launch())
        plan->launcher_flag = CHILD_FLAG;
      else if (obstacle && may_launch() && !is_launcher_current())
        report_gap(plan, -REPLACED_LAUNCHER);
    }
    if (!obstacle && has_transition)
      report_gap(plan, -CHANGED_SECURITY_LABEL);
    else if (!obstacle && !(*program.interpreter && is_exec_denied(program.interpreter, plan)))
      return descriptor;
    plan->is_carrier = false;
    INVOKE(SYS_close, descriptor);
    const char *interpreter, *argument;
    if (!has_prefix(line, "#!") || !parse_interpreter_line(line, &interpreter, &argument))
      break;
    if (!depth)
      plan->arguments[plan->count++] = path;
    if (argument)
      plan->arguments[plan->count++] = argument;
    path = interpreter;
    plan->arguments[plan->count++] = path;
  }
  return NOT_RECORDABLE;
}

static size_t count_strings(const char **strings) {
  size_t count = 0;
  while (strings && read_integer((uint64_t)&strings[count], sizeof *strings))
    count++;
  return count;
}

// The memory belongs to the thread, because a vfork child cannot unmap it after the exec.
bool reserve_scratch(struct record_thread *thread, size_t size) {
  if (size <= thread->scratch_size)
    return true;
  if (thread->scratch_size)
    INVOKE(SYS_munmap, thread->scratch, thread->scratch_size);
  thread->scratch =
      (char *)INVOKE(SYS_mmap, 0, size, OWN_PROTECTION, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  thread->scratch_size = is_error((long)thread->scratch) ? 0 : ROUND_UP(size, PAGE_SIZE);
  return thread->scratch_size;
}

// A process of root that has lowered only its effective user can regain root. It keeps root's ring,
// since the effective user could open that of a step.
long open_ring(void) {
  long descriptor = INVOKE(SYS_open, own_paths[PATH_RING], O_RDWR);
  if (descriptor != -EACCES || !IS_PERMITTED(UNFILTERED) || INVOKE(SYS_getuid, 0))
    return descriptor;
  long user = INVOKE(SYS_setfsuid, 0);
  descriptor = INVOKE(SYS_open, own_paths[PATH_RING], O_RDWR);
  INVOKE(SYS_setfsuid, user);
  return descriptor;
}

static long execute_shim(struct record_thread *thread, int program, struct exec_plan *plan,
                         const char *path, const char **argv, const char **environment) {
  size_t argument_count = count_strings(argv), variable_count = count_strings(environment);
  size_t skipped_count = plan->count && argument_count;
  size_t path_size = measure_string(path) + 1;
  size_t slot_count = plan->count + argument_count + variable_count + 3;
  size_t paths_size = path_size;
  for (int index = 0; index < PATH_COUNT; index++)
    paths_size += shim_parameters.path_sizes[index];
  char variable[sizeof PARAMETER_PREFIX + 2 * sizeof(struct parameters) + paths_size];
  const char *stack_slots[slot_count <= MAX_STACK_SLOT_COUNT ? slot_count : 1];
  if (slot_count > MAX_STACK_SLOT_COUNT && !reserve_scratch(thread, slot_count * sizeof(char *)))
    return report_gap(plan, -ENOMEM);
  // access ignores the capabilities that a process keeps after a change of user, and loses at the
  // exec.
  int kept = thread->process->kept_descriptor;
  if (kept && INVOKE(SYS_fcntl, kept, F_SETFD, FD_CLOEXEC))
    kept = 0; // a seccomp filter keeps them from surviving the exec
  long ring_descriptor = kept ? INVOKE(SYS_faccessat2, kept, "", W_OK, AT_EMPTY_PATH) ?: kept :
      INVOKE(SYS_access, own_paths[PATH_RING], W_OK) ?: open_ring();
  if (ring_descriptor < 0)
    return report_gap(plan, ring_descriptor);
  const char *shim_path = kept ? NULL : get_shim_path();
  long shim = kept ? kept + KEPT_SHIM : shim_path ? AT_FDCWD : open_shim();
  struct parameters parameters = shim_parameters;
  parameters.is_ring_closed = shim == -EMFILE;
  if (parameters.is_ring_closed) { // the exec closes the shim's descriptor, and the ring gets it
    INVOKE(SYS_close, ring_descriptor);
    shim = open_shim();
  }
  parameters.ring_descriptor = ring_descriptor;
  parameters.is_ring_kept = kept != 0;
  parameters.program = program;
  parameters.chunk_index = plan->is_carrier ? NO_CHUNK : get_chunk_index(thread->process->chunk);
  parameters.denials = persistent_denials;
  parameters.clock_offset = clock_offset;
  parameters.clock_origin = has_pending_time_namespace ? read_clock_origin() : 0;
  char *cursor = append_string(variable, PARAMETER_PREFIX);
  for (size_t offset = 0; offset < sizeof parameters; offset++)
    cursor = append_number(cursor, ((uint8_t *)&parameters)[offset], 16, 2);
  for (int index = 0; index < PATH_COUNT; index++)
    cursor = append_string(cursor, own_paths[index]);
  append_string(cursor, path);

  const char **new_argv =
      slot_count <= MAX_STACK_SLOT_COUNT ? stack_slots : (const char **)thread->scratch;
  const char **slot = new_argv;
  for (int index = plan->count; index--;)
    *slot++ = plan->arguments[index];
  for (size_t index = skipped_count; index < argument_count; index++)
    *slot++ = argv[index];
  *slot++ = NULL;
  memcpy(slot, environment, variable_count * sizeof *slot);
  slot[variable_count] = variable;
  slot[variable_count + 1] = NULL;
  set_kept_descriptor_flags(thread->process, 0);
  long result =
      IS_PERMITTED(EXECVEAT)
          ? invoke_exec(thread, SYS_execveat,
                        ARGUMENTS(shim, shim_path ?: "", new_argv, slot, AT_EMPTY_PATH,
                                  OPTIONAL_CALL_MARKER))
          : invoke_exec(thread, SYS_execve,
                        ARGUMENTS(shim_path ?: format_descriptor_link((char[32]){0}, shim),
                                  new_argv, slot));
  set_kept_descriptor_flags(thread->process, FD_CLOEXEC);
  if (!kept) {
    if (!parameters.is_ring_closed)
      INVOKE(SYS_close, ring_descriptor);
    INVOKE(SYS_close, shim);
  }
  if (result == -ERRNO_RESTART)
    return result;
  return result == -E2BIG || result == -EFAULT ? NOT_RECORDABLE : report_gap(plan, result);
}

// The launcher loses the capabilities with which this process may execute the files of a step.
static bool can_launch_step(const char *path, const struct exec_plan *plan) {
  return plan->number == SYS_execve && !INVOKE(SYS_access, path, R_OK | X_OK) &&
         !(plan->count && INVOKE(SYS_access, plan->arguments[plan->count - 1], R_OK | X_OK)) &&
         can_launch();
}

// The launcher then becomes the program at path.
static void execute_launcher(struct record_thread *thread, const char *flag, const char *path,
                             const uint64_t *arguments) {
  const char *prefix[] = {own_paths[PATH_LAUNCHER], "record", flag, own_paths[PATH_RING], path};
  uint32_t pid = INVOKE(SYS_getpid, 0);
  STORE(ring->launcher.step_pids[pid % STEP_PID_COUNT], pid);
  size_t size = (count_strings((const char **)arguments[1]) + 1) * sizeof path;
  if (reserve_scratch(thread, sizeof prefix + size) &&
      copy_checked(thread->scratch + sizeof prefix, (void *)arguments[1], size) >= 0)
    invoke_unrecorded_exec(
        thread, SYS_execve,
        ARGUMENTS(*prefix, memcpy(thread->scratch, prefix, sizeof prefix), arguments[2]));
}

// Returns whether the file of descriptor has a path. It may be deleted, hidden or have no name.
static bool find_program_path(int descriptor, char *path) {
  struct stat opened, named;
  return read_descriptor_path(descriptor, path) > 0 && !INVOKE(SYS_fstat, descriptor, &opened) &&
         !INVOKE(SYS_stat, path, &named) && opened.st_dev == named.st_dev &&
         opened.st_ino == named.st_ino;
}

// The interpreter of an fexecve gets /dev/fd/N. Returns false if the exec would close that
// descriptor, which the kernel refuses.
static bool name_script_by_descriptor(struct exec_plan *plan, int descriptor) {
  *append_number(append_string(plan->script_path, "/dev/fd/"), descriptor, 10, 1) = 0;
  plan->arguments[0] = plan->script_path;
  long flags = INVOKE(SYS_fcntl, descriptor, F_GETFD);
  plan->gap_errno = flags < 0 ? -flags : 0;
  return !flags;
}

static void announce_unrecorded_exec(struct record_thread *thread, int gap_errno) {
  wait_for_sent_files();
  write_event(thread, KIND_INPUT, CALL_UNRECORDED_EXEC, 1, ARGUMENTS(gap_errno), 0);
}

// Returns only if the exec fails.
OUT_OF_LINE long execute_exec(struct record_thread *thread, const struct call *call) {
  bool is_relative = call->number == SYS_execveat;
  const uint64_t *arguments = call->arguments + is_relative;
  const char *path = (const char *)arguments[0];
  char descriptor_path[is_relative ? MAX_PATH_SIZE : 1];
  struct exec_plan plan;
  plan.count = plan.gap_errno = plan.is_carrier = plan.changes_user = plan.is_trapped = 0;
  plan.launcher_flag = NULL;
  plan.number = call->number;
  if (is_relative && measure_checked(arguments[0], 1) == 0 && (int)arguments[3] == AT_EMPTY_PATH &&
      find_program_path(call->arguments[0], descriptor_path))
    path = descriptor_path; // fexecve

  long result = NOT_RECORDABLE;
  if (!IS_PERMITTED(RECORDED_EXEC) || (is_relative && path != descriptor_path &&
                                       (arguments[3] || (int)call->arguments[0] != AT_FDCWD))) {
    report_gap(&plan, -ENOTSUP);
  } else if ((is_carrier ? can_launch()
                         : thread->process->chunk != &thread->process->private_chunk) &&
             !is_exec_excluded(path, arguments[1])) {
    int program = result = open_program(path, &plan);
    if (plan.changes_user)
      check_privileged_arguments(arguments[1]);
    if (program >= 0 && plan.is_carrier)
      announce_unrecorded_exec(thread, 0);
    else if (program >= 0 && !auxiliary_start && !plan.count)
      start_program(program, path); // the script's command, whose arguments this shim has
    if (program >= 0) {
      if ((is_carrier && !plan.is_carrier) ||
          (path == descriptor_path && plan.count &&
           !name_script_by_descriptor(&plan, call->arguments[0])))
        result = NOT_RECORDABLE;
      else
        result = execute_shim(thread, program, &plan, path, (const char **)arguments[1],
                              (const char **)arguments[2]);
      INVOKE(SYS_close, program);
      if ((is_carrier || plan.gap_errno == EACCES) && !plan.is_carrier &&
          can_launch_step(path, &plan)) {
        plan.launcher_flag = STEP_FLAG;
        plan.gap_errno = 0;
      }
    }
  }
  if (result != NOT_RECORDABLE || plan.is_trapped)
    return plan.is_trapped ? plan.number : result;
  if (!plan.is_carrier)
    announce_unrecorded_exec(thread, plan.gap_errno);
  if (plan.launcher_flag)
    execute_launcher(thread, plan.launcher_flag, path, arguments);
  STORE(thread->process->chunk->is_unrecorded, true);
  result = invoke_unrecorded_exec(thread, call->number, call->arguments);
  STORE(thread->process->chunk->is_unrecorded, false);
  return result;
}
