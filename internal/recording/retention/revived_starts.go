package retention

// The result of recording.Catalog.SelectRevivedStarts expires one retention period after a store has first seen it.
// Until then, the restore of another group can complete it.

import (
	"cmp"
	"context"
	"time"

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
