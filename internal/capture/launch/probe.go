package launch

// The code in this file runs before the Go runtime has started; see entry.go.

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Verdict is what a seccomp filter does to a call.
type Verdict int

// The verdicts, from the mildest.
const (
	CallAllowed Verdict = iota
	CallDenied
	CallFatal
)

// recordCalls are calls of the Go runtime and of record, which a filter that was written for the command may lack.
// record handles an error of one, unless it is essential.
var recordCalls = [...]struct {
	number      uintptr
	name        string
	isEssential bool
}{
	{unix.SYS_EPOLL_CREATE1, "epoll_create1", true}, {unix.SYS_EPOLL_CTL, "epoll_ctl", true}, {unix.SYS_EPOLL_PWAIT, "epoll_pwait", true},
	{unix.SYS_EVENTFD2, "eventfd2", true}, {unix.SYS_SIGALTSTACK, "sigaltstack", true}, {unix.SYS_GETTID, "gettid", true},
	{unix.SYS_MADVISE, "madvise", true}, {unix.SYS_NANOSLEEP, "nanosleep", false}, {unix.SYS_TGKILL, "tgkill", false},
	{unix.SYS_SCHED_GETAFFINITY, "sched_getaffinity", false}, {unix.SYS_SCHED_YIELD, "sched_yield", false},
	{unix.SYS_SOCKET, "socket", false}, {unix.SYS_CONNECT, "connect", false}, {unix.SYS_GETSOCKOPT, "getsockopt", false},
	{unix.SYS_GETSOCKNAME, "getsockname", false}, {unix.SYS_GETPEERNAME, "getpeername", false},
	{unix.SYS_MEMFD_CREATE, "memfd_create", false}, {unix.SYS_PWRITE64, "pwrite64", false}, {unix.SYS_UNAME, "uname", false},
	{unix.SYS_GETCWD, "getcwd", false}, {unix.SYS_GETDENTS64, "getdents64", false}, {unix.SYS_READLINKAT, "readlinkat", false},
	{unix.SYS_GETPID, "getpid", false}, {unix.SYS_GETPPID, "getppid", false}, {unix.SYS_FACCESSAT2, "faccessat2", false},
	{unix.SYS_FSTAT, "fstat", false}, {unix.SYS_GETRLIMIT, "getrlimit", false}, {unix.SYS_GETRANDOM, "getrandom", true},
	{unix.SYS_STAT, "stat", true}, // the shim would take its error for that of an exec
}

// HasSeccompFilter reports whether the calling process has one.
func HasSeccompFilter() bool {
	mode, _ := unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_GET_SECCOMP, 0, 0)
	return int(mode) > 0
}

// findForbiddenCall returns the two parts of a message if the inherited filter forbids one of recordCalls.
func findForbiddenCall() (reason, name string) {
	var numbers [len(recordCalls)]uintptr
	for index := range recordCalls {
		numbers[index] = recordCalls[index].number
	}
	if ProbeCalls(numbers[:]...) == CallAllowed {
		return "", ""
	}
	for index := range recordCalls {
		call := &recordCalls[index]
		switch verdict := ProbeCalls(call.number); {
		case verdict == CallFatal:
			return "the inherited seccomp filter kills the process at ", call.name
		case verdict == CallDenied && call.isEssential:
			return "the inherited seccomp filter denies ", call.name
		}
	}
	return "", ""
}

// ProbeCalls makes calls with invalid arguments in a child process, and returns their worst verdict.
// It returns CallAllowed if it cannot start one. A signal that is not blocked may end the probe early.
func ProbeCalls(numbers ...uintptr) Verdict {
	if !HasSeccompFilter() {
		return CallAllowed
	}
	pid := forkAndCall(numbers)
	var status unix.WaitStatus
	for errno := unix.EINTR; pid > 0 && errno == unix.EINTR; {
		_, _, errno = unix.RawSyscall6(unix.SYS_WAIT4, uintptr(pid), uintptr(unsafe.Pointer(&status)), unix.WALL, 0, 0, 0)
	}
	if status.Signal() == unix.SIGSYS {
		return CallFatal
	}
	return max(CallAllowed, Verdict(status.ExitStatus()))
}

// forkAndCall returns only in the parent. The child has no exit signal, and must not allocate or grow the stack.
//
//go:nosplit
//go:norace
func forkAndCall(numbers []uintptr) (pid int) {
	const invalid = ^uintptr(0)
	if result, _ := unix.RawSyscallNoError(unix.SYS_CLONE, 0, 0, 0); result != 0 {
		return int(result)
	}
	unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0, 0)
	verdict := CallAllowed
	for _, number := range numbers {
		first := invalid
		if number == unix.SYS_SOCKET { // a filter may list the address families
			first = unix.AF_UNIX
		}
		result, _ := unix.RawSyscallNoError(number, first, invalid, invalid)
		if errno := unix.Errno(-result); errno == unix.EPERM || errno == unix.EACCES || errno == unix.ENOSYS {
			verdict = CallDenied
		}
	}
	unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, uintptr(verdict), 0, 0)
	return 0
}
