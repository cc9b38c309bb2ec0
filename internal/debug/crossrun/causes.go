package crossrun

import (
	"context"
	"slices"
	"time"

	"reprise/internal/analysis/summarize"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

const (
	// maxDecodedRunCount bounds the large runs that are decoded for one question.
	maxDecodedRunCount = 8
	// maxExportedFailureCount bounds the scripts of one run whose causal sets an export looks for.
	maxExportedFailureCount = 4
	// An export has as many passing starts as why needs for a comparison, unless they are too long to be compared.
	exportedPassingCount, maxExportedPassingAccessCount = 5, 100_000
)

// loadReferences makes all that the finder summarizes use the clock that the stores have used for a script of Own.
// Without stores that is the clock of its host.
func (f *Finder) loadReferences(ctx context.Context, rootIndex int) error {
	f.Catalog.FlushAgent(ctx)
	summarizer := f.newSummarizer(f.Own)
	start := summarizer.DescribeStart(rootIndex)
	lookup := activity.Lookup{Term: activity.NewCorrectedTerm(start.Script), Interval: activity.Interval{End: activity.MaxTime}, Limit: 1}
	query := activity.Query{Lookups: []activity.Lookup{lookup}, MaxWait: maxIndexWait, Until: activity.NewTime(f.Own.GetSummary().EndTime)}
	result, err := f.getStores().RunQuery(ctx, &query)
	if err != nil {
		return err
	}
	var clockOffset time.Duration
	for _, row := range result.Matches[0].Rows {
		clockOffset = row.Start.GetWallTime().Sub(start.Lifetime.Start.GetWallTime())
	}
	f.addOmissions(result.Omissions...)
	f.references = summarizer.DeriveReferences(rootIndex, clockOffset)
	return nil
}

// selectStarts follows loadReferences, which has waited for the index. It returns the causal set of a script of Own at the time until,
// which may be 0 for its end. The best start is first.
func (f *Finder) selectStarts(ctx context.Context, source activity.Source, rootIndex int, until activity.Time) ([]activity.Start, error) {
	subject, err := f.newSummarizer(f.Own).SummarizeScript(ctx, rootIndex, summarize.Options{
		Until: until, NeedsMessage: true, Resources: f.Own.GetContent().Manifest.Resources, References: f.references,
	})
	if err != nil {
		return nil, err
	}
	options := causes.Options{DecodedRuns: slices.Clone(f.Own.Runs), SuspectPeer: f.suspectPeer}
	if until != 0 {
		options.Until = until.Add(subject.ClockOffset)
	}
	selection, err := causes.Select(ctx, source, subject, options)
	if err != nil {
		return nil, err
	}
	for _, member := range selection.Members {
		if member.NeedsDecoding && !slices.Contains(options.DecodedRuns, member.Run) &&
			len(options.DecodedRuns) < len(f.Own.Runs)+maxDecodedRunCount {
			options.DecodedRuns = append(options.DecodedRuns, member.Run)
			if err := f.decodeLargeRun(ctx, &member.Start, newSubjectFilter(subject)); err != nil {
				return nil, err
			}
		}
	}
	if len(options.DecodedRuns) > len(f.Own.Runs) {
		selection, err = causes.Select(ctx, source, subject, options)
	}
	if err != nil {
		return nil, err
	}
	f.addOmissions(selection.Omissions.Without(activity.OmissionUnindexed)...)
	f.noteExpiry(ctx, subject.Lifetime.Start)
	var starts []activity.Start
	for _, member := range selection.Members {
		if member.NeedsDecoding {
			f.addOmissions(activity.OmissionLimit)
		} else if member.IsLastUser {
			f.lastUsers = append(f.lastUsers, member.Start)
		} else {
			starts = append(starts, member.Start)
		}
		if member.SessionPeer != "" {
			f.remoteMembers = append(f.remoteMembers, member)
		}
	}
	return starts, nil
}

// selectForScripts returns the results of selectStarts for rootIndexes, which are not empty.
func (f *Finder) selectForScripts(ctx context.Context, rootIndexes []int, until activity.Time) (starts []activity.Start, _ error) {
	if err := f.loadReferences(ctx, rootIndexes[0]); err != nil {
		return nil, err
	}
	source, err := f.newSource(ctx, f.Own.GetSummary().EndTime)
	for index := 0; index < len(rootIndexes) && err == nil; index++ {
		var selected []activity.Start
		selected, err = f.selectStarts(ctx, source, rootIndexes[index], until)
		starts = append(starts, selected...)
	}
	return starts, err
}

// OpenCausalSet implements inspect.Analyzer.OpenOverlappingRuns. Closing the result closes the finder.
func (f *Finder) OpenCausalSet(ctx context.Context, overlap inspect.Overlap) (*inspect.CombinedRuns, error) {
	processes, own := f.Own.ListProcesses(), recording.Part{Recording: f.Own}
	f.suspectPeer = overlap.SuspectPeer
	starts, err := f.selectForScripts(ctx, []int{findRoot(processes, processes[overlap.ProcessIndex].Key.Script)},
		activity.NewTime(overlap.End))
	if err != nil {
		return nil, err
	}
	parts, err := f.openParts(ctx, slices.Concat(starts, f.lastUsers))
	if err != nil {
		return nil, err
	}
	hasOtherRun := slices.ContainsFunc(parts, func(part recording.Part) bool { return part.Recording != nil && part.Recording != f.Own })
	if hasOtherRun && countEvents(own) > overlap.MaxEventCount/2 && f.Own.GetSummary().ScriptCount > 1 {
		own.Scripts, own.KeepsIndexes = []event.ScriptID{processes[overlap.ProcessIndex].Key.Script}, true
		f.omitLargeRun(processes[overlap.ProcessIndex].Script.Run)
	}
	combined := &inspect.CombinedRuns{Close: f.Close}
	parts, combined.SkippedRuns = f.limitParts(parts, overlap.MaxEventCount-min(countEvents(own), overlap.MaxEventCount))
	for _, part := range parts {
		combined.Runs = appendRun(combined.Runs, part)
	}
	if combined.Omissions = f.omissions.ListClauses(); len(parts) > 0 {
		combined.Analyzer, err = f.analyzeParts(ctx, append([]recording.Part{own}, parts...), 1)
	}
	for index := 0; index < len(f.remoteMembers) && combined.Analyzer != nil; index++ {
		if rootIndex := findRoot(combined.Analyzer.Processes, f.remoteMembers[index].Script); rootIndex >= 0 {
			combined.RemoteStarts = append(combined.RemoteStarts,
				inspect.RemoteStart{ProcessIndex: rootIndex, Peer: removeHost(f.remoteMembers[index].SessionPeer)})
		}
	}
	return combined, err
}

// OpenExportedParts returns the scripts of other runs in the causal sets of the failures of Own: those that the stores have saved,
// and those that they would save now. It adds the nearest passing starts of the first failure.
// They are sorted by start time, and stay open until Close.
func (f *Finder) OpenExportedParts(ctx context.Context, maxEventCount uint64) ([]recording.Part, error) {
	if len(f.Own.Runs) > 1 { // a combination is already what its user has selected
		return nil, nil
	}
	starts, isMarked := f.listSavedStarts(ctx)
	summarizer := f.newSummarizer(f.Own)
	rootIndexes := slices.DeleteFunc(summarizer.ListScripts(), func(rootIndex int) bool {
		return !isMarked && summarizer.DescribeStart(rootIndex).Outcome != activity.OutcomeFailed
	})
	if len(rootIndexes) == 0 {
		return nil, nil
	}
	f.suspectPeer = causes.AllPeers
	selected, err := f.selectForScripts(ctx, rootIndexes[:min(len(rootIndexes), maxExportedFailureCount)], 0)
	if err != nil {
		return nil, err
	}
	passing, err := f.listPassingStarts(ctx, new(summarizer.DescribeStart(rootIndexes[0])), exportedPassingCount)
	if err != nil {
		return nil, err
	}
	passing = slices.DeleteFunc(passing[:min(len(passing), exportedPassingCount)], func(start activity.Start) bool {
		return start.Run == f.Own.Runs[0] || start.AccessCount > maxExportedPassingAccessCount
	})
	parts, err := f.openParts(ctx, removeRepeatedScripts(slices.Concat(starts, selected, passing, f.lastUsers)))
	parts, _ = f.limitParts(parts, maxEventCount)
	sortByStartTime(parts)
	return parts, err
}

// sortByStartTime takes parts of one script each.
func sortByStartTime(parts []recording.Part) {
	getStartTime := func(part recording.Part) time.Time {
		processes := part.Recording.ListProcesses()
		return processes[findRoot(processes, part.Scripts[0])].Script.StartTime
	}
	slices.SortStableFunc(parts, func(a, b recording.Part) int { return getStartTime(a).Compare(getStartTime(b)) })
}

func removeRepeatedScripts(starts []activity.Start) (distinct []activity.Start) {
	for _, start := range starts {
		if !slices.ContainsFunc(distinct, func(other activity.Start) bool { return other.Script == start.Script }) {
			distinct = append(distinct, start)
		}
	}
	return distinct
}

func (f *Finder) listSavedStarts(ctx context.Context) (starts []activity.Start, isMarked bool) {
	run, err := f.Catalog.GetOptions().Client.GetRun(ctx, f.Own.Runs[0])
	if err != nil {
		f.addOmissions(activity.OmissionNoAnswer)
		return nil, false
	}
	for _, member := range causes.ListSavedMembers(run) {
		if start := (activity.Start{Run: string(member.Run), Script: member.Script}); member.IsLastUser {
			f.lastUsers = append(f.lastUsers, start)
		} else {
			starts = append(starts, start)
		}
	}
	return starts, recording.CountMarks(run) > 0
}
