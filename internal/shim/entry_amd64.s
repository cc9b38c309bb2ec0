#include "go_asm.h"
#include "textflag.h"

#define SYS_rt_sigaction 13
#define SYS_rt_sigprocmask 14
#define SYS_fcntl 72
#define F_GETFD 1

// saveInheritedState fills in the variable inherited, and then starts the Go runtime.
TEXT ·saveInheritedState(SB), NOSPLIT|NOFRAME, $0-0
	LEAQ ·inherited(SB), BX
	MOVB $1, inheritedState_isSaved(BX)
	MOVQ $8, R10
	XORL SI, SI
	XORL DI, DI
	LEAQ inheritedState_mask(BX), DX
	MOVL $SYS_rt_sigprocmask, AX
	SYSCALL

	LEAQ inheritedState_actions(BX), DX
nextSignal:
	MOVL $SYS_rt_sigaction, AX
	SYSCALL
	ADDQ $32, DX
	INCL DI
	CMPL DI, $const_signalCount
	JLT  nextSignal

	XORL DI, DI
	MOVL $F_GETFD, SI
nextDescriptor:
	MOVL $SYS_fcntl, AX
	SYSCALL
	MOVL AX, inheritedState_descriptorFlags(BX)(DI*4)
	INCL DI
	CMPL DI, $const_standardDescriptorCount
	JLT  nextDescriptor

	JMP _rt0_amd64_linux(SB)
