package launch

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
)

const (
	signalCount             = 65
	signalMaskSize          = 8
	standardDescriptorCount = 3
	addressSpaceIndex       = 0
	dataIndex               = 1
)

// runtimeLimits are the resource limits below which the Go runtime crashes, with a margin.
var runtimeLimits = [...]struct {
	resource int
	minimum  uint64
	name     string
}{
	addressSpaceIndex: {unix.RLIMIT_AS, 224 << 20, "the address space limit (ulimit -v)"},
	dataIndex:         {unix.RLIMIT_DATA, 96 << 20, "the data size limit (ulimit -d)"},
	{unix.RLIMIT_NOFILE, 12, "the descriptor limit (ulimit -n)"},
	{unix.RLIMIT_NPROC, 16, "the process limit (ulimit -u)"},
	{unix.RLIMIT_FSIZE, 0, "the file size limit (ulimit -f)"},
}

// SignalAction is struct sigaction in the kernel's layout.
type SignalAction struct {
	handler, flags, restorer, mask uintptr
}

// inheritedState is what an exec preserves and `reprise record` changes as it starts: it raises
// limits, and the Go runtime handles signals that were ignored, unblocks others, and opens closed
// standard descriptors. Its methods also run before the runtime has started; see entry.go.
type inheritedState struct {
	actions  [signalCount]SignalAction
	mask     uint64
	isClosed [standardDescriptorCount]bool
	limits   [len(runtimeLimits)]unix.Rlimit
	// parentDeathSignal belongs to the first thread, and another may execute the command.
	parentDeathSignal int32
	environment       []*byte // os.Environ omits repeated names
	isSaved           bool
}

var inherited inheritedState

func init() {
	if !inherited.isSaved {
		return
	}
	// The nodes of a local cluster that record starts must not get the variables of prepareProcess.
	for _, name := range []string{processorVariable, memoryLimitVariable, debugVariable} {
		_ = os.Unsetenv(name)
		for _, variable := range slices.Backward(inherited.environment) {
			if value, isFound := strings.CutPrefix(admission.GetCString(variable), name+"="); isFound {
				_ = os.Setenv(name, value)
			}
		}
	}
}

func exchangeAction(number int, action, previous *SignalAction) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(previous)), signalMaskSize, 0, 0)
}

func exchangeMask(operation int, mask, previous *uint64) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGPROCMASK, uintptr(operation), uintptr(unsafe.Pointer(mask)), uintptr(unsafe.Pointer(previous)), signalMaskSize, 0, 0)
}

func exchangeLimit(resource int, limit, previous *unix.Rlimit) {
	_, _, _ = unix.RawSyscall6(unix.SYS_PRLIMIT64, 0, uintptr(resource), uintptr(unsafe.Pointer(limit)), uintptr(unsafe.Pointer(previous)), 0, 0)
}

func (s *inheritedState) save(environment []*byte) {
	s.environment = environment
	if !isPrctlFatal {
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&s.parentDeathSignal)), 0)
	}
	exchangeMask(unix.SIG_BLOCK, nil, &s.mask)
	for number := range s.actions {
		exchangeAction(number, nil, &s.actions[number])
	}
	for number := range s.isClosed {
		_, _, errno := unix.RawSyscall(unix.SYS_FCNTL, uintptr(number), unix.F_GETFD, 0)
		s.isClosed[number] = errno != 0
	}
	for index := range s.limits {
		exchangeLimit(runtimeLimits[index].resource, nil, &s.limits[index])
	}
	s.isSaved = true
}

// raiseLimits raises the soft limits to the hard ones, and returns the name of one that is still too low, if any.
func (s *inheritedState) raiseLimits() (lowLimit string) {
	for index, limit := range &s.limits {
		exchangeLimit(runtimeLimits[index].resource, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}, nil)
		if limit.Max < runtimeLimits[index].minimum {
			lowLimit = runtimeLimits[index].name
		}
	}
	return lowLimit
}

// exec restores the state and executes path. No memory may be mapped meanwhile, as the limits may be exceeded.
func (s *inheritedState) exec(path *byte, argv, environment **byte) syscall.Errno {
	const ignoreHandler = 1
	if s.isSaved {
		for number := range s.actions {
			if s.actions[number].handler == ignoreHandler {
				exchangeAction(number, &s.actions[number], nil)
			}
		}
		for number, isClosed := range s.isClosed {
			if isClosed {
				unix.RawSyscallNoError(unix.SYS_FCNTL, uintptr(number), unix.F_SETFD, unix.FD_CLOEXEC)
			}
		}
		if !isPrctlFatal {
			unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uintptr(s.parentDeathSignal), 0)
		}
		exchangeMask(unix.SIG_SETMASK, &s.mask, nil)
		for index := range s.limits {
			exchangeLimit(runtimeLimits[index].resource, &s.limits[index], nil)
		}
	}
	_, _, errno := unix.RawSyscall(unix.SYS_EXECVE, uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(argv)), uintptr(unsafe.Pointer(environment)))
	if s.isSaved {
		s.raiseLimits()
	}
	return errno
}

// ReplaceVariable changes the value that Exec passes on for a variable that the process has inherited.
func ReplaceVariable(name, value string) {
	_ = os.Setenv(name, value) // the name is valid
	for index, variable := range inherited.environment {
		if strings.HasPrefix(admission.GetCString(variable), name+"=") {
			inherited.environment = slices.Clone(inherited.environment)
			inherited.environment[index] = &[]byte(name + "=" + value + "\x00")[0]
		}
	}
}

// Exec replaces the calling process by the program at path, with the environment, signal dispositions,
// closed descriptors and resource limits that the process inherited. It returns only on failure.
func Exec(path string, argv []string, addedVariables ...string) error {
	if !inherited.isSaved {
		addedVariables = append(os.Environ(), addedVariables...)
	}
	pathPointer, err := syscall.BytePtrFromString(path)
	if err != nil {
		return err
	}
	argvPointers, err := syscall.SlicePtrFromStrings(argv)
	if err != nil {
		return err
	}
	addedPointers, err := syscall.SlicePtrFromStrings(addedVariables)
	if err != nil {
		return err
	}
	environmentPointers := slices.Concat(inherited.environment, addedPointers)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if min(inherited.limits[addressSpaceIndex].Cur, inherited.limits[dataIndex].Cur) != unix.RLIM_INFINITY {
		defer debug.SetGCPercent(debug.SetGCPercent(-1)) // waits for a running collection, which could map memory
	}
	return inherited.exec(pathPointer, &argvPointers[0], &environmentPointers[0])
}
