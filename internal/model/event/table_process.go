package event

import "golang.org/x/sys/unix"

func init() {
	defineLifecycle()
	defineThreads()
	defineSignals()
	defineClocks()
	defineMemory()
	defineIdentity()
	defineResources()
	defineSecurity()
	defineLibraryCalls()
}

func describeStrings(role Role, argument uint8) BufferSpec {
	return BufferSpec{Direction: DirectionIn, Shape: ShapeStringArray, Role: role, Argument: argument}
}

func defineLifecycle() {
	// The arguments of clone: flags, stack, parent's thread ID, child's thread ID, thread pointer.
	defineImmediateAccess(unix.SYS_CLONE, "clone", "laaaa", 0)
	setSelector(unix.SYS_CLONE, 0, unix.CLONE_PIDFD)
	defineVariants(unix.SYS_CLONE, []uint32{unix.CLONE_PIDFD}, "lapaa", FlagAccess, describeOutput(2, sizeInt))
	defineImmediateAccess(unix.SYS_FORK, "fork", "", 0)
	defineImmediateAccess(unix.SYS_VFORK, "vfork", "", 0)
	defineDisabled(unix.SYS_CLONE3, "clone3", unix.ENOSYS)
	defineImmediateAccess(unix.SYS_EXECVE, "execve", "ppp", 0, describePath(0), describeStrings(RoleArgument, 1), describeStrings(RoleEnvironment, 2))
	defineImmediateAccess(unix.SYS_EXECVEAT, "execveat", "dpppi", 0, describePath(1), describeStrings(RoleArgument, 2), describeStrings(RoleEnvironment, 3))
	defineImmediateAccess(unix.SYS_EXIT_GROUP, "exit_group", "i", 0)
	defineAccess(unix.SYS_WAIT4, "wait4", "ipip", 0, describeOutput(1, sizeInt), describeOutput(3, sizeUsage))
	defineAccess(unix.SYS_WAITID, "waitid", "iipip", 0, describeFailureOutput(2, sizeSignalInfo), describeOutput(4, sizeUsage))

	defineInput(CallImage, "image", "aaalal")
	defineInput(CallZeroMemory, "zero_memory", "al")
	defineInput(CallCheckpoint, "checkpoint", "")
	defineInput(CallDescriptorState, "descriptor_state", "diiii")
	defineInput(CallUnrecordedExec, "unrecorded_exec", "i")
	specs[CallRelayedOutput] = newSpec("relayed_output", "d", FlagTimed)
	specs[CallUnsupported] = newSpec("unsupported", "iaa", FlagBlocking)
}

// AbandonedFutex is the value of a robust futex whose owner has exited: FUTEX_WAITERS and FUTEX_OWNER_DIED.
const AbandonedFutex = 0xc0000000

func defineThreads() {
	const (
		futexCommandMask    = 0x7f
		futexWait           = 0
		futexWake           = 1
		futexRequeue        = 3
		futexCompareRequeue = 4
		futexWakeOperation  = 5
		futexLock           = 6
		futexUnlock         = 7
		futexTryLock        = 8
		futexWaitBitset     = 9
		futexWakeBitset     = 10
		futexLockWithClock  = 13
	)
	defineMultiplexed(unix.SYS_FUTEX, "futex", 1, futexCommandMask)
	defineVariants(unix.SYS_FUTEX, []uint32{futexWake, futexWakeBitset, futexRequeue, futexCompareRequeue}, "ai", 0)
	defineVariants(unix.SYS_FUTEX, []uint32{futexWait, futexWaitBitset}, "ai", FlagBlocking)
	// client/record_futex.c implements priority inheritance, and lets other threads run where it waits.
	defineVariants(unix.SYS_FUTEX, []uint32{futexLock, futexUnlock, futexTryLock, futexLockWithClock}, "pi", FlagFutexWrite, describeFailureOutput(0, sizeInt))
	defineVariants(unix.SYS_FUTEX, []uint32{futexWakeOperation}, "ai__p", FlagFutexWrite, describeOutput(4, sizeInt))
	specs[unix.SYS_SCHED_YIELD] = newSpec("sched_yield", "", FlagBlocking)

	defineInput(CallThreadCreate, "thread_create", "laaaa")
	defineInput(CallThreadStart, "thread_start", "")
	defineInput(CallPreempt, "preempt", "ia")
	defineInput(CallParallel, "parallel", "i")
	specs[CallResume] = newSpec("resume", "", FlagBlocking)
	defineInput(unix.SYS_EXIT, "exit", "i") // the shim adds the address of each AbandonedFutex as RoleStruct
	defineInput(unix.SYS_SET_TID_ADDRESS, "set_tid_address", "a")
	defineInput(unix.SYS_SET_ROBUST_LIST, "set_robust_list", "pl")
	defineInput(unix.SYS_MEMBARRIER, "membarrier", "ii")
	defineDisabled(unix.SYS_RSEQ, "rseq", unix.ENOSYS) // the kernel would write CPU numbers to memory

	const setThreadPointer, getThreadPointer = 0x1002, 0x1003
	defineMultiplexed(unix.SYS_ARCH_PRCTL, "arch_prctl", 0, ^uint32(0))
	defineVariants(unix.SYS_ARCH_PRCTL, []uint32{setThreadPointer}, "ia", 0)
	defineVariants(unix.SYS_ARCH_PRCTL, []uint32{getThreadPointer}, "ip", 0, describeOutput(1, sizeLong))
	// Numeric libraries ask for the AMX registers, which the processor of a replay may lack.
	const getSupportedState, getPermittedState, requestState = 0x1021, 0x1022, 0x1023
	disableVariants(unix.SYS_ARCH_PRCTL, []uint32{getSupportedState, getPermittedState, requestState}, "i", unix.EINVAL)
	// The shim needs the gs register, and enters signal handlers without a shadow stack.
	const setSegmentBase, enableShadowStack = 0x1001, 0x5001
	disableVariants(unix.SYS_ARCH_PRCTL, []uint32{setSegmentBase, enableShadowStack}, "i", unix.EINVAL)
}

func defineSignals() {
	const sizeAction, sizeStack = 32, 24
	defineImmediateAccess(CallSignal, "signal", "iaiaaa", 0)
	defineImmediateAccess(unix.SYS_KILL, "kill", "ii", 0)
	defineImmediateAccess(unix.SYS_TKILL, "tkill", "ii", 0)
	defineImmediateAccess(unix.SYS_TGKILL, "tgkill", "iii", 0)
	defineImmediateAccess(unix.SYS_RT_SIGQUEUEINFO, "rt_sigqueueinfo", "iip", 0)
	defineImmediateAccess(unix.SYS_RT_TGSIGQUEUEINFO, "rt_tgsigqueueinfo", "iiip", 0)
	defineImmediateAccess(unix.SYS_PIDFD_SEND_SIGNAL, "pidfd_send_signal", "dipi", 0)
	defineAccess(unix.SYS_PAUSE, "pause", "", 0)
	defineAccess(unix.SYS_RT_SIGSUSPEND, "rt_sigsuspend", "p", 0)
	defineAccess(unix.SYS_RT_SIGTIMEDWAIT, "rt_sigtimedwait", "ppp", 0, describeOutput(1, sizeSignalInfo))
	defineInput(CallFault, "fault", "iaa")
	defineInput(unix.SYS_RT_SIGACTION, "rt_sigaction", "ippl", describeOutput(2, sizeAction))
	defineInput(unix.SYS_RT_SIGPROCMASK, "rt_sigprocmask", "ippl", describeOutput(2, sizeLong))
	defineInput(unix.SYS_RT_SIGPENDING, "rt_sigpending", "p", describeOutput(0, sizeLong))
	defineInput(unix.SYS_RT_SIGRETURN, "rt_sigreturn", "")
	defineInput(unix.SYS_SIGALTSTACK, "sigaltstack", "pp", describeOutput(1, sizeStack))
}

func defineClocks() {
	defineAccess(unix.SYS_NANOSLEEP, "nanosleep", "pp", 0, describeStruct(DirectionIn, 0, sizeTime), describeFailureOutput(1, sizeTime))
	defineAccess(unix.SYS_CLOCK_NANOSLEEP, "clock_nanosleep", "iipp", 0, describeStruct(DirectionIn, 2, sizeTime), describeFailureOutput(3, sizeTime))
	defineInput(unix.SYS_CLOCK_GETTIME, "clock_gettime", "ip", describeOutput(1, sizeTime))
	defineInput(unix.SYS_CLOCK_GETRES, "clock_getres", "ip", describeOutput(1, sizeTime))
	defineInput(unix.SYS_GETTIMEOFDAY, "gettimeofday", "pp", describeOutput(0, sizeTime), describeOutput(1, 2*sizeInt))
	defineInput(unix.SYS_TIME, "time", "p", describeOutput(0, sizeLong))
	defineInput(unix.SYS_TIMES, "times", "p", describeOutput(0, 4*sizeLong))
	defineInput(unix.SYS_ALARM, "alarm", "i")
	defineInput(unix.SYS_SETITIMER, "setitimer", "ipp", describeOutput(2, sizeTimer))
	defineInput(unix.SYS_GETITIMER, "getitimer", "ip", describeOutput(1, sizeTimer))
	defineInput(unix.SYS_TIMER_CREATE, "timer_create", "ipp", describeOutput(2, sizeInt))
	defineInput(unix.SYS_TIMER_SETTIME, "timer_settime", "iipp", describeOutput(3, sizeTimer))
	defineInput(unix.SYS_TIMER_GETTIME, "timer_gettime", "ip", describeOutput(1, sizeTimer))
	defineInput(unix.SYS_TIMER_GETOVERRUN, "timer_getoverrun", "i")
	defineInput(unix.SYS_TIMER_DELETE, "timer_delete", "i")
	const sizeClockAdjustment = 208
	defineInput(unix.SYS_ADJTIMEX, "adjtimex", "p", describeOutput(0, sizeClockAdjustment))
	defineInput(unix.SYS_CLOCK_ADJTIME, "clock_adjtime", "ip", describeOutput(1, sizeClockAdjustment))
	defineInput(unix.SYS_CLOCK_SETTIME, "clock_settime", "ip")
	defineInput(unix.SYS_SETTIMEOFDAY, "settimeofday", "pp")
	defineInput(unix.SYS_GETRANDOM, "getrandom", "pli", describeResult(RoleStruct, 0, 1))
}

func defineMemory() {
	defineInput(unix.SYS_MMAP, "mmap", "aliidl")
	defineInput(unix.SYS_MUNMAP, "munmap", "al")
	defineInput(unix.SYS_MREMAP, "mremap", "alli")
	defineInput(unix.SYS_MPROTECT, "mprotect", "ali")
	defineInput(unix.SYS_MADVISE, "madvise", "ali")
	const adviceArgument, softOffline, installGuard, removeGuard = 2, 101, 102, 103
	setSelector(unix.SYS_MADVISE, adviceArgument, ^uint32(0))
	disableVariants(unix.SYS_MADVISE, []uint32{unix.MADV_HWPOISON, softOffline, installGuard, removeGuard}, "ali", unix.EINVAL)
	defineInput(CallMappedChange, "mapped_change", "ai")
	defineInput(unix.SYS_BRK, "brk", "a")
	defineInput(unix.SYS_MSYNC, "msync", "ali")
	defineInput(unix.SYS_MLOCK, "mlock", "al")
	defineInput(unix.SYS_MLOCK2, "mlock2", "ali")
	defineInput(unix.SYS_MUNLOCK, "munlock", "al")
	defineInput(unix.SYS_MLOCKALL, "mlockall", "i")
	defineInput(unix.SYS_MUNLOCKALL, "munlockall", "")
	defineInput(unix.SYS_MSEAL, "mseal", "all")
	defineInput(unix.SYS_SET_MEMPOLICY, "set_mempolicy", "ipl")
	defineInput(unix.SYS_MBIND, "mbind", "ali")
	defineDisabled(unix.SYS_GET_MEMPOLICY, "get_mempolicy", unix.ENOSYS)
	defineDisabled(unix.SYS_PKEY_ALLOC, "pkey_alloc", unix.ENOSPC)
}

func defineIdentity() {
	const sizeSystemName, sizeCapabilities = 390, 24
	threeIDs := []BufferSpec{describeOutput(0, sizeInt), describeOutput(1, sizeInt), describeOutput(2, sizeInt)}
	defineInput(unix.SYS_GETPID, "getpid", "")
	defineInput(unix.SYS_GETPPID, "getppid", "")
	defineInput(unix.SYS_GETTID, "gettid", "")
	defineInput(unix.SYS_GETUID, "getuid", "")
	defineInput(unix.SYS_GETEUID, "geteuid", "")
	defineInput(unix.SYS_GETGID, "getgid", "")
	defineInput(unix.SYS_GETEGID, "getegid", "")
	defineInput(unix.SYS_GETPGRP, "getpgrp", "")
	defineInput(unix.SYS_GETPGID, "getpgid", "i")
	defineInput(unix.SYS_GETSID, "getsid", "i")
	defineInput(unix.SYS_GETRESUID, "getresuid", "ppp", threeIDs...)
	defineInput(unix.SYS_GETRESGID, "getresgid", "ppp", threeIDs...)
	defineInput(unix.SYS_GETGROUPS, "getgroups", "ip", describeArray(DirectionOut, ShapeResult, RoleStruct, 1, 0, sizeInt))
	defineInput(unix.SYS_SETPGID, "setpgid", "ii")
	defineInput(unix.SYS_SETSID, "setsid", "")
	defineInput(unix.SYS_SETUID, "setuid", "i")
	defineInput(unix.SYS_SETGID, "setgid", "i")
	defineInput(unix.SYS_SETREUID, "setreuid", "ii")
	defineInput(unix.SYS_SETREGID, "setregid", "ii")
	defineInput(unix.SYS_SETRESUID, "setresuid", "iii")
	defineInput(unix.SYS_SETRESGID, "setresgid", "iii")
	defineInput(unix.SYS_SETFSUID, "setfsuid", "i")
	defineInput(unix.SYS_SETFSGID, "setfsgid", "i")
	defineInput(unix.SYS_SETGROUPS, "setgroups", "ip")
	supportedVersion := describeFailureOutput(0, sizeInt)
	defineInput(unix.SYS_CAPGET, "capget", "pp", supportedVersion, describeOutput(1, sizeCapabilities))
	defineInput(unix.SYS_CAPSET, "capset", "pp", supportedVersion)
	defineInput(unix.SYS_UNAME, "uname", "p", describeOutput(0, sizeSystemName))
	defineInput(unix.SYS_SETHOSTNAME, "sethostname", "pi")
	defineInput(unix.SYS_SETDOMAINNAME, "setdomainname", "pi")
	defineInput(unix.SYS_UNSHARE, "unshare", "i")
	defineInput(unix.SYS_SETNS, "setns", "di")
	defineInput(unix.SYS_PERSONALITY, "personality", "i")
}

func defineResources() {
	const sizeLimit, sizeSystemInfo, sizeThreadName = 16, 112, 16
	defineInput(unix.SYS_SYSINFO, "sysinfo", "p", describeOutput(0, sizeSystemInfo))
	defineInput(unix.SYS_GETRUSAGE, "getrusage", "ip", describeOutput(1, sizeUsage))
	defineInput(unix.SYS_GETRLIMIT, "getrlimit", "ip", describeOutput(1, sizeLimit))
	defineInput(unix.SYS_SETRLIMIT, "setrlimit", "ip")
	defineInput(unix.SYS_PRLIMIT64, "prlimit64", "iipp", describeOutput(3, sizeLimit))
	defineInput(unix.SYS_GETPRIORITY, "getpriority", "ii")
	defineInput(unix.SYS_SETPRIORITY, "setpriority", "iii")
	defineInput(unix.SYS_IOPRIO_GET, "ioprio_get", "ii")
	defineInput(unix.SYS_IOPRIO_SET, "ioprio_set", "iii")
	defineInput(unix.SYS_GETCPU, "getcpu", "pp", describeOutput(0, sizeInt), describeOutput(1, sizeInt))
	defineInput(unix.SYS_SCHED_GETAFFINITY, "sched_getaffinity", "iip", describeResult(RoleStruct, 2, 1))
	defineInput(unix.SYS_SCHED_SETAFFINITY, "sched_setaffinity", "iip")
	defineInput(unix.SYS_SCHED_GETPARAM, "sched_getparam", "ip", describeOutput(1, sizeInt))
	defineInput(unix.SYS_SCHED_SETPARAM, "sched_setparam", "ip")
	defineInput(unix.SYS_SCHED_GETATTR, "sched_getattr", "ipii", describeArray(DirectionOut, ShapeCounted, RoleStruct, 1, 2, 1))
	defineInput(unix.SYS_SCHED_SETATTR, "sched_setattr", "ipi", describeFailureOutput(1, sizeInt)) // the supported size, with E2BIG
	defineInput(unix.SYS_SCHED_GETSCHEDULER, "sched_getscheduler", "i")
	defineInput(unix.SYS_SCHED_SETSCHEDULER, "sched_setscheduler", "iip")
	defineInput(unix.SYS_SCHED_GET_PRIORITY_MAX, "sched_get_priority_max", "i")
	defineInput(unix.SYS_SCHED_GET_PRIORITY_MIN, "sched_get_priority_min", "i")
	defineInput(unix.SYS_SCHED_RR_GET_INTERVAL, "sched_rr_get_interval", "ip", describeOutput(1, sizeTime))

	defineMultiplexed(unix.SYS_SYSLOG, "syslog", 0, ^uint32(0))
	defineVariants(unix.SYS_SYSLOG, []uint32{unix.SYSLOG_ACTION_READ_ALL, unix.SYSLOG_ACTION_READ_CLEAR}, "ipi", 0, describeResult(RoleStruct, 1, 2))
	defineVariants(unix.SYS_SYSLOG, []uint32{unix.SYSLOG_ACTION_SIZE_UNREAD, unix.SYSLOG_ACTION_SIZE_BUFFER}, "i", 0)

	defineMultiplexed(unix.SYS_PRCTL, "prctl", 0, ^uint32(0))
	defineVariants(unix.SYS_PRCTL, []uint32{unix.PR_SET_NAME, unix.PR_SET_PDEATHSIG, unix.PR_GET_DUMPABLE, unix.PR_SET_DUMPABLE,
		unix.PR_GET_KEEPCAPS, unix.PR_SET_KEEPCAPS, unix.PR_CAPBSET_READ, unix.PR_CAPBSET_DROP, unix.PR_CAP_AMBIENT,
		unix.PR_GET_SECUREBITS, unix.PR_SET_SECUREBITS, unix.PR_GET_NO_NEW_PRIVS, unix.PR_SET_NO_NEW_PRIVS, unix.PR_GET_SECCOMP,
		unix.PR_SET_CHILD_SUBREAPER, unix.PR_GET_TIMERSLACK, unix.PR_SET_TIMERSLACK, unix.PR_GET_THP_DISABLE,
		unix.PR_SET_THP_DISABLE, unix.PR_SET_PTRACER, unix.PR_SET_VMA, unix.PR_SET_SECCOMP, unix.PR_SET_MM,
		unix.PR_GET_SPECULATION_CTRL, unix.PR_SET_SPECULATION_CTRL, unix.PR_GET_MDWE, unix.PR_MCE_KILL, unix.PR_MCE_KILL_GET, unix.PR_GET_TIMING,
		unix.PR_GET_IO_FLUSHER, unix.PR_SET_IO_FLUSHER, unix.PR_GET_MEMORY_MERGE, unix.PR_SET_MEMORY_MERGE}, "i", 0)
	disableVariants(unix.SYS_PRCTL, []uint32{unix.PR_SET_SYSCALL_USER_DISPATCH}, "i", unix.EINVAL) // the shim uses it
	defineVariants(unix.SYS_PRCTL, []uint32{unix.PR_GET_AUXV}, "ipl", 0, describeResult(RoleStruct, 1, 2))
	defineVariants(unix.SYS_PRCTL, []uint32{unix.PR_GET_NAME}, "ip", 0, describeOutput(1, sizeThreadName))
	defineVariants(unix.SYS_PRCTL, []uint32{unix.PR_GET_PDEATHSIG, unix.PR_GET_CHILD_SUBREAPER, unix.PR_GET_TSC}, "ip", 0, describeOutput(1, sizeInt))
}

// defineSecurity adds the calls of PAM, Kerberos and programs that sandbox themselves.
func defineSecurity() {
	defineInput(unix.SYS_ADD_KEY, "add_key", "pppli", describePath(0), describePath(1))
	defineInput(unix.SYS_REQUEST_KEY, "request_key", "pppi", describePath(0), describePath(1))
	defineMultiplexed(unix.SYS_KEYCTL, "keyctl", 0, ^uint32(0))
	defineVariants(unix.SYS_KEYCTL, []uint32{unix.KEYCTL_GET_KEYRING_ID, unix.KEYCTL_JOIN_SESSION_KEYRING, unix.KEYCTL_UPDATE, unix.KEYCTL_REVOKE,
		unix.KEYCTL_CHOWN, unix.KEYCTL_SETPERM, unix.KEYCTL_CLEAR, unix.KEYCTL_LINK, unix.KEYCTL_UNLINK, unix.KEYCTL_SEARCH,
		unix.KEYCTL_SET_TIMEOUT, unix.KEYCTL_INVALIDATE, unix.KEYCTL_GET_PERSISTENT}, "i", 0)
	defineVariants(unix.SYS_KEYCTL, []uint32{unix.KEYCTL_DESCRIBE, unix.KEYCTL_READ, unix.KEYCTL_GET_SECURITY}, "iipl", 0, describeResult(RoleStruct, 2, 3))

	const sizeNotificationSizes = 6
	defineMultiplexed(unix.SYS_SECCOMP, "seccomp", 0, ^uint32(0))
	defineVariants(unix.SYS_SECCOMP, []uint32{unix.SECCOMP_SET_MODE_STRICT, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_GET_ACTION_AVAIL}, "ii", 0)
	defineVariants(unix.SYS_SECCOMP, []uint32{unix.SECCOMP_GET_NOTIF_SIZES}, "iip", 0, describeOutput(2, sizeNotificationSizes))
	defineInput(unix.SYS_LANDLOCK_CREATE_RULESET, "landlock_create_ruleset", "pli")
	defineInput(unix.SYS_LANDLOCK_ADD_RULE, "landlock_add_rule", "dipi")
	defineInput(unix.SYS_LANDLOCK_RESTRICT_SELF, "landlock_restrict_self", "di")
}

func defineLibraryCalls() {
	plaintext := describeArray(DirectionOut, ShapeResult, RolePayload, 2, 3, 1)
	specs[CallTLSRead] = newSpec("tls_read", "adpl", FlagTimed, plaintext)
	specs[CallTLSWrite] = newSpec("tls_write", "adpl", FlagTimed, plaintext)
	defineInput(CallSSHRead, "ssh_read", "")
	defineInput(CallSSHWrite, "ssh_write", "")
	defineInput(CallCipherKey, "cipher_key", "plpl",
		describeArray(DirectionOut, ShapeCounted, RoleStruct, 0, 1, 1), describeArray(DirectionOut, ShapeCounted, RoleStruct, 2, 3, 1))
	defineInput(CallAESKey, "aes_key", "pl", describeArray(DirectionOut, ShapeCounted, RoleStruct, 0, 1, 1))
	defineInput(CallInstruction, "instruction", "iiap", describeOutput(3, 4*sizeInt))
	setSelector(CallInstruction, 0, ^uint32(0))
	for index, name := range []string{"rdtsc", "rdtscp", "rdrand", "rdseed", "rdpid", "cpuid"} {
		variant := Variant{uint32(InstructionRDTSC) + uint32(index), newSpec(name, "iiap", 0, specs[CallInstruction].Buffers...)}
		specs[CallInstruction].Variants = append(specs[CallInstruction].Variants, variant)
	}
	defineInput(CallRandomBytes, "random_bytes", "pl", describeResult(RoleStruct, 0, 1))
	// The arguments of sem_wait: semaphore, clock (-1 to fail instead of waiting), deadline.
	defineAccess(CallSemaphoreWait, "sem_wait", "aip", 0)
	defineImmediateAccess(CallSemaphorePost, "sem_post", "a", 0)
	defineInput(CallSemaphoreValue, "sem_getvalue", "a")
}
