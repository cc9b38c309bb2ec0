package header

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// handler names the C function that the recording shim runs in place of some calls. All others go to the kernel unchanged.
type handler struct {
	function string
	calls    []event.Call
	// If not empty, the handler applies only if each argument with such an index has the 32-bit value.
	arguments map[int]int
	feature   event.Features
}

const sqliteHeaderSize = 100

// Of several handlers of a call the first that applies is run.
var handlers = []handler{
	{function: "execute_clock", calls: []event.Call{unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME}},
	{function: "execute_with_path", calls: []event.Call{unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_STAT, unix.SYS_NEWFSTATAT,
		unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_EXECVE, unix.SYS_EXECVEAT}},
	{function: "execute_write", calls: []event.Call{unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_VMSPLICE}},
	{function: "execute_sendfile", calls: []event.Call{unix.SYS_SENDFILE}},
	{function: "execute_splice", calls: []event.Call{unix.SYS_SPLICE, unix.SYS_TEE}},
	{function: "execute_close", calls: []event.Call{unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, unix.SYS_DUP2, unix.SYS_DUP3}},
	{function: "execute_removal", calls: []event.Call{unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}},
	{function: "execute_unmount", calls: []event.Call{unix.SYS_UMOUNT2}},
	{function: "execute_isolation", calls: []event.Call{unix.SYS_UNSHARE, unix.SYS_SETNS, unix.SYS_CHROOT, unix.SYS_PIVOT_ROOT}},

	{function: "execute_file_lock", calls: []event.Call{unix.SYS_FCNTL}, arguments: map[int]int{1: unix.F_SETLK}},
	{function: "execute_file_lock", calls: []event.Call{unix.SYS_FCNTL}, arguments: map[int]int{1: unix.F_OFD_SETLK}},
	{function: "execute_header_read", calls: []event.Call{unix.SYS_PREAD64}, arguments: map[int]int{2: sqliteHeaderSize, 3: 0}},
	{function: "execute_shared_mmap", calls: []event.Call{unix.SYS_MMAP}, arguments: map[int]int{2: unix.PROT_READ, 3: unix.MAP_SHARED}},
	{function: "execute_memfd_create", calls: []event.Call{unix.SYS_MEMFD_CREATE}},
	{function: "execute_lazy_free", calls: []event.Call{unix.SYS_MADVISE}, arguments: map[int]int{2: unix.MADV_FREE}, feature: event.FeatureMappedChanges},
	{function: "execute_futex", calls: []event.Call{unix.SYS_FUTEX}},

	{function: "read_auxiliary_vector", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_GET_AUXV}},
	{function: "forbid_checkpoints", calls: []event.Call{unix.SYS_MADVISE}, arguments: map[int]int{2: unix.MADV_DONTFORK}},
	{function: "forbid_checkpoints", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_SET_CHILD_SUBREAPER}},
	{function: "enter_strict_mode", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_SET_SECCOMP, 1: unix.SECCOMP_MODE_STRICT}},
	{function: "enter_strict_mode", calls: []event.Call{unix.SYS_SECCOMP}, arguments: map[int]int{0: unix.SECCOMP_SET_MODE_STRICT, 1: 0, 2: 0}},
	{function: "install_filter", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_SET_SECCOMP, 1: unix.SECCOMP_MODE_FILTER}},
	{function: "install_filter", calls: []event.Call{unix.SYS_SECCOMP}, arguments: map[int]int{0: unix.SECCOMP_SET_MODE_FILTER}},
	{function: "install_landlock_rules", calls: []event.Call{unix.SYS_LANDLOCK_RESTRICT_SELF}},
	{function: "execute_address_space_limit", calls: []event.Call{unix.SYS_PRLIMIT64}, arguments: map[int]int{0: 0, 1: unix.RLIMIT_AS}},
	{function: "execute_limit_variant", calls: []event.Call{unix.SYS_PRLIMIT64}, arguments: map[int]int{1: unix.RLIMIT_AS}},
	{function: "execute_limit_variant", calls: []event.Call{unix.SYS_GETRLIMIT, unix.SYS_SETRLIMIT}, arguments: map[int]int{0: unix.RLIMIT_AS}},
	{function: "execute_file_limit", calls: []event.Call{unix.SYS_PRLIMIT64}, arguments: map[int]int{0: 0, 1: unix.RLIMIT_FSIZE}},
	{function: "execute_file_limit", calls: []event.Call{unix.SYS_PRLIMIT64}, arguments: map[int]int{0: 0, 1: unix.RLIMIT_NOFILE}},
	{function: "execute_file_limit", calls: []event.Call{unix.SYS_SETRLIMIT}, arguments: map[int]int{0: unix.RLIMIT_FSIZE}},
	{function: "execute_file_limit", calls: []event.Call{unix.SYS_SETRLIMIT}, arguments: map[int]int{0: unix.RLIMIT_NOFILE}},
	{function: "execute_memory_lock", calls: []event.Call{unix.SYS_MLOCKALL}},

	{function: "execute_sigaction", calls: []event.Call{unix.SYS_RT_SIGACTION}},
	{function: "execute_sigprocmask", calls: []event.Call{unix.SYS_RT_SIGPROCMASK}},
	{function: "execute_sigreturn", calls: []event.Call{unix.SYS_RT_SIGRETURN}},
	{function: "execute_sigaltstack", calls: []event.Call{unix.SYS_SIGALTSTACK}},
	{function: "execute_masked_wait", calls: []event.Call{unix.SYS_RT_SIGSUSPEND, unix.SYS_PPOLL, unix.SYS_PSELECT6, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2}},

	{function: "execute_clone", calls: []event.Call{unix.SYS_CLONE, event.CallThreadCreate, unix.SYS_FORK, unix.SYS_VFORK}},
	{function: "execute_thread_setting", calls: []event.Call{unix.SYS_SET_TID_ADDRESS, unix.SYS_SET_ROBUST_LIST}},
	{function: "execute_child_wait", calls: []event.Call{unix.SYS_WAIT4, unix.SYS_WAITID}},
	{function: "execute_exit", calls: []event.Call{unix.SYS_EXIT, unix.SYS_EXIT_GROUP}},

	{function: "get_reported_result", calls: []event.Call{event.CallPreempt, event.CallResume, event.CallFault, event.CallParallel,
		event.CallTLSRead, event.CallTLSWrite, event.CallRandomBytes, event.CallCipherKey}},
	{function: "execute_probed_call", calls: []event.Call{event.CallUnsupported}, feature: event.FeatureProbedCalls},
	{function: "execute_instruction", calls: []event.Call{event.CallInstruction}},
	{function: "execute_semaphore", calls: []event.Call{event.CallSemaphoreWait, event.CallSemaphorePost, event.CallSemaphoreValue}},
}

// writeHandlers defines CALL_HANDLERS, which declares the functions, and HANDLER_CASES, the body of a switch over call->number.
func writeHandlers(output *bytes.Buffer) {
	statements, isDeclared := map[event.Call]string{}, map[string]bool{}
	output.WriteString("\n#define CALL_HANDLERS")
	for _, h := range handlers {
		if !isDeclared[h.function] {
			fmt.Fprintf(output, " \\\n  call_handler %s;", h.function)
		}
		isDeclared[h.function] = true
		condition := fmt.Sprintf("HAS_FEATURE(%#x)", h.feature)
		for index := range event.MaxArgumentCount {
			if value, isRequired := h.arguments[index]; isRequired {
				condition += fmt.Sprintf(" && (int)call->arguments[%d] == %d", index, value)
			}
		}
		for _, call := range h.calls {
			statements[call] += fmt.Sprintf(" if (%s) return %s(thread, call);", condition, h.function)
		}
	}
	output.WriteString("\n\n#define PROBED_ARGUMENTS(number) (") // as a mask
	for _, call := range event.ProbedCalls {
		mask := 1<<event.MaxArgumentCount - 1
		if call == unix.SYS_IOCTL || call == unix.SYS_FCNTL {
			mask = 1 << 2
		}
		fmt.Fprintf(output, "number == %d ? %#x : ", call, mask)
	}
	output.WriteString("0)\n\n#define HANDLER_CASES")
	for call := range event.CallCount {
		if statements[call] != "" {
			fmt.Fprintf(output, " \\\n  case %d: /* %v */%s break;", call, call, statements[call])
		}
	}
	output.WriteString("\n")
}
