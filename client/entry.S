// Transitions between the script and the shim, and the instructions that signal
// handlers recognize by address.
#include <asm/unistd.h>
#include "shim.h"

#define LABEL(name) .globl name; .hidden name; name:

// Applies operation to the registers of struct frame, in their order there.
.macro visit_registers operation
  offset = FRAME_ARGUMENTS
  .irp register, rdi, rsi, rdx, r10, r8, r9, rax, rcx, rsp, rbx, rbp, r12, r13, r14, r15
  \operation %\register, offset
  offset = offset + 8
  .endr
.endm
.macro save_register register, offset; mov \register, %gs:\offset; .endm
.macro load_register register, offset; mov %gs:\offset, \register; .endm

  .text
  .globl _start
_start:
  mov %rsp, %rdi
  lea initial_stack_top(%rip), %rsp
  call start_shim

// long issue_pseudo_call(a, b, c, d, number): enters the shim from hooks.
LABEL(issue_pseudo_call)
  mov %rcx, %r10
  mov %r8d, %eax
  bts $PSEUDO_CALL_BIT, %rax
  pop %rcx
  mov $FRAME_PENDING, %r11d
  jmp save_frame

// The registers are those of a syscall instruction, which may clobber rcx and r11.
// rcx holds the return address.
LABEL(enter_shim)
  mov $FRAME_PENDING, %r11d
  mov %eax, %eax
save_frame:
  movb $0, %gs:THREAD_IS_IN_SCRIPT
  visit_registers save_register
  mov %r11, %gs:FRAME_STATE
LABEL(handle_frame)
  mov %gs:THREAD_STACK_TOP, %rsp
  mov %gs:THREAD_SELF, %rdi
  push $0 // a call without a return would misalign the return predictor
  jmp handle_call
LABEL(resume_script)
  visit_registers load_register
  xor %r11d, %r11d
  movb $1, %gs:THREAD_IS_IN_SCRIPT
  jmp *%rcx

// Takes the place of enter_shim in a process that has left the recording, whose new threads share
// one frame. A stub that ends with a jump leads to just after an intact syscall instruction.
LABEL(bypass_shim)
  cmpb $0xe9, (%rcx)
  jne 1f
  movslq 1(%rcx), %r11
  lea JUMP_SIZE - SYSCALL_SIZE(%rcx, %r11), %rcx
  jmp *%rcx
1:
  lea -RED_ZONE_SIZE(%rsp), %rsp
  push %rcx
  syscall
  ret $RED_ZONE_SIZE

LABEL(return_from_signal)
  mov $__NR_rt_sigreturn, %eax
  syscall
  ud2

// void invoke_list(calls, count): makes system calls, each a number and six arguments.
// The results replace the numbers. It can be copied.
LABEL(invoke_list)
  push %rsi
  push %rdi
1:
  mov (%rsp), %rcx
  offset = 0
  .irp register, rax, rdi, rsi, rdx, r10, r8, r9
  mov offset(%rcx), %\register
  offset = offset + 8
  .endr
  syscall
  mov (%rsp), %rcx
  mov %rax, (%rcx)
  addq $offset, (%rsp)
  decq 8(%rsp)
  jnz 1b
  add $16, %rsp
  ret
LABEL(invoke_list_end)

// A fault between copy_checked and checked_failure continues at the latter.
LABEL(copy_checked)
  xor %eax, %eax
  mov %rdx, %rcx
  sub $8, %rdx
  cmp $120, %rdx
  ja 2f
  // Copies of 8 to 128 bytes avoid the start-up cost of rep movsb. The last word may overlap.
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
  rep movsb
  ret
LABEL(measure_checked)
  mov $-1, %rax
1:
  inc %rax
  cmp %rsi, %rax
  je 2f
  cmpb $0, (%rdi, %rax)
  jne 1b
2:
  ret
LABEL(checked_failure)
  mov $-1, %rax
  ret

// The top of the first thread's stack shares a page with that thread, as each page costs a fault after a fork.
  .bss
  .balign 4096
  .skip STACK_SIZE
LABEL(initial_stack_top)
  .skip INITIAL_THREAD_SIZE
