package crossrun

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/summarize"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

// maxDecodedRunCount bounds the large runs that are decoded for one question.
const maxDecodedRunCount = 8

// loadReferences makes all that the finder summarizes use the clock that the stores have used for a script of Own.
// Without stores that is the clock of its host. It also waits until the stores have indexed what they have saved.
func (f *Finder) loadReferences(ctx context.Context, rootIndex int) error {
	f.beginSearch(ctx)
	start := f.getOwnSummarizer().DescribeStart(rootIndex)
	always := activity.Interval{End: activity.MaxTime}
	lookups := []activity.Lookup{{Term: activity.NewCorrectedTerm(start.Script), Interval: always, Limit: 1}}
	query := activity.Query{Lookups: lookups, Until: activity.NewTime(f.Own.GetSummary().EndTime)}
	result, err := currentSource{f.getStores(), f}.RunQuery(ctx, &query)
	if err != nil {
		return err
	}
	var clockOffset time.Duration
	for _, row := range result.Matches[0].Rows {
		clockOffset = row.Start.GetWallTime().Sub(start.Lifetime.Start.GetWallTime())
	}
	f.References = f.getOwnSummarizer().DeriveReferences(rootIndex, clockOffset)
	return nil
}

func (f *Finder) getOwnSummarizer() *summarize.Summarizer {
	if f.ownSummarizer == nil {
		f.ownSummarizer = f.newSummarizer(f.Own)
	}
	return f.ownSummarizer
}

// summarizeSubject decodes only the last sections of a long script if there is an OwnIndex, so that the time of a
// search does not depend on its length.
func (f *Finder) summarizeSubject(
	ctx context.Context, rootIndex int, subject inspect.CausalSubject,
) (*activity.Summary, error) {
	summarizer, processes := f.getOwnSummarizer(), f.Own.ListProcesses()
	options := summarize.Options{NeedsMessage: true, Message: subject.Message, References: f.References}
	if !subject.Until.IsZero() {
		options.Until = activity.NewTime(subject.Until)
	}
	if f.OwnIndex == nil || summarizer.DescribeStart(rootIndex).AccessCount <= maxWholeAccessCount {
		options.Resources = f.Own.GetContent().Manifest.Resources
		return summarizer.SummarizeScript(ctx, rootIndex, options)
	}
	var tokens []uint32 // the output is not read
	activity.VisitTokens(subject.Message, func(token uint32) bool {
		tokens = append(tokens, token)
		return true
	})
	options.IsNeeded = summarize.NewTokenFilter(tokens)
	var sections []causal.Section
	for _, index := range summarizer.GetTree().ListFamily(rootIndex) {
		sections = append(sections, f.OwnIndex.ListSections(index)...)
	}
	slices.SortStableFunc(sections, func(a, b causal.Section) int { return cmp.Compare(b.Period, a.Period) })
	isSelected, accessCount := map[causal.Section]bool{}, uint64(0)
	for _, section := range sections {
		if accessCount > maxWholeAccessCount {
			f.addOmissions(omissionLongScript)
			break
		}
		isSelected[section], accessCount = true, accessCount+countAccesses(processes, section)
	}
	return summarizer.SummarizeRequests(rootIndex, options, func(processIndex int, handle func(*traffic.Request)) error {
		return f.OwnIndex.ReadSections(ctx, processIndex, func(section causal.Section) bool { return isSelected[section] },
			handle)
	})
}

const omissionLongScript activity.Omission = "only the last requests of the script were looked up"

// selectCauses is the selection of why, export and retention. It selects again after decoding the large runs that the
// first selection has.
func (f *Finder) selectCauses(
	ctx context.Context, source activity.Source, subject *activity.Summary, options causes.Options,
) (*causes.Selection, error) {
	selection, err := causes.Select(ctx, source, subject, options)
	if err != nil {
		return nil, err
	}
	decoded, ownRunCount := activity.NewMemoryIndex(), len(options.DecodedRuns)
	for _, member := range selection.Members {
		if member.NeedsDecoding && !slices.Contains(options.DecodedRuns, member.Run) &&
			len(options.DecodedRuns) < ownRunCount+maxDecodedRunCount {
			options.DecodedRuns = append(slices.Clip(options.DecodedRuns), member.Run)
			for _, summary := range f.summarizeLargeRun(ctx, &member.Start, newSubjectFilter(subject)) {
				decoded.ReplaceSummary(nil, summary)
			}
		}
	}
	if len(options.DecodedRuns) == ownRunCount || ctx.Err() != nil {
		return selection, ctx.Err()
	}
	return causes.Select(ctx, activity.Sources{decoded, source}, subject, options)
}

// SelectStoredCauses returns the causal set of a start that the stores have indexed as stored. The finder has no Own.
// Successive calls share the runs that they open.
func (f *Finder) SelectStoredCauses(
	ctx context.Context, stored *activity.Summary, options causes.Options,
) (selection *causes.Selection, err error) {
	f.omissions = nil
	subject := stored
	if !stored.IsExactSubject() {
		if subject, err = f.summarizeStoredStart(ctx, &stored.Start); err != nil {
			return nil, err
		}
	}
	if selection, err = f.selectCauses(ctx, f.getStores(), subject, options); err == nil {
		selection.Omissions.Add(f.omissions...)
	}
	return selection, err
}

// summarizeStoredStart makes the run of start the finder's Own.
func (f *Finder) summarizeStoredStart(ctx context.Context, start *activity.Start) (*activity.Summary, error) {
	requirements := recording.SealRequirements{EndsAtFailure: start.Outcome == activity.OutcomeFailed}
	opened := f.openStart(recording.WithSharedSeal(ctx, requirements), start)
	if opened == nil {
		return nil, fmt.Errorf("open script %s of run %q: %s", start.Script, start.Run, f.omissions)
	} else if opened != f.Own {
		f.Own, f.ownSummarizer = opened, nil
	}
	rootIndex := f.getOwnSummarizer().GetTree().GetScriptIndex(findRoot(opened.ListProcesses(), start.Script))
	return f.summarizeSubject(ctx, rootIndex, inspect.CausalSubject{})
}

// selectStarts returns the causal set of the script of Own with summary, with the best start first.
func (f *Finder) selectStarts(
	ctx context.Context, source activity.Source, summary *activity.Summary, subject inspect.CausalSubject,
	isOwnScript map[string]bool,
) ([]activity.Start, error) {
	options := causes.Options{DecodedRuns: f.Own.Runs, SuspectPeer: subject.SuspectPeer, IsOwnScript: isOwnScript}
	if !subject.Until.IsZero() {
		rootIndex := findRoot(f.Own.ListProcesses(), summary.Script)
		options.Until = f.getOwnSummarizer().CorrectTime(rootIndex, activity.NewTime(subject.Until), f.References)
	}
	selection, err := f.selectCauses(ctx, source, summary, options)
	if err != nil {
		return nil, err
	}
	f.addOmissions(selection.Omissions...)
	f.noteExpiry(ctx, summary.Lifetime.Start)
	if len(selection.OmittedRuns) > 0 {
		f.addOmissions(activity.Omission("among the runs that were not opened are " +
			strings.Join(selection.OmittedRuns, ", ")))
	}
	var starts []activity.Start
	period := summary.Lifetime
	for _, member := range selection.Members {
		if member.NeedsDecoding {
			f.addOmissions(activity.OmissionLimit)
		} else {
			starts, period.Start = append(starts, member.Start), min(period.Start, member.Lifetime.Start)
		}
	}
	f.noteUnknownActivity(ctx, source, period)
	return starts, nil
}

// selectForScripts returns the results of selectStarts for rootIndexes, which are not empty, each start once.
func (f *Finder) selectForScripts(
	ctx context.Context, rootIndexes []int, subject inspect.CausalSubject,
) (starts []activity.Start, _ error) {
	if err := f.loadReferences(ctx, rootIndexes[0]); err != nil {
		return nil, err
	}
	summaries, err := parallel.MapSlice(ctx, rootIndexes,
		func(ctx context.Context, rootIndex int) (*activity.Summary, error) {
			return f.summarizeSubject(ctx, rootIndex, subject)
		})
	if err != nil {
		return nil, err
	}
	isOwnScript := map[string]bool{}
	for _, script := range f.Own.GetContent().Manifest.Scripts {
		isOwnScript[activity.NewStartID(0, script.ID).GetScriptPart()] = true
	}
	source, err := f.newSource(ctx, f.Own.GetSummary().EndTime)
	var selections [][]activity.Start
	for index := 0; index < len(summaries) && err == nil; index++ {
		var selected []activity.Start
		selected, err = f.selectStarts(ctx, source, summaries[index], subject, isOwnScript)
		selections = append(selections, selected)
	}
	// The best starts of each script precede the others of any, since a limit of the size drops the last.
	isListed := map[event.ScriptID]bool{}
	for rank := 0; len(selections) > 0; rank++ {
		selections = slices.DeleteFunc(selections, func(selected []activity.Start) bool { return len(selected) <= rank })
		for _, selected := range selections {
			if start := selected[rank]; !isListed[start.Script] {
				starts, isListed[start.Script] = append(starts, start), true
			}
		}
	}
	return starts, err
}

// OpenCausalSet implements inspect.Analyzer.OpenCausalSet. Closing the result closes the finder.
func (f *Finder) OpenCausalSet(ctx context.Context, subject inspect.CausalSubject) (*inspect.CombinedRuns, error) {
	tree, own := f.getOwnSummarizer().GetTree(), recording.Part{Recording: f.Own}
	script := tree.GetScript(subject.ProcessIndex)
	starts, err := f.selectForScripts(ctx, []int{tree.GetScriptIndex(subject.ProcessIndex)}, subject)
	if err != nil {
		return nil, err
	}
	// The combination needs an index of its own, whose time grows with its size.
	maxOwnEventCount := min(subject.MaxEventCount/2, recording.MaxWholePartEventCount)
	if len(starts) > 0 && own.CountEvents() > maxOwnEventCount {
		own.Scripts, own.KeepsIndexes = f.Own.NewScriptPart(script.ID).Scripts, true
		f.omitLargeRun(script.Run)
	}
	combined := &inspect.CombinedRuns{Close: f.Close}
	if own.CountEvents() > maxOwnEventCount {
		for _, start := range starts {
			combined.SkippedRuns = append(combined.SkippedRuns, start.Run)
		}
		starts = nil
	}
	parts, err := f.openParts(ctx, starts)
	if err != nil {
		return nil, err
	}
	parts, skippedRuns := f.limitParts(parts, subject.MaxEventCount-min(own.CountEvents(), subject.MaxEventCount))
	combined.SkippedRuns = append(combined.SkippedRuns, skippedRuns...)
	sortByStartTime(parts)
	for _, part := range parts {
		combined.Runs = appendRun(combined.Runs, part)
	}
	if combined.Omissions = f.omissions.ListClauses(); len(parts) > 0 {
		combined.Analyzer, err = f.analyzeParts(ctx, append([]recording.Part{own}, parts...), 1)
	}
	return combined, err
}

// OpenExportedParts returns the scripts of other runs in the causal sets of the failures of Own, or of all its scripts
// if it is marked. They are sorted by start time, and stay open until Close.
func (f *Finder) OpenExportedParts(ctx context.Context, maxEventCount uint64) ([]recording.Part, error) {
	if len(f.Own.Runs) > 1 { // a combination is already what its user has selected
		return nil, nil
	}
	summarizer, isMarked := f.getOwnSummarizer(), f.Own.IsMarked()
	rootIndexes := slices.DeleteFunc(summarizer.ListScripts(), func(rootIndex int) bool {
		return !isMarked && summarizer.DescribeStart(rootIndex).Outcome != activity.OutcomeFailed
	})
	if len(rootIndexes) == 0 {
		return nil, nil
	}
	starts, err := f.selectForScripts(ctx, rootIndexes, inspect.CausalSubject{SuspectPeer: causes.AllPeers})
	if err != nil {
		return nil, err
	}
	parts, err := f.openParts(ctx, starts)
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
