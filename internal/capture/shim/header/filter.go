package header

import (
	"bytes"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// shimCalls are what the recording shim needs in a process that has confined itself with
// seccomp: to return from a trap, defer signals, switch threads, claim chunks and annotate
// events. None of them opens, changes or signals anything outside the process.
var shimCalls = []uint32{
	unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGPENDING, unix.SYS_RT_SIGACTION,
	unix.SYS_SIGALTSTACK, unix.SYS_TIMER_CREATE, unix.SYS_TIMER_SETTIME, unix.SYS_TIMER_DELETE,
	unix.SYS_FUTEX, unix.SYS_SCHED_YIELD, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_CLOCK_GETTIME, unix.SYS_NANOSLEEP,
	unix.SYS_FSTAT, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME,
}

// optionalCalls are calls without which the shim records less. Its own have optionalCallMarker as their sixth
// argument, and fail with ENOSYS where the script's filter would kill the process.
var optionalCalls = []uint32{
	unix.SYS_PRCTL, unix.SYS_READLINK, unix.SYS_OPEN, unix.SYS_STAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_ACCESS, unix.SYS_FACCESSAT2,
	unix.SYS_FGETXATTR, unix.SYS_GETSOCKOPT, unix.SYS_FCNTL, unix.SYS_PREAD64, unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETPPID, unix.SYS_GETCWD,
	unix.SYS_LSEEK, unix.SYS_ARCH_PRCTL, unix.SYS_MADVISE, unix.SYS_MPROTECT, unix.SYS_GETRLIMIT, unix.SYS_MEMFD_CREATE,
	unix.SYS_TKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO,
	unix.SYS_SOCKET, unix.SYS_CONNECT, unix.SYS_SENDMSG, unix.SYS_PIPE2, unix.SYS_PPOLL,
}

const optionalCallMarker = 0x52505253

// strictCalls are those of seccomp's strict mode, and what the shim needs to end a thread or process.
var strictCalls = []uint32{unix.SYS_READ, unix.SYS_WRITE, unix.SYS_EXIT, unix.SYS_EXIT_GROUP, unix.SYS_SET_ROBUST_LIST}

// Offsets in struct seccomp_data.
const (
	numberOffset       = 0
	architectureOffset = 4
	argumentsOffset    = 16
)

// filterRule allows a call. If value is a C expression, the argument with argumentIndex must equal it.
type filterRule struct {
	number        uint32
	argumentIndex int
	value         string
}

// writeFilters writes the BPF programs of the shim. FILTER_PREFIX precedes each seccomp filter of the
// script and leaves all other calls to it. STRICT_FILTER is the filter that stands for strict mode.
func writeFilters(output *bytes.Buffer) {
	writeFilter(output, "FILTER_PREFIX", shimCalls, []filterRule{{unix.SYS_MADVISE, 2, strconv.Itoa(unix.MADV_POPULATE_WRITE)},
		{unix.SYS_PRCTL, 0, "PR_SET_SYSCALL_USER_DISPATCH"}, {unix.SYS_ARCH_PRCTL, 0, "ARCH_SET_GS"}},
		unix.SockFilter{Code: unix.BPF_LD | unix.BPF_IMM}) // a filter starts with an accumulator of 0
	writeFilter(output, "STRICT_FILTER(thread_id)", strictCalls,
		[]filterRule{{unix.SYS_TKILL, 0, "thread_id"}, {unix.SYS_RT_SIGQUEUEINFO, 0, "thread_id"}, {unix.SYS_RT_TGSIGQUEUEINFO, 1, "thread_id"}},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_THREAD})
	// The shim replaces the last instruction by the script's fatal return.
	fmt.Fprintf(output, "\n#define OPTIONAL_CALL_MARKER %#x\n#define FILTER_SUFFIX {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, %d), BPF_JUMP(BPF_JMP | BPF_JEQ, OPTIONAL_CALL_MARKER, 0, 1), "+
		"BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}\n#define IS_OPTIONAL_CALL(number) (false", optionalCallMarker, argumentsOffset+8*5)
	for _, number := range optionalCalls {
		fmt.Fprintf(output, " || number == %d", number)
	}
	output.WriteString(")\n")
}

// writeFilter writes a program that allows calls and rules, and otherwise reaches last.
func writeFilter(output *bytes.Buffer, name string, calls []uint32, rules []filterRule, last unix.SockFilter) {
	const load, jumpIfEqual, ruleLength = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, 3
	remainingCount := 2 + len(calls) + ruleLength*len(rules) // instructions between the next one and the one that allows
	write := func(code uint16, trueOffset, falseOffset int, operand any) {
		fmt.Fprintf(output, "  {%#x, %d, %d, %v}, \\\n", code, trueOffset, falseOffset, operand)
		remainingCount--
	}
	fmt.Fprintf(output, "\n#define %s { \\\n", name)
	write(load, 0, 0, architectureOffset)
	write(jumpIfEqual, 0, remainingCount+1, uint32(unix.AUDIT_ARCH_X86_64))
	write(load, 0, 0, numberOffset)
	for _, number := range calls {
		write(jumpIfEqual, remainingCount, 0, number)
	}
	for index, rule := range rules {
		skippedCount := ruleLength - 1
		if index == len(rules)-1 {
			skippedCount++
		}
		write(jumpIfEqual, 0, skippedCount, rule.number)
		write(load, 0, 0, argumentsOffset+8*rule.argumentIndex)
		write(jumpIfEqual, remainingCount, remainingCount+1, rule.value)
	}
	write(unix.BPF_RET|unix.BPF_K, 0, 0, unix.SECCOMP_RET_ALLOW)
	write(last.Code, 0, 0, last.K)
	output.WriteString("}\n")
}
