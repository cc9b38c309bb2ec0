package replay

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/event"
)

// NewUntilControl returns an Options.Control that holds every process once one access has completed.
func NewUntilControl(processIndex int, access uint64) func(int, *event.Event) Decision {
	var isReached atomic.Bool
	return func(index int, e *event.Event) Decision {
		if isReached.Load() {
			return Hold
		}
		if index == processIndex && e.Access == access && (e.Kind == event.KindExit || e.Call == unix.SYS_EXIT_GROUP) {
			isReached.Store(true)
		}
		return Proceed
	}
}
