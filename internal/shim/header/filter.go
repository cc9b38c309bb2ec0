package header

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

// shimCalls are what the recording shim needs in a process that has confined itself with
// seccomp: to return from a trap, defer signals, switch threads, claim chunks and annotate
// events. None of them opens, changes or signals anything outside the process.
var shimCalls = []uint32{
	unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGPROCMASK, unix.SYS_TIMER_CREATE, unix.SYS_TIMER_SETTIME, unix.SYS_TIMER_DELETE,
	unix.SYS_FUTEX, unix.SYS_SCHED_YIELD, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_CLOCK_GETTIME, unix.SYS_NANOSLEEP,
	unix.SYS_FSTAT, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME,
}

// writeFilterPrefix writes the BPF instructions that the shim puts before each seccomp filter of
// the script. They allow shimCalls and madvise(MADV_POPULATE_WRITE), and leave all else to that filter.
func writeFilterPrefix(output *bytes.Buffer) {
	const numberOffset, architectureOffset, adviceOffset = 0, 4, 32 // in struct seccomp_data
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	tail := []unix.SockFilter{
		{Code: jumpIfEqual, K: unix.SYS_MADVISE, Jf: 3},
		{Code: load, K: adviceOffset},
		{Code: jumpIfEqual, K: unix.MADV_POPULATE_WRITE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_LD | unix.BPF_IMM}, // a filter starts with an accumulator of 0
	}
	prefix := []unix.SockFilter{
		{Code: load, K: architectureOffset},
		{Code: jumpIfEqual, K: unix.AUDIT_ARCH_X86_64, Jf: uint8(len(shimCalls) + len(tail))},
		{Code: load, K: numberOffset},
	}
	for index, number := range shimCalls {
		prefix = append(prefix, unix.SockFilter{Code: jumpIfEqual, K: number, Jt: uint8(len(shimCalls) - index + len(tail) - 3)})
	}
	output.WriteString("\n#define FILTER_PREFIX { \\\n")
	for _, instruction := range append(prefix, tail...) {
		fmt.Fprintf(output, "  {%#x, %d, %d, %#x}, \\\n", instruction.Code, instruction.Jt, instruction.Jf, instruction.K)
	}
	output.WriteString("}\n")
}
