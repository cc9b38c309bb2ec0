#include "go_asm.h"
#include "textflag.h"

#define SYS_mmap 9
#define SYS_rt_sigprocmask 14
#define SYS_rt_sigreturn 15
#define SYS_clone 56
#define SYS_exit 60
#define SYS_arch_prctl 158
#define SYS_futex 202
#define ARCH_SET_FS 0x1002

// Registers in the ucontext_t that BX points to.
#define SAVED_R8 40(BX)
#define SAVED_R9 48(BX)
#define SAVED_R10 56(BX)
#define SAVED_DI 104(BX)
#define SAVED_SI 112(BX)
#define SAVED_DX 136(BX)
#define SAVED_AX 144(BX)
#define SAVED_IP 168(BX)

// startProcess calls prepareProcess on a placeholder goroutine, and then starts the Go runtime.
TEXT ·startProcess(SB), NOSPLIT|NOFRAME, $0-0
	LEAQ ·loadSegments(SB), SI // keeps the linker from dropping these two
	LEAQ ·mapMissingPage(SB), SI
	LEAQ ·placeholderGoroutine(SB), SI
	MOVQ SI, ·threadStorage(SB)
	LEAQ ·threadStorage+8(SB), SI
	MOVL $ARCH_SET_FS, DI
	MOVL $SYS_arch_prctl, AX
	SYSCALL

	MOVQ SP, AX
	LEAQ ·handleRuntimeCall(SB), BX
	LEAQ runtime·enoptrbss(SB), CX
	SUBQ $64, SP // the arguments, the result, and room for the stack to start earlier
	MOVQ AX, 0(SP)
	MOVQ BX, 8(SP)
	MOVQ CX, 16(SP)
	CALL ·prepareProcess(SB)
	MOVQ 24(SP), SP
	JMP  _rt0_amd64_linux(SB)

// handleRuntimeCall is the SIGSYS handler of simulateReservations.
TEXT ·handleRuntimeCall(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ DX, BX
	MOVQ SAVED_AX, AX
	MOVQ SAVED_DI, DI
	MOVQ SAVED_SI, SI
	MOVQ SAVED_DX, DX
	CMPQ AX, $SYS_rt_sigprocmask
	JEQ  stop
	CMPQ AX, $SYS_mmap
	JNE  execute
	MOVQ DI, CX
	ORQ  DX, CX // no address and PROT_NONE
	JNE  execute
	MOVQ  SI, AX
	XADDQ AX, ·nextReservation(SB)
	JMP   finish

stop:
	MOVB $0, ·isIntercepting(SB)
	SUBQ $2, SAVED_IP // repeats the call
	JMP  finish

execute:
	MOVQ SAVED_R10, R10
	MOVQ SAVED_R8, R8
	MOVQ SAVED_R9, R9
	SYSCALL

finish:
	MOVQ AX, SAVED_AX
	ADDQ $8, SP
	MOVL $SYS_rt_sigreturn, AX
	SYSCALL
	UNDEF

// The new thread uses no stack. The jump maps both ends of this code before that thread runs it; see segments.go.
TEXT ·startProbeThread(SB), NOSPLIT|NOFRAME, $0-8
	JMP start

wait:
	LEAQ ·hasProbeEnded(SB), DI
	XORL DX, DX // SI is FUTEX_WAIT, and R10 no timeout
	MOVL $SYS_futex, AX
	SYSCALL
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL

clone:
	SYSCALL
	TESTQ AX, AX
	JEQ   wait
	MOVQ  AX, result+0(FP)
	RET

start:
	MOVL $const_threadFlags, DI
	XORL SI, SI
	XORL R10, R10
	MOVL $SYS_clone, AX
	JMP  clone
