// Package causes selects the causal set of a start: the other starts that may explain how it ended.
//
// Select follows what the start read back to its writers, however long ago they ended, and from those to the starts
// that they raced with. Retention keeps that set with a failure, and why and export open it. A score only decides which
// starts are read. It is no evidence.
package causes

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"reprise/internal/recording/activity"
)

const (
	// MaxMemberCount bounds a causal set, without the members with IsLastUser.
	MaxMemberCount = 64
	minScore       = 0.12
	maxDepth       = 4
	// maxFollowedCount bounds the starts whose own uses are followed at each depth, and minFollowedScore is the least
	// score of those.
	maxFollowedCount, minFollowedScore = 12, 0.3
	// The uses of a followed start are fetched until followedMargin after the one that led to it.
	maxFollowedUseCount, followedMargin = 128, 10 * time.Second
)

// Member is a start of a causal set.
type Member struct {
	activity.Start
	// Score is in (0, 1].
	Score float64
	// Interval spans the uses through which it was selected.
	Interval activity.Interval
	// NeedsDecoding says that one of those is coarse: any script of the run may be the one that matters, or none.
	NeedsDecoding bool
	// SessionPeer is the SSH server through which a failure has started it, if it has not passed. Otherwise it is empty.
	SessionPeer string
	// IsLastUser says that it was selected only as one of the last users of a peer.
	IsLastUser bool
}

// Selection is a causal set.
type Selection struct {
	// Members are sorted by descending score, except that own scripts follow the others, and last users those.
	Members []Member
	// Omissions is empty only if Members has each start that used, at the same time as the subject, what was looked up for
	// that.
	Omissions activity.Omissions
	// OmittedRuns names the runs of the best few such starts that Members lacks.
	OmittedRuns []string
}

// Options configure Select.
type Options struct {
	// Until is the time of the failure, or 0 for the end of the subject.
	Until activity.Time
	// MaxWait and MinAge are those of the first activity.Query.
	MaxWait, MinAge time.Duration
	// DecodedRuns are those whose coarse uses are ignored, because the source has exact ones or the caller has the whole
	// run.
	DecodedRuns []string
	// IsOwnScript has the activity.StartID.GetScriptPart of each script of the subject's run or recording. They are
	// followed, and displace no other start. They are members only with NeedsOwnScripts, up to MaxMemberCount more.
	IsOwnScript     map[string]bool
	NeedsOwnScripts bool
	// SuspectPeer is the address of a peer whose last users are selected whatever keys they used, AllPeers, or empty.
	SuspectPeer string
}

type candidate struct {
	Member
	summary *activity.Summary // nil until it is fetched
	// isConcurrent says that it used something of a failed start while that did.
	isConcurrent bool
	// isFailure says that it is the subject, or a start that the subject ran over SSH and that has not passed.
	isFailure  bool
	isFollowed bool
	// useEnd is the end of the use with its best score.
	useEnd activity.Time
}

type selector struct {
	Options
	source     activity.Source
	subject    *candidate
	candidates map[activity.StartID]*candidate
	// failureWeights has the weight of each key that a failure used, by its write term.
	failureWeights map[activity.Term]float64
	omissions      activity.Omissions
}

// Select returns the causal set of subject. It makes at most 2*maxDepth+2 queries.
func Select(
	ctx context.Context, source activity.Source, subject *activity.Summary, options Options,
) (*Selection, error) {
	options.Until = cmp.Or(options.Until, subject.GetOpenLifetime().End)
	s := &selector{
		Options: options, source: source, candidates: map[activity.StartID]*candidate{},
		failureWeights: map[activity.Term]float64{},
		subject:        &candidate{Member: Member{Start: subject.Start, Score: 1}, summary: subject, isFailure: true},
	}
	for depth, followed := 1, []*candidate{s.subject}; len(followed) > 0; depth++ {
		if err := s.followStarts(ctx, followed); err != nil {
			return nil, err
		} else if depth == maxDepth {
			break
		}
		followed = s.listBest(maxFollowedCount, func(c *candidate) bool {
			return !c.isFollowed && !c.NeedsDecoding && c.Score >= minFollowedScore
		})
		if err := s.fetchSummaries(ctx, followed, maxFollowedUseCount); err != nil {
			return nil, err
		}
	}
	lookups := s.listLastUserLookups()
	selection, err := s.finishSelection(ctx)
	if err != nil || len(lookups) == 0 {
		return selection, err
	}
	return selection, s.addLastUsers(ctx, selection, lookups)
}

func (s *selector) runQuery(ctx context.Context, query *activity.Query) (*activity.Result, error) {
	query.MaxWait, query.MinAge, query.Until, s.MaxWait = s.MaxWait, s.MinAge, s.Until, 0
	query.NeedsGrowingRuns, query.KnownRuns = true, s.DecodedRuns
	result, err := s.source.RunQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	for _, omission := range result.Omissions {
		if omission != activity.OmissionUnindexed || !s.subject.isFollowed { // only the first query waits
			s.omissions.Add(omission)
		}
	}
	return activity.MergeResults(query, []*activity.Result{result}), nil
}

func (s *selector) listBest(maxCount int, isEligible func(*candidate) bool) []*candidate {
	best := slices.DeleteFunc(slices.Collect(maps.Values(s.candidates)), func(c *candidate) bool { return !isEligible(c) })
	slices.SortFunc(best, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(b.ID, a.ID))
	})
	return best[:min(len(best), maxCount)]
}

// fetchSummaries drops the candidates that have left the index.
func (s *selector) fetchSummaries(ctx context.Context, candidates []*candidate, maxUseCount int) error {
	var query activity.Query
	for _, c := range candidates {
		if c.summary == nil && c.isFailure {
			query.Fetches = append(query.Fetches, activity.Fetch{ID: c.ID, Until: activity.MaxTime,
				MaxUseCount: 8 * maxUseCount})
		} else if c.summary == nil {
			query.Fetches = append(query.Fetches, activity.Fetch{ID: c.ID, Until: c.useEnd.Add(followedMargin),
				MaxUseCount: maxUseCount})
		}
	}
	if len(query.Fetches) == 0 {
		return nil
	}
	result, err := s.runQuery(ctx, &query)
	if err != nil {
		return err
	}
	for _, fetch := range query.Fetches {
		if summary := result.Summaries[fetch.ID]; summary != nil {
			s.candidates[fetch.ID].summary, s.candidates[fetch.ID].Start = summary, summary.Start
		} else {
			delete(s.candidates, fetch.ID)
		}
	}
	return nil
}

// followStarts looks up the uses of each of followed, and scores the starts that it finds.
func (s *selector) followStarts(ctx context.Context, followed []*candidate) error {
	var query activity.Query
	var plans []*plan
	for _, c := range followed {
		if c.summary != nil {
			plans = append(plans, s.newPlan(c))
			query.Lookups = plans[len(plans)-1].appendLookups(query.Lookups)
		}
	}
	if len(query.Lookups) > 0 {
		result, err := s.runQuery(ctx, &query)
		if err != nil {
			return err
		}
		for _, next := range plans {
			result.Matches = next.rateMatches(result.Matches)
		}
	}
	for _, c := range followed {
		c.isFollowed = true
	}
	return nil
}

func (s *selector) addCandidate(rated rating, score float64, isOfFailure bool) {
	c := s.candidates[rated.ID]
	if c == nil {
		c = &candidate{Member: Member{Start: activity.Start{ID: rated.ID}}}
		s.candidates[rated.ID] = c
	}
	if score > c.Score {
		c.Score, c.useEnd = score, min(rated.End, max(s.Until, rated.Start))
	}
	c.isConcurrent = c.isConcurrent || isOfFailure && rated.isConcurrent
	if isOfFailure && rated.isFailedSession() {
		c.isFailure, c.SessionPeer = true, getSessionPeer(&rated.Use)
	}
	if score >= minScore {
		c.Interval, c.NeedsDecoding = c.Interval.Join(rated.Interval), c.NeedsDecoding || rated.HasFlag(activity.FlagCoarse)
	}
}

func (s *selector) finishSelection(ctx context.Context) (*Selection, error) {
	isOwn := func(c *candidate) bool { return s.IsOwnScript[c.ID.GetScriptPart()] }
	best := s.listBest(MaxMemberCount, func(c *candidate) bool { return c.Score >= minScore && !isOwn(c) })
	if s.NeedsOwnScripts {
		best = append(best, s.listBest(MaxMemberCount, func(c *candidate) bool { return c.Score >= minScore && isOwn(c) })...)
	}
	maps.DeleteFunc(s.candidates, func(_ activity.StartID, c *candidate) bool {
		return isOwn(c) && !slices.Contains(best, c)
	})
	const maxNamedCount = 3
	omitted := s.listBest(maxNamedCount, func(c *candidate) bool { return c.isConcurrent && !slices.Contains(best, c) })
	if err := s.fetchSummaries(ctx, slices.Concat(best, omitted), 0); err != nil {
		return nil, err
	}
	selection := &Selection{Omissions: s.omissions}
	for _, c := range omitted {
		if c.summary != nil && !slices.Contains(selection.OmittedRuns, c.Run) {
			selection.OmittedRuns = append(selection.OmittedRuns, c.Run)
		}
	}
	for _, c := range best {
		if delete(s.candidates, c.ID); c.summary != nil {
			selection.Members = append(selection.Members, c.Member)
		}
		if c.HasGap {
			selection.Omissions.Add(activity.OmissionUnrecorded)
		}
	}
	if len(omitted) > 0 {
		selection.Omissions.Add(activity.OmissionLimit)
	}
	return selection, nil
}
