package causes

// A write through a trigger, a view or another URL shares no key with the read that it changed. why then asks for the
// last users of one peer. Retention and export cannot know which peer that will be, so they take those of all, by the
// same rule.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/recording/activity"
)

// AllPeers is the Options.SuspectPeer that selects the union of what any other value does.
const AllPeers = "*"

const (
	// Each of the recentUseCount last uses of a peer with activity.FlagDependentKeys selects MaxMemberCount users.
	// Each earlier one, up to maxPeerUseCount in all, selects earlierUserCount.
	recentUseCount, maxPeerUseCount, earlierUserCount = 3, 19, 4
	lastUserScore                                     = minScore / 2
)

// listLastUserLookups must precede finishSelection, which removes candidates.
func (s *selector) listLastUserLookups() (lookups []activity.Lookup) {
	var uses []activity.Use
	remoteFailures := s.listBest(maxFollowedCount, func(c *candidate) bool { return c.isFailure && c.summary != nil })
	for _, failure := range append(remoteFailures, s.subject) {
		for _, use := range failure.summary.Uses {
			if use.HasFlag(activity.FlagDependentKeys) {
				uses = append(uses, use)
			}
		}
	}
	slices.SortStableFunc(uses, func(a, b activity.Use) int {
		return cmp.Compare(getDecisiveTime(&b), getDecisiveTime(&a))
	})
	for index, use := range uses {
		lookup := activity.Lookup{Term: activity.NewPeerTerm(use.Peer), Limit: MaxMemberCount}
		if lookup.End = min(use.End, max(s.Until, use.Start)); index >= recentUseCount {
			lookup.Limit = earlierUserCount
		}
		address, _, _ := strings.Cut(use.Peer, "@")
		isSuspect := address == s.SuspectPeer && address != ""
		if index >= maxPeerUseCount && isSuspect {
			lookup.Limit = 0 // it only detects the omission
			return append(lookups, lookup)
		}
		if index < maxPeerUseCount && (isSuspect || s.SuspectPeer == AllPeers) {
			lookups = append(lookups, lookup)
		}
	}
	return lookups
}

// addLastUsers adds, for each of lookups, those of its last Limit other starts that selection lacks.
func (s *selector) addLastUsers(ctx context.Context, selection *Selection, lookups []activity.Lookup) error {
	query := activity.Query{Lookups: slices.Clone(lookups)}
	for index := range query.Lookups {
		query.Lookups[index].Limit = peerRowCount // a start may have many rows
	}
	result, err := s.runQuery(ctx, &query)
	if err != nil {
		return err
	}
	clear(s.candidates)
	for index, matches := range result.Matches {
		var rows []*activity.Row
		for _, row := range matches.Rows {
			if row.ID != s.subject.ID && !row.HasFlag(activity.FlagCoarse) { // listPeerProbes has selected the coarse rows
				rows = append(rows, &row)
			}
		}
		rows = removeRepeatedStarts(rows)
		if limit := lookups[index].Limit; s.SuspectPeer != AllPeers && limit < MaxMemberCount && len(rows) > limit {
			selection.Omissions.Add(activity.OmissionLimit)
		}
		for _, row := range rows[:min(len(rows), lookups[index].Limit)] {
			if !slices.ContainsFunc(selection.Members, func(member Member) bool { return member.ID == row.ID }) {
				member := Member{Start: activity.Start{ID: row.ID}, Score: lastUserScore, Interval: row.Interval, IsLastUser: true}
				s.candidates[row.ID] = &candidate{Member: member}
			}
		}
	}
	users := s.listBest(len(s.candidates), func(*candidate) bool { return true })
	if err := s.fetchSummaries(ctx, users, 0); err != nil {
		return err
	}
	for _, user := range users {
		if user.summary != nil {
			selection.Members = append(selection.Members, user.Member)
		}
		if user.HasGap {
			selection.Omissions.Add(activity.OmissionUnrecorded)
		}
	}
	selection.Omissions.Add(s.omissions...)
	return nil
}
