package explain

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
)

// mayBeRefusedAsRepetition reports whether an equal request that had taken effect can explain the refusal of the request.
// A creation makes nothing missing, and a statement that has committed holds no lock.
func (r *request) mayBeRefusedAsRepetition() bool {
	if r.hasError(protocol.ErrorNotFound, protocol.ErrorForeignKey) {
		return r.action.HasAny(protocol.ActionDelete)
	}
	return r.isConflict() && (!r.isDatabaseRequest() || !r.isRefusedForLock())
}

// isFailed reports whether the peer answered with an error.
func (r *request) isFailed() bool {
	return r.outcome == protocol.OutcomeFailed || r.outcome == protocol.OutcomeUnknown && r.replyAccess != 0 && !r.isOpaque && !r.isAccepted() || r.isOpaque && r.hasTextError()
}

// mayHaveWritten is hasMutation, and also true for a request whose meaning is unknown.
func (r *request) mayHaveWritten() bool {
	return r.hasMutation() || r.isOpaque && len(r.operations) == 0
}

// isRejected reports whether the operation stands for a request that the peer refused.
func (o *operation) isRejected() bool {
	return o.Rejection != protocol.RejectionNone || o.outcome == protocol.OutcomeFailed || o.isOpaque && o.isFailed()
}

// isConflict reports whether the peer refused a request because of its state, which another actor can have changed.
func (r *request) isConflict() bool {
	if r.hasError(protocol.ErrorNotFound, protocol.ErrorDuplicate, protocol.ErrorConflict, protocol.ErrorSerialization, protocol.ErrorDeadlock,
		protocol.ErrorLocked, protocol.ErrorForeignKey, protocol.ErrorConstraint, protocol.ErrorExpired) {
		return r.isRefused() && !r.isScript()
	}
	return !r.isHTTP() && slices.ContainsFunc(r.operations, func(own *operation) bool {
		return own.Rejection != protocol.RejectionNone && own.Rejection != protocol.RejectionConstraint
	})
}

// violatesCheckByItself reports whether a constraint refused a statement whose new values do not depend on the stored ones.
func (r *request) violatesCheckByItself() bool {
	return r.isSQL() && r.hasError(protocol.ErrorConstraint) && !r.action.HasAny(protocol.ActionRelative|protocol.ActionQuery)
}

// explainRejection returns the request of another actor that made the peer refuse one, or nil.
func (g *conflictGraph) explainRejection(ctx context.Context, rejected *operation) *finding {
	return g.findRejectionCause(ctx, rejected, func(*operation) bool { return true })
}

// findRejectionCause is explainRejection. It returns nil if the cause may be the holder of a lock, and admitSearch does not allow the search for it.
func (g *conflictGraph) findRejectionCause(ctx context.Context, rejected *operation, admitSearch func(*operation) bool) *finding {
	if rejected.violatesCheckByItself() {
		return nil
	} else if !rejected.isConflict() {
		return g.findUnstatedConflict(ctx, rejected)
	}
	found := cmp.Or(g.findDuplicateRetry(rejected), g.findLostLock(rejected))
	if found == nil && !rejected.isOnLock() {
		if found = g.findCycleOnOneFootprint(ctx, rejected); found != nil && rejected.IsWide() {
			found = g.preferCommonValue(ctx, found, rejected)
		}
	}
	if found == nil && (rejected.Rejection != protocol.RejectionDuplicate && rejected.Rejection != protocol.RejectionSerialization || rejected.KeyColumns == "") && !g.isPlainCreation(rejected) {
		if !admitSearch(rejected) {
			return nil
		}
		found = g.findLockWait(rejected.request)
	}
	if found == nil {
		found = g.findRejectingWrite(ctx, rejected)
	}
	if found != nil {
		found.subject, found.alternatives = rejected, []alternative{{isSuccess: true, isExact: true}}
		if found.kind == LockWait && rejected.Rejection == protocol.RejectionDeadlock {
			found.kind = Deadlock
			found.addStatement("The service found a deadlock, and aborted this transaction.")
		}
		found.setEvidence(unnamedByPeer, (found.kind == WriteConflict || found.kind == CheckThenAct) && (rejected.Rejection == protocol.RejectionConstraint || rejected.IsWide() && !found.isCycle))
		g.blameBrokenLock(found)
	}
	return found
}

// isPlainCreation reports whether a rejected creation of a key or a file shows no use as a lock: no retry loop, no expiry and no removal.
func (g *conflictGraph) isPlainCreation(rejected *operation) bool {
	isLockUse := func(other *operation) bool { return other.Expires || other.isRelease() }
	operations := g.listOverlapping(rejected)
	return !rejected.isOnLock() && !rejected.isRefusedForLock() && slices.ContainsFunc(operations, (*operation).isDecodedLock) &&
		g.newRequestWait(rejected.request, rejected.getEndTime()).attemptCount == 1 && !slices.ContainsFunc(operations, isLockUse)
}

// findUnstatedConflict matches an error that gives no reason, if the script had read the refused value and another actor then sent the same one.
func (g *conflictGraph) findUnstatedConflict(ctx context.Context, rejected *operation) *finding {
	if !rejected.isHTTP() || !rejected.hasError(protocol.ErrorInvalidRequest, protocol.ErrorInternal) {
		return nil
	}
	found := g.findRejectingWrite(ctx, rejected)
	if found == nil || !found.isCycle || !slices.ContainsFunc(found.listRequests(), func(other *request) bool {
		return !g.isSameActor(other, rejected.request) && other.getFirstWord() == rejected.getFirstWord() && g.haveCommonValue(rejected.request, other)
	}) {
		return nil
	}
	found.subject, found.alternatives = rejected, []alternative{{isSuccess: true, isExact: true}}
	found.addEvidence(unnamedByPeer)
	return found
}

// preferCommonValue replaces the cycle of a wide footprint by one with the write that has the refused value.
func (g *conflictGraph) preferCommonValue(ctx context.Context, cycle *finding, rejected *operation) *finding {
	if found := g.findRejectingWrite(ctx, rejected); found != nil && found.isCycle {
		return found
	}
	return cycle
}

// findRejectingWrite picks, among the earlier writes of other actors to the component, the one that shares
// most values with the refused request, or else the last on its footprint.
func (g *conflictGraph) findRejectingWrite(ctx context.Context, rejected *operation) *finding {
	before, _ := g.splitAt(g.listOverlapping(rejected), rejected.position)
	write, bestCount := findLast(before, func(other *operation) bool {
		// An update of a row by its key shows that the key was in use before.
		isUpdate := other.KeyColumns != "" && other.KeyColumns == rejected.KeyColumns && other.action&(protocol.ActionInsert|protocol.ActionUpdate) == protocol.ActionUpdate && len(other.Field) > 0
		return other.isWrite() && !g.isAbandonedAttempt(other.request, rejected.request) && (!isUpdate || rejected.Rejection != protocol.RejectionDuplicate || containsWord(string(rejected.received), string(other.Field)))
	}), 0
	// A decoded key says which write it was. A collection, a command line or a foreign key does not.
	isVague := rejected.isGuessed || rejected.IsWide() && len(rejected.Constraints) == 0 || bytes.HasPrefix(rejected.received, []byte("HTTP/")) && rejected.isInsert()
	isVague = isVague && (write == nil || !write.isDecodedLock() || write.target != rejected.target)
	// A key that was deleted or had expired does not explain why it existed.
	isGone := write != nil && rejected.Rejection == protocol.RejectionDuplicate && write.target == rejected.target && (write.Kind == protocol.KindDelete || g.hasLostKey(write, rejected.sendTime))
	if write != nil && (g.isSameActor(write.request, rejected.request) || isVague && rejected.isInsert() || isGone) {
		write = nil
	}
	values := g.listRareTokens(rejected.request)
	if rejected.Rejection == protocol.RejectionConstraint { // the error names the other table
		values, isVague = append(values, slices.DeleteFunc(listTokens(rejected.received), isSQLKeyword)...), true
	}
	for _, earlier := range slices.Backward(g.requests[max(rejected.position-maxSearchDistance, 0):rejected.position]) {
		if !isVague || earlier.channelID != rejected.channelID || g.isAbandonedAttempt(earlier, rejected.request) || earlier.isFailed() || !earlier.mayHaveWritten() || g.isSameActor(earlier, rejected.request) && !bytes.Equal(earlier.sent, rejected.sent) {
			continue
		}
		// The request for a lock names what it protects, and changes none of that.
		if rejected.Rejection == protocol.RejectionConstraint && len(earlier.operations) > 0 && !slices.ContainsFunc(earlier.operations, func(own *operation) bool { return !own.isOnLock() }) {
			continue
		}
		if count := countTokens(earlier, values); count > bestCount && !earlier.isOpaque {
			write, bestCount = getMainOperation(earlier), count
		}
	}
	if write == nil || g.isSameActor(write.request, rejected.request) {
		return nil
	}
	name, writer := g.getActorName(rejected.request, write.request), g.getActorName(write.request, rejected.request)
	// A value that two requests share need not be the one that the peer refused, unless they share all or the error quotes it.
	isEstablished := !isVague || bestCount > 0 && bestCount == len(values) || slices.ContainsFunc(values, func(value string) bool {
		return containsWord(string(getBody(rejected.received)), value) && countTokens(write.request, []string{value}) > 0
	})
	found := newFinding(WriteConflict, write, "%s %s %s first, %s %s's request was rejected: %s.", writer, describeChange(write, write, "changed"), g.formatKey(write),
		map[bool]string{true: "so", false: "which may be why"}[isEstablished && write.isCertainWriteOf(write)], name, rejected.summary)
	earlier, _ := g.listActorRequests(rejected.request, maxSpanLength)
	checkIndex := slices.IndexFunc(earlier, func(own *request) bool {
		return !own.hasMutation() && !own.isFailed() && own.position < write.position && (slices.ContainsFunc(own.operations, func(read *operation) bool { return mayOverlap(read, write) }) ||
			slices.ContainsFunc(values, func(value string) bool {
				return containsWord(string(getBody(own.received)), value) && countTokens(write.request, []string{value}) > 0
			}))
	})
	if !isEstablished {
		found.addAssumption(Consistent, "The error does not say what the request conflicted with.")
	}
	switch {
	case checkIndex >= 0:
		found.kind, found.isCycle = CheckThenAct, true
		if rejected.isInsert() && write.Kind != protocol.KindDelete {
			found.kind = CheckThenInsert
		}
		found.setStatement("%s checked with %s, but %s %s %s before %s acted. Its request was rejected: %s.",
			name, earlier[checkIndex].text.Sent, writer, describeChange(write, write, "changed"), g.formatKey(write), name, rejected.summary)
		found.notes[earlier[checkIndex]] = "stale read"
	case !g.haveOverlapped(write.request, rejected.request) || g.isSynchronized(ctx, write.request, rejected.request):
		found.kind = KindError
		found.addStatement("The end of that script, or a message, precedes the request.")
	}
	if bestCount > 0 && !found.isCycle {
		found.addAssumption(Consistent, "The two requests were matched by the values that they share.")
	}
	return found.addNote(write, "comes first").addNote(rejected, "is rejected")
}

// getMainOperation returns the first write of a request. One without any gets an operation that is named by its text.
func getMainOperation(subject *request) *operation {
	if write := findFirst(subject.operations, func(own *operation) bool { return own.isWrite() && !own.isBookkeeping() }); write != nil {
		return write
	} else if len(subject.operations) > 0 {
		return subject.operations[0]
	}
	target := subject.text.Sent
	return &operation{Operation: protocol.Operation{Kind: protocol.KindRead, Key: []byte(target)}, request: subject, target: target, isGuessed: true}
}

// listRareTokens returns the tokens of a request that are values rather than syntax: those that have a digit,
// that its error quotes, or that most recent requests to the component lack.
func (g *conflictGraph) listRareTokens(subject *request) []string {
	const minTokenSize, sampleSize = 2, 64
	var sample []*request
	for _, earlier := range slices.Backward(g.requests[:subject.position]) {
		if earlier.channelID == subject.channelID && !g.isSameActor(earlier, subject) && len(sample) < sampleSize {
			sample = append(sample, earlier)
		}
	}
	tokens := listTokens(getBody(subject.sent))
	if len(tokens) > 0 && !bytes.Contains(subject.sent, []byte("HTTP/1.")) {
		tokens = tokens[1:] // the verb
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tokens))), func(token string) bool {
		if len(token) < minTokenSize || bytes.Contains(subject.sent, []byte(`"`+token+`":`)) || isSQLKeyword(token) {
			return true
		}
		useCount := 0
		for _, earlier := range sample {
			useCount += countTokens(earlier, []string{token})
		}
		return useCount > max(3, len(sample)/2)
	})
}

var getSQLKeywordPattern = compileLazily(`(?i)^(insert|into|values|update|set|where|delete|from|and|or|null|returning|select)$`)

func isSQLKeyword(token string) bool { return getSQLKeywordPattern().MatchString(token) }

// countTokens counts the tokens that a request sent or wrote.
func countTokens(subject *request, tokens []string) (count int) {
	text := string(getBody(subject.sent))
	for _, own := range subject.operations {
		if own.isWrite() {
			text += " " + own.target + " " + string(own.Value.Bytes)
		}
	}
	for _, token := range tokens {
		if containsWord(text, token) {
			count++
		}
	}
	return count
}

func (g *conflictGraph) haveCommonValue(first, second *request) bool {
	return countTokens(second, g.listRareTokens(first)) > 0
}
