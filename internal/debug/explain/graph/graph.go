package graph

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

const (
	// MaxSearchDistance is the number of requests on either side of one that every search may visit.
	MaxSearchDistance = 1000
	// maxDistantCount bounds the operations beyond MaxSearchDistance that all walks along footprints may visit together.
	// That keeps the analysis of a busy key linear.
	maxDistantCount = 20_000_000
)

// Graph holds requests in an order in which they may have taken effect. Two operations of
// different actors conflict if their footprints overlap and one is a mutation. That is a write-read,
// write-write or read-write dependency from the earlier to the later one. The dependencies are
// not stored: ListOverlapping yields them for one footprint at a time. A graph is not safe for concurrent use.
type Graph struct {
	*Reader
	Requests []*Request
	// EdgesTo holds the enforced edges of the causal index among the requests.
	EdgesTo map[traffic.RequestID][]causal.Edge
	// predecessors holds the origins of those edges, and the previous request of the same process.
	predecessors map[*Request][]*Request
	ByScript     map[int][]*Request
	namespaces   map[NamespaceID]*namespaceIndex
	overlapping  map[FootprintID][]*Operation
	// WritesByTarget holds the writes to peers, by target and channel.
	WritesByTarget map[string]map[uint64][]*Operation
	IsWritten      map[uint64]bool // by channel
	LockHolds      []*LockInterval
	recorded       *plan.RecordedOrder
	timelines      timelineCache
	// localEdges holds the results of listLocalEdges, of which hasLocalPath has visited localVisitCount.
	localEdges      map[int][]causal.Edge
	localVisitCount int
	// fatalSenders holds the results of FindFatalSender.
	fatalSenders map[int]*causal.AccessID
	// stopSignals holds the results of getStopSignals.
	stopSignals map[int][]stopSignal
	// wideCount is the part of maxWideCount that is used.
	wideCount int
	// distantCount is the part of maxDistantCount that is used, and SearchLimits has the bounds that a search reached.
	distantCount int
	SearchLimits
	// hasReportedTimeout means that the message of the failure reports one, so that a loop without pauses may be a wait.
	hasReportedTimeout bool
	readError          error
	// isPrefetched has the periods of prefetchEdges.
	isPrefetched map[int]bool
}

// KeepReadError keeps the first error of the reads that searches make on their way. err may be nil.
func (g *Graph) KeepReadError(err error) { g.readError = cmp.Or(g.readError, err) }

// GetReadError returns the error that KeepReadError kept, or that of ctx. No result of the graph is valid unless it is nil.
func (g *Graph) GetReadError(ctx context.Context) error { return cmp.Or(g.readError, ctx.Err()) }

// NamespaceID has no name for the operations that cover a whole component.
type NamespaceID struct {
	ChannelID   uint64
	Name        string
	IsComponent bool
}

// FootprintID is equal for operations on the same footprint.
type FootprintID struct {
	channelID                   uint64
	schema, target, constraints string
	isGuessed                   bool
}

// GetFootprintID returns the identity of the operation's footprint.
func (o *Operation) GetFootprintID() FootprintID {
	id := FootprintID{channelID: o.ChannelID, schema: o.schema, target: o.Target, isGuessed: o.IsGuessed}
	for _, constraint := range o.Constraints {
		id.constraints += constraint.String()
	}
	return id
}

// NewGraph takes requests that are sorted by process and access.
func (r *Reader) NewGraph(ctx context.Context, requests []*Request) (*Graph, error) {
	graph := &Graph{Reader: r, EdgesTo: map[traffic.RequestID][]causal.Edge{}, predecessors: map[*Request][]*Request{},
		ByScript: map[int][]*Request{}, namespaces: map[NamespaceID]*namespaceIndex{}, overlapping: map[FootprintID][]*Operation{},
		WritesByTarget: map[string]map[uint64][]*Operation{}, IsWritten: map[uint64]bool{}, recorded: plan.NewRecordedOrder(r.Index),
		localEdges: map[int][]causal.Edge{}, fatalSenders: map[int]*causal.AccessID{}, stopSignals: map[int][]stopSignal{}}
	graph.isPrefetched = map[int]bool{}
	if err := graph.orderRequests(ctx, requests); err != nil {
		return nil, err
	}
	graph.resolveLeaseRevocations()
	graph.resolveDoubtfulWrites()
	graph.resolveSchemas()
	graph.separatePrivateFiles()
	type connectionID struct {
		process int
		number  uint32
	}
	snapshots := map[connectionID]*Request{}
	for position, current := range graph.Requests {
		connection, script := connectionID{current.ID.Process, current.Connection}, r.GetScriptIndex(current.ID.Process)
		if current.Position, current.snapshotPosition = position, position; current.Transaction.TakesSnapshot {
			snapshots[connection], current.snapshotPosition = current, graph.findSnapshotPosition(position)
		}
		snapshot := cmp.Or(snapshots[connection], current)
		current.SnapshotID, current.snapshotPosition = snapshot.ID, snapshot.snapshotPosition
		graph.ByScript[script] = append(graph.ByScript[script], current)
		for _, own := range current.Operations {
			graph.indexOperation(own)
		}
	}
	graph.markReadsOfReplacedFiles()
	graph.findLockIntervals()
	return graph, nil
}

// resolveSchemas sets the schema of the operations on rows. KeyColumns starts with the first schema of the
// search path, which is that of the table only if some statement names the table with it.
func (g *Graph) resolveSchemas() {
	operationsByTable, isNamed := map[FootprintID][]*Operation{}, map[FootprintID]bool{}
	for _, current := range g.Requests {
		for _, own := range current.Operations {
			if schema := own.KeyColumns[:strings.IndexByte(own.KeyColumns, '.')+1]; schema != "" {
				table := FootprintID{channelID: own.ChannelID, schema: schema, target: GetTableName(own)}
				operationsByTable[table] = append(operationsByTable[table], own)
				isNamed[table] = isNamed[table] ||
					!current.IsFailed() && ContainsWord(strings.ReplaceAll(string(current.Sent), `"`, ""), schema+table.target)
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
func (g *Graph) findSnapshotPosition(position int) int {
	statement := g.Requests[position]
	start := statement.SendTime
	if !statement.IsBlocking {
		start = start.Add(TimeTolerance)
	}
	for index := position - 1; index >= 0 && g.Requests[index].GetEndTime().After(start); index-- {
		if other := g.Requests[index]; other.ChannelID == statement.ChannelID && other.SendTime.After(start) &&
			slices.ContainsFunc(other.Operations, (*Operation).IsWrite) {
			position = index
		}
	}
	return position
}

// orderRequests sorts the requests so that every edge among them and the order within each process hold. The estimated times decide the
// rest.
func (g *Graph) orderRequests(ctx context.Context, requests []*Request) error {
	byID, byProcess := map[traffic.RequestID]*Request{}, map[int][]*Request{}
	leadingCalls, trailingCalls, accesses := map[traffic.RequestID]*Request{}, map[traffic.RequestID]*Request{}, map[int][]uint64{}
	for _, current := range requests {
		earlier := byProcess[current.ID.Process]
		// A request may take effect after the next one, unless its reply came first.
		if last := len(earlier) - 1; last >= 0 && earlier[last].Outcome != protocol.OutcomeUnknown &&
			(earlier[last].ReplyAccess <= current.Access || earlier[last].Connection == current.Connection) {
			g.predecessors[current] = []*Request{earlier[last]}
		}
		byID[current.ID], byProcess[current.ID.Process] = current, append(earlier, current)
		for _, call := range current.leadingCalls {
			leadingCalls[call.ID], accesses[call.ID.Process] = current, append(accesses[call.ID.Process], call.Access)
		}
		for _, id := range current.trailingIDs {
			trailingCalls[id] = current
		}
		accesses[current.ID.Process] = append(accesses[current.ID.Process], current.Access)
	}
	const concurrency = 64 // the edges of each process cost a round trip
	processIndexes, edgesByProcess := slices.Sorted(maps.Keys(byProcess)), make([][]causal.Edge, len(byProcess))
	err := parallel.RunWithLimit(ctx, len(processIndexes), concurrency,
		func(_ context.Context, position int) error {
			processIndex := processIndexes[position]
			own := accesses[processIndex]
			slices.Sort(own)
			for edge, err := range g.ReadEdgesToAccesses(processIndex, len(own), func(index int) uint64 { return own[index] }) {
				if err != nil {
					return err
				}
				if read := leadingCalls[edge.ToRequest]; read != nil {
					edge.ToRequest = read.ID
				}
				if read := trailingCalls[edge.FromRequest]; read != nil && !edge.IsRejected {
					edge.FromRequest, edge.From = read.ID, read.GetAccessID()
				}
				if (!edge.IsRejected || edge.Rule == infer.RuleStaleRead) && edge.Rule != infer.RuleUnseenConflict &&
					byID[edge.ToRequest] != nil && byID[edge.FromRequest] != nil {
					edgesByProcess[position] = append(edgesByProcess[position], edge)
				}
			}
			return nil
		})
	if err != nil {
		return err
	}
	for _, edge := range slices.Concat(edgesByProcess...) {
		to := byID[edge.ToRequest]
		if edge.IsRejected {
			byID[edge.FromRequest].MissedWrite = to
			continue
		}
		g.EdgesTo[to.ID], g.predecessors[to] = append(g.EdgesTo[to.ID], edge), append(g.predecessors[to], byID[edge.FromRequest])
	}
	isVisited := make(map[*Request]bool, len(requests))
	var appendRequest func(*Request)
	appendRequest = func(current *Request) {
		if isVisited[current] {
			return
		}
		isVisited[current] = true
		for _, predecessor := range g.predecessors[current] {
			appendRequest(predecessor)
		}
		g.Requests = append(g.Requests, current)
	}
	for _, current := range inspect.SortByTime(requests, func(current **Request) time.Time { return (*current).getEffectTime() }) {
		appendRequest(current)
	}
	return nil
}

// indexOperation leaves out what a trigger or a cascade only may have done, which would conflict with nearly everything.
func (g *Graph) indexOperation(added *Operation) {
	if added.FindWhole() != nil || added.IsMaintained || added.IsUncertain && added.Extent == protocol.ExtentDescendants ||
		added.IsIndirect && (added.IsUncertain || added.IsWide()) {
		return
	}
	if added.IsWrite() && !added.IsFile {
		if g.IsWritten[added.ChannelID] = true; g.WritesByTarget[added.Target] == nil {
			g.WritesByTarget[added.Target] = map[uint64][]*Operation{}
		}
		g.WritesByTarget[added.Target][added.ChannelID] = append(g.WritesByTarget[added.Target][added.ChannelID], added)
	}
	id := NamespaceID{ChannelID: added.ChannelID, IsComponent: true}
	if added.Extent != protocol.ExtentComponent {
		id = NamespaceID{ChannelID: added.ChannelID, Name: string(added.Namespace)}
	}
	if g.namespaces[id] == nil {
		g.namespaces[id] = newNamespaceIndex()
	}
	g.namespaces[id].addOperation(added)
}

// MayOverlap is protocol.MayOverlap. A guessed key is a path of operands, which covers the longer paths.
func MayOverlap(first, second *Operation) bool {
	if first.IsGuessed && second.IsGuessed {
		shorter, longer := first.Key, second.Key
		if len(shorter) > len(longer) {
			shorter, longer = longer, shorter
		}
		rest, hasPrefix := bytes.CutPrefix(longer, shorter)
		return first.ChannelID == second.ChannelID && hasPrefix && (len(rest) == 0 || rest[0] == ' ')
	}
	return first.ChannelID == second.ChannelID && (first.schema == second.schema || first.schema == "" || second.schema == "") &&
		protocol.MayOverlap(&first.Operation, &second.Operation)
}

// ListOverlapping returns, in order of effect, the operations whose footprints may overlap that of subject.
func (g *Graph) ListOverlapping(subject *Operation) []*Operation {
	id := subject.GetFootprintID()
	if found, isCached := g.overlapping[id]; isCached {
		return found
	}
	var candidates []*Operation
	for _, id := range []NamespaceID{{ChannelID: subject.ChannelID, Name: string(subject.Namespace)},
		{ChannelID: subject.ChannelID, IsComponent: true}} {
		if index := g.namespaces[id]; index != nil {
			candidates = index.appendCandidates(append(candidates, g.listWideCandidates(index, subject)...), subject)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(other *Operation) bool { return !MayOverlap(subject, other) })
	// A request of unknown effect counts only for a footprint that nothing is known to have written.
	if slices.ContainsFunc(candidates, func(other *Operation) bool { return other.IsWrite() && !other.HasUnknownFootprint() }) {
		candidates = slices.DeleteFunc(candidates, (*Operation).HasUnknownFootprint)
	}
	SortOperations(candidates)
	g.overlapping[id] = candidates
	return candidates
}

// SortOperations puts the narrower operations of a request last, so that a backward walk meets them first.
func SortOperations(operations []*Operation) {
	getNarrowness := func(own *Operation) int {
		if own.IsWide() {
			return 0
		}
		return 1 + min(len(own.Field), 1)
	}
	slices.SortStableFunc(operations, func(first, second *Operation) int {
		if order := cmp.Or(cmp.Compare(first.Position, second.Position),
			cmp.Compare(getNarrowness(first), getNarrowness(second))); order != 0 {
			return order
		}
		return strings.Compare(first.Target, second.Target)
	})
}

// SplitAt returns the operations that took effect before and after a position.
func (g *Graph) SplitAt(operations []*Operation, position int) (before, after []*Operation) {
	return g.splitAround(operations, position, position+1)
}

// SplitAtState returns the operations that took effect before and after the state that subject saw or changed.
func (g *Graph) SplitAtState(operations []*Operation, subject *Operation) (before, after []*Operation) {
	if position := subject.GetStatePosition(); position < subject.Position {
		return g.splitAround(operations, position, position)
	}
	return g.SplitAt(operations, subject.Position)
}

// splitAround returns the operations before startPosition and those from endPosition on. Once the graph has
// used up maxDistantCount, it returns only MaxSearchDistance of each, and records that limit.
func (g *Graph) splitAround(operations []*Operation, startPosition, endPosition int) (before, after []*Operation) {
	comparePosition := func(own *Operation, position int) int { return cmp.Compare(own.Position, position) }
	start, _ := slices.BinarySearchFunc(operations, startPosition, comparePosition)
	end, _ := slices.BinarySearchFunc(operations, endPosition, comparePosition)
	first, last := max(start-MaxSearchDistance, 0), min(end+MaxSearchDistance, len(operations))
	distantCount := first + len(operations) - last
	if g.distantCount += distantCount; distantCount == 0 || g.distantCount <= maxDistantCount {
		return operations[:start], operations[end:]
	}
	g.AddSearchLimit(limitDistance)
	return operations[first:start], operations[end:last]
}

// ListNeighbors returns the overlapping operations of other requests before and after the state that subject saw or changed.
func (g *Graph) ListNeighbors(subject *Operation) (before, after []*Operation) {
	return g.SplitAtState(g.ListOverlapping(subject), subject)
}

// FindFirst returns the first operation that isMatch accepts, or nil.
func FindFirst(operations []*Operation, isMatch func(*Operation) bool) *Operation {
	if index := slices.IndexFunc(operations, isMatch); index >= 0 {
		return operations[index]
	}
	return nil
}

// FindLast returns the last operation that isMatch accepts, or nil.
func FindLast(operations []*Operation, isMatch func(*Operation) bool) *Operation {
	for _, candidate := range slices.Backward(operations) {
		if isMatch(candidate) {
			return candidate
		}
	}
	return nil
}

// findEdge returns the edge of the causal index from one request to another, or nil.
func (g *Graph) findEdge(from, to *Request) *causal.Edge {
	edges := g.EdgesTo[to.ID]
	if index := slices.IndexFunc(edges, func(edge causal.Edge) bool { return edge.FromRequest == from.ID }); index >= 0 {
		return &edges[index]
	}
	return nil
}

// hasPath reports whether predecessors lead back from one request to another.
func (g *Graph) hasPath(from, to *Request) bool {
	isVisited := map[*Request]bool{}
	for queue := []*Request{to}; len(queue) > 0 && !isVisited[from]; queue = queue[1:] {
		for _, predecessor := range g.predecessors[queue[0]] {
			if !isVisited[predecessor] && predecessor.Position >= from.Position {
				isVisited[predecessor], queue = true, append(queue, predecessor)
			}
		}
	}
	return isVisited[from]
}

// IsRecordedBefore reports whether the scripts' own messages put the reply of one request, and so its effect,
// before the send of another. A recorded server orders all of its requests, which says nothing of intent.
func (g *Graph) IsRecordedBefore(ctx context.Context, before, after *Request) bool {
	if before.ReplyAccess == 0 || before.ID.Process == after.ID.Process || !before.IsFile && !g.IsHidden[before.ChannelID] {
		return false
	}
	reply := causal.AccessID{Process: before.ID.Process, Number: before.ReplyAccess}
	g.prefetchEdges(reply, after.GetAccessID())
	isOrdered, err := g.recorded.IsOrdered(ctx, reply, after.GetAccessID())
	if ctx.Err() == nil { // the end of the time for experiments fails no command
		g.KeepReadError(err)
	}
	return isOrdered && err == nil || g.hasLocalPath(reply, causal.AccessID{Process: after.ID.Process, Number: after.Access - 1})
}

// prefetchEdges precedes a search for a path between two periods, which would wait for one process after another.
func (g *Graph) prefetchEdges(before, after causal.AccessID) {
	const maxPeriodCount, maxPeriodSize = 3, 8 << 20
	first, last := g.findPeriod(before), g.findPeriod(after)
	for period := max(first, last+1-maxPeriodCount); first < last && period <= last; period++ {
		if !g.isPrefetched[period] {
			g.isPrefetched[period] = true
			g.Index.PrefetchEdges(period, maxPeriodSize)
		}
	}
}

// IsSynchronized is IsRecordedBefore, and also true if the messages passed through a queue or a channel of a hidden component.
func (g *Graph) IsSynchronized(ctx context.Context, before, after *Request) bool {
	return g.IsRecordedBefore(ctx, before, after) || g.FindHandoff(before, after, infer.RuleMessage) != nil
}

// FindHandoff follows the edges of a rule, other than guesses that no blocked pop supports, from what the actor of before did after that
// request. It returns the request by which they reached the actor of after before that one was sent, or nil.
func (g *Graph) FindHandoff(before, after *Request, rule infer.Rule) *Request {
	const maxActorCount = 16
	precedes := func(first, second *Request) bool {
		return first.ReplyAccess != 0 && first.Position < second.Position && (g.GetRelation(first, second) == SameConnection ||
			g.IsSameActor(first, second) && !first.ReplyTime.After(second.SendTime))
	}
	reached := []*Request{before}
	isReached := func(subject *Request) bool {
		return slices.ContainsFunc(reached, func(known *Request) bool { return precedes(known, subject) })
	}
	for _, receiver := range g.Requests[min(before.Position, after.Position):after.Position] {
		if !slices.ContainsFunc(g.predecessors[receiver], func(sender *Request) bool {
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

// LinkRequests labels the order of two requests of different actors.
func (g *Graph) LinkRequests(ctx context.Context, from, to *Request) inspect.Link {
	if edge := g.findEdge(from, to); edge != nil {
		return g.NewLink(edge)
	}
	link := inspect.Link{From: g.FormatAccess(from.ID.Process, from.Access), Origin: inspect.OriginUnordered,
		Evidence: "no edge; shown in order of time"}
	if g.IsRecordedBefore(ctx, from, to) {
		link.Origin, link.Evidence = inspect.OriginRecorded, "through the scripts' own messages"
	} else if g.hasPath(from, to) {
		link.Origin, link.Confidence, link.Evidence = inspect.OriginInferred, inspect.ConfidenceIndirect, "through other requests"
	}
	return link
}

// ListCopies returns the earlier writes at other components of the key of subject, or of that key without a prefix.
func (g *Graph) ListCopies(subject *Operation) (copies []*Operation) {
	const minKeySize = 4
	for offset := range len(subject.Target) {
		if offset > 0 && (subject.Target[offset-1] != ':' && subject.Target[offset-1] != '/' || len(subject.Target)-offset < minKeySize) {
			continue
		}
		for channelID, writes := range g.WritesByTarget[subject.Target[offset:]] {
			if before, _ := g.SplitAt(writes, subject.Position); channelID != subject.ChannelID {
				copies = append(copies, before...)
			}
		}
	}
	SortOperations(copies)
	return copies
}
