package infer

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"reprise/internal/analysis/protocol"
)

// maxReplicationLag is how long after a write a change at another address counts as its effect.
const maxReplicationLag = int64(10 * time.Second)

// Survey collects evidence about addresses from all keys, before any key is ordered. The methods
// of Orderer that take one may run concurrently. They leave the Context unchanged until it is applied.
type Survey struct {
	context       *Context
	mutex         sync.Mutex
	addressCounts map[string]int // by protocol
	// changeCounts counts, by component, the changes of a value that none of its own writes explains.
	// explainedCounts counts those that a write to another component explains, which explainers lists.
	changeCounts, explainedCounts map[uint64]int
	explainers                    map[[2]uint64]struct{}
	// isDistinct has the pairs of components of which one showed a key unchanged after the other had changed it.
	isDistinct map[[2]uint64]bool
	// distinctCounts counts, by component, the observations that showed this.
	distinctCounts   map[uint64]int
	contested        map[uint64]struct{}
	stale            map[*Address]bool
	hasUnknownWriter map[uint64]bool         // by component
	tallies          map[uint64]*effectTally // by component
	changes          map[Digest][]*change
	fed              map[uint64][]uint64
}

// NewSurvey merges the components whose servers reported the same identity.
func NewSurvey(context *Context) *Survey {
	s := &Survey{
		context: context, changeCounts: map[uint64]int{}, explainedCounts: map[uint64]int{},
		explainers: map[[2]uint64]struct{}{}, contested: map[uint64]struct{}{}, isDistinct: map[[2]uint64]bool{},
		stale: map[*Address]bool{}, hasUnknownWriter: map[uint64]bool{}, tallies: map[uint64]*effectTally{},
		changes: map[Digest][]*change{}, distinctCounts: map[uint64]int{},
	}
	s.addressCounts = map[string]int{}
	for _, address := range context.Addresses {
		s.addressCounts[address.Protocol]++
		if address.EarlierComponentID != 0 && address.EarlierComponentID != address.ComponentID {
			s.mergeComponents(address.ComponentID, address.EarlierComponentID)
		}
	}
	for _, same := range groupBy(s.context.Addresses,
		func(address *Address) [2]string { return [2]string{address.Protocol, address.Server.ID} }) {
		for _, address := range same {
			if address.Protocol != "" && address.Server.ID != "" {
				s.mergeComponents(same[0].ComponentID, address.ComponentID)
			}
		}
	}
	return s
}

func (s *Survey) mergeComponents(first, second uint64) {
	for _, address := range s.context.Addresses {
		if first != second && (address.ComponentID == first || address.ComponentID == second) {
			address.ComponentID, address.isMerged = min(first, second), true
		}
	}
}

// ListUndecided returns the addresses that may be a second address of another component.
func (s *Survey) ListUndecided() map[*Address]bool {
	undecided := map[*Address]bool{}
	for _, same := range groupBy(s.context.Addresses, func(address *Address) string { return address.Protocol }) {
		for _, address := range same {
			if address.Protocol != "" && slices.ContainsFunc(same, func(other *Address) bool { return mayBeSameServer(address, other) }) {
				undecided[address] = true
			}
		}
	}
	return undecided
}

// forEachForeignField visits each field of a key that several components have, with the writes of each value.
func (o *Orderer) forEachForeignField(operations []Operation, visit func(indexes []int32, writes map[Digest][]*Operation)) {
	getComponent := func(operation *Operation) uint64 { return o.context.getAddress(operation).ComponentID }
	if !slices.ContainsFunc(operations, func(operation Operation) bool { return getComponent(&operation) != getComponent(&operations[0]) }) {
		return
	}
	o.divideGroup(operations)
	for _, current := range o.group.regions {
		var indexes []int32
		writes := map[Digest][]*Operation{}
		for index := current.start; index < current.end; index++ {
			if indexes = append(indexes, index); operations[index].changesValue() && operations[index].Kind != protocol.KindPop {
				writes[operations[index].Installed] = append(writes[operations[index].Installed], &operations[index])
			}
		}
		visit(indexes, writes)
	}
}

// findForeignWrite returns the latest of writes that observer may have seen through another address of its server, or nil.
func (o *Orderer) findForeignWrite(writes []*Operation, observer *Operation) *Operation {
	end := sort.Search(len(writes), func(position int) bool { return writes[position].Start > observer.End+o.slack })
	for _, write := range slices.Backward(writes[max(end-maxScanCount, 0):end]) {
		if !isBefore(observer, write) && mayBeSameServer(o.context.getAddress(write), o.context.getAddress(observer)) {
			return write
		}
	}
	return nil
}

// CompareAddresses takes the operations of one key at all addresses of a protocol. It counts the
// changes at one address that only writes to another explain.
func (o *Orderer) CompareAddresses(operations []Operation, survey *Survey) {
	o.forEachForeignField(operations, func(indexes []int32, writes map[Digest][]*Operation) {
		for earlier, observer := range o.listChanges(operations, indexes) {
			first, second := o.context.getAddress(earlier).ComponentID, o.context.getAddress(observer).ComponentID
			survey.mutex.Lock()
			survey.isDistinct[[2]uint64{first, second}], survey.isDistinct[[2]uint64{second, first}] = true, true
			if first != second {
				survey.distinctCounts[second]++
			}
			survey.mutex.Unlock()
		}
		for _, own := range groupBy(indexes, func(index int32) uint64 { return o.context.getAddress(&operations[index]).ComponentID }) {
			component := o.context.getAddress(&operations[own[0]]).ComponentID
			for earlier, observer := range o.listChanges(operations, own) {
				if !observer.Observed.isContent() {
					continue
				}
				write := o.findForeignWrite(writes[observer.Observed], observer)
				survey.mutex.Lock()
				if survey.changeCounts[component]++; write != nil && write.End+maxReplicationLag >= earlier.Start {
					survey.explainedCounts[component]++
					survey.explainers[[2]uint64{component, o.context.getAddress(write).ComponentID}] = struct{}{}
				}
				survey.mutex.Unlock()
			}
		}
	})
}

// MergeAddresses makes one component of those whose writes explain most of each other's unexplained changes, and of
// the only Unix socket and loopback port of a protocol on a host, unless their values differ.
func (s *Survey) MergeAddresses() {
	members := map[uint64]*Address{}
	for _, address := range s.context.Addresses {
		members[address.ComponentID] = address
	}
	for _, pair := range slices.SortedFunc(maps.Keys(s.explainers), func(first, second [2]uint64) int {
		return cmp.Or(cmp.Compare(first[0], second[0]), cmp.Compare(first[1], second[1]))
	}) {
		if 2*s.explainedCounts[pair[0]] > s.changeCounts[pair[0]] {
			s.mergeComponents(members[pair[0]].ComponentID, members[pair[1]].ComponentID)
		}
	}
	// A database usually listens on both a Unix socket and a loopback port. Two HTTP servers are seldom the same.
	for _, local := range groupBy(s.context.Addresses,
		func(address *Address) [2]string { return [2]string{address.Protocol, address.LocalHost} }) {
		if len(local) == 2 && local[0].LocalHost != "" && !local[0].hasResourcePaths() &&
			local[0].IsSocketPath != local[1].IsSocketPath && s.isPlausiblePair(local[0], local[1]) {
			s.mergeComponents(local[0].ComponentID, local[1].ComponentID)
		}
	}
	s.markIndependent(members)
}

// minDistinctCount is the number of observations from which a component is independent. It keeps small runs, in which
// comparing all addresses costs little, from relying on that.
const minDistinctCount = 1024

// markIndependent sets Address.IsIndependent. members has an address of each component before the merges.
func (s *Survey) markIndependent(members map[uint64]*Address) {
	isLinked, isIndependent := map[uint64]bool{}, map[uint64]bool{}
	for pair := range s.explainers {
		isLinked[members[pair[0]].ComponentID], isLinked[members[pair[1]].ComponentID] = true, true
	}
	for _, address := range s.context.Addresses {
		id := address.ComponentID
		isIndependent[id] = isIndependent[id] || address.IsIndependent ||
			address.HasWrites && !isLinked[id] && s.distinctCounts[id] >= minDistinctCount
	}
	for _, address := range s.context.Addresses {
		address.IsIndependent = isIndependent[address.ComponentID]
	}
}

// ContestValues is CompareAddresses for the components that stay separate. It notes each value that a
// write to another one may explain, and emits a guess where no write to the reader's own can.
func (o *Orderer) ContestValues(operations []Operation, survey *Survey) {
	o.forEachForeignField(operations, func(indexes []int32, writes map[Digest][]*Operation) {
		isWritten, isLinked := map[uint64]bool{}, map[[2]uint64]bool{}
		for _, index := range indexes {
			if write := operations[index]; write.IsMutation() {
				write.Observed = write.Installed
				isWritten[o.context.hashObservation(&write)] = true
			}
		}
		var contested []uint64
		for _, index := range indexes {
			observer := &operations[index]
			if !observer.Observed.isDefinite() {
				continue
			}
			hash, write := o.context.hashObservation(observer), o.findForeignWrite(writes[observer.Observed], observer)
			if write != nil || o.findForeignWrite(writes[digestUnknown], observer) != nil {
				contested = append(contested, hash)
			}
			if link := [2]uint64{hash, uint64(observer.Process)}; write != nil && observer.Observed.isContent() && !isWritten[hash] &&
				!isLinked[link] &&
				(!isBefore(write, observer) || !survey.isPlausiblePair(o.context.getAddress(write), o.context.getAddress(observer))) {
				isLinked[link] = true
				o.addEdge(write, observer, grade{selectRule(write, observer), Guess, BasisOtherAddress, 0})
			}
		}
		o.orderAcrossAddresses(operations, indexes, survey)
		survey.mutex.Lock()
		defer survey.mutex.Unlock()
		for _, hash := range contested {
			survey.contested[hash] = struct{}{}
		}
	})
}

// maxPlausibleCount is the number of addresses of one protocol up to which they are more likely one server than a fleet.
const maxPlausibleCount = 3

func (s *Survey) isPlausiblePair(first, second *Address) bool {
	return mayBeSameServer(first, second) && s.addressCounts[first.Protocol] <= maxPlausibleCount &&
		!s.isDistinct[[2]uint64{first.ComponentID, second.ComponentID}]
}

// orderAcrossAddresses guesses that the operations on one key conflict, where the values show neither
// one server nor two. It orders only those that do not overlap, so that it closes no cycle.
func (o *Orderer) orderAcrossAddresses(operations []Operation, indexes []int32, survey *Survey) {
	addGuess := func(from, to *Operation) {
		if isBefore(from, to) && survey.isPlausiblePair(o.context.getAddress(from), o.context.getAddress(to)) {
			o.addEdge(from, to, grade{selectRule(from, to), Guess, BasisOtherAddress, 0})
		}
	}
	var lastWrite *Operation
	firstRead := 0
	for position, index := range indexes {
		operation := &operations[index]
		if lastWrite != nil {
			addGuess(lastWrite, operation)
		}
		if operation.IsMutation() {
			for _, read := range indexes[firstRead:position] {
				addGuess(&operations[read], operation)
			}
			lastWrite, firstRead = operation, position+1
		}
	}
}

// ReviewKey takes the operations of one key of a component. It notes the addresses that served an
// overwritten value, the changes that no write explains, and when in their round trips requests take effect.
func (o *Orderer) ReviewKey(operations []Operation, survey *Survey) {
	o.divideGroup(operations)
	o.addFieldOverlaps()
	var tally effectTally
	for index := range o.group.regions {
		tally.addRegion(o.group.getOperations(&o.group.regions[index]))
	}
	found := o.reviewChanges()
	if tally.pairCount+len(found.changes) == 0 {
		return
	}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	component := o.context.getAddress(&operations[0]).ComponentID
	survey.tallies[component] = cmp.Or(survey.tallies[component], &effectTally{})
	survey.tallies[component].addTally(&tally)
	survey.hasUnknownWriter[component] = survey.hasUnknownWriter[component] || found.foreignCount > 0
	for _, address := range found.stale {
		survey.stale[address] = true
	}
	for _, change := range found.changes {
		survey.changes[change.value] = append(survey.changes[change.value], change)
	}
}

// selectModel falls back to the evidence of the components that the given one feeds, so that their orders agree.
func (s *Survey) selectModel(componentID uint64) effectModel {
	if tally := s.tallies[componentID]; tally != nil {
		return tally.selectModel()
	}
	var total effectTally
	for _, fed := range s.fed[componentID] {
		total.addTally(cmp.Or(s.tallies[fed], &effectTally{}))
	}
	model := total.selectModel()
	return effectModel{model.mutation, model.mutation}
}

// Apply makes the rules follow the findings. An address of a component that accepted no write, while
// another did, may be a replica. OrderComponent finds the stale addresses and unknown writers of a coupled component by itself.
func (s *Survey) Apply(isCoupled func(componentID uint64) bool) {
	hasWrites, earlierFindings := map[uint64]bool{}, map[uint64]Findings{}
	for _, address := range s.context.Addresses {
		earlierFindings[address.ComponentID] |= address.Findings
		hasWrites[address.ComponentID] = hasWrites[address.ComponentID] || address.HasWrites
	}
	s.context.contested, s.context.hasFindings = s.contested, len(s.contested) > 0
	for _, address := range s.context.Addresses {
		mayBeReplica := !address.HasWrites && hasWrites[address.ComponentID] && address.Protocol != "" && !address.isDevice()
		if s.stale[address] && !isCoupled(address.ComponentID) {
			address.Findings, address.HasNewStaleRead = address.Findings|FindingStale, true
		}
		if s.hasUnknownWriter[address.ComponentID] && !isCoupled(address.ComponentID) {
			address.Findings |= FindingUnknownWriter
		}
		address.Findings |= earlierFindings[address.ComponentID] & FindingUnknownWriter
		address.mayBeStale = address.Server.IsReplica || mayBeReplica || address.Findings&FindingStale != 0
		address.hasUnknownWriter = address.Findings&FindingUnknownWriter != 0
		address.HasStaleReads, address.model = address.mayBeStale, s.selectModel(address.ComponentID)
		s.context.hasFindings = s.context.hasFindings || address.mayBeStale || address.model != effectModel{}
	}
}
