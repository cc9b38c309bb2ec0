package explain

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/plan"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
)

// maxDistantCount bounds the operations beyond maxSearchDistance that all walks along footprints may visit together.
// That keeps the analysis of a busy key linear.
const maxSearchDistance, maxDistantCount = 1000, 20_000_000

// conflictGraph holds requests in an order in which they may have taken effect. Two operations of
// different actors conflict if their footprints overlap and one is a mutation. That is a write-read,
// write-write or read-write dependency from the earlier to the later one. The dependencies are
// not stored: listOverlapping yields them for one footprint at a time. A graph is not safe for concurrent use.
type conflictGraph struct {
	*Explainer
	requests []*request
	// edgesTo holds the enforced edges of the causal index among the requests.
	edgesTo map[traffic.RequestID][]causal.Edge
	// predecessors holds the origins of those edges, and the previous request of the same process.
	predecessors map[*request][]*request
	byScript     map[int][]*request
	namespaces   map[namespaceID]*namespaceIndex
	overlapping  map[footprintID][]*operation
	// writesByTarget holds the writes to peers, by target and channel.
	writesByTarget map[string]map[uint64][]*operation
	isWritten      map[uint64]bool // by channel
	lockHolds      []*lockInterval
	recorded       *plan.RecordedOrder
	timelines      timelineCache
	// distantCount is the part of maxDistantCount that is used, and searchLimits has the bounds that a search reached.
	distantCount int
	searchLimits
	// holderScanCount is the part of maxHolderScanCount that is used, and isUnexamined holds the refused requests beyond it.
	holderScanCount int
	isUnexamined    map[*request]bool
	// hasReportedTimeout means that the message of the failure reports one, so that every loop may be a wait.
	hasReportedTimeout bool
}

// namespaceID has no name for the operations that cover a whole component.
type namespaceID struct {
	channelID   uint64
	name        string
	isComponent bool
}

type footprintID struct {
	channelID                   uint64
	schema, target, constraints string
	isGuessed                   bool
}

func (o *operation) getFootprintID() footprintID {
	id := footprintID{channelID: o.channelID, schema: o.schema, target: o.target, isGuessed: o.isGuessed}
	for _, constraint := range o.Constraints {
		id.constraints += constraint.String()
	}
	return id
}

// namespaceIndex holds the operations of one namespace. Keys are comparable only under equal KeyColumns.
type namespaceIndex struct {
	wide  []*operation
	byKey map[string]map[string][]*operation // by KeyColumns and Key
}

// newConflictGraph takes requests that are sorted by process and access.
func (e *Explainer) newConflictGraph(ctx context.Context, requests []*request) (*conflictGraph, error) {
	graph := &conflictGraph{Explainer: e, edgesTo: map[traffic.RequestID][]causal.Edge{}, predecessors: map[*request][]*request{},
		byScript: map[int][]*request{}, namespaces: map[namespaceID]*namespaceIndex{}, overlapping: map[footprintID][]*operation{},
		writesByTarget: map[string]map[uint64][]*operation{}, isWritten: map[uint64]bool{}, recorded: plan.NewRecordedOrder(e.Index)}
	if err := graph.orderRequests(ctx, requests); err != nil {
		return nil, err
	}
	graph.resolveLeaseRevocations()
	graph.resolveSchemas()
	type connectionID struct {
		process int
		number  uint32
	}
	snapshots := map[connectionID]*request{}
	for position, current := range graph.requests {
		connection, script := connectionID{current.id.Process, current.connection}, e.GetScriptIndex(current.id.Process)
		if current.position, current.snapshotPosition = position, position; current.transaction.TakesSnapshot {
			snapshots[connection], current.snapshotPosition = current, graph.findSnapshotPosition(position)
		}
		snapshot := cmp.Or(snapshots[connection], current)
		current.snapshotID, current.snapshotPosition = snapshot.id, snapshot.snapshotPosition
		graph.byScript[script] = append(graph.byScript[script], current)
		for _, own := range current.operations {
			graph.indexOperation(own)
		}
	}
	graph.markReadsOfReplacedFiles()
	graph.findLockIntervals()
	return graph, nil
}

// resolveSchemas sets the schema of the operations on rows. KeyColumns starts with the first schema of the
// search path, which is that of the table only if some statement names the table with it.
func (g *conflictGraph) resolveSchemas() {
	operationsByTable, isNamed := map[footprintID][]*operation{}, map[footprintID]bool{}
	for _, current := range g.requests {
		for _, own := range current.operations {
			if schema := own.KeyColumns[:strings.IndexByte(own.KeyColumns, '.')+1]; schema != "" {
				table := footprintID{channelID: own.channelID, schema: schema, target: getTableName(own)}
				operationsByTable[table] = append(operationsByTable[table], own)
				isNamed[table] = isNamed[table] || !current.isFailed() && containsWord(strings.ReplaceAll(string(current.sent), `"`, ""), schema+table.target)
			}
		}
	}
	for table, operations := range operationsByTable {
		for _, own := range operations {
			if isNamed[table] {
				own.schema = table.schema
			}
		}
	}
}

// findSnapshotPosition returns the position of the first request that the snapshot of the request at position lacks.
// A server takes the snapshot when the statement starts, which may be long before it gets a lock and so takes effect.
func (g *conflictGraph) findSnapshotPosition(position int) int {
	statement := g.requests[position]
	start := statement.sendTime
	if !statement.isBlocking {
		start = start.Add(timeTolerance)
	}
	for index := position - 1; index >= 0 && g.requests[index].getEndTime().After(start); index-- {
		if other := g.requests[index]; other.channelID == statement.channelID && other.sendTime.After(start) && slices.ContainsFunc(other.operations, (*operation).isWrite) {
			position = index
		}
	}
	return position
}

// orderRequests sorts the requests so that every edge among them and the order within each process hold. The estimated times decide the rest.
func (g *conflictGraph) orderRequests(ctx context.Context, requests []*request) error {
	byID, byProcess := map[traffic.RequestID]*request{}, map[int][]*request{}
	for _, current := range requests {
		earlier := byProcess[current.id.Process]
		// A request may take effect after the next one, unless its reply came first.
		if last := len(earlier) - 1; last >= 0 && earlier[last].outcome != protocol.OutcomeUnknown &&
			(earlier[last].replyAccess <= current.access || earlier[last].connection == current.connection) {
			g.predecessors[current] = []*request{earlier[last]}
		}
		byID[current.id], byProcess[current.id.Process] = current, append(earlier, current)
	}
	edgesByProcess, err := parallel.MapSlice(ctx, slices.Sorted(maps.Keys(byProcess)), func(_ context.Context, processIndex int) (edges []causal.Edge, _ error) {
		own := byProcess[processIndex]
		for edge, err := range g.ReadEdgesToAccesses(processIndex, len(own), func(index int) uint64 { return own[index].access }) {
			if err != nil {
				return nil, err
			}
			if (!edge.IsRejected || edge.Rule == infer.RuleStaleRead) && edge.Rule != infer.RuleUnseenConflict && byID[edge.ToRequest] != nil && byID[edge.FromRequest] != nil {
				edges = append(edges, edge)
			}
		}
		return edges, nil
	})
	if err != nil {
		return err
	}
	for _, edge := range slices.Concat(edgesByProcess...) {
		to := byID[edge.ToRequest]
		if edge.IsRejected {
			byID[edge.FromRequest].missedWrite = to
			continue
		}
		g.edgesTo[to.id], g.predecessors[to] = append(g.edgesTo[to.id], edge), append(g.predecessors[to], byID[edge.FromRequest])
	}
	isVisited := make(map[*request]bool, len(requests))
	var appendRequest func(*request)
	appendRequest = func(current *request) {
		if isVisited[current] {
			return
		}
		isVisited[current] = true
		for _, predecessor := range g.predecessors[current] {
			appendRequest(predecessor)
		}
		g.requests = append(g.requests, current)
	}
	for _, current := range inspect.SortByTime(requests, func(current **request) time.Time { return (*current).getEffectTime() }) {
		appendRequest(current)
	}
	return nil
}

// indexOperation leaves out what a trigger or a cascade only may have done, which would conflict with nearly everything.
func (g *conflictGraph) indexOperation(added *operation) {
	if added.findWhole() != nil || added.IsMaintained || added.IsUncertain && added.Extent == protocol.ExtentDescendants || added.IsIndirect && (added.IsUncertain || added.IsWide()) {
		return
	}
	if added.isWrite() && !added.isFile {
		if g.isWritten[added.channelID] = true; g.writesByTarget[added.target] == nil {
			g.writesByTarget[added.target] = map[uint64][]*operation{}
		}
		g.writesByTarget[added.target][added.channelID] = append(g.writesByTarget[added.target][added.channelID], added)
	}
	id := namespaceID{channelID: added.channelID, isComponent: true}
	if added.Extent != protocol.ExtentComponent {
		id = namespaceID{channelID: added.channelID, name: string(added.Namespace)}
	}
	index := g.namespaces[id]
	if index == nil {
		index = &namespaceIndex{byKey: map[string]map[string][]*operation{}}
		g.namespaces[id] = index
	}
	if added.IsWide() || added.isGuessed {
		index.wide = append(index.wide, added)
		return
	}
	if index.byKey[added.KeyColumns] == nil {
		index.byKey[added.KeyColumns] = map[string][]*operation{}
	}
	index.byKey[added.KeyColumns][string(added.Key)] = append(index.byKey[added.KeyColumns][string(added.Key)], added)
}

// mayOverlap is protocol.MayOverlap. A guessed key is a path of operands, which covers the longer paths.
func mayOverlap(first, second *operation) bool {
	if first.isGuessed && second.isGuessed {
		shorter, longer := first.Key, second.Key
		if len(shorter) > len(longer) {
			shorter, longer = longer, shorter
		}
		rest, hasPrefix := bytes.CutPrefix(longer, shorter)
		return first.channelID == second.channelID && hasPrefix && (len(rest) == 0 || rest[0] == ' ')
	}
	return first.channelID == second.channelID && (first.schema == second.schema || first.schema == "" || second.schema == "") && protocol.MayOverlap(&first.Operation, &second.Operation)
}

// listOverlapping returns, in order of effect, the operations whose footprints may overlap that of subject.
func (g *conflictGraph) listOverlapping(subject *operation) []*operation {
	id := subject.getFootprintID()
	if found, isCached := g.overlapping[id]; isCached {
		return found
	}
	var candidates []*operation
	for _, id := range []namespaceID{{channelID: subject.channelID, name: string(subject.Namespace)}, {channelID: subject.channelID, isComponent: true}} {
		index := cmp.Or(g.namespaces[id], &namespaceIndex{})
		candidates = append(candidates, index.wide...)
		for _, keyColumns := range slices.Sorted(maps.Keys(index.byKey)) {
			if byKey := index.byKey[keyColumns]; keyColumns == subject.KeyColumns && !subject.IsWide() {
				candidates = append(candidates, byKey[string(subject.Key)]...)
			} else {
				for _, operations := range byKey {
					candidates = append(candidates, operations...)
				}
			}
		}
	}
	candidates = slices.DeleteFunc(candidates, func(other *operation) bool { return !mayOverlap(subject, other) })
	// A request of unknown effect counts only for a footprint that nothing is known to have written.
	if slices.ContainsFunc(candidates, func(other *operation) bool { return other.isWrite() && !other.hasUnknownFootprint() }) {
		candidates = slices.DeleteFunc(candidates, (*operation).hasUnknownFootprint)
	}
	sortOperations(candidates)
	g.overlapping[id] = candidates
	return candidates
}

// sortOperations puts the narrower operations of a request last, so that a backward walk meets them first.
func sortOperations(operations []*operation) {
	getNarrowness := func(own *operation) int {
		if own.IsWide() {
			return 0
		}
		return 1 + min(len(own.Field), 1)
	}
	slices.SortStableFunc(operations, func(first, second *operation) int {
		if order := cmp.Or(cmp.Compare(first.position, second.position), cmp.Compare(getNarrowness(first), getNarrowness(second))); order != 0 {
			return order
		}
		return strings.Compare(first.target, second.target)
	})
}

// splitAt returns the operations that took effect before and after a position.
func (g *conflictGraph) splitAt(operations []*operation, position int) (before, after []*operation) {
	return g.splitAround(operations, position, position+1)
}

// splitAtState returns the operations that took effect before and after the state that subject saw or changed.
func (g *conflictGraph) splitAtState(operations []*operation, subject *operation) (before, after []*operation) {
	if position := subject.getStatePosition(); position < subject.position {
		return g.splitAround(operations, position, position)
	}
	return g.splitAt(operations, subject.position)
}

// splitAround returns the operations before startPosition and those from endPosition on. Once the graph has
// used up maxDistantCount, it returns only maxSearchDistance of each, and records that limit.
func (g *conflictGraph) splitAround(operations []*operation, startPosition, endPosition int) (before, after []*operation) {
	comparePosition := func(own *operation, position int) int { return cmp.Compare(own.position, position) }
	start, _ := slices.BinarySearchFunc(operations, startPosition, comparePosition)
	end, _ := slices.BinarySearchFunc(operations, endPosition, comparePosition)
	first, last := max(start-maxSearchDistance, 0), min(end+maxSearchDistance, len(operations))
	distantCount := first + len(operations) - last
	if g.distantCount += distantCount; distantCount == 0 || g.distantCount <= maxDistantCount {
		return operations[:start], operations[end:]
	}
	g.addSearchLimit(limitDistance)
	return operations[first:start], operations[end:last]
}

// listNeighbors returns the overlapping operations of other requests before and after the state that subject saw or changed.
func (g *conflictGraph) listNeighbors(subject *operation) (before, after []*operation) {
	return g.splitAtState(g.listOverlapping(subject), subject)
}

func findFirst(operations []*operation, isMatch func(*operation) bool) *operation {
	if index := slices.IndexFunc(operations, isMatch); index >= 0 {
		return operations[index]
	}
	return nil
}

func findLast(operations []*operation, isMatch func(*operation) bool) *operation {
	for _, candidate := range slices.Backward(operations) {
		if isMatch(candidate) {
			return candidate
		}
	}
	return nil
}

// findEdge returns the edge of the causal index from one request to another, or nil.
func (g *conflictGraph) findEdge(from, to *request) *causal.Edge {
	edges := g.edgesTo[to.id]
	if index := slices.IndexFunc(edges, func(edge causal.Edge) bool { return edge.FromRequest == from.id }); index >= 0 {
		return &edges[index]
	}
	return nil
}

// hasPath reports whether predecessors lead back from one request to another.
func (g *conflictGraph) hasPath(from, to *request) bool {
	isVisited := map[*request]bool{}
	for queue := []*request{to}; len(queue) > 0 && !isVisited[from]; queue = queue[1:] {
		for _, predecessor := range g.predecessors[queue[0]] {
			if !isVisited[predecessor] && predecessor.position >= from.position {
				isVisited[predecessor], queue = true, append(queue, predecessor)
			}
		}
	}
	return isVisited[from]
}

// isRecordedBefore reports whether the scripts' own messages put the reply of one request, and so its effect,
// before the send of another. A recorded server orders all of its requests, which says nothing of intent.
// An index that cannot be read orders nothing; the commands then fail when they read its edges.
func (g *conflictGraph) isRecordedBefore(ctx context.Context, before, after *request) bool {
	if before.replyAccess == 0 || before.id.Process == after.id.Process || !before.isFile && !g.IsHidden[before.channelID] {
		return false
	}
	isOrdered, err := g.recorded.IsOrdered(ctx, causal.AccessID{Process: before.id.Process, Number: before.replyAccess}, after.getAccessID())
	return isOrdered && err == nil
}

// isSynchronized is isRecordedBefore, and also true if the messages passed through a queue or a channel of a hidden component.
func (g *conflictGraph) isSynchronized(ctx context.Context, before, after *request) bool {
	return g.isRecordedBefore(ctx, before, after) || g.findHandoff(before, after, infer.RuleMessage) != nil
}

// findHandoff follows the edges of a rule, other than guesses that no blocked pop supports, from what the actor of before did after that request.
// It returns the request by which they reached the actor of after before that one was sent, or nil.
func (g *conflictGraph) findHandoff(before, after *request, rule infer.Rule) *request {
	const maxActorCount = 16
	precedes := func(first, second *request) bool {
		return first.replyAccess != 0 && first.position < second.position && (g.getRelation(first, second) == sameConnection || g.isSameActor(first, second) && !first.replyTime.After(second.sendTime))
	}
	reached := []*request{before}
	isReached := func(subject *request) bool {
		return slices.ContainsFunc(reached, func(known *request) bool { return precedes(known, subject) })
	}
	for _, receiver := range g.requests[min(before.position, after.position):after.position] {
		if !slices.ContainsFunc(g.predecessors[receiver], func(sender *request) bool {
			edge := g.findEdge(sender, receiver)
			return edge != nil && edge.Rule == rule && (edge.Confidence != infer.Guess || edge.Evidence.Basis == infer.BasisBlockedPop) &&
				(sender == before && rule == infer.RuleMessage || isReached(sender))
		}) {
			continue
		} else if precedes(receiver, after) {
			return receiver
		} else if len(reached) < maxActorCount && !isReached(receiver) {
			reached = append(reached, receiver)
		}
	}
	return nil
}

// linkRequests labels the order of two requests of different actors.
func (g *conflictGraph) linkRequests(ctx context.Context, from, to *request) inspect.Link {
	if edge := g.findEdge(from, to); edge != nil {
		return g.NewLink(edge)
	}
	link := inspect.Link{From: g.FormatAccess(from.id.Process, from.access), Origin: inspect.OriginUnordered, Evidence: "no edge; shown in order of time"}
	if g.isRecordedBefore(ctx, from, to) {
		link.Origin, link.Evidence = inspect.OriginRecorded, "through the scripts' own messages"
	} else if g.hasPath(from, to) {
		link.Origin, link.Confidence, link.Evidence = inspect.OriginInferred, inspect.ConfidenceIndirect, "through other requests"
	}
	return link
}
