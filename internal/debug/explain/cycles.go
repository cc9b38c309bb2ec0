package explain

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// maxSpanLength is the number of an actor's requests that count as one unit of work.
const maxSpanLength = 12

// A cycle of the conflict graph closes at an operation last if its actor made an earlier operation, and another
// actor comes after that one and before last. No serial order of the two actors' work then gives the same
// history. The kinds of the operations give the cycle its name.

// findOwnPrevious returns the previous operation of the same actor on the footprint, and the test for the operations of other actors.
func (g *conflictGraph) findOwnPrevious(last *operation, before []*operation) (own *operation, isForeign func(*operation) bool) {
	findRelated := func(limit relation) *operation {
		isRelated := func(other *operation) bool {
			return (other.isWrite() || other.isRead() && !other.isImplicitRead()) && !other.isOnLock() && g.getRelation(other.request, last.request) <= limit &&
				(!g.isAbandonedAttempt(other.request, last.request) || !last.isRejected())
		}
		// A check that a file exists, which mv makes, does not refresh its content.
		return cmp.Or(findLast(before, func(other *operation) bool {
			isExistenceCheck := other.isFile && other.isRead() && other.Value.State == protocol.StateExists
			return isRelated(other) && (!isExistenceCheck || !last.isWrite() || last.Kind == protocol.KindDelete)
		}), findLast(before, isRelated))
	}
	limit := sequentialProcesses
	// The tasks of an event loop share a thread, and each has its connection.
	if own = findRelated(limit); own != nil && own.isWrite() && last.isWrite() && g.getRelation(own.request, last.request) == sameThread {
		if read := findRelated(sameConnection); read != nil && read.isRead() {
			own, limit = read, sameConnection
		}
	}
	if read, previous := g.findPooledRead(own, last, before), own; read != nil {
		return read, func(other *operation) bool { return other.request == previous.request }
	}
	if own == nil {
		own = findLast(before, func(other *operation) bool { return other.isRead() && g.isPipedInto(other.request, last.request) })
	}
	return own, func(other *operation) bool { return g.getRelation(other.request, last.request) > limit }
}

// findPooledRead returns the second of two reads that a thread made on different connections just before its writes previous and last, or nil.
// With a connection pool, nothing else shows that they belong to two tasks.
func (g *conflictGraph) findPooledRead(previous, last *operation, before []*operation) *operation {
	if previous == nil || last.isFile || !previous.hasMutation() || !last.isBlindWrite() || previous.request == last.request || g.getRelation(previous.request, last.request) > sameThread {
		return nil
	}
	second := findLast(before, func(other *operation) bool { return other.position < previous.position })
	if second == nil || second.hasMutation() || g.getRelation(second.request, last.request) > sameThread {
		return nil
	}
	first := findLast(before, func(other *operation) bool { return other.position < second.position })
	if first == nil || first.hasMutation() || g.getRelation(first.request, second.request) != sameThread {
		return nil
	}
	return second
}

func (g *conflictGraph) findCycleOnOneFootprint(ctx context.Context, last *operation) *finding {
	before, _ := g.splitAtState(g.listVersions(last), last)
	first, isForeign := g.findOwnPrevious(last, before)
	if first == nil || last.Kind == protocol.KindPublish { // a message replaces nothing that its sender has received
		return nil
	}
	_, between := g.splitAtState(before, first)
	// Two pages of a list overlap as sets, although the elements that they returned do not.
	findMissing := func(other *operation) *operation {
		if mayOverlap(other, first) || other.channelID != last.channelID {
			return first
		}
		return findLast(first.operations, func(own *operation) bool {
			return last.IsWide() && own.IsWide() && own.isRead() && mayOverlap(own, other)
		})
	}
	other := findLast(between, func(other *operation) bool {
		wasSeen := first.isRead() && first.Value.State == protocol.StateKnown && first.hasObserved(other)
		return other.isWrite() && isForeign(other) && findMissing(other) != nil && !wasSeen
	})
	if other != nil {
		first = findMissing(other)
	} else if base, lost := g.findDiscardedAddition(first, last, before, isForeign); lost != nil {
		first, other = base, lost
	}
	switch {
	case other == nil:
		return nil
	case first.isRead() && last.isRead() && !last.isRejected():
		return g.newRereadCycle(first, other, last)
	case first.isRead():
		return g.newUpdateCycle(first, other, last)
	case last.isRead() && first.outcome == protocol.OutcomeAcknowledged && !first.isCumulative() && (other.Kind != protocol.KindLock || !first.isRelease()) && !last.hasObserved(first) && !g.isRecordedBefore(ctx, first.request, other.request):
		return g.newOverwriteCycle(first, other, last)
	default:
		return nil
	}
}

// findDiscardedAddition matches: A reads, B adds to the value, A reads again, and A writes an addition to what it had read first.
// The second read, which a tool such as Ansible makes by itself, is then not the basis of the write.
// A repetition of the first read is a poll, whose result the script uses. It returns the first read and B's write, or nil.
func (g *conflictGraph) findDiscardedAddition(reread, write *operation, before []*operation, isForeign func(*operation) bool) (base, lost *operation) {
	if !reread.isRead() || !write.isBlindWrite() || write.Value.State != protocol.StateKnown {
		return nil, nil
	}
	lost = findLast(before, (*operation).isWrite)
	if lost == nil || !isForeign(lost) || lost.target != write.target || lost.Value.State != protocol.StateKnown {
		return nil, nil
	}
	earlier, _ := g.splitAt(before, lost.position)
	if base, _ = g.findOwnPrevious(write, earlier); base == nil || !base.isRead() || base.isSameAttempt(reread.request) ||
		hasAllTokens(write.Value.Bytes, lost.Value.Bytes) || hasAllTokens(lost.Value.Bytes, write.Value.Bytes) {
		return nil, nil
	}
	isExtendedByBoth := func(value []byte) bool {
		return len(listTokens(value)) > 0 && hasAllTokens(slices.Concat(lost.Key, []byte(" "), lost.Value.Bytes), value) && hasAllTokens(slices.Concat(write.Key, []byte(" "), write.Value.Bytes), value)
	}
	if base.Value.State == protocol.StateKnown && !base.isGuessed {
		if isExtendedByBoth(base.Value.Bytes) {
			return base, lost
		}
		return nil, nil
	}
	for line := range bytes.Lines(base.received) { // a configuration, of which one line has the value
		if !hasAllTokens(write.Key, line) && isExtendedByBoth(line) {
			return base, lost
		}
	}
	return nil, nil
}

// hasAllTokens reports whether text contains every token of part.
func hasAllTokens(text, part []byte) bool {
	whole := string(text)
	return !slices.ContainsFunc(listTokens(part), func(token string) bool { return !containsWord(whole, token) })
}

// newUpdateCycle names: A reads, B writes, A writes or tries to.
func (g *conflictGraph) newUpdateCycle(read, other, write *operation) *finding {
	name, otherName := g.getActorName(write.request, other.request), g.getActorName(other.request, write.request)
	var found *finding
	switch {
	case write.isInsert() && other.Kind != protocol.KindDelete && (read.IsWide() || read.Value.State == protocol.StateAbsent):
		if !write.isRejected() && !g.haveCommonValue(write.request, other.request) && write.KeyColumns == "" {
			return nil
		}
		row := cmp.Or(findFirst(other.operations, func(own *operation) bool { return own.isWrite() && len(own.Field) == 0 && mayOverlap(own, other) }), other)
		found = newCycle(CheckThenInsert, row, "%s checked %s and then inserted, but %s inserted %s in between.", name, g.formatTarget(read), otherName, g.formatKey(row))
		found.addNote(other, "inserts first").addNote(write, "inserts too")
	case write.isRejected() && other.Kind != protocol.KindDelete:
		found = newCycle(WriteConflict, other, "%s %s %s after %s had read it, so %s's write was rejected.", otherName, describeChange(other, read, "changed"), g.formatKey(other), name, name)
		found.addNote(other, "changes it").addNote(write, "is rejected")
	case write.Kind == protocol.KindWrite && !write.IsUncertain && (!read.IsWide() || write.isGuessed):
		if other.outcome != protocol.OutcomeAcknowledged {
			return nil
		}
		found = newCycle(LostUpdate, write, "%s %s %s's %s after a stale read.", name, describeChange(other, write, "overwrote"), otherName, g.formatKey(write))
		found.addNote(other, "lost write").addNote(write, "overwrites it")
	case write.IsUncertain || write.Kind == protocol.KindCompareAndSet || write.Kind == protocol.KindLock: // the peer may have checked the condition again
		return nil
	default:
		found = newCycle(CheckThenAct, other, "%s read %s, %s then %s it, and %s acted on the old state.", name, g.formatReadKey(read, other), otherName, describeChange(other, read, "changed"), name)
		found.addNote(other, "changes it").addNote(write, "acts on the old state")
	}
	found.stale, found.lost, found.final = read, other, write
	found.requireCertainWrite(other, read)
	before, _ := g.listNeighbors(other)
	if otherRead, _ := g.findOwnPrevious(other, before); otherRead != nil && otherRead.isRead() {
		found.addNote(otherRead, "")
	}
	return found.addNote(read, "stale read")
}

// newRereadCycle names: A reads, B writes, A reads.
func (g *conflictGraph) newRereadCycle(first, other, last *operation) *finding {
	// A process that follows a file expects each read to return other bytes.
	if last.followsFile && first.opening == last.opening && g.describeAttempts(last.request) != "" {
		return nil
	}
	if first.hasEqualValue(last) || first.received != nil && bytes.Equal(first.received, last.received) {
		return nil
	}
	name, otherName := g.getActorName(last.request, other.request), g.getActorName(other.request, last.request)
	kind := NonRepeatableRead
	if first.IsWide() && last.IsWide() {
		kind = PhantomRead
	}
	found := newCycle(kind, other, "%s %s %s between two reads by %s.", otherName, describeChange(other, last, "changed"), g.formatKey(other), name)
	if last.Value.State == protocol.StateAbsent && other.Kind == protocol.KindDelete {
		found = newCycle(CheckThenAct, other, "%s found %s, but %s %s it before %s used it.", name, g.formatReadKey(first, other), otherName, describeChange(other, last, "deleted"), name)
	}
	later, _ := g.listActorRequests(last.request, maxSpanLength)
	if index := slices.IndexFunc(later, func(own *request) bool {
		return own.position > other.position && !own.isFile && slices.ContainsFunc(own.operations, func(action *operation) bool {
			return action.isWrite() && action.channelID == last.channelID && (mayOverlap(action, last) || strings.HasPrefix(action.target, strings.TrimSuffix(last.target, "*")))
		})
	}); index >= 0 {
		found.kind, found.notes[later[index]] = CheckThenAct, "acts on the old state"
		found.setStatement("%s read %s, %s then %s it, and %s acted on the old state with %s.", name, g.formatReadKey(first, other), otherName, describeChange(other, last, "changed"), name, later[index].text.Sent)
	}
	// SQLite repeats its reads of a file without waiting for anything.
	if found.kind == kind && !first.isFile && first.isSameAttempt(last.request) && g.describeAttempts(first.request) != "" {
		found.kind, found.isCycle, found.isAwaited = ObservedWrite, false, true
		found.setStatement("%s %s %s while %s polled it, and %s read that state.", otherName, describeChange(other, last, "changed"), g.formatKey(other), name, name)
	}
	found.addAlternative(last, g.newRereadAlternative(last, other))
	return found.addNote(first, "first read").addNote(other, "changes it").addNote(last, "second read")
}

// newRereadAlternative returns the order in which write follows read and every repetition of it. A trial changes only those of one process.
func (g *conflictGraph) newRereadAlternative(read, write *operation) alternative {
	other := alternative{undone: write, isExact: true}
	_, after := g.listNeighbors(read)
	for _, later := range after {
		if later.isWrite() || read.isFile {
			break
		} else if !g.isRetryOf(later.request, read.request) || slices.Contains(other.repetitions, later.request) {
			continue
		} else if other.isExact = later.id.Process == read.id.Process && len(other.repetitions) < maxObservationCount; !other.isExact {
			break
		}
		other.repetitions = append(other.repetitions, later.request)
	}
	return other
}

// newOverwriteCycle names: A writes, B writes, A reads.
func (g *conflictGraph) newOverwriteCycle(own, other, read *operation) *finding {
	name, otherName := g.getActorName(read.request, other.request), g.getActorName(other.request, read.request)
	found := newCycle(OverwrittenWrite, own, "%s %s %s's %s before %s read it back.", otherName, describeChange(other, read, "overwrote"), name, g.formatKey(own), name)
	if other.Kind == protocol.KindDelete {
		found.setStatement("%s %s %s's %s before %s used it again.", otherName, describeChange(other, read, "deleted"), name, g.formatKey(own), name)
	}
	if found.requireCertainWrite(other, read); read.channelID != own.channelID {
		found.addStatement("The value reached %s through two hidden components, as %s.", name, g.formatKey(read))
	}
	found.addAlternative(read, alternative{restored: own, undone: other, isExact: true})
	return found.addNote(own, "lost write").addNote(other, "overwrites it").addNote(read, "reads "+otherName+"'s value")
}

// listCyclesAcrossFootprints matches: A uses y, B then writes y, and B uses x before A's last operation on x.
// Scripts that share several keys make many such cycles by accident, so those with y near x come first.
func (g *conflictGraph) listCyclesAcrossFootprints(last *operation) (cycles []*finding) {
	const maxCycleCount = 3
	distances := map[*finding]int{}
	earlier, _ := g.listActorRequests(last.request, maxSpanLength)
	beforeLast, _ := g.listNeighbors(last)
	for _, ownRequest := range earlier {
		if last.isWrite() && slices.ContainsFunc(ownRequest.operations, func(own *operation) bool { return own.isWrite() && own.target == last.target && !own.isFile }) {
			break // the previous unit of work
		}
		for _, first := range ownRequest.operations {
			if first.isOnLock() || first.isBookkeeping() || first.isImplicitRead() || first.target == last.target && first.channelID == last.channelID {
				continue
			}
			_, afterFirst := g.listNeighbors(first)
			other := findFirst(afterFirst, (*operation).isWrite)
			if other == nil || g.isSameActor(other.request, last.request) || first.isRead() && first.hasObserved(other) {
				continue
			}
			spanBefore, spanAfter := g.listActorRequests(other.request, maxSpanLength)
			span := slices.Concat(spanBefore, spanAfter, []*request{other.request})
			second := findLast(beforeLast, func(candidate *operation) bool {
				return (candidate.isWrite() || last.isWrite() && candidate.isRead() && !candidate.isImplicitRead() && candidate.position < other.position) && slices.Contains(span, candidate.request)
			})
			if found := g.newCrossCycle(first, other, second, last); found != nil && !slices.ContainsFunc(cycles, found.hasSameStatements) {
				cycles, distances[found] = append(cycles, found), getFootprintDistance(first, last)
			}
		}
	}
	slices.SortStableFunc(cycles, func(first, second *finding) int { return distances[first] - distances[second] })
	return cycles[:min(len(cycles), maxCycleCount)]
}

// getFootprintDistance is lower for footprints of one component, of one namespace, and with a longer common prefix.
func getFootprintDistance(first, second *operation) int {
	if first.channelID != second.channelID {
		return 1
	}
	size := 0
	for size < min(len(first.target), len(second.target)) && first.target[size] == second.target[size] {
		size++
	}
	return -size
}

// newCrossCycle takes A's operations first and last, B's write after first, and B's operation before last or nil.
func (g *conflictGraph) newCrossCycle(first, other, second, last *operation) *finding {
	name, otherName := g.getActorName(last.request, other.request), g.getActorName(other.request, last.request)
	var found *finding
	switch {
	case first.isRead() && last.isWrite() && other.position < last.position && (isCopiedInto(first, last) ||
		second != nil && second.isWrite() && second != other && !last.isCumulative() && g.areAdjacent(first, last) && g.areAdjacent(other, second)):
		found = newCycle(StaleWrite, last, "%s read %s before %s changed it, and then wrote %s from the old value.", name, g.formatKey(first), otherName, g.formatKey(last))
		found.addNote(first, "stale read").addNote(other, "changes it").addNote(last, "writes the old value")
	case second == nil:
		return nil
	case first.isRead() && last.isWrite() && second.isRead() && (first.channelID == last.channelID || !g.isReadModifyWrite(other)):
		found = newCycle(WriteSkew, last, "%s read %s and wrote %s, while %s read %s and wrote %s. Neither saw the other's write.",
			name, g.formatTarget(first), g.formatKey(last), otherName, g.formatTarget(second), g.formatTarget(other))
		if last.isInsert() && other.isInsert() && bytes.Equal(last.Namespace, other.Namespace) {
			found = newCycle(CheckThenInsert, last, "%s and %s each checked %s and then inserted. Neither saw the other's insert.", name, otherName, g.formatKey(first))
		}
		found.addNote(first, "misses "+otherName+"'s write").addNote(second, "misses "+name+"'s write").addNote(other, "writes").addNote(last, "writes")
	case first.isRead() && last.isRead() && !last.isRejected() && !last.isCumulative() && (second != other || other.IsWide()) && !mayOverlap(first, last) && g.areConsecutive(first, last) && g.areConsecutive(other, second) &&
		(first.channelID == last.channelID || g.isReadModifyWrite(other) == g.isReadModifyWrite(second)):
		found = newCycle(ReadSkew, last, "%s read %s before %s changed it, and %s after that change.", name, g.formatKey(first), otherName, g.formatTarget(last))
		found.addAlternative(last, alternative{undone: second, isExact: true})
		found.addNote(first, "reads the old state").addNote(other, "changes it").addNote(second, "changes it").addNote(last, "reads the new state")
	case first.isBlindWrite() && last.isBlindWrite() && other.isBlindWrite() && second.isBlindWrite() && second != other && g.areConsecutive(first, last) && g.areConsecutive(other, second) &&
		(first.channelID == last.channelID || g.isReadModifyWrite(first) == g.isReadModifyWrite(last)):
		found = newCycle(WriteCycle, last, "The writes of %s and %s interleaved: %s has %s's value, and %s has %s's.",
			name, otherName, g.formatKey(last), name, g.formatKey(other), otherName)
		found.addNote(first, "lost write").addNote(other, "overwrites it").addNote(second, "lost write").addNote(last, "overwrites it")
	default:
		return nil
	}
	if found.isAcrossFootprints = true; first.isRead() {
		found.stale, found.lost = first, other
	}
	if first.isRead() && last.isWrite() {
		found.final = last
	}
	if second != nil {
		found.addNote(second, "")
	}
	return found
}

// isReadModifyWrite reports whether the actor of a write had just read its footprint, as for a counter of its progress.
func (g *conflictGraph) isReadModifyWrite(write *operation) bool {
	before, _ := g.listNeighbors(write)
	own, _ := g.findOwnPrevious(write, before)
	return own != nil && own.isRead()
}

// areAdjacent reports whether two operations of one actor are close enough to be one logical read or write.
func (g *conflictGraph) areAdjacent(first, second *operation) bool {
	const maxDistance = 2
	before, after := g.listActorRequests(first.request, maxDistance)
	return first.isFile == second.isFile && (first.request == second.request || slices.Contains(before, second.request) || slices.Contains(after, second.request))
}

// areConsecutive is areAdjacent, and also true if the actor sent the component of both operations nothing between them.
func (g *conflictGraph) areConsecutive(first, second *operation) bool {
	before, after := g.listActorRequests(first.request, maxSpanLength)
	span := slices.Concat(before, after)
	return g.areAdjacent(first, second) || first.channelID == second.channelID && slices.Contains(span, second.request) && !slices.ContainsFunc(span, func(other *request) bool {
		main := getMainOperation(other)
		isPart := other.isFile && (main.target == first.target || main.target == second.target || main.isRead() && main.Value.State != protocol.StateKnown)
		return other.channelID == first.channelID && !isPart && min(first.position, second.position) < other.position && other.position < max(first.position, second.position)
	})
}

// isCopiedInto reports whether the value of a write contains the one that was read, which is long enough to be no accident.
func isCopiedInto(read, write *operation) bool {
	const minValueSize = 3
	value, written := bytes.TrimSpace(read.Value.Bytes), write.Value.Bytes
	if write.Value.State != protocol.StateKnown && write.isWrite() {
		written = getBody(write.sent)
	}
	return len(value) >= minValueSize && containsWord(string(written), string(value))
}

// findRacingChildren matches two concurrent children of a script that both replaced a value, which the script read after they had ended. It may return nil.
func (g *conflictGraph) findRacingChildren(ctx context.Context, read, write *operation, before []*operation) *finding {
	rival := findLast(before, func(other *operation) bool { return other.isWrite() && !g.isSameActor(other.request, write.request) })
	if rival == nil || !write.isBlindWrite() || rival.target != write.target || !read.hasMissed(rival) || g.getRelation(rival.request, read.request) != sequentialProcesses ||
		g.isSynchronized(ctx, rival.request, write.request) {
		return nil
	}
	found := newFinding(OverwrittenWrite, write, "%s overwrote %s's %s, and no message that orders those two writes was found.", g.getActorName(write.request, rival.request),
		g.getActorName(rival.request, write.request), g.formatKey(write))
	return found.addAlternative(read, alternative{restored: rival, undone: write, isExact: true}).addNote(rival, "lost write").addNote(write, "overwrites it")
}
