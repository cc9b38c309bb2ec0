// The fast path: rewrites a system call site that traps often to jump into the shim.
//
// Two instruction sequences cover the wrappers of glibc:
//
//   mov $N, %eax; syscall          the mov becomes a jump; the syscall stays valid
//   syscall; cmp $-4096, %rax      both become a jump; the stub repeats the cmp
//
// Only one thread of a process runs at a time, so no other thread executes the site
// while it is written. Other sites keep trapping, which is slower and equivalent.
#include "shim.h"

// A patch costs about as much as this many traps.
#define TRAPS_BEFORE_PATCH 32
#define JUMP_OPCODE 0xe9
#define JUMP_SIZE 5
#define SYSCALL_SIZE 2
#define STUB_SIZE 32
#define STUB_RETURN_OFFSET 20

char *stub_area;
static size_t stub_count;
static uint8_t trap_counts[512];

static bool is_jump_in_range(const void *from, const void *to) { return to - from > INT32_MIN / 2 && to - from < INT32_MAX / 2; }

static void encode_jump(uint8_t *code, const void *address, const void *target) {
  code[0] = JUMP_OPCODE;
  *(int32_t *)(code + 1) = target - (address + JUMP_SIZE);
}

// Conservatively reports whether a nearby branch leads into (site, site + size).
static bool has_branch_into(const uint8_t *site, size_t size) {
  enum { RADIUS = 1024 };
  uint8_t code[2 * RADIUS + 8];
  if (copy_checked(code, site - RADIUS, sizeof code) < 0) return true;
  for (long index = 1; index < 2 * RADIUS; index++) {
    long target = 0;
    if (code[index] == 0xeb || (code[index] & 0xf0) == 0x70)
      target = index + 2 + (int8_t)code[index + 1];
    else if (code[index] == JUMP_OPCODE || (code[index - 1] == 0x0f && (code[index] & 0xf0) == 0x80))
      target = index + 5 + *(int32_t *)&code[index + 1];
    if (target > RADIUS && target < RADIUS + (long)size) return true;
  }
  return false;
}

static bool write_code(void *address, const void *code, size_t size) {
  uint64_t start = ROUND_DOWN((uint64_t)address, PAGE_SIZE), length = (uint64_t)address + size - start;
  if (INVOKE(SYS_mprotect, start, length, PROT_READ | PROT_WRITE | PROT_EXEC)) return false;
  memcpy(address, code, size);
  INVOKE(SYS_mprotect, start, length, PROT_READ | PROT_EXEC);
  return true;
}

// Replaces size bytes at site, which are the stub's prologue or its epilogue.
static void install_stub(uint8_t *site, uint8_t *return_address, size_t epilogue_size) {
  uint8_t jump[JUMP_SIZE], code[STUB_SIZE] = {
      0x0f, 0x1f, 0x44, 0x00, 0x00,                   // nop, or the mov
      0x48, 0x8d, 0x0d, 0x08, 0x00, 0x00, 0x00,       // lea STUB_RETURN_OFFSET(%rip), %rcx
      0x65, 0xff, 0x24, 0x25, THREAD_ENTRY, 0, 0, 0}; // jmp *%gs:THREAD_ENTRY
  char *stub = stub_area + stub_count * STUB_SIZE;
  if (!stub_area || stub_count == STUB_AREA_SIZE / STUB_SIZE || !is_jump_in_range(site, stub)) return;
  if (!epilogue_size) memcpy(code, site, JUMP_SIZE);
  memcpy(code + STUB_RETURN_OFFSET, return_address, epilogue_size);
  encode_jump(code + STUB_RETURN_OFFSET + epilogue_size, stub + STUB_RETURN_OFFSET + epilogue_size, return_address + epilogue_size);
  encode_jump(jump, site, stub);
  if (write_code(stub, code, sizeof code) && write_code(site, jump, sizeof jump)) stub_count++;
}

void count_trap(struct frame *frame) {
  uint8_t *next = (uint8_t *)frame->return_address, *syscall = next - SYSCALL_SIZE, code[13];
  if (!(frame->state & FRAME_TRAPPED)) return;
  // The child of a clone does not know that it trapped.
  if (frame->accumulator == SYS_clone || frame->accumulator == SYS_fork || frame->accumulator == SYS_vfork) return;
  if (++trap_counts[frame->return_address % sizeof trap_counts] % TRAPS_BEFORE_PATCH) return;
  if (copy_checked(code, syscall - JUMP_SIZE, sizeof code) < 0) return;
  if (code[0] == 0xb8 && *(uint32_t *)(code + 1) == frame->accumulator) return install_stub(syscall - JUMP_SIZE, next, 0);
  size_t compare_size = next[0] == 0x3d ? 5 : next[0] == 0x48 && next[1] == 0x3d ? 6 : 0;
  if (compare_size && !has_branch_into(syscall, SYSCALL_SIZE + compare_size)) install_stub(syscall, next, compare_size);
}

// A thread that trapped at a site whose cmp has since been overwritten returns into the stub.
void leave_shim(struct frame *frame) {
  const uint8_t *site = (uint8_t *)frame->return_address - SYSCALL_SIZE;
  if (frame->state & FRAME_TRAPPED && *site == JUMP_OPCODE)
    frame->return_address = (uint64_t)site + JUMP_SIZE + *(int32_t *)(site + 1) + STUB_RETURN_OFFSET;
  resume_script();
}
