package retention

// A selection of neighbors depends on all runs that overlap the failure. It is therefore saved, as one recording.Hold in each
// neighbor, before a listing shows it and before an expiry removes any of those runs. A hold is never withdrawn while its owner exists.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/recording"
	"reprise/internal/recording/related"
	"reprise/internal/storage/quorum"
)

// isOwner reports whether a name that has objects stands for a run. One without streams may get them back from a backup.
func isOwner(hasStreams, isAlias bool) bool { return hasStreams || !isAlias }

// newHeldFailure returns the failure that hold stands for.
func (p policy) newHeldFailure(hold *recording.Hold) *failure {
	query := related.Query{Footprint: related.NewUnknownFootprint(), Intervals: hold.Intervals, Margin: p.getOverlapMargin()}
	return &failure{Query: query, owner: &recording.RunStatus{Name: hold.GetOwnerName()}}
}

// isRedundantHold reports whether one of active, the active holds of run, makes hold unnecessary.
func isRedundantHold(hold *recording.Hold, active []recording.Hold, run *recording.Summary) bool {
	return slices.ContainsFunc(active, func(saved recording.Hold) bool {
		if saved.IsCausal { // it keeps only one start of a reused name
			return false
		}
		isContained := !hold.Intervals[0].Start.Before(saved.Intervals[0].Start) && !hold.Intervals[0].End.After(saved.Intervals[0].End)
		return saved.GetOwnerName() == hold.GetOwnerName() && (isContained || hold.IsProvisional || !run.HasRepeatedScript)
	})
}

// saveRelatedHolds precedes the expiry of a run. It saves the selection of each failure for which that run was ranked.
func (m *Maintainer) saveRelatedHolds(ctx context.Context, current *index, expiring *entry) error {
	var unsaved []*rankedFailure
	isUnsaved := func(f *rankedFailure) bool { return !f.areHoldsSaved.Load() && !f.isProvisional() }
	current.relations.runTask(func() {
		current.visitRelatedFailures(expiring, isUnsaved, func(f *rankedFailure, _ []string) { unsaved = append(unsaved, f) })
	})
	if len(unsaved) == 0 {
		return current.getError()
	}
	return cmp.Or(m.saveHolds(ctx, current, unsaved), current.getError())
}

// holdSchedule says when saveDueHolds saves the selections of a failed run.
type holdSchedule struct {
	// Key changes with each failure and mark, and ChangeTime is when this store saw that.
	Key        string
	ChangeTime time.Time
	// DueTime is zero after the last selection.
	DueTime time.Time `json:",omitzero"`
}

// saveDueHolds saves the selections of a failed run without waiting for an expiry, since the loss of one group can take all that says what it used.
// It starts once the runs within the margin have ended, and repeats at doubling intervals for the neighbors that run longer.
func (m *Maintainer) saveDueHolds(ctx context.Context, current *index, look runLook) error {
	status, schedule, now := &look.next.Status, look.next.HoldSchedule, m.getTime()
	if m.retention == 0 || !look.next.HasSummary || !status.IsFailed() || len(m.client.GetGroups()) == 1 {
		return nil
	}
	if key := fmt.Sprint(getFailureKey(status), " ", recording.CountMarks(look.run)); key != schedule.Key {
		dueTime := now.Add(2 * m.getOverlapMargin())
		schedule = holdSchedule{key, now, getEarlier(dueTime, cmp.Or(schedule.DueTime, dueTime))}
	}
	if !schedule.DueTime.IsZero() && !now.Before(schedule.DueTime) && current.isUsable() {
		if look.rank == 0 {
			failures := slices.DeleteFunc(slices.Clone(current.loadFailures(status.Name, time.Now())), (*rankedFailure).isProvisional)
			if err := m.saveHolds(ctx, current, failures); err != nil {
				return m.classifyError(look.notes, err)
			}
		}
		if schedule.DueTime = now.Add(now.Sub(schedule.ChangeTime)); now.Sub(schedule.ChangeTime) > m.retention {
			schedule.DueTime = time.Time{}
		}
	}
	previous := *look.next
	look.next.HoldSchedule = schedule
	current.replaceEntry(status.Name, &previous, look.next)
	return nil
}

// saveHolds writes one record to each neighbor of failures. After an outage, hundreds of failures select the same runs.
func (m *Maintainer) saveHolds(ctx context.Context, current *index, failures []*rankedFailure) error {
	if err := m.holdSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.holdSemaphore.Release(1)
	failures = slices.DeleteFunc(failures, func(f *rankedFailure) bool { return f.areHoldsSaved.Load() })
	failuresByNeighbor := map[string][]*rankedFailure{}
	for _, f := range failures {
		for name, mayHold := range f.getNeighbors() {
			if mayHold {
				failuresByNeighbor[name] = append(failuresByNeighbor[name], f)
			}
		}
	}
	names := slices.Sorted(maps.Keys(failuresByNeighbor))
	err := parallel.RunWithLimit(ctx, len(names), runConcurrency, func(ctx context.Context, index int) error {
		name := names[index]
		holds := listMissingHolds(current.findEntry(name), failuresByNeighbor[name])
		if len(holds) == 0 {
			return nil
		}
		isConfirmed, err := m.catalog.SaveHolds(ctx, name, holds)
		if err == nil && !isConfirmed { // the next pass selects again
			return fmt.Errorf("hold run %q: %w", name, quorum.ErrRunChanged)
		}
		return err
	})
	if err != nil {
		// Only an expiry helps full stores, and no listing has promised what they cannot save.
		if m.client.CheckWritable(ctx) == nil || !m.client.AreAllGroupsFull() {
			return err
		}
	}
	for _, f := range failures {
		f.areHoldsSaved.Store(true)
	}
	return nil
}

// listMissingHolds returns the holds of failures that neighbor lacks, or none if it is nil.
func listMissingHolds(neighbor *entry, failures []*rankedFailure) (missing []recording.Hold) {
	if neighbor == nil {
		return nil
	}
	holdsByOwner := map[string][]recording.Hold{}
	for _, saved := range neighbor.Status.Holds {
		holdsByOwner[saved.GetOwnerName()] = append(holdsByOwner[saved.GetOwnerName()], saved)
	}
	for _, f := range failures {
		active := slices.DeleteFunc(holdsByOwner[f.owner.Name], func(saved recording.Hold) bool { return !saved.IsActive(f.owner) })
		if hold := f.newHold(); !isRedundantHold(&hold, active, &neighbor.Status.Summary) {
			active, missing = append(active, hold), append(missing, hold)
		}
		holdsByOwner[f.owner.Name] = active
	}
	return missing
}

// checkHolds returns the failures of the active holds of run, and the records that have no active hold.
// It lists their owners, since a listing may have saved a hold for a failure or a mark that the index has not seen.
func (m *Maintainer) checkHolds(ctx context.Context, current *index, run *quorum.Run) ([]*failure, []quorum.Object, error) {
	var active []*failure
	var released []quorum.Object
	for _, record := range recording.ListHoldRecords(run) {
		previousCount := len(active)
		for _, hold := range record.Holds {
			isActive, err := m.isHoldActive(ctx, current, &hold)
			if err != nil {
				return nil, nil, err
			}
			if isActive {
				active = append(active, m.newHeldFailure(&hold))
			}
		}
		if len(active) == previousCount {
			released = append(released, record.Object)
		}
	}
	return active, released, nil
}

func (m *Maintainer) isHoldActive(ctx context.Context, current *index, hold *recording.Hold) (bool, error) {
	if current.isHoldActive(hold) {
		return true, nil
	}
	owner, err := m.client.GetRun(ctx, hold.GetOwnerName())
	if err != nil {
		return false, err
	}
	_, isAlias := recording.FindAlias(owner)
	exists := len(owner.ListObjects()) > 0 && isOwner(len(owner.Streams) > 0, isAlias)
	status := recording.DescribeRun(owner)
	isReleased := current.isHoldReleased(hold) && !status.IsMarked && !status.HasFailed
	return !owner.IsVerified || exists && hold.IsActive(&status) && !isReleased, nil
}

func (i *index) isHoldActive(hold *recording.Hold) bool {
	owner := i.findMember(hold.GetOwnerName())
	return owner != nil && isOwner(owner.HasStreams, owner.IsAlias) && hold.IsActive(&owner.Status) &&
		!i.isHoldReleased(hold)
}
