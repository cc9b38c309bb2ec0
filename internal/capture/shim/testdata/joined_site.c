// A library with one syscall instruction that is reached both through its mov and by a jump,
// and, with PROGRAM defined, a program that takes both paths often enough for a patch.
#ifndef PROGRAM
__asm__(".text; .balign 4096; .skip 2048, 0x90\n"
        ".globl call_by_jump, call_by_move; .type call_by_jump, @function; .type call_by_move, @function\n"
        "call_by_jump: mov $110, %eax; jmp 1f\n" // getppid
        "call_by_move: mov $39, %eax\n"          // getpid
        "1: syscall; cmp $-4096, %rax; ret; .skip 2048, 0x90");
#else
#include <unistd.h>
long call_by_jump(void), call_by_move(void);

int main(void) {
  for (int index = 0; index < 300; index++)
    if (index / 100 == 1 ? call_by_jump() != getppid() : call_by_move() != getpid()) return 1;
}
#endif
