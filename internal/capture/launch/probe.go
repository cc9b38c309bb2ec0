package launch

// The code in this file runs before the Go runtime has started; see entry.go.

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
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
	{unix.SYS_STAT, "stat", true}, // without it the shim records no exec
	{unix.SYS_EXIT, "exit", true}, // ends the probe, so it is last
}

// The linker initializes these.
var (
	statusPath = []byte("/proc/self/status\x00")
	// seccompMode is -1 until HasSeccompFilter has read it.
	seccompMode = -1
)

// HasSeccompFilter reports whether the calling process started with one. That may kill it at prctl, so /proc comes first.
func HasSeccompFilter() bool {
	if seccompMode < 0 {
		seccompMode = readStatusDigit("\nSeccomp:\t")
	}
	if seccompMode < 0 {
		mode, _ := unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_GET_SECCOMP, 0, 0)
		seccompMode = max(int(mode), 0)
	}
	return seccompMode > 0
}

// readStatusDigit returns the first digit of a field of /proc/self/status, or -1 if it fails.
func readStatusDigit(label string) int {
	const workingDirectory = ^uintptr(^unix.AT_FDCWD)
	var status [4096]byte
	descriptor, _, errno := unix.RawSyscall(unix.SYS_OPENAT, workingDirectory, uintptr(unsafe.Pointer(&statusPath[0])), unix.O_CLOEXEC)
	if errno != 0 {
		return -1
	}
	size, _, _ := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&status)), uintptr(len(status)))
	unix.RawSyscallNoError(unix.SYS_CLOSE, descriptor, 0, 0)
	for end := len(label); end < int(size); end++ {
		if string(status[end-len(label):end]) == label {
			return int(status[end] - '0')
		}
	}
	return -1
}

// isTracedBySudo reports whether log_subcmds or intercept applies. sudo then fails the exec of the shim, and deadlocks at that of a process with threads.
func isTracedBySudo() bool {
	const prefix = "SUDO_COMMAND="
	for _, variable := range inherited.environment {
		if text := admission.GetCString(variable); len(text) > len(prefix) && text[:len(prefix)] == prefix {
			return HasSeccompFilter() && readStatusDigit("\nTracerPid:\t") > 0
		}
	}
	return false
}

// findForbiddenCall returns the two parts of a message if the inherited filter forbids one of recordCalls.
func findForbiddenCall() (reason, name string) {
	const killsAt = "the inherited seccomp filter kills the process at "
	switch {
	case admission.IsWaitFatal:
		return killsAt, "wait4"
	case isPrctlFatal:
		return killsAt, "prctl"
	}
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
			return killsAt, call.name
		case verdict == CallDenied && call.isEssential:
			return "the inherited seccomp filter denies ", call.name
		}
	}
	return "", ""
}

var isPrctlFatal bool

// probeOwnCalls precedes any other probe, and finds out whether that may use wait4 and prctl.
func probeOwnCalls() {
	if !HasSeccompFilter() {
		return
	}
	isPrctlFatal = true
	firstPID, verdict := runProbe(unix.SYS_PRCTL)
	isPrctlFatal = verdict == CallFatal
	secondPID, verdict := runProbe(unix.SYS_WAIT4)
	admission.IsWaitFatal = verdict == CallFatal
	reapProbe(firstPID)
	reapProbe(secondPID)
}

// ProbeCalls makes calls with invalid arguments in a child process, and returns their worst verdict.
// It returns CallAllowed if it cannot start one. A signal that is not blocked may end the probe early.
func ProbeCalls(numbers ...uintptr) Verdict {
	if !HasSeccompFilter() {
		return CallAllowed
	}
	pid, verdict := runProbe(numbers...)
	if status := reapProbe(pid); status.Signal() == unix.SIGSYS {
		return CallFatal
	} else if status.Signaled() {
		return CallAllowed
	}
	return verdict
}

// reapProbe leaves a zombie if it may not wait. That has no exit signal, so the command does not notice it.
func reapProbe(pid int) (status unix.WaitStatus) {
	for errno := unix.EINTR; pid > 0 && errno == unix.EINTR && !admission.IsWaitFatal; {
		_, _, errno = unix.RawSyscall6(unix.SYS_WAIT4, uintptr(pid), uintptr(unsafe.Pointer(&status)), unix.WALL, 0, 0, 0)
	}
	return status
}

// runProbe returns once the child has ended. The verdict comes through shared memory, which takes no wait4.
func runProbe(numbers ...uintptr) (pid int, verdict Verdict) {
	const size = unsafe.Sizeof(verdict)
	address, _, errno := unix.RawSyscall6(unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_SHARED|unix.MAP_ANONYMOUS, ^uintptr(0), 0)
	if errno != 0 {
		return 0, CallAllowed
	}
	shared := *(**Verdict)(unsafe.Pointer(&address))
	pid = forkAndCall(numbers, shared)
	verdict = *shared
	unix.RawSyscallNoError(unix.SYS_MUNMAP, address, size, 0)
	return pid, verdict
}

// noCoreDump also stops a dump to a pipe, which ignores a limit of 0.
var noCoreDump = unix.Rlimit{Cur: 1, Max: 1}

// forkAndCall returns only in the parent. The child has no exit signal, and must not allocate or grow the stack.
//
//go:nosplit
//go:norace
func forkAndCall(numbers []uintptr, shared *Verdict) (pid int) {
	const invalid = ^uintptr(0)
	if result, _ := unix.RawSyscallNoError(unix.SYS_CLONE, unix.CLONE_VFORK, 0, 0); result != 0 {
		return int(result)
	}
	*shared = CallFatal
	if isPrctlFatal {
		_, _, _ = syscall.RawSyscall6(unix.SYS_PRLIMIT64, 0, unix.RLIMIT_CORE, uintptr(unsafe.Pointer(&noCoreDump)), 0, 0, 0)
	} else {
		unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0, 0)
	}
	verdict := CallAllowed
	for _, number := range numbers {
		first := invalid
		switch number { // a filter may list the values of these
		case unix.SYS_SOCKET:
			first = unix.AF_UNIX
		case unix.SYS_PRCTL:
			first = unix.PR_SET_SYSCALL_USER_DISPATCH
		}
		if number == unix.SYS_EXIT {
			*shared = verdict
		}
		result, _ := unix.RawSyscallNoError(number, first, invalid, invalid)
		if errno := unix.Errno(-result); errno == unix.EPERM || errno == unix.EACCES || errno == unix.ENOSYS {
			verdict = CallDenied
		}
	}
	*shared = verdict
	unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, 0, 0, 0)
	unix.RawSyscallNoError(unix.SYS_EXIT, 0, 0, 0) // if the filter denies the former
	return 0
}
