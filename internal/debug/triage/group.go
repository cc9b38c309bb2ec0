package triage

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// Group is the failures that have one script, status, normalized message and location. Its texts are those of the
// latest one.
type Group struct {
	ID       string `json:"group"`
	State    State  `json:"state"`
	Script   string `json:"script"`
	Status   string `json:"status"`
	Message  string `json:"message"`
	Location string `json:"location"`
	// IsUnread is that of the latest failure.
	IsUnread bool `json:"unread,omitempty"`
	Count    int  `json:"count"`
	// StartCount is the number of starts of the script in the selected period that the stores still have, passing or not.
	StartCount int `json:"start_count"`
	// Rate is the share of starts that failed in this way within the retention period, beyond which only failures remain.
	Rate      *float64 `json:"rate"`
	HostCount int      `json:"host_count"`
	// FirstTime is when the group began, also if that precedes the selected failures.
	FirstTime  time.Time `json:"first_time"`
	LastTime   time.Time `json:"last_time"`
	ExampleRun string    `json:"example_run"`
	// Failures are in order of time. The earlier ones may lack their texts, unless Lister.ShownGroup selects the group.
	Failures []Failure `json:"-"`
}

// ListGroups returns the groups of the failures that filter selects: new and reopened ones first, and then by their
// beginning.
func (l *Lister) ListGroups(ctx context.Context, filter recording.Filter) ([]Group, error) {
	filter.OnlyFailed = true
	statuses, err := l.Catalog.ListRuns(ctx, filter)
	if err != nil {
		return nil, err
	}
	statuses = slices.DeleteFunc(statuses, func(status recording.RunStatus) bool {
		return status.IsCheckAttempt() && status.Name != filter.RunPattern
	})
	failuresByRun, err := l.listFailures(ctx, statuses)
	if err != nil {
		return nil, err
	}
	groups := groupFailures(
		slices.DeleteFunc(
			slices.Concat(failuresByRun...),
			func(failure Failure) bool { return !matchesFilter(&failure, &filter) },
		),
	)
	if err := l.addTexts(ctx, groups); err != nil {
		return nil, err
	}
	if err := addHistories(ctx, l.Catalog.GetOptions().Client, groups); err != nil {
		return nil, err
	}
	if err := l.addRates(ctx, groups, filter); err != nil {
		return nil, err
	}
	stateRanks := map[State]int{StateOpen: 1, StateResolved: 2}
	slices.SortStableFunc(groups, func(a, b Group) int {
		return cmp.Or(stateRanks[a.State]-stateRanks[b.State], b.FirstTime.Compare(a.FirstTime))
	})
	return groups, nil
}

// addTexts sets Message, Location and IsUnread.
func (l *Lister) addTexts(ctx context.Context, groups []Group) error {
	var shown []*Failure
	for _, group := range groups {
		for index := range group.Failures {
			if failure := &group.Failures[index]; index == group.Count-1 ||
				l.ShownGroup != "" && strings.HasPrefix(group.ID, l.ShownGroup) {
				shown = append(shown, failure)
			} else if failure.needsMasking() {
				failure.withholdTexts()
			}
		}
	}
	if err := l.maskShownFailures(ctx, shown); err != nil {
		return err
	}
	for index := range groups {
		group := &groups[index]
		last := &group.Failures[group.Count-1]
		group.Message, group.Location, group.IsUnread = last.Message, last.Location, last.IsUnread
	}
	return nil
}

// matchesFilter applies to one start what selected its run, which may have many hosts and days.
func matchesFilter(failure *Failure, filter *recording.Filter) bool {
	return !failure.getLastTime().Before(filter.Since) &&
		(filter.Until.IsZero() || !failure.Time.After(filter.Until)) && filter.MatchesHost(failure.Host)
}

func groupFailures(failures []Failure) (groups []Group) {
	slices.SortStableFunc(failures, func(a, b Failure) int { return a.Time.Compare(b.Time) })
	failuresByGroup, isCounted := map[string][]Failure{}, map[[2]string]bool{}
	for _, failure := range failures {
		if key := [2]string{failure.Run, failure.getSubject()}; !isCounted[key] { // an import can repeat a run
			isCounted[key], failuresByGroup[failure.Group] = true, append(failuresByGroup[failure.Group], failure)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(failuresByGroup)) {
		members, hosts := failuresByGroup[id], map[string]bool{}
		if slices.ContainsFunc(members, func(failure Failure) bool { return !failure.IsRelayed }) {
			members = slices.DeleteFunc(members, func(failure Failure) bool { return failure.IsRelayed })
		}
		for _, failure := range members {
			hosts[failure.Host] = true
		}
		last := members[len(members)-1]
		latest := slices.MaxFunc(members, func(a, b Failure) int { return a.getLastTime().Compare(b.getLastTime()) })
		groups = append(groups, Group{
			ID:         id,
			Script:     last.Script,
			Status:     last.Status,
			ExampleRun: last.Run,
			Count:      len(members),
			HostCount:  len(hosts),
			FirstTime:  members[0].Time,
			LastTime:   latest.getLastTime(),
			Failures:   members,
		})
	}
	return groups
}

// addHistories sets State, and FirstTime if the group is older than its selected failures.
func addHistories(ctx context.Context, client *quorum.Client, groups []Group) error {
	var names []string
	for index := range groups {
		names = append(names, recording.FailureGroupPrefix+groups[index].ID)
	}
	runs, err := fetchRuns(ctx, client, names)
	for index := range groups {
		group := &groups[index]
		group.applyHistory(parseHistory(cmp.Or(runs[recording.FailureGroupPrefix+group.ID], &quorum.Run{})), time.Now())
	}
	return err
}

func (g *Group) applyHistory(known history, now time.Time) {
	if !known.firstTime.IsZero() && known.firstTime.Before(g.FirstTime) {
		g.FirstTime = known.firstTime
	}
	switch {
	case known.wasResolved() && g.LastTime.After(known.resolvedTime):
		g.State = StateReopened
	case known.wasResolved():
		g.State = StateResolved
	case now.Sub(g.FirstTime) < newGroupAge:
		g.State = StateNew
	default:
		g.State = StateOpen
	}
}
