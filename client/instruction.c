// Handles the instructions whose results no system call shows. internal/capture/sites finds them,
// and one byte of each is overwritten so that it faults.
//
// A recorded instruction becomes a call. The kernel's frame then lies in the thread's
// instruction_top area, as the script's stack may be that of a goroutine, which has no room for it.
#include "shim.h"

const struct processor_table *processor;
bool is_timestamp_emulated;

const uint8_t register_indexes[] = ENCODED_REGISTERS;

struct instruction {
  const struct instruction_spec *spec; // its kind is 0 for any other instruction
  int size, operand_size, operand;     // operand is the number of a register
  uint8_t first_opcode;
};

static struct instruction decode_instruction(uint64_t address) {
  static const struct instruction_spec specs[] = INSTRUCTION_SPECS;
  const uint8_t *bytes = (uint8_t *)address, *code = bytes;
  int operand_size = 4, operand = 0;
  bool has_repeat_prefix = false;
  for (; code < bytes + 4 && (*code == 0x66 || *code == 0xf3 || *code >> 4 == 4); code++) {
    has_repeat_prefix |= *code == 0xf3;
    if (*code == 0x66 || (*code & 0xf8) == 0x48)
      operand_size = *code == 0x66 ? 2 : 8;
    operand = (*code & 0xf1) == 0x41 ? 8 : 0;
  }
  bool is_site = *code == RECORDED_OPCODE || *code == IDENTITY_OPCODE || *code == ESCAPE_OPCODE;
  const struct instruction_spec *spec = specs;
  while (spec->kind &&
         !(is_site && code[1] == spec->opcode && has_repeat_prefix >= spec->has_repeat_prefix &&
           (!spec->mod_rm || (code[2] & (spec->has_operand ? 0xf8 : 0xff)) == spec->mod_rm)))
    spec++;
  return (struct instruction){spec, code - bytes + (spec->mod_rm ? 3 : 2), operand_size,
                              operand + (spec->has_operand ? code[2] & 7 : 0), *code};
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
  static const uint8_t result_registers[] = RESULT_REGISTERS;
  uint64_t *registers = context->registers;
  struct instruction decoded = decode_instruction(registers[REG_RIP]);
  uint64_t *operand = &registers[register_indexes[decoded.operand]];
  registers[REG_RIP] += decoded.size;
  for (size_t index = 0; index < sizeof result_registers; index++)
    if (decoded.spec->registers >> index & 1)
      registers[result_registers[index]] = context->results[index];
  if (decoded.spec->sets_carry)
    registers[REG_EFL] =
        (registers[REG_EFL] & ~ARITHMETIC_FLAGS) | (context->results[2] & CARRY_FLAG);
  if (decoded.spec->has_operand && decoded.operand_size > 2)
    *operand = 0;
  if (decoded.spec->has_operand)
    memcpy(operand, context->results, decoded.operand_size);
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
  suspend_script(context, get_thread()->instruction_top, call);
  handle_suspension(ARGUMENTS(connection | 1, find_go_descriptor(connection), buffer, size));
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
  int kind = decoded.spec->kind;
  bool is_cpuid = kind == INSTRUCTION_CPUID, is_recorded = decoded.first_opcode == RECORDED_OPCODE;
  uint32_t leaf = registers[REG_RAX], subleaf = registers[REG_RCX];
  struct thread *thread = get_thread();
  if (kind == INSTRUCTION_STEP && is_recorded) { // as preempt_step in hooks.c
    registers[REG_RIP] += decoded.size;
    suspend_script(context, thread->instruction_top, CALL_PREEMPT);
    handle_suspension(ARGUMENTS(true));
  }
  if (kind == INSTRUCTION_KEY_SCHEDULE && is_recorded) { // see internal/capture/sites/aes.go
    registers[REG_RAX] = registers[REG_RDX] + 16;
    registers[REG_RIP] += decoded.size;
    uint32_t bit_count = registers[REG_RSI];
    if (bit_count != 128 && bit_count != 256)
      return true;
    struct signal_frame *saved = suspend_script(context, thread->instruction_top, CALL_AES_KEY);
    handle_suspension(ARGUMENTS(saved->registers[REG_RDI], bit_count / 8));
  }
  if (kind && is_recorded) {
    struct signal_frame *saved = suspend_script(context, thread->instruction_top, CALL_INSTRUCTION);
    handle_suspension(ARGUMENTS(kind, is_cpuid ? leaf : 0, is_cpuid ? subleaf : 0, saved->results));
  }
  if (processor && (is_cpuid || kind == INSTRUCTION_XGETBV)) {
    find_leaf(is_cpuid ? leaf : XCR0_LEAF, subleaf, context->results);
  } else if (is_timestamp_emulated && (kind == INSTRUCTION_RDTSC || kind == INSTRUCTION_RDTSCP)) {
    thread->timestamp = (thread->timestamp + 1000) | 1; // see HasEmulatedTimestamp
    memcpy(context->results, (uint32_t[]){thread->timestamp, 0, 0, thread->timestamp >> 32},
           sizeof context->results);
  } else {
    return false;
  }
  finish_instruction(context);
  return true;
}
