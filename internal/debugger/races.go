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

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/infer"
	"reprise/internal/traffic"
)

// The values of Race.Bearing, from the most to the least relevant.
const (
	BearingCause        = "cause"         // the key of the failure's explanation
	BearingFailedScript = "failed_script" // a failed script made one of the requests
	BearingUpstream     = "upstream"      // a script that messaged the failed one made one of them
	BearingNone         = "none"
)

var bearings = []string{BearingCause, BearingFailedScript, BearingUpstream, BearingNone}

// Race is a key on which requests of different scripts conflict while no recorded edge
// orders them, with the pair of requests that bears most on the failure.
type Race struct {
	// Channel and Key are raw.
	Channel string `json:"channel"`
	Key     string `json:"key"`
	Bearing string `json:"bearing"`
	// ConflictCount counts the inferred edges between scripts on the key, ordered or not.
	ConflictCount int   `json:"conflict_count"`
	First         *Step `json:"first"`
	Second        *Step `json:"second"`

	edge  causal.Edge
	score int
}

type raceKey struct{ channel, key string }

// raceRanker scores edges by their bearing on the failure.
type raceRanker struct {
	*Analyzer
	bearingByScript map[int]string
	causeSteps      map[causal.AccessID]bool
}

// isConflict excludes the edges of queues, locks and atomic updates, whose order is meant to vary.
func isConflict(edge *causal.Edge) bool {
	return edge.FromRequest.Number != 0 && edge.ToRequest.Number != 0 && !edge.IsRejected &&
		!slices.Contains([]infer.Rule{infer.RuleChain, infer.RuleReleaseAcquire, infer.RuleMessage, infer.RuleConfigured}, edge.Rule)
}

// rankEdge returns the bearing of an edge and a score that is greater for a more relevant one.
func (r *raceRanker) rankEdge(edge *causal.Edge) (string, int) {
	getRank := func(id causal.AccessID) int {
		return slices.Index(bearings, cmp.Or(r.bearingByScript[r.GetScriptIndex(id.Process)], BearingNone))
	}
	rank := min(getRank(edge.From), getRank(edge.To))
	if r.causeSteps[edge.From] && r.causeSteps[edge.To] {
		rank = 0
	}
	score := 2 * (len(bearings) - rank)
	if edge.Rule == infer.RuleWriteWrite {
		score++
	}
	return bearings[rank], score
}

func (a *Analyzer) newRaceRanker(ctx context.Context) (*raceRanker, error) {
	ranker := &raceRanker{Analyzer: a, bearingByScript: map[int]string{}, causeSteps: map[causal.AccessID]bool{}}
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
		ranker.bearingByScript[a.GetScriptIndex(found.id.Process)] = BearingUpstream
	}
	for _, failure := range a.ListFailures() {
		ranker.bearingByScript[failure.Process] = BearingFailedScript
	}
	return ranker, err
}

// collectRaces groups the conflicts that end in one process. For each key it keeps the
// last few of the highest score, since only those are tested for a recorded order.
func (r *raceRanker) collectRaces(_ context.Context, processIndex int) (map[raceKey]*raceCandidates, error) {
	byKey := map[raceKey]*raceCandidates{}
	for edge, err := range r.index.ReadEdgesTo(processIndex, 0, math.MaxUint32) {
		if err != nil {
			return nil, err
		}
		if !isConflict(&edge) || r.GetScriptIndex(edge.From.Process) == r.GetScriptIndex(processIndex) {
			continue
		}
		key := raceKey{edge.Channel, edge.Key}
		if byKey[key] == nil {
			byKey[key] = &raceCandidates{}
		}
		race := Race{Channel: edge.Channel, Key: edge.Key, edge: edge}
		race.Bearing, race.score = r.rankEdge(&edge)
		byKey[key].addRaces(1, race)
	}
	return byKey, nil
}

// raceCandidates holds the best conflicts on one key.
type raceCandidates struct {
	count int
	races []Race
}

func (c *raceCandidates) addRaces(count int, races ...Race) {
	const maxCandidateCount = 8
	c.count += count
	for _, race := range races {
		index := slices.IndexFunc(c.races, func(other Race) bool { return other.score <= race.score })
		if index < 0 {
			index = len(c.races)
		}
		c.races = slices.Insert(c.races, index, race)
		c.races = c.races[:min(len(c.races), maxCandidateCount)]
	}
}

// ListRaces returns at most limit races that end in the processes, most relevant first, and
// the number of further keys with conflicts, which were not examined.
func (a *Analyzer) ListRaces(ctx context.Context, processIndexes []int, limit int) ([]Race, int, error) {
	ranker, err := a.newRaceRanker(ctx)
	if err != nil {
		return nil, 0, err
	}
	groups, err := mapProcesses(ctx, processIndexes, ranker.collectRaces)
	if err != nil {
		return nil, 0, err
	}
	byKey := map[raceKey]*raceCandidates{}
	for _, group := range groups {
		for key, candidates := range group {
			if byKey[key] == nil {
				byKey[key] = &raceCandidates{}
			}
			byKey[key].addRaces(candidates.count, candidates.races...)
		}
	}
	ranked := slices.SortedFunc(maps.Values(byKey), func(first, second *raceCandidates) int {
		a, b := &first.races[0], &second.races[0]
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(second.count, first.count), cmp.Compare(a.edge.Rule, b.edge.Rule), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Key, b.Key))
	})
	var races []Race
	for len(ranked) > 0 && (limit <= 0 || len(races) < limit) {
		batch := ranked
		if limit > 0 {
			batch = ranked[:min(len(ranked), max(limit, 64))]
		}
		confirmed, examinedCount, err := a.confirmRaces(ctx, batch, limit-len(races))
		if err != nil {
			return nil, 0, err
		}
		races, ranked = append(races, confirmed...), ranked[examinedCount:]
	}
	return races, len(ranked), nil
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

// WriteRaces writes races for people.
func (e *Engine) WriteRaces(output io.Writer, races []Race) {
	descriptions := map[string]string{BearingCause: "probable cause of the failure", BearingFailedScript: "involves a failed script",
		BearingUpstream: "involves a script that the failed one depends on", BearingNone: "no known bearing on a failure"}
	for index, race := range races {
		subject := display.Escape(race.Channel)
		if race.Key != "" {
			subject = e.Formatter.FormatText(race.Key) + " on " + subject
		}
		fmt.Fprintf(output, "%d. %s: %s; %s\n", index+1, subject, descriptions[race.Bearing], display.FormatCount(race.ConflictCount, "conflict", "conflicts"))
		width := max(len(race.First.FormatLocation()), len(race.Second.FormatLocation()))
		for _, step := range []*Step{race.First, race.Second} {
			fmt.Fprintf(output, "     %s  %-*s  %s\n", display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), step.Text)
		}
		fmt.Fprintf(output, "     order %s\n", race.Second.After[0].FormatReason())
	}
}
