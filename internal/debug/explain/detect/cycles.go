package detect

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// A cycle of the conflict graph closes at an operation last if its actor made an earlier operation, and another
// actor comes after that one and before last. No serial order of the two actors' work then gives the same
// history. The kinds of the operations give the cycle its name.

// FindOwnPrevious returns the previous operation of the same actor on the footprint, and the test for the operations of other actors.
func (d *Detector) FindOwnPrevious(last *graph.Operation, before []*graph.Operation) (own *graph.Operation,
	isForeign func(*graph.Operation) bool) {
	findRelated := func(limit graph.Relation) *graph.Operation {
		isRelated := func(other *graph.Operation) bool {
			return (other.IsWrite() || other.IsRead() && !other.IsImplicitRead() && !other.MayBeImport) && !other.IsOnLock() &&
				d.GetRelation(other.Request, last.Request) <= limit &&
				(!d.isAbandonedAttempt(other.Request, last.Request) || !last.IsRejected())
		}
		// A check that a file exists, which mv makes, does not refresh its content.
		return cmp.Or(graph.FindLast(before, func(other *graph.Operation) bool {
			isExistenceCheck := other.IsFile && other.IsRead() && other.Value.State == protocol.StateExists
			return isRelated(other) && (!isExistenceCheck || !last.IsWrite() || last.Kind == protocol.KindDelete)
		}), graph.FindLast(before, isRelated))
	}
	limit := graph.SequentialProcesses
	// The tasks of an event loop share a thread, and each has its connection.
	if own = findRelated(limit); own != nil && own.IsWrite() && last.IsWrite() &&
		d.GetRelation(own.Request, last.Request) == graph.SameThread {
		if read := findRelated(graph.SameConnection); read != nil && read.IsRead() {
			own, limit = read, graph.SameConnection
		}
	}
	if read, previous := d.findPooledRead(own, last, before), own; read != nil {
		return read, func(other *graph.Operation) bool { return other.Request == previous.Request }
	}
	if own == nil {
		own = graph.FindLast(before, func(other *graph.Operation) bool {
			return other.IsRead() && d.IsPipedInto(other.Request, last.Request)
		})
	}
	return own, func(other *graph.Operation) bool { return d.GetRelation(other.Request, last.Request) > limit }
}

// findPooledRead returns the second of two reads that a thread made on different connections just before its writes previous and last, or
// nil. With a connection pool, nothing else shows that they belong to two tasks.
func (d *Detector) findPooledRead(previous, last *graph.Operation, before []*graph.Operation) *graph.Operation {
	if previous == nil || last.IsFile || !previous.HasMutation() || !last.IsBlindWrite() || previous.Request == last.Request ||
		d.GetRelation(previous.Request, last.Request) > graph.SameThread {
		return nil
	}
	second := graph.FindLast(before, func(other *graph.Operation) bool { return other.Position < previous.Position })
	if second == nil || second.HasMutation() || d.GetRelation(second.Request, last.Request) > graph.SameThread {
		return nil
	}
	first := graph.FindLast(before, func(other *graph.Operation) bool { return other.Position < second.Position })
	if first == nil || first.HasMutation() || d.GetRelation(first.Request, second.Request) != graph.SameThread {
		return nil
	}
	return second
}

// FindCycleOnOneFootprint returns the cycle on the footprint of last that last closes, or nil.
func (d *Detector) FindCycleOnOneFootprint(ctx context.Context, last *graph.Operation) *finding.Finding {
	before, _ := d.SplitAtState(d.ListVersions(last), last)
	first, isForeign := d.FindOwnPrevious(last, before)
	if first == nil || last.Kind == protocol.KindPublish { // a message replaces nothing that its sender has received
		return nil
	}
	_, between := d.SplitAtState(before, first)
	// Two pages of a list overlap as sets, although the elements that they returned do not.
	findMissing := func(other *graph.Operation) *graph.Operation {
		if graph.MayOverlap(other, first) || other.ChannelID != last.ChannelID {
			return first
		}
		return graph.FindLast(first.Operations, func(own *graph.Operation) bool {
			return last.IsWide() && own.IsWide() && own.IsRead() && graph.MayOverlap(own, other)
		})
	}
	isConflict := func(other *graph.Operation) bool {
		wasSeen := first.IsRead() && first.Value.State == protocol.StateKnown && first.HasObserved(other)
		return other.IsWrite() && isForeign(other) && findMissing(other) != nil && !wasSeen && !last.WritesOtherBytes(other.Request)
	}
	other := graph.FindLast(between, isConflict)
	if other != nil && last.IsRejected() {
		other = d.findBestConflict(last, between, first.Request, isConflict)
	}
	if other != nil {
		first = findMissing(other)
	} else if base, lost := d.findDiscardedAddition(first, last, before, isForeign); lost != nil {
		first, other = base, lost
	}
	switch {
	case other == nil, last.IsRead() && !last.IsRejected() && hasUnexplainedValue(last, append([]*graph.Operation{first}, between...)):
		return nil
	case first.IsRead() && last.IsRead() && !last.IsRejected():
		return d.newRereadCycle(first, other, last)
	case first.IsRead():
		return d.NewUpdateCycle(first, other, last)
	case first.IsFile && first.Call.IsOpen() && first.Value.State != protocol.StateKnown && other.Kind != protocol.KindDelete:
		return nil // O_CREAT stores nothing that could be lost
	case last.IsRead() && first.Outcome == protocol.OutcomeAcknowledged && !first.IsCumulative() &&
		(other.Kind != protocol.KindLock || !first.IsRelease()) && !last.HasObserved(first) && !d.IsRecordedBefore(ctx, first.Request, other.Request):
		return d.newOverwriteCycle(first, other, last)
	default:
		return nil
	}
}

// findDiscardedAddition matches: A reads, B adds to the value, A reads again, and A writes an addition to what it had read first.
// The second read, which a tool such as Ansible makes by itself, is then not the basis of the write.
// A repetition of the first read is a poll, whose result the script uses. It returns the first read and B's write, or nil.
func (d *Detector) findDiscardedAddition(reread, write *graph.Operation, before []*graph.Operation,
	isForeign func(*graph.Operation) bool) (base, lost *graph.Operation) {
	if !reread.IsRead() || !write.IsBlindWrite() || write.Value.State != protocol.StateKnown {
		return nil, nil
	}
	lost = graph.FindLast(before, (*graph.Operation).IsWrite)
	if lost == nil || !isForeign(lost) || lost.Target != write.Target || lost.Value.State != protocol.StateKnown {
		return nil, nil
	}
	earlier, _ := d.SplitAt(before, lost.Position)
	if base, _ = d.FindOwnPrevious(write, earlier); base == nil || !base.IsRead() || base.IsSameAttempt(reread.Request) ||
		hasAllTokens(write.Value.Bytes, lost.Value.Bytes) || hasAllTokens(lost.Value.Bytes, write.Value.Bytes) {
		return nil, nil
	}
	isExtendedByBoth := func(value []byte) bool {
		return len(graph.ListTokens(value)) > 0 && hasAllTokens(slices.Concat(lost.Key, []byte(" "), lost.Value.Bytes), value) &&
			hasAllTokens(slices.Concat(write.Key, []byte(" "), write.Value.Bytes), value)
	}
	if base.Value.State == protocol.StateKnown && !base.IsGuessed {
		if isExtendedByBoth(base.Value.Bytes) {
			return base, lost
		}
		return nil, nil
	}
	for line := range bytes.Lines(base.Received) { // a configuration, of which one line has the value
		if !hasAllTokens(write.Key, line) && isExtendedByBoth(line) {
			return base, lost
		}
	}
	return nil, nil
}

// hasAllTokens reports whether text contains every token of part.
func hasAllTokens(text, part []byte) bool {
	whole := string(text)
	return !slices.ContainsFunc(graph.ListTokens(part), func(token string) bool { return !graph.ContainsWord(whole, token) })
}

// NewUpdateCycle names: A reads, B writes, A writes or tries to.
func (d *Detector) NewUpdateCycle(read, other, write *graph.Operation) *finding.Finding {
	name, otherName := d.GetActorName(write.Request, other.Request), d.GetActorName(other.Request, write.Request)
	link := linkEstablished
	if write.IsRejected() {
		link = d.rateConflict(write, other, read.Request)
	}
	isCheckedInsert := write.IsInsert() && (read.IsWide() || read.Value.State == protocol.StateAbsent)
	var found *finding.Finding
	switch {
	case link == linkExcluded, write.CreatesExclusively: // the kernel checked again that the path was free
		return nil
	case isCheckedInsert && other.IsUpdate() && !write.IsRejected():
		return nil
	case isCheckedInsert && other.Kind != protocol.KindDelete && !other.IsUpdate():
		if !write.IsRejected() && !d.haveCommonValue(write.Request, other.Request) && write.KeyColumns == "" {
			return nil
		}
		row := cmp.Or(graph.FindFirst(other.Operations, func(own *graph.Operation) bool {
			return own.IsWrite() && len(own.Field) == 0 && graph.MayOverlap(own, other)
		}), other)
		found = finding.NewCycle(finding.CheckThenInsert, row, "%s checked %s and then inserted, but %s inserted %s in between.", name,
			d.FormatTarget(read), otherName, d.FormatKey(row))
		found.AddNote(other, "inserts first").AddNote(write, "inserts too")
	case write.IsRejected() && other.Kind != protocol.KindDelete:
		found = finding.NewCycle(finding.WriteConflict, other, "%s %s %s after %s had read it, %s %s's write was rejected.", otherName,
			graph.DescribeChange(other, read, "changed"), d.FormatKey(other), name, link.getConjunction(), name)
		found.AddNote(other, "changes it").AddNote(write, "is rejected")
	case write.Kind == protocol.KindWrite && !write.IsUncertain && write.ReplacesValueOf(other) && (!read.IsWide() || write.IsGuessed):
		if other.Outcome != protocol.OutcomeAcknowledged {
			return nil
		}
		found = finding.NewCycle(finding.LostUpdate, write, "%s %s %s's %s after a stale read.", name,
			graph.DescribeChange(other, write, "overwrote"), otherName, d.FormatKey(write))
		found.AddNote(other, "lost write").AddNote(write, "overwrites it")
	// The peer may have checked the condition again.
	case write.IsUncertain || write.Kind == protocol.KindCompareAndSet || write.Kind == protocol.KindLock:
		return nil
	default:
		found = finding.NewCycle(finding.CheckThenAct, other, "%s read %s, %s then %s it, and %s acted on the old state.", name,
			d.FormatReadKey(read, other), otherName, graph.DescribeChange(other, read, "changed"), name)
		found.AddNote(other, "changes it").AddNote(write, "acts on the old state")
	}
	found.Stale, found.Lost, found.Final = read, other, write
	found.RequireCertainWrite(other, read)
	limitByLink(found, link)
	before, _ := d.ListNeighbors(other)
	if otherRead, _ := d.FindOwnPrevious(other, before); otherRead != nil && otherRead.IsRead() {
		found.AddNote(otherRead, "")
	}
	return found.AddNote(read, "stale read")
}

// newRereadCycle names: A reads, B writes, A reads.
func (d *Detector) newRereadCycle(first, other, last *graph.Operation) *finding.Finding {
	// A process that follows a file expects each read to return other bytes.
	if last.FollowsFile && first.Opening == last.Opening && d.DescribeAttempts(last.Request) != "" {
		return nil
	}
	if first.HasEqualValue(last) || first.Received != nil && bytes.Equal(first.Received, last.Received) {
		return nil
	}
	name, otherName := d.GetActorName(last.Request, other.Request), d.GetActorName(other.Request, last.Request)
	kind := finding.NonRepeatableRead
	if first.IsWide() && last.IsWide() {
		kind = finding.PhantomRead
	}
	found := finding.NewCycle(kind, other, "%s %s %s between two reads by %s.", otherName, graph.DescribeChange(other, last, "changed"),
		d.FormatKey(other), name)
	if last.Value.State == protocol.StateAbsent && other.Kind == protocol.KindDelete {
		found = finding.NewCycle(finding.CheckThenAct, other, "%s found %s, but %s %s it before %s used it.", name,
			d.FormatReadKey(first, other), otherName, graph.DescribeChange(other, last, "deleted"), name)
	}
	later, _ := d.ListActorRequests(last.Request, graph.MaxSpanLength)
	if index := slices.IndexFunc(later, func(own *graph.Request) bool {
		return own.Position > other.Position && !own.IsFile && slices.ContainsFunc(own.Operations, func(action *graph.Operation) bool {
			return action.IsWrite() && action.ChannelID == last.ChannelID &&
				(graph.MayOverlap(action, last) || strings.HasPrefix(action.Target, strings.TrimSuffix(last.Target, "*")))
		})
	}); index >= 0 {
		found.Kind, found.Notes[later[index]] = finding.CheckThenAct, "acts on the old state"
		found.SetStatement("%s read %s, %s then %s it, and %s acted on the old state with %s.", name, d.FormatReadKey(first, other),
			otherName, graph.DescribeChange(other, last, "changed"), name, later[index].Text.Sent)
	}
	// SQLite repeats its reads of a file without waiting for anything.
	if found.Kind == kind && !first.IsFile && first.IsSameAttempt(last.Request) && d.DescribeAttempts(first.Request) != "" {
		found.Kind, found.IsCycle, found.IsAwaited = finding.ObservedWrite, false, true
		found.SetStatement("%s %s %s while %s polled it, and %s read that state.", otherName, graph.DescribeChange(other, last, "changed"),
			d.FormatKey(other), name, name)
	}
	found.AddAlternative(last, d.newRereadAlternative(last, other))
	return found.AddNote(first, "first read").AddNote(other, "changes it").AddNote(last, "second read")
}

// newRereadAlternative returns the order in which write follows read and every repetition of it. A trial changes only those of one process.
func (d *Detector) newRereadAlternative(read, write *graph.Operation) finding.Alternative {
	other := finding.Alternative{Undone: write, IsExact: true}
	_, after := d.ListNeighbors(read)
	for _, later := range after {
		if later.IsWrite() || read.IsFile {
			break
		} else if !d.isRetryOf(later.Request, read.Request) || slices.Contains(other.Repetitions, later.Request) {
			continue
		} else if other.IsExact = later.ID.Process == read.ID.Process &&
			len(other.Repetitions) < graph.MaxObservationCount; !other.IsExact {
			break
		}
		other.Repetitions = append(other.Repetitions, later.Request)
	}
	return other
}

// getRemovalVerb returns the verb for removal, a KindDelete. The old name of a rename is one too.
func getRemovalVerb(removal *graph.Operation) string {
	command, _, _ := strings.Cut(strings.ToUpper(removal.Text.Sent), " ")
	if removal.IsFile && removal.Call.IsRename() || !removal.IsFile && len(removal.Operations) > 1 && (command == "RENAME" || command == "RENAMENX") {
		return "renamed"
	}
	return "deleted"
}

// areSuccessiveUpdates reports whether other was computed from the value of own, and read only begins the next update.
func (d *Detector) areSuccessiveUpdates(own, other, read *graph.Operation) bool {
	before, _ := d.ListNeighbors(other)
	base, _ := d.FindOwnPrevious(other, before)
	if base == nil || !base.IsRead() || base.Value.State != protocol.StateKnown || !base.HasObserved(own) ||
		other.Value.State != protocol.StateKnown {
		return false
	}
	_, after := d.ListNeighbors(read)
	next := graph.FindFirst(after, func(later *graph.Operation) bool { return d.IsSameActor(later.Request, read.Request) })
	return next != nil && next.IsWrite() && next.Target == own.Target && !bytes.Equal(next.Value.Bytes, own.Value.Bytes)
}

// newOverwriteCycle names: A writes, B writes, A reads.
func (d *Detector) newOverwriteCycle(own, other, read *graph.Operation) *finding.Finding {
	if d.areSuccessiveUpdates(own, other, read) {
		return nil
	}
	name, otherName := d.GetActorName(read.Request, other.Request), d.GetActorName(other.Request, read.Request)
	found := finding.NewCycle(finding.OverwrittenWrite, own, "%s %s %s's %s before %s read it back.", otherName,
		graph.DescribeChange(other, read, "overwrote"), name, d.FormatKey(own), name)
	if other.Kind == protocol.KindDelete {
		found.SetStatement("%s %s %s's %s before %s used it again.", otherName, graph.DescribeChange(other, read, getRemovalVerb(other)), name,
			d.FormatKey(own), name)
	}
	if found.RequireCertainWrite(other, read); read.ChannelID != own.ChannelID {
		found.AddStatement("The value reached %s through two hidden components, as %s.", name, d.FormatKey(read))
	}
	found.AddAlternative(read, finding.Alternative{Restored: own, Undone: other, IsExact: true})
	return found.AddNote(own, "lost write").AddNote(other, "overwrites it").AddNote(read, "reads "+otherName+"'s value")
}

// listCyclesAcrossFootprints matches: A uses y, B then writes y, and B uses x before A's last operation on x.
// Scripts that share several keys make many such cycles by accident, so those with y near x come first.
func (d *Detector) listCyclesAcrossFootprints(last *graph.Operation) (cycles []*finding.Finding) {
	const maxCycleCount = 3
	distances := map[*finding.Finding]int{}
	earlier, _ := d.ListActorRequests(last.Request, graph.MaxSpanLength)
	beforeLast, _ := d.ListNeighbors(last)
	for _, ownRequest := range earlier {
		if last.IsWrite() && slices.ContainsFunc(ownRequest.ListKeyCandidates(last.Key), func(own *graph.Operation) bool {
			return own.IsWrite() && own.Target == last.Target && !own.IsFile
		}) {
			break // the previous unit of work
		}
		dependencies := d.listLaterWrites(ownRequest)
		if d.crossCycleCount += len(dependencies); d.crossCycleCount > maxCrossCycleCount && len(dependencies) > maxCycleCount {
			dependencies = dependencies[:maxCycleCount]
			d.AddSearchLimit(graph.LimitOperations)
		}
		for _, dependency := range dependencies {
			first, other := dependency[0], dependency[1]
			isFarther := len(cycles) == maxCycleCount && getFootprintDistance(first, last) >= distances[cycles[maxCycleCount-1]]
			if isFarther || first.Target == last.Target && first.ChannelID == last.ChannelID || d.IsSameActor(other.Request, last.Request) {
				continue
			}
			spanBefore, spanAfter := d.ListActorRequests(other.Request, graph.MaxSpanLength)
			span := slices.Concat(spanBefore, spanAfter, []*graph.Request{other.Request})
			second := graph.FindLast(beforeLast, func(candidate *graph.Operation) bool {
				return (candidate.IsWrite() || last.IsWrite() && candidate.IsRead() && !candidate.IsImplicitRead() &&
					candidate.Position < other.Position) && slices.Contains(span, candidate.Request)
			})
			if found := d.newCrossCycle(first, other, second, last); found != nil && !slices.ContainsFunc(cycles, found.HasSameStatements) {
				cycles, distances[found] = append(cycles, found), getFootprintDistance(first, last)
				slices.SortStableFunc(cycles, func(first, second *finding.Finding) int { return distances[first] - distances[second] })
				cycles = cycles[:min(len(cycles), maxCycleCount)]
			}
		}
	}
	return cycles
}

// maxCrossCycleCount bounds the results of listLaterWrites that all calls of listCyclesAcrossFootprints examine in full.
const maxCrossCycleCount = 200_000

// listLaterWrites returns pairs of an operation of subject and the next write of its footprint, if another thread or process made that.
func (d *Detector) listLaterWrites(subject *graph.Request) [][2]*graph.Operation {
	pairs, isKnown := d.laterWrites[subject]
	if isKnown {
		return pairs
	}
	for _, own := range subject.Operations {
		if own.IsOnLock() || own.IsBookkeeping() || own.IsImplicitRead() || own.MayBeImport {
			continue
		}
		_, after := d.ListNeighbors(own)
		if write := graph.FindFirst(after, (*graph.Operation).IsWrite); write != nil &&
			d.GetRelation(write.Request, subject) > graph.SameThread && (!own.IsRead() || !own.HasObserved(write)) {
			pairs = append(pairs, [2]*graph.Operation{own, write})
		}
	}
	d.laterWrites[subject] = pairs
	return pairs
}

// getFootprintDistance is lower for footprints of one component, of one namespace, and with a longer common prefix.
func getFootprintDistance(first, second *graph.Operation) int {
	if first.ChannelID != second.ChannelID {
		return 1
	}
	size := 0
	for size < min(len(first.Target), len(second.Target)) && first.Target[size] == second.Target[size] {
		size++
	}
	return -size
}

// newCrossCycle takes A's operations first and last, B's write after first, and B's operation before last or nil.
func (d *Detector) newCrossCycle(first, other, second, last *graph.Operation) *finding.Finding {
	name, otherName := d.GetActorName(last.Request, other.Request), d.GetActorName(other.Request, last.Request)
	var found *finding.Finding
	switch {
	case first.IsRead() && last.IsWrite() && other.Position < last.Position && (isCopiedInto(first, last) ||
		second != nil && second.IsWrite() && second != other && !last.IsCumulative() && d.areAdjacent(first, last) &&
			d.areAdjacent(other, second)):
		found = finding.NewCycle(finding.StaleWrite, last, "%s read %s before %s changed it, and then wrote %s.", name, d.FormatKey(first),
			otherName, d.FormatKey(last))
		found.AddNote(first, "stale read").AddNote(other, "changes it").AddNote(last, "writes afterwards")
	case second == nil:
		return nil
	case first.IsRead() && last.IsWrite() && second.IsRead() && (first.ChannelID == last.ChannelID || !d.IsReadModifyWrite(other)):
		found = finding.NewCycle(finding.WriteSkew, last,
			"%s read %s and wrote %s, while %s read %s and wrote %s. Neither saw the other's write.",
			name, d.FormatTarget(first), d.FormatKey(last), otherName, d.FormatTarget(second), d.FormatTarget(other))
		if last.IsInsert() && other.IsInsert() && bytes.Equal(last.Namespace, other.Namespace) {
			found = finding.NewCycle(finding.CheckThenInsert, last,
				"%s and %s each checked %s and then inserted. Neither saw the other's insert.", name, otherName, d.FormatKey(first))
		}
		found.AddNote(first, "misses "+otherName+"'s write").AddNote(second, "misses "+name+"'s write").AddNote(other,
			"writes").AddNote(last, "writes")
	case first.IsRead() && last.IsRead() && !last.IsRejected() && !last.IsCumulative() && (second != other || other.IsWide()) &&
		!graph.MayOverlap(first, last) && d.areConsecutive(first, last) && d.areConsecutive(other, second) &&
		(first.ChannelID == last.ChannelID || d.IsReadModifyWrite(other) == d.IsReadModifyWrite(second)):
		found = finding.NewCycle(finding.ReadSkew, last, "%s read %s before %s changed it, and %s after that change.", name,
			d.FormatKey(first), otherName, d.FormatTarget(last))
		found.AddAlternative(last, finding.Alternative{Undone: second, IsExact: true})
		found.AddNote(first, "reads the old state").AddNote(other, "changes it").AddNote(second, "changes it").AddNote(last,
			"reads the new state")
	case first.IsBlindWrite() && last.IsBlindWrite() && other.IsBlindWrite() && second.IsBlindWrite() && second != other &&
		d.areConsecutive(first, last) && d.areConsecutive(other, second) &&
		(first.ChannelID == last.ChannelID || d.IsReadModifyWrite(first) == d.IsReadModifyWrite(last)):
		found = finding.NewCycle(finding.WriteCycle, last, "The writes of %s and %s interleaved: %s has %s's value, and %s has %s's.",
			name, otherName, d.FormatKey(last), name, d.FormatKey(other), otherName)
		found.AddNote(first, "lost write").AddNote(other, "overwrites it").AddNote(second, "lost write").AddNote(last, "overwrites it")
	default:
		return nil
	}
	if found.IsAcrossFootprints = true; first.IsRead() {
		found.Stale, found.Lost = first, other
	}
	if first.IsRead() && last.IsWrite() {
		found.Final = last
	}
	if second != nil {
		found.AddNote(second, "")
	}
	return found
}

// IsReadModifyWrite reports whether the actor of a write had just read its footprint, as for a counter of its progress.
func (d *Detector) IsReadModifyWrite(write *graph.Operation) bool {
	before, _ := d.ListNeighbors(write)
	own, _ := d.FindOwnPrevious(write, before)
	return own != nil && own.IsRead()
}

// areAdjacent reports whether two operations of one actor are close enough to be one logical read or write.
func (d *Detector) areAdjacent(first, second *graph.Operation) bool {
	const maxDistance = 2
	before, after := d.ListActorRequests(first.Request, maxDistance)
	return first.IsFile == second.IsFile && (first.Request == second.Request || slices.Contains(before, second.Request) ||
		slices.Contains(after, second.Request))
}

// areConsecutive is areAdjacent, and also true if the actor sent the component of both operations nothing between them.
func (d *Detector) areConsecutive(first, second *graph.Operation) bool {
	before, after := d.ListActorRequests(first.Request, graph.MaxSpanLength)
	span := slices.Concat(before, after)
	return d.areAdjacent(first, second) || first.ChannelID == second.ChannelID && slices.Contains(span, second.Request) &&
		!slices.ContainsFunc(span, func(other *graph.Request) bool {
			main := graph.GetMainOperation(other)
			isPart := other.IsFile && (main.Target == first.Target || main.Target == second.Target ||
				main.IsRead() && main.Value.State != protocol.StateKnown)
			return other.ChannelID == first.ChannelID && !isPart && min(first.Position, second.Position) < other.Position &&
				other.Position < max(first.Position, second.Position)
		})
}

// isCopiedInto reports whether the value of a write contains the one that was read, which is long enough to be no accident.
func isCopiedInto(read, write *graph.Operation) bool {
	const minValueSize = 3
	value, written := bytes.TrimSpace(read.Value.Bytes), write.Value.Bytes
	if write.Value.State != protocol.StateKnown && write.IsWrite() {
		written = graph.GetBody(write.Sent)
	}
	return len(value) >= minValueSize && graph.ContainsWord(string(written), string(value))
}

// findRacingChildren matches two concurrent children of a script that both replaced a value, which the script read after they had ended.
// It may return nil.
func (d *Detector) findRacingChildren(ctx context.Context, read, write *graph.Operation, before []*graph.Operation) *finding.Finding {
	rival := graph.FindLast(before, func(other *graph.Operation) bool {
		return other.IsWrite() && !d.IsSameActor(other.Request, write.Request)
	})
	if rival == nil || !write.IsBlindWrite() || rival.Target != write.Target || !read.HasMissed(rival) ||
		d.GetRelation(rival.Request, read.Request) != graph.SequentialProcesses ||
		d.IsSynchronized(ctx, rival.Request, write.Request) {
		return nil
	}
	found := finding.NewFinding(finding.OverwrittenWrite, write,
		"%s overwrote %s's %s, and no message that orders those two writes was found.", d.GetActorName(write.Request, rival.Request),
		d.GetActorName(rival.Request, write.Request), d.FormatKey(write))
	return found.AddAlternative(read, finding.Alternative{Restored: rival, Undone: write, IsExact: true}).AddNote(rival,
		"lost write").AddNote(write, "overwrites it")
}
