// Handles the instructions whose results no system call shows. internal/capture/sites finds them,
// and one byte of each is overwritten so that it faults.
//
// A recorded instruction becomes a call. The kernel's frame then lies in the thread's
// instruction_top area, as the script's stack may be that of a goroutine, which has no room for it.
#include "shim.h"

const struct processor_table *processor;

const uint8_t register_indexes[] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                    REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                    REG_R12, REG_R13, REG_R14, REG_R15};

struct instruction {
  int kind, size, operand_size, operand; // operand is the number of a register
  bool is_recorded;
};

// Returns a kind of 0 for any other instruction.
static struct instruction decode_instruction(uint64_t address) {
  const uint8_t *bytes = (uint8_t *)address, *code = bytes;
  struct instruction decoded = {.operand_size = 4};
  bool has_repeat_prefix = false;
  for (; code < bytes + 4 && (*code == 0x66 || *code == 0xf3 || *code >> 4 == 4); code++) {
    has_repeat_prefix |= *code == 0xf3;
    if (*code == 0x66 || (*code & 0xf8) == 0x48)
      decoded.operand_size = *code == 0x66 ? 2 : 8;
    decoded.operand = (*code & 0xf1) == 0x41 ? 8 : 0;
  }
  if (*code != RECORDED_OPCODE && *code != IDENTITY_OPCODE && *code != 0x0f)
    return decoded;
  if (*code == RECORDED_OPCODE && code[1] == STEP_OPCODE)
    decoded.kind = INSTRUCTION_STEP;
  else if (code[1] == 0x31 || code[1] == 0xa2)
    decoded.kind = code[1] == 0x31 ? INSTRUCTION_RDTSC : INSTRUCTION_CPUID;
  else if (code[1] == 0x01 && (code[2] == 0xf9 || code[2] == 0xd0))
    decoded.kind = code[2] == 0xf9 ? INSTRUCTION_RDTSCP : INSTRUCTION_XGETBV;
  else if (code[1] == 0xc7 && code[2] >= 0xf8)
    decoded.kind = has_repeat_prefix ? INSTRUCTION_RDPID : INSTRUCTION_RDSEED;
  else if (code[1] == 0xc7 && code[2] >= 0xf0)
    decoded.kind = INSTRUCTION_RDRAND;
  decoded.size = code - bytes + (code[1] == 0x01 || code[1] == 0xc7 ? 3 : 2);
  decoded.operand += bytes[decoded.size - 1] & 7;
  decoded.is_recorded = *code == RECORDED_OPCODE;
  return decoded;
}

void find_leaf(uint32_t number, uint32_t subleaf, uint32_t *results) {
  memset(results, 0, sizeof processor->leaves->registers);
  for (size_t index = 0; index < processor->leaf_count; index++) {
    const struct leaf *leaf = &processor->leaves[index];
    if (leaf->number == number && (leaf->subleaf == subleaf || leaf->subleaf == ANY_SUBLEAF))
      memcpy(results, leaf->registers, sizeof leaf->registers);
  }
}

// Gives the registers of context the results of its instruction, and skips that.
OUT_OF_LINE void finish_instruction(struct signal_frame *context) {
  enum { CARRY_FLAG = 1, ARITHMETIC_FLAGS = 0x8d5 };
  uint64_t *registers = context->registers;
  const uint32_t *results = context->results;
  struct instruction decoded = decode_instruction(registers[REG_RIP]);
  uint64_t *operand = &registers[register_indexes[decoded.operand]];
  registers[REG_RIP] += decoded.size;
  switch (decoded.kind) {
  case INSTRUCTION_CPUID:
    registers[REG_RBX] = results[1];
    // fall through
  case INSTRUCTION_RDTSCP:
    registers[REG_RCX] = results[2];
    // fall through
  case INSTRUCTION_RDTSC:
  case INSTRUCTION_XGETBV:
    registers[REG_RAX] = results[0];
    registers[REG_RDX] = results[3];
    break;
  case INSTRUCTION_RDRAND:
  case INSTRUCTION_RDSEED:
    registers[REG_EFL] = (registers[REG_EFL] & ~ARITHMETIC_FLAGS) | (results[2] & CARRY_FLAG);
    // fall through
  default:
    if (decoded.operand_size > 2)
      *operand = 0;
    memcpy(operand, results, decoded.operand_size);
  }
}

// Continues a call of the vsyscall page as if the script had made the system call.
static void enter_vsyscall(uint64_t *registers) {
  static const uint16_t numbers[] = VSYSCALLS;
  registers[REG_RAX] = numbers[(registers[REG_RIP] - PATCHED_VSYSCALL_ADDRESS) / VSYSCALL_SPACING];
  registers[REG_RCX] = *(uint64_t *)registers[REG_RSP];
  registers[REG_RSP] += sizeof(uint64_t);
  registers[REG_RIP] = (uint64_t)enter_shim;
}

// Follows the first field of a tls.Conn of Go, through any wrappers, to the descriptor in its
// net.netFD.
static int find_go_descriptor(uint64_t object) {
  const uint64_t heap_radius = 1ul << 34, min_table_address = 1 << 22;
  for (int depth = 0; depth < 8; depth++) {
    uint64_t word = read_integer(object, sizeof word);
    if (word < min_table_address) // the state of a mutex
      return read_integer(object + 2 * sizeof word, sizeof(int));
    bool is_interface = word - object + heap_radius > 2 * heap_radius;
    object = is_interface ? read_integer(object + sizeof word, sizeof word) : word;
  }
  return -1;
}

// The session is odd; see event.PrecedesCiphertext.
static _Noreturn void report_plaintext(struct signal_frame *context, int call, uint64_t connection,
                                       uint64_t buffer, uint64_t size) {
  struct thread *thread = get_thread();
  suspend_script(context, thread->instruction_top, call);
  memcpy(thread->frame.arguments,
         ARGUMENTS(connection | 1, find_go_descriptor(connection), buffer, size),
         sizeof thread->frame.arguments);
  handle_frame();
}

// Go passes arguments in rax, rbx, rcx and rdi. internal/capture/sites/golang.go places the two
// opcodes.
static bool handle_go_tls(struct signal_frame *context) {
  enum { APPLICATION_DATA = 23 };
  uint64_t *registers = context->registers;
  const uint64_t *stack = (uint64_t *)registers[REG_RSP];
  uint8_t opcode = *(uint8_t *)registers[REG_RIP];
  if (opcode == TLS_WRITE_OPCODE) { // writeRecordLocked(type, data) begins
    registers[REG_RIP]++;
    if ((uint8_t)registers[REG_RBX] == APPLICATION_DATA)
      report_plaintext(context, CALL_TLS_WRITE, registers[REG_RAX], registers[REG_RCX],
                       registers[REG_RDI]);
  } else if (opcode == TLS_READ_OPCODE) { // Read(buffer) returns a size
    registers[REG_RIP] = stack[0];
    registers[REG_RSP] += sizeof *stack;
    if (registers[REG_RAX])
      report_plaintext(context, CALL_TLS_READ, stack[1], stack[2], registers[REG_RAX]);
  }
  return opcode == TLS_WRITE_OPCODE || opcode == TLS_READ_OPCODE;
}

// Returns false if the script's SIGSEGV has another cause.
bool handle_instruction(struct signal_frame *context) {
  uint64_t *registers = context->registers;
  if (registers[REG_RIP] - PATCHED_VSYSCALL_ADDRESS < VSYSCALL_COUNT * VSYSCALL_SPACING) {
    enter_vsyscall(registers);
    return true;
  }
  if (context->info.si_code != SI_KERNEL)
    return false;

  if (handle_go_tls(context))
    return true;

  struct instruction decoded = decode_instruction(registers[REG_RIP]);
  bool is_cpuid = decoded.kind == INSTRUCTION_CPUID;
  uint32_t leaf = registers[REG_RAX], subleaf = registers[REG_RCX];
  struct thread *thread = get_thread();
  if (decoded.kind == INSTRUCTION_STEP) { // as preempt_step in hooks.c
    registers[REG_RIP] += decoded.size;
    suspend_script(context, thread->instruction_top, CALL_PREEMPT);
    thread->frame.arguments[0] = true;
    handle_frame();
  }
  if (decoded.kind && decoded.is_recorded) {
    struct signal_frame *saved = suspend_script(context, thread->instruction_top, CALL_INSTRUCTION);
    memcpy(thread->frame.arguments,
           ARGUMENTS(decoded.kind, is_cpuid ? leaf : 0, is_cpuid ? subleaf : 0, saved->results),
           sizeof thread->frame.arguments);
    handle_frame();
  }
  if (!processor || (!is_cpuid && decoded.kind != INSTRUCTION_XGETBV))
    return false;
  find_leaf(is_cpuid ? leaf : XCR0_LEAF, subleaf, context->results);
  finish_instruction(context);
  return true;
}
