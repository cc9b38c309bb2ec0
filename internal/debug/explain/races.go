package explain

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// The values of Race.Relevance, from the most to the least relevant.
const (
	RelevanceCause        = "cause"         // the key of the failure's explanation
	RelevanceFailedScript = "failed_script" // a failed script made one of the requests
	RelevanceUpstream     = "upstream"      // a script that messaged the failed one made one of them
	RelevanceNone         = "none"
)

var relevanceOrder = []string{RelevanceCause, RelevanceFailedScript, RelevanceUpstream, RelevanceNone}

// Race is a key on which requests of different actors conflict while neither a recorded edge
// nor a lock orders them, with the pair of requests that is most relevant to the failure.
type Race struct {
	// Channel and Key are raw.
	Channel   string `json:"channel"`
	Key       string `json:"key"`
	Relevance string `json:"relevance"`
	// Anomaly names the cycle that the two requests are part of, if any.
	Anomaly Kind `json:"anomaly,omitempty"`
	// ConflictCount counts the inferred edges between actors on the key, ordered or not.
	ConflictCount int   `json:"conflict_count"`
	First         *Step `json:"first"`
	Second        *Step `json:"second"`
}

// RaceList is the result of ListRaces.
type RaceList struct {
	// Races has the most relevant first.
	Races []Race
	// RemainingCount is the number of further keys with conflicts, which were not examined.
	// ProtectedCount is the number of keys that were left out because a lock orders their conflicts.
	RemainingCount, ProtectedCount int
	// ProcessCount is the number of processes whose incoming edges were read.
	ProcessCount int
	// Caveats say which searches stopped at a limit.
	Caveats []string
}

// ListRaces returns at most limit races that end in the processes. If processIndexes is nil
// it reads all, or in a large run that failed only those that are relevant to the failure.
// The edges of the causal index nominate the keys, and the conflict graph decides.
func (e *Explainer) ListRaces(ctx context.Context, processIndexes []int, limit int) (*RaceList, error) {
	ranker, err := e.newConflictRanker(ctx)
	if err != nil {
		return nil, err
	}
	if processIndexes == nil {
		processIndexes = ranker.selectProcesses()
	}
	ranked, err := ranker.rankKeys(ctx, processIndexes)
	if err != nil {
		return nil, err
	}
	var limits searchLimits
	holderScanCount := 0 // the graphs share maxHolderScanCount
	list := &RaceList{ProcessCount: len(processIndexes)}
	if race := ranker.explanation.newCauseRace(ctx); race != nil && (slices.Contains(processIndexes, race.First.ID.Process) || slices.Contains(processIndexes, race.Second.ID.Process)) {
		list.Races = append(list.Races, *race)
	}
	for isFull := func() bool { return limit > 0 && len(list.Races) >= limit }; len(ranked) > 0 && !isFull(); {
		batch := ranked
		if limit > 0 && !e.isSmall() {
			batch = ranked[:min(len(ranked), limit)]
		}
		graph, err := ranker.loadKeyGraph(ctx, batch)
		if err != nil {
			return nil, err
		}
		operations := graph.groupByTarget()
		graph.holderScanCount = holderScanCount
		for ; len(batch) > 0 && !isFull(); batch, ranked = batch[1:], ranked[1:] {
			ranker.addRace(ctx, list, graph, batch[0], operations[[2]string{batch[0].channel, batch[0].key}])
		}
		limits.addSearchLimit(graph.searchLimits)
		holderScanCount = graph.holderScanCount
	}
	list.RemainingCount, list.Caveats = len(ranked), limits.listLimitCaveats()
	return list, nil
}

// newCauseRace returns the last pair of different actors among the requests of the cause, or nil. x may be nil.
func (x *Explanation) newCauseRace(ctx context.Context) *Race {
	if x == nil || x.Cause == nil || !x.finding.isCycle && !slices.Contains([]Kind{EarlyRead, CheckThenAct, WriteConflict, Reordering, MissedMessage, ObservedWrite}, x.Cause.Kind) || x.finding.isOrdered {
		return nil
	}
	race := x.graph.newAnomalyRace(ctx, x.finding)
	if race != nil {
		race.Relevance = map[bool]string{true: RelevanceFailedScript, false: RelevanceCause}[x.Cause.Confidence == Unconfirmed]
	}
	return race
}

// newAnomalyRace returns the last pair of different actors in a finding, preferring two writes, or nil.
func (g *conflictGraph) newAnomalyRace(ctx context.Context, found *finding) (race *Race) {
	requests := found.listRequests()
	isChange := func(part *request) bool { return part.hasMutation() || part.isFailed() }
	for index, second := range requests {
		for _, first := range requests[:index] {
			areChanges := isChange(first) && isChange(second)
			areTasks := areChanges && found.kind == LostUpdate && g.getRelation(first, second) == sameThread
			if (areTasks || !g.isSameActor(first, second)) && (areChanges || race == nil && (isChange(first) || isChange(second))) {
				race = g.newRace(ctx, found.key, first, second)
				race.Anomaly, race.First.Note, race.Second.Note = found.kind, found.notes[first], found.notes[second]
			}
		}
	}
	return race
}

func (g *conflictGraph) newRace(ctx context.Context, key string, first, second *request) *Race {
	race := &Race{Channel: second.channel, Key: key, ConflictCount: 1, First: g.newRequestStep(first, ""), Second: g.newRequestStep(second, "")}
	race.Second.After = []inspect.Link{g.linkRequests(ctx, first, second)}
	return race
}

// loadKeyGraph reads the requests on some keys. In a large run it reads only the processes of their best conflicts.
func (r *conflictRanker) loadKeyGraph(ctx context.Context, batch []*keyConflicts) (*conflictGraph, error) {
	scope, isKey := graphScope{}, map[string]bool{}
	for _, conflicts := range batch {
		key, _, _ := strings.Cut(conflicts.key, "[")
		isKey[key] = true
		for _, candidate := range conflicts.candidates {
			scope.processes = append(scope.processes, int(candidate.fromProcess), int(candidate.toProcess))
		}
	}
	if scope.processes = slices.Compact(slices.Sorted(slices.Values(scope.processes))); r.isSmall() {
		scope.processes = r.ListProcessIndexes()
	}
	if _, scope.focus = r.GetRunSpan(); r.explanation != nil {
		scope.focus = r.explanation.Failure.Time
	}
	scope.isRelevant = func(decoded *inspect.DecodedRequest) bool {
		return decoded.IsOpaque && isKey[""] || decoded.FindOperation(func(target string) bool {
			key, _, _ := strings.Cut(target, "[")
			return isKey[key]
		}) != nil
	}
	return r.loadGraph(ctx, scope)
}

// groupByTarget returns the operations by the name of their component and their footprint, as edges name them.
// An edge on a request without a decoder has no key.
func (g *conflictGraph) groupByTarget() map[[2]string][]*operation {
	groups := map[[2]string][]*operation{}
	for _, current := range g.requests {
		for _, own := range current.operations {
			key := [2]string{current.channel, own.target}
			if own.isGuessed {
				key[1] = ""
			} else if whole := own.findWhole(); whole != nil {
				own = whole
			}
			groups[key] = append(groups[key], own)
		}
		// An edge to a scan or an aggregate has the key of the other request. That of a snapshot read ends where the snapshot was taken.
		edges := g.edgesTo[current.id]
		if current.hasSnapshotRead() {
			edges = slices.Concat(edges, g.edgesTo[current.snapshotID])
		}
		for _, edge := range edges {
			key := [2]string{current.channel, edge.Key}
			if group := groups[key]; !current.isFile && len(group) > 0 {
				groups[key] = appendOverlapping(group, current)
			}
		}
		if key := [2]string{current.channel, ""}; len(current.operations) == 0 && current.isOpaque {
			groups[key] = append(groups[key], &operation{Operation: protocol.Operation{Kind: protocol.KindWrite}, request: current})
		}
	}
	return groups
}

// appendOverlapping adds the operations of current that may overlap the footprint of group, unless group ends with one that can race.
// An edge from a scan to an UPDATE names the whole row, although the statement's own writes are those of its columns.
func appendOverlapping(group []*operation, current *request) []*operation {
	canRace := func(own *operation) bool { return !own.isBookkeeping() && own.Extent != protocol.ExtentDescendants }
	isOverlapping := func(own *operation) bool { return canRace(own) && mayOverlap(own, group[0]) }
	if group[len(group)-1].request != current {
		if wide := findFirst(current.operations, isOverlapping); wide != nil {
			return append(group, wide)
		}
		return group
	}
	for _, listed := range slices.Backward(group) {
		if listed.request != current {
			break
		}
		if listed.isWrite() && canRace(listed) {
			return group
		}
	}
	for _, own := range current.listKeyCandidates(group[0].Key) {
		if own.isWrite() && isOverlapping(own) {
			group = append(group, own)
		}
	}
	return group
}

// addRace adds the race on one key, unless it is listed under another name of the same footprint.
func (r *conflictRanker) addRace(ctx context.Context, list *RaceList, graph *conflictGraph, conflicts *keyConflicts, operations []*operation) {
	race, isProtected := r.findRace(ctx, graph, operations)
	if race == nil {
		if isProtected {
			list.ProtectedCount++
		}
		return
	}
	race.ConflictCount = conflicts.count
	for index := range list.Races {
		listed := &list.Races[index]
		if listed.Channel == race.Channel && (listed.Key == race.Key || listed.First.ID == race.First.ID && listed.Second.ID == race.Second.ID) {
			listed.ConflictCount = max(listed.ConflictCount, race.ConflictCount)
			return
		}
	}
	list.Races = append(list.Races, *race)
}

// findRace returns the last anomaly among the operations or else the last unordered conflict, of those that are most relevant to the failure.
func (r *conflictRanker) findRace(ctx context.Context, graph *conflictGraph, operations []*operation) (best *Race, isProtected bool) {
	// Each conflict may ask the index for a recorded order. A key has minExaminedCount, and the keys without a race share maxExaminedCount.
	const minExaminedCount, maxExaminedCount = 256, 65536
	bestRank, examinedCount := uint8(len(relevanceOrder)), 0
	addRace := func(race *Race) {
		if rank := min(r.ranks[race.First.ID.Process], r.ranks[race.Second.ID.Process]); rank < bestRank || rank == bestRank && best.Anomaly == "" && race.Anomaly != "" {
			best, bestRank, race.Relevance = race, rank, relevanceOrder[rank]
		}
	}
	for _, second := range slices.Backward(operations) {
		if found := graph.findAnomaly(ctx, second); found != nil && found.isCycle {
			if race := graph.newAnomalyRace(ctx, found); race != nil {
				addRace(race)
				continue
			}
		}
		if best != nil && best.Anomaly != "" {
			continue
		}
		for _, first := range graph.listConflicts(operations, second) {
			if !isRacePossible(first, second) || min(r.ranks[first.id.Process], r.ranks[second.id.Process]) >= bestRank {
				continue
			} else if graph.isProtected(first.request, second.request) {
				isProtected = true
				continue
			}
			if examinedCount++; examinedCount > minExaminedCount {
				if best != nil {
					break
				} else if r.examinedCount++; r.examinedCount > maxExaminedCount {
					graph.addSearchLimit(limitConflicts)
					break
				}
			}
			if !graph.isRecordedBefore(ctx, first.request, second.request) {
				addRace(graph.newRace(ctx, getCommonKey(first, second), first.request, second.request))
			}
		}
	}
	return best, isProtected
}

// listConflicts returns the last write of another actor before second and, if second is a write, the last read
// of each other thread since then, latest first. operations are those that edges name like second.
func (g *conflictGraph) listConflicts(operations []*operation, second *operation) (conflicts []*operation) {
	const maxReaderCount = 32
	before, _ := g.splitAt(g.listOverlapping(second), second.position)
	if second.target == "" {
		before, _ = g.splitAt(operations, second.position)
	}
	for _, other := range slices.Backward(before) {
		isListed := func(known *operation) bool {
			return known.id.Process == other.id.Process && known.thread == other.thread
		}
		isCandidate := other.isWrite() || second.isWrite() && other.isRead() && len(conflicts) < maxReaderCount && !slices.ContainsFunc(conflicts, isListed)
		if isCandidate && !g.isSameActor(other.request, second.request) {
			if conflicts = append(conflicts, other); other.isWrite() {
				break
			}
		}
	}
	return conflicts
}

// isRacePossible leaves out locks, queues and atomic updates, whose order is meant to vary.
func isRacePossible(first, second *operation) bool {
	isLockUse := func(own *operation) bool {
		return own.isOnLock() || own.Kind == protocol.KindLock || slices.ContainsFunc(own.locks, func(held *lockInterval) bool { return held.release == own })
	}
	isAtomic := func(own *operation) bool { return own.isCumulative() && !own.IsUncertain }
	areAtomic := isAtomic(first) && (isAtomic(second) || second.isImplicitRead())
	// The lock of a changed row covers its statement's read of it, but not the rows of a subquery.
	isCovered := first.isImplicitRead() && (!first.IsWide() || !first.isSQL() || !first.action.HasAny(protocol.ActionQuery))
	return !isLockUse(first) && !isLockUse(second) && !areAtomic && !isCovered && !second.isBookkeeping()
}

// getCommonKey returns the whole key if both requests have an operation on it, and otherwise the footprint of the later operation.
func getCommonKey(first, second *operation) string {
	key, _, _ := strings.Cut(second.target, "[")
	isOnKey := func(own *operation) bool { return own.target == key }
	if slices.ContainsFunc(first.operations, isOnKey) && slices.ContainsFunc(second.operations, isOnKey) {
		return key
	}
	return second.target
}

// WriteRaces writes races as human-readable text.
func (e *Explainer) WriteRaces(output io.Writer, races []Race) {
	descriptions := map[string]string{RelevanceCause: "probable cause of the failure", RelevanceFailedScript: "involves a failed script",
		RelevanceUpstream: "involves a script that the failed one depends on", RelevanceNone: "not known to be related to a failure"}
	for index, race := range races {
		subject := display.Escape(race.Channel)
		if race.Key != "" {
			subject = e.Formatter.FormatText(race.Key) + " on " + subject
		}
		if race.Anomaly != "" {
			subject += ": " + race.Anomaly.FormatTitle()
		}
		fmt.Fprintf(output, "%d. %s: %s; %s\n", index+1, subject, descriptions[race.Relevance], display.FormatCount(race.ConflictCount, "conflict", "conflicts"))
		width := max(len(race.First.FormatLocation()), len(race.Second.FormatLocation()))
		for _, step := range []*Step{race.First, race.Second} {
			fmt.Fprintf(output, "     %s  %-*s  %s\n", display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), step.FormatText())
		}
		fmt.Fprintf(output, "     order %s\n", race.Second.After[0].FormatReason())
	}
}
