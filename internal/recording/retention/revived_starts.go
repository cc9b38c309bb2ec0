package retention

// The result of recording.Catalog.SelectRevivedStarts expires one retention period after a store has first seen it.
// Until then, the restore of another group can complete it.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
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

// excludeRestoredGarbage returns garbage without the objects that have a tombstone in another group, until the RestoreDeadline that
// it maintains in look.next. A backup has brought those back, and the streams that need them may return with the next group.
func (m *Maintainer) excludeRestoredGarbage(ctx context.Context, current *index, look runLook, garbage []quorum.Object) ([]quorum.Object, error) {
	if len(m.client.GetGroups()) == 1 {
		return garbage, nil
	}
	candidates := map[object.Key]object.Info{} // SelectRemoved would count the copy in each group
	for _, listed := range garbage {
		candidates[listed.Key] = listed.Info
	}
	restored, err := m.client.SelectRemoved(ctx, slices.Collect(maps.Values(candidates)))
	if err != nil {
		return nil, err
	}
	previous := *look.next
	look.next.RestoreDeadline = cmp.Or(previous.RestoreDeadline, m.getTime().Add(min(cmp.Or(m.retention, maxRestoreDuration), maxRestoreDuration)))
	if len(restored) == 0 {
		look.next.RestoreDeadline = time.Time{}
	}
	if !previous.RestoreDeadline.Equal(look.next.RestoreDeadline) {
		current.replaceEntry(look.run.Name, &previous, look.next)
	}
	if !m.awaitsRestore(look.next) {
		return garbage, nil
	}
	for _, info := range restored {
		delete(candidates, info.Key)
	}
	return slices.DeleteFunc(garbage, func(listed quorum.Object) bool { return candidates[listed.Key].Size == 0 }), nil
}

func (m *Maintainer) awaitsRestore(known *entry) bool {
	return m.getTime().Before(known.RestoreDeadline)
}
