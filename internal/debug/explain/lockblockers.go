package explain

import (
	"bytes"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// These blockers hold something: a decoded lock, an open transaction, or a claim that only the words of a request show.

// listNeededLocks returns the footprints of the locks for which a request may have waited: those that it names, and those of the rows that it changes.
func listNeededLocks(waiter *request) (needed []*operation) {
	for _, own := range waiter.operations {
		switch {
		case own.Kind == protocol.KindUnlock || own.IsIndirect || own.isBookkeeping():
		case own.isOnLock() || own.Kind == protocol.KindLock || own.Rejection != protocol.RejectionNone && own.KeyColumns == "":
			needed = append(needed, own)
		case len(own.Namespace) > 0:
			// A plain read waits only for a lock on its whole table, which listLockHolders checks.
			rowLock := *own
			rowLock.Namespace, rowLock.Field = append([]byte(protocol.LockNamespace+":"), own.Namespace...), nil
			needed = append(needed, &rowLock)
		}
	}
	return needed
}

// listLockHolders returns the decoded locks whose footprints overlap those that the request needs, latest first.
func (a *peerActivity) listLockHolders() (blockers []*blocker) {
	neededLocks, isPlainRead, end := listNeededLocks(a.sent), a.sent.isPlainRead() && !a.sent.action.HasAny(protocol.ActionSkipLocked), a.waited.getMiddle()
	isSuperseded := map[string]bool{}
	for _, interval := range slices.Backward(a.lockHolds) {
		held := interval.acquisition
		needed := findFirst(neededLocks, func(needed *operation) bool { return mayOverlap(needed, held) })
		if needed == nil && findSubscription(a.sent) != nil && held.Expires && mayOverlap(findSubscription(a.sent), held) {
			needed = held // a lock that is built from a watch, as that of etcd is
		}
		if needed == nil || held.request == a.sent || !held.sendTime.Before(a.waited.end) || held.replyTime.After(a.waited.end.Add(-a.waited.getDuration()/8)) && a.waited.attemptCount == 1 || isSuperseded[held.target] {
			continue
		}
		isSuperseded[held.target] = !held.isOnLock()
		if interval.release != nil && interval.release.getEndTime().Before(end) || a.getRelation(held.request, a.sent) == sameConnection && (held.isOnLock() || !held.Expires) ||
			isPlainRead && (!held.IsWide() || len(held.Constraints) > 0 || !held.locksTable()) {
			continue
		}
		if !held.isOnLock() && a.hasLostKey(held, end) {
			continue
		}
		found := newRequestBlocker(held.request, LockWait, strengthOverlapping, "takes the lock", "held %s", a.formatKey(held))
		switch found.key = held.target; {
		case interval.release != nil:
			found.setRelease(interval.release.request, "releases it").text += " for " + a.describeDuration(held.sendTime, found.end)
		case !held.isOnLock() || held.isFile:
			found.text += ", and no release was found"
		default:
			if found.end = a.getSessionEnd(held.request); found.end.Before(end) {
				continue
			}
			found.text += " for " + a.describeDuration(held.sendTime, found.end) + map[bool]string{false: ", until its connection closed"}[a.isOpenEnd(found.end)]
		}
		if findFirst(neededLocks, func(needed *operation) bool { return needed.target == held.target && !held.IsWide() }) != nil || held.IsWide() && haveCommonRow(held.request, a.sent) {
			found.strength = strengthExact
		} else if len(held.Constraints) > 0 && len(needed.Constraints) > 0 && !haveCommonRow(held.request, a.sent) {
			found.text += ", which may cover a row that the request needed"
			found.doubt = "The two statements select rows by different conditions, so the recording does not show that they use the same row."
		}
		if read := a.findReadOfOtherOwner(held); read != nil {
			found.isPossibility, found.notes[read.request] = true, "shows another value"
			found.doubt = "A read of the lock returned another value, so an unrecorded client may have taken it over."
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// findReadOfOtherOwner returns a read that found another value in the key of acquisition before any recorded request had changed it, or nil.
func (g *conflictGraph) findReadOfOtherOwner(acquisition *operation) *operation {
	_, after := g.listNeighbors(acquisition)
	next := findFirst(after, func(other *operation) bool {
		return other.isWrite() || other.Value.State == protocol.StateKnown && !other.MayBeStale && !other.isRejected() && other.hasMissed(acquisition)
	})
	if next == nil || next.isWrite() {
		return nil
	}
	return next
}

func getTableName(own *operation) string {
	if string(own.Namespace) == protocol.LockNamespace {
		return ""
	}
	return string(own.Namespace[bytes.LastIndexAny(own.Namespace, ".:")+1:])
}

func (o *operation) isDecodedLock() bool { return o.Kind == protocol.KindLock && !o.IsUncertain }

// openTransaction is a transaction of another connection that was open in the middle of a wait.
type openTransaction struct {
	// statements had succeeded by then, latest first.
	statements []*request
	// end is nil if the recording has no commit or rollback.
	end *request
}

func (a *peerActivity) listOpenTransactions() (transactions []*openTransaction) {
	type transactionID struct {
		process            int
		connection, number uint32
	}
	byID, middle := map[transactionID]*openTransaction{}, a.waited.getMiddle()
	for _, other := range slices.Backward(a.others) {
		id := transactionID{other.id.Process, other.connection, other.transaction.ID}
		if id.number == 0 {
			continue
		}
		if byID[id] == nil {
			byID[id] = &openTransaction{}
			transactions = append(transactions, byID[id])
		}
		if other.transaction.IsCommitted || other.transaction.IsAborted {
			byID[id].end = other
		} else if !other.isOutstandingAt(middle) && other.sendTime.Before(middle) && !other.isFailed() {
			byID[id].statements = append(byID[id].statements, other)
		}
	}
	slices.Reverse(transactions)
	return slices.DeleteFunc(transactions, func(open *openTransaction) bool {
		if open.end != nil || len(open.statements) == 0 {
			return len(open.statements) == 0 || open.end.sendTime.Before(middle)
		}
		return !a.getSessionEnd(open.statements[0]).After(middle)
	})
}

// listConflictingTransactions returns the open transactions whose statements took locks that they do not spell out.
func (a *peerActivity) listConflictingTransactions() (blockers []*blocker) {
	for _, open := range a.listOpenTransactions() {
		for _, statement := range slices.Backward(open.statements) {
			use, lock := a.findConflictingUse(statement)
			if use == nil {
				continue
			}
			found := newRequestBlocker(statement, LockWait, strengthRelated, "runs in the open transaction",
				"held a lock on %s: it had run %s in a transaction that was still open", lock, statement.text.Sent)
			found.key, found.end = use.target, a.getSessionEnd(statement)
			found.isPossibility = !a.sent.locksTable() && !statement.locksTable() && !haveCommonRow(statement, a.sent)
			blockers = append(blockers, found.setRelease(open.end, "ends the transaction"))
			break
		}
	}
	return blockers
}

// listConflictingStatements returns the earlier statements on the waiter's table or rows that the server had not answered.
func (a *peerActivity) listConflictingStatements() (blockers []*blocker) {
	for _, other := range a.outstanding {
		if use, lock := a.findConflictingUse(other); use != nil && !other.sendTime.After(a.sent.sendTime) {
			found := newRequestBlocker(other, LockWait, strengthRelated, "comes first",
				"was ahead of it on %s: its earlier %s had no reply at that time", lock, other.text.Sent)
			found.end, found.isOutstanding = other.replyTime, true
			blockers = append(blockers, found)
		}
	}
	return blockers
}

// findConflictingUse returns the operation by which an SQL statement can lock what the waiter needs, and names that. It may return nil.
func (a *peerActivity) findConflictingUse(statement *request) (use *operation, lock string) {
	if !statement.isSQL() {
		return nil, ""
	}
	locksTable := a.sent.locksTable() || statement.locksTable()
	locksRows := !statement.isPlainRead() || statement.transaction.Isolation == protocol.IsolationSerializable
	if !locksTable && (a.sent.isPlainRead() || !locksRows) {
		return nil, ""
	}
	use = findFirst(statement.operations, func(own *operation) bool {
		table := getTableName(own)
		if own.IsIndirect || table == "" {
			return false
		}
		// A statement that failed may have no operation.
		return locksTable && containsWord(string(a.sent.sent), table) || slices.ContainsFunc(a.sent.operations, func(needed *operation) bool {
			row := *own
			row.Namespace, row.Field = needed.Namespace, nil
			return !needed.IsIndirect && getQualifiedTableName(own) == getQualifiedTableName(needed) && (locksTable || mayOverlap(&row, needed))
		})
	})
	if locksTable {
		return use, "that table"
	}
	return use, "those rows"
}

func getQualifiedTableName(own *operation) string {
	return strings.TrimPrefix(string(own.Namespace), protocol.LockNamespace+":")
}

// haveCommonRow reports whether two statements select rows of one table by an equal value of one column.
func haveCommonRow(first, second *request) bool {
	conditions := listRowConditions(first)
	return slices.ContainsFunc(listRowConditions(second), func(condition [3]string) bool { return slices.Contains(conditions, condition) })
}

// listRowConditions returns the table, column and value of the first conditions of a statement.
func listRowConditions(statement *request) (conditions [][3]string) {
	for _, own := range statement.operations[:min(len(statement.operations), maxObservationCount)] {
		for _, constraint := range own.Constraints {
			for _, value := range constraint.Values {
				conditions = append(conditions, [3]string{getQualifiedTableName(own), constraint.Column, string(value)})
			}
		}
	}
	return conditions
}

// listSessionLocks returns the sessions that had asked for a lock whose name the decoder does not know, and had not released it.
func (a *peerActivity) listSessionLocks() (blockers []*blocker) {
	needsNamedLock := a.sent.action.HasAny(protocol.ActionLock) || !a.sent.isSQL() && a.sent.isRefusedForLock()
	for index, claim := range slices.Backward(a.others) {
		namesTable := slices.ContainsFunc(claim.operations, func(own *operation) bool { return !own.IsIndirect && getTableName(own) != "" })
		locksAllTables := claim.locksTable() && !namesTable && !claim.action.HasAny(protocol.ActionDefine) && !a.sent.isPlainRead()
		if !locksAllTables && (!needsNamedLock || !claim.action.HasAny(protocol.ActionLock)) {
			continue
		}
		hasName := slices.ContainsFunc(claim.operations, (*operation).isDecodedLock)
		if claim.replyAccess == 0 || claim.isRefused() || claim.replyTime.After(a.waited.getMiddle()) || hasName && claim.isSQL() {
			continue
		}
		release := a.findUnlock(a.others[index+1:], claim)
		if locksAllTables && release == nil {
			continue // such as VACUUM, whose locks end with it
		}
		found := newRequestBlocker(claim, LockWait, strengthRelated, "asks for a lock", "held a lock there: it had sent %s", claim.text.Sent)
		if found.isPossibility = true; !claim.isHTTP() {
			found.end = a.getSessionEnd(claim)
		}
		if found.setRelease(release, "releases a lock").coversWait(a.waited) {
			blockers = append(blockers, found)
		}
	}
	return blockers
}

// findUnlock returns the first of later by which the actor of claim may have released its last lock, or nil.
func (g *conflictGraph) findUnlock(later []*request, claim *request) *request {
	heldCount := 0
	for _, own := range claim.operations {
		if own.Kind == protocol.KindLock && string(own.Namespace) == protocol.LockNamespace {
			heldCount++
		}
	}
	for _, other := range later {
		if other.action.HasAny(protocol.ActionUnlock) && !other.isRefused() && g.GetScriptIndex(other.id.Process) == g.GetScriptIndex(claim.id.Process) {
			if heldCount--; heldCount <= 0 {
				return other
			}
		}
	}
	return nil
}

// listKeyHolders returns the actor that had written the key which the waiter could not create, or which it watched, if that key is used as a lock.
func (a *peerActivity) listKeyHolders() []*blocker {
	needed := findFirst(a.sent.operations, func(own *operation) bool {
		isTaken := own.Rejection == protocol.RejectionDuplicate || own.Rejection == protocol.RejectionLocked
		return !own.isBookkeeping() && (isTaken && !own.IsWide() || own.Kind == protocol.KindSubscribe)
	})
	if needed == nil {
		return nil
	}
	middle, operations := a.waited.getMiddle(), a.listOverlapping(needed)
	write := findLast(operations, func(other *operation) bool {
		return other.isWrite() && !other.isBookkeeping() && !other.hasUnknownFootprint() && other.replyAccess != 0 && other.replyTime.Before(middle)
	})
	if write == nil || write.Kind == protocol.KindDelete || a.isSameActor(write.request, a.sent) || a.hasLostKey(write, middle) {
		return nil
	}
	removal := findFirst(operations, func(other *operation) bool {
		return other.position > write.position && other.isRelease() && other.target == write.target
	})
	if !write.Expires && (needed.Kind == protocol.KindSubscribe || removal == nil && a.waited.attemptCount == 1) {
		return nil
	}
	found := newRequestBlocker(write.request, LockWait, strengthRelated, "writes it first", "held %s: it had written it", a.formatKey(write))
	if found.key = write.target; removal != nil {
		found.setRelease(removal.request, "removes it").text += ", and it was removed after " + a.describeDuration(write.sendTime, removal.sendTime)
	}
	return []*blocker{found}
}
