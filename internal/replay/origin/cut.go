package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// CutTolerance is how long after a cut its checkpoints may lie, since a script is saved only once all its threads are in calls.
const CutTolerance = time.Second

// Instant is a time on the clock of the event.Event.Time of one process.
type Instant struct {
	Process int
	Time    int64
}

// AddDuration returns a later instant.
func (i Instant) AddDuration(duration time.Duration) Instant {
	return Instant{i.Process, i.Time + int64(duration)}
}

// Cut divides a replay. Before it the scripts are compared without gates, and nothing is shown.
type Cut struct {
	Instant
	// Times has the cut on the clock of each script that had started by then, by its first process.
	Times map[int]int64
	// EndTimes, if not nil, stops the replay likewise, provided that FailedScripts have ended by then.
	EndTimes      map[int]int64
	FailedScripts []int
}

// GetCommonTime returns an instant on the common clock of the recording.
func (f *Finder) GetCommonTime(instant Instant) int64 {
	common, _ := f.getClocks()[f.Log.ListProcesses()[instant.Process].Script.BootID].ConvertTime(instant.Time)
	return common
}

// GetWallTime returns an instant on the wall clock of its host.
func (f *Finder) GetWallTime(instant Instant) time.Time {
	return access.NewClock(f.Log, f.Log.ListProcesses()[instant.Process].Script).GetWallTime(instant.Time)
}

// ConvertInstant returns an instant on the clock of another process.
func (f *Finder) ConvertInstant(instant Instant, processIndex int) int64 {
	if processes := f.Log.ListProcesses(); processes[processIndex].Script.BootID == processes[instant.Process].Script.BootID {
		return instant.Time
	}
	// The rate of a clock is within 10% of the common one's, so each step divides the error by at least 10.
	const stepCount = 8
	common, converted := f.GetCommonTime(instant), Instant{processIndex, instant.Time}
	for range stepCount {
		converted.Time += common - f.GetCommonTime(converted)
	}
	return converted.Time
}

// ListTimes converts an instant for each selected script that had started by then, as Cut.Times has it.
func (f *Finder) ListTimes(selected []int, instant Instant) map[int]int64 {
	times, processes := map[int]int64{}, f.Log.ListProcesses()
	for _, index := range selected {
		if processes[index].Parent != event.NoParent {
			continue
		}
		converted := Instant{index, f.ConvertInstant(instant, index)}
		if processes[index].Script.StartTime.Before(f.GetWallTime(converted)) {
			times[index] = converted.Time
		}
	}
	return times
}

// FindCut returns the origin of a replay whose gates apply from instant on. It skips the scripts that had ended by then.
func (f *Finder) FindCut(ctx context.Context, selected []int, instant Instant) (*Origin, error) {
	cut := &Cut{Instant: instant, Times: f.ListTimes(selected, instant)}
	found, err := f.findEach(ctx, selected, func(ctx context.Context, finder *scriptFinder) (err error) {
		cutTime, hasStarted := cut.Times[finder.members[0]]
		if !hasStarted {
			return nil
		}
		if finder.script.HasEnded, err = f.HasEndedBefore(ctx, finder.members, cutTime); err != nil {
			return err
		}
		if finder.script.HasEnded {
			for _, index := range finder.members {
				finder.Skipped[index] = nil
			}
			return nil
		}
		finder.isInRange = func(recordedTime int64) bool { return recordedTime <= cutTime+int64(CutTolerance) }
		return finder.findCheckpoints(ctx, f.Store)
	})
	if err != nil {
		return nil, err
	}
	found.Cut = cut
	return found, nil
}

// HasEndedBefore reports whether all processes of a script are known to have ended before cutTime.
func (f *Finder) HasEndedBefore(ctx context.Context, members []int, cutTime int64) (hasEnded bool, err error) {
	for _, index := range members {
		process := &f.Log.ListProcesses()[index]
		if count := len(process.Gaps); count > 0 && process.Gaps[count-1].EventIndex >= process.EventCount {
			return false, nil
		}
		var endTime int64
		if f.GetEndTime != nil {
			endTime = f.GetEndTime(index)
		} else {
			endTime, err = readEndTime(ctx, f.Log, index, process.EventCount)
		}
		if err != nil || endTime >= cutTime || endTime == 0 && process.AccessCount > 0 {
			return false, err
		}
	}
	return true, nil
}

// seekableLog is a log that can skip to shortly before an access.
type seekableLog interface {
	OpenEventsAt(ctx context.Context, processIndex int, access uint64) (event.Reader, error)
}

// ReadEntryInstant returns the time of an access, or of the next one if it lies in a gap.
func (f *Finder) ReadEntryInstant(ctx context.Context, processIndex int, accessNumber uint64) (_ Instant, err error) {
	var events event.Reader
	if log, isSeekable := f.Log.(seekableLog); isSeekable {
		events, err = log.OpenEventsAt(ctx, processIndex, accessNumber)
	} else {
		events, err = f.Log.OpenEvents(ctx, processIndex)
	}
	if err != nil {
		return Instant{}, err
	}
	defer events.Close()
	for {
		batch, err := events.ReadBatch()
		if errors.Is(err, io.EOF) {
			return Instant{}, fmt.Errorf("%s:%d lies in a gap", f.Log.ListProcesses()[processIndex].Name, accessNumber)
		} else if err != nil {
			return Instant{}, err
		}
		for index := range batch {
			if entry := &batch[index]; entry.Kind == event.KindEntry && entry.Access >= accessNumber {
				return Instant{processIndex, entry.Time}, nil
			}
		}
	}
}
