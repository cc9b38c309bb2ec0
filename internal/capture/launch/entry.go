package launch

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
)

// The code in this file, and all that it calls, runs before the Go runtime has started. It
// must not allocate, panic, or read a variable that a package initializer sets. Nor may it pass the
// kernel a string constant, whose page may not be mapped yet (segments.go).

// startProcess is the entry point that the Makefile names in the linker's -E flag. loadSegments precedes it.
func startProcess() //nolint:unused // see above

func handleRuntimeCall() //nolint:unused // startProcess passes its address

var _ = prepareProcess // startProcess calls it

// Compiled code reads the stack bound of the current goroutine, which is 0 here.
//
//nolint:unused // startProcess uses them
var (
	placeholderGoroutine [64]uintptr
	threadStorage        [2]uintptr
)

// initialStack is the argument count, followed by the pointers of argv and of the environment.
type initialStack [1 << 28]*byte

func (s *initialStack) getArgument(index int) string { return admission.GetCString(s[1+index]) }

func (s *initialStack) getArgumentCount() int { return *(*int)(unsafe.Pointer(s)) }

// getEnvironment omits the terminating nil, which follows in memory.
func (s *initialStack) getEnvironment() []*byte {
	environment, count := s[s.getArgumentCount()+2:], 0
	for environment[count] != nil {
		count++
	}
	return environment[:count]
}

// DeferredBSSSize is the part of the zero-initialized data that the build removes from what the kernel loads.
const DeferredBSSSize = 32 << 20

// prepareProcess returns the stack for the runtime, which may start three words earlier.
func prepareProcess(stack *initialStack, runtimeCallHandler, bssEnd uintptr) *initialStack {
	if stack.getArgument(1) == "record" {
		prepareRecord(stack, runtimeCallHandler)
		stack = stack.prependVariable(&singleProcessor[0]).prependVariable(&noMemoryLimit[0]).prependVariable(&noDebugSettings[0])
	}
	const pageSize = 4096
	start := (bssEnd - DeferredBSSSize + pageSize - 1) &^ (pageSize - 1)
	_, _, errno := unix.RawSyscall6(unix.SYS_MMAP, start, DeferredBSSSize, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, ^uintptr(0), 0)
	if errno != 0 && errno != unix.EEXIST { // the kernel has loaded all of a binary that the linker wrote
		writeMessage(standardError, messagePrefix, "cannot start: out of memory, or ulimit -v or ulimit -d is too low")
		unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, ExitNotRecorded, 0, 0)
	}
	return stack
}

const processorVariable, memoryLimitVariable, debugVariable = "GOMAXPROCS", "GOMEMLIMIT", "GODEBUG"

// The caller's values are meant for the command. They could make the runtime of record abort, or write to standard error.
var noMemoryLimit, noDebugSettings = []byte(memoryLimitVariable + "=off\x00"), []byte(debugVariable + "=\x00")

// singleProcessor spares record the runtime's memory and threads for each core. The command does not get it.
var singleProcessor = []byte(processorVariable + "=1\x00")

func (s *initialStack) prependVariable(variable *byte) *initialStack {
	moved, size := (*initialStack)(unsafe.Add(unsafe.Pointer(s), -int(unsafe.Sizeof(variable)))), s.getArgumentCount()+2
	for index := range size {
		moved[index] = s[index]
	}
	moved[size] = variable
	return moved
}

// prepareRecord lets `reprise record` start under any resource limits or seccomp filter, and later restore the inherited state.
func prepareRecord(stack *initialStack, runtimeCallHandler uintptr) {
	const tooLow = " is too low"
	probeOwnCalls()
	inherited.save(stack.getEnvironment())
	preserveCommandSignals()
	if lowLimit := inherited.raiseLimits(); lowLimit != "" {
		execWithoutRuntime(stack, lowLimit, tooLow)
	}
	if isTracedBySudo() {
		execWithoutRuntime(stack, "sudo traces each exec", " (log_subcmds or intercept)")
	}
	if reason, call := findForbiddenCall(); call != "" {
		execWithoutRuntime(stack, reason, call)
	}
	// The checks that link a command of sudo must leave tasks for the script.
	const runtimeThreadCount, linkTaskCount = 5, 24
	threadCount := runtimeThreadCount
	if stack.getArgument(2) == ChildFlag {
		threadCount = linkTaskCount
	}
	if stack.isLaunchedByShim() && inherited.limits[addressSpaceIndex].Max < minLinkAddressSpace {
		execWithoutRuntime(stack, runtimeLimits[addressSpaceIndex].name, tooLow)
	}
	if !canStartThreads(threadCount) {
		execWithoutRuntime(stack, "the process limit (ulimit -u or pids.max)", tooLow)
	}
	if inherited.limits[addressSpaceIndex].Max < reservedAddressSpace && !simulateReservations(runtimeCallHandler) {
		execWithoutRuntime(stack, runtimeLimits[addressSpaceIndex].name, tooLow)
	}
}

// startProbeThread returns the ID of a thread that waits for hasProbeEnded, or a negated errno.
func startProbeThread() (result int)

//nolint:unused // startProbeThread uses it
const threadFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_SYSVSEM | unix.CLONE_THREAD

var hasProbeEnded uint32

// canStartThreads tries to create the threads without which the Go runtime aborts. No limit shows that, since other processes count too.
// It need not wait for their end, because the runtime retries.
func canStartThreads(threadCount int) bool {
	const futexWake = 1
	mask, previousMask, startedCount := ^uint64(1<<(unix.SIGSEGV-1)), uint64(0), 0
	hasProbeEnded = 0
	exchangeMask(unix.SIG_BLOCK, &mask, &previousMask)
	for startedCount < threadCount && startProbeThread() > 0 {
		startedCount++
	}
	exchangeMask(unix.SIG_SETMASK, &previousMask, nil)
	hasProbeEnded = 1
	unix.RawSyscallNoError(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&hasProbeEnded)), futexWake, uintptr(threadCount))
	return startedCount == threadCount
}

// minLinkAddressSpace is the hard limit below which the launcher of sudo, or the record that it links, may run out of memory.
// It is a script's limit of 128 MiB, which the shim raises by the size of its own mappings.
const minLinkAddressSpace = 257 << 20

// reservedAddressSpace exceeds what the runtime maps with its reservations.
const reservedAddressSpace = 2 << 30

var (
	// Neither the kernel nor the runtime's heap chooses an address near this one.
	nextReservation uintptr = 0x6000_0000_0000 //nolint:unused // handleRuntimeCall uses it
	isIntercepting  bool                       // the selector of Syscall User Dispatch
)

// simulateReservations lets the runtime start under an RLIMIT_AS of a few hundred MB. Its page
// allocator reserves 1.1 GB with PROT_NONE, which the kernel counts, and later maps a few pages
// of that with MAP_FIXED. So the handler answers each reservation with an unused range and
// maps nothing. It stops at the first rt_sigprocmask, which follows the reservations and
// precedes the first thread.
func simulateReservations(handler uintptr) (isActive bool) {
	const handlerSize, restorerFlag, siginfoFlag = 256, 0x04000000, 4
	action, mask := SignalAction{handler: handler, flags: restorerFlag | siginfoFlag}, uint64(1)<<(unix.SIGSYS-1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_SYSCALL_USER_DISPATCH, unix.PR_SYS_DISPATCH_ON,
		handler, handlerSize, uintptr(unsafe.Pointer(&isIntercepting)), 0); errno != 0 {
		return false
	}
	exchangeAction(int(unix.SIGSYS), &action, nil)
	exchangeMask(unix.SIG_UNBLOCK, &mask, nil)
	isIntercepting = true
	return true
}

// With an adjustment of 0, nice is execvp(3) and the exit statuses of env(1). The linker initializes these.
var nicePath, niceAdjustment, endOfOptions = []byte("/usr/bin/nice\x00"), []byte("-n0\x00"), []byte("--\x00")

// env replaces nice if a filter forbids setpriority. It would take a command with "=" in its name for a variable.
var envPath = []byte("/usr/bin/env\x00")

// ChildFlag starts `reprise record --child RING PATH ARGV...`, which the shim executes in place of sudo to link its
// command.
const ChildFlag = "--child"

// StepFlag starts `reprise record --step RING PATH ARGV...`, which records PATH as a step of the script with that ring.
const StepFlag = "--step"

const childPathIndex = 4

func (s *initialStack) isLaunchedByShim() bool {
	return s.getArgumentCount() > childPathIndex && (s.getArgument(2) == ChildFlag || s.getArgument(2) == StepFlag)
}

// execWithoutRuntime runs the command of `reprise record` unrecorded. It returns only if there is none.
func execWithoutRuntime(stack *initialStack, reason, reasonEnd string) {
	if stack.isLaunchedByShim() {
		admission.RefuseStepWithoutRuntime(stack[3:2+childPathIndex], reason, reasonEnd)
		_ = inherited.exec(stack[1+childPathIndex], &stack[2+childPathIndex], unsafe.SliceData(inherited.environment))
		writeMessage(standardError, messagePrefix, "cannot execute ", stack.getArgument(childPathIndex))
		unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, ExitNotRecorded, 0, 0)
	}
	index, isRequired := findCommand(stack)
	if index >= stack.getArgumentCount() {
		return
	}
	warning := ""
	if !admission.RefuseWithoutRuntime(stack[3:1+stack.getArgumentCount()], inherited.environment, reason, reasonEnd) {
		warning = admission.VolatileWarning
	}
	if isRequired {
		writeMessage(standardError, messagePrefix, "cannot record ", stack.getArgument(index), ": ", reason, reasonEnd)
		unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, ExitNotRecorded, 0, 0)
	}
	ReportRefusal(stack.getArgument(index), " runs unrecorded: ", reason, reasonEnd, warning)
	argv := stack[index-2:]
	argv[0], argv[1], argv[2] = &nicePath[0], &niceAdjustment[0], &endOfOptions[0]
	if ProbeCalls(unix.SYS_SETPRIORITY) != CallAllowed {
		argv = argv[1:]
		argv[0] = &envPath[0]
	}
	_ = inherited.exec(argv[0], &argv[0], unsafe.SliceData(inherited.environment))
	writeMessage(standardError, messagePrefix, "cannot execute ", admission.GetCString(argv[0]))
	unix.RawSyscallNoError(unix.SYS_EXIT_GROUP, ExitNotRecorded, 0, 0)
}

// findCommand returns the index of the argument that follows the flags of record.
func findCommand(stack *initialStack) (index int, isRequired bool) {
	for index = 2; index < stack.getArgumentCount(); index++ {
		switch argument := stack.getArgument(index); argument {
		case "--":
			return index + 1, isRequired
		case "--run", "--name", "--label":
			index++
		case "--required", "--required=true", "--required=1":
			isRequired = true
		default:
			if len(argument) < len("-x") || argument[0] != '-' {
				return index, isRequired
			}
		}
	}
	return index, isRequired
}
