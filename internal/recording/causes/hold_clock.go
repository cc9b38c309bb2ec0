package causes

import (
	"context"
	"slices"
	"time"

	"reprise/internal/recording/activity"
)

// WaitForHolds lets a listing show the holds of the failures that have just been saved.
func (s Stores) WaitForHolds(ctx context.Context) {
	const maxWait = time.Second
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	_, _ = s.RunQuery(ctx, &activity.Query{HoldWait: maxWait}) // without them a listing only promises less
}

// FetchHoldTime returns a time of this host's clock before which no failure in any group lacks its holds, or zero if
// none is known.
func (s Stores) FetchHoldTime(ctx context.Context) time.Time {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	result, err := s.RunQuery(ctx, &activity.Query{})
	if err != nil || slices.Contains(result.Omissions, activity.OmissionNoAnswer) {
		return time.Time{}
	}
	return startTime.Add(-result.HoldDelay)
}
