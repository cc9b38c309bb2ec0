package header

import (
	"bytes"
	"fmt"

	"reprise/internal/model/event"
)

// hookedFunctions are the library functions that client/hooks.c interposes. kind selects its
// DEFINE_kind_HOOK macro, and values are C expressions for that macro over the parameters a to d.
// A hook is installed only if the shim has feature, which is 0 for the hooks of release 0.1.0.
var hookedFunctions = []struct {
	kind, name, values string
	feature            event.Features
}{
	// Other hooks call these.
	{"LOOKUP", "SSL_get_fd", "", 0},
	{"LOOKUP", "__errno_location", "", 0},
	// The size of the plaintext, and the call.
	{"TLS", "SSL_read", "result, CALL_TLS_READ", 0},
	{"TLS", "SSL_read_ex", "*(size_t *)d, CALL_TLS_READ", 0},
	{"TLS", "SSL_write", "result, CALL_TLS_WRITE", 0},
	{"TLS", "SSL_write_ex", "*(size_t *)d, CALL_TLS_WRITE", 0},
	// The buffer and its size.
	{"RANDOM", "RAND_bytes", "a, (int)b", 0},
	{"RANDOM", "RAND_priv_bytes", "a, (int)b", 0},
	{"RANDOM", "RAND_bytes_ex", "b, c", 0},
	{"RANDOM", "RAND_priv_bytes_ex", "b, c", 0},
	// The call, the clock (-1 not to wait) and the deadline.
	{"SEMAPHORE", "sem_wait", "CALL_SEMAPHORE_WAIT, CLOCK_MONOTONIC, 0", 0},
	{"SEMAPHORE", "sem_timedwait", "CALL_SEMAPHORE_WAIT, CLOCK_REALTIME, b", 0},
	{"SEMAPHORE", "sem_trywait", "CALL_SEMAPHORE_WAIT, -1, 0", 0},
	{"SEMAPHORE", "sem_clockwait", "CALL_SEMAPHORE_WAIT, (int)b, c", 0},
	{"SEMAPHORE", "sem_post", "CALL_SEMAPHORE_POST, 0, 0", 0},
	{"CUSTOM", "sem_getvalue", "", 0},
	{"CUSTOM", "getenv", "", 0},

	{"CUSTOM", "memcpy", "", 0},
	{"STEP", "malloc", "", 0},
	{"STEP", "pthread_mutex_lock", "", 0},
	{"STEP", "pthread_mutex_unlock", "", 0},
}

// defaultVariables are what getenv returns for variables that are not set. They keep thread
// pools from spinning, which takes the run lock from the thread that they wait for.
var defaultVariables = []struct{ name, value string }{
	{"OPENBLAS_NUM_THREADS", "1"},
	{"GOMP_SPINCOUNT", "0"},
}

func writeHookTable(output *bytes.Buffer) {
	output.WriteString("\n#define HOOKED_FUNCTIONS(X)")
	for _, function := range hookedFunctions {
		fmt.Fprintf(output, " \\\n  X(%s, %s, %#x, %s)", function.kind, function.name, function.feature, function.values)
	}
	output.WriteString("\n\n#define HOOKED_LIBRARIES(X)")
	for _, library := range event.HookedLibraries {
		fmt.Fprintf(output, " X(%q, %#x)", library.Prefix, library.Feature)
	}
	output.WriteString("\n\n#define DEFAULT_VARIABLES(X)")
	for _, variable := range defaultVariables {
		fmt.Fprintf(output, " X(%q, %q)", variable.name, variable.value)
	}
	output.WriteString("\n")
}
