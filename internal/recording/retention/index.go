package retention

import (
	"cmp"
	"context"
	"hash/fnv"
	"io"
	"maps"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// index is one store's reading of all runs, from one complete and verified listing. It is immutable.
type index struct {
	startTime time.Time // of the listing
	entries   map[string]*entry
	neighbors map[string][]*failure
	// isIncomplete says that a run which could not be read may have failed, so that neighbors may lack runs.
	isIncomplete bool
}

// entry is what a store knows of one run.
type entry struct {
	// status has the latest summary, which may predate input.
	status     recording.RunStatus
	hasSummary bool
	// summaryTime is the time before which the run has done nothing that status lacks.
	summaryTime time.Time
	// errorTime is the start of the first listing in a row after which the run could not be summarized, or zero.
	errorTime  time.Time
	hasStreams bool
	input      recording.Hash
	// objects changes with the names of the run's objects.
	objects uint64
	// combinationTime is the start of the listing that first showed status.Combinations.
	combinationTime time.Time

	// hasTimes says that the stores have been asked since when they have the streams that status covers.
	hasTimes    bool
	oldestTime  time.Time
	clockOffset time.Duration
}

// findEntry returns nil if the index, which may be nil too, lacks the run.
func (i *index) findEntry(name string) *entry {
	if i == nil {
		return nil
	}
	return i.entries[name]
}

// updateEntry returns the entry of run for the listing that began at startTime. It is valid even with an error.
//
// An expiry depends only on what happened a retention period ago. A run that is being written is therefore
// scanned four times in that period, and the stores are asked for the age only of a run that may be due or has failed.
func (m *Maintainer) updateEntry(ctx context.Context, previous *index, run *quorum.Run, startTime time.Time) (*entry, error) {
	var next entry
	if known := previous.findEntry(run.Name); known != nil && known.hasStreams {
		next = *known
	} else if previous != nil {
		next.summaryTime = previous.startTime
	}
	described, input := recording.DescribeRun(run), recording.HashRun(run)
	if !slices.EqualFunc(described.Combinations, next.status.Combinations, func(a, b recording.Summary) bool { return a.Recording == b.Recording }) {
		next.combinationTime = startTime
	}
	next.hasStreams, next.input, next.objects = len(run.Streams) > 0, input, hashObjects(run)
	next.status.Name, next.status.IsMarked, next.status.IsPinned, next.status.Combinations = run.Name, described.IsMarked, described.IsPinned, described.Combinations
	switch isCurrent := next.hasSummary && next.status.Input == input && !next.status.IsRunning; {
	case !next.hasStreams:
		return &entry{status: next.status, objects: next.objects}, nil
	case isCurrent:
		next.summaryTime = startTime
	case described.IsSealed || startTime.Sub(next.summaryTime) > m.retention/4:
		status, err := m.catalog.SummarizeRun(ctx, run)
		if err != nil {
			next.errorTime = cmp.Or(next.errorTime, startTime)
			return &next, err
		}
		next.hasTimes = next.hasTimes && status.StartTime.Equal(next.status.StartTime) && !next.status.IsRunning
		next.status, next.hasSummary, next.summaryTime, next.errorTime = status, true, startTime, time.Time{}
	}
	status := &next.status
	isDoubtful := status.StartTime.Before(startTime.Add(-m.retention)) || status.EndTime.After(startTime.Add(maxClockError))
	if next.hasSummary && !next.hasTimes && (isDoubtful || status.IsFailed()) {
		ages, err := m.client.GetStreamAges(ctx, run)
		values, now := slices.DeleteFunc(slices.Collect(maps.Values(ages)), func(age time.Duration) bool { return age == 0 }), m.getTime()
		if err != nil || len(values) == 0 {
			return &next, err
		}
		next.hasTimes, next.oldestTime = true, now.Add(-slices.Max(values))
		if status.Input == input {
			next.clockOffset = now.Add(-slices.Min(values)).Sub(status.EndTime)
		}
	}
	return &next, nil
}

func hashObjects(run *quorum.Run) uint64 {
	digest := fnv.New64a()
	for _, listed := range run.ListObjects() {
		_, _ = io.WriteString(digest, listed.Name)
		_, _ = digest.Write([]byte{byte(listed.Kind), byte(listed.Generation)})
	}
	return digest.Sum64()
}

func (p policy) newIndex(entries map[string]*entry, startTime time.Time) *index {
	var subjects []subject
	var isIncomplete bool
	for _, known := range entries {
		// A run that stays unreadable delays expiry for only one step, or it would fill the disks.
		isBehind := startTime.Sub(known.summaryTime) > p.retention/2
		isIncomplete = isIncomplete || isBehind && startTime.Sub(known.errorTime) <= p.getStep()
		if known.hasSummary {
			subjects = append(subjects, subject{&known.status, known.clockOffset})
		}
	}
	return &index{startTime: startTime, entries: entries, neighbors: p.findNeighbors(subjects), isIncomplete: isIncomplete}
}

// getCombinationState describes a combination that includes the run name. One in which a script had failed keeps its runs for as long as any of them has
// failed. That is known only if an earlier listing showed the combination: this one may have passed the failed run before the failure.
func (i *index) getCombinationState(name string, combination *recording.Summary) (state recording.CombinationState) {
	hasCombination := func(known *entry) bool {
		return known != nil && known.hasStreams && slices.ContainsFunc(known.status.Combinations, func(other recording.Summary) bool { return other.Recording == combination.Recording })
	}
	own := i.findEntry(name)
	if !hasCombination(own) || !own.combinationTime.Before(i.startTime) {
		return recording.CombinationState{KeepsRuns: combination.IsFailedCombination()}
	}
	for _, memberName := range combination.Runs {
		member := i.entries[memberName]
		state.MayBeRemoved = state.MayBeRemoved || !hasCombination(member) || member.status.StartTime.After(combination.EndTime)
		mayHaveFailed := hasCombination(member) && (member.status.IsFailed() || member.summaryTime.Before(own.combinationTime))
		state.KeepsRuns = state.KeepsRuns || combination.IsFailedCombination() && mayHaveFailed
	}
	return state
}

// hashInputs returns whether one of the named runs has no streams, and a hash that changes with their streams.
func (i *index) hashInputs(names []string) (isAnyAbsent bool, hash uint64) {
	digest := fnv.New64a()
	for _, name := range names {
		known := cmp.Or(i.findEntry(name), &entry{})
		_, _ = digest.Write(known.input[:])
		isAnyAbsent = isAnyAbsent || !known.hasStreams
	}
	return isAnyAbsent, digest.Sum64()
}
