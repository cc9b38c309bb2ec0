package replay

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Until holds every process once one access has completed.
type Until struct {
	Process int
	Access  uint64

	isReached atomic.Bool
}

// IsReached reports whether the access has completed.
func (u *Until) IsReached() bool { return u.isReached.Load() }

// DecideEvent is an Options.Control. The feeder may ask about the last event repeatedly.
func (u *Until) DecideEvent(processIndex int, e *event.Event) Decision {
	if processIndex == u.Process && e.Access == u.Access && (e.Kind == event.KindExit || e.Call == unix.SYS_EXIT_GROUP) {
		u.isReached.Store(true)
	} else if u.IsReached() {
		return Hold
	}
	return Proceed
}
