package detect

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// findBrokenLock returns the finding of two intervals of one lock that overlap, or nil.
func (d *Detector) findBrokenLock(first, second *graph.LockInterval) *finding.Finding {
	if first.Acquisition.Position > second.Acquisition.Position {
		first, second = second, first
	}
	own, other := first.Acquisition, second.Acquisition
	// A script that leaves its lock to expire relies on it only until its end.
	if first.GetEndPosition() <= other.Position || own.IsOnLock() ||
		d.HasEndedBefore(own.ID.Process, other.SendTime) &&
			d.HasEndedBefore(d.GetScriptIndex(own.ID.Process), other.SendTime) {
		return nil
	}
	holder, successor := d.GetActorName(own.Request, other.Request), d.GetActorName(other.Request, own.Request)
	lock, ending := fmt.Sprintf("%s's lock %s", holder, d.FormatKey(own)),
		fmt.Sprintf("%s took it before %s released it.", successor, holder)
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
	var found *finding.Finding
	switch {
	case removal != nil || possibleRemoval != nil && state == graph.ExpiryImpossible:
		note := map[bool]string{true: "removes the lock", false: "may remove the lock"}[removal != nil]
		removal = cmp.Or(removal, possibleRemoval)
		found = finding.NewCycle(finding.BrokenLock, own, "%s %s %s, and %s", d.GetActorName(removal.Request, own.Request),
			graph.DescribeChange(removal, own, "removed"), lock, ending).AddNote(removal, note)
	case state == graph.ExpiryImpossible:
		found = finding.NewCycle(finding.BrokenLock, own, "%s was gone, and %s No removal or expiry of it was found.", lock, ending)
	default:
		found = finding.NewCycle(finding.ExpiredLock, own, "%s %s, and %s", lock,
			map[graph.Expiry]string{graph.ExpiryCertain: "expired", graph.ExpiryPossible: "may have expired"}[state], ending)
		d.addForeignTimeToLive(found, setter, own)
	}
	return found.AddNote(own, finding.NoteTakesLock).AddNote(other, "takes it again")
}

// findLostLock matches an operation on a lock by an actor that no longer holds it.
func (d *Detector) findLostLock(use *graph.Operation) *finding.Finding {
	for _, own := range use.Locks {
		if !graph.MayOverlap(own.Acquisition, use) || !d.IsSameActor(own.Acquisition.Request, use.Request) {
			continue
		}
		for _, other := range d.ListLockHolds(own.Acquisition.Position+1, use.Position) {
			if graph.MayOverlap(other.Acquisition, own.Acquisition) {
				if found := d.findBrokenLock(own, other); found != nil {
					found.AddAlternative(use, finding.Alternative{Restored: own.Acquisition})
					return found.AddNote(use, "no longer holds it")
				}
			}
		}
		if found := d.findUncontendedExpiry(own.Acquisition, use); found != nil {
			return found
		}
	}
	return nil
}

// findUncontendedExpiry matches the first use of a lock after its time to live has ended, if nothing else has used it
// since acquisition.
func (d *Detector) findUncontendedExpiry(acquisition, use *graph.Operation) *finding.Finding {
	state, setter := d.FindExpiry(acquisition, use.Position, use.SendTime)
	if state != graph.ExpiryCertain || use.SendTime.Sub(setter.GetEndTime()) < setter.TimeToLive ||
		use.Request == acquisition.Request {
		return nil
	}
	// A server-side script may have extended it.
	if _, after := d.ListNeighbors(setter); slices.ContainsFunc(after, func(other *graph.Operation) bool {
		return other.Position > setter.Position && other.Position < use.Position && other.MayHaveWritten() &&
			!other.IsFailed()
	}) {
		return nil
	}
	holder := d.GetScriptName(use.Request)
	found := finding.NewFinding(finding.ExpiredLock, acquisition,
		"%s's lock %s expired: it had a time to live of %s, and %s used it again after %s.",
		holder, d.FormatKey(acquisition), display.FormatDuration(setter.TimeToLive), holder,
		display.FormatDuration(use.SendTime.Sub(setter.SendTime)))
	_, later := d.ListActorRequests(setter.Request, graph.MaxSpanLength)
	for _, slow := range later {
		if duration := slow.GetEndTime().Sub(slow.SendTime); slow.SendTime.Before(use.SendTime) &&
			duration > setter.TimeToLive/2 {
			found.AddStatement("Meanwhile it waited %s for %s.", display.FormatDuration(duration), display.Escape(slow.Channel))
			found.Notes[slow] = "is slow"
			break
		}
	}
	found.IsOrdered = true
	found.AddAlternative(use, finding.Alternative{Restored: acquisition})
	return found.AddNote(acquisition, finding.NoteTakesLock).AddNote(use, "no longer holds it")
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
				broken.AddStatement("The result: %s.", found.Kind.FormatTitle())
				found.Statements = slices.Concat(broken.Statements, found.Statements)
				if !found.IsCycle { // the trial of a cycle tests the serial order that the lock was to enforce
					found.AddAssumption(finding.Consistent, "No replay tested whether the lock would have prevented that.")
				}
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
	attempts := ""
	if waited.AttemptCount > 1 {
		attempts = fmt.Sprintf(" %d times in %s", waited.AttemptCount, display.FormatDuration(waited.GetDuration()))
	}
	found, hasBlocker := d.explainWait(waited)
	if !hasBlocker || found.Kind == finding.Timeout {
		return nil
	}
	format := "%s did not get a lock%s: %s."
	if waited.AttemptCount == 1 && refused.HasError(protocol.ErrorDuplicate) && refused.IsSQL() {
		found.Kind, format = finding.WriteConflict, "%s waited for a lock%s, and was then rejected: %s."
	} else if !refused.IsRefusedForLock() {
		format = "%s was refused%s: %s."
	}
	found.PrependStatement(format, d.GetScriptName(refused), attempts, refused.Summary)
	return found
}

// findSkippedRow matches a query that passed over rows which another transaction had locked.
func (d *Detector) findSkippedRow(read *graph.Operation) *finding.Finding {
	if !read.IsRead() || !read.Action.HasAny(protocol.ActionSkipLocked) {
		return nil
	}
	holders := d.newPeerActivity(d.NewRequestWait(read.Request, read.GetEndTime())).listLockHolders()
	slices.SortStableFunc(holders, func(first, second *blocker) int { return cmp.Compare(second.strength, first.strength) })
	for _, holder := range holders {
		held := graph.FindFirst(holder.request.Operations, func(own *graph.Operation) bool { return own.Target == holder.key })
		if excludesRowOf(read, held) {
			continue
		}
		found := finding.NewFinding(finding.LockWait, held, "%s's query skips locked rows, and %s held %s.",
			d.GetActorName(read.Request, held.Request), d.GetActorName(held.Request, read.Request), d.FormatKey(held))
		if holder.doubt != "" {
			found.AddNote(read, "may skip the row").AddAssumption(finding.Unconfirmed, "%s", holder.doubt)
		}
		found.AddAlternative(read, finding.Alternative{IsSuccess: true, Restored: held})
		return found.AddNote(held, finding.NoteTakesLock).AddNote(read, "skips the row")
	}
	return nil
}

// excludesRowOf reports whether the request that took lock returned its row with a value that the condition of query rejects.
func excludesRowOf(query, lock *graph.Operation) bool {
	return len(lock.Key) > 0 && !lock.Action.HasAny(protocol.ActionUpdate) &&
		slices.ContainsFunc(lock.ListKeyCandidates(lock.Key), func(column *graph.Operation) bool {
			return column.IsRead() && column.Value.State == protocol.StateKnown && bytes.Equal(column.Key, lock.Key) &&
				slices.ContainsFunc(query.Constraints, func(condition protocol.Constraint) bool {
					return condition.Column == string(column.Field) && len(condition.Values) > 0 &&
						!slices.ContainsFunc(condition.Values, func(value []byte) bool { return bytes.EqualFold(value, column.Value.Bytes) })
				})
		})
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
	found := finding.NewFinding(finding.LockWait, attempt,
		"%s asked for a lock with %s. %s had taken one there with %s, and no release was found before that.",
		d.GetActorName(attempt.Request, held.Request), attempt.Summary, d.GetActorName(held.Request, attempt.Request), held.Summary)
	found.AddAssumption(finding.Consistent, "This assumes that both asked for the same lock, whose name is not in the requests.")
	return found.AddAlternative(attempt, finding.Alternative{IsSuccess: true, Restored: held}).AddNote(held,
		"asks for a lock").AddNote(attempt, "gets another reply")
}

// addForeignTimeToLive names the actor of setter, which may be nil, unless it is that of owner.
func (d *Detector) addForeignTimeToLive(found *finding.Finding, setter, owner *graph.Operation) {
	if setter != nil && setter.Kind == protocol.KindExpire && !d.IsSameActor(setter.Request, owner.Request) {
		found.AddStatement("%s %s that time to live, with %s.", d.GetActorName(setter.Request, owner.Request),
			graph.DescribeChange(setter, owner, "set"), setter.Text.Sent)
		found.AddNote(setter, "sets the time to live")
	}
}
