package recording

// The name of a combination means everything that is saved of its runs now, so its row in a listing is derived from theirs.

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// updateAliases replaces the sealed state of each combination among statuses by the present one. It lists the runs that statuses lacks.
func (c *Catalog) updateAliases(ctx context.Context, statuses []RunStatus) error {
	members := map[string]*RunStatus{}
	for index := range statuses {
		for _, name := range statuses[index].Runs {
			if statuses[index].IsAlias {
				members[name] = nil
			}
		}
	}
	addMembers := func(listed []RunStatus) {
		for index := range listed {
			if _, isMember := members[listed[index].Name]; isMember && !listed[index].IsAlias {
				members[listed[index].Name] = &listed[index]
			}
		}
	}
	addMembers(statuses)
	var missingNames []string
	for name, member := range members {
		if member == nil {
			missingNames = append(missingNames, name)
		}
	}
	slices.Sort(missingNames)
	missing, _, err := c.describeResult(ctx, SearchResult{IsIndexed: true, Names: missingNames}, &Filter{})
	addMembers(missing)
	for index := range statuses {
		if statuses[index].IsAlias && err == nil {
			c.updateAlias(ctx, &statuses[index], members)
		}
	}
	return err
}

func (c *Catalog) updateAlias(ctx context.Context, alias *RunStatus, members map[string]*RunStatus) {
	merged, hasAllRuns := Summary{Runs: alias.Runs, Version: summaryVersion, HasSucceeded: true}, true
	for _, name := range alias.Runs {
		if member := members[name]; member == nil {
			hasAllRuns, alias.IsPinned = false, false
		} else {
			merged.addRun(&member.Summary)
			alias.IsMarked, alias.IsPinned = alias.IsMarked || member.IsMarked, alias.IsPinned && member.IsPinned
		}
	}
	if !hasAllRuns { // the name can no longer be opened, and the absent run may have failed since the seal
		alias.HasSucceeded, alias.GapCount = false, merged.GapCount+1
		return
	}
	sealed := append([]Summary{alias.Summary}, members[alias.Runs[0]].Combinations...)
	index := slices.IndexFunc(sealed, func(summary Summary) bool {
		return !summary.IsRunning && summary.SegmentCount == merged.SegmentCount && summary.StoredBytes == merged.StoredBytes &&
			summary.EndTime.Equal(merged.EndTime) && summary.HasLostData == merged.HasLostData && summary.hasSameRuns(merged)
	})
	if alias.IsSealed = index >= 0; alias.IsSealed {
		alias.Summary = sealed[index]
		alias.LostHostDetail = merged.LostHostDetail
		alias.HasRepeatedScript = merged.HasRepeatedScript // scripts of different runs are no repetitions
		return
	}
	for _, name := range alias.Runs {
		if summary := members[name].Summary; len(summary.Peers) < summary.PeerCount && c.completeSummary(ctx, &summary) == nil {
			merged.Peers = append(merged.Peers, summary.Peers...)
		}
	}
	for _, list := range []*[]string{&merged.Hosts, &merged.Labels, &merged.Peers} {
		slices.Sort(*list)
		*list = slices.Compact(*list)
	}
	merged.PeerCount = len(merged.Peers)
	alias.Summary = merged
}

// addRun adds what a listing shows of one more run. The lists are then unsorted.
func (s *Summary) addRun(run *Summary) {
	if s.StartTime.IsZero() || run.StartTime.Before(s.StartTime) {
		s.StartTime = run.StartTime
	}
	s.EndTime = slices.MaxFunc([]time.Time{s.EndTime, run.EndTime}, time.Time.Compare)
	s.SegmentCount, s.StoredBytes, s.AccessCount = s.SegmentCount+run.SegmentCount, s.StoredBytes+run.StoredBytes, s.AccessCount+run.AccessCount
	s.ScriptCount, s.ProcessCount = s.ScriptCount+run.ScriptCount, s.ProcessCount+run.ProcessCount
	s.CaveatCount += run.CaveatCount
	s.LostHostDetail = cmp.Or(s.LostHostDetail, run.LostHostDetail)
	s.GapCount, s.UnrecordedCount = s.GapCount+run.GapCount, s.UnrecordedCount+run.UnrecordedCount
	s.HasFailed, s.HasSucceeded, s.IsRunning = s.HasFailed || run.HasFailed, s.HasSucceeded && run.HasSucceeded, s.IsRunning || run.IsRunning
	s.HasLostHost, s.IsIncomplete = s.HasLostHost || run.HasLostHost, s.IsIncomplete || run.IsIncomplete
	s.HasRepeatedScript, s.HasLostData = s.HasRepeatedScript || run.HasRepeatedScript, s.HasLostData || run.HasLostData
	s.Hosts, s.Labels, s.Peers = append(s.Hosts, run.Hosts...), append(s.Labels, run.Labels...), append(s.Peers, run.Peers...)
}
