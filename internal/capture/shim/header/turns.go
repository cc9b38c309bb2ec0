package header

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"reprise/internal/capture/sites"
)

// turnLimits are the parameters of client/record_run_lock.c; journal/fair-turns.md has their measurements.
//
// A waiting thread is interactive if it has run for less than the ring's time_slice since its last blocking call.
// While the process has a budget, such a thread is prompt: it ends the holder's turn as its turnPolicy says.
// Any other waiter requests a handoff after one time_slice, and a preemption at a step after another.
var turnLimits = []constant{
	// After this time of turns of interactive threads alone, another thread gets one.
	{"MAX_INTERACTIVE_TIME", uint64(20 * time.Millisecond)},
	// The CPU time after which an interactive thread without a budget preempts the holder between steps.
	// So does any thread whose turnPolicy has a timeout, since it may hold the lock of the interpreter.
	{"INTERACTIVE_PREEMPTION_DELAY", uint64(10 * time.Millisecond)},

	// Each budget is a token bucket of this size, which time refills.
	{"PREEMPTION_BUDGET", uint64(200 * time.Millisecond)},
	{"STEP_PREEMPTION_COST", uint64(200 * time.Microsecond)},
	{"POSITION_PREEMPTION_COST", uint64(2 * time.Millisecond)},
	// Delays are this fraction of the time for which a thread has run, so the turns of computing threads grow.
	{"AGE_DIVISOR", 4},

	{"MAX_SPIN_TIME", uint64(30 * time.Microsecond)}, // a timed wait would last for the timer slack of 50 µs
	// While threads find the run lock taken at shorter intervals, they spin before they join the queue. Otherwise
	// they do not, since that delays the preemption that exposes a race.
	{"MAX_CONTENTION_INTERVAL", uint64(500 * time.Microsecond)},
	{"MAX_CONTENDED_SPIN_TIME", uint64(40 * time.Microsecond)},
	// A wake that finds no thread does not end a shorter turn. Java makes one after each timed wait.
	{"MIN_TURN_TIME", uint64(200 * time.Microsecond)},
	{"POLL_INTERVAL", uint64(200 * time.Microsecond)},

	// See mapped_regions in client/record_position.c. Each fault takes about 4 µs.
	{"PROMPT_FAULT_COUNT", 16},
	{"REGION_COUNT", 4093},
}

const (
	promptSampleAge = 12 * time.Microsecond // a shorter timer expires in its own handler
	fullSampleAge   = 2 * time.Millisecond
)

// turnPolicy is the shim's struct turn_policy.
type turnPolicy struct {
	// timeout is how long a prompt thread waits for a handoff, and then again for a call or a step.
	timeout time.Duration
	// waiterTimeout, unless it is 0, limits every turn to this time for each waiting thread.
	waiterTimeout time.Duration
	// maxDelay bounds the CPU time after which a prompt thread preempts the holder between steps.
	maxDelay time.Duration
	// minSampleAge is the least CPU time between the two samples of such a preemption. Replay tells apart the
	// iterations of an outer loop only if its counter changes in that time, or is on the stack.
	minSampleAge time.Duration
}

var (
	// Natively a thread runs as soon as its call returns, whatever the others are doing.
	defaultTurnPolicy = turnPolicy{maxDelay: 10 * time.Millisecond, minSampleAge: promptSampleAge}
	// Such a thread would only wait for the interpreter's lock, for 5 ms in Python. The counters of an
	// interpreted loop are on the heap.
	globalLockTurnPolicy = turnPolicy{timeout: 400 * time.Microsecond, maxDelay: time.Millisecond,
		minSampleAge: fullSampleAge}
	// For a thread with Thread.HasDataRaces, which has steps inside its statements.
	dataRaceTurnPolicy = turnPolicy{timeout: 5 * time.Millisecond, waiterTimeout: 100 * time.Microsecond,
		maxDelay: time.Second, minSampleAge: fullSampleAge}

	// globalLockPrograms are the prefixes of the file names that get globalLockTurnPolicy.
	globalLockPrograms = []string{"python", "ruby"}
)

// unsuitableCode has masks and values for the instructions just before which a thread is not preempted between steps.
// If the jump that replay writes there has to change the start of the next basic block, each branch to that traps,
// and the search is a hundred times slower. A repeated string instruction can be neither moved nor
// stopped halfway.
var unsuitableCode = [][2]uint32{
	{0xff, 0xc3}, {0xff, 0xeb}, {0x38ff, 0x20ff}, // ret, and the short and indirect jmp
	{0xf0fe, 0xa0f2}, {0xf0fffe, 0xa048f2}, // a repeat prefix, an optional REX.W, and an opcode from 0xa0 to 0xaf
}

func (p turnPolicy) format() string {
	return fmt.Sprintf("(struct turn_policy){%d, %d, %d, %d}", p.timeout, p.waiterTimeout, p.maxDelay, p.minSampleAge)
}

func writeTurnDecisions(output *bytes.Buffer) {
	defineMacro := func(signature, format string, arguments ...any) {
		fmt.Fprintf(output, "#define %s (%s)\n", signature, fmt.Sprintf(format, arguments...))
	}
	output.WriteString("\nstruct turn_policy {\n  int64_t timeout, waiter_timeout, max_delay, min_sample_age;\n};\n")
	defineMacro("GET_TURN_POLICY(has_data_races, name)", `(has_data_races) ? %s : has_prefix(name, "%s") ? %s : %s`,
		dataRaceTurnPolicy.format(), strings.Join(globalLockPrograms, `") || has_prefix(name, "`),
		globalLockTurnPolicy.format(), defaultTurnPolicy.format())
	defineMacro("GET_TIMEOUT(policy, is_prompt, waiter_age, waiter_count)",
		"policy.waiter_timeout * (waiter_count) ?: (is_prompt) ? policy.timeout + (waiter_age) / AGE_DIVISOR : INT64_MAX")
	defineMacro("GET_PREEMPTION_DELAY(policy, holder_age)",
		"MIN(policy.timeout + (holder_age) / AGE_DIVISOR, policy.max_delay)")
	defineMacro("IS_PROMPT_AGE(sample_age)", "(sample_age) && (sample_age) < MIN_SAMPLE_AGE")
	// The regions are small where a word is more likely a number than a pointer.
	defineMacro("GET_REGION(address)", "(address) >> ((address) >> 32 ? 28 : 20)")
	defineMacro("GET_THREAD_CLOCK(id)", "~(unsigned)(id) << 3 | 6") // the kernel's encoding of its CPU clock
	// glibc's sem_t has three words: the value, the number of waiters, and whether other processes may use it.
	defineMacro("SEMAPHORE_WAITER", "1ul << 32")
	defineMacro("IS_SHARED_SEMAPHORE(semaphore)", "((int *)(semaphore))[2] != 0")
	// The field cancelhandling of glibc's struct pthread is at a fixed distance from its robust list.
	const stateOffset, disabled, canceled, exiting, terminated = 0x28, 0x01, 0x08, 0x10, 0x20
	defineMacro("IS_CANCELLATION_PENDING(robust_list)", "(read_integer((robust_list) + %d, 4) & %d) == %d",
		stateOffset, disabled|canceled|exiting|terminated, canceled)
	var conditions []string
	for _, pattern := range unsuitableCode {
		conditions = append(conditions, fmt.Sprintf("((code) & %#x) == %#x", pattern[0], pattern[1]))
	}
	defineMacro("IS_UNSUITABLE_CODE(value)", "{ uint64_t code = (value); %s; }", strings.Join(conditions, " || "))
	conditions = nil
	for offset := range sites.JumpSize - 1 {
		conditions = append(conditions, fmt.Sprintf("IS_UNSUITABLE_CODE(read_integer((address) + %d, 3))", offset))
	}
	defineMacro("IS_UNSUITABLE_POSITION(address)", "%s", strings.Join(conditions, " || "))
}
