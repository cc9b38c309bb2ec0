// Transitions between the script and the shim, and the instructions that signal
// handlers recognize by address.
#include <asm/unistd.h>
#include "shim.h"

#define LABEL(name) .globl name; .hidden name; name:
#define ARGUMENT(index) %gs:FRAME_ARGUMENTS + 8 * index
#define PRESERVED(index) %gs:FRAME_PRESERVED + 8 * index

  .text
  .globl _start
_start:
  mov %rsp, %rdi
  lea initial_stack_top(%rip), %rsp
  call start_shim

// long issue_pseudo_call(a, b, c, d, number): enters the shim from hooks and signal handlers.
LABEL(issue_pseudo_call)
  mov %rcx, %r10
  mov %r8d, %eax
  bts $PSEUDO_CALL_BIT, %rax
  pop %rcx
  mov $FRAME_PENDING, %r11d
  jmp save_frame

// The registers are those of a syscall instruction, which may clobber rcx and r11.
// rcx holds the return address.
LABEL(enter_shim_trapped)
  mov $FRAME_PENDING | FRAME_TRAPPED, %r11d
  jmp 1f
LABEL(enter_shim)
  mov $FRAME_PENDING, %r11d
1:
  mov %eax, %eax
save_frame:
  movb $0, %gs:THREAD_IS_IN_SCRIPT
  mov %rdi, ARGUMENT(0)
  mov %rsi, ARGUMENT(1)
  mov %rdx, ARGUMENT(2)
  mov %r10, ARGUMENT(3)
  mov %r8, ARGUMENT(4)
  mov %r9, ARGUMENT(5)
  mov %rax, %gs:FRAME_ACCUMULATOR
  mov %rcx, %gs:FRAME_RETURN_ADDRESS
  mov %rsp, %gs:FRAME_STACK_POINTER
  mov %rbx, PRESERVED(0)
  mov %rbp, PRESERVED(1)
  mov %r12, PRESERVED(2)
  mov %r13, PRESERVED(3)
  mov %r14, PRESERVED(4)
  mov %r15, PRESERVED(5)
  mov %r11, %gs:FRAME_STATE
  mov %gs:THREAD_STACK_TOP, %rsp
  mov %gs:THREAD_SELF, %rdi
  call handle_call
LABEL(resume_script)
  mov ARGUMENT(0), %rdi
  mov ARGUMENT(1), %rsi
  mov ARGUMENT(2), %rdx
  mov ARGUMENT(3), %r10
  mov ARGUMENT(4), %r8
  mov ARGUMENT(5), %r9
  mov %gs:FRAME_ACCUMULATOR, %rax
  mov %gs:FRAME_RETURN_ADDRESS, %rcx
  mov PRESERVED(0), %rbx
  mov PRESERVED(1), %rbp
  mov PRESERVED(2), %r12
  mov PRESERVED(3), %r13
  mov PRESERVED(4), %r14
  mov PRESERVED(5), %r15
  mov %gs:FRAME_STACK_POINTER, %rsp
  xor %r11d, %r11d
  movb $1, %gs:THREAD_IS_IN_SCRIPT
  jmp *%rcx

LABEL(return_from_signal)
  mov $__NR_rt_sigreturn, %eax
  syscall
  ud2

// A signal handler that interrupts the cancel window redirects it to cancel_call. The
// window includes the syscall instruction, where the kernel restarts an SA_RESTART call.
LABEL(invoke_cancellable)
  mov %rdi, %rax
  mov %rdx, %r11
  mov (%rsi), %rdi
  mov 16(%rsi), %rdx
  mov 24(%rsi), %r10
  mov 32(%rsi), %r8
  mov 40(%rsi), %r9
  mov 8(%rsi), %rsi
LABEL(cancel_window_start)
  cmpl $0, (%r11)
  jne cancel_call
  syscall
LABEL(cancel_window_end)
  // Kernel mitigations empty the processor's return predictor, which this jump does not use.
  pop %rcx
  jmp *%rcx
LABEL(cancel_call)
  mov $-ERRNO_RESTART, %rax
  ret

LABEL(invoke_clone)
  push %rbx
  mov %rsi, %rbx
  mov THREAD_STACK_TOP(%rbx), %rsi
  mov %rcx, %r10
  mov $__NR_clone, %eax
  syscall
  test %rax, %rax
  jz 1f
  pop %rbx
  ret
1:
  mov %rbx, %rdi
  call *%r9
  ud2

// A fault between checked_start and checked_end continues at checked_failure.
LABEL(checked_start)
LABEL(copy_checked)
  xor %eax, %eax
  cmp $8, %rdx
  jb 3f
  cmp $128, %rdx
  ja 2f
  // Short copies avoid the start-up cost of rep movsb. The last word may overlap.
  sub $8, %rdx
1:
  mov (%rsi, %rax), %rcx
  mov %rcx, (%rdi, %rax)
  add $8, %rax
  cmp %rdx, %rax
  jb 1b
  mov (%rsi, %rdx), %rcx
  mov %rcx, (%rdi, %rdx)
  ret
2:
  mov %rdx, %rcx
  rep movsb
  ret
3:
  cmp %rdx, %rax
  je 4f
  movzbl (%rsi, %rax), %ecx
  mov %cl, (%rdi, %rax)
  inc %rax
  jmp 3b
4:
  ret
LABEL(measure_checked)
  xor %eax, %eax
1:
  cmp %rsi, %rax
  je 2f
  cmpb $0, (%rdi, %rax)
  je 2f
  inc %rax
  jmp 1b
2:
  ret
LABEL(checked_end)
LABEL(checked_failure)
  mov $-1, %rax
  ret

// The compiler emits calls to these after link-time optimization, so they cannot be in C.
LABEL(memcpy)
  mov %rdi, %rax
  mov %rdx, %rcx
  rep movsb
  ret
LABEL(memset)
  mov %rdi, %r8
  mov %esi, %eax
  mov %rdx, %rcx
  rep stosb
  mov %r8, %rax
  ret

  .bss
  .balign 16
  .skip STACK_SIZE
LABEL(initial_stack_top)
