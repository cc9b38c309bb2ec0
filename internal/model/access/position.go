package access

import (
	"context"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Position is the state of a Reader between two events. Package snapshot can save it.
type Position struct {
	table     *descriptor.Table
	pending   []*Access
	lastEntry *event.Event
	nextIndex uint64
}

// PositionFinder returns a position of a process before the Entry of an access, or nil for its start. endAccess is
// the number of entered accesses at the next position. The caller owns the result. It is called concurrently.
type PositionFinder func(processIndex int, accessNumber uint64) (position *Position, endAccess uint64)

// GetEnteredCount returns the number of the last access that was entered.
func (p *Position) GetEnteredCount() uint64 { return p.lastEntry.Access }

// GetTable returns the descriptors that are open at the position.
func (p *Position) GetTable() *descriptor.Table { return p.table }

// GetPosition returns a copy of the state of a transient reader whose last ReadEvent has failed.
func (r *Reader) GetPosition() *Position {
	position := &Position{table: r.table.Clone(), lastEntry: r.lastEntry, nextIndex: r.nextIndex}
	for _, entered := range r.pending {
		position.pending = append(position.pending, new(*entered))
	}
	return position
}

// OpenAt is OpenTransient at a position, of which it takes ownership. nil is the start of the process.
func (s *Source) OpenAt(ctx context.Context, processIndex int, position *Position) (*Reader, error) {
	openEvents := s.log.OpenEvents
	if log, isSeekable := s.log.(event.SeekableLog); isSeekable && position != nil {
		openEvents = func(ctx context.Context, processIndex int) (event.Reader, error) {
			return log.OpenTransientEventsAt(ctx, processIndex, position.GetEnteredCount())
		}
	} else if log, isTransient := s.log.(event.TransientLog); isTransient {
		openEvents = log.OpenTransientEvents
	}
	reader, err := s.openReader(ctx, processIndex, position, openEvents)
	if err == nil {
		reader.isTransient, reader.isSeeking = true, position != nil
	}
	return reader, err
}

// OpenBefore is OpenAt the last position that is known before the Entry of an access.
func (s *Source) OpenBefore(ctx context.Context, processIndex int, accessNumber uint64) (*Reader, error) {
	position, _ := s.FindPosition(processIndex, accessNumber)
	return s.OpenAt(ctx, processIndex, position)
}

// HasReached reports whether the reader has returned every event before position.
func (r *Reader) HasReached(position *Position) bool {
	if len(r.batch) > 0 {
		return r.batch[0].Index >= position.nextIndex
	}
	return r.nextIndex >= position.nextIndex
}
