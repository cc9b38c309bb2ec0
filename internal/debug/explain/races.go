package explain

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/traffic"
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
	var races []Race
	recorded, keyByPair := e.Index.NewRecordedOrder(), map[[2]causal.AccessID]string{}
	for len(ranked) > 0 && (limit <= 0 || len(races) < limit) {
		batch := ranked
		if limit > 0 {
			batch = ranked[:min(len(ranked), limit)]
		}
		if err := ranker.addUnorderedConflicts(ctx, recorded, processIndexes, batch); err != nil {
			return nil, err
		}
		confirmed, examinedCount, err := e.confirmRaces(ctx, recorded, batch, limit-len(races))
		if err != nil {
			return nil, err
		}
		for _, race := range confirmed {
			// The requests that write a whole key also conflict on each of its fields.
			pair := [2]causal.AccessID{race.First.ID, race.Second.ID}
			if !inspect.IsFieldOf(race.Key, keyByPair[pair]) {
				races, keyByPair[pair] = append(races, race), race.Key
			}
		}
		ranked = ranked[examinedCount:]
	}
	return &RaceList{races, len(ranked), len(processIndexes)}, nil
}

// confirmRaces returns the first pair of each key that no recorded edges order. It stops
// at limit races if limit is positive, and returns the number of keys examined.
func (e *Explainer) confirmRaces(ctx context.Context, recorded *causal.RecordedOrder, batch []*keyConflicts, limit int) (races []Race, examinedCount int, err error) {
	byID, isRead := map[traffic.RequestID]*Request{}, map[int]bool{}
	for _, conflicts := range batch {
		for _, candidate := range conflicts.candidates {
			for _, id := range candidate.getRequestIDs() {
				byID[id], isRead[id.Process] = nil, true
			}
		}
	}
	requests, err := e.loadRequests(ctx, slices.Sorted(maps.Keys(isRead)), 0, func(request *inspect.DecodedRequest) bool {
		_, isNeeded := byID[request.ID]
		return isNeeded
	})
	if err != nil {
		return nil, 0, err
	}
	for _, request := range requests {
		byID[request.ID] = request
	}
	for ; examinedCount < len(batch) && (limit <= 0 || len(races) < limit); examinedCount++ {
		for _, candidate := range batch[examinedCount].candidates {
			first, second := byID[candidate.getRequestIDs()[0]], byID[candidate.getRequestIDs()[1]]
			if first == nil || second == nil {
				continue // a file of code
			}
			isOrdered, err := isRecordedBefore(ctx, recorded, first, second)
			if err != nil {
				return nil, 0, err
			}
			if !isOrdered {
				race, err := e.newRace(batch[examinedCount], &candidate, first, second)
				if err != nil {
					return nil, 0, err
				}
				races = append(races, race)
				break
			}
		}
	}
	return races, examinedCount, nil
}

func (e *Explainer) newRace(conflicts *keyConflicts, chosen *conflict, first, second *Request) (Race, error) {
	race := Race{Channel: conflicts.channel, Key: conflicts.key, Relevance: relevanceOrder[chosen.rank], ConflictCount: conflicts.count,
		First: e.newRequestStep(first, ""), Second: e.newRequestStep(second, "")}
	if race.Key == "" && len(second.Operations) > 0 {
		race.Key = second.Operations[0].Key
	}
	for edge, err := range e.Index.ReadEdgesTo(second.ID.Process, uint64(chosen.toAccess), uint64(chosen.toAccess)) {
		if err != nil || edge.FromRequest == first.ID && edge.ToRequest == second.ID && edge.Key == conflicts.key && edge.Rule == chosen.rule {
			race.Second.After = []inspect.Link{e.NewLink(&edge)}
			return race, err
		}
	}
	return race, fmt.Errorf("the index lacks the edge to %s that it listed", race.Second.FormatLocation())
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
		fmt.Fprintf(output, "%d. %s: %s; %s\n", index+1, subject, descriptions[race.Relevance], display.FormatCount(race.ConflictCount, "conflict", "conflicts"))
		width := max(len(race.First.FormatLocation()), len(race.Second.FormatLocation()))
		for _, step := range []*Step{race.First, race.Second} {
			fmt.Fprintf(output, "     %s  %-*s  %s\n", display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), step.Text)
		}
		fmt.Fprintf(output, "     order %s\n", race.Second.After[0].FormatReason())
	}
}
