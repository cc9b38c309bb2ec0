package header

import (
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/shim"
	"reprise/internal/model/event"

	"reprise/internal/capture/ring"
)

// The kernel never raises SIGSTKFLT, so the shim uses it to preempt a thread.
const preemptSignal = unix.SIGSTKFLT

const stubSize, maxStubCount = 32, 2048

// texts are the string constants of the shim.
var texts = []struct{ name, value string }{
	{"PARAMETER_PREFIX", shim.ParameterPrefix},
	{"CHILD_FLAG", launch.ChildFlag},
	{"STEP_FLAG", launch.StepFlag},
	// A tool of Valgrind translates the code of its guest, and fails at hooks and patched instructions.
	{"TRANSLATOR_SUFFIX", "-amd64-linux"},
	{"TRANSLATOR_LAUNCHER_PREFIX", "valgrind"},
	{"SUDO_SUFFIX", "/sudo"},
	{"SHIM_FILE_NAME", shim.FileName},
	{"OWN_BUILD_PATH", "path\t" + shim.MainPackage + "\n"},
	{"INSTALLED_FILE_PREFIX", "/usr/"},
	{"SEMAPHORE_PATH_PREFIX", event.SemaphorePathPrefix},
	{"SQLITE_HEADER", "SQLite format 3"},
	{"DOUBLE_MAPPED_FILE", "doublemapper"},
	{"ERLANG_CODE_FILE", "vmem"},
	{"ERLANG_PROGRAM_PREFIX", "beam."},
	{"IO_URING_PATH", "anon_inode:[io_uring]"},
	{"WAL_INDEX_SUFFIX", "-shm"},
	{"WAL_SUFFIX", "-wal"},
}

// limits are the shim's limits and policies that do not depend on the configuration.
var limits = []constant{
	{"STACK_SIZE", 45 << 10},
	{"HELPER_STACK_SIZE", 2048},
	{"INITIAL_THREAD_SIZE", 8192},  // its first 3072 bytes share a page with the top of its stack
	{"MAX_STACK_SLOT_COUNT", 1024}, // pointers of an exec's arguments and environment that are copied to that stack

	// The kernel's limits.
	{"MAX_PATH_SIZE", unix.PathMax},
	{"MAX_VECTOR_COUNT", 1024},
	{"MAX_STRING_SIZE", 128 << 10},
	{"MAX_INTERPRETER_DEPTH", 5}, // of "#!" lines
	{"MAX_LINE_SIZE", 256},
	{"SIGNAL_COUNT", 65},
	{"MIN_ALTERNATE_STACK_SIZE", 2048},
	{"MIN_PREEMPT_STACK_SIZE", 4096},   // holds the kernel's frame, which has no AMX state
	{"KNOWN_ACTION_FLAGS", 0xdc000807}, // UAPI_SA_FLAGS

	{"MAX_STRUCT_SIZE", 16 << 20},
	// See mappingFacts.
	{"NEW_FILE_AGE_SECONDS", 10},
	{"SHARED_FILE_MAX_SIZE", sharedFileMaxSize},
	{"CACHE_AGE_SECONDS", 24 * 60 * 60},
	{"CACHE_RING_PERCENT", 50},                     // beyond this usage of the ring, caches are neither copied nor compared
	{"CACHE_CREDIT_TICKS", 1 << 32},                // the comparisons of a cache may use their share of this much idle time at once
	{"STALL_SLEEP", uint64(50 * time.Microsecond)}, // timer slack makes it about twice as long

	// Comparing a mapping with its shadow copy takes about 90 µs per MiB, up to twice for each access.
	{"MAX_WATCHED_SIZE", 1 << 20},
	{"WATCHED_MAPPING_COUNT", 32},
	// Writable shared memory has the budget of a cache with this credit. Beyond it, this many pages are compared.
	{"WRITABLE_CREDIT_TICKS", 1 << 34},
	{"HOT_PAGE_COUNT", 16},
	{"REFUNDED_COMPARISON_COUNT", 64},  // for one that finds a change outside of those pages after a call
	{"SETTLED_TIME_DIVISOR", 20},       // comparing the mappings of old files that have not changed takes at most 1/20 of the time
	{"SQLITE_LOCK_OFFSET", 0x40000000}, // PENDING_BYTE, which SQLite locks before it reads a database
	{"WAL_REGION_SIZE", 32 << 10},
	{"WAL_HEADER_COPY_SIZE", 48},
	{"WAL_HEADER_SIZE", 136},        // two copies of the index header, and the checkpoint information
	{"NSCD_HEADER", 120<<32 | 2},    // the version and the header size of a database
	{"MIN_PARALLEL_SIZE", 64 << 10}, // of an input that takes longer to process than a thread takes to wake
	{"KEPT_DESCRIPTOR_LIMIT", 1024}, // a higher number would enlarge the descriptor table that each fork copies

	{"CACHED_DESCRIPTOR_COUNT", 1024},
	{"LOW_DESCRIPTOR_COUNT", 64}, // that are described after a dropped fork, exec or close_range
	{"MAX_DESCRIBED_DESCRIPTOR_COUNT", 16 << 10},
	{"LOW_DESCRIPTOR_LIMIT", 16},
	{"MAX_SHIM_SIZE", 256 << 10},
	{"UNMOUNT_RETRY_COUNT", 25},
	{"UNMOUNT_RETRY_INTERVAL", uint64(10 * time.Millisecond)},

	// See client/record_file_ranges.c.
	{"MIN_LARGE_FILE_SIZE", 1 << 20},
	{"MIN_FILE_RANGE_SIZE", 512},
	// The usage of the ring from which payloads are omitted: at first, if the rest of the file fits, and once the file has filled the ring.
	// A chunk in which at most MAX_BULK_EVENT_COUNT events start is bulk data.
	// Its process leaves the end of the ring to others.
	{"MAX_BULK_EVENT_COUNT", 64},
	{"MIN_BULK_SIZE", 512}, // of a call of a stream with that few events
	{"BULK_RING_PERCENT", 94},
	{"PACING_TIME_PER_CHUNK", ring.PacingTimePerByte * ring.ChunkCapacity},
	{"PACING_SLEEP", uint64(time.Millisecond)},
	{"FILE_RING_PERCENT", 93}, // omitting a payload is faster than pacing it
	{"FILE_END_RING_PERCENT", 99},
	{"OMITTED_FILE_RING_PERCENT", 10},
	{"SENT_SOURCE_COUNT", 8},

	// See client/record_probe.c.
	{"PROBED_WORD_COUNT", 16},        // at the start of an argument's structure, which may be pointers
	{"PROBED_PAGES_PER_POINTER", 17}, // which cover 64 KiB
	{"PROBED_WORD_DIVISOR", 5},       // for each further level, so 3 words and then none
	{"MAX_PROBED_PAGE_COUNT", 512},

	{"COPY_BUFFER_SIZE", event.CopyBufferSize},
	{"TRANSFER_QUOTA_DIVISOR", 128}, // what a process sends to sockets with sendfile takes at most 1/128 of the ring per second

	{"TRACKED_FUTEX_COUNT", 16}, // see yield_to_woken_thread

	{"TRAPS_BEFORE_PATCH", 8},
	{"STUB_SIZE", stubSize},
	{"MAX_STUB_COUNT", maxStubCount},
	{"STUB_AREA_SIZE", stubSize * maxStubCount},

	{"MAX_SKIPPED_BOUNDARY_COUNT", 32},                       // at which one deferred signal is not delivered
	{"MAX_PREPARATION_TIME", uint64(500 * time.Microsecond)}, // CPU time between a check for signals and the wait
	{"EARLY_PREEMPT_INTERVAL", uint64(2 * time.Millisecond)}, // of CPU time, which the kernel checks at each tick
	{"INTERRUPT_INTERVAL", uint64(200 * time.Microsecond)},   // after which a deferred signal interrupts a call, or requests another step

	// Of 64 bytes each; see client/record_position.c.
	{"MAX_SAMPLE_COUNT", 1024},
	{"STACK_SAMPLE_COUNT", 128},
	{"UNUSED_STACK_SIZE", 1024}, // the part of those, in bytes, that is below the stack pointer
	{"VARIABLE_SAMPLE_COUNT", 32},
	{"SAMPLES_PER_REGISTER", 4},
	{"SAMPLES_PER_POINTER", 2},
	{"MAX_DECLINED_PREEMPTION_COUNT", 4},
	{"MIN_POINTER", 1 << 16},
	{"MAX_POINTER", 1 << 47},
	{"MIN_SAMPLE_AGE", uint64(fullSampleAge)}, // in CPU time

	{"PREEMPT_SIGNAL", uint64(preemptSignal)},
	{"PREEMPT_VALUE", 0x52505253},                                                             // tells the shim's signal from the script's
	{"REQUESTED_PREEMPT_VALUE", 1<<32 | 0x52505253},                                           // and a waiting thread's from a timer's
	{"RESERVED_SIGNALS", newSignalSet(unix.SIGSYS, preemptSignal, unix.SIGSEGV, unix.SIGBUS)}, // the last two end a copy from a bad pointer
	{"FAULT_SIGNALS", newSignalSet(unix.SIGSEGV, unix.SIGBUS, unix.SIGFPE, unix.SIGILL, unix.SIGTRAP)},
	{"TERMINATION_SIGNALS", newSignalSet(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGALRM, unix.SIGUSR1, unix.SIGUSR2)}, // see client/record_files.c
	{"SAMPLING_SIGNALS", samplingSignals},
	{"UNCATCHABLE_SIGNALS", newSignalSet(unix.SIGKILL, unix.SIGSTOP)},
	{"NONFATAL_SIGNALS", newSignalSet(unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)},

	{"CANCEL_POLL_INTERVAL", uint64(100 * time.Millisecond)},

	// The x86-64 ABI.
	{"DEFAULT_ACTION", 0}, // SIG_DFL
	{"IGNORE_ACTION", 1},  // SIG_IGN
	{"SYSCALL_SIZE", 2},
	{"RED_ZONE_SIZE", 128},
	{"EXTENDED_STATE_MASK", 0xe4},       // AVX and AVX-512
	{"EXTENDED_STATE_SIZE", 2688 - 512}, // of those in an xsave area, after that of fxsave
	{"AVX_STATE_MASK", 0x04},
	{"AVX_STATE_SIZE", 832 - 512},
	{"BASIC_FRAME_SIZE", 1024}, // of a handler, with its alignment and without those registers
	{"DEFAULT_MXCSR", 0x1f80},

	// Kernel constants that the headers of older C libraries lack.
	{"ADVICE_POPULATE_WRITE", unix.MADV_POPULATE_WRITE},
	{"ADVICE_POPULATE_READ", unix.MADV_POPULATE_READ},
	{"USERFAULTFD_TYPE", 0xaa},    // UFFDIO
	{"RESTORER_FLAG", 0x04000000}, // SA_RESTORER
	{"AUTODISARM_FLAG", 1 << 31},  // SS_AUTODISARM
	{"SYSTEM_ARCHITECTURE", unix.AUDIT_ARCH_X86_64},
	{"EXECUTABLE_MEMFD", unix.MFD_EXEC},
	{"STRING_SET_COMMAND", unix.ETHTOOL_GSSET_INFO},
	{"TRACE_ME", unix.PTRACE_TRACEME},
	{"DISPATCH_SIGNAL_CODE", 2}, // SYS_USER_DISPATCH
}

// commonFunctions are the system call wrappers that nearly every program calls many times as it
// starts, if only for setlocale. Only libc defines the first.
var commonFunctions = []string{"mmap", "__open64_nocancel", "__close_nocancel", "fstatat64", "write"}

func newSignalSet(signals ...unix.Signal) (set uint64) {
	for _, signal := range signals {
		set |= 1 << (signal - 1)
	}
	return set
}
