package live

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// maxRestartSize bounds the requests that are repeated or tried in advance for the sake of one snapshot.
const maxRestartSize = 64

// step is the state of one request in a sequencer.
type step struct {
	*effect
	previous *step // of its connection
	// The edges that are not guesses lead from the steps in required, which end before this one
	// begins, or in requiredToEnd, which end before it ends. No search reverses them.
	predecessors, required, requiredToEnd []*step
	// If the request takes a snapshot, transactionStart holds the earlier requests of its transaction, laterQueries those that
	// can be tried in advance, and uncheckedReads what the others read in the snapshot.
	transactionStart, laterQueries []*effect
	uncheckedReads                 []protocol.Operation
	// lockedRows has the rows that the transaction locks later, if the server requires that they have not changed since the snapshot.
	lockedRows  map[string]bool
	generatedID generatedID
	// catalogHolder is the commit for which the request must wait in order to fail.
	catalogHolder *step
	// isEager means that it is tried whatever the guesses.
	isEager bool
	// isSnapshot marks a step that only takes the snapshot for the next one. Its effect is a copy.
	isSnapshot bool
	passState
}

// passState is what a step loses when the database is restored.
type passState struct {
	// isWaiting means that it is in progress and probably waits for a lock.
	isAdmitted, isWaiting, hasWaited, isDone bool
	// triedVersion is the sequencer's version at the last trial, and wouldWait says that the trial met a lock.
	triedVersion int
	wouldWait    bool
	doneIndex    int
	// mismatchVersions are those at which a trial got another reply.
	mismatchVersions []int
	// The pass puts the step after those of deferredTo. isAdvanced marks these.
	deferredTo []*step
	isAdvanced bool
	// spannedBy is executed just before the step, and then has isUncommitted.
	spannedBy     *step
	isUncommitted bool
	// reservations are the IDs that an undone trial has drawn. hasKnownIDCount means that it stopped where the recorded statement did.
	reservations                        []reservation
	hasKnownIDCount, invertsReservation bool
	// drawsOneID means that the trial ran to its end, and drew one ID of each sequence that it used.
	drawsOneID bool
	// invertsWithholding reverses the decision whether an unknown write is withheld.
	invertsWithholding bool
}

// isPremature reports whether the step would go against a proven or likely edge by ending now. Two steps that
// wait at the same time are ordered by the server.
func (s *step) isPremature() bool {
	return slices.ContainsFunc(s.requiredToEnd, func(earlier *step) bool { return !earlier.isDone && !earlier.isWaiting })
}

// drawsIDAfter reports whether earlier has reserved its ID or is executed just before the step, which follows an edge between their IDs even if it commits later.
func (s *step) drawsIDAfter(earlier *step) bool {
	return earlier != nil && earlier.statement.usesSequence && s.statement.usesSequence &&
		(earlier == s.spannedBy || earlier.reservations != nil && earlier.generatedID.table == s.generatedID.table && compareReplyTimes(earlier, s) > 0 && (earlier.wouldWait || earlier.isDone))
}

// createSequencers creates one for each scratch database. Several routes may lead to the same.
func (s *StandIn) createSequencers(routes map[uint64]*route) {
	byScratch := map[netip.AddrPort][]*effect{}
	for _, id := range slices.Sorted(maps.Keys(routes)) {
		byScratch[routes[id].scratch[0]] = append(byScratch[routes[id].scratch[0]], routes[id].effects...)
	}
	for _, effects := range byScratch {
		if created := newSequencer(s, effects); created != nil {
			s.sequencers = append(s.sequencers, created)
		}
	}
}

// newSequencer returns nil unless the effects all use one protocol that has trials. It takes over their dependencies.
func newSequencer(standIn *StandIn, effects []*effect) *sequencer {
	if len(effects) == 0 || slices.ContainsFunc(effects, func(current *effect) bool { return current.connection.protocol.Trials == nil }) {
		return nil
	}
	created := &sequencer{standIn: standIn, statements: effects[0].connection.protocol.Trials, results: make(chan trialResult), shownIDs: map[generatedID]bool{}}
	steps, byConnection := map[*effect]*step{}, map[*scratchConnection][]*step{}
	created.stepsByEffect = steps
	addStep := func(added *step) {
		earlier := byConnection[added.connection]
		if len(earlier) > 0 {
			added.previous = earlier[len(earlier)-1]
		}
		steps[added.effect], byConnection[added.connection], added.isSequenced = added, append(earlier, added), true
		created.steps = append(created.steps, added)
	}
	for _, current := range effects {
		if transaction := current.statement.transaction; transaction.TakesSnapshot && !transaction.IsFirst && current.statement.isUndoable &&
			current.isBlocking && current.hasReply && created.statements.TakeSnapshot != "" {
			addStep(splitSnapshot(current))
		}
		id := current.statement.getGeneratedID()
		if id.table != "" && id.value == 0 && created.statements.ParseInsertID != nil {
			id.value = created.statements.ParseInsertID(current.Reply)
		}
		created.shownIDs[id], created.hasDelayedDisconnect = true, created.hasDelayedDisconnect || current.isDelayed
		addStep(&step{effect: current, generatedID: id})
	}
	for _, ofConnection := range byConnection {
		created.preserveSessionState(ofConnection)
		for index := range ofConnection {
			created.classifyStep(ofConnection, index)
		}
	}
	for _, current := range created.steps {
		current.statement.mayHaveRaced = current.statement.mayHaveRaced && slices.ContainsFunc(created.steps, func(other *step) bool {
			return other.connection != current.connection && other.overlapsEffect(current.effect) && !other.statement.isFailed && rateConflict(current, other) < costNoConflict
		})
		current.statement.isCanceled = current.statement.isInterrupted && slices.ContainsFunc(created.steps, func(other *step) bool {
			return other.statement.isCancellation && other.overlapsEffect(current.effect)
		})
		current.statement.lacksRival = current.statement.mayBeVictim() && !created.hasRival(current)
		created.addCatalogWait(current)
		for _, edge := range current.dependencies {
			earlier := steps[edge.from]
			if earlier == nil {
				continue
			}
			if current.catalogHolder != nil && earlier.overlapsEffect(current.effect) {
				if edge.strength >= strengthLikely {
					current.requiredToEnd = append(current.requiredToEnd, earlier)
				}
				continue
			}
			// A statement that has waited for a lock began before the request that released it.
			mayBeginEarlier := current.isSnapshot || current.isBlocking && created.statements.WaitAtLock != "" && earlier.overlapsEffect(current.effect) &&
				(current.isEager || current.statement.isObserver) && !current.statement.hasFailedAtLock()
			isRequired := edge.strength >= strengthLikely
			if isRequired && mayBeginEarlier && !current.isSnapshot {
				current.requiredToEnd = append(current.requiredToEnd, earlier)
			}
			if isRequired && !mayBeginEarlier {
				current.predecessors, current.required = append(current.predecessors, earlier), append(current.required, earlier)
			} else if !standIn.contradictsClock(edge) && isEdgeNeeded(earlier, current, edge.strength <= strengthGuess) {
				current.predecessors = append(current.predecessors, earlier)
			}
		}
	}
	slices.SortStableFunc(created.steps, func(first, second *step) int { return first.SendTime.Compare(second.SendTime) })
	return created
}

// addCatalogWait starts a definition before the commit of another, if its error shows that it waited for that. Afterward it would succeed.
func (q *sequencer) addCatalogWait(waiter *step) {
	if q.statements.IsCatalogConflict == nil || waiter.statement.isUndoable || !q.statements.IsCatalogConflict(waiter.Reply) {
		return
	}
	var candidates []*step
	for _, commit := range q.steps {
		info := &commit.statement
		isDefinition := slices.ContainsFunc(info.footprints, func(write protocol.Operation) bool {
			return write.Kind.IsMutation() && write.Kind != protocol.KindUnlock && write.IsWide() && !write.IsIndirect && len(write.Field)+len(write.Constraints) == 0
		})
		if isDefinition && info.isPublishing() && !info.isUndoable && !info.isFailed && commit.previous != nil && commit.connection != waiter.connection && commit.overlapsEffect(waiter.effect) {
			candidates = append(candidates, commit)
		}
	}
	if len(candidates) > 0 {
		holder := slices.MaxFunc(candidates, func(first, second *step) int { return first.SendTime.Compare(second.SendTime) })
		waiter.catalogHolder = holder
		for _, other := range candidates {
			if holder.statement.transaction.ID != 0 && other.statement.transaction.ID == 0 && other.getReplyTime().After(holder.SendTime) { // it has waited too
				q.catalogWaits = append(q.catalogWaits, reversal{first: holder, second: other})
			}
		}
		waiter.predecessors, q.catalogWaits = append(waiter.predecessors, holder.previous), append(q.catalogWaits, reversal{first: waiter, second: holder})
		if holder.statement.transaction.ID == 0 {
			q.catalogWaits = append(q.catalogWaits, reversal{holder, waiter, true})
		}
	}
}

// preserveSessionState keeps the replay's own statements from changing what a later one of the connection asks for.
func (q *sequencer) preserveSessionState(ofConnection []*step) {
	for _, current := range ofConnection[1:] {
		if current.statement.constraints.HasAny(protocol.ReadsRowCount) {
			for _, direct := range []*step{current.previous, current} {
				direct.statement.isUndoable, direct.statement.isObserver = false, false
			}
		}
		if current.statement.constraints.HasAny(protocol.UpdatesVariable) {
			current.statement.isUndoable, current.statement.isObserver = false, false
		}
		// The level cannot be set after a savepoint.
		for earlier := current.previous; current.statement.transaction.TakesSnapshot && earlier != nil && earlier.statement.transaction.ID == current.statement.transaction.ID; earlier = earlier.previous {
			current.statement.keepsIsolation = current.statement.keepsIsolation || earlier.statement.constraints.HasAny(protocol.UsesSavepoint)
		}
		if id := current.statement.transaction.ID; id != 0 && current.statement.constraints.HasAny(protocol.ReadsIsolationLevel) {
			for earlier := current; earlier != nil && earlier.statement.transaction.ID == id && !earlier.statement.keepsIsolation; earlier = earlier.previous {
				earlier.statement.keepsIsolation = true
			}
		}
	}
}

// getTransactionStart returns the time of the first send of the step's transaction.
func (s *step) getTransactionStart() time.Time {
	first := s
	for id := s.statement.transaction.ID; id != 0 && first.previous != nil && first.previous.statement.transaction.ID == id; {
		first = first.previous
	}
	return first.SendTime
}

// hasRival reports whether another connection can have caused the abort of victim. The other side of a deadlock
// waits at the same time. A serialization failure needs a transaction that writes while that of victim is open.
func (q *sequencer) hasRival(victim *step) bool {
	isDeadlock, start := victim.statement.rejection == protocol.RejectionDeadlock, victim.getTransactionStart()
	if isDeadlock {
		start = victim.SendTime
	}
	mayHaveWritten := map[*scratchConnection]bool{} // in its current transaction
	for _, other := range q.steps {                 // those of each connection are in order
		info := &other.statement
		mayConflict := info.mayWait || isDeadlock && len(info.footprints) > 0 // a plain query waits for a table lock
		continuesTransaction := info.transaction.ID != 0 && other.previous != nil && other.previous.statement.transaction.ID == info.transaction.ID
		mayHaveWritten[other.connection] = mayConflict && !other.SendTime.After(victim.getLatestTime()) || !isDeadlock && continuesTransaction && mayHaveWritten[other.connection]
		if other.connection != victim.connection && mayHaveWritten[other.connection] && (!other.hasReply || !other.getLatestTime().Before(start)) {
			return true
		}
	}
	return false
}

// splitSnapshot returns a step that takes the snapshot of a statement, which may get its locks much later.
func splitSnapshot(statement *effect) *step {
	snapshot := &effect{Recorded: statement.Recorded, id: statement.id, replyAccess: statement.replyAccess, connection: statement.connection, summary: statement.summary,
		recordedDuration: statement.recordedDuration, hasReply: true, dependencies: statement.dependencies,
		statement: statementInfo{transaction: statement.statement.transaction, isUndoable: true, isObserver: true, footprints: statement.statement.footprints}}
	statement.statement.transaction.TakesSnapshot = false
	return &step{effect: snapshot, isSnapshot: true}
}

func (s *StandIn) hasSameClock(first, second *effect) bool {
	return s.summaries[first.id.Process].Script.BootID == s.summaries[second.id.Process].Script.BootID
}

// contradictsClock reports whether an edge leads from a request to one that the same host saw answered before it was sent.
func (s *StandIn) contradictsClock(edge *dependency) bool {
	return s.hasSameClock(edge.from, edge.to) && edge.to.hasReply && edge.from.SendTime.After(edge.to.getReplyTime())
}

// isEdgeNeeded reports whether an inferred edge says more about two requests than their trials and the times of their replies.
func isEdgeNeeded(earlier, later *step, isGuess bool) bool {
	switch info := &later.statement; {
	case later.isSnapshot, isGuess && info.transaction.TakesSnapshot && info.isUndoable && info.isObserver:
		if later.isSnapshot && earlier.SendTime.After(later.SendTime) { // a statement takes it when it arrives
			return false
		}
		return !earlier.statement.holdsLocks() && mayOverlap(later.uncheckedReads, earlier.statement.writes)
	case earlier.statement.holdsLocks() && info.holdsLocks() && (!earlier.statement.usesSequence || !info.usesSequence): // a transaction has its locks when it gets the reply
		return compareReplyTimes(earlier, later) < 0
	default:
		return !isGuess || !earlier.isEager
	}
}

func mayOverlap(reads, writes []protocol.Operation) bool {
	return slices.ContainsFunc(reads, func(read protocol.Operation) bool {
		return slices.ContainsFunc(writes, func(write protocol.Operation) bool { return protocol.MayOverlap(&read, &write) })
	})
}

// classifyStep decides whether the step at index can be undone, and whether it is tried as early as possible.
func (q *sequencer) classifyStep(ofConnection []*step, index int) {
	current := ofConnection[index]
	info := &current.statement
	keepsLocks := q.statements.WaitAtLock == "" && current.isBlocking && info.transaction.ID != 0 && !info.isFailed
	info.isObserver = info.isObserver && !keepsLocks
	if current.isEager = (info.isObserver || info.isPartial && q.statements.WaitAtLock != "") && len(info.snapshotReads) == 0; !info.transaction.TakesSnapshot {
		return
	}
	for earlier := current.previous; earlier != nil && earlier.statement.transaction.ID == info.transaction.ID; earlier = earlier.previous {
		current.transactionStart = slices.Insert(current.transactionStart, 0, earlier.effect)
		if earlier.statement.usesSequence || !earlier.statement.isUndoable && earlier.isBlocking || len(current.transactionStart) > maxRestartSize ||
			earlier.statement.constraints.HasAny(protocol.UpdatesVariable) {
			info.isUndoable = false
			break
		}
	}
	var locked []protocol.Operation
	current.lockedRows = map[string]bool{}
	rest := ofConnection[index+1:]
	if end := slices.IndexFunc(rest, func(later *step) bool { return later.statement.transaction.ID != info.transaction.ID }); end >= 0 {
		rest = rest[:end]
	}
	mayCascade := len(rest) > 0 && slices.ContainsFunc(rest[len(rest)-1].statement.writes, func(write protocol.Operation) bool { return write.Extent == protocol.ExtentComponent })
	// A query that assigns a variable is tried in advance only if no statement of the transaction, and no trigger, can see the value too early.
	readsVariable := func(other *effect) bool { return other.statement.constraints.HasAny(protocol.ReadsVariable) }
	mayReadVariable := readsVariable(current.effect) || slices.ContainsFunc(current.transactionStart, readsVariable) || !info.isObserver ||
		slices.ContainsFunc(rest, func(later *step) bool { return readsVariable(later.effect) })
	for _, later := range rest {
		for _, lock := range later.statement.writes {
			if lock.Kind == protocol.KindLock && !lock.IsUncertain && q.statements.TakeSnapshot != "" {
				current.lockedRows[formatRow(lock)] = true
			}
		}
		// A query can be tried without the statements before it, unless they may have changed its rows.
		assignsVariable := later.statement.constraints.HasAny(protocol.AssignsVariable) && (mayReadVariable || len(locked) > 0)
		if later.statement.isObserver && !assignsVariable && !later.isBlocking && !later.statement.isFailed && !info.isFailed && len(later.statement.snapshotReads) > 0 &&
			len(current.laterQueries) < maxRestartSize && !mayOverlap(later.statement.snapshotReads, locked) {
			current.laterQueries = append(current.laterQueries, later.effect)
			continue
		}
		current.uncheckedReads, locked = append(current.uncheckedReads, later.statement.snapshotReads...), append(locked, later.statement.writes...)
		if !later.statement.isUndoable || assignsVariable || later.isBlocking && mayCascade || len(locked) > maxRestartSize {
			locked = []protocol.Operation{{Extent: protocol.ExtentComponent}}
		}
	}
	current.isEager = info.isUndoable && info.isObserver && len(current.uncheckedReads) == 0 && len(current.lockedRows) == 0
}

func formatRow(operation protocol.Operation) string {
	return string(operation.Namespace) + ":" + string(operation.Key)
}
