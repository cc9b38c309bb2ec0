package recording

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// holdPrefix and the hash of its data name a JSON array of Hold, in the run that those keep.
	holdPrefix = "hold1/"
	// maxHoldsPerRecord keeps a record far below the size limit of an object.
	maxHoldsPerRecord = 512
)

// Hold is the saved promise that a run stays for as long as a failed run does. The stores save one in each
// run of a failure's causal set, and a listing shows a run as kept only once it has a hold.
type Hold struct {
	// Owner is the name of the failed run. It is not a string, since JSON would replace bytes that are not UTF-8.
	Owner []byte `json:"owner"`
	// OwnerEndTime is a time at which the owner was active. It excludes a later run with the same name.
	OwnerEndTime time.Time `json:"owner_end_time"`
	// Intervals select, of a reused name, the starts that stay: those that overlap one.
	Intervals []Interval `json:"intervals"`
}

// GetOwnerName returns Owner.
func (h *Hold) GetOwnerName() string { return string(h.Owner) }

func (h *Hold) isValid() bool {
	return len(h.Owner) > 0 && len(h.Owner) <= object.MaxNameSize && len(h.Intervals) > 0
}

// IsActive reports whether the hold applies, given the status of the existing run with the owner's name. Its Summary is zero if unknown.
func (h *Hold) IsActive(owner *RunStatus) bool {
	return owner.MayHaveFailed() && (owner.IsIncomplete || !owner.StartTime.After(h.OwnerEndTime))
}

// HoldRecord is the holds that one client has saved in a run at once.
type HoldRecord struct {
	Object quorum.Object
	Holds  []Hold
}

// ListHoldRecords returns the valid hold records of run.
func ListHoldRecords(run *quorum.Run) (records []HoldRecord) {
	isInvalid := func(hold Hold) bool { return !hold.isValid() }
	for _, listed := range listRecords(run, holdPrefix) {
		var holds []Hold
		if json.Unmarshal(listed.Data, &holds) == nil && !slices.ContainsFunc(holds, isInvalid) {
			records = append(records, HoldRecord{listed, holds})
		}
	}
	return records
}

// AddHolds saves holds in the run runName, unless that is gone. An expiry that has already decided may still remove it.
func (c *Catalog) AddHolds(ctx context.Context, runName string, holds []Hold) error {
	run, err := c.getVerifiedRun(ctx, runName)
	if err != nil || len(run.Streams) == 0 {
		return err
	}
	for _, record := range ListHoldRecords(run) {
		holds = slices.DeleteFunc(slices.Clone(holds), func(hold Hold) bool { return slices.ContainsFunc(record.Holds, hold.isImpliedBy) })
	}
	if err := c.client.Repair(ctx, run); err != nil { // a listed hold may be on one store only
		return err
	}
	for chunk := range slices.Chunk(holds, maxHoldsPerRecord) {
		encoded, err := json.Marshal(chunk)
		if err == nil {
			err = c.client.PutRecord(ctx, runName, fmt.Sprintf("%s%x", holdPrefix, sha256.Sum256(encoded)), encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *Hold) isImpliedBy(other Hold) bool {
	isEqual := func(a, b Interval) bool { return a.Start.Equal(b.Start) && a.End.Equal(b.End) }
	return h.GetOwnerName() == other.GetOwnerName() && !other.OwnerEndTime.Before(h.OwnerEndTime) &&
		slices.EqualFunc(h.Intervals, other.Intervals, isEqual)
}

// ConfirmNoExpiry reports whether the run runName exists, and no expiry that began before the call can remove it.
func (c *Catalog) ConfirmNoExpiry(ctx context.Context, runName string) (isConfirmed bool, err error) {
	// An expiry saves its intent and then looks for new records. A listing is not atomic: the first may show
	// that an intent was withdrawn and miss the removal before that, but the second cannot.
	for range 2 {
		run, err := c.getVerifiedRun(ctx, runName)
		if err != nil || run.HasExpiryIntent() || len(run.Streams) == 0 {
			return false, err
		}
	}
	return true, nil
}

// areHoldsConfirmed reports whether every expiry of run will see the holds that another client has saved, or has begun to.
func (c *Catalog) areHoldsConfirmed(ctx context.Context, run *quorum.Run) bool {
	return run.IsVerified && !run.HasExpiryIntent() && c.client.Repair(ctx, run) == nil
}
