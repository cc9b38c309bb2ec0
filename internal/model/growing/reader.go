package growing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"reprise/internal/model/event"
)

// Reader is an event.Reader that can be used again after ErrPaused. A batch is valid until the next ReadBatch.
// It withholds the gap that stands for the rest of a running process.
type Reader struct {
	// Horizon makes the reader pause at the first event whose Time is not before it.
	Horizon int64
	// Floor is the time before which the user relies on having seen every event.
	Floor int64

	ctx    context.Context `snapshot:"-"`
	log    *Log
	number int
	source event.Reader  `snapshot:"-"`
	batch  []event.Event `snapshot:"-"`
	// paused is the result of event.PausableReader.Pause for the last source, or nil.
	paused      any  `snapshot:"-"`
	isLookahead bool `snapshot:"-"`
	// skippedGapCount is the number of gaps at nextIndex that source still has to repeat.
	skippedGapCount int

	nextIndex, lastAccess uint64
	gaps                  []event.Gap // that have been returned
	// nextTime is the Time of the next event if that is known, and otherwise 0.
	nextTime   int64
	isFinished bool
	// isStarved means that the reader has returned no timed event since the end of a recording, when Floor was starvedFloor.
	isStarved    bool
	starvedFloor int64
}

// SetContext sets the context of later reads.
func (r *Reader) SetContext(ctx context.Context) { r.ctx = ctx }

// Rewind makes the reader start again.
func (r *Reader) Rewind() {
	r.closeSource()
	*r = Reader{Horizon: r.Horizon, Floor: r.Floor, log: r.log, number: r.number}
}

// Progress is how far a Reader without a Horizon and a Floor has read.
type Progress struct {
	NextIndex, LastAccess uint64
	gaps                  []event.Gap
	isFinished            bool
}

// GetProgress returns what SetProgress takes, also in another Log.
func (r *Reader) GetProgress() Progress {
	return Progress{r.nextIndex, r.lastAccess, r.gaps, r.isFinished}
}

// SetProgress makes the reader continue where another one of the same process has paused.
func (r *Reader) SetProgress(progress Progress) {
	r.Rewind()
	r.nextIndex, r.lastAccess = progress.NextIndex, progress.LastAccess
	r.gaps, r.isFinished = progress.gaps, progress.isFinished
}

// IsAtHorizon reports whether the reader has paused although the recording has further events.
func (r *Reader) IsAtHorizon() bool { return r.nextTime != 0 }

// GetNextTime returns the time of the next event, if IsAtHorizon.
func (r *Reader) GetNextTime() int64 { return r.nextTime }

// IsLate reports whether the last batch has events without a time that arrived after Floor had passed them.
func (r *Reader) IsLate() bool { return r.isStarved && r.Floor > r.starvedFloor }

// isPrefixOf reports whether process has the same gaps among the returned events, and ends with them if the reader has ended.
func (r *Reader) isPrefixOf(process *event.Process) bool {
	remaining := r.gaps
	for _, gap := range process.Gaps {
		switch {
		case len(remaining) > 0 && gap == remaining[0]:
			remaining = remaining[1:]
		case gap.Kind == event.GapUnsupportedCall || gap.Kind == event.GapConcurrentThreads: // other events imply them, or they lie ahead
		case gap.EventIndex < r.nextIndex || r.isFinished:
			return false
		}
	}
	return len(remaining) == 0 && (!r.isFinished || process.EventCount == r.nextIndex)
}

func (r *Reader) openSource() (err error) {
	if log, isSeekable := r.log.Log.(event.SeekableLog); isSeekable {
		r.source, err = log.OpenTransientEventsAt(r.ctx, r.log.indexes[r.number], r.lastAccess)
	} else {
		r.source, err = r.log.OpenEvents(r.ctx, r.number)
	}
	if pausable, canPause := r.source.(event.PausableReader); canPause && err == nil && r.Horizon != math.MaxInt64 {
		pausable.Resume(r.paused)
	}
	r.paused, r.skippedGapCount = nil, len(r.gaps)
	if first := slices.IndexFunc(r.gaps, func(gap event.Gap) bool { return gap.EventIndex == r.nextIndex }); first >= 0 {
		r.skippedGapCount -= first
	} else {
		r.skippedGapCount = 0
	}
	return err
}

func (r *Reader) closeSource() {
	if r.source != nil {
		_ = r.source.Close() // it was only read
		r.source, r.batch = nil, nil
	}
}

// fillBatch makes batch start with the next event.
func (r *Reader) fillBatch() (err error) {
	if r.source == nil {
		err = r.openSource()
	}
	for err == nil {
		switch {
		case len(r.batch) == 0:
			r.batch, err = r.source.ReadBatch()
		case r.batch[0].Index < r.nextIndex:
			r.batch = r.batch[1:]
		case r.skippedGapCount > 0:
			r.batch, r.skippedGapCount = r.batch[1:], r.skippedGapCount-1
		default:
			return nil
		}
	}
	return err
}

// ReadBatch implements event.Reader.
func (r *Reader) ReadBatch() ([]event.Event, error) {
	switch {
	case r.isFinished:
		return nil, io.EOF
	case r.IsAtHorizon() && r.nextTime >= r.Horizon:
		return nil, ErrPaused
	}
	r.nextTime = 0
	if err := r.fillBatch(); err != nil {
		r.isFinished = errors.Is(err, io.EOF)
		r.closeSource()
		return nil, err
	}
	first := &r.batch[0]
	gap, _ := event.FindGap(first, r.lastAccess)
	switch {
	case gap.Kind == event.GapStillRunning:
		if !r.isStarved {
			r.isStarved, r.starvedFloor = true, r.Floor
		}
		return r.pauseSource()
	case r.IsLate() && (first.Kind == event.KindGap || first.Time != 0 && first.Time < r.Floor):
		return nil, fmt.Errorf("event %d: %w", first.Index, ErrChanged)
	case first.Kind == event.KindGap:
		r.gaps, r.isStarved = append(r.gaps, gap), false
		return r.takeEvents(1), nil
	case first.Time >= r.Horizon:
		r.nextTime, r.isStarved = first.Time, false
		if pausable, canPause := r.source.(event.PausableReader); canPause && !r.isLookahead {
			r.paused = pausable.Pause()
		}
		return r.pauseSource()
	}
	r.isStarved = r.isStarved && first.Time == 0
	count := 0
	for ; count < len(r.batch); count++ {
		next := &r.batch[count]
		if next.Kind == event.KindGap || next.Time >= r.Horizon || r.isStarved && next.Time != 0 {
			break
		}
		if next.Kind == event.KindEntry {
			r.lastAccess = next.Access
		}
	}
	return r.takeEvents(count), nil
}

func (r *Reader) takeEvents(count int) (events []event.Event) {
	events, r.batch = r.batch[:count], r.batch[count:]
	r.nextIndex = events[count-1].GetNextIndex()
	return events
}

// pauseSource frees the memory of the source, unless opening it again would read the process from its start.
func (r *Reader) pauseSource() ([]event.Event, error) {
	if _, isSeekable := r.log.Log.(event.SeekableLog); isSeekable {
		r.closeSource()
	}
	return nil, ErrPaused
}

// Close implements event.Reader.
func (r *Reader) Close() error {
	r.closeSource()
	return nil
}
