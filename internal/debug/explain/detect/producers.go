package detect

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// listProducers returns the actor that wrote, after a wait, the key or the message that it was for.
func (d *Detector) listProducers(waited *graph.Wait) []*blocker {
	sent := waited.Request
	if sent == nil || !sent.WaitsForMessage() && (waited.AttemptCount < 2 || sent.HasMutation() || sent.IsRefused() && !sent.IsNotFound()) {
		return nil
	}
	for _, needed := range slices.Backward(sent.Operations) {
		if found := d.findProducer(waited, needed); found != nil && !needed.IsBookkeeping() {
			return []*blocker{found}
		}
	}
	return nil
}

// findProducer returns the first writer of needed after a wait, or else the last one before it. It may return nil.
func (d *Detector) findProducer(waited *graph.Wait, needed *graph.Operation) *blocker {
	writes := slices.DeleteFunc(slices.Clone(d.ListOverlapping(needed)), func(other *graph.Operation) bool {
		return !other.IsWrite() || other.Kind == protocol.KindPop || other.HasUnknownFootprint() || other.IsBookkeeping()
	})
	last := graph.FindLast(writes, func(other *graph.Operation) bool { return other.SendTime.Before(waited.GetMiddle()) })
	late := graph.FindFirst(writes, func(other *graph.Operation) bool {
		return other.GetEndTime().After(waited.End) && !d.IsSameActor(other.Request, needed.Request) && !needed.HasObserved(other)
	})
	newBlocker := func(write *graph.Operation, kind finding.Kind, note string) *blocker {
		found := newRequestBlocker(write.Request, kind, strengthExact, note,
			fact.NewNearbyCalls(d.Graph, needed.Request, "", write.Request))
		found.key = write.Target
		return found
	}
	switch isForeign := last != nil && !d.IsSameActor(last.Request, needed.Request); {
	case isForeign && isAwaitedRemoval(needed, last, late):
		return newBlocker(last, finding.LockWait, "last write")
	case late != nil:
		return newBlocker(late, finding.EarlyRead, "late write")
	case isForeign && needed.Kind == protocol.KindSubscribe && last.SendTime.Before(needed.SendTime):
		return newBlocker(last, finding.MissedMessage, "precedes the subscription")
	case isForeign:
		return newBlocker(last, finding.Timeout, "last write")
	default:
		return nil
	}
}

// isAwaitedRemoval reports whether poll found a key that last had created, and that is used as a lock. late is the next write, or nil.
func isAwaitedRemoval(poll, last, late *graph.Operation) bool {
	if poll.WaitsForMessage() || last.Kind == protocol.KindDelete || poll.Value.State == protocol.StateAbsent {
		return false
	}
	isLock := last.IsDecodedLock() || last.Expires
	if late != nil {
		return late.Kind == protocol.KindDelete && (poll.Value.State != protocol.StateKnown || isLock || late.ID.Process == last.ID.Process)
	}
	return poll.Value.State == protocol.StateExists || poll.Value.State == protocol.StateUnknown && isLock
}
