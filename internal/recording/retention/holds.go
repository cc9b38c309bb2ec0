package retention

// A selection of neighbors depends on all runs that overlap the failure. It is therefore saved, as one recording.Hold in each
// neighbor, before a listing shows it and before an expiry removes any of those runs. A hold is never withdrawn while its owner exists.

import (
	"cmp"
	"context"
	"slices"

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
	return &failure{query, &recording.RunStatus{Name: hold.GetOwnerName()}}
}

// isRedundantHold reports whether one of active, the active holds of run, makes hold unnecessary.
func isRedundantHold(hold *recording.Hold, active []recording.Hold, run *recording.Summary) bool {
	return slices.ContainsFunc(active, func(saved recording.Hold) bool {
		isContained := !hold.Intervals[0].Start.Before(saved.Intervals[0].Start) && !hold.Intervals[0].End.After(saved.Intervals[0].End)
		return saved.GetOwnerName() == hold.GetOwnerName() && (isContained || hold.IsProvisional || !run.HasRepeatedScript)
	})
}

// saveRelatedHolds precedes the expiry of a run. It saves the selection of each failure for which that run was ranked.
func (m *Maintainer) saveRelatedHolds(ctx context.Context, current *index, expiring *entry) (err error) {
	current.visitRelatedFailures(expiring, func(f *rankedFailure, _ []string) {
		if err == nil && !f.isProvisional() {
			err = m.saveHolds(ctx, current, f)
		}
	})
	return cmp.Or(err, current.getError())
}

func (m *Maintainer) saveHolds(ctx context.Context, current *index, f *rankedFailure) error {
	f.holdMutex.Lock()
	defer f.holdMutex.Unlock()
	if f.areHoldsSaved {
		return nil
	}
	hold := f.newHold()
	var names []string
	for name, mayHold := range f.getNeighbors() {
		known := current.findEntry(name)
		if !mayHold || known == nil {
			continue
		}
		active := slices.DeleteFunc(known.Status.Holds, func(saved recording.Hold) bool { return !saved.IsActive(f.owner) })
		if !isRedundantHold(&hold, active, &known.Status.Summary) {
			names = append(names, name)
		}
	}
	err := parallel.RunWithLimit(ctx, len(names), runConcurrency, func(ctx context.Context, index int) error {
		_, err := m.catalog.SaveHold(ctx, names[index], hold)
		return err
	})
	// Only an expiry helps full stores, and no listing has promised what they cannot save.
	if err != nil && m.client.CheckWritable(ctx) != nil {
		err = nil
	}
	f.areHoldsSaved = err == nil
	return err
}

// checkHolds returns the failures of the active holds of run, and the records of those that are no longer active.
// It lists their owners, since a listing may have saved a hold for a failure or a mark that the index has not seen.
func (m *Maintainer) checkHolds(ctx context.Context, current *index, run *quorum.Run) ([]*failure, []quorum.Object, error) {
	var active []*failure
	var released []quorum.Object
	holds, records := recording.ListHolds(run)
	for index := range holds {
		isActive, err := m.isHoldActive(ctx, current, &holds[index])
		if err != nil {
			return nil, nil, err
		}
		if isActive {
			active = append(active, m.newHeldFailure(&holds[index]))
		} else {
			released = append(released, records[index])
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
	return !owner.IsVerified || exists && hold.IsActive(new(recording.DescribeRun(owner))), nil
}

func (i *index) isHoldActive(hold *recording.Hold) bool {
	owner := i.findMember(hold.GetOwnerName())
	return owner != nil && isOwner(owner.HasStreams, owner.IsAlias) && hold.IsActive(&owner.Status)
}
