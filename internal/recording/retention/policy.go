// Package retention decides which runs are kept, and maintains them beside each store.
package retention

import (
	"context"
	"slices"
	"time"

	"reprise/internal/recording"
)

// getExpiryTime is the retention policy. It returns the zero time for a run that is kept.
//
// A run expires only if there is proof that nobody needs it: all its scripts exited with
// status 0, it has no gap, and nobody pinned or marked it. A run is also kept if it is part
// of a combined recording that failed, since the race that made it fail needs both sides.
func getExpiryTime(status *recording.RunStatus, retention time.Duration) time.Time {
	isInFailedCombination := slices.ContainsFunc(status.Combinations, recording.Summary.IsFailedCombination)
	if retention == 0 || !status.HasSucceeded || status.GapCount > 0 || status.IsPinned || status.IsMarked || isInFailedCombination {
		return time.Time{}
	}
	return status.EndTime.Add(retention)
}

// Status is one row of a listing.
type Status struct {
	recording.RunStatus
	// ExpiryTime is zero if the run is kept.
	ExpiryTime time.Time
}

// ListRuns is recording.Catalog.ListRuns with the time at which each run expires.
func ListRuns(ctx context.Context, catalog *recording.Catalog, filter recording.Filter) ([]Status, error) {
	listed, err := catalog.ListRuns(ctx, filter)
	statuses := make([]Status, len(listed))
	for index, status := range listed {
		if statuses[index].RunStatus = status; !status.IsAlias && !status.IsImported {
			statuses[index].ExpiryTime = getExpiryTime(&status, catalog.GetOptions().Retention)
		}
	}
	return statuses, err
}
