package explain

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

var (
	// getConflictPattern matches the errors by which a peer says that its state did not allow a request.
	getConflictPattern = compileLazily(`(?i)duplicate|already|exists|conflict|taken|in use|stale|mismatch|precondition|serializ|deadlock|locked|lock wait|lock timeout|busy|` +
		`wrongtype|not exist|not found|no such|foreign key|check constraint|exclusion constraint|exhausted|insufficient|quota|\b(409|412|423)\b`)
	getCheckViolationPattern = compileLazily(`(?i)check constraint|CONSTRAINT \S+ failed`)
	// getComputedValuePattern matches an assignment from a column or a subquery, as in stock = stock - 1.
	getComputedValuePattern = compileLazily("(?i)=\\s*\\(?[a-z_\"`][\\w.\"`]*\\s*[-+*/|(]|\\bselect\\b")
	getLockNamePattern      = compileLazily(`(?i)(^|[^a-z])(lock|lease|mutex|exclusive)s?([^a-z]|$)`)
	// getTextErrorPattern matches a line in which a peer without a decoder reports an error.
	getTextErrorPattern = compileLazily(`(?im)^\s*(%+ ?\w|-?err(or)?\b|fail(ed|ure)?\b|denied\b|busy\b|conflict\b|locked\b|nak\b|[45]\d\d[ -][[:alpha:]])`)
)

var (
	getAbsencePattern      = compileLazily(`(?i)not exist|not found|no such|not configured|\b404\b`)
	getRemovalVerbPattern  = compileLazily(`(?i)^\W*(del|delete|remove|unset|drop|no)\b`)
	getCreationVerbPattern = compileLazily(`(?i)^\W*(add|create|insert|set|put|patch)\b`)
)

func (r *request) isRemoval() bool { return getRemovalVerbPattern().MatchString(r.summary) }

// mayBeRefusedAsRepetition reports whether an equal request that had taken effect can explain the refusal of the request.
// A creation makes nothing missing, and a statement that has committed holds no lock.
func (e *Explainer) mayBeRefusedAsRepetition(retry *request) bool {
	reply := retry.formatReply()
	if getDuplicatePattern().MatchString(reply) {
		return true
	}
	isCreation := getCreationVerbPattern().MatchString(retry.summary) || strings.HasPrefix(retry.summary, "POST ") && !retry.isNotFound()
	isLocked := e.isDatabaseRequest(retry) && retry.isFailed() && getOccupiedPattern().MatchString(reply)
	return !isLocked && (!isCreation || !getAbsencePattern().MatchString(reply))
}

// isFailed reports whether the peer answered with an error.
func (r *request) isFailed() bool {
	return r.outcome == protocol.OutcomeFailed || r.outcome == protocol.OutcomeUnknown && r.replyAccess != 0 && !r.isOpaque && !r.isAccepted() || r.isOpaque && r.hasTextError()
}

var (
	// getExplicitErrorPattern matches the lines of getTextErrorPattern that are no counter or table row.
	getExplicitErrorPattern = compileLazily(`(?im)^\s*(%+ ?[[:alpha:]]+([^-[:alpha:]]|$)|failed to |(-err|error|failed)( \d+)?:\s*[[:alpha:]])`)
	getRefusalPattern       = compileLazily(`(?i)^\s*(invalid|unknown command|unrecognized|incomplete|syntax error|cannot|unable to|permission denied|rejected)\b[^\n]*\s*$`)
)

// hasTextError reports whether an undecoded reply is an error. The output of a query may have lines such as "512 packets".
func (r *request) hasTextError() bool {
	match := getTextErrorPattern().FindIndex(r.received)
	if match == nil {
		return r.hasMutation() && getRefusalPattern().Match(r.received)
	} else if len(r.operations) == 0 || r.hasMutation() {
		return true
	}
	preceding := bytes.TrimSpace(r.received[:match[0]])
	return len(preceding) == 0 || bytes.HasSuffix(preceding, bytes.TrimSpace(r.sent)) || getExplicitErrorPattern().Match(r.received)
}

// isAccepted reports whether the reply has an HTTP status such as 202, which leaves the outcome unknown but is no error.
func (r *request) isAccepted() bool {
	status := getStatusPattern().FindSubmatch(r.received)
	return status != nil && status[1][0] < '4'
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
	if getConflictPattern().Match(getBody(r.received)) || getConflictPattern().MatchString(r.summary[len(r.formatSent()):]) {
		return r.isFailed() || slices.ContainsFunc(r.operations, (*operation).isRejected)
	}
	return !bytes.HasPrefix(r.received, []byte("HTTP/")) && slices.ContainsFunc(r.operations, func(own *operation) bool {
		return own.Rejection != protocol.RejectionNone && own.Rejection != protocol.RejectionConstraint
	})
}

// violatesCheckByItself reports whether a CHECK constraint refused a statement whose new values do not depend on the stored ones.
func (r *request) violatesCheckByItself() bool {
	return getCheckViolationPattern().Match(r.received) && !getComputedValuePattern().Match(r.sent)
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
		found = g.findLockWait(rejected.request, "")
	}
	if found == nil {
		found = g.findRejectingWrite(ctx, rejected)
	}
	if found != nil {
		found.subject, found.alternatives = rejected, []alternative{{isSuccess: true, isExact: true}}
		if found.kind == LockWait && rejected.Rejection == protocol.RejectionDeadlock {
			found.kind, found.description = Deadlock, found.description+" The service found that the holder also waited for this transaction, and aborted it."
		}
		found.isUnattributed = (found.kind == WriteConflict || found.kind == CheckThenAct) && (rejected.Rejection == protocol.RejectionConstraint || rejected.IsWide() && !found.isCycle)
		g.blameBrokenLock(found)
	}
	return found
}

// isPlainCreation reports whether a rejected creation of a key shows no sign of a lock: no such name, no retry loop, no expiry and no removal.
func (g *conflictGraph) isPlainCreation(rejected *operation) bool {
	operations := g.listOverlapping(rejected)
	return !rejected.isFile && !rejected.isOnLock() && slices.ContainsFunc(operations, (*operation).isDecodedLock) &&
		!getLockNamePattern().MatchString(rejected.summary) && !getOccupiedPattern().MatchString(rejected.summary) && g.newRequestWait(rejected.request, rejected.getEndTime()).attemptCount == 1 &&
		!slices.ContainsFunc(operations, func(other *operation) bool { return other.Expires || other.isRelease() })
}

// findUnstatedConflict matches an error that gives no reason, if the script had read the refused value and another actor then sent the same one.
func (g *conflictGraph) findUnstatedConflict(ctx context.Context, rejected *operation) *finding {
	if status := getStatusPattern().FindSubmatch(rejected.received); rejected.isFile || !rejected.isOpaque && (status == nil || !slices.Contains([]string{"400", "422", "500"}, string(status[1]))) {
		return nil
	}
	found := g.findRejectingWrite(ctx, rejected)
	if found == nil || !found.isCycle || !slices.ContainsFunc(found.listRequests(), func(other *request) bool {
		return !g.isSameActor(other, rejected.request) && other.formatCallName() == rejected.formatCallName() && g.haveCommonValue(rejected.request, other)
	}) {
		return nil
	}
	found.subject, found.alternatives, found.isUnattributed = rejected, []alternative{{isSuccess: true, isExact: true}}, true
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
		isUpdate := other.KeyColumns != "" && other.KeyColumns == rejected.KeyColumns && strings.EqualFold(other.formatCallName(), "update") && len(other.Field) > 0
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
		if count := countValues(earlier, values); count > bestCount && (!earlier.isOpaque || earlier.formatCallName() == rejected.formatCallName() || earlier.hasMutation()) {
			write, bestCount = getMainOperation(earlier), count
		}
	}
	if write == nil || g.isSameActor(write.request, rejected.request) {
		return nil
	}
	name, writer := g.getActorName(rejected.request, write.request), g.getActorName(write.request, rejected.request)
	// A value that two requests share need not be the one that the peer refused, unless they share all or the error quotes it.
	isEstablished := !isVague || bestCount > 0 && bestCount == len(values) || slices.ContainsFunc(values, func(value string) bool {
		return containsWord(string(getBody(rejected.received)), value) && countValues(write.request, []string{value}) > 0
	})
	found := g.newFinding(WriteConflict, write, "%s %s %s first, %s %s's request was rejected: %s.", writer, describeChange(write, write, "changed"), g.formatKey(write),
		map[bool]string{true: "so", false: "which may be why"}[isEstablished && write.isCertainWriteOf(write)], name, rejected.summary)
	earlier, _ := g.listActorRequests(rejected.request, maxSpanLength)
	checkIndex := slices.IndexFunc(earlier, func(own *request) bool {
		return !own.hasMutation() && !own.isFailed() && own.position < write.position && (slices.ContainsFunc(own.operations, func(read *operation) bool { return mayOverlap(read, write) }) ||
			slices.ContainsFunc(values, func(value string) bool {
				return containsWord(string(getBody(own.received)), value) && countTokens(write.request, []string{value}) > 0
			}))
	})
	// A request that another actor got through, and that is then refused again and again or names a lock, is one.
	attempts := g.describeAttempts(rejected.request)
	isLock := (hasSameVerbAndOperand(write.request, rejected.request) || rejected.isFile) && (attempts != "" && (rejected.resemblesLock() || !write.hasMutation() && getOccupiedPattern().MatchString(rejected.formatReply())) || getLockNamePattern().MatchString(rejected.formatSent()))
	if !isEstablished && !isLock && checkIndex < 0 {
		found.doubt = "The error does not say what the request conflicted with."
	}
	between := g.requests[min(write.position+1, rejected.position):rejected.position]
	isPossibleRelease := func(other *request) bool { return getPossibleReleasePattern().MatchString(other.summary) }
	switch {
	case isLock && g.findRelease(slices.DeleteFunc(slices.Clone(between), isPossibleRelease), write.request, write) != nil,
		getOccupiedPattern().MatchString(rejected.formatReply()) && write.isOpaque && getReleasePattern().MatchString(write.formatCallName()):
		return nil
	case isLock && g.findRelease(between, write.request, write) != nil:
		found.kind, found.description = LockWait, fmt.Sprintf("%s did not get a lock%s: %s. Possibly %s held it: it had taken %s.", name, attempts, rejected.summary, writer, g.formatKey(write))
		found.doubt = "A later command of that script may have released the lock."
		return found.addNote(write, "takes the lock").addNote(rejected, "waits for it")
	case isLock:
		found.kind, found.description = LockWait, fmt.Sprintf("%s did not get a lock%s: %s. %s held it: it had taken %s, and had not released it.", name, attempts, rejected.summary, writer, g.formatKey(write))
		return found.addNote(write, "takes the lock").addNote(rejected, "waits for it")
	case checkIndex >= 0:
		found.kind, found.isCycle = CheckThenAct, true
		if rejected.isInsert() && write.Kind != protocol.KindDelete {
			found.kind = CheckThenInsert
		}
		found.description = fmt.Sprintf("%s checked with %s, but %s %s %s before %s acted. Its request was rejected: %s.",
			name, earlier[checkIndex].formatSent(), writer, describeChange(write, write, "changed"), g.formatKey(write), name, rejected.summary)
		found.notes[earlier[checkIndex]] = "stale read"
	case !g.haveOverlapped(write.request, rejected.request) || g.isSynchronized(ctx, write.request, rejected.request):
		found.kind, found.description = KindError, found.description+" The write was certain to come first, so this is no race."
	}
	found.isGuess = bestCount > 0 && !found.isCycle
	return found.addNote(write, "comes first").addNote(rejected, "is rejected")
}

func hasSameVerbAndOperand(first, second *request) bool {
	firstWords, secondWords := strings.Fields(first.formatSent()), strings.Fields(second.formatSent())
	return len(firstWords) > 1 && len(secondWords) > 1 && slices.Equal(firstWords[:2], secondWords[:2]) && (first.isOpaque || bytes.HasPrefix(first.received, []byte("HTTP/")))
}

// getMainOperation returns the first write of a request. One without any gets an operation that is named by its text.
func getMainOperation(subject *request) *operation {
	if write := findFirst(subject.operations, func(own *operation) bool { return own.isWrite() && !own.isBookkeeping() }); write != nil {
		return write
	} else if len(subject.operations) > 0 {
		return subject.operations[0]
	}
	target := subject.formatSent()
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

// countValues is countTokens without the tokens that are keywords of subject.
func countValues(subject *request, tokens []string) int {
	if subject.isOpaque {
		tokens = slices.DeleteFunc(slices.Clone(tokens), func(token string) bool { return isKeyword(subject, token) })
	}
	return countTokens(subject, tokens)
}

func (g *conflictGraph) haveCommonValue(first, second *request) bool {
	return countTokens(second, g.listRareTokens(first)) > 0
}

// listCopiedTokenFindings returns the finding of findCopiedToken, after those for the anomalies that led to its write.
func (g *conflictGraph) listCopiedTokenFindings(ctx context.Context, observed *request) (findings []*finding) {
	copied := g.findCopiedToken(observed)
	if copied == nil {
		return nil
	}
	write := getMainOperation(copied.alternatives[len(copied.alternatives)-1].undone.request)
	for _, cycle := range append([]*finding{g.findCycleOnOneFootprint(ctx, write)}, g.listCyclesAcrossFootprints(write)...) {
		if cycle != nil {
			cycle.subject, cycle.alternatives, cycle.hasDisjointKeys = copied.subject, copied.alternatives, copied.hasDisjointKeys
			findings = append(findings, cycle.addNote(copied.subject, "sees the result"))
		}
	}
	return append(findings, copied)
}

// findCopiedToken matches a reply without a decoded value that contains a token which only another actor had sent to the component.
func (g *conflictGraph) findCopiedToken(observed *request) *finding {
	const minTokenSize = 3
	recent := slices.DeleteFunc(slices.Clone(g.requests[max(observed.position-maxSearchDistance, 0):observed.position+1]), func(earlier *request) bool { return earlier.channelID != observed.channelID })
	text := getBody(observed.received)
	if decoded := findLast(observed.operations, func(own *operation) bool { return own.Value.State == protocol.StateKnown }); decoded != nil {
		text = decoded.Value.Bytes
	}
	tokens := slices.DeleteFunc(listTokens(text), func(token string) bool {
		return len(token) < minTokenSize || slices.ContainsFunc(recent, func(earlier *request) bool {
			return g.isSameActor(earlier, observed) && countTokens(earlier, []string{token}) > 0
		})
	})
	for index, source := range slices.Backward(recent) {
		tokenIndex := slices.IndexFunc(tokens, func(token string) bool { return countTokens(source, []string{token}) > 0 && !isKeyword(source, token) })
		if tokenIndex < 0 || !source.mayHaveWritten() {
			continue
		}
		read, write := *getMainOperation(observed), *getMainOperation(source)
		write.Value, read.isGuessed = protocol.NewValue([]byte(tokens[tokenIndex])), true
		reader, writer := g.getActorName(observed, source), g.getActorName(source, observed)
		hasOtherSource := slices.ContainsFunc(recent, func(other *request) bool {
			return !g.isSameActor(other, source) && countTokens(other, tokens[tokenIndex:tokenIndex+1]) > 0
		})
		found := g.newFinding(ObservedWrite, &write, "The reply to %s's request %s contains a value that %s%s had sent, in %s.", reader, observed.formatSent(),
			map[bool]string{false: "only "}[hasOtherSource], writer, g.formatKey(&write))
		for _, own := range slices.Backward(recent[:index]) {
			if replaced := findReplacedToken(own, source, tokens[tokenIndex]); replaced != "" && g.isSameActor(own, observed) {
				found = g.newCycle(OverwrittenWrite, &write, "%s overwrote %s's setting before %s read it back: %s.", writer, reader, reader, g.formatKey(&write))
				restored := write
				restored.request, restored.Value = own, protocol.NewValue([]byte(replaced))
				found.addAlternative(&read, alternative{restored: &restored, undone: &write, isExact: true}).addNote(&restored, "lost write")
				break
			}
		}
		found.subject, found.hasDisjointKeys = &read, len(observed.operations) > 0 && len(source.operations) > 0 && !mayOverlap(getMainOperation(observed), getMainOperation(source))
		return found.addAlternative(&read, alternative{undone: &write}).addNote(&write, "sets the value").addNote(&read, "reads "+writer+"'s value")
	}
	return nil
}

// isKeyword reports whether token is a plain word of a write with a known value, and no part of that value. Any reply may have such a word.
func isKeyword(source *request, token string) bool {
	write := getMainOperation(source)
	return write.isGuessed && len(write.Value.Bytes) > 0 && !containsWord(string(write.Value.Bytes), token) && !strings.ContainsAny(token, "0123456789")
}

// findReplacedToken returns what own has in the place of token, if it otherwise equals other.
func findReplacedToken(own, other *request, token string) string {
	ownTokens, otherTokens := listTokens(getBody(own.sent)), listTokens(getBody(other.sent))
	index := slices.Index(otherTokens, token)
	if index <= 0 || len(ownTokens) != len(otherTokens) || !slices.Equal(ownTokens[:index], otherTokens[:index]) {
		return ""
	}
	return ownTokens[index]
}
