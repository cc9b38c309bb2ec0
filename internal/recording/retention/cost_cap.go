package retention

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// A store proposes to expire the oldest runs early from highUsage on, until it is back at targetUsage. That leaves room for what
// is saved meanwhile. Its peers have about the same data, and agree from approvalUsage on.
const highUsage, targetUsage, approvalUsage = 0.85, 0.83, 0.7

// costCap has the settings that let runs expire which the policy alone would keep.
type costCap struct {
	minimumRetention time.Duration
	getDiskUsage     func() float64
	failureLimit     int
	// horizon is the deadline of the last pass while the disk is nearly full, and otherwise zero. Only the running pass uses it.
	horizon time.Time
}

func newCostCap(options *Options, retention time.Duration) costCap {
	created := costCap{minimumRetention: cmp.Or(options.MinimumRetention, retention),
		getDiskUsage: options.GetDiskUsage, failureLimit: options.FailureLimit}
	if created.getDiskUsage == nil || created.minimumRetention >= retention {
		created.getDiskUsage = func() float64 { return 0 }
	}
	return created
}

// getRecheckInterval returns how often the old starts of a reused name, and the failures within the limit, are examined.
func (m *Maintainer) getRecheckInterval() time.Duration { return policy{m.minimumRetention}.getStep() }

// getProposalDeadline returns the deadline of the pass. While the disk is nearly full, each pass moves
// it past as many more runs as the excess amounts to, if they are of average size.
func (p *pass) getProposalDeadline(hasAllGroups func() bool) time.Time {
	deadline, usage := p.startTime.Add(-p.retention), p.getDiskUsage()
	if usage < highUsage || !hasAllGroups() {
		p.horizon = time.Time{}
		return deadline
	}
	from, remainingCount := getLater(p.horizon, deadline), int((1-targetUsage/usage)*float64(p.current.getState().RunCount))
	p.horizon = p.startTime.Add(-p.minimumRetention)
	p.current.scanTimes(duePrefix, from, p.horizon, func(savedTime time.Time, _ string) bool {
		if remainingCount--; remainingCount < 0 {
			p.horizon = getEarlier(p.horizon, savedTime.Add(savedTimeError))
		}
		return remainingCount >= 0
	})
	return p.horizon
}

// savedTimeError exceeds the difference between two measurements of when a start was saved.
const savedTimeError = time.Second

// getApprovalDeadline returns the deadline for the proposals of a peer.
func (m *Maintainer) getApprovalDeadline() time.Time {
	if m.getDiskUsage() >= approvalUsage {
		return m.getTime().Add(-m.minimumRetention)
	}
	return m.getTime().Add(-m.retention)
}

// hasExpirableOutcome reports whether the way in which a run has ended lets it expire.
func (c *costCap) hasExpirableOutcome(status *recording.RunStatus) bool {
	return status.IsClean() || status.IsRefused() || c.failureLimit > 0 && status.HasFailed && !status.IsIncomplete
}

// listSurplusFailures returns the indexes of the starts of run that have failed only as others have. Of the failures with one
// fingerprint in this group of stores, the first and the newest stay, failureLimit in all. Another run counts as one.
func (v *view) listSurplusFailures(run *quorum.Run, starts []start) (indexes []int) {
	groupsByScript, startTimes := recording.ListFailureGroups(run), map[string][]uint64{}
	if v.failureLimit == 0 {
		return nil
	}
	for _, group := range slices.Compact(slices.Sorted(maps.Values(groupsByScript))) {
		for _, other := range v.listFailureGroup(group) {
			if other.name != run.Name {
				startTimes[group] = append(startTimes[group], other.start)
			}
		}
	}
	for _, next := range starts {
		for _, id := range next.FailedScriptIDs {
			group := groupsByScript[id.String()]
			startTimes[group] = append(startTimes[group], recording.GetSortTime(next.StartTime))
		}
	}
	delete(startTimes, "") // those have no fingerprint yet
	for _, times := range startTimes {
		slices.Sort(times)
	}
	for index, next := range starts {
		isNeeded := func(id event.ScriptID) bool {
			times, ownTime := startTimes[groupsByScript[id.String()]], recording.GetSortTime(next.StartTime)
			newerIndex, _ := slices.BinarySearch(times, ownTime+1)
			return len(times) == 0 || times[0] == ownTime || len(times)-newerIndex < v.failureLimit-1
		}
		if len(next.FailedScriptIDs) > 0 && !next.IsIncomplete && !slices.ContainsFunc(next.FailedScriptIDs, isNeeded) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listFailureGroup returns the first and the newest runs with a failure of group. It lists them, since the index may still
// have removed ones.
func (v *view) listFailureGroup(group string) []indexedRun {
	loadRuns, _ := v.failureGroups.LoadOrStore(group, sync.OnceValue(func() (existing []indexedRun) {
		page, err := scanTerms(v.current.tree, termQuery{prefix: failureGroupPrefix, starts: []string{group + "\x00"}}, &recording.Search{})
		v.current.noteError(err)
		if len(page.runs) > v.failureLimit+1 {
			page.runs = slices.Delete(page.runs, v.failureLimit, len(page.runs)-1)
		}
		for index, member := range v.loadMembers(page.listNames()...) {
			if member != nil && slices.Contains(member.FailureGroups, group) {
				existing = append(existing, page.runs[index])
			}
		}
		return existing
	}))
	return loadRuns.(func() []indexedRun)()
}
