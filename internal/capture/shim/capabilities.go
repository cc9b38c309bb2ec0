package shim

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/model/event"
)

// Capabilities is a set of things that the shim does only if the script's sandbox permits them.
// A seccomp filter that the script installs denies FilteredCapabilities. FindDeniedCapabilities examines an inherited sandbox.
type Capabilities uint32

// The capabilities.
const (
	// CapabilityQueries covers queries about descriptors, paths and the parent, without which events have fewer annotations.
	CapabilityQueries Capabilities = 1 << iota
	// CapabilityRemapping covers patching code and replacing mappings.
	CapabilityRemapping
	// CapabilityLimits covers adjusting resource limits and keeping descriptors for an exec.
	CapabilityLimits
	// CapabilityAgent covers requests to the agent.
	CapabilityAgent
	// CapabilityHelpers covers child processes of the shim itself.
	CapabilityHelpers
	// CapabilityUnfiltered covers user namespaces and splicing. A filter may forbid those by their arguments, so any filter denies it.
	CapabilityUnfiltered
	// CapabilityExecveat lets the shim execute itself without /proc.
	CapabilityExecveat
	// CapabilityExecCheck says that the kernel checks the permission for an exec before it reads argv, as since Linux 6.8.
	CapabilityExecCheck
	// CapabilityRecordedExec says that loading a program bypasses no Landlock rule.
	CapabilityRecordedExec

	// PersistentlyFilteredCapabilities stay denied after an exec. The calls of the others fail with ENOSYS where the filter would kill,
	// or are those of any dynamic loader.
	PersistentlyFilteredCapabilities = CapabilityHelpers | CapabilityUnfiltered
	FilteredCapabilities             = CapabilityQueries | CapabilityRemapping | CapabilityLimits |
		CapabilityAgent |
		PersistentlyFilteredCapabilities
)

// optionalCalls has the calls that the shim makes only with a capability.
var optionalCalls = map[event.Call]Capabilities{
	unix.SYS_STATX: CapabilityQueries, unix.SYS_GETCWD: CapabilityQueries, unix.SYS_GETPPID: CapabilityQueries,
	unix.SYS_MREMAP: CapabilityRemapping, unix.SYS_EVENTFD: CapabilityLimits, unix.SYS_CLOSE_RANGE: CapabilityLimits | CapabilityHelpers,
	unix.SYS_SENDMSG: CapabilityAgent, unix.SYS_PPOLL: CapabilityAgent | CapabilityHelpers, unix.SYS_SENDFILE: CapabilityHelpers,
	unix.SYS_PIPE2: CapabilityHelpers, unix.SYS_PIDFD_OPEN: CapabilityHelpers, unix.SYS_PIDFD_SEND_SIGNAL: CapabilityHelpers,
	unix.SYS_WAITID: CapabilityHelpers, unix.SYS_DUP3: CapabilityHelpers, unix.SYS_EXECVEAT: CapabilityExecveat,
}

// requiredCalls are the other calls of the shim that the Go runtime and record may not have made before it starts.
var requiredCalls = []event.Call{
	unix.SYS_ACCESS, unix.SYS_BRK, unix.SYS_FACCESSAT2, unix.SYS_FGETXATTR, unix.SYS_GETEUID, unix.SYS_GETRLIMIT, unix.SYS_GETUID,
	unix.SYS_LSEEK, unix.SYS_OPEN, unix.SYS_READLINK, unix.SYS_RT_SIGPENDING, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO,
	unix.SYS_STAT, unix.SYS_TIMER_CREATE, unix.SYS_TIMER_DELETE, unix.SYS_TIMER_SETTIME, unix.SYS_TKILL, unix.SYS_CLOCK_GETTIME,
	unix.SYS_GETSOCKOPT, unix.SYS_SCHED_YIELD,
}

// FindDeniedCapabilities examines the kernel and the sandbox of the calling process.
// It returns an error if recording would get the process killed, or would bypass that sandbox.
func FindDeniedCapabilities() (denied Capabilities, err error) {
	if launch.HasSeccompFilter() {
		if denied, err = probeSeccompFilter(); err != nil {
			return 0, err
		}
	}
	const invalidAddress = 1
	directory := [2]byte{'/'}
	if _, _, errno := unix.RawSyscall(unix.SYS_EXECVE, uintptr(unsafe.Pointer(&directory)), invalidAddress, 0); errno != unix.EFAULT {
		return denied, nil
	}
	// A filter might kill the process at the calls of Landlock.
	if (denied == 0 || !isAnyCallFatal(unix.SYS_LANDLOCK_CREATE_RULESET, unix.SYS_LANDLOCK_RESTRICT_SELF)) && hasLandlockDomain() {
		return 0, errors.New("the process has Landlock rules, which the shim can apply to an exec only since Linux 6.8")
	}
	return denied | CapabilityExecCheck, nil
}

func listProbedCalls() []event.Call {
	return slices.AppendSeq(slices.Clone(requiredCalls), maps.Keys(optionalCalls))
}

func probeSeccompFilter() (denied Capabilities, err error) {
	calls := listProbedCalls()
	if !isAnyCallFatal(calls...) {
		return CapabilityUnfiltered, nil
	}
	for _, call := range calls {
		if !isAnyCallFatal(call) {
			continue
		}
		if optionalCalls[call] == 0 {
			return 0, fmt.Errorf("the inherited seccomp filter kills the process at %v, which the shim needs", call)
		}
		denied |= optionalCalls[call]
	}
	return denied | CapabilityUnfiltered, nil
}

func isAnyCallFatal(calls ...event.Call) (isFatal bool) {
	var numbers []uintptr
	for _, call := range calls {
		numbers = append(numbers, uintptr(call))
	}
	admission.RunWithoutSignals(func() { isFatal = launch.ProbeCalls(numbers...) == launch.CallFatal })
	return isFatal
}

// hasLandlockDomain has no call of its own in the kernel. So a thread that then ends adds as many rulesets as an unconfined one can.
// Without no_new_privs only an administrator can have confined the process, and the check is skipped.
func hasLandlockDomain() bool {
	const maxLayerCount = 16
	if isSet, _ := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0); isSet != 1 {
		return false
	}
	attributes := unix.LandlockRulesetAttr{Handled_access_fs: unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		return false
	}
	defer unix.Close(int(ruleset))
	result := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread() // the runtime reuses no thread that stays locked
		var errno unix.Errno
		for range maxLayerCount {
			_, _, errno = unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0)
		}
		result <- errno
	}()
	return <-result == unix.E2BIG
}
