package header

// The policy of the traps of client/record_mappings.c. journal/shared-memory.md has the measurements.

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// A trap records a single instruction in the first headerSize bytes of a file, where programs keep their locks and
// counters, and anywhere for the first singleStepCount accesses after a call. Otherwise it records the page.
const headerSize, singleStepCount = 8 << 10, 16

var trapLimits = []constant{
	// A process ends its traps after this many without a sign of another process's store.
	{"MAX_IDLE_TRAP_COUNT", 16 << 10},
	{"KNOWN_BYTE_COUNT", 251}, // the addresses at which it looks for that sign
	// It also does if it has more than one trap for each interval, after a burst. That also ends a
	// loop which retries until a writer leaves it alone for longer than a few traps take.
	{"TRAP_INTERVAL", uint64(100 * time.Microsecond)},
	{"TRAP_BURST_TIME", uint64(5 * time.Second)},
	{"MAX_OPERAND_SIZE", 64},
	{"TRAP_FLAG", event.TrapFlag},
	{"CALL_SHARED_ACCESS", uint64(event.CallSharedAccess)},
	{"ROLE_TRAPPED_MAPPING", uint64(event.RoleTrappedMapping)},
	{"FEATURE_TRAPPED_MAPPINGS", uint64(event.FeatureTrappedMappings)},
}

var memoryPrefixes = []string{"/dev/shm/", "/run/", "/memfd:"}

// indirectCalls may reach memory that no argument points to. A parallel function may reach any.
var indirectCalls = []event.Call{
	unix.SYS_READV, unix.SYS_WRITEV, unix.SYS_PREADV, unix.SYS_PWRITEV, unix.SYS_PREADV2, unix.SYS_PWRITEV2,
	unix.SYS_SENDMSG, unix.SYS_RECVMSG, unix.SYS_SENDMMSG, unix.SYS_RECVMMSG, unix.SYS_VMSPLICE,
	unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_IOCTL,
	unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKOPT, unix.SYS_PRCTL, unix.SYS_SECCOMP, unix.SYS_FUTEX_WAITV, unix.SYS_MLOCKALL,
	event.CallUnsupported, event.CallParallel,
}

func writeTrapDecisions(output *bytes.Buffer) {
	output.WriteString("\n")
	for _, limit := range trapLimits {
		fmt.Fprintf(output, "#define %s %#xl\n", limit.name, limit.value)
	}
	writeAlternatives(output, "HAS_INDIRECT_BUFFERS(number)", "(number) == %d", indirectCalls)
	const writeFault, fetchFault = 1 << 1, 1 << 4 // bits of the error code of a page fault
	fmt.Fprintf(output, "#define IS_DENIED_LOAD(context) (context->info.si_signo == SIGSEGV && "+
		"context->info.si_code == SEGV_ACCERR && !(context->registers[REG_ERR] & %d))\n", writeFault|fetchFault)
	writeAlternatives(output, "IS_MEMORY_PATH(path)", "has_prefix(path, %q)", memoryPrefixes)
	// Processors differ in how many iterations of a string instruction one step executes. code has the first three
	// bytes of the instruction: a repeat prefix, perhaps an operand size or REX prefix, and an opcode from 0xa0 to 0xaf.
	const isRepeated = "((code) & 0xf0fe) == 0xa0f2 || ((code) & 0xf0f0fe) == 0xa040f2 || ((code) & 0xf0feff) == 0xa0f266"
	fmt.Fprintf(output, "#define IS_SINGLE_STEPPED(offset, count, instruction) ({ uint64_t code = instruction; "+
		"((count) < %d || (offset) < %d) && !(%s); })\n", singleStepCount, headerSize, isRepeated)
}

func writeAlternatives[T any](output *bytes.Buffer, macro, format string, values []T) {
	var terms []string
	for _, value := range values {
		terms = append(terms, fmt.Sprintf(format, value))
	}
	fmt.Fprintf(output, "#define %s (%s)\n", macro, strings.Join(terms, " || "))
}
