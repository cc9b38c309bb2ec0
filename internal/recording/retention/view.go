package retention

import (
	"cmp"
	"context"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// view is what the decisions on one batch of listed runs know of other runs: the members of their combinations, and the
// owners of their holds. Those may be in any group. It lists each once, and later than the batch, so no decision rests on the index.
type view struct {
	*Maintainer
	ctx     context.Context // of the batch; the callbacks of package recording take none
	current *index
	// deadline is the time before which a start must have been saved to expire.
	deadline time.Time

	loading                     chan struct{}     // a semaphore for members and memberNames, which is held during requests
	members                     map[string]*entry // nil for a run that does not exist
	memberNames                 map[recording.Hash][]string
	polledTopics, failureGroups sync.Map
	holdOwners                  sync.Map // of func() *holdOwner, by name
}

// unknownMember stands for a run that could not be listed. It keeps whatever depends on it.
var unknownMember = &entry{HasStreams: true}

func (m *Maintainer) newView(ctx context.Context, current *index, deadline time.Time) *view {
	return &view{
		Maintainer: m, ctx: ctx, current: current, deadline: deadline, loading: make(chan struct{}, 1),
		members: map[string]*entry{}, memberNames: map[recording.Hash][]string{},
	}
}

// loadMembers returns the entry of each of names.
func (v *view) loadMembers(names ...string) []*entry {
	if len(names) == 0 {
		return nil
	}
	v.loading <- struct{}{}
	defer func() { <-v.loading }()
	var missing []string
	for _, name := range names {
		if _, isLoaded := v.members[name]; !isLoaded {
			missing, v.members[name] = append(missing, name), unknownMember
		}
	}
	slices.Sort(missing)
	_ = v.client.ScanNamedRuns(v.ctx, missing, recording.ListedPrefixes, v.addMembers) // the others stay unknown
	members := make([]*entry, len(names))
	for index, name := range names {
		members[index] = v.members[name]
	}
	return members
}

func (v *view) addMembers(runs []*quorum.Run, _ bool) {
	entries := make([]*entry, len(runs))
	_ = parallel.RunWithLimit(context.Background(), len(runs), runConcurrency, func(_ context.Context, index int) error {
		if run := runs[index]; !run.IsVerified {
			entries[index] = unknownMember
		} else if run.HasObjects() {
			entries[index], _ = v.describeRun(v.ctx, run) // without a summary it may have failed
		}
		return nil
	})
	for index, run := range runs {
		v.members[run.Name] = entries[index]
	}
}

// describeRun returns an entry with which run can be judged, also if it is not sealed.
func (v *view) describeRun(ctx context.Context, run *quorum.Run) (*entry, error) {
	return v.updateEntry(ctx, v.current.findEntry(run.Name), run, new(recording.DescribeRun(run)), true)
}

// isOwner reports whether a name that has objects stands for a run. One without streams may get them back from a backup.
func (e *entry) isOwner() bool { return e != nil && (e.HasStreams || !e.IsAlias) }

func listOwnerNames(holds []recording.Hold) (names []string) {
	for _, hold := range holds {
		names = append(names, hold.GetOwnerName())
	}
	return names
}

// selectActiveHolds returns the holds whose owners have failed, or still may. A hold is never withdrawn while its owner exists.
func (v *view) selectActiveHolds(holds []recording.Hold) (active []recording.Hold) {
	for index, owner := range v.loadMembers(listOwnerNames(holds)...) {
		if owner.isOwner() && holds[index].IsActive(&owner.Status) {
			active = append(active, holds[index])
		}
	}
	return active
}

// listMembers returns the names of the runs of a combination, or nil if they cannot be found.
// If its summary omits some, those are the ones that still have it.
func (v *view) listMembers(combination *recording.Summary) []string {
	if combination.OmittedRunCount == 0 {
		return combination.Runs
	}
	id := combination.Recording
	v.loading <- struct{}{}
	candidates, isLoaded := v.memberNames[id]
	if !isLoaded {
		candidates, _ = v.catalog.FindMemberNames(v.ctx, combination) // nil after an error
		v.memberNames[id] = candidates
	}
	<-v.loading
	return candidates
}

// getCombinationState describes a combination that includes the run name. It keeps its runs for as long as any of them may have failed.
func (v *view) getCombinationState(name string, combination *recording.Summary) (state recording.CombinationState) {
	if len(combination.Runs) == 1 {
		own := v.loadMembers(name)[0]
		return recording.CombinationState{KeepsRuns: own == nil || own.Status.MayHaveFailed()}
	}
	members := v.loadMembers(v.listMembers(combination)...)
	if len(members) == 0 || slices.Contains(members, unknownMember) {
		return recording.CombinationState{KeepsRuns: true}
	}
	state.MayBeRemoved = len(members) < len(combination.Runs)+combination.OmittedRunCount
	state.HasAllRuns, state.KeptUntil = !state.MayBeRemoved, combination.EndTime
	for _, member := range members {
		hasCombination := member != nil && member.HasStreams && member.Status.HasCombination(combination.Recording)
		if hasCombination && member.Status.MayHaveFailed() {
			state.KeepsRuns, state.KeptUntil = true, extendToFirstFailure(state.KeptUntil, &member.Status)
		}
		state.HasAllRuns = state.HasAllRuns && hasCombination
		state.MayBeRemoved = state.MayBeRemoved || !hasCombination || member.Status.StartTime.After(combination.EndTime)
		// A lost group may have had the failure of a run, or its summary of the combination.
		state.KeepsRuns = state.KeepsRuns || member.isOwner() && (!member.HasStreams || member.Status.HasLostData)
	}
	return state
}

// extendToFirstFailure returns the latest of keptUntil, the end of the marked starts and that of the first failure of run.
// Zero means that it is unknown.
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

func (v *view) newKeepsRunsTest(name string) func(*recording.Summary) bool {
	return func(combination *recording.Summary) bool { return v.getCombinationState(name, combination).KeepsRuns }
}

// hashInputs returns whether one of the named runs has no streams, and a hash that changes with their streams.
func (v *view) hashInputs(names []string) (isAnyAbsent bool, hash uint64) {
	digest := fnv.New64a()
	for _, member := range v.loadMembers(names...) {
		member = cmp.Or(member, &entry{})
		_, _ = digest.Write(member.Input[:])
		isAnyAbsent = isAnyAbsent || !member.HasStreams
	}
	return isAnyAbsent, digest.Sum64()
}

// watchRuns has the run watcher queued when one of the named runs, which fire topic, changes. It fails if one is unknown.
func (v *view) watchRuns(watcher, topic string, names []string) (isWatching bool) {
	members := v.loadMembers(names...)
	if len(members) == 0 || slices.Contains(members, unknownMember) {
		return false
	}
	v.current.addWatcher(topic, watcher)
	if !v.client.HasHadSeveralGroups() {
		return true
	}
	if _, isPolled := v.polledTopics.LoadOrStore(topic, true); !isPolled {
		for index, member := range members {
			v.current.addPoll(names[index], topic, member.getFacts())
		}
	}
	return true
}
