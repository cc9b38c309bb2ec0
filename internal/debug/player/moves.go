package player

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/timeline"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// ErrNoEarlierStop is the error of a backward move at the start of the replay.
var ErrNoEarlierStop = errors.New("the replay is at its start")

// SeekAccess stops the fleet just before an access, forward or backward.
func (p *Player) SeekAccess(ctx context.Context, id causal.AccessID) error {
	if err := p.checkSelected(id.Process); err != nil {
		return err
	}
	instant, err := p.readEntryTime(ctx, id)
	if err != nil {
		return err
	}
	return p.movePlayer(func() error { return p.runToTargets(ctx, []target{{id, instant}}, targetsWithGatesOpen) })
}

// readEntryTime returns the time of an access, or of the next one if it lies in a gap.
func (p *Player) readEntryTime(ctx context.Context, id causal.AccessID) (time.Time, error) {
	events, err := p.openEventsNear(ctx, id)
	if err != nil {
		return time.Time{}, err
	}
	defer events.Close()
	for {
		batch, err := events.ReadBatch()
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("%s lies in a gap", p.FormatAccess(id.Process, id.Number))
		}
		if err != nil {
			return time.Time{}, err
		}
		for index := range batch {
			if entry := &batch[index]; entry.Kind == event.KindEntry && entry.Access >= id.Number {
				return access.NewClock(p.Log, p.Processes[id.Process].Script).GetWallTime(entry.Time), nil
			}
		}
	}
}

// seekableLog is a log, such as a recording.Recording, that can skip to shortly before an access.
type seekableLog interface {
	OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error)
}

func (p *Player) openEventsNear(ctx context.Context, id causal.AccessID) (event.Reader, error) {
	if log, isSeekable := p.Log.(seekableLog); isSeekable {
		return log.OpenEventsAt(ctx, id.Process, id.Number)
	}
	return p.Log.OpenEvents(ctx, id.Process)
}

// getStepOrigin returns the access that a process is about to enter or is inside of.
func (p *Player) getStepOrigin(processIndex int) uint64 {
	status := p.statuses[processIndex]
	if status.Next != nil && status.Next.Kind == event.KindEntry {
		return status.Next.Access
	}
	return status.EnteredCount
}

// StepProcess runs only the current process, up to its next access that does not load code.
// It stops early at a gate that another process has yet to open.
func (p *Player) StepProcess(ctx context.Context) error {
	current := p.stop.current
	mark, err := p.FindMark(ctx, causal.AccessID{Process: current, Number: p.getStepOrigin(current) + 1}, false)
	if err != nil {
		return err
	}
	pin := uint64(math.MaxUint64)
	if mark != nil {
		pin = mark.Access
	}
	return p.movePlayer(func() error {
		id := causal.AccessID{Process: current, Number: pin}
		p.limits[current].pin, p.stop.targets, p.isReported[id] = pin, []causal.AccessID{id}, true
		return p.runSession(ctx)
	})
}

// StepProcessBack returns the fleet to just before the current process's previous access, count times.
// Like StepFleetBack it goes back once, since each time restores a snapshot.
func (p *Player) StepProcessBack(ctx context.Context, count int) error {
	id := causal.AccessID{Process: p.stop.current, Number: p.statuses[p.stop.current].EnteredCount}
	return p.stepBack(ctx, count, targetsWithGatesOpen, func() (*target, error) {
		mark, err := p.FindMark(ctx, id, true)
		if mark == nil {
			return nil, err
		}
		id.Number = mark.Access - 1
		return new(newTarget(id.Process, mark)), nil
	})
}

// StepFleetBack returns to the previous access of any process in order of recorded time, count times.
func (p *Player) StepFleetBack(ctx context.Context, count int) error {
	instant := p.stop.time
	return p.stepBack(ctx, count, targetsAtTheirTime, func() (*target, error) {
		previous, err := p.findAdjacentTarget(ctx, instant, true)
		if previous != nil {
			instant = previous.time
		}
		return previous, err
	})
}

// stepBack moves to the last of count results of findPrevious. If there are fewer, it also returns ErrNoEarlierStop.
func (p *Player) stepBack(ctx context.Context, count int, mode targetMode, findPrevious func() (*target, error)) error {
	var earliest *target
	for ; count > 0; count-- {
		previous, err := findPrevious()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if previous == nil {
			break
		}
		earliest = previous
	}
	if earliest != nil {
		if err := p.movePlayer(func() error { return p.runToTargets(ctx, []target{*earliest}, mode) }); err != nil {
			return err
		}
	}
	if count > 0 {
		return ErrNoEarlierStop
	}
	return nil
}

func newTarget(processIndex int, mark *timeline.Mark) target {
	return target{causal.AccessID{Process: processIndex, Number: mark.Access}, time.Unix(0, mark.Start)}
}

// StepFleet moves to the next access of any process in order of recorded time.
func (p *Player) StepFleet(ctx context.Context) error {
	next, err := p.findAdjacentTarget(ctx, p.stop.time, false)
	if err != nil {
		return err
	} else if next == nil {
		return p.RunToEnd(ctx)
	}
	err = p.movePlayer(func() error { return p.runToTargets(ctx, []target{*next}, targetsAtTheirTime) })
	if err != nil && ctx.Err() == nil && p.statuses[next.Process].State == replay.StateAtGap {
		return nil // the gap is the stop
	}
	return err
}

// findAdjacentTarget returns the first access of any process after instant, or the last before it, or nil.
func (p *Player) findAdjacentTarget(ctx context.Context, instant time.Time, isBackward bool) (*target, error) {
	const sampleSize = 32
	if !isBackward || len(p.selected) <= sampleSize {
		return p.findBestTarget(ctx, p.selected, instant, isBackward)
	}
	// The processes that ran last give a bound, which excludes those that have long been idle or have ended without a look at their lanes.
	recent := slices.SortedFunc(slices.Values(p.selected), func(left, right int) int { return p.getLatestTime(right).Compare(p.getLatestTime(left)) })
	bound, err := p.findBestTarget(ctx, recent[:sampleSize], instant, true)
	if err != nil {
		return nil, err
	}
	isExcluded := func(processIndex int) bool {
		return bound != nil && processIndex != bound.Process && p.getLatestTime(processIndex).Before(bound.time)
	}
	return p.findBestTarget(ctx, slices.DeleteFunc(slices.Clone(p.selected), isExcluded), instant, true)
}

// getLatestTime returns the latest recorded time of the events that a process has passed.
func (p *Player) getLatestTime(processIndex int) time.Time {
	return p.limits[processIndex].clock.GetWallTime(p.limits[processIndex].latestTime)
}

func (p *Player) findBestTarget(ctx context.Context, processIndexes []int, instant time.Time, isBackward bool) (best *target, err error) {
	marks, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) (*timeline.Mark, error) {
		return p.findAdjacentMark(ctx, processIndex, instant, isBackward)
	})
	if err != nil {
		return nil, err
	}
	for position, mark := range marks {
		if mark != nil && (best == nil || mark.Start < best.time.UnixNano() != isBackward) {
			best = new(newTarget(processIndexes[position], mark))
		}
	}
	return best, nil
}

func (p *Player) findAdjacentMark(ctx context.Context, processIndex int, instant time.Time, isBackward bool) (*timeline.Mark, error) {
	status := p.statuses[processIndex]
	if !isBackward && (status.State == replay.StateEnded || status.State == replay.StateAtGap) || isBackward && status.State == replay.StateNotStarted {
		return nil, nil
	}
	loaded, err := p.GetLane(ctx, processIndex)
	if err != nil {
		return nil, err
	}
	nanoseconds := int64(0)
	if !instant.IsZero() {
		nanoseconds = instant.UnixNano()
	}
	mark, err := loaded.FindMarkByTime(nanoseconds, isBackward)
	if mark != nil && isBackward && mark.Access > status.EnteredCount {
		return loaded.FindMark(status.EnteredCount, true)
	}
	firstAccess := status.EnteredCount + 1
	if processIndex == p.stop.current {
		firstAccess = p.getStepOrigin(processIndex) + 1
	}
	if mark != nil && !isBackward && mark.Access < firstAccess {
		return loaded.FindMark(firstAccess, false)
	}
	return mark, err
}

// RunToEnd runs every process to its end or to a gap.
func (p *Player) RunToEnd(ctx context.Context) error {
	return p.movePlayer(func() error {
		_, end := p.GetRunSpan()
		p.stop.time, p.stop.targets = end.Add(time.Nanosecond), nil
		for _, processIndex := range p.selected {
			p.limits[processIndex].eventIndex = math.MaxUint64
		}
		return p.runSession(ctx)
	})
}

// RestartReplay returns to the start.
func (p *Player) RestartReplay(ctx context.Context) error {
	return p.movePlayer(func() error {
		p.stop.time, p.stop.targets = time.Time{}, nil
		return p.rewindSession(ctx, make([]uint64, len(p.Processes)), func(_ int, position processPosition) bool { return position.nextIndex > 0 })
	})
}

// RepeatMove makes up to count moves, which UndoMove undoes together. It ends early when the replay does.
func (p *Player) RepeatMove(ctx context.Context, count int, move func(context.Context) error) (err error) {
	maxLength := len(p.history) + 1
	for ; count > 0 && err == nil; count-- {
		err = move(ctx)
		if p.history = p.history[:min(len(p.history), maxLength)]; !p.HasLiveProcess() {
			break
		}
	}
	return err
}

// UndoMove returns to the previous stop.
func (p *Player) UndoMove(ctx context.Context) error {
	if len(p.history) == 0 {
		return ErrNoEarlierStop
	}
	remaining, previous := p.history[:len(p.history)-1], p.history[len(p.history)-1]
	err := p.movePlayer(func() error {
		p.stop = previous
		eventIndexes := make([]uint64, len(p.Processes))
		for position, eventIndex := range previous.cut {
			eventIndexes[p.selected[position]] = eventIndex
		}
		isPastCut := func(processIndex int, position processPosition) bool {
			return position.nextIndex > eventIndexes[processIndex]
		}
		if err := p.rewindSession(ctx, previous.enteredCounts, isPastCut); err != nil {
			return err
		}
		for _, processIndex := range p.selected {
			p.limits[processIndex].eventIndex = eventIndexes[processIndex]
		}
		for _, id := range previous.targets {
			p.isReported[id] = id.Process == previous.current
		}
		return p.runSession(ctx)
	})
	p.history = remaining
	return err
}
