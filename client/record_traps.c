// Records what the script reads from shared memory that another process may change at any time.
//
// The script keeps the real memory, whose pages are inaccessible after each call. The first access
// to one faults, and the page is recorded. Or only that instruction is executed, and becomes a call
// boundary. internal/capture/shim/header/traps.go decides, and journal/shared-memory.md says why.
#include "record.h"

static int pin_count; // of the threads for which the kernel or a parallel function needs the pages
static int idle_count, recent_count; // of the traps since another process's store, and since a call
static bool have_traps_ended;

// Only the holder of the run lock executes a single instruction.
static const struct record_thread *stepping_thread;
static union {
  struct signal_frame context;
  char bytes[MIN_PREEMPT_STACK_SIZE];
} before SPARSE;
static char content[MAX_OPERAND_SIZE];

static struct mapping *find_trapped(uint64_t address) {
  FOR_EACH_MAPPING (mapping)
    if (mapping->is_trapped && address - mapping->address < mapping->size)
      return mapping;
  return NULL;
}

static long open_pages(struct mapping *mapping, uint64_t address, size_t size) {
  mapping->is_open = true;
  return INVOKE(SYS_mprotect, address, size, PROT_READ | mapping->is_writable * PROT_WRITE);
}

// Comparisons take over once the traps have ended.
void open_traps(bool is_end) {
  FOR_EACH_MAPPING (mapping)
    if (mapping->is_trapped && !have_traps_ended) {
      open_pages(mapping, mapping->address, mapping->size);
      mapping->is_stale |= is_end && is_small(mapping);
    }
  have_traps_ended |= is_end;
}

bool is_trapping(const struct mapping *mapping) {
  return mapping->is_trapped && !have_traps_ended && !pin_count;
}

static uint64_t find_alias(uint64_t address) {
  const struct mapping *mapping = find_trapped(address);
  return mapping && mapping->alias ? mapping->alias + address - mapping->address : 0;
}

// The kernel marks the robust mutexes of a killed thread, and could not in an inaccessible page. So
// it gets the alias of the one that the thread holds or is locking. Several end the traps.
static void mirror_robust_list(struct record_thread *thread) {
  struct robust_list_head *mirror = &thread->robust_mirror, head;
  if (!thread->robust_list || copy_checked(&head, (void *)thread->robust_list, sizeof head) < 0)
    return;
  uint64_t first = (uint64_t)head.list.next, entry = (uint64_t)head.list_op_pending ?: first;
  if (first != thread->robust_list &&
      (first != entry || read_integer(find_alias(first) ?: first, 8) != thread->robust_list))
    open_traps(true);
  void *alias = have_traps_ended ? NULL : (void *)find_alias(entry);
  if (alias == mirror->list_op_pending)
    return;
  *mirror = (struct robust_list_head){{&mirror->list}, head.futex_offset, alias};
  INVOKE(SYS_set_robust_list, alias ? (uint64_t)mirror : thread->robust_list, sizeof head);
}

static void record_piece(struct thread *thread, UNUSED int role, UNUSED size_t buffer_size,
                         uint64_t address, size_t size) {
  if (find_trapped(address) && !have_traps_ended)
    write_change((struct record_thread *)thread, address, (void *)address, size, true, false);
}

static void set_pin(struct record_thread *thread, bool has_pin) {
  pin_count += has_pin - EXCHANGE(thread->has_pin, has_pin);
}

// Precedes each call. The kernel fails one that reaches an inaccessible page.
OUT_OF_LINE void begin_trapped_call(struct record_thread *thread, const struct call *call) {
  const uint64_t *arguments = thread->base.frame.arguments;
  size_t length = call->spec->flags & FLAG_MEMORY ? arguments[1] : 0;
  bool may_use_pages = HAS_INDIRECT_BUFFERS(call->number);
  FOR_EACH_MAPPING (mapping)
    for (int index = 0; mapping->is_trapped && index < call->spec->argument_count; index++)
      may_use_pages |= arguments[index] - mapping->address < mapping->size ||
                       mapping->address - arguments[0] < length;
  set_pin(thread, may_use_pages && thread->process->thread_count > 1);
  if (may_use_pages) {
    open_traps(call->number == CALL_UNSUPPORTED);
    visit_buffers(&thread->base, call, DIRECTION_IN, record_piece);
  }
}

OUT_OF_LINE void end_trapped_call(struct record_thread *thread, const struct call *call) {
  static int64_t budget_time;
  int64_t now = call->number == CALL_RESUME ? read_agent_clock() : 0;
  set_pin(thread, thread->has_pin && call->number == CALL_PARALLEL && call->arguments[0]);
  mirror_robust_list(thread);
  if (!now)
    recent_count = 0;
  else if ((budget_time = MAX(budget_time, now) + TRAP_INTERVAL) > now + TRAP_BURST_TIME)
    open_traps(true);
  FOR_EACH_MAPPING (mapping)
    if (is_trapping(mapping) && EXCHANGE(mapping->is_open, false))
      INVOKE(SYS_mprotect, mapping->address, mapping->size, PROT_NONE);
}

static size_t read_operand(char *target) {
  uint64_t address = (uint64_t)before.context.info.si_addr;
  size_t size = MIN(MAX_OPERAND_SIZE, PAGE_SIZE - address % PAGE_SIZE);
  copy_checked(memset(target, 0, MAX_OPERAND_SIZE), (void *)address, size);
  return size;
}

static void begin_instruction(struct record_thread *thread, struct signal_frame *context) {
  context->mask = ~FAULT_SIGNALS;
  context->registers[REG_EFL] |= TRAP_FLAG;
  read_operand(content);
  stepping_thread = thread;
}

// A load is repeated if its operand has changed meanwhile. A store cannot be, so replay gets the
// registers too. Returns false if the instruction has raised another signal.
static bool end_instruction(struct record_thread *thread, struct signal_frame *context) {
  static uint64_t known_bytes[KNOWN_BYTE_COUNT], attempt_count;
  uint64_t address = (uint64_t)before.context.info.si_addr, *registers = context->registers;
  char after[MAX_OPERAND_SIZE];
  stepping_thread = NULL;
  context->mask = before.context.mask;
  registers[REG_EFL] &= ~TRAP_FLAG;
  if (context->info.si_signo != SIGTRAP || context->info.si_code != TRAP_TRACE)
    return false;
  set_kernel_mask(~FAULT_SIGNALS, NULL);
  size_t size = read_operand(after);
  if (!(before.context.registers[REG_ERR] & WRITE_FAULT) && memcmp(after, content, size) &&
      ++attempt_count < MAX_LOAD_ATTEMPT_COUNT) {
    begin_instruction(thread, memcpy(context, &before, thread->base.stack_top - (char *)context));
    return true;
  }
  uint64_t tag = (address ^ find_trapped(address)->inode << 16) << 8,
           known = EXCHANGE(known_bytes[address % KNOWN_BYTE_COUNT], tag | (uint8_t)*after);
  if ((known ^ tag) < 256 && (char)known != *content)
    idle_count = 0;
  thread->base.is_in_script = attempt_count = 0;
  write_change(thread, address, content, size, true, false);
  begin_record(thread, KIND_INPUT, CALL_SHARED_ACCESS, 2,
               ARGUMENTS(address, before.context.registers[REG_EFL]), 0, false);
  write_buffer(&thread->base, ROLE_STRUCT, registers, (REG_EFL + 1) * sizeof *registers);
  end_record(thread);
  suspend_script(context, thread->base.instruction_top, CALL_RESUME);
  handle_frame();
}

// Returns whether the signal belongs to a trap.
static bool handle_trap(struct signal_frame *context) {
  struct record_thread *thread = (struct record_thread *)get_thread();
  uint64_t address = (uint64_t)context->info.si_addr, page = ROUND_DOWN(address, PAGE_SIZE),
           instruction = context->registers[REG_RIP];
  bool is_denied = context->info.si_signo == SIGSEGV && context->info.si_code == SEGV_ACCERR;
  struct mapping *mapping = is_denied ? find_trapped(address) : NULL;
  if (!mapping || context->registers[REG_ERR] & (FETCH_FAULT | !mapping->is_writable * WRITE_FAULT))
    return stepping_thread == thread && end_instruction(thread, context);
  if (open_pages(mapping, page, PAGE_SIZE) || ++idle_count > MAX_IDLE_TRAP_COUNT)
    open_traps(true);
  if (!EXCHANGE(thread->base.is_in_script, false))
    return true; // the shim may be writing a record
  const struct record_thread *previous = EXCHANGE(stepping_thread, NULL);
  set_kernel_mask(~FAULT_SIGNALS, NULL);
  mirror_robust_list(thread);
  if (previous || is_shim_address(instruction) ||
      thread->process->actions[SIGTRAP].handler == IGNORE_ACTION ||
      !IS_SINGLE_STEPPED(address - mapping->file_start, recent_count++,
                         read_integer(instruction, 3))) {
    write_change(thread, page, (void *)page, PAGE_SIZE, true, false);
    stepping_thread = previous;
  } else {
    memcpy(&before, context, thread->base.stack_top - (char *)context);
    begin_instruction(thread, context);
  }
  thread->base.is_in_script = true;
  return true;
}

// Takes the mapping that was added last.
OUT_OF_LINE bool start_traps(struct mapping *mapping) {
  if (mapping->is_writable && mapping->size <= SHARED_FILE_MAX_SIZE && !have_traps_ended)
    mapping->alias = MAX(INVOKE(SYS_mremap, mapping->address, 0, mapping->size, MREMAP_MAYMOVE), 0);
  trap_handler = handle_trap;
  mapping->is_open = true;
  return mapping->is_trapped = !have_traps_ended && (mapping->alias || !mapping->is_writable);
}
