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
				isOwner := g.isSameActor(interval.acquisition.request, current)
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
	return first != nil && first.getEndPosition() <= second.acquisition.position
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
	found := g.newCycle(ExpiredLock, own, "%s's lock %s expired, and %s took it before %s released it.", holder, g.formatKey(own), successor, holder)
	_, after := g.listNeighbors(own)
	if removal := findFirst(after, (*operation).isRelease); removal != nil && removal.position < other.position {
		found = g.newCycle(BrokenLock, own, "%s removed %s's lock %s, and %s took it before %s released it.",
			g.getActorName(removal.request, own.request), holder, g.formatKey(own), successor, holder)
		found.addNote(removal, "removes the lock")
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
				found.description = fmt.Sprintf("%s The result (%s): %s", broken.description, found.kind.FormatTitle(), found.description)
				found.kind, found.isCycle = broken.kind, true
				for part, note := range broken.notes {
					found.notes[part] = note
				}
			}
		}
	}
}

// listNeededLocks returns the footprints of the locks for which a request may have waited: those that it names, and those of the rows that it changes.
func listNeededLocks(waiter *request) (needed []*operation) {
	for _, own := range waiter.operations {
		switch {
		case own.Kind == protocol.KindUnlock || own.IsIndirect || own.isBookkeeping():
		case own.isOnLock() || own.Kind == protocol.KindLock || own.Rejection != protocol.RejectionNone && own.KeyColumns == "":
			needed = append(needed, own)
		case len(own.Namespace) > 0:
			// A plain read waits only for a lock on its whole table, which findLockHolder checks.
			rowLock := *own
			rowLock.Namespace, rowLock.Field = append([]byte(protocol.LockNamespace+":"), own.Namespace...), nil
			needed = append(needed, &rowLock)
		}
	}
	return needed
}

// findLockHolder returns the interval of another connection or actor in which a request was sent, on a lock that it needs.
func (g *conflictGraph) findLockHolder(waiter *request) *lockInterval {
	neededLocks := listNeededLocks(waiter)
	isPlainRead := !waiter.isBlocking && waiter.outcome != protocol.OutcomeFailed && !waiter.hasMutation() &&
		!slices.ContainsFunc(waiter.operations, func(own *operation) bool { return own.isOnLock() || own.Rejection != protocol.RejectionNone })
	for _, interval := range slices.Backward(g.lockHolds) {
		held := interval.acquisition
		if held.request == waiter || !held.sendTime.Before(waiter.getEndTime()) || held.replyTime.After(waiter.getEndTime()) ||
			interval.release != nil && interval.release.getEndTime().Before(waiter.sendTime) ||
			g.getRelation(held.request, waiter) == sameConnection || isPlainRead && (!held.IsWide() || len(held.Constraints) > 0) {
			continue
		}
		if slices.ContainsFunc(neededLocks, func(needed *operation) bool { return mayOverlap(needed, held) }) {
			return interval
		}
	}
	return nil
}

// findDeadlock follows the holders for which a request waited, and returns their cycle or nil.
func (g *conflictGraph) findDeadlock(victim *request) *finding {
	const maxCycleLength = 8
	found := &finding{kind: Deadlock, isCycle: true, notes: map[*request]string{}}
	for waiter := victim; len(found.notes) < 2*maxCycleLength; {
		interval := g.findLockHolder(waiter)
		if interval == nil {
			return nil
		}
		held := interval.acquisition
		if found.description == "" {
			found.key, found.channel = held.target, held.channel
		}
		found.notes[waiter], found.notes[held.request] = "waits for "+g.getActorName(held.request, waiter), "takes the lock"
		found.description += fmt.Sprintf("%s waited for %s, which %s held. ", g.getActorName(waiter, held.request), g.formatKey(held), g.getActorName(held.request, waiter))
		if waiter != victim && g.getRelation(held.request, victim) <= g.getHolderRelation(held) {
			found.description += "None of them could go on."
			return found
		}
		waiter = g.findPendingRequest(held, victim)
		if waiter == nil {
			return nil
		}
	}
	return nil
}

// getHolderRelation returns how closely a request must be related to an acquisition to be made by its holder.
func (g *conflictGraph) getHolderRelation(acquisition *operation) relation {
	if acquisition.isOnLock() && !acquisition.isFile {
		return sameConnection
	}
	return sequentialProcesses
}

// findPendingRequest returns the request of a lock's holder that waited for another lock while victim did.
func (g *conflictGraph) findPendingRequest(held *operation, victim *request) *request {
	for _, candidate := range slices.Backward(g.byScript[g.GetScriptIndex(held.id.Process)]) {
		isConcurrent := (victim.replyTime.IsZero() || candidate.sendTime.Before(victim.replyTime)) && (candidate.replyTime.IsZero() || candidate.replyTime.After(victim.sendTime))
		// A lock that is polled is awaited between its attempts too.
		isPolled := !candidate.isBlocking && candidate.sendTime.Before(victim.getEndTime()) && victim.sendTime.Sub(candidate.sendTime) < maxPollInterval
		if (isConcurrent || isPolled) && candidate.sendTime.After(held.sendTime) && g.getRelation(candidate, held.request) <= g.getHolderRelation(held) && g.findLockHolder(candidate) != nil {
			return candidate
		}
	}
	return nil
}

// findLockWait names the holder of a lock that a request did not get. waited describes the wait, and may be empty.
func (g *conflictGraph) findLockWait(waiter *request, waited string) *finding {
	if found := g.findDeadlock(waiter); found != nil {
		return found
	}
	interval := g.findLockHolder(waiter)
	if interval == nil {
		return g.findOpenTransaction(waiter, waited)
	}
	held, holder := interval.acquisition, g.getActorName(interval.acquisition.request, waiter)
	if waited == "" {
		waited = fmt.Sprintf("%s did not get a lock%s: %s.", g.getActorName(waiter, held.request), g.describeAttempts(waiter), waiter.summary)
	}
	found := g.newFinding(LockWait, held, "%s %s held %s", waited, holder, g.formatKey(held))
	if found.addNote(held, "takes the lock").notes[waiter] = "waits for it"; interval.release == nil {
		found.description += " and did not release it in this recording."
		return found
	}
	found.description += " for " + display.FormatDuration(interval.release.sendTime.Sub(held.sendTime)) + "."
	return found.addNote(interval.release, "releases it")
}

// findOpenTransaction matches a wait for a lock that no request names: that of a table which another transaction has used and not yet ended.
func (g *conflictGraph) findOpenTransaction(waiter *request, waited string) *finding {
	if waited == "" && !getLockErrorPattern().MatchString(waiter.summary) {
		return nil
	}
	for _, user := range slices.Backward(g.requests) {
		if user.channelID != waiter.channelID || user.transaction.ID == 0 || !user.getEndTime().Before(waiter.sendTime) || g.getRelation(user, waiter) == sameConnection {
			continue
		}
		used := findFirst(user.operations, func(own *operation) bool {
			table := string(own.Namespace[bytes.LastIndexAny(own.Namespace, ".:")+1:])
			return !own.IsIndirect && containsWord(waiter.formatSent(), table) && (own.isOnLock() || own.Kind.IsMutation() || getDefinitionPattern().MatchString(waiter.summary))
		})
		if used == nil {
			continue
		}
		_, later := splitRequests(g.byScript[g.GetScriptIndex(user.id.Process)], user)
		endIndex := slices.IndexFunc(later, func(other *request) bool {
			return g.getRelation(other, user) == sameConnection && (other.transaction.IsCommitted || other.transaction.IsAborted || other.transaction.ID != user.transaction.ID)
		})
		if user.transaction.IsCommitted || user.transaction.IsAborted || endIndex >= 0 && later[endIndex].sendTime.Before(waiter.sendTime) {
			continue
		}
		found := g.newFinding(LockWait, used, "%s %s held a lock on that table: it had used %s in a transaction that was still open.",
			cmp.Or(waited, g.getScriptName(waiter)+" did not get a lock: "+waiter.summary+"."), g.getActorName(user, waiter), g.formatKey(used))
		found.notes[user], found.notes[waiter] = "uses the table", "waits for it"
		if endIndex >= 0 {
			found.notes[later[endIndex]] = "ends the transaction"
		}
		return found
	}
	return nil
}

var getDefinitionPattern = compileLazily(`(?i)^\W*(alter|drop|truncate|rename|lock|vacuum|reindex|cluster|create\s+(unique\s+)?index)\b`)

// findAwaitedKey matches a lock that is built from a watch, as that of etcd is: the waiter watches a key that another actor holds under a lease.
func (g *conflictGraph) findAwaitedKey(waiter *request) *finding {
	own, _ := splitRequests(g.byScript[g.GetScriptIndex(waiter.id.Process)], waiter)
	for _, recent := range slices.Concat([]*request{waiter}, own[max(len(own)-maxSpanLength, 0):]) {
		for _, watch := range recent.operations {
			if watch.Kind != protocol.KindSubscribe || recent.id.Process != waiter.id.Process {
				continue
			}
			before, _ := g.listNeighbors(watch)
			if held := findLast(before, (*operation).isWrite); held != nil && held.Expires && held.id.Process != waiter.id.Process {
				found := g.newFinding(LockWait, held, "%s timed out while it watched %s, which %s held under a lease.", g.getActorName(waiter, held.request), g.formatKey(held), g.getActorName(held.request, waiter))
				return found.addNote(held, "takes the lock").addNote(watch, "waits for its removal")
			}
		}
	}
	return nil
}

var getSkipLockedPattern = compileLazily(`(?i)skip\s+locked`)

// findSkippedRow matches a query that passed over rows which another transaction had locked.
func (g *conflictGraph) findSkippedRow(read *operation) *finding {
	if !read.isRead() || !getSkipLockedPattern().Match(read.sent) {
		return nil
	}
	interval := g.findLockHolder(read.request)
	if interval == nil {
		return nil
	}
	held := interval.acquisition
	found := g.newFinding(LockWait, held, "%s's query skipped locked rows, and %s held %s.", g.getActorName(read.request, held.request), g.getActorName(held.request, read.request), g.formatKey(held))
	return found.addAlternative(read, alternative{isSuccess: true, restored: held}).addNote(held, "takes the lock").addNote(read, "skips the row")
}
