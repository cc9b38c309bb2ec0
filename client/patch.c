// The fast path: rewrites system call sites to jump into the shim.
//
// Two instruction sequences cover the wrappers of glibc:
//
//   mov (five bytes); syscall      the mov becomes a jump; the syscall stays valid
//   syscall; cmp $-4096, %rax      both become a jump; the stub repeats the cmp
//
// Writing a page costs as much as ten traps. So a site that traps often is patched with all
// others in its page, and the pages of COMMON_FUNCTIONS are patched together at their first trap.
// Only one thread of a process runs at a time, so no other thread executes the site
// while it is written. Other sites keep trapping, which is slower and equivalent.
#include "shim.h"

enum { JUMP_OPCODE = 0xe9, SYSCALL_OPCODE = 0x050f };
#define GET_PAGE(address) ((uint8_t *)ROUND_DOWN((uint64_t)(address), PAGE_SIZE))

char *stub_area;
size_t stub_count;
static uint8_t trap_counts[512];
static uint8_t *common_pages[COMMON_FUNCTION_COUNT];

static void write_jump(uint8_t *address, const uint8_t *target) {
  address[0] = JUMP_OPCODE;
  *(int32_t *)(address + 1) = target - (address + JUMP_SIZE);
}

static uint64_t get_jump_target(const uint8_t *jump) {
  return (uint64_t)jump + JUMP_SIZE + *(int32_t *)(jump + 1);
}

static size_t measure_compare(const uint8_t *code) {
  if (code[0] == 0x3d)
    return 5;
  return code[0] == 0x48 && code[1] == 0x3d ? 6 : 0;
}

// Conservatively reports whether a nearby branch leads into (site, site + size).
static bool has_branch_into(const uint8_t *site, size_t size) {
  enum { RADIUS = 1024 };
  uint8_t code[2 * RADIUS + 8];
  if (copy_checked(code, site - RADIUS, sizeof code) < 0)
    return true;
  for (long index = 1; index < 2 * RADIUS; index++) {
    long target = 0;
    if (code[index] == 0xeb || (code[index] & 0xf0) == 0x70)
      target = index + 2 + (int8_t)code[index + 1];
    else if (code[index] == JUMP_OPCODE ||
             (code[index - 1] == 0x0f && (code[index] & 0xf0) == 0x80))
      target = index + 5 + *(int32_t *)&code[index + 1];
    if (target > RADIUS && target < RADIUS + (long)size)
      return true;
  }
  return false;
}

// Replaces the code at site, which becomes the stub's prologue or its epilogue.
static void install_stub(uint8_t *site, uint8_t *return_address, size_t epilogue_size) {
  static const uint8_t code[] = STUB_CODE;
  if (stub_count == MAX_STUB_COUNT)
    return;
  uint8_t *stub = memcpy(stub_area + stub_count++ * STUB_SIZE, code, sizeof code);
  if (!epilogue_size)
    memcpy(stub, site, JUMP_SIZE);
  memcpy(stub + STUB_RETURN_OFFSET, return_address, epilogue_size);
  write_jump(stub + STUB_RETURN_OFFSET + epilogue_size, return_address + epilogue_size);
  write_jump(site, stub);
}

// The sequences are exact enough not to occur inside other instructions: mov $N, %eax, which the
// prefix 0x41 would make a mov to r8, and those of the calls that can be cancelled since
// glibc 2.41, mov N(%rsp), %rax and mov %r11, N(%rsp).
static bool follows_move(const uint8_t *syscall) {
  const char *move = (const char *)syscall - JUMP_SIZE;
  return (*move == '\xb8' && *(uint32_t *)(move + 1) < CALL_SIGNAL && move[-1] != 0x41) ||
         !memcmp(move, "\x48\x8b\x44\x24", 4) || !memcmp(move, "\x4c\x89\x5c\x24", 4);
}

static void patch_page(uint8_t *page) {
  const uint64_t ones = UINT64_MAX / 0xff;
  for (uint8_t *word = page + 8; page && word < page + PAGE_SIZE - 8; word += 8) {
    uint64_t difference =
        (*(uint64_t *)word ^ ones * 0x0f) |
        (*(uint64_t *)(word + 1) ^ ones * 0x05); // has a zero byte at each syscall
    for (uint8_t *code = word; (difference - ones) & ~difference & ones << 7 && code < word + 8;
         code++)
      if (*(uint16_t *)code == SYSCALL_OPCODE && follows_move(code))
        install_stub(code - JUMP_SIZE, code + SYSCALL_SIZE, 0);
  }
}

static bool set_protection(uint8_t *start, uint8_t *end, int protection) {
  return !INVOKE(SYS_mprotect, stub_area, STUB_AREA_SIZE, protection) &&
         !INVOKE(SYS_mprotect, start, end - start, protection);
}

#define HOOK_JUMP 0x0225ff // jmp *2(%rip)
static bool can_create_hook_stubs;

void begin_hook_stubs(void) {
  can_create_hook_stubs =
      HAS_FEATURE(FEATURE_HOOK_STUBS) && stub_count < MAX_STUB_COUNT &&
      !INVOKE(SYS_mprotect, stub_area, STUB_AREA_SIZE, PROT_READ | PROT_WRITE | PROT_EXEC);
}

// Returns an address of hook for the script. That of a stub is the same at replay, where the shim
// is elsewhere.
void *create_hook_stub(void *hook, void *original) {
  if (!can_create_hook_stubs || stub_count == MAX_STUB_COUNT)
    return hook;
  uint64_t *stub = (uint64_t *)(stub_area + stub_count++ * STUB_SIZE);
  stub[0] = HOOK_JUMP;
  stub[1] = (uint64_t)hook;
  stub[2] = (uint64_t)original;
  return stub;
}

// Returns the library's function if address is the stub of its hook, and otherwise address.
long resolve_hook_stub(long address) {
  const uint64_t *stub = (uint64_t *)address, offset = (char *)address - stub_area;
  return offset < stub_count * STUB_SIZE && !(offset % STUB_SIZE) && stub[0] == HOOK_JUMP
             ? (long)stub[2]
             : address;
}

void end_hook_stubs(void) {
  if (can_create_hook_stubs)
    INVOKE(SYS_mprotect, stub_area, STUB_AREA_SIZE, PROT_READ | PROT_EXEC);
}

void find_common_pages(char *image, size_t size) {
  const char *name = COMMON_FUNCTIONS;
  for (int index = 0; index < COMMON_FUNCTION_COUNT; index++, name += measure_string(name) + 1) {
    uint8_t *page = GET_PAGE(find_address(image, size, name));
    if (!page && !index)
      return; // the library is not libc
    common_pages[index] = page;
  }
}

OUT_OF_LINE void count_trap(struct frame *frame) {
  uint8_t *next = (uint8_t *)frame->return_address, *syscall = next - SYSCALL_SIZE,
          *start = GET_PAGE(syscall - JUMP_SIZE), *end = next + 6, code[14];
  bool is_common = false;
  for (int index = 0; index < COMMON_FUNCTION_COUNT; index++)
    is_common |= common_pages[index] == GET_PAGE(syscall);
  if (++trap_counts[frame->return_address % sizeof trap_counts] % TRAPS_BEFORE_PATCH && !is_common)
    return;
  if (stub_count == MAX_STUB_COUNT ||
      (uint64_t)((char *)syscall - stub_area + INT32_MAX / 2) > INT32_MAX ||
      copy_checked(code, end - sizeof code, sizeof code) < 0)
    return;
  size_t compare_size = follows_move(syscall) ? 0 : measure_compare(next);
  // The cmp must stay for the stub of a patched mov, and for the child of a clone, which does not
  // know that it trapped.
  bool needs_compare = syscall[-JUMP_SIZE] == JUMP_OPCODE || frame->accumulator == SYS_clone;
  if (!follows_move(syscall) &&
      (!compare_size || needs_compare || has_branch_into(syscall, SYSCALL_SIZE + compare_size)))
    return;
  for (int index = 0; is_common && index < COMMON_FUNCTION_COUNT; index++) {
    if (!common_pages[index])
      continue;
    start = MIN(start, common_pages[index]);
    end = MAX(end, common_pages[index] + PAGE_SIZE);
  }
  // The advice succeeds only in a writable page, which must stay so.
  if (!INVOKE(SYS_madvise, start, PAGE_SIZE, ADVICE_POPULATE_WRITE) ||
      !set_protection(start, end, PROT_READ | PROT_WRITE | PROT_EXEC))
    return;
  install_stub(compare_size ? syscall : syscall - JUMP_SIZE, next, compare_size);
  for (int index = 0; is_common && index < COMMON_FUNCTION_COUNT; index++) {
    patch_page(common_pages[index]);
    common_pages[index] = NULL;
  }
  if (!is_common)
    patch_page(GET_PAGE(syscall));
  set_protection(start, end, PROT_READ | PROT_EXEC);
}

// Unwinders know the site of a call and not its stub, so this makes frame look as if the call had
// trapped.
void return_to_site(struct frame *frame) {
  const uint8_t *epilogue = (uint8_t *)frame->return_address;
  if (frame->return_address - (uint64_t)stub_area >= STUB_AREA_SIZE)
    return;
  frame->return_address =
      get_jump_target(epilogue + measure_compare(epilogue)) - measure_compare(epilogue);
  frame->state |= FRAME_TRAPPED;
}

// A thread that trapped at a site whose cmp has since been overwritten returns into the stub.
void leave_shim(struct thread *thread) {
  const uint8_t *site = (uint8_t *)thread->frame.return_address - SYSCALL_SIZE;
  if (thread->frame.state & FRAME_INTERRUPTED)
    resume_interrupted(thread);
  if (thread->frame.state & FRAME_TRAPPED && *site == JUMP_OPCODE)
    thread->frame.return_address = get_jump_target(site) + STUB_RETURN_OFFSET;
  RESUME_SCRIPT();
}
