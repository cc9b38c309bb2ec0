package retention

import (
	"cmp"
	"context"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/quorum"
)

// index is one store's reading of the runs that have a part in its group. It answers searches and says when a run needs a look.
// It is on disk (storage.go), and passes keep it current (queue.go).
type index struct {
	tree    *lsm.Tree
	disk    disk.Disk     // may be nil
	reading chan struct{} // a semaphore for readChanges
	// startedReadCount numbers the calls that have held it, and successfulRead, which it protects, is the last that succeeded.
	startedReadCount atomic.Uint64
	successfulRead   uint64

	// Only the running pass uses these.
	savedState []byte // nil until the index is on disk
	saveTime   time.Time
	pollCursor string

	// mutex protects the remaining fields, and makes the change of an entry atomic.
	mutex     sync.Mutex
	state     indexState
	markCount uint64
	err       error // of the first failed read
	// notices are the topics that have fired in this pass. The slow scan makes up for those that a crash loses.
	notices map[string]bool
	// recent has the queued runs that the quick passes watch. It is nil if there are none of those.
	recent map[string]recentChange
}

func newIndex(tree *lsm.Tree, state indexState, source disk.Disk) *index {
	return &index{tree: tree, disk: source, reading: make(chan struct{}, 1),
		state: state, markCount: rand.Uint64(), notices: map[string]bool{}}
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

// entry is what a store knows of one run.
type entry struct {
	// Status has the latest summary, which may predate Input. Of its Combinations only the IDs are kept.
	Status     recording.RunStatus
	HasSummary bool `json:",omitzero"`
	// SummaryTime is when the summary was computed from the segments. It is zero for that of a seal.
	SummaryTime time.Time `json:",omitzero"`
	HasStreams  bool      `json:",omitzero"`
	Input       recording.Hash
	// Objects changes with the names of the run's objects.
	Objects       uint64
	IDs           []string `json:",omitzero"` // the first digits of those of its recordings
	IsAlias       bool     `json:",omitzero"`
	FailureGroups []string `json:",omitzero"`
	// SavedTime is the earliest time from which the stores may count the retention period of a start, or zero if it is unknown.
	SavedTime time.Time `json:",omitzero"`
	// IsWaiting says that the run needs a look once that period has passed, and RecheckTime, unless it is zero, that it needs one then.
	IsWaiting   bool      `json:",omitzero"`
	RecheckTime time.Time `json:",omitzero"`

	encoded string // as it was read from the index
}

// getFacts returns a value that changes with all that the fate of other runs depends on. e may be nil.
func (e *entry) getFacts() uint64 {
	if e == nil {
		return hashObjects(&quorum.Run{})
	}
	return e.Objects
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

// updateEntry returns the entry that follows known, which may be nil. It is valid even with an error.
// Unless needsSummary is set, a run that is being written is scanned only once a start of it may be due, and then once in each step.
func (m *Maintainer) updateEntry(
	ctx context.Context, known *entry, run *quorum.Run, described *recording.RunStatus, needsSummary bool,
) (_ *entry, err error) {
	next := &entry{HasStreams: len(run.Streams) > 0, Objects: hashObjects(run)}
	for _, id := range recording.ListRecordingIDs(run) {
		next.IDs = append(next.IDs, id.String()[:indexedIDLength])
	}
	_, next.IsAlias = recording.FindAlias(run)
	known = cmp.Or(known, &entry{})
	if next.HasStreams {
		next.Input, next.FailureGroups = recording.HashRun(run),
			slices.Compact(slices.Sorted(maps.Values(recording.ListFailureGroups(run))))
		next.Status, next.HasSummary, next.SummaryTime = known.Status, known.HasSummary, known.SummaryTime
		oldestTime, newestTime := m.getSavedTimes(ctx, run)
		mayBeDue := m.retention > 0 && !oldestTime.IsZero() && oldestTime.Before(m.getTime().Add(-m.minimumRetention))
		if !m.isSummaryUsable(next, described, mayBeDue, needsSummary) {
			err = m.updateSummary(ctx, next, run, described)
		}
		if next.SavedTime = newestTime; m.hasRepetitions(&next.Status.Summary) {
			next.SavedTime = oldestTime
		}
	}
	status := &next.Status
	status.Name, status.IsMarked, status.IsPinned, status.Holds, status.Combinations = run.Name,
		described.IsMarked, described.IsPinned, nil, nil
	for _, combination := range described.Combinations {
		status.Combinations = append(status.Combinations, recording.Summary{Recording: combination.Recording})
	}
	if len(status.MarkedEnds) != recording.CountMarks(run) { // a new summary has none
		status.MarkTimes = recording.MarkTimes{}
		if err == nil && status.NeedsMarkTimes() {
			status.MarkTimes, err = m.catalog.GetMarkTimes(ctx, run)
		}
	}
	return next, err
}

// isSummaryUsable reports whether next may keep the summary of an earlier look.
func (m *Maintainer) isSummaryUsable(next *entry, described *recording.RunStatus, mayBeDue, needsSummary bool) bool {
	isCurrent := next.HasSummary && next.Status.Input == next.Input && !next.Status.IsRunning
	isRecent := next.HasSummary && m.getTime().Sub(next.SummaryTime).Abs() < m.getStep()
	switch {
	case described.IsSealed: // a loss can come and go while the streams do not change
		return isCurrent && next.Status.Recording == described.Recording
	case needsSummary: // one that keeps more than the present one would is good enough
		return isRecent && (isCurrent || next.Status.IsRunning)
	default:
		return isRecent || !mayBeDue
	}
}

func (m *Maintainer) updateSummary(ctx context.Context, next *entry, run *quorum.Run, described *recording.RunStatus) error {
	status, err := *described, error(nil)
	if !status.IsSealed || status.IsTruncated() || status.Version == 0 {
		status, err = m.catalog.SummarizeRun(ctx, run)
	}
	next.Status, next.HasSummary, next.SummaryTime = status, err == nil, time.Time{}
	next.Status.Runs, next.Status.Resources = nil, nil
	if !described.IsSealed {
		next.SummaryTime = m.getTime()
	}
	if err != nil { // searches still find it, it counts as a possible failure, and the next look tries again
		next.Status.IsIncomplete, next.Status.Failures = true, nil
	}
	return err
}

// getSavedTimes returns the earliest times since which two stores may have had the oldest and the newest stream of run. Both
// are zero if unknown.
func (m *Maintainer) getSavedTimes(ctx context.Context, run *quorum.Run) (oldestTime, newestTime time.Time) {
	ages, _ := m.client.FindStreamAges(ctx, run) // there are none after an error
	values := slices.DeleteFunc(slices.Collect(maps.Values(getMaxSavedAges(ages))), func(age time.Duration) bool { return age == 0 })
	if len(values) == 0 {
		return time.Time{}, time.Time{}
	}
	return m.getTime().Add(-slices.Max(values)), m.getTime().Add(-slices.Min(values))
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
