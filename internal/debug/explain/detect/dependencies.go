package detect

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// ListVersions is ListOverlapping. For a read of a key that no script writes, it adds the writes of
// the key that another component copies there, as when a device agent saves its setting NAME as device:NAME.
func (d *Detector) ListVersions(subject *graph.Operation) []*graph.Operation {
	versions := d.ListOverlapping(subject)
	if !subject.IsRead() || subject.IsFile || subject.Value.State != protocol.StateKnown ||
		slices.ContainsFunc(versions, (*graph.Operation).IsWrite) {
		return versions
	}
	if source := graph.FindLast(d.ListCopies(subject), subject.HasObserved); source != nil && source.Target != subject.Target {
		versions = slices.Concat(versions, d.ListOverlapping(source))
		graph.SortOperations(versions)
	}
	return versions
}

// listFindings returns what may have made an operation return what it did, most specific first.
func (d *Detector) listFindings(ctx context.Context, observed *graph.Operation) []*finding.Finding {
	if observed.IsRejected() {
		if found := d.explainRejection(ctx, observed); found != nil {
			return []*finding.Finding{found}
		}
		return nil
	}
	findings := []*finding.Finding{d.findLostLock(observed), d.findMessageRace(ctx, observed), d.findSkippedRow(observed),
		d.findUndecodedLock(observed)}
	if !observed.IsOnLock() && (observed.IsRead() || observed.Kind == protocol.KindCounter) &&
		observed.Outcome == protocol.OutcomeAcknowledged {
		findings = append(findings, d.listOccurrences(ctx, observed)...)
		if cycle := d.FindCycleOnOneFootprint(ctx, observed); cycle != nil && observed.IsRead() {
			findings = append(findings, cycle)
		} else if observed.IsRead() {
			findings = append(findings, d.listCyclesAcrossFootprints(observed)...)
		}
		findings = append(findings, d.findObservedWrite(ctx, observed), d.findMissedWrite(observed), d.findLaterWrite(ctx, observed))
	}
	findings = slices.DeleteFunc(findings, func(found *finding.Finding) bool { return found == nil })
	for _, found := range findings {
		found.Subject = observed
		found.AddNote(observed, "sees the result")
		d.blameBrokenLock(found)
	}
	return findings
}

// listVisibleAnomalies returns the latest anomalies among the writes that made the state which a read saw.
// A write that replaces the value without having read it erases whatever came before.
func (d *Detector) listVisibleAnomalies(ctx context.Context, read *graph.Operation) (anomalies []*finding.Finding) {
	const maxWriteCount = 200
	before, _ := d.SplitAtState(d.ListVersions(read), read)
	writeCount := 0
	for _, write := range slices.Backward(before) {
		// Nothing ties a missing key to another actor's request whose footprint is unknown.
		if !write.IsWrite() || write.HasUnknownFootprint() && read.Value.State == protocol.StateAbsent &&
			!d.IsSameActor(write.Request, read.Request) {
			continue
		}
		if read.LacksRowOf(write) && d.OnlyAddsRows(write) {
			continue
		}
		// If the last write did not leave the value that was read, an unknown one came after it.
		if writeCount++; writeCount > maxWriteCount || writeCount == 1 && write.IsApplied() && !read.IsGuessed && read.HasMissed(write) {
			break
		}
		if found := d.findDuplicateRetry(write); found != nil {
			return append(anomalies, found.AddAlternative(read, finding.Alternative{Undone: write, IsExact: true}))
		}
		if found := d.findUnknownOutcome(write); found != nil {
			return append(anomalies, found.AddAlternative(read, finding.Alternative{Undone: write}).AddAlternative(read,
				finding.Alternative{Restored: write}))
		}
		if found := d.FindCycleOnOneFootprint(ctx, write); found != nil {
			return append(anomalies, d.AddSerialAlternatives(found, read, write))
		}
		if found := d.findRepeatedAction(ctx, write, before); found != nil && writeCount <= graph.MaxSpanLength {
			anomalies = append(anomalies, found.AddAlternative(read, finding.Alternative{Undone: write}))
		}
		if len(anomalies) == 0 && writeCount <= graph.MaxSpanLength {
			for _, found := range d.listCyclesAcrossFootprints(write) {
				anomalies = append(anomalies, d.AddSerialAlternatives(found, read, write))
			}
		}
		if d.erasesHistory(write, read) {
			break
		}
	}
	return anomalies
}

// findRepeatedAction matches two actors that both won a race on another footprint, and then both made the same addition: action, and one
// of earlier.
func (d *Detector) findRepeatedAction(ctx context.Context, action *graph.Operation, earlier []*graph.Operation) *finding.Finding {
	const maxDistance = 3
	if action.IsFile || !action.IsCumulative() && !action.IsInsert() {
		return nil
	}
	twin := graph.FindLast(earlier, func(other *graph.Operation) bool {
		return other.Position < action.Position && !d.IsSameActor(other.Request, action.Request) && other.Text.Sent == action.Text.Sent &&
			bytes.Equal(graph.GetBody(other.Sent), graph.GetBody(action.Sent))
	})
	if twin == nil {
		return nil
	}
	previous, _ := d.ListActorRequests(action.Request, graph.MaxSpanLength)
	previous = slices.DeleteFunc(slices.Clone(previous), func(own *graph.Request) bool { return !own.HasMutation() })
	for _, own := range previous[:min(len(previous), maxDistance)] {
		claim := graph.GetMainOperation(own)
		if found := d.FindCycleOnOneFootprint(ctx, claim); found != nil && found.Lost != nil &&
			d.IsSameActor(found.Lost.Request, twin.Request) && d.haveCommonToken(own, action.Request) {
			found.AddStatement("Both then sent %s.", action.Text.Sent)
			found.Final = nil
			return found.AddNote(twin, "acts on it").AddNote(action, "acts on it again")
		}
	}
	return nil
}

// haveCommonToken reports whether the body of action has a token that claim sent.
func (d *Detector) haveCommonToken(claim, action *graph.Request) bool {
	return countTokens(claim, slices.DeleteFunc(graph.ListTokens(graph.GetBody(action.Sent)), isSQLKeyword)) > 0
}

// findObservedWrite matches a write-read dependency: B writes, and A reads that state.
func (d *Detector) findObservedWrite(ctx context.Context, read *graph.Operation) *finding.Finding {
	before, after := d.SplitAtState(d.ListVersions(read), read)
	write := graph.FindLast(ListPossibleSources(read, before), func(other *graph.Operation) bool {
		return d.MayHaveAffected(other, read) && (read.Value.State != protocol.StateAbsent || !d.MayWriteAnyKey(other))
	})
	if write == nil || read.HasMissed(write) || write.Kind == protocol.KindPush && read.Value.State == protocol.StateAbsent {
		return nil
	}
	if d.IsSameActor(write.Request, read.Request) {
		return d.findRacingChildren(ctx, read, write, before)
	}
	rival := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.Position < write.Position && d.MayHaveAffected(other, read) && !d.IsSameActor(other.Request, write.Request)
	})
	hasRival := rival != nil && !d.IsSameActor(rival.Request, read.Request) && d.mayHaveRaced(ctx, rival, write)
	next := graph.FindFirst(after, (*graph.Operation).IsWrite)
	isDirectlyOrdered := !d.HaveOverlapped(write.Request, read.Request) || d.IsRecordedBefore(ctx, write.Request, read.Request)
	isContinued := next != nil && d.IsSameActor(next.Request, write.Request) && (!write.IsCumulative() || write.Kind == protocol.KindDelete)
	isRepeated := isContinued && !write.IsFile && next.HasSameText(write.Request) && next.Request != write.Request
	if !isDirectlyOrdered && isContinued && !isRepeated && !d.IsProtected(write.Request, read.Request) {
		return d.newIntermediateRead(write, read, after)
	}
	found := d.newObservedWrite(write, read)
	// A fixed order of these two requests excludes a race only if no other write could have come between them.
	conclusion := ", so those two did not race"
	if hasRival || next != nil && !d.IsSameActor(next.Request, read.Request) && d.mayHaveRaced(ctx, read, next) {
		conclusion = ""
	}
	d.addOrder(ctx, found, conclusion)
	if !hasRival && read.HasObserved(write) {
		d.addOrigin(found, write)
	}
	d.addFailureOfWriter(found, write, read)
	if hasRival {
		d.addRivalWrite(found, rival, write)
		d.addSharedRace(ctx, found, rival, write)
	}
	return found
}

func (d *Detector) mayHaveRaced(ctx context.Context, first, second *graph.Operation) bool {
	return d.HaveOverlapped(first.Request, second.Request) && !d.IsSynchronized(ctx, first.Request, second.Request)
}

func (d *Detector) newObservedWrite(write, read *graph.Operation) *finding.Finding {
	reader, writer := d.GetActorName(read.Request, write.Request), d.GetActorName(write.Request, read.Request)
	verb := "wrote"
	if write.Kind == protocol.KindDelete {
		verb = getRemovalVerb(write)
	} else if write.IsGuessedRemoval() {
		verb = "deleted"
	}
	found := finding.NewFinding(finding.ObservedWrite, write, "%s %s %s, and %s read that state.", writer, verb, d.FormatKey(write), reader)
	found.AddAlternative(read, finding.Alternative{Undone: write, IsExact: true}).Lost = write
	found.RequireCertainWrite(write, read)
	if read.IsAggregate() {
		found.AddAssumption(finding.Unconfirmed, "The reply is computed from many elements, and that write's share in it is not known.")
	}
	if !write.IsCertainWriteOf(read) {
		found.SetStatement("%s sent %s to %s, which may have changed what %s then read.", writer, write.Text.Sent,
			display.Escape(write.Channel), reader)
		return found.AddNote(write, "may change it").AddNote(read, "reads afterwards")
	}
	return found.AddNote(write, "sets the value").AddNote(read, "reads "+writer+"'s value")
}

// newIntermediateRead names: B writes, A reads, B writes. after holds the operations that follow read.
func (d *Detector) newIntermediateRead(write, read *graph.Operation, after []*graph.Operation) *finding.Finding {
	next := graph.FindFirst(after, (*graph.Operation).IsWrite)
	found := finding.NewCycle(finding.IntermediateRead, write, "%s read %s in the middle of %s's update.",
		d.GetActorName(read.Request, write.Request), d.FormatKey(write), d.GetActorName(write.Request, read.Request))
	found.AddAlternative(read, finding.Alternative{Restored: d.FindFinalWrite(next), IsExact: true}).AddAlternative(read,
		finding.Alternative{Undone: write})
	if additions := d.listRefill(write, after); len(additions) > 1 && !read.IsFile {
		found.AddAlternative(read, finding.Alternative{Restored: next, Additions: additions})
	}
	return found.AddNote(write, "begins the update").AddNote(read, "reads the intermediate state").AddNote(next, "continues the update")
}

// addOrder says what orders the write and the read of an ObservedWrite. conclusion ends that sentence if something does.
func (d *Detector) addOrder(ctx context.Context, found *finding.Finding, conclusion string) {
	write, read := found.Lost.Request, found.Subject.Request
	reader := d.GetActorName(read, write)
	found.IsOrdered = true
	if !d.HaveOverlapped(write, read) {
		found.AddStatement("%s had ended before %s started%s.", d.GetActorName(write, read), reader, conclusion)
		return
	}
	if d.IsRecordedBefore(ctx, write, read) {
		found.AddStatement("The scripts' own messages order the two%s.", conclusion)
		return
	}
	if message := d.FindHandoff(write, read, infer.RuleMessage); message != nil {
		found.Notes[message] = "waits for the message"
		found.AddStatement("The message that %s received with %s orders the two%s.", reader, message.Text.Sent, conclusion)
		return
	}
	found.IsOrdered = false
	writerProcess, readerProcess := graph.GetProcesses(write, read)
	switch flag := d.FindHandoff(write, read, infer.RuleWriteRead); {
	case flag != nil:
		found.AddStatement("No message that orders the two was found, but %s may have waited for the result of %s.", reader, flag.Text.Sent)
	case writerProcess == readerProcess:
		found.AddStatement("No message that orders the two was found, but the threads may synchronize in memory.")
	default:
		found.AddStatement("No message that orders the two was found.")
	}
}

// addFailureOfWriter names a request that failed soon after write, if its actor then made no further change at that peer.
func (d *Detector) addFailureOfWriter(found *finding.Finding, write, read *graph.Operation) {
	const maxDistance = 3
	if slices.ContainsFunc(d.Requests[write.Position+1:], func(own *graph.Request) bool {
		return own.ChannelID == write.ChannelID && own.HasMutation() && d.IsSameActor(own, write.Request)
	}) {
		return
	}
	_, later := d.ListActorRequests(write.Request, graph.MaxSpanLength)
	for _, own := range later[:min(len(later), maxDistance)] {
		isSuccessfulRetry := func(retry *graph.Request) bool {
			return d.isRetryOf(retry, own) && !retry.IsFailed() && retry.ReplyAccess != 0
		}
		hasFailed := own.IsFailed() || own.ReplyAccess == 0 && own.HasMutation()
		if !own.IsFile && own.Position < read.Position && hasFailed && !slices.ContainsFunc(later, isSuccessfulRetry) {
			found.AddStatement("%s's change may be incomplete: no further one was found there after %s.",
				d.GetActorName(write.Request, read.Request), own.Summary)
			found.Notes[own] = "fails"
			return
		}
	}
}

func (d *Detector) addRivalWrite(found *finding.Finding, rival, write *graph.Operation) {
	written := "it before " + d.GetActorName(write.Request, found.Subject.Request) + " did"
	if rival.Target != write.Target && (!write.IsWide() || write.IsUncertain) {
		written = d.FormatTarget(rival) + " before that"
	}
	found.AddNote(rival, "writes first").AddStatement("%s had written %s, and no message that orders those two writes was found.",
		d.GetActorName(rival.Request, write.Request), written)
	if write.Kind == protocol.KindDelete && rival.Kind != protocol.KindDelete && graph.MayOverlap(rival, write) {
		found.Kind = finding.OverwrittenWrite
	}
}

// MayWriteAnyKey reports whether nothing, not even a table, limits the footprint of write.
func (d *Detector) MayWriteAnyKey(write *graph.Operation) bool {
	return write.HasUnknownFootprint() && (len(write.Namespace) == 0 || !write.IsDatabaseRequest())
}

// OnlyAddsRows reports whether every statement behind an SQL write is a plain INSERT, which makes no row of its table absent.
func (d *Detector) OnlyAddsRows(write *graph.Operation) bool {
	table := graph.GetTableName(write)
	if table == "" || !write.IsDatabaseRequest() || write.Kind == protocol.KindDelete {
		return false
	}
	statements := d.listStatements(write)
	insertCount := 0
	for _, statement := range statements {
		const control = protocol.ActionBegin | protocol.ActionCommit | protocol.ActionSession
		switch action := statement.Action &^ (control | protocol.ActionQuery | protocol.ActionAggregate); {
		case action == protocol.ActionInsert:
			insertCount++
		case action != 0 || statement.Action == 0:
			return false
		}
	}
	return insertCount > 0 && len(statements) <= graph.MaxSearchDistance
}

// listStatements returns the request of an SQL write, and up to MaxSearchDistance earlier ones of its transaction.
func (d *Detector) listStatements(write *graph.Operation) []*graph.Request {
	statements, _ := d.SelectActorRequests(write.Request, graph.MaxSearchDistance, func(other *graph.Request) bool {
		return write.Transaction.ID != 0 && other.ID.Process == write.ID.Process && other.Connection == write.Connection &&
			other.Transaction.ID == write.Transaction.ID
	})
	return append(slices.Clip(statements), write.Request)
}

// FindFinalWrite returns the last of the consecutive writes of one actor to a file, or else write itself.
func (d *Detector) FindFinalWrite(write *graph.Operation) *graph.Operation {
	_, after := d.ListNeighbors(write)
	for _, next := range after {
		if d.IsSameActor(next.Request, write.Request) && next.IsContinuationOf(write) {
			write = next
		} else if next.IsWrite() {
			break
		}
	}
	return write
}

// findMissedWrite matches a read that does not return the last acknowledged state of its key.
func (d *Detector) findMissedWrite(read *graph.Operation) *finding.Finding {
	if !read.IsRead() && read.Kind != protocol.KindCounter || read.IsWide() {
		return nil
	}
	before, _ := d.SplitAt(d.ListOverlapping(read), read.Position)
	previous := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.IsWrite() || other.IsRead() && other.Target == read.Target && !other.IsRejected() && !read.IsGuessed &&
			(!other.HasEqualValue(read) || other.MayBeStale)
	})
	if !slices.ContainsFunc(before, (*graph.Operation).IsWrite) && !read.IsGuessed && !read.IsFile && !d.IsWritten[read.ChannelID] {
		if source := graph.FindLast(d.ListCopies(read), func(write *graph.Operation) bool {
			return write.Target == read.Target && write.ProtocolName == read.ProtocolName
		}); source != nil {
			previous = source
		}
	}
	isStale := read.MissedWrite != nil && graph.GetMainOperation(read.MissedWrite).IsWrite() && read == graph.GetMainOperation(read.Request)
	if isStale {
		previous = graph.GetMainOperation(read.MissedWrite)
	}
	// An insert without column names has no key, but its text has the one that was not found.
	isAfterSnapshot := previous != nil && read.IsSnapshotRead && previous.Position >= read.GetStatePosition() && previous.IsInsert() &&
		!d.IsSameActor(previous.Request, read.Request) &&
		read.Value.State == protocol.StateAbsent && countTokens(previous.Request, graph.ListTokens(read.Key)) > 0
	if previous == nil || previous.Outcome != protocol.OutcomeAcknowledged || !read.HasMissed(previous) && !isAfterSnapshot && !isStale ||
		previous.IsRead() && (read.IsGuessed || read.IsFile) {
		return nil
	} else if previous.HasPathEffect(event.FileText) { // the target of a symbolic link may not exist
		return nil
	}
	reader := d.GetActorName(read.Request, previous.Request)
	var found *finding.Finding
	isOutsideSnapshot := read.IsSnapshotRead &&
		(previous.Position >= read.GetStatePosition() || previous.ReplyTime.After(d.Requests[read.GetStatePosition()].SendTime))
	switch state, setter := d.FindExpiry(read, read.Position, read.GetEndTime()); {
	case previous.ChannelID != read.ChannelID && !isStale && !d.isCopyOf(read, previous):
		// Devices of one kind have the same keys and share no state. Two databases with one key more often do.
		kind := finding.UnexpectedValue
		if read.IsDatabaseRequest() && (read.Server.ID == "" || previous.Server.ID == "") {
			kind = finding.StaleRead
		}
		found = finding.NewFinding(kind, read,
			"%s read %s, but %s had written it to %s. Either %s never got that change, or it is a replica or cache that lagged.",
			reader, d.FormatKey(read), d.GetActorName(previous.Request, read.Request), display.Escape(previous.Channel),
			display.Escape(read.Channel))
		found.AddNote(previous, "writes to another peer").AddNote(read, finding.NoteLacksChange)
		found.AddAssumption(finding.Consistent, "The recording does not show whether the two peers share state.")
	case previous.IsWrite() && (previous.ChannelID != read.ChannelID || read.MayBeStale || isOutsideSnapshot || isStale):
		found = finding.NewFinding(finding.StaleRead, read, "%s read %s from a replica, cache or snapshot that lacked %s's write to %s.",
			reader, d.FormatKey(read), d.GetActorName(previous.Request, read.Request), display.Escape(previous.Channel))
		found.AddNote(previous, "acknowledged write").AddNote(read, "stale read")
		d.addPossibleRevert(found, previous, read, isOutsideSnapshot)
	case read.Value.State == protocol.StateAbsent && state != graph.ExpiryImpossible:
		found = finding.NewFinding(finding.UnexpectedValue, read, "%s had a time to live, and had expired when %s read it.",
			d.FormatKey(read), reader)
		if state == graph.ExpiryPossible {
			found.SetStatement("%s had a time to live, and may have expired when %s read it.", d.FormatKey(read), reader)
			found.AddAssumption(finding.Consistent, "The recording does not show when it was to expire.")
		}
		d.addForeignTimeToLive(found, setter, previous)
		found.AddNote(previous, "last value").AddNote(read, "finds nothing")
	default:
		found = finding.NewFinding(finding.ExternalWrite, read,
			"%s did not have its last known value when %s used it. No write that explains the difference was found.",
			d.FormatKey(read), reader)
		found.AddNote(previous, "last known value").AddNote(read, "reads another value")
	}
	if read.Kind == protocol.KindCounter {
		base, _ := strconv.ParseInt(string(previous.Value.Bytes), 10, 64) // an absent key counts as 0
		return found.AddAlternative(read,
			finding.Alternative{Restored: previous, Value: strconv.AppendInt(nil, base+read.Delta, 10), IsExact: true})
	}
	return found.AddAlternative(read, finding.Alternative{Restored: previous, IsExact: true})
}

// isCopyOf reports whether the recording shows that the peer of read copies the state of the peer of write:
// it says so, or one of its values changed to what had been written to that peer.
func (d *Detector) isCopyOf(read, write *graph.Operation) bool {
	lastReads := map[string]*graph.Operation{}
	for _, other := range d.Requests {
		if other.ChannelID != read.ChannelID {
			continue
		} else if other.Server.IsReplica || other.Server.ID != "" && other.Server.ID == write.Server.ID {
			return true
		}
		for _, own := range other.Operations {
			if last := lastReads[own.Target]; last != nil && own.HasMissed(last) &&
				slices.ContainsFunc(d.WritesByTarget[own.Target][write.ChannelID], own.HasObserved) {
				return true
			}
			lastReads[own.Target] = own
		}
	}
	return read.MayBeStale
}

// findLaterWrite matches a read-write dependency: A reads, and B then writes with nothing recorded between them.
func (d *Detector) findLaterWrite(ctx context.Context, read *graph.Operation) *finding.Finding {
	_, after := d.ListNeighbors(read)
	write := graph.FindFirst(after, func(other *graph.Operation) bool { return other.IsWrite() && !read.IgnoresUpdate(other) })
	if !read.IsRead() || write == nil || d.IsSameActor(write.Request, read.Request) || read.HasObserved(write) ||
		read.IsBlocking && write.GetEndTime().Before(read.ReplyTime) ||
		write.HasUnknownFootprint() && write.Outcome != protocol.OutcomeAcknowledged || d.IsSynchronized(ctx, read.Request, write.Request) {
		return nil
	}
	reader, writer := d.GetActorName(read.Request, write.Request), d.GetActorName(write.Request, read.Request)
	found := finding.NewFinding(finding.EarlyRead, read, "%s read %s%s before %s %s it.", reader, d.FormatKey(read),
		d.DescribeAttempts(read.Request), writer, graph.DescribeChange(write, write, "wrote"))
	found.AddNote(read, "early read").AddNote(write, "late write").Lost = write
	if next := graph.FindFirst(after, func(other *graph.Operation) bool {
		return d.IsSameActor(other.Request, read.Request) && !other.IsImplicitRead()
	}); next != nil && next.IsRead() {
		return nil // the later read tells what the actor went on with
	} else if next != nil {
		if cycle := d.FindCycleOnOneFootprint(ctx, next); cycle != nil {
			found = cycle
			found.Final = nil
		} else if next.IsUncertain {
			return nil // a server-side script has read the key again
		}
	} else if _, later := d.ListActorRequests(read.Request, graph.MaxSpanLength); read.Value.State == protocol.StateKnown &&
		d.DescribeAttempts(read.Request) == "" &&
		slices.ContainsFunc(later, func(action *graph.Request) bool {
			return action.Position > write.Position && isCopiedInto(read, graph.GetMainOperation(action))
		}) {
		d.markAsActedOn(found, read, write)
	}
	found.AddAlternative(read, finding.Alternative{Restored: d.FindFinalWrite(write), IsExact: true})
	// The awaited state may be the last of several that the writer passes through.
	if final := graph.FindLast(after, func(other *graph.Operation) bool {
		return other.IsWrite() && d.IsSameActor(other.Request, write.Request)
	}); final != write {
		found.AddAlternative(read, finding.Alternative{Restored: final})
	}
	return found
}

// MayHaveAffected reports whether an earlier write can have changed the reply of read. A new row that the reply lacks has not.
func (d *Detector) MayHaveAffected(write, read *graph.Operation) bool {
	isOldName := write.Kind == protocol.KindDelete && write.IsFile && write.Call.IsRename()
	if !write.IsWrite() || read.IgnoresUpdate(write) || read.MayBeImport && isOldName && d.isTemporaryFile(write) {
		return false
	}
	return read.Value.State != protocol.StateAbsent && !read.LacksRowOf(write) || !d.OnlyAddsRows(write)
}

// listRefill returns one write of each request among later by which the actor of removal filled its footprint again.
func (d *Detector) listRefill(removal *graph.Operation, later []*graph.Operation) (additions []*graph.Operation) {
	for _, write := range later {
		switch {
		case !write.IsWrite() || len(additions) > 0 && additions[len(additions)-1].Request == write.Request:
		case removal.Kind != protocol.KindDelete || write.Kind == protocol.KindDelete || !d.IsSameActor(write.Request, removal.Request),
			len(additions) == graph.MaxObservationCount:
			return additions
		default:
			additions = append(additions, write)
		}
	}
	return additions
}

// isTemporaryFile reports whether the process of removal had made the first write of that file.
func (d *Detector) isTemporaryFile(removal *graph.Operation) bool {
	before, _ := d.ListNeighbors(removal)
	creation := graph.FindFirst(before, (*graph.Operation).IsWrite)
	return creation != nil && creation.ID.Process == removal.ID.Process
}
