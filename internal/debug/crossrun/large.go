package crossrun

// The stores summarize a large run from its segment headers alone. Its follower has already decoded it into a causal
// index, also while it runs, so this file takes the exact uses that a question needs from that.

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/summarize"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

const (
	// maxWholeAccessCount is the size up to which such a run is decoded whole, and maxSectionAccessCount bounds what is
	// decoded of a larger one.
	maxWholeAccessCount, maxSectionAccessCount = 100_000, 4_000_000
	// maxUnindexedAccessCount is the size up to which this host builds the causal index if no store has.
	maxUnindexedAccessCount = 20_000_000
)

// useFilter says what a question needs of a large run.
type useFilter struct {
	activity.Interval
	isNeeded func(*activity.Use) bool
	// needsLastUses also selects, for each target, its last uses before the interval.
	needsLastUses bool
}

func removeHost(peer string) string {
	address, _, _ := strings.Cut(strings.TrimPrefix(peer, "@"), "@")
	return address
}

// newSubjectFilter selects the writes of what subject has used, and all requests to the peers that it has waited for or
// not understood.
func newSubjectFilter(subject *activity.Summary) useFilter {
	isUsed, isSuspectPeer := map[string]bool{}, map[string]bool{}
	var prefixes []string
	for _, use := range subject.Uses {
		switch {
		case use.Kind == activity.KindKey:
			isUsed[use.Target] = true
		case use.Kind == activity.KindRange && !slices.Contains(prefixes, use.Target):
			prefixes = append(prefixes, use.Target)
		case use.HasFlag(activity.FlagOpaque | activity.FlagRefused):
			isSuspectPeer[removeHost(use.Peer)] = true
		}
	}
	return useFilter{subject.Lifetime, func(use *activity.Use) bool {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(use.Target, prefix) }
		isInRange := func(own activity.Use) bool {
			return own.Kind == activity.KindKey && strings.HasPrefix(own.Target, use.Target)
		}
		return isSuspectPeer[removeHost(use.Peer)] || use.WriteTime != 0 &&
			(isUsed[use.Target] || slices.ContainsFunc(prefixes, hasPrefix) ||
				use.Kind == activity.KindRange && slices.ContainsFunc(subject.Uses, isInRange))
	}, true}
}

func (f *Finder) omitLargeRun(run string) {
	f.addOmissions(activity.Omission("the run " + run + " is too large to be searched whole with others"))
}

// summarizeLargeRun returns the exact summaries of the run of a start with coarse uses, as far as filter needs them.
// It adds an omission for what it cannot read. Its calls must not overlap.
func (f *Finder) summarizeLargeRun(ctx context.Context, start *activity.Start, filter useFilter) []*activity.Summary {
	opened := f.openStart(ctx, start)
	options := summarize.Options{IsNeeded: filter.isNeeded, References: f.References}
	if opened == nil {
		return nil
	} else if opened.GetSummary().AccessCount <= maxWholeAccessCount {
		return f.summarizeWholeRun(ctx, opened, options)
	}
	search, isComplete := &sectionSearch{opened: opened, useFilter: filter}, false
	var summaries []*activity.Summary
	var err error
	if search.index, err = f.openIndex(ctx, opened, maxUnindexedAccessCount); search.index != nil {
		isComplete, err = search.findSections(ctx)
	}
	if err == nil {
		summaries, err = f.summarizeSections(ctx, search, options)
	}
	if err != nil {
		f.addOmissions(activity.OmissionUnreadable)
		return nil
	} else if !isComplete {
		f.omitLargeRun(start.Run)
	}
	return summaries
}

func (f *Finder) summarizeWholeRun(
	ctx context.Context, opened *recording.Recording, options summarize.Options,
) []*activity.Summary {
	if summaries := f.wholeSummaries[opened]; summaries != nil {
		return summaries
	}
	summaries := f.summarizeRecording(ctx, opened, options)
	if !slices.ContainsFunc(summaries, (*activity.Summary).HasCoarseUses) {
		if f.wholeSummaries == nil {
			f.wholeSummaries = map[*recording.Recording][]*activity.Summary{}
		}
		f.wholeSummaries[opened] = summaries
	}
	return summaries
}

// openIndex returns the causal index of opened, or nil if no store has it and opened exceeds maxBuiltAccessCount.
func (f *Finder) openIndex(
	ctx context.Context, opened *recording.Recording, maxBuiltAccessCount uint64,
) (index *causal.Index, err error) {
	if index := f.indexes[opened]; index != nil {
		return index, nil
	}
	options := causal.Options{Config: f.Config, Runs: opened.Runs, OpenPublished: opened.OpenPublishedFile}
	if opened.GetSummary().AccessCount > maxBuiltAccessCount {
		if _, err := opened.OpenPublishedFile(ctx, options.GetFileName()); err != nil {
			return nil, nil
		}
	}
	if options.CacheDirectory, err = opened.GetCacheDirectory(); err != nil {
		return nil, err
	} else if index, err = causal.Open(ctx, opened, options); err != nil {
		return nil, err
	}
	if f.addCloser(index.Close); f.indexes == nil {
		f.indexes = map[*recording.Recording]*causal.Index{}
	}
	f.indexes[opened] = index
	return index, nil
}

// sectionSearch selects the sections of a run from the keys in its causal index.
type sectionSearch struct {
	useFilter
	opened     *recording.Recording
	index      *causal.Index
	isSelected map[causal.Section]bool
}

// readAccessTime returns when a process entered an access.
func (s *sectionSearch) readAccessTime(
	ctx context.Context, processIndex int, accessNumber uint64,
) (activity.Time, error) {
	reader, err := s.opened.OpenEventsAt(ctx, processIndex, accessNumber)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	for {
		events, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		if index := slices.IndexFunc(events, func(e event.Event) bool {
			return e.Access >= max(accessNumber,
				1)
		}); index >= 0 {
			return activity.NewTime(access.NewClock(s.opened,
				s.opened.ListProcesses()[processIndex].Script).GetWallTime(events[index].Time)), nil
		}
	}
}

// findPeriods returns the first and the last period that may have a request during the interval.
func (s *sectionSearch) findPeriods(ctx context.Context) (first, last int, err error) {
	longest := map[int]causal.Section{} // by period
	for processIndex := range s.opened.ListProcesses() {
		for _, section := range s.index.ListSections(processIndex) {
			if other := longest[section.Period]; section.LastAccess-section.FirstAccess >= other.LastAccess-other.FirstAccess {
				longest[section.Period] = section
			}
		}
	}
	periods := append(slices.Sorted(maps.Keys(longest)), s.index.CountPeriods()-1)
	countPeriodsUntil := func(limit activity.Time) int {
		return sort.Search(len(longest), func(index int) bool {
			moment, readErr := s.readAccessTime(ctx, longest[periods[index]].Process, longest[periods[index]].LastAccess)
			err = errors.Join(err, readErr)
			return moment > limit
		})
	}
	first, last = periods[max(countPeriodsUntil(s.Start)-1, 0)], periods[min(countPeriodsUntil(s.End)+1, len(longest))]
	return first, last, err
}

func countAccesses(processes []event.Process, section causal.Section) uint64 {
	lastAccess := min(section.LastAccess, recording.GetLastAccess(&processes[section.Process]))
	return lastAccess - min(section.FirstAccess, lastAccess)
}

// findSections reads the periods from the last to the first, and reports whether it has stayed within its limit.
func (s *sectionSearch) findSections(ctx context.Context) (isComplete bool, _ error) {
	first, last, err := s.findPeriods(ctx)
	if err != nil {
		return false, err
	}
	peers, lastPeriods, accessCount := map[uint64]string{}, map[[2]string]int{}, uint64(0)
	for _, component := range s.index.ListComponents() {
		peers[component.ChannelID] = append(slices.Clone(component.Addresses), component.Name)[0]
	}
	s.isSelected = map[causal.Section]bool{}
	for period := last; period >= first || s.needsLastUses && period >= 0; period-- {
		sections, err := s.index.FindSections(period, func(channelID uint64, footprint *protocol.Operation) bool {
			use := summarize.DescribeFootprint(peers[channelID], footprint)
			key := [2]string{use.Peer, use.Target}
			if !s.isNeeded(&use) || period < first && (use.WriteTime == 0 || lastPeriods[key] > period) {
				return false
			} else if period < first {
				lastPeriods[key] = period
			}
			return true
		})
		for _, section := range sections {
			accessCount += countAccesses(s.opened.ListProcesses(), section)
			if accessCount > maxSectionAccessCount {
				return false, err
			}
			s.isSelected[section] = true
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (f *Finder) summarizeSections(
	ctx context.Context, search *sectionSearch, options summarize.Options,
) ([]*activity.Summary, error) {
	summarizer, isRoot := f.newSummarizer(search.opened), map[int]bool{}
	for section := range search.isSelected {
		isRoot[summarizer.GetTree().GetScriptIndex(section.Process)] = true
	}
	return parallel.MapSlice(ctx, slices.Sorted(maps.Keys(isRoot)),
		func(ctx context.Context, rootIndex int) (*activity.Summary, error) {
			return summarizer.SummarizeRequests(rootIndex, options, func(processIndex int, handle func(*traffic.Request)) error {
				return search.index.ReadSections(ctx, processIndex,
					func(section causal.Section) bool { return search.isSelected[section] }, handle)
			})
		})
}
