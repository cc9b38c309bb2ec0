// Package childmemory keeps the child processes of a node within one budget of memory.
//
// They are measured from outside, so the budget also holds for a child that knows nothing of it. The kernel would
// act only once the machine has evicted its page cache, and may then end the whole control group.
package childmemory

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"reprise/internal/base/retry"
)

const checkInterval = 250 * time.Millisecond

// EnforceLimit kills the largest child whenever this process and its children together have more than limit bytes
// of private memory. It returns when ctx ends.
func EnforceLimit(ctx context.Context, limit uint64, logger *slog.Logger) {
	for retry.SleepFor(ctx, checkInterval) == nil {
		killLargest(listChildren(), limit-min(readPrivateSize(os.Getpid()), limit), logger)
	}
}

// listChildren ignores errors, since a thread may end at any time.
func listChildren() (processIDs []int) {
	paths, _ := filepath.Glob("/proc/self/task/*/children")
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			if processID, err := strconv.Atoi(field); err == nil {
				processIDs = append(processIDs, processID)
			}
		}
	}
	return processIDs
}

// readPrivateSize returns the resident bytes that no file backs, or 0 for a process that has ended.
func readPrivateSize(processID int) uint64 {
	var virtualPages, residentPages, sharedPages uint64
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", processID))
	_, _ = fmt.Sscan(string(content), &virtualPages, &residentPages, &sharedPages)
	return (residentPages - min(sharedPages, residentPages)) * uint64(os.Getpagesize())
}

func killLargest(processIDs []int, limit uint64, logger *slog.Logger) {
	var largest *os.Process
	var largestSize, totalSize uint64
	for _, processID := range processIDs {
		process, _ := os.FindProcess(processID) // its pidfd keeps a later process with this ID from being killed
		defer func() { _ = process.Release() }()
		size := readPrivateSize(processID)
		if totalSize += size; size > largestSize {
			largest, largestSize = process, size
		}
	}
	if totalSize > limit {
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", largest.Pid))
		logger.Warn("the child processes exceed their memory budget, so the largest is killed and retried later",
			"command", strings.ReplaceAll(string(command), "\x00", " "), "bytes", largestSize,
			"total_bytes", totalSize, "limit_bytes", limit)
		_ = largest.Kill() // it may have ended
	}
}
