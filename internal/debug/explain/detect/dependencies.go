package detect

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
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
		findings = append(findings, d.listVisibleAnomalies(ctx, observed)...)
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
	const maxWriteCount, maxLostUpdateCount = 200, 8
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
			anomalies = append(anomalies, d.AddSerialAlternatives(found, read, write))
			if found.Kind != finding.LostUpdate || len(anomalies) >= maxLostUpdateCount {
				break
			}
			continue
		}
		if found := d.findRepeatedAction(ctx, write, before); found != nil && writeCount <= graph.MaxSpanLength {
			anomalies = append(anomalies, found.AddAlternative(read, finding.Alternative{Undone: write}))
		}
		if len(anomalies) == 0 && writeCount <= graph.MaxSpanLength {
			for _, found := range d.listCyclesAcrossFootprints(write) {
				anomalies = append(anomalies, d.AddSerialAlternatives(found, read, write))
			}
		}
		earlier, _ := d.ListNeighbors(write)
		if own, _ := d.FindOwnPrevious(write, earlier); write.IsBlindWrite() && read.Target == write.Target &&
			(own == nil || !own.IsRead() && !write.IsContinuationOf(own)) {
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
			d.IsSameActor(found.Lost.Request, twin.Request) && d.haveCommonValue(action.Request, own) {
			found.AddFacts(fact.NewCall(d.Graph, twin.Request, action.Request), fact.NewCall(d.Graph, action.Request, twin.Request))
			found.Final = nil
			return found.AddNote(twin, "follows it").AddNote(action, "is the same request")
		}
	}
	return nil
}

// findObservedWrite matches a write-read dependency: B writes, and A reads that state.
func (d *Detector) findObservedWrite(ctx context.Context, read *graph.Operation) *finding.Finding {
	before, after := d.SplitAtState(d.ListVersions(read), read)
	write := graph.FindLast(ListPossibleSources(read, before), func(other *graph.Operation) bool { return d.MayHaveAffected(other, read) })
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
	if !isDirectlyOrdered && isContinued && !d.IsProtected(write.Request, read.Request) {
		return d.newIntermediateRead(write, read, after)
	}
	found := d.NewObservedWrite(write, read).AddFacts(fact.NewOrder(ctx, d.Graph, write.Request, read.Request))
	found.IsOrdered = isDirectlyOrdered
	if hasRival && write.Kind == protocol.KindDelete && rival.Kind != protocol.KindDelete && graph.MayOverlap(rival, write) {
		found.Kind = finding.OverwrittenWrite
	}
	if hasRival {
		found.AddNote(rival, "writes first").Facts[0] = fact.NewSequence(d.Graph, rival, write, read)
	}
	d.addCycleOfWriters(ctx, found, write, read)
	if !isDirectlyOrdered {
		d.addPendingWrite(found, write, read)
	}
	return found
}

func (d *Detector) mayHaveRaced(ctx context.Context, first, second *graph.Operation) bool {
	return d.HaveOverlapped(first.Request, second.Request) && !d.IsSynchronized(ctx, first.Request, second.Request)
}

// newIntermediateRead names: B writes, A reads, B writes. after holds the operations that follow read.
func (d *Detector) newIntermediateRead(write, read *graph.Operation, after []*graph.Operation) *finding.Finding {
	next := graph.FindFirst(after, (*graph.Operation).IsWrite)
	found := d.newCycle(finding.IntermediateRead, write, write, read, next)
	found.AddAlternative(read, finding.Alternative{Restored: d.FindFinalWrite(next), IsExact: true}).AddAlternative(read,
		finding.Alternative{Undone: write})
	if additions := d.listRefill(write, after); len(additions) > 1 && !read.IsFile {
		found.AddAlternative(read, finding.Alternative{Restored: next, Additions: additions})
	}
	return found.AddNote(write, "first write").AddNote(read, "reads the intermediate state").AddNote(next, "next write")
}

// OnlyAddsRows reports whether every statement behind an SQL write is a plain INSERT, which makes no row of its table absent.
func (d *Detector) OnlyAddsRows(write *graph.Operation) bool {
	table := graph.GetTableName(write)
	if table == "" || !write.IsDatabaseRequest() || write.Kind == protocol.KindDelete {
		return false
	}
	statements, _ := d.SelectActorRequests(write.Request, graph.MaxSearchDistance, func(other *graph.Request) bool {
		return write.Transaction.ID != 0 && other.ID.Process == write.ID.Process && other.Connection == write.Connection &&
			other.Transaction.ID == write.Transaction.ID
	})
	insertCount := 0
	for _, statement := range append(slices.Clip(statements), write.Request) {
		const control = protocol.ActionBegin | protocol.ActionCommit | protocol.ActionSession
		switch action := statement.Action &^ (control | protocol.ActionQuery | protocol.ActionAggregate); {
		case action == protocol.ActionInsert:
			insertCount++
		case action != 0 || statement.Action == 0:
			return false
		}
	}
	return insertCount > 0 && len(statements) < graph.MaxSearchDistance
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
	if read.IsWide() {
		return nil
	}
	previous := d.findLastKnownState(read)
	isStale := read.MissedWrite != nil && graph.GetMainOperation(read.MissedWrite).IsWrite() && read == graph.GetMainOperation(read.Request)
	if isStale {
		previous = graph.GetMainOperation(read.MissedWrite)
	}
	if previous == nil || previous.Outcome != protocol.OutcomeAcknowledged {
		return nil
	}
	found := finding.NewFinding(finding.StaleRead, read, fact.NewCall(d.Graph, previous.Request, read.Request),
		fact.NewCall(d.Graph, read.Request, previous.Request))
	found.AddNote(previous, "last known value").AddNote(read, "reads another value")
	if !isStale {
		d.classifyMissedWrite(found, read, previous)
	}
	restored := finding.Alternative{Restored: previous, IsExact: true}
	if read.Kind == protocol.KindCounter {
		base, _ := strconv.ParseInt(string(previous.Value.Bytes), 10, 64) // an absent key counts as 0
		restored.Value = strconv.AppendInt(nil, base+read.Delta, 10)
	}
	return found.AddAlternative(read, restored)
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
	write := graph.FindFirst(after, func(other *graph.Operation) bool {
		return other.IsWrite() && !read.IgnoresUpdate(other) && namesKeyOf(other, read)
	})
	if !read.IsRead() || write == nil || !d.mayHaveComeEarlier(ctx, write, read) {
		return nil
	}
	found := d.newDependency(finding.EarlyRead, read, read, write)
	found.AddNote(read, "early read").AddNote(write, "late write").Lost = write
	found.RequireCertainWrite(write, read)
	found.IsOrdered = !d.HaveOverlapped(read.Request, write.Request)
	next := graph.FindFirst(after, func(other *graph.Operation) bool {
		return d.IsSameActor(other.Request, read.Request) && !other.IsImplicitRead()
	})
	_, later := d.ListActorRequests(read.Request, graph.MaxSpanLength)
	useIndex := slices.IndexFunc(later, func(action *graph.Request) bool {
		return action.Position > write.Position && isCopiedInto(read, graph.GetMainOperation(action))
	})
	switch {
	case next != nil && next.IsRead():
		return nil // the later read tells what the actor went on with
	case next != nil:
		if cycle := d.FindCycleOnOneFootprint(ctx, next); cycle != nil {
			found, cycle.Final = cycle, nil
		} else if next.IsUncertain {
			return nil // a server-side script has read the key again
		}
	case useIndex >= 0 && read.Value.State == protocol.StateKnown && !d.IsEndOfPoll(read.Request):
		found.Kind, found.Notes[later[useIndex]] = finding.CheckThenAct, "has the old value"
		found.AddFacts(fact.NewCall(d.Graph, later[useIndex], write.Request))
	}
	found.AddAlternative(read, finding.Alternative{Restored: d.FindFinalWrite(write), IsExact: true})
	// The awaited state may be the last of several that the writer passes through.
	final := graph.FindLast(after, func(other *graph.Operation) bool {
		return other.IsWrite() && d.IsSameActor(other.Request, write.Request)
	})
	if final != write {
		found.AddAlternative(read, finding.Alternative{Restored: final})
	}
	return found
}

// MayHaveAffected reports whether an earlier write can have changed the reply of read. A new row that the reply lacks has not.
func (d *Detector) MayHaveAffected(write, read *graph.Operation) bool {
	if !write.IsWrite() || read.IgnoresUpdate(write) || !namesKeyOf(write, read) && d.OnlyAddsRows(write) {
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

// NewObservedWrite names: B writes, A reads.
func (d *Detector) NewObservedWrite(write, read *graph.Operation) *finding.Finding {
	found := d.newDependency(finding.ObservedWrite, write, write, read)
	found.AddAlternative(read, finding.Alternative{Undone: write, IsExact: true}).Lost = write
	found.RequireCertainWrite(write, read)
	if read.IsAggregate() { // the share of write in the reply is not known
		found.AddAssumption(finding.Unconfirmed, fact.UnknownChange)
	}
	return found.AddNote(write, "last write").AddNote(read, "sees the result")
}

// findLastKnownState returns the operation that gives the state which read should have returned, or nil.
func (d *Detector) findLastKnownState(read *graph.Operation) *graph.Operation {
	before, _ := d.SplitAt(d.ListOverlapping(read), read.Position)
	previous := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.IsWrite() || other.IsRead() && other.Target == read.Target && !other.IsRejected() && !read.IsGuessed &&
			(!other.HasEqualValue(read) || other.MayBeStale)
	})
	if !slices.ContainsFunc(before, (*graph.Operation).IsWrite) && !read.IsGuessed && !read.IsFile && !d.IsWritten[read.ChannelID] {
		previous = cmp.Or(graph.FindLast(d.ListCopies(read), func(write *graph.Operation) bool {
			return write.Target == read.Target && write.ProtocolName == read.ProtocolName
		}), previous)
	}
	// The target of a symbolic link may not exist.
	if previous == nil || previous.IsRead() && read.IsFile || previous.HasPathEffect(event.FileText) {
		return nil
	}
	// An insert without column names has no key, but its text has the one that was not found.
	isAfterSnapshot := read.IsSnapshotRead && previous.Position >= read.GetStatePosition() && previous.IsInsert() &&
		!d.IsSameActor(previous.Request, read.Request) &&
		read.Value.State == protocol.StateAbsent && countTokens(previous.Request, graph.ListTokens(read.Key)) > 0
	if !read.HasMissed(previous) && !isAfterSnapshot {
		return nil
	}
	return previous
}

// classifyMissedWrite leaves a finding a stale read if read went to a replica, a cache or a snapshot.
func (d *Detector) classifyMissedWrite(found *finding.Finding, read, previous *graph.Operation) {
	isOutsideSnapshot := read.IsSnapshotRead &&
		(previous.Position >= read.GetStatePosition() || previous.ReplyTime.After(d.Requests[read.GetStatePosition()].SendTime))
	switch state, setter := d.FindExpiry(read, read.Position, read.GetEndTime()); {
	case previous.ChannelID != read.ChannelID && !d.isCopyOf(read, previous):
		// Devices of one kind have the same keys and share no state. Two databases with one key more often do.
		if !read.IsDatabaseRequest() || read.Server.ID != "" && previous.Server.ID != "" {
			found.Kind = finding.UnexpectedValue
		}
		found.AddAssumption(finding.Consistent, fact.SharedState)
	case previous.IsWrite() && (previous.ChannelID != read.ChannelID || read.MayBeStale || isOutsideSnapshot):
	case read.Value.State == protocol.StateAbsent && state != graph.ExpiryImpossible:
		found.Kind = finding.UnexpectedValue
		d.addTimeToLive(found, state, setter, read)
	default:
		found.Kind = finding.ExternalWrite
		found.AddFacts(fact.NewEmptySearch(d.Graph, fact.ExplainingWrite)).AddAssumption(finding.Unconfirmed, fact.UnknownWriter)
	}
}

// mayHaveComeEarlier reports whether write, which follows read, could have preceded it and changed its reply.
func (d *Detector) mayHaveComeEarlier(ctx context.Context, write, read *graph.Operation) bool {
	isVague := write.HasUnknownFootprint() && write.Outcome != protocol.OutcomeAcknowledged
	wasAwaited := read.IsBlocking && write.GetEndTime().Before(read.ReplyTime)
	return !isVague && !wasAwaited && !d.IsSameActor(write.Request, read.Request) && !read.HasObserved(write) &&
		!d.IsSynchronized(ctx, read.Request, write.Request)
}

// namesKeyOf reports whether anything but its table ties write to read. A write with an unknown footprint must have a value of the key.
func namesKeyOf(write, read *graph.Operation) bool {
	if !write.HasUnknownFootprint() || read.IsWide() {
		return true
	}
	_, values, _ := bytes.Cut(read.Key, []byte("="))
	return countTokens(write.Request, graph.ListTokens(values)) > 0
}
