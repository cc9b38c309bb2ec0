package explain

import (
	"bytes"
	"fmt"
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

// isPlainRead reports whether a request neither changes nor locks anything.
func (r *request) isPlainRead() bool {
	// A function in a SELECT may write, but seldom does.
	isSelect := getSelectPattern().MatchString(r.summary) && !slices.ContainsFunc(r.operations, func(own *operation) bool { return own.Kind.IsMutation() && !own.IsUncertain })
	return (isSelect || !r.isBlocking && !r.hasMutation()) && !getTableLockPattern().MatchString(r.summary) && !getWritePattern().MatchString(r.summary) && !getWritePattern().MatchString(r.getStatement()) &&
		!slices.ContainsFunc(r.operations, func(own *operation) bool {
			return own.isOnLock() && (!isSelect || string(own.Namespace) == protocol.LockNamespace) || own.Rejection != protocol.RejectionNone && !isSelect
		})
}

var getWritePattern = compileLazily(`(?i)^\W*(insert|update|delete|replace|merge|call|copy|load|create)\b|\bfor (update|share|no key|key share)|lock in share mode`)

// listLockHolders returns the decoded locks whose footprints overlap those that the request needs, latest first.
func (a *peerActivity) listLockHolders() (blockers []*blocker) {
	neededLocks, isPlainRead, end := listNeededLocks(a.sent), a.sent.isPlainRead() && !getSkipLockedPattern().Match(a.sent.sent), a.waited.getMiddle()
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
			isPlainRead && (!held.IsWide() || len(held.Constraints) > 0 || !getTableLockPattern().MatchString(held.summary)) {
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
			found.text += " and did not release it in this recording"
		default:
			if found.end = a.getSessionEnd(held.request); found.end.Before(end) {
				continue
			}
			found.text += " for " + a.describeDuration(held.sendTime, found.end) + map[bool]string{false: ", until its connection closed"}[a.isOpenEnd(found.end)]
		}
		if findFirst(neededLocks, func(needed *operation) bool { return needed.target == held.target && !held.IsWide() }) != nil || held.IsWide() && hasCommonKey(held.request, a.sent) {
			found.strength = strengthExact
		} else if len(held.Constraints) > 0 && len(needed.Constraints) > 0 && !hasCommonKey(held.request, a.sent) {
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

// listOpenTransactions returns the transactions that were open during the wait. They hold locks that no statement spells out.
func (a *peerActivity) listOpenTransactions() (blockers []*blocker) {
	type transactionID struct {
		process            int
		connection, number uint32
	}
	statements, ends := map[transactionID][]*request{}, map[transactionID]*request{}
	for _, other := range a.others {
		id := transactionID{other.id.Process, other.connection, other.transaction.ID}
		if id.number != 0 && (other.transaction.IsCommitted || other.transaction.IsAborted) {
			ends[id] = other
		} else if id.number != 0 && !other.isOutstandingAt(a.waited.getMiddle()) && other.sendTime.Before(a.waited.getMiddle()) {
			statements[id] = append(statements[id], other)
		}
	}
	for id, executed := range statements {
		if end := ends[id]; !a.isTimed() && !getOccupiedPattern().MatchString(a.reply) || end != nil && end.getEndTime().Before(a.waited.getMiddle()) {
			continue
		}
		var best *blocker
		for _, statement := range executed {
			if found := a.gradeStatement(statement); found != nil && (best == nil || found.strength > best.strength) {
				best = found
			}
		}
		if best == nil {
			continue
		} else if best.setRelease(ends[id], "ends the transaction"); ends[id] == nil {
			best.end = a.getSessionEnd(best.request)
		}
		if best.coversWait(a.waited) {
			blockers = append(blockers, best)
		}
	}
	// A transaction that is linked by timing alone is named only if it is the only one, and of the same run.
	guessed := slices.DeleteFunc(slices.Clone(blockers), func(held *blocker) bool { return held.strength != strengthCircumstantial })
	for _, held := range guessed {
		if len(guessed) > 1 || a.Processes[held.process].Script.Run != a.Processes[a.waited.process].Script.Run {
			held.strength = strengthOpen
		}
	}
	slices.SortFunc(blockers, func(first, second *blocker) int { return first.request.position - second.request.position })
	return blockers
}

var getWholeDatabasePattern = compileLazily(`(?i)\bconcurrently\b|^\W*flush\s+tables`)

// gradeStatement returns the hold that a statement of an open transaction has on the waiter, or nil if the two cannot conflict.
func (a *peerActivity) gradeStatement(statement *request) *blocker {
	if own, other := getDatabaseName(a.sent), getDatabaseName(statement); own != other && own != "" && other != "" {
		return nil
	}
	text, otherText := removeStringLiterals(a.sent.getStatement()), removeStringLiterals(statement.formatSent())
	isExclusive := getTableLockPattern().MatchString(text) || getTableLockPattern().MatchString(statement.summary)
	isReader := !isExclusive && a.sent.isPlainRead() && !getOccupiedPattern().MatchString(a.reply)
	if !isExclusive && (isReader && !a.sent.hasMutation() || statement.isPlainRead() && statement.transaction.Isolation != protocol.IsolationSerializable) || statement.isFailed() {
		return nil
	}
	found := newRequestBlocker(statement, LockWait, strengthOpen, "runs in the open transaction", "had run %s in a transaction that was still open", statement.formatSent())
	if isReader && statement.hasMutation() {
		return found
	} else if isReader {
		return nil
	}
	// The tables of a foreign key are not in the traffic. One names the other in a column, or the two statements share a key.
	isReferenced := func(table, text string) bool {
		stem := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(table), "s"), "ie")
		return len(stem) > 2 && strings.Contains(strings.ToLower(text), stem)
	}
	isSameTable := false
	for _, own := range statement.operations {
		table := getTableName(own)
		isSameTable = isSameTable || containsWord(text, table)
		switch {
		case own.IsIndirect || table == "":
		case containsWord(text, table) && isExclusive:
			found.strength, found.key, found.text = strengthRelated, own.target, "held a lock on that table: it "+found.text
			return found
		case isSameTable || isExclusive:
		case hasCommonKey(statement, a.sent) && (isReferenced(table, text) || slices.ContainsFunc(a.sent.operations, func(needed *operation) bool { return isReferenced(getTableName(needed), otherText) })):
			found.strength, found.key = strengthRelated, own.target
		case hasCommonKey(statement, a.sent) && !a.waitsForUnrelatedRow(statement):
			found.strength, found.key = max(found.strength, strengthCircumstantial), own.target
		}
	}
	switch {
	case isSameTable && a.sharesRows(statement) && !isExclusive:
		found.strength, found.isPossibility, found.text = strengthRelated, !hasCommonKey(statement, a.sent), "held a lock on those rows: it "+found.text
	case isSameTable && !isExclusive && !a.sent.isInsertStatement() && len(a.sent.operations) > 0:
		return nil
	case !isSameTable && !statement.isPlainRead() && slices.ContainsFunc(a.sent.operations, func(needed *operation) bool { return containsWord(otherText, getTableName(needed)) }):
		found.strength, found.isPossibility, found.text = strengthRelated, true, "held locks on the rows that it had read: it "+found.text
	case found.strength > strengthOpen:
		found.isPossibility = true
		found.text = fmt.Sprintf("held a lock that a foreign key or a trigger can need: it %s, and the two statements share a value", found.text)
	case len(statement.operations) == 0 && !isExclusive && !getWritePattern().MatchString(statement.summary):
		return nil // such as BEGIN
	case isExclusive && a.sharesOperand(statement) && len(statement.operations) == 0:
		found.strength = strengthRelated
	case !isSameTable && a.waitsForUnrelatedRow(statement):
	case len(statement.operations) > 0 && (getOccupiedPattern().MatchString(a.reply) || getWholeDatabasePattern().MatchString(text)), isSameTable && a.sharesOperand(statement) && a.sent.isInsertStatement():
		found.strength, found.text = strengthCircumstantial, "can have held the lock: it "+found.text
	}
	return found
}

var getLockedRelationPattern = compileLazily(`while (?:updating|locking|deleting) tuple \S+ in relation "([^"]+)"`)

// waitsForUnrelatedRow reports whether the server's error says that the waiter waited for a row which it selects by a key, and statement lacks that key.
func (a *peerActivity) waitsForUnrelatedRow(statement *request) bool {
	relation := getLockedRelationPattern().FindSubmatch(a.sent.received)
	if relation == nil || slices.ContainsFunc(statement.operations, func(own *operation) bool { return own.IsUncertain && !own.IsIndirect && getTableName(own) == "" }) {
		return false
	}
	row := findFirst(a.sent.operations, func(own *operation) bool { return getTableName(own) == string(relation[1]) && !own.IsWide() })
	return row != nil && !slices.ContainsFunc(row.Constraints, func(constraint protocol.Constraint) bool {
		return slices.ContainsFunc(constraint.Values, func(value []byte) bool { return containsWord(statement.getStatement(), string(value)) })
	})
}

// sharesRows reports whether a statement may use a row that the waiter does, in whichever columns.
func (a *peerActivity) sharesRows(statement *request) bool {
	return slices.ContainsFunc(statement.operations, func(own *operation) bool {
		return slices.ContainsFunc(a.sent.operations, func(needed *operation) bool {
			row := *own
			row.Namespace, row.Field = needed.Namespace, nil
			return getTableName(own) != "" && getTableName(own) == getTableName(needed) && mayOverlap(&row, needed)
		})
	})
}

func (r *request) isInsertStatement() bool { return getInsertPattern().MatchString(r.summary) }

// getDatabaseName returns the database of the first table that a statement uses, or "".
func getDatabaseName(statement *request) string {
	for _, own := range statement.operations {
		if name, _, isQualified := strings.Cut(string(own.Namespace[bytes.LastIndexByte(own.Namespace, ':')+1:]), "."); isQualified {
			return name
		}
	}
	return ""
}

func getTableName(own *operation) string {
	if string(own.Namespace) == protocol.LockNamespace {
		return ""
	}
	return string(own.Namespace[bytes.LastIndexAny(own.Namespace, ".:")+1:])
}

var getSQLLiteralPattern = compileLazily(`'[^']+'|"[^"]+"|\b\d+\b`)

// hasCommonKey reports whether two statements have a literal in common.
func hasCommonKey(first, second *request) bool {
	listLiterals := func(statement *request) (literals []string) {
		for _, literal := range getSQLLiteralPattern().FindAllString(getPlaceholderPattern().ReplaceAllString(statement.formatSent(), ""), -1) {
			literals = append(literals, strings.Trim(literal, `'"`))
		}
		return literals
	}
	others := listLiterals(second)
	return slices.ContainsFunc(listLiterals(first), func(literal string) bool { return slices.Contains(others, literal) })
}

var getPlaceholderPattern = compileLazily(`\$\d+`)

// listClaims returns the acknowledged requests that took something without a decoded lock, and that their actors had not undone.
// Such a request is the one that the waiter is refused, or wrote the key that it polls or watches, or has a verb such as "lock" or "pause".
func (a *peerActivity) listClaims() (blockers []*blocker) {
	isRefusedAsOccupied := a.reply != "" && (getOccupiedPattern().MatchString(a.reply) || a.waited.attemptCount > 1 && a.sent.mayBeRefusedAsTaken() ||
		(a.sent.isOpaque || a.sent.isFile || getStatusPattern().Match(a.sent.received)) && getClaimPattern().MatchString(a.sent.formatSent()))
	touchesWaiter := func(other *request) *operation {
		return findFirst(other.operations, func(own *operation) bool {
			return own.isWrite() && !own.isBookkeeping() && !own.hasUnknownFootprint() && slices.ContainsFunc(a.sent.operations, func(needed *operation) bool {
				return !needed.isBookkeeping() && (!needed.IsWide() || needed.Kind == protocol.KindSubscribe) && mayOverlap(needed, own)
			})
		})
	}
	isSuperseded := false
	for index, claim := range slices.Backward(a.others) {
		if !claim.getEndTime().Before(a.waited.getMiddle()) || claim.replyAccess == 0 || claim.isRefused() || claim.transaction.ID != 0 && !getTableLockPattern().MatchString(claim.summary) || a.isSameActor(claim, a.sent) && !claim.isOpaque && !a.isTimed() {
			continue
		}
		write, isEqual := touchesWaiter(claim), hasSameVerbAndOperand(claim, a.sent)
		isClaim := !claim.isFile && getClaimPattern().MatchString(a.getActionText(claim)) && !getReleasePattern().MatchString(claim.formatSent()) &&
			!getForcedReleasePattern().MatchString(claim.formatSent()) && findFirst(claim.operations, (*operation).isDecodedLock) == nil &&
			(claim.isOpaque || !claim.isPlainRead() || len(claim.operations) == 0)
		// A command that sets nothing, and that the peer accepts once and then refuses for as long as that session lasts, opens something exclusive.
		isSessionCommand := a.reply != "" && a.waited.attemptCount > 1 && len(claim.operations) == 0 && claim.formatSent() == a.sent.formatSent() &&
			!a.isSameActor(claim, a.sent) && !claim.isSessionSetup() && !getNeutralCommandPattern().MatchString(claim.summary) && !getDuplicatePattern().MatchString(a.reply) &&
			(a.getSessionEnd(claim).After(a.waited.getMiddle()) || getConfigurationModePattern().MatchString(claim.summary))
		found := newRequestBlocker(claim, LockWait, strengthRelated, "takes the lock", "held it: it had sent %s", claim.formatSent())
		switch {
		case isSuperseded:
			continue
		case isEqual && a.waited.attemptCount == 1 && claim.isOpaque && !getLockNamePattern().MatchString(a.sent.summary):
			continue // a write conflict
		case write != nil && (isRefusedAsOccupied || findSubscription(a.sent) != nil && write.Expires):
			if isSuperseded = true; write.Kind == protocol.KindDelete || getReleasePattern().MatchString(claim.formatSent()) || a.hasLostKey(write, a.waited.getMiddle()) {
				continue
			}
			found.key, found.text = write.target, "held it: it had taken "+a.formatKey(write)
			if write.Expires {
				found.text = "held " + a.formatKey(write) + " under a lease"
			}
		case isEqual && isRefusedAsOccupied, isSessionCommand:
			isSuperseded = true
		case !isClaim || a.sent.waitsForMessage() || !isRefusedAsOccupied && !a.isTimed():
			continue
		case slices.ContainsFunc(a.others[index+1:], func(later *request) bool { return a.disprovesClaim(later, claim) }):
			continue
		case !isRefusedAsOccupied && !a.sharesOperand(claim) && slices.ContainsFunc(a.requests[claim.position:], func(later *request) bool {
			return later.channelID == claim.channelID && !later.isNotification && later != a.sent && a.disprovesClaim(later, claim)
		}):
			continue // the waiter's own connection was served after it
		case !a.sharesOperand(claim) && !getGlobalClaimPattern().MatchString(a.getActionText(claim)) && (a.isTimed() || !claim.isOpaque && len(claim.operations) > 0 && getStatusPattern().Match(claim.received)):
			continue
		case !a.sharesOperand(claim):
			if found.strength = strengthCircumstantial; a.isTimed() {
				found.text = "blocked the service: it had sent " + claim.formatSent()
			}
		}
		// Only a write of the waiter's key, or a request like its own, took what it needed, and only if that is a lock.
		release := a.findRelease(a.others[index+1:], claim, write)
		if found.isPossibility = !isSuperseded; isSuperseded && !claim.resemblesLock() {
			isOtherSetting := write == nil && claim.isOpaque && claim.hasMutation()
			if release == nil && !isSessionCommand && (isOtherSetting || !getOccupiedPattern().MatchString(a.reply)) {
				isSuperseded = !isOtherSetting
				continue // a plain change
			}
			found.isPossibility, found.strength = true, strengthCircumstantial
		}
		if release != nil {
			found.setRelease(release, "releases it").text += ", and released it after " + a.describeDuration(claim.sendTime, release.sendTime)
		} else if a.isConcurrentPeer() {
			found.end = a.getSessionEnd(claim)
		} else {
			found.text += ", and did not release it in this recording"
		}
		if found.coversWait(a.waited) {
			blockers = append(blockers, found)
		}
	}
	return blockers
}

var getTakenPattern = compileLazily(`(?i)already|duplicate|\bexists\b|conflict|taken|\b(409|412|423)\b`)

// mayBeRefusedAsTaken reports whether the refusal of a request can mean that another client has what it asked for. A script retries other errors too.
func (r *request) mayBeRefusedAsTaken() bool {
	reply := r.formatReply() + " " + string(getBody(r.received))
	return r.isFile || !r.isFailed() || getTakenPattern().MatchString(reply) || getOccupiedPattern().MatchString(reply) || r.resemblesLock()
}

// resemblesLock reports whether a request is on a file, creates a key conditionally or for a limited time, or has a word such as "lock".
func (r *request) resemblesLock() bool {
	return r.isFile || getClaimPattern().MatchString(r.formatSent()) || getLockNamePattern().MatchString(r.formatSent()) ||
		slices.ContainsFunc(r.operations, func(own *operation) bool { return own.isDecodedLock() && !own.isOnLock() || own.Expires })
}

func (o *operation) isDecodedLock() bool { return o.Kind == protocol.KindLock && !o.IsUncertain }

// disprovesClaim reports whether a request like the waiter's got through for a third actor after a claim.
func (a *peerActivity) disprovesClaim(later, claim *request) bool {
	return later.sendTime.After(claim.getEndTime()) && later.replyAccess != 0 && later.replyTime.Before(a.waited.getMiddle()) && !later.isRefused() &&
		!a.isSameActor(later, claim) && later.formatCallName() == a.sent.formatCallName() && later.hasMutation() == a.sent.hasMutation()
}

var (
	getDeletePattern = compileLazily(`(?i)^\W*(del|delete)\b`)
	// getConfigurationModePattern matches the commands that enter a mode which can outlast its connection.
	getConfigurationModePattern = compileLazily(`(?i)^\W*(conf|config|configure|edit|system-view)\b`)
	// getForcedReleasePattern matches the commands by which any session can remove a lock.
	getForcedReleasePattern = compileLazily(`(?i)^\W*(clear|break|no)\s+(\S+\s+)?locks?(\s|$)`)
	// getPossibleReleasePattern matches the commands that release a lock on some devices, and on others only leave a mode or discard edits.
	getPossibleReleasePattern = compileLazily(`(?i)^\W*(exit|quit|end|abort|rollback)\b`)
)

// findRelease returns the first of laterRequests that undid claim, or nil. write may be nil.
func (g *conflictGraph) findRelease(laterRequests []*request, claim *request, write *operation) *request {
	for _, later := range laterRequests {
		if later.channelID != claim.channelID || later.isRefused() {
			continue
		}
		isRemoval := write != nil && slices.ContainsFunc(later.operations, func(own *operation) bool { return own.isRelease() && own.target == write.target })
		isForced := getForcedReleasePattern().MatchString(later.formatSent()) && countTokens(later, listOperands(claim)) == len(listOperands(claim))
		if isRemoval || isForced || !claim.isFile && g.isSameActor(later, claim) && (getReleasePattern().MatchString(later.formatSent()) && !g.concernsOtherObject(later, claim) || claim.transaction.ID != 0 && !claim.transaction.IsCommitted && later.transaction.IsCommitted && !strings.Contains(strings.ToUpper(claim.summary), "TABLES")) {
			return later
		}
	}
	return nil
}

// concernsOtherObject reports whether later, which has a word such as "release", changes a setting or releases another lock than claim.
func (g *conflictGraph) concernsOtherObject(later, claim *request) bool {
	hasOperandOf := func(subject, source *request) bool {
		return slices.ContainsFunc(listOperands(source), func(operand string) bool { return strings.Contains(subject.formatSent(), operand) })
	}
	if hasOperandOf(later, claim) {
		return false
	} else if (getDeletePattern().MatchString(later.summary) || strings.EqualFold(later.formatCallName(), "set")) && !later.resemblesLock() {
		return true
	}
	otherClaims, _ := g.selectActorRequests(later, 1, func(other *request) bool {
		return other.channelID == claim.channelID && other.formatSent() != claim.formatSent() && other.resemblesLock() && hasOperandOf(later, other) && !getReleasePattern().MatchString(other.formatSent())
	})
	return len(otherClaims) > 0
}

// listBackendLocks returns the locks, in a database, of the table and the row that the URL of an unanswered request names.
func (a *peerActivity) listBackendLocks() (blockers []*blocker) {
	if !a.isTimed() || !bytes.Contains(a.sent.sent, []byte(" HTTP/1.")) {
		return nil
	}
	for _, interval := range a.lockHolds {
		held := interval.acquisition
		table := getTableName(held)
		if _, key, _ := bytes.Cut(held.Key, []byte("=")); held.channelID == a.sent.channelID || !containsWord(a.sent.formatSent(), table[strings.LastIndexByte(table, '_')+1:]) ||
			len(key) > 0 && !containsWord(a.sent.formatSent(), string(key)) || !a.sent.hasMutation() && !getTableLockPattern().MatchString(held.summary) {
			continue
		}
		found := newRequestBlocker(held.request, LockWait, strengthCircumstantial, "takes the lock", "held %s, which the request names and the service may use", a.formatKey(held))
		if found.end = a.getSessionEnd(held.request); interval.release != nil {
			found.setRelease(interval.release.request, "releases it")
		}
		if found.coversWait(a.waited) {
			blockers = append(blockers, found)
		}
	}
	return blockers
}
