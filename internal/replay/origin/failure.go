package origin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
)

const (
	// FailureMargin is the least distance from a cut to its failure.
	FailureMargin = 10 * time.Second
	// causeMargin is that to the first access of the cause. It exceeds CutTolerance by more than the error of a measured clock.
	causeMargin = 2 * time.Second
	// EndMargin is how long after the last failure a replay from a cut stops the scripts that go on.
	EndMargin = time.Minute
	// CauseConcurrency bounds the causes that are sought at once. A search may need hundreds of megabytes.
	CauseConcurrency = 2
	// causeVersion is the version under which a checkpoint.Store has the time of a failed script's cause, as an Entry.Time.
	causeVersion = "cause"
)

// Failure is the end of a script that failed.
type Failure struct {
	// Instant is the last event of the script's first process.
	Instant
	// StartTime is where a replay starts if the cause is unknown or later.
	StartTime int64
	// CauseTime is that of the first access of the cause, or Time if none was identified. It is 0 until the cause has been sought.
	CauseTime int64
}

// GetCut returns the instant from which the failure is replayed.
func (f *Failure) GetCut() Instant {
	return Instant{f.Process, min(f.StartTime, cmp.Or(f.CauseTime, f.Time)-int64(causeMargin))}
}

// ListFailedScripts returns the first processes of the selected scripts that failed or, without any, of those whose host was lost.
func ListFailedScripts(processes []event.Process, selected []int) []int {
	var failed, lost []int
	for _, index := range selected {
		switch process := &processes[index]; {
		case process.Parent != event.NoParent || process.AccessCount == 0:
		case process.WaitStatus > 0:
			failed = append(failed, index)
		case slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapLostTail }):
			lost = append(lost, index)
		}
	}
	if failed == nil {
		return lost
	}
	return failed
}

// ReadFailures describes the ends of scripts in the order of their times, with the causes that SaveCause has stored.
func (f *Finder) ReadFailures(ctx context.Context, scripts []int) ([]Failure, error) {
	failures := make([]Failure, len(scripts))
	err := parallel.RunWithLimit(ctx, len(scripts), readConcurrency, func(ctx context.Context, index int) (err error) {
		failures[index], err = f.readFailure(ctx, scripts[index])
		return err
	})
	slices.SortStableFunc(failures, func(first, second Failure) int { return f.compareInstants(first.Instant, second.Instant) })
	return failures, err
}

func (f *Finder) compareInstants(first, second Instant) int {
	return cmp.Compare(f.GetCommonTime(first), f.GetCommonTime(second))
}

func (f *Finder) readFailure(ctx context.Context, script int) (Failure, error) {
	endTime, err := readEndTime(ctx, f.Log, script, f.Log.ListProcesses()[script].EventCount)
	if err != nil {
		return Failure{}, err
	}
	// A script that fails after a long wait starts before the request for which it waited.
	entryTime, err := f.findLastEntryTime(ctx, script, endTime-int64(FailureMargin-causeMargin), endTime)
	return Failure{Instant{script, endTime}, entryTime - int64(causeMargin), f.GetSavedCauseTime(script)}, err
}

// ListExplainedFailures returns the elements of failures whose causes are sought, which are the first and the last few.
// Workers and commands share it, so that a cut does not depend on who has sought them.
func ListExplainedFailures(failures []Failure) (explained []*Failure) {
	const countAtEachEnd = 3
	for index := range failures {
		if index < countAtEachEnd || index >= len(failures)-countAtEachEnd {
			explained = append(explained, &failures[index])
		}
	}
	return explained
}

// GetSavedCauseTime returns the Failure.CauseTime that SaveCause has stored for a script, or 0.
func (f *Finder) GetSavedCauseTime(script int) int64 {
	if f.Store == nil {
		return 0
	}
	if entries := f.Store.ListCheckpoints(f.Log.ListProcesses()[script].Script, causeVersion); len(entries) > 0 {
		return entries[0].Time
	}
	return 0
}

// SetCause sets the CauseTime of a failure from the accesses that explain it, of which there may be none.
func (f *Finder) SetCause(ctx context.Context, failure *Failure, accesses []causal.AccessID) error {
	causeTime := failure.Time
	for _, id := range accesses {
		instant, err := f.ReadEntryInstant(ctx, id.Process, id.Number)
		if err != nil {
			return err
		}
		causeTime = min(causeTime, f.ConvertInstant(instant, failure.Process))
	}
	failure.CauseTime = cmp.Or(causeTime, -1)
	return nil
}

// SaveCause stores the CauseTime of a failure, so that every later replay has the same cut.
func (f *Finder) SaveCause(ctx context.Context, failure *Failure) error {
	script, content := f.Log.ListProcesses()[failure.Process].Script, []byte(causeVersion)
	return f.Store.SaveCheckpoint(ctx, script, causeVersion, checkpoint.NewEntry(failure.CauseTime, content), content)
}

// SelectFirstCut returns the failure with the earliest cut. failures is not empty.
func (f *Finder) SelectFirstCut(failures []Failure) *Failure {
	return new(slices.MinFunc(failures, func(first, second Failure) int { return f.compareInstants(first.GetCut(), second.GetCut()) }))
}

// FindFailureCut returns the origin of a replay that shows failures, which is a result of ReadFailures and not empty.
func (f *Finder) FindFailureCut(ctx context.Context, selected []int, failures []Failure) (*Origin, error) {
	found, err := f.FindCut(ctx, selected, f.SelectFirstCut(failures).GetCut())
	if err != nil {
		return nil, err
	}
	found.Cut.EndTimes = f.ListTimes(selected, failures[len(failures)-1].AddDuration(EndMargin))
	for _, failure := range failures {
		if slices.Contains(selected, failure.Process) {
			found.Cut.FailedScripts = append(found.Cut.FailedScripts, failure.Process)
		}
	}
	return found, nil
}
