package sandbox

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// The clone flags that replay uses. Every process is a child of the template, which reaps it.
const (
	ForkFlags  = unix.CLONE_PARENT | uint64(unix.SIGCHLD)
	VforkFlags = ForkFlags | unix.CLONE_VM // the worker holds the calling thread, and the others may run
)

// AllowedAdvice lists the values of madvise that change what a process or its children read.
var AllowedAdvice = []uint32{unix.MADV_DONTNEED, unix.MADV_DONTFORK, unix.MADV_DOFORK, unix.MADV_WIPEONFORK, unix.MADV_KEEPONFORK}

// allowedCall allows a system call, if values is set only with one of them as the argument.
type allowedCall struct {
	number   uint32
	argument uint32
	values   []uint32
}

// None of these reaches a file, a socket or a process outside the sandbox.
var allowedCalls = []allowedCall{
	{number: unix.SYS_FUTEX, argument: 1, values: []uint32{0, 1}}, // FUTEX_WAIT, FUTEX_WAKE
	{number: unix.SYS_ARCH_PRCTL},
	{number: unix.SYS_RT_SIGRETURN},
	{number: unix.SYS_SCHED_YIELD},
	{number: unix.SYS_MMAP},
	{number: unix.SYS_MUNMAP},
	{number: unix.SYS_MREMAP},
	{number: unix.SYS_MPROTECT},
	{number: unix.SYS_MADVISE, argument: 2, values: append([]uint32{unix.MADV_POPULATE_WRITE}, AllowedAdvice...)},
	{number: unix.SYS_CLONE, argument: 0, values: []uint32{uint32(unix.SIGCHLD), uint32(ForkFlags), uint32(VforkFlags)}},
	{number: unix.SYS_PRCTL, argument: 0, values: []uint32{unix.PR_SET_SYSCALL_USER_DISPATCH, unix.PR_SET_PDEATHSIG, unix.PR_SET_TSC}},
	{number: unix.SYS_SETITIMER},
	{number: unix.SYS_SIGALTSTACK},
	{number: unix.SYS_RT_SIGPROCMASK},
	{number: unix.SYS_SET_ROBUST_LIST},
	{number: unix.SYS_GETTID},
	{number: unix.SYS_WAIT4},
	{number: unix.SYS_RESTART_SYSCALL},
	{number: unix.SYS_EXIT_GROUP},
}

func buildFilter() []unix.SockFilter {
	// Offsets in struct seccomp_data. The checked arguments are 32-bit integers to the kernel.
	const numberOffset, architectureOffset, argumentOffset = 0, 4, 16
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	compare := func(value uint32, skipIfEqual, skipOtherwise int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jt: uint8(skipIfEqual), Jf: uint8(skipOtherwise)}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	kill := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_PROCESS}

	filter := []unix.SockFilter{load(architectureOffset), compare(unix.AUDIT_ARCH_X86_64, 1, 0), kill, load(numberOffset)}
	for _, call := range allowedCalls {
		var checks []unix.SockFilter
		if len(call.values) > 0 {
			checks = append(checks, load(argumentOffset+8*call.argument))
			for index, value := range call.values {
				checks = append(checks, compare(value, len(call.values)-index, 0))
			}
			checks = append(checks, kill)
		}
		filter = append(append(append(filter, compare(call.number, 0, len(checks)+1)), checks...), allow)
	}
	return append(filter, kill)
}

// encodeFilter returns a struct sock_fprog and its instructions, to be placed at address.
func encodeFilter(address uint64) []byte {
	const programHeaderSize = 16
	filter, order := buildFilter(), binary.LittleEndian
	encoded := order.AppendUint64(order.AppendUint64(nil, uint64(len(filter))), address+programHeaderSize)
	for _, instruction := range filter {
		encoded = order.AppendUint32(append(order.AppendUint16(encoded, instruction.Code), instruction.Jt, instruction.Jf), instruction.K)
	}
	return encoded
}
