package header

import (
	"bytes"
	"fmt"

	"reprise/internal/model/event"
)

// allocatingFunctions are libc's allocator, and the compressors that run in parallel between their allocations; see
// struct allocating_call in client/hooks.c. They take a stream, and touch nothing else without a mutex.
var allocatingFunctions = []hookedFunction{
	newAllocatorHook("free", "USE_FREE"),
	newAllocatorHook("calloc", "USE_OTHER"),
	newAllocatorHook("realloc", "USE_OTHER"),
	newAllocatorHook("memalign", "USE_OTHER"),
	newAllocatorHook("aligned_alloc", "USE_OTHER"),
	newAllocatorHook("posix_memalign", "USE_OTHER"),

	newAllocatingHook("inflate", formatStreamCondition("uint32_t", 2, 8, 256<<10), 0),
	// These buffer their input, and so may compute for long without any.
	newAllocatingHook("lzma_code", formatStreamCondition("size_t", 1, 4, 32<<10), 0),
	newAllocatingHook("BZ2_bzCompress", formatStreamCondition("uint32_t", 2, 8, 32<<10), 0),
	newAllocatingHook("BZ2_bzDecompress", formatStreamCondition("uint32_t", 2, 8, 32<<10), 0),
	newAllocatingHook("ZSTD_compressStream2", zstdCondition, 0),
	newAllocatingHook("ZSTD_decompressStream", zstdCondition, 0),
}

// zstdCondition subtracts pos from size of a ZSTD_inBuffer.
const zstdCondition = "c && ((size_t *)c)[1] - ((size_t *)c)[2] >= MIN_PARALLEL_SIZE"

// pbkdf2Condition bounds e, the iteration count, to a few seconds of work. Replay runs a parallel function to its end,
// also if the process exited during it.
const pbkdf2Condition = "(int)e >= 4096 && (int)e <= 5000000"

// pbkdf2SetupAllocationCount exceeds the allocations with which OpenSSL 3 fetches its algorithms from shared tables.
// Each iteration then allocates two blocks, and frees them.
const pbkdf2SetupAllocationCount = 4096

// formatStreamCondition returns whether the stream at a has much input, or minOutputSize bytes of space for output.
// The indexes are those of avail_in and avail_out in an array of fieldType.
func formatStreamCondition(fieldType string, inputIndex, outputIndex, minOutputSize int) string {
	return fmt.Sprintf("a && (((%[1]s *)a)[%[2]d] >= MIN_PARALLEL_SIZE || ((%[1]s *)a)[%[3]d] >= %[4]d)",
		fieldType, inputIndex, outputIndex, minOutputSize)
}

func newAllocatorHook(name, use string) hookedFunction {
	return hookedFunction{"ALLOCATOR", name, use, event.FeatureAllocatingFunctions}
}

// newAllocatingHook makes a function run in parallel if condition holds, after its first serialCount calls of malloc.
func newAllocatingHook(name, condition string, serialCount int) hookedFunction {
	return hookedFunction{"ALLOCATING", name, fmt.Sprintf("%s, %d", condition, serialCount),
		event.FeatureAllocatingFunctions}
}

// writeAllocatorDecisions relies on the word before each block of glibc, which has its size with that word and three
// flags. A script with another allocator does not call the hooks, so its allocations would not take the run lock.
func writeAllocatorDecisions(output *bytes.Buffer) {
	output.WriteString(`

enum { USE_OTHER, USE_MALLOC, USE_FREE, USE_MUTEX, CACHED_BLOCK_COUNT = 4, MAX_CACHED_BLOCK_SIZE = 1024 };
#define GET_BLOCK_SIZE(block) (((size_t *)(block))[-1] & ~7ul)
#define IS_BLOCK_EXCHANGEABLE(use, argument, block) ((use) == USE_FREE \
  ? !(block) && (!(argument) || GET_BLOCK_SIZE(argument) <= MAX_CACHED_BLOCK_SIZE) \
  : (use) == USE_MALLOC && (block) && GET_BLOCK_SIZE(block) - 8 - (argument) < 32 && (argument) > 0)
#define IS_PARALLEL_GRANTED(scope, thread_count) \
  ((scope) == PARALLEL_FUNCTION || ((scope) == PARALLEL_ALLOCATING && (thread_count) > 1 && is_allocator_hooked))`)
}
