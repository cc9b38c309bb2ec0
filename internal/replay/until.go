package replay

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Until holds every process once one access has completed.
type Until struct {
	Process int
	Access  uint64
	// HasNoExit says that the access never returned, as the exec of an unrecorded program. It then completes at its Entry.
	HasNoExit bool

	isReached atomic.Bool
}

// FindExit sets HasNoExit. reader starts at or before the access.
func (u *Until) FindExit(reader event.Reader) error {
	for {
		batch, err := reader.ReadBatch()
		if u.HasNoExit = errors.Is(err, io.EOF); u.HasNoExit {
			return nil
		}
		if err != nil || slices.ContainsFunc(batch, func(e event.Event) bool { return e.Kind == event.KindExit && e.Access == u.Access }) {
			return err
		}
	}
}

// IsReached reports whether the access has completed.
func (u *Until) IsReached() bool { return u.isReached.Load() }

// DecideEvent is an Options.Control. The feeder may ask about the last event repeatedly.
func (u *Until) DecideEvent(processIndex int, e *event.Event) Decision {
	if processIndex == u.Process && e.Access == u.Access && (e.Kind == event.KindExit || u.HasNoExit || e.Call == unix.SYS_EXIT_GROUP) {
		u.isReached.Store(true)
	} else if u.IsReached() {
		return Hold
	}
	return Proceed
}
