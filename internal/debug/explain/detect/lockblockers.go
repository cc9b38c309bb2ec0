package detect

import (
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// These blockers hold something: a decoded lock, an open transaction, or a claim that only the words of a request show.

// listNeededLocks returns the footprints of the locks for which a request may have waited: those that it names, and those of the rows that
// it changes.
func listNeededLocks(waiter *graph.Request) (needed []*graph.Operation) {
	for _, own := range waiter.Operations {
		switch {
		case own.Kind == protocol.KindUnlock || own.IsIndirect || own.IsBookkeeping():
		case own.IsOnLock() || own.Kind == protocol.KindLock || own.Rejection != protocol.RejectionNone && own.KeyColumns == "":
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
	neededLocks, isPlainRead, end := listNeededLocks(a.sent), a.sent.IsPlainRead() && !a.sent.Action.HasAny(protocol.ActionSkipLocked),
		a.waited.GetMiddle()
	isSuperseded := map[string]bool{}
	for _, interval := range slices.Backward(a.LockHolds) {
		held := interval.Acquisition
		needed := graph.FindFirst(neededLocks, func(needed *graph.Operation) bool { return graph.MayOverlap(needed, held) })
		if needed == nil && graph.FindSubscription(a.sent) != nil && held.Expires &&
			graph.MayOverlap(graph.FindSubscription(a.sent), held) {
			needed = held // a lock that is built from a watch, as that of etcd is
		}
		if needed == nil || held.Request == a.sent || !held.SendTime.Before(a.waited.End) ||
			held.ReplyTime.After(a.waited.End.Add(-a.waited.GetDuration()/8)) && a.waited.AttemptCount == 1 || isSuperseded[held.Target] {
			continue
		}
		isSuperseded[held.Target] = !held.IsOnLock()
		if interval.Release != nil && interval.Release.GetEndTime().Before(end) ||
			a.GetRelation(held.Request, a.sent) == graph.SameConnection && (held.IsOnLock() || !held.Expires) ||
			isPlainRead && (!held.IsWide() || len(held.Constraints) > 0 || !held.LocksTable()) || !a.sent.MayWaitFor(held.Request) {
			continue
		}
		if !held.IsOnLock() && a.HasLostKey(held, end) ||
			held.IsFile && held.IsOnLock() && isOtherFile(a.findLockedFile(held.Request), a.findLockedFile(a.sent)) {
			continue
		}
		found := newRequestBlocker(held.Request, finding.LockWait, strengthOverlapping, finding.NoteTakesLock,
			"held %s", a.FormatKey(held))
		switch found.key = held.Target; {
		case interval.Release != nil:
			found.setRelease(interval.Release.Request, "releases it").text += a.describeHoldTime(held.Request, found.end)
		case !held.IsOnLock() || held.IsFile:
			found.text += ", and no release was found"
		default:
			if found.end = a.getSessionEnd(held.Request); found.end.Before(end) {
				continue
			}
			found.text += a.describeHoldTime(held.Request, found.end) +
				map[bool]string{false: ", until its connection closed"}[a.IsOpenEnd(found.end)]
		}
		if graph.FindFirst(neededLocks, func(needed *graph.Operation) bool {
			return needed.Target == held.Target && !held.IsWide()
		}) != nil || held.IsWide() && haveCommonRow(held.Request, a.sent) {
			found.strength = strengthExact
		} else if len(held.Constraints) > 0 && len(needed.Constraints) > 0 && !haveCommonRow(held.Request, a.sent) {
			found.text += ", which may cover a row that the request needed"
			found.doubt = "The two statements select rows by different conditions, so the recording does not show that they " +
				"use the same row."
		}
		if read := a.findReadOfOtherOwner(held); read != nil {
			found.isPossibility, found.notes[read.Request] = true, "shows another value"
			found.doubt = "A read of the lock returned another value, so an unrecorded client may have taken it over."
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// describeHoldTime returns a text such as " for 2s". A slow acquisition may itself have waited for the lock, until its reply at the latest.
func (d *Detector) describeHoldTime(acquisition *graph.Request, end time.Time) string {
	switch granted := acquisition.GetEndTime(); {
	case granted.Sub(acquisition.SendTime) < graph.TimeTolerance:
		return " for " + d.DescribeDuration(acquisition.SendTime, end)
	case granted.Before(end):
		return " for at least " + strings.TrimPrefix(d.DescribeDuration(granted, end), "at least ")
	default:
		return ""
	}
}

// findReadOfOtherOwner returns a read that found another value in the key of acquisition before any recorded request had changed it, or
// nil.
func (d *Detector) findReadOfOtherOwner(acquisition *graph.Operation) *graph.Operation {
	_, after := d.ListNeighbors(acquisition)
	next := graph.FindFirst(after, func(other *graph.Operation) bool {
		return other.IsWrite() || other.Value.State == protocol.StateKnown && !other.MayBeStale && !other.IsRejected() &&
			other.HasMissed(acquisition)
	})
	if next == nil || next.IsWrite() {
		return nil
	}
	return next
}

// openTransaction is a transaction of another connection that was open in the middle of a wait.
type openTransaction struct {
	// statements had succeeded by then, latest first.
	statements []*graph.Request
	// end is nil if the recording has no commit or rollback.
	end *graph.Request
	// isPartlyRolledBack means that a rollback to a savepoint may have released the locks of the statements before it, which are omitted.
	isPartlyRolledBack bool
}

func (a *peerActivity) listOpenTransactions() (transactions []*openTransaction) {
	type transactionID struct {
		process            int
		connection, number uint32
	}
	byID, middle := map[transactionID]*openTransaction{}, a.waited.GetMiddle()
	for _, other := range slices.Backward(a.others) {
		id := transactionID{other.ID.Process, other.Connection, other.Transaction.ID}
		if id.number == 0 {
			continue
		}
		if byID[id] == nil {
			byID[id] = &openTransaction{}
			transactions = append(transactions, byID[id])
		}
		if other.Transaction.IsCommitted || other.Transaction.IsAborted {
			byID[id].end = other
		} else if other.SendTime.Before(middle) && other.Action.HasAny(protocol.ActionRollback) {
			byID[id].isPartlyRolledBack = true
		} else if !other.IsOutstandingAt(middle) && other.SendTime.Before(middle) && !other.IsFailed() && !byID[id].isPartlyRolledBack {
			byID[id].statements = append(byID[id].statements, other)
		}
	}
	slices.Reverse(transactions)
	return slices.DeleteFunc(transactions, func(open *openTransaction) bool {
		if open.end != nil || len(open.statements) == 0 {
			return len(open.statements) == 0 || getReleaseTime(open.end).Before(middle)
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
			found := newRequestBlocker(statement, finding.LockWait, strengthRelated, "runs in the open transaction",
				"held a lock on %s: it had run %s in a transaction that was still open", lock, statement.Text.Sent)
			found.key, found.end = use.Target, a.getSessionEnd(statement)
			found.isPossibility = !a.sent.LocksTable() && !statement.LocksTable() && !haveCommonRow(statement, a.sent)
			blockers = append(blockers, found.setRelease(open.end, "ends the transaction"))
			break
		}
	}
	return blockers
}

// listConflictingStatements returns the earlier statements on the waiter's table or rows that the server had not answered.
func (a *peerActivity) listConflictingStatements() (blockers []*blocker) {
	for _, other := range a.outstanding {
		if use, lock := a.findConflictingUse(other); use != nil && !other.SendTime.After(a.sent.SendTime) {
			found := newRequestBlocker(other, finding.LockWait, strengthRelated, "comes first",
				"was ahead of it on %s: its earlier %s had no reply at that time", lock, other.Text.Sent)
			found.end, found.isOutstanding = other.ReplyTime, true
			blockers = append(blockers, found)
		}
	}
	return blockers
}

// findConflictingUse returns the operation by which an SQL statement can lock what the waiter needs, and names that. It may return nil.
func (a *peerActivity) findConflictingUse(statement *graph.Request) (use *graph.Operation, lock string) {
	if !statement.IsSQL() || !a.sent.MayWaitFor(statement) {
		return nil, ""
	}
	locksTable := a.sent.LocksTable() || statement.LocksTable()
	locksRows := !statement.IsPlainRead() || statement.Transaction.Isolation == protocol.IsolationSerializable
	if !locksTable && (a.sent.IsPlainRead() || !locksRows) {
		return nil, ""
	}
	use = graph.FindFirst(statement.Operations, func(own *graph.Operation) bool {
		table := graph.GetTableName(own)
		if own.IsIndirect || table == "" {
			return false
		}
		// A statement that failed may have no operation.
		return locksTable && graph.ContainsWord(string(a.sent.Sent), table) ||
			slices.ContainsFunc(a.sent.Operations, func(needed *graph.Operation) bool {
				row := *own
				row.Namespace, row.Field = needed.Namespace, nil
				return !needed.IsIndirect && getQualifiedTableName(own) == getQualifiedTableName(needed) &&
					(locksTable || graph.MayOverlap(&row, needed))
			})
	})
	if locksTable {
		return use, "that table"
	}
	return use, "those rows"
}

func getQualifiedTableName(own *graph.Operation) string {
	return strings.TrimPrefix(string(own.Namespace), protocol.LockNamespace+":")
}

// haveCommonRow reports whether two statements select rows of one table by an equal value of one column.
func haveCommonRow(first, second *graph.Request) bool {
	conditions := listRowConditions(first)
	return slices.ContainsFunc(listRowConditions(second), func(condition [3]string) bool { return slices.Contains(conditions, condition) })
}

// listRowConditions returns the table, column and value of the first conditions of a statement.
func listRowConditions(statement *graph.Request) (conditions [][3]string) {
	for _, own := range statement.Operations[:min(len(statement.Operations), graph.MaxObservationCount)] {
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
	needsNamedLock := a.sent.Action.HasAny(protocol.ActionLock) || !a.sent.IsSQL() && a.sent.IsRefusedForLock()
	for index, claim := range slices.Backward(a.others) {
		namesTable := slices.ContainsFunc(claim.Operations, func(own *graph.Operation) bool {
			return !own.IsIndirect && graph.GetTableName(own) != ""
		})
		locksAllTables := claim.LocksTable() && !namesTable && !claim.Action.HasAny(protocol.ActionDefine) && !a.sent.IsPlainRead()
		if !locksAllTables && (!needsNamedLock || !claim.Action.HasAny(protocol.ActionLock)) {
			continue
		}
		hasName := slices.ContainsFunc(claim.Operations, (*graph.Operation).IsDecodedLock)
		if claim.ReplyAccess == 0 || claim.IsRefused() || claim.ReplyTime.After(a.waited.GetMiddle()) || hasName && claim.IsSQL() {
			continue
		}
		release := a.findUnlock(a.others[index+1:], claim)
		if locksAllTables && release == nil {
			continue // such as VACUUM, whose locks end with it
		}
		found := newRequestBlocker(claim, finding.LockWait, strengthRelated, "asks for a lock", "held a lock there: it had sent %s",
			claim.Text.Sent)
		if found.isPossibility = true; !claim.IsHTTP() {
			found.end = a.getSessionEnd(claim)
		}
		if found.setRelease(release, "releases a lock").coversWait(a.waited) {
			blockers = append(blockers, found)
		}
	}
	return blockers
}

// findUnlock returns the first of later by which the actor of claim may have released its last lock, or nil.
func (d *Detector) findUnlock(later []*graph.Request, claim *graph.Request) *graph.Request {
	heldCount := 0
	for _, own := range claim.Operations {
		if own.Kind == protocol.KindLock && string(own.Namespace) == protocol.LockNamespace {
			heldCount++
		}
	}
	for _, other := range later {
		if other.Action.HasAny(protocol.ActionUnlock) && !other.IsRefused() &&
			d.GetScriptIndex(other.ID.Process) == d.GetScriptIndex(claim.ID.Process) {
			if heldCount--; heldCount <= 0 {
				return other
			}
		}
	}
	return nil
}

// listKeyHolders returns the actor that had written the key which the waiter could not create, or which it watched, if that key is used as
// a lock.
func (a *peerActivity) listKeyHolders() []*blocker {
	needed := graph.FindFirst(a.sent.Operations, func(own *graph.Operation) bool {
		isTaken := own.Rejection == protocol.RejectionDuplicate || own.Rejection == protocol.RejectionLocked
		return !own.IsBookkeeping() && (isTaken && !own.IsWide() || own.Kind == protocol.KindSubscribe)
	})
	if needed == nil {
		return nil
	}
	middle, operations := a.waited.GetMiddle(), a.ListOverlapping(needed)
	write := graph.FindLast(operations, func(other *graph.Operation) bool {
		return other.IsWrite() && !other.IsBookkeeping() && !other.HasUnknownFootprint() && other.ReplyAccess != 0 &&
			other.ReplyTime.Before(middle)
	})
	if write == nil || write.Kind == protocol.KindDelete || a.IsSameActor(write.Request, a.sent) || a.HasLostKey(write, middle) {
		return nil
	}
	removal := graph.FindFirst(operations, func(other *graph.Operation) bool {
		return other.Position > write.Position && other.IsRelease() && other.Target == write.Target
	})
	if !write.Expires && (needed.Kind == protocol.KindSubscribe || removal == nil && a.waited.AttemptCount == 1) {
		return nil
	}
	found := newRequestBlocker(write.Request, finding.LockWait, strengthRelated, "writes it first", "held %s: it had written it",
		a.FormatKey(write))
	if found.key = write.Target; removal != nil {
		found.setRelease(removal.Request, "removes it").text += ", and it was removed after " +
			a.DescribeDuration(write.SendTime, removal.SendTime)
	}
	return []*blocker{found}
}
