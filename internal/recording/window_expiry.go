package recording

import (
	"time"

	"reprise/internal/storage/quorum"
)

// WindowRetention is how long after its last append a run that is not pinned keeps its windows.
// They take more bytes than its segments, from which any command can rebuild them. See journal/derived-bytes.md.
const WindowRetention = 30 * 24 * time.Hour

// GetWindowLifetime returns the time until the windows of run are garbage, which is negative once they are.
func GetWindowLifetime(run *quorum.Run) (remaining time.Duration, expires bool) {
	if run.IsPinned || len(run.Streams) == 0 || HasLease(run) || len(ListWindows(run)) == 0 {
		return 0, false
	}
	return WindowRetention - getIdleTime(run), true
}

// HasExpiredWindows reports whether SelectGarbage returns all windows of run.
func HasExpiredWindows(run *quorum.Run) bool {
	remaining, expires := GetWindowLifetime(run)
	return expires && remaining <= 0
}
