// Enters and leaves the script's signal handlers at call boundaries.
//
// The frame has the kernel's layout, so handlers and unwinders see what they expect,
// and the script's restorer ends the handler with an ordinary rt_sigreturn call.
#include "shim.h"

#define RED_ZONE_SIZE 128

struct signal_frame {
  ucontext_t context;
  siginfo_t info;
  _Alignas(16) struct _libc_fpstate floating_point;
};

// The ucontext register that holds each field of struct frame.
static const uint8_t frame_registers[] = {REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9, REG_RAX, REG_RIP,
                                          REG_RSP, REG_RBX, REG_RBP, REG_R12, REG_R13, REG_R14, REG_R15, REG_TRAPNO};
_Static_assert(sizeof frame_registers * 8 == sizeof(struct frame), "one register per field");

// fault_context is the kernel's context of a synchronous signal, or 0.
void push_signal_frame(struct frame *frame, uint64_t handler, uint64_t restorer, const siginfo_t *info, uint64_t mask, uint64_t fault_context) {
  struct signal_frame *saved = (void *)ROUND_DOWN(frame->stack_pointer - RED_ZONE_SIZE - sizeof *saved, 16ul);
  *saved = (struct signal_frame){.context.uc_mcontext.fpregs = &saved->floating_point, .info = *info};
  *(uint64_t *)&saved->context.uc_sigmask = mask;
  for (size_t index = 0; index < sizeof frame_registers; index++)
    saved->context.uc_mcontext.gregs[frame_registers[index]] = ((uint64_t *)frame)[index];
  __asm__ volatile("fxsave64 %0" : "+m"(saved->floating_point));

  frame->stack_pointer = (uint64_t)saved - sizeof restorer;
  *(uint64_t *)frame->stack_pointer = restorer;
  frame->arguments[0] = info->si_signo;
  frame->arguments[1] = (uint64_t)&saved->info;
  frame->arguments[2] = fault_context ? fault_context : (uint64_t)&saved->context;
  frame->accumulator = frame->state = 0;
  frame->return_address = handler;
}

uint64_t get_saved_mask(const struct frame *frame) {
  return *(uint64_t *)&((struct signal_frame *)frame->stack_pointer)->context.uc_sigmask;
}

static void load_frame(struct frame *frame, const ucontext_t *context) {
  for (size_t index = 0; index < sizeof frame_registers; index++) ((uint64_t *)frame)[index] = context->uc_mcontext.gregs[frame_registers[index]];
}

OUT_OF_LINE void pop_signal_frame(struct frame *frame) {
  const struct signal_frame *saved = (void *)frame->stack_pointer;
  __asm__ volatile("fxrstor64 %0" : : "m"(saved->floating_point));
  load_frame(frame, &saved->context);
}

// Handles a trapped call without an rt_sigreturn. The handler of SIGSYS blocks nothing, so only the
// extended state needs restoring, and an alternate stack with SS_AUTODISARM, which is the sign bit.
void leave_trap_handler(const ucontext_t *context) {
  const struct _fpx_sw_bytes *layout = (void *)(context->uc_mcontext.fpregs + 1) - sizeof *layout;
  struct thread *thread = get_thread();
  thread->is_in_script = false;
  if (context->uc_stack.ss_flags < 0) INVOKE(SYS_sigaltstack, &context->uc_stack);
  if (layout->magic1 == FP_XSTATE_MAGIC1)
    __asm__ volatile("xrstor64 (%0)" : : "r"(context->uc_mcontext.fpregs), "a"(layout->xstate_bv), "d"(layout->xstate_bv >> 32) : "memory");
  else
    __asm__ volatile("fxrstor64 %0" : : "m"(*context->uc_mcontext.fpregs));
  load_frame(&thread->frame, context);
  thread->frame.accumulator = (uint32_t)thread->frame.accumulator;
  thread->frame.state = FRAME_PENDING | FRAME_TRAPPED;
  handle_frame();
}
