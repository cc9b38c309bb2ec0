#include "go_asm.h"
#include "textflag.h"

// The build copies these two functions, so they must not refer to symbols.

#define SYS_open 2
#define SYS_close 3
#define SYS_mmap 9
#define SYS_rt_sigaction 13
#define SYS_rt_sigreturn 15
#define SYS_mremap 25
#define SYS_exit_group 231
#define SYS_openat 257
#define SYS_prlimit64 302
#define RLIMIT_AS 9
#define SIGSEGV 11
#define ACTION_FLAGS 0x04000004 // SA_RESTORER and SA_SIGINFO
#define AT_FDCWD -100
#define PROT_READ 1
#define PROT_READ_EXEC 5
#define MAP_PRIVATE_NOREPLACE 0x100002
#define MAP_PRIVATE_FIXED 0x12
#define PAGE_SIZE 4096
#define FAULT_ADDRESS 16 // in siginfo_t

#define INVOKE(number) MOVL $number, AX; SYSCALL

// Sets the limits at DX and stores the previous ones at R10. systemd's SystemCallFilter=~@resources kills at setrlimit.
#define EXCHANGE_LIMITS XORL DI, DI; MOVL $RLIMIT_AS, SI; INVOKE(SYS_prlimit64)

TEXT ·loadSegments(SB), NOSPLIT|NOFRAME, $0-0
	MOVL $const_LoadParametersAddress, BX
	LEAQ -32(SP), R12 // the inherited limits, and then the raised ones
	XORL DX, DX
	MOVQ R12, R10
	EXCHANGE_LIMITS
	MOVQ 8(R12), CX
	CMPQ CX, $const_minLoadedAddressSpace
	JCS  mapOnDemand
	MOVQ CX, 16(R12)
	MOVQ CX, 24(R12)
	LEAQ 16(R12), DX
	XORL R10, R10
	EXCHANGE_LIMITS

	MOVL $AT_FDCWD, DI
	LEAQ LoadParameters_ExecutablePath(BX), SI
	XORL DX, DX
	INVOKE(SYS_openat)
	MOVQ  AX, R8
	MOVL  $const_TextAddress, DI
	TESTQ AX, AX
	JMI   extendMappings
	MOVQ  LoadParameters_TextSize(BX), SI
	MOVL  $PROT_READ_EXEC, DX
	MOVL  $MAP_PRIVATE_FIXED, R10
	XORL  R9, R9
	INVOKE(SYS_mmap)
	MOVQ LoadParameters_ConstantsAddress(BX), DI
	MOVQ LoadParameters_ConstantsSize(BX), SI
	MOVL $PROT_READ, DX
	LEAQ -const_TextAddress(DI), R9
	INVOKE(SYS_mmap)
	MOVQ R8, DI
	INVOKE(SYS_close)
	JMP  restoreLimit

	// This needs no /proc, but a seccomp filter may kill at it, and an emulator such as QEMU refuses it.
extendMappings:
	MOVL $PAGE_SIZE, SI
	MOVQ LoadParameters_TextSize(BX), DX
	INVOKE(SYS_mremap)
	MOVQ LoadParameters_ConstantsAddress(BX), DI
	MOVQ LoadParameters_ConstantsSize(BX), DX
	INVOKE(SYS_mremap)

restoreLimit:
	MOVQ R12, DX
	XORL R10, R10
	EXCHANGE_LIMITS
	JMP  start

mapOnDemand:
	MOVQ $const_PageHandlerAddress, 0(R12) // a SignalAction
	MOVQ $ACTION_FLAGS, 8(R12)
	MOVQ $0, 24(R12)
	MOVL $SIGSEGV, DI
	MOVQ R12, SI
	XORL DX, DX
	MOVL $8, R10
	INVOKE(SYS_rt_sigaction)

start:
	MOVQ LoadParameters_EntryAddress(BX), AX
	JMP  AX

// Offsets in the file equal those from TextAddress.
TEXT ·mapMissingPage(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ FAULT_ADDRESS(SI), BX
	ANDQ $-PAGE_SIZE, BX
	MOVL $(const_LoadParametersAddress+LoadParameters_ExecutablePath), DI
	XORL SI, SI
	INVOKE(SYS_open)
	MOVQ BX, DI
	MOVL $PAGE_SIZE, SI
	MOVL $PROT_READ_EXEC, DX
	MOVL $MAP_PRIVATE_NOREPLACE, R10
	MOVQ AX, R8
	LEAQ -const_TextAddress(BX), R9
	INVOKE(SYS_mmap)
	CMPQ AX, BX
	JNE  fail
	MOVQ R8, DI
	INVOKE(SYS_close)
	ADDQ $8, SP
	INVOKE(SYS_rt_sigreturn)

fail:
	MOVL $const_ExitNotRecorded, DI
	INVOKE(SYS_exit_group)
	UNDEF
