package retention

// The result of recording.Catalog.SelectRevivedStarts expires one retention period after a store has first seen it.
// Until then, the restore of another group can complete it.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func (m *Maintainer) updateRevivalTime(ctx context.Context, next *entry, run *quorum.Run) (err error) {
	var objects []quorum.Object
	if m.retention > 0 && (next.Status.HasLostHost || next.Status.HasLostData) {
		if objects, err = m.catalog.SelectRevivedStarts(ctx, run); err != nil {
			return err
		}
	}
	if next.RevivalTime = cmp.Or(next.RevivalTime, m.getTime()); len(objects) == 0 {
		next.RevivalTime = time.Time{}
	}
	return nil
}

// planRevivedExpiry returns the objects of the revived starts of run if they are due. known may be nil.
func (m *Maintainer) planRevivedExpiry(ctx context.Context, known *entry, run *quorum.Run) ([]quorum.Object, error) {
	if known == nil || known.RevivalTime.IsZero() || m.getTime().Sub(known.RevivalTime) < m.retention {
		return nil, nil
	}
	return m.catalog.SelectRevivedStarts(ctx, run)
}

// maxRestoreDuration is how long the restore of one group may precede that of the next.
const maxRestoreDuration = 24 * time.Hour

// computeRestoreDeadline returns the time by which all groups must be restored if the first one was restored now.
func (m *Maintainer) computeRestoreDeadline() time.Time {
	return m.getTime().Add(min(cmp.Or(m.retention, maxRestoreDuration), maxRestoreDuration))
}

// updateMinExpiryTime postpones the expiry of a run whose first start is new to this store, since a backup may have brought it. With three
// groups or more, those that are still empty can have all objects of the owner of a hold, or the run's holds and its witness.
// A run that is being recorded is not due before that time anyway. known may be nil.
func (m *Maintainer) updateMinExpiryTime(known, next *entry, run *quorum.Run) {
	isNew := known == nil || !known.HasStreams || next.Status.StartTime.Before(known.Status.StartTime)
	if !isNew || len(m.client.GetGroups()) <= 2 {
		return
	}
	hasWitness := slices.ContainsFunc(run.Records, func(record quorum.Object) bool { return storerpc.IsWitness(record.Key) })
	if !hasWitness || len(recording.ListHoldRecords(run)) > 0 {
		next.MinExpiryTime = m.computeRestoreDeadline()
	}
}

// saveStreamMarkers omits an old run that only MinExpiryTime keeps.
// With a new witness, a store that sees it later would not postpone its expiry.
func (m *Maintainer) saveStreamMarkers(ctx context.Context, known *entry, run *quorum.Run) error {
	status, now := &known.Status, m.getTime()
	isExpirable := m.retention > 0 && status.IsClean() && !status.IsKept() && len(status.Combinations) == 0 && len(status.Holds) == 0
	if isExpirable && now.Before(known.MinExpiryTime) && now.Sub(getLater(status.EndTime, known.OldestTime)) > m.retention/2 {
		return nil
	}
	return m.catalog.SaveStreamMarkers(ctx, run)
}

// planCollection returns the garbage of run, or else the results of recording.Catalog.SelectRemovedScriptObjects.
// It omits what a backup has brought back until the RestoreDeadline, which it maintains in known: the tombstones that
// justify the removal may go with the restore of the next group.
func (m *Maintainer) planCollection(ctx context.Context, current *index, known *entry, run *quorum.Run) (garbage, remainders []quorum.Object, isPending bool, err error) {
	if garbage, err = m.planGarbage(ctx, current, run); err != nil {
		return nil, nil, false, err
	}
	isRestored, err := m.findRestoredKeys(ctx, garbage)
	if err != nil {
		return nil, nil, false, err
	}
	hasRestored, isPostponed := len(isRestored) > 0, known.RestoreDeadline.IsZero() || m.awaitsRestore(known)
	if garbage = slices.DeleteFunc(garbage, func(listed quorum.Object) bool { return isPostponed && isRestored[listed.Key] }); len(garbage) == 0 {
		remainders, isPending, err = m.catalog.SelectRemovedScriptObjects(ctx, run, current.newKeepsRunsTest(run.Name))
		if err == nil {
			isRestored, err = m.findRestoredKeys(ctx, slices.DeleteFunc(slices.Clone(remainders), func(listed quorum.Object) bool { return listed.Kind != object.KindStream }))
		}
		if hasRestored = hasRestored || len(isRestored) > 0; isPostponed && len(isRestored) > 0 { // the streams need the other objects
			remainders = nil
		}
	}
	if previous := *known; hasRestored && known.RestoreDeadline.IsZero() {
		known.RestoreDeadline = m.computeRestoreDeadline()
		current.replaceEntry(run.Name, &previous, known)
	} else if !hasRestored && err == nil && !known.RestoreDeadline.IsZero() {
		known.RestoreDeadline = time.Time{}
		current.replaceEntry(run.Name, &previous, known)
	}
	return garbage, remainders, isPending, err
}

// findRestoredKeys returns the keys of the listed objects that have a tombstone in another group, or are copies of a link that has one.
func (m *Maintainer) findRestoredKeys(ctx context.Context, objects []quorum.Object) (map[object.Key]bool, error) {
	if len(m.client.GetGroups()) == 1 {
		return nil, nil
	}
	candidates := map[object.Key]object.Info{} // SelectRemoved would count the copy in each group
	for _, listed := range objects {
		original := getOriginalLink(listed.Info)
		candidates[listed.Key], candidates[original.Key] = listed.Info, original
	}
	restored, err := m.client.SelectRemoved(ctx, slices.Collect(maps.Values(candidates)))
	isRemoved, isRestored := map[object.Key]bool{}, map[object.Key]bool{}
	for _, info := range restored {
		isRemoved[info.Key] = true
	}
	for _, listed := range objects {
		if isRemoved[listed.Key] || isRemoved[getOriginalLink(listed.Info).Key] {
			isRestored[listed.Key] = true
		}
	}
	return isRestored, err
}

// getOriginalLink returns generation 0 of a link, which the merge of a backup may have copied, and any other object unchanged.
func getOriginalLink(info object.Info) object.Info {
	if info.Kind == object.KindLink {
		info.Generation = 0
	}
	return info
}

func (m *Maintainer) awaitsRestore(known *entry) bool {
	return m.getTime().Before(known.RestoreDeadline)
}
