// The replay shim: reports the script's calls to the worker and executes the worker's
// commands. internal/replay/shm/layout.go describes both.
#include "shim.h"

struct replay_thread {
  struct thread base;
  struct output output;
  struct control *control;
  uint32_t call_head, command_tail; // ahead of the published ones
  uint32_t known_command_head, command_base;
  char *output_start;
  size_t payload_size,
      buffer_size;      // what is unread of the command's payload and of its current buffer
  uint64_t next_buffer; // a buffer header that was read but not matched, or 0
  struct robust_list_head robust_head;
  struct robust_list robust_entry;
};

static char *get_ring(struct replay_thread *thread, size_t offset) {
  return (char *)thread->control + offset;
}

static void publish_calls(struct replay_thread *thread) {
  thread->call_head += thread->output.cursor - thread->output_start;
  thread->output_start = thread->output.cursor;
  STORE(thread->control->command_tail, thread->command_tail);
  STORE(thread->control->call_head, thread->call_head);
}

// Rings a doorbell that is armed with at least the level. Without a fence before it, a worker that
// arms it at the same moment may miss the last record, until the next ring or its own timeout.
static void ring_doorbell(struct replay_thread *thread, uint32_t level) {
  uint32_t *doorbell = (uint32_t *)(ARENA_ADDRESS + LOAD(thread->control->doorbell_offset));
  if (LOAD(*doorbell) >= level && EXCHANGE(*doorbell, 0))
    INVOKE(SYS_futex, doorbell, FUTEX_WAKE, 1);
}

static void wait_while_equal(struct replay_thread *thread, uint32_t *variable, uint32_t value) {
  struct control *control = thread->control;
  if (LOAD(*variable) != value)
    return;
  publish_calls(thread);
  EXCHANGE(control->blocked_tail, thread->command_tail);
  ring_doorbell(thread, WAKE_ON_BLOCK);
  while (LOAD(*variable) == value) {
    EXCHANGE(control->is_waiting, 1);
    if (LOAD(*variable) == value)
      INVOKE(SYS_futex, &control->is_waiting, FUTEX_WAIT, 1, 0);
    STORE(control->is_waiting, 0);
  }
}

bool extend_output(struct thread *base) {
  struct replay_thread *thread = (struct replay_thread *)base;
  publish_calls(thread);
  wait_while_equal(thread, &thread->control->call_tail, thread->call_head - CHANNEL_RING_SIZE);
  size_t free_size = CHANNEL_RING_SIZE - (thread->call_head - LOAD(thread->control->call_tail));
  if (free_size == CHANNEL_RING_SIZE)
    STORE(thread->control->call_base, thread->call_head);
  size_t offset = (thread->call_head - thread->control->call_base) % CHANNEL_RING_SIZE;
  thread->output.cursor = thread->output_start = get_ring(thread, CHANNEL_CALL_OFFSET) + offset;
  thread->output.limit = thread->output.cursor + MIN(free_size, CHANNEL_RING_SIZE - offset);
  return true;
}

// A null target discards the bytes.
static void read_bytes(struct replay_thread *thread, void *target, size_t size) {
  while (size) {
    if (thread->known_command_head == thread->command_tail) {
      wait_while_equal(thread, &thread->control->command_head, thread->command_tail);
      thread->known_command_head = LOAD(thread->control->command_head);
      thread->command_base = LOAD(thread->control->command_base);
      thread->output.limit = thread->output.cursor; // so that extend_output may move call_base
    }
    size_t offset = (thread->command_tail - thread->command_base) % CHANNEL_RING_SIZE;
    size_t part = MIN(MIN(size, thread->known_command_head - thread->command_tail),
                      CHANNEL_RING_SIZE - offset);
    if (target) {
      copy_checked(target, get_ring(thread, CHANNEL_COMMAND_OFFSET) + offset, part);
      target += part;
    }
    thread->command_tail += part;
    size -= part;
  }
}

static void read_payload(struct replay_thread *thread, void *target, size_t size) {
  size = MIN(size, thread->payload_size);
  thread->payload_size -= size;
  read_bytes(thread, target, size);
}

// Copies the next buffer of the payload into the script's memory if it has the role.
static void load_piece(struct thread *base, int role, UNUSED size_t buffer_size, uint64_t address,
                       size_t size) {
  struct replay_thread *thread = (struct replay_thread *)base;
  if (role) {
    read_payload(thread, NULL, thread->buffer_size);
    thread->buffer_size = 0;
    if (!thread->next_buffer)
      read_payload(thread, &thread->next_buffer, BUFFER_HEADER_SIZE);
    if ((uint8_t)thread->next_buffer == role) {
      thread->buffer_size = thread->next_buffer >> 8;
      thread->next_buffer = 0;
    }
  }
  size = MIN(size, thread->buffer_size);
  thread->buffer_size -= size;
  read_payload(thread, (void *)address, size);
}

static void begin_reply(struct replay_thread *thread, long result) {
  write_header(&thread->base, &(struct record_header){.kind = KIND_EXIT, .result = result}, NULL);
}

static void end_record(struct replay_thread *thread) {
  write_bytes(&thread->base, "", 1);
  publish_calls(thread);
  ring_doorbell(thread, WAKE_ON_RECORD);
}

static void send_reply(struct replay_thread *thread, long result) {
  begin_reply(thread, result);
  end_record(thread);
}

static void report_call(struct replay_thread *thread) {
  struct call call;
  decode_call(&thread->base.frame, &call);
  write_header(&thread->base,
               &(struct record_header){.kind = KIND_ENTRY,
                                       .argument_count = call.spec->argument_count,
                                       .call = call.number},
               call.arguments);
  visit_buffers(&thread->base, &call, DIRECTION_IN, write_piece);
  end_record(thread);
}

static void answer_call(struct replay_thread *thread, long result) {
  struct call call;
  decode_call(&thread->base.frame, &call);
  call.result = result;
  thread->buffer_size = thread->next_buffer = 0;
  visit_buffers(&thread->base, &call, get_output_directions(&call), load_piece);
  if (has_payload_rest(&call)) {
    begin_reply(thread, result);
    write_payload_rest(&thread->base, &call);
    end_record(thread);
  }
  finish_call(&thread->base, &call);
}

static void switch_thread(struct frame *frame, struct context *saved, const struct context *loaded,
                          char *saved_top, char *loaded_top) {
  if (saved_top && !(frame->state & FRAME_INTERRUPTED))
    move_extended_state((uint64_t *)(saved_top - PAGE_SIZE), true);
  __asm__ volatile("fxsave64 %0" : "=m"(saved->floating_point));
  INVOKE(SYS_arch_prctl, ARCH_GET_FS, &saved->thread_pointer);
  saved->frame = *frame;
  *frame = loaded->frame;
  INVOKE(SYS_arch_prctl, ARCH_SET_FS, loaded->thread_pointer);
  if (saved != loaded && !(frame->state & FRAME_INTERRUPTED))
    move_extended_state((uint64_t *)(loaded_top - PAGE_SIZE), false);
  __asm__ volatile("fxrstor64 %0" : : "m"(loaded->floating_point));
}

static struct replay_thread *prepare_thread(uint64_t channel) {
  struct replay_thread *thread = (struct replay_thread *)(channel + CHANNEL_THREAD_OFFSET);
  *thread = (struct replay_thread){
      .base = {.stack_top = (char *)channel + CHANNEL_COMMAND_OFFSET, .output = &thread->output},
      .control = (struct control *)channel};
  return thread;
}

static void run_commands(struct replay_thread *thread);

static _Noreturn void serve_calls(struct thread *base) {
  if (base->frame.state & FRAME_PENDING)
    base->alternate_top = 0;
  base->allocating_call = NULL;
  while (base->frame.state & FRAME_PENDING) {
    report_call((struct replay_thread *)base);
    run_commands((struct replay_thread *)base);
  }
  leave_shim(base);
}

static _Noreturn void start_process(struct thread *base) {
  struct replay_thread *thread = (struct replay_thread *)base;
  activate_thread(base);
  thread->robust_entry.next = &thread->robust_head.list;
  thread->robust_head =
      (struct robust_list_head){{&thread->robust_entry},
                                (char *)&thread->control->owner - (char *)&thread->robust_entry,
                                NULL};
  STORE(thread->control->owner, INVOKE(SYS_gettid, 0));
  INVOKE(SYS_set_robust_list, &thread->robust_head, sizeof thread->robust_head);
  run_commands(thread);
  serve_calls(base);
}

static long clone_process(struct replay_thread *thread, uint64_t flags, uint64_t channel) {
  struct replay_thread *child = prepare_thread(channel);
  child->base.frame = thread->base.frame;
  child->base.instruction_top = thread->base.instruction_top;
  return invoke_clone(flags, &child->base, 0, 0, 0, start_process);
}

static void run_commands(struct replay_thread *thread) {
  struct command command;
  siginfo_t info;
  struct handler_setup setup;
  const uint64_t *arguments = command.arguments;
  do {
    read_bytes(thread, &command, sizeof command);
    thread->payload_size = command.payload_size;
    switch (command.kind) {
    case COMMAND_FINISH:
      answer_call(thread, arguments[0]);
      break;
    case COMMAND_SYSTEM_CALL:
      send_reply(thread, invoke_cancellable(arguments[0], arguments + 1, &(int){0}));
      break;
    case COMMAND_WRITE:
      read_payload(thread, (void *)arguments[0], command.payload_size);
      break;
    case COMMAND_SIGNAL:
      read_payload(thread, &info, sizeof info);
      read_payload(thread, memset(&setup, 0, sizeof setup), sizeof setup);
      push_signal_frame(&thread->base.frame, arguments[0], arguments[1], arguments[2], &info,
                        arguments[3], &setup);
      break;
    case COMMAND_SWITCH:
      switch_thread(&thread->base.frame, (struct context *)arguments[0],
                    (struct context *)arguments[1], (char *)arguments[3], (char *)arguments[2]);
      thread->base.instruction_top = arguments[2];
      break;
    case COMMAND_CLONE:
      send_reply(thread, clone_process(thread, arguments[0], arguments[1]));
      break;
    case COMMAND_START:
      thread->base.frame =
          (struct frame){.return_address = arguments[0], .stack_pointer = arguments[1]};
      stub_area = (char *)arguments[2];
      features = arguments[3];
      break;
    case COMMAND_CLEAR_BITS:
      *(uint32_t *)arguments[0] &= ~arguments[1];
      break;
    case COMMAND_SET_COPY_SIZE:
      recorded_copy_size = arguments[0];
      break;
    case COMMAND_HOOK:
      hook_library((char *)arguments[0], arguments[1], arguments[2]);
      break;
    }
    read_payload(thread, NULL, thread->payload_size);
  } while (!command.resume);
}

__attribute__((used)) void handle_call(struct thread *base) {
  if (base->frame.state & FRAME_TRAPPED)
    count_trap(&base->frame);
  serve_calls(base);
}

// Faults and the worker's preemption timer become calls, as they were when recorded.
void handle_signal(int number, UNUSED siginfo_t *info, struct signal_frame *context) {
  if (number == SIGCHLD) { // only the template has children
    for (int status = 0; INVOKE(SYS_wait4, -1, &status, 1 /* WNOHANG */, 0) > 0;)
      if (status == SIGKILL)
        STORE(((struct replay_thread *)get_thread())->control->has_killed_child, 1);
    return;
  }
  bool is_in_script = get_thread()->is_in_script;
  if (number == SIGALRM)
    number = SIGPROF;
  if (number != SIGPROF && !is_in_script)
    INVOKE(SYS_exit_group, 126);
  uint64_t *registers = context->registers;
  // See sites.Breakpoint. The script must not stop in its stub.
  const struct thread *thread = get_thread();
  uint64_t offset = registers[REG_RIP] - thread->breakpoint,
           stub_offset = registers[REG_RIP] - thread->breakpoint_stub;
  if (thread->breakpoint && stub_offset == MATCH_OFFSET) {
    registers[REG_RIP] = thread->breakpoint;
    bool has_timed_out = *(uint32_t *)(thread->breakpoint_stub + 1) == MATCH_OFFSET - JUMP_SIZE;
    suspend_script(context, thread->alternate_top, CALL_PREEMPT);
    handle_suspension(ARGUMENTS(0, has_timed_out ? 0 : MATCH_MARKER));
  } else if (thread->breakpoint && number == SIGSEGV && offset < JUMP_SIZE) {
    registers[REG_RIP] = thread->breakpoint_stub + offset * JUMP_SIZE;
    return;
  } else if (thread->breakpoint && number == SIGSEGV && stub_offset < PAGE_SIZE &&
             has_prefix((char *)registers[REG_RIP], "\x8b\x09\x40\x8d")) {
    // The word existed only while recording, so a short jump replaces its comparison.
    *(uint16_t *)registers[REG_RIP] = 0xeb | (WORD_COMPARISON_SIZE - 2) << 8;
    return;
  } else if (thread->breakpoint && number == SIGPROF) {
    // A tight loop is nearly always in the stub or in this handler, so its next pass must match.
    *(uint32_t *)(thread->breakpoint_stub + 1) = MATCH_OFFSET - JUMP_SIZE;
    if (stub_offset < PAGE_SIZE)
      return;
  }
  if (number != SIGPROF || (is_in_script && !is_shim_address(registers[REG_RIP])))
    interrupt_script(context, get_thread()->alternate_top,
                     number == SIGPROF ? CALL_PREEMPT : CALL_FAULT, number == SIGPROF ? 0 : number);
}

__attribute__((used)) void start_shim(UNUSED uint64_t *initial_stack) {
  static const uint8_t signals[] = {SIGSYS, SIGSEGV, SIGBUS,  SIGFPE,
                                    SIGILL, SIGTRAP, SIGPROF, SIGALRM};
  if (is_error(INVOKE(SYS_mmap, ARENA_ADDRESS, ARENA_SIZE, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_FIXED_NOREPLACE, ARENA_DESCRIPTOR, 0)))
    INVOKE(SYS_exit_group, 126);
  for (size_t index = 0; index < sizeof signals; index++)
    install_handler(signals[index], SA_RESTART, 0, NULL);
  install_handler(SIGCHLD, SA_RESTART, ~0ul, NULL); // nested handlers would overflow the stack
  processor = (const struct processor_table *)PROCESSOR_ADDRESS;
  is_timestamp_emulated = true;
  struct thread *thread = &prepare_thread(ARENA_ADDRESS + ARENA_HEADER_SIZE)->base;
  thread->instruction_top = INSTRUCTION_AREA_ADDRESS + PAGE_SIZE;
  start_process(thread);
}
