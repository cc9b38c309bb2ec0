// Starts the recording shim, which loads the program in place of the kernel.
//
// The kernel still chooses every address at random. Each mapping is recorded like one of
// the script's own, and the initial stack is recorded whole, so replay rebuilds the
// same address space.
#include "record.h"

// These describe the program. The kernel knows only those of the shim.
char executable_path[MAX_PATH_SIZE] SPARSE, *auxiliary_start, *auxiliary_end;
#define first_thread (*(struct record_thread *)initial_stack_top)
_Static_assert(sizeof first_thread <= INITIAL_THREAD_SIZE, "entry.S reserves the memory");

// As in the kernel, an exec that fails after the old program is gone kills the process.
static long exit_on_error(long result) {
  if (is_error(result)) {
    INVOKE(SYS_tkill, INVOKE(SYS_gettid, 0), SIGSEGV); // unlike kill, it rejects an ID below 1
    INVOKE(SYS_exit_group, 126);
  }
  return result;
}

static uint64_t map_memory(uint64_t address, size_t size, int protection, int flags, int descriptor,
                           size_t offset) {
  return exit_on_error(record_own_call(
      &first_thread, SYS_mmap,
      ARGUMENTS(address, size, protection, flags | MAP_PRIVATE, descriptor, offset)));
}

static void map_segment(int descriptor, const Elf64_Phdr *segment, uint64_t bias, bool needs_copy) {
  int protection = (segment->p_flags & PF_R ? PROT_READ : 0) |
                   (segment->p_flags & PF_W ? PROT_WRITE : 0) |
                   (segment->p_flags & PF_X ? PROT_EXEC : 0);
  uint64_t start = ROUND_DOWN(bias + segment->p_vaddr, PAGE_SIZE);
  uint64_t file_end = bias + segment->p_vaddr + segment->p_filesz;
  uint64_t mapped_end = segment->p_filesz ? ROUND_UP(file_end, PAGE_SIZE) : start;
  uint64_t end = bias + segment->p_vaddr + segment->p_memsz;
  if (segment->p_filesz)
    map_memory(start, file_end - start, protection, MAP_FIXED, descriptor,
               ROUND_DOWN(segment->p_offset, PAGE_SIZE));
  if (segment->p_filesz && needs_copy)
    protect_segment(start, mapped_end - start, protection);
  if (end > file_end && mapped_end > file_end && protection & PROT_WRITE) {
    memset((void *)file_end, 0, mapped_end - file_end);
    write_event(&first_thread, KIND_INPUT, CALL_ZERO_MEMORY, 2,
                ARGUMENTS(file_end, mapped_end - file_end), 0);
  }
  if (end > mapped_end)
    map_memory(mapped_end, end - mapped_end, protection, MAP_FIXED | MAP_ANONYMOUS, -1, 0);
}

// Returns the load bias. Libraries are mapped next to the dynamic loader, so the patch stubs, which
// have to be within reach of a jump, lie below that or below a static program.
static uint64_t map_program(int descriptor, const char *path, struct program *program,
                            uint64_t *segments_address) {
  uint64_t start = UINT64_MAX, end = 0, alignment = PAGE_SIZE;
  exit_on_error(read_program(descriptor, program) ? 0 : -ENOEXEC);
  remember_file(descriptor, path);
  bool is_fixed = program->header.e_type == ET_EXEC;
  FOR_EACH_SEGMENT (segment, program, PT_LOAD) {
    start = MIN(start, ROUND_DOWN(segment->p_vaddr, PAGE_SIZE));
    end = segment->p_vaddr + segment->p_memsz;
    if (!is_fixed && !(segment->p_align & (segment->p_align - 1)))
      alignment = MAX(alignment, segment->p_align);
  }
  if (!program->interpreter[0])
    start -= STUB_AREA_SIZE;
  uint64_t area = map_memory(is_fixed ? start : 0, end - start + alignment - PAGE_SIZE, PROT_NONE,
                             MAP_ANONYMOUS | (is_fixed ? MAP_FIXED_NOREPLACE : 0), -1, 0);
  uint64_t bias = ROUND_UP(area - start, alignment);
  FOR_EACH_SEGMENT (segment, program, PT_LOAD) {
    map_segment(descriptor, segment, bias, path == executable_path && !is_link_replaced);
    if (path == executable_path)
      program_variables = bias + segment->p_vaddr + segment->p_filesz;
    if (program->header.e_phoff - segment->p_offset < segment->p_filesz)
      *segments_address = bias + segment->p_vaddr + program->header.e_phoff - segment->p_offset;
  }
  if (!program->interpreter[0])
    stub_area = (char *)(bias + start);
  INVOKE(SYS_close, descriptor);
  return bias;
}

static Elf64_auxv_t *find_auxiliary(Elf64_auxv_t *entry, uint64_t type) {
  while (entry->a_type && entry->a_type != type)
    entry++;
  return entry;
}

// What the kernel gave the shim.
uint64_t *initial_stack;
struct parameters shim_parameters;
const char *own_paths[PATH_COUNT];
static Elf64_auxv_t *auxiliary;
static const char *parameter_variable;

// path is in the initial stack.
void start_program(int descriptor, const char *path) {
  uint64_t *stack = initial_stack, mask;
  if (first_thread.access) { // the script's command
    set_kernel_mask(~0ul, &mask);
    initialize_identity(descriptor, stack, parameter_variable);
    set_kernel_mask(mask, NULL);
  }
  if (HAS_FEATURE(FEATURE_INSTRUCTIONS))
    map_site_table(first_thread.process->kept_descriptor);
  first_thread.process->remote_call_count = 0; // the execve does not return
  first_thread.access = first_thread.process->chunk->access_count;
  write_event(&first_thread, KIND_EXIT, SYS_execve, 0, NULL, 0);

  struct program program, interpreter;
  uint64_t segments_address = 0, unused;
  read_descriptor_path(descriptor, executable_path);
  protect_program(descriptor);
  uint64_t bias = map_program(descriptor, executable_path, &program, &segments_address);
  uint64_t interpreter_bias = 0, entry = bias + program.header.e_entry;
  if (program.interpreter[0]) {
    descriptor = exit_on_error(INVOKE(SYS_open, program.interpreter, O_RDONLY));
    interpreter_bias = map_program(descriptor, program.interpreter, &interpreter, &unused);
    entry = interpreter_bias + interpreter.header.e_entry;
  }

  const char *last_string = (char *)find_auxiliary(auxiliary, AT_EXECFN)->a_un.a_val;
  uint64_t stack_end = (uint64_t)last_string + measure_string(last_string) + 1;
  find_auxiliary(auxiliary, AT_PHDR)->a_un.a_val = segments_address;
  find_auxiliary(auxiliary, AT_PHNUM)->a_un.a_val = program.header.e_phnum;
  find_auxiliary(auxiliary, AT_ENTRY)->a_un.a_val = bias + program.header.e_entry;
  find_auxiliary(auxiliary, AT_BASE)->a_un.a_val = interpreter_bias;
  find_auxiliary(auxiliary, AT_EXECFN)->a_un.a_val = (uint64_t)path;
  if (find_auxiliary(auxiliary, AT_SYSINFO_EHDR)->a_type)
    find_auxiliary(auxiliary, AT_SYSINFO_EHDR)->a_type = AT_IGNORE;
  auxiliary_start = (char *)auxiliary;
  auxiliary_end = (char *)(find_auxiliary(auxiliary, AT_NULL) + 1);
  replace_auxiliary_vector();
  INVOKE(SYS_prctl, PR_SET_NAME, get_file_name(path));

  int stack_permission = 0;
  FOR_EACH_SEGMENT (segment, &program, PT_GNU_STACK)
    if (segment->p_flags & PF_X)
      stack_permission = PROT_EXEC;
  if (stack_permission)
    INVOKE(SYS_mprotect, ROUND_DOWN((uint64_t)stack, PAGE_SIZE), PAGE_SIZE,
           PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN);

  struct rlimit stack_limit;
  INVOKE(SYS_getrlimit, RLIMIT_STACK, &stack_limit);

  begin_record(
      &first_thread, KIND_INPUT, CALL_IMAGE, 6,
      ARGUMENTS(entry, stack, INVOKE(SYS_brk, 0), stack_limit.rlim_cur, stub_area, features),
      stack_permission, true);
  write_buffer(&first_thread.base, ROLE_STRUCT, stack, stack_end - (uint64_t)stack);
  write_buffer(&first_thread.base, ROLE_PATH, executable_path, measure_string(executable_path));
  end_record(&first_thread);
  first_thread.base.frame =
      (struct frame){.return_address = entry, .stack_pointer = (uint64_t)stack};
  run_script(&first_thread);
}

// The script's first access is the execve of its command.
static _Noreturn void start_script(const char *path, uint64_t *argv, char **environment) {
  write_event(&first_thread, KIND_START, 0, START_ARGUMENT_COUNT,
              ARGUMENTS(0, 0, first_thread.id, 0), 0);
  long result = record_own_call(&first_thread, SYS_execve, ARGUMENTS(path, argv, environment));
  const char *parts[] = {"reprise: cannot execute ", path,
                         result == -ENOENT ? ": it or its interpreter does not exist\n"
                                           : "; 'reprise doctor -- COMMAND' checks it\n"};
  for (int index = 0; index < 3; index++)
    INVOKE(SYS_write, 2, parts[index], measure_string(parts[index]));
  exit_process(&first_thread, result == -ENOENT ? 127 : 126);
}

static int parse_digit(char digit) { return digit <= '9' ? digit - '0' : digit - 'a' + 10; }

// Returns the end of the paths in text, which the program may overwrite.
static const char *copy_own_paths(const char *text) {
  static char buffer[2 * sizeof ring->path + sizeof ring->site_table_path +
                     sizeof ring->scanner_path + sizeof ring->launcher.path];
  char *cursor = buffer;
  for (int index = 0; index < PATH_COUNT; index++) {
    size_t size = shim_parameters.path_sizes[index];
    own_paths[index] = memcpy(cursor, text, size);
    cursor += size + 1;
    text += size;
  }
  return text;
}

__attribute__((used)) void start_shim(uint64_t *stack) {
  char **environment = (char **)stack + stack[0] + 2, **slot = environment;
  while (*slot)
    slot++;
  if (slot == environment) // see shim.CheckExecutable
    INVOKE(SYS_exit_group, find_obstacle(0, &(struct program){0}));
  if (!has_prefix(*--slot, PARAMETER_PREFIX))
    INVOKE(SYS_exit_group, 126);
  const char *text = *slot + sizeof PARAMETER_PREFIX - 1;
  struct parameters parameters;
  for (size_t offset = 0; offset < sizeof parameters; offset++, text += 2)
    ((uint8_t *)&parameters)[offset] = parse_digit(text[0]) << 4 | parse_digit(text[1]);
  shim_parameters = parameters;
  text = copy_own_paths(text);
  uint32_t ring_descriptor = parameters.ring_descriptor, program = parameters.program;
  mapped_chunk_count = parameters.mapped_chunk_count;
  persistent_denials = parameters.denials;
  protect_variables(OWN_PROTECTION);
  initial_stack = stack;
  parameter_variable = *slot;
  if (program != NO_PROGRAM) // while few pages of the shim are mapped
    initialize_identity(program, stack, *slot);
  if (parameters.is_ring_closed)
    ring_descriptor = open_ring();
  struct rlimit limit;
  if (program == NO_PROGRAM && !INVOKE(SYS_getrlimit, RLIMIT_AS, &limit) &&
      exchange_address_space_limit(NULL, (uint64_t)&limit, 0)) {
    // The shim of an enclosing script has raised the hard limit already.
    exchange_address_space_limit(NULL, 0, (uint64_t)&limit);
    exchange_address_space_limit(NULL, (uint64_t)&limit, 0);
  }

  // Remove the parameters from the environment by moving its terminator and the auxiliary vector
  // down.
  auxiliary = (Elf64_auxv_t *)(slot + 1);
  for (char **end = (char **)(find_auxiliary((Elf64_auxv_t *)(slot + 2), AT_NULL) + 1);
       slot + 1 < end; slot++)
    slot[0] = slot[1];
  find_clocks((char *)find_auxiliary(auxiliary, AT_SYSINFO_EHDR)->a_un.a_val);
  clock_offset = parameters.clock_offset;
  has_pending_time_namespace = parameters.clock_origin;
  update_clock_offset(parameters.clock_origin);

  ring = (void *)exit_on_error(INVOKE(SYS_mmap, 0, RING_MAPPING_SIZE, PROT_READ | PROT_WRITE,
                                      MAP_SHARED, ring_descriptor, 0));
  INVOKE(SYS_madvise, ring, RING_MAPPING_SIZE,
         MADV_DONTDUMP); // a core dump would allocate every page
  exit_on_error(map_exclusion(ring_descriptor));
  if (!parameters.is_ring_kept)
    INVOKE(SYS_close, ring_descriptor);
  check_root();
  features =
      ring->features & ALL_FEATURES & ~(ring->are_threads_parallel ? FEATURE_SERIAL_BLAS : 0);

  struct record_thread *thread = &first_thread;
  struct process *process = thread->process = &thread->own_process;
  thread->base.stack_top = initial_stack_top;
  thread->base.output = &process->output;
  thread->id = INVOKE(SYS_gettid, 0);
  process->is_excluded = is_carrier = parameters.chunk_index == NO_CHUNK;
  features &= is_carrier ? CARRIER_FEATURES : features;
  initialize_process(thread, process,
                     is_carrier ? NULL : map_pages(get_chunk(parameters.chunk_index)));
  process->private_chunk.pid = thread->id;
  if (process->chunk->dropped_count)
    mark_low_descriptors(process);
  process->kept_descriptor = parameters.is_ring_kept ? ring_descriptor : 0;
  set_kept_descriptor_flags(process, FD_CLOEXEC);
  activate_thread(&thread->base);
  initialize_signals(thread);
  if (program == NO_PROGRAM)
    start_script(text, stack + 1, environment);
  start_program(program, text);
}
