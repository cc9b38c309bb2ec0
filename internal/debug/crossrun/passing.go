package crossrun

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

const (
	// maxPassingAccessCount bounds the size of all passing starts together.
	maxPassingAccessCount = 500_000
	// candidateFactor times the requested number of starts are fetched, since some have other code or a gap.
	candidateFactor = 8
)

// listPassingStarts returns those with the name and the program of subject, nearest first.
func (f *Finder) listPassingStarts(
	ctx context.Context, subject *activity.Start, maxCount int,
) ([]activity.Start, error) {
	source, err := f.newSource(ctx, subject.Lifetime.Start.GetWallTime())
	if err != nil {
		return nil, err
	}
	term, limit := activity.NewScriptTerm(subject.Name, true), candidateFactor*maxCount
	result, err := source.RunQuery(ctx, &activity.Query{Lookups: []activity.Lookup{
		{Term: term, Interval: activity.Interval{End: subject.Lifetime.Start}, Limit: limit},
		{Term: term, Interval: activity.Interval{Start: subject.Lifetime.Start, End: activity.MaxTime}, Limit: limit},
	}})
	if err != nil {
		return nil, err
	}
	var ids []activity.StartID
	for _, row := range slices.Concat(result.Matches[0].Rows, result.Matches[1].Rows) {
		ids = append(ids, row.ID)
	}
	starts, err := f.fetchStarts(ctx, source, ids)
	summarizer := f.getOwnSummarizer()
	for _, rootIndex := range summarizer.ListScripts() {
		starts = append(starts, summarizer.DescribeStart(rootIndex))
	}
	starts = slices.DeleteFunc(starts, func(start activity.Start) bool {
		isSameScript := start.Name == subject.Name && start.Program == subject.Program
		return !isSameScript || start.Script == subject.Script || start.Outcome != activity.OutcomePassed || start.HasGap
	})
	getDistance := func(start *activity.Start) activity.Time {
		return max(start.Lifetime.Start-subject.Lifetime.Start, subject.Lifetime.Start-start.Lifetime.Start)
	}
	slices.SortFunc(starts, func(a, b activity.Start) int {
		return cmp.Or(cmp.Compare(getDistance(&a), getDistance(&b)), cmp.Compare(a.ID, b.ID))
	})
	isListed := map[event.ScriptID]bool{} // a start of Own is in the index too
	return slices.DeleteFunc(starts, func(start activity.Start) bool {
		defer func() { isListed[start.Script] = true }()
		return isListed[start.Script]
	}), err
}

// OpenPassingStarts implements inspect.Analyzer.OpenPassingStarts. Closing the result closes the finder.
func (f *Finder) OpenPassingStarts(ctx context.Context, processIndex, maxCount int) (*inspect.PassingStarts, error) {
	subject := f.getOwnSummarizer().DescribeStart(f.getOwnSummarizer().GetTree().GetScriptIndex(processIndex))
	starts, err := f.listPassingStarts(ctx, &subject, maxCount)
	if err != nil {
		return nil, err
	}
	var accessCount uint64
	starts = slices.DeleteFunc(starts[:min(len(starts), maxCount)], func(start activity.Start) bool {
		accessCount += start.AccessCount
		return accessCount > maxPassingAccessCount
	})
	parts, err := f.openParts(ctx, starts)
	if err != nil {
		return nil, err
	}
	parts = slices.DeleteFunc(parts, func(part recording.Part) bool { return part.Recording == nil })
	passing := &inspect.PassingStarts{Close: f.Close}
	passing.Starts, err = f.analyzePassingParts(ctx, parts, f.Own.ListProcesses()[processIndex].Script.Name)
	passing.Starts = slices.DeleteFunc(passing.Starts, func(start inspect.PassingStart) bool {
		return start.ProcessIndex < 0
	})
	return passing, err
}

// analyzePassingParts takes the name of the script, or of the step that is compared.
// A start that lacks that step has the ProcessIndex -1.
func (f *Finder) analyzePassingParts(
	ctx context.Context, parts []recording.Part, name string,
) ([]inspect.PassingStart, error) {
	return parallel.MapSlice(ctx, parts, func(_ context.Context, part recording.Part) (start inspect.PassingStart,
		err error) {
		start.Analyzer, err = f.analyzeParts(ctx, []recording.Part{part}, 1)
		if err == nil {
			start.ProcessIndex = slices.IndexFunc(start.Analyzer.Processes, func(process event.Process) bool {
				return process.Script.Name == name
			})
			start.Run = start.Analyzer.Processes[0].Script.Run
		}
		return start, err
	})
}
