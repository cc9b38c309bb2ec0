package inspect

import (
	"context"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
)

// Analyzer is an Engine with the causal index of its recording.
type Analyzer struct {
	*Engine
	Index *causal.Index
	// IsHidden holds the channels of the hidden components. Other peers are recorded scripts.
	IsHidden map[uint64]bool
	// OpenCausalSet, if not nil, opens the recording together with scripts of other runs. The caller closes the result
	// if that has an Analyzer.
	OpenCausalSet func(context.Context, CausalSubject) (*CombinedRuns, error)
	// OpenPassingStarts, if not nil, opens up to maxCount starts that ran the program of the script of processIndex and
	// exited with 0, nearest in time first. The caller closes the result.
	OpenPassingStarts func(ctx context.Context, processIndex, maxCount int) (*PassingStarts, error)

	getSharedCodePaths func() (map[string]bool, error)
	// isKernelKeyShown is nil except in the result of IncludeKernelRequests.
	isKernelKeyShown map[string]bool
	// includesAllRequests is true in the result of IncludeAllRequests.
	includesAllRequests bool
	// isSelectedSection limits the requests that are visited.
	isSelectedSection func(causal.Section) bool
}

// NewAnalyzer returns an analyzer. The caller closes index after the last use.
func NewAnalyzer(engine *Engine, index *causal.Index) *Analyzer {
	analyzer := &Analyzer{Engine: engine, Index: index, IsHidden: map[uint64]bool{}}
	for _, component := range index.ListComponents() {
		analyzer.IsHidden[component.ChannelID] = true
	}
	analyzer.getSharedCodePaths = sync.OnceValues(analyzer.readSharedCodePaths)
	return analyzer.SelectSections(func(causal.Section) bool { return true })
}

// SelectSections returns a copy that decodes and visits only the requests of the sections that isSelected accepts.
// isSelected is called concurrently.
func (a *Analyzer) SelectSections(isSelected func(causal.Section) bool) *Analyzer {
	selecting := *a
	selecting.isSelectedSection = isSelected
	return &selecting
}

// GetTimeSpan returns the wall-clock times of the first and last event of a process.
func (a *Analyzer) GetTimeSpan(processIndex int) (start, end time.Time) {
	script, span := a.Processes[processIndex].Script, a.Index.GetSpan(processIndex)
	if span.LastTime == 0 {
		return script.StartTime, script.StartTime
	}
	clock := a.GetClock(script)
	return clock.GetWallTime(span.FirstTime), clock.GetWallTime(span.LastTime)
}

// GetRunSpan returns the wall-clock times of the first and last event of the recording.
func (a *Analyzer) GetRunSpan() (start, end time.Time) {
	for index := range a.Processes {
		processStart, processEnd := a.GetTimeSpan(index)
		if index == 0 || processStart.Before(start) {
			start = processStart
		}
		if processEnd.After(end) {
			end = processEnd
		}
	}
	return start, end
}
