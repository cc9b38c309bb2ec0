// Makes /proc/PID/exe name the program instead of the shim, for pidof and start-stop-daemon.
//
// The kernel lets a process with CAP_CHECKPOINT_RESTORE change that link while no page of the old
// executable is mapped. Code in an anonymous page therefore unmaps the shim, changes the link and
// maps the shim again. /proc/self/map_files then leads to the shim, with the same capability.
#include "record.h"

static char mapped_shim_path[64];

const char *get_shim_path(void) { return *mapped_shim_path ? mapped_shim_path : SELF_EXECUTABLE; }

static char *append_address(char *cursor, uint64_t address, char terminator) {
  for (int shift = (63 - __builtin_clzl(address)) & ~3; shift >= 0; shift -= 4)
    *cursor++ = "0123456789abcdef"[address >> shift & 15];
  *cursor++ = terminator;
  return cursor;
}

// The program's arguments and environment are the strings from argv[0] to the shim's parameters.
static struct prctl_mm_map describe_process(int program, uint64_t *stack, const char *parameters) {
  uint64_t last_argument = stack[stack[0]], program_break = INVOKE(SYS_brk, 0);
  uint64_t arguments_end = last_argument + measure_string((char *)last_argument) + 1;
  return (struct prctl_mm_map){.start_code = (uint64_t)__ehdr_start,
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
}

// Makes /proc/PID/auxv and /proc/PID/environ those of the program, which needs no capability. A
// runtime that found the vDSO there would read the clock unrecorded.
void replace_auxiliary_vector(uint64_t *stack, const char *parameters) {
  if (!stack[0])
    return;
  struct prctl_mm_map description = describe_process(-1, stack, parameters);
  description.auxv = (__u64 *)auxiliary_start;
  description.auxv_size = auxiliary_end - auxiliary_start;
  INVOKE(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, &description, sizeof description);
}

// No signal handler may be installed yet. The only page of the shim's second segment that its file
// backs holds the dynamic section, which nothing reads.
void replace_executable_link(int program, uint64_t *stack, const char *parameters) {
  const Elf64_Phdr *segments = (void *)__ehdr_start + ((Elf64_Ehdr *)__ehdr_start)->e_phoff;
  uint64_t start = (uint64_t)__ehdr_start, size = ROUND_UP(segments[0].p_memsz, PAGE_SIZE);
  char *page = __ehdr_start + ROUND_DOWN(segments[1].p_vaddr, PAGE_SIZE);
  if (!stack[0] || INVOKE(SYS_geteuid, 0))
    return;
  memcpy(mapped_shim_path, MAPPED_FILES, sizeof MAPPED_FILES);
  append_address(append_address(mapped_shim_path + sizeof MAPPED_FILES - 1, start, '-'),
                 start + size, 0);
  long shim = INVOKE(SYS_open, mapped_shim_path, O_RDONLY);
  if (shim < 0) {
    *mapped_shim_path = 0;
    return;
  }
  struct prctl_mm_map description = describe_process(program, stack, parameters);
  const uint64_t calls[][7] = {
      {SYS_munmap, start, size},
      {SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, (uint64_t)&description, sizeof description},
      {SYS_mmap, start, size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_FIXED, shim}};
  if (!is_error(INVOKE(SYS_mmap, page, PAGE_SIZE, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0))) {
    memcpy(page, invoke_list, invoke_list_end - invoke_list);
    if (!INVOKE(SYS_mprotect, page, PAGE_SIZE, PROT_READ | PROT_EXEC))
      ((void (*)(const void *, size_t))page)(calls, sizeof calls / sizeof *calls);
  }
  INVOKE(SYS_close, shim);
}
