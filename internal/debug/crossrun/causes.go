package crossrun

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/summarize"
	"reprise/internal/analysis/traffic"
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
)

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
	f.references = f.getOwnSummarizer().DeriveReferences(rootIndex, clockOffset)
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
	options := summarize.Options{NeedsMessage: true, Message: subject.Message, References: f.references}
	options.IsNeeded = newMessageFilter(subject.Message)
	if !subject.Until.IsZero() {
		options.Until = activity.NewTime(subject.Until)
	}
	if f.OwnIndex == nil || summarizer.DescribeStart(rootIndex).AccessCount <= maxWholeAccessCount {
		options.Resources = f.Own.GetContent().Manifest.Resources
		return summarizer.SummarizeScript(ctx, rootIndex, options)
	}
	var sections []causal.Section
	for index := range processes {
		if processes[index].Key.Script == processes[rootIndex].Key.Script {
			sections = append(sections, f.OwnIndex.ListSections(index)...)
		}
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

// newMessageFilter selects the uses whose target ends with a word of message. An audit may read more keys than a
// summary holds, and then report one of the first.
func newMessageFilter(message string) func(*activity.Use) bool {
	isInMessage := map[uint32]bool{}
	activity.VisitTokens(message, func(token uint32) bool {
		isInMessage[token] = true
		return true
	})
	return func(use *activity.Use) (isNamed bool) {
		activity.VisitTokens(use.Target, func(token uint32) bool {
			isNamed = isInMessage[token]
			return true
		})
		return isNamed
	}
}

const omissionLongScript activity.Omission = "only the last requests of the script were looked up"

// selectStarts follows loadReferences. It returns the causal set of a script of Own, with the best start first.
func (f *Finder) selectStarts(
	ctx context.Context, source activity.Source, rootIndex int, subject inspect.CausalSubject,
) ([]activity.Start, error) {
	summary, err := f.summarizeSubject(ctx, rootIndex, subject)
	if err != nil {
		return nil, err
	}
	options := causes.Options{DecodedRuns: slices.Clone(f.Own.Runs), SuspectPeer: subject.SuspectPeer}
	if !subject.Until.IsZero() {
		options.Until = activity.NewTime(subject.Until).Add(summary.ClockOffset)
	}
	for _, process := range f.Own.ListProcesses() {
		if process.Parent == event.NoParent {
			options.KnownScripts = append(options.KnownScripts, process.Key.Script)
		}
	}
	selection, err := causes.Select(ctx, source, summary, options)
	if err != nil {
		return nil, err
	}
	for _, member := range selection.Members {
		if member.NeedsDecoding && !slices.Contains(options.DecodedRuns, member.Run) &&
			len(options.DecodedRuns) < len(f.Own.Runs)+maxDecodedRunCount {
			options.DecodedRuns = append(options.DecodedRuns, member.Run)
			if err := f.decodeLargeRun(ctx, &member.Start, newSubjectFilter(summary)); err != nil {
				return nil, err
			}
		}
	}
	if len(options.DecodedRuns) > len(f.Own.Runs) {
		if selection, err = causes.Select(ctx, source, summary, options); err != nil {
			return nil, err
		}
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
	f.noteLostHosts(ctx, period)
	return starts, nil
}

// selectForScripts returns the results of selectStarts for rootIndexes, which are not empty, each start once.
func (f *Finder) selectForScripts(
	ctx context.Context, rootIndexes []int, subject inspect.CausalSubject,
) (starts []activity.Start, _ error) {
	if err := f.loadReferences(ctx, rootIndexes[0]); err != nil {
		return nil, err
	}
	source, err := f.newSource(ctx, f.Own.GetSummary().EndTime)
	for index := 0; index < len(rootIndexes) && err == nil; index++ {
		var selected []activity.Start
		selected, err = f.selectStarts(ctx, source, rootIndexes[index], subject)
		for _, start := range selected {
			if !slices.ContainsFunc(starts, func(other activity.Start) bool { return other.Script == start.Script }) {
				starts = append(starts, start)
			}
		}
	}
	return starts, err
}

// OpenCausalSet implements inspect.Analyzer.OpenCausalSet. Closing the result closes the finder.
func (f *Finder) OpenCausalSet(ctx context.Context, subject inspect.CausalSubject) (*inspect.CombinedRuns, error) {
	processes, own := f.Own.ListProcesses(), recording.Part{Recording: f.Own}
	script := processes[subject.ProcessIndex].Script
	starts, err := f.selectForScripts(ctx, []int{findRoot(processes, script.ID)}, subject)
	if err != nil {
		return nil, err
	}
	// The combination needs an index of its own, whose time grows with its size.
	maxOwnEventCount := min(subject.MaxEventCount/2, recording.MaxWholePartEventCount)
	if len(starts) > 0 && own.CountEvents() > maxOwnEventCount {
		own.Scripts, own.KeepsIndexes = []event.ScriptID{script.ID}, true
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

// OpenExportedParts returns the scripts of other runs in the causal sets of the failures of Own. They are sorted by
// start time, and stay open until Close.
func (f *Finder) OpenExportedParts(ctx context.Context, maxEventCount uint64) ([]recording.Part, error) {
	if len(f.Own.Runs) > 1 { // a combination is already what its user has selected
		return nil, nil
	}
	summarizer := f.getOwnSummarizer()
	rootIndexes := slices.DeleteFunc(summarizer.ListScripts(), func(rootIndex int) bool {
		return summarizer.DescribeStart(rootIndex).Outcome != activity.OutcomeFailed
	})
	if len(rootIndexes) == 0 {
		return nil, nil
	}
	starts, err := f.selectForScripts(ctx, rootIndexes[:min(len(rootIndexes), maxExportedFailureCount)],
		inspect.CausalSubject{})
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
