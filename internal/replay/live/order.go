package live

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
)

// strength says which dependency of a cycle gives way.
type strength uint8

const (
	// strengthSend is that of the wait of a request for its own send.
	strengthSend strength = iota
	strengthTieBreak
	// strengthBlindGuess is that of a guess between a write and a request that does not show its result.
	strengthBlindGuess
	strengthWeakPreference
	strengthPreference
	strengthGuess
	strengthDeduction
	strengthRepair
	// strengthClock is that of the order of requests that did not overlap.
	strengthClock
	// strengthLockFailure is that of a likely or proven edge to a request that failed at a lock, from one that overlapped
	// it. The holder may have been in progress, waiting for another lock, so the edge does not order the whole requests.
	strengthLockFailure
	strengthLikely
	strengthProven
	// strengthImplied is that of the order of a connection or a process, or of a gate of the replay.
	strengthImplied
)

// dependency says that one request is forwarded before another.
type dependency struct {
	from, to  *effect
	strength  strength
	isDropped bool
}

func newEdgeDependency(from, to *effect, confidence infer.Confidence) *dependency {
	added := &dependency{from: from, to: to, strength: strengthProven}
	switch {
	case confidence != infer.Guess && to.statement.hasFailedAtLock() && from.statement.mayWait && from.overlapsEffect(to):
		added.strength = strengthLockFailure
	case confidence == infer.Likely:
		added.strength = strengthLikely
	case confidence == infer.Guess && (from.listing.omitsWrites(to) || to.listing.omitsWrites(from) || to.precedesUnknownVersion(from)):
		added.strength = strengthBlindGuess
	case confidence == infer.Guess:
		added.strength = strengthGuess
	}
	return added
}

// loadEdges orders the effects by the inferred edges that were not rejected, and by further dependencies.
// concurrent has those that no sequencer forwards, by connection.
func (s *StandIn) loadEdges(ctx context.Context, concurrent []*effect, further []*dependency) error {
	effects := map[traffic.RequestID]*effect{}
	var implied, inferred []*dependency
	for _, owner := range s.clients {
		implied = append(implied, listImpliedDependencies(owner.effects)...)
		for _, current := range owner.effects {
			effects[current.id] = current
		}
	}
	for _, owner := range s.clients {
		for edge, err := range s.options.Index.ReadEdgesTo(owner.index, 1, s.summaries[owner.index].AccessCount) {
			if err != nil {
				return err
			}
			switch from, to := effects[edge.FromRequest], effects[edge.ToRequest]; {
			case from == nil || from == to || edge.IsRejected:
			case owner.notifications[edge.ToRequest]:
				owner.awaitEffect(edge.To.Number, from)
			case to != nil:
				inferred = append(inferred, newEdgeDependency(from, to, edge.Confidence))
			}
		}
	}
	selectDependencies(slices.Concat(implied, inferred, further))
	bridges := bridgeDroppedEdges(inferred)
	edgeCount := len(inferred)
	if inferred = slices.Concat(inferred, further, bridges); len(bridges) > 0 {
		breakCycles(slices.Concat(implied, inferred))
	}
	inferred = append(inferred, repairOrder(concurrent, slices.Concat(implied, inferred))...)
	planned, err := s.planUnknownWrites(ctx, concurrent, slices.Concat(implied, inferred))
	if err != nil {
		return err
	}
	if inferred = append(inferred, planned...); len(concurrent) > 0 {
		if err := s.releaseGatedEffects(ctx, implied, inferred); err != nil {
			return err
		}
	}
	isReordered := map[*effect]bool{}
	for _, edge := range inferred[:edgeCount] {
		if edge.isDropped {
			isReordered[edge.to] = true
		}
		if edge.isDropped && edge.strength >= strengthLockFailure {
			s.unenforcedCount++
		}
		if edge.isDropped && edge.strength >= strengthLikely {
			s.brokenEdge = cmp.Or(s.brokenEdge, edge)
		}
	}
	s.reorderedCount = len(isReordered)
	for _, kept := range inferred {
		if !kept.isDropped {
			kept.from.addSuccessor(kept.to)
			kept.to.dependencies = append(kept.to.dependencies, kept)
			kept.from.extendUnansweredDuration(kept.to)
		}
	}
	return nil
}

// extendUnansweredDuration leaves out an opaque request, which may have no reply at all, and a blocking pop.
func (e *effect) extendUnansweredDuration(successor *effect) {
	const maxDuration = 10 * time.Minute
	isStatement := e.connection.protocol.Trials != nil
	if !e.hasReply && !e.isOpaque && !e.isReadOnly && (isStatement && (e.statement.mayWait || e.statement.transaction.IsCommitted) || !isStatement && !e.isBlocking) {
		e.unansweredDuration = min(max(e.unansweredDuration, successor.getReplyTime().Sub(e.SendTime)), maxDuration)
	}
}

// selectDependencies breaks all cycles, and keeps a preference whose cycle another choice has opened.
func selectDependencies(dependencies []*dependency) {
	isPreference := func(current *dependency) bool {
		return current.strength == strengthPreference || current.strength == strengthWeakPreference
	}
	if slices.ContainsFunc(dependencies, isPreference) {
		breakCycles(slices.DeleteFunc(slices.Clone(dependencies), isPreference))
	}
	breakCycles(dependencies)
	hasRetry := false
	for _, current := range dependencies {
		if current.isDropped && current.strength == strengthPreference {
			current.isDropped, current.strength, hasRetry = false, strengthWeakPreference, true
		}
	}
	if hasRetry {
		breakCycles(dependencies)
	}
}

// bridgeDroppedEdges restores what the dropped edges implied, since the index leaves out an edge that
// a path implies. It links each end to the nearest requests beyond the other end that did not overlap it.
func bridgeDroppedEdges(edges []*dependency) (bridges []*dependency) {
	predecessors, successors := map[*effect][]*effect{}, map[*effect][]*effect{}
	for _, edge := range edges {
		predecessors[edge.to], successors[edge.from] = append(predecessors[edge.to], edge.from), append(successors[edge.from], edge.to)
	}
	listDisjoint := func(start, end *effect, neighbors map[*effect][]*effect) (disjoint []*effect) {
		for visited, index := []*effect{start}, 0; index < min(len(visited), maxNeighborCount); index++ {
			for _, next := range neighbors[visited[index]] {
				if !next.overlapsEffect(end) {
					disjoint = append(disjoint, next)
				} else if !slices.Contains(visited, next) {
					visited = append(visited, next)
				}
			}
		}
		return disjoint
	}
	for _, edge := range edges {
		if !edge.isDropped {
			continue
		}
		for _, earlier := range listDisjoint(edge.from, edge.to, predecessors) {
			if earlier.SendTime.Before(edge.to.SendTime) {
				bridges = append(bridges, &dependency{from: earlier, to: edge.to, strength: strengthDeduction})
			}
		}
		for _, later := range listDisjoint(edge.to, edge.from, successors) {
			if edge.from.SendTime.Before(later.SendTime) {
				bridges = append(bridges, &dependency{from: edge.from, to: later, strength: strengthDeduction})
			}
		}
	}
	return bridges
}

// listImpliedDependencies takes the effects of one process. Each follows the previous one of
// its connection, and the last one that was answered before it was sent. Access numbers do not show
// that, since one thread's receive is entered long before its reply while other threads continue.
func listImpliedDependencies(effects []*effect) (dependencies []*dependency) {
	answered := slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return current.replyAccess < current.sendAccess })
	slices.SortStableFunc(answered, func(first, second *effect) int { return first.getReplyTime().Compare(second.getReplyTime()) })
	for _, current := range effects {
		for _, successor := range current.successors {
			dependencies = append(dependencies, &dependency{from: current, to: successor, strength: strengthImplied})
		}
		if index := sort.Search(len(answered), func(index int) bool { return !answered[index].getReplyTime().Before(current.SendTime) }); index > 0 {
			dependencies = append(dependencies, &dependency{from: answered[index-1], to: current, strength: strengthImplied})
		}
	}
	return dependencies
}

// breakCycles drops the weakest dependency of each cycle. The causal graph has none, but it
// orders each operation by itself, and a request with several is forwarded as a whole.
func breakCycles(dependencies []*dependency) {
	// pending holds, by effect, the dependencies on effects that may lie on a cycle.
	pending, depths := map[*effect][]*dependency{}, map[*effect]int{}
	for _, current := range dependencies {
		pending[current.to] = append(pending[current.to], current)
	}
	for _, start := range dependencies {
		// Each step of path ends at the start of the previous one. depths holds 1 plus the index of the step that starts at an effect.
		path := []*dependency{{from: start.to}}
		for depths[start.to] = 1; len(path) > 0; {
			current := path[len(path)-1].from
			remaining := pending[current]
			switch {
			case len(remaining) == 0:
				delete(depths, current)
				path = path[:len(path)-1]
			case remaining[0].isDropped || len(pending[remaining[0].from]) == 0:
				pending[current] = remaining[1:]
			case depths[remaining[0].from] == 0:
				path = append(path, remaining[0])
				depths[remaining[0].from] = len(path)
			default:
				cycle := append(slices.Clone(path[depths[remaining[0].from]:]), remaining[0])
				weakest := slices.MinFunc(cycle, func(first, second *dependency) int { return cmp.Compare(first.strength, second.strength) })
				for weakest.isDropped = true; len(path) > depths[weakest.to]; path = path[:len(path)-1] {
					delete(depths, path[len(path)-1].from)
				}
			}
		}
	}
}
