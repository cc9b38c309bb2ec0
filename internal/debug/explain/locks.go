package explain

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
)

// lockInterval is the time for which an actor believed that it held a lock.
type lockInterval struct {
	acquisition *operation
	// release is the holder's own, or nil.
	release *operation
}

func (l *lockInterval) getEndPosition() int {
	if l.release == nil {
		return math.MaxInt
	}
	return l.release.position
}

// isRelease reports whether an operation on a lock's footprint may end it. A server-side script usually does.
func (o *operation) isRelease() bool {
	return o.Kind == protocol.KindUnlock || o.Kind == protocol.KindDelete || o.Kind == protocol.KindWrite && o.IsUncertain
}

// findLockIntervals sets lockHolds, and the locks of each request.
func (g *conflictGraph) findLockIntervals() {
	const maxHeldCount = 64 // keys that were created as locks are, and never deleted, pile up
	heldByScript := map[int][]*lockInterval{}
	for _, current := range g.requests {
		script := g.GetScriptIndex(current.id.Process)
		held := heldByScript[script]
		current.locks = held
		for _, own := range current.operations {
			isAcquisition := own.Kind == protocol.KindLock && own.outcome == protocol.OutcomeAcknowledged
			if !isAcquisition && !own.isRelease() {
				continue
			}
			held = slices.DeleteFunc(slices.Clone(held), func(interval *lockInterval) bool {
				// A lock of the kernel or of a transaction is released by its owner, whichever process or thread does that.
				isOwner := g.isSameActor(interval.acquisition.request, current) || current.sent == nil && interval.acquisition.id.Process == current.id.Process && interval.acquisition.connection == current.connection && !current.isFile
				if own.Kind == protocol.KindUnlock {
					isOwner = own.isFile || interval.acquisition.id.Process == current.id.Process && interval.acquisition.connection == current.connection
				}
				if isOwner && own.channelID == interval.acquisition.channelID && (own.target == interval.acquisition.target || !isAcquisition && !own.isOnLock() && mayOverlap(own, interval.acquisition)) {
					interval.release = own
				}
				return interval.release != nil
			})
			if isAcquisition {
				g.lockHolds = append(g.lockHolds, &lockInterval{acquisition: own})
				held = append(held[max(len(held)-maxHeldCount+1, 0):], g.lockHolds[len(g.lockHolds)-1])
			}
		}
		heldByScript[script] = held
	}
}

// findCommonLock returns the intervals of one lock that the actors of two requests each believed to hold.
func (g *conflictGraph) findCommonLock(first, second *request) (firstHold, secondHold *lockInterval) {
	for _, firstHold := range first.locks {
		for _, secondHold := range second.locks {
			one, other := firstHold.acquisition, secondHold.acquisition
			if one != other && one.channelID == other.channelID && one.target == other.target && !one.IsWide() && !one.IsUncertain &&
				g.isSameActor(one.request, first) && g.isSameActor(other.request, second) {
				return firstHold, secondHold
			}
		}
	}
	return nil, nil
}

// isProtected reports whether a lock kept two requests apart.
func (g *conflictGraph) isProtected(earlier, later *request) bool {
	first, second := g.findCommonLock(earlier, later)
	// A lock does not protect a read from a snapshot that was taken before the lock was granted.
	isStale := later.snapshotPosition <= earlier.position && later.hasSnapshotRead()
	return first != nil && first.getEndPosition() <= second.acquisition.position && !isStale
}

// findBrokenLock returns the finding of two intervals of one lock that overlap, or nil.
func (g *conflictGraph) findBrokenLock(first, second *lockInterval) *finding {
	if first.acquisition.position > second.acquisition.position {
		first, second = second, first
	}
	own, other := first.acquisition, second.acquisition
	if first.getEndPosition() <= other.position || own.isOnLock() {
		return nil
	}
	holder, successor := g.getActorName(own.request, other.request), g.getActorName(other.request, own.request)
	lock, ending := fmt.Sprintf("%s's lock %s", holder, g.formatKey(own)), fmt.Sprintf("%s took it before %s released it.", successor, holder)
	// What ended the hold precedes the next acquisition, which may be that of a third actor.
	_, after := g.listNeighbors(own)
	next := cmp.Or(findFirst(after, func(later *operation) bool {
		return later.isDecodedLock() && later.outcome == protocol.OutcomeAcknowledged
	}), other)
	isRemoval := func(later *operation) bool { return later.isRelease() && later.position < next.position }
	removal, possibleRemoval := findFirst(after, func(later *operation) bool { return isRemoval(later) && later.isCertainWriteOf(own) }), findLast(after, isRemoval)
	state, setter := g.findExpiry(own, next.position, next.getEndTime())
	var found *finding
	switch {
	case removal != nil || possibleRemoval != nil && state == expiryImpossible:
		note := map[bool]string{true: "removes the lock", false: "may remove the lock"}[removal != nil]
		removal = cmp.Or(removal, possibleRemoval)
		found = newCycle(BrokenLock, own, "%s %s %s, and %s", g.getActorName(removal.request, own.request), describeChange(removal, own, "removed"), lock, ending).addNote(removal, note)
	case state == expiryImpossible:
		found = newCycle(BrokenLock, own, "%s was gone, and %s No removal or expiry of it was found.", lock, ending)
	default:
		found = newCycle(ExpiredLock, own, "%s %s, and %s", lock, map[expiry]string{expiryCertain: "expired", expiryPossible: "may have expired"}[state], ending)
		g.addForeignTimeToLive(found, setter, own)
	}
	return found.addNote(own, "takes the lock").addNote(other, "takes it again")
}

// findLostLock matches an operation on a lock by an actor that no longer holds it.
func (g *conflictGraph) findLostLock(use *operation) *finding {
	for _, own := range use.locks {
		if !mayOverlap(own.acquisition, use) || !g.isSameActor(own.acquisition.request, use.request) {
			continue
		}
		for _, other := range g.lockHolds {
			if position := other.acquisition.position; position > own.acquisition.position && position < use.position && mayOverlap(other.acquisition, own.acquisition) {
				if found := g.findBrokenLock(own, other); found != nil {
					found.addAlternative(use, alternative{restored: own.acquisition})
					return found.addNote(use, "no longer holds it")
				}
			}
		}
	}
	return nil
}

// blameBrokenLock makes a lock that two of the actors of a finding held at once its cause.
func (g *conflictGraph) blameBrokenLock(found *finding) {
	requests := found.listRequests()
	for index, first := range requests {
		for _, second := range requests[index+1:] {
			firstHold, secondHold := g.findCommonLock(first, second)
			if firstHold == nil || found.kind == ExpiredLock || found.kind == BrokenLock {
				continue
			}
			if broken := g.findBrokenLock(firstHold, secondHold); broken != nil {
				broken.addStatement("The result: %s.", found.kind.FormatTitle())
				found.statements = slices.Concat(broken.statements, found.statements)
				found.kind, found.isCycle = broken.kind, true
				for part, note := range broken.notes {
					found.notes[part] = note
				}
			}
		}
	}
}

// findLockWait names the holder of what a refused request needed, or returns nil.
func (g *conflictGraph) findLockWait(refused *request) *finding {
	waited := g.newRequestWait(refused, refused.getEndTime())
	attempts := ""
	if waited.attemptCount > 1 {
		attempts = fmt.Sprintf(" %d times in %s", waited.attemptCount, display.FormatDuration(waited.getDuration()))
	}
	found, hasBlocker := g.explainWait(waited)
	if !hasBlocker || found.kind == Timeout {
		return nil
	}
	format := "%s did not get a lock%s: %s."
	if waited.attemptCount == 1 && refused.hasError(protocol.ErrorDuplicate) && refused.isSQL() {
		found.kind, format = WriteConflict, "%s waited for a lock%s, and was then rejected: %s."
	} else if !refused.isRefusedForLock() {
		format = "%s was refused%s: %s."
	}
	found.prependStatement(format, g.getScriptName(refused), attempts, refused.summary)
	return found
}

// findSkippedRow matches a query that passed over rows which another transaction had locked.
func (g *conflictGraph) findSkippedRow(read *operation) *finding {
	if !read.isRead() || !read.action.HasAny(protocol.ActionSkipLocked) {
		return nil
	}
	holders := g.newPeerActivity(g.newRequestWait(read.request, read.getEndTime())).listLockHolders()
	if len(holders) == 0 {
		return nil
	}
	held := findFirst(holders[0].request.operations, func(own *operation) bool { return own.target == holders[0].key })
	found := newFinding(LockWait, held, "%s's query skipped locked rows, and %s held %s.", g.getActorName(read.request, held.request), g.getActorName(held.request, read.request), g.formatKey(held))
	return found.addAlternative(read, alternative{isSuccess: true, restored: held}).addNote(held, "takes the lock").addNote(read, "skips the row")
}

// findUndecodedLock matches a request for a lock whose name or result the decoder does not know, while another session held one.
func (g *conflictGraph) findUndecodedLock(attempt *operation) *finding {
	if attempt.Kind != protocol.KindLock || !attempt.IsUncertain || !attempt.action.HasAny(protocol.ActionLock) {
		return nil
	}
	holders := g.newPeerActivity(g.newRequestWait(attempt.request, attempt.getEndTime())).listSessionLocks()
	if len(holders) == 0 || g.isSameActor(holders[0].request, attempt.request) || bytes.Equal(holders[0].request.received, attempt.received) {
		return nil
	}
	held := getMainOperation(holders[0].request)
	found := newFinding(LockWait, attempt, "%s asked for a lock with %s. %s had taken one there with %s, and no release was found before that.",
		g.getActorName(attempt.request, held.request), attempt.summary, g.getActorName(held.request, attempt.request), held.summary)
	found.addAssumption(Consistent, "This assumes that both asked for the same lock, whose name is not in the requests.")
	return found.addAlternative(attempt, alternative{isSuccess: true, restored: held}).addNote(held, "asks for a lock").addNote(attempt, "gets another reply")
}
