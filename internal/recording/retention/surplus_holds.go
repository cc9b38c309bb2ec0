package retention

import (
	"slices"
	"sync"
	"time"

	"reprise/internal/recording"
)

// The failures of an outage hold each other, and those of a job with a state file form a chain. If each of these holds counted,
// the limit of a failure group would release none of them. A failure beyond that limit therefore stops holding failed runs
// once its own retention period has passed. Its holds on other runs last for as long as it exists, as a listing has shown.

// selectKeepingHolds returns those of the holds of the run with the entry known that keep it.
func (v *view) selectKeepingHolds(known *entry, holds []recording.Hold) []recording.Hold {
	active := v.selectActiveHolds(holds)
	if v.failureLimit == 0 || !known.Status.HasFailed {
		return active
	}
	return slices.DeleteFunc(active, func(hold recording.Hold) bool {
		name := hold.GetOwnerName()
		loadOwner, _ := v.holdOwners.LoadOrStore(name, sync.OnceValue(func() *holdOwner { return v.loadHoldOwner(name) }))
		owner := loadOwner.(func() *holdOwner)()
		return owner != nil && !owner.needsHold(&hold, v.getOverlapMargin())
	})
}

// holdOwner is a run of which some failures may be surplus.
type holdOwner struct {
	// remainingFailures are the starts that are within the limit of their failure group, or within the retention period.
	remainingFailures []start
	endTime           time.Time
}

// needsHold reports whether hold may belong to one of the remaining failures.
func (o *holdOwner) needsHold(hold *recording.Hold, margin time.Duration) bool {
	return slices.ContainsFunc(o.remainingFailures, func(failure start) bool {
		isWithin := !hold.OwnerEndTime.Before(failure.StartTime.Add(-margin)) && !hold.OwnerEndTime.After(failure.EndTime.Add(margin))
		return isWithin || hold.OwnerEndTime.After(o.endTime)
	})
}

// loadHoldOwner returns nil if all holds of the run name count, which they also do after an error.
func (v *view) loadHoldOwner(name string) *holdOwner {
	known := v.loadMembers(name)[0]
	if !known.Status.HasFailed || !known.SavedTime.Before(v.deadline) {
		return nil
	}
	run, err := v.client.GetRun(v.ctx, name)
	if err != nil || !run.IsVerified || len(run.Streams) == 0 {
		return nil
	}
	if status := recording.DescribeRun(run); status.IsPinned || status.IsMarked || len(status.Combinations) > 0 {
		return nil
	}
	starts, err := v.getStarts(v.ctx, run, v.deadline)
	if err != nil {
		return nil
	}
	owner, surplus := &holdOwner{}, v.listSurplusFailures(run, starts)
	for index, next := range starts {
		owner.endTime = getLater(owner.endTime, next.EndTime)
		_, isSurplus := slices.BinarySearch(surplus, index)
		if !next.IsClean() && (!isSurplus || !next.savedTime.Before(v.deadline)) {
			owner.remainingFailures = append(owner.remainingFailures, next)
		}
	}
	if len(owner.remainingFailures) > 0 && !known.Status.HasRepeatedScript { // its starts stay together
		return nil
	}
	return owner
}
