package search

import (
	"math/big"
	"slices"
)

const (
	// maxDivergenceCount is the number of attempts after which a prefix that the scripts do not follow is given up.
	maxDivergenceCount = 3
	// faultCost is the number of reversals that a fault counts as. Costs only order the search.
	faultCost = 2
)

// Options configure a Search.
type Options struct {
	// Hints order the first attempt.
	Hints []Hint
	// SelectFaultSteps returns the indexes of the requests at which a fault is injected. It may be nil.
	SelectFaultSteps func(steps []Step) []int
	// HasHiddenExpiry says that a service has ended a lock or a wait by itself in a probe. The search then tries that at each wait.
	HasHiddenExpiry bool

	// isExhaustive lifts maxExhaustiveWriteCount.
	isExhaustive bool
}

// Coverage is what a Search has executed.
type Coverage struct {
	// OrderCount, FaultCount and ExpiryCount count the inequivalent traces without a fault, with a lost reply and with an early expiry.
	OrderCount, FaultCount, ExpiryCount int
	HasRace                             bool
	// DivergedCount is the number of prefixes that could not be executed.
	DivergedCount int
	// CompoundText is the Text of a step with IsCompound that raced with a write, or empty.
	CompoundText string
	// RacingApplications are the peers with ReachAllPeers of which a request raced with another.
	RacingApplications []int
}

// execution is an attempt that passed.
type execution struct {
	steps []Step
	cost  int
	order *partialOrder
}

// candidate is a prefix: the steps of source before end that the step excluded does not affect, and then last.
type candidate struct {
	source        *partialOrder
	excluded, end int
	last          Choice
	cost          int
	// poll is set if last repeats a request that has not succeeded.
	poll *pollKey
	// isSwap says that the reversed steps may commute.
	isSwap bool
	key    uint64
}

// Search enumerates the plans for one version of the scripts. Call SelectPlan and AddTrace in turns.
type Search struct {
	options      Options
	executions   []*execution
	commutation  *commutationTable
	isEndless    map[pollKey]bool
	endlessLoops [][]pollKey
	// containing has, for each hash of a step, the set of the executions with that step.
	containing map[uint64]*big.Int
	queues     [][]*candidate // by cost
	current    *candidate
	// These have candidate.key as their key.
	isTried          map[uint64]bool
	divergenceCounts map[uint64]int
}

// New returns a Search that has executed nothing.
func New(options Options) *Search {
	return &Search{
		options: options, commutation: newCommutationTable(conflictIndirect), isEndless: map[pollKey]bool{}, containing: map[uint64]*big.Int{},
		isTried: map[uint64]bool{}, divergenceCounts: map[uint64]int{},
	}
}

// NewRestart returns a Search with the same options that has executed nothing.
func (s *Search) NewRestart() *Search { return New(s.options) }

// RequireAllOrders lifts maxExhaustiveWriteCount, and reports whether the scripts exceed it. SelectPlan may then have further plans.
func (s *Search) RequireAllOrders() (wasReduced bool) {
	s.options.isExhaustive, wasReduced = true, s.commutation.maxConflict == conflictUnobserved
	if wasReduced {
		s.setMaxConflict(conflictIndirect)
	}
	return wasReduced
}

func (s *Search) setMaxConflict(maxConflict conflict) {
	s.commutation = newCommutationTable(maxConflict)
	for _, executed := range s.executions {
		s.commutation.addObservations(executed.order)
	}
	s.rebuildQueues()
}

// SelectPlan returns the next plan, with the fewest reversals first, or false if the search is complete.
func (s *Search) SelectPlan() (Plan, bool) {
	if len(s.executions) == 0 {
		return Plan{Hints: s.options.Hints}, true
	}
	candidates := s.listOpenCandidates(1)
	if len(candidates) == 0 {
		return Plan{}, false
	}
	s.current = candidates[0]
	return s.buildPlan(s.current), true
}

// ListNextPlans returns up to count plans that SelectPlan may return next, starting with its last result.
func (s *Search) ListNextPlans(count int) (plans []Plan) {
	for _, next := range s.listOpenCandidates(count) {
		plans = append(plans, s.buildPlan(next))
	}
	return plans
}

// listOpenCandidates returns the first count different ones that are neither tried nor covered. It removes the others
// that it passes.
func (s *Search) listOpenCandidates(count int) (open []*candidate) {
	for cost, queue := range s.queues {
		keptCount, passedCount := 0, 0
		for ; passedCount < len(queue) && len(open) < count; passedCount++ {
			next := queue[passedCount]
			indexes := next.source.listUnaffected(next.excluded, next.end)
			next.key = next.source.hashTransition(next.last.ID, next.last.Fault)
			for _, index := range indexes {
				next.key += next.source.hashes[index]
			}
			if s.isTried[next.key] || s.isCovered(next, indexes) {
				continue
			}
			queue[keptCount] = next
			keptCount++
			if !slices.ContainsFunc(open, func(other *candidate) bool { return other.key == next.key }) {
				open = append(open, next)
			}
		}
		s.queues[cost] = slices.Delete(queue, keptCount, passedCount)
	}
	return open
}

func (s *Search) buildPlan(next *candidate) Plan {
	plan := Plan{
		Prefix:        next.source.buildPrefix(next.source.listUnaffected(next.excluded, next.end), next.last),
		IsPollingTest: next.poll != nil, PausesHolder: s.options.HasHiddenExpiry,
	}
	if next.isSwap {
		plan.Continuation = ContinueAlternately
	}
	return plan
}

// isCovered reports whether an execution has the steps at indexes, and the last transition after none but those.
func (s *Search) isCovered(next *candidate, indexes []int) bool {
	matches, isInPrefix := big.NewInt(-1), make(map[uint64]bool, len(indexes))
	for _, index := range indexes {
		hash := next.source.hashes[index]
		matches.And(matches, s.containing[hash])
		isInPrefix[hash] = true
	}
	transitionHash := next.source.hashTransition(next.last.ID, next.last.Fault)
	for number, other := range s.executions {
		if matches.Bit(number) == 0 {
			continue
		}
		isOutside := func(predecessor int) bool { return !isInPrefix[other.order.hashes[predecessor]] }
		if index, isFound := other.order.indexes[transitionHash]; isFound &&
			!slices.ContainsFunc(other.order.predecessors[index], isOutside) {
			return true
		}
	}
	return false
}

// AddTrace takes the result of the last plan. hasGivenUp says that a script failed, and that HasGivenUp excuses it.
func (s *Search) AddTrace(trace *Trace, hasGivenUp bool) {
	added := &execution{steps: trace.Steps}
	if current := s.current; current != nil {
		added.cost = current.cost
		if trace.HasDiverged {
			s.divergenceCounts[current.key]++
		}
		s.isTried[current.key] = !trace.HasDiverged || s.divergenceCounts[current.key] == maxDivergenceCount
		if current.poll != nil && !trace.HasDiverged && (trace.HasPolledToLimit || hasGivenUp) {
			s.markEndlessLoop(trace, current.last.Script, 1)
			if s.isEndless[*current.poll] {
				return
			}
		}
	}
	if trace.HasLivelock {
		for _, step := range trace.Steps {
			if step.Kind == KindStart {
				s.markEndlessLoop(trace, step.Script, minPollLimit/2)
			}
		}
	}
	s.executions = append(s.executions, added)
	s.analyzeExecution(len(s.executions) - 1)
	mayReduce := !s.options.isExhaustive && s.commutation.maxConflict < conflictUnobserved
	if mayReduce && countUnobservedWrites(added.order.steps) > maxExhaustiveWriteCount {
		s.setMaxConflict(conflictUnobserved)
	} else if s.commutation.addObservations(added.order) {
		s.rebuildQueues()
	}
}

func (s *Search) markEndlessLoop(trace *Trace, script, minRepetitionCount int) {
	loop := listLoopKeys(trace.Steps, script, minRepetitionCount)
	s.endlessLoops = append(s.endlessLoops, loop)
	for _, key := range loop {
		s.isEndless[key] = true
	}
	s.rebuildQueues()
}

// rebuildQueues follows a change of the conflict relation or of the endless loops.
func (s *Search) rebuildQueues() {
	s.queues, s.containing = nil, map[uint64]*big.Int{}
	for number := range s.executions {
		s.analyzeExecution(number)
	}
}

func (s *Search) analyzeExecution(number int) {
	source := s.executions[number]
	source.order = s.commutation.buildOrder(removePollCycles(removeIdleTimers(source.steps), s.isEndless))
	for _, hash := range source.order.hashes {
		if s.containing[hash] == nil {
			s.containing[hash] = new(big.Int)
		}
		s.containing[hash].SetBit(s.containing[hash], number, 1)
	}
	s.addReversals(source)
	if index := FindFault(source.order.steps); index >= 0 {
		s.addFaultRemoval(source, index)
	} else {
		s.addFaults(source)
		s.addExpiries(source)
	}
}

// FindFault returns the index of the step with a fault, or -1. An attempt has at most one.
func FindFault(steps []Step) int {
	return slices.IndexFunc(steps, func(step Step) bool { return step.Fault != FaultNone })
}

func (s *Search) addCandidate(added *candidate) {
	priority := added.cost
	if added.poll != nil { // its result prunes the others
		priority = 0
	}
	for len(s.queues) <= priority {
		s.queues = append(s.queues, nil)
	}
	s.queues[priority] = append(s.queues[priority], added)
}

func (s *Search) addReversals(source *execution) {
	order := source.order
	keys := listPollKeys(order.steps)
	for _, found := range order.races {
		if isRepeatedTimer(order, found) {
			continue
		}
		added := &candidate{
			source:   order,
			excluded: found.first,
			end:      len(order.steps),
			last:     order.getChoice(found.second),
			cost:     source.cost + 1,
			isSwap:   compareFootprints(&order.steps[found.first].Footprint, &order.steps[found.second].Footprint) < conflictDirect,
		}
		if index := findFailedPoll(order, found); index >= 0 {
			s.addOvertaking(*added, index, found.second)
			if !maySucceedEarlier(order, index, found) {
				added.poll = &keys[index]
			}
		}
		if added.poll == nil || !s.isEndless[*added.poll] {
			s.addCandidate(added)
		}
	}
}

func (s *Search) addFaultVariant(source *execution, index int, fault Fault, cost int) {
	last := source.order.getChoice(index)
	last.Fault = fault
	s.addCandidate(&candidate{source: source.order, excluded: index, end: len(source.order.steps), last: last, cost: cost})
}

func (s *Search) addFaultRemoval(source *execution, index int) {
	if source.order.steps[index].Fault != FaultExpiry {
		s.addFaultVariant(source, index, FaultNone, source.cost)
	}
}

func (s *Search) addFaults(source *execution) {
	if s.options.SelectFaultSteps == nil {
		return
	}
	for _, index := range s.options.SelectFaultSteps(source.order.steps) {
		for _, fault := range []Fault{FaultNotApplied, FaultApplied, FaultLate} {
			s.addFaultVariant(source, index, fault, source.cost+faultCost)
		}
	}
}

// addExpiries lets each lease expire after its acquisition, and after each later step that used it. It also ends each wait for a lock.
func (s *Search) addExpiries(source *execution) {
	steps := source.order.steps
	for index := range steps {
		if steps[index].HasWaited && steps[index].ServiceTimeout > 0 {
			s.addFaultVariant(source, index, FaultExpiry, source.cost+1)
		}
		for _, lease := range steps[index].Leases {
			if lease.IsHidden && !s.options.HasHiddenExpiry {
				continue
			}
			if lease.Cause == index || lease.Kind == KindTimer ||
				compareFootprints(&lease.Footprint, &steps[index].Footprint) != conflictNone {
				last := lease.getChoice()
				s.addCandidate(&candidate{source: source.order, excluded: index + 1, end: index + 1, last: last, cost: source.cost + 1})
			}
		}
	}
}

func (c *Coverage) addRacingApplications(own, other *Footprint) {
	for _, request := range own.Requests {
		hasConflict := slices.ContainsFunc(other.Requests, func(next Request) bool {
			return compareRequests(&request, &next) != conflictNone
		})
		if hasConflict && request.Reach == ReachAllPeers && !slices.Contains(c.RacingApplications, request.Peer) {
			c.RacingApplications = append(c.RacingApplications, request.Peer)
		}
	}
}

// GetCoverage describes the traces so far.
func (s *Search) GetCoverage() (coverage Coverage) {
	isCounted := map[uint64]bool{}
	for _, executed := range s.executions {
		steps := executed.order.steps
		for _, found := range executed.order.races {
			coverage.HasRace = true
			for _, pair := range [][2]int{{found.first, found.second}, {found.second, found.first}} {
				own, other := &steps[pair[0]], &steps[pair[1]]
				mayInterleave := other.Footprint.MayWrite() || own.HasSeveralCommits && len(other.Footprint.Requests) > 0
				if own.IsCompound && mayInterleave && own.Peer == other.Peer {
					coverage.CompoundText = steps[pair[0]].Text
				}
				coverage.addRacingApplications(&steps[pair[0]].Footprint, &steps[pair[1]].Footprint)
			}
		}
		var sum uint64
		for _, hash := range executed.order.hashes {
			sum += hash
		}
		switch index := FindFault(steps); {
		case isCounted[sum]:
		case index < 0:
			coverage.OrderCount++
		case steps[index].Fault == FaultExpiry:
			coverage.ExpiryCount++
		default:
			coverage.FaultCount++
		}
		isCounted[sum] = true
	}
	for _, count := range s.divergenceCounts {
		if count == maxDivergenceCount {
			coverage.DivergedCount++
		}
	}
	return coverage
}
