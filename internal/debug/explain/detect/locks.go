package detect

import (
	"bytes"
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// findBrokenLock returns the finding of two intervals of one lock that overlap, or nil.
func (d *Detector) findBrokenLock(first, second *graph.LockInterval) *finding.Finding {
	if first.Acquisition.Position > second.Acquisition.Position {
		first, second = second, first
	}
	own, other := first.Acquisition, second.Acquisition
	if first.GetEndPosition() <= other.Position || own.IsOnLock() {
		return nil
	}
	// What ended the hold precedes the next acquisition, which may be that of a third actor.
	_, after := d.ListNeighbors(own)
	next := cmp.Or(graph.FindFirst(after, func(later *graph.Operation) bool {
		return later.IsDecodedLock() && later.Outcome == protocol.OutcomeAcknowledged
	}), other)
	isRemoval := func(later *graph.Operation) bool { return later.IsRelease() && later.Position < next.Position }
	removal, possibleRemoval := graph.FindFirst(after, func(later *graph.Operation) bool {
		return isRemoval(later) && later.IsCertainWriteOf(own)
	}), graph.FindLast(after, isRemoval)
	state, setter := d.FindExpiry(own, next.Position, next.GetEndTime())
	found := d.newCycle(finding.BrokenLock, own, own, other)
	switch {
	case removal != nil || possibleRemoval != nil && state == graph.ExpiryImpossible:
		removal = cmp.Or(removal, possibleRemoval)
		found = d.newCycle(finding.BrokenLock, own, own, removal, other).AddNote(removal, "comes between")
		found.RequireCertainWrite(removal, own)
	case state == graph.ExpiryImpossible:
		found.AddFacts(fact.NewEmptySearch(d.Graph, fact.Removal))
	default:
		found.Kind = finding.ExpiredLock
		d.addTimeToLive(found, state, setter, other)
	}
	return found.AddNote(own, "takes the lock").AddNote(other, "takes it again")
}

// findLostLock matches an operation on a lock by an actor that no longer holds it.
func (d *Detector) findLostLock(use *graph.Operation) *finding.Finding {
	for _, own := range use.Locks {
		if !graph.MayOverlap(own.Acquisition, use) || !d.IsSameActor(own.Acquisition.Request, use.Request) {
			continue
		}
		for _, other := range d.LockHolds {
			if position := other.Acquisition.Position; position > own.Acquisition.Position && position < use.Position &&
				graph.MayOverlap(other.Acquisition, own.Acquisition) {
				if found := d.findBrokenLock(own, other); found != nil {
					found.AddAlternative(use, finding.Alternative{Restored: own.Acquisition})
					return found.AddNote(use, "no longer holds it")
				}
			}
		}
	}
	return nil
}

// blameBrokenLock makes a lock that two of the actors of a finding held at once its cause.
func (d *Detector) blameBrokenLock(found *finding.Finding) {
	requests := found.ListRequests()
	for index, first := range requests {
		for _, second := range requests[index+1:] {
			firstHold, secondHold := d.FindCommonLock(first, second)
			if firstHold == nil || found.Kind == finding.ExpiredLock || found.Kind == finding.BrokenLock {
				continue
			}
			if broken := d.findBrokenLock(firstHold, secondHold); broken != nil {
				found.Facts = slices.Concat(broken.Facts, found.Facts)
				found.Kind, found.IsCycle = broken.Kind, true
				for part, note := range broken.Notes {
					found.Notes[part] = note
				}
			}
		}
	}
}

// findLockWait names the holder of what a refused request needed, or returns nil.
func (d *Detector) findLockWait(refused *graph.Request) *finding.Finding {
	waited := d.NewRequestWait(refused, refused.GetEndTime())
	found, hasBlocker := d.explainWait(waited)
	if !hasBlocker || found.Kind == finding.Timeout {
		return nil
	}
	if waited.AttemptCount == 1 && refused.HasError(protocol.ErrorDuplicate) && refused.IsSQL() {
		found.Kind = finding.WriteConflict
	}
	return found
}

// findSkippedRow matches a query that passed over rows which another transaction had locked.
func (d *Detector) findSkippedRow(read *graph.Operation) *finding.Finding {
	if !read.IsRead() || !read.Action.HasAny(protocol.ActionSkipLocked) {
		return nil
	}
	holders := d.newPeerActivity(d.NewRequestWait(read.Request, read.GetEndTime())).listLockHolders()
	if len(holders) == 0 {
		return nil
	}
	held := graph.FindFirst(holders[0].request.Operations, func(own *graph.Operation) bool { return own.Target == holders[0].key })
	found := finding.NewFinding(finding.LockWait, held, fact.NewCall(d.Graph, read.Request, held.Request), holders[0].fact)
	return found.AddAlternative(read, finding.Alternative{IsSuccess: true, Restored: held}).AddNote(held, "takes the lock").AddNote(read,
		"skips the row")
}

// findUndecodedLock matches a request for a lock whose name or result the decoder does not know, while another session held one.
func (d *Detector) findUndecodedLock(attempt *graph.Operation) *finding.Finding {
	if attempt.Kind != protocol.KindLock || !attempt.IsUncertain || !attempt.Action.HasAny(protocol.ActionLock) {
		return nil
	}
	holders := d.newPeerActivity(d.NewRequestWait(attempt.Request, attempt.GetEndTime())).listSessionLocks()
	if len(holders) == 0 || d.IsSameActor(holders[0].request, attempt.Request) ||
		bytes.Equal(holders[0].request.Received, attempt.Received) {
		return nil
	}
	held := graph.GetMainOperation(holders[0].request)
	found := finding.NewFinding(finding.LockWait, attempt, fact.NewCall(d.Graph, attempt.Request, held.Request), holders[0].fact)
	if attempt.IsSQL() {
		found.AddFacts(fact.NewOpenSession(d.Graph, held.Request, attempt.Request))
	}
	found.AddAssumption(finding.Consistent, fact.CommonLock)
	return found.AddAlternative(attempt, finding.Alternative{IsSuccess: true, Restored: held}).AddNote(held,
		"asks for a lock").AddNote(attempt, "gets another reply")
}

// addTimeToLive states the time to live that may have ended before use. setter may be nil.
func (d *Detector) addTimeToLive(found *finding.Finding, state graph.Expiry, setter, use *graph.Operation) {
	if setter != nil {
		found.AddFacts(fact.NewTimeToLive(d.Graph, setter, use.SendTime))
	}
	if setter != nil && setter.Kind == protocol.KindExpire {
		found.AddNote(setter, "sets the time to live")
	}
	if state == graph.ExpiryPossible {
		found.AddAssumption(finding.Consistent, fact.UnknownExpiry)
	}
}
