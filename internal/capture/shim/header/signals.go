package header

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

var (
	// cancellationSignals have handlers that are meant to end a wait.
	cancellationSignals = newSignalSet(unix.SIGINT, unix.SIGTERM, unix.SIGALRM)
	// samplingSignals natively interrupt no wait.
	samplingSignals = newSignalSet(unix.SIGPROF, unix.SIGVTALRM)
)

// retryingPrograms says, by the first matching prefix of its file name, whether a program resumes an interrupted wait after the handler.
var retryingPrograms = []struct {
	prefix     string
	isRetrying bool
}{{"python2", false}, {"python", true}} // PEP 475

// selectUrgentSignals returns the signals that must not stay deferred until the next call: the script would miss one at its check, or
// it would cut short a sleep that the script means to complete. Runtimes with threads pass signals on.
// isRetried says that the program resumes a wait that the signal interrupts.
func selectUrgentSignals(hasThreads, isRetried bool) uint64 {
	if hasThreads || isRetried {
		return cancellationSignals
	}
	return ^samplingSignals
}

func writeSignalDecisions(output *bytes.Buffer) {
	output.WriteString("\n#define IS_RETRYING_PROGRAM(name) (")
	for _, program := range retryingPrograms {
		fmt.Fprintf(output, "has_prefix(name, %q) ? %t : ", program.prefix, program.isRetrying)
	}
	output.WriteString("false)\n#define GET_URGENT_SIGNALS(has_threads, is_retried) ")
	fmt.Fprintf(output, "((has_threads) ? (is_retried) ? %#xul : %#xul : (is_retried) ? %#xul : %#xul)\n",
		selectUrgentSignals(true, true), selectUrgentSignals(true, false),
		selectUrgentSignals(false, true), selectUrgentSignals(false, false))
}
