package explain

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// listVersions is listOverlapping. For a read of a key that no script writes, it adds the writes of
// the key that another component copies there, as when a device agent saves its setting NAME as device:NAME.
func (g *conflictGraph) listVersions(subject *operation) []*operation {
	versions := g.listOverlapping(subject)
	if !subject.isRead() || subject.isFile || subject.Value.State != protocol.StateKnown || slices.ContainsFunc(versions, (*operation).isWrite) {
		return versions
	}
	if source := findLast(g.listCopies(subject), subject.hasObserved); source != nil && source.target != subject.target {
		versions = slices.Concat(versions, g.listOverlapping(source))
		sortOperations(versions)
	}
	return versions
}

// listCopies returns the earlier writes at other components of the key of subject, or of that key without a prefix.
func (g *conflictGraph) listCopies(subject *operation) (copies []*operation) {
	const minKeySize = 4
	for offset := range len(subject.target) {
		if offset > 0 && (subject.target[offset-1] != ':' && subject.target[offset-1] != '/' || len(subject.target)-offset < minKeySize) {
			continue
		}
		for channelID, writes := range g.writesByTarget[subject.target[offset:]] {
			if before, _ := g.splitAt(writes, subject.position); channelID != subject.channelID {
				copies = append(copies, before...)
			}
		}
	}
	sortOperations(copies)
	return copies
}

// listFindings returns what may have made an operation return what it did, most specific first.
func (g *conflictGraph) listFindings(ctx context.Context, observed *operation) []*finding {
	if observed.isRejected() {
		if found := g.explainRejection(ctx, observed); found != nil {
			return []*finding{found}
		}
		return nil
	}
	findings := []*finding{g.findLostLock(observed), g.findMessageRace(ctx, observed), g.findSkippedRow(observed), g.findUndecodedLock(observed)}
	if !observed.isOnLock() && (observed.isRead() || observed.Kind == protocol.KindCounter) && observed.outcome == protocol.OutcomeAcknowledged {
		findings = append(findings, g.listVisibleAnomalies(ctx, observed)...)
		if cycle := g.findCycleOnOneFootprint(ctx, observed); cycle != nil && observed.isRead() {
			findings = append(findings, cycle)
		} else if observed.isRead() {
			findings = append(findings, g.listCyclesAcrossFootprints(observed)...)
		}
		findings = append(findings, g.findObservedWrite(ctx, observed), g.findMissedWrite(observed), g.findLaterWrite(ctx, observed))
	}
	findings = slices.DeleteFunc(findings, func(found *finding) bool { return found == nil })
	for _, found := range findings {
		found.subject = observed
		found.addNote(observed, "sees the result")
		g.blameBrokenLock(found)
	}
	return findings
}

// listVisibleAnomalies returns the latest anomalies among the writes that made the state which a read saw.
// A write that replaces the value without having read it erases whatever came before.
func (g *conflictGraph) listVisibleAnomalies(ctx context.Context, read *operation) (anomalies []*finding) {
	const maxWriteCount = 200
	before, _ := g.splitAtState(g.listVersions(read), read)
	writeCount := 0
	for _, write := range slices.Backward(before) {
		// Nothing ties a missing key to another actor's request whose footprint is unknown.
		if !write.isWrite() || write.hasUnknownFootprint() && read.Value.State == protocol.StateAbsent && !g.isSameActor(write.request, read.request) {
			continue
		}
		if read.lacksRowOf(write) && g.onlyAddsRows(write) {
			continue
		}
		// If the last write did not leave the value that was read, an unknown one came after it.
		if writeCount++; writeCount > maxWriteCount || writeCount == 1 && write.isApplied() && !read.isGuessed && read.hasMissed(write) {
			break
		}
		if found := g.findDuplicateRetry(write); found != nil {
			return append(anomalies, found.addAlternative(read, alternative{undone: write, isExact: true}))
		}
		if found := g.findUnknownOutcome(write); found != nil {
			return append(anomalies, found.addAlternative(read, alternative{undone: write}).addAlternative(read, alternative{restored: write}))
		}
		if found := g.findCycleOnOneFootprint(ctx, write); found != nil {
			return append(anomalies, g.addSerialAlternatives(found, read, write))
		}
		if found := g.findRepeatedAction(ctx, write, before); found != nil && writeCount <= maxSpanLength {
			anomalies = append(anomalies, found.addAlternative(read, alternative{undone: write}))
		}
		if len(anomalies) == 0 && writeCount <= maxSpanLength {
			for _, found := range g.listCyclesAcrossFootprints(write) {
				anomalies = append(anomalies, g.addSerialAlternatives(found, read, write))
			}
		}
		earlier, _ := g.listNeighbors(write)
		if own, _ := g.findOwnPrevious(write, earlier); write.isBlindWrite() && read.target == write.target && (own == nil || !own.isRead() && !write.isContinuationOf(own)) {
			break
		}
	}
	return anomalies
}

// findRepeatedAction matches two actors that both won a race on another footprint, and then both made the same addition: action, and one of earlier.
func (g *conflictGraph) findRepeatedAction(ctx context.Context, action *operation, earlier []*operation) *finding {
	const maxDistance = 3
	if action.isFile || !action.isCumulative() && !action.isInsert() {
		return nil
	}
	twin := findLast(earlier, func(other *operation) bool {
		return other.position < action.position && !g.isSameActor(other.request, action.request) && other.text.Sent == action.text.Sent && bytes.Equal(getBody(other.sent), getBody(action.sent))
	})
	if twin == nil {
		return nil
	}
	previous, _ := g.listActorRequests(action.request, maxSpanLength)
	previous = slices.DeleteFunc(slices.Clone(previous), func(own *request) bool { return !own.hasMutation() })
	for _, own := range previous[:min(len(previous), maxDistance)] {
		claim := getMainOperation(own)
		if found := g.findCycleOnOneFootprint(ctx, claim); found != nil && found.lost != nil && g.isSameActor(found.lost.request, twin.request) && g.haveCommonToken(own, action.request) {
			found.addStatement("Both then sent %s.", action.text.Sent)
			found.final = nil
			return found.addNote(twin, "acts on it").addNote(action, "acts on it again")
		}
	}
	return nil
}

// haveCommonToken reports whether the body of action has a token that claim sent.
func (g *conflictGraph) haveCommonToken(claim, action *request) bool {
	return countTokens(claim, slices.DeleteFunc(listTokens(getBody(action.sent)), isSQLKeyword)) > 0
}

// findObservedWrite matches a write-read dependency: B writes, and A reads that state.
func (g *conflictGraph) findObservedWrite(ctx context.Context, read *operation) *finding {
	before, after := g.splitAtState(g.listVersions(read), read)
	write := findLast(before, func(other *operation) bool {
		return g.mayHaveAffected(other, read) && (read.Value.State != protocol.StateAbsent || !g.mayWriteAnyKey(other))
	})
	if write == nil || read.hasMissed(write) || write.Kind == protocol.KindPush && read.Value.State == protocol.StateAbsent {
		return nil
	}
	if g.isSameActor(write.request, read.request) {
		return g.findRacingChildren(ctx, read, write, before)
	}
	rival := findLast(before, func(other *operation) bool {
		return other.position < write.position && g.mayHaveAffected(other, read) && !g.isSameActor(other.request, write.request)
	})
	hasRival := rival != nil && !g.isSameActor(rival.request, read.request) && g.mayHaveRaced(ctx, rival, write)
	next := findFirst(after, (*operation).isWrite)
	isDirectlyOrdered := !g.haveOverlapped(write.request, read.request) || g.isRecordedBefore(ctx, write.request, read.request)
	isContinued := next != nil && g.isSameActor(next.request, write.request) && (!write.isCumulative() || write.Kind == protocol.KindDelete)
	if !isDirectlyOrdered && isContinued && !g.isProtected(write.request, read.request) {
		return g.newIntermediateRead(write, read, after)
	}
	found := g.newObservedWrite(write, read)
	// A fixed order of these two requests excludes a race only if no other write could have come between them.
	conclusion := ", so this is no race"
	if hasRival || next != nil && !g.isSameActor(next.request, read.request) && g.mayHaveRaced(ctx, read, next) {
		conclusion = ""
	}
	g.addOrder(ctx, found, conclusion)
	g.addFailureOfWriter(found, write, read)
	if hasRival {
		g.addRivalWrite(found, rival, write)
	}
	return found
}

func (g *conflictGraph) mayHaveRaced(ctx context.Context, first, second *operation) bool {
	return g.haveOverlapped(first.request, second.request) && !g.isSynchronized(ctx, first.request, second.request)
}

func (g *conflictGraph) newObservedWrite(write, read *operation) *finding {
	reader, writer := g.getActorName(read.request, write.request), g.getActorName(write.request, read.request)
	verb := "wrote"
	if write.Kind == protocol.KindDelete {
		verb = "deleted"
	}
	found := newFinding(ObservedWrite, write, "%s %s %s, and %s read that state.", writer, verb, g.formatKey(write), reader)
	found.addAlternative(read, alternative{undone: write, isExact: true}).lost = write
	found.requireCertainWrite(write, read)
	if !write.isCertainWriteOf(read) {
		found.setStatement("%s sent %s to %s, which may have changed what %s then read.", writer, write.text.Sent, display.Escape(write.channel), reader)
		return found.addNote(write, "may change it").addNote(read, "reads afterwards")
	}
	return found.addNote(write, "sets the value").addNote(read, "reads "+writer+"'s value")
}

// newIntermediateRead names: B writes, A reads, B writes. after holds the operations that follow read.
func (g *conflictGraph) newIntermediateRead(write, read *operation, after []*operation) *finding {
	next := findFirst(after, (*operation).isWrite)
	found := newCycle(IntermediateRead, write, "%s read %s in the middle of %s's update.",
		g.getActorName(read.request, write.request), g.formatKey(write), g.getActorName(write.request, read.request))
	found.addAlternative(read, alternative{restored: g.findFinalWrite(next), isExact: true}).addAlternative(read, alternative{undone: write})
	if additions := g.listRefill(write, after); len(additions) > 1 && !read.isFile {
		found.addAlternative(read, alternative{restored: next, additions: additions})
	}
	return found.addNote(write, "begins the update").addNote(read, "reads the intermediate state").addNote(next, "continues the update")
}

// addOrder says what orders the write and the read of an ObservedWrite. conclusion ends that sentence if something does.
func (g *conflictGraph) addOrder(ctx context.Context, found *finding, conclusion string) {
	write, read := found.lost.request, found.subject.request
	reader := g.getActorName(read, write)
	found.isOrdered = true
	if !g.haveOverlapped(write, read) {
		found.addStatement("%s had ended before %s started%s.", g.getActorName(write, read), reader, conclusion)
		return
	}
	if g.isRecordedBefore(ctx, write, read) {
		found.addStatement("The scripts' own messages order the two%s.", conclusion)
		return
	}
	if message := g.findHandoff(write, read, infer.RuleMessage); message != nil {
		found.notes[message] = "waits for the message"
		found.addStatement("The message that %s received with %s orders the two%s.", reader, message.text.Sent, conclusion)
		return
	}
	found.isOrdered = false
	writerProcess, readerProcess := getProcesses(write, read)
	switch flag := g.findHandoff(write, read, infer.RuleWriteRead); {
	case flag != nil:
		found.addStatement("No message that orders the two was found, but %s may have waited for the result of %s.", reader, flag.text.Sent)
	case writerProcess == readerProcess:
		found.addStatement("No message that orders the two was found, but the threads may synchronize in memory.")
	default:
		found.addStatement("No message that orders the two was found.")
	}
}

// addFailureOfWriter names a request that failed soon after write, if its actor then made no further change at that peer.
func (g *conflictGraph) addFailureOfWriter(found *finding, write, read *operation) {
	const maxDistance = 3
	if slices.ContainsFunc(g.requests[write.position+1:], func(own *request) bool {
		return own.channelID == write.channelID && own.hasMutation() && g.isSameActor(own, write.request)
	}) {
		return
	}
	_, later := g.listActorRequests(write.request, maxSpanLength)
	for _, own := range later[:min(len(later), maxDistance)] {
		isSuccessfulRetry := func(retry *request) bool {
			return g.isRetryOf(retry, own) && !retry.isFailed() && retry.replyAccess != 0
		}
		hasFailed := own.isFailed() || own.replyAccess == 0 && own.hasMutation()
		if !own.isFile && own.position < read.position && hasFailed && !slices.ContainsFunc(later, isSuccessfulRetry) {
			found.addStatement("%s's change may be incomplete: no further one was found there after %s.", g.getActorName(write.request, read.request), own.summary)
			found.notes[own] = "fails"
			return
		}
	}
}

func (g *conflictGraph) addRivalWrite(found *finding, rival, write *operation) {
	written := "it before " + g.getActorName(write.request, found.subject.request) + " did"
	if rival.target != write.target && (!write.IsWide() || write.IsUncertain) {
		written = g.formatTarget(rival) + " before that"
	}
	found.addNote(rival, "writes first").addStatement("%s had written %s, and no message that orders those two writes was found.",
		g.getActorName(rival.request, write.request), written)
	if write.Kind == protocol.KindDelete && rival.Kind != protocol.KindDelete && mayOverlap(rival, write) {
		found.kind = OverwrittenWrite
	}
}

// mayWriteAnyKey reports whether nothing, not even a table, limits the footprint of write.
func (e *Explainer) mayWriteAnyKey(write *operation) bool {
	return write.hasUnknownFootprint() && (len(write.Namespace) == 0 || !write.isDatabaseRequest())
}

// onlyAddsRows reports whether every statement behind an SQL write is a plain INSERT, which makes no row of its table absent.
func (g *conflictGraph) onlyAddsRows(write *operation) bool {
	table := getTableName(write)
	if table == "" || !write.isDatabaseRequest() || write.Kind == protocol.KindDelete {
		return false
	}
	statements, _ := g.selectActorRequests(write.request, maxSearchDistance, func(other *request) bool {
		return write.transaction.ID != 0 && other.id.Process == write.id.Process && other.connection == write.connection && other.transaction.ID == write.transaction.ID
	})
	insertCount := 0
	for _, statement := range append(slices.Clip(statements), write.request) {
		const control = protocol.ActionBegin | protocol.ActionCommit | protocol.ActionSession
		switch action := statement.action &^ (control | protocol.ActionQuery | protocol.ActionAggregate); {
		case action == protocol.ActionInsert:
			insertCount++
		case action != 0 || statement.action == 0:
			return false
		}
	}
	return insertCount > 0 && len(statements) < maxSearchDistance
}

// findFinalWrite returns the last of the consecutive writes of one actor to a file, or else write itself.
func (g *conflictGraph) findFinalWrite(write *operation) *operation {
	_, after := g.listNeighbors(write)
	for _, next := range after {
		if g.isSameActor(next.request, write.request) && next.isContinuationOf(write) {
			write = next
		} else if next.isWrite() {
			break
		}
	}
	return write
}

// findMissedWrite matches a read that does not return the last acknowledged state of its key.
func (g *conflictGraph) findMissedWrite(read *operation) *finding {
	if !read.isRead() && read.Kind != protocol.KindCounter || read.IsWide() {
		return nil
	}
	before, _ := g.splitAt(g.listOverlapping(read), read.position)
	previous := findLast(before, func(other *operation) bool {
		return other.isWrite() || other.isRead() && other.target == read.target && !other.isRejected() && !read.isGuessed && (!other.hasEqualValue(read) || other.MayBeStale)
	})
	if !slices.ContainsFunc(before, (*operation).isWrite) && !read.isGuessed && !read.isFile && !g.isWritten[read.channelID] {
		if source := findLast(g.listCopies(read), func(write *operation) bool {
			return write.target == read.target && write.protocolName == read.protocolName
		}); source != nil {
			previous = source
		}
	}
	isStale := read.missedWrite != nil && getMainOperation(read.missedWrite).isWrite() && read == getMainOperation(read.request)
	if isStale {
		previous = getMainOperation(read.missedWrite)
	}
	// An insert without column names has no key, but its text has the one that was not found.
	isAfterSnapshot := previous != nil && read.IsSnapshotRead && previous.position >= read.getStatePosition() && previous.isInsert() && !g.isSameActor(previous.request, read.request) &&
		read.Value.State == protocol.StateAbsent && countTokens(previous.request, listTokens(read.Key)) > 0
	if previous == nil || previous.outcome != protocol.OutcomeAcknowledged || !read.hasMissed(previous) && !isAfterSnapshot && !isStale || previous.isRead() && (read.isGuessed || read.isFile) {
		return nil
	} else if previous.hasPathEffect(event.FileText) { // the target of a symbolic link may not exist
		return nil
	}
	reader := g.getActorName(read.request, previous.request)
	var found *finding
	isOutsideSnapshot := read.IsSnapshotRead && (previous.position >= read.getStatePosition() || previous.replyTime.After(g.requests[read.getStatePosition()].sendTime))
	switch state, setter := g.findExpiry(read, read.position, read.getEndTime()); {
	case previous.channelID != read.channelID && !isStale && !g.isCopyOf(read, previous):
		// Devices of one kind have the same keys and share no state. Two databases with one key more often do.
		kind := UnexpectedValue
		if read.isDatabaseRequest() && (read.server.ID == "" || previous.server.ID == "") {
			kind = StaleRead
		}
		found = newFinding(kind, read, "%s read %s, but %s had written it to %s. Either %s never got that change, or it is a replica or cache that lagged.",
			reader, g.formatKey(read), g.getActorName(previous.request, read.request), display.Escape(previous.channel), display.Escape(read.channel))
		found.addNote(previous, "writes to another peer").addNote(read, noteLacksChange)
		found.addAssumption(Consistent, "The recording does not show whether the two peers share state.")
	case previous.isWrite() && (previous.channelID != read.channelID || read.MayBeStale || isOutsideSnapshot || isStale):
		found = newFinding(StaleRead, read, "%s read %s from a replica, cache or snapshot that lacked %s's write to %s.",
			reader, g.formatKey(read), g.getActorName(previous.request, read.request), display.Escape(previous.channel))
		found.addNote(previous, "acknowledged write").addNote(read, "stale read")
	case read.Value.State == protocol.StateAbsent && state != expiryImpossible:
		found = newFinding(UnexpectedValue, read, "%s had a time to live, and had expired when %s read it.", g.formatKey(read), reader)
		if state == expiryPossible {
			found.setStatement("%s had a time to live, and may have expired when %s read it.", g.formatKey(read), reader)
			found.addAssumption(Consistent, "The recording does not show when it was to expire.")
		}
		g.addForeignTimeToLive(found, setter, previous)
		found.addNote(previous, "last value").addNote(read, "finds nothing")
	default:
		found = newFinding(ExternalWrite, read, "%s did not have its last known value when %s used it. No write that explains the difference was found.",
			g.formatKey(read), reader)
		found.addNote(previous, "last known value").addNote(read, "reads another value")
	}
	if read.Kind == protocol.KindCounter {
		base, _ := strconv.ParseInt(string(previous.Value.Bytes), 10, 64) // an absent key counts as 0
		return found.addAlternative(read, alternative{restored: previous, value: strconv.AppendInt(nil, base+read.Delta, 10), isExact: true})
	}
	return found.addAlternative(read, alternative{restored: previous, isExact: true})
}

// isCopyOf reports whether the recording shows that the peer of read copies the state of the peer of write:
// it says so, or one of its values changed to what had been written to that peer.
func (g *conflictGraph) isCopyOf(read, write *operation) bool {
	lastReads := map[string]*operation{}
	for _, other := range g.requests {
		if other.channelID != read.channelID {
			continue
		} else if other.server.IsReplica || other.server.ID != "" && other.server.ID == write.server.ID {
			return true
		}
		for _, own := range other.operations {
			if last := lastReads[own.target]; last != nil && own.hasMissed(last) && slices.ContainsFunc(g.writesByTarget[own.target][write.channelID], own.hasObserved) {
				return true
			}
			lastReads[own.target] = own
		}
	}
	return read.MayBeStale
}

// findLaterWrite matches a read-write dependency: A reads, and B then writes with nothing recorded between them.
func (g *conflictGraph) findLaterWrite(ctx context.Context, read *operation) *finding {
	_, after := g.listNeighbors(read)
	write := findFirst(after, func(other *operation) bool { return other.isWrite() && !read.ignoresUpdate(other) })
	if !read.isRead() || write == nil || g.isSameActor(write.request, read.request) || read.hasObserved(write) || read.isBlocking && write.getEndTime().Before(read.replyTime) ||
		write.hasUnknownFootprint() && write.outcome != protocol.OutcomeAcknowledged || g.isSynchronized(ctx, read.request, write.request) {
		return nil
	}
	reader, writer := g.getActorName(read.request, write.request), g.getActorName(write.request, read.request)
	found := newFinding(EarlyRead, read, "%s read %s%s before %s %s it.", reader, g.formatKey(read), g.describeAttempts(read.request), writer, describeChange(write, write, "wrote"))
	found.addNote(read, "early read").addNote(write, "late write").lost = write
	if next := findFirst(after, func(other *operation) bool {
		return g.isSameActor(other.request, read.request) && !other.isImplicitRead()
	}); next != nil && next.isRead() {
		return nil // the later read tells what the actor went on with
	} else if next != nil {
		if cycle := g.findCycleOnOneFootprint(ctx, next); cycle != nil {
			found = cycle
			found.final = nil
		} else if next.IsUncertain {
			return nil // a server-side script has read the key again
		}
	} else if _, later := g.listActorRequests(read.request, maxSpanLength); read.Value.State == protocol.StateKnown && g.describeAttempts(read.request) == "" &&
		slices.ContainsFunc(later, func(action *request) bool {
			return action.position > write.position && isCopiedInto(read, getMainOperation(action))
		}) {
		g.markAsActedOn(found, read, write)
	}
	found.addAlternative(read, alternative{restored: g.findFinalWrite(write), isExact: true})
	// The awaited state may be the last of several that the writer passes through.
	if final := findLast(after, func(other *operation) bool { return other.isWrite() && g.isSameActor(other.request, write.request) }); final != write {
		found.addAlternative(read, alternative{restored: final})
	}
	return found
}

// markAsActedOn turns an early read into a check-then-act race, since its value was used after the write.
func (e *Explainer) markAsActedOn(found *finding, read, write *operation) {
	reader := e.getActorName(read.request, write.request)
	found.kind, found.notes[read.request], found.notes[write.request] = CheckThenAct, "stale read", "changes it"
	found.setStatement("%s read %s, %s then changed it, and %s went on with the old value.", reader, e.formatKey(read), e.getActorName(write.request, read.request), reader)
}

// mayHaveAffected reports whether an earlier write can have changed the reply of read. A new row that the reply lacks has not.
func (g *conflictGraph) mayHaveAffected(write, read *operation) bool {
	if !write.isWrite() || read.ignoresUpdate(write) {
		return false
	}
	return read.Value.State != protocol.StateAbsent && !read.lacksRowOf(write) || !g.onlyAddsRows(write)
}

// listRefill returns one write of each request among later by which the actor of removal filled its footprint again.
func (g *conflictGraph) listRefill(removal *operation, later []*operation) (additions []*operation) {
	for _, write := range later {
		switch {
		case !write.isWrite() || len(additions) > 0 && additions[len(additions)-1].request == write.request:
		case removal.Kind != protocol.KindDelete || write.Kind == protocol.KindDelete || !g.isSameActor(write.request, removal.request),
			len(additions) == maxObservationCount:
			return additions
		default:
			additions = append(additions, write)
		}
	}
	return additions
}
