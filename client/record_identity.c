// Makes /proc/PID/exe name the program instead of the shim, for pidof and start-stop-daemon.
//
// The kernel lets a process with CAP_CHECKPOINT_RESTORE change that link while no page of the old
// executable is mapped. Code in an anonymous page therefore unmaps the shim, changes the link and
// maps the shim again. /proc/self/map_files then leads to the shim, with the same capability.
//
// Other users get the capability in a user namespace, which a short-lived child creates in the
// same memory. That takes longer, and each later exec needs a copy of the shim. It cannot wait,
// since only the link makes the kernel deny writes to the running file. A program without it runs
// from a copy.
#include "record.h"

enum { LINK_UNTRIED, LINK_REFUSED, LINK_ALLOWED }; // the ring's is_link_refused

static struct prctl_mm_map description;
static struct stat program_status;
bool is_link_replaced;

#define SEGMENTS ((const Elf64_Phdr *)(__ehdr_start + ((Elf64_Ehdr *)__ehdr_start)->e_phoff))
#define TEXT_SIZE ROUND_UP(SEGMENTS[0].p_memsz, PAGE_SIZE)
// The only page of the second segment that the file backs. Nothing reads its dynamic section.
#define SPARE_PAGE (__ehdr_start + ROUND_DOWN(SEGMENTS[1].p_vaddr, PAGE_SIZE))

void protect_variables(int protection) {
  INVOKE(SYS_mprotect, SPARE_PAGE + PAGE_SIZE, _end - SPARE_PAGE - PAGE_SIZE, protection);
}

// Returns NULL if no path leads to the shim.
const char *get_shim_path(void) {
  static char mapped_path[64];
  if (!is_link_replaced)
    return SELF_EXECUTABLE;
  char *cursor =
      append_number(append_string(mapped_path, MAPPED_FILES), (uint64_t)__ehdr_start, 16, 1);
  append_number(append_string(cursor, "-"), (uint64_t)__ehdr_start + TEXT_SIZE, 16, 1);
  // access has the capabilities of the real user, and an exec those of the effective one.
  return INVOKE(SYS_geteuid, 0) || INVOKE(SYS_access, mapped_path, X_OK) ? NULL : mapped_path;
}

// Returns a descriptor or an error.
static long copy_to_memory_file(const char *name, const void *source, long size) {
  struct rlimit limit;
  if (INVOKE(SYS_getrlimit, RLIMIT_FSIZE, &limit) || limit.rlim_cur < (rlim_t)size)
    return -EFBIG; // and not SIGXFSZ
  long copy = INVOKE(SYS_memfd_create, name, MFD_CLOEXEC | EXECUTABLE_MEMFD);
  if (copy == -EINVAL)
    copy = INVOKE(SYS_memfd_create, name, MFD_CLOEXEC);
  if (copy < 0 || INVOKE(SYS_write, copy, source, size) == size)
    return copy;
  INVOKE(SYS_close, copy);
  return -ENOMEM;
}

// Returns a descriptor from which the shim can be executed.
long open_shim(void) {
  const char *path = get_shim_path();
  if (path)
    return INVOKE(SYS_open, path, O_PATH | O_CLOEXEC);
  return copy_to_memory_file(SHIM_FILE_NAME, __ehdr_start, SPARE_PAGE + PAGE_SIZE - __ehdr_start);
}

// Replaces a mapping of the program by a copy, which a write to the file cannot change. The size of
// the ring reflects the script's memory limit.
void protect_segment(uint64_t address, size_t size, int protection) {
  if (size > RING_MAPPING_SIZE / 2)
    return;
  long copy = copy_to_memory_file(executable_path, (void *)address, size);
  if (copy >= 0)
    INVOKE(SYS_mmap, address, size, protection, MAP_PRIVATE | MAP_FIXED, copy, 0);
  INVOKE(SYS_close, copy);
}

// No signal handler may run meanwhile.
static void replace_link(void) {
  long shim = INVOKE(SYS_open, SELF_EXECUTABLE, O_RDONLY);
  long calls[][7] = {{SYS_munmap, (long)__ehdr_start, TEXT_SIZE},
                     {SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, (long)&description, sizeof description,
                      0, OPTIONAL_CALL_MARKER},
                     {SYS_mmap, (long)__ehdr_start, TEXT_SIZE, PROT_READ | PROT_EXEC,
                      MAP_PRIVATE | MAP_FIXED, shim}};
  if (shim >= 0 && !is_error(INVOKE(SYS_mmap, SPARE_PAGE, PAGE_SIZE, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0))) {
    memcpy(SPARE_PAGE, invoke_list, invoke_list_end - invoke_list);
    if (!INVOKE(SYS_mprotect, SPARE_PAGE, PAGE_SIZE, PROT_READ | PROT_EXEC))
      ((void (*)(void *, size_t))SPARE_PAGE)(calls, sizeof calls / sizeof *calls);
  }
  is_link_replaced = !calls[1][0];
  INVOKE(SYS_close, shim);
}

// The program's arguments and environment are the strings from argv[0] to the shim's parameters.
void initialize_identity(int program, uint64_t *stack, const char *parameters) {
  uint64_t start = (uint64_t)__ehdr_start, program_break = INVOKE(SYS_brk, 0);
  if (!stack[0])
    return;
  uint64_t arguments_end = stack[stack[0]] + measure_string((char *)stack[stack[0]]) + 1;
  description = (struct prctl_mm_map){.start_code = start,
                                      .end_code = (uint64_t)__etext,
                                      .start_data = (uint64_t)__etext,
                                      .end_data = (uint64_t)__etext,
                                      .start_brk = program_break,
                                      .brk = program_break,
                                      .start_stack = (uint64_t)stack,
                                      .arg_start = stack[1],
                                      .arg_end = arguments_end,
                                      .env_start = arguments_end,
                                      .env_end = (uint64_t)parameters,
                                      .exe_fd = program};
  if (!INVOKE(SYS_geteuid, 0))
    replace_link();
}

bool has_argument_suffix(const char *suffix) {
  for (char *argument = (char *)description.arg_start; argument < (char *)description.arg_end;
       argument += measure_string(argument) + 1)
    if (has_suffix(argument, suffix))
      return true;
  return false;
}

// Makes /proc/PID/auxv and /proc/PID/environ those of the program, which needs no capability. A
// runtime that found the vDSO there would read the clock unrecorded.
void replace_auxiliary_vector(void) {
  description.exe_fd = -1;
  description.auxv = (__u64 *)auxiliary_start;
  description.auxv_size = auxiliary_end - auxiliary_start;
  INVOKE(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, &description, sizeof description);
}

static void start_link_child(UNUSED struct thread *child) {
  replace_link();
  INVOKE(SYS_exit, 0);
}

// Returns whether limit, of RLIMIT_FSIZE or RLIMIT_NOFILE, may keep an exec from copying the shim.
static bool prevents_shim_copy(int resource, rlim_t limit) {
  return limit < (resource == RLIMIT_FSIZE ? MAX_SHIM_SIZE : LOW_DESCRIPTOR_LIMIT);
}

static bool has_low_limit(int resource) {
  struct rlimit limit;
  return !INVOKE(SYS_getrlimit, resource, &limit) && prevents_shim_copy(resource, limit.rlim_cur);
}

// A child could then be process 1 of that namespace, which its exit would end.
bool has_new_pid_namespace(void) {
  struct stat own_namespace = {0}, child_namespace = {0};
  INVOKE(SYS_stat, "/proc/self/ns/pid", &own_namespace);
  INVOKE(SYS_stat, "/proc/thread-self/ns/pid_for_children", &child_namespace);
  return own_namespace.st_ino != child_namespace.st_ino;
}

// The process has one thread. If the script's first attempt fails, no process tries again, since a
// host that forbids user namespaces may log each one. A later failure has a cause in its own
// process.
static void link_program_in_child(int program) {
  if (ring->is_link_refused == LINK_REFUSED || !IS_PERMITTED(UNFILTERED) ||
      has_low_limit(RLIMIT_FSIZE) || has_low_limit(RLIMIT_NOFILE) || has_new_pid_namespace())
    return;
  description.brk = INVOKE(SYS_brk, 0);
  description.auxv_size = 0;
  description.exe_fd = program;
  run_helper(CLONE_NEWUSER, &(struct thread){0}, start_link_child);
  __sync_bool_compare_and_swap(&ring->is_link_refused, LINK_UNTRIED,
                               is_link_replaced ? LINK_ALLOWED : LINK_REFUSED);
}

// Returns whether executable_path still names the running program. The link is not replaced.
bool is_executable_path_current(void) {
  struct stat status;
  return !INVOKE(SYS_newfstatat, AT_FDCWD, executable_path, &status, 0) &&
         status.st_ino == program_status.st_ino && status.st_dev == program_status.st_dev &&
         !memcmp(&status.st_mtim, &program_status.st_mtim, sizeof status.st_mtim);
}

// Precedes the mapping of the program, whose path is executable_path.
void protect_program(int program) {
  if (!is_link_replaced && !INVOKE(SYS_fstat, program, &program_status) && description.arg_start)
    link_program_in_child(program);
}

// Under a low RLIMIT_FSIZE or RLIMIT_NOFILE an exec could not copy the shim, so that is done first.
OUT_OF_LINE void prepare_file_limit(struct record_thread *thread, uint64_t kind, uint64_t limit) {
  if (limit && prevents_shim_copy(kind, READ_FIELD(struct rlimit, limit, rlim_cur)) &&
      !get_shim_path())
    keep_descriptors(thread->process);
}
