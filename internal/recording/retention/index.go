package retention

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/quorum"
)

// index is one store's reading of all runs, each from a verified listing. It is on disk (storage.go), and passes keep it current (queue.go).
type index struct {
	policy
	tree    *lsm.Tree
	disk    disk.Disk     // may be nil
	reading chan struct{} // a semaphore for readChanges
	// startedReadCount numbers the calls that have held it, and successfulRead, which it protects, is the last that succeeded.
	startedReadCount atomic.Uint64
	successfulRead   uint64

	// runCache and failureCache are of the keys with timePrefix and failurePrefix, or nil after a change of those.
	runCache, failureCache atomic.Pointer[related.CachedIndex]
	relations              relationBudget
	// blockage is nil unless the stores refuse saves, and nothing else can expire.
	blockage atomic.Pointer[blockage]

	// Only the running pass uses these.
	savedState []byte // nil until the index is on disk
	saveTime   time.Time

	// mutex protects the remaining fields, and makes the change of an entry atomic.
	mutex     sync.Mutex
	state     indexState
	markCount uint64
	err       error // of the first failed read
	// completeTime is the start of the latest pass that left no change unread, or zero.
	completeTime time.Time
	// isIncomplete says that a run which could not be read may have failed, so that its neighbors are unknown.
	isIncomplete bool
	failures     map[string]loadedFailures
	members      map[string]*entry // those that findMember has read in this pass
	memberNames  map[recording.Hash][]string
}

func newIndex(tree *lsm.Tree, state indexState, source disk.Disk, rules policy) *index {
	return &index{
		policy: rules, tree: tree, disk: source, reading: make(chan struct{}, 1), state: state, markCount: rand.Uint64(),
		failures: map[string]loadedFailures{}, members: map[string]*entry{}, memberNames: map[recording.Hash][]string{},
	}
}

func (i *index) noteError(err error) {
	if err != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.err = cmp.Or(i.err, err)
	}
}

func (i *index) getError() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.err
}

func (i *index) getState() indexState { return i.changeState(func(*indexState) {}) }

func (i *index) changeState(change func(*indexState)) indexState {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change(&i.state)
	return i.state
}

func (i *index) getCompleteTime() time.Time {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.completeTime
}

// isUsable reports whether an expiry may rest on the index.
func (i *index) isUsable() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.err == nil && !i.completeTime.IsZero() && !i.isIncomplete
}

func (i *index) finishPass(startTime time.Time, isComplete, hasUnreadableRun bool) {
	hasDeferredRuns := i.relations.reset()
	i.runCache.Store(nil)
	i.failureCache.Store(nil)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isComplete {
		i.completeTime, i.isIncomplete = startTime, hasUnreadableRun
	}
	clear(i.members)
	clear(i.memberNames)
	maps.DeleteFunc(i.failures, func(_ string, loaded loadedFailures) bool {
		return !hasDeferredRuns && time.Since(loaded.loadTime) > i.getStep()
	})
}

// entry is what a store knows of one run.
type entry struct {
	// Status has the latest summary, which may predate Input. Of its Combinations only the IDs are kept.
	Status     recording.RunStatus
	HasSummary bool `json:",omitzero"`
	// IsCurrent says that the summary is final and covers Input. It then lacks nothing as of index.completeTime.
	IsCurrent bool `json:",omitzero"`
	// SummaryTime is otherwise the time before which the run has done nothing that Status lacks.
	SummaryTime time.Time `json:",omitzero"`
	// PreviousStartTime is Status.StartTime before its oldest starts last went, or zero.
	PreviousStartTime time.Time `json:",omitzero"`
	// SubjectTime is when getSubject last changed.
	SubjectTime time.Time `json:",omitzero"`
	// ErrorTime is the start of the first pass in a row in which the run could not be summarized, or zero.
	ErrorTime  time.Time `json:",omitzero"`
	HasStreams bool      `json:",omitzero"`
	Input      recording.Hash
	// Objects changes with the names of the run's objects.
	Objects uint64
	// CombinationTime is the start of the pass that first showed Status.Combinations and KeptCombinations.
	CombinationTime  time.Time        `json:",omitzero"`
	KeptCombinations []recording.Hash `json:",omitzero"`
	IDs              []string         `json:",omitzero"` // the first digits of those of its recordings
	IsAlias          bool             `json:",omitzero"`
	// RevivalTime is when the run was first seen with revived starts (revived_starts.go), or zero.
	RevivalTime time.Time `json:",omitzero"`
	// RestoreDeadline is until when its restored garbage is kept (revived_starts.go), or zero.
	RestoreDeadline time.Time `json:",omitzero"`
	// MinExpiryTime is until when the restore of another group may show that the run is kept (revived_starts.go), or zero.
	MinExpiryTime time.Time `json:",omitzero"`
	// EvictableBytes is the result of recording.EstimateEvictableBytes.
	EvictableBytes map[string]uint64 `json:",omitzero"`
	// DueTime is when it next needs a look, or zero.
	DueTime time.Time `json:",omitzero"`

	// HasTimes says that the stores have been asked since when they have the streams that Status covers.
	HasTimes    bool          `json:",omitzero"`
	NeedsTimes  bool          `json:",omitzero"` // they have not answered
	OldestTime  time.Time     `json:",omitzero"`
	ClockOffset time.Duration `json:",omitzero"` // 0 within related.MaxClockError
	// SavedLifetime is that of related.Entry.
	SavedLifetime recording.Interval `json:",omitzero"`
	// HasPartialTimes says that a store has not answered. OldestTime may then be too early, and the next look asks again.
	HasPartialTimes bool `json:",omitzero"`
	// SkewedFailures is that of related.Entry, as of the failures that getFailureKey described as FailureKey.
	SkewedFailures []recording.Interval `json:",omitzero"`
	FailureKey     string               `json:",omitzero"`
	// HoldSchedule is zero unless the run has failed in a fleet of several groups.
	HoldSchedule holdSchedule `json:",omitzero"`
}

func (e *entry) getSubject() related.Entry {
	return related.Entry{RunStatus: &e.Status, ClockOffset: e.ClockOffset, SavedLifetime: e.SavedLifetime, SkewedFailures: e.SkewedFailures}
}

func (e *entry) isFailure() bool { return e.HasSummary && hasFailures(&e.Status) }

// getFacts returns a value that changes with all that the fate of other runs depends on. e may be nil.
func (e *entry) getFacts() string {
	if e == nil {
		return ""
	}
	input := e.Input
	if !e.IsCurrent && e.HasStreams { // it changes in each pass
		input = recording.Hash{}
	}
	return fmt.Sprint(input, e.Status.Input, e.SummaryTime.UnixNano(), e.SubjectTime.UnixNano(), e.HasStreams, e.isFailure(), e.Status.IsMarked, e.Status.MarkTimes, e.SkewedFailures, e.Status.MayHaveFailed(), e.listTopics())
}

// listTopics returns what the watchers of a run watch. e may be nil.
func (e *entry) listTopics() (topics []string) {
	if e == nil {
		return nil
	}
	for _, combination := range e.Status.Combinations {
		topics = append(topics, getCombinationTopic(combination.Recording))
	}
	return append(topics, getRunTopic(e.Status.Name))
}

// getSummaryTime returns the time before which the run has done nothing that its summary lacks.
func (i *index) getSummaryTime(known *entry) time.Time {
	if known.IsCurrent {
		return i.getCompleteTime()
	}
	return known.SummaryTime
}

// findMember is findEntry for a run that many others ask for: a member of a combination, or the owner of a hold.
func (i *index) findMember(name string) *entry {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	known, isRead := i.members[name]
	if !isRead {
		var err error
		known, err = i.readEntry(name)
		i.members[name], i.err = known, cmp.Or(i.err, err)
	}
	return known
}

// updateEntry returns the entry that follows known, which may be nil, for a listing after startTime. It is valid even with an error.
//
// An expiry depends only on what happened a retention period ago. A run that is being written is therefore
// scanned four times in that period, and the stores are asked for the age only of a run that has failed,
// or that may be due in this store's group, which isOwn says.
func (m *Maintainer) updateEntry(
	ctx context.Context, current *index, known *entry, run *quorum.Run, startTime time.Time, isOwn bool,
) (*entry, error) {
	next := &entry{SummaryTime: current.getCompleteTime()}
	if known != nil && known.HasStreams {
		*next = *known
		next.SummaryTime, next.IsCurrent, next.DueTime = current.getSummaryTime(known), false, time.Time{}
	}
	if known != nil {
		next.RestoreDeadline = known.RestoreDeadline
	}
	described := recording.DescribeRun(run)
	var combinations []recording.Summary
	for _, combination := range described.Combinations {
		combinations = append(combinations, recording.Summary{Recording: combination.Recording})
	}
	keptIDs := recording.ListKeptCombinations(run)
	if !slices.Equal(keptIDs, next.KeptCombinations) || !slices.EqualFunc(combinations, next.Status.Combinations, func(a, b recording.Summary) bool { return a.Recording == b.Recording }) {
		next.CombinationTime, next.KeptCombinations = startTime, keptIDs
	}
	next.HasStreams, next.Input, next.Objects, next.IDs = len(run.Streams) > 0, recording.HashRun(run), hashObjects(run), nil
	for _, id := range recording.ListRecordingIDs(run) {
		next.IDs = append(next.IDs, id.String()[:indexedIDLength])
	}
	_, next.IsAlias = recording.FindAlias(run)
	var err error
	if next.HasStreams {
		err = m.updateSummary(ctx, next, run, &described, startTime)
		m.updateMinExpiryTime(known, next, run)
	} else {
		*next = entry{Objects: next.Objects, IDs: next.IDs, RestoreDeadline: next.RestoreDeadline, IsAlias: next.IsAlias}
	}
	next.Status.Name, next.Status.IsMarked, next.Status.IsPinned, next.Status.Combinations = run.Name, described.IsMarked, described.IsPinned, combinations
	next.Status.Holds, next.EvictableBytes = described.Holds, recording.EstimateEvictableBytes(run)
	if err == nil && (isOwn || hasFailures(&next.Status)) {
		err = cmp.Or(m.updateTimes(ctx, next, run, startTime), m.updateSkewedFailures(ctx, next, run), m.updateRevivalTime(ctx, next, run))
	}
	if len(next.Status.MarkedEnds) != recording.CountMarks(run) { // a new summary has none
		next.Status.MarkTimes = recording.MarkTimes{}
		if err == nil && needsMarkedEnds(&next.Status) {
			next.Status.MarkTimes, err = m.catalog.GetMarkTimes(ctx, run)
		}
		if err != nil && known != nil && len(known.Status.MarkedEnds) == recording.CountMarks(run) {
			next.Status.MarkTimes = known.Status.MarkTimes
		}
	}
	if next.HasSummary && (known == nil || known.getSubject().Encode() != next.getSubject().Encode()) {
		next.SubjectTime = time.Now()
	}
	return next, err
}

func (m *Maintainer) updateSummary(
	ctx context.Context, next *entry, run *quorum.Run, described *recording.RunStatus, startTime time.Time,
) error {
	isSealed := described.IsSealed
	isCurrent := func() bool {
		hasSameLoss := !isSealed || next.Status.HasLostData == described.HasLostData // which can change while the streams do not
		return next.HasSummary && next.Status.Input == next.Input && !next.Status.IsRunning && hasSameLoss
	}
	if !isCurrent() && (isSealed || startTime.Sub(next.SummaryTime) > m.getMinRetention()/4) {
		status, err := m.catalog.SummarizeRun(ctx, run)
		if err != nil {
			if next.ErrorTime = cmp.Or(next.ErrorTime, startTime); isSealed && status.IsFailed() {
				// Without the manifest, it may have shared something with any run, at any time. The zero Input makes each pass try again.
				status.Input, status.Runs, status.Failures, status.Resources = recording.Hash{}, nil, nil, []resource.Use{resource.Any}
				next.Status, next.HasSummary = status, true
			}
			return err
		}
		next.HasTimes = next.HasTimes && status.StartTime.Equal(next.Status.StartTime) && !next.Status.IsRunning
		if next.HasSummary && status.StartTime.After(next.Status.StartTime) {
			next.PreviousStartTime = next.Status.StartTime
		}
		next.Status, next.HasSummary, next.SummaryTime, next.ErrorTime = status, true, startTime, time.Time{}
		if next.Status.Runs = nil; !next.HasTimes {
			next.OldestTime = time.Time{}
		}
	}
	if next.IsCurrent = isCurrent(); next.IsCurrent {
		next.SummaryTime = time.Time{}
	}
	return nil
}

// needsTimes reports whether the age and the clock offset of a run matter yet.
func (p policy) needsTimes(status *recording.RunStatus, now time.Time) bool {
	mayBeDue := p.retention > 0 && status.StartTime.Before(now.Add(-p.getMinRetention()))
	return mayBeDue || status.EndTime.After(now.Add(related.MaxClockError)) || status.IsFailed()
}

func (m *Maintainer) updateTimes(ctx context.Context, next *entry, run *quorum.Run, startTime time.Time) error {
	status := &next.Status
	next.NeedsTimes = false
	if !next.HasSummary || next.HasTimes && !next.HasPartialTimes || !m.needsTimes(status, startTime) {
		return nil
	}
	ages, err := m.client.GetListedStreamAges(ctx, run)
	values, now := slices.DeleteFunc(slices.Collect(maps.Values(getMaxSavedAges(ages))), func(age time.Duration) bool { return age == 0 }), m.getTime()
	if err != nil || len(values) == 0 {
		next.NeedsTimes = true
		return err
	}
	next.HasTimes, next.HasPartialTimes, next.OldestTime = true, !ages.IsComplete, now.Add(-slices.Max(values))
	if status.Input == next.Input {
		next.ClockOffset = computeClockOffset(ages, status.EndTime, now)
		next.SavedLifetime = related.ComputeSavedLifetime(&status.Summary, slices.Collect(maps.Values(ages.Highest)), now, m.getOverlapMargin())
	}
	return nil
}

// getFailureKey returns a text that changes with each new failure of a run, or "" if it has none.
func getFailureKey(status *recording.RunStatus) string {
	switch last := len(status.Failures) - 1; {
	case !status.HasFailed && !status.HasLostHost:
		return ""
	case last >= 0:
		return fmt.Sprint(last, status.Failures[0].End.UnixNano(), status.Failures[last].End.UnixNano())
	default:
		return status.Input.String()
	}
}

// updateSkewedFailures finds the failed starts during or after which their host's clock was set.
func (m *Maintainer) updateSkewedFailures(ctx context.Context, next *entry, run *quorum.Run) error {
	key := getFailureKey(&next.Status)
	if key == "" || key == next.FailureKey {
		return nil
	}
	ages, err := m.client.GetStreamAges(ctx, run)
	if err != nil {
		return err
	}
	starts, err := m.catalog.ListFailedStarts(ctx, run, ages, m.getTime())
	if err != nil {
		return err
	}
	next.SkewedFailures, next.FailureKey = nil, key
	for _, start := range starts {
		wasWrong := start.Saved.Start.Sub(start.HostStartTime).Abs() > related.MaxClockError
		corrected := recording.Interval{Start: start.HostStartTime.Add(next.ClockOffset), End: start.HostEndTime.Add(next.ClockOffset)}
		isCovered := max(corrected.Start.Sub(start.Saved.Start), start.Saved.End.Sub(corrected.End)) <= related.MaxClockError
		// A later start may change ClockOffset.
		if wasWrong && (!isCovered || next.Status.HasRepeatedScript) || start.HostEndTime.Before(start.HostStartTime) {
			next.SkewedFailures = append(next.SkewedFailures, start.Saved)
		}
	}
	return nil
}

// computeClockOffset returns subject.clockOffset from ages that are not empty. It goes by the oldest
// copy, since one that a store has fetched from a peer, as after the loss of its disk, is younger than the run.
func computeClockOffset(ages quorum.StreamAges, endTime, now time.Time) time.Duration {
	offset := now.Add(-slices.Min(slices.Collect(maps.Values(ages.Highest)))).Sub(endTime)
	if offset.Abs() <= related.MaxClockError {
		return 0
	}
	return offset
}

// getMaxSavedAges returns the highest values that ages.Saved can have once all stores answer.
func getMaxSavedAges(ages quorum.StreamAges) map[string]time.Duration {
	if ages.IsComplete {
		return ages.Saved
	}
	return ages.Highest
}

func hashObjects(run *quorum.Run) uint64 {
	digest := fnv.New64a()
	for _, listed := range run.ListObjects() {
		_, _ = io.WriteString(digest, listed.Name)
		_, _ = digest.Write([]byte{byte(listed.Kind), byte(listed.Generation)})
	}
	return digest.Sum64()
}

// listMembers returns the names of the runs of a combination. If its summary omits some, those are the ones that still have it.
func (i *index) listMembers(combination *recording.Summary) []string {
	if combination.OmittedRunCount == 0 {
		return combination.Runs
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	id := combination.Recording
	if i.memberNames[id] == nil {
		names := slices.Clone(combination.Runs)
		err := scanTerms(i.tree, idPrefix, id.String()[:indexedIDLength], matchesAll, getInterval(&recording.Filter{}), func(name string) { names = append(names, name) })
		slices.Sort(names)
		i.memberNames[id], i.err = slices.Compact(names), cmp.Or(i.err, err)
	}
	return i.memberNames[id]
}

// getCombinationState describes a combination that includes the run name. It keeps its runs for as long as any of them may have
// failed. That can be excluded only if an earlier pass showed the combination: the last one may have passed the failed run before the failure.
func (i *index) getCombinationState(name string, combination *recording.Summary) (state recording.CombinationState) {
	hasCombination := func(known *entry) bool {
		return known != nil && known.HasStreams && known.Status.HasCombination(combination.Recording)
	}
	own := i.findMember(name)
	if len(combination.Runs) == 1 {
		return recording.CombinationState{KeepsRuns: own == nil || own.Status.MayHaveFailed()}
	}
	if !hasCombination(own) || !own.CombinationTime.Before(i.getCompleteTime()) {
		return recording.CombinationState{KeepsRuns: true}
	}
	names := i.listMembers(combination)
	state.MayBeRemoved = len(names) < len(combination.Runs)+combination.OmittedRunCount
	state.HasAllRuns, state.KeptUntil = !state.MayBeRemoved, combination.EndTime
	for _, memberName := range names {
		member := i.findMember(memberName)
		state.HasAllRuns = state.HasAllRuns && hasCombination(member)
		if hasCombination(member) && member.Status.MayHaveFailed() {
			state.KeptUntil = extendToFirstFailure(state.KeptUntil, &member.Status)
		}
		state.MayBeRemoved = state.MayBeRemoved || !hasCombination(member) || member.Status.StartTime.After(combination.EndTime)
		state.KeepsRuns = state.KeepsRuns || hasCombination(member) && (member.Status.KeepsCombination(combination.Recording) || i.getSummaryTime(member).Before(own.CombinationTime))
		state.KeepsRuns = state.KeepsRuns || mayHaveLostData(member)
	}
	return state
}

// mayHaveLostData reports whether a lost group may have had the failure of a run, or its summary of a combination. known may be nil.
func mayHaveLostData(known *entry) bool {
	return known != nil && isOwner(known.HasStreams, known.IsAlias) && (!known.HasStreams || known.Status.HasLostData)
}

// extendToFirstFailure returns the latest of keptUntil, the end of the marked starts and that of the first failure of run. Zero means that it is unknown.
func extendToFirstFailure(keptUntil time.Time, run *recording.RunStatus) time.Time {
	markedUntil := slices.MaxFunc(append([]time.Time{{}}, run.MarkedEnds...), time.Time.Compare)
	switch {
	case keptUntil.IsZero() || run.EndTime.IsZero() || run.HasRepeatedScript && run.IsMarked && markedUntil.IsZero():
		return time.Time{}
	case !run.HasRepeatedScript:
		return getLater(keptUntil, run.EndTime)
	case len(run.Failures) > 0:
		return getLater(getLater(keptUntil, markedUntil), run.Failures[0].End)
	default: // it has only a gap or a mark
		return getLater(keptUntil, markedUntil)
	}
}

func (i *index) newKeepsRunsTest(name string) func(*recording.Summary) bool {
	return func(combination *recording.Summary) bool { return i.getCombinationState(name, combination).KeepsRuns }
}

// hashInputs returns whether one of the named runs has no streams, and a hash that changes with their streams.
func (i *index) hashInputs(names []string) (isAnyAbsent bool, hash uint64) {
	digest := fnv.New64a()
	for _, name := range names {
		known := cmp.Or(i.findMember(name), &entry{})
		_, _ = digest.Write(known.Input[:])
		isAnyAbsent = isAnyAbsent || !known.HasStreams
	}
	return isAnyAbsent, digest.Sum64()
}
