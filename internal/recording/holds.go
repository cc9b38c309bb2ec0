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
	"reprise/internal/storage/storerpc"
)

const (
	// holdPrefix and the hash of its data name a JSON array of Hold, in the run that those keep.
	holdPrefix = storerpc.HoldPrefix
	// maxHoldsPerRecord keeps a record far below the size limit of an object.
	maxHoldsPerRecord = 512
)

// Hold is the saved promise that a run stays for as long as a failed run does. Which runs a failure would select changes
// whenever a run arrives, grows or expires, so a listing shows a run as kept only once it has a hold.
type Hold struct {
	// Owner is the name of the failed run. It is not a string, since JSON would replace bytes that are not UTF-8.
	Owner []byte `json:"owner"`
	// OwnerEndTime is the owner's Summary.EndTime at the time of the hold. It excludes a later run with the same name.
	OwnerEndTime time.Time `json:"owner_end_time"`
	// Intervals are the period of the failure, by each clock that may be right. Of a reused name, the starts that overlap one stay.
	Intervals []Interval `json:"intervals"`
	// IsProvisional says that the period had not ended.
	IsProvisional bool `json:"provisional,omitempty"`
	// IsCausal says that the run is in the failure's causal set, and that Intervals are the lifetime of that member.
	// Such a hold does not count against the failure's limit of neighbors.
	IsCausal bool `json:"causal,omitempty"`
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

// SaveHolds saves holds in the run runName. isConfirmed is false if an expiry that has not seen them may remove the run, or has done so.
func (c *Catalog) SaveHolds(ctx context.Context, runName string, holds []Hold) (isConfirmed bool, err error) {
	if c.client.GetScope() != "" { // its selection lacks the hidden runs, and would displace them
		return false, nil
	}
	writeContext, cancel := c.cancelIfUnwritable(ctx)
	defer cancel()
	return c.saveHolds(ctx, writeContext, runName, holds)
}

// saveHolds is SaveHolds with a writeContext for the records.
func (c *Catalog) saveHolds(ctx, writeContext context.Context, runName string, holds []Hold) (bool, error) {
	for chunk := range slices.Chunk(holds, maxHoldsPerRecord) {
		encoded, err := json.Marshal(chunk)
		if err == nil {
			err = c.client.PutRecord(writeContext, runName, fmt.Sprintf("%s%x", holdPrefix, sha256.Sum256(encoded)), encoded)
		}
		if err != nil {
			return false, err
		}
	}
	return c.ConfirmNoExpiry(ctx, runName)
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
