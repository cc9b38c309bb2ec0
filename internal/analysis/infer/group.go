package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/base/spill"
)

// region holds the operations of a group that have one footprint.
type region struct {
	// start and end delimit its operations in group.operations.
	start, end int32
	// sets are the indexes into group.regionSets of those to which the region belongs.
	// writtenSets are those whose other set has mutations. Only they matter to a read.
	sets, writtenSets []int32
	// footprint is nil until getFootprint needs it.
	footprint *protocol.Operation
	// whole is the region of the whole key if this one is a field of it, or nil.
	whole *region
	// expiries are the operations after which the key may expire.
	expiries []int32
	// acceptsIndirect means that the region's value changed without a write that says so.
	acceptsIndirect bool
	// hasUnknownWriter means that some part of the component showed a change that no write explains.
	hasUnknownWriter bool
	hasMutation      bool
	summary
	progress
}

// group is the set of operations that one search orders.
type group struct {
	// operations are by region, and by Start within one. entries is indexed likewise.
	operations []Operation
	entries    []entry
	// byStart lists the operations by Start, and regionsByStart their regions. They are empty if there is one region.
	byStart, regionsByStart []int32
	regions                 []region
	// regionIndexes is the buffer of sortIntoRegions.
	regionIndexes map[uint64]int32
	// regionOperations is the buffer of classifyChanges.
	regionOperations []int32
	// regionSets holds the two sets of each overlap, at an even index and the next.
	regionSets     []regionSet
	listedSetCount int
	// estimates replaces Operation.estimateEffect, unless it is empty.
	estimates []int64
	// isPipelined means that a PipelineOrder has set them.
	isPipelined bool

	// firstWrites is empty until hasEarlierDuplicate needs it.
	firstWrites map[fieldValue]*Operation
	// subscriptions is nil until findSubscription needs it.
	subscriptions map[subscriber][]*Operation
	// deletes is indexed by revision, and nil until orderDeletionEvent needs it.
	deletes map[int64][]*Operation
	// responses is nil unless the component is an HTTP server.
	responses map[requestName]*response
	// hasUnknownWriter is Address.hasUnknownWriter, or means that the group itself shows such a writer.
	hasUnknownWriter bool

	// edgeSources is filled only if hasHiddenSchema.
	hasHiddenSchema bool
	edgeSources     []edgeSource

	// While isHoldingEdges, Orderer.edges is not emitted and held has an element for each edge.
	isHoldingEdges bool
	held           []heldEdge

	// capacity is the size of the largest group since the buffers were freed.
	capacity                                 int
	entryBuffer                              spill.Buffer[entry]
	byStartBuffer, regionBuffer, indexBuffer spill.Buffer[int32]
	edgeBuffer                               spill.Buffer[Edge]
	heldBuffer                               spill.Buffer[heldEdge]
}

func (g *group) freeBuffers() {
	spill.FreeBuffers(&g.entryBuffer, &g.byStartBuffer, &g.regionBuffer, &g.indexBuffer, &g.edgeBuffer, &g.heldBuffer)
	*g = group{}
}

func (g *group) getOperations(current *region) []Operation {
	return g.operations[current.start:current.end]
}

// getFootprint returns the footprint of a region, which the caller must not change.
func (o *Orderer) getFootprint(regionIndex int32) *protocol.Operation {
	current := &o.group.regions[regionIndex]
	if current.footprint == nil {
		current.footprint = o.context.getFootprint(o.group.getFirst(regionIndex))
	}
	return current.footprint
}

// getIndex returns the operation that has the given rank by Start.
func (g *group) getIndex(rank int) int32 {
	if len(g.byStart) == 0 {
		return int32(rank)
	}
	return g.byStart[rank]
}

// OrderKey orders the operations of one key of a component that needs no OrderComponent. It reorders the slice.
func (o *Orderer) OrderKey(operations []Operation) {
	o.divideGroup(operations)
	o.addFieldOverlaps()
	o.orderRegions()
}

// OrderComponent orders all operations of Orderer.Part in one search. It reorders the slice.
func (o *Orderer) OrderComponent(operations []Operation, hints *Hints) {
	if o.Part.isWindow {
		o.emitBarriers(operations)
	}
	o.relayCommands(operations)
	releases := o.markWaits(operations)
	own := o.prepareComponent(operations, nil)
	if own == nil {
		return
	}
	found := o.reviewChanges()
	for _, address := range found.stale {
		o.context.addFindings(address, FindingStale)
	}
	if found.foreignCount > 0 {
		o.context.addFindings(own, FindingUnknownWriter)
	}
	for index := 0; len(found.stale) > 0 && index < len(operations); index++ {
		if operation := &operations[index]; slices.Contains(found.stale, o.context.getAddress(operation)) {
			operation.markStale()
		}
	}
	o.group.hasUnknownWriter = own.hasUnknownWriter || found.foreignCount > 0
	if own.HasDerivedState {
		o.addDerivedOverlaps(found.derived)
		o.addAliasOverlaps(own)
	}
	if own.hasResourcePaths() {
		o.listResponses(&found)
		o.emitStaleListings()
	}
	o.group.hasHiddenSchema = own.HasHiddenSchema() || own.HasUnknownSession
	order := o.orderRegions()
	if o.emitWaits(order, releases); o.group.hasHiddenSchema {
		o.emitUnseenConflicts(own, &found)
		o.group.hasHiddenSchema, o.group.edgeSources = false, nil
	}
	hints.addEffects(operations, order)
}

// prepareComponent divides operations into regions and adds their overlaps. It returns findOwnAddress.
// If review is not nil, it receives the votes on the isolation level.
func (o *Orderer) prepareComponent(operations []Operation, review *PartReview) *Address {
	o.divideGroup(operations)
	own := o.findOwnAddress()
	if own == nil {
		return nil
	}
	switch {
	case own.isSQL():
		if slices.ContainsFunc(operations, func(operation Operation) bool { return operation.mayBeRolledBack() }) {
			o.addRegionOverlaps(own)
			o.excludeRolledBackWrites()
			o.divideGroup(operations)
		}
		o.forgetSharedKeys()
	case own.isDevice():
		o.applySharedCandidate()
	}
	o.addRegionOverlaps(own)
	if (own.hasResourcePaths() || own.isDevice()) && o.kinds&(1<<protocol.KindDelete) != 0 {
		o.weakenDefaultValues()
	}
	votes := o.countLevelVotes()
	if review != nil {
		review.addLevelVotes(own, votes)
	} else if total, isDivided := o.context.levelVotes[own.ComponentID]; isDivided {
		votes = total
	}
	if o.correctPlacements(votes) {
		o.divideGroup(operations)
		o.addRegionOverlaps(own)
	}
	return own
}

func (o *Orderer) addRegionOverlaps(own *Address) {
	o.addFieldOverlaps()
	o.addFootprintOverlaps(own.HasDerivedState)
	if o.context.ListRefuted != nil {
		o.addTriggerOverlaps()
	}
}

// findOwnAddress returns an address of the current group's component, or nil. Opaque requests may be those of a feeder.
func (o *Orderer) findOwnAddress() *Address {
	if index := slices.IndexFunc(o.group.operations, func(operation Operation) bool { return !operation.hasFlag(flagOpaque) }); index >= 0 {
		return o.context.getAddress(&o.group.operations[index])
	}
	return nil
}

// divideGroup makes operations the current group, and sorts it into regions.
func (o *Orderer) divideGroup(operations []Operation) {
	forgetUntypedAbsence(operations)
	o.setGroup(operations)
	g := &o.group
	g.operations, g.entries, g.capacity = operations, g.entryBuffer.Resize(len(operations)), max(g.capacity, len(operations))
	g.byStart, g.regionSets, g.listedSetCount, g.estimates = nil, g.regionSets[:0], 0, g.estimates[:0]
	g.firstWrites, g.hasUnknownWriter = nil, len(operations) > 0 && o.context.getAddress(&operations[0]).hasUnknownWriter
	g.subscriptions, g.deletes, g.isPipelined = nil, nil, false
	g.regions = append(g.regions[:0], region{end: int32(len(operations))})
	for index := range operations {
		if operations[index].Key != operations[0].Key || operations[index].Field != operations[0].Field {
			g.sortIntoRegions()
			return
		}
		g.regions[0].hasMutation = g.regions[0].hasMutation || operations[index].IsMutation()
	}
}

// sortIntoRegions is a stable counting sort in place.
func (g *group) sortIntoRegions() {
	if g.regionIndexes == nil || len(g.regionIndexes) > len(g.operations) { // clearing takes time for all that it has held
		g.regionIndexes = map[uint64]int32{}
	}
	clear(g.regionIndexes)
	g.byStart, g.regionsByStart = g.byStartBuffer.Resize(len(g.operations)), g.regionBuffer.Resize(len(g.operations))
	for rank := range g.operations {
		hash := g.operations[rank].Key + g.operations[rank].Field
		index, isKnown := g.regionIndexes[hash]
		if !isKnown {
			index = int32(len(g.regionIndexes))
			g.regionIndexes[hash] = index
		}
		g.regionsByStart[rank] = index
	}
	g.regions = slices.Grow(g.regions[:0], len(g.regionIndexes))[:len(g.regionIndexes)]
	clear(g.regions)
	for rank, index := range g.regionsByStart {
		g.regions[index].end++
		g.regions[index].hasMutation = g.regions[index].hasMutation || g.operations[rank].IsMutation()
	}
	total := int32(0)
	for index := range g.regions {
		current := &g.regions[index]
		current.start, current.end, total = total, total, total+current.end
	}
	for rank, index := range g.regionsByStart {
		g.byStart[rank] = g.regions[index].end
		g.regions[index].end++
	}
	targets := g.indexBuffer.Resize(len(g.operations))
	copy(targets, g.byStart)
	for index := range int32(len(targets)) {
		for target := targets[index]; target != index; target = targets[index] {
			g.operations[index], g.operations[target] = g.operations[target], g.operations[index]
			targets[index], targets[target] = targets[target], target
		}
	}
}

// selectRegion makes the rules for one footprint work on the region at index.
func (o *Orderer) selectRegion(index int) {
	current := &o.group.regions[index]
	o.operations, o.history.entries, o.history.region = o.group.getOperations(current), o.group.entries[current.start:current.end], current
}

// orderRegions returns the linearization, unless revisions made it needless.
func (o *Orderer) orderRegions() []int32 {
	g := &o.group
	if g.listMutations(); len(g.regionSets) > 0 || g.hasHiddenSchema {
		defer o.releaseEdges(o.holdEdges())
	}
	g.listExpiries()
	for index := range g.regions {
		o.orderKeyEvents(&g.regions[index])
		o.analyzeRegion(index)
		o.orderExpiries()
	}
	o.orderUnanswered()
	if len(g.regions) == 1 && g.regions[0].hasRevisions {
		return nil
	}
	o.estimateByRevision()
	o.estimateByResults()
	order := o.followEstimates()
	if order == nil {
		order = o.findLinearization()
	}
	if len(g.regions) == 1 {
		o.emitLinearization(order)
		return order
	}
	o.emitCrossings(order)
	regionOrders, sizes := g.indexBuffer.Resize(len(g.operations)), make([]int32, len(g.regions))
	for _, index := range order {
		regionIndex := g.entries[index].region
		start := g.regions[regionIndex].start
		regionOrders[start+sizes[regionIndex]] = index - start
		sizes[regionIndex]++
	}
	for index, size := range sizes {
		// OrderOpaque orders the undecoded requests among themselves.
		if o.selectRegion(index); !o.history.hasRevisions && !o.operations[0].hasFlag(flagOpaque|flagDescendants) {
			o.emitLinearization(regionOrders[o.history.start:][:size])
		}
	}
	return order
}

// analyzeRegion fills in the entries of a region, and emits the edges that need no search.
func (o *Orderer) analyzeRegion(regionIndex int) {
	o.selectRegion(regionIndex)
	if len(o.group.regions) > 1 {
		o.kinds = 0
		for index := range o.operations {
			o.kinds |= 1 << o.operations[index].Kind
		}
	}
	for index := 0; o.EmitToken != nil && index < len(o.operations); index++ {
		if operation := &o.operations[index]; operation.sendsValue() {
			o.emitValueToken(operation, operation.Installed, true)
		}
	}
	o.resetHistory(int32(regionIndex))
	const messageKinds = 1<<protocol.KindPush | 1<<protocol.KindPop | 1<<protocol.KindPublish | 1<<protocol.KindDeliver
	switch {
	case o.orderByRevision():
	case o.operations[0].hasFlag(flagWide): // its operations need not touch the same keys, so values say nothing
		o.history.initial = digestUnknown
	default:
		if o.kinds&messageKinds != 0 {
			o.matchMessages()
		}
		o.findSources()
	}
}
