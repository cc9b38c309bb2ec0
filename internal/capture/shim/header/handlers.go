package header

import (
	"bytes"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
)

// handler names the C function that the recording shim runs in place of some calls. All others go to the kernel unchanged.
type handler struct {
	function string
	calls    []event.Call
	// If not empty, the handler applies only if each argument with such an index has the 32-bit value.
	arguments map[int]int
	test      argumentTest
	feature   event.Features
	// capability is one without which the handler does not apply.
	capability shim.Capabilities
	// operands, if there are any, replace the call as the parameters after the thread.
	operands []operand
	// isPrologue says that the function has no result, and precedes the call instead of replacing it.
	isPrologue bool
}

// operand is a C expression of type uint64_t.
type operand string

const (
	argument0, argument1, argument2 operand = "call->arguments[0]", "call->arguments[1]", "call->arguments[2]"
	argument3, argument4            operand = "call->arguments[3]", "call->arguments[4]"
	workingDirectory, anyNamespace  operand = "AT_FDCWD", "0"
	ownPID, null                    operand = "thread->process->chunk->pid", "0"
	pselectMask                     operand = "read_integer(call->arguments[5], sizeof(void *))"
)

const sqliteHeaderSize = 100

// Of several handlers of a call the first that applies is run, after the prologues that precede it.
var handlers = []handler{
	{function: "execute_clock", calls: []event.Call{unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_TIME}},
	{function: "execute_with_path", calls: []event.Call{unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_STAT, unix.SYS_NEWFSTATAT,
		unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_EXECVE, unix.SYS_EXECVEAT}},
	{function: "execute_write", calls: []event.Call{unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_VMSPLICE}},
	{function: "execute_sendfile", calls: []event.Call{unix.SYS_SENDFILE}},
	{function: "execute_splice", calls: []event.Call{unix.SYS_SPLICE, unix.SYS_TEE}},
	{function: "execute_close", calls: []event.Call{unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, unix.SYS_DUP2, unix.SYS_DUP3}},
	{function: "copy_unsaved_file", calls: []event.Call{unix.SYS_UNLINK, unix.SYS_RENAME},
		isPrologue: true, capability: shim.CapabilityHelpers, operands: []operand{workingDirectory, argument0}},
	{function: "copy_unsaved_file", calls: []event.Call{unix.SYS_RENAME},
		isPrologue: true, capability: shim.CapabilityHelpers, operands: []operand{workingDirectory, argument1}},
	{function: "copy_unsaved_file", calls: []event.Call{unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2},
		isPrologue: true, capability: shim.CapabilityHelpers, operands: []operand{argument0, argument1}},
	{function: "copy_unsaved_file", calls: []event.Call{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2},
		isPrologue: true, capability: shim.CapabilityHelpers, operands: []operand{argument2, argument3}},
	{function: "execute_unmount", calls: []event.Call{unix.SYS_UMOUNT2}},
	{function: "execute_isolation", calls: []event.Call{unix.SYS_UNSHARE}, operands: []operand{argument0}},
	{function: "execute_isolation", calls: []event.Call{unix.SYS_SETNS}, operands: []operand{argument1}},
	{function: "execute_isolation", calls: []event.Call{unix.SYS_CHROOT, unix.SYS_PIVOT_ROOT}, operands: []operand{anyNamespace}},

	{function: "detect_sqlite_lock", calls: []event.Call{unix.SYS_FCNTL}, isPrologue: true, arguments: map[int]int{1: unix.F_SETLK}},
	{function: "detect_sqlite_lock", calls: []event.Call{unix.SYS_FCNTL},
		isPrologue: true, arguments: map[int]int{1: unix.F_OFD_SETLK}},
	{function: "execute_write_lease", calls: []event.Call{unix.SYS_FCNTL}, capability: shim.CapabilityHelpers | shim.CapabilityAgent,
		operands: []operand{argument0}, arguments: map[int]int{1: unix.F_SETLEASE, 2: unix.F_WRLCK}},
	{function: "execute_header_read", calls: []event.Call{unix.SYS_PREAD64}, arguments: map[int]int{2: sqliteHeaderSize, 3: 0}},
	{function: "execute_shared_mmap", calls: []event.Call{unix.SYS_MMAP}, arguments: map[int]int{2: unix.PROT_READ, 3: unix.MAP_SHARED}},
	{function: "execute_memfd_create", calls: []event.Call{unix.SYS_MEMFD_CREATE},
		capability: shim.CapabilityQueries, operands: []operand{argument0, argument1}},
	{function: "execute_lazy_free", calls: []event.Call{unix.SYS_MADVISE}, arguments: map[int]int{2: unix.MADV_FREE}, feature: event.FeatureMappedChanges},
	{function: "execute_futex", calls: []event.Call{unix.SYS_FUTEX}},

	// libuv, and so Node.js, sets up rings of these sizes between the creation of its epoll instance and that of its
	// eventfd. It works as well without them, and is then recorded without a gap.
	{function: "set_ring_refusal", calls: []event.Call{unix.SYS_EPOLL_CREATE1},
		isPrologue: true, operands: []operand{"true"}},
	{function: "set_ring_refusal", calls: []event.Call{unix.SYS_EVENTFD2, unix.SYS_EPOLL_CTL},
		isPrologue: true, operands: []operand{"false"}},
	{function: "execute_optional_ring", calls: []event.Call{unix.SYS_IO_URING_SETUP}, arguments: map[int]int{0: 64}},
	{function: "execute_optional_ring", calls: []event.Call{unix.SYS_IO_URING_SETUP}, arguments: map[int]int{0: 256}},

	{function: "read_auxiliary_vector", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_GET_AUXV}},
	{function: "forbid_checkpoints", calls: []event.Call{unix.SYS_MADVISE},
		isPrologue: true, arguments: map[int]int{2: unix.MADV_DONTFORK}},
	{function: "forbid_checkpoints", calls: []event.Call{unix.SYS_PRCTL},
		isPrologue: true, arguments: map[int]int{0: unix.PR_SET_CHILD_SUBREAPER}},
	{function: "enter_strict_mode", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_SET_SECCOMP, 1: unix.SECCOMP_MODE_STRICT}},
	{function: "enter_strict_mode", calls: []event.Call{unix.SYS_SECCOMP}, arguments: map[int]int{0: unix.SECCOMP_SET_MODE_STRICT, 1: 0, 2: 0}},
	{function: "install_filter", calls: []event.Call{unix.SYS_PRCTL}, arguments: map[int]int{0: unix.PR_SET_SECCOMP, 1: unix.SECCOMP_MODE_FILTER}},
	{function: "install_filter", calls: []event.Call{unix.SYS_SECCOMP}, arguments: map[int]int{0: unix.SECCOMP_SET_MODE_FILTER}},
	{function: "prepare_landlock_rules", calls: []event.Call{unix.SYS_LANDLOCK_RESTRICT_SELF}, isPrologue: true},
	{function: "exchange_address_space_limit", calls: []event.Call{unix.SYS_PRLIMIT64},
		operands: []operand{argument2, argument3}, arguments: map[int]int{0: 0, 1: unix.RLIMIT_AS}},
	{function: "execute_limit_variant", calls: []event.Call{unix.SYS_PRLIMIT64},
		capability: shim.CapabilityLimits, operands: []operand{argument0, argument2, argument3}, arguments: map[int]int{1: unix.RLIMIT_AS}},
	{function: "execute_limit_variant", calls: []event.Call{unix.SYS_SETRLIMIT},
		capability: shim.CapabilityLimits, operands: []operand{ownPID, argument1, null}, arguments: map[int]int{0: unix.RLIMIT_AS}},
	{function: "execute_limit_variant", calls: []event.Call{unix.SYS_GETRLIMIT},
		capability: shim.CapabilityLimits, operands: []operand{ownPID, null, argument1}, arguments: map[int]int{0: unix.RLIMIT_AS}},
	{function: "prepare_file_limit", calls: []event.Call{unix.SYS_PRLIMIT64},
		isPrologue: true, capability: shim.CapabilityLimits, operands: []operand{argument1, argument2},
		arguments: map[int]int{0: 0, 1: unix.RLIMIT_FSIZE}},
	{function: "prepare_file_limit", calls: []event.Call{unix.SYS_PRLIMIT64},
		isPrologue: true, capability: shim.CapabilityLimits, operands: []operand{argument1, argument2},
		arguments: map[int]int{0: 0, 1: unix.RLIMIT_NOFILE}},
	{function: "prepare_file_limit", calls: []event.Call{unix.SYS_SETRLIMIT},
		isPrologue: true, capability: shim.CapabilityLimits, operands: []operand{argument0, argument1},
		arguments: map[int]int{0: unix.RLIMIT_FSIZE}},
	{function: "prepare_file_limit", calls: []event.Call{unix.SYS_SETRLIMIT},
		isPrologue: true, capability: shim.CapabilityLimits, operands: []operand{argument0, argument1},
		arguments: map[int]int{0: unix.RLIMIT_NOFILE}},
	{function: "execute_memory_lock", calls: []event.Call{unix.SYS_MLOCKALL},
		operands: []operand{argument0}, test: argumentTest{0, unix.MCL_CURRENT, unix.MCL_CURRENT}},

	{function: "execute_sigaction", calls: []event.Call{unix.SYS_RT_SIGACTION}},
	{function: "execute_sigprocmask", calls: []event.Call{unix.SYS_RT_SIGPROCMASK}},
	{function: "execute_sigreturn", calls: []event.Call{unix.SYS_RT_SIGRETURN}},
	{function: "execute_sigaltstack", calls: []event.Call{unix.SYS_SIGALTSTACK}},
	{function: "execute_masked_wait", calls: []event.Call{unix.SYS_RT_SIGSUSPEND}, operands: []operand{argument0}},
	{function: "execute_masked_wait", calls: []event.Call{unix.SYS_PPOLL}, operands: []operand{argument3}},
	{function: "execute_masked_wait", calls: []event.Call{unix.SYS_PSELECT6}, operands: []operand{pselectMask}},
	{function: "execute_masked_wait", calls: []event.Call{unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2}, operands: []operand{argument4}},

	{function: "execute_clone", calls: []event.Call{unix.SYS_CLONE, event.CallThreadCreate, unix.SYS_FORK, unix.SYS_VFORK}},
	{function: "execute_thread_setting", calls: []event.Call{unix.SYS_SET_TID_ADDRESS, unix.SYS_SET_ROBUST_LIST}},
	{function: "exit_thread", calls: []event.Call{unix.SYS_EXIT}, isPrologue: true, operands: []operand{argument0}},
	{function: "exit_process", calls: []event.Call{unix.SYS_EXIT_GROUP}, isPrologue: true, operands: []operand{argument0}},

	{function: "get_reported_result", calls: []event.Call{event.CallPreempt, event.CallResume, event.CallFault, event.CallParallel,
		event.CallTLSRead, event.CallTLSWrite, event.CallRandomBytes, event.CallCipherKey, event.CallAESKey}},
	{function: "copy_probed_memory", calls: []event.Call{event.CallUnsupported}, isPrologue: true, feature: event.FeatureProbedCalls},
	{function: "execute_instruction", calls: []event.Call{event.CallInstruction}},
	{function: "execute_semaphore", calls: []event.Call{event.CallSemaphoreWait, event.CallSemaphorePost, event.CallSemaphoreValue}},
}

func (h *handler) formatDeclaration() string {
	result, parameters := "long", ", struct call *"
	if h.isPrologue {
		result = "void"
	}
	if h.operands != nil {
		parameters = strings.Repeat(", uint64_t", len(h.operands))
	}
	return fmt.Sprintf("%s %s(struct record_thread *%s)", result, h.function, parameters)
}

func (h *handler) formatCondition() string {
	condition := fmt.Sprintf("HAS_FEATURE(%#x)", h.feature)
	for index := range event.MaxArgumentCount {
		if value, isRequired := h.arguments[index]; isRequired {
			condition += fmt.Sprintf(" && (int)call->arguments[%d] == %d", index, value)
		}
	}
	if h.test.mask != 0 {
		condition += fmt.Sprintf(" && (call->arguments[%d] & %d) == %d", h.test.index, h.test.mask, h.test.value)
	}
	if h.capability != 0 {
		condition += fmt.Sprintf(" && HAS_CAPABILITIES(%#x)", h.capability)
	}
	return condition
}

func (h *handler) formatStatement() string {
	parameters := "thread"
	if h.operands == nil {
		parameters += ", call"
	}
	for _, current := range h.operands {
		parameters += ", " + string(current)
	}
	if h.isPrologue {
		return fmt.Sprintf("%s(%s)", h.function, parameters)
	}
	return fmt.Sprintf("return %s(%s)", h.function, parameters)
}

// writeHandlers defines CALL_HANDLERS, which declares the functions, and HANDLER_CASES, the body of a switch over call->number.
func writeHandlers(output *bytes.Buffer) {
	statements, isDeclared := map[event.Call]string{}, map[string]bool{}
	output.WriteString("\n#define CALL_HANDLERS")
	for _, h := range handlers {
		if !isDeclared[h.function] {
			fmt.Fprintf(output, " \\\n  %s;", h.formatDeclaration())
		}
		isDeclared[h.function] = true
		for _, call := range h.calls {
			statements[call] += fmt.Sprintf(" if (%s) { %s; }", h.formatCondition(), h.formatStatement())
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
