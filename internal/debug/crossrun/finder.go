// Package crossrun finds starts of other runs in the index of all starts, and opens them together with a recording.
// It is the one implementation of that for why, export, history and races.
package crossrun

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/summarize"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
)

const (
	// maxIndexWait is how long the stores may take to index what they have just saved.
	maxIndexWait    = 3 * time.Second
	openConcurrency = 16
	// maxLocalAccessCount bounds what is decoded of the imports and of the recordings in an export file, which have no
	// index.
	maxLocalAccessCount = 3_000_000
)

// Finder serves one question. It owns all that it opens, until Close.
type Finder struct {
	Catalog *recording.Catalog
	// Own is the recording that the command has opened, or nil.
	Own *recording.Recording
	// OwnIndex is the causal index of Own, or nil.
	OwnIndex  *causal.Index
	Config    infer.Config
	Formatter display.Formatter
	// References are the clocks of the stores for SelectStoredCauses. Any other method derives them from Own.
	References summarize.References

	// local has the starts that this host has summarized.
	local         activity.Index
	ownSummarizer *summarize.Summarizer
	// searchTime precedes the first query.
	searchTime time.Time

	mutex     sync.Mutex
	omissions activity.Omissions
	// recordings are the open ones, by each of their runs.
	recordings map[string][]*recording.Recording
	closers    []func() error
	// indexes has the result of openIndex, and wholeSummaries that of summarizeLargeRun if it is the same for any filter.
	indexes        map[*recording.Recording]*causal.Index
	wholeSummaries map[*recording.Recording][]*activity.Summary
}

// Close closes all that the finder has opened.
func (f *Finder) Close() (err error) {
	for _, closer := range slices.Backward(f.closers) {
		err = errors.Join(err, closer())
	}
	f.closers = nil
	return err
}

// GetOmissions returns the reasons for which the results so far may be incomplete.
func (f *Finder) GetOmissions() activity.Omissions { return f.omissions }

func (f *Finder) addOmissions(added ...activity.Omission) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.omissions.Add(added...)
}

func (f *Finder) addCloser(closer func() error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closers = append(f.closers, closer)
}

func (f *Finder) addRecording(opened *recording.Recording) {
	f.addCloser(opened.Close)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.recordings == nil {
		f.recordings = map[string][]*recording.Recording{}
	}
	for _, run := range opened.Runs {
		f.recordings[run] = append(f.recordings[run], opened)
	}
}

// findRoot returns the index of the first process of a script, or -1.
func findRoot(processes []event.Process, script event.ScriptID) int {
	return slices.IndexFunc(processes, func(process event.Process) bool { return process.Key.Script == script })
}

// findRecording returns nil unless Own or an open recording has the start.
func (f *Finder) findRecording(start *activity.Start) *recording.Recording {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, opened := range append([]*recording.Recording{f.Own}, f.recordings[start.Run]...) {
		if opened != nil && findRoot(opened.ListProcesses(), start.Script) >= 0 {
			return opened
		}
	}
	return nil
}

// openParts returns a part for each of starts. That of a start which cannot be read has no Recording.
func (f *Finder) openParts(ctx context.Context, starts []activity.Start) ([]recording.Part, error) {
	parts, indexesByRun := make([]recording.Part, len(starts)), map[string][]int{}
	for index := range starts {
		indexesByRun[starts[index].Run] = append(indexesByRun[starts[index].Run], index)
	}
	groups := slices.Collect(maps.Values(indexesByRun))
	return parts, parallel.RunWithLimit(ctx, len(groups), openConcurrency,
		func(ctx context.Context, groupIndex int) error {
			for _, index := range groups[groupIndex] {
				parts[index] = f.openStart(ctx, &starts[index]).NewScriptPart(starts[index].Script)
			}
			return nil
		})
}

// openStart returns nil, and adds an omission, if the start cannot be read.
func (f *Finder) openStart(ctx context.Context, start *activity.Start) *recording.Recording {
	if opened := f.findRecording(start); opened != nil {
		return opened
	}
	opened, err := f.Catalog.OpenOtherRun(ctx, f.Own, start.Run, func(processes []event.Process) bool {
		return findRoot(processes, start.Script) >= 0
	})
	switch {
	case errors.Is(err, recording.ErrNotFound):
		f.addOmissions(activity.OmissionExpired)
	case err != nil:
		f.addOmissions(activity.OmissionUnreadable)
	default:
		f.addRecording(opened)
	}
	return opened
}

func (f *Finder) newSummarizer(opened *recording.Recording) *summarize.Summarizer {
	services, _ := f.Config.ListServices() // infer.LoadConfig has validated them
	return summarize.New(opened, services)
}

// summarizeRecording returns nil, and adds an omission, if opened cannot be read.
func (f *Finder) summarizeRecording(
	ctx context.Context, opened *recording.Recording, options summarize.Options,
) []*activity.Summary {
	summarizer := f.newSummarizer(opened)
	options.References = f.References
	if len(summarizer.ListScripts()) == 1 {
		options.Resources = opened.GetContent().Manifest.Resources
	}
	summaries, err := parallel.MapSlice(ctx, summarizer.ListScripts(),
		func(ctx context.Context, rootIndex int) (*activity.Summary, error) {
			return summarizer.SummarizeScript(ctx, rootIndex, options)
		})
	if err != nil {
		f.addOmissions(activity.OmissionUnreadable)
		return nil
	}
	return summaries
}

func (f *Finder) addSummaries(summaries []*activity.Summary) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, summary := range summaries {
		f.local.ReplaceSummary(nil, summary)
	}
}

// beginSearch sets searchTime once, after the agent of this host has saved what its scripts have done.
func (f *Finder) beginSearch(ctx context.Context) {
	if f.searchTime.IsZero() {
		f.Catalog.FlushAgent(ctx)
		f.searchTime = time.Now()
	}
}

// newSource returns the source of the starts in the stores, in the file of Own, and in the imports that are nearest to
// moment.
func (f *Finder) newSource(ctx context.Context, moment time.Time) (activity.Source, error) {
	f.beginSearch(ctx)
	f.local = activity.NewMemoryIndex()
	if f.Own != nil && f.Own.GetSummary().IsCheckAttempt() { // it shared nothing with any other run
		return f.local, nil
	}
	imported := slices.DeleteFunc(f.Catalog.ListImported(), recording.LocalRecording.IsCheckAttempt)
	slices.SortStableFunc(imported, func(a, b recording.LocalRecording) int {
		return int(a.EndTime.Sub(moment).Abs() - b.EndTime.Sub(moment).Abs())
	})
	var accessCount uint64
	recordings := slices.DeleteFunc(append(f.Own.ListAttached(), imported...), func(local recording.LocalRecording) bool {
		if f.Own != nil && event.Hash(local.Recording) == f.Own.ID {
			return true
		} else if accessCount+local.AccessCount > maxLocalAccessCount {
			f.addOmissions(activity.OmissionLimit)
			return true
		}
		accessCount += local.AccessCount
		return false
	})
	err := parallel.RunWithLimit(ctx, len(recordings), openConcurrency, func(ctx context.Context, index int) error {
		opened, err := recordings[index].Open(ctx)
		if err != nil {
			f.addOmissions(activity.OmissionUnreadable)
			return nil
		}
		f.addRecording(opened)
		f.addSummaries(f.summarizeRecording(ctx, opened, summarize.Options{}))
		return ctx.Err()
	})
	return currentSource{activity.Sources{f.local, f.getStores()}, f}, err
}

// currentSource makes each query of a search wait for what was saved before that began, since any store may answer it.
// It adds an omission to finder if a group fails, or if its store still lacks some of that.
type currentSource struct {
	source activity.Source
	finder *Finder
}

// RunQuery implements activity.Source.
func (s currentSource) RunQuery(ctx context.Context, query *activity.Query) (*activity.Result, error) {
	waiting := *query
	waiting.MinAge, waiting.MaxWait = time.Since(s.finder.searchTime), maxIndexWait
	if waiting.NeedsGrowingRuns = true; s.finder.Own != nil {
		waiting.KnownRuns = s.finder.Own.Runs
	}
	if slices.Contains(s.finder.GetOmissions(), activity.OmissionUnindexed) { // one timeout is enough
		waiting.MaxWait = 0
	}
	result, err := s.source.RunQuery(ctx, &waiting)
	if err != nil {
		return nil, err
	}
	s.finder.addOmissions(result.Omissions.Without(activity.OmissionLimit)...)
	return result, nil
}

func (f *Finder) getStores() causes.Stores {
	return causes.Stores{Client: f.Catalog.GetOptions().Client}
}

// noteExpiry adds an omission if passing runs from since on may have expired.
func (f *Finder) noteExpiry(ctx context.Context, since activity.Time) {
	if f.Catalog.GetOptions().Client == nil {
		return
	}
	if period := f.Catalog.FetchMinRetention(ctx); period > 0 && time.Since(since.GetWallTime()) > period {
		f.addOmissions(activity.OmissionExpired)
	}
}

// noteUnknownActivity adds an omission if scripts may have made calls in period that no store has.
func (f *Finder) noteUnknownActivity(ctx context.Context, source activity.Source, period activity.Interval) {
	if runs := f.listRunsWithLostCalls(ctx, source, period); len(runs) > 0 {
		f.addOmissions(activity.Omission("calls of that time may be missing in runs such as " + strings.Join(runs, ", ")))
	}
	start, end := period.Start.GetWallTime(), min(period.End, activity.NewTime(time.Now())).GetWallTime()
	if hosts := f.Catalog.FormatLostHosts(ctx, recording.Interval{Start: start, End: end}); hosts != "" {
		f.addOmissions(activity.Omission("these hosts may have run unknown scripts: " + hosts))
	}
}

// listRunsWithLostCalls returns the latest few of the other runs with a start that a fault may have hidden in period.
func (f *Finder) listRunsWithLostCalls(
	ctx context.Context, source activity.Source, period activity.Interval,
) (runs []string) {
	// No store knows for how long a script went on after a refusal, or after the last of its saved events.
	const assumedDuration, maxRunCount, maxRowCount = 10 * time.Minute, 3, 256
	period.Start = period.Start.Add(-assumedDuration)
	lookup := activity.Lookup{Term: activity.LostCallsTerm, Interval: period, Limit: maxRowCount}
	result, err := source.RunQuery(ctx, &activity.Query{Lookups: []activity.Lookup{lookup}, Until: period.End})
	if err != nil {
		f.addOmissions(activity.OmissionNoAnswer)
		return nil
	}
	for _, row := range result.Matches[0].Rows {
		isOwn := f.Own != nil && slices.Contains(f.Own.Runs, row.Target)
		if !isOwn && len(runs) < maxRunCount && !slices.Contains(runs, row.Target) {
			runs = append(runs, row.Target)
		}
	}
	return runs
}

// fetchStarts returns those of ids that source has, in the same order. It adds an omission if one is missing.
func (f *Finder) fetchStarts(
	ctx context.Context, source activity.Source, ids []activity.StartID,
) (starts []activity.Start, _ error) {
	var query activity.Query
	for _, id := range ids {
		query.Until = max(query.Until, id.GetStartTime())
		query.Fetches = append(query.Fetches, activity.Fetch{ID: id})
	}
	result, err := source.RunQuery(ctx, &query)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if summary := result.Summaries[id]; summary != nil {
			starts = append(starts, summary.Start)
		} else {
			f.addOmissions(activity.OmissionUnreadable)
		}
	}
	return starts, nil
}

// limitParts returns the first of parts that fit into maxEventCount, and the runs of the others. It omits those of Own.
func (f *Finder) limitParts(
	parts []recording.Part, maxEventCount uint64,
) (included []recording.Part, skippedRuns []string) {
	for _, part := range parts {
		if part.Recording == nil || part.Recording == f.Own {
			continue
		}
		if eventCount := part.CountEvents(); eventCount <= maxEventCount {
			included, maxEventCount = append(included, part), maxEventCount-eventCount
		} else {
			skippedRuns = appendRun(skippedRuns, part)
			f.addOmissions(activity.OmissionLimit)
		}
	}
	return included, skippedRuns
}

// appendRun adds the run of the first script of part, unless runs has it.
func appendRun(runs []string, part recording.Part) []string {
	processes := part.Recording.ListProcesses()
	if run := processes[findRoot(processes, part.Scripts[0])].Script.Run; !slices.Contains(runs, run) {
		return append(runs, run)
	}
	return runs
}

// analyzeParts combines parts as recording.Catalog.CombineParts does, and indexes the result.
func (f *Finder) analyzeParts(ctx context.Context, parts []recording.Part, plainCount int) (*inspect.Analyzer, error) {
	combined, err := f.Catalog.CombineParts(recording.MergeParts(parts), plainCount)
	if err != nil {
		return nil, err
	}
	f.addCloser(combined.Close)
	options := causal.Options{Config: f.Config, Runs: combined.Runs}
	if options.CacheDirectory, err = combined.GetCacheDirectory(); err != nil {
		return nil, err
	}
	engine, err := inspect.NewEngine(ctx, combined, f.Formatter)
	if err != nil {
		return nil, err
	}
	index, err := causal.Open(ctx, combined, options)
	if err != nil {
		return nil, err
	}
	f.addCloser(index.Close)
	return inspect.NewAnalyzer(engine, index), nil
}
