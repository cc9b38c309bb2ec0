package growing

import (
	"context"
	"errors"
	"io"
	"math"

	"reprise/internal/model/event"
)

// errLookaheadEnd ends a lookahead before the end of its process. A caller that cannot continue later takes it for io.EOF.
var errLookaheadEnd = errors.Join(io.EOF, ErrPaused)

// lookahead is a further reader of a process. It ends at the Horizon of the resumable one, so
// that what it finds does not depend on how much of the run has been saved.
type lookahead struct{ Reader }

func (l *lookahead) ReadBatch() ([]event.Event, error) {
	batch, err := l.Reader.ReadBatch()
	if errors.Is(err, ErrPaused) {
		err = errLookaheadEnd
	}
	return batch, err
}

// OpenTransientEvents implements event.TransientLog. At the horizon, and at the end of a process
// that is running, the error of the reader matches both io.EOF and ErrPaused.
func (l *Log) OpenTransientEvents(ctx context.Context, number int) (event.Reader, error) {
	return l.OpenTransientEventsAt(ctx, number, 0)
}

// OpenTransientEventsAt implements event.SeekableLog. Its reader ends like that of OpenTransientEvents.
func (l *Log) OpenTransientEventsAt(ctx context.Context, number int, access uint64) (event.Reader, error) {
	horizon := int64(math.MaxInt64)
	if resumable := l.readers[number]; resumable != nil {
		horizon = resumable.Horizon
	}
	return &lookahead{Reader{
		Horizon: horizon, Floor: math.MinInt64, ctx: ctx, log: l, number: number, lastAccess: access, isLookahead: true,
	}}, nil
}
