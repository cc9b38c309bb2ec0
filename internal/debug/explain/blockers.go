package explain

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/display"
)

// strength says how well the evidence separates a blocker from the bystanders of a wait.
type strength int

const (
	// strengthOpen means only that the hold was open during the wait. It is listed, and never named as the cause.
	strengthOpen strength = iota
	// strengthCircumstantial means that the peer behaved as if the hold used up its capacity.
	strengthCircumstantial
	// strengthRelated means that the hold names what the waiter needed, or that its end let a waiter go on.
	strengthRelated
	// strengthOverlapping means that decoded footprints may overlap, and strengthExact that they are equal.
	strengthOverlapping
	strengthExact
)

// blocker is an actor's hold on what a wait needed, or the actor that was to produce it.
type blocker struct {
	process int
	thread  uint32
	// kind is that of a finding with this blocker.
	kind     Kind
	strength strength
	// end is zero if the hold was not released.
	start, end time.Time
	// text follows the actor's name in a sentence.
	text string
	// request began the hold, or is nil. notes and steps have the roles of its requests and calls.
	request *request
	notes   map[*request]string
	steps   []*Step
	// key is the raw footprint, if it is known.
	key string
	// isOutstanding means that the hold is request itself, which had no reply yet.
	isOutstanding bool
}

func newRequestBlocker(held *request, kind Kind, evidence strength, note, format string, arguments ...any) *blocker {
	return &blocker{process: held.id.Process, thread: held.thread, kind: kind, strength: evidence, start: held.sendTime,
		text: fmt.Sprintf(format, arguments...), request: held, notes: map[*request]string{held: note}}
}

// setRelease notes the end of a hold. release may be nil.
func (b *blocker) setRelease(release *request, note string) *blocker {
	if release != nil {
		b.end, b.notes[release] = release.sendTime, note
	}
	return b
}

// coversWait reports whether the hold lasted from before the middle of a wait until after it.
func (b *blocker) coversWait(waited *wait) bool {
	return b.start.Before(waited.getMiddle()) && (b.end.IsZero() || b.end.After(waited.getMiddle()))
}

var (
	// getCapacityPattern matches the replies by which a peer says that others use up its capacity.
	getCapacityPattern = compileLazily(`(?i)too many|max(imum)?[ _-]?(\w+[ _-]){0,3}(client|connection|session|user|startup)|(connection|session|user) (slots|limit)|` +
		`(lines?|ports?|vtys?|consoles?) .{0,20}(busy|in use)|no (free|more|available) |exhausted|overload|rate.limit|\b(429|502|503)\b`)
	// getOccupiedPattern matches those by which it says that another client has what the request needs.
	getOccupiedPattern = compileLazily(`(?i)\bbusy\b|in use|in-use|locked|lock.denied|lock wait|lock timeout|\block\b.{0,30}(held|failed)|(get|acquire|obtain)\w* (the |a )?lock|` +
		`in progress|try again|occupied|reserved by|held by|another (user|session|client|process|operation)|\b423\b`)
	getClaimPattern = compileLazily(`(?i)\b(f?locks?|pause|exclusive|reserv\w+|acquire|freeze|claim|checkout|lease|suspend|backup stage)\b`)
	// getGlobalClaimPattern matches the claims that can hold up requests on any resource.
	getGlobalClaimPattern = compileLazily(`(?i)\b(pause|freeze|suspend|exclusive|backup stage|with read lock)\b`)
	getReleasePattern     = compileLazily(`(?i)unlock|unpause|unfreeze|release|resume|checkin|close-session|^\W*(del|delete|exit|quit|end|logout|abort|rollback)\b`)
	// getTableLockPattern matches the statements that conflict with every other use of their table.
	getTableLockPattern = compileLazily(`(?i)^\W*(alter|drop|truncate|rename|lock|vacuum|reindex|cluster|refresh|optimize|flush|create\s+(or\s+replace\s+)?(unique\s+)?(index|trigger))\b`)
)

// peerActivity is what the other connections of a peer did around a wait.
type peerActivity struct {
	*conflictGraph
	waited *wait
	// sent is the waiter's request, or an empty one. reply is the text of its refusal, if any.
	sent  *request
	reply string
	// others are in order of effect. answered were sent and answered during the wait, and outstanding had no reply in its middle.
	others, answered, outstanding []*request
	// tokens are the operands of sent that no answered request has.
	tokens []string
}

func (g *conflictGraph) newPeerActivity(waited *wait) *peerActivity {
	activity := &peerActivity{conflictGraph: g, waited: waited, sent: waited.request}
	if activity.sent == nil {
		activity.sent = &request{id: traffic.RequestID{Process: waited.process}, thread: waited.thread, sendTime: waited.start, address: waited.awaited.Peer.String(), channel: waited.awaited.Peer.String(), isOpaque: true}
	}
	sent, middle := activity.sent, waited.getMiddle()
	if sent.isRefused() && waited.block == nil {
		activity.reply = sent.formatReply() + " " + string(getBody(sent.received))
	}
	for _, other := range g.requests {
		isSamePeer := other.channelID == sent.channelID || sent.channelID == 0 && other.address == sent.address && g.isSamePeer(other.id.Process, waited.process, waited.awaited.Peer)
		isOwn := other == sent || g.isRetryOf(sent, other) || g.isRetryOf(other, sent) || !sent.isFile && g.getRelation(other, sent) == sameConnection
		if !isSamePeer || isOwn || other.isNotification {
			continue
		}
		activity.others = append(activity.others, other)
		// A request that its client abandoned may still be running, but one that needs no reply is not.
		if other.isOutstandingAt(middle) && !other.waitsForMessage() && (other.replyAccess != 0 || g.findReplyWait(other, true) != nil) {
			activity.outstanding = append(activity.outstanding, other)
		} else if other.sendTime.After(waited.start) && other.replyAccess != 0 && other.replyTime.Before(waited.end) && (sent.replyAccess == 0 || (sent.replyTime.Sub(other.replyTime)).Abs() > timeTolerance) && other.isServed() {
			activity.answered = append(activity.answered, other)
		}
	}
	slices.SortStableFunc(activity.outstanding, func(first, second *request) int { return first.sendTime.Compare(second.sendTime) })
	activity.tokens = slices.DeleteFunc(listOperands(sent), func(token string) bool {
		return slices.ContainsFunc(activity.answered, func(other *request) bool { return containsWord(other.formatSent(), token) })
	})
	return activity
}

// listOperands returns the words of a request after its verb that may name a resource.
func listOperands(sent *request) []string {
	const minTokenSize = 3
	tokens := listTokens([]byte(sent.formatSent()))
	if strings.HasPrefix(sent.summary, "(prepare") {
		tokens = listTokens(sent.sent)
	}
	return slices.DeleteFunc(tokens[min(len(tokens), 1):], func(token string) bool { return len(token) < minTokenSize || isSQLKeyword(token) })
}

// isSessionSetup reports whether a request only opens a session, which another process of a server may do while it is busy.
func (r *request) isSessionSetup() bool {
	return strings.HasPrefix(r.summary, "(") && !strings.HasPrefix(r.summary, "(prepare")
}

// isServed reports whether the reply to a request shows that its peer had capacity.
func (r *request) isServed() bool {
	reply := r.formatReply()
	return !r.isSessionSetup() && (!r.isFailed() || !getCapacityPattern().MatchString(reply) && !getOccupiedPattern().MatchString(reply) && !getTimeoutPattern().MatchString(reply))
}

// waitsForMessage reports whether a request is a blocking pop or a watch, which takes long without loading its peer.
func (r *request) waitsForMessage() bool {
	return findSubscription(r) != nil || r.isBlocking && slices.ContainsFunc(r.operations, func(own *operation) bool {
		return own.Kind == protocol.KindPop || !own.isOnLock() && own.isRead() && own.Value.State == protocol.StateAbsent && own.KeyColumns == ""
	})
}

func (a *peerActivity) sharesOperand(other *request) bool {
	return slices.ContainsFunc(a.tokens, func(token string) bool { return containsWord(other.formatSent(), token) })
}

// isTimed reports whether the request took time, as opposed to being refused at once.
func (a *peerActivity) isTimed() bool {
	return a.reply == "" || a.sent.getEndTime().Sub(a.sent.sendTime) > 2*timeTolerance
}

// listBlockers returns every hold of another connection that was open during the wait.
func (a *peerActivity) listBlockers() []*blocker {
	blockers := a.listLockHolders()
	if a.sent.isFile || a.sent.waitsForMessage() {
		return append(blockers, a.listClaims()...)
	}
	blockers = slices.Concat(blockers, a.listOpenTransactions(), a.listClaims(), a.listOutstandingRequests())
	for _, held := range blockers {
		if held.strength < strengthRelated && !held.isOutstanding && a.hasFreedWaiter(held) {
			held.strength, held.text = strengthRelated, held.text+", and a request that had waited was answered as soon as that ended"
		}
	}
	if !slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength > strengthOpen }) {
		blockers = slices.Concat(blockers, a.listDisruptions(), a.listBackendLocks(), a.listHeavyClients(), a.listOpenConnections())
	}
	return blockers
}

// hasFreedWaiter reports whether the reply to the wait, or to an equal request that waited too, came right after the end of a hold.
func (a *peerActivity) hasFreedWaiter(held *blocker) bool {
	return !held.end.IsZero() && slices.ContainsFunc(append([]*request{a.sent}, a.others...), func(other *request) bool {
		delay := other.replyTime.Sub(held.end)
		return delay >= 0 && delay < timeTolerance && held.end.Sub(other.sendTime) > 2*timeTolerance && !other.isRefused() && (other == a.sent || a.sharesOperand(other))
	})
}

// getSessionEnd returns when the connection of a request was closed.
func (g *conflictGraph) getSessionEnd(sent *request) time.Time {
	if socket := g.findSocket(sent); socket != nil {
		return socket.End
	}
	_, end := g.GetTimeSpan(sent.id.Process)
	return end
}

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
	return !r.isBlocking && !r.hasMutation() && !getTableLockPattern().MatchString(r.summary) && !getWritePattern().MatchString(r.summary) &&
		!slices.ContainsFunc(r.operations, func(own *operation) bool { return own.isOnLock() || own.Rejection != protocol.RejectionNone })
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
			found.text += " for " + a.describeDuration(held.sendTime, found.end) + ", until its connection closed"
		}
		if findFirst(neededLocks, func(needed *operation) bool { return needed.target == held.target && !held.IsWide() }) != nil || held.IsWide() && hasCommonKey(held.request, a.sent) {
			found.strength = strengthExact
		}
		blockers = append(blockers, found)
	}
	return blockers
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
	slices.SortFunc(blockers, func(first, second *blocker) int { return first.request.position - second.request.position })
	return blockers
}

var getWholeDatabasePattern = compileLazily(`(?i)\bconcurrently\b|^\W*flush\s+tables`)

// gradeStatement returns the hold that a statement of an open transaction has on the waiter, or nil if the two cannot conflict.
func (a *peerActivity) gradeStatement(statement *request) *blocker {
	text := a.sent.formatSent()
	isExclusive := getTableLockPattern().MatchString(text) || getTableLockPattern().MatchString(statement.summary)
	if !isExclusive && (a.sent.isPlainRead() && !getOccupiedPattern().MatchString(a.reply) || statement.isPlainRead() && statement.transaction.Isolation != protocol.IsolationSerializable) || statement.isFailed() {
		return nil
	}
	found := newRequestBlocker(statement, LockWait, strengthOpen, "runs in the open transaction", "had run %s in a transaction that was still open", statement.formatSent())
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
			found.strength, found.key = strengthRelated, own.target
			found.text = fmt.Sprintf("held a lock on that table: it had used %s in a transaction that was still open", a.formatKey(own))
			return found
		case isSameTable || isExclusive:
		case hasCommonKey(statement, a.sent) && (isReferenced(table, text) || slices.ContainsFunc(a.sent.operations, func(needed *operation) bool { return isReferenced(getTableName(needed), statement.formatSent()) })):
			found.strength, found.key = strengthRelated, own.target
		case hasCommonKey(statement, a.sent):
			found.strength, found.key = max(found.strength, strengthCircumstantial), own.target
		}
	}
	switch {
	case !isSameTable && !statement.isPlainRead() && slices.ContainsFunc(a.sent.operations, func(needed *operation) bool { return containsWord(statement.formatSent(), getTableName(needed)) }):
		found.strength, found.text = strengthRelated, "held locks on the rows that it had read: it "+found.text
	case found.strength > strengthOpen:
		found.text = fmt.Sprintf("held a lock that a foreign key or a trigger can need: it %s, and the two statements share a value", found.text)
	case len(statement.operations) == 0 && !isExclusive && !getWritePattern().MatchString(statement.summary):
		return nil // such as BEGIN
	case isExclusive && a.sharesOperand(statement) && len(statement.operations) == 0:
		found.strength = strengthRelated
	case len(statement.operations) > 0 && (getOccupiedPattern().MatchString(a.reply) || getWholeDatabasePattern().MatchString(text)), isSameTable && a.sharesOperand(statement) && a.sent.isInsertStatement():
		found.strength, found.text = strengthCircumstantial, "can have held the lock: it "+found.text
	}
	return found
}

func (r *request) isInsertStatement() bool { return getInsertPattern().MatchString(r.summary) }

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
	isRefusedAsOccupied := a.reply != "" && (getOccupiedPattern().MatchString(a.reply) || a.waited.attemptCount > 1 ||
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
		isClaim := !claim.isFile && getClaimPattern().MatchString(claim.formatSent()) && !getReleasePattern().MatchString(claim.formatSent()) && findFirst(claim.operations, (*operation).isDecodedLock) == nil &&
			(claim.isOpaque || !claim.isPlainRead() || len(claim.operations) == 0)
		found := newRequestBlocker(claim, LockWait, strengthRelated, "takes the lock", "held it: it had sent %s", claim.formatSent())
		switch {
		case isSuperseded:
			continue
		case isEqual && a.waited.attemptCount == 1 && claim.isOpaque && !getLockNamePattern().MatchString(a.sent.summary):
			continue // a write conflict
		case write != nil && (isRefusedAsOccupied || findSubscription(a.sent) != nil && write.Expires):
			if isSuperseded = true; write.Kind == protocol.KindDelete || getReleasePattern().MatchString(claim.formatSent()) {
				continue
			}
			found.key, found.text = write.target, "held it: it had taken "+a.formatKey(write)
			if write.Expires {
				found.text = "held " + a.formatKey(write) + " under a lease"
			}
		case isEqual && isRefusedAsOccupied:
			isSuperseded = true
		case !isClaim || a.sent.waitsForMessage() || !isRefusedAsOccupied && !a.isTimed():
			continue
		case slices.ContainsFunc(a.others[index+1:], func(later *request) bool { return a.disprovesClaim(later, claim) }):
			continue
		case !a.sharesOperand(claim) && !getGlobalClaimPattern().MatchString(claim.formatSent()) && (a.isTimed() || !claim.isOpaque && len(claim.operations) > 0 && getStatusPattern().Match(claim.received)):
			continue
		case !a.sharesOperand(claim):
			if found.strength = strengthCircumstantial; a.isTimed() {
				found.text = "blocked the service: it had sent " + claim.formatSent()
			}
		}
		if release := a.findRelease(index, write); release != nil {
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

func (o *operation) isDecodedLock() bool { return o.Kind == protocol.KindLock && !o.IsUncertain }

// disprovesClaim reports whether a request like the waiter's got through for a third actor after a claim.
func (a *peerActivity) disprovesClaim(later, claim *request) bool {
	return later.sendTime.After(claim.getEndTime()) && later.replyAccess != 0 && later.replyTime.Before(a.waited.getMiddle()) && !later.isRefused() &&
		!a.isSameActor(later, claim) && later.formatCallName() == a.sent.formatCallName() && later.hasMutation() == a.sent.hasMutation()
}

// findRelease returns the request by which the actor of others[index] undid it, or nil. write may be nil.
func (a *peerActivity) findRelease(index int, write *operation) *request {
	claim := a.others[index]
	for _, later := range a.others[index+1:] {
		isRemoval := write != nil && slices.ContainsFunc(later.operations, func(own *operation) bool { return own.isRelease() && own.target == write.target })
		if !later.isRefused() && (isRemoval || !claim.isFile && a.isSameActor(later, claim) && (getReleasePattern().MatchString(later.formatSent()) || claim.transaction.ID != 0 && !claim.transaction.IsCommitted && later.transaction.IsCommitted && !strings.Contains(strings.ToUpper(claim.summary), "TABLES"))) {
			return later
		}
	}
	return nil
}

// listOutstandingRequests returns the earlier requests that the peer had not answered, first one first. One kept it
// busy if the peer answered nothing newer, and otherwise matters only if it names what the waiter needs.
func (a *peerActivity) listOutstandingRequests() (blockers []*blocker) {
	isFull := getCapacityPattern().MatchString(a.reply) || getOccupiedPattern().MatchString(a.reply) && (!a.isTimed() || !a.isConcurrentPeer()) ||
		a.sent.isBareConflict() && !slices.ContainsFunc(a.others, func(other *request) bool { return other.hasMutation() && other.getEndTime().Before(a.sent.sendTime) })
	isDraining := slices.ContainsFunc(a.others, func(other *request) bool {
		return other.sendTime.Before(a.waited.start) && other.replyTime.After(a.waited.start) && other.replyTime.Before(a.waited.end.Add(-timeTolerance))
	})
	isOvertaken := func(other *request) bool {
		return slices.ContainsFunc(a.others, func(later *request) bool {
			return later.sendTime.Sub(other.sendTime) > timeTolerance && later.replyAccess != 0 && later.replyTime.Before(a.waited.getMiddle()) && later.isServed()
		})
	}
	earlier := slices.DeleteFunc(slices.Clone(a.outstanding), func(other *request) bool { return other.sendTime.After(a.sent.sendTime) || !a.isTimed() && !isFull })
	// A pool of workers is full only since the last of the requests came.
	isSaturated := len(earlier) > 0 && len(a.answered) == 0 && !isOvertaken(earlier[len(earlier)-1]) && !a.isConcurrentPeer()
	for _, other := range earlier {
		duration := "had no reply"
		if other.replyAccess != 0 {
			duration = "took " + a.describeDuration(other.sendTime, other.replyTime)
		}
		found := newRequestBlocker(other, Timeout, strengthOpen, "keeps the service busy", "kept the service busy: its request %s came first and %s", other.formatSent(), duration)
		found.end, found.isOutstanding = other.replyTime, true
		isLocking := other.isBlocking || getClaimPattern().MatchString(other.formatSent()) || getTableLockPattern().MatchString(other.summary) || getTableLockPattern().MatchString(a.sent.summary)
		switch {
		case !isDraining && !isFull && a.isVictim(other):
			continue
		case isFull && (other.isFailed() || a.sent.isBareConflict() && !other.hasMutation()):
		case isFull:
			found.kind, found.strength = LockWait, strengthCircumstantial
		case a.sharesOperand(other) && (!other.isPlainRead() || !a.sent.isPlainRead() || isLocking) && (isLocking || len(a.answered) > 0):
			found.strength, found.notes[other] = strengthRelated, "comes first"
			found.text = fmt.Sprintf("was ahead of it on the same resource: its request %s came first and %s", other.formatSent(), duration)
			if isLocking {
				found.kind = LockWait
			}
		case isSaturated:
			found.strength = strengthCircumstantial
		default:
			found.text = fmt.Sprintf("had sent %s, which %s", other.formatSent(), duration)
		}
		blockers = append(blockers, found)
	}
	return blockers
}

// isBareConflict reports whether the reply is a 409 whose body the client did not read.
func (r *request) isBareConflict() bool { return strings.TrimSpace(r.formatReply()) == "-> 409" }

// isVictim reports whether an outstanding request is no heavier than the waiter's: the two are equal and it never got
// a reply, or the peer answered an equal one quickly at another time.
func (a *peerActivity) isVictim(other *request) bool {
	return other.replyAccess == 0 && other.formatSent() == a.sent.formatSent() || slices.ContainsFunc(a.others, func(equal *request) bool {
		return equal.formatSent() == other.formatSent() && equal.replyAccess != 0 && !equal.isFailed() && equal.replyTime.Sub(equal.sendTime) < a.waited.getDuration()/8
	})
}

// isConcurrentPeer reports whether the peer is a SQL server, which runs each session by itself.
func (a *peerActivity) isConcurrentPeer() bool {
	return slices.ContainsFunc(a.Index.ListComponents(), func(component causal.Component) bool {
		name := component.Statistics.Protocol
		return component.ChannelID == a.sent.channelID && (name == "postgres" || name == "mysql")
	})
}

var getDisruptionPattern = compileLazily(`(?i)\b(reload|reboot|restart|shutdown|halt|poweroff|failover|switchover|kill|pg_terminate_backend)\b`)

// listDisruptions returns the other actor whose restart or shutdown was the last request that the peer took before it fell silent.
func (a *peerActivity) listDisruptions() []*blocker {
	for _, last := range slices.Backward(a.others) {
		isDisruption := getDisruptionPattern().MatchString(last.formatSent()) && !last.isFailed() && !a.isSameActor(last, a.sent)
		switch {
		case last.sendTime.After(a.waited.end) || !a.isTimed():
		case isDisruption:
			return []*blocker{newRequestBlocker(last, Timeout, strengthCircumstantial, "interrupts the service", "had sent %s, and the service answered nobody from then on", last.formatSent())}
		case last.replyAccess != 0 && last.replyTime.Before(a.waited.end) && last.isServed():
			return nil
		}
	}
	return nil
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

// listHeavyClients returns the script that made most of the requests before a rate limit refused one.
func (a *peerActivity) listHeavyClients() (blockers []*blocker) {
	const window, minRequestCount = time.Minute, 3
	if !getRateLimitPattern().MatchString(a.reply) {
		return nil
	}
	byScript, totalCount := map[int][]*request{}, 0
	for _, other := range a.others {
		if age := a.sent.sendTime.Sub(other.sendTime); age > 0 && age < window && !other.isFailed() {
			byScript[a.GetScriptIndex(other.id.Process)] = append(byScript[a.GetScriptIndex(other.id.Process)], other)
			totalCount++
		}
	}
	for _, script := range slices.Sorted(maps.Keys(byScript)) {
		if made := byScript[script]; len(made) >= minRequestCount && len(made)*(len(byScript)+1) > totalCount {
			blockers = append(blockers, newRequestBlocker(made[len(made)-1], LockWait, strengthCircumstantial, "uses up the rate limit",
				"used up the rate limit: it had made %d of the %d other requests, in the %s before", len(made), totalCount, a.describeDuration(made[0].sendTime, a.sent.sendTime)))
		}
	}
	return blockers
}

var getRateLimitPattern = compileLazily(`(?i)\b429\b|rate.limit|too many requests|throttl|quota`)

// describeActivity says what the peer did during a wait that has no blocker.
func (a *peerActivity) describeActivity() string {
	const minDuration = 100 * time.Millisecond
	if a.sent.isFile || a.sent.waitsForMessage() || !a.isTimed() || a.waited.attemptCount > 1 {
		return ""
	}
	text := ""
	if awaited := a.waited.awaited; awaited != nil && !awaited.IsConnecting && !awaited.Description.IsDatagram() && awaited.FirstReceive.IsZero() && a.waited.getDuration() >= minDuration {
		text = " The connection was accepted, and nothing ever arrived on it."
	}
	switch {
	case len(a.answered) > 0:
		return text + " The service answered " + display.FormatCount(len(a.answered), "other request", "other requests") + " meanwhile."
	case len(a.outstanding) > 0 && !a.isConcurrentPeer() && len(a.listOutstandingRequests()) == 0:
		text += fmt.Sprintf(" The service answered nobody meanwhile: %s also waiting, first %s's %s.", display.FormatCount(len(a.outstanding), "other request was", "other requests were"),
			a.getActorName(a.outstanding[0], a.sent), a.outstanding[0].formatSent())
		for _, last := range slices.Backward(a.others) {
			if last.replyAccess != 0 && last.replyTime.Before(a.outstanding[0].sendTime) {
				return text + fmt.Sprintf(" The last request that it had answered was %s's %s.", a.getActorName(last, a.sent), last.formatSent())
			}
		}
	case len(a.outstanding) == 0 && a.waited.getDuration() >= minDuration && !a.waited.isIdle &&
		!slices.ContainsFunc(a.others, func(other *request) bool {
			return other.sendTime.After(a.waited.start) && other.sendTime.Before(a.waited.end)
		}):
		return text + " No other recorded request reached the service meanwhile."
	}
	return text
}
