package build

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
	"reprise/internal/model/event"
)

// operationPartitions keeps reads apart from writes, so that the reads of a key that
// nothing writes are never loaded.
type operationPartitions struct {
	writes, reads *spill.Partitions[infer.Operation]
}

func (p operationPartitions) addOperation(w *worker, operation *infer.Operation) {
	target := p.reads
	if operation.IsMutation() {
		target = p.writes
	}
	target.Append(w.index, getPartitionKey(operation.Key), operation)
}

func getPartitionKey(hash uint64) uint32 { return uint32(hash >> 16) }

// inference is the state of the infer stage.
type inference struct {
	*builder
	context *infer.Context
	// isRecorded is true for the channels that a recorded process serves.
	isRecorded map[*traffic.Channel]bool
}

const defaultPartSize = 1 << 17

func (b *builder) inferEdges(ctx context.Context) error {
	if err := b.addConfiguredEdges(); err != nil {
		return err
	}
	state := &inference{builder: b, isRecorded: b.classifyChannels()}
	state.context = &infer.Context{ProcessCount: len(b.processes), Gaps: b.mergeGaps(), GetFootprint: b.labels.getFootprint,
		GetPlacement: b.getPlacement}
	state.context.GetKeyPast, state.context.Frontier = b.period.owner.history.getKeyPast, b.period.findFrontier()
	for index := range b.scans {
		state.context.Releases, b.scans[index].releases = append(state.context.Releases, b.scans[index].releases...), nil
	}
	slices.SortStableFunc(state.context.Releases, func(first, second infer.Release) int { return cmp.Compare(first.Start, second.Start) })
	state.describeAddresses()
	state.context.ListRefuted = b.labels.newRefutationFinder(&b.options.Config)
	for index := range b.workers {
		w := &b.workers[index]
		w.orderer = infer.NewOrderer(state.context, func(edges []infer.Edge) []infer.Edge {
			for index := range edges {
				b.addEdge(w, &edges[index])
			}
			return edges
		})
		if !b.period.isLast {
			w.orderer.EmitUndecided = func(write, rival *infer.Operation) { state.addUndecided(w, write, rival) }
		}
		if len(b.metadata.Components) > 1 {
			w.orderer.EmitToken = func(token infer.Operation) { b.tokens.addOperation(w, &token) }
		}
	}
	if err := state.orderSharedFiles(ctx); err != nil {
		return err
	}
	if err := state.orderOperations(ctx); err != nil {
		return err
	}
	for index := range b.metadata.Components {
		component := &b.metadata.Components[index]
		for position, address := range state.context.Addresses {
			if address.ChannelID == component.ChannelID {
				earlier := b.period.owner.history.conclusions[b.addresses.addresses[position].id]
				component.HasStaleReads = component.HasStaleReads || address.HasStaleReads || earlier.staleCount > 0
				component.HasHiddenSchema = component.HasHiddenSchema || address.HasHiddenSchema()
			}
		}
	}
	if !b.period.isCut {
		b.period.cutPeriod()
	}
	b.period.addBypassEdges()
	err := b.runParallel(ctx, len(b.workers), func(_ *worker, writer int) error {
		b.workers[writer].orderer = nil
		b.edges.Flush(writer)
		b.sources.Flush(writer)
		return nil
	})
	spill.FreeBuffers(b.tokens.reads, b.tokens.writes, &b.loadedKeys)
	b.edgeLabels = b.sortEdgeLabels()
	return cmp.Or(err, b.scanStore.Close())
}

// getPlacement implements infer.Context.GetPlacement.
func (b *builder) getPlacement(process uint32, index int64) infer.Placement {
	return b.scans[process].placements[int(index)-b.scans[process].placementBase]
}

// newDistantPass returns the pass that links the operations which no one search has.
func (i *inference) newDistantPass(coupled map[uint64]int, divisions []infer.Division) *pass {
	windows, hasDistant := map[uint64]*infer.Division{}, map[uint64]bool{}
	for componentID, number := range coupled {
		if divisions[number].HasWindows() {
			windows[componentID] = &divisions[number]
		}
	}
	for index, address := range i.context.Addresses {
		hasDistant[address.ComponentID] = hasDistant[address.ComponentID] || i.period.hasDistant[index].Load()
	}
	return &pass{
		input: i.loadedKeys.asInput(), includesDistant: true,
		isRelevant: func(runs []keyRun) bool {
			return windows[i.context.Addresses[runs[0].address].ComponentID] != nil ||
				slices.ContainsFunc(runs, func(run keyRun) bool { return run.hasDistant })
		},
		routes: i.listRoutes(func(address *infer.Address) route {
			return route{address.ComponentID, windows[address.ComponentID] != nil || hasDistant[address.ComponentID]}
		}),
		order: func(orderer *infer.Orderer, group []infer.Operation) {
			orderer.OrderAcrossWindows(group, windows[i.context.Addresses[group[0].Address].ComponentID])
		},
	}
}

// listRoutes selects addresses of hidden components.
func (i *inference) listRoutes(getRoute func(*infer.Address) route) []route {
	routes := make([]route, len(i.context.Addresses))
	for index := range routes {
		if !i.isRecorded[i.addresses.addresses[index].channel] {
			routes[index] = getRoute(i.context.Addresses[index])
		}
	}
	return routes
}

func (i *inference) listAllRoutes() []route {
	return i.listRoutes(func(*infer.Address) route { return route{isSelected: true} })
}

// mayHaveAlias reports whether the runs of a key have several addresses, of which one may reach the server of another.
func (i *inference) mayHaveAlias(runs []keyRun) bool {
	return len(runs) > 1 && slices.ContainsFunc(runs,
		func(run keyRun) bool { return !i.context.Addresses[run.address].IsIndependent })
}

// surveyAddresses finds the addresses that are one server, and the values that another address may have received.
func (i *inference) surveyAddresses(ctx context.Context, survey *infer.Survey) error {
	runSurvey := func(visit func(*infer.Orderer, []infer.Operation, *infer.Survey)) error {
		undecided := survey.ListUndecided()
		return i.runPass(ctx, &pass{
			input: i.loadedKeys.asInput(), isRelevant: i.mayHaveAlias,
			routes: i.listRoutes(func(address *infer.Address) route {
				return route{xxhash.Sum64String(address.Protocol), undecided[address]}
			}),
			order: func(orderer *infer.Orderer, group []infer.Operation) { visit(orderer, group, survey) },
		})
	}
	if err := runSurvey((*infer.Orderer).CompareAddresses); err != nil {
		return err
	}
	survey.MergeAddresses()
	return runSurvey((*infer.Orderer).ContestValues)
}

func (i *inference) orderOperations(ctx context.Context) error {
	if err := i.removeClonedIDs(ctx); err != nil {
		return err
	}
	survey, hints := infer.NewSurvey(i.context), infer.NewHints()
	if err := i.surveyAddresses(ctx, survey); err != nil {
		return err
	}
	err := i.runPass(ctx, &pass{
		input:      i.loadedKeys.asInput(),
		isRelevant: func(runs []keyRun) bool { return len(runs) > 1 || runs[0].count > 1 },
		routes:     i.listRoutes(func(address *infer.Address) route { return route{address.ComponentID, true} }),
		order:      func(orderer *infer.Orderer, group []infer.Operation) { orderer.ReviewKey(group, survey) },
	})
	if err == nil && survey.PrepareChanges() && len(i.metadata.Components) > 1 {
		err = i.visitOperations(ctx, func(_ *worker, operation *infer.Operation) { survey.MatchWrite(operation) },
			&i.loadedKeys, i.tokens.writes, i.opaqueRequests)
	}
	fed := survey.ListFedComponents()
	coupled := i.listCoupledComponents(fed)
	pipelined, pipelineErr := i.selectPipelines(ctx, coupled, fed)
	isCoupled := func(componentID uint64) bool { _, isListed := coupled[componentID]; return isListed }
	survey.Apply(isCoupled)
	if err := cmp.Or(err, pipelineErr, i.orderPipelines(ctx, pipelined)); err != nil {
		return err
	}
	components, divisions, parts, err := i.gatherComponents(ctx, coupled, fed)
	defer spill.FreeBuffers(components.reads, components.writes)
	if err != nil {
		return err
	}
	if len(parts) > max(len(coupled), 1) {
		review := infer.NewPartReview()
		if err := i.runPass(ctx, &pass{
			input: components.ignoreKeys(), parts: parts, routes: i.listAllRoutes(),
			order: func(orderer *infer.Orderer, group []infer.Operation) { orderer.ReviewPart(group, review) },
		}); err != nil {
			return err
		}
		i.context.ApplyReview(review)
	}
	opaque := operationPartitions{i.opaqueRequests, i.newOperations(i.opaqueRequests.GetPartitionCount())}
	keyPass := &pass{
		input: i.loadedKeys.asInput(), emitsTokens: true, order: pipelined.orderKey, prefetch: pipelined.getPrefetch(),
		routes: i.listRoutes(func(address *infer.Address) route {
			return route{address.ComponentID, !isCoupled(address.ComponentID)}
		}),
	}
	componentPass := &pass{
		input: components.ignoreKeys(), parts: parts, routes: i.listAllRoutes(), emitsTokens: true,
		order: func(orderer *infer.Orderer, group []infer.Operation) { orderer.OrderComponent(group, hints) },
	}
	tokenPass := &pass{
		input: i.tokens.groupByKey(false), routes: i.listAllRoutes(),
		order: func(orderer *infer.Orderer, group []infer.Operation) { orderer.OrderToken(group, hints) },
	}
	opaquePass := &pass{
		input:  opaque.ignoreKeys(),
		routes: i.listRoutes(func(address *infer.Address) route { return route{address.ChannelID, true} }),
		order:  func(orderer *infer.Orderer, group []infer.Operation) { orderer.OrderOpaque(group, hints) },
	}
	// A few components take the longest, so all that needs no tokens runs beside them.
	err = i.runLargestFirst(ctx, i.listPassTasks(i.newDistantPass(coupled, divisions)), i.listPassTasks(keyPass),
		i.listPassTasks(componentPass), i.listTransferTasks(), i.listContactTasks())
	err = cmp.Or(err, i.runPass(ctx, tokenPass), i.runPass(ctx, opaquePass), i.gateSpanningSends(ctx, isCoupled))
	if err != nil {
		return err
	}
	i.period.noteResults(i, isCoupled)
	return nil
}

func (b *builder) newOperations(partitionCount int) *spill.Partitions[infer.Operation] {
	return spill.NewPartitions[infer.Operation](b.scanStore, len(b.workers), max(partitionCount, 1))
}

// visitOperations visits the operations of hidden components.
func (i *inference) visitOperations(
	ctx context.Context, visit func(*worker, *infer.Operation), sources ...operationSource,
) error {
	routes, partitionCount := i.listAllRoutes(), 0
	for _, source := range sources {
		partitionCount = max(partitionCount, source.GetPartitionCount())
	}
	return i.runParallel(ctx, partitionCount, func(w *worker, partition int) error {
		for _, source := range sources {
			if partition >= source.GetPartitionCount() {
				continue
			}
			for batch := range source.AllBatches(partition, 0, 1) {
				for index := range batch {
					if routes[batch[index].Address].isSelected && !batch[index].IsDistant() {
						visit(w, &batch[index])
					}
				}
			}
		}
		return nil
	})
}

// divideComponents returns the Division of each coupled component, by its number.
func (i *inference) divideComponents(ctx context.Context, coupled map[uint64]int, routes []route) ([]infer.Division, error) {
	partSize, samples := cmp.Or(i.options.PartSize, defaultPartSize), make([][]infer.ComponentSample, len(i.workers))
	for index := range samples {
		samples[index] = make([]infer.ComponentSample, len(coupled), len(coupled)+1) // the capacity separates cache lines
	}
	err := i.visitOperations(ctx, func(w *worker, operation *infer.Operation) {
		if selected := routes[operation.Address]; selected.isSelected {
			samples[w.index][selected.salt].AddOperation(operation, partSize)
		}
	}, &i.loadedKeys, i.opaqueRequests)
	divisions := make([]infer.Division, len(coupled))
	for componentID, number := range coupled {
		var total infer.ComponentSample
		for index := range samples {
			total.AddSample(&samples[index][number])
		}
		divisions[number] = i.context.DivideComponent(componentID, &total, partSize)
	}
	return divisions, err
}

// gatherComponents gives each part of a coupled component a partition with its operations, its opaque requests and the mutations of its feeders.
func (i *inference) gatherComponents(ctx context.Context, coupled map[uint64]int, fed map[uint64][]uint64) (components operationPartitions, divisions []infer.Division, parts []infer.Part, err error) {
	if len(coupled) == 0 {
		return operationPartitions{i.newOperations(0), i.newOperations(0)}, nil, []infer.Part{{}}, nil
	}
	routes := i.listRoutes(func(address *infer.Address) route {
		number, isCoupled := coupled[address.ComponentID]
		return route{uint64(number), isCoupled}
	})
	divisions, err = i.divideComponents(ctx, coupled, routes)
	firstParts := make([]int, len(divisions))
	for number := range divisions {
		firstParts[number], parts = len(parts), append(parts, divisions[number].Parts...)
	}
	components = operationPartitions{writes: i.newOperations(len(parts)), reads: i.newOperations(len(parts))}
	addOperation := func(w *worker, number int, operation infer.Operation) {
		divisions[number].AssignOperation(&operation, func(part int, assigned infer.Operation) {
			target := components.reads
			if assigned.IsMutation() || len(divisions[number].Parts) > 1 { // a window without a mutation still needs its barriers
				target = components.writes
			}
			*target.AddRecord(w.index, uint32(firstParts[number]+part)) = assigned
		})
	}
	err = cmp.Or(err, i.visitOperations(ctx, func(w *worker, operation *infer.Operation) {
		switch selected := routes[operation.Address]; {
		case !selected.isSelected:
		case operation.IsOpaque():
			addOperation(w, int(selected.salt), operation.ConvertToWide(false))
		default:
			addOperation(w, int(selected.salt), *operation)
		}
		if len(fed) > 0 && (operation.IsOpaque() || operation.IsMutation()) {
			for _, target := range fed[i.context.Addresses[operation.Address].ComponentID] {
				addOperation(w, coupled[target], operation.ConvertToWide(true))
			}
		}
	}, &i.loadedKeys, i.opaqueRequests))
	for writer := range i.workers {
		components.reads.Flush(writer)
		components.writes.Flush(writer)
	}
	return components, divisions, parts, err
}

// mergeGaps returns the disjoint intervals in which some process lost events.
func (b *builder) mergeGaps() []infer.Interval {
	var gaps, merged []infer.Interval
	for index := range b.scans {
		gaps = append(gaps, b.scans[index].gaps...)
	}
	slices.SortFunc(gaps, func(first, second infer.Interval) int { return cmp.Compare(first.Start, second.Start) })
	for _, gap := range gaps {
		if last := len(merged) - 1; last >= 0 && gap.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, gap.End)
		} else {
			merged = append(merged, gap)
		}
	}
	return merged
}

func (b *builder) addConfiguredEdges() error {
	for index, configured := range b.options.Config.Edges {
		if !slices.Contains(b.options.Runs, configured.Run) {
			continue
		}
		from, fromErr := b.parseAccess(configured.From)
		to, toErr := b.parseAccess(configured.To)
		err := cmp.Or(fromErr, toErr)
		if err != nil && !b.period.isLast { // a later step may scan the access
			b.period.hasBackwardEdge = b.period.hasBackwardEdge ||
				toErr == nil && b.period.extents[to.Process].locateEntry(to.Access) == inPeriod
			continue
		}
		if err != nil {
			return fmt.Errorf("%s: edge %d: %w", infer.ConfigFileName, index+1, err)
		}
		if from.Process == to.Process {
			return fmt.Errorf("%s: edge %d: %q and %q are in the same process", infer.ConfigFileName, index+1, configured.From, configured.To)
		}
		label := b.labels.addChannel(infer.ConfigFileName)
		b.addEdge(&b.workers[0], &infer.Edge{From: from, To: to, Label: label, Rule: infer.RuleConfigured, Confidence: infer.Likely})
	}
	return nil
}

func (b *builder) parseAccess(text string) (infer.Node, error) {
	separator := strings.LastIndexByte(text, ':')
	name := text[:max(separator, 0)]
	number, err := strconv.ParseUint(text[separator+1:], 10, 32)
	process := slices.IndexFunc(b.processes, func(process event.Process) bool { return process.Name == name })
	if err != nil || process < 0 || number == 0 || number > uint64(b.scans[process].lastAccess) {
		return infer.Node{}, fmt.Errorf("the recording has no access %q", text)
	}
	return infer.Node{Process: uint32(process), Access: uint32(number)}, nil
}

func (b *builder) isVetoed(edge *infer.Edge) bool {
	if edge.Confidence == infer.Recorded {
		return false
	}
	name := b.labels.getLabel(labelName{edge.Label, edge.ChannelID})
	labels := infer.EdgeLabels{
		Runs: b.options.Runs, Channel: name.Channel, Key: name.Key, Rule: edge.Rule,
		From: getAccessID(edge.From).Format(b.processes), To: getAccessID(edge.To).Format(b.processes),
	}
	return slices.ContainsFunc(b.options.Config.Vetoes, func(veto infer.VetoConfig) bool { return veto.MatchEdge(&labels) })
}

func getAccessID(node infer.Node) indexfile.AccessID {
	return indexfile.AccessID{Process: int(node.Process), Number: uint64(node.Access)}
}
