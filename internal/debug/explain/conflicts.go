package explain

import (
	"cmp"
	"context"
	"maps"
	"math"
	"runtime"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/graph"
)

// conflict is an edge between requests of two actors. A run can have a hundred million, so it is small.
type conflict struct {
	fromProcess, fromAccess, toProcess, toAccess uint32
	rank                                         uint8 // an index into relevanceOrder
	rule                                         infer.Rule
}

// getScore is greater for a conflict that is more relevant to the failure.
func (c *conflict) getScore() int {
	score := 2 * (len(relevanceOrder) - int(c.rank))
	if c.rule == infer.RuleWriteWrite {
		score++
	}
	return score
}

// isBetter prefers a higher score, and then a later access, whatever the order of arrival.
func (c *conflict) isBetter(other *conflict) bool {
	if score, otherScore := c.getScore(), other.getScore(); score != otherScore {
		return score > otherScore
	}
	if c.toAccess != other.toAccess {
		return c.toAccess > other.toAccess
	}
	return cmp.Or(cmp.Compare(c.toProcess, other.toProcess), cmp.Compare(c.fromProcess, other.fromProcess),
		cmp.Compare(other.fromAccess, c.fromAccess)) < 0
}

const maxCandidateCount = 4

// keyConflicts holds the best few conflicts on one key, best first.
type keyConflicts struct {
	// channel and key are raw.
	channel, key string
	labelNumber  uint32
	count        int
	candidates   []conflict
}

func (k *keyConflicts) addCandidate(added conflict) {
	index := len(k.candidates)
	for index > 0 && added.isBetter(&k.candidates[index-1]) {
		index--
	}
	if index < maxCandidateCount {
		k.candidates = slices.Insert(k.candidates[:min(len(k.candidates), maxCandidateCount-1)], index, added)
	}
}

// conflictRanker scores edges by their relevance to the failure.
type conflictRanker struct {
	*Explainer
	// scripts and ranks are indexed by process. A rank is that of the process's script.
	scripts []int
	ranks   []uint8
	// failure is the first one, or nil if the run passed. getExplanation waits for its explanation, or returns ErrNoFailure.
	failure        *graph.Failure
	getExplanation func() (*Explanation, error)
	// examinedCount is the part of the shared budget of findRace that is used.
	examinedCount int
	// hasOmittedRace means that a race was left out because of Race.isDoubtful.
	hasOmittedRace bool
	// window has the periods of a near step, and is otherwise nil.
	window *graph.Window
	// minRank is the least rank of a script in the current graph.
	minRank uint8
}

func getRank(relevance string) uint8 { return uint8(slices.Index(relevanceOrder, relevance)) }

func (e *Explainer) newConflictRanker(ctx context.Context, getExplanation func() (*Explanation, error)) (_ *conflictRanker, err error) {
	ranker, relevanceByScript := &conflictRanker{Explainer: e, getExplanation: getExplanation}, map[int]string{}
	if failures := e.ListFailures(); len(failures) > 0 {
		if ranker.failure, err = e.readRecentFailure(ctx, failures[0]); err != nil {
			return nil, err
		}
		ancestors, err := e.ListAncestors(ranker.failure)
		if err != nil {
			return nil, err
		}
		for _, found := range ancestors {
			relevanceByScript[e.GetScriptIndex(found.ID.Process)] = RelevanceUpstream
		}
		for _, failure := range failures {
			relevanceByScript[failure.Process] = RelevanceFailedScript
		}
	}
	for processIndex := range e.Processes {
		script := e.GetScriptIndex(processIndex)
		ranker.scripts, ranker.ranks = append(ranker.scripts, script),
			append(ranker.ranks, getRank(cmp.Or(relevanceByScript[script], RelevanceNone)))
	}
	// The explanation must not see these requests, since it would take a whole table for one value.
	analyzer, err := e.IncludeKernelRequests()
	ranker.Explainer = New(analyzer)
	ranker.OnProgress = e.OnProgress
	return ranker, err
}

func (r *conflictRanker) readsAllProcesses() bool { return r.window == nil && r.IsSmall() }

// selectProcesses returns every process or, in a large run that failed, those of the scripts
// that are relevant to the failure. Only the last step waits for the explanation, and adds its scripts.
func (r *conflictRanker) selectProcesses() ([]int, error) {
	processIndexes := r.ListProcessIndexes()
	if r.readsAllProcesses() || r.failure == nil {
		return processIndexes, nil
	}
	var scripts []string
	if r.window == nil {
		explanation, err := r.getExplanation()
		if err != nil {
			return nil, err
		}
		scripts = explanation.Scripts
	}
	return slices.DeleteFunc(processIndexes, func(index int) bool {
		return r.ranks[index] == getRank(RelevanceNone) && !slices.Contains(scripts, r.Processes[r.scripts[index]].Name)
	}), nil
}

// IsConflict excludes the edges of queues, locks and atomic updates, whose order is meant to vary.
func (r *conflictRanker) isConflict(edge *causal.Edge) bool {
	return edge.FromRequest.Number != 0 && edge.ToRequest.Number != 0 && !edge.IsRejected &&
		edge.Rule != infer.RuleChain && edge.Rule != infer.RuleReleaseAcquire && edge.Rule != infer.RuleMessage &&
		edge.Rule != infer.RuleConfigured
}

func (r *conflictRanker) newConflict(edge *causal.Edge) conflict {
	rank := min(r.ranks[edge.From.Process], r.ranks[edge.To.Process])
	return conflict{
		uint32(edge.From.Process), uint32(edge.From.Number), uint32(edge.To.Process), uint32(edge.To.Number),
		rank, edge.Rule,
	}
}

// conflictTable is indexed by the labelNumber of a causal.EdgeVisitor.
type conflictTable map[uint32]*keyConflicts

func (t conflictTable) addConflicts(other *keyConflicts) {
	known := t[other.labelNumber]
	if known == nil {
		t[other.labelNumber] = other
		return
	}
	known.count += other.count
	for _, candidate := range other.candidates {
		known.addCandidate(candidate)
	}
}

// rankKeys returns the keys of the conflicts that end in the processes, most relevant first.
func (r *conflictRanker) rankKeys(ctx context.Context, processIndexes []int) ([]*keyConflicts, error) {
	// A table is used by one goroutine at a time, and there are no more than run at once.
	idleTables := make(chan conflictTable, runtime.GOMAXPROCS(0))
	_, err := parallel.MapSlice(ctx, processIndexes, func(_ context.Context, processIndex int) (struct{}, error) {
		table := conflictTable{}
		select {
		case table = <-idleTables:
		default:
		}
		defer func() { idleTables <- table }()
		return struct{}{}, r.collectConflicts(processIndex, table)
	})
	close(idleTables)
	merged := <-idleTables
	for table := range idleTables {
		for _, conflicts := range table {
			merged.addConflicts(conflicts)
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(first, second *keyConflicts) int {
		a, b := &first.candidates[0], &second.candidates[0]
		if order := cmp.Or(cmp.Compare(b.getScore(), a.getScore()), cmp.Compare(second.count, first.count),
			cmp.Compare(a.rule, b.rule)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(first.channel, second.channel), cmp.Compare(first.key, second.key))
	}), err
}

func (r *conflictRanker) collectConflicts(processIndex int, table conflictTable) error {
	return r.visitConflicts(processIndex, func(edge *causal.Edge, labelNumber uint32) (bool, error) {
		conflicts := table[labelNumber]
		if conflicts == nil {
			conflicts = &keyConflicts{channel: edge.Channel, key: edge.Key, labelNumber: labelNumber,
				candidates: make([]conflict, 0, maxCandidateCount)}
			table[labelNumber] = conflicts
		}
		conflicts.count++
		conflicts.addCandidate(r.newConflict(edge))
		return true, nil
	})
}

func (r *conflictRanker) visitConflicts(processIndex int, visit causal.EdgeVisitor) error {
	firstAccess, lastAccess := uint64(0), uint64(math.MaxUint64)
	if r.window != nil {
		if firstAccess, lastAccess = r.FindAccessRange(processIndex, *r.window); firstAccess > lastAccess {
			return nil
		}
	}
	return r.Index.VisitEdgesTo(processIndex, firstAccess, lastAccess, causal.EdgeFilter{},
		func(edge *causal.Edge, labelNumber uint32) (bool, error) {
			if !r.isConflict(edge) {
				return true, nil
			}
			return visit(edge, labelNumber)
		})
}
