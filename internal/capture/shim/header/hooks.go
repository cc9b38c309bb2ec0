package header

import (
	"bytes"
	"fmt"
	"strings"

	"reprise/internal/model/event"
)

// hookedFunction is a library function that client/hooks.c interposes. kind selects its
// DEFINE_kind_HOOK macro, and values are C expressions for that macro over the parameters a to f.
// A hook is installed only if the shim has feature, which is 0 for the hooks of release 0.1.0.
type hookedFunction struct {
	kind, name, values string
	feature            event.Features
}

// libraryCopyCount is the number of copies of libssl, and of libcrypto, that one process can have hooked.
const libraryCopyCount = 4

const sessionFunctions = "original_SSL_get_fd$, original_SSL_is_server$, original_SSL_get_client_random$"

// cipherSizeFunctions have one name in OpenSSL 3 and another in 1.1.
const cipherSizeFunctions = "original_EVP_CIPHER_CTX_get_key_length$ ?: original_EVP_CIPHER_CTX_key_length$, " +
	"original_EVP_CIPHER_CTX_get_iv_length$ ?: original_EVP_CIPHER_CTX_iv_length$"

// A client whose ciphers are linked statically still derives its SSH keys with hashlib (RFC 4253, section 7.2).
// It hashes the shared secret with its length, either alone or followed by a hash, a letter from A to F and another hash.
// sharedSecretSize is the size of that secret if the c bytes at b have this form, and otherwise 0.
const (
	leadingStringSize = "(4L + __builtin_bswap32(*(uint32_t *)b))"
	restSize          = "(c - " + leadingStringSize + ")"
	// From X25519 with leading zero bytes up to a group of 8,192 bits with SHA-512.
	hasSecretSize    = "c >= 32 && c <= 1158 && " + leadingStringSize + " >= 32"
	hasKeyLetter     = restSize + " > 0 && " + restSize + " % 8 == 1 && (uint8_t)(((uint8_t *)b)[c - 1 - " + restSize + " / 2] - 'A') < 6"
	isSharedSecret   = "HAS_FEATURE(FEATURE_SHARED_SECRETS) && " + hasSecretSize + " && (" + restSize + " == 0 || (" + hasKeyLetter + "))"
	sharedSecretSize = "(" + isSharedSecret + " ? " + leadingStringSize + " : 0)"
)

// copiedLibraries have a set of hooks for each copy. "$" stands for the suffix of the copy's
// identifiers. Every version of a library has its last function, which marks the set as used.
var copiedLibraries = [][]hookedFunction{{
	{"LOOKUP", "SSL_get_fd", "", 0},
	{"LOOKUP", "SSL_is_server", "", event.FeatureTLSHellos},
	{"LOOKUP", "SSL_get_client_random", "", event.FeatureTLSHellos},
	// The size of the plaintext, and the call.
	newTLSHook("SSL_read_ex", "*(size_t *)d", "CALL_TLS_READ"),
	newTLSHook("SSL_write_ex", "*(size_t *)d", "CALL_TLS_WRITE"),
	newTLSHook("SSL_read", "result", "CALL_TLS_READ"),
	newTLSHook("SSL_write", "result", "CALL_TLS_WRITE"),
}, {
	{"LOOKUP", "EVP_CIPHER_CTX_get_key_length", "", event.FeatureCipherKeys},
	{"LOOKUP", "EVP_CIPHER_CTX_key_length", "", event.FeatureCipherKeys},
	{"LOOKUP", "EVP_CIPHER_CTX_get_iv_length", "", event.FeatureCipherKeys},
	{"LOOKUP", "EVP_CIPHER_CTX_iv_length", "", event.FeatureCipherKeys},
	// The condition for a report, the key and the IV. OpenSSH passes an IV with the cipher and then the key, and
	// later an IV for each packet. libssl and the random generator pass keys without an IV to EVP_CipherInit_ex.
	{"CIPHER", "EVP_CipherInit", "c || (b && d), c, d, " + cipherSizeFunctions, event.FeatureCipherKeys},
	{"CIPHER", "EVP_CipherInit_ex", "d && e, d, e, " + cipherSizeFunctions, event.FeatureCipherKeys},
	{"CIPHER", "EVP_EncryptInit_ex", "d, d, e, " + cipherSizeFunctions, event.FeatureCipherKeys},
	{"CIPHER", "EVP_DecryptInit_ex", "d, d, e, " + cipherSizeFunctions, event.FeatureCipherKeys},
	// The size of the input, and that of the secret at its start, or 0.
	{"PARALLEL", "EVP_DigestUpdate", "c, " + sharedSecretSize, event.FeatureParallelCalls},
	newAllocatingHook("PKCS5_PBKDF2_HMAC", pbkdf2Condition, pbkdf2SetupAllocationCount),
	// The buffer and its size.
	newRandomHook("RAND_bytes_ex", "b", "c"),
	newRandomHook("RAND_priv_bytes_ex", "b", "c"),
	newRandomHook("RAND_priv_bytes", "a", "(int)b"),
	newRandomHook("RAND_bytes", "a", "(int)b"),
}}

func newTLSHook(name, size, call string) hookedFunction {
	values := fmt.Sprintf("a, identify_connection(a, %s), b, %s, %s", sessionFunctions, size, call)
	return hookedFunction{kind: "RESULT", name: name, values: values}
}

func newRandomHook(name, buffer, size string) hookedFunction {
	return hookedFunction{kind: "RESULT", name: name, values: fmt.Sprintf("%s, %s, 0, %[2]s, CALL_RANDOM_BYTES", buffer, size)}
}

var libcFunctions = []hookedFunction{
	{"LOOKUP", "__errno_location", "", 0},
	{"LOOKUP", "pthread_testcancel", "", 0},
	// The call, the clock (-1 not to wait) and the deadline.
	{"SEMAPHORE", "sem_wait", "CALL_SEMAPHORE_WAIT, CLOCK_MONOTONIC, 0", 0},
	{"SEMAPHORE", "sem_timedwait", "CALL_SEMAPHORE_WAIT, CLOCK_REALTIME, b", 0},
	{"SEMAPHORE", "sem_trywait", "CALL_SEMAPHORE_WAIT, -1, 0", 0},
	{"SEMAPHORE", "sem_clockwait", "CALL_SEMAPHORE_WAIT, (int)b, c", 0},
	{"SEMAPHORE", "sem_post", "CALL_SEMAPHORE_POST, 0, 0", 0},
	{"CUSTOM", "sem_getvalue", "", 0},
	{"CUSTOM", "getenv", "", 0},
	{"LOOKUP", "mmap", "", event.FeatureCopyCalls},
	{"CUSTOM", "copy_file_range", "", event.FeatureCopyCalls},
	{"CUSTOM", "_dl_find_object", "", event.FeatureUnwindTables},
	{"LOOKUP", "munmap", "", event.FeatureHiddenFrames},
	{"CUSTOM", "backtrace", "", event.FeatureHiddenFrames},
	{"ARGUMENT", "dladdr", "resolve_hook_stub(a), b, c, d, e", event.FeatureResolvedStubs},
	{"ARGUMENT", "dladdr1", "resolve_hook_stub(a), b, c, d, e", event.FeatureResolvedStubs},
	{"PARALLEL", "deflate", "a ? ((uint32_t *)a)[2] : 0, 0", event.FeatureParallelCalls}, // avail_in of zlib's z_stream
	// The arguments, with GDBM_NOMMAP. GDBM maps its whole file again each time that it grows.
	{"ARGUMENT", "gdbm_open", "a, b, c | 0x80, d, e", event.FeatureUnmappedGDBM},
	{"ARGUMENT", "gdbm_fd_open", "a, b, c, d | 0x80, e", event.FeatureUnmappedGDBM},

	{"CUSTOM", "memcpy", "", 0},
	{"STEP", "malloc", "DIVERT_ALLOCATING_CALL(hook_malloc, USE_MALLOC)", 0},
	{"STEP", "pthread_mutex_lock", "DIVERT_ALLOCATING_CALL(hook_pthread_mutex_lock, USE_MUTEX); CALL_MUTEX_OBSERVER()", 0},
	{"STEP", "pthread_mutex_unlock", "DIVERT_ALLOCATING_CALL(hook_pthread_mutex_unlock, USE_MUTEX)", 0},
}

// defaultVariables are what getenv returns for variables that are not set.
var defaultVariables = []struct {
	name, value string
	feature     event.Features
}{
	// A thread pool that spins takes the run lock from the thread that it waits for.
	{"OPENBLAS_NUM_THREADS", "1", 0},
	{"GOMP_SPINCOUNT", "0", 0},
	// libnss_sss then sends each lookup to sssd, which rewrites the cache while its clients read it.
	{"SSS_NSS_USE_MEMCACHE", "NO", event.FeatureMappedCaches},
}

func writeHooks(output *bytes.Buffer, functions []hookedFunction, suffix, condition string) {
	for _, function := range functions {
		fmt.Fprintf(output, " \\\n  X(%s, %s, %q, %s && HAS_FEATURE(%#x), %s)", function.kind, function.name+suffix, function.name,
			condition, function.feature, strings.ReplaceAll(function.values, "$", suffix))
	}
}

func writeHookTable(output *bytes.Buffer) {
	output.WriteString("\n#define HOOKED_FUNCTIONS(X)")
	for _, functions := range copiedLibraries {
		// Later sets come first, so that one library does not fill several.
		for index := libraryCopyCount - 1; index >= 0; index-- {
			marker := "original_" + functions[len(functions)-1].name
			condition := fmt.Sprintf("(!%s_0 || !HAS_FEATURE(FEATURE_BUNDLED_LIBRARIES))", marker)
			if index > 0 {
				condition = fmt.Sprintf("%s_%d && !%[1]s_%[3]d && HAS_FEATURE(FEATURE_BUNDLED_LIBRARIES)", marker, index-1, index)
			}
			writeHooks(output, functions, fmt.Sprint("_", index), condition)
		}
	}
	writeHooks(output, libcFunctions, "", "true")
	writeHooks(output, allocatingFunctions, "", "true")
	writeAllocatorDecisions(output)
	output.WriteString("\n\n#define HOOKED_LIBRARIES(X)")
	for _, library := range event.HookedLibraries {
		fmt.Fprintf(output, " X(%q, %#x)", library.Prefix, library.Feature)
	}
	output.WriteString("\n\n#define DEFAULT_VARIABLES(X)")
	for _, variable := range defaultVariables {
		fmt.Fprintf(output, " X(%q, %q, %#x)", variable.name, variable.value, variable.feature)
	}
	output.WriteString("\n")
}
