// Enters and leaves the script's signal handlers at call boundaries.
//
// The kernel's alternate signal stack is the shim's stack, so a trap writes nothing to the
// script's. The frame of a handler has the kernel's layout, and the script's restorer ends it with
// an ordinary rt_sigreturn call.
#include "shim.h"

static const uint8_t frame_registers[] = FRAME_REGISTERS;
_Static_assert(sizeof frame_registers * 8 == FRAME_STATE, "one register per field");

static void load_frame(struct frame *frame, const struct signal_frame *saved) {
  for (size_t index = 0; index < sizeof frame_registers; index++)
    ((uint64_t *)frame)[index] = saved->registers[frame_registers[index]];
}

// The components that the kernel saves with xsave, or 0. A system call preserves the vector
// registers that fxsave omits, so a handler must too.
static uint64_t state_components;

// An alternate stack may be sized for the kernel's frame, so it gets only the registers of this
// processor. If stack_size is too small for those, the kernel would not run the handler at all.
size_t measure_extended_state(size_t stack_size) {
  size_t size = state_components & EXTENDED_STATE_MASK & ~AVX_STATE_MASK ? EXTENDED_STATE_SIZE
                                                                         : AVX_STATE_SIZE;
  return stack_size >= size + BASIC_FRAME_SIZE ? size : 0;
}

static uint32_t get_state_mask(size_t extended_size) {
  return extended_size == EXTENDED_STATE_SIZE ? EXTENDED_STATE_MASK : AVX_STATE_MASK;
}

// Moves the vector registers that fxsave omits between the processor and a page. A function may
// spill them without using them, so at replay each thread must keep its own. The page may also
// have held the frame of an interrupted thread, or come from another processor.
void move_extended_state(uint64_t *page, bool is_saved) {
  enum { MARKER_INDEX = 58, HEADER_INDEX = 64 };
  if (state_components && is_saved)
    __asm__ volatile("xsave64 (%0)"
                     :
                     : "r"(memset(page + HEADER_INDEX, 0, 64) - 512), "a"(EXTENDED_STATE_MASK),
                       "d"(0)
                     : "memory");
  else if (state_components && page[MARKER_INDEX] == ~state_components)
    __asm__ volatile("xrstor64 (%0)" : : "r"(page), "a"(EXTENDED_STATE_MASK), "d"(0) : "memory");
  page[MARKER_INDEX] = is_saved ? ~state_components : 0;
}

// Returns where a frame may end: at the top of an alternate stack, or if that is 0 on the
// interrupted stack.
static uint64_t get_frame_end(uint64_t alternate_top, uint64_t stack_pointer) {
  return ROUND_DOWN(alternate_top ?: stack_pointer - RED_ZONE_SIZE, 64ul);
}

// As in the kernel, a call that will be restarted has not passed its syscall instruction. glibc's
// cancellation checks that.
static struct signal_frame *save_registers(struct frame *frame, uint64_t alternate_top,
                                           size_t extended_size) {
  if (HAS_FEATURE(FEATURE_EXTENDED_STATE) && !alternate_top)
    extended_size = EXTENDED_STATE_SIZE;
  struct _libc_fpstate *floating_point =
      (struct _libc_fpstate *)(get_frame_end(alternate_top, frame->stack_pointer) - extended_size) -
      1;
  struct signal_frame *saved = (struct signal_frame *)floating_point - 1;
  return_to_site(frame);
  if (frame->state & FRAME_PENDING)
    frame->return_address -= SYSCALL_SIZE;
  *saved = (struct signal_frame){.floating_point = floating_point,
                                 .resume_address = frame->return_address};
  for (size_t index = 0; index < sizeof frame_registers; index++)
    saved->registers[frame_registers[index]] = ((uint64_t *)frame)[index];
  memset(floating_point + 1, 0, extended_size);
  if ((saved->size = state_components ? extended_size : 0))
    __asm__ volatile("xsave64 (%0)"
                     :
                     : "r"(floating_point), "a"(get_state_mask(extended_size)), "d"(0)
                     : "memory");
  __asm__ volatile("fxsave64 %0; fninit; ldmxcsr %1"
                   : "=m"(*floating_point)
                   : "m"((uint32_t){DEFAULT_MXCSR}));
  return saved;
}

// Copies a frame that the kernel wrote to where a signal that switches to alternate_top has it.
static struct signal_frame *move_frame(const struct signal_frame *context, size_t size,
                                       uint64_t alternate_top) {
  struct signal_frame *saved = memcpy(
      (char *)get_frame_end(alternate_top, context->registers[REG_RSP]) - size, context, size);
  saved->floating_point = (void *)saved + ((char *)context->floating_point - (char *)context);
  saved->size = size;
  saved->alternate_top = alternate_top;
  return saved;
}

void push_signal_frame(struct frame *frame, uint64_t handler, uint64_t restorer,
                       uint64_t alternate_top, const siginfo_t *info, uint64_t mask,
                       const struct handler_setup *setup) {
  struct signal_frame *saved = frame->state & FRAME_INTERRUPTED
                                   ? (void *)frame->stack_pointer
                                   : save_registers(frame, alternate_top, setup->extended_size);
  if (frame->state & FRAME_INTERRUPTED && saved->alternate_top != alternate_top)
    saved = move_frame(saved, saved->size, alternate_top);
  saved->state = frame->state;
  saved->call = frame->accumulator;
  saved->mask = mask;
  if (HAS_FEATURE(FEATURE_EXTENDED_STATE))
    saved->stack = setup->alternate_stack;
  saved->info = *info;
  frame->stack_pointer = (uint64_t)saved - sizeof restorer;
  *(uint64_t *)frame->stack_pointer = restorer;
  memcpy(frame->arguments, ARGUMENTS(info->si_signo, &saved->info, saved), sizeof frame->arguments);
  frame->accumulator = frame->state = 0;
  frame->return_address = handler;
}

OUT_OF_LINE void pop_signal_frame(struct frame *frame) {
  const struct signal_frame *saved = (void *)frame->stack_pointer;
  *frame = (struct frame){
      .accumulator = saved->call, .stack_pointer = (uint64_t)saved, .state = saved->state};
  if (frame->state & FRAME_INTERRUPTED)
    return;
  if (saved->size)
    __asm__ volatile("xrstor64 (%0)"
                     :
                     : "r"(saved->floating_point), "a"(get_state_mask(saved->size)), "d"(0)
                     : "memory");
  __asm__ volatile("fxrstor64 %0" : : "m"(*saved->floating_point));
  load_frame(frame, saved);
  if (frame->return_address != saved->resume_address)
    frame->state = 0; // the handler has abandoned the call
  if (frame->state & FRAME_PENDING)
    frame->return_address += SYSCALL_SIZE;
}

// Makes a call boundary of the interrupted instruction. The kernel's frame holds the script's
// registers meanwhile. It moves to the script's memory, where it is also the frame of a handler
// that runs at this boundary.
struct signal_frame *suspend_script(const struct signal_frame *context, uint64_t alternate_top,
                                    int call) {
  struct thread *thread = get_thread();
  thread->is_in_script = false;
  struct signal_frame *saved =
      move_frame(context, thread->stack_top - (char *)context, alternate_top);
  thread->frame = (struct frame){.accumulator = PSEUDO_CALL(call),
                                 .stack_pointer = (uint64_t)saved,
                                 .state = FRAME_PENDING | FRAME_INTERRUPTED};
  set_kernel_mask(saved->mask, NULL);
  return saved;
}

void handle_suspension(const uint64_t *arguments) {
  memcpy(get_thread()->frame.arguments, arguments, sizeof get_thread()->frame.arguments);
  handle_frame();
}

void interrupt_script(const struct signal_frame *context, uint64_t alternate_top, int call,
                      int signal_number) {
  uint64_t address = suspend_script(context, alternate_top, call)->registers[REG_CR2];
  handle_suspension(ARGUMENTS(signal_number, alternate_top, address));
}

// rt_sigreturn also sets the mask and the alternate stack, which must not change.
void resume_interrupted(struct thread *thread) {
  struct signal_frame *saved = (void *)thread->frame.stack_pointer;
  set_kernel_mask(~0ul, &saved->mask);
  // The frame differs at replay, and would become the content of uninitialized variables.
  if (HAS_FEATURE(FEATURE_ERASED_FRAMES) && saved->alternate_top != thread->instruction_top) {
    saved = move_frame(saved, saved->size, thread->instruction_top);
    memset((void *)thread->frame.stack_pointer, 0, saved->size);
  }
  saved->stack = get_shim_stack(thread);
  thread->is_in_script = true;
  __asm__ volatile("mov %0, %%rsp; jmp return_from_signal" : : "r"(saved) : "memory");
  __builtin_unreachable();
}

// Handles a trapped call without an rt_sigreturn. The handler of SIGSYS blocks nothing, so only the
// extended state needs restoring.
static _Noreturn void leave_trap_handler(struct thread *thread,
                                         const struct signal_frame *context) {
  const struct _fpx_sw_bytes *layout = (void *)(context->floating_point + 1) - sizeof *layout;
  thread->is_in_script = false;
  if ((state_components = layout->magic1 == FP_XSTATE_MAGIC1 ? layout->xstate_bv : 0))
    __asm__ volatile("xrstor64 (%0)"
                     :
                     : "r"(context->floating_point), "a"(layout->xstate_bv),
                       "d"(layout->xstate_bv >> 32)
                     : "memory");
  else
    __asm__ volatile("fxrstor64 %0" : : "m"(*context->floating_point));
  load_frame(&thread->frame, context);
  // The numbers of int $0x80 are those of i386, so that call fails with ENOSYS.
  thread->frame.accumulator = context->info.si_arch == SYSTEM_ARCHITECTURE
                                  ? (uint32_t)thread->frame.accumulator
                                  : UINT32_MAX;
  thread->frame.state = FRAME_PENDING | FRAME_TRAPPED;
  handle_frame();
}

static void dispatch_signal(int number, siginfo_t *info, struct signal_frame *context) {
  char *instruction = (char *)context->registers[REG_RIP];
  if (number == SIGSYS && info->si_code == DISPATCH_SIGNAL_CODE)
    leave_trap_handler(get_thread(), context);
  if ((number == SIGSEGV || number == SIGBUS) && info->si_code > 0 &&
      instruction >= (char *)copy_checked && instruction < checked_failure)
    context->registers[REG_RIP] = (uint64_t)checked_failure;
  else if (number != SIGSEGV || info->si_code <= 0 || !get_thread()->is_in_script ||
           !handle_instruction(context))
    handle_signal(number, info, context);
}

long install_handler(int number, uint64_t flags, uint64_t mask, struct action *previous) {
  struct action action = {(uint64_t)dispatch_signal,
                          flags | SA_SIGINFO | SA_ONSTACK | SA_NODEFER | RESTORER_FLAG,
                          (uint64_t)return_from_signal, mask};
  return INVOKE(SYS_rt_sigaction, number, &action, previous, sizeof mask);
}
