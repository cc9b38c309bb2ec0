package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/infer"
	"reprise/internal/traffic"
)

// The values of Race.Relevance, from the most to the least relevant.
const (
	RelevanceCause        = "cause"         // the key of the failure's explanation
	RelevanceFailedScript = "failed_script" // a failed script made one of the requests
	RelevanceUpstream     = "upstream"      // a script that messaged the failed one made one of them
	RelevanceNone         = "none"
)

var relevanceOrder = []string{RelevanceCause, RelevanceFailedScript, RelevanceUpstream, RelevanceNone}

// Race is a key on which requests of different scripts conflict while no recorded edge
// orders them, with the pair of requests that is most relevant to the failure.
type Race struct {
	// Channel and Key are raw.
	Channel   string `json:"channel"`
	Key       string `json:"key"`
	Relevance string `json:"relevance"`
	// ConflictCount counts the inferred edges between scripts on the key, ordered or not.
	ConflictCount int   `json:"conflict_count"`
	First         *Step `json:"first"`
	Second        *Step `json:"second"`

	edge  causal.Edge
	score int
}

type raceKey struct{ channel, key string }

// raceRanker scores edges by their relevance to the failure.
type raceRanker struct {
	*Analyzer
	relevanceByScript map[int]string
	causeSteps        map[causal.AccessID]bool

	mutex sync.RWMutex
	byKey map[raceKey]*raceCandidates
}

// isConflict excludes the edges of queues, locks and atomic updates, whose order is meant to vary.
func (r *raceRanker) isConflict(edge *causal.Edge) bool {
	return edge.FromRequest.Number != 0 && edge.ToRequest.Number != 0 && !edge.IsRejected && r.GetScriptIndex(edge.From.Process) != r.GetScriptIndex(edge.To.Process) &&
		!slices.Contains([]infer.Rule{infer.RuleChain, infer.RuleReleaseAcquire, infer.RuleMessage, infer.RuleConfigured}, edge.Rule)
}

// newRace gives a conflict its relevance, and a score that is greater for a more relevant one.
func (r *raceRanker) newRace(edge *causal.Edge) *Race {
	getRank := func(id causal.AccessID) int {
		return slices.Index(relevanceOrder, cmp.Or(r.relevanceByScript[r.GetScriptIndex(id.Process)], RelevanceNone))
	}
	rank := min(getRank(edge.From), getRank(edge.To))
	if r.causeSteps[edge.From] && r.causeSteps[edge.To] {
		rank = 0
	}
	score := 2 * (len(relevanceOrder) - rank)
	if edge.Rule == infer.RuleWriteWrite {
		score++
	}
	return &Race{Channel: edge.Channel, Key: edge.Key, Relevance: relevanceOrder[rank], edge: *edge, score: score}
}

func (a *Analyzer) newRaceRanker(ctx context.Context) (*raceRanker, error) {
	ranker := &raceRanker{Analyzer: a, relevanceByScript: map[int]string{}, causeSteps: map[causal.AccessID]bool{}, byKey: map[raceKey]*raceCandidates{}}
	explanation, err := a.ExplainFailure(ctx)
	if errors.Is(err, ErrNoFailure) {
		return ranker, nil
	} else if err != nil {
		return nil, err
	}
	for _, step := range explanation.Steps {
		ranker.causeSteps[step.ID] = explanation.Cause != nil && explanation.Cause.Kind != KindError
	}
	ancestors, err := a.listAncestors(explanation.Failure.ID)
	for _, found := range ancestors {
		ranker.relevanceByScript[a.GetScriptIndex(found.id.Process)] = RelevanceUpstream
	}
	for _, failure := range a.ListFailures() {
		ranker.relevanceByScript[failure.Process] = RelevanceFailedScript
	}
	return ranker, err
}

// collectRaces groups the conflicts that end in one process by key, and returns their number.
func (r *raceRanker) collectRaces(_ context.Context, processIndex int) (conflictCount int, _ error) {
	for edge, err := range r.index.ReadEdgesTo(processIndex, 0, math.MaxUint32) {
		if err != nil {
			return 0, err
		}
		if r.isConflict(&edge) {
			r.getCandidates(raceKey{edge.Channel, edge.Key}).addRace(r.newRace(&edge))
			conflictCount++
		}
	}
	return conflictCount, nil
}

func (r *raceRanker) getCandidates(key raceKey) *raceCandidates {
	r.mutex.RLock()
	candidates := r.byKey[key]
	r.mutex.RUnlock()
	if candidates != nil {
		return candidates
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byKey[key] = cmp.Or(r.byKey[key], &raceCandidates{})
	return r.byKey[key]
}

// raceCandidates holds the best few conflicts on one key.
type raceCandidates struct {
	mutex sync.Mutex
	count int
	races []Race
}

// compareRaces puts a higher score first, and then a later access, whatever the order of arrival.
func compareRaces(first, second *Race) int {
	a, b := &first.edge, &second.edge
	return cmp.Or(cmp.Compare(second.score, first.score), cmp.Compare(b.To.Number, a.To.Number), cmp.Compare(a.To.Process, b.To.Process),
		cmp.Compare(a.From.Process, b.From.Process), cmp.Compare(b.From.Number, a.From.Number))
}

func (c *raceCandidates) addRace(race *Race) {
	const maxCandidateCount = 4
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.count++
	index := len(c.races)
	for index > 0 && compareRaces(race, &c.races[index-1]) < 0 {
		index--
	}
	if index < maxCandidateCount {
		c.races = slices.Insert(c.races[:min(len(c.races), maxCandidateCount-1)], index, *race)
	}
}

// selectProcesses returns every process or, in a large run that failed, those of the scripts
// that are relevant to the failure.
func (r *raceRanker) selectProcesses() []int {
	processIndexes := r.listProcessIndexes()
	if r.listAllIfSmall() != nil || len(r.relevanceByScript) == 0 {
		return processIndexes
	}
	isExplained := map[int]bool{}
	for id := range r.causeSteps {
		isExplained[r.GetScriptIndex(id.Process)] = true
	}
	return slices.DeleteFunc(processIndexes, func(index int) bool {
		return !isExplained[r.GetScriptIndex(index)] && r.relevanceByScript[r.GetScriptIndex(index)] == ""
	})
}

// RaceList is the result of ListRaces.
type RaceList struct {
	// Races has the most relevant first.
	Races []Race
	// RemainingCount is the number of further keys with conflicts, which were not examined.
	RemainingCount int
	// ProcessCount is the number of processes whose incoming edges were read.
	ProcessCount int
}

// ListRaces returns at most limit races that end in the processes. If processIndexes is nil
// it reads all, or in a large run that failed only those that are relevant to the failure.
func (a *Analyzer) ListRaces(ctx context.Context, processIndexes []int, limit int) (*RaceList, error) {
	ranker, err := a.newRaceRanker(ctx)
	if err != nil {
		return nil, err
	}
	if processIndexes == nil {
		processIndexes = ranker.selectProcesses()
	}
	if _, err := mapInParallel(ctx, processIndexes, ranker.collectRaces); err != nil {
		return nil, err
	}
	ranked := slices.SortedFunc(maps.Values(ranker.byKey), func(first, second *raceCandidates) int {
		a, b := &first.races[0], &second.races[0]
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(second.count, first.count), cmp.Compare(a.edge.Rule, b.edge.Rule), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Key, b.Key))
	})
	var races []Race
	for len(ranked) > 0 && (limit <= 0 || len(races) < limit) {
		batch := ranked
		if limit > 0 {
			batch = ranked[:min(len(ranked), limit)]
		}
		if err := ranker.addUnorderedConflicts(ctx, processIndexes, batch); err != nil {
			return nil, err
		}
		confirmed, examinedCount, err := a.confirmRaces(ctx, batch, limit-len(races))
		if err != nil {
			return nil, err
		}
		races, ranked = append(races, confirmed...), ranked[examinedCount:]
	}
	return &RaceList{races, len(ranked), len(processIndexes)}, nil
}

// addUnorderedConflicts searches all conflicts of each key whose best ones are ordered by
// recorded edges, and adds the first that is not. One such pair makes the key a race.
func (r *raceRanker) addUnorderedConflicts(ctx context.Context, processIndexes []int, batch []*raceCandidates) error {
	recorded, undecided := r.index.NewRecordedOrder(), map[raceKey]*raceCandidates{}
	for _, candidates := range batch {
		best := &candidates.races[0].edge
		isOrdered, err := recorded.IsOrdered(ctx, best.From, best.To)
		if err != nil {
			return err
		}
		if !isOrdered {
			candidates.races = candidates.races[:1] // the others would only cost the reading of their processes
		} else if candidates.count > len(candidates.races) {
			undecided[raceKey{best.Channel, best.Key}] = candidates
		}
	}
	for _, processIndex := range processIndexes {
		if len(undecided) == 0 {
			break
		}
		for edge, err := range r.index.ReadEdgesTo(processIndex, 0, math.MaxUint32) {
			key, isOrdered := raceKey{edge.Channel, edge.Key}, true
			if err == nil && undecided[key] != nil && r.isConflict(&edge) {
				isOrdered, err = recorded.IsOrdered(ctx, edge.From, edge.To)
			}
			if err != nil {
				return err
			}
			if !isOrdered {
				undecided[key].races = append(undecided[key].races, *r.newRace(&edge))
				delete(undecided, key)
			}
		}
	}
	return nil
}

// confirmRaces returns the first pair of each key that no recorded edges order. It stops
// at limit races if limit is positive, and returns the number of keys examined.
func (a *Analyzer) confirmRaces(ctx context.Context, batch []*raceCandidates, limit int) (races []Race, examinedCount int, err error) {
	byID, isRead := map[traffic.RequestID]*Request{}, map[int]bool{}
	for _, candidates := range batch {
		for _, race := range candidates.races {
			for _, id := range []traffic.RequestID{race.edge.FromRequest, race.edge.ToRequest} {
				byID[id], isRead[id.Process] = nil, true
			}
		}
	}
	requests, err := a.loadRequests(ctx, slices.Sorted(maps.Keys(isRead)), 0, func(request *decodedRequest) bool {
		_, isNeeded := byID[request.ID]
		return isNeeded
	})
	if err != nil {
		return nil, 0, err
	}
	for _, request := range requests {
		byID[request.ID] = request
	}
	recorded := a.index.NewRecordedOrder()
	for ; examinedCount < len(batch) && (limit <= 0 || len(races) < limit); examinedCount++ {
		for _, race := range batch[examinedCount].races {
			first, second := byID[race.edge.FromRequest], byID[race.edge.ToRequest]
			if first == nil || second == nil {
				continue // a file of code
			}
			isOrdered, err := isRecordedBefore(ctx, recorded, first, second)
			if err != nil {
				return nil, 0, err
			}
			if !isOrdered {
				race.ConflictCount, race.First, race.Second = batch[examinedCount].count, a.newRequestStep(first, ""), a.newRequestStep(second, "")
				if race.Key == "" && len(second.Operations) > 0 {
					race.Key = second.Operations[0].Key
				}
				race.Second.After = append(race.Second.After, a.NewLink(&race.edge))
				races = append(races, race)
				break
			}
		}
	}
	return races, examinedCount, nil
}

// WriteRaces writes races as human-readable text.
func (e *Engine) WriteRaces(output io.Writer, races []Race) {
	descriptions := map[string]string{RelevanceCause: "probable cause of the failure", RelevanceFailedScript: "involves a failed script",
		RelevanceUpstream: "involves a script that the failed one depends on", RelevanceNone: "not known to be related to a failure"}
	for index, race := range races {
		subject := display.Escape(race.Channel)
		if race.Key != "" {
			subject = e.Formatter.FormatText(race.Key) + " on " + subject
		}
		fmt.Fprintf(output, "%d. %s: %s; %s\n", index+1, subject, descriptions[race.Relevance], display.FormatCount(race.ConflictCount, "conflict", "conflicts"))
		width := max(len(race.First.FormatLocation()), len(race.Second.FormatLocation()))
		for _, step := range []*Step{race.First, race.Second} {
			fmt.Fprintf(output, "     %s  %-*s  %s\n", display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), step.Text)
		}
		fmt.Fprintf(output, "     order %s\n", race.Second.After[0].FormatReason())
	}
}
