package detect

import (
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// FindAnomaly returns the anomaly on one footprint that an operation completes, or nil. It leaves out
// two reads with a write between them, which is how any value is polled.
func (d *Detector) FindAnomaly(ctx context.Context, last *graph.Operation) *finding.Finding {
	if last.IsBookkeeping() || last.IsImplicitRead() {
		return nil
	}
	if last.IsRejected() {
		if found := d.findRejectionCause(ctx, last, MaxHolderScanCount); found != nil && found.IsCycle {
			return found
		}
		return nil
	}
	found := cmp.Or(d.findLostLock(last), d.findDuplicateRetry(last), d.findUnknownOutcome(last))
	if found == nil && !last.IsOnLock() {
		if found = d.FindCycleOnOneFootprint(ctx, last); found == nil || found.Kind == finding.NonRepeatableRead ||
			found.Kind == finding.PhantomRead || found.IsAwaited {
			return nil
		}
		// The next holder of a lock is meant to replace what the previous one wrote.
		if requests := found.ListRequests(); found.Kind == finding.OverwrittenWrite && d.IsProtected(requests[0], requests[1]) {
			return nil
		}
		d.blameBrokenLock(found)
	}
	return found
}

// MaxHolderScanCount bounds the requests that FindAnomaly reads in its searches for lock holders. Each step of a search reads the whole
// graph.
const MaxHolderScanCount = 1 << 22

// admitHolderSearch reports whether maxScanCount allows another search. A deadlock that the service reported is always examined.
func (d *Detector) admitHolderSearch(rejected *graph.Operation, maxScanCount int) bool {
	if d.HolderScanCount < maxScanCount || rejected.Rejection == protocol.RejectionDeadlock {
		return true
	} else if d.isUnexamined == nil {
		d.isUnexamined = map[*graph.Request]bool{}
	}
	d.isUnexamined[rejected.Request] = true
	d.AddSearchLimit(graph.LimitHolders)
	return false
}

// AnnotateRequests returns the role of each request that is part of an anomaly.
func (d *Detector) AnnotateRequests(ctx context.Context) map[*graph.Request]string {
	notes := map[*graph.Request]string{}
	for _, current := range d.Requests {
		for _, own := range slices.Backward(current.Operations) {
			if found := d.FindAnomaly(ctx, own); found != nil {
				for part, note := range found.Notes {
					notes[part] = cmp.Or(notes[part], note)
				}
				break
			}
		}
	}
	for refused := range d.isUnexamined {
		notes[refused] = cmp.Or(notes[refused], "not examined")
	}
	return notes
}
