package recording

import (
	"context"
	"slices"
)

// AddHolds saves those of holds that the run runName lacks, unless that run is gone.
func (c *Catalog) AddHolds(ctx context.Context, runName string, holds []Hold) error {
	run, err := c.getVerifiedRun(ctx, runName)
	if err != nil || len(run.Streams) == 0 {
		return err
	}
	for _, record := range ListHoldRecords(run) {
		holds = slices.DeleteFunc(slices.Clone(holds), func(hold Hold) bool {
			return slices.ContainsFunc(record.Holds, hold.isImpliedBy)
		})
	}
	if len(holds) == 0 {
		return c.client.Repair(ctx, run) // a listed hold may be on one store only
	}
	// An expiry that has not seen the holds has either removed the run, or is refused. Nothing would be left to do.
	_, err = c.saveHolds(ctx, ctx, runName, holds)
	return err
}

func (h *Hold) isImpliedBy(other Hold) bool {
	isEqual := func(a, b Interval) bool { return a.Start.Equal(b.Start) && a.End.Equal(b.End) }
	return h.GetOwnerName() == other.GetOwnerName() && !other.OwnerEndTime.Before(h.OwnerEndTime) &&
		slices.EqualFunc(h.Intervals, other.Intervals, isEqual)
}
